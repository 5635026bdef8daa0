//! How much one pass may carry. All of it is a share of the cell's working memory.

use super::messages::Difference;
use crate::auction::{PairChange, Quotas};
use crate::layout::{Layout, Side};
use crate::mail::Outbox;
use crate::weight::Weight;
use crate::word::Word;

/// What the working memory has for each undone pair that all cells judge. Its move, its handover and its link take 125.
const BYTES_PER_JUDGED: usize = 400;
/// What it has for each link of a cell in a wide pass, unless the lists of its lines take more. A judge may get twice its share.
const BYTES_PER_WIDELY_JUDGED: usize = 330;
/// A shorter list would cut too many chains.
const JUDGED_MIN: usize = 8;
/// The four sets of sleeping vertices have this part of the working memory each, at most.
const SET_SHARE: usize = 48;
/// Otherwise a set has so many bits for each pair of its line.
const BITS_PER_PAIR: usize = 16;
const SET_WORDS_MIN: usize = 64;

/// All but a usual pass take some of the auction's memory.
#[derive(Clone, Copy, PartialEq)]
pub enum Size {
    Usual,
    Large,
    /// The auction stands still, and leaves it the lines too.
    Still,
}

#[derive(Clone, Copy)]
pub struct Limits {
    /// The undone pairs of one cell that a pass judges.
    pub judged: usize,
    /// The differences that a cell tells its lines.
    pub told: usize,
    /// The sleepers that it names to them.
    pub named: usize,
    /// Its undone pairs in a wide pass, and its made ones.
    pub widely: usize,
    /// The changes that a cell tells one home of each line.
    pub at_home: [usize; 2],
    /// The words of one set of sleeping vertices, on each side.
    pub set_words: [usize; 2],
    /// The blocked made pairs that a line may tell of for each of its cells.
    blocked: usize,
    quotas: Quotas,
    lens: [usize; 2],
}

impl Limits {
    /// Those of a graph that has about so many `pairs`.
    pub fn new<W: Weight>(layout: &Layout, quotas: Quotas, pairs: u64) -> Self {
        let told = Side::BOTH.map(|side| quotas.share(side, 40)).into_iter().min().unwrap_or(0) / Difference::BYTES;
        let judged = (quotas.working_bytes / BYTES_PER_JUDGED / layout.grid.cell_count()).min(told / 2).max(JUDGED_MIN);
        let [columns, rows] = Side::BOTH.map(|side| layout.line_len(side));
        Self {
            judged,
            widely: quotas.working_bytes * 3 / 5 / (20 * columns + 25 * rows + 120).max(BYTES_PER_WIDELY_JUDGED),
            told: told.max(2 * judged),
            named: (told * 3 / 2).max(4 * judged),
            at_home: Side::BOTH.map(|side| (quotas.share(side, 40) / PairChange::<W>::BYTES).max(2)),
            set_words: Side::BOTH.map(|side| {
                let wanted = pairs as usize * BITS_PER_PAIR / 64 / layout.line_len(side.other());
                wanted.max(SET_WORDS_MIN).min(quotas.working_bytes / SET_SHARE / 8)
            }),
            blocked: judged / 2,
            quotas,
            lens: Side::BOTH.map(|side| layout.line_len(side)),
        }
    }

    /// Those of a pass of this `size`.
    pub fn of(self, size: Size) -> Self {
        let [judged, told] = [self.judged, self.told].map(|it| it * 7 / 4);
        match size {
            Size::Usual => self,
            Size::Large => Self { judged: judged.min(self.told / 2), ..self },
            Size::Still => Self { judged, told, ..self },
        }
    }

    /// The size of a pass beside an auction that `is_still` or not, which is expected to be full if it `is_loaded`.
    pub fn size(&self, is_still: bool, is_loaded: bool) -> Size {
        match is_still {
            true => Size::Still,
            // On a small grid, what the lines can carry leaves little to gain.
            false if is_loaded && self.told >= 5 * self.judged / 2 => Size::Large,
            false => Size::Usual,
        }
    }

    /// The differences that a cell may add to an `outbox`.
    pub fn told_beside(&self, outbox: &Outbox) -> usize {
        let bytes = Side::BOTH.map(|side| self.quotas.rest(side, outbox)).into_iter().min().unwrap_or(0);
        (bytes / Difference::BYTES).clamp((self.told / 4).max(2 * JUDGED_MIN), self.told)
    }

    /// The made pairs that a cell tells its lines. Each may be blocked, and only a `caution` of [`Self::CAUTION_MAX`] is sure to fit.
    pub fn made(&self, caution: u8) -> usize {
        if caution < Self::CAUTION_MAX { (self.told >> caution).max(self.judged) } else { self.blocked }
    }

    pub const CAUTION_MAX: u8 = 5;

    /// The moves of a row, or the handovers of a column.
    pub fn joints(&self, side: Side) -> usize {
        (self.judged + self.blocked) * self.lens[side]
    }

    pub fn line_len(&self, side: Side) -> usize {
        self.lens[side]
    }

    /// The moves or the handovers of all lines.
    pub fn all_joints(&self) -> usize {
        self.joints(Side::Left) * self.lens[1]
    }

    /// The links of all cells in a wide pass.
    pub fn all_widely(&self) -> usize {
        self.widely * self.lens[0] * self.lens[1]
    }

    /// The made pairs of a cell in a turn of singles. One cell may have to answer each of a line's with a pair.
    pub fn singles(&self) -> usize {
        (2 * self.told / self.lens[0].max(self.lens[1]).max(2)).max(1)
    }

    /// The hops that a cell sends.
    pub fn hops(&self) -> usize {
        self.widely + self.widely / 4
    }

    /// The undone pairs of all cells that a pass judges.
    pub fn all_judged(&self) -> usize {
        self.judged * self.lens[0] * self.lens[1]
    }
}
