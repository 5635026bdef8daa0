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
use crate::records::{Offer, Visited, Visitor};
use crate::store::{Slot, Status, Store, Vertices};
use crate::word::Word;

/// A hub finds a mate among this many of its neighbours, or else in a later pass.
const LINKS_MAX: usize = 256;
/// More edges than this from one visitor give a solver nothing but work.
const VISITS_MAX: usize = 16;
/// An edge's key is its rank among its chooser's, and below that its cost.
const RANK_SHIFT: u32 = 24;
/// Sorting out the edges takes more memory than sending them, which matters where one channel is a whole line.
const LINE_BYTES_PER_EDGE: usize = 20;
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
    // An offer's score is its rank among the cell's. Prices can be off for a whole line, whose solver would be mobbed.
    let best = list.finish().take(room);
    let count = best.len();
    for (rank, (_, [slot, _])) in best.enumerate() {
        let score = u16::MAX - (usize::from(u16::MAX) * rank / count) as u16;
        outbox.broadcast(side, Offer { vertex: choosers.table.id(slot), score });
    }
}

/// Sends the best edges of the choosers that this cell has won to its solver.
pub fn visit(store: &Store, diagonal: &Diagonal, inbox: &Inbox, outbox: &mut Outbox) {
    let (side, choosers) = (diagonal.chooser, &store.sides[diagonal.chooser]);
    let (winners, to) = (winners(store, side, inbox), diagonal.position_across());
    let room = outbox.room::<Visited>(side.other(), to).min(outbox.line_bytes() / LINE_BYTES_PER_EDGE);
    let (mut list, mut edges) = (Shortlist::new(room), Vec::new());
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
                list.consider((rank << RANK_SHIFT) | (cost >> (u32::BITS - RANK_SHIFT)), [slot, other]);
            }
        }
    }
    drop(winners);
    send_visits(store, diagonal, list, outbox);
}

/// Sends as many of the best edges as fit, naming each visitor once.
fn send_visits(store: &Store, diagonal: &Diagonal, list: Shortlist, outbox: &mut Outbox) {
    let (line, to) = (diagonal.chooser.other(), diagonal.position_across());
    // Two records' worth is kept for the head of the second run.
    let mut room_bytes = outbox.room::<Visited>(line, to).saturating_sub(2) * Visited::BYTES;
    let fits = |&(key, _): &(u32, [Slot; 2])| {
        let bytes = Visited::BYTES + if key >> RANK_SHIFT == 0 { Visitor::BYTES } else { 0 };
        room_bytes.checked_sub(bytes).inspect(|&left_bytes| room_bytes = left_bytes).is_some()
    };
    let mut edges: Vec<_> = list.finish().take_while(fits).collect();
    edges.sort_unstable_by_key(|&(key, [slot, _])| (slot, key));
    for own in edges.chunk_by(|a, b| a.1[0] == b.1[0]) {
        let vertex = store.sides[diagonal.chooser].table.id(own[0].1[0]);
        outbox.send(line, to, Visitor { vertex, edges: own.len() as u8 });
    }
    for (_, [_, other]) in edges {
        outbox.send(line, to, Visited { vertex: store.sides[line].table.id(other) });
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
