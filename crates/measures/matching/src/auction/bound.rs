//! The proof: dual values that cover every edge, and their sum, which no matching can outweigh.
//!
//! A vertex's dual value in a cell is its price and that cell's *raise*. A cell that finds an edge uncovered raises one end by itself,
//! and adds the raise to its share of the sum. So the bound is true after every exchange, however stale the prices are.

use std::hint::select_unpredictable;

use super::market::Market;
use super::rules::UNIT;
use super::scale::Scale;
use super::walks::{Fetched, Reach};
use crate::layout::Side;
use crate::money::Money;
use crate::store::{Flag, Link, Record, Slot};
use crate::weight::Weight;

/// A carrier may have a crowd if it has so many edges in one cell for each place.
const CROWD_EDGES: usize = 8;

/// What an edge of `weight` needs of its other end. Claims take a vertex out of the problem, with all its edges.
#[inline]
fn uncovered(weight: u32, end: Record, scale: Scale) -> u64 {
    if end.is(Flag::Booked) { 0 } else { scale.value(weight).saturating_sub(end.ask() + end.raise()) }
}

impl<W: Weight> Market<W> {
    /// Covers a new or heavier edge. A carrier with room is raised if that is likely to serve more edges, as when a hub arrives.
    #[inline]
    pub fn cover_edge(&mut self, slots: [Slot; 2], weight: u32) {
        let records @ [load, carrier] = self.records(slots);
        if load.is(Flag::Booked) || uncovered(weight, carrier, self.method.scale) <= load.ask() + load.raise() {
            return;
        }
        let degree = |side: Side| self.sides[side].adjacency.degree(slots[side]);
        let is_carriers = !carrier.is(Flag::Fleet)
            && !carrier.is(Flag::Full)
            && (load.is(Flag::Full) || degree(Side::Right) > degree(Side::Left));
        let side = if is_carriers { Side::Right } else { Side::Left };
        let raise = Money::at_least(uncovered(weight, records[side.other()], self.method.scale) - records[side].ask());
        self.sides[side].edit(slots[side], |record| record.raise = raise);
        self.sides[side].queues.raised.set(slots[side]);
    }

    /// Changes a price, as every copy does in the same step. Returns the edge that has most reason to notice, if any.
    pub fn set_price(&mut self, side: Side, slot: Slot, price: u64) -> Option<Link<W>> {
        // A higher one would not fit its 40 bits, and covers nothing more.
        let (old, price) = (self.sides[side].record(slot), price.min(u64::from(u32::MAX) * UNIT));
        match old.is(Flag::Home) || old.raise() > 0 {
            _ if price == old.ask() => {}
            true => self.sides[side].edit(slot, |record| record.set_ask(price)),
            false => self.sides[side].uncounted(slot).set_ask(price),
        }
        (price < old.ask() || old.raise() > 0).then(|| self.cover_edges(side, slot)).flatten()
    }

    /// Gives a vertex the least raise that covers its edges, and returns the edge that needs it.
    ///
    /// A fleet's raise would count for every place, so its loads are raised instead, unless they are a crowd.
    pub fn cover_edges(&mut self, side: Side, slot: Slot) -> Option<Link<W>> {
        let record = self.sides[side].record(slot);
        let had_crowd = record.is(Flag::Fleet) && record.raise() > 0;
        self.cover_edges_from(side, slot, if had_crowd { self.crowd_raise(slot) } else { 0 })
    }

    /// The same, with a raise of so much at `least`.
    pub fn cover_edges_from(&mut self, side: Side, slot: Slot, least: u64) -> Option<Link<W>> {
        let (record, mut most, mut neediest) = (self.sides[side].record(slot), least, Link::default());
        let ample = self.is_skimmed(side, slot).then(|| self.ample_raise(side, slot));
        let (near, far) = side.split(&mut self.sides);
        near.queues.raised.clear(slot);
        if record.is(Flag::Booked) {
            return None;
        }
        let (links, scale) = (near.adjacency.links(slot), self.method.scale);
        let lack = |link: Link<W>, other| uncovered(link.weight(), other, scale).saturating_sub(record.ask());
        if let Some(ample) = ample {
            most = most.max(ample);
        } else if record.is(Flag::Fleet) {
            links.for_each(|link| {
                let other = far.record(link.neighbour());
                if let raise @ 1.. = lack(link, other).saturating_sub(most) {
                    far.edit(link.neighbour(), |load| load.raise = Money::at_least(other.raise() + raise));
                    far.queues.raised.set(link.neighbour());
                }
            });
        } else {
            let fetch = |neighbour| far.prefetch_record(neighbour);
            links.walk(fetch, |link| {
                // With no branch on a record, the processor waits for many at once.
                let raise = lack(link, far.record(link.neighbour()));
                neediest = select_unpredictable(raise > most, link, neediest);
                most = most.max(raise);
            });
        }
        if Money::at_least(most) != { record.raise } {
            near.edit(slot, |record| record.raise = Money::at_least(most));
        }
        (most > 0)
            .then_some(neediest)
            .inspect(|_| near.queues.raised.set(slot))
            .filter(|_| !record.is(Flag::Fleet) && ample.is_none())
    }

