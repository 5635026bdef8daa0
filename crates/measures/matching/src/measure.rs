//! The matching as a [`Measure`].

use std::io::{self, Read};

use bytes::Bytes;
use roundhouse_model::{Batch, CellId, Coin, Lane, Op, Update};
use roundhouse_rounds::{Cell, EdgeSource, Key, Measure, Need, Outcome, Setup};

use crate::auction::AuctionCell;
use crate::budget::{Budget, Contents};
use crate::charged::Charged;
use crate::layout::Layout;
use crate::{Side, Summary, Table, forecast, probe};

/// The key of the jobs' coins. The layout has 0 and 1.
const JOBS: u64 = 2;

/// How the cells keep the matching.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Method {
    /// An auction goes on from job to job, and a job takes two of its exchanges.
    Auction,
    /// The same for manual batches, after which no further job need come. A job goes on until its own batch is repaired.
    ManualAuction,
}

/// The matching of one graph.
#[derive(Clone, Debug)]
pub struct Matching {
    pub(crate) setup: Setup,
    pub(crate) layout: Layout,
    pub(crate) budget: Budget,
    quota_bytes: u64,
    pub(crate) is_weighted: bool,
    pub(crate) method: Method,
    pub(crate) unmatched_cost: Option<u32>,
    pub(crate) switch_cost: u32,
    /// How many claims of the budget one real claim takes the room of.
    pub(crate) claim_shares: u32,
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
            method: Method::Auction,
            unmatched_cost: None,
            switch_cost: 0,
            claim_shares: 1,
        }
    }

    /// The same for another kind of batches.
    #[must_use]
    pub fn by(self, method: Method) -> Self {
        Self { method, ..self }
    }

    /// The same with the working memory of a cell that may take only `quota_bytes`, which leaves more for edges.
    #[must_use]
    pub fn working_within(self, quota_bytes: u64) -> Self {
        Self { quota_bytes, budget: Budget::new(self.setup, quota_bytes, self.is_weighted), ..self }
    }

    /// The same for a graph whose edges have weights, or have none.
    #[must_use]
    pub fn weighted(self, is_weighted: bool) -> Self {
        Self { is_weighted, budget: Budget::new(self.setup, self.quota_bytes, is_weighted), ..self }
    }

    /// The same with costs.
    ///
    /// With an `unmatched_cost`, an edge weighs that less its cost, and digests have the cost. An unclaimed pair is undone only
    /// for a gain of `switch_cost`, or to stay within 2+ε.
    #[must_use]
    pub fn with_costs(self, unmatched_cost: Option<u32>, switch_cost: u32) -> Self {
        Self { unmatched_cost, switch_cost, ..self }
    }

    /// The most claims that the log may let into one job.
    pub fn claims_per_job_max(&self) -> u32 {
        // Every cell of a row may have to copy the evidence about all of them for each cell of its column.
        let count = (self.budget.claims_max * 3 / (u64::from(self.setup.grid.rows) + 2)) as u32;
        count.div_ceil(self.claim_shares)
    }

    /// The cell whose view has the entries of `vertex`.
    pub fn home(&self, side: Side, vertex: u64) -> CellId {
        self.layout.home(side, vertex)
    }

    /// The shared randomness of the job that publishes `batch`.
    pub(crate) fn job_coin(&self, batch: Batch) -> Coin {
        Coin::new(self.setup.seed).with(JOBS).with(batch.0)
    }

    /// The audience that is the row and the column of `cell`.
    fn cross_lane(&self, cell: CellId) -> Lane {
        let grid = self.setup.grid;
        Lane(grid.cell_count() as u16 + grid.rows + grid.columns + cell.0)
    }

    fn row_lane(&self, cell: CellId) -> Lane {
        Lane(self.setup.grid.cell_count() as u16 + self.setup.grid.row(cell))
    }

    fn column_lane(&self, cell: CellId) -> Lane {
        Lane(self.setup.grid.cell_count() as u16 + self.setup.grid.rows + self.setup.grid.column(cell))
    }
}

impl Measure for Matching {
    fn setup(&self) -> Setup {
        self.setup
    }

    fn lane(&self, update: &Update) -> Lane {
        match update.op {
            Op::Claim => self.cross_lane(self.layout.cell_of(update.src, update.dst)),
            op if op.is_on_edge() => Lane(self.layout.cell_of(update.src, update.dst).0),
            op if op.is_on_right() => self.column_lane(self.home(Side::Right, update.src)),
            Op::Time => Lane::ALL_CELLS,
            _ => self.row_lane(self.home(Side::Left, update.src)),
        }
    }

