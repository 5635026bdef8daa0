//! Everything that cells say to each other, apart from their [tallies](crate::tally).
//!
//! A record that names one vertex travels along that vertex's line, unless it says otherwise.

use crate::layout::Position;
use crate::mail::Record;
use crate::store::{Colour, Price, Prices, State, Tag};
use crate::word::packed;

macro_rules! records {
    ($($(#[$doc:meta])* $kind:literal => $name:ident $fields:tt)*) => {$(
        packed! { $(#[$doc])* $name $fields }

        impl Record for $name {
            const KIND: u8 = $kind;
        }
    )*};
}

records! {
    /// News: a pair is no more. It is heard before any [`Paired`] of the same exchange.
    1 => Unpaired { vertex: u64, mate: u64 }
    /// News: a new pair.
    2 => Paired { vertex: u64, mate: u64 }
    /// A solver's [`Unpaired`], on its way across to the vertex's line.
    3 => ToUnpair { vertex: u64, mate: u64 }
    /// A solver's [`Paired`], on its way across to the vertex's line.
    4 => ToPair { vertex: u64, mate: u64 }

    /// To a home: the sender now has a record of this vertex, and needs its state.
    5 => Ask { vertex: u64 }
    /// From a home: the shared state for each [`Ask`], in their order.
    6 => Answer { state: State, prices: Prices }
    /// To a home: the sender has dropped its record.
    7 => Gone { vertex: u64 }
    /// To a home: the sender will ask about this many vertices, in this job or later, so keep room for them.
    8 => Owed { asks: u32 }

    /// An edge on its way to a solver. The `chooser` is the end whose line it travels along first.
    9 => Sampled { chooser: u64, chosen: u64, notes: u8, seat: Position, plenty: u16 }
    /// How many bytes the sender has just sent towards the repair's solvers.
    10 => Load { bytes: u32 }
    /// A chooser that was gathered while [`Ask`]ed about is not free after all.
    11 => VetoChooser { vertex: u64 }
    /// The same for the other side.
    12 => VetoChosen { vertex: u64 }
    /// Some vetoes did not fit, so nothing that was being asked about may be taken for free.
    13 => VetoAll { unused: u8 }

    /// To the cell that decides for a vertex: a tree of the search would like to have it.
    14 => Claim { vertex: u64, colour: Colour, decider: Position }
    /// A tree of the search has this vertex.
    15 => Reached { vertex: u64, colour: Colour }

    /// To the owner of the vertex's pair: a hole of this `price` would take the vertex.
    16 => Approach { vertex: u64, notes: u8, price: Price }
    /// A walk has come to this matched vertex.
    17 => Joined { vertex: u64, tag: u8 }
    /// To a home: the weights of the vertex's neighbours in the sender add up to the `f32` with these high bits.
    18 => Share { vertex: u64, sum_bits: u16 }
    /// From a home: the vertex's new price.
    19 => Priced { vertex: u64, price: Price }
    /// From the owner of the vertex's pair: its mate's price.
    20 => MatePriced { vertex: u64, price: Price }
    /// To a home: some of the sender's [`Share`]s did not fit, so its sums would be too small.
    21 => SharesLost { unused: u8 }

    /// What the sender says of the free vertex with this print: a part of its weight, or a bid for it.
    22 => Note { print: u32, score: u8 }
    /// To the line that the sender's bids are for: it expects to win about this many.
    23 => Expected { guests: u32 }
    /// How many hosts that line has.
    24 => Hosts { count: u8 }
    /// From a host to the cell that has this edge: it is to be a pair.
    25 => Granted { left: u64, right: u64 }
    /// To a host: a free chooser, which has edges to the next so many of the [`Visited`].
    26 => Visitor { vertex: u64, edges: u8 }
    /// A vertex of the host's own line.
    27 => Visited { vertex: u64 }
    /// A pair, on its way to the solver of a whole graph. The edges go as [`Visitor`]s and [`Visited`].
    28 => Couple { left: u64, right: u64 }
}

/// Why an edge is gathered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It is a pair, which the solver may undo.
    Pair,
    /// A tree of the search hangs on it.
    Branch,
    /// Both its ends are free, for all that the sender knows.
    Residual,
    /// It might help, and there was room.
    Spare,
}

/// What the sender of an edge knows about one of its ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    Free,
    /// Free unless its home sends a veto.
    Asked,
    /// Of no use to a solver that does not have its pair.
    Taken,
}

impl Sampled {
    /// The `seat` of an edge whose solver the relay will pick by hash.
    pub const UNSEATED: Position = Position::MAX;

    pub fn pack_notes(role: Role, [chooser, chosen]: [End; 2]) -> u8 {
        role as u8 | ((chooser as u8) << 2) | ((chosen as u8) << 4)
    }

    pub fn role(&self) -> Role {
        [Role::Pair, Role::Branch, Role::Residual, Role::Spare][usize::from(self.notes & 3)]
    }

    /// The chooser's and the chosen end's.
    pub fn ends(&self) -> [End; 2] {
        [2, 4].map(|shift| [End::Free, End::Asked, End::Taken][usize::from((self.notes >> shift) & 3)])
    }

    /// The [plenty](Price::plenty) of the chooser and of the chosen end.
    pub fn plenty(&self) -> [u8; 2] {
        self.plenty.to_le_bytes()
    }
}

impl Approach {
    /// Packs the tag of the hole's walk, and whether the hole is its root.
    pub fn pack_notes(tag: Tag, is_root: bool) -> u8 {
        (tag.bits() << 1) | u8::from(is_root)
    }

    pub fn tag(&self) -> Option<Tag> {
        Tag::from_bits(self.notes >> 1)
    }

    pub fn is_root(&self) -> bool {
        self.notes & 1 == 1
    }
}

impl Share {
    /// The bits of a sum that are dropped. The sign's is dropped too.
    const LOW_BITS: u32 = 15;

    pub fn new(vertex: u64, sum: f32) -> Self {
        Self { vertex, sum_bits: (sum.to_bits() >> Self::LOW_BITS) as u16 }
    }

    pub fn sum(&self) -> f32 {
        f32::from_bits(u32::from(self.sum_bits) << Self::LOW_BITS)
    }
}
