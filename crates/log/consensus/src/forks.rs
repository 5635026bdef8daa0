//! Logs that have gone different ways.
//!
//! Raft keeps one law: a log that ends after a committed entry has that entry. Once most voters have run on old copies of their
//! disks, a disk from before that breaks it. Raft would then let the higher term win, and overwrite what the other side has
//! committed. So a node that starts holds its [`Line`] against the others' before it takes any part.
//! One that was only cut off or paused never starts, so a leader or a candidate also [shows its line](may_meet) to each that it calls.
//!
//! Most voters decide, and the other logs go into the quarantine. Without such a majority, all wait for the operator.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use roundhouse_model::{Ancestry, NodeId, Order, Timeline};
use serde::{Deserialize, Serialize};

use crate::copy::{LocalCopy, Outline};
use crate::node::Node;
use crate::recovery::rule::{Report, generation_begun_by, generation_of};
use crate::term::position;
use crate::types::{EntryId, ORIGIN, Payload};

/// How many of its last entries a log is searched for a proof.
const PROOF_ENTRIES_MAX: usize = 16;

/// Which way one log has gone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Line {
    ancestry: Ancestry,
    last: EntryId,
    /// An entry that its own leader has seen committed. One that only a later leader has committed binds fewer logs.
    proved: Option<EntryId>,
}

impl Line {
    /// That of this node's log. There is none while a cut is being put in its place.
    pub(crate) fn of(node: &Node, copy: &LocalCopy) -> Option<Self> {
        let (known, applied) = (node.state.timelines()?, *node.applied.index.borrow());
        let (cut, last, later) = copy.outline(|it| (it.purged().index, it.last(), it.firsts_of_terms()));
        let ancestry = Ancestry { timelines: Arc::new(known.continued(cut, later)), end: last.index };
        (applied >= cut).then(|| Self { ancestry, last, proved: *node.applied.proved.lock() })
    }

    /// Whether the two logs cannot be of one history.
    pub(crate) fn is_forked_from(&self, other: &Self) -> bool {
        [(self, other), (other, self)].iter().any(|(one, other)| other.proved.is_some_and(|it| one.has_passed_over(it)))
    }

    /// Whether it has gone on without the committed entry `id`, and no forced recovery has let it.
    pub(crate) fn has_passed_over(&self, id: EntryId) -> bool {
        self.last >= id && generation_begun_by(self.last) == generation_of(id) && self.lacks(id)
    }

    /// Whether the entry `id` surely is not in this log.
    pub(crate) fn lacks(&self, id: EntryId) -> bool {
        self.ancestry.order(position(id)).is_lacking()
    }

    /// Whether the entry `id` surely is in this log.
    pub(crate) fn has(&self, id: EntryId) -> bool {
        self.leads_to(id) && !self.lacks(id)
    }

    /// Whether the entry `id` surely is in this log, or would follow its end.
    pub(crate) fn leads_to(&self, id: EntryId) -> bool {
        id.leader_id.timeline != Timeline::FIRST
            && (id.leader_id == self.last.leader_id || self.ancestry.order(position(id)) == Order::Before)
    }
}

/// The timeline for a term that this node begins. It is the first for as long as some node may be unable to read another.
pub(crate) fn draw(node: &Node, copy: &LocalCopy, term: u64) -> Timeline {
    let (has_timelines, is_new) = copy.outline(|outline| (outline.has_timelines(), !outline.has_beginning()));
    // Witnesses may keep a new group from being founded, and its terms must then not pass for those of the log that was lost.
    let may_be_stray = is_new && !node.settings.listing.witnesses.is_empty();
    match has_timelines || may_be_stray || node.state.format() >= Timeline::FORMAT {
        true => Timeline::drawn(node.host.incarnation(), term),
        false => Timeline::FIRST,
    }
}

/// Finds what a log that has just been opened shows to be [proved](Line::proved).
pub(crate) async fn find_proof(node: &Node, copy: &Arc<LocalCopy>) {
    *node.applied.proved.lock() = None;
    let (cut, last) = copy.outline(|outline: &Outline| (outline.purged(), outline.last()));
    if last.leader_id.timeline != Timeline::FIRST {
        // In an older format, its reports would lack their lines.
        node.host.learn_format(Timeline::FORMAT);
    }
    for index in (cut.index + 1..=last.index).rev().take(PROOF_ENTRIES_MAX) {
        let Ok(record) = copy.record_at(index).await else { return };
        let Payload::Normal(command) = record.entry.payload else { continue };
        let named = node.state.committed_before(&command.0).min(index - 1);
        let named = if named == cut.index { Some(cut) } else { copy.outline(|outline| outline.id(named)) };
        if named.is_some_and(|id| id.leader_id == record.entry.log_id.leader_id) {
            *node.applied.proved.lock() = named;
            return;
        }
    }
}

