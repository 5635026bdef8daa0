//! Telling the group's logs from those of another cluster, or of an earlier start of this one.
//!
//! Raft takes two entries with the same term and index for the same entry, and prefers the log with the higher term. Both
//! go wrong with a foreign disk. So every entry after the first command is marked with its history, and a node that starts
//! compares its mark with the others' before it takes any part.

use std::collections::{BTreeMap, BTreeSet};

use roundhouse_model::NodeId;
use serde::{Deserialize, Serialize};

use super::rule::Report;

/// Whose a log is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum History {
    /// It ends before anything in it says.
    #[default]
    Unnamed,
    /// This cluster's, from the founding with this number.
    Named(u64),
    /// Another cluster's, or a mixture.
    Alien,
}

impl From<Option<u64>> for History {
    fn from(number: Option<u64>) -> Self {
        number.map_or(Self::Unnamed, Self::Named)
    }
}

impl History {
    /// What a mark of a cluster and a history means to a node of `cluster`.
    pub(crate) fn of(owner: Option<(u32, u64)>, cluster: u32) -> Self {
        owner.map_or(Self::Unnamed, |(owner, number)| if owner == cluster { Self::Named(number) } else { Self::Alien })
    }

    /// Takes in what another part of the same log says.
    pub(crate) fn join(&mut self, other: Self) {
        match *self {
            Self::Unnamed => *self = other,
            _ if !other.fits(*self) => *self = Self::Alien,
            _ => {}
        }
    }

    /// Whether such a log may be a part of the history `whole`.
    pub(crate) fn fits(self, whole: Self) -> bool {
        self == Self::Unnamed || (self == whole && self != Self::Alien)
    }

    pub(crate) fn number(self) -> Option<u64> {
        if let Self::Named(number) = self { Some(number) } else { None }
    }
}

/// The group's history: the only one in `reports`, or else the one that a majority of its own voters has, and most nodes.
///
/// The error names the nodes whose answers might settle it.
pub(crate) fn of_group(reports: &BTreeMap<NodeId, Report>) -> Result<History, Vec<NodeId>> {
    let mut joined = History::Unnamed;
    reports.values().for_each(|report| joined.join(report.history));
    if joined != History::Alien {
        return Ok(joined);
    }
    let numbers = BTreeSet::from_iter(reports.values().filter_map(|report| report.history.number()));
    let support = |history| {
        let has_it = |node: &NodeId| reports.get(node).is_some_and(|report| report.history == history);
        let holders = reports.values().filter(|report| report.history == history);
        let longest = holders.clone().max_by_key(|report| report.holds.entry)?;
        Some((holders.count(), history)).filter(|_| longest.has_majority(has_it))
    };
    let mut supported = Vec::from_iter(numbers.into_iter().map(History::Named).filter_map(support));
    supported.sort_by_key(|&(count, _)| std::cmp::Reverse(count));
    // One disk never decides: it may be from a time when its node was the only voter.
    let least = supported.get(1).map_or(1, |&(count, _)| count) + 1;
    let members = reports.values().flat_map(|report| &report.members).copied();
    let missing = || members.filter(|node| !reports.contains_key(node)).collect();
    supported.first().filter(|&&(count, _)| count >= least).map(|&(_, history)| history).ok_or_else(missing)
}

/// `reports`, with an empty disk's in place of each that is not of the group's history.
pub(crate) fn vetted(reports: &BTreeMap<NodeId, Report>) -> Result<BTreeMap<NodeId, Report>, Vec<NodeId>> {
    let history = of_group(reports)?;
    let vet = |report: &Report| if report.history.fits(history) { report.clone() } else { Report::default() };
    Ok(reports.iter().map(|(&node, report)| (node, vet(report))).collect())
}
