//! The rule by which a node that has started regains its say. It has no I/O, and `tests/model` checks it.
//!
//! Raft is safe because a node remembers two things: the newest term that it has honoured, and the entries that it has
//! acknowledged. A node cannot tell that its disk is an old copy, so at *every* start it assumes that it has forgotten
//! both, and learns a [`Floor`] that is at least as high as anything it may have promised.
//!
//! - Until it has a floor it answers no Raft message.
//! - Then it honours the floor's term, and follows a leader: it acknowledges only what it holds again. It supports no
//!   candidate, itself included, whose log is short of the floor's entry.
//! - Once its own log has reached that entry it has *recovered*, and is an ordinary node.
//!
//! There are two ways to a floor.
//!
//! **A barrier.** The leader appends an entry after the node has asked, and a majority commits it without the node.
//! Merely asking a majority what it holds is not enough, because the node's previous life may still count somewhere
//! (Michael, Ports, Sharma and Szekeres, 2017): a candidate that holds its old vote may yet find the rest of a majority
//! among those who have answered. After a barrier it cannot, as its log lacks that entry.
//!
//! **Two sweeps** over *all* other members, suspect or not. Every promise was made to one of them, and every committed
//! entry is on one whose disk is sound. This is how a full restart, and the very first start, come up. One sweep is not
//! enough: between two of its answers a leader may commit an entry with the node's old acknowledgement, and forget it.
//! From four voters up, a sweep may [do without](Absence) some members.
//!
//! Both rest on a majority of the disks being sound. Where it shows that they are not, the sweeps never end. That they
//! are old copies shows only to a witness: see [`keep_sightings`](crate::keep_sightings).
//!
//! An operator can end the wait for nodes that are lost: see [`Sweep::in_generation`].

use std::collections::{BTreeMap, BTreeSet};

use roundhouse_model::{Generation, NodeId};
use serde::{Deserialize, Serialize};

pub use super::absence::Absence;
pub use crate::forks::Line;
pub use crate::history::History;
pub use crate::types::{EntryId, ORIGIN, Term};

/// The first term of a generation. The lost history used none as high, so its entries are never mistaken for newer ones.
pub(crate) fn first_term(generation: &Generation) -> Term {
    Term::of(u64::from(generation.number) << 32, 0)
}

/// The generation in which `entry` was made.
pub(crate) fn generation_of(entry: EntryId) -> u64 {
    entry.leader_id.term >> 32
}

/// The same, but the entry that appoints a generation's voters counts for that one. It is in the last term of the one before.
pub(crate) fn generation_begun_by(entry: EntryId) -> u64 {
    entry.leader_id.term.saturating_add(1) >> 32
}

/// The logs among `reports` that end in the latest entry, which are those that Raft would go on from.
///
/// That is their worth only within one history, so reports that may be of several must have been [vetted](super::history::vetted).
pub(crate) fn longest<'a>(
    reports: impl IntoIterator<Item = &'a Report, IntoIter: Clone>,
) -> impl Iterator<Item = &'a Report> + Clone {
    let reports = reports.into_iter();
    let last = reports.clone().map(|report| report.holds.entry).max();
    reports.filter(move |report| Some(report.holds.entry) == last)
}

/// A bound on all that a node may have promised before it started.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floor {
    /// It must refuse leaders and candidates of earlier terms.
    pub term: Term,
    /// It must support only logs that end here or later.
    pub entry: EntryId,
}

impl Default for Floor {
    fn default() -> Self {
        Self::of_barrier(ORIGIN)
    }
}

/// What a node holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// Its term and its last entry, even if they are not synced yet: a leader sends entries on before it syncs them.
    pub holds: Floor,
    /// If its log is damaged, how far that once went.
    pub held_before_damage: Option<EntryId>,
    /// Whether it may have gone further still, as its end cannot be read.
    pub is_end_unread: bool,
    /// If any part of it cannot be read, the latest entry that it may end in.
    pub unread_through: Option<EntryId>,
    /// Whether its log is damaged, and it has yet to find that the others cannot mend it.
    pub is_mending: bool,
    /// The voters at the end of its log, any node that is about to become one, and any that has just been one.
    pub members: BTreeSet<NodeId>,
    /// Whether it leads, or its log lets it campaign. If not, no commit counts on its entries, and waiting for one that
    /// it alone was sent would never end. A leader that is leaving may not campaign, and yet holds acknowledgements.
    pub can_lead: bool,
    /// The voters alone: one set, or two while they are being changed.
    pub voters: Vec<BTreeSet<NodeId>>,
    /// Whether its log has the first command. If none has, a new history is founded.
    pub has_beginning: bool,
    /// Whose its log is.
    pub history: History,
    /// Which way its log has gone.
    #[serde(with = "roundhouse_model::Since::<17>")]
    pub line: Option<Line>,
}

