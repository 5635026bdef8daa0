//! Places, which keep the matching valid whatever the prices say.
//!
//! A load has one *place*, and a carrier as many as its capacity. A vertex's line gives its places out, by rules that all its cells
//! apply to the same messages. A cell may make a pair of its edge only while it holds a place of each end, so no vertex
//! can have too many. A place that a cell no longer uses is *vacated* until the line has been told.
//!
//! A line may also *revoke* the place of a load or an ordinary carrier, and give it to another cell. The holder hears that in the same
//! step, and lets go whatever it was doing with the place. So no message can arrive too late, and nothing needs a lock.

use super::market::Market;
use crate::layout::Side;
use crate::store::{Flag, Link, Slot, Usage};
use crate::summary::digest_term;
use crate::weight::Weight;

impl<W: Weight> Market<W> {
    /// The edge of this cell's pair, or reservation, of a load or an ordinary carrier.
    #[inline]
    pub fn partner(&self, side: Side, slot: Slot) -> Option<Link<W>> {
        let vertices = &self.sides[side];
        vertices.record(slot).is(Flag::Holds).then(|| vertices.adjacency.links(slot).find(|link| link.is_paired()))?
    }

    /// The edge of a load's pair, if this cell has it.
    #[inline]
    pub fn pair_of(&self, load: Slot) -> Option<Link<W>> {
        self.partner(Side::Left, load).filter(|_| !self.sides[Side::Left].record(load).is(Flag::Reserved))
    }

    /// Puts a carrier's place on an edge. Until the load's place follows, that is a *reservation*.
    pub fn reserve(&mut self, slots: [Slot; 2]) {
        self.edit_links(slots, |link| link.set_paired(true));
        self.sides[Side::Right].uncounted(slots[Side::Right]).set(Flag::Holds, true);
        self.sides[Side::Left].edit(slots[Side::Left], |record| {
            assert!(!record.is(Flag::Holds), "the matching would be invalid: a load has two pairs in one cell");
            [Flag::Holds, Flag::Reserved].into_iter().for_each(|flag| record.set(flag, true));
        });
    }

    /// Makes a pair of a reservation, now that this cell holds the load's place.
    pub fn confirm(&mut self, slots: [Slot; 2], weight: u32) {
        self.note_pair(slots, weight, true);
        let (loads, load) = (&mut self.sides[Side::Left], slots[Side::Left]);
        loads.edit(load, |record| record.set(Flag::Reserved, false));
        loads.queues.vacated.clear(load);
        loads.queues.bidding.clear(load);
    }

    fn note_pair(&mut self, slots: [Slot; 2], weight: u32, has_begun: bool) {
        let [left, right] = self.ids(slots);
        self.sums.pairs.note(weight, digest_term(left, right), has_begun);
        self.sides[Side::Left].queues.changed.set(slots[Side::Left]);
    }

    /// Ends a pair or a reservation whose carrier's place has gone to another. The load will search at this `age`.
    pub fn evict(&mut self, slots @ [load, carrier]: [Slot; 2], weight: u32, age: u8) {
        self.edit_links(slots, |link| link.set_paired(false));
        self.unseat([load, carrier], weight, age);
    }

    fn unseat(&mut self, slots @ [load, carrier]: [Slot; 2], weight: u32, age: u8) {
        if !self.sides[Side::Left].record(load).is(Flag::Reserved) {
            self.note_pair(slots, weight, false);
            self.vacate(Side::Left, load, age);
        }
        self.sides[Side::Left]
            .edit(load, |it| [Flag::Holds, Flag::Reserved].into_iter().for_each(|flag| it.set(flag, false)));
        // A fleet may have other pairs here, and may become an ordinary carrier with one of them.
        let is_fleet = self.sides[Side::Right].record(carrier).is(Flag::Fleet);
        self.sides[Side::Right].uncounted(carrier).set(Flag::Holds, is_fleet);
    }

    /// Ends a pair or a reservation whose edge has gone, and vacates its places.
    pub fn dissolve(&mut self, slots: [Slot; 2], weight: u32, age: u8) {
        self.unseat(slots, weight, age);
        self.vacate(Side::Right, slots[Side::Right], age);
    }

    /// Ends a load's pair or reservation, if it has one here, and vacates its places.
    pub fn give_up(&mut self, load: Slot) {
        if let Some(link) = self.partner(Side::Left, load) {
            self.evict([load, link.neighbour()], link.weight(), 1);
            self.vacate(Side::Right, link.neighbour(), 1);
        }
    }

    /// Whether an edge that has come back is the published pair of its load, which has nothing else here.
    pub fn can_resume(&self, [load, carrier]: [Slot; 2]) -> bool {
        self.mate(load) == Some(carrier) && !self.sides[Side::Left].record(load).is(Flag::Holds)
    }

    /// Makes a pair of two vacated places, which their lines still count as taken.
    pub fn pair_vacated(&mut self, slots: [Slot; 2], weight: u32) {
        self.take_vacated(Side::Right, slots[Side::Right]);
        self.reserve(slots);
        self.confirm(slots, weight);
    }

    /// Notes that the edge of a load's pair or reservation has another weight.
    pub fn reweigh(&mut self, load: Slot, old: u32, new: u32) {
        if self.sides[Side::Left].record(load).is(Flag::Reserved) {
            return;
        }
        self.sides[Side::Left].queues.changed.set(load);
        let change = u64::from(new).wrapping_sub(old.into());
        self.sums.pairs.weight = self.sums.pairs.weight.wrapping_add(change);
        if self.has_claim(load) {
            self.sums.claims.weight = self.sums.claims.weight.wrapping_add(change);
        }
    }