    /// The raise of a carrier that costs the bound less than the raises of its loads, which it makes needless.
    ///
    /// A load does not bid for less than half a step. Where a *crowd* of them would each gain a little, those gains add up to far more
    /// than the carrier's places are worth. A load counts only in part if it has other edges, which may need its raise too.
    fn crowd_raise(&self, carrier: Slot) -> u64 {
        const WHOLE: u64 = 1 << 16;
        let [loads, carriers] = &self.sides;
        let (room, price) = (carriers.usage(carrier).room(), carriers.record(carrier).ask());
        if room == 0 || carriers.adjacency.degree(carrier) < CROWD_EDGES * room as usize {
            return 0;
        }
        // For each length of a gain in bits, the longest first: how many loads have one, and the greatest.
        let mut classes = [(0, 0); u64::BITS as usize];
        for link in carriers.adjacency.links(carrier) {
            let load = loads.record(link.neighbour());
            let value = self.method.scale.value(link.weight());
            let gain = value.saturating_sub(load.ask() + price);
            // A load that gains more bids even in haste, and its own raise is what has it called.
            if (1..=value / 7).contains(&gain) && !load.is(Flag::Booked) {
                let (count, greatest) = &mut classes[gain.leading_zeros() as usize];
                *count += WHOLE / loads.adjacency.degree(link.neighbour()) as u64;
                *greatest = gain.max(*greatest);
            }
        }
        let mut keener = 0;
        let crowd = classes.into_iter().find(|&(count, _)| {
            keener += count;
            keener > 2 * WHOLE * u64::from(room)
        });
        crowd.map_or(0, |(_, greatest)| greatest)
    }

    /// Raises the carriers that have crowds. The next review then drops their loads' raises.
    pub fn cover_crowds(&mut self) {
        for carrier in 0..self.sides[Side::Right].ids.slots() {
            let (raise, carriers) = (Money::at_least(self.crowd_raise(carrier)), &mut self.sides[Side::Right]);
            if raise.parts() > carriers.record(carrier).raise() {
                carriers.edit(carrier, |record| record.raise = raise);
                carriers.queues.raised.set(carrier);
            }
        }
    }

    /// Follows up an edge that [`Market::cover_edges`] has named.
    pub fn attend_link(&mut self, side: Side, slot: Slot, link: Option<Link<W>>) {
        let Some(link) = link else { return };
        let slots = side.arrange(slot, link.neighbour());
        let [load, carrier] = self.records(slots);
        if !link.is_paired() {
            self.attend(slots, link.weight(), false);
        } else if carrier.is(Flag::Fleet) && !load.is(Flag::Booked) {
            // The row has not heard that the fleet has become cheaper.
            let known = carrier.ask() + load.ask() + self.margin(slots[Side::Left]);
            if known + self.method.scale.step(link.weight()) / 2 < self.method.scale.value(link.weight()) {
                self.sides[Side::Left].queues.wanted.set(slots[Side::Left]);
            }
        }
    }

    /// Goes over the raises in turn, for about so many `edges`. It drops those whose reason has gone, and follows up the others.
    pub fn review_raises(&mut self, edges: usize) {
        for side in Side::BOTH {
            let (mut lap, mut left, mut fetched) = (self.sides[side].queues.raised.lap(), edges, Fetched::default());
            while left > 0
                && let Some(slot) = self.sides[side].queues.raised.next(&mut lap)
            {
                self.fetch_from(side, &self.sides[side].queues.raised, slot, Reach::Neighbours, &mut fetched);
                let looks = if self.is_skimmed(side, slot) { 0 } else { self.sides[side].adjacency.degree(slot) };
                left = left.saturating_sub(4 + looks);
                let neediest = self.cover_edges(side, slot);
                self.attend_link(side, slot, neediest);
            }
        }
    }
}
