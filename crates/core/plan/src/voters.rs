//! Which nodes should vote in the log: the log nodes, and the standbys that make their number even.
//!
//! Only an even number can restart without one of its members and still guard against old disks. See journal/even-voters.md.

use std::collections::BTreeSet;

use roundhouse_model::NodeId;
use roundhouse_protocol::NodeEntry;

use crate::REPLICAS;
use crate::second_replica::LARGE_NODE_BYTES;

/// Each zone gets a second vote only up to this many in all.
const DOUBLED_MAX: usize = 6;

/// The `candidates` that may vote beside `log_nodes`: the first of each zone, and further ones that make up six voters.
///
/// None shares a machine with another voter, whose loss would then cost two votes.
pub fn choose_standbys<'a>(
    log_nodes: &[&NodeEntry],
    candidates: impl Iterator<Item = &'a NodeEntry> + Clone,
    is_fit: impl Fn(&NodeEntry) -> bool,
) -> Vec<&'a NodeEntry> {
    let candidates = candidates.filter(|node| log_nodes.iter().all(|it| it.machine != node.machine));
    let mut standbys = Vec::<&NodeEntry>::new();
    for node in candidates.clone() {
        if standbys.iter().all(|it| it.zone != node.zone) && is_fit(node) {
            standbys.push(node);
        }
    }
    let (mut more, mut cheap) = (standbys.clone(), candidates.filter(|node| votes_cheaply(node)));
    while log_nodes.len() == REPLICAS && more.len() < DOUBLED_MAX - REPLICAS {
        match cheap.find(|node| more.iter().all(|it| it.machine != node.machine) && is_fit(node)) {
            Some(node) => more.push(node),
            None => return standbys,
        }
    }
    more
}

/// Whether a vote takes little of the memory of `node`, and does not share the other voters' disk as it would on loopback.
fn votes_cheaply(node: &NodeEntry) -> bool {
    node.memory_bytes >= LARGE_NODE_BYTES && !node.address.starts_with("127.")
}

/// The nodes that voters are chosen from.
#[derive(Clone, Debug)]
pub struct Electorate<'a> {
    /// The log nodes.
    pub owners: Vec<&'a NodeEntry>,
    /// See [`choose_standbys`].
    pub standbys: Vec<&'a NodeEntry>,
}

impl<'a> Electorate<'a> {
    /// The voters while all log nodes run.
    pub fn whole(&self) -> BTreeSet<NodeId> {
        ids(&self.grown())
    }

    /// The voters while the log node `dead` is away, if they can do without it.
    pub fn without(&self, dead: NodeId) -> Option<BTreeSet<NodeId>> {
        let zone = &self.owners.iter().find(|owner| owner.id == dead)?.zone;
        let others = |nodes: Vec<&'a NodeEntry>| Vec::from_iter(nodes.into_iter().filter(|node| node.id != dead));
        let rest = Some(others(self.grown())).filter(|rest| rest.len() >= self.owners.len());
        let neighbour = self.standbys.iter().find(|standby| standby.zone == *zone);
        let lent = neighbour.map(|&standby| others([&self.owners[..], &[standby]].concat()));
        let safe = rest.clone().filter(|rest| self.keeps_zones_below(rest, rest.len()));
        // A zone with half of the votes stops the log if it fails, but takes no saved entry with it.
        safe.or(lent).or(rest.filter(|rest| self.keeps_zones_below(rest, rest.len() + 1))).map(|voters| ids(&voters))
    }

