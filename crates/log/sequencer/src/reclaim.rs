//! Gets room back for a request that a manual batch keeps waiting: commits the cluster state's remedies, and collects weights.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::stream::{self, FuturesUnordered, StreamExt};
use roundhouse_cluster_state::{ClusterState, Command};
use roundhouse_environment::Call;
use roundhouse_model::{CellId, LayoutId, NodeId};
use roundhouse_protocol::{LayoutPlacement, LogIndex, Weigh};
use tokio::time::{Instant, sleep};

use crate::log_node::LogNode;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// The pause before cells are asked again, if one had no weight yet or could not be reached.
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// How many cells are asked at once.
const CALLS_MAX: usize = 16;
/// How long an idle loop waits for news before it starts waiting anew.
const IDLE_WAIT: Duration = Duration::from_secs(60);

pub(crate) fn start(log_node: &Arc<LogNode>) {
    if log_node.plan.cluster().manual_batches {
        tokio::spawn(commit_remedies(log_node.clone()));
        tokio::spawn(finish_usage_probes(log_node.clone()));
    }
}

async fn commit_remedies(log_node: Arc<LogNode>) {
    let mut wanted = log_node.remedies.subscribe();
    while wanted.changed().await.is_ok() {
        let remedies = wanted.borrow_and_update().clone();
        for remedy in remedies {
            // If it fails, the request's next try asks for it again.
            let _ = log_node.propose(remedy).await;
        }
    }
}

/// Sees each usage probe through while this node leads, whichever leader began it.
async fn finish_usage_probes(log_node: Arc<LogNode>) {
    let (mut news, mut attempts, mut attempted) = (log_node.news(), FuturesUnordered::new(), BTreeSet::new());
    loop {
        let usage_probes = |cluster_state: &ClusterState| {
            if !cluster_state.has_usage_probe() {
                return Vec::new();
            }
            let unattended = cluster_state.placement().measures.iter().filter(|(id, _)| !attempted.contains(*id));
            Vec::from_iter(
                unattended.filter_map(|(&id, part)| Some((id, cluster_state.usage_probe(id)?, part.clone()))),
            )
        };
        for (id, at, part) in log_node.lead(|cluster_state, _| usage_probes(cluster_state)).unwrap_or_default() {
            attempted.insert(id);
            attempts.push(weigh(&log_node, id, at, part).map(move |()| id));
        }
        tokio::select! {
            biased;
            Some(id) = attempts.next() => drop(attempted.remove(&id)),
            _ = news.wait(Instant::now() + IDLE_WAIT) => {}
        }
    }
}

/// Tries once to finish the usage probe that the entry `at` asked for.
async fn weigh(log_node: &LogNode, id: LayoutId, at: LogIndex, part: LayoutPlacement) {
    let ask =
        |(cell, nodes)| first_answer(log_node, nodes, Weigh { measure: id, cell: CellId(cell), at }, CALL_TIMEOUT);
    let weights: Vec<_> = stream::iter((0..).zip(part.replica_nodes)).map(ask).buffered(CALLS_MAX).collect().await;
    let weights = Option::<Vec<_>>::from_iter(weights);
    match weights.and_then(|weights| part.graph.measure(&log_node.kinds)?.weighed(&weights)) {
        Some(need) if log_node.propose(Command::Weighed(id, at, need)).await.is_ok() => {}
        _ => sleep(RETRY_PAUSE).await,
    }
}

/// One cell's answer, from whichever of its copies on `nodes` has it first.
pub(crate) async fn first_answer<C: Call<Reply = Option<T>>, T>(
    log_node: &LogNode,
    nodes: Vec<NodeId>,
    call: C,
    timeout: Duration,
) -> Option<T> {
    let mut answers: FuturesUnordered<_> =
        nodes.into_iter().map(|node| log_node.host.call(node, &call, timeout)).collect();
    while let Some(answer) = answers.next().await {
        if let Ok(Some(answer)) = answer {
            return Some(answer);
        }
    }
    None
}
