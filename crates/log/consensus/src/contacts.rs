//! Whom this node has heard from lately.

use std::collections::BTreeMap;
use std::time::Duration;

use roundhouse_model::NodeId;
use tokio::time::Instant;

use crate::Frailty;
use crate::loyalty::Loyalty;
use crate::timing::{ABSTENTION, SILENCE};
use crate::types::Members;

/// A heartbeat is late if it takes this much more than twice the usual time. Its link is then unsteady for a while.
const LATE_BEAT: Duration = Duration::from_millis(40);
const UNSTEADY: Duration = Duration::from_secs(1);

pub(crate) struct Contacts {
    own_id: NodeId,
    /// The nodes that have answered this one.
    peers: BTreeMap<NodeId, Peer>,
    /// When a leader last spoke to this node, and the index that it had committed.
    leader: Option<(Instant, u64)>,
    pub loyalty: Loyalty,
    /// When this node last gave its vote.
    pub voted_at: Option<Instant>,
    /// When it last gave up the lead of its own accord.
    pub gave_way_at: Option<Instant>,
    /// When it last handed the lead over for a fault of its own.
    pub handed_over_at: Option<Instant>,
    /// The last leader that did so to this node, with its fault and the time.
    pub predecessor: Option<(NodeId, Frailty, Instant)>,
    /// When it last took part in a [survey](crate::fitness), and when one last gave it the lead.
    pub surveyed_at: Option<Instant>,
    pub chosen_at: Option<Instant>,
    /// How long heartbeats to each node usually take, and when one was last late.
    beats: BTreeMap<NodeId, (Duration, Option<Instant>)>,
}

struct Peer {
    heard_at: Instant,
    is_recovered: bool,
}

impl Contacts {
    pub fn new(own_id: NodeId) -> Self {
        let (peers, leader, loyalty, voted_at, gave_way_at, handed_over_at, predecessor, beats) = Default::default();
        let (surveyed_at, chosen_at) = (None, None);
        Self {
            own_id,
            peers,
            leader,
            loyalty,
            voted_at,
            gave_way_at,
            handed_over_at,
            predecessor,
            surveyed_at,
            chosen_at,
            beats,
        }
    }

    /// Notes an answer from `node`. Only some answers say whether it has recovered.
    pub fn heard(&mut self, node: NodeId, is_recovered: Option<bool>) {
        let is_recovered = is_recovered.unwrap_or(self.is_recovered(node));
        self.peers.insert(node, Peer { heard_at: Instant::now(), is_recovered });
    }

    /// Notes how long a heartbeat to `node` took. The usual time falls at once, and rises slowly.
    pub fn beat_took(&mut self, node: NodeId, took: Duration) {
        let (usual, late_at) = self.beats.entry(node).or_insert((took, None));
        if took > 2 * *usual + LATE_BEAT {
            *late_at = Some(Instant::now());
        }
        *usual = took.min((*usual * 63 + took) / 64);
    }

    /// How long heartbeats to `node` take, unless it is silent or one was late just now.
    pub fn steady_trip(&self, node: NodeId) -> Option<Duration> {
        let &(usual, late_at) = self.beats.get(&node)?;
        (self.has_heard(node) && late_at.is_none_or(|at| at.elapsed() >= UNSTEADY)).then_some(usual)
    }

    pub fn heard_leader(&mut self, leader: NodeId, committed: u64) {
        self.loyalty.hear(leader);
        self.leader = Some((Instant::now(), committed));
    }

    pub fn has_heard(&self, node: NodeId) -> bool {
        node == self.own_id || self.peers.get(&node).is_some_and(|peer| peer.heard_at.elapsed() < SILENCE)
    }

    /// Whether another node has said lately that it has recovered.
    pub fn is_recovered(&self, node: NodeId) -> bool {
        self.has_heard(node) && self.peers.get(&node).is_some_and(|peer| peer.is_recovered)
    }

    /// Whether a majority has answered lately: while the voters change, one of the old and one of the new.
    ///
    /// A leader that gives way acts as if none had. It then sends no heartbeats, and its followers elect another.
    pub fn has_quorum(&self, members: &Members) -> bool {
        self.gave_way_at.is_none_or(|at| at.elapsed() >= ABSTENTION)
            && members
                .get_joint_config()
                .iter()
                .all(|voters| 2 * voters.iter().filter(|&&voter| self.has_heard(NodeId(voter))).count() > voters.len())
    }

    pub fn leader_heard_at(&self) -> Option<Instant> {
        self.leader.map(|(at, _)| at)
    }

    /// What the leader has committed, if it has been heard lately.
    pub fn leader_committed(&self) -> Option<u64> {
        self.leader.filter(|(at, _)| at.elapsed() < SILENCE).map(|(_, committed)| committed)
    }
}
