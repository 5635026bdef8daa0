//! Telling gateways, backups and cells where sources have got to.

use std::sync::Arc;

use roundhouse_cluster_state::ClusterState;
use roundhouse_protocol::{CheckpointPositions, FromLeader, GetSource, ListSources, PositionsAt, Provenance};

use crate::log_node::{LogNode, ask_again};

pub(crate) fn serve(log_node: &Arc<LogNode>) {
    let server = log_node.clone();
    log_node.serve_rare(ask_again, move |GetSource(measure, name)| {
        read_confirmed(server.clone(), move |cluster_state| cluster_state.source(measure, &name).cloned())
    });
    let server = log_node.clone();
    log_node.serve_rare(ask_again, move |ListSources(measure)| {
        read_confirmed(server.clone(), move |cluster_state| cluster_state.source_names(measure))
    });
    let server = log_node.clone();
    log_node.serve_rare(ask_again, move |PositionsAt(measure, batch)| {
        read_confirmed(server.clone(), move |cluster_state| cluster_state.positions_at(measure, batch))
    });
    let server = log_node.clone();
    log_node.serve_rare(|| None, move |call| checkpoint_positions(server.clone(), call));
}

async fn checkpoint_positions(
    log_node: Arc<LogNode>,
    CheckpointPositions(measure, batch): CheckpointPositions,
) -> Option<Provenance> {
    // Until it has recovered, this node's cluster state may be of a history that was given up, or of another cluster.
    let is_recovered = log_node.status.borrow().is_recovered;
    log_node.read(|cluster_state| {
        cluster_state
            .checkpoint_positions(measure, batch)
            .filter(|_| is_recovered && log_node.is_current(cluster_state))
    })
}

/// A deposed leader would name an old position, whose records the source may have discarded since.
pub(crate) async fn read_confirmed<T>(log_node: Arc<LogNode>, look: impl FnOnce(&ClusterState) -> T) -> FromLeader<T> {
    log_node.confirm().await?;
    log_node.lead(|cluster_state, _| look(cluster_state))
}
