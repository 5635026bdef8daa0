//! Which solver a carrier belongs to in one pass.
//!
//! The cells of one column are the pass's relays, one for each row, and then its solvers. A carrier's solver follows from its
//! group. A load's is chosen by its relay. Few solvers are used if there is little to do, since each cut between them loses paths.
//!
//! No totals are needed for this. It is enough that the cells of a column agree about its carriers.

use crate::Matching;
use crate::layout::{Position, Side};
use crate::store::{GROUPS, Record};
use crate::tally::{Heard, Tally};
use crate::weight::Weight;

/// About what a solver needs for each edge, with its share of the vertices.
const EDGE_BYTES: u64 = 100;

#[derive(Clone, Copy)]
pub struct Partition {
    /// The column of the solvers, and the row of the first. The others follow it.
    pub first: [Position; 2],
    pub rows: Position,
    /// How many solvers get carriers from this column.
    pub count: u8,
}

impl Partition {
    /// For the work that this cell's column has `heard` of, in a graph of so many `items`.
    pub fn new(Matching { layout, budget, .. }: &Matching, first: [Position; 2], items: u64, heard: &Heard) -> Self {
        let ([columns, rows], Tally { dirty, active, inserted, .. }) =
            (Side::BOTH.map(|side| layout.line_len(side) as u64), heard.lines[Side::Right]);
        let quotas = budget.quotas(budget.working_bytes(items, inserted.max(heard.grid.inserted)), 0);
        // A cell sends about two edges for each dirty vertex, and one for each load that the search has reached.
        let wanted_bytes = (2 * dirty + active) * columns * EDGE_BYTES;
        let count = wanted_bytes.div_ceil(quotas.solver_bytes as u64).clamp(1, rows);
        Self { first, rows: rows as Position, count: count as u8 }
    }

    /// The column of the relays.
    pub fn column(self) -> Position {
        self.first[Side::Left]
    }

    /// The number of a carrier's solver.
    #[inline]
    pub fn solver<W: Weight>(self, record: Record<W>) -> u8 {
        (u16::from(record.group()) * u16::from(self.count) / u16::from(GROUPS)) as u8
    }

    pub fn row_of(self, solver: u8) -> Position {
        (self.first[Side::Right] + solver) % self.rows
    }
}
