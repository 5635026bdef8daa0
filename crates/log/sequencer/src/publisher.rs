//! Bundles the reports of several graphs into one entry.
//!
//! An entry that publishes looks at all graphs, on every log node, and every gateway is told of it. See journal/many-graphs.md.

use std::sync::Arc;
use std::time::Duration;

use roundhouse_cluster_state::Command;
use roundhouse_protocol::{Finished, FromLeader, NotServed};
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;

use crate::log_node::LogNode;

/// No report is added to an entry that has this much.
const ENTRY_BYTES: usize = 128 << 10;
/// Two entries are a millisecond apart for every so many graphs.
const GRAPHS_PER_PAUSE_MS: usize = 48;

type Queued = (Finished, oneshot::Sender<FromLeader<()>>);

/// The way into the log for reports. Its callers have at most one in it for each layout.
pub(crate) struct Publisher(mpsc::UnboundedSender<Queued>);

impl Publisher {
    pub fn start(log_node: Arc<LogNode>) -> Self {
        let (queue, queued) = mpsc::unbounded_channel();
        tokio::spawn(bundle(log_node, queued));
        Self(queue)
    }

    pub async fn commit(&self, report: Finished) -> FromLeader<()> {
        let (reply, committed) = oneshot::channel();
        self.0.send((report, reply)).map_err(|_| NotServed::Unsure)?;
        committed.await.unwrap_or(Err(NotServed::Unsure))
    }
}

async fn bundle(log_node: Arc<LogNode>, mut queue: mpsc::UnboundedReceiver<Queued>) {
    while let Some(first) = queue.recv().await {
        let (format, graph_count) = log_node.read(|it| (it.format(), it.placement().measures.len()));
        let (mut entry_bytes, mut entry) = (0, vec![first]);
        while !queue.is_empty() {
            entry_bytes += entry.last().map_or(0, |(report, _)| format.encode(report).len());
            if entry_bytes >= ENTRY_BYTES {
                break;
            }
            entry.extend(queue.try_recv());
        }
        tokio::spawn(commit(log_node.clone(), entry));
        if queue.is_empty() && graph_count >= GRAPHS_PER_PAUSE_MS {
            sleep(Duration::from_millis((graph_count / GRAPHS_PER_PAUSE_MS) as u64)).await;
        }
    }
}

async fn commit(log_node: Arc<LogNode>, entry: Vec<Queued>) {
    let (reports, replies): (Vec<_>, Vec<_>) = entry.into_iter().unzip();
    let command = <[_; 1]>::try_from(reports).map_or_else(Command::PublishEach, |[report]| Command::Publish(report));
    let outcome = log_node.propose(command).await.map(drop);
    replies.into_iter().for_each(|reply| _ = reply.send(outcome));
}
