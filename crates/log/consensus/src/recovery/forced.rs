//! What a node does with its log when a forced recovery has given it up for lost, and whom that recovery waits for.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use roundhouse_environment::quarantine::Reason;
use roundhouse_model::{Generation, NodeId};

use super::Recovery;
use super::rule::{Floor, History, Report, first_term, generation_begun_by, generation_of, longest};
use crate::copy::LocalCopy;
use crate::node::{Ending, Node};
use crate::store::Unread;
use crate::types::ORIGIN;

/// Opens the node's copy of the log, or an empty one in its place if it holds the lost history.
///
/// Raft would overwrite the entries, but not the state at the cut, which may already include some that were lost.
pub(crate) async fn open(node: &Node) -> io::Result<Arc<LocalCopy>> {
    let open = || LocalCopy::open(&node.host, &node.origin, &node.settings);
    let (copy, generation) = (open().await?, &node.settings.generation);
    let (last, own_id) = (copy.reached(), node.host.id());
    // One that has left is listed as lost unasked, and nobody heeds its log.
    let is_given_up = generation.lost.contains(&own_id) && !node.settings.listing.left.contains(&own_id);
    if !is_given_up || last.leader_id >= first_term(generation) || (last == ORIGIN && copy.damage().is_none()) {
        return Ok(copy);
    }
    // The configuration names this node long after it has returned.
    if may_hide(&copy, generation) {
        let why = "the log cannot be read, so it may be newer than the one that the forced recovery gave up";
        return if copy.found_term().is_some() { Ok(copy) } else { Err(copy.spoil(io::Error::other(why))) };
    }
    tracing::warn!(generation.number, "a forced recovery has given this node's log up, so it is kept in quarantine/");
    let removed = copy.set_aside(Reason::Recovery(generation.number)).await;
    copy.close().await;
    removed?;
    open().await
}

/// Whether damage may hide that this log has gone on in `generation`. Its term tells, if that can be read.
fn may_hide(copy: &LocalCopy, generation: &Generation) -> bool {
    copy.damage().is_some()
        && copy.found_term().map_or(copy.unread() != Unread::Nothing, |term| term >= first_term(generation))
}

impl Recovery<'_> {
    /// Ends this life without its log, if a generation has begun without some of that. Raft would overwrite what may be the last copy
    /// of those entries, and keep a cut that includes them.
    ///
    /// The configuration names only the nodes that the latest recovery gave up, and any node may return with an old disk. Whoever
    /// began the generation had all that was kept.
    pub async fn give_up_if_outlived(&self, floor: Floor) -> Result<(), Ending> {
        let (reached, generation) = (self.copy.reached(), generation_begun_by(floor.entry));
        let is_blank = !self.copy.outline(|outline| outline.has_beginning()) && self.copy.damage().is_none();
        if is_blank || generation_begun_by(reached) >= generation {
            return Ok(());
        }
        let reports = self.ask_all().await;
        let later = reports.values().filter(|it| generation_begun_by(it.holds.entry) >= generation);
        let mut lines = later.filter_map(|report| report.line.as_ref());
        // A log that takes part in the recovery was held against the kept one, so only its uncommitted end can differ.
        let is_kept = match generation_of(floor.entry) < generation {
            true => !lines.any(|line| line.lacks(reached)),
            false => lines.any(|line| line.has(reached)),
        };
        if is_kept {
            return Ok(());
        }
        tracing::warn!("this node's log is from before a forced recovery, so it is kept in quarantine/");
        self.copy.set_aside(Reason::Recovery(generation as u16)).await?;
        Err(Ending::GivenUp)
    }
}

/// Ends this life without its log, if that is among the [`remnants`] and nobody can mend it.
pub(crate) async fn set_aside_if_useless(
    node: &Node,
    copy: &Arc<LocalCopy>,
    reports: &BTreeMap<NodeId, Report>,
) -> Result<(), Ending> {
    let (generation, listing) = (&node.settings.generation, &node.settings.listing);
    let is_heard = listing.present.iter().all(|it| reports.contains_key(it) || listing.unstarted.contains(it))
        && unheard(node, reports).is_empty();
    let is_hopeless = is_heard && !generation.is_first() && menders(generation, reports).is_empty();
    if is_hopeless && remnants(generation, reports).contains(&node.host.id()) {
        tracing::error!("no log has its beginning, so the cluster starts anew; this node's is kept in quarantine/");
        copy.set_aside(Reason::Foreign).await?;
        return Err(Ending::GivenUp);
    }
    Ok(())
}

