//! When to plant a forest, when to harvest it and when to rest.
//!
//! A forest costs about as much as reading the graph twice, so it must be earned. Each update adds at most one
//! augmenting path, and most add none. So we count updates as *debt*, and learn from each harvest how much debt the
//! next forest can wait for. Under any load the work then follows the updates and not the graph.

use serde::{Deserialize, Serialize};

use super::forest::Planting;
use super::{PAIRS_PER_TOLERATED, Standing};
use crate::gather::Harvest;
use crate::layout::Layout;
use crate::records::Sampled;
use crate::tally::Tally;
use crate::word::Word;

/// At rest we stop searching at one in this many.
const PAIRS_PER_NEGLIGIBLE: u64 = 500;
/// The better of two harvests finds at least about one in this many of the pairs that are missing.
const MISSING_PER_GAIN: u64 = 25;
/// The work that each job may spend on forests whether they are needed or not. It keeps small graphs near perfect.
const FREE_WORK_PER_JOB: u64 = 1 << 16;
/// The most work that a pair is worth, once the matching is good.
const WORK_PER_PAIR_MAX: u64 = 1 << 19;
/// The most work on forests that an update pays for, unless much is missing.
const WORK_PER_DEBT_MAX: u64 = 320;
/// Much is missing if both the bound and the last gain point to one pair in this many. A hub can mislead the bound.
const PAIRS_PER_URGENT: u64 = 20;
/// After this many jobs with no updates, the load is taken to have stopped.
const QUIET_JOBS: u64 = 8;
/// After this many forests in a row that gain next to nothing, we rest.
const LEAN_FORESTS_MAX: u64 = 4;
/// Enough for paths through 64 pairs, the longest that a solver flips.
const GROWING_JOBS_MAX: u64 = 32;

/// How far a forest has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Growth {
    jobs: u64,
    reached: u64,
    hits: u64,
    work: u64,
}

/// What the next job does about the forest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Phase {
    #[default]
    Resting,
    Growing(Growth),
    Harvesting(Harvest),
}

/// What became of one forest.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Yield {
    /// In units of about one link looked at.
    work: u64,
    /// The pairs that it gained.
    gain: u64,
    /// Whether it was rationed or cut short, and so may have missed much.
    is_early: bool,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Pace {
    phase: Phase,
    /// How the present or last forest grew. The sides take turns as its source.
    planting: Planting,
    last: Yield,
    /// What the forest before that one gained, from the other side.
    gain_before: u64,
    /// Inserts and broken pairs since that forest was planted.
    debt: u64,
    /// The debt at which the next forest is due.
    debt_due: u64,
    /// The jobs since it was harvested.
    rested: u64,
    /// How many jobs in a row have had no updates that matter.
    quiet: u64,
    /// How many forests in a row have gained next to nothing.
    lean: u64,
    /// Whether a storm has struck since the last forest was planted.
    is_shaken: bool,
}

impl Pace {
    pub fn is_resting(&self) -> bool {
        self.phase == Phase::Resting
    }

    pub fn is_growing(&self) -> bool {
        matches!(self.phase, Phase::Growing(_))
    }

    /// The forest that the job is to plant, if any.
    pub fn planting(&self) -> Option<Planting> {
        (self.phase == Phase::Growing(Growth::default())).then_some(self.planting)
    }

    pub fn harvest(&self) -> Option<Harvest> {
        if let Phase::Harvesting(harvest) = self.phase { Some(harvest) } else { None }
    }

    /// Moves on at the end of a job, and says whether there is work for another.
    pub fn advance(&mut self, &Standing { layout, grid, gap, line_bytes, is_loading, .. }: &Standing) -> bool {
        if gap == 0 {
            *self = Self { planting: self.planting, ..Self::default() };
            return false;
        }
        let changes = grid.inserted + grid.broken;
        self.debt += changes;
        self.is_shaken |= grid.broken > grid.pairs / PAIRS_PER_TOLERATED;
        self.quiet = if changes == 0 { self.quiet + 1 } else { 0 };
        self.phase = match self.phase {
            Phase::Resting => Phase::Resting,
            Phase::Growing(before) => self.after_growing(before, layout, grid, gap, line_bytes),
            Phase::Harvesting(harvest) => {
                self.last.gain += grid.flipped;
                harvest.next_slice().map_or_else(|| self.conclude(grid, gap), Phase::Harvesting)
            }
        };
        !self.is_resting() || self.consider_planting(grid, gap, is_loading)
    }

