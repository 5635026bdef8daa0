//! Text ids, as a layer around a measure that knows only numbers.
//!
//! A vertex's *line* is the cells that would hear of its deletion: a row, a column, or all. Every one of them is told the
//! vertex's name before each request that uses it, and keeps it in a [table](table). They hear the same names in the same
//! order, so they give them the same ids without a word between them. The measure's own cell sees only those.
//!
//! A name's id is its FNV-1a, so the measure's digests are the contract's as they stand. If another name has that id
//! already, it gets an *alias*, which has the same [`PLACING_BITS`] and so lies in the same cells. Texts are compared in
//! full, so no hash decides whether two are one vertex. While a graph has any alias, [two more exchanges](digests) after
//! each job put the digests right.
//!
//! With each job's first exchange goes [an opening](opening), by which the cells of a line find the names that none of
//! them uses any more. One of them, the name's *home*, also keeps it in its [view](view), for readers of older batches.
//!
//! The price is that a name is kept once for each cell of its line. `journal/text-ids.md` has the other options.

mod cell;
mod claims;
mod digests;
mod meanings;
mod namer;
mod opening;
mod stand_ins;
mod table;
mod view;

use std::any::Any;
use std::io::{self, Read};
use std::sync::Arc;

use bytes::Bytes;
use roundhouse_model::{CellId, Lane, NamePiece, Op, PLACING_BITS, Purpose, Update};

use self::cell::NamedCell;
pub use self::namer::Namer;
use self::stand_ins::StandIns;
pub use self::table::{LiveNames, NameTables, WeakNameTables};
pub use self::view::{NAME_TABLES, ViewedNames, may_hide_a_change, names_key};
use crate::{Cell, EdgeSource, Key, Measure, Need, Outcome, Ramp, Setup, Side, Slope};

const SIDES: [Side; 2] = [Side::Left, Side::Right];

/// A measure whose graphs can have text ids. It must choose an edge's cell by the [`PLACING_BITS`] of its ends alone.
///
/// If it is bipartite, a left vertex's edges are in one row, a right vertex's in one column, and its cells list their
/// [`neighbours`](Cell::neighbours) and know each [`mate`](Cell::mate). If not, all its cells are peers.
pub trait Nameable: Measure {
    /// Whether it has left and right vertices.
    fn is_bipartite(&self) -> bool;

    /// A cell that would hear of the vertex's deletion. They should spread evenly.
    fn home_of_vertex(&self, side: Side, vertex: u64) -> CellId;

    /// What an insert, a capacity or a pair adds to its digest.
    fn digest_term(&self, update: &Update) -> u64;

    /// The tables that have each pair at the home of its left end and of its right end, by that end and then the other.
    fn pair_tables(&self) -> Option<[u8; 2]> {
        None
    }

    /// How many edges a summary counts.
    fn edge_count(&self, summary: &[u8]) -> u64;

    /// A summary with so much added to the digests of the graph and of the pairs.
    fn amend(&self, summary: &[u8], digests: [u64; 2]) -> Bytes;
}

/// A measure, for a graph with text ids.
#[derive(Clone)]
pub struct Named {
    inner: Arc<dyn Nameable>,
    setup: Setup,
    is_bipartite: bool,
}

impl Named {
    /// `inner` may have been given less memory than `setup` says, to leave some for the names.
    pub fn new(inner: impl Nameable, setup: Setup) -> Self {
        Self { is_bipartite: inner.is_bipartite(), inner: Arc::new(inner), setup }
    }

    /// `measure`, if its graph has text ids.
    pub fn of(measure: &dyn Measure) -> Option<&Self> {
        (measure as &dyn Any).downcast_ref()
    }

    /// What is inside `measure` if its graph has text ids, and else itself.
    pub fn unwrapped(measure: &dyn Measure) -> &dyn Measure {
        Self::of(measure).map_or(measure, |named| &*named.inner)
    }

    /// The side whose names an edge's end has. A graph without sides has only left ones.
    pub fn side(&self, end: Side) -> Side {
        if self.is_bipartite { end } else { Side::Left }
    }

