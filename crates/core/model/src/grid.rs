//! Cells in rows and columns, so that a cell has about 2√N peers and any other cell is two hops away.

use serde::{Deserialize, Serialize};

use crate::CellId;

/// The shape of a measure's cells. Results depend on it, so it changes only by an entry in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grid {
    /// How many rows there are.
    pub rows: u16,
    /// How many columns there are.
    pub columns: u16,
}

impl Grid {
    /// The longest side. It lets a set of rows or columns be one `u32`.
    pub const SIDE_MAX: u16 = 32;

    /// A grid of `rows` by `columns` cells.
    pub fn new(rows: u16, columns: u16) -> Self {
        assert!((1..=Self::SIDE_MAX).contains(&rows) && (1..=Self::SIDE_MAX).contains(&columns));
        Self { rows, columns }
    }

    /// How many cells there are.
    pub fn cell_count(self) -> usize {
        usize::from(self.rows * self.columns)
    }

    /// Every cell, in order.
    pub fn cells(self) -> impl Iterator<Item = CellId> {
        (0..self.rows * self.columns).map(CellId)
    }

    /// The cell where a row and a column cross.
    #[inline]
    pub fn cell(self, row: u16, column: u16) -> CellId {
        CellId(row * self.columns + column)
    }

    /// The row that `cell` is in.
    #[inline]
    pub fn row(self, cell: CellId) -> u16 {
        cell.0 / self.columns
    }

    /// The column that `cell` is in.
    #[inline]
    pub fn column(self, cell: CellId) -> u16 {
        cell.0 % self.columns
    }

    /// The cells that share a row or a column with `cell`, itself included, in order.
    pub fn cross(self, cell: CellId) -> Vec<CellId> {
        self.cells().filter(|&c| self.row(c) == self.row(cell) || self.column(c) == self.column(cell)).collect()
    }

    /// How many wrapped diagonals there are. Each has a relay that brings it its updates.
    pub fn diagonal_count(self) -> u16 {
        self.rows.max(self.columns)
    }

    /// The wrapped diagonal that `cell` is on.
    ///
    /// A diagonal meets each row and column at most once, so a hub's updates spread over all the relays.
    pub fn diagonal(self, cell: CellId) -> u16 {
        (self.row(cell) + self.column(cell)) % self.diagonal_count()
    }

    /// The cells of one wrapped diagonal, in order.
    pub fn cells_on(self, diagonal: u16) -> impl Iterator<Item = CellId> {
        self.cells().filter(move |&cell| self.diagonal(cell) == diagonal)
    }
}
