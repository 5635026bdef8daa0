//! All that cells say to each other.

use bytemuck::{Pod, Zeroable};
use roundhouse_model::CellId;

use super::course::{News, Totals};
use super::post::Topic;
use crate::messages::{Claim, Refusal, Voucher};
use crate::money::Money;
use crate::word::packed;

/// To a vertex's home: this cell has a new copy.
pub const JOINS: Topic<Priced> = Topic::new(0);
/// To a home: so many of this cell's copies have yet to join it.
pub const JOINERS: Topic<u32> = Topic::new(30);
/// To a vertex's home: this cell has dropped its copy.
pub const LEAVES: Topic<u64> = Topic::new(1);
/// To a load's home: its resting pair has ended, so the home owns it.
pub const FREED: Topic<u64> = Topic::new(2);
/// To a carrier's home: places that it has back.
pub const RETURNS: Topic<Places> = Topic::new(3);
/// To the homes of both ends: this cell has been given their pair by another grid.
pub const ADOPTED: Topic<u64> = Topic::new(4);
/// To the homes of both ends: a claim has ended, or has come from another grid.
pub const BOOKINGS: Topic<Booked> = Topic::new(5);
/// To the homes of both ends, for their views.
pub const CHANGES: Topic<PairChange> = Topic::new(6);
/// To a load's block: forget its edges from this cell, as some have changed.
pub const REFRESHES: Topic<Refresh> = Topic::new(7);
/// To a block: an edge between two of its vertices.
pub const EDGES: Topic<Edge> = Topic::new(8);
/// To a vertex's block: what its best edge here that leaves the block would leave it.
pub const OUTLOOKS: Topic<Priced> = Topic::new(9);
/// To a vertex's owner.
pub const WISHES: Topic<Wish> = Topic::new(10);
/// To all, about the batch's claims.
pub const REQUESTS: Topic<Request> = Topic::new(11);
pub const VOUCHERS: Topic<Voucher> = Topic::new(12);
/// To all: a load that is claimed again has a claim.
pub const TAKEN: Topic<u64> = Topic::new(13);
/// To all, about carriers that may have to give up pairs.
pub const HOLDINGS: Topic<Holding> = Topic::new(14);
pub const LIMITS: Topic<Limit> = Topic::new(15);
/// To the load's home.
pub const REFUSALS: Topic<Refusal> = Topic::new(16);
/// To a load's home: what its best edge here to a spare place would leave it.
pub const OFFERS: Topic<Priced> = Topic::new(26);
/// To whoever has a carrier's spare places.
pub const BIDS: Topic<Bid> = Topic::new(27);
/// To a load's home: it has a bid out.
pub const BIDDERS: Topic<u64> = Topic::new(28);
/// From a load's home to the one cell that may bid for it in the next cycle.
pub const PERMITS: Topic<u64> = Topic::new(29);
/// To all, at the end of the cells' phase.
pub const NEWS: Topic<News> = Topic::new(17);

/// From a home to a cell that has joined.
pub const ANSWERS: Topic<Posting> = Topic::new(18);
/// From a vertex's owner to its line.
pub const POSTINGS: Topic<Posting> = Topic::new(19);
/// From a vertex's home to its line: it has no place that is not claimed, or has one again.
pub const GATES: Topic<Gate> = Topic::new(20);
/// From a carrier's home to its column: count its pairs.
pub const RECALLS: Topic<u64> = Topic::new(21);
/// To a block: places of a carrier, and then the loads that come with them.
pub const CARRIERS: Topic<CarrierArrival> = Topic::new(22);
pub const LOADS: Topic<LoadArrival> = Topic::new(23);
/// From a block to the cell of a pair's edge.
pub const MATES: Topic<PairChange> = Topic::new(25);
/// To all, at the end of the owners' phase.
pub const TOTALS: Topic<Totals> = Topic::new(24);

/// Who has the *title* to a vertex, which is the right to move it and to post its price.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Owner {
    /// It rests at its home.
    Home,
    /// It rests with a pair, in the cell of that edge.
    Edge(CellId),
    /// It is in the block of that cell.
    Block(CellId),
}

/// An [`Owner`] in two bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(transparent)]
pub struct Address(u16);

