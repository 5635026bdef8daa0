//! Has the workers measure the checkpoints that a forced recovery has adopted, so that the cluster state can find them room.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, StreamExt};
use roundhouse_cluster_state::{AdoptedNeed, ClusterState, Command};
use roundhouse_model::NodeId;
use roundhouse_protocol::{CheckpointWeight, GraphEntry, Holding, WeighCheckpoint};
use tokio::time::sleep;

use crate::log_node::LogNode;

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
const BUSY_PAUSE: Duration = Duration::from_millis(20);
/// How often files that could not be loaded are tried again.
const RETRY_PAUSE: Duration = Duration::from_secs(2);
const CELLS_AT_ONCE: usize = 16;

/// Measures each checkpoint that is due in `cluster_state`. `holders` names the nodes that have a file.
pub(crate) async fn measure(
    log_node: &LogNode,
    cluster_state: &ClusterState,
    holders: impl Fn(Holding) -> Vec<NodeId>,
) -> Vec<AdoptedNeed> {
    let (placement, mut found) = (cluster_state.placement(), Vec::new());
    for measure in cluster_state.unmeasured_adoptions(log_node.plan.cluster().generation.number) {
        let (graph, batch) = (&placement.measures[&measure].graph, placement.measures[&measure].stable.batch);
        let files = Vec::from_iter(graph.layout.setup.grid.cells().map(|cell| Holding { measure, cell, batch }));
        let weights = stream::iter(files).map(|which| weigh(log_node, graph, which, holders(which)));
        let weights = Option::<Vec<_>>::from_iter(weights.buffered(CELLS_AT_ONCE).collect::<Vec<_>>().await);
        found.push((measure, batch, weights.and_then(|weights| graph.measure(&log_node.kinds)?.weighed(&weights))));
    }
    found
}

/// The weight of one cell, from the first of `holders` that can load it. The roomiest is asked first.
async fn weigh(log_node: &LogNode, graph: &Arc<GraphEntry>, which: Holding, mut holders: Vec<NodeId>) -> Option<Bytes> {
    let generation = log_node.plan.cluster().generation.number;
    let quota_bytes = |node| log_node.read(|cluster_state| room_to_measure(log_node, cluster_state, node, generation));
    holders.sort_by_cached_key(|&node| Reverse(quota_bytes(node)));
    let history = log_node.read(|cluster_state| cluster_state.placement().history);
    for node in holders {
        loop {
            let call = WeighCheckpoint { history, which, graph: graph.clone(), quota_bytes: quota_bytes(node) };
            match log_node.host.call(node, &call, CALL_TIMEOUT).await {
                Ok(CheckpointWeight::Found(weight)) => return Some(weight),
                Ok(CheckpointWeight::Busy) => sleep(BUSY_PAUSE).await,
                Ok(CheckpointWeight::Unable) | Err(_) => break,
            }
        }
    }
    None
}

/// The surviving log may be from before the node was given less memory.
fn room_to_measure(log_node: &LogNode, cluster_state: &ClusterState, node: NodeId, generation: u16) -> u64 {
    let configured = log_node.plan.entry(node).map(|entry| log_node.plan.budget_for(&entry).work_bytes);
    cluster_state.room_to_measure(node, generation).min(configured.unwrap_or(u64::MAX))
}

/// Measures a checkpoint that could not be loaded when the generation began, once sound files of it turn up.
pub(crate) async fn measure_latecomers(log_node: Arc<LogNode>) {
    loop {
        sleep(RETRY_PAUSE).await;
        let holders = |which| log_node.lead(|_, tenure| tenure.roll.holders(which)).unwrap_or_default();
        let generation = log_node.plan.cluster().generation.number;
        let if_due =
            |it: &ClusterState| (!it.unmeasured_adoptions(generation).is_empty()).then(|| it.without_producers());
        let Some(cluster_state) = log_node.read(if_due) else { continue };
        let mut found = measure(&log_node, &cluster_state, holders).await;
        found.retain(|(.., need)| need.is_some());
        if !found.is_empty() {
            let _tried_again_anyway = log_node.propose(Command::FitAdopted(generation, found)).await;
        }
    }
}