    /// The cell whose view has the name of `vertex`, and all that it may collide with.
    pub fn home(&self, side: Side, vertex: u64) -> CellId {
        self.inner.home_of_vertex(side, vertex & PLACING_BITS)
    }

    /// The cells that have the same names of `side` as `cell` has.
    fn line(&self, side: Side, cell: CellId) -> impl Iterator<Item = CellId> + use<> {
        let grid = self.setup.grid;
        let (first, step, count) = match side {
            _ if !self.is_bipartite => (0, 1, grid.rows * grid.columns),
            Side::Left => (grid.cell(grid.row(cell), 0).0, 1, grid.columns),
            Side::Right => (grid.column(cell), grid.columns, grid.rows),
        };
        (0..count).map(move |place| CellId(first + place * step))
    }

    /// The cell that has an edge of a bipartite graph.
    fn cell_of(&self, left: u64, right: u64) -> CellId {
        let grid = self.setup.grid;
        grid.cell(grid.row(self.home(Side::Left, left)), grid.column(self.home(Side::Right, right)))
    }

    /// The most that a cell takes for so many names with so much text.
    fn names_bytes(&self, count: u64, text_bytes: u64) -> u64 {
        // A bit for each name is sent to each cell of the line, and one comes back from each.
        let line_len = SIDES.map(|side| self.line(side, CellId(0)).size_hint().0 as u64);
        table::bytes_for(count, text_bytes) + count * line_len[0].max(line_len[1]).div_ceil(4)
    }

    /// The inner measure's `need` in a cell that has `names_bytes` too.
    fn need_with(need: Need, names_bytes: u64) -> Need {
        let more_bytes = cell::FIXED_BYTES + names_bytes;
        // What is reserved for a name may all be taken.
        let raise =
            |it: Slope| Slope { start_bytes: it.start_bytes + more_bytes, thousandths: it.thousandths.max(1000) };
        let ceiling = need.ramp.ceiling.map(|slopes| slopes.map(raise));
        Need { cell_bytes: need.cell_bytes + more_bytes, ramp: Ramp { ceiling, ..need.ramp } }
    }

    fn outcome_with(outcome: Outcome, names_bytes: u64) -> Outcome {
        let Need { cell_bytes, ramp } = Self::need_with(outcome.need(), names_bytes);
        Outcome { cell_bytes, peak_bytes: outcome.peak_bytes + cell::FIXED_BYTES + names_bytes, ramp, ..outcome }
    }
}

/// The most that any row's names and any column's names take together. A job's outcome asks for that in every cell.
fn most_bytes(each: impl Iterator<Item = [u64; 2]>) -> u64 {
    each.fold([0; 2], |most, bytes| [most[0].max(bytes[0]), most[1].max(bytes[1])]).iter().sum()
}

fn side_of(is_right: bool) -> Side {
    SIDES[usize::from(is_right)]
}

#[deny(clippy::missing_trait_methods)]
impl Measure for Named {
    fn setup(&self) -> Setup {
        self.setup
    }

    fn lane(&self, update: &Update) -> Lane {
        let op = match NamePiece::of(update) {
            None => return self.inner.lane(update),
            Some(_) if !self.is_bipartite => Op::DeleteVertex,
            Some(piece) if piece.is_right() => Op::DeleteRight,
            Some(_) => Op::DeleteLeft,
        };
        self.inner.lane(&Update::on_vertex(op, update.src))
    }

    fn lanes_of(&self, cell: CellId) -> Vec<Lane> {
        self.inner.lanes_of(cell)
    }

    fn peers(&self, cell: CellId) -> Vec<CellId> {
        self.inner.peers(cell)
    }

    fn home_of(&self, key: Key) -> CellId {
        let side = SIDES.into_iter().find(|&side| NAME_TABLES[side as usize] == key.table);
        side.map_or_else(|| self.inner.home_of(key), |side| self.home(side, key.id))
    }

    fn has_most_vertices(&self) -> bool {
        self.inner.has_most_vertices()
    }

    fn is_urgent(&self) -> bool {
        self.inner.is_urgent()
    }

