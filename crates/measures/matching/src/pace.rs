//! How hard a job works at improving the matching, and when the grid may rest. Every cell has the same copy of this.
//!
//! Effort is counted in invitations for each level of the search, and follows what it gains. So it rises after a load or a
//! storm, settles in a stream where a further invitation no longer pays, and dies away when nothing is left to find.

use std::ops::Range;

use roundhouse_model::Grid;
use serde::{Deserialize, Serialize};

use crate::budget::Quotas;
use crate::solver::{EDGE_BYTES, LOAD_BYTES};
use crate::tally::Tally;

/// The effort that a gain of one pair's weight earns. This is the rate of exchange between CPU and quality.
const EFFORT_PER_PAIR: u64 = 16;
/// The same when there are no updates, and so the cores have nothing better to do.
const IDLE_EFFORT_PER_PAIR: u64 = 256;
/// Under updates, each pair that may be missing allows one unit of effort if one in this many is, and in proportion if more
/// or fewer are. The last few cost the most work and the most churn.
const TOLERATED_PAIRS: u64 = 50;
/// Effort falls by one part in this many a job at most, as prices take several jobs to show a gain.
const FADING_JOBS: u64 = 8;
/// The least effort, which costs about as much as a job's messages.
const EFFORT_MIN: u64 = 256;
/// How many edges have their ends' prices refreshed for each unit of effort. That costs about as much as the search.
const EDGES_PER_EFFORT: u64 = 300;
/// The hashes by which slices of the vertices are chosen go up to here.
const CIRCLE: u64 = 1 << 16;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Pace {
    effort: u64,
    /// The hashes of the vertices whose prices the next job refreshes, and how much more has been paid for.
    slice: [u32; 2],
    slice_credit: u64,
    last_bound: u64,
    /// How many more jobs than one the search has had.
    deepenings: u64,
}

impl Pace {
    /// The invitations of each level of the search.
    pub fn width(&self) -> u64 {
        self.effort.max(EFFORT_MIN)
    }

    /// Whether the next job goes on with the last one's trees, in place of starting new ones.
    pub fn is_deepening(&self) -> bool {
        self.deepenings > 0
    }

    pub fn last_bound(&self) -> u64 {
        self.last_bound
    }

    pub fn slice(&self) -> Range<u32> {
        self.slice[0]..self.slice[1]
    }

    /// Notes a job's `totals`, the weight that it has `gained` and its `bound`. Returns whether another would be of use.
    pub fn advance(&mut self, totals: &Tally, gained: u64, bound: u64, grid: Grid, quotas: Quotas) -> bool {
        let (pairs, is_idle) = (totals.sums.pairs, totals.updates == 0);
        let in_pairs = |weight: u64, times: u64| {
            let count = u128::from(weight) * u128::from(times * pairs.count) / u128::from(pairs.weight.max(1));
            count.try_into().unwrap_or(u64::MAX)
        };
        let fall = std::mem::replace(&mut self.last_bound, bound).saturating_sub(bound);
        let missing = in_pairs(bound - pairs.weight, 1);
        let (earned, useful) = match is_idle {
            true => (in_pairs(gained + fall, IDLE_EFFORT_PER_PAIR), u64::MAX),
            false => (
                in_pairs(gained, EFFORT_PER_PAIR),
                missing.saturating_mul(missing * TOLERATED_PAIRS) / pairs.count.max(1),
            ),
        };
        // With no updates, pairs may change only for a gain, so a long path cannot be walked in pieces. It must be found whole.
        self.deepenings = if is_idle && earned < self.width() { (self.deepenings + 1) % FADING_JOBS } else { 0 };
        // The solvers must have room for two levels of loads with three edges each.
        let affordable = usize::from(grid.rows) * quotas.solver_bytes / (2 * (LOAD_BYTES + 3 * EDGE_BYTES));
        // But updates wait for a job to end, even for one that had none. So only a great batch pays for all of that.
        let affordable = affordable.min(affordable / if is_idle { 3 } else { 12 } + totals.updates as usize / 16);
        let affordable = EFFORT_MIN.max(affordable as u64);
        self.effort = earned.max(self.effort - self.effort.div_ceil(FADING_JOBS)).min(useful).min(affordable);
        // A load moves all prices, even while it leaves nothing missing.
        let edges = self.width().max(earned.min(affordable) / 4) * EDGES_PER_EFFORT;
        self.choose_slice(totals, edges, (quotas.quotes * usize::from(grid.rows) * grid.cell_count()) as u64);
        !is_idle || gained > 0 || self.effort > EFFORT_MIN / FADING_JOBS
    }

    /// Chooses the next slice, now that so many more `edges` are paid for. It may have up to `records_max` records.
    fn choose_slice(&mut self, totals: &Tally, edges: u64, records_max: u64) {
        // A record's quote and its answer cost about as much as a dozen edges.
        let circle_cost = totals.sums.edges.count + 12 * totals.records + 1;
        let width_max = (CIRCLE * records_max / totals.records.max(1)).clamp(1, CIRCLE);
        self.slice_credit += CIRCLE * edges / circle_cost;
        // Finding a slice takes a look at every record, so small ones are saved up.
        let is_due = self.slice_credit >= width_max.min(CIRCLE / 64);
        let width = if is_due { std::mem::take(&mut self.slice_credit).min(width_max) } else { 0 };
        let start = self.slice[1] % CIRCLE as u32;
        self.slice = [start, start + width as u32];
    }
}
