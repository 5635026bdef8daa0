//! Everything that cells say to each other.

use crate::mail::Topic;
use crate::money::Money;
use crate::store::{Record, Usage};
use crate::tally::Tally;
use crate::word::packed;

/// A cell's own figures, to both its lines.
pub const TALLY: Topic<Tally> = Topic::new(0);
/// The sum of its row's, to its column.
pub const ROW_TALLY: Topic<Tally> = Topic::new(1);

/// To a vertex's home: this cell has a new copy, and needs its state.
pub const JOINS: Topic<u64> = Topic::new(2);
/// To a vertex's home: this cell has dropped its copy.
pub const LEAVES: Topic<u64> = Topic::new(3);
/// The answers to joins, in their order.
pub const fn states<W>() -> Topic<Record<W>> {
    Topic::new(4)
}
/// The rest of the answer, for each fleet among them.
pub const USAGES: Topic<Usage> = Topic::new(5);

/// To a vertex's home: what its edges in this cell are worth.
pub const QUOTES: Topic<Quote> = Topic::new(6);
/// The answers to quotes, in their order.
pub const PRICES: Topic<Prices> = Topic::new(7);

/// To a line: the search starts from this vertex.
pub const ROOTS: Topic<u64> = Topic::new(8);
/// To a line: the search has come to this vertex over an edge that is no pair.
pub const NEIGHBOURS: Topic<Invitation> = Topic::new(9);
/// To a line: it has come over a pair.
pub const PARTNERS: Topic<Invitation> = Topic::new(10);

/// The sample, to a collector and on to the solvers.
pub const fn edges<W>() -> Topic<Edge<W>> {
    Topic::new(11)
}
/// Pairs that a claim may undo, which no cap may drop.
pub const fn contested<W>() -> Topic<Edge<W>> {
    Topic::new(12)
}
/// From the home to the collector: a load that a cell was unsure of is free.
pub const FREE_LOADS: Topic<u64> = Topic::new(13);
/// From the home to the collector and on: a carrier that a cell was unsure of has room.
pub const OPEN_CARRIERS: Topic<OpenCarrier> = Topic::new(14);
/// Claims that may be granted, to the collector and on.
pub const CLAIMS: Topic<Claim> = Topic::new(15);
/// To the load's home.
pub const REFUSALS: Topic<Refusal> = Topic::new(16);

/// To both ends' lines: an unclaimed pair has ended, or begun.
pub const fn pairs<W>(has_begun: bool) -> Topic<Pair<W>> {
    Topic::new(17 + has_begun as u8)
}
/// The same for a claimed pair. To claim or to release a pair is to end one kind and begin the other.
pub const fn claimed_pairs(has_begun: bool) -> Topic<ClaimedPair> {
    Topic::new(19 + has_begun as u8)
}
/// To a load's home, in an audit: its greatest gain in this cell.
pub const GAINS: Topic<Gain> = Topic::new(21);

packed! {
    /// One cell's part in a vertex's next price.
    Quote {
        id: u64,
        /// The price at which the vertex's edges in this cell would carry one unit, which may be below zero.
        price: f32,
        /// By how much a price must rise to halve that.
        halving: Money,
        /// Of a load, the least dual value that covers those edges.
        needed: Money,
        /// The cost of its dearest pair in this cell, or zero.
        pair_cost: u8,
    }
}

packed! {
    Prices { price: Money, dual: Money, pair_cost: u8 }
}

packed! {
    Invitation { id: u64, group: u8 }
}

packed! {
    Gain { load: u64, amount: u32 }
}

packed! {
    /// An edge of the sample.
    Edge<W> {
        left: u64,
        right: u64,
        weight: W,
        /// How many more pairs the carrier may have, or [`UNKNOWN_SPARE`].
        spare: i16,
        /// How far the edge is from tight, in the steps of `gauge`.
        cost: u8,
        /// Its place among its load's edges, the most promising first.
        rank: u8,
        /// The carrier's solver (5), and three flags.
        bits: u8,
    }
}

pub const UNKNOWN_SPARE: i16 = i16::MIN;

/// A number of spare places as an edge carries it. The rest are used, or cleared, in later passes.
pub fn short_spare(usage: Usage) -> i16 {
    usage.spare().clamp((-i16::MAX).into(), i16::MAX.into()) as i16
}

impl<W: Copy> Edge<W> {
    /// The edge is a pair.
    pub const PAIRED: u8 = 1 << 5;
    /// Its load is surely free.
    pub const FREE: u8 = 1 << 6;
    /// It is a pair that its carrier's solver needs.
    pub const PINNED: u8 = 1 << 7;

    #[inline]
    pub fn is(&self, flag: u8) -> bool {
        self.bits & flag != 0
    }

    #[inline]
    pub fn solver(&self) -> u8 {
        self.bits % Self::PAIRED
    }
}

packed! {
    OpenCarrier { id: u64, spare: i16, solver: u8 }
}

packed! {
    /// A claim that was not bound to fail when the judging began.
    Claim {
        pair: ClaimedPair,
        /// Its places among the job's claims in its row, and in its column.
        ranks: [u16; 2],
        /// The carrier's spare places, and how many more claims it can take.
        spare: i16,
        room: u16,
    }
}

packed! {
    Refusal { left: u64, right: u64, reason: u8 }
}

packed! {
    Pair<W> { left: u64, right: u64, weight: W, cost: u8 }
}

packed! {
    ClaimedPair { left: u64, right: u64, weight: u32, owner: u64 }
}
