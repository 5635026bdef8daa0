//! Where vertices and edges live on the grid.

use roundhouse_model::{CellId, Coin, Grid};

/// One of the two kinds of vertex.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Side {
    /// An edge's first end, such as a load. All its edges are in one row.
    Left,
    /// An edge's second end, such as a carrier. All its edges are in one column.
    Right,
}

impl Side {
    /// The table of a cell's view that maps this side's matched vertices to their mates.
    pub fn table(self) -> u8 {
        self as u8
    }
}

/// The seeded map from vertices to cells.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Layout {
    pub grid: Grid,
    coin: Coin,
}

impl Layout {
    pub fn new(seed: u64, grid: Grid) -> Self {
        Self { grid, coin: Coin::new(seed) }
    }

    pub fn home(&self, side: Side, vertex: u64) -> CellId {
        CellId(self.coin.with(side as u64).below(vertex, self.grid.cell_count() as u64) as u16)
    }

    pub fn cell_of(&self, left: u64, right: u64) -> CellId {
        self.grid.cell(self.grid.row(self.home(Side::Left, left)), self.grid.column(self.home(Side::Right, right)))
    }
}
