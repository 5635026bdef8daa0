//! What the plan and the measures, taken together, leave for edges.

use roundhouse_model::{Batch, NodeId, Update};
use roundhouse_node::kinds;
use roundhouse_plan::{Cluster, Plan};
use roundhouse_rounds::Lockstep;

/// Edges that share no vertex cost the most, and a node with the log and a gateway has the least room.
#[test]
fn small_clusters_hold_half_a_million_edges_with_a_tenth_to_spare() {
    let inserts: Vec<_> = (0..550_000).map(|id| Update::insert(id, id)).collect();
    for (nodes, twins) in [(3, false), (4, true), (5, true), (6, true)] {
        let plan = Plan::new(&Cluster { twins: Some(twins), ..Cluster::of_size(nodes) }).unwrap();
        let [matching, betweenness] = plan.first_measures(&kinds(plan.cluster()));
        let cell_bytes = Lockstep::new(matching).run(Batch(1), &inserts).outcome.cell_bytes;
        let room_bytes = plan.budget(NodeId(0)).room_bytes(2, 2) - betweenness.empty().cell_bytes;
        assert!(cell_bytes <= room_bytes, "{nodes} nodes: {cell_bytes} of {room_bytes}");
    }
}
