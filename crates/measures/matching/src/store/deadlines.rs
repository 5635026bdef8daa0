//! What runs out in one cell, and when: a heap by time, with an index by subject.
//!
//! So setting, finding and ending a deadline each take a few steps, and a batch in which nothing runs out takes one.
//! Readers are shown those of claims, by which they tell an offer from a booking.

use std::hash::BuildHasher;
use std::io;

use roundhouse_model::{Coin, FormatVersion, Op, Update};
use roundhouse_rounds::{Change, Key, View, ensure};

use super::Slot;
use super::changes::{Striped, Tracked};
use super::index::Index;
use super::paged::Paged;
use crate::Table;
use crate::word::packed;

/// The children of an entry in the heap. Every move of one changes the index, so the heap is shallow.
const ARITY: Slot = 4;
/// The operations that set deadlines. A kind's number is its place here.
const KINDS: [Op; 8] =
    [Op::ExpireClaim, Op::ExpireLeft, Op::ExpireRight, Op::RetireLeft, Op::RetireRight, Op::Block, PINS[0], PINS[1]];
/// These stand for no operation. A *pin* says until when a left or a right vertex may be an end of a blocked edge.
pub const PINS: [Op; 2] = [Op::ClearLeft, Op::ClearRight];

/// Set beside the kind of a claim's deadline that is in the view.
const IS_SHOWN: u64 = 0x80;

/// What a deadline is about: the operation that sets it, and that one's `src` and `dst`. Each has one deadline at most.
pub type Subject = (Op, [u64; 2]);

packed! {
    Entry {
        ids: [u64; 2],
        /// The time, and in the lowest byte the kind.
        due: u64,
    }
}

impl Entry {
    fn kind(self) -> usize {
        usize::from(self.order() as u8)
    }

    /// What the heap goes by.
    fn order(self) -> u64 {
        self.due & !IS_SHOWN
    }

    fn is_shown(self) -> bool {
        self.due & IS_SHOWN != 0
    }

    fn is_to_be_shown(self) -> bool {
        self.subject().0 == Op::ExpireClaim && !self.is_shown()
    }

    fn key(self) -> Key {
        let [id, second] = self.ids;
        Key { table: Table::Deadlines as u8, id, second }
    }

    fn subject(self) -> Subject {
        (KINDS[self.kind()], self.ids)
    }

    fn due_ms(self) -> u64 {
        self.due >> 8
    }
}

#[inline]
fn kind_of(op: Op) -> usize {
    KINDS.iter().position(|&kind| kind == op).expect("only these have deadlines")
}

pub struct Deadlines {
    heap: Tracked<Entry>,
    index: Index,
    /// So that nobody can choose ids that crowd one bucket. No result or checkpoint depends on it.
    secret: Coin,
    /// How many there are of each kind.
    counts: [u32; KINDS.len()],
    /// How many are [to be shown](Entry::is_to_be_shown).
    unshown_count: u32,
    /// Those in the view that have ended or been replaced since the last job. They take the room that they had, or that was reserved.
    outdated: Paged<Entry>,
}

impl Default for Deadlines {
    #[allow(clippy::disallowed_types, clippy::disallowed_methods, reason = "see `secret`")]
    fn default() -> Self {
        let secret = Coin::new(std::hash::RandomState::new().hash_one(0));
        let (heap, index, counts, unshown_count, outdated) = Default::default();
        Self { heap, index, secret, counts, unshown_count, outdated }
    }
}

impl Deadlines {
    #[inline]
    pub fn count(&self) -> u64 {
        self.heap.len().into()
    }

    /// The earliest.
    pub fn first_ms(&self) -> Option<u64> {
        (self.count() > 0).then(|| self.heap[0].due_ms())
    }

    #[inline]
    pub fn has(&self, subject: Subject) -> bool {
        self.find(subject).is_some()
    }

    /// Gives `subject` a deadline, in place of any that it has.
    pub fn set(&mut self, subject @ (op, ids): Subject, due_ms: u64) {
        let entry = Entry { ids, due: (due_ms << 8) | kind_of(op) as u64 };
        self.unshown_count += u32::from(entry.is_to_be_shown());
        let replaced = self.find(subject).inspect(|&at| self.retire(at));
        let hole = replaced.unwrap_or_else(|| {
            if self.index.is_crowded_by(self.heap.len() as usize + 1) {
                self.rebuild_index();
            }
            self.counts[entry.kind()] += 1;
            self.heap.push(entry);
            self.heap.len() - 1
        });
        self.fill(hole, entry);
    }

    /// Gives `subject` a deadline, unless it has a later one.
    pub fn extend(&mut self, subject: Subject, due_ms: u64) {
        if self.find(subject).is_none_or(|at| self.heap[at].due_ms() < due_ms) {
            self.set(subject, due_ms);
        }
    }

    #[inline]
    pub fn remove(&mut self, subject: Subject) {
        if let Some(at) = self.find(subject) {
            self.remove_at(at);
        }
    }

    /// Removes the earliest, if it has come by `now_ms`.
    pub fn pop_due(&mut self, now_ms: u64) -> Option<Subject> {
        let subject = self.first_ms().filter(|&due_ms| due_ms <= now_ms).map(|_| self.heap[0].subject())?;
        self.remove_at(0);
        Some(subject)
    }

    /// The updates that would set all of them again.
    pub fn updates(&self) -> impl Iterator<Item = Update> {
        (0..self.heap.len()).filter(|&at| !PINS.contains(&self.heap[at].subject().0)).map(|at| {
            let (op, [src, dst]) = self.heap[at].subject();
            Update::on_edge(op, src, dst).until(self.heap[at].due_ms())
        })
    }