impl Address {
    pub const HOME: Self = Self(0);

    pub fn edge(cell: CellId) -> Self {
        Self(cell.0 << 2 | 1)
    }

    pub fn block(cell: CellId) -> Self {
        Self(cell.0 << 2 | 2)
    }

    #[inline]
    pub fn owner(self) -> Owner {
        match self.0 & 3 {
            0 => Owner::Home,
            1 => Owner::Edge(CellId(self.0 >> 2)),
            _ => Owner::Block(CellId(self.0 >> 2)),
        }
    }

    #[inline]
    pub fn in_block(self) -> Option<CellId> {
        (self.0 & 2 != 0).then_some(CellId(self.0 >> 2))
    }
}

/// A price in [`UNIT`](crate::solver::UNIT)s, in five bytes. That holds any weight with any switch cost.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C, packed)]
pub struct Price(u32, u8);

impl Price {
    #[inline]
    pub fn new(price: i64) -> Self {
        let price = price.clamp(0, (1 << 40) - 1);
        Self(price as u32, (price >> 32) as u8)
    }

    #[inline]
    pub fn get(self) -> i64 {
        i64::from(self.0) | i64::from(self.1) << 32
    }
}

/// What a block wants the cells of a vertex's line to look for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(transparent)]
pub struct Order(u8);

impl Order {
    pub const NONE: Self = Self(0);
    pub const REACH_MAX: u8 = 2;

    /// They are to fetch neighbours `reach` pairs deep even if no edge beats its prices, and enough for so many `spare` places.
    pub fn new(reach: u8, spare: u32) -> Self {
        Self((reach.min(Self::REACH_MAX) + 1) | ((u32::BITS - spare.leading_zeros()) as u8) << 2)
    }

    pub fn reach(self) -> u8 {
        (self.0 & 3).saturating_sub(1)
    }

    /// Up to half as many as there are.
    pub fn spare(self) -> u64 {
        (1 << (self.0 >> 2)) / 2
    }
}

packed! {
    Priced { id: u64, price: Price }
}

packed! {
    Places { carrier: u64, count: u32, has_title: u8 }
}

packed! {
    Booked { left: u64, right: u64, owner: u64, has_begun: u8 }
}

packed! {
    /// A weight is 0 where it is no pair.
    PairChange { left: u64, right: u64, old: u32, new: u32 }
}

packed! {
    /// If the load's pair is in the sender and `has_changed`, it now has that `weight`, which is 0 if it has gone.
    Refresh { load: u64, weight: u32, has_changed: u8, tenure: u8 }
}

packed! {
    /// With the load's price.
    Bid { left: u64, right: u64, weight: u32, price: Price }
}

packed! {
    Edge { left: u64, right: u64, weight: u32 }
}

packed! {
    /// Asks that a vertex be moved to a `block`. Those with the greatest `urge` are granted first.
    ///
    /// One that `is_own` is a free load's wish to go itself, and lapses if that has got a pair. No block has asked for one that `is_seed`.
    Wish { id: u64, block: u16, reach: u8, urge: Money, is_own: u8, is_seed: u8 }
}

packed! {
    /// A claim on an edge that exists. If that is a pair which is not claimed, the `holder` has it. Otherwise that is the home.
    Request { claim: Claim, holder: Address }
}

packed! {
    /// The pairs of a carrier on the sender's edges that one `holder` has, claims aside. The home stands for the claims.
    Holding { carrier: u64, holder: Address, count: u32, lightest: u32 }
}

packed! {
    Limit { carrier: u64, capacity: u32 }
}

packed! {
    /// In an answer, `extra` says whether the vertex is closed. Otherwise it is the tenure of a load's pair.
    Posting { id: u64, price: Price, address: Address, order: Order, has_spare: u8, extra: u8 }
}

packed! {
    Gate { id: u64, is_closed: u8 }
}

packed! {
    CarrierArrival { id: u64, price: Price, places: u32, has_title: u8, has_spare: u8 }
}

packed! {
    /// Without a pair, its `weight` is 0.
    LoadArrival { id: u64, price: Price, carrier: u64, weight: u32, tenure: u8 }
}
