//! The latest pulse of each member. It is not replicated: a new leader starts with an empty one.

use std::collections::BTreeMap;

use roundhouse_model::NodeId;
use roundhouse_protocol::{Beacon, DatedPulse, Heartbeats, Holding, Pulse};

use super::rosters::Rosters;
use crate::Ledger;

/// A node that has not been heard for this long is not counted on. Health must tell of a fault within two seconds.
pub(super) const SILENT_MS: u64 = 1_200;
/// A pulse proves nothing once the beacon that it quotes is this old. It allows for the beacon's way down as well.
const PROOF_AGE_MS_MAX: u64 = 1_800;
/// No follower campaigns until its leader has been silent for this long.
const ELECTION_MS_MIN: u64 = 550;

/// What one leader has heard.
#[derive(Clone, Debug)]
pub struct Roll {
    term: u64,
    since_ms: u64,
    predecessor: Option<NodeId>,
    heard: BTreeMap<NodeId, Heard>,
    rosters: Rosters,
}

#[derive(Clone, Debug)]
pub(super) struct Heard {
    pub pulse: Pulse,
    pub at_ms: u64,
    /// A time before it was made, if it quotes this leader.
    made_after_ms: Option<u64>,
    /// Since when it has neither restarted nor been silent.
    pub steady_since_ms: u64,
}

impl Heard {
    /// Whether the pulse was surely made lately, and did not merely arrive lately.
    pub fn is_recent(&self, now_ms: u64) -> bool {
        self.made_after_ms.is_some_and(|after_ms| now_ms < after_ms + PROOF_AGE_MS_MAX)
    }
}

impl Roll {
    /// The roll of the leader of `term`, which took over from `predecessor` at `now_ms`.
    pub fn new(term: u64, predecessor: Option<NodeId>, now_ms: u64) -> Self {
        Self { term, since_ms: now_ms, predecessor, heard: BTreeMap::new(), rosters: Rosters::default() }
    }

    /// What a pulse must quote to prove that it was made after `now_ms`.
    pub fn beacon(&self, now_ms: u64) -> Beacon {
        Beacon { term: self.term, at_ms: now_ms }
    }

    /// Notes the pulses of a deputy's call, and says whether it could read them all.
    pub fn hear_squad(&mut self, ledger: &Ledger, call: Heartbeats, now_ms: u64) -> bool {
        let all = self.rosters.read(&call, now_ms);
        let is_understood = all.is_some();
        all.unwrap_or(call.pulses).into_iter().for_each(|pulse| self.hear(ledger, pulse, now_ms));
        is_understood
    }

    /// Notes a pulse, if it is a member's and has not been overtaken by a later one.
    pub fn hear(&mut self, ledger: &Ledger, DatedPulse { mut pulse, after }: DatedPulse, now_ms: u64) {
        if ledger.seats.entry(pulse.node).is_none() {
            self.heard.remove(&pulse.node);
            return;
        }
        let own_beacon = after.filter(|beacon| beacon.term == self.term && beacon.at_ms <= now_ms);
        let (made_after_ms, last) = (own_beacon.map(|beacon| beacon.at_ms), self.heard.get(&pulse.node));
        if made_after_ms.is_some() && last.is_some_and(|last| made_after_ms < last.made_after_ms) {
            return;
        }
        let same_life = last.filter(|last| last.pulse.incarnation == pulse.incarnation);
        let steady_since_ms =
            same_life.filter(|last| now_ms < last.at_ms + SILENT_MS).map_or(now_ms, |last| last.steady_since_ms);
        // An abridged pulse has the vitals that its deputy last sent, and counts must not seem to go back.
        if let Some(last) = same_life.filter(|last| last.pulse.vitals.messages > pulse.vitals.messages) {
            pulse.vitals = last.pulse.vitals;
        }
        self.heard.insert(pulse.node, Heard { pulse, at_ms: now_ms, made_after_ms, steady_since_ms });
    }

    /// The nodes that last said that they have `checkpoint`, those heard most lately first.
    pub fn holders(&self, checkpoint: Holding) -> Vec<NodeId> {
        let mut holders: Vec<_> =
            self.heard.values().filter(|heard| heard.pulse.keeping.contains(&checkpoint)).collect();
        holders.sort_by_key(|heard| std::cmp::Reverse(heard.at_ms));
        holders.into_iter().map(|heard| heard.pulse.node).collect()
    }

    pub(super) fn heard(&self, node: NodeId) -> Option<&Heard> {
        self.heard.get(&node)
    }

    /// The last leader's silence began before the election. Its cells should not wait for the same silence twice.
    pub(super) fn silence_ms(&self, node: NodeId, now_ms: u64) -> u64 {
        let earlier_ms = if self.predecessor == Some(node) { ELECTION_MS_MIN } else { 0 };
        match self.heard(node) {
            Some(heard) => now_ms.saturating_sub(heard.at_ms),
            None => now_ms.saturating_sub(self.since_ms) + earlier_ms,
        }
    }
}
