//! What all cells of one matching know before its first batch.

use roundhouse_model::{Batch, CellId, Coin};
use roundhouse_rounds::Setup;

use crate::budget::Budget;
use crate::layout::{Layout, Side};

/// The key of the jobs' coins. The layout has 0 and 1.
const JOBS: u64 = 2;

/// How batches are closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Batching {
    /// By the cluster. A job usually takes two exchanges, and later ones finish what it has begun.
    Stream,
    /// By a client. No further job need come, so each goes on until its own batch is repaired.
    Manual,
}

/// How the exact solver serves a graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Exact {
    /// That of the graph's definition. Without one, the solver chooses.
    pub switch_cost: Option<u32>,
    /// A stream's job stops improving after so many looks at edges, and more for each of its updates or after inexact results.
    pub looks_per_job: u64,
    /// How many more.
    pub looks_per_update: u64,
    /// A graph of up to so many edges is always solved to the end, and has no switch cost but its own.
    pub small_edges_max: u64,
}

impl Default for Exact {
    fn default() -> Self {
        Self { switch_cost: None, looks_per_job: 5_000_000, looks_per_update: 96, small_edges_max: 8192 }
    }
}

/// How blocks serve a graph.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Blocks {
    /// That of the graph's definition. Without one, the method chooses.
    pub switch_cost: Option<u32>,
}

/// How a filter stands between the auction and its readers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Filter {
    /// That of the graph's definition. Without one, the filter chooses.
    pub switch_cost: Option<u32>,
}

/// The matching of one graph.
#[derive(Clone, Debug)]
pub struct Matching {
    pub(crate) setup: Setup,
    pub(crate) layout: Layout,
    pub(crate) budget: Budget,
    quota_bytes: u64,
    pub(crate) is_weighted: bool,
    pub(crate) batching: Batching,
    pub(crate) unmatched_cost: Option<u32>,
    pub(crate) switch_cost: u32,
    /// How many claims of the budget one real claim takes the room of.
    pub(crate) claim_shares: u32,
    pub(crate) has_hurried_import: bool,
    pub(crate) exact: Option<Exact>,
    pub(crate) blocks: Option<Blocks>,
    pub(crate) filter: Option<Filter>,
}

impl Matching {
    /// The measure of a graph without weights.
    pub fn new(setup: Setup) -> Self {
        let (layout, quota_bytes) = (Layout::new(setup.seed, setup.grid), setup.cell_bytes_max);
        let budget = Budget::new(setup, quota_bytes, false);
        Self {
            setup,
            layout,
            budget,
            quota_bytes,
            is_weighted: false,
            batching: Batching::Stream,
            unmatched_cost: None,
            switch_cost: 0,
            claim_shares: 1,
            has_hurried_import: false,
            exact: None,
            blocks: None,
            filter: None,
        }
    }

    /// The same for another kind of batches.
    #[must_use]
    pub fn with_batching(self, batching: Batching) -> Self {
        Self { batching, ..self }
    }

    /// The same with the working memory of a cell that may take only `quota_bytes`, which leaves more for edges.
    #[must_use]
    pub fn working_within(self, quota_bytes: u64) -> Self {
        Self { quota_bytes, ..self }.budgeted()
    }

    /// The same for a graph whose edges have weights, or have none.
    #[must_use]
    pub fn weighted(self, is_weighted: bool) -> Self {
        Self { is_weighted, ..self }.budgeted()
    }

    /// The same, and if `has_real_charges` a vertex of a large cell is charged only its memory while slots are plentiful.
    #[must_use]
    pub fn with_real_charges(mut self, has_real_charges: bool) -> Self {
        self.budget.has_real_charges = has_real_charges;
        self
    }

    /// The same, with an import that is [hurried](roundhouse_rounds::Layout::has_hurried_import) or not.
    #[must_use]
    pub fn with_hurried_import(self, has_hurried_import: bool) -> Self {
        Self { has_hurried_import, ..self }
    }

    /// The same with costs.
    ///
    /// With an `unmatched_cost`, an edge weighs that less its cost, and digests have the cost. An unclaimed pair is undone only
    /// for a gain of `switch_cost`, or to stay within 2+ε.
    #[must_use]
    pub fn with_costs(self, unmatched_cost: Option<u32>, switch_cost: u32) -> Self {
        Self { unmatched_cost, switch_cost, ..self }
    }

    /// The same with the exact solver in place of the auction.
    ///
    /// # Panics
    /// If the grid has more than one cell.
    #[must_use]
    pub fn solved_exactly(self, exact: Exact) -> Self {
        assert_eq!(self.setup.grid.cell_count(), 1, "the exact solver needs the whole graph");
        Self { exact: Some(exact), blocks: None, ..self }.budgeted()
    }

    /// The same with blocks in place of the auction.
    #[must_use]
    pub fn solved_in_blocks(self, blocks: Blocks) -> Self {
        Self { blocks: Some(blocks), ..self }.budgeted()
    }

    /// The same with a filter before the auction's results, which keeps P10 from format 18 on.
    #[must_use]
    pub fn filtered(self, filter: Filter) -> Self {
        Self { filter: Some(filter), ..self }
    }

    fn budgeted(mut self) -> Self {
        let has_real_charges = self.budget.has_real_charges;
        self.budget = Budget::new(self.setup, self.quota_bytes, self.is_weighted);
        self.budget.has_real_charges = has_real_charges;
        self.budget.method_bytes = self.exact.map_or(0, |_| crate::solver::VERTEX_BYTES);
        if self.blocks.is_some() {
            self.budget = self.budget.for_blocks(self.quota_bytes);
        }
        self
    }

    /// The most claims that the log may let into one job.
    pub fn claims_per_job_max(&self) -> u32 {
        let count = (self.budget.claims_max * 3 / self.thirds_per_claim()) as u32;
        count.min(count.max(self.budget.listed_claims_min as u32).div_ceil(self.claim_shares))
    }

    /// The least memory to be [working within](Self::working_within), if a job is to take `count` claims.
    pub fn quota_bytes_for_claims(&self, count: u32) -> u64 {
        Budget::quota_bytes_for((u64::from(count) * self.thirds_per_claim()).div_ceil(3))
    }

    /// Every cell of a row may have to copy the evidence about all claims for each cell of its column.
    fn thirds_per_claim(&self) -> u64 {
        u64::from(self.setup.grid.rows) + 2
    }

    /// The cell whose view has the entries of `vertex`.
    pub fn home(&self, side: Side, vertex: u64) -> CellId {
        self.layout.home(side, vertex)
    }

    /// Whether `weight` is within 2 + ε of `bound`.
    pub(crate) fn is_near_enough(&self, weight: u64, bound: u64) -> bool {
        weight >= self.least_weight(bound)
    }

    /// The least that is.
    pub(crate) fn least_weight(&self, bound: u64) -> u64 {
        (u128::from(bound) * 1000).div_ceil(2000 + u128::from(self.setup.epsilon_thousandths)) as u64
    }

    /// The shared randomness of the job that publishes `batch`.
    pub(crate) fn job_coin(&self, batch: Batch) -> Coin {
        Coin::new(self.setup.seed).with(JOBS).with(batch.0)
    }
}