    fn lanes_of(&self, cell: CellId) -> Vec<Lane> {
        let crosses = self.peers(cell).into_iter().map(|peer| self.cross_lane(peer));
        [Lane(cell.0), self.row_lane(cell), self.column_lane(cell)].into_iter().chain(crosses).collect()
    }

    fn home_of(&self, key: Key) -> CellId {
        self.home(if key.table == Table::PairsByRight as u8 { Side::Right } else { Side::Left }, key.id)
    }

    fn edge_source(&self) -> Option<EdgeSource> {
        Some(EdgeSource::Cell)
    }

    fn reserve(&self, request: &[Update], cell_bytes: &mut [u64]) {
        let (layout, record_bytes) = (&self.layout, self.budget.record_bytes());
        // For each vertex, the positions in its line that have been charged for a record of it.
        let mut charged = Side::BOTH.map(|_| Charged::with_room(request.len()));
        for update in request {
            if update.op == Op::Capacity && update.weight != 1 {
                let column = layout.cells_of(Side::Right, layout.line(Side::Right, update.src));
                column.for_each(|cell| cell_bytes[cell.index()] += self.budget.fleet_bytes());
                let joins = layout.line_len(Side::Right) as u64 - 1;
                cell_bytes[layout.home(Side::Right, update.src).index()] += joins * record_bytes[Side::Right];
            }
            if !matches!(update.op, Op::Insert | Op::Pair | Op::ClaimedPair) {
                let bytes = self.budget.deadline_bytes() * crate::store::deadline_count(update);
                update
                    .term()
                    .into_iter()
                    .flat_map(|_| layout.keepers(update))
                    .for_each(|cell| cell_bytes[cell.index()] += bytes);
                continue;
            }
            let ends = [update.src, update.dst];
            let lines = Side::BOTH.map(|side| layout.line(side, ends[side]));
            cell_bytes[layout.cell(Side::Left, lines[0], lines[1]).index()] += self.budget.edge_bytes();
            for side in Side::BOTH {
                let positions = charged[side].positions(ends[side]);
                let (copy, home) = (lines[side.other()], layout.home_position(side, ends[side]));
                if *positions & (1 << copy) == 0 {
                    // A job ends before the home has seen that several new copies need only one record there.
                    *positions &= !(1 << home);
                }
                for position in [copy, home] {
                    if *positions & (1 << position) == 0 {
                        *positions |= 1 << position;
                        // A vertex's second link moves its first from its head into a list.
                        let bytes = record_bytes[side] + self.budget.links_bytes(1, 0);
                        cell_bytes[layout.cell(side, lines[side], position).index()] += bytes;
                    }
                }
            }
        }
    }

    fn has_most_vertices(&self) -> bool {
        self.budget.is_short_of_slots()
    }

    fn weighed(&self, weights: &[Bytes]) -> Option<Need> {
        probe::need(self, weights)
    }

    fn forecast_need(&self, sums: &[u64]) -> Option<Need> {
        forecast::need(self, sums)
    }

    fn typical_need(&self, edges: u64, vertices: [u64; 2]) -> Option<Need> {
        forecast::need(self, &forecast::expect(&self.layout, edges, vertices))
    }

    fn empty(&self) -> Outcome {
        let cell_bytes = self.budget.vertices_bytes(Contents::default()) + self.budget.working_bytes(0, 0);
        Outcome {
            summary: Summary::default().encode(),
            cell_bytes,
            peak_bytes: cell_bytes,
            ramp: self.budget.ramp(0),
            ..Outcome::default()
        }
    }

    fn new_cell(&self, cell: CellId) -> Box<dyn Cell> {
        match self.is_weighted {
            true => Box::new(AuctionCell::<u32>::new(self.clone(), cell)),
            false => Box::new(AuctionCell::<()>::new(self.clone(), cell)),
        }
    }

    fn load_cell(&self, cell: CellId, saved: &mut dyn Read) -> io::Result<Box<dyn Cell>> {
        Ok(match self.is_weighted {
            true => Box::new(AuctionCell::<u32>::load(self.clone(), cell, saved)?),
            false => Box::new(AuctionCell::<()>::load(self.clone(), cell, saved)?),
        })
    }
}