    /// Queues a place to be given back.
    pub fn vacate(&mut self, side: Side, slot: Slot, age: u8) {
        let vertices = &mut self.sides[side];
        if vertices.queues.vacated.has(slot) && vertices.record(slot).is(Flag::Fleet) {
            let usage = vertices.usage(slot);
            vertices.set_usage(slot, usage.with_more_vacated(usage.more_vacated + 1));
        }
        vertices.queues.vacated.set(slot);
        vertices.uncounted(slot).set_age(age);
    }

    /// Takes one place out of that queue.
    pub fn take_vacated(&mut self, side: Side, slot: Slot) {
        let (usage, vertices) = (self.sides[side].usage(slot), &mut self.sides[side]);
        match usage.more_vacated.checked_sub(1) {
            Some(rest) => vertices.set_usage(slot, usage.with_more_vacated(rest)),
            None => vertices.queues.vacated.clear(slot),
        }
    }

    /// Whether this cell holds a load's place, and has no pair on it.
    pub fn has_loose_place(&self, load: Slot) -> bool {
        let queues = &self.sides[Side::Left].queues;
        queues.vacated.has(load) || queues.bidding.has(load)
    }

    /// The row gives a load's place to some cell, whoever had it.
    pub fn revoke_load(&mut self, load: Slot) {
        if !self.sides[Side::Left].record(load).is(Flag::Reserved) {
            self.give_up(load);
        }
        let loads = &mut self.sides[Side::Left];
        [&mut loads.queues.vacated, &mut loads.queues.bidding].into_iter().for_each(|queue| queue.clear(load));
        loads.edit(load, |record| record.set(Flag::Full, true));
    }

    /// The column gives a place of a carrier to some cell. An ordinary carrier's is revoked, and its load searches at this `age`.
    pub fn issue_carrier(&mut self, carrier: Slot, age: u8) {
        let record = self.sides[Side::Right].record(carrier);
        if record.is(Flag::Fleet) || !record.is(Flag::Full) {
            return self.count_places(Side::Right, carrier, 1);
        }
        self.sides[Side::Right].queues.vacated.clear(carrier);
        if let Some(link) = self.partner(Side::Right, carrier) {
            self.evict([link.neighbour(), carrier], link.weight(), age);
        }
    }

    /// Notes in a copy that its line has given out a place (1), or has it back (−1).
    pub fn count_places(&mut self, side: Side, slot: Slot, change: i32) {
        let vertices = &mut self.sides[side];
        let usage = vertices.usage(slot);
        let most = if vertices.record(slot).is(Flag::Fleet) { u32::MAX } else { 1 };
        let pairs = usage.pairs.checked_add_signed(change).filter(|pairs| (usage.claims..=most).contains(pairs));
        let pairs = pairs.expect("the matching would be invalid: a line has lost count of its places");
        match side {
            Side::Left => vertices.edit(slot, |record| record.set(Flag::Full, pairs > 0)),
            Side::Right => vertices.set_usage(slot, Usage { pairs, ..usage }),
        }
    }

    /// For each side, the places that this cell holds less those that it has seen issued as a home.
    ///
    /// Once an exchange has been heard, all cells' figures add up to zero. Every cell checks that before it publishes.
    pub fn balance(&self) -> [u64; 2] {
        let [loads, carriers] = &self.sides;
        let held = [loads.queues.bidding.count() as i64, loads.account().reserved + carriers.account().more_vacated];
        Side::BOTH.map(|side| {
            let count = self.sums.pairs.count + self.sides[side].queues.vacated.count();
            count.wrapping_add_signed(held[side] - self.sides[side].account().issued)
        })
    }

    /// Takes back every unclaimed place and sets all prices to zero, as every cell must in the same step. It covers no edge.
    pub fn clear(&mut self) {
        for load in 0..self.sides[Side::Left].ids.slots() {
            if !self.has_claim(load) {
                self.give_up(load);
            }
        }
        // There may be millions of idle fleets, and finding one by its slot misses the cache.
        let carriers = &mut self.sides[Side::Right];
        for place in 0..carriers.fleets().count() {
            let (slot, usage) = carriers.fleets().at(place);
            if usage.pairs != usage.claims || usage.more_vacated > 0 {
                carriers.set_usage(slot, Usage { pairs: usage.claims, ..usage.with_more_vacated(0) });
            }
        }
        for side in Side::BOTH {
            let queues = &mut self.sides[side].queues;
            for queue in [
                &mut queues.vacated,
                &mut queues.bidding,
                &mut queues.moving,
                &mut queues.wanted,
                &mut queues.wanted_next,
            ] {
                queue.clear_all();
            }
            for slot in 0..self.sides[side].ids.slots() {
                let record = self.sides[side].record(slot);
                if record.is(Flag::Fleet) && record.ask() + record.raise() == 0 {
                    continue;
                }
                let usage = self.sides[side].usage(slot);
                if side == Side::Right {
                    self.sides[side].set_usage(slot, Usage { pairs: usage.claims, ..usage.with_more_vacated(0) });
                } else if usage.claims == 0 {
                    self.count_places(side, slot, -(usage.pairs as i32));
                    self.set_margin(slot, 0);
                } else {
                    continue;
                }
                self.sides[side].edit(slot, |record| {
                    record.set_ask(0);
                    record.raise = Default::default();
                });
            }
        }
    }
}
