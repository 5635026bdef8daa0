//! Applying updates.
//!
//! Nearly all of an update's time would be three cache misses in a row at each end: the index, the record, and the
//! links. So updates go in bunches, and each of the three is fetched for the whole bunch before any is waited for.

use std::collections::BTreeSet;

use roundhouse_model::{Op, Update};
use roundhouse_rounds::EdgeChange;

use super::market::Market;
use crate::facts::{Timed, ends, report_capacity};
use crate::layout::Side;
use crate::store::{Adjacency, BUNCH, COUNTED_CAPACITY, Expiry, Flag, Ids, Link, Marks, Slot, Usage};
use crate::summary::{capacity_term, edge_term};
use crate::weight::Weight;

impl<W: Weight> Market<W> {
    /// Applies updates in order, claims aside, and reports each edge that changes.
    ///
    /// `tight` is for [`Self::imported`], and must be empty at the first call after a job.
    pub fn apply(&mut self, updates: &[Update], tight: &mut BTreeSet<Slot>, report: &mut impl FnMut(EdgeChange)) {
        for run in updates.chunk_by(|one, next| (one.op == Op::Pair) == (next.op == Op::Pair)) {
            match run[0].op {
                Op::Pair => self.import_pairs(run, tight),
                _ => {
                    tight.clear();
                    self.apply_in_bunches(run, report);
                }
            }
        }
    }

    fn apply_in_bunches(&mut self, updates: &[Update], report: &mut impl FnMut(EdgeChange)) {
        for bunch in updates.chunks(BUNCH) {
            let [lefts, rights] = self.warm(bunch);
            for (update, guesses) in bunch.iter().zip(lefts.into_iter().zip(rights)) {
                self.apply_one(update, guesses.into(), report);
            }
        }
    }

    /// Starts fetching all that a bunch will touch, and returns the likely slots of its ends on each side.
    fn warm(&self, bunch: &[Update]) -> [[Option<Slot>; BUNCH]; 2] {
        let guesses = Side::BOTH.map(|side| {
            let (vertices, mut guesses) = (&self.sides[side], [None; BUNCH]);
            vertices.ids.guess_bunch(bunch.iter().map(|update| ends(update)[side]), |at, slot| {
                vertices.prefetch(slot);
                guesses[at] = Some(slot);
            });
            guesses
        });
        for (at, update) in bunch.iter().enumerate() {
            let slots = [guesses[0][at], guesses[1][at]];
            // An insert searches only the shorter list, and adds to the end of the other.
            let searched = slots[0].zip(slots[1]).map(|slots| self.shorter(slots.into()));
            for side in Side::BOTH {
                let Some(slot) = slots[side] else { continue };
                let (adjacency, other) = (&self.sides[side].adjacency, slots[side.other()].unwrap_or(Slot::MAX));
                if update.op == Op::Insert && searched != Some(side) {
                    adjacency.prefetch_end(slot, other);
                } else {
                    adjacency.prefetch_links(slot, other);
                }
            }
        }
        guesses
    }

    #[inline]
    fn apply_one(&mut self, update: &Update, guesses: [Option<Slot>; 2], report: &mut impl FnMut(EdgeChange)) {
        let ids = ends(update);
        let [loads, carriers] = &self.sides;
        let found = [loads.ids.find_guessed(ids[0], guesses[0]), carriers.ids.find_guessed(ids[1], guesses[1])];
        match (update.op, found) {
            (Op::Insert, _) if self.expiry.bars(ids) => {}
            (Op::Insert, _) => self.insert(ids, found, W::new(update.weight), report),
            (Op::Delete, [Some(load), Some(carrier)]) => self.delete([load, carrier], ids, report),
            (Op::DeleteLeft, [Some(slot), _]) => self.delete_all(Side::Left, slot, report),
            (Op::DeleteRight, [_, Some(slot)]) => self.delete_all(Side::Right, slot, report),
            (Op::Capacity, [_, slot]) => {
                report_capacity(update, slot.map(|slot| carriers.usage(slot).capacity), report);
                self.set_capacity(update.src, slot, update.weight);
            }
            (Op::Release, [Some(load), Some(carrier)])
                if self.mate(load) == Some(carrier) && self.owner(load) == Some(update.owner) =>
            {
                self.release([load, carrier], ids, report);
            }
            (Op::ClaimedPair, _) => self.import(update, found, &mut BTreeSet::new()),
            _ => self.apply_timed(update, found, report),
        }
    }

    #[inline]
    fn insert(&mut self, ids: [u64; 2], found: [Option<Slot>; 2], weight: W, report: &mut impl FnMut(EdgeChange)) {
        let old = found[0].zip(found[1]).and_then(|slots| self.link(slots.into()));
        if old.is_some_and(|link| link.weight() == weight.get()) {
            return;
        }
        let slots = self.admit_both(ids, found);
        if let Some(link) = old {
            self.count_edge(ids, link.weight(), false);
            self.edit_links(slots, |link| link.weight = weight);
            self.stir(slots);
        } else {
            Side::BOTH
                .into_iter()
                .for_each(|side| self.sides[side].adjacency.add(slots[side], slots[side.other()], weight));
        }
        self.count_edge(ids, weight.get(), true);
        report(EdgeChange { src: ids[0], dst: ids[1], old: old.map_or(0, Link::weight), new: weight.get() });
        self.inserted(slots, old, weight.get());
    }

    #[inline]
    fn count_edge(&mut self, ids: [u64; 2], weight: u32, is_present: bool) {
        let written = self.unmatched_cost.map_or(weight, |unmatched_cost| unmatched_cost.wrapping_sub(weight));
        self.sums.edges.note(weight, edge_term::<W>(ids, written), is_present);
    }

