//! All that is known about a log without reading the disk: the id of every entry, and the changes of membership.

use std::collections::BTreeMap;

use roundhouse_model::{FormatVersion, NodeId, Position, Timeline};

use super::record::Point;
use crate::types::{Command, Entry, EntryId, Members, Payload, Term};

/// The entries after a point.
pub(crate) struct Outline {
    purged: EntryId,
    last: EntryId,
    /// The term of each run of entries, by its first index.
    terms: BTreeMap<u64, Term>,
    /// Each membership by its entry's index. The first is in force at `purged`.
    members: BTreeMap<u64, Members>,
    /// The index of the first command after the point.
    first_command: Option<u64>,
    /// Whether it has had a command in a format with timelines.
    has_new_command: bool,
}

impl Outline {
    /// A log with nothing after `point`.
    pub fn after(point: &Point) -> Self {
        let Point { id, members } = point;
        let terms = BTreeMap::from([(id.index, id.leader_id)]);
        let members = BTreeMap::from([(id.index, members.membership().clone())]);
        Self { purged: *id, last: *id, terms, members, first_command: None, has_new_command: false }
    }

    pub fn purged(&self) -> EntryId {
        self.purged
    }

    pub fn last(&self) -> EntryId {
        self.last
    }

    /// Whether it has the command that began its history, or a cut in the place of that.
    pub fn has_beginning(&self) -> bool {
        self.purged.index > 0 || self.first_command.is_some()
    }

    /// Whether its entries show that all members can read timelines.
    pub fn has_timelines(&self) -> bool {
        self.has_new_command || self.last.leader_id.timeline != Timeline::FIRST
    }

    /// Where each term begins that it has after the point.
    pub fn firsts_of_terms(&self) -> Vec<Position> {
        let later = self.terms.range(self.purged.index + 1..);
        later.map(|(&index, term)| Position { timeline: term.timeline, index }).collect()
    }

    /// The newest membership, committed or not.
    pub fn members(&self) -> &Members {
        self.members.values().next_back().expect("one is always in force")
    }

    /// Whether `node` may campaign: it votes, or did until a change that may not be committed yet.
    pub fn can_lead(&self, node: NodeId) -> bool {
        self.members.values().rev().take(2).any(|members| members.voter_ids().any(|voter| voter == node.0))
    }

    /// The id of an entry that is held.
    pub fn id(&self, index: u64) -> Option<EntryId> {
        let (_, &term) = self.terms.range(..=index).next_back()?;
        (self.purged.index < index && index <= self.last.index).then_some(EntryId::new(term, index))
    }

    /// An entry that is held, with an empty command in place of whatever else than a membership it has.
    pub fn hollow_entry(&self, index: u64) -> Option<Entry> {
        let payload =
            self.members.get(&index).cloned().map_or(Payload::Normal(Command::default()), Payload::Membership);
        Some(Entry { log_id: self.id(index)?, payload })
    }

    pub fn push(&mut self, entry: &Entry) {
        let id = entry.log_id;
        assert_eq!(id.index, self.last.index + 1, "a log has no gaps");
        if id.leader_id != self.last.leader_id {
            self.terms.insert(id.index, id.leader_id);
        }
        if let Payload::Membership(members) = &entry.payload {
            self.members.insert(id.index, members.clone());
        }
        if let Payload::Normal(command) = &entry.payload {
            self.has_new_command |= FormatVersion::untag(&command.0).is_ok_and(|(it, _)| it >= Timeline::FORMAT);
            self.first_command.get_or_insert(id.index);
        }
        self.last = id;
    }

    /// Forgets the entries after `index`.
    pub fn truncate_after(&mut self, index: u64) {
        if index < self.last.index {
            self.last = self.id(index).unwrap_or(self.purged);
            self.terms.split_off(&(self.last.index + 1));
            self.members.split_off(&(self.last.index + 1));
            self.first_command.take_if(|first| *first > self.last.index);
        }
    }

    /// Forgets the entries through `id`, which is at or before `cut`. Those after it stay only if they follow from it.
    pub fn purge(&mut self, id: EntryId, cut: &Point) {
        if id.index <= self.purged.index {
            return;
        }
        if self.id(id.index) != Some(id) {
            *self = Self::after(cut);
            return;
        }
        forget_before(&mut self.terms, id.index);
        forget_before(&mut self.members, id.index);
        self.purged = id;
    }
}

/// Keeps the value that is in force at `index`, and the later ones.
fn forget_before<V>(runs: &mut BTreeMap<u64, V>, index: u64) {
    if let Some((&start, _)) = runs.range(..=index).next_back() {
        *runs = runs.split_off(&start);
    }
}
