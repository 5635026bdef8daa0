//! Everything that the auction's cells say to each other. Joins and leaves are those of `crate::messages`.

use super::totals::Totals;
use crate::mail::Topic;
use crate::messages::{ClaimedPair, Voucher};
use crate::money::Money;
use crate::store::Sum;
use crate::weight::Weight;
use crate::word::packed;

/// Declares topics whose records may have a weight.
macro_rules! topics {
    ($($(#[$doc:meta])* $number:literal $name:ident: $record:ident;)*) => {$(
        $(#[$doc])*
        pub const fn $name<W>() -> Topic<$record<W>> {
            Topic::new($number)
        }
    )*};
}

/// A cell's own figures to its row, and its row's of the exchange before to its column.
pub const TOTALS: Topic<Totals> = Topic::new(32);
/// To a line, for each of its cells: the bytes that it is about to store for the sender.
pub const GROWTH: Topic<u64> = Topic::new(33);
/// The sums of those, across to the other line.
pub const LINE_GROWTH: Topic<u64> = Topic::new(34);
/// To a line: the sender gives back a place of this vertex. It is also a call.
pub const VACATED: Topic<Call> = Topic::new(35);
/// To a line: let every cell make its offers for this vertex.
pub const CALLS: Topic<Call> = Topic::new(36);
/// To a line: the sender had no room for the offers of this call, and of those after it.
pub const UNANSWERED: Topic<u16> = Topic::new(37);
/// To both lines: a claim has ended.
pub const UNBOOKED: Topic<ClaimedPair> = Topic::new(38);
/// The evidence about claims, along the rows and then the columns.
pub const REQUESTS: Topic<Request> = Topic::new(39);
pub const OBSTACLES: Topic<Obstacle> = Topic::new(51);
pub const ROOMS: Topic<Room> = Topic::new(52);
pub const VOUCHERS: Topic<Voucher> = Topic::new(57);
/// To both lines: an announced pair is claimed.
pub const BOOKED: Topic<ClaimedPair> = Topic::new(40);
/// A fleet of a graph that is gathered whole.
pub const WHOLE_FLEETS: Topic<WholeFleet> = Topic::new(41);
/// To both lines, in the three exchanges of `swaps`.
pub const PROPOSALS: Topic<Proposal> = Topic::new(53);
pub const HOLDINGS: Topic<Holding> = Topic::new(54);
pub const SWAPS: Topic<Swap> = Topic::new(55);
/// To the row, and then to the column, in a `fill`.
pub const VACANCIES: Topic<Vacancy> = Topic::new(56);
/// To the column: the loads of the bids that name them, in their order.
pub const NAMED_BIDDERS: Topic<u64> = Topic::new(60);
/// To the row, from the sender's column.
pub const AMENDMENTS: Topic<Amendment> = Topic::new(61);

topics! {
    /// The answers to joins, in their order.
    42 answers: Answer;
    /// To a line, in the order of the calls.
    43 offers: Offer;
    /// To the column.
    44 bids: Bid;
    /// The edges of those bids, in their order.
    45 choices: Choice;
    /// To the column: the weakest pairs of the fleets that bidders have found full.
    46 seats: Seat;
    /// The same of the fleets that have too many.
    47 surplus: Surplus;
    /// To a line: the new price of a vertex whose pair the sender holds.
    48 notices: Notice;
    /// To both ends' homes, for their views.
    49 changes: PairChange;
    /// The same for the changes of an [`Amendment`].
    62 early_pairs: PairChange;
    /// An edge of a graph that is gathered whole.
    50 whole_edges: WholeEdge;
}

packed! {
    /// A price or a worth, in two bytes without weights and six with.
    Amount<W> { high: W, low: u16 }
}

impl<W: Weight> From<u64> for Amount<W> {
    #[inline]
    fn from(amount: u64) -> Self {
        Self { high: W::new((amount >> 16) as u32), low: amount as u16 }
    }
}

impl<W: Weight> Amount<W> {
    #[inline]
    pub fn get(self) -> u64 {
        u64::from(self.low) | if W::IS_STORED { u64::from(self.high.get()) << 16 } else { 0 }
    }
}

packed! {
    Answer<W> { price: Amount<W>, margin: Money, is_full: u8, is_booked: u8 }
}

packed! {
    Call { id: u64, age: u8 }
}

packed! {
    /// For a load, what its best edge in one cell would leave it. For a carrier, what a load would pay.
    Offer<W> {
        /// The number of the call.
        call: u16,
        worth: Amount<W>,
        lead: Money,
        weight: W,
        kind: u8,
    }
}

/// The kinds of [`Offer`]: an eviction, a spare place, the load's present pair, or a carrier that is new to the cell and may be free.
pub const TAKEN: u8 = 0;
pub const OPEN: u8 = 1;
pub const OWN: u8 = 2;
pub const GUESSED: u8 = 3;
/// An eviction that the load is too tired for.
pub const DEFERRED: u8 = 4;

packed! {
    /// A load that wants one of the column's carriers. Only its own cell needs to know which load it is.
    Bid<W> {
        /// The most that it could have without any of them.
        outside: Amount<W>,
        choices: u8,
        age: u8,
        kind: u8,
    }
}

/// The kinds of [`Bid`]: of a free load, of one that is among the [`NAMED_BIDDERS`], of a load that has a pair, and of one that may
/// leave its pair only for a spare place.
pub const FREE: u8 = 0;
pub const NAMED: u8 = 1;
pub const MOVING: u8 = 2;
pub const MODEST: u8 = 3;

packed! {
    /// An edge of a bid, with the carrier's state, as some cells of the column have no copy of that.
    Choice<W> {
        carrier: u64,
        weight: W,
        price: Amount<W>,
        /// Its spare places, and [`FLEET`].
        spare: u16,
    }
}

pub const FLEET: u16 = 1 << 15;

packed! {
    /// A pair of a fleet, and the most that its load would pay.
    Seat<W> {
        carrier: u64,
        limit: Amount<W>,
        /// The load's slot in the sending cell, or [`UNNAMED`].
        load: u32,
    }
}

/// Stands for all the further pairs of that cell, which would pay at least as much, and cannot be evicted in this exchange.
pub const UNNAMED: u32 = u32::MAX;

packed! {
    /// A seat of a fleet that has too many, or with an [`UNNAMED`] load the places that the sender has vacated.
    Surplus<W> {
        seat: Seat<W>,
        /// How many too many.
        excess: u32,
        /// How many of those an early result may take off for this.
        places: u32,
        /// The pair's load and its weight, which is zero if there is no pair on the place.
        left: u64,
        weight: u32,
    }
}

packed! {
    /// What a column adds to the pairs of a job's first cut, and how many too many it takes off.
    Amendment { pairs: Sum, excess: u64 }
}

packed! {
    Notice<W> { id: u64, price: Amount<W>, margin: Money, kind: u8 }
}

/// The kinds of [`Notice`]: the sender had the place already, takes it from its holder, or takes a spare one.
pub const KEPT: u8 = 0;
pub const MOVED: u8 = 1;
pub const ANNOUNCED: u8 = 2;

packed! {
    PairChange<W> { left: u64, right: u64, weight: W, has_begun: u8 }
}

packed! {
    /// A claim whose edge exists.
    Request {
        pair: ClaimedPair,
        /// Its place among the claims of its row, and of its column.
        ranks: [u16; 2],
        /// The carrier surely has so many spare places.
        spare: u16,
        is_pair: u8,
        is_fleet: u8,
    }
}

packed! {
    /// A pair of a load or an ordinary carrier that some claim names.
    Obstacle { left: u64, right: u64, weight: u32 }
}

packed! {
    /// A vertex has room for one more claim, plus the changes of all these records.
    Room { id: u64, change: i32, side: u8 }
}

packed! {
    WholeEdge<W> { left: u64, right: u64, weight: W, state: u8 }
}

packed! {
    WholeFleet { id: u64, capacity: u32 }
}

packed! {
    /// An edge, and by how much it seems to outweigh the pairs in its way.
    Proposal { left: u64, right: u64, weight: u32, gain: u32 }
}

packed! {
    /// An edge of a free load to a carrier with so many `spare` places.
    /// Its cell lists so many `choices` of the load, and may have left out other loads of a carrier that `has_rivals`.
    Vacancy { left: u64, right: u64, weight: u32, spare: u32, choices: u8, has_rivals: u8 }
}

packed! {
    /// An unclaimed pair of the line's vertex `id`.
    Holding { id: u64, other: u64, weight: u32 }
}

packed! {
    /// A new pair. If it `evicts`, it takes the carrier's place from the load `evicted`, and otherwise a spare one.
    Swap { left: u64, right: u64, weight: u32, evicted: u64, evicts: u8 }
}
