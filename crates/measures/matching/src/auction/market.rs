//! The store as the auction uses it: what a record means, which queues there are, and what updates put in them.

use roundhouse_model::{Op, Update};
use serde::{Deserialize, Serialize};

use super::bound::Duals;
use super::rules::{FALL_STEPS, UNIT};
use super::scale::Scale;
use crate::layout::Side;
use crate::money::Money;
use crate::store::{Flag, Link, Mate, Method, Record, Slot, Store, Usage, queues};
use crate::weight::Weight;

/// One cell's edges, pairs and prices.
pub type Market<W> = Store<W, Auction>;

/// The margin of a load whose bid is under way, or whose row has not heard how that ended. Nothing tempts it meanwhile.
pub const BUSY: u64 = 1 << 41;
pub const AGE_MAX: u8 = 7;
/// The age with which a sweep calls a carrier.
pub const SWEPT: u8 = AGE_MAX;
/// The age from which even a patient carrier invites loads that have pairs.
pub const PATIENT_AGE: u8 = SWEPT - 1;
/// While searches are rationed, a free load rests from this age on.
pub const TIRED_AGE: u8 = 5;
const AGE_SHIFT: u32 = 7;
/// See [`Market::is_narrow`].
const NARROW_DEGREES: usize = 20;

queues! {
    AuctionQueues {
        /// Loads whose pair here may differ from the published one, and fleets that may have too many pairs.
        changed,
        /// Loads whose claims have ended without their lines having been told.
        released,
        /// Loads whose mates are to become their pairs, with no bid.
        unannounced,
        /// Vertices that should be called.
        wanted,
        /// Those that should be called one exchange later, when the new copy at the other end of an edge has its state.
        wanted_next,
        /// Vertices of which this cell holds a place that it must give back.
        vacated,
        /// Loads whose place this cell holds, in order to bid.
        bidding,
        /// Loads that have a pair and may bid here for a better one.
        moving,
        /// Until a job's claims are judged: the ends of fleets' pairs that are being claimed, whose place the cell keeps, and the
        /// ordinary carriers whose new loads are spared.
        pinned,
        /// Free vertices whose searches wait for their turn. See `ration`.
        resting,
        /// Vertices that have a raise.
        raised,
    }
}

/// Sums over one side's records.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Account {
    pub duals: Duals,
    /// The places that the lines have given out, of the vertices whose home this is.
    pub issued: i64,
    /// The loads with [`Flag::Reserved`].
    pub reserved: i64,
    /// The vacated places of fleets, beyond the first of each.
    pub more_vacated: i64,
}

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
}

impl<W: Weight> Record<W> {
    /// The vertex's price, in 40 bits. All sure copies have the same. A load's is the most that it could get elsewhere.
    #[inline]
    pub fn ask(self) -> u64 {
        u64::from(self.price().0) | (u64::from(self.dual().0) << 16) | (u64::from(self.pair_cost) << 32)
    }

    #[inline]
    pub fn set_ask(&mut self, ask: u64) {
        (self.price, self.dual, self.pair_cost) = (Money(ask as u16), Money((ask >> 16) as u16), (ask >> 32) as u8);
    }

    /// What this cell adds to the price, so that its own edges are covered.
    #[inline]
    pub fn raise(self) -> u64 {
        self.local_dual().parts()
    }

    /// Of a load, how many evictions and lost bids have led to its search. Of a carrier, one more than its calls in vain.
    ///
    /// It is 0 for a vertex that an update has left free, until that has had its first chance.
    #[inline]
    pub fn age(self) -> u8 {
        (self.bits >> AGE_SHIFT) as u8 & AGE_MAX
    }

    #[inline]
    pub fn set_age(&mut self, age: u8) {
        self.bits ^= u16::from(self.age() ^ age.min(AGE_MAX)) << AGE_SHIFT;
    }

    /// Whether this cell may trade with the vertex: it knows its state, and claims have not filled it.
    #[inline]
    pub fn is_tradable(self) -> bool {
        self.is(Flag::Sure) && !self.is(Flag::Booked)
    }
}

impl Usage {
    /// See [`Account::more_vacated`]. It is each cell's own.
    pub fn more_vacated(self) -> u32 {
        (self.weight >> 32) as u32
    }

    pub fn with_more_vacated(self, count: u32) -> Self {
        Self { weight: u64::from(count) << 32, ..self }
    }
}

impl Method for Auction {
    type Queues = AuctionQueues;
    type Account = Account;
    const HAS_GROUPS: bool = false;

