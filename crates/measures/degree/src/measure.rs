//! Which cell is handed which update, and how much memory that may cost it.

use std::io::{self, Read};

use bytes::Bytes;
use roundhouse_model::{CellId, Coin, Lane, Op, Update};
use roundhouse_rounds::{Cell, Key, Measure, Need, Outcome, Setup};

use crate::cell::DegreeCell;
use crate::{RANKS_MAX, Summary, encode};

/// There is a lane for each two homes, and lanes are numbered in 16 bits. Any further cells stay empty.
const HOMES_MAX: u16 = 128;
/// An edge is kept under both of its ends, in a B-tree whose nodes may be half empty.
const EDGE_BYTES: u64 = 2 * 64;
/// What a message takes at most, with room to pick its vertices.
const MESSAGE_BYTES: u64 = 64 * RANKS_MAX as u64;

#[derive(Clone, Copy)]
pub(crate) struct Degree {
    pub setup: Setup,
}

impl Degree {
    fn home_count(&self) -> u16 {
        HOMES_MAX.min(self.setup.grid.cell_count() as u16)
    }

    /// The hash is seeded, so that no choice of ids puts all vertices in one cell.
    pub fn home(&self, vertex: u64) -> CellId {
        CellId((Coin::new(self.setup.seed).toss(vertex) % u64::from(self.home_count())) as u16)
    }

    fn lane_of_both(&self, CellId(one): CellId, CellId(other): CellId) -> Lane {
        Lane(1 + one.min(other) * self.home_count() + one.max(other))
    }

    /// The most that a cell with `edges` takes.
    pub fn cell_bytes(&self, edges: u64) -> u64 {
        edges * EDGE_BYTES + (self.setup.grid.cell_count() as u64 + 2) * MESSAGE_BYTES
    }
}

/// The deletion of a vertex goes to all cells, as any may be the home of a neighbour.
const LANE_OF_ALL: Lane = Lane(0);

impl Measure for Degree {
    fn setup(&self) -> Setup {
        self.setup
    }

    fn lane(&self, update: &Update) -> Lane {
        if update.op.is_on_edge() {
            self.lane_of_both(self.home(update.src), self.home(update.dst))
        } else {
            LANE_OF_ALL
        }
    }

    fn lanes_of(&self, cell: CellId) -> Vec<Lane> {
        let homes = (0..self.home_count()).map(CellId).filter(|_| cell.0 < self.home_count());
        homes.map(|other| self.lane_of_both(cell, other)).chain([LANE_OF_ALL]).collect()
    }

    fn peers(&self, _: CellId) -> Vec<CellId> {
        self.setup.grid.cells().collect()
    }

    fn home_of(&self, _: Key) -> CellId {
        CellId(0)
    }

    fn is_urgent(&self) -> bool {
        false
    }

    fn reserve(&self, request: &[Update], cell_bytes: &mut [u64]) {
        for update in request.iter().filter(|update| update.op == Op::Insert) {
            let [one, other] = [update.src, update.dst].map(|end| self.home(end).index());
            cell_bytes[one] += EDGE_BYTES;
            cell_bytes[other] += if other == one { 0 } else { EDGE_BYTES };
        }
    }

    fn weighed(&self, weights: &[Bytes]) -> Option<Need> {
        let edges =
            weights.iter().try_fold(0, |most, weight| Some(postcard::from_bytes::<u64>(weight).ok()?.max(most)))?;
        Some(Need { cell_bytes: self.cell_bytes(edges), ..Need::default() })
    }

    fn empty(&self) -> Outcome {
        let cell_bytes = self.cell_bytes(0);
        Outcome { summary: encode(&Summary::default()), cell_bytes, peak_bytes: cell_bytes, ..Outcome::default() }
    }

    fn new_cell(&self, cell: CellId) -> Box<dyn Cell> {
        Box::new(DegreeCell::new(*self, cell))
    }

    fn load_cell(&self, cell: CellId, saved: &mut dyn Read) -> io::Result<Box<dyn Cell>> {
        Ok(Box::new(DegreeCell::load(*self, cell, saved)?))
    }
}