impl Report {
    /// Whether those that `is_counted` picks are a majority of some set of its voters.
    pub(crate) fn has_majority(&self, is_counted: impl Fn(&NodeId) -> bool) -> bool {
        self.voters.iter().any(|voters| 2 * voters.iter().filter(|voter| is_counted(voter)).count() > voters.len())
    }

    /// Whether `node` is the only voter in its log, as far as that is sound.
    pub(crate) fn is_alone(&self, node: NodeId) -> bool {
        self.voters == [[node].into()]
    }

    /// How far its log goes, or went before it was damaged.
    pub(crate) fn reached(&self) -> EntryId {
        self.held_before_damage.unwrap_or(self.holds.entry)
    }

    /// Whether it has no sign of ever having taken part.
    pub(super) fn is_empty(&self) -> bool {
        self.holds == Floor::default() && self.held_before_damage.is_none()
    }
}

impl Floor {
    /// The floor from an entry that was appended after the node asked for it, and committed without the node.
    pub fn of_barrier(entry: EntryId) -> Self {
        Self { term: entry.leader_id, entry }
    }

    /// The floor from two sweeps, the second begun after the first had ended.
    pub fn of_sweeps(first: Sweep, second: Sweep) -> Self {
        first.0.join(second.0)
    }

    /// The most that `reports` show, whoever is missing.
    pub fn of_whoever_answered<'a>(reports: impl IntoIterator<Item = &'a Report>) -> Self {
        let counted =
            |report: &Report| if report.can_lead { report.holds } else { Self { entry: ORIGIN, ..report.holds } };
        reports.into_iter().map(counted).fold(Self::of_barrier(ORIGIN), Self::join)
    }

    /// Whether a log that ends in `last` holds every committed entry that the node may have acknowledged.
    pub fn is_reached_by(self, last: EntryId) -> bool {
        last >= self.entry
    }

    /// Takes in a floor that was learned later. Either one is enough, so the lower entry will do: the higher may never
    /// have been synced, and be gone for good.
    pub fn relax(self, later: Self) -> Self {
        Self { entry: self.entry.min(later.entry), ..self }
    }

    fn join(self, other: Self) -> Self {
        Self { term: self.term.max(other.term), entry: self.entry.max(other.entry) }
    }
}

/// What one round of questions to all members has shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sweep(Floor);

impl Sweep {
    /// Whether it has found a log that holds the committed entry `id`, or held it before some damage.
    pub(crate) fn covers(self, id: EntryId) -> bool {
        self.0.entry >= id
    }

    /// Sums up `reports`, the asker's own included, or names the members that have yet to answer: none, if too
    /// many have lost their disks.
    pub fn of(reports: &BTreeMap<NodeId, Report>) -> Result<Self, Vec<NodeId>> {
        // An old disk may name members that have left, so the longest log says who they are.
        let as_long = longest(reports.values());
        let Some(longest) = as_long.clone().last() else { return Err(Vec::new()) };
        // Logs of one length can differ in that, as a node that is alone in its log adds those that may have joined it.
        let members = BTreeSet::from_iter(as_long.flat_map(|report| &report.members));
        let missing: Vec<_> = members.into_iter().copied().filter(|node| !reports.contains_key(node)).collect();
        if !missing.is_empty() {
            return Err(missing);
        }
        let floor = Floor::of_whoever_answered(reports.values());
        // A minority may lose their disks, and what only they held was never committed. But if more are damaged, it may
        // have been: then the group waits until someone has it.
        let voters = longest.members.iter().map(|node| &reports[node]).filter(|report| report.can_lead);
        let lost: Vec<_> = voters.clone().filter_map(|report| report.held_before_damage).collect();
        // Every voter had a term before the history was named, so one that has none has lost its disk. How much it held
        // nobody knows, and to go on would give the numbers of lost batches to others.
        let is_named = reports.values().any(|report| report.history != History::Unnamed);
        let is_emptied = |node: &NodeId| is_named && reports.get(node).is_some_and(Report::is_empty);
        if longest.has_majority(is_emptied) {
            return Err(Vec::new());
        }
        let is_damaged = |node: &NodeId| reports.get(node).is_some_and(|report| report.held_before_damage.is_some());
        let is_minority =
            2 * lost.len() < voters.count() && !longest.has_majority(|node| is_emptied(node) || is_damaged(node));
        if !is_minority && reports.values().any(|report| report.is_end_unread) {
            return Err(Vec::new());
        }
        let feared = lost.into_iter().max().filter(|_| !is_minority);
        Ok(Self(feared.map_or(floor, |entry| floor.join(Floor::of_barrier(entry)))))
    }

