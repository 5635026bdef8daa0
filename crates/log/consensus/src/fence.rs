//! Refusing the lead and the campaign of a member that a sweep has [done without](crate::rule::Absence).
//!
//! That member may still count what a node said before it lost its disk. A campaign that begins later counts nothing of the
//! kind. So the member is asked for its term until it answers, and from then on only that term and earlier ones are refused.
//! It may follow and vote all along. A fence is kept only in memory, so a node that starts takes over those of all that it sweeps.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use roundhouse_model::NodeId;
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::messages::AskReport;
use crate::node::Node;
use crate::timing::CALL_TIMEOUT;
use crate::types::Vote;

const ASK_PAUSE: Duration = Duration::from_millis(500);

/// One node's fences.
#[derive(Default)]
pub(crate) struct Fences {
    fences: Mutex<BTreeMap<NodeId, Fence>>,
    should_ask: Notify,
}

#[derive(Clone, Copy, Default)]
struct Fence {
    /// How often it has been raised. An answer to a question from before the last time is of no use.
    count: u64,
    /// The member's term at some moment since then.
    term: Option<u64>,
}

/// Why a leader or a candidate is refused.
pub(crate) enum Refusal {
    /// It has yet to say which of its terms are too old.
    Unasked,
    /// Its term is.
    TooOld,
}

impl Fences {
    /// Fences `members` off, and says whether it could. It does not while one of them is heard to lead, as that one is not absent.
    pub fn raise(node: &Node, members: &BTreeSet<NodeId>) -> bool {
        let leader = node.status.borrow().leader.filter(|_| node.contacts.lock().leader_committed().is_some());
        if leader.is_some_and(|leader| members.contains(&leader)) {
            return false;
        }
        for &member in members.iter().filter(|&&member| member != node.host.id()) {
            let mut fences = node.fences.fences.lock();
            let fence = fences.entry(member).or_default();
            *fence = Fence { count: fence.count + 1, term: None };
            node.fences.should_ask.notify_one();
        }
        true
    }

    /// Each fenced member, and its last term that is refused, if that is known.
    pub fn list(&self) -> BTreeMap<NodeId, Option<u64>> {
        self.fences.lock().iter().map(|(&member, fence)| (member, fence.term)).collect()
    }

    /// Takes over another node's `list`, which this one may have had before it started.
    pub fn inherit(node: &Node, list: BTreeMap<NodeId, Option<u64>>) {
        let is_heeded = |member: &NodeId| *member != node.host.id() && !node.settings.listing.left.contains(member);
        for (member, term) in list.into_iter().filter(|(member, _)| is_heeded(member)) {
            let mut fences = node.fences.fences.lock();
            let fence = fences.entry(member).or_insert(Fence { count: 0, term });
            // One that this process has raised is later than any that it has forgotten.
            if fence.count == 0 {
                *fence =
                    Fence { count: term.is_none().into(), term: term.map(|term| fence.term.unwrap_or(0).max(term)) };
                node.fences.should_ask.notify_one();
            }
        }
    }

    /// Why the holder of `vote` must get neither an acknowledgement nor a vote, if it must not.
    ///
    /// It is to be asked again before the answer leaves, as a fence may have been raised meanwhile.
    pub fn refusal(&self, vote: &Vote) -> Option<Refusal> {
        match self.fences.lock().get(&NodeId(vote.leader_id.node_id))?.term {
            Some(term) => (vote.leader_id.term <= term).then_some(Refusal::TooOld),
            None => {
                self.should_ask.notify_one();
                Some(Refusal::Unasked)
            }
        }
    }
}

/// Asks each fenced member for its term, until it answers.
pub(crate) async fn lower_fences(node: Arc<Node>) {
    let Fences { fences, should_ask } = &node.fences;
    let ask = async |(member, count): (NodeId, u64)| {
        if let Ok(Some(report)) = node.call(member, AskReport, CALL_TIMEOUT).await
            && let Some(fence) = fences.lock().get_mut(&member).filter(|fence| fence.count == count)
        {
            fence.term = Some(report.holds.term.term);
        }
    };
    loop {
        let unasked =
            Vec::from_iter(fences.lock().iter().filter(|(_, it)| it.term.is_none()).map(|(&id, it)| (id, it.count)));
        if unasked.is_empty() {
            should_ask.notified().await;
        } else {
            join_all(unasked.into_iter().map(ask)).await;
            let _or_the_pause_is_over = timeout(ASK_PAUSE, should_ask.notified()).await;
        }
    }
}
