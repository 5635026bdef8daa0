//! Builds an aggregator's calls, so that they do not grow with its heartbeat group. No I/O, and no clock.
//!
//! A call builds on the newest one that the leader is known to have understood, and names it. So a call or an answer
//! that is lost, repeated or overtaken misleads nobody: a leader either has that very roster, or says that it has not.

use std::collections::BTreeMap;

use roundhouse_model::NodeId;
use roundhouse_protocol::{DatedHeartbeat, Heartbeats, Roster};

/// This many heartbeats of each call are sent in full, by turns, as only those bring vitals.
const TURNS_PER_CALL: usize = 2;

pub(crate) struct Clerk {
    own: NodeId,
    /// Serials count on from here, so that they are not those of an earlier life.
    incarnation: u64,
    call_count: u64,
    base: Option<Draft>,
    /// The last call that had each node's heartbeat in full.
    last_turns: BTreeMap<NodeId, u64>,
}

/// What the leader knows once it has understood one call.
pub(crate) struct Draft {
    number: u64,
    roster: Roster,
}

impl Clerk {
    pub(crate) fn new(own: NodeId, incarnation: u64) -> Self {
        Self { own, incarnation, call_count: 0, base: None, last_turns: BTreeMap::new() }
    }

    /// The call that brings `heartbeats`, and what to [`settle`](Self::settle) when it is answered.
    pub(crate) fn word(
        &mut self,
        mut heartbeats: BTreeMap<NodeId, DatedHeartbeat>,
        placement_version: u64,
    ) -> (Heartbeats, Draft) {
        self.call_count += 1;
        let mut by_turn: Vec<NodeId> = heartbeats.keys().copied().collect();
        by_turn.sort_by_key(|node| self.last_turns.get(node));
        let mut in_full: Vec<_> =
            by_turn.iter().take(TURNS_PER_CALL).filter_map(|node| heartbeats.remove(node)).collect();
        let empty = Roster::default();
        let base = self.base.as_ref().map_or(&empty, |base| &base.roster);
        let abridged = base.abridge(&mut heartbeats);
        in_full.extend(heartbeats.into_values());
        self.last_turns.extend(in_full.iter().map(|dated| (dated.heartbeat.node, self.call_count)));
        let call = Heartbeats {
            aggregator: self.own,
            serial: self.serial(self.call_count),
            base: self.base.as_ref().map(|base| self.serial(base.number)),
            heartbeats: in_full,
            abridged,
            placement_version,
        };
        let draft = Draft { number: self.call_count, roster: call.read(base).1 };
        (call, draft)
    }

    /// Whether a call with `heartbeat_count` heartbeats would be longer than usual, for want of a base.
    pub(crate) fn would_say_all(&self, heartbeat_count: usize) -> bool {
        self.base.is_none() && heartbeat_count > TURNS_PER_CALL
    }

    /// Takes the leader's answer. The next call is in full if it has not understood, or if old members fill the roster.
    pub(crate) fn settle(&mut self, draft: Draft, is_understood: bool) {
        if !is_understood || draft.roster.is_full() {
            self.base = None;
            self.last_turns.clear();
        } else if self.base.as_ref().is_none_or(|base| base.number < draft.number) {
            self.base = Some(draft);
        }
    }

    fn serial(&self, number: u64) -> u64 {
        self.incarnation.wrapping_add(number)
    }
}

#[cfg(test)]
mod tests {
    use roundhouse_model::{Batch, CellId, LayoutId, mix};
    use roundhouse_protocol::{Beacon, Heartbeat, Holding, Vitals};

    use super::*;

    /// A heartbeat that `dice` decides. Each field takes few values, so it is often as before or as another node's.
    fn heartbeat(node: NodeId, dice: u64) -> DatedHeartbeat {
        let roll = |which: u64, sides: u64| mix(dice ^ mix(which)) % sides;
        let holdings = |which| {
            let holding = |bit: u8| Holding {
                measure: LayoutId((bit / 4).into()),
                cell: CellId((bit / 2 % 2).into()),
                batch: Batch((bit % 2).into()),
            };
            (0..6).filter(|bit| roll(which, 64) >> bit & 1 == 1).map(holding).collect()
        };
        let heartbeat = Heartbeat {
            node,
            incarnation: roll(0, 20) / 19,
            placement_version: roll(1, 3),
            running: holdings(2),
            keeping: holdings(3),
            is_degraded: roll(4, 20) == 0,
            starvation: if roll(14, 20) == 0 { roundhouse_protocol::Starvation::Severe } else { Default::default() },
            failures: Vec::new(),
            vitals: Vitals::default(),
        };
        DatedHeartbeat {
            heartbeat,
            after: Some(Beacon { term: 1, at_ms: roll(5, 4) }).filter(|beacon| beacon.at_ms > 0),
        }
    }

    #[test]
    fn the_leader_reads_what_the_nodes_said_whatever_is_lost_or_late() {
        for heartbeat_group_size in [1, 5, 63, 80] {
            let (mut clerk, mut rosters) = (Clerk::new(NodeId(0), u64::MAX - 9), BTreeMap::new());
            let (mut answers, mut abridged_count) = (Vec::new(), 0);
            for dice in (0..1_000).map(mix) {
                let heard = (0..heartbeat_group_size).map(|node| (NodeId(node), mix(dice ^ u64::from(node))));
                let said: BTreeMap<_, _> =
                    heard.filter(|(_, dice)| dice % 3 > 0).map(|(node, dice)| (node, heartbeat(node, dice))).collect();
                let (call, draft) = clerk.word(said.clone(), 1);
                let base = call.base.map_or(Some(Roster::default()), |base| rosters.get(&base).cloned());
                if let Some((read, roster)) = base.as_ref().map(|base| call.read(base)) {
                    abridged_count += read.len() - call.heartbeats.len();
                    assert_eq!(
                        read.into_iter().map(|dated| (dated.heartbeat.node, dated)).collect::<BTreeMap<_, _>>(),
                        said
                    );
                    rosters.insert(call.serial, roster);
                }
                answers.push((draft, base.is_some()));
                match dice % 16 {
                    0 => rosters.clear(),
                    1 => drop(answers.pop()),
                    2..8 => {}
                    _ => answers.drain(..).rev().for_each(|(draft, is_understood)| clerk.settle(draft, is_understood)),
                }
            }
            assert_eq!(abridged_count > 0, heartbeat_group_size > 1);
        }
    }

    #[test]
    fn a_steady_heartbeat_group_takes_turns_to_be_sent_in_full() {
        let said: BTreeMap<_, _> = (0..30).map(NodeId).map(|node| (node, heartbeat(node, node.0.into()))).collect();
        let mut clerk = Clerk::new(NodeId(0), 0);
        let mut in_full = || {
            let (call, draft) = clerk.word(said.clone(), 1);
            clerk.settle(draft, true);
            call.heartbeats.into_iter().map(|dated| dated.heartbeat.node)
        };
        assert_eq!(in_full().len(), said.len());
        assert!((0..15).flat_map(|_| in_full()).eq(said.keys().copied()));
    }
}
