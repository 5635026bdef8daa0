//! The second half of a [stride](super::walks): the owners of pairs choose which of them join the party.
//!
//! An owner hears the approaches to both ends of its pairs. A pair that holes of both sides would take is a *meeting*:
//! it lies on an augmenting path, which is the shortest there is if both holes are free vertices. So meetings join first,
//! those with the dearest holes before the others. Then the steepest of the other moves do.

use std::cmp::Reverse;

use super::walks::Stride;
use crate::gather::Shortlist;
use crate::layout::Side;
use crate::mail::{Inbox, Outbox};
use crate::records::{Approach, Joined};
use crate::store::{BUNCH, Price, Slot, Store, Tag, Vertices};

/// A stride takes up to this many meetings for each move of one side.
const MEETINGS_PER_MOVE: usize = 2;
/// A free vertex is preferred to a hole that is up to so many steps dearer, as its path is shorter.
const ROOT_STEPS: u32 = 8;
/// Meetings are ranked with up to so many steps of noise, so that the dearest vertices do not get all of them.
const NOISE_STEPS: u32 = 8;

/// A hole that would take the vertex in `slot`.
#[derive(Clone, Copy)]
struct Suitor {
    slot: Slot,
    tag: Tag,
    is_root: bool,
    price: Price,
}

/// Chooses among the approaches in `inbox`, and broadcasts both ends of each new guest.
pub fn choose(store: &mut Store, stride: Stride, inbox: &Inbox, outbox: &mut Outbox) {
    let suitors = Side::BOTH.map(|side| best_suitors(store, side, inbox));
    for side in Side::BOTH {
        store.sides[side].table.warm_prices(suitors[side].len() as u64);
    }
    let count = stride.width * MEETINGS_PER_MOVE;
    for (_, [slot, at]) in meetings(store, stride, &suitors, count).finish().take(count) {
        invite(store, stride.chooser, slot, suitors[stride.chooser][at as usize].tag, outbox);
    }
    for side in Side::BOTH {
        let mut moves = Shortlist::new(stride.width);
        for (at, &Suitor { slot, price, .. }) in (0..).zip(&suitors[side]) {
            let cost = stride.cost(price, store.sides[side].table.prices(slot));
            moves.consider((cost << 16) | luck(stride, slot), [slot, at]);
        }
        for (_, [slot, at]) in moves.finish().take(stride.width) {
            invite(store, side, slot, suitors[side][at as usize].tag, outbox);
        }
    }
}

/// One suitor for each vertex of `side` that has any, in the order of their slots.
fn best_suitors(store: &mut Store, side: Side, inbox: &Inbox) -> Vec<Suitor> {
    let (mut suitors, here) = (Vec::with_capacity(inbox.count::<Approach>(side)), store.here[side]);
    store.sides[side].for_each_sure(
        inbox.records::<Approach>(side),
        |approach| approach.vertex,
        |vertices, slot, approach| {
            let state = vertices.table.state(slot);
            if let Some(tag) = approach.tag().filter(|_| state.owner() == Some(here) && state.tag().is_none()) {
                suitors.push(Suitor { slot, tag, is_root: approach.is_root(), price: approach.price });
            }
        },
    );
    suitors.sort_unstable_by_key(|&Suitor { slot, tag, is_root, price }| {
        (slot, Reverse(u32::from(price.steps) + u32::from(is_root) * ROOT_STEPS), is_root, tag.bits())
    });
    suitors.dedup_by_key(|suitor| suitor.slot);
    suitors
}

/// The best meetings, each as the slot of its pair's chooser and the place of that one's suitor.
///
/// A path must come to one solver. It goes to that of the walk from the chosen side, as a free chooser can follow it there.
fn meetings(store: &Store, stride: Stride, suitors: &[Vec<Suitor>; 2], count: usize) -> Shortlist {
    let (mut meetings, others) = (Shortlist::new(count), &suitors[stride.chooser.other()]);
    let (own, adjacency) = (&suitors[stride.chooser], &store.sides[stride.chooser].adjacency);
    for (at, one) in (0..).zip(own) {
        if (at as usize).is_multiple_of(BUNCH) {
            adjacency.warm(&Vec::from_iter(own[at as usize..].iter().take(BUNCH).map(|suitor| suitor.slot)));
        }
        if let Some(mate) = store.mate(stride.chooser, one.slot)
            && let Ok(other) = others.binary_search_by_key(&mate, |other| other.slot).map(|at| others[at])
            && (other.is_root || other.tag.part(stride.seats) == one.tag.part(stride.seats))
        {
            let (plenty, luck) = (u32::from(one.price.plenty()) + u32::from(other.price.plenty()), luck(stride, mate));
            meetings.consider(((plenty + luck % NOISE_STEPS) << 16) | luck, [one.slot, at]);
        }
    }
    meetings
}

fn luck(stride: Stride, slot: Slot) -> u32 {
    stride.luck.toss(slot.into()) as u32 >> 16
}

/// Makes a guest of the pair of the vertex in `slot`, unless it is one already or there is no room to say so.
fn invite(store: &mut Store, side: Side, slot: Slot, tag: Tag, outbox: &mut Outbox) {
    let has_room = Side::BOTH.into_iter().all(|side| outbox.can_broadcast::<Joined>(side));
    if has_room
        && store.sides[side].table.state(slot).tag().is_none()
        && let Some(mate) = store.mate(side, slot)
    {
        for (side, slot) in [(side, slot), (side.other(), mate)] {
            outbox.broadcast(side, Joined { vertex: store.sides[side].table.id(slot), tag: tag.bits() });
            join(&mut store.sides[side], side, slot, tag);
        }
    }
}

/// Tags an end of a guest. The end on the side of the walk's root is the next hole.
#[inline]
fn join(vertices: &mut Vertices, side: Side, slot: Slot, tag: Tag) {
    let state = vertices.table.state(slot);
    if state.is_matched() && state.tag().is_none() {
        vertices.table.set_state(slot, state.with_tag(Some(tag)));
        vertices.queues.party.set(slot);
        if tag.side() == side {
            vertices.queues.holes.set(slot);
        }
    }
}

/// Tags the vertices that have joined.
pub fn hear(store: &mut Store, inbox: &Inbox) {
    for side in Side::BOTH {
        store.sides[side].for_each_sure(
            inbox.records::<Joined>(side),
            |joined| joined.vertex,
            |vertices, slot, joined| {
                if let Some(tag) = Tag::from_bits(joined.tag) {
                    join(vertices, side, slot, tag);
                }
            },
        );
    }
}

/// Forgets a party that has been gathered, but not the roots of the next.
pub fn dismiss(store: &mut Store) {
    for Vertices { table, queues, .. } in &mut store.sides {
        table.warm_states(queues.party.count());
        queues.party.iter().for_each(|slot| table.set_state(slot, table.state(slot).with_tag(None)));
        queues.party.clear_all();
        queues.holes.iter().for_each(|slot| queues.party.set(slot));
    }
}
