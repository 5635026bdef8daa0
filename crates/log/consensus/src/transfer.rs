//! Handing the lead to a follower without waiting for an election timeout: before a planned stop, or from a slow disk or node.
//!
//! The leader holds new proposals back, and tells one follower to campaign at once. That is an ordinary election, so it is
//! as safe as any. openraft's own trigger is not used: it leaves a leader unable to write for good if its successor fails.
//! Here the leader then just goes on.

use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::raft::TransferLeaderRequest;
use roundhouse_model::NodeId;
use tokio::time::{Instant, sleep, timeout};

use crate::Frailty;
use crate::copy::LocalCopy;
use crate::messages::{AskSlowestWrite, TakeLead};
use crate::node::Node;
use crate::timing::{CALL_TIMEOUT, ROLL_CALL};

/// A leader looks for a successor once one write has taken this long.
///
/// Its followers can commit without it, but only until its buffer of unwritten entries is full.
pub(crate) const SLOW_WRITE: Duration = Duration::from_secs(1);
/// A successor's slowest recent write must be this many times faster. So if all disks are slow, the lead stays.
pub(crate) const FASTER_BY: u32 = 3;
const LOOK_PAUSE: Duration = Duration::from_millis(250);
/// Each attempt holds writes up, so a failed one is not repeated at once.
const RETRY_PAUSE: Duration = Duration::from_secs(3);
/// How long a successor remembers why it leads.
const REMEMBERED: Duration = Duration::from_secs(60);

/// Hands the lead over whenever this node's disk is slow, and a majority has far faster ones.
pub(crate) async fn leave_slow_disk(node: &Node, copy: &LocalCopy) -> ! {
    let mut took = Duration::ZERO;
    loop {
        sleep(LOOK_PAUSE).await;
        // It is counted look by look, so that a pause of the whole process is not blamed on the disk.
        took = copy.write_times().current().min(took + LOOK_PAUSE);
        if took >= SLOW_WRITE
            && let Some(successor) = find_successor(node, took / FASTER_BY).await
        {
            tracing::warn!(?took, %successor, "the log's disk is slow, so this node hands over the lead");
            hand_over(node, copy, successor, Some(Frailty::Disk)).await;
            sleep(RETRY_PAUSE).await;
            took += RETRY_PAUSE;
        }
    }
}

/// A follower to lead next, if this node leads and the followers whose writes take under `write_max` are a majority.
pub(crate) async fn find_successor(node: &Node, write_max: Duration) -> Option<NodeId> {
    let voters = Some(node.status.borrow().clone()).filter(|status| status.is_leading)?.voters;
    let ask = |voter| async move {
        let slowest = node.host.call(voter, &AskSlowestWrite, ROLL_CALL).await.ok()??;
        (slowest < write_max).then_some((slowest, voter))
    };
    let answers = FuturesUnordered::from_iter(voters.iter().copied().filter(|&voter| voter != node.host.id()).map(ask));
    let majority = voters.len() / 2 + 1;
    let fit: Vec<_> = answers.filter_map(std::future::ready).take(majority).collect().await;
    fit.iter().min().filter(|_| fit.len() == majority).map(|&(_, voter)| voter)
}

/// The leader that has lately handed over to this node for a fault of its own, and that fault.
pub(crate) fn predecessor(node: &Node) -> Option<(NodeId, Frailty)> {
    let (predecessor, frailty, at) = node.contacts.lock().predecessor?;
    (at.elapsed() < REMEMBERED).then_some((predecessor, frailty))
}

/// Returns once `successor` has campaigned, or has failed to. It is told of this node's `frailty`, if that is the reason.
pub(crate) async fn hand_over(node: &Node, copy: &LocalCopy, successor: NodeId, frailty: Option<Frailty>) {
    if frailty.is_some() {
        node.contacts.lock().handed_over_at = Some(Instant::now());
    }
    let attempt = async {
        // The proposals under way end first, so that none has an unknown outcome. But they may be waiting for the bad disk.
        // The lock is fair, so no new one begins while this waits for it.
        let mut alone = pin!(node.appending.write());
        let patience = if frailty == Some(Frailty::Disk) { LOOK_PAUSE } else { CALL_TIMEOUT };
        let _alone = timeout(patience, &mut alone).await;
        let vote = Some(copy.vote()).filter(|vote| vote.leader_id.node_id == node.host.id().0)?;
        let request = TransferLeaderRequest::new(vote, successor.0, Some(copy.outline(|outline| outline.last())));
        node.call(successor, TakeLead(request, frailty), CALL_TIMEOUT).await.ok()??;
        node.status.subscribe().wait_for(|status| !status.is_leading).await.ok().map(drop)
    };
    let _or_it_leads_on = timeout(CALL_TIMEOUT, attempt).await;
}