/// Whether Raft may hear a caller that has shown this `line`, or none.
pub(crate) fn may_meet(node: &Node, copy: &LocalCopy, line: Option<Line>) -> bool {
    let applied = node.applied.id();
    // A log without commands has no proofs.
    let is_stray = |line: &Line| applied != ORIGIN && !copy.outline(Outline::has_beginning) && line.lacks(applied);
    let is_forked =
        line.is_some_and(|line| is_stray(&line) || Line::of(node, copy).is_some_and(|own| own.is_forked_from(&line)));
    if is_forked {
        node.fork_met.notify_one();
    }
    !is_forked
}

/// The nodes whose logs have forked from that in `report`.
fn rivals(report: &Report, reports: &BTreeMap<NodeId, Report>) -> BTreeSet<NodeId> {
    let is_rival = |other: &Report| {
        other.history == report.history
            && report.line.as_ref().zip(other.line.as_ref()).is_some_and(|(one, other)| one.is_forked_from(other))
    };
    reports.iter().filter(|(_, other)| is_rival(other)).map(|(&node, _)| node).collect()
}

/// Whether most voters, and most nodes, have gone another way than the log in `report`, and all the same one.
pub(crate) fn is_outvoted(report: &Report, reports: &BTreeMap<NodeId, Report>) -> bool {
    let against = rivals(report, reports);
    against.iter().map(|node| &reports[node]).any(|rival| {
        let others = rivals(rival, reports);
        let side = &against - &others;
        side.len() > others.len() && rival.has_majority(|voter| side.contains(voter))
    })
}

/// Two sets of nodes whose logs have forked, if there are any.
pub(crate) fn sides(reports: &BTreeMap<NodeId, Report>) -> Option<[Vec<u32>; 2]> {
    let one = reports.values().map(|report| rivals(report, reports)).find(|side| !side.is_empty())?;
    let other = rivals(&reports[one.first()?], reports);
    Some([other, one].map(|side| side.into_iter().map(|node| node.0).collect()))
}

#[cfg(test)]
mod tests {
    use roundhouse_model::Lineage;

    use super::*;
    use crate::term::Term;

    /// A log of three voters with runs of entries, each as its term, its timeline and its length. The last `unproved` may be uncommitted.
    fn log(runs: &[(u64, u32, u64)], unproved: usize) -> Report {
        let terms = runs.iter().flat_map(|&(term, timeline, count)| {
            vec![Term { timeline: Timeline(timeline), ..Term::of(term, 0) }; count as usize]
        });
        let (ids, mut timelines) =
            (Vec::from_iter(terms.zip(1..).map(|(it, at)| EntryId::new(it, at))), Lineage::default());
        ids.iter().for_each(|&id| timelines.note(position(id)));
        let ancestry = Ancestry { timelines: timelines.into(), end: ids.len() as u64 };
        let line = Line { ancestry, last: ids[ids.len() - 1], proved: Some(ids[ids.len() - 1 - unproved]) };
        Report { line: Some(line), voters: vec![(0..3).map(NodeId).collect()], ..Report::default() }
    }

    /// Which of the logs are outvoted, and whether there is a fork.
    fn verdict(logs: [&Report; 3]) -> ([bool; 3], bool) {
        let reports = (0..).map(NodeId).zip(logs.map(Report::clone)).collect();
        (logs.map(|log| is_outvoted(log, &reports)), sides(&reports).is_some())
    }

    #[test]
    fn most_voters_decide_whatever_the_terms_and_a_log_from_before_the_fork_counts_for_neither_side() {
        let (common, later) = (log(&[(1, 5, 9)], 0), log(&[(1, 5, 9), (2, 6, 4)], 0));
        for earlier in [log(&[(1, 5, 20)], 0), log(&[(1, 5, 9), (2, 7, 4)], 0), log(&[(1, 5, 9), (8, 7, 1)], 1)] {
            assert_eq!(verdict([&later, &earlier, &later]), ([false, true, false], true));
            assert_eq!(verdict([&later, &earlier, &common]), ([false; 3], true));
        }
    }

    #[test]
    fn neither_a_deposed_leaders_entries_nor_those_that_a_forced_recovery_has_given_up_are_a_fork() {
        let later = log(&[(1, 5, 9), (3, 6, 4)], 0);
        assert_eq!(verdict([&later, &log(&[(1, 5, 9), (2, 7, 30)], 30), &later]), ([false; 3], false));
        for term in [(1 << 32) - 1, (1 << 32) + 1] {
            let forced = log(&[(1, 5, 7), (term, 8, 1)], 1);
            assert_eq!(verdict([&forced, &later, &forced]), ([false; 3], false));
        }
    }
}
