//! Whether a cluster knows that it would outlast the loss of a node.

use roundhouse_cluster_state::leader::Survey;
use roundhouse_cluster_state::{Command, Membership};
use roundhouse_model::NodeId;
use roundhouse_plan::budget::MIB;
use roundhouse_plan::{Cluster, MATCHING};

use crate::crew::Crew;

#[test]
fn a_cluster_names_a_single_point_of_failure_just_if_some_loss_leaves_a_cell_without_a_node() {
    for (node_count, cell_mib, survives) in
        [(3, 12, true), (3, 18, false), (4, 12, true), (4, 18, false), (8, 26, true)]
    {
        let start = || Crew::new(Cluster::of_size(node_count), cell_mib * MIB);
        let outlasts = |lost| {
            let mut crew = start();
            crew.kill(lost);
            crew.run_ms(20_000);
            crew.bench.cluster_state.placement().measures[&MATCHING].replica_nodes.iter().all(|nodes| *nodes != [lost])
        };
        let is_foretold = start().bench.cluster_state.single_point_of_failure(|_| true).is_none();
        let is_found = (0..node_count).map(NodeId).all(outlasts);
        assert_eq!([is_foretold, is_found], [survives; 2], "{node_count} nodes with cells of {cell_mib} MiB");
    }
}

/// Whether the leader says that every loss is survived, and whether it is.
fn foretold_and_found(start: impl Fn() -> Crew) -> [bool; 2] {
    let outlasts = |lost| {
        let mut crew = start();
        crew.kill(lost);
        crew.run_ms(30_000);
        let works = |node: &NodeId| *node != lost && !crew.degraded.contains(node);
        crew.bench.cluster_state.placement().measures[&MATCHING]
            .replica_nodes
            .iter()
            .all(|nodes| nodes.iter().any(works))
    };
    let Crew { bench, roll, .. } = start();
    let is_foretold = Survey::new(&bench.cluster_state, &roll, bench.now_ms).single_point_of_failure().is_none();
    [is_foretold, bench.cluster_state.placement().nodes.iter().all(|node| outlasts(node.id))]
}

#[test]
fn a_degraded_worker_is_no_spare_and_a_leaving_one_can_be_lost() {
    for (is_degraded, is_leaving) in [(false, false), (true, false), (true, true)] {
        let start = || {
            // Only two nodes have room for the one cell.
            let mut cluster = Cluster { matching_grid: Some(roundhouse_model::Grid::new(1, 1)), ..Cluster::of_size(5) };
            cluster.nodes[3..].iter_mut().for_each(|node| node.memory_bytes = Some(256 * MIB));
            let mut crew = Crew::new(cluster, 100 * MIB);
            let holder = crew.bench.cluster_state.placement().measures[&MATCHING].replica_nodes[0][0];
            crew.degraded.extend(is_degraded.then_some(NodeId(3 + 4 - holder.0)));
            crew.run_ms(10_000);
            is_leaving.then(|| crew.bench.commit(Command::Enrol(Membership::Drain(holder))));
            crew
        };
        assert_eq!(foretold_and_found(start), [!is_degraded; 2], "leaving: {is_leaving}");
    }
}
