//! Giving out the placement and the results while there is no leader. They are committed, and so true, but may be old.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use roundhouse_cluster_state::ClusterState;
use roundhouse_consensus::{Obstacle, Status};
use roundhouse_model::NodeId;
use roundhouse_protocol::{GetStalePlacement, StaleAnswer, StalePlacement, WatchStale, Watched, WhoLeads};

use crate::log_node::LogNode;

const ASK_TIMEOUT: Duration = Duration::from_millis(500);

pub(crate) fn serve(log_node: &Arc<LogNode>) {
    let server = log_node.clone();
    log_node.host.serve(move |_, GetStalePlacement(known_version)| placement(server.clone(), known_version));
    let server = log_node.clone();
    log_node.host.serve(move |_, WatchStale(call)| {
        let is_alone = server.is_alone();
        ready(read(&server, |cluster_state| Watched { is_alone, ..cluster_state.news(&call) }))
    });
}

async fn placement(log_node: Arc<LogNode>, known_version: u64) -> StaleAnswer {
    if log_node.status.borrow().is_caught_up {
        return StaleAnswer::HasLeader;
    }
    let missing = match log_node.log.obstacle() {
        Some(Obstacle::Missing(nodes) | Obstacle::Unsearched(nodes) | Obstacle::Stranded { nodes, .. }) => {
            nodes.into_iter().map(NodeId).collect()
        }
        Some(_) => Vec::new(),
        None => silent_members(&log_node).await,
    };
    let missing = missing.first().copied().filter(|_| missing.len() == 1);
    let found = read(&log_node, |cluster_state| StalePlacement {
        placement: cluster_state.placement().clone(),
        with_stand_ins: missing.map(|node| cluster_state.placement_without(node).into()),
        published: cluster_state.measures().map(|measure| (measure, cluster_state.newest(measure))).collect(),
    });
    found.filter(|it| it.placement.version > known_version).map_or(StaleAnswer::Nothing, StaleAnswer::Found)
}

/// Whom a node that has restarted is waiting for, as one that has not sees it. The two must name the same stand-ins.
pub(crate) async fn silent_members(log_node: &LogNode) -> Vec<NodeId> {
    let ask = async |node| log_node.host.call(node, &WhoLeads, ASK_TIMEOUT).await.is_err().then_some(node);
    join_all(log_node.log.members().into_iter().map(ask)).await.into_iter().flatten().collect()
}

/// Looks at the cluster state, if no leader is in touch, and it is surely of this cluster's history and generation.
fn read<T>(log_node: &LogNode, look: impl FnOnce(&ClusterState) -> T) -> Option<T> {
    let Status { is_recovered, is_stale, is_caught_up, .. } = *log_node.status.borrow();
    let is_due = (is_recovered || is_stale) && !is_caught_up;
    log_node.read(|cluster_state| (is_due && log_node.is_current(cluster_state)).then(|| look(cluster_state)))
}
