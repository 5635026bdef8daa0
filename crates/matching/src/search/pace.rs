//! When to plant a forest, and when to rest.
//!
//! A forest costs about as much as reading the graph twice. Under load the walks hold the quality, and a forest runs
//! only if the bound leaves room for doubt and it is *paid for*: by the updates since the last one, so that work follows
//! them and not the graph, or by what the last one gained. When the updates stop, forests finish the job.

use serde::{Deserialize, Serialize};

use super::forest::Planting;
use super::growth::Growth;
use super::{PAIRS_PER_TOLERATED, Standing};
use crate::gather::Harvest;

/// The work on forests that an insert or a broken pair pays for, in links looked at.
const WORK_PER_CHANGE: u64 = 160;
/// What every job pays for besides. It keeps the bounds of small graphs tight.
const WORK_PER_JOB: u64 = 1 << 16;
/// Under load a forest runs only if the bound leaves room for one more pair in this many.
const PAIRS_PER_DOUBTFUL: u64 = 30;
/// One pair in this many is not worth a forest.
const PAIRS_PER_NEGLIGIBLE: u64 = 1000;
/// After this many jobs with no updates, the load is taken to have stopped.
const QUIET_JOBS: u64 = 8;
/// We rest after so many forests in a row that gain next to nothing: one from each side with rations, then without.
const LEAN_FORESTS_MAX: u64 = 4;

/// What the next job does about the forest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Phase {
    #[default]
    Resting,
    Growing(Growth),
    Harvesting(Harvest),
}

/// What has happened since the last forest was planted.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Since {
    jobs: u64,
    /// Inserts and broken pairs.
    changes: u64,
    /// The pairs that the jobs put at stake, the rough ones apart.
    upset: u64,
    /// Whether any was a storm or part of a load.
    was_rough: bool,
    /// The work that the forest took, and the pairs that it gained.
    work: u64,
    gain: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Pace {
    phase: Phase,
    /// How the present or last forest grew. The sides take turns as its source.
    planting: Planting,
    since: Since,
    /// The pairs that were put at stake between that forest and the one before.
    upset_before: u64,
    /// How many jobs in a row have had no updates that matter.
    quiet: u64,
    /// How many forests in a row have gained next to nothing.
    lean: u64,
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
    pub fn advance(&mut self, standing: &Standing) -> bool {
        let grid = standing.grid;
        if standing.gap == 0 {
            *self = Self { planting: self.planting, ..Self::default() };
            return false;
        }
        let changes = grid.inserted + grid.broken;
        let is_rough = standing.is_loading || grid.broken > grid.pairs / PAIRS_PER_TOLERATED;
        self.quiet = if changes == 0 { self.quiet + 1 } else { 0 };
        self.since.jobs += 1;
        self.since.changes += changes;
        self.since.upset += if is_rough { 0 } else { standing.upset() };
        self.since.was_rough |= is_rough;
        self.phase = match self.phase {
            Phase::Resting => Phase::Resting,
            // A stream has begun, and the long paths that are left would only add to its churn.
            Phase::Growing(_) if standing.is_tolerated() && changes > grid.pairs / PAIRS_PER_NEGLIGIBLE => {
                Phase::Resting
            }
            Phase::Growing(before) => {
                let now = before.after(standing);
                self.since.work = now.work + grid.cover_by_lefts + grid.cover_by_rights;
                match now.is_ripe(before, self.planting, standing) {
                    true => now.harvest(standing).map_or_else(|| self.conclude(standing), Phase::Harvesting),
                    false => Phase::Growing(now),
                }
            }
            Phase::Harvesting(harvest) => {
                self.since.gain += grid.flipped;
                harvest.next_slice().map_or_else(|| self.conclude(standing), Phase::Harvesting)
            }
        };
        !self.is_resting() || self.consider_planting(standing)
    }

    fn conclude(&mut self, standing: &Standing) -> Phase {
        self.lean = if self.since.gain > standing.grid.pairs / PAIRS_PER_NEGLIGIBLE { 0 } else { self.lean + 1 };
        Phase::Resting
    }

    /// Plants a forest if one is due, and says whether one is wanted, now or later.
    ///
    /// Without updates only a gain puts off the last of the lean forests, so the search comes to rest.
    fn consider_planting(&mut self, &Standing { grid, gap, is_loading, .. }: &Standing) -> bool {
        let negligible = grid.pairs / PAIRS_PER_NEGLIGIBLE;
        let Since { jobs, changes, upset, was_rough, work, gain } = self.since;
        if gap <= negligible || (changes <= negligible && self.lean >= LEAN_FORESTS_MAX) {
            return false;
        }
        let is_earned = changes * WORK_PER_CHANGE + jobs * WORK_PER_JOB >= work;
        // More than the updates can have cost: the rest is from a load or a storm, and there is likely more of it.
        let is_backlog = was_rough || (self.lean == 0 && gain > self.upset_before / 2);
        // A graph that is being loaded soon outgrows what a forest finds, and the load needs the time.
        let is_paid = if is_loading { is_earned && changes > grid.edges / 3 } else { is_earned || is_backlog };
        if self.quiet >= QUIET_JOBS || (gap > grid.pairs / PAIRS_PER_DOUBTFUL && is_paid) {
            self.phase = Phase::Growing(Growth::default());
            self.planting = Planting {
                source: self.planting.source.other(),
                is_hurried: gap > grid.pairs / PAIRS_PER_DOUBTFUL,
                is_rationed: self.lean < LEAN_FORESTS_MAX / 2 || self.quiet == 0,
                pairs: grid.pairs,
            };
            (self.since, self.upset_before) = (Since::default(), upset);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use roundhouse_model::Grid;

    use super::*;
    use crate::layout::Layout;
    use crate::tally::Tally;

    const PAIRS: u64 = 10_000_000;
    const WORK: u64 = 4_000_000_000;

    /// How many forests 1,000 jobs plant if each is full grown at once and gains `gain`, and whether they then rest.
    fn forests(gap: u64, broken: u64, gain: u64) -> (usize, bool) {
        let (layout, mut pace, mut is_resting) = (Layout::new(1, Grid::new(12, 12)), Pace::default(), false);
        let grid = Tally { pairs: PAIRS, broken, hits: 1, forest_work: WORK, flipped: gain, ..Tally::default() };
        let (line_bytes, [is_small, is_loading, may_wait]) = (1 << 20, [false; 3]);
        let standing = Standing { layout: &layout, grid: &grid, gap, line_bytes, is_small, is_loading, may_wait };
        let plants = |_: &u32| {
            is_resting = !pace.advance(&standing);
            pace.planting().is_some()
        };
        ((0..1000).filter(plants).count(), is_resting)
    }

    #[test]
    fn under_load_forests_take_no_more_work_than_the_updates_pay_for() {
        let paid = 1000 * (100_000 * WORK_PER_CHANGE + WORK_PER_JOB) / WORK;
        assert_eq!(forests(PAIRS / 10, 100_000, 5_000).0 as u64, 1 + paid, "the first is free");
        assert_eq!(forests(PAIRS / 50, 100_000, 5_000).0, 0, "a tight bound leaves no doubt");
    }

    #[test]
    fn forests_follow_each_other_while_they_gain_more_than_the_updates_cost() {
        assert!(forests(PAIRS / 10, 1_000, 100_000).0 > 300);
    }

    #[test]
    fn without_updates_a_few_lean_forests_end_the_search() {
        assert_eq!(forests(PAIRS / 10, 0, 5_000), (LEAN_FORESTS_MAX as usize, true));
    }
}
