//! Finding from the members' reports which [history](crate::history) is the group's.

use std::collections::{BTreeMap, BTreeSet};

use roundhouse_model::NodeId;
use serde::{Deserialize, Serialize};

use super::rule::{ORIGIN, Report, longest};
use crate::forks;
use crate::history::History;
use crate::node::Node;

/// How far a node's log has come with its founding. Each [stamp](crate::incarnations::Stamp) has it, for the logs that already run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Standing {
    /// It has had a leader, and no command.
    Blank,
    /// It has its first command, and that is committed.
    Founded,
    /// It is empty, damaged, or between those two.
    Other,
}

impl Standing {
    /// That of this node's log.
    pub fn of(node: &Node) -> Self {
        let Some(copy) = node.life.lock().copy.clone() else { return Self::Other };
        match copy.outline(|outline| (outline.has_beginning(), outline.last())) {
            (true, _) if copy.history() != History::Unnamed => Self::Founded,
            (false, last) if last != ORIGIN && copy.damage().is_none() => Self::Blank,
            _ => Self::Other,
        }
    }

    /// Whether Raft may hear a leader or a candidate. One whose log lacks a committed entry can have no claim.
    pub fn may_follow(self, caller: Self) -> bool {
        (self, caller) != (Self::Founded, Self::Blank)
    }

    /// Has `node` look whether its log is a [stray](is_stray), if it may be.
    pub fn meet(self, other: Self, node: &Node) {
        if (self, other) == (Self::Blank, Self::Founded) {
            node.fork_met.notify_one();
        }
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
        let longest = longest(holders.clone()).last()?;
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

/// Whether the log in `report` has entries but no beginning, and is not the start of any founded log among `reports`.
///
/// Emptied disks elect leaders as a new group's do, before the witnesses keep those from founding it. Their terms and entries say
/// nothing of the real log, which they would outrank, and would hide that the disks are emptied.
pub(crate) fn is_stray(report: &Report, reports: &BTreeMap<NodeId, Report>) -> bool {
    let last = report.holds.entry;
    let is_begun = |log: &Report| log.has_beginning || log.held_before_damage.is_some();
    let mut founded = reports.values().filter(|log| log.history.number().is_some() && is_begun(log)).peekable();
    let is_apart = |log: &Report| last > log.reached() || log.line.as_ref().is_some_and(|line| !line.has(last));
    let is_blank = !report.has_beginning && report.history == History::Unnamed && report.held_before_damage.is_none();
    is_blank && last != ORIGIN && founded.peek().is_some() && founded.all(is_apart)
}

/// Whether the log in `report` must make way, as it is a [stray](is_stray) or has been [outvoted](forks::is_outvoted).
pub(crate) fn is_overruled(report: &Report, reports: &BTreeMap<NodeId, Report>) -> bool {
    is_stray(report, reports) || forks::is_outvoted(report, reports)
}

/// `reports`, with an empty disk's in place of each that is not of the group's history, or [is overruled](is_overruled).
pub(crate) fn vetted(reports: &BTreeMap<NodeId, Report>) -> Result<BTreeMap<NodeId, Report>, Vec<NodeId>> {
    let history = of_group(reports)?;
    let fits = |report: &Report| report.history.fits(history) && !is_overruled(report, reports);
    let vet = |report: &Report| if fits(report) { report.clone() } else { Report::default() };
    Ok(reports.iter().map(|(&node, report)| (node, vet(report))).collect())
}
