//! When to search, when to harvest and when to rest. Every cell works this out alike from the grid's tally.

use serde::{Deserialize, Serialize};

use crate::gather::Harvest;
use crate::layout::{Layout, Side};
use crate::records::Sampled;
use crate::tally::Tally;
use crate::word::Word;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    #[default]
    Resting,
    /// The next job plants a forest.
    Planting,
    Growing {
        jobs: u64,
        reached: u64,
        hits: u64,
    },
    Harvesting(Harvest),
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Pace {
    pub phase: Phase,
    /// The side that the present or next forest is rooted in.
    pub source: Side,
    /// Inserts and broken pairs since the last forest was planted. Each makes at most one augmenting path.
    debt: u64,
    /// Links that the updates since then have paid for.
    credit: u64,
    /// The links that the last search looked at.
    cost: u64,
    /// The pairs that it gained.
    gain: u64,
    /// The least that the upper bound has exceeded the size by since then.
    gap: u64,
    /// How many searches in a row have gained little.
    lean: u64,
    cut_short: bool,
}

impl Pace {
    pub fn is_growing(&self) -> bool {
        matches!(self.phase, Phase::Planting | Phase::Growing { .. })
    }

    /// Moves on at the end of a job, and says whether there is work for another.
    pub fn advance(&mut self, layout: &Layout, grid: &Tally, upper_bound: u64, line_bytes: usize) -> bool {
        let (size, gap, changes) = (grid.pairs, upper_bound - grid.pairs, grid.inserted + grid.broken);
        self.debt += changes;
        self.credit += if changes == 0 { self.cost / 8 + 1 } else { (1 << 17) + 16 * changes };
        self.phase = match self.phase {
            Phase::Planting => self.after_growth(layout, grid, (0, 0, 0), line_bytes),
            Phase::Growing { jobs, reached, hits } => {
                self.after_growth(layout, grid, (jobs, reached, hits), line_bytes)
            }
            Phase::Harvesting(harvest) => {
                self.gain += grid.flipped;
                let slice = harvest.slice + 1;
                if slice < harvest.slices {
                    Phase::Harvesting(Harvest { slice, ..harvest })
                } else {
                    self.conclude(size, gap)
                }
            }
            Phase::Resting => Phase::Resting,
        };
        if gap == 0 {
            *self = Self { source: self.source, cost: self.cost, ..Self::default() };
        }
        if self.phase != Phase::Resting {
            return true;
        }
        self.gap = self.gap.min(gap);
        let is_stale = self.debt > size / 500 && gap > size / 500;
        let is_fruitful = self.gain > 0 && self.lean < 4 && self.gain << 18 >= self.cost;
        if !(is_stale || is_fruitful || self.cut_short) {
            return false;
        }
        let is_urgent = self.gain > size / 300 || gap - self.gap > size / 100;
        if is_urgent || self.credit >= self.cost {
            *self = Self { phase: Phase::Planting, source: self.source.other(), lean: self.lean, ..Self::default() };
        }
        true
    }

    fn after_growth(
        &mut self,
        layout: &Layout,
        grid: &Tally,
        (jobs, reached, hits): (u64, u64, u64),
        line_bytes: usize,
    ) -> Phase {
        self.cost = grid.search_links;
        let (size, jobs) = (grid.pairs, jobs + 1);
        let trickle = (grid.inserted / 4).min(size / 200);
        let is_grown = grid.frontier == 0 || (grid.reached - reached < trickle && jobs > 1) || jobs >= 32;
        self.cut_short = !is_grown && self.lean == 0 && grid.hits > size / 100 && grid.hits - hits < grid.hits / 8;
        if !is_grown && !self.cut_short {
            return Phase::Growing { jobs, reached: grid.reached, hits: grid.hits };
        }
        if grid.hits == 0 {
            return self.conclude(size, u64::MAX);
        }
        let forest_bytes = (2 * grid.reached + grid.hits) * Sampled::BYTES as u64;
        Phase::Harvesting(Harvest::over(layout, (forest_bytes * 100).div_ceil(line_bytes as u64 * 50) as u32))
    }

    fn conclude(&mut self, size: u64, gap: u64) -> Phase {
        self.lean = if self.gain > size / 1000 { 0 } else { self.lean + 1 };
        self.gap = gap;
        Phase::Resting
    }
}
