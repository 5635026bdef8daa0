//! Keeping the [`Status`] current.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use roundhouse_model::NodeId;
use tokio::time::{MissedTickBehavior, interval};

use crate::Status;
use crate::copy::LocalCopy;
use crate::node::Node;
use crate::raft::apply::Raft;

const PERIOD: Duration = Duration::from_millis(100);
/// A node that lacks what was committed this many periods ago is behind.
const PERIODS_OF_GRACE: usize = 10;

/// The last entry that each voter has confirmed to this node, in one term.
///
/// Raft forgets that whenever a message is lost or overtaken, as it takes the gap for a lost disk. The cluster would
/// then be unhealthy for a moment. A voter that has really lost its disk says that it has not recovered.
#[derive(Default)]
struct Confirmed {
    term: u64,
    indexes: BTreeMap<NodeId, u64>,
}

impl Confirmed {
    fn update(&mut self, term: u64, raft: &Raft) {
        if self.term != term {
            *self = Self { term, indexes: BTreeMap::new() };
        }
        let metrics = raft.data_metrics();
        for (&voter, matched) in metrics.borrow_watched().replication.iter().flatten() {
            // The metrics may still be those of an earlier term.
            if let Some(id) = matched.filter(|id| id.leader_id.term == term) {
                let index = self.indexes.entry(NodeId(voter)).or_default();
                *index = id.index.max(*index);
            }
        }
    }
}

/// Updates the status for as long as it is awaited.
pub(crate) async fn keep_status(node: &Node, copy: &LocalCopy, raft: &Raft) -> ! {
    let mut periods = interval(PERIOD);
    periods.set_missed_tick_behavior(MissedTickBehavior::Delay);
    // What was committed in each of the last periods, oldest first.
    let mut committed = VecDeque::new();
    let mut confirmed = Confirmed::default();
    loop {
        let is_new_period = tokio::select! {
            biased;
            _ = periods.tick() => true,
            () = node.news.notified() => false,
        };
        let leader_committed = node.contacts.lock().leader_committed();
        let now_committed = leader_committed.unwrap_or(0).max(*node.applied.index.borrow());
        if is_new_period {
            if committed.len() == PERIODS_OF_GRACE {
                committed.pop_front();
            }
            committed.push_back(now_committed);
        }
        // Without a leader this node's idea of what is committed stands still. Measured against that, it would seem
        // caught up as soon as a leader spoke.
        if leader_committed.is_none() && !raft.is_leader() {
            committed.clear();
        }
        confirmed.update(copy.vote().leader_id.term, raft);
        let mut status = observe(node, copy, &confirmed, committed.front().copied().unwrap_or(now_committed));
        node.status.send_if_modified(|old| {
            status.disk_error = old.disk_error.clone().filter(|_| !status.is_caught_up);
            if (old.term, old.leader) != (status.term, status.leader) {
                tracing::info!(
                    term = status.term,
                    leader = status.leader.map(|node| node.0),
                    "the log's lead has changed"
                );
            }
            std::mem::replace(old, status) != *old
        });
    }
}

/// The status, given that a node is expected to have the entries through `expected`.
fn observe(node: &Node, copy: &LocalCopy, confirmed: &Confirmed, expected: u64) -> Status {
    let (own_id, vote, members) = (node.host.id(), copy.vote(), copy.outline(|outline| outline.members().clone()));
    let (is_recovered, contacts) = (node.life.lock().is_recovered(), node.contacts.lock());
    let voters: Vec<_> = members.voter_ids().map(NodeId).collect();
    let leader = vote.committed.then_some(NodeId(vote.leader_id.node_id));
    let is_in_term = *node.applied.term.lock() == vote.leader_id;
    let is_leading = leader == Some(own_id) && is_in_term && voters.contains(&own_id) && contacts.has_quorum(&members);
    let is_following = is_in_term && contacts.leader_committed().is_some() && *node.applied.index.borrow() >= expected;

    let is_lagging = |voter: &NodeId| {
        let has_entries = confirmed.indexes.get(voter).is_some_and(|&index| index >= expected);
        !(has_entries && (*voter == own_id || contacts.is_recovered(*voter)))
    };
    Status {
        term: vote.leader_id.term,
        leader,
        is_leading,
        is_recovered,
        is_stale: false,
        is_caught_up: is_recovered && (is_leading || is_following),
        lagging: voters.iter().copied().filter(|_| leader == Some(own_id)).filter(is_lagging).collect(),
        voters,
        disk_error: None,
    }
}
