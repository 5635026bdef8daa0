//! Finding the records that were written after an expiry, and must therefore not share its batch.
//!
//! An expiry acts at the start of a later batch than its own, even if its fixed time has passed. A connector that lags would put
//! later offers into the same batch, and the expiry would clear those too.

use std::collections::HashMap;

use roundhouse_model::{Op, Term, Update};
use serde::{Deserialize, Serialize};

/// With more than these, the older ones are taken to be of every vertex.
const KEPT_MAX: usize = 50_000;

/// A vertex, and the op of its expiry.
type Subject = (u64, Op);

/// Some of a graph's expiries with a fixed time.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Due {
    /// Their earliest time.
    pub first_ms: Option<u64>,
    /// How many such expiries this process had read with the last of them.
    #[serde(skip)]
    pub count: u64,
}

impl Due {
    pub fn is_none(&self) -> bool {
        self.first_ms.is_none()
    }

    fn add(&mut self, other: Self) {
        self.first_ms = self.first_ms.into_iter().chain(other.first_ms).min();
        self.count = self.count.max(other.count);
    }
}

/// The expiries of one graph that may still be in the open batch.
pub struct Expiries {
    of_subject: HashMap<Subject, Due>,
    /// Those whose vertices are not known.
    of_any: Due,
    pub all: Due,
    /// The [`Due::count`] up to which all have been awaited.
    awaited: Option<u64>,
}

impl Expiries {
    pub fn after(saved: Due) -> Self {
        Self { of_subject: HashMap::new(), of_any: saved, all: saved, awaited: None }
    }

    /// If a record with these updates must wait for the batch of some expiries to end, the [`Due::count`] of the last.
    pub fn awaited(&mut self, updates: impl Iterator<Item = Update>, written_ms: u64) -> Option<u64> {
        self.all.first_ms?;
        let bearing = updates.flat_map(subjects).filter_map(|it| self.of_subject.get(&it)).chain([&self.of_any]);
        let last = bearing.filter(|due| due.first_ms.is_some_and(|ms| ms <= written_ms)).map(|due| due.count).max();
        last.filter(|_| last > self.awaited).inspect(|_| self.awaited = last)
    }

    pub fn note(&mut self, update: Update) {
        if matches!(update.op, Op::ExpireLeft | Op::ExpireRight) {
            self.of_subject.remove(&(update.src, update.op));
        } else if update.op != Op::ExpireClaim {
            return;
        }
        let Some(Term::Until(due_ms)) = update.term() else { return };
        let due = Due { first_ms: Some(due_ms), count: self.all.count + 1 };
        self.all.add(due);
        subjects(update).filter(|it| it.1 == update.op).for_each(|it| self.of_subject.entry(it).or_default().add(due));
        if self.of_subject.len() > KEPT_MAX {
            // A claim has two subjects.
            let older = self.of_subject.extract_if(|_, old| due.count - old.count > KEPT_MAX as u64 / 4);
            older.for_each(|(_, old)| self.of_any.add(old));
        }
    }
}

/// The expiries that bear on an update. That of a claim is noted for both its ends, whatever their sides.
fn subjects(Update { op, src, dst, .. }: Update) -> impl Iterator<Item = Subject> {
    let first = (src, if op.is_on_right() { Op::ExpireRight } else { Op::ExpireLeft });
    let ends = [first].into_iter().chain(op.is_on_edge().then_some((dst, Op::ExpireRight)));
    ends.flat_map(|end| [end, (end.0, Op::ExpireClaim)])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_record_for_the_same_vertex_from_after_its_expiry_begins_a_batch() {
        let mut expiries = Expiries::after(Due::default());
        let mut begins = |update: Update, written_ms| {
            let awaited = expiries.awaited([update].into_iter(), written_ms);
            expiries.note(update);
            awaited.is_some()
        };
        let expiry = Update::on_vertex(Op::ExpireRight, 40);
        assert!(!begins(expiry.until(100), 10));
        assert!(!begins(Update::insert(1, 40), 99));
        assert!(!begins(Update::insert(40, 1), 100));
        assert!(begins(Update::insert(1, 40), 100));
        assert!(!begins(Update::insert(2, 40), 101));
        // One that is replaced in time never runs out.
        assert!(!begins(expiry.until(200), 110) && !begins(expiry.until(300), 190));
        assert!(!begins(Update::insert(1, 40), 299) && begins(expiry.until(400), 300));
    }

    #[test]
    fn an_expiry_whose_vertex_is_forgotten_is_awaited_by_any_later_record() {
        let (mut expiries, other) = (Expiries::after(Due::default()), || [Update::insert(1, 1)].into_iter());
        (2..2 * KEPT_MAX as u64).for_each(|load| expiries.note(Update::on_vertex(Op::ExpireLeft, load).until(load)));
        assert!(expiries.of_subject.len() <= KEPT_MAX);
        for mut each in [Expiries::after(expiries.all), expiries] {
            assert!(each.awaited(other(), 1).is_none() && each.awaited(other(), 2).is_some());
        }
    }
}