    #[inline]
    fn admit_both(&mut self, ids: [u64; 2], found: [Option<Slot>; 2]) -> [Slot; 2] {
        Side::BOTH.map(|side| found[side].unwrap_or_else(|| self.admit(side, ids[side])))
    }

    #[inline]
    fn note_deleted(&mut self, slots: [Slot; 2], ids: [u64; 2], link: Link<W>, report: &mut impl FnMut(EdgeChange)) {
        self.count_edge(ids, link.weight(), false);
        report(EdgeChange { src: ids[0], dst: ids[1], old: link.weight(), new: 0 });
        self.stir(slots);
        if link.is_paired() {
            self.forget_claim_terms(slots[Side::Left], ids);
            self.pair_deleted(slots, link.weight());
        }
    }

    /// Every cell of the column is told, and keeps a record of a fleet whether or not it has edges there.
    fn set_capacity(&mut self, id: u64, found: Option<Slot>, capacity: u32) {
        if capacity == 1 && !found.is_some_and(|slot| self.sides[Side::Right].record(slot).is(Flag::Fleet)) {
            return;
        }
        let slot = found.unwrap_or_else(|| self.admit(Side::Right, id));
        let carriers = &mut self.sides[Side::Right];
        let (old, capacity) = (carriers.usage(slot), if capacity == COUNTED_CAPACITY { 1 } else { capacity });
        carriers.make_fleet(slot);
        carriers.set_usage(slot, Usage { capacity, ..old });
        for (capacity, is_present) in [(old.capacity, false), (capacity, true)] {
            if capacity != 1 && carriers.record(slot).is(Flag::Home) {
                self.sums.capacities.note(0, capacity_term(id, capacity), is_present);
            }
        }
        self.capacity_set(slot, old);
    }

    fn import_pairs(&mut self, pairs: &[Update], tight: &mut BTreeSet<Slot>) {
        for bunch in pairs.chunks(BUNCH) {
            self.warm(bunch);
            for pair in bunch {
                self.import(pair, Side::BOTH.map(|side| self.sides[side].ids.find(ends(pair)[side])), tight);
            }
        }
    }

    /// Takes over a pair of another grid. Its edge may come later in the job.
    fn import(&mut self, update: &Update, found: [Option<Slot>; 2], tight: &mut BTreeSet<Slot>) {
        let slots = self.admit_both([update.src, update.dst], found);
        Side::BOTH.into_iter().for_each(|side| self.sides[side].queues.idle.set(slots[side]));
        self.imported(slots, update, tight);
    }
}

impl<W: Weight> Timed<W> for Market<W> {
    fn expiry(&mut self) -> &mut Expiry {
        &mut self.expiry
    }

    fn ids_on(&self, side: Side) -> &Ids {
        &self.sides[side].ids
    }

    fn adjacency(&self, side: Side) -> &Adjacency<W> {
        &self.sides[side].adjacency
    }

    fn doomed(&mut self, side: Side) -> (&Adjacency<W>, &mut Marks) {
        let [loads, carriers] = &mut self.sides;
        ([&loads.adjacency, &carriers.adjacency][side], &mut loads.queues.doomed)
    }

    fn keeps_edge(&self, [left, right]: [u64; 2]) -> bool {
        self.layout.cell_of(left, right) == self.cell()
    }

    fn holder(&self, [load, carrier]: [Slot; 2]) -> Option<u64> {
        self.owner(load).filter(|_| self.mate(load) == Some(carrier) && self.holds_claim(load))
    }

    fn may_be_claimed(link: Link<W>) -> bool {
        link.is_paired()
    }

    fn released(&mut self, load: Slot) {
        match self.partner(Side::Left, load) {
            Some(link) => self.end_claim(load, link.weight()),
            None if self.sides[Side::Left].queues.unannounced.has(load) => self.unbook_load(load),
            None => {}
        }
    }

    #[inline]
    fn delete(&mut self, [load, carrier]: [Slot; 2], ids: [u64; 2], report: &mut impl FnMut(EdgeChange)) {
        let [loads, carriers] = &mut self.sides;
        let Some(link) = loads.unlink(load, carrier) else { return };
        carriers.unlink(carrier, load).expect("an edge has a link at both ends");
        self.note_deleted([load, carrier], ids, link, report);
    }

    fn delete_all(&mut self, side: Side, slot: Slot, report: &mut impl FnMut(EdgeChange)) {
        // The links are set aside, so that the method can have the rest of the store for each pair among them.
        let adjacency = self.sides[side].adjacency.set_aside();
        let mut links = adjacency.links(slot);
        loop {
            let (far, mut bunch, mut len) = (&self.sides[side.other()], [Link::default(); BUNCH], 0);
            for (kept, link) in bunch.iter_mut().zip(&mut links) {
                far.ids.prefetch(link.neighbour());
                far.adjacency.prefetch_head(link.neighbour());
                (*kept, len) = (link, len + 1);
            }
            bunch[..len].iter().for_each(|link| far.adjacency.prefetch_links(link.neighbour(), slot));
            for &link in &bunch[..len] {
                self.sides[side.other()].unlink(link.neighbour(), slot).expect("an edge has a link at both ends");
                let slots = side.arrange(slot, link.neighbour());
                self.note_deleted(slots, self.ids(slots), link, report);
            }
            if len < BUNCH {
                break;
            }
        }
        let near = &mut self.sides[side];
        near.adjacency = adjacency;
        near.adjacency.clear(slot);
        near.queues.idle.set(slot);
    }
}
