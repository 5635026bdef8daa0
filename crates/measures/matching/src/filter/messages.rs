//! What the filter's cells say to each other. Its records follow the auction's in the same messages.

use crate::mail::Topic;
use crate::store::{Pair, Sum};
use crate::summary::digest_term;
use crate::word::packed;

/// To both lines: how the sender's hidden pairs differ from those that readers have.
pub const DIFFERENCES: Topic<Difference> = Topic::new(20);
/// To the column: this carrier may have fewer places than readers have pairs of it.
pub const SHRUNK: Topic<u64> = Topic::new(21);
/// A cell's to its row, and the row's to the column.
pub const SUMS: Topic<Sums> = Topic::new(22);
/// From a row to the column, in order of loads.
pub const DEPARTURES: Topic<Departure> = Topic::new(23);
/// From a column to the row.
pub const HANDOVERS: Topic<Handover> = Topic::new(24);
/// The same for the auction's early changes, which are [`MADE`], [`UNDONE`], or [`GONE`] if readers never had that pair.
pub const EARLY: Topic<Difference> = Topic::new(25);

/// To the row: this load may be in an early change.
pub const BIDDERS: Topic<u64> = Topic::new(26);

/// 0 for a difference that is awake. Otherwise the low byte is for how many jobs it stays as it is, with this one, and the rest
/// is a hash that names its chain.
pub type Sleep = u32;

/// What is left of a sleep after a job.
pub fn shortened(sleep: Sleep) -> Sleep {
    if sleep as u8 > 1 { sleep - 1 } else { 0 }
}

packed! {
    Sums {
        /// What the differences that are awake would add to the readers' pairs.
        awake: Sum,
        /// How many pairs the auction has undone, and how many differences sleep.
        undone: u64,
        sleeping: u64,
    }
}

impl Sums {
    pub fn plus(self, other: Self) -> Self {
        let (undone, sleeping) = (self.undone + other.undone, self.sleeping + other.sleeping);
        Self { awake: { self.awake }.plus(other.awake), undone, sleeping }
    }
}

packed! {
    Difference {
        pair: Pair,
        kind: u8,
        sleep: Sleep,
        /// Whether the last job withheld it.
        is_old: u8,
    }
}

/// The kinds of [`Difference`], in the order in which a view takes them. Readers have a pair whose edge has gone, or has
/// another weight; this is that other weight; only readers have a pair; and only the auction has it.
pub const GONE: u8 = 0;
pub const REWEIGHED: u8 = 1;
pub const UNDONE: u8 = 2;
pub const MADE: u8 = 3;

impl Difference {
    pub fn new(pair: Pair, kind: u8) -> Self {
        Self { pair, kind, ..Self::default() }
    }

    pub fn ends(&self) -> [u64; 2] {
        [self.pair.left, self.pair.right]
    }

    pub fn has_begun(self) -> bool {
        matches!(self.kind, REWEIGHED | MADE)
    }

    pub fn add_to(self, sum: &mut Sum) {
        sum.note(self.pair.weight, digest_term(self.pair.left, self.pair.right), self.has_begun());
    }
}

packed! {
    /// A pair that the auction has undone, and the carrier that its load has there, unless that weight is 0.
    Departure { pair: Pair, to: u64, to_weight: u32, sleeps: [Sleep; 2], is_old: u8 }
}

packed! {
    /// The place that the load `leaver` gives up goes to the load `comer`. If the weight is 0, that place is no more.
    Handover { leaver: u64, comer: u64, right: u64, weight: u32, sleeps: [Sleep; 2] }
}

packed! {
    /// A withheld difference, and its sleep in the next job.
    Nap { ends: [u64; 2], sleep: Sleep }
}

/// That of a difference, in an ordered list.
pub fn sleep_in(naps: &[Nap], ends: [u64; 2]) -> Option<Sleep> {
    naps.binary_search_by_key(&ends, |it| it.ends).ok().map(|at| naps[at].sleep)
}
