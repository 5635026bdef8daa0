//! Whether a cluster knows that it would outlast the loss of a node.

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
