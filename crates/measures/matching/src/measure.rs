//! The matching as a [`Measure`].

use std::io::{self, Read};

use bytes::Bytes;
use roundhouse_model::{CellId, Lane, Op, Update};
use roundhouse_rounds::{Cell, EdgeSource, Key, Measure, Need, Outcome, Setup};

use crate::auction::AuctionCell;
use crate::blocks::BlocksCell;
use crate::charged::Charged;
use crate::exact::ExactCell;
use crate::store::Contents;
use crate::{Matching, Side, Summary, Table, forecast, probe};

impl Matching {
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

impl Matching {
    /// How many more edges a graph may get that has at most so many loads, if its matching's weight is to fit in 64 bits.
    ///
    /// Each may bring a load. Nothing less than the loads bounds the pairs, as one update of a capacity can let a million more be made.
    pub(crate) fn edges_left(&self, loads_max: u64) -> Option<u64> {
        self.is_weighted.then(|| (u64::MAX / u64::from(u32::MAX)).saturating_sub(loads_max))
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
            Op::Time | Op::Group => Lane::ALL_CELLS,
            _ => self.row_lane(self.home(Side::Left, update.src)),
        }
    }

    fn lanes_of(&self, cell: CellId) -> Vec<Lane> {
        let crosses = self.setup.grid.cross(cell).into_iter().map(|peer| self.cross_lane(peer));
        [Lane(cell.0), self.row_lane(cell), self.column_lane(cell)].into_iter().chain(crosses).collect()
    }

    fn peers(&self, cell: CellId) -> Vec<CellId> {
        if self.blocks.is_some() { self.setup.grid.cells().collect() } else { self.setup.grid.cross(cell) }
    }

    fn home_of(&self, key: Key) -> CellId {
        if key.table == Table::Deadlines as u8 {
            return self.layout.cell_of(key.id, key.second);
        }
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
                if let Some(entry_bytes) = self.budget.entry_bytes {
                    if std::mem::replace(positions, *positions | 1 << copy) & (1 << copy) == 0 {
                        let bytes = record_bytes[side] + self.budget.links_bytes(1, 0);
                        cell_bytes[layout.cell(side, lines[side], copy).index()] += bytes;
                        cell_bytes[layout.cell(side, lines[side], home).index()] += entry_bytes[side];
                    }
                    continue;
                }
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
            edges_left: self.edges_left(0),
            ..Outcome::default()
        }
    }

    fn new_cell(&self, cell: CellId) -> Box<dyn Cell> {
        match self.is_weighted {
            true if self.blocks.is_some() => Box::new(BlocksCell::<u32>::new(self.clone(), cell)),
            false if self.blocks.is_some() => Box::new(BlocksCell::<()>::new(self.clone(), cell)),
            true if self.exact.is_some() => Box::new(ExactCell::<u32>::new(self.clone())),
            false if self.exact.is_some() => Box::new(ExactCell::<()>::new(self.clone())),
            true => Box::new(AuctionCell::<u32>::new(self.clone(), cell)),
            false => Box::new(AuctionCell::<()>::new(self.clone(), cell)),
        }
    }

    fn load_cell(&self, cell: CellId, saved: &mut dyn Read) -> io::Result<Box<dyn Cell>> {
        Ok(match self.is_weighted {
            true if self.blocks.is_some() => Box::new(BlocksCell::<u32>::load(self.clone(), cell, saved)?),
            false if self.blocks.is_some() => Box::new(BlocksCell::<()>::load(self.clone(), cell, saved)?),
            true if self.exact.is_some() => Box::new(ExactCell::<u32>::load(self.clone(), saved)?),
            false if self.exact.is_some() => Box::new(ExactCell::<()>::load(self.clone(), saved)?),
            true => Box::new(AuctionCell::<u32>::load(self.clone(), cell, saved)?),
            false => Box::new(AuctionCell::<()>::load(self.clone(), cell, saved)?),
        })
    }
}
