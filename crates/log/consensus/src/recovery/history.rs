//! Finding from the members' reports which [history](crate::history) is the group's.

use std::collections::{BTreeMap, BTreeSet};

use roundhouse_model::NodeId;

use super::rule::Report;
use crate::forks;
use crate::history::History;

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

/// `reports`, with an empty disk's in place of each that is not of the group's history, or has been [outvoted](forks::is_outvoted).
pub(crate) fn vetted(reports: &BTreeMap<NodeId, Report>) -> Result<BTreeMap<NodeId, Report>, Vec<NodeId>> {
    let history = of_group(reports)?;
    let fits = |report: &Report| report.history.fits(history) && !forks::is_outvoted(report, reports);
    let vet = |report: &Report| if fits(report) { report.clone() } else { Report::default() };
    Ok(reports.iter().map(|(&node, report)| (node, vet(report))).collect())
}