    /// The same, but until some log has an entry of `generation`, it does without the lost nodes and what damage took.
    ///
    /// Every other member must still answer. So whoever leads first has the longest of their logs, which holds all that
    /// any of them has applied. Once the generation has begun, the operator's word has no more effect.
    pub fn in_generation(reports: &BTreeMap<NodeId, Report>, generation: &Generation) -> Result<Self, Vec<NodeId>> {
        let (strict, term) = (Self::of(reports), first_term(generation));
        let longest = longest(reports.values()).last();
        let Some(longest) = longest.filter(|longest| longest.holds.entry.leader_id < term) else { return strict };
        let missing = strict.err().unwrap_or_default();
        // Without a majority nothing could be committed, and a node with an old disk could miss that it has begun.
        if 2 * missing.len() >= longest.members.len() || !missing.iter().all(|node| generation.lost.contains(node)) {
            return Err(missing);
        }
        Ok(Self(Floor::of_whoever_answered(reports.values()).join(Floor { term, entry: ORIGIN })))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEARNER: u32 = 9;

    fn entry(index: u64) -> EntryId {
        EntryId::new(Term::of(1, 0), index)
    }

    /// The last index of the floor from nodes given as (id, last index, last index before damage, members).
    fn floor(nodes: &[(u32, u64, Option<u64>, &[u32])]) -> Result<u64, Vec<NodeId>> {
        let reports = nodes.iter().map(|&(id, last, before_damage, members)| {
            let can_lead = id != LEARNER;
            let (holds, members) = (Floor::of_barrier(entry(last)), members.iter().copied().map(NodeId).collect());
            (
                NodeId(id),
                Report { holds, held_before_damage: before_damage.map(entry), members, can_lead, ..Report::default() },
            )
        });
        Sweep::of(&reports.collect()).map(|sweep| sweep.0.entry.index)
    }

    #[test]
    fn the_longest_log_says_who_must_answer() {
        let (old, new): (&[u32], &[u32]) = (&[0, 1, 2], &[0, 1, 3]);
        assert_eq!(floor(&[(0, 2, None, old), (1, 9, None, new), (2, 5, None, old)]), Err(vec![NodeId(3)]));
        assert_eq!(floor(&[(0, 2, None, old), (1, 9, None, new), (3, 8, None, new)]), Ok(9));
    }

    #[test]
    fn a_forced_recovery_excuses_only_the_lost_and_only_until_it_has_begun() {
        let sweep = |answering: &[u32], lost: &[u32], last: EntryId| {
            let (holds, members) = (Floor::of_barrier(last), (0..5).map(NodeId).collect());
            let report = Report { holds, members, can_lead: true, ..Report::default() };
            let reports = answering.iter().map(|&id| (NodeId(id), report.clone())).collect();
            let generation = Generation { number: 1, lost: lost.iter().copied().map(NodeId).collect(), above: None };
            Sweep::in_generation(&reports, &generation).ok().map(|sweep| sweep.0.term.term)
        };
        assert_eq!(sweep(&[0, 1, 2], &[3, 4], entry(7)), Some(1 << 32));
        assert_eq!(sweep(&[0, 1, 2], &[4], entry(7)), None);
        assert_eq!(sweep(&[0, 1], &[2, 3, 4], entry(7)), None);
        assert_eq!(sweep(&[0, 1, 2], &[3, 4], EntryId::new(Term::of((1 << 32) + 1, 0), 8)), None);
    }

    #[test]
    fn what_only_a_learner_holds_is_not_waited_for() {
        let all: &[u32] = &[0, LEARNER];
        assert_eq!(floor(&[(0, 5, None, all), (LEARNER, 6, None, all)]), Ok(5));
    }

    #[test]
    fn what_was_lost_to_damage_is_waited_for_only_if_a_majority_is_damaged() {
        let all: &[u32] = &[0, 1, 2];
        assert_eq!(floor(&[(0, 2, Some(9), all), (1, 7, None, all), (2, 5, None, all)]), Ok(7));
        assert_eq!(floor(&[(0, 2, Some(9), all), (1, 3, Some(7), all), (2, 5, None, all)]), Ok(9));
        assert_eq!(floor(&[(0, 2, Some(9), &[0])]), Ok(9));
    }
}