    #[inline]
    fn count<W: Weight>(account: &mut Account, record: Record<W>, usage: Usage, sign: i64) {
        account.duals.count(record, sign * i64::from(usage.room()));
        let room = if record.is(Flag::Home) { i64::from(usage.room()) } else { (!record.is(Flag::Sure)).into() };
        account.duals.room += i128::from(sign * (room - 1));
        account.issued += sign * i64::from(if record.is(Flag::Home) { usage.pairs } else { 0 });
        account.reserved += sign * i64::from(record.is(Flag::Reserved));
        account.more_vacated += sign * i64::from(usage.more_vacated());
    }

    #[inline]
    fn inserted<W: Weight>(market: &mut Market<W>, slots: [Slot; 2], _: [bool; 2], old: Option<Link<W>>, weight: u32) {
        let is_vacated = |side: Side| market.sides[side].queues.vacated.has(slots[side]);
        if let Some(pair) = old.filter(|link| link.is_paired()) {
            market.reweigh(slots[Side::Left], pair.weight(), weight);
            if u64::from(pair.weight().abs_diff(weight)) * UNIT > market.method.scale.step(weight) {
                market.sides[Side::Left].queues.wanted.set(slots[Side::Left]);
            }
        } else if Side::BOTH.into_iter().all(is_vacated) && market.can_resume(slots) {
            market.pair_vacated(slots, weight);
            market.sides[Side::Left].queues.wanted.set(slots[Side::Left]);
        } else {
            market.attend(slots, weight, true);
        }
        market.cover_edge(slots, weight);
        market.method.heaviest = market.method.heaviest.max(weight);
    }

    fn pair_deleted<W: Weight>(market: &mut Market<W>, slots: [Slot; 2], weight: u32) {
        market.end_claim(slots[Side::Left], weight);
        market.dissolve(slots, weight, 0);
    }

    fn holds_claim<W: Weight>(market: &Market<W>, load: Slot) -> bool {
        market.has_claim(load)
            || (market.sides[Side::Left].queues.unannounced.has(load) && market.owner(load).is_some())
    }

    fn released<W: Weight>(market: &mut Market<W>, load: Slot) {
        match market.partner(Side::Left, load) {
            Some(link) => market.end_claim(load, link.weight()),
            None if market.sides[Side::Left].queues.unannounced.has(load) => market.unbook_load(load),
            None => {}
        }
    }

    fn capacity_set<W: Weight>(market: &mut Market<W>, carrier: Slot, old: Usage) {
        let carriers = &mut market.sides[Side::Right];
        let (new, ask) = (carriers.usage(carrier), carriers.record(carrier).ask());
        market.method.has_cut_capacity |= { new.capacity } < { old.capacity };
        carriers.queues.changed.set(carrier);
        carriers.queues.wanted.set(carrier);
        carriers.uncounted(carrier).set_age(0);
        // The bound counts the price for every place. A million new places at the old price would make it useless.
        carriers.edit(carrier, |record| record.set_ask(if new.room() > 2 * old.room() { 0 } else { ask }));
        market.cover_edges(Side::Right, carrier);
    }

    fn imported<W: Weight>(market: &mut Market<W>, slots: [Slot; 2], _: [bool; 2], update: &Update) {
        let [load, carrier] = slots;
        market.mates[load] = Mate::at(carrier);
        market.sides[Side::Left].queues.unannounced.set(load);
        if update.op == Op::ClaimedPair {
            market.set_owner(load, update.owner);
        } else {
            // See `Market::exported`.
            let [left, right] = [update.owner >> 32, update.owner].map(|half| u64::from(half as u32));
            market.set_price(Side::Left, load, left * Market::<W>::EXPORTED_UNIT);
            market.set_price(Side::Right, carrier, right * Market::<W>::EXPORTED_UNIT);
        }
    }
}

impl<W: Weight> Market<W> {
    /// Prices go to another grid in 32 bits each.
    const EXPORTED_UNIT: u64 = if W::IS_STORED { UNIT } else { 1 };

    /// The published pairs, for another grid. An unclaimed one has no owner, so its ends' prices travel in that place.
    pub fn exported(&self) -> impl Iterator<Item = Update> {
        self.pair_updates().map(|update| match self.find([update.src, update.dst]) {
            Some(slots) if update.op == Op::Pair => {
                let [left, right] = self
                    .records(slots)
                    .map(|record| self.true_price(record).div_ceil(Self::EXPORTED_UNIT).min(u32::MAX.into()));
                Update { owner: (left << 32) | right, ..update }
            }
            _ => update,
        })
    }

    /// A vertex's price in the scale of the weights themselves.
    pub fn true_price(&self, record: Record<W>) -> u64 {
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
