//! The matching as a [`Measure`].

use std::io::{self, Read};

use roundhouse_model::{CellId, Lane, Op, Update};
use roundhouse_rounds::{Cell, Measure, Outcome, Setup};

use crate::layout::Layout;
use crate::propose::{EDGE_BYTES, EMPTY_BYTES, ProposingCell};
use crate::{Side, Summary};

/// The measure of the `compat` graph.
#[derive(Clone, Debug)]
pub struct Matching {
    setup: Setup,
    layout: Layout,
}

impl Matching {
    /// The measure for one cluster.
    pub fn new(setup: Setup) -> Self {
        Self { setup, layout: Layout::new(setup.seed, setup.grid) }
    }

    /// The cell whose view has the mate of `vertex`, in the table [`Side::table`].
    pub fn home(&self, side: Side, vertex: u64) -> CellId {
        self.layout.home(side, vertex)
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
            Op::Insert | Op::Delete => Lane(self.layout.cell_of(update.src, update.dst).0),
            Op::DeleteLeft | Op::DeleteVertex => self.row_lane(self.home(Side::Left, update.src)),
            Op::DeleteRight => self.column_lane(self.home(Side::Right, update.src)),
        }
    }

    fn lanes_of(&self, cell: CellId) -> Vec<Lane> {
        vec![Lane(cell.0), self.row_lane(cell), self.column_lane(cell)]
    }

    fn reserve(&self, request: &[Update], cell_bytes: &mut [u64]) {
        for update in request.iter().filter(|update| update.op == Op::Insert) {
            cell_bytes[self.layout.cell_of(update.src, update.dst).index()] += EDGE_BYTES;
        }
    }

    fn empty(&self) -> Outcome {
        Outcome { summary: Summary::default().encode(), cell_bytes: EMPTY_BYTES, unfinished: false }
    }

    fn new_cell(&self, cell: CellId) -> Box<dyn Cell> {
        Box::new(ProposingCell::new(self.layout, cell))
    }

    fn load_cell(&self, cell: CellId, saved: &mut dyn Read) -> io::Result<Box<dyn Cell>> {
        Ok(Box::new(ProposingCell::load(self.layout, cell, saved)?))
    }
}
