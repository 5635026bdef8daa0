//! Which solver a vertex belongs to in one pass.
//!
//! The cells of one column are the pass's collectors, one for each row, and then its solvers. A carrier's solver follows from its
//! group. A load's is chosen by its collector. Few solvers are used if there is little to do, since each cut between them loses paths.
//!
//! When far more vertices are free than one column can take, half of them, by their groups, go to a second column.
//! In a grid of one row, so do half of the carriers of an audit with more gains than that, each with its bidders and its pairs.
//!
//! No totals are needed for this. It is enough that the cells of a row agree about its loads, and those of a column about
//! its carriers. If two lines estimate the work differently, a few edges are not used in this pass.

use crate::Matching;
use crate::job::Job;
use crate::layout::{Position, Side};
use crate::store::{Flag, GROUPS, Record, Slot, Store};
use crate::tally::{Heard, Tally};
use crate::weight::Weight;

/// About what a solver needs for each edge, with its share of the vertices.
const EDGE_BYTES: u64 = 100;

#[derive(Clone, Copy)]
pub struct Partition {
    /// The first column of solvers, and the second.
    pub columns: [Position; 2],
    /// Whether this cell's row uses the second, and whether its column does.
    is_split: [bool; 2],
    /// The bits of a group whose parity names its column. They change with each pass, and so do the edges between the columns.
    mask: u8,
    /// How many solvers of a column get carriers from here.
    count: u8,
    is_audit: bool,
}

impl Partition {
    /// For the work that the lines have `heard` of, in a graph of so many `items`.
    pub fn new(measure: &Matching, column: Position, items: u64, heard: &Heard, job: &Job) -> Self {
        let Matching { layout, budget, .. } = measure;
        let [columns, rows] = Side::BOTH.map(|side| layout.line_len(side) as u64);
        let solvers_for = |side: Side, edges: u64| {
            let working_bytes = budget.working_bytes(items, heard.lines[side].inserted.max(heard.grid.inserted));
            let wanted_bytes = edges * layout.line_len(side.other()) as u64 * EDGE_BYTES;
            wanted_bytes.div_ceil(budget.quotas(working_bytes, 0).solver_bytes as u64)
        };
        // A cell sends about two edges for each dirty vertex, and one for each load that the search has reached.
        let is_flooded = |side: Side| solvers_for(side, 2 * heard.lines[side].dirty) > 2 * rows;
        // A bid makes three pieces of news. A column of several cells might have no room to pass on twice as many.
        let is_split = |side: Side| if job.is_audit { rows == 1 } else { is_flooded(side) };
        let Tally { dirty, active, .. } = heard.lines[Side::Right];
        Self {
            columns: [column, ((u64::from(column) + 1) % columns) as Position],
            is_split: Side::BOTH.map(|side| job.may_split() && columns > 1 && is_split(side)),
            is_audit: job.is_audit,
            mask: (2 * job.passes + 1) as u8,
            // The whole grid waits for the slowest solver, so they are filled to a third if there are enough.
            count: solvers_for(Side::Right, 3 * (2 * dirty + active)).clamp(1, rows) as u8,
        }
    }

    /// The same with all vertices at the first solver, of the row and of the column if it takes the graph to be `whole`.
    pub fn with_one_solver(self, whole: [bool; 2]) -> Self {
        let is_split = Side::BOTH.map(|side| self.is_split[side] && !whole[side]);
        Self { is_split, count: if whole[Side::Right] { 1 } else { self.count }, ..self }
    }

    /// The same with all that a line decides left to the `coins` of the row and the column.
    #[cfg(feature = "planted-bugs")]
    pub fn scrambled(self, coins: [roundhouse_model::Coin; 2], rows: u16, may_split: bool) -> Self {
        let is_split = coins.map(|coin| may_split && self.columns[0] != self.columns[1] && coin.below(0, 2) == 0);
        Self { is_split, count: 1 + coins[Side::Right].below(1, rows.into()) as u8, ..self }
    }

    /// Which of the two columns a vertex goes to.
    #[inline]
    pub fn half<W: Weight>(self, side: Side, record: Record<W>) -> usize {
        let may_move = self.is_audit || !record.is(Flag::Full);
        usize::from(self.is_split[side] && may_move && (record.group() & self.mask).count_ones() % 2 == 1)
    }

    /// Which of the two columns an edge goes to. That is the same for all that are sent of one load.
    ///
    /// Of a load that an audit has not invited, only its pair is sent, so that can follow its carrier.
    #[inline]
    pub fn half_of_edge<W: Weight>(self, store: &Store<W>, slots: [Slot; 2]) -> usize {
        let is_outbid = self.is_audit && !store.sides[Side::Left].queues.active.has(slots[Side::Left]);
        let leader = if is_outbid { Side::Right } else { Side::Left };
        self.half(Side::Left, store.sides[leader].record(slots[leader]))
    }

    /// The number of a carrier's solver in its column.
    #[inline]
    pub fn solver<W: Weight>(self, record: Record<W>) -> u8 {
        (u16::from(record.group()) * u16::from(self.count) / u16::from(GROUPS)) as u8
    }
}
