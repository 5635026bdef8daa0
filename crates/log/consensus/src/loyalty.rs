//! When a follower gives its leader up: it then campaigns, and lets others pass their trials.
//!
//! Silence alone takes [`LOYALTY`]. Two things prove more, and sooner. A leader whose connection has ended, and that takes no new
//! one, has died. And a pause says more where there has been none for long. Each follower judges for itself, so a majority
//! must agree. See journal/quick-elections.md.

use std::time::Duration;

use futures::TryFutureExt;
use openraft::raft::TransferLeaderRequest;
use roundhouse_model::NodeId;
use tokio::time::{Instant, sleep, timeout};

use crate::copy::LocalCopy;
use crate::messages::Ping;
use crate::node::Node;
use crate::raft::apply::Raft;
use crate::timing::{HEARTBEAT, LOYALTY, SILENCE, STEADY_LOYALTY};

const LOOK_PAUSE: Duration = Duration::from_millis(100);
/// A heartbeat or a timer that is this late shows a busy machine or a poor link. That is remembered for the second time.
const LATE: Duration = HEARTBEAT;
const WARY_FOR: Duration = Duration::from_secs(30);

/// What a follower knows of its leader's signs of life.
#[derive(Default)]
pub(crate) struct Loyalty {
    heard: Option<(NodeId, Instant)>,
    late_at: Option<Instant>,
    /// When it gave the leader up, unless one has spoken since.
    pub ended_at: Option<Instant>,
}

impl Loyalty {
    pub fn hear(&mut self, leader: NodeId) {
        if let Some((_, at)) = self.heard.replace((leader, Instant::now())).filter(|&(last, _)| last == leader) {
            self.note_delay(at.elapsed().saturating_sub(HEARTBEAT));
        }
        self.ended_at = None;
    }

    /// A long delay was an outage, and says nothing of how even things are between outages.
    fn note_delay(&mut self, delay: Duration) {
        if (LATE..2 * SILENCE).contains(&delay) {
            self.late_at = Some(Instant::now());
        }
    }

    /// The leader that this node is loyal to, and for how long that has been silent.
    pub fn leader(&self) -> Option<(NodeId, Duration)> {
        let (leader, at) = self.heard.filter(|_| self.ended_at.is_none())?;
        Some((leader, at.elapsed())).filter(|&(_, silence)| silence < LOYALTY)
    }

    fn is_steady(&self) -> bool {
        self.late_at.is_none_or(|at| at.elapsed() >= WARY_FOR)
    }
}

/// Gives up each leader that shows sooner than by [`LOYALTY`] that it has gone.
pub(crate) async fn watch_leaders(node: &Node, copy: &LocalCopy, raft: &Raft) -> ! {
    loop {
        let followed = node.contacts.lock().loyalty.leader();
        let Some((leader, silence)) = followed else {
            node.contact_made.notified().await;
            continue;
        };
        let left = STEADY_LOYALTY.checked_sub(silence).filter(|left| !left.is_zero());
        let (pause, began_at) = (left.map_or(LOOK_PAUSE, |left| left.min(LOOK_PAUSE)), Instant::now());
        let has_gone = tokio::select! {
            biased;
            () = node.host.until_lost(leader) => !takes_calls(node, leader).await,
            () = sleep(pause) => {
                let loyalty = &mut node.contacts.lock().loyalty;
                loyalty.note_delay(began_at.elapsed().saturating_sub(pause));
                loyalty.is_steady() && loyalty.leader().is_some_and(|(_, silence)| silence >= STEADY_LOYALTY)
            }
        };
        let vote = copy.vote();
        if has_gone && vote.committed && vote.leader_id.node_id == leader.0 {
            node.contacts.lock().loyalty.ended_at = Some(Instant::now());
            // That a leader hands over to another ends openraft's own loyalty, for the rest of the term.
            let _or_it_has_stopped =
                raft.handle_transfer_leader(TransferLeaderRequest::new(vote, leader.0, None)).await;
            node.loyalty_ended.notify_one();
        }
    }
}

/// Whether `leader` still answers. Two nodes may have two connections, and the first ping may be lost with the second of them.
async fn takes_calls(node: &Node, leader: NodeId) -> bool {
    let ping = || node.host.call(leader, &Ping, LOYALTY);
    timeout(LOYALTY, ping().or_else(|_| ping())).await == Ok(Ok(true))
}
