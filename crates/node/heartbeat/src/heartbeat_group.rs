//! Whom a node sends its heartbeat to. No I/O, and no clock of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use roundhouse_model::NodeId;
use roundhouse_protocol::zones_in_turn;
use tokio::time::Instant;

/// Up to this many nodes, each talks to the leader itself.
const DIRECT_MAX: usize = 12;
pub(crate) const AGGREGATOR_COUNT: usize = 2;
const SHUN: Duration = Duration::from_secs(3);
/// The most aggregators that are passed over for being out of touch with the leader. While there is no leader they all
/// are, and every node would end up calling the log itself, just when that is trying to hold an election.
const DOUBTED_MAX: usize = AGGREGATOR_COUNT;

pub(crate) struct HeartbeatGroup {
    own: NodeId,
    /// The members of this node's heartbeat group that come before it.
    seniors: Vec<NodeId>,
    shunned_until: BTreeMap<NodeId, Instant>,
    /// The aggregators whose last answer was that the cluster is at rest.
    resting: BTreeSet<NodeId>,
}

impl HeartbeatGroup {
    pub(crate) fn new(own: NodeId, members: &[NodeId]) -> Self {
        let mut heartbeat_group =
            Self { own, seniors: Vec::new(), shunned_until: BTreeMap::new(), resting: BTreeSet::new() };
        heartbeat_group.set_members(members.iter().map(|&node| (node, None)).collect());
        heartbeat_group
    }

    /// Takes the cluster's members, in order, with their zones.
    ///
    /// A heartbeat group is every kth member, because neighbours often share a machine. Later members are senior, because the
    /// first are the log's nodes and the gateways, which have enough to do.
    /// Within a heartbeat group the zones take turns, or a member could have to try a whole zone of dead aggregators one by one.
    pub(crate) fn set_members(&mut self, mut members: Vec<(NodeId, Option<&str>)>) {
        members.reverse();
        let place = members.iter().position(|&(node, _)| node == self.own).filter(|_| members.len() > DIRECT_MAX);
        let heartbeat_group_count = members.len().isqrt().max(1);
        let heartbeat_group = place
            .into_iter()
            .flat_map(|place| members.iter().skip(place % heartbeat_group_count).step_by(heartbeat_group_count));
        let by_seniority = zones_in_turn(heartbeat_group, |&&(_, zone)| zone).into_iter().map(|&(node, _)| node);
        self.seniors = by_seniority.take_while(|&node| node != self.own).collect();
    }

    pub(crate) fn aggregators(&mut self, now: Instant) -> Vec<NodeId> {
        self.shunned_until.retain(|_, until| *until > now);
        let willing = self.seniors.iter().copied().filter(|node| !self.shunned_until.contains_key(node));
        let aggregators: Vec<_> = willing.chain([self.own]).take(AGGREGATOR_COUNT).collect();
        self.resting.retain(|node| aggregators.contains(node));
        aggregators
    }

    pub(crate) fn is_resting(&self, aggregator: NodeId) -> bool {
        self.resting.contains(&aggregator)
    }

    /// Notes whether `aggregator` has said that the cluster is at rest, and returns whether all the aggregators now have.
    pub(crate) fn note_rest(&mut self, aggregator: NodeId, is_at_rest: bool, now: Instant) -> bool {
        let _was_news = if is_at_rest { self.resting.insert(aggregator) } else { self.resting.remove(&aggregator) };
        self.aggregators(now).len() == self.resting.len()
    }

    /// Passes over an aggregator that answers and cannot reach the leader, unless that seems to be the leader's fault.
    pub(crate) fn doubt(&mut self, aggregator: NodeId, now: Instant) {
        if self.shunned_until.len() < DOUBTED_MAX {
            self.shun(aggregator, now);
        }
    }

    /// Passes over an aggregator for a while. They come back at different times, or two dead ones would do so together.
    pub(crate) fn shun(&mut self, aggregator: NodeId, now: Instant) {
        let latest =
            self.shunned_until.values().copied().max().filter(|_| !self.shunned_until.contains_key(&aggregator));
        let until = (now + SHUN).max(latest.map_or(now, |latest| latest + SHUN / 2));
        self.shunned_until.entry(aggregator).or_insert(until);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_the_leader_nor_an_aggregator_hears_from_more_than_twice_the_root() {
        for count in [64, 256, 1000] {
            let members: Vec<_> = (0..count).map(NodeId).collect();
            let mut callers = BTreeMap::<NodeId, u32>::new();
            for &node in &members {
                for aggregator in HeartbeatGroup::new(node, &members).aggregators(Instant::now()) {
                    *callers.entry(aggregator).or_default() += 1;
                }
            }
            assert!(callers.len() as u32 <= 2 * count.isqrt());
            assert!(callers.values().all(|&callers| callers <= 2 * count.isqrt()));
        }
    }

    #[test]
    fn while_no_aggregator_can_reach_a_leader_a_node_does_not_try_them_all() {
        let members: Vec<_> = (0..1000).map(NodeId).collect();
        let (mut heartbeat_group, start) = (HeartbeatGroup::new(NodeId(0), &members), Instant::now());
        let mut tried = BTreeSet::new();
        for now in (0..300).map(|beat| start + beat * crate::HEARTBEAT_PAUSE) {
            for aggregator in heartbeat_group.aggregators(now) {
                tried.insert(aggregator);
                heartbeat_group.doubt(aggregator, now);
            }
        }
        assert_eq!(tried.len(), AGGREGATOR_COUNT + DOUBTED_MAX);
    }

    #[test]
    fn a_node_has_its_aggregators_in_two_zones_although_the_last_members_are_all_in_one() {
        let zone = |node: NodeId| ["a", "b", "c"][node.index() / 200];
        let mut heartbeat_group = HeartbeatGroup::new(NodeId(0), &[]);
        heartbeat_group.set_members((0..600).map(NodeId).map(|node| (node, Some(zone(node)))).collect());
        assert_eq!(Vec::from_iter(heartbeat_group.aggregators(Instant::now()).into_iter().map(zone)), ["c", "b"]);
    }

    #[test]
    fn a_node_whose_aggregators_all_fail_goes_to_the_leader_itself() {
        let members: Vec<_> = (0..16).map(NodeId).collect();
        let (mut heartbeat_group, now) = (HeartbeatGroup::new(NodeId(3), &members), Instant::now());
        assert_eq!(heartbeat_group.aggregators(now), [NodeId(15), NodeId(11)]);
        [15, 11, 7].into_iter().for_each(|node| heartbeat_group.shun(NodeId(node), now));
        assert_eq!(heartbeat_group.aggregators(now), [NodeId(3)]);
        assert_eq!(heartbeat_group.aggregators(now + SHUN), [NodeId(15), NodeId(3)]);
    }
}