/// The nodes whose logs still bear the name of a history that no log has the beginning of.
///
/// A new history would be founded on them, and a log with the marks of two counts as foreign from its next start on.
fn remnants(generation: &Generation, reports: &BTreeMap<NodeId, Report>) -> Vec<NodeId> {
    // Damage that has come since the generation began is nothing that the operator has given up, and it may pass.
    let is_since = |report: &Report| report.held_before_damage.is_some_and(|it| it.leader_id >= first_term(generation));
    let is_kept = reports.values().any(|report| report.has_beginning || is_since(report));
    // What cannot be read may yet be sound.
    let named =
        reports.iter().filter(|(_, report)| report.history != History::Unnamed && report.unread_through.is_none());
    named.map(|(&node, _)| node).filter(|_| !is_kept).collect()
}

/// The nodes without which a forced generation must not begin, although no log in `reports` may name them.
///
/// Empty and old logs know nothing of a node that has joined since, and it may be the very one that has survived.
pub(crate) fn awaited(node: &Node, reports: &BTreeMap<NodeId, Report>) -> Vec<NodeId> {
    let (generation, unheard) = (&node.settings.generation, unheard(node, reports));
    if !unheard.is_empty() || !is_due(generation, reports) {
        return unheard;
    }
    [menders(generation, reports), remnants(generation, reports)].concat()
}

/// The nodes that a forced recovery has yet to hear from. Each may have the longest log, or the entries that mend it.
pub(crate) fn unheard(node: &Node, reports: &BTreeMap<NodeId, Report>) -> Vec<NodeId> {
    let (generation, listing) = (&node.settings.generation, &node.settings.listing);
    if !is_due(generation, reports) {
        return Vec::new();
    }
    let (longest, search) = (longest(reports.values()).last(), node.search.lock());
    let logged = longest.into_iter().flat_map(|log| &log.members).filter(|it| !generation.lost.contains(it));
    let known = listing.present.iter().chain(&listing.standbys).chain(logged).chain(&search.holders);
    let needless = [excused(generation, reports), &listing.unstarted, &listing.left].concat();
    let silent = known.copied().filter(|it| !reports.contains_key(it) && !needless.contains(it));
    let silent = Vec::from_iter(BTreeSet::from_iter(silent));
    if silent.is_empty() { search.awaited(node, reports) } else { silent }
}

/// The nodes that were named as lost, if there is a log to go on from without them.
///
/// The configuration still names them long after they have returned. If the others' disks are then emptied, that looks just like
/// the recovery's first start, and only they have the data.
fn excused<'a>(generation: &'a Generation, reports: &BTreeMap<NodeId, Report>) -> &'a [NodeId] {
    if reports.values().any(|report| report.has_beginning) { &generation.lost } else { &[] }
}

/// The nodes whose logs were once the longest and may yet be mended, while a forced generation could begin without their ends.
///
/// So may any that cannot all be read, however long that has lasted. A cable that is loose for a minute looks like a bad sector,
/// and the new generation would be written over acknowledged entries. Only the operator may give those up.
/// Only a log that is surely behind another is not waited for, as that other has all its committed entries.
fn menders(generation: &Generation, reports: &BTreeMap<NodeId, Report>) -> Vec<NodeId> {
    let longest = longest(reports.values()).next().map(|report| report.holds.entry);
    let menders = reports
        .iter()
        .filter(|(_, it)| it.unread_through > longest || (it.is_mending && it.held_before_damage > longest));
    menders.map(|(&node, _)| node).filter(|_| is_due(generation, reports)).collect()
}

/// Whether a recovery has been forced, and no log in `reports` shows that its generation has begun.
pub(crate) fn is_due(generation: &Generation, reports: &BTreeMap<NodeId, Report>) -> bool {
    !generation.is_first() && reports.values().all(|report| report.holds.entry.leader_id < first_term(generation))
}

/// Whether every log node has answered that may have kept its log.
pub(crate) fn has_all_logs(node: &Node, reports: &BTreeMap<NodeId, Report>) -> bool {
    let (generation, listing) = (&node.settings.generation, &node.settings.listing);
    let has_none = |it| generation.lost.contains(it) || listing.unstarted.contains(it);
    listing.present.iter().all(|it| reports.contains_key(it) || has_none(it))
}
