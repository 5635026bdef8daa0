//! What each update does to the facts.

use roundhouse_model::{Op, Update};
use roundhouse_rounds::{EdgeChange, Tally};

use super::{Booking, Facts, Method, Timed};
use crate::layout::Side;
use crate::store::{Adjacency, BUNCH, COUNTED_CAPACITY, Expiry, Ids, Link, Marks, Slot};
use crate::summary::{capacity_term, edge_term};
use crate::weight::Weight;

/// Facts that are being changed, and the method that is told of it.
pub(super) struct Changing<'a, W, M> {
    pub facts: &'a mut Facts<W>,
    pub method: &'a mut M,
}

impl<W: Weight> Facts<W> {
    /// Applies updates in order, and reports each edge that changes. Claims wait for [`Facts::end_batch`].
    pub fn apply(&mut self, updates: &[Update], method: &mut impl Method, report: &mut impl FnMut(EdgeChange)) {
        let mut changing = Changing { facts: self, method };
        for bunch in updates.chunks(BUNCH) {
            let guesses = changing.warm(bunch);
            for (at, update) in bunch.iter().enumerate() {
                let find = |side: Side| changing.ids_on(side).find_guessed(ends(update)[side], guesses[side][at]);
                changing.apply(update, Side::BOTH.map(find), report);
            }
        }
    }
}

impl<W: Weight, M: Method> Changing<'_, W, M> {
    /// Starts fetching all that a bunch will touch, so that the cache misses overlap. Returns the likely slots of its ends.
    fn warm(&self, bunch: &[Update]) -> [[Option<Slot>; BUNCH]; 2] {
        let mut guesses = [[None; BUNCH]; 2];
        for side in Side::BOTH {
            self.ids_on(side).guess_bunch(bunch.iter().map(|update| ends(update)[side]), |at, slot| {
                self.adjacency(side).prefetch_head(slot);
                self.method.prefetch(side, slot);
                guesses[side][at] = Some(slot);
            });
        }
        for side in Side::BOTH {
            for (slot, other) in guesses[side].into_iter().zip(guesses[side.other()]) {
                slot.inspect(|&slot| self.adjacency(side).prefetch_links(slot, other.unwrap_or(Slot::MAX)));
            }
        }
        guesses
    }

    /// `found` has the slots of the vertices that the update names.
    #[inline]
    fn apply(&mut self, update: &Update, found: [Option<Slot>; 2], report: &mut impl FnMut(EdgeChange)) {
        let ids = ends(update);
        match (update.op, found) {
            (Op::Insert, _) if self.facts.expiry.bars(ids) => {}
            (Op::Insert, _) => {
                let slots = self.admit_both(ids, found);
                self.insert(slots, ids, W::new(update.weight), report);
            }
            (Op::Delete, [Some(load), Some(carrier)]) => self.delete([load, carrier], ids, report),
            (Op::DeleteLeft, [Some(slot), _]) | (Op::DeleteRight, [_, Some(slot)]) => {
                self.delete_all(Side::of(update.op), slot, report);
            }
            (Op::Capacity, [_, slot]) => {
                report_capacity(update, slot.map(|slot| self.facts.rooms[slot].capacity), report);
                self.set_capacity(update.src, slot, update.weight);
            }
            (Op::Release, [Some(load), Some(carrier)]) if self.holder([load, carrier]) == Some(update.owner) => {
                self.release([load, carrier], ids, report);
            }
            (Op::Pair, _) => {
                let slots = self.admit_both(ids, found);
                self.method.adopt(slots);
            }
            (Op::ClaimedPair, _) => {
                let [load, carrier] = self.admit_both(ids, found);
                self.book(load, Booking::of(carrier, update.owner));
            }
            (Op::Claim | Op::Renew | Op::Group, _) => {
                self.facts.claims.note(&self.facts.layout, self.facts.here, update);
                self.apply_timed(update, found, report);
            }
            _ => self.apply_timed(update, found, report),
        }
    }

    #[inline]
    fn admit_both(&mut self, ids: [u64; 2], found: [Option<Slot>; 2]) -> [Slot; 2] {
        Side::BOTH.map(|side| found[side].unwrap_or_else(|| self.facts.admit(side, ids[side], self.method)))
    }

    #[inline]
    fn insert(&mut self, slots: [Slot; 2], ids: [u64; 2], weight: W, report: &mut impl FnMut(EdgeChange)) {
        let old = self.facts.weight_of(slots);
        if old == Some(weight.get()) {
            return;
        }
        for side in Side::BOTH {
            let (adjacency, [own, other]) = (&mut self.facts.sides[side].adjacency, side.arrange(slots[0], slots[1]));
            match old.and_then(|_| adjacency.link_mut(own, other)) {
                Some(link) => link.weight = weight,
                None => adjacency.add(own, other, weight),
            }
        }
        self.note_edge(slots, ids, [old, Some(weight.get())], report);
    }

    /// Counts an edge whose links have gone from one weight to another.
    #[inline]
    fn note_edge(
        &mut self,
        slots: [Slot; 2],
        ids: [u64; 2],
        [old, new]: [Option<u32>; 2],
        report: &mut impl FnMut(EdgeChange),
    ) {
        for (weight, is_present) in [(old, false), (new, true)] {
            let Some(weight) = weight else { continue };
            let written = self.facts.unmatched_cost.map_or(weight, |cost| cost.wrapping_sub(weight));
            self.facts.sums.edges.note(weight, edge_term::<W>(ids, written), is_present);
        }
        report(EdgeChange { src: ids[0], dst: ids[1], old: old.unwrap_or(0), new: new.unwrap_or(0) });
        self.method.note_edge(slots, new);
        if new.is_none() && self.facts.sums.claims.count > 0 && self.is_claimed(slots) {
            self.forget_claim_terms(slots[Side::Left], ids);
            self.released(slots[Side::Left]);
        }
    }

    fn set_capacity(&mut self, id: u64, found: Option<Slot>, capacity: u32) {
        let capacity = if capacity == COUNTED_CAPACITY { 1 } else { capacity };
        if capacity == 1 && found.is_none() {
            return;
        }
        let slot = found.unwrap_or_else(|| self.facts.admit(Side::Right, id, self.method));
        for (capacity, is_present) in [(self.facts.rooms[slot].capacity, false), (capacity, true)] {
            if capacity != 1 && self.facts.is_home(Side::Right, id) {
                self.facts.sums.capacities.note(0, capacity_term(id, capacity), is_present);
            }
        }
        self.facts.rooms[slot].capacity = capacity;
        self.facts.sides[Side::Right].idle.set(slot);
        self.method.note_capacity(slot, capacity);
        self.method.note_vertex(Side::Right, slot);
    }

    /// Gives a load a claim, or none.
    pub fn book(&mut self, load: Slot, new: Booking) {
        let old = std::mem::replace(&mut self.facts.bookings[load], new);
        for (booking, change) in [(old, -1), (new, 1)] {
            let Some(carrier) = booking.carrier() else { continue };
            self.facts.rooms[carrier].claims = self.facts.rooms[carrier].claims.wrapping_add_signed(change);
            self.facts.sums.claims.note(0, 0, change > 0);
            self.method.note_vertex(Side::Right, carrier);
        }
        self.facts.shown.entry(load).or_insert(old);
        self.method.note_vertex(Side::Left, load);
    }

    #[inline]
    fn unlink(&mut self, side: Side, slot: Slot, neighbour: Slot) -> Option<Link<W>> {
        let vertices = &mut self.facts.sides[side];
        let link = vertices.adjacency.remove(slot, neighbour)?;
        if vertices.adjacency.is_bare(slot) {
            vertices.idle.set(slot);
        }
        Some(link)
    }
}

