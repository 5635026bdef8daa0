//! Keeps the copies of a vertex's record in step with its home.
//!
//! A cell has a record only of the vertices that it needs. Changes to a pair are broadcast along the whole line, so a
//! copy that is up to date stays so. A new copy *joins*: it asks the home once. The home counts the copies, and forgets
//! the vertex when the last has left.

use std::collections::VecDeque;

use crate::layout::{Position, Side};
use crate::mail::{Inbox, Outbox};
use crate::messages::{JOINS, LEAVES, USAGES, states};
use crate::store::{Flag, Method, Queues, Record, Slot, Store, Vertices};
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
pub fn is_needed<W: Weight, M: Method>(vertices: &Vertices<W, M>, slot: Slot) -> bool {
    !vertices.adjacency.is_bare(slot) || vertices.record(slot).is(Flag::Fleet)
}

/// Asks each home about up to `most` new copies, and returns the most that it has asked one.
pub fn join<W: Weight, M: Method>(
    store: &mut Store<W, M>,
    side: Side,
    most: usize,
    pending: &mut Pending,
    outbox: &mut Outbox,
) -> usize {
    let (mut counts, mut lap) = (vec![0; store.layout.line_len(side)], store.sides[side].queues.unasked().lap());
    while let Some(slot) = store.sides[side].queues.unasked().next(&mut lap) {
        let vertices = &mut store.sides[side];
        let id = vertices.ids.id(slot);
        let home = store.layout.home_position(side, id);
        if !is_needed(vertices, slot) {
            store.forget(side, slot);
        } else if counts[usize::from(home)] < most {
            counts[usize::from(home)] += 1;
            vertices.queues.unasked().clear(slot);
            pending.push(home, slot);
            outbox.send(side, home, JOINS, id);
        }
    }
    counts.into_iter().max().unwrap_or(0)
}

/// Drops the copies that are no longer needed, and tells each home of up to `most`. Returns how many must wait.
///
/// No news may be waiting, as it names these records.
pub fn leave<W: Weight>(store: &mut Store<W>, side: Side, most: usize, outbox: &mut Outbox) -> u64 {
    let (mut counts, mut lap) = (vec![0; store.layout.line_len(side)], store.sides[side].queues.idle.lap());
    let mut waiting = 0;
    while let Some(slot) = store.sides[side].queues.idle.next(&mut lap) {
        let vertices = &store.sides[side];
        let (id, record) = (vertices.ids.id(slot), vertices.record(slot));
        let home = store.layout.home_position(side, id);
        if is_needed(vertices, slot) || record.is(Flag::Home) {
            continue;
        }
        if counts[usize::from(home)] < most && record.is(Flag::Sure) {
            counts[usize::from(home)] += 1;
            outbox.send(side, home, LEAVES, id);
            store.forget(side, slot);
        } else {
            waiting += 1;
        }
    }
    waiting
}

/// Drops the records at this home that nobody needs. No news or join may be under way, which would find them gone.
pub fn forget_unused<W: Weight>(store: &mut Store<W>, side: Side) {
    let mut lap = store.sides[side].queues.idle.lap();
    while let Some(slot) = store.sides[side].queues.idle.next(&mut lap) {
        let vertices = &mut store.sides[side];
        if is_needed(vertices, slot) || vertices.record(slot).copies() > 0 {
            vertices.queues.idle.clear(slot);
        } else if vertices.record(slot).is(Flag::Home) {
            store.forget(side, slot);
        }
    }
}

/// Counts the copies that have joined, and returns who asked about what.
pub fn hear_joins<W: Weight, M: Method>(store: &mut Store<W, M>, side: Side, inbox: &Inbox) -> Vec<(Position, Slot)> {
    let mut joined = Vec::with_capacity(inbox.read(side, JOINS).count());
    store.for_each(
        side,
        inbox.with_senders(side, JOINS),
        |&(_, id)| id,
        |store, slot, (asker, id)| {
            let slot = slot.unwrap_or_else(|| store.admit(side, id));
            store.sides[side].edit(slot, |record| record.count_copies(1));
            joined.push((asker, slot));
        },
    );
    joined
}

/// Counts the copies that have left.
pub fn hear_leaves<W: Weight, M: Method>(store: &mut Store<W, M>, side: Side, inbox: &Inbox) {
    store.for_each(
        side,
        inbox.read(side, LEAVES),
        |&id| id,
        |store, slot, _| {
            let (vertices, slot) = (&mut store.sides[side], slot.expect("a home knows the vertex of every copy"));
            vertices.edit(slot, |record| record.count_copies(-1));
            vertices.queues.idle().set(slot);
        },
    );
}

/// Answers those who have `joined`. It comes last in a step, so that an answer is as new as every other copy.
pub fn answer<W: Weight>(store: &Store<W>, side: Side, joined: &[(Position, Slot)], outbox: &mut Outbox) {
    let vertices = &store.sides[side];
    for &(asker, slot) in joined {
        let mut record = vertices.record(slot);
        // An answer has no use for this flag, so it says whether the search has invited the vertex.
        record.set(Flag::Home, vertices.queues.invited.has(slot));
        outbox.send(side, asker, states(), record);
    }
    for &(asker, slot) in joined.iter().filter(|&&(_, slot)| vertices.record(slot).is(Flag::Fleet)) {
        outbox.send(side, asker, USAGES, vertices.usage(slot));
    }
}

/// Brings new copies up to date. It comes first in a step, as the broadcasts in the same inbox are newer.
pub fn hear_answers<W: Weight>(store: &mut Store<W>, side: Side, pending: &mut Pending, inbox: &Inbox) {
    for home in 0..store.layout.line_len(side) as Position {
        let mut usages = inbox.from(side, home, USAGES);
        for state in inbox.from(side, home, states()) {
            let slot = pending.pop(home);
            // Of a pair that it has imported, this cell knows more than the home.
            let is_imported = side == Side::Left && store.mate(slot).is_some();
            let vertices = &mut store.sides[side];
            vertices.edit(slot, |record| if is_imported { record.set(Flag::Sure, true) } else { adopt(record, state) });
            vertices.set_group(slot, state.group());
            if state.is(Flag::Fleet) {
                vertices.set_usage(slot, usages.next().expect("a fleet's state comes with its usage"));
            }
            if state.is(Flag::Home) {
                vertices.queues.invited.set(slot);
            }
        }
    }
}

fn adopt<W: Weight>(record: &mut Record<W>, state: Record<W>) {
    [Flag::Sure, Flag::Full, Flag::Booked].into_iter().for_each(|flag| record.set(flag, state.is(flag)));
    (record.weight, record.dual, record.pair_cost) = (state.weight, state.dual, state.pair_cost);
    record.local_dual = record.local_dual().max(state.dual());
    if state.is_priced() {
        record.price = state.price;
    }
}
