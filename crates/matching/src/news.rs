//! How the matching changes: by broadcast, along the row of a pair's left end and the column of its right end.
//!
//! Nothing else changes a vertex's status. A broken pair that is not announced yet is harmless: its ends look matched,
//! and no solver can get the pair, so no solver touches them. A job does not end until all are announced.

use roundhouse_rounds::{Change, Key, View};

use crate::layout::Side;
use crate::mail::{Inbox, Outbox};
use crate::records::{Paired, ToPair, ToUnpair, Unpaired};
use crate::store::{Status, Store};

/// Announces as many broken pairs as there is room for.
pub fn announce_broken(store: &mut Store, outbox: &mut Outbox) {
    while let Some(ids) = store.next_broken()
        && Side::BOTH.into_iter().all(|side| outbox.can_broadcast::<Unpaired>(side))
    {
        for side in Side::BOTH {
            outbox.broadcast(side, Unpaired { vertex: ids[side], mate: ids[side.other()] });
        }
        store.pop_broken();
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
        inbox.records(side).for_each(|Unpaired { vertex, mate }| hear_one(store, side, vertex, mate, false, view));
        inbox.records(side).for_each(|Paired { vertex, mate }| hear_one(store, side, vertex, mate, true, view));
    }
}

#[inline]
fn hear_one(store: &mut Store, side: Side, vertex: u64, mate: u64, paired: bool, view: &mut dyn View) {
    // A cell that is not sure of the vertex will get its state from the home, which hears this too.
    let Some((slot, state)) = store.sides[side].table.find_sure(vertex) else { return };
    assert_ne!(state.is_matched(), paired, "the news about {side:?} {vertex} contradicts what is known");
    let owner = store.layout.line(side.other(), mate);
    let vertices = &mut store.sides[side];
    if paired {
        vertices.table.set_state(slot, state.matched_at(owner));
        vertices.queues.dirty.clear(slot);
    } else {
        vertices.table.set_state(slot, state.with_status(Status::Free));
        if vertices.adjacency.is_bare(slot) { &mut vertices.queues.idle } else { &mut vertices.queues.dirty }.set(slot);
    }
    if state.is_home() {
        let (old, new) = ((!paired).then_some(mate), paired.then_some(mate));
        view.record(Change { key: Key { table: side.table(), id: vertex }, old, new });
    }
    if side == Side::Left && owner == store.here[side] {
        let right = store.sides[Side::Right].table.find(mate);
        let is_edge = right.is_some_and(|right| store.set_paired([slot, right], paired));
        assert!(is_edge || !paired, "a solver paired {vertex} and {mate}, which have no edge");
    }
}