    /// Brings [`Table::Deadlines`] up to date, at the end of a job.
    pub fn show(&mut self, view: &mut dyn View) {
        #[cfg(feature = "planted-bugs")]
        if crate::planted::is_planted(crate::planted::Bug::DeadlinesHidden) {
            return;
        }
        if FormatVersion::in_use() < Table::DEADLINES_FORMAT {
            return;
        }
        let outdated = std::mem::take(&mut self.outdated);
        for entry in (0..outdated.len()).map(|at| outdated[at]) {
            view.record(Change { key: entry.key(), old: Some(entry.due_ms()), new: None });
        }
        // New deadlines are mostly the latest, and so near the heap's end.
        let mut at = self.heap.len();
        while self.unshown_count > 0 {
            at -= 1;
            let entry = self.heap[at];
            if entry.is_to_be_shown() {
                view.record(Change { key: entry.key(), old: None, new: Some(entry.due_ms()) });
                *self.heap.edit(at) = Entry { due: entry.due | IS_SHOWN, ..entry };
                self.unshown_count -= 1;
            }
        }
    }

    /// Unlists an entry that is about to be removed or replaced.
    fn retire(&mut self, at: Slot) {
        let entry = self.heap[at];
        self.unshown_count -= u32::from(entry.is_to_be_shown());
        if entry.is_shown() {
            self.outdated.push(entry);
        }
        self.unlist(at);
    }

    #[inline]
    fn find(&self, subject: Subject) -> Option<Slot> {
        if self.counts[kind_of(subject.0)] == 0 {
            return None;
        }
        self.index.find(self.hash(subject), |at| self.heap[at].subject() == subject)
    }

    fn remove_at(&mut self, hole: Slot) {
        let last = self.heap.len() - 1;
        let moved = self.heap[last];
        self.counts[self.heap[hole].kind()] -= 1;
        self.retire(hole);
        if hole != last {
            self.unlist(last);
        }
        self.heap.truncate(last);
        if hole != last {
            self.fill(hole, moved);
        }
        if self.index.is_too_large_for((last + last / 4 + 32) as usize) {
            self.rebuild_index();
        }
    }

    /// Puts `entry` where the heap wants it, starting from a `hole` that the index does not list.
    fn fill(&mut self, mut hole: Slot, entry: Entry) {
        loop {
            let parent = hole.checked_sub(1).map(|at| at / ARITY).filter(|&at| self.heap[at].order() > entry.order());
            let children = hole * ARITY + 1..self.heap.len().min((hole + 1) * ARITY + 1);
            let child =
                || children.min_by_key(|&at| self.heap[at].order()).filter(|&at| self.heap[at].order() < entry.order());
            let Some(from) = parent.or_else(child) else { return self.put(hole, entry) };
            self.unlist(from);
            self.put(hole, self.heap[from]);
            hole = from;
        }
    }

    fn put(&mut self, at: Slot, entry: Entry) {
        *self.heap.edit(at) = entry;
        self.index.insert(self.hash(entry.subject()), at);
    }

    fn unlist(&mut self, at: Slot) {
        self.index.remove(self.hash(self.heap[at].subject()), at);
    }

    fn rebuild_index(&mut self) {
        // The old one goes first: there is no room for both.
        self.index = Index::default();
        self.index = Index::with_room(self.heap.len() as usize + 1);
        (0..self.heap.len()).for_each(|at| self.put(at, self.heap[at]));
    }

    #[inline]
    fn hash(&self, (op, [src, dst]): Subject) -> u32 {
        self.secret.with(src).toss(dst ^ ((op as u64) << 56)) as u32
    }

    pub fn striped(&self) -> &dyn Striped {
        &self.heap
    }

    pub fn striped_mut(&mut self) -> &mut dyn Striped {
        &mut self.heap
    }

    /// Counts and indexes a heap that has been loaded.
    pub fn finish_loading(&mut self) -> io::Result<()> {
        for at in 0..self.heap.len() {
            let kind = self.heap[at].kind();
            ensure(kind < KINDS.len(), "a deadline is of no known kind")?;
            self.counts[kind] += 1;
            self.unshown_count += u32::from(self.heap[at].is_to_be_shown());
        }
        self.rebuild_index();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn each_subject_runs_out_once_at_the_last_time_that_it_was_given() {
        let (mut deadlines, mut model) = (Deadlines::default(), BTreeMap::new());
        for now_ms in 0..60_000 {
            let coin = Coin::new(now_ms);
            let key @ (kind, ids) = (coin.below(0, 6) as usize, [coin.below(1, 90), coin.below(2, 9)]);
            // The heap fills and empties again and again.
            if coin.below(3, 20_000) < now_ms % 20_000 {
                deadlines.remove((KINDS[kind], ids));
                model.remove(&key);
            } else {
                deadlines.set((KINDS[kind], ids), *model.entry(key).insert_entry(now_ms + coin.below(4, 4_000)).get());
            }
            while let Some((op, ids)) = deadlines.pop_due(now_ms) {
                assert_eq!(model.remove(&(kind_of(op), ids)), Some(now_ms));
            }
            assert_eq!(deadlines.count(), model.len() as u64);
            assert_eq!(deadlines.has((KINDS[kind], ids)), model.contains_key(&key));
        }
        assert_eq!(deadlines.first_ms(), model.into_values().min());
    }
}
