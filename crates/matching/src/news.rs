//! How the matching changes: by broadcast, along the row of a pair's left end and the column of its right end.
//!
//! Nothing else changes a vertex's status. A broken pair that is not announced yet is harmless: its ends look matched,
//! and no solver can get the pair, so no solver touches them. A job does not end until all are announced.

use roundhouse_rounds::{Change, Key, View};

use crate::layout::{Position, Side};
use crate::mail::{Inbox, Outbox};
use crate::records::{Paired, ToPair, ToUnpair, Unpaired};
use crate::store::{Price, Slot, Status, Store, Vertices};
use crate::word::Word;

/// Announces the changes to a cell's own pairs in a step that has little but news, and makes them in that cell at once.
///
/// A cell that heard its own news like the others' would hold it three times over. On a small grid that is most of its
/// working memory. Being a step ahead is safe only where it sends nothing else that depends on who is free.
pub struct Herald<'a> {
    outbox: &'a mut Outbox,
    view: &'a mut dyn View,
    /// How many more changes it may announce.
    room: usize,
}

impl<'a> Herald<'a> {
    /// A herald with `room` for so many changes. Nothing may have been broadcast yet.
    pub fn new(room: usize, outbox: &'a mut Outbox, view: &'a mut dyn View) -> Self {
        outbox.reserve_for_others(room * Paired::BYTES);
        Self { outbox, view, room }
    }

    pub fn has_room(&self) -> bool {
        self.room > 0
    }

    /// Pairs two free vertices, or frees the ends of a broken pair.
    pub fn tell(&mut self, store: &mut Store, slots: [Slot; 2], paired: bool) {
        self.room -= 1;
        let ids = store.ids(slots);
        for side in Side::BOTH {
            let (vertex, mate, owner) = (ids[side], ids[side.other()], paired.then_some(store.here[side]));
            match paired {
                true => self.outbox.tell_others(side, Paired { vertex, mate }),
                false => self.outbox.tell_others(side, Unpaired { vertex, mate }),
            }
            learn(
                &mut store.sides[side],
                slots[side],
                Key { table: side.table(), id: vertex, second: mate },
                owner,
                self.view,
            );
        }
        assert!(!paired || store.set_paired(slots, true), "{ids:?} were paired, and are no edge");
    }

    /// Spends the room that is left on broken pairs.
    pub fn tell_broken(mut self, store: &mut Store) {
        while self.has_room()
            && let Some(slots) = store.pop_broken()
        {
            self.tell(store, slots, false);
        }
    }
}

/// Announces as many broken pairs as the channels have room for.
pub fn announce_broken(store: &mut Store, outbox: &mut Outbox) {
    let [in_row, in_column] = Side::BOTH.map(|side| outbox.broadcast_room::<Unpaired>(side));
    announce_broken_within(store, in_row.min(in_column) * Unpaired::BYTES, outbox);
}

/// Announces broken pairs in up to `bytes` of each line, whatever the channels' caps.
pub fn announce_broken_within(store: &mut Store, bytes: usize, outbox: &mut Outbox) {
    let count = (bytes / Unpaired::BYTES).min(store.broken_count() as usize);
    if count == 0 {
        return;
    }
    Side::BOTH.into_iter().for_each(|side| outbox.reserve_broadcast(side, count * Unpaired::BYTES));
    for _ in 0..count {
        let slots = store.pop_broken().expect("they were counted");
        let ids = store.ids(slots);
        for side in Side::BOTH {
            outbox.broadcast(side, Unpaired { vertex: ids[side], mate: ids[side.other()] });
        }
    }
}

/// Broadcasts what the solvers sent for this cell's lines. They kept within the room for it.
pub fn scatter(inbox: &Inbox, outbox: &mut Outbox) {
    for side in Side::BOTH {
        for ToUnpair { vertex, mate } in inbox.records(side.other()) {
            outbox.broadcast(side, Unpaired { vertex, mate });
        }
        for ToPair { vertex, mate } in inbox.records(side.other()) {
            outbox.broadcast(side, Paired { vertex, mate });
        }
    }
}

/// Takes in one exchange's news.
pub fn hear(store: &mut Store, inbox: &Inbox, view: &mut dyn View) {
    for side in Side::BOTH {
        let (layout, here) = (store.layout, store.here);
        store.sides[side].for_each_sure(
            news(inbox, side),
            |&(vertex, ..)| vertex,
            |vertices, slot, (vertex, mate, paired)| {
                let owner = paired.then(|| layout.line(side.other(), mate));
                learn(vertices, slot, Key { table: side.table(), id: vertex, second: mate }, owner, view);
            },
        );
        if side == Side::Left {
            let owned = news(inbox, side).filter(|&(_, right, _)| layout.line(Side::Right, right) == here[side]);
            owned.for_each(|(left, right, paired)| flag_edge(store, [left, right], paired));
        }
    }
}

/// Notes that the vertex in `slot` has been paired with `mate` in the cell at `owner`, or else that it has lost that mate.
#[inline]
fn learn(vertices: &mut Vertices, slot: Slot, key: Key, owner: Option<Position>, view: &mut dyn View) {
    let state = vertices.table.state(slot);
    assert_ne!(state.is_matched(), owner.is_some(), "the news about {key:?} contradicts what is known");
    match owner {
        Some(owner) => pair(vertices, slot, owner),
        None => free(vertices, slot),
    }
    if state.is_home() {
        let value = u64::from(key.table == Side::Left.table());
        view.record(Change { key, old: owner.is_none().then_some(value), new: owner.map(|_| value) });
    }
}

/// One line's news as (vertex, mate, whether they are now a pair).
fn news(inbox: &Inbox, side: Side) -> impl Iterator<Item = (u64, u64, bool)> {
    let unpaired = inbox.records(side).map(|Unpaired { vertex, mate }| (vertex, mate, false));
    unpaired.chain(inbox.records(side).map(|Paired { vertex, mate }| (vertex, mate, true)))
}

fn pair(vertices: &mut Vertices, slot: Slot, owner: Position) {
    vertices.table.set_state(slot, vertices.table.state(slot).matched_at(owner));
    vertices.queues.dirty.clear(slot);
    vertices.queues.free.clear(slot);
    vertices.table.set_mate_price(slot, Price::default());
}

fn free(vertices: &mut Vertices, slot: Slot) {
    vertices.table.set_state(slot, vertices.table.state(slot).with_status(Status::Free));
    if vertices.adjacency.is_bare(slot) {
        vertices.queues.idle.set(slot);
    } else {
        vertices.queues.dirty.set(slot);
        vertices.queues.note_free(slot);
    }
}

fn flag_edge(store: &mut Store, ids: [u64; 2], paired: bool) {
    let slots = Side::BOTH.map(|side| store.sides[side].table.find(ids[side]));
    let is_edge = slots[0].zip(slots[1]).is_some_and(|slots| store.set_paired(slots.into(), paired));
    assert!(is_edge || !paired, "a solver paired {ids:?}, which is no edge");
}
