//! When a sweep may do without some members. It has no I/O, and `tests/model` checks it.
//!
//! Whatever a group has decided is on a majority of its voters. So a sweep finds all of it if no majority can be made of
//! those that are absent and those that may have lost their disks. A node that has recovered has lost nothing, and only a
//! minority of the others has. With four voters one may thus always be absent, with six one or a whole zone, and with three none.
//!
//! That leaves what is not decided yet. An absent leader or candidate may hold the word of a node's earlier life, and
//! complete a majority later. So all who answer such a sweep first [fence](crate::fence) the absent members off.

use std::collections::{BTreeMap, BTreeSet};

use roundhouse_model::NodeId;

use super::rule::{Report, longest};

/// A smaller group is still growing from one node, and has rules of its own.
const VOTERS_MIN: usize = 3;

/// What one round of questions has shown besides its reports.
#[derive(Clone, Debug, Default)]
pub struct Absence {
    /// The members that each node fenced off before it answered.
    pub fenced: BTreeSet<NodeId>,
    /// The nodes that had recovered when they answered.
    pub recovered: BTreeSet<NodeId>,
    /// The members that an operator has called lost. Each is one of the minority that may lose their disks.
    pub given_up: BTreeSet<NodeId>,
    /// The nodes that vote whenever the group is healthy.
    pub owners: BTreeSet<NodeId>,
    /// How many disks may be lost while one of those is without its vote, if that is more than a minority of the voters.
    pub losses_max: usize,
}

impl Absence {
    /// The members of the longest log among `reports` that have not answered.
    pub fn missing(reports: &BTreeMap<NodeId, Report>) -> BTreeSet<NodeId> {
        longest(reports.values()).flat_map(|log| &log.members).copied().filter(|it| !reports.contains_key(it)).collect()
    }

    /// Strikes the missing members from `reports`, if `asker` can do without them.
    pub fn excuse(&self, asker: NodeId, reports: &mut BTreeMap<NodeId, Report>) {
        if self.allows(asker, reports) {
            let missing = Self::missing(reports);
            reports.values_mut().for_each(|report| report.members.retain(|node| !missing.contains(node)));
        }
    }

    /// Whether some members are missing from `reports`, and `asker` can do without them.
    pub fn allows(&self, asker: NodeId, reports: &BTreeMap<NodeId, Report>) -> bool {
        let missing = Self::missing(reports);
        let is_covered = |log: &Report| {
            let is_running = log.has_beginning && log.members.contains(&asker) && !log.voters.is_empty();
            is_running && log.voters.iter().all(|voters| self.meets_every_majority(voters, reports))
        };
        !missing.is_empty() && missing.is_subset(&self.fenced) && longest(reports.values()).all(is_covered)
    }

    /// Whether each majority of `voters` has a node that has answered, and has kept its disk.
    fn meets_every_majority(&self, voters: &BTreeSet<NodeId>, reports: &BTreeMap<NodeId, Report>) -> bool {
        let absent = Vec::from_iter(voters.iter().filter(|voter| !reports.contains_key(voter)));
        let suspects = voters.difference(&self.recovered).filter_map(|voter| reports.get(voter));
        let seen_count = suspects.clone().filter(|it| it.is_empty() || it.held_before_damage.is_some()).count();
        let given_up_count = absent.iter().filter(|voter| self.given_up.contains(voter)).count();
        let feared_count = if self.owners.is_subset(voters) { 0 } else { self.losses_max };
        let losses_max = feared_count.max(voters.len().saturating_sub(1) / 2).saturating_sub(given_up_count);
        let lost_count = suspects.count().min(losses_max).max(seen_count);
        voters.len() >= VOTERS_MIN && 2 * (absent.len() + lost_count) <= voters.len()
    }
}
