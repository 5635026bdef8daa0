//! Where vertices and edges live on the grid.
//!
//! All edges of a left vertex are in one row, and all edges of a right vertex in one column. The code treats the two
//! alike: a vertex has a *line*, and a cell has a *position* in each of its two lines.

use std::ops::{Index, IndexMut};

use roundhouse_model::{CellId, Coin, Grid, Op, Update};
use serde::{Deserialize, Serialize};

/// One of the two kinds of vertex.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Side {
    /// An edge's first end, such as a load. All its edges are in one row.
    #[default]
    Left,
    /// An edge's second end, such as a carrier. All its edges are in one column.
    Right,
}

impl Side {
    pub(crate) const BOTH: [Side; 2] = [Side::Left, Side::Right];

    /// That of the vertex `src` of such an update.
    pub(crate) fn of(op: Op) -> Self {
        if op.is_on_right() { Self::Right } else { Self::Left }
    }

    pub(crate) fn other(self) -> Side {
        match self {
            Side::Left => Side::Right,
            Side::Right => Side::Left,
        }
    }

    /// `own` on this side and `other` on the other, as `[left, right]`.
    pub(crate) fn arrange<T>(self, own: T, other: T) -> [T; 2] {
        match self {
            Side::Left => [own, other],
            Side::Right => [other, own],
        }
    }

    /// This side's half of `both`, and the other side's.
    pub(crate) fn split<T>(self, both: &mut [T; 2]) -> (&mut T, &mut T) {
        let [left, right] = both;
        self.arrange(left, right).into()
    }
}

impl From<roundhouse_rounds::Side> for Side {
    fn from(side: roundhouse_rounds::Side) -> Self {
        if side == roundhouse_rounds::Side::Left { Side::Left } else { Side::Right }
    }
}

impl From<Side> for roundhouse_rounds::Side {
    fn from(side: Side) -> Self {
        [Self::Left, Self::Right][side]
    }
}

impl<T> Index<Side> for [T; 2] {
    type Output = T;

    fn index(&self, side: Side) -> &T {
        &self[side as usize]
    }
}

impl<T> IndexMut<Side> for [T; 2] {
    fn index_mut(&mut self, side: Side) -> &mut T {
        &mut self[side as usize]
    }
}

/// A cell's place along a row or a column.
pub(crate) type Position = u8;

/// The seeded map from vertices to cells.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Layout {
    pub grid: Grid,
    coins: [Coin; 2],
    /// The bits of an id that decide its line.
    pub placing_bits: u64,
}

impl Layout {
    pub fn new(seed: u64, grid: Grid) -> Self {
        Self { grid, coins: Side::BOTH.map(|side| Coin::new(seed).with(side as u64)), placing_bits: u64::MAX }
    }

    /// How many cells a line of `side` has.
    pub fn line_len(&self, side: Side) -> usize {
        usize::from([self.grid.columns, self.grid.rows][side])
    }

    /// Which line has the edges of `vertex`. That is also its position in every line of the other side.
    #[inline]
    pub fn line(&self, side: Side, vertex: u64) -> Position {
        scale((self.coins[side].toss(vertex & self.placing_bits) >> 48) as u16, self.line_len(side.other()))
    }

    /// Where in its line the home of `vertex` is.
    #[inline]
    pub fn home_position(&self, side: Side, vertex: u64) -> Position {
        scale((self.coins[side].toss(vertex) >> 32) as u16, self.line_len(side))
    }

    /// The cell at `position` in line number `line` of `side`.
    #[inline]
    pub fn cell(&self, side: Side, line: Position, position: Position) -> CellId {
        let [row, column] = side.arrange(line, position);
        self.grid.cell(row.into(), column.into())
    }

    pub fn home(&self, side: Side, vertex: u64) -> CellId {
        self.cell(side, self.line(side, vertex), self.home_position(side, vertex))
    }

    /// The cells of one line.
    pub fn cells_of(&self, side: Side, line: Position) -> impl Iterator<Item = CellId> {
        (0..self.line_len(side)).map(move |position| self.cell(side, line, position as Position))
    }

    #[inline]
    pub fn cell_of(&self, left: u64, right: u64) -> CellId {
        self.cell(Side::Left, self.line(Side::Left, left), self.line(Side::Right, right))
    }

    /// The cells that keep the deadline which `update` sets: its edge's, or all of its vertex's line.
    pub fn keepers(&self, update: &Update) -> impl Iterator<Item = CellId> {
        let side = Side::of(update.op);
        let only = update.op.is_on_edge().then(|| self.cell_of(update.src, update.dst));
        self.cells_of(side, self.line(side, update.src)).filter(move |&cell| only.is_none_or(|only| only == cell))
    }

    /// The positions of `cell` in its row and in its column.
    pub fn positions(&self, cell: CellId) -> [Position; 2] {
        [self.grid.column(cell) as Position, self.grid.row(cell) as Position]
    }
}

fn scale(fraction: u16, len: usize) -> Position {
    ((usize::from(fraction) * len) >> 16) as Position
}
