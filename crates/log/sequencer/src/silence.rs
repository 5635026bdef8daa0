//! Naming the silent voters while they are too many for an election, and passing on what the standbys wait for.
//!
//! The status cannot wait for an answer that never comes, so a log node without a leader keeps asking.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use roundhouse_consensus::Status;
use roundhouse_protocol::{GetLogObstacle, LogObstacle};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::log_node::LogNode;
use crate::stale::silent_members;
use crate::standby::is_log_node;

/// An election takes less.
const LOOK_PAUSE: Duration = Duration::from_secs(2);
const ASK_TIMEOUT: Duration = Duration::from_millis(500);

/// Follows why no leader can be elected, if other voters are the reason.
pub(crate) fn follow(log_node: Arc<LogNode>) -> watch::Receiver<Vec<LogObstacle>> {
    let (told, reason) = watch::channel(Vec::new());
    let mut status = log_node.status.clone();
    tokio::spawn(async move {
        let is_waiting = |it: &Status| it.is_recovered && !it.is_caught_up;
        while status.wait_for(is_waiting).await.is_ok() {
            while timeout(LOOK_PAUSE, status.wait_for(|it| !is_waiting(it))).await.is_err() {
                told.send_replace(look(&log_node).await);
            }
            told.send_replace(Vec::new());
        }
    });
    reason
}

async fn look(log_node: &LogNode) -> Vec<LogObstacle> {
    // A standby may have lost its vote without hearing of that.
    if !is_log_node(log_node, log_node.host.id()) {
        return Vec::new();
    }
    let voters = log_node.status.borrow().voters.clone();
    let silent = silent_members(log_node).await.into_iter().filter(|it| voters.contains(it));
    let silent = Vec::from_iter(silent.map(|it| it.0));
    let words =
        format!("it reaches no majority of the {} voters, as nodes {silent:?} are silent: start them", voters.len());
    let own = (2 * silent.len() >= voters.len()).then_some(LogObstacle { needs_operator: false, words });
    // Gateways ask only the log nodes.
    let standbys = voters.iter().filter(|&&voter| !is_log_node(log_node, voter) && !silent.contains(&voter.0));
    let answers = join_all(standbys.map(|&standby| log_node.host.call(standby, &GetLogObstacle, ASK_TIMEOUT))).await;
    own.into_iter().chain(answers.into_iter().flatten().flatten()).collect()
}
