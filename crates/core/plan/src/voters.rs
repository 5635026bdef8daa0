//! Which nodes should vote in the log: the log nodes, and the standbys that make their number even.
//!
//! Only an even number can restart without one of its members and still guard against old disks. See journal/even-voters.md.

use std::collections::BTreeSet;

use roundhouse_model::NodeId;
use roundhouse_protocol::NodeEntry;

/// Each zone gets a second vote only up to this many in all.
const DOUBLED_MAX: usize = 6;

/// The nodes that voters are chosen from.
#[derive(Clone, Debug)]
pub struct Electorate<'a> {
    /// The log nodes.
    pub owners: Vec<&'a NodeEntry>,
    /// One other node at most of each zone, on a machine without a log node.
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

    /// The log nodes with one standby, or else with one in each of their zones, or else alone.
    fn grown(&self) -> Vec<&'a NodeEntry> {
        let with = |standbys: &[&'a NodeEntry]| [&self.owners[..], standbys].concat();
        let is_near = |standby: &&NodeEntry| self.owners.iter().any(|owner| owner.zone == standby.zone);
        let doubled = with(&Vec::from_iter(self.standbys.iter().copied().filter(is_near)));
        let mut choices = self.standbys.chunks(1).map(with).chain(Some(doubled).filter(|it| it.len() <= DOUBLED_MAX));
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
