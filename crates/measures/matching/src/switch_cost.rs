//! The switch cost of a graph whose definition has none.
//!
//! It is 0 while a graph is small or is being loaded, and once it is left alone, so that it comes to its optimum. In between it keeps the pairs steady.

use crate::applied::Applied;
use crate::solver::UNIT;
use crate::store::{Sum, Sums};
use crate::word::packed;
use crate::{Batching, Matching};

/// A pair is undone for this many percent of the pairs' mean weight, or of their mean cost. See journal/exact-solver.md.
const PERCENT: u64 = 3;
/// A stream is at rest after so many jobs without updates, which are this far apart.
const QUIET_JOBS: u32 = 8;
pub const QUIET_PAUSE_MS: u32 = 500;

packed! {
    /// It is in [`UNIT`]s. A graph is *live* from the first change that is more than a new edge or a capacity.
    ChosenSwitchCost { cost: i64, quiet_jobs: u32, is_live: u8 }
}

impl ChosenSwitchCost {
    /// Follows the `applied` updates of a job, whose last result has these `pairs`.
    ///
    /// The cost stays until it is a quarter off, as each change visits all loads, and each fall undoes some pairs.
    pub fn follow(&mut self, measure: &Matching, applied: &Applied, pairs: Sum, facts: &Sums) {
        self.quiet_jobs = if applied.updates > 0 { 0 } else { self.quiet_jobs.saturating_add(1) };
        let quiet_jobs_max = if measure.batching == Batching::Manual { 1 } else { QUIET_JOBS };
        let is_small = measure.exact.is_some_and(|exact| facts.edges.count <= exact.small_edges_max);
        let is_revised = facts.claims.count + applied.revisions() > 0;
        self.follow_stream(measure, is_revised, is_small || self.quiet_jobs >= quiet_jobs_max, pairs);
    }

    /// The same for a job that `is_revised` by more than new edges and capacities or not, and `needs_none` or not.
    pub fn follow_stream(&mut self, measure: &Matching, is_revised: bool, needs_none: bool, pairs: Sum) {
        self.is_live |= u8::from(is_revised);
        let total = measure.unmatched_cost.map_or(pairs.weight, |cost| pairs.count * u64::from(cost) - pairs.weight);
        let wanted = match self.is_live == 0 || needs_none {
            true => 0,
            false => (total * (PERCENT * UNIT as u64 / 100) / pairs.count.max(1)) as i64,
        };
        if (wanted - self.cost).abs() * 4 > wanted {
            self.cost = wanted;
        }
    }

    pub fn cost(self) -> i64 {
        self.cost
    }
}
