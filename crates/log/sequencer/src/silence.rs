//! Naming the silent voters while they are too many for an election.
//!
//! The status cannot wait for an answer that never comes, so a log node without a leader keeps asking.

use std::sync::Arc;
use std::time::Duration;

use roundhouse_consensus::Status;
use tokio::sync::watch;
use tokio::time::timeout;

use crate::log_node::LogNode;
use crate::stale::silent_members;
use crate::standby::is_log_node;

/// An election takes less.
const LOOK_PAUSE: Duration = Duration::from_secs(2);

/// Follows why no leader can be elected, if silent voters are the reason.
pub(crate) fn follow(log_node: Arc<LogNode>) -> watch::Receiver<Option<String>> {
    let (told, reason) = watch::channel(None);
    let mut status = log_node.status.clone();
    tokio::spawn(async move {
        let is_waiting = |it: &Status| it.is_recovered && !it.is_caught_up;
        while status.wait_for(is_waiting).await.is_ok() {
            while timeout(LOOK_PAUSE, status.wait_for(|it| !is_waiting(it))).await.is_err() {
                told.send_replace(look(&log_node).await);
            }
            told.send_replace(None);
        }
    });
    reason
}

async fn look(log_node: &LogNode) -> Option<String> {
    // A standby may have lost its vote without hearing of that.
    if !is_log_node(log_node, log_node.host.id()) {
        return None;
    }
    let voters = log_node.status.borrow().voters.clone();
    let silent = silent_members(log_node).await.into_iter().filter(|it| voters.contains(it));
    let silent = Vec::from_iter(silent.map(|it| it.0));
    (2 * silent.len() >= voters.len()).then(|| {
        format!("it reaches no majority of the {} voters, as nodes {silent:?} are silent: start them", voters.len())
    })
}
