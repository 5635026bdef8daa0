//! The matching as a [`Measure`].

use std::io::{self, Read};

use bytes::Bytes;
use roundhouse_model::{Batch, CellId, Coin, Lane, Op, Update};
use roundhouse_rounds::{Cell, Key, Measure, Need, Outcome, Setup};
use rustc_hash::FxHashMap;

use crate::budget::{Budget, Contents, EDGE_BYTES};
use crate::cell::MatchingCell;
use crate::layout::Layout;
use crate::{Side, Summary, weight};

/// Keys of the seed's coin. The layout has 0 and 1.
const JOBS: u64 = 2;
const PARTIES: u64 = 3;

/// The measure of the `compat` graph.
#[derive(Clone, Debug)]
pub struct Matching {
    pub(crate) setup: Setup,
    pub(crate) layout: Layout,
    pub(crate) budget: Budget,
}

impl Matching {
    /// The measure for one cluster.
    pub fn new(setup: Setup) -> Self {
        Self { setup, layout: Layout::new(setup.seed, setup.grid), budget: Budget::new(setup, setup.cell_bytes_max) }
    }

    /// The same with the working memory of a cell that may take only `room_bytes`, which leaves more for edges.
    #[must_use]
    pub fn working_within(self, room_bytes: u64) -> Self {
        Self { budget: Budget::new(self.setup, room_bytes), ..self }
    }

    /// The same for a graph whose edges have weights, or have none. This method counts pairs either way.
    #[must_use]
    pub fn weighted(self, _is_weighted: bool) -> Self {
        self
    }

    /// The most claims that the log may let into one job.
    pub fn claims_per_job_max(&self) -> u32 {
        4096
    }

    /// The cell whose view has the mate of `vertex`, in the table [`Side::table`].
    pub fn home(&self, side: Side, vertex: u64) -> CellId {
        self.layout.home(side, vertex)
    }

    /// The shared randomness of the job that publishes `batch`.
    pub(crate) fn job_coin(&self, batch: Batch) -> Coin {
        Coin::new(self.setup.seed).with(JOBS).with(batch.0)
    }

    /// The shared randomness of one party, which lasts for several jobs.
    pub(crate) fn party_coin(&self, number: u64) -> Coin {
        Coin::new(self.setup.seed).with(PARTIES).with(number)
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
            Op::Insert | Op::Delete | Op::Claim | Op::Release | Op::Pair | Op::ClaimedPair => {
                Lane(self.layout.cell_of(update.src, update.dst).0)
            }
            Op::DeleteLeft | Op::DeleteVertex => self.row_lane(self.home(Side::Left, update.src)),
            Op::DeleteRight | Op::Capacity => self.column_lane(self.home(Side::Right, update.src)),
        }
    }

    fn lanes_of(&self, cell: CellId) -> Vec<Lane> {
        vec![Lane(cell.0), self.row_lane(cell), self.column_lane(cell)]
    }

    fn home_of(&self, key: Key) -> CellId {
        self.home(if key.table == Side::Right.table() { Side::Right } else { Side::Left }, key.id)
    }

    fn reserve(&self, request: &[Update], cell_bytes: &mut [u64]) {
        let layout = &self.layout;
        let mut inserted = vec![0; layout.grid.cell_count()];
        // For each vertex, the positions in its line that have been charged for a record of it.
        let mut charged: [FxHashMap<u64, u32>; 2] = Default::default();
        for update in request.iter().filter(|update| update.op == Op::Insert) {
            let ids = [update.src, update.dst];
            let lines = Side::BOTH.map(|side| layout.line(side, ids[side]));
            inserted[layout.cell(Side::Left, lines[0], lines[1]).index()] += 1;
            for side in Side::BOTH {
                // The key is the seeded hash, which is a bijection, so that no choice of ids makes the map slow.
                let charged = charged[side].entry(layout.coin(side).toss(ids[side])).or_default();
                for position in [lines[side.other()], layout.home_position(side, ids[side])] {
                    if *charged & (1 << position) == 0 {
                        *charged |= 1 << position;
                        cell_bytes[layout.cell(side, lines[side], position).index()] += self.budget.vertex_bytes();
                    }
                }
            }
        }
        cell_bytes.iter_mut().zip(inserted).for_each(|(bytes, edges)| *bytes += edges * EDGE_BYTES);
    }

    fn weighed(&self, weights: &[Bytes]) -> Option<Need> {
        weight::need(self, weights)
    }

    fn empty(&self) -> Outcome {
        let cell_bytes = self.budget.stored_bytes(Contents::default(), 0) + self.budget.working_bytes(0, 0);
        Outcome {
            summary: Summary::default().encode(),
            cell_bytes,
            peak_bytes: cell_bytes,
            ramp: self.budget.ramp(0),
            unfinished: false,
        }
    }

    fn new_cell(&self, cell: CellId) -> Box<dyn Cell> {
        Box::new(MatchingCell::new(self.clone(), cell))
    }

    fn load_cell(&self, cell: CellId, saved: &mut dyn Read) -> io::Result<Box<dyn Cell>> {
        Ok(Box::new(MatchingCell::load(self.clone(), cell, saved)?))
    }
}