    fn edge_source(&self) -> Option<EdgeSource> {
        self.inner.edge_source()
    }

    fn reserve(&self, request: &[Update], cell_bytes: &mut [u64]) {
        let (mut plain, mut homes_bytes) = (Vec::new(), vec![[0; 2]; cell_bytes.len()]);
        let (name_bytes, byte_thousandths) = (self.names_bytes(1, 0), self.names_bytes(0, 1000));
        let mut stand_ins = SIDES.map(|_| StandIns::new(self.setup.seed));
        for update in request {
            match NamePiece::of(update) {
                None => {
                    let src = stand_ins[usize::from(update.op.is_on_right())].of(update.src);
                    let far = &stand_ins[self.side(Side::Right) as usize];
                    plain.push(Update {
                        src,
                        dst: if update.op.is_on_edge() { far.of(update.dst) } else { update.dst },
                        ..*update
                    });
                }
                Some(piece) if piece.purpose() == Purpose::Mention => {}
                Some(piece) => {
                    let side = side_of(piece.is_right());
                    if piece.purpose() == Purpose::Admit {
                        stand_ins[side as usize].hear(update, piece);
                    }
                    homes_bytes[self.home(side, update.src).index()][side as usize] += name_bytes
                        * u64::from(piece.is_first())
                        + (byte_thousandths * piece.len_bytes() as u64).div_ceil(1000);
                }
            }
        }
        self.inner.reserve(&plain, cell_bytes);
        for (home, both_bytes) in self.setup.grid.cells().zip(homes_bytes) {
            for (side, bytes) in SIDES.into_iter().zip(both_bytes).filter(|&(_, bytes)| bytes > 0) {
                self.line(side, home).for_each(|cell| cell_bytes[cell.index()] += bytes);
            }
        }
    }

    fn weighed(&self, weights: &[Bytes]) -> Option<Need> {
        let own = |weight: &Bytes| weight.first_chunk::<16>().map(|&bytes| bytemuck::cast::<_, [u64; 2]>(bytes));
        let names_bytes = most_bytes(weights.iter().map(own).collect::<Option<Vec<_>>>()?.into_iter());
        let inner = Vec::from_iter(weights.iter().map(|weight| weight.slice(16..)));
        Some(Self::need_with(self.inner.weighed(&inner)?, names_bytes))
    }

    /// Each cell's figures end with those of its two tables.
    fn forecast_need(&self, sums: &[u64]) -> Option<Need> {
        let width = Some(sums.len() / self.setup.grid.cell_count()).filter(|&width| width > 2)?;
        let cells = || sums.chunks_exact(width).filter_map(|figures| figures.split_last_chunk::<2>());
        let inner = Vec::from_iter(cells().flat_map(|(inner, _)| inner.iter().copied()));
        Some(Self::need_with(self.inner.forecast_need(&inner)?, most_bytes(cells().map(|(_, &own)| own))))
    }

    /// A client can make names that share their placing bits.
    fn need_by_chance(&self, _: &dyn Measure, _: Need, _: u64) -> Option<Need> {
        None
    }

    /// For names as long as a UUID.
    fn typical_need(&self, edges: u64, vertices: [u64; 2]) -> Option<Need> {
        let lines = if self.is_bipartite { [self.setup.grid.rows, self.setup.grid.columns] } else { [1; 2] };
        let count = vertices[0] / u64::from(lines[0]) + vertices[1] / u64::from(lines[1]);
        Some(Self::need_with(self.inner.typical_need(edges, vertices)?, self.names_bytes(count, 36 * count)))
    }

    fn empty(&self) -> Outcome {
        Self::outcome_with(self.inner.empty(), 0)
    }

    fn new_cell(&self, cell: CellId) -> Box<dyn Cell> {
        Box::new(NamedCell::new(self.clone(), cell))
    }

    fn load_cell(&self, cell: CellId, saved: &mut dyn Read) -> io::Result<Box<dyn Cell>> {
        Ok(Box::new(NamedCell::load(self.clone(), cell, saved)?))
    }
}
