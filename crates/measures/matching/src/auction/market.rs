//! The store as the auction uses it: what a record means, which queues there are, and what updates put in them.

use std::collections::BTreeSet;

use roundhouse_model::{Op, Update};
use serde::{Deserialize, Serialize};

use super::rules::{FALL_STEPS, UNIT};
use super::scale::Scale;
use crate::layout::Side;
use crate::money::{Money, exported_unit, priced};
pub use crate::store::AGE_MAX;
use crate::store::{Flag, Link, Mate, Record, Slot, Store, Usage};
use crate::weight::Weight;

/// One cell's edges, pairs and prices.
pub type Market<W> = Store<W, Auction>;

/// The margin of a load whose bid is under way, or whose row has not heard how that ended. Nothing tempts it meanwhile.
pub const BUSY: u64 = 1 << 41;
/// The age with which a sweep calls a carrier.
pub const SWEPT: u8 = AGE_MAX;
/// The age from which even a patient carrier invites loads that have pairs.
pub const PATIENT_AGE: u8 = SWEPT - 1;
/// While searches are rationed, a free load rests from this age on.
pub const TIRED_AGE: u8 = 5;
/// See [`Market::is_narrow`].
const NARROW_DEGREES: usize = 20;
/// An import remembers no carrier with fewer edges as tight, so that those take next to no memory.
const TIGHT_DEGREE_MIN: usize = 128;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Auction {
    pub scale: Scale,
    /// The evictions and moves since the last totals.
    pub undone: u64,
    /// The greatest weight that an edge of this cell has had.
    pub heaviest: u32,
    /// Whether the coming job has lowered a capacity.
    pub has_cut_capacity: bool,
    /// Whether searches were rationed in the last exchange.
    pub is_rationed: bool,
    /// See [`hubs`](super::hubs). It never holds between two jobs.
    #[serde(skip)]
    pub skims_hubs: bool,
}

/// What updates put in the queues.
impl<W: Weight> Market<W> {
    /// An edge has come, or has another weight than its `old` link.
    #[inline]
    pub fn inserted(&mut self, slots: [Slot; 2], old: Option<Link<W>>, weight: u32) {
        let is_vacated = |side: Side| self.sides[side].queues.vacated.has(slots[side]);
        if let Some(pair) = old.filter(|link| link.is_paired()) {
            self.reweigh(slots[Side::Left], pair.weight(), weight);
            if u64::from(pair.weight().abs_diff(weight)) * UNIT > self.method.scale.step(weight) {
                self.sides[Side::Left].queues.wanted.set(slots[Side::Left]);
            }
        } else if Side::BOTH.into_iter().all(is_vacated) && self.can_resume(slots) {
            self.pair_vacated(slots, weight);
            self.sides[Side::Left].queues.wanted.set(slots[Side::Left]);
        } else {
            self.attend(slots, weight, true);
        }
        self.cover_edge(slots, weight);
        self.method.heaviest = self.method.heaviest.max(weight);
    }

    /// The edge of a pair has gone. One end's links may be out of reach meanwhile.
    pub fn pair_deleted(&mut self, slots: [Slot; 2], weight: u32) {
        self.end_claim(slots[Side::Left], weight);
        self.dissolve(slots, weight, 0);
    }

    /// Whether a load has a claim with its mate, as the updates so far have left it.
    pub fn holds_claim(&self, load: Slot) -> bool {
        self.has_claim(load) || (self.sides[Side::Left].queues.unannounced.has(load) && self.owner(load).is_some())
    }

    pub fn capacity_set(&mut self, carrier: Slot, old: Usage) {
        let carriers = &mut self.sides[Side::Right];
        let (new, ask) = (carriers.usage(carrier), carriers.record(carrier).ask());
        self.method.has_cut_capacity |= { new.capacity } < { old.capacity };
        carriers.queues.changed.set(carrier);
        carriers.queues.wanted.set(carrier);
        carriers.uncounted(carrier).set_age(0);
        // The bound counts the price for every place. A million new places at the old price would make it useless.
        carriers.edit(carrier, |record| record.set_ask(if new.room() > 2 * old.room() { 0 } else { ask }));
        self.cover_edges_from(Side::Right, carrier, 0);
    }

