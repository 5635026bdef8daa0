//! What a cell remembers of earlier jobs, and what follows from that alone.

use roundhouse_model::Since;
use serde::{Deserialize, Serialize};

use super::ration::Ration;
use super::refinement::Refinement;
use super::scale::Heat;
use super::totals::Totals;
use super::whole;
use crate::Matching;
use crate::store::Sum;
use crate::weight::Weight;

/// A graph of up to so many edges is solved whole after every change, which takes about a millisecond.
pub const SMALL_EDGES_MAX: u64 = 8192;
/// Every cell solves a gathered graph, so on a larger grid only a small graph is worth that.
pub const SOLVING_CELLS_MAX: usize = 16;
/// So many jobs without an update are no mere gap in a stream.
pub const REST_JOBS: u32 = 16;
/// After so many jobs with no update and no progress, evictions stop so that the grid can rest.
pub const IDLE_JOBS_MAX: u32 = 24;
/// A gap between the bound and the weight is wide if it is over a sixteenth of the weight.
pub const WIDE_GAP_SHARE: u64 = 16;
/// In this job of a rest, a wide gap has every vertex called; and again every so many.
pub const SECOND_LOOK_JOB: u32 = 7;
pub const LATER_LOOK_JOBS: u32 = 32;
/// A graph of so many items takes hundreds to come to rest, and to copy its prices in each would double their time.
const SLOW_REST_ITEMS: u64 = 16_000_000;

/// What every cell keeps from one job to the next.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Carried {
    /// The edges and capacities that the working memory is sized for.
    pub items: u64,
    /// The last result.
    pub pairs: Sum,
    pub graph_digest: u64,
    pub bound: u64,
    /// Updates since the graph was last gathered whole.
    pub unsolved: u64,
    /// How often it may still be solved on a selection of its edges.
    pub passes_left: u32,
    /// Whether the last solution was not the best of the whole graph, or may not have been on another grid, and a rest could better it.
    pub is_rough: bool,
    /// Jobs since the last update.
    pub quiet_jobs: u32,
    /// Jobs since the last update, or the last progress.
    pub idle_jobs: u32,
    /// The gap between the bound and the weight at that time.
    pub gap: u64,
    pub heat: Heat,
    pub ration: Option<Ration>,
    /// How many of the items are capacities.
    #[serde(with = "Since::<16>")]
    pub capacities: u64,
    /// Whether the prices that prove `bound` were kept. The grid does not rest until they are.
    #[serde(with = "Since::<17>")]
    pub has_prices: bool,
    #[serde(with = "Since::<17>")]
    pub refinement: Refinement,
    #[serde(with = "Since::<18>")]
    pub is_steady: bool,
}

impl Carried {
    /// Whether the last job had no updates.
    pub fn is_quiet(&self) -> bool {
        self.quiet_jobs > 0
    }

    /// Whether the last result is of another graph than these `totals`.
    pub fn has_other_graph(&self, totals: &Totals) -> bool {
        totals.graph_digest() != self.graph_digest
    }

    /// Whether the coming job may be the last for a long time, and is not just in a gap of a stream.
    pub fn may_rest(&self) -> bool {
        (self.quiet_jobs >= REST_JOBS && self.items < SLOW_REST_ITEMS)
            || (self.is_quiet() && self.idle_jobs >= IDLE_JOBS_MAX)
    }

    /// Whether the weight is so far from the bound that prices may hide a gain.
    pub fn has_wide_gap(&self) -> bool {
        self.gap > self.pairs.weight / WIDE_GAP_SHARE
    }

    /// Whether the gap is still wide after some jobs without an update.
    pub fn is_searching(&self) -> bool {
        self.quiet_jobs >= SECOND_LOOK_JOB && self.has_wide_gap()
    }

    /// Whether the graph should be solved whole before the grid rests.
    pub fn is_solve_due<W: Weight>(&self, measure: &Matching) -> bool {
        let (gap, weight) = (self.bound - self.pairs.weight, self.pairs.weight);
        let has_changed =
            gap > 0 && (self.is_rough || self.unsolved > if gap > weight / 64 { 0 } else { self.items / 512 });
        has_changed
            && (self.passes_left > 0
                || fits::<W>(
                    measure,
                    self.items,
                    self.items <= SMALL_EDGES_MAX,
                    measure.budget.working_bytes(self.items, 0),
                ))
    }
}

/// Whether a graph of so many `items` can be solved whole.
pub fn fits<W: Weight>(measure: &Matching, items: u64, is_small: bool, working_bytes: u64) -> bool {
    items <= whole::edges_max::<W>(working_bytes, 0)
        && (is_small || measure.setup.grid.cell_count() <= SOLVING_CELLS_MAX)
}
