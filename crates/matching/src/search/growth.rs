//! When a forest has grown enough, and how many solvers it then needs.

use serde::{Deserialize, Serialize};

use super::Standing;
use super::forest::Planting;
use crate::gather::Harvest;
use crate::records::Sampled;
use crate::word::Word;

/// Enough for paths through 64 pairs, the longest that a solver flips.
const JOBS_MAX: u64 = 32;
/// One pair in this many is a fair harvest.
const PAIRS_PER_FAIR: u64 = 200;
/// A forest is slowing once a job adds less than one part in this many.
const SLOWING_PARTS: u64 = 8;

/// How far a forest has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Growth {
    jobs: u64,
    reached: u64,
    hits: u64,
    pub work: u64,
}

impl Growth {
    /// The same after one more job.
    pub fn after(self, &Standing { grid, .. }: &Standing) -> Self {
        Self { jobs: self.jobs + 1, reached: grid.reached, hits: grid.hits, work: grid.forest_work }
    }

    /// Whether to stop growing, going by what the last job added to how things were `before`.
    pub fn is_ripe(self, before: Self, planting: Planting, standing: &Standing) -> bool {
        let (grid, fair) = (standing.grid, standing.grid.pairs / PAIRS_PER_FAIR);
        if grid.frontier == 0 || self.jobs >= JOBS_MAX {
            return true;
        }
        // One that is held back by the cap on a step's work says nothing about how much is left to reach.
        if self.work - before.work > 2 * standing.line_bytes * standing.layout.grid.cell_count() as u64 {
            return false;
        }
        let (more_reached, more_hits) = (self.reached - before.reached, self.hits - before.hits);
        // Under load the frontier is never empty, since inserts keep adding to it.
        let trickle = (grid.inserted / 4).min(fair).max(planting.is_rationed.into());
        // While much is missing, another forest gains more than this one's last few levels would.
        let is_slowing = SLOWING_PARTS * more_hits < self.hits || SLOWING_PARTS * more_reached < self.reached;
        (self.jobs > 1 && more_reached < trickle) || (planting.is_rationed && self.hits > fair && is_slowing)
    }

    /// How to gather the forest, unless it has reached no free vertex.
    ///
    /// Trees fill at most half of each solver, and a third if that takes no further job. The rest is for their
    /// unevenness, and for the edges between them.
    pub fn harvest(self, &Standing { layout, line_bytes, .. }: &Standing) -> Option<Harvest> {
        let forest_bytes = (2 * self.reached + self.hits) * Sampled::BYTES as u64;
        let [least, most] = [2, 3].map(|parts| (parts * forest_bytes).div_ceil(line_bytes));
        let solvers = most.min(least.next_multiple_of(layout.grid.cell_count() as u64));
        (self.hits > 0).then(|| Harvest::over(layout, solvers as u32))
    }
}
