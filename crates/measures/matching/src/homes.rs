//! Keeps the copies of a vertex's record in step with its home.
//!
//! A cell has a record only of the vertices that it needs. Changes to a pair are broadcast along the whole line, so a
//! copy that is up to date stays so. A new copy *joins*: it asks the home once. The home counts the copies, and forgets
//! the vertex when the last has left.

use std::collections::VecDeque;

use crate::layout::{Position, Side};
use crate::mail::{Inbox, Outbox};
use crate::messages::{JOINS, LEAVES};
use crate::store::{Flag, Slot, Store, Vertices, for_each_bunch};
use crate::weight::Weight;

/// The vertices about which a cell has asked each home of a line. Answers come in the same order, so they carry no ids.
pub struct Pending(Vec<VecDeque<Slot>>);

impl Pending {
    pub fn new(line_len: usize) -> Self {
        Self(vec![VecDeque::new(); line_len])
    }

    /// How many answers each home owes.
    pub fn counts(&self) -> impl Iterator<Item = u64> {
        self.0.iter().map(|slots| slots.len() as u64)
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(VecDeque::is_empty)
    }

    #[inline]
    pub fn push(&mut self, home: Position, slot: Slot) {
        self.0[usize::from(home)].push_back(slot);
    }

    #[inline]
    pub fn pop(&mut self, home: Position) -> Slot {
        let slots = &mut self.0[usize::from(home)];
        let slot = slots.pop_front().expect("an answer follows a question");
        if slots.is_empty() {
            slots.shrink_to_fit();
        }
        slot
    }
}

/// Whether a cell has a use for a record, other than as the home of other cells' copies.
pub fn is_needed<W: Weight>(vertices: &Vertices<W>, slot: Slot) -> bool {
    !vertices.adjacency.is_bare(slot) || vertices.record(slot).is(Flag::Fleet)
}

/// Asks each home about up to `most` new copies, and returns the most that it has asked one.
pub fn join<W: Weight, M>(
    store: &mut Store<W, M>,
    side: Side,
    most: usize,
    pending: &mut Pending,
    outbox: &mut Outbox,
) -> usize {
    let (mut counts, mut lap) = (vec![0; store.layout.line_len(side)], store.sides[side].queues.unasked.lap());
    while let Some(slot) = store.sides[side].queues.unasked.next(&mut lap) {
        let vertices = &mut store.sides[side];
        let id = vertices.ids.id(slot);
        let home = store.layout.home_position(side, id);
        if !is_needed(vertices, slot) {
            store.forget(side, slot);
        } else if counts[usize::from(home)] < most {
            counts[usize::from(home)] += 1;
            vertices.queues.unasked.clear(slot);
            pending.push(home, slot);
            outbox.send(side, home, JOINS, id);
        }
    }
    counts.into_iter().max().unwrap_or(0)
}

/// Counts the copies that have joined, and returns who asked about what.
pub fn hear_joins<W: Weight, M>(store: &mut Store<W, M>, side: Side, inbox: &Inbox) -> Vec<(Position, Slot)> {
    let mut joined = Vec::with_capacity(inbox.read(side, JOINS).count());
    for_each_bunch(inbox.with_senders(side, JOINS), |bunch| {
        let vertices = &store.sides[side];
        vertices.ids.guess_bunch(bunch.iter().map(|&(_, id)| id), |_, slot| vertices.prefetch_record(slot));
        for &(asker, id) in bunch {
            let slot = store.sides[side].ids.find(id).unwrap_or_else(|| store.admit(side, id));
            store.sides[side].uncounted(slot).count_copies(1);
            joined.push((asker, slot));
        }
    });
    joined
}

/// Counts the copies that have left.
pub fn hear_leaves<W: Weight, M>(store: &mut Store<W, M>, side: Side, inbox: &Inbox) {
    let mut unknown = inbox.read(side, LEAVES).count();
    let count = |store: &mut Store<W, M>, slot, _| {
        store.sides[side].uncounted(slot).count_copies(-1);
        store.sides[side].queues.idle.set(slot);
        unknown -= 1;
    };
    store.for_each(side, inbox.read(side, LEAVES), |&id| id, count);
    assert_eq!(unknown, 0, "a home knows the vertex of every copy");
}
