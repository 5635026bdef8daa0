//! What the plan and the measures, taken together, leave for edges.

#[path = "../../../testing/sim/tests/cases/mod.rs"]
mod cases;

use cases::side_by_side;
use roundhouse_model::{Batch, NodeId, Update};
use roundhouse_node::kinds;
use roundhouse_plan::{Cluster, Plan};
use roundhouse_rounds::Lockstep;

/// Edges that share no vertex cost the most, and a node with the log and a gateway has the least room.
#[test]
fn small_clusters_hold_half_a_million_edges_with_a_tenth_to_spare() {
    let inserts: Vec<_> = (0..550_000).map(|id| Update::insert(id, id)).collect();
    side_by_side([(3, false), (4, true), (5, true), (6, true)], |(nodes, twins)| {
        let plan = Plan::new(&Cluster { twins: Some(twins), ..Cluster::of_size(nodes) }).unwrap();
        let [matching, betweenness] = plan.first_measures(&kinds(plan.cluster()));
        let cell_bytes = Lockstep::new(matching).run(Batch(1), &inserts).outcome.cell_bytes;
        let quota_bytes = plan.budget(NodeId(0)).quota_bytes(2, 2) - betweenness.empty().cell_bytes;
        assert!(cell_bytes <= quota_bytes, "{nodes} nodes: {cell_bytes} of {quota_bytes}");
    });
}

#[test]
fn three_nodes_with_replicas_hold_half_a_million_edges_whether_they_began_as_one_or_as_more() {
    let inserts: Vec<_> = (0..500_000).map(|id| Update::insert(id, id)).collect();
    let with_replicas = |nodes| Plan::new(&Cluster { twins: Some(true), ..Cluster::of_size(nodes) }).unwrap();
    let members = Vec::from_iter((0..3).filter_map(|id| with_replicas(3).entry(NodeId(id))));
    side_by_side([1, 5], |nodes| {
        let plan = with_replicas(nodes).for_members(members.clone());
        let [matching, betweenness] = plan.first_measures(&kinds(plan.cluster()));
        let cell_bytes = Lockstep::new(matching).run(Batch(1), &inserts).outcome.cell_bytes;
        let quota_bytes = plan.budget(NodeId(0)).quota_bytes(2, 2) - betweenness.empty().cell_bytes;
        assert!(cell_bytes <= quota_bytes, "from {nodes} nodes: {cell_bytes} of {quota_bytes}");
    });
}
