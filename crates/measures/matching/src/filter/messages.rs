//! What the filter's cells say to each other, in the auction's messages.

use crate::auction::PairChange;
use crate::mail::Topic;
use crate::store::Sum;
use crate::summary::digest_term;
use crate::word::packed;

/// To both lines: how the auction's pairs in the sender differ from the readers'.
pub const DIFFERENCES: Topic<Difference> = Topic::new(20);
/// A cell's to both lines. Then the row's to the column, and what only the column has found to the row.
pub const SUMS: Topic<Sums> = Topic::new(21);
/// From a row to the column.
pub const MOVES: Topic<Move> = Topic::new(22);
/// From a column to the row.
pub const HANDOVERS: Topic<Handover> = Topic::new(23);
/// To the column: this carrier had more claims than places, and one has ended.
pub const SHRUNK: Topic<u64> = Topic::new(24);
/// To a line: this vertex has lost a pair that was in the way of others.
pub const FREED: Topic<u64> = Topic::new(25);
/// Along the row and then the column: readers have this pair, and a claim names one of its ends.
pub const HELD: Topic<Pair> = Topic::new(26);
/// To the column: this bidder has just lost the pair that readers had.
pub const FREE_BIDDERS: Topic<u64> = Topic::new(27);
/// To both lines: of this bidder only the row can tell that. Then from the row to the column: readers may have a pair of it.
pub const DOUBTFUL_BIDDERS: Topic<u64> = Topic::new(28);
/// From a column to the row: such a bidder has won a spare place.
pub const DOUBTFUL_WINS: Topic<Pair> = Topic::new(29);

/// To a line, by its hash: this vertex has an undone pair that falls asleep unjudged, or one that sleeps and is named for a new lap.
pub const DOZING: Topic<u32> = Topic::new(17);
pub const SLEEPING: Topic<u32> = Topic::new(18);
/// To the column: what the pass leaves out at a crowded carrier.
pub const CROWDS: Topic<Crowd> = Topic::new(19);

/// In a wide pass, to each line: the ends of the undone pairs, and of the made ones.
pub const UNDONE_LOADS: Topic<UndoneLoad> = Topic::new(6);
pub const UNDONE_CARRIERS: Topic<u64> = Topic::new(6);
pub const MADE_ENDS: Topic<u64> = Topic::new(7);
/// A bit for each of the line's made pairs.
pub const OBJECTIONS: Topic<u8> = Topic::new(8);
pub const HOPS: Topic<Hop> = Topic::new(9);
pub const LINKS: Topic<Shipped> = Topic::new(10);
pub const RULINGS: Topic<Ruling> = Topic::new(11);
/// The hash of an end of an undone pair that it leaves asleep.
pub const WIDELY_SLEEPING: Topic<u32> = Topic::new(12);

/// In a turn of singles, after their [`MADE_ENDS`]: the undone pairs that are in their way, and then the loads of those that give way.
pub const LEAVERS: Topic<Pair> = Topic::new(6);
pub const OUSTED: Topic<u64> = Topic::new(8);

/// To a home: a pair's edge has gone or has another weight. It takes that at once.
pub const fn broken<W>() -> Topic<PairChange<W>> {
    Topic::new(30)
}

/// To a home: a change that needs no judging. It takes that if the pass is published.
pub const fn shortcuts<W>() -> Topic<PairChange<W>> {
    Topic::new(31)
}

packed! {
    /// There is none if the weight is 0.
    Pair { left: u64, right: u64, weight: u32 }
}

impl Pair {
    pub fn ends(self) -> [u64; 2] {
        [self.left, self.right]
    }

    pub fn exists(self) -> bool {
        self.weight > 0
    }

    pub fn add_to(self, sum: &mut Sum, has_begun: bool) {
        sum.note(self.weight, digest_term(self.left, self.right), has_begun);
    }
}

packed! {
    Difference { pair: Pair, flags: u8 }
}

