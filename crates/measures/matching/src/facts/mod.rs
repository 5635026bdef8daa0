//! What users have said about a graph: its edges, capacities, claims and deadlines.
//!
//! These *facts* follow from the log alone. A [`Method`] is told of their changes and may read them, but cannot change them. So even
//! the slots of vertices and the order of their edges are the same under any method, or under none. That lets the two be saved apart:
//! facts that are replayed by themselves fit the method's state of any later job.
//!
//! [`Facts`] has one cell's share of a graph. The auction keeps its share of the facts among its own records, and has the same rules for
//! time ([`Timed`]) and for claims ([`judge`]).

mod apply;
mod judging;
mod saved;
mod slots;
#[cfg(test)]
mod tests;
mod timed;

use std::collections::BTreeMap;

pub use apply::{ends, report_capacity};
pub use judging::judge;
use roundhouse_model::{Op, Update};
use roundhouse_rounds::{Neighbour, Tally};
use slots::Vertices;
pub use timed::Timed;

use crate::claims::Claims;
use crate::layout::{Layout, Position, Side};
use crate::store::{COUNTED_CAPACITY, Contents, Expiry, Ids, Link, Links, Marks, Slot, Sums, Tracked};
use crate::weight::Weight;
use crate::word::packed;

/// A way of choosing pairs, as far as the facts know it. With `()`, they are replayed alone.
pub trait Method {
    /// Learns of a vertex with one place. Its slot is the next, or that of a vertex which had no edge in the last job.
    fn add_vertex(&mut self, _side: Side, _slot: Slot) {}

    /// Learns that a load's claim or a carrier's places may have changed.
    fn note_vertex(&mut self, _side: Side, _slot: Slot) {}

    /// Learns a carrier's new capacity.
    fn note_capacity(&mut self, _carrier: Slot, _capacity: u32) {}

    /// Learns that an edge has a new weight, or has gone.
    fn note_edge(&mut self, _edge: [Slot; 2], _weight: Option<u32>) {}

    /// Takes over a pair that other cells have published, for a load that has none. Its edge may come later in the job.
    fn adopt(&mut self, _edge: [Slot; 2]) {}

    /// Learns that it may soon hear of a vertex.
    fn prefetch(&self, _side: Side, _slot: Slot) {}
}

impl Method for () {}

packed! {
    /// A load's claim, if it has one.
    Booking { carrier_plus_one: Slot, owner: u64 }
}

packed! {
    /// What limits a carrier's pairs.
    Room { capacity: u32, claims: u32 }
}

impl Booking {
    fn of(carrier: Slot, owner: u64) -> Self {
        Self { carrier_plus_one: carrier + 1, owner }
    }

    pub fn holder(self) -> Option<(Slot, u64)> {
        Some((self.carrier()?, self.owner))
    }

    pub fn carrier(self) -> Option<Slot> {
        self.carrier_plus_one.checked_sub(1)
    }
}

pub struct Facts<W> {
    layout: Layout,
    /// The cell's positions in its row and its column.
    here: [Position; 2],
    /// If edges weigh this less their costs. The digest then has the costs.
    unmatched_cost: Option<u32>,
    sides: [Vertices<W>; 2],
    bookings: Tracked<Booking>,
    rooms: Tracked<Room>,
    /// Loads whose claimed edge goes when the claim ends, as one of its ends has expired.
    doomed: Marks,
    expiry: Expiry,
    /// They have no pairs, and of the claims only the count.
    sums: Sums,
    /// The claims that wait to be judged, and the last batch's refusals.
    pub claims: Claims,
    /// What readers have last been shown, for the loads whose claims have changed since.
    shown: BTreeMap<Slot, Booking>,
}

impl<W: Weight> Facts<W> {
    pub fn new(layout: Layout, here: [Position; 2], unmatched_cost: Option<u32>) -> Self {
        let (sides, bookings, rooms, doomed, expiry, sums, claims, shown) = Default::default();
        Self { layout, here, unmatched_cost, sides, bookings, rooms, doomed, expiry, sums, claims, shown }
    }

    pub fn sums(&self) -> &Sums {
        &self.sums
    }

    #[inline]
    pub fn id(&self, side: Side, slot: Slot) -> u64 {
        self.sides[side].ids.id(slot)
    }

    pub fn slot(&self, side: Side, id: u64) -> Option<Slot> {
        self.sides[side].ids.find(id)
    }

