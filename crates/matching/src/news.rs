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
        let ids = store.pop_broken().expect("they were counted");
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
                let state = vertices.table.state(slot);
                assert_ne!(state.is_matched(), paired, "the news about {side:?} {vertex} contradicts what is known");
                if paired {
                    pair(vertices, slot, layout.line(side.other(), mate));
                } else {
                    free(vertices, slot);
                }
                if state.is_home() {
                    let (old, new) = ((!paired).then_some(mate), paired.then_some(mate));
                    view.record(Change { key: Key { table: side.table(), id: vertex }, old, new });
                }
            },
        );
        if side == Side::Left {
            let owned = news(inbox, side).filter(|&(_, right, _)| layout.line(Side::Right, right) == here[side]);
            owned.for_each(|(left, right, paired)| flag_edge(store, [left, right], paired));
        }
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