    /// A pair of another grid has come. Its edge may come later in the job.
    ///
    /// A conversion from 0.1.0 brings a fleet's capacity last, so each of its pairs would go over all its edges to find the same raise.
    /// The `tight` carriers are known to have their least raise already. That holds until a load's value rises or its price changes.
    pub fn imported(&mut self, slots: [Slot; 2], update: &Update, tight: &mut BTreeSet<Slot>) {
        let [load, carrier] = slots;
        self.mates[load] = Mate::default();
        self.mates[load].set_slot(Some(carrier));
        self.sides[Side::Left].queues.unannounced.set(load);
        if update.op == Op::ClaimedPair {
            self.set_owner(load, update.owner);
        } else {
            // See `priced`.
            let [left, right] = [update.owner >> 32, update.owner].map(|half| u64::from(half as u32));
            let old = self.sides[Side::Left].record(load);
            self.set_price(Side::Left, load, left * exported_unit::<W>());
            let ([new, of_carrier], price) = (self.records(slots), right * exported_unit::<W>());
            // A fleet may raise its loads.
            if new.ask() != old.ask() || new.raise() > old.raise() || of_carrier.is(Flag::Fleet) {
                tight.clear();
            }
            let is_small = self.sides[Side::Right].adjacency.degree(carrier) < TIGHT_DEGREE_MIN;
            if price != of_carrier.ask() || (of_carrier.raise() > 0 && (is_small || tight.insert(carrier))) {
                self.set_price(Side::Right, carrier, price);
            }
        }
    }
}

impl<W: Weight> Market<W> {
    /// The published pairs with their prices, for another grid.
    pub fn exported(&self) -> impl Iterator<Item = Update> {
        self.pair_updates().map(|update| match self.find([update.src, update.dst]) {
            Some(slots) if update.op == Op::Pair => {
                priced(update, self.records(slots).map(|record| self.true_price(record).div_ceil(exported_unit::<W>())))
            }
            _ => update,
        })
    }

    /// A vertex's price in the scale of the weights themselves.
    pub fn true_price(&self, record: Record) -> u64 {
        self.method.scale.convert(record.ask(), Scale::default())
    }

    /// What a load's pair is worth to it beyond its price: the part of its bid that no rival had forced.
    #[inline]
    pub fn margin(&self, load: Slot) -> u64 {
        Money(self.mates[load].owner_rest).parts()
    }

    /// The load must have no claim, whose owner is kept in the same bytes.
    #[inline]
    pub fn set_margin(&mut self, load: Slot, margin: u64) {
        self.mates.edit(load).owner_rest = Money::at_least(margin).0;
    }

    /// Queues a call for the end of an edge that would gain by using it. The edge is no pair, and perhaps it `is_new`.
    #[inline]
    pub fn attend(&mut self, slots: [Slot; 2], weight: u32, is_new: bool) {
        let records @ [load, carrier] = self.records(slots);
        if load.is(Flag::Booked) || carrier.is(Flag::Booked) {
            return;
        }
        let (step, gain) = (
            self.method.scale.step(weight),
            self.method.scale.value(weight).saturating_sub(load.ask() + carrier.ask()),
        );
        let is_open = !carrier.is(Flag::Full);
        let side = match load.is(Flag::Full) {
            false if is_open => Side::Left,
            _ if gain <= step / 2 => return,
            false => Side::Left,
            true if self.margin(slots[Side::Left]) == BUSY => return,
            true if gain > self.margin(slots[Side::Left]) + step => {
                if is_open {
                    Side::Right
                } else {
                    Side::Left
                }
            }
            true if gain > FALL_STEPS * step && self.is_narrow(slots) => Side::Left,
            true => return,
        };
        let is_tired = self.method.is_rationed && !load.is(Flag::Full) && load.age() >= TIRED_AGE;
        let vertices = &mut self.sides[side];
        if is_new && !is_tired {
            vertices.uncounted(slots[side]).set_age(u8::from(load.is(Flag::Full) && side == Side::Left));
        }
        // A searching load does not wait to hear of a new carrier, as its cells can guess.
        match records[side.other()].is(Flag::Sure) || !(load.is(Flag::Full) || is_tired) {
            true => vertices.queues.wanted.set(slots[side]),
            false => vertices.queues.wanted_next.set(slots[side]),
        }
    }

    /// Whether the ends of an edge seem to have so few others that a fall of a price can be passed on to all of them.
    ///
    /// Sparse graphs need that, to find long paths. Among many neighbours it would set off an avalanche of calls.
    pub fn is_narrow(&self, slots: [Slot; 2]) -> bool {
        let others = |side: Side| self.sides[side].adjacency.degree(slots[side]) - 1;
        let in_line = |side: Side| others(side) * self.layout.line_len(side);
        others(Side::Left) + others(Side::Right) <= 2 || in_line(Side::Left) + in_line(Side::Right) <= NARROW_DEGREES
    }
}
