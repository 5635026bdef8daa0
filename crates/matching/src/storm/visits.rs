//! How a chooser that is still free finds the solver where it has the best chances, and takes its edges there.
//!
//! Its edges to one solver's vertices are all in one cell, which shares a line with that solver. So the cells of the
//! chooser's line bid for it, and the winner sends its edges.

use std::cmp::Reverse;

use super::Diagonal;
use super::worth::worth;
use crate::gather::Shortlist;
use crate::layout::{Position, Side};
use crate::mail::{Inbox, Outbox};
use crate::records::{Offer, Visit};
use crate::store::{Slot, Status, Store, Vertices};

/// A hub finds a mate among this many of its neighbours, or else in a later pass.
const LINKS_MAX: usize = 256;
/// More edges than this from one visitor give a solver nothing but work.
const VISITS_MAX: usize = 16;
/// How much more a free neighbour is worth than one whose mate would have to move.
const FREE_FACTOR: f32 = 2.0;
/// Luck breaks ties, by raising an offer up to so many times.
const LUCK_FACTOR_MAX: f32 = 1.25;

/// Broadcasts the best offers that this cell has for free choosers.
pub fn offer(store: &Store, diagonal: &Diagonal, outbox: &mut Outbox) {
    let (side, choosers) = (diagonal.chooser, &store.sides[diagonal.chooser]);
    let (room, coin) = (outbox.broadcast_room::<Offer>(side), diagonal.coin.with(store.here[side].into()));
    let mut list = Shortlist::new(room);
    for slot in free_slots(choosers) {
        let sum: f32 = chances(store, diagonal, slot).map(|(worth, _)| worth).sum();
        if sum > 0.0 {
            let luck = 1.0 + (LUCK_FACTOR_MAX - 1.0) * coin.below(slot.into(), 256) as f32 / 256.0;
            list.consider(!(sum * luck).to_bits(), [slot; 2]);
        }
    }
    for (key, [slot, _]) in list.finish().take(room) {
        outbox.broadcast(side, Offer { vertex: choosers.table.id(slot), score: (!key >> 16) as u16 });
    }
}

/// Sends the best edges of the choosers that this cell has won to its solver.
pub fn visit(store: &Store, diagonal: &Diagonal, inbox: &Inbox, outbox: &mut Outbox) {
    let (side, choosers) = (diagonal.chooser, &store.sides[diagonal.chooser]);
    let (winners, to) = (winners(store, side, inbox), diagonal.position_across());
    let (mut list, mut edges) = (Shortlist::new(outbox.room::<Visit>(side.other(), to)), Vec::new());
    for slot in free_slots(choosers) {
        // Every cell of the line that is sure of the chooser finds the same solver.
        let solver = match winners.binary_search_by_key(&slot, |&(slot, ..)| slot) {
            Ok(at) => winners[at].2,
            Err(_) => diagonal.residence(side, choosers.table.id(slot)),
        };
        if solver == diagonal.across() {
            edges.extend(chances(store, diagonal, slot).map(|(worth, other)| (!worth.to_bits(), other)));
            edges.sort_unstable();
            // Every visitor gets its first edge through before any gets its second.
            for (rank, (cost, other)) in (0..).zip(edges.drain(..).take(VISITS_MAX)) {
                list.consider((rank << 24) | (cost >> 8), side.arrange(slot, other));
            }
        }
    }
    drop(winners);
    for (_, slots) in list.finish() {
        let [left, right] = store.ids(slots);
        outbox.offer(side.other(), to, Visit { left, right });
    }
}

fn free_slots(vertices: &Vertices) -> impl Iterator<Item = Slot> {
    (0..vertices.table.slots()).filter(|&slot| vertices.table.state(slot).status() == Status::Free)
}

/// A chooser's neighbours that this cell's solver will have, each with the worth of the edge to it.
fn chances(store: &Store, diagonal: &Diagonal, slot: Slot) -> impl Iterator<Item = (f32, Slot)> {
    let (near, far) = (&store.sides[diagonal.chooser], &store.sides[diagonal.chooser.other()]);
    let solver = Some(diagonal.position_across());
    near.adjacency.links(slot).take(LINKS_MAX).map(|link| link.neighbour()).filter_map(move |other| {
        let state = far.table.state(other);
        let factor = if state.status() == Status::Free { FREE_FACTOR } else { 1.0 };
        let is_there = state.status() == Status::Free || state.owner() == solver;
        is_there.then(|| (factor * worth(near, slot, far, other), other))
    })
}

/// The best offer for each chooser that this cell has, and who made it, in the order of the slots.
fn winners(store: &Store, side: Side, inbox: &Inbox) -> Vec<(Slot, Reverse<u16>, Position)> {
    let mut offers = Vec::with_capacity(inbox.count::<Offer>(side));
    for (sender, Offer { vertex, score }) in inbox.with_senders(side) {
        offers.extend(store.sides[side].table.find(vertex).map(|slot| (slot, Reverse(score), sender)));
    }
    offers.sort_unstable();
    offers.dedup_by_key(|&mut (slot, ..)| slot);
    offers
}