impl<W: Weight, M: Method> Timed<W> for Changing<'_, W, M> {
    fn expiry(&mut self) -> &mut Expiry {
        &mut self.facts.expiry
    }

    fn ids_on(&self, side: Side) -> &Ids {
        &self.facts.sides[side].ids
    }

    fn adjacency(&self, side: Side) -> &Adjacency<W> {
        &self.facts.sides[side].adjacency
    }

    fn doomed(&mut self, side: Side) -> (&Adjacency<W>, &mut Marks) {
        (&self.facts.sides[side].adjacency, &mut self.facts.doomed)
    }

    fn keeps_edge(&self, ids: [u64; 2]) -> bool {
        Side::BOTH.into_iter().all(|side| self.facts.layout.line(side, ids[side]) == self.facts.here[side.other()])
    }

    fn holder(&self, [load, carrier]: [Slot; 2]) -> Option<u64> {
        let booking = self.facts.bookings[load];
        (booking.carrier() == Some(carrier)).then_some(booking.owner)
    }

    fn released(&mut self, load: Slot) {
        self.book(load, Booking::default());
    }

    #[inline]
    fn delete(&mut self, slots @ [load, carrier]: [Slot; 2], ids: [u64; 2], report: &mut impl FnMut(EdgeChange)) {
        if let Some(link) = self.unlink(Side::Left, load, carrier) {
            self.unlink(Side::Right, carrier, load);
            self.note_edge(slots, ids, [Some(link.weight()), None], report);
        }
    }

    fn delete_all(&mut self, side: Side, slot: Slot, report: &mut impl FnMut(EdgeChange)) {
        let mut adjacency = self.facts.sides[side].adjacency.set_aside();
        adjacency.links(slot).fetch_first(|other| self.adjacency(side.other()).prefetch_head(other));
        adjacency.links(slot).fetch_first(|other| self.adjacency(side.other()).prefetch_links(other, slot));
        for link in adjacency.links(slot) {
            let slots = side.arrange(slot, link.neighbour());
            self.unlink(side.other(), link.neighbour(), slot);
            self.note_edge(slots, self.ids_of(slots), [Some(link.weight()), None], report);
        }
        adjacency.clear(slot);
        self.facts.sides[side].adjacency = adjacency;
        self.facts.sides[side].idle.set(slot);
    }
}

/// Reports what an [`Op::Capacity`] does to a carrier that has the `old` one, or is unknown.
pub fn report_capacity(update: &Update, old: Option<u32>, report: &mut impl FnMut(EdgeChange)) {
    let new = if update.weight == COUNTED_CAPACITY { 1 } else { update.weight };
    let by = i64::from(new) - i64::from(old.unwrap_or(1));
    if by != 0 {
        report(EdgeChange::of_tally(Tally::Capacity, update.src, by));
    }
}

/// The ids that an update names on each side. On a side where it names none, the id is of no account.
#[inline]
pub fn ends(update: &Update) -> [u64; 2] {
    if update.op.is_on_right() { [0, update.src] } else { [update.src, update.dst] }
}