    #[inline(always)]
    pub fn links(&self, side: Side, slot: Slot) -> Links<'_, W> {
        self.sides[side].adjacency.links(slot)
    }

    #[inline]
    pub fn prefetch_links(&self, side: Side, slot: Slot) {
        self.sides[side].adjacency.prefetch_links(slot, 0);
    }

    /// For a walk over all slots that has come to `slot`: starts fetching the ids of the next ones' neighbours.
    #[inline]
    pub fn prefetch_ids_after(&self, side: Side, slot: Slot) {
        let (near, far) = (&self.sides[side], &self.sides[side.other()]);
        let [next, later] = [4, 8].map(|ahead| (slot + ahead).min(near.ids.slots() - 1));
        near.adjacency.prefetch_links(later, 0);
        near.adjacency.links(next).take(4 * crate::store::BUNCH).for_each(|it| far.ids.prefetch(it.neighbour()));
    }

    #[inline]
    pub fn degree_of(&self, side: Side, slot: Slot) -> usize {
        self.sides[side].adjacency.degree(slot)
    }

    /// The weight of an edge, as the end with fewer links has it.
    #[inline]
    pub fn weight_of(&self, slots: [Slot; 2]) -> Option<u32> {
        let side = std::cmp::min_by_key(Side::Left, Side::Right, |&side| self.degree_of(side, slots[side]));
        self.sides[side].adjacency.link(slots[side], slots[side.other()]).map(Link::weight)
    }

    pub fn booking(&self, load: Slot) -> Booking {
        self.bookings[load]
    }

    pub fn room(&self, carrier: Slot) -> Room {
        self.rooms[carrier]
    }

    pub fn capacity(&self, side: Side, slot: Slot) -> u32 {
        if side == Side::Left { 1 } else { self.rooms[slot].capacity }
    }

    /// Visits the edges of a vertex.
    pub fn neighbours(&self, side: Side, id: u64, visit: &mut dyn FnMut(Neighbour)) {
        for link in self.slot(side, id).into_iter().flat_map(|slot| self.links(side, slot)) {
            visit(Neighbour { id: self.id(side.other(), link.neighbour()), weight: link.weight() });
        }
    }

    /// Whether the vertex has an edge, a deadline, or a capacity other than 1.
    pub fn has_vertex(&self, side: Side, id: u64) -> bool {
        self.slot(side, id).is_some_and(|slot| self.is_needed(side, slot)) || self.expiry.concerns(side, id)
    }

    pub fn tally(&self, tally: Tally, vertex: u64) -> i64 {
        self.expiry.tally(tally, vertex, self.slot(Side::Right, vertex).map(|slot| self.rooms[slot].capacity))
    }

    /// How many deadlines have run out since this was last asked.
    pub fn take_ran_out(&mut self) -> u64 {
        std::mem::take(&mut self.expiry.ran_out)
    }

    /// The time before which nothing runs out.
    pub fn deadline_ms(&self) -> Option<u64> {
        self.expiry.first_ms(&self.doomed)
    }

    /// The claims that are not judged yet, and may get a deadline.
    pub fn offers(&self) -> impl Iterator<Item = Update> {
        self.expiry.offers()
    }

    /// What the cell is charged for.
    pub fn contents(&self) -> Contents {
        let [left, right] = self.sides.each_ref().map(|side| &side.adjacency);
        Contents {
            records: self.slot_counts().map(u64::from),
            fleets: 0,
            deadlines: self.expiry.charged_count(),
            lists: left.list_count() + right.list_count(),
            listed_links: 2 * self.sums.edges.count - left.lone_count() - right.lone_count(),
        }
    }

    /// The updates that would make the edges and capacities again.
    pub fn graph_updates(&self) -> impl Iterator<Item = Update> {
        let inserts = self.occupied(Side::Left).flat_map(move |load| {
            let left = self.id(Side::Left, load);
            self.prefetch_ids_after(Side::Left, load);
            let insert = move |it: Link<W>| Update::weighted(left, self.id(Side::Right, it.neighbour()), it.weight());
            self.links(Side::Left, load).map(insert)
        });
        inserts.chain(self.capacities(|room| Some(room.capacity).filter(|&capacity| capacity != 1)))
    }

    /// The same for the claims and the deadlines.
    pub fn claim_updates(&self) -> impl Iterator<Item = Update> {
        let claim = |load| {
            let booking = self.bookings[load];
            Some(Update::claimed_pair(
                self.id(Side::Left, load),
                self.id(Side::Right, booking.carrier()?),
                booking.owner,
            ))
        };
        let doomed =
            self.doomed.iter().filter_map(claim).map(|it| Update::on_edge(Op::DeleteOnRelease, it.src, it.dst));
        let is_own = |it: &Update| it.op.is_on_edge() || self.is_home(Side::of(it.op), it.src);
        self.capacities(|room| (room.capacity == 1 && room.claims > 1).then_some(COUNTED_CAPACITY))
            .chain(self.occupied(Side::Left).filter_map(claim))
            .chain(self.expiry.deadlines.updates().filter(is_own))
            .chain(doomed)
    }

    fn capacities(&self, written: fn(Room) -> Option<u32>) -> impl Iterator<Item = Update> {
        let update = move |slot| Some(Update::capacity(self.id(Side::Right, slot), written(self.rooms[slot])?));
        self.occupied(Side::Right).filter_map(update).filter(|it| self.is_home(Side::Right, it.src))
    }

    /// Whether this cell speaks for a vertex of its line.
    pub fn is_home(&self, side: Side, id: u64) -> bool {
        self.layout.home_position(side, id) == self.here[side]
    }

    pub fn ids(&self, side: Side) -> &Ids {
        &self.sides[side].ids
    }

    /// The vertices that may have lost their last edge since the last job.
    pub fn idle(&self, side: Side) -> &Marks {
        &self.sides[side].idle
    }
}