    /// Six voters if their votes are cheap, as any two of those may fail together. Or else the log nodes with one standby, or
    /// with one in each of their zones, or alone.
    fn grown(&self) -> Vec<&'a NodeEntry> {
        let with = |standbys: &[&'a NodeEntry]| [&self.owners[..], standbys].concat();
        let is_near = |standby: &&NodeEntry| self.owners.iter().any(|owner| owner.zone == standby.zone);
        let is_first = |standby: &&NodeEntry| self.standbys.iter().find(|it| it.zone == standby.zone) == Some(standby);
        let doubled = with(&Vec::from_iter(self.standbys.iter().copied().filter(is_first).filter(is_near)));
        let cheap = Vec::from_iter(self.standbys.iter().copied().filter(|it| votes_cheaply(it)).take(REPLICAS));
        let six = Some(with(&cheap)).filter(|it| self.owners.len() == REPLICAS && it.len() == DOUBLED_MAX);
        let fewer = self.standbys.chunks(1).map(with).chain(Some(doubled).filter(|it| it.len() <= DOUBLED_MAX));
        let mut choices = six.into_iter().chain(fewer);
        let is_due = self.owners.len() > 1 && self.owners.len() % 2 == 1;
        choices.find(|voters| is_due && self.keeps_zones_below(voters, voters.len())).unwrap_or(self.owners.clone())
    }

    /// Whether each zone with a minority of the log nodes has fewer of `voters` than half of `count`.
    fn keeps_zones_below(&self, voters: &[&NodeEntry], count: usize) -> bool {
        voters.iter().all(|voter| {
            let twice_among = |nodes: &[&NodeEntry]| 2 * nodes.iter().filter(|node| node.zone == voter.zone).count();
            twice_among(&self.owners) >= self.owners.len() || twice_among(voters) < count
        })
    }
}

fn ids(nodes: &[&NodeEntry]) -> BTreeSet<NodeId> {
    nodes.iter().map(|node| node.id).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Cluster, Plan};

    fn plan(size: u32, zone_count: u32) -> Plan {
        Plan::new(&Cluster::of_size(size).in_zones(zone_count)).unwrap()
    }

    #[test]
    fn voters_are_even_unless_that_would_let_one_zone_stop_the_log() {
        let voters = |size, zones| Vec::from_iter(plan(size, zones).voters().into_iter().map(|node| node.0));
        assert_eq!([1, 3, 4, 9, 199, 200].map(|size| voters(size, 1).len()), [1, 3, 4, 4, 4, 6]);
        assert_eq!([3, 4, 5, 6, 9, 200].map(|size| voters(size, 3).len()), [3, 3, 5, 6, 6, 6]);
        assert_eq!([voters(9, 2), voters(9, 4)], [[0, 1, 2, 4], [0, 1, 2, 3]]);
    }

    #[test]
    fn six_large_machines_have_six_voters_unless_a_lesser_zone_would_have_half() {
        let count = |size, zones| {
            let cluster = Cluster { memory_bytes: 1 << 30, ..Cluster::of_size(size).in_zones(zones) };
            Plan::new(&cluster).unwrap().voters().len()
        };
        assert_eq!([3, 4, 5, 6, 12, 200].map(|size| count(size, 1)), [3, 4, 4, 6, 6, 6]);
        assert_eq!([4, 5, 6, 12].map(|size| count(size, 3)), [3, 5, 6, 6]);
        assert_eq!([count(12, 4), count(12, 6)], [6, 6]);
    }

    #[test]
    fn a_dead_log_node_keeps_its_vote_if_the_rest_are_too_few_or_mostly_in_one_zone() {
        let plan = plan(6, 3);
        let nodes = Vec::from_iter((0..6).map(|id| plan.entry(NodeId(id)).unwrap()));
        let without_first = |standbys: &[usize]| {
            let (owners, standbys) = (nodes[..3].iter().collect(), standbys.iter().map(|&at| &nodes[at]).collect());
            let voters = Electorate { owners, standbys }.without(NodeId(0));
            Vec::from_iter(voters.into_iter().flatten().map(|node| node.0))
        };
        assert_eq!(without_first(&[3, 4, 5]), [1, 2, 3, 4, 5]);
        assert_eq!(without_first(&[4, 5]), [1, 2, 4, 5]);
        assert_eq!([without_first(&[3]), without_first(&[3, 4])], [[1, 2, 3]; 2]);
        assert_eq!([without_first(&[]), without_first(&[4])], [[0; 0]; 2]);
    }
}