/// Only readers have it. Without this flag it is *made*: only the auction has it.
pub const UNDONE: u8 = 1;
/// It stays as it is in this pass, and is sent only because it may be in the way.
pub const INERT: u8 = 2;
/// It was judged in the last pass, and all that touched its chain has been woken since.
pub const SEEN: u8 = 8;
/// Nothing sleeps at that end of a made pair.
pub const PROBED: [u8; 2] = [16, 32];
pub const CLAIMED: u8 = 64;
/// A made pair needs the place of one that is not being judged, or may need it.
pub const BLOCKED: u8 = 128;

impl Difference {
    pub fn is(self, flag: u8) -> bool {
        self.flags & flag != 0
    }
}

packed! {
    /// A load's undone pair and its made one, of which one may have a weight of 0.
    Move { left: u64, rights: [u64; 2], weights: [u32; 2], flags: [u8; 2] }
}

impl Move {
    pub fn of(undone: Difference, made: Difference) -> Self {
        let ([from, to], flags) = ([undone.pair, made.pair], [undone.flags, made.flags]);
        let left = if from.exists() { from.left } else { to.left };
        Self { left, rights: [from.right, to.right], weights: [from.weight, to.weight], flags }
    }

    /// The undone one is at 0.
    pub fn difference(self, at: usize) -> Difference {
        let pair = Pair { left: self.left, right: { self.rights }[at], weight: { self.weights }[at] };
        Difference { pair, flags: self.flags[at] }
    }
}

packed! {
    /// A made pair takes the place of this load's undone one, unless it is [`BLOCKED`].
    Handover { made: Difference, leaver: u64 }
}

packed! {
    UndoneLoad { left: u64, weight: u32 }
}

packed! {
    /// From one link to a later one of its chain, with the least label on the way.
    Hop { from: u32, to: u32, label: u32 }
}

packed! {
    /// A link of a wide pass, with the weights of its undone pair and its made one, and the latter's flags.
    Shipped { name: u32, next: u32, label: u32, weights: [u32; 2], flags: u8 }
}

packed! {
    Ruling { name: u32, flags: u8 }
}

packed! {
    /// How many more undone pairs than made ones are left out at a carrier in one cell.
    Crowd { right: u64, surplus: i32 }
}

packed! {
    Sums {
        /// What the job's broken pairs add to the readers' pairs, and what this pass would if nothing were withheld.
        broken: Sum,
        change: Sum,
        /// Changes that the result must have, and that are not in this pass.
        owed: u32,
        /// The claims among those.
        owed_claims: u32,
        /// Those that are in it: claims among the differences, and pairs that have lost their places.
        claimed: u32,
        evicted: u32,
        /// Loads whose differences have to wait for another pass.
        backlog: u32,
        /// Cells that have left an undone pair among those.
        blind: u32,
        /// Loads that stand and are not judged, and cells whose sweeps go on.
        unjudged: u32,
        sweeping: u32,
        /// Loads that may have an undone pair and are not named, those of them that the lap has not come to, and those that fall asleep unjudged.
        sleeping: u32,
        stale: u32,
        put_off: u32,
        /// Cells whose updates have been more than new edges.
        revised: u32,
        /// Lines that have had more to tell than they may, and cells that have broken pairs yet to tell. Any makes the pass void.
        overflows: u32,
        unready: u32,
    }
}

impl Sums {
    /// Counts a pair that the pass begins or ends.
    pub fn add(&mut self, pair: Pair, has_begun: bool) {
        let mut change = self.change;
        pair.add_to(&mut change, has_begun);
        self.change = change;
    }

    pub fn plus(self, other: Self) -> Self {
        macro_rules! added {
            ($($count:ident)*) => {
                Self {
                    broken: { self.broken }.plus(other.broken),
                    change: { self.change }.plus(other.change),
                    $($count: self.$count.saturating_add(other.$count),)*
                }
            };
        }
        added!(owed owed_claims claimed evicted backlog blind unjudged sweeping sleeping stale put_off revised overflows unready)
    }
}