    /// Plants a forest if one is due, and says whether one is wanted, now or later.
    ///
    /// Without updates, only a gain or an early harvest leads to another forest, and only a gain to an early harvest.
    /// So the search comes to rest.
    fn consider_planting(&mut self, grid: &Tally, gap: u64, is_loading: bool) -> bool {
        let (size, Yield { work, gain, is_early }) = (grid.pairs, self.last);
        self.rested += 1;
        let is_stale = self.debt.min(gap) > size / PAIRS_PER_NEGLIGIBLE;
        let is_fruitful = self.lean < LEAN_FORESTS_MAX && gain > work / WORK_PER_PAIR_MAX;
        if !(is_stale || is_fruitful || is_early) {
            return false;
        }
        let is_free = self.rested * FREE_WORK_PER_JOB >= work;
        let is_urgent = gap.min(5 * gain) > size / PAIRS_PER_URGENT && !is_loading;
        let is_earned = self.debt * WORK_PER_DEBT_MAX >= work || is_urgent;
        let is_due = ((self.debt >= self.debt_due && is_earned) || self.is_shaken) && gap > size / PAIRS_PER_TOLERATED;
        // A graph that is being loaded soon outgrows what a forest finds, and the load needs the time.
        let is_premature = is_loading && self.debt < grid.edges / 3;
        if is_free || (is_due && !is_premature) || self.quiet >= QUIET_JOBS {
            self.phase = Phase::Growing(Growth::default());
            self.planting = Planting {
                source: self.planting.source.other(),
                is_hurried: gap > 2 * size / PAIRS_PER_TOLERATED,
                is_rationed: self.lean == 0 || self.quiet == 0,
                pairs: size,
            };
            (self.debt_due, self.debt, self.last, self.is_shaken) = (self.debt, 0, Yield::default(), false);
        }
        true
    }

    fn after_growing(&mut self, before: Growth, layout: &Layout, grid: &Tally, gap: u64, line_bytes: u64) -> Phase {
        let now = Growth { jobs: before.jobs + 1, reached: grid.reached, hits: grid.hits, work: grid.forest_work };
        let (more_reached, more_hits) = (now.reached - before.reached, now.hits - before.hits);
        // A forest that is held back by the cap on a step's work says nothing about how much is left to reach.
        let is_busy = now.work - before.work > 2 * line_bytes * layout.grid.cell_count() as u64;
        // Under load the frontier is never empty, since inserts keep adding to it.
        let is_trickling = now.jobs > 1 && !is_busy && more_reached < (grid.inserted / 4).min(grid.pairs / 200);
        let is_grown = grid.frontier == 0 || is_trickling || now.jobs >= GROWING_JOBS_MAX;
        // While much is missing, another forest gains more than this one's last few levels would.
        let is_slowing = now.hits > grid.pairs / 200 && (8 * more_hits < now.hits || 8 * more_reached < now.reached);
        let is_stalled = self.planting.is_rationed && now.jobs > 1 && more_reached == 0;
        let is_cut_short = is_stalled || (is_slowing && !is_busy && self.lean == 0);
        self.last.is_early = grid.frontier > 0 && (is_cut_short || self.planting.is_rationed);
        let vertices = grid.cover_by_lefts + grid.cover_by_rights;
        self.last.work = grid.forest_work + vertices;
        if !is_grown && !is_cut_short {
            return Phase::Growing(now);
        }
        if now.hits == 0 {
            return self.conclude(grid, gap);
        }
        // Trees fill at most half of each solver, and a third if that takes no further job. The rest is for their
        // unevenness, and for the edges between them.
        let forest_bytes = (2 * now.reached + now.hits) * Sampled::BYTES as u64;
        let [least, most] = [2, 3].map(|parts| (parts * forest_bytes).div_ceil(line_bytes));
        let solvers = most.min(least.next_multiple_of(layout.grid.cell_count() as u64));
        Phase::Harvesting(Harvest::over(layout, solvers as u32))
    }

    fn conclude(&mut self, grid: &Tally, gap: u64) -> Phase {
        self.lean = if self.last.gain > grid.pairs / (2 * PAIRS_PER_NEGLIGIBLE) { 0 } else { self.lean + 1 };
        let gain = self.last.gain.max(std::mem::replace(&mut self.gain_before, self.last.gain));
        let (missing, tolerated) = (gap.min(MISSING_PER_GAIN * gain), grid.pairs / PAIRS_PER_TOLERATED);
        let waited = self.debt_due.max(self.debt);
        let debt_due = match 2 * missing / (tolerated + 1) {
            0 => waited * 3,
            1 => waited * 3 / 2,
            2 | 3 => self.debt_due / 2,
            _ => 0,
        };
        // However harmless the updates have been, the next ones may not be.
        self.debt_due = debt_due.min(grid.edges / 16);
        self.rested = 0;
        Phase::Resting
    }
}
