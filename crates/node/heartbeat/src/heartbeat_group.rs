//! Whom a node sends its pulse to. No I/O, and no clock of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use roundhouse_model::NodeId;
use roundhouse_protocol::zones_in_turn;
use tokio::time::Instant;

/// Up to this many nodes, each talks to the leader itself.
const DIRECT_MAX: usize = 12;
pub(crate) const DEPUTY_COUNT: usize = 2;
const SHUN: Duration = Duration::from_secs(3);
/// The most deputies that are passed over for being out of touch with the leader. While there is no leader they all
/// are, and every node would end up calling the log itself, just when that is trying to hold an election.
const DOUBTED_MAX: usize = DEPUTY_COUNT;

pub(crate) struct Squad {
    own: NodeId,
    /// The members of this node's squad that come before it.
    seniors: Vec<NodeId>,
    shunned_until: BTreeMap<NodeId, Instant>,
    /// The deputies whose last answer was that the cluster is at rest.
    resting: BTreeSet<NodeId>,
}

impl Squad {
    pub(crate) fn new(own: NodeId, members: &[NodeId]) -> Self {
        let mut squad = Self { own, seniors: Vec::new(), shunned_until: BTreeMap::new(), resting: BTreeSet::new() };
        squad.set_members(members.iter().map(|&node| (node, None)).collect());
        squad
    }

    /// Takes the cluster's members, in order, with their zones.
    ///
    /// A squad is every kth member, because neighbours often share a machine. Later members are senior, because the
    /// first are the log's nodes and the gateways, which have enough to do.
    /// Within a squad the zones take turns, or a member could have to try a whole zone of dead deputies one by one.
    pub(crate) fn set_members(&mut self, mut members: Vec<(NodeId, Option<&str>)>) {
        members.reverse();
        let place = members.iter().position(|&(node, _)| node == self.own).filter(|_| members.len() > DIRECT_MAX);
        let squad_count = members.len().isqrt().max(1);
        let squad = place.into_iter().flat_map(|place| members.iter().skip(place % squad_count).step_by(squad_count));
        let by_seniority = zones_in_turn(squad, |&&(_, zone)| zone).into_iter().map(|&(node, _)| node);
        self.seniors = by_seniority.take_while(|&node| node != self.own).collect();
    }

    pub(crate) fn deputies(&mut self, now: Instant) -> Vec<NodeId> {
        self.shunned_until.retain(|_, until| *until > now);
        let willing = self.seniors.iter().copied().filter(|node| !self.shunned_until.contains_key(node));
        let deputies: Vec<_> = willing.chain([self.own]).take(DEPUTY_COUNT).collect();
        self.resting.retain(|node| deputies.contains(node));
        deputies
    }

    pub(crate) fn is_resting(&self, deputy: NodeId) -> bool {
        self.resting.contains(&deputy)
    }

    /// Notes whether `deputy` has said that the cluster is at rest, and returns whether all the deputies now have.
    pub(crate) fn note_rest(&mut self, deputy: NodeId, is_at_rest: bool, now: Instant) -> bool {
        let _was_news = if is_at_rest { self.resting.insert(deputy) } else { self.resting.remove(&deputy) };
        self.deputies(now).len() == self.resting.len()
    }

    /// Passes over a deputy that answers and cannot reach the leader, unless that seems to be the leader's fault.
    pub(crate) fn doubt(&mut self, deputy: NodeId, now: Instant) {
        if self.shunned_until.len() < DOUBTED_MAX {
            self.shun(deputy, now);
        }
    }

    /// Passes over a deputy for a while. They come back at different times, or two dead ones would do so together.
    pub(crate) fn shun(&mut self, deputy: NodeId, now: Instant) {
        let latest = self.shunned_until.values().copied().max().filter(|_| !self.shunned_until.contains_key(&deputy));
        let until = (now + SHUN).max(latest.map_or(now, |latest| latest + SHUN / 2));
        self.shunned_until.entry(deputy).or_insert(until);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_the_leader_nor_a_deputy_hears_from_more_than_twice_the_root() {
        for count in [64, 256, 1000] {
            let members: Vec<_> = (0..count).map(NodeId).collect();
            let mut callers = BTreeMap::<NodeId, u32>::new();
            for &node in &members {
                for deputy in Squad::new(node, &members).deputies(Instant::now()) {
                    *callers.entry(deputy).or_default() += 1;
                }
            }
            assert!(callers.len() as u32 <= 2 * count.isqrt());
            assert!(callers.values().all(|&callers| callers <= 2 * count.isqrt()));
        }
    }

    #[test]
    fn while_no_deputy_can_reach_a_leader_a_node_does_not_try_them_all() {
        let members: Vec<_> = (0..1000).map(NodeId).collect();
        let (mut squad, start) = (Squad::new(NodeId(0), &members), Instant::now());
        let mut tried = BTreeSet::new();
        for now in (0..300).map(|beat| start + beat * crate::PULSE_PAUSE) {
            for deputy in squad.deputies(now) {
                tried.insert(deputy);
                squad.doubt(deputy, now);
            }
        }
        assert_eq!(tried.len(), DEPUTY_COUNT + DOUBTED_MAX);
    }

    #[test]
    fn a_node_has_its_deputies_in_two_zones_although_the_last_members_are_all_in_one() {
        let zone = |node: NodeId| ["a", "b", "c"][node.index() / 200];
        let mut squad = Squad::new(NodeId(0), &[]);
        squad.set_members((0..600).map(NodeId).map(|node| (node, Some(zone(node)))).collect());
        assert_eq!(Vec::from_iter(squad.deputies(Instant::now()).into_iter().map(zone)), ["c", "b"]);
    }

    #[test]
    fn a_node_whose_deputies_all_fail_goes_to_the_leader_itself() {
        let members: Vec<_> = (0..16).map(NodeId).collect();
        let (mut squad, now) = (Squad::new(NodeId(3), &members), Instant::now());
        assert_eq!(squad.deputies(now), [NodeId(15), NodeId(11)]);
        [15, 11, 7].into_iter().for_each(|node| squad.shun(NodeId(node), now));
        assert_eq!(squad.deputies(now), [NodeId(3)]);
        assert_eq!(squad.deputies(now + SHUN), [NodeId(15), NodeId(3)]);
    }
}
