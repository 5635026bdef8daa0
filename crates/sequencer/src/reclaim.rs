//! Gets room back for a request that a manual batch keeps waiting: commits the ledger's remedies, and collects weights.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, FuturesUnordered, StreamExt};
use roundhouse_ledger::{Command, Ledger};
use roundhouse_model::{CellId, MeasureId, NodeId};
use roundhouse_protocol::Weigh;
use roundhouse_rounds::Measure;
use tokio::time::{Instant, sleep};

use crate::log_node::LogNode;

const CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// The pause before cells are asked again, if one had no weight yet or could not be reached.
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// How many cells are asked at once.
const CALLS_MAX: usize = 16;
/// How long an idle loop waits for news before it starts waiting anew.
const IDLE_WAIT: Duration = Duration::from_secs(60);

pub(crate) fn start(log_node: &Arc<LogNode>, measures: Vec<Arc<dyn Measure>>) {
    if log_node.plan.cluster().manual_batches {
        tokio::spawn(commit_remedies(log_node.clone()));
        for (id, measure) in (0..).map(MeasureId).zip(measures) {
            tokio::spawn(finish_weighings(log_node.clone(), id, measure));
        }
    }
}

async fn commit_remedies(log_node: Arc<LogNode>) {
    let mut unmet = log_node.unmet.subscribe();
    while unmet.changed().await.is_ok() {
        let Some(obstacle) = *unmet.borrow_and_update() else { continue };
        for remedy in log_node.lead(|ledger, _| ledger.remedies(obstacle)).unwrap_or_default() {
            // If it fails, the request's next try asks for it again.
            let _ = log_node.propose(remedy).await;
        }
    }
}

/// Sees each weighing of one measure through while this node leads, whichever leader began it.
async fn finish_weighings(log_node: Arc<LogNode>, id: MeasureId, measure: Arc<dyn Measure>) {
    let mut news = log_node.news();
    let runners = |ledger: &Ledger| ledger.board().measures[id.index()].runners.clone();
    loop {
        let Ok(Some((at, runners))) = log_node.lead(|ledger, _| ledger.weighing(id).map(|at| (at, runners(ledger))))
        else {
            news.wait(Instant::now() + IDLE_WAIT).await;
            continue;
        };
        let ask = |(cell, nodes)| weight(&log_node, nodes, Weigh { measure: id, cell: CellId(cell), at });
        let weights: Vec<_> = stream::iter((0..).zip(runners)).map(ask).buffered(CALLS_MAX).collect().await;
        let need = Option::<Vec<_>>::from_iter(weights).and_then(|weights| measure.weighed(&weights));
        match need {
            Some(need) if log_node.propose(Command::Weighed(id, at, need)).await.is_ok() => {}
            _ => sleep(RETRY_PAUSE).await,
        }
    }
}

/// One cell's weight, from whichever of its copies on `nodes` has it first.
async fn weight(log_node: &LogNode, nodes: Vec<NodeId>, call: Weigh) -> Option<Bytes> {
    let mut answers: FuturesUnordered<_> =
        nodes.into_iter().map(|node| log_node.host.call(node, &call, CALL_TIMEOUT)).collect();
    while let Some(answer) = answers.next().await {
        if let Ok(Some(weight)) = answer {
            return Some(weight);
        }
    }
    None
}
