//! Which solver gets which vertex in one pass.
//!
//! An edge reaches any cell in two hops: along the line of its *chooser* end to a *relay*, and from there along the
//! line of the other side to a solver. The solvers that one line of relays feeds are a *table*, and a solver's place
//! there is a *seat*. A vertex's table, and a chosen vertex's seat, follow from the shared coin and its shared state.
//! A chooser's edges all meet in one relay, which then picks the seat where the chooser has the best chances. So every
//! vertex has one solver, and yet, unlike in a random partition, a vertex with a single edge is never parted from it.

use roundhouse_model::Coin;
use serde::{Deserialize, Serialize};

use crate::budget::news_bytes;
use crate::layout::{Layout, Position, Side};
use crate::store::{COLOURS, State};

/// The share of the search's trees that one job gathers, and how many solvers they go to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Harvest {
    pub slice: u32,
    pub slices: u32,
    pub tables: u32,
    pub seats: u32,
}

impl Harvest {
    /// Spreads the trees over at least `solvers` solvers, in as few jobs and then as few tables as the grid allows.
    pub fn over(layout: &Layout, solvers: u32) -> Self {
        let solvers = solvers.clamp(1, COLOURS);
        let slices = solvers.div_ceil(layout.grid.cell_count() as u32);
        let tables = solvers.div_ceil(slices).div_ceil(layout.grid.rows.max(layout.grid.columns).into());
        Self { slice: 0, slices, tables, seats: solvers.div_ceil(slices * tables) }
    }
}

#[derive(Clone, Copy)]
pub struct Seating {
    pub chooser: Side,
    /// This pass's shared randomness.
    pub coin: Coin,
    pub harvest: Option<Harvest>,
    /// How many tables the grid has, and how many seats a table has.
    pub tables_max: u32,
    pub seats_max: u32,
    /// The first table and the first seat, which move from pass to pass so that all cells share the work.
    first: [u32; 2],
}

impl Seating {
    pub fn new(layout: &Layout, coin: Coin, harvest: Option<Harvest>) -> Self {
        // The repair uses one table, so tables run along the grid's longer side.
        let chooser = match layout.grid.rows.cmp(&layout.grid.columns) {
            std::cmp::Ordering::Less => Side::Right,
            std::cmp::Ordering::Equal => Side::BOTH[coin.below(0, 2) as usize],
            std::cmp::Ordering::Greater => Side::Left,
        };
        let [tables_max, seats_max] = [chooser, chooser.other()].map(|side| layout.line_len(side) as u32);
        let first = [coin.below(1, tables_max.into()) as u32, coin.below(2, seats_max.into()) as u32];
        Self { chooser, coin: coin.with(3), harvest, tables_max, seats_max, first }
    }

    /// The table of every vertex that is not being harvested.
    pub fn repair_table(&self) -> Position {
        self.table(0)
    }

    /// The seat of a chosen vertex that is not being harvested, when the repair uses so many `seats`.
    #[inline]
    pub fn repair_seat(&self, vertex: u64, seats: u32) -> Position {
        self.seat(self.coin.below(vertex, seats.into()) as u32)
    }

    /// The table and seat of a vertex that is being harvested.
    #[inline]
    pub fn harvested(&self, state: State) -> Option<(Position, Position)> {
        let (harvest, colour) = (self.harvest?, u32::from(state.colour()?));
        let solvers = harvest.tables * harvest.seats;
        let solver = (colour * harvest.slices * solvers / COLOURS).checked_sub(harvest.slice * solvers)?;
        (solver < solvers).then(|| (self.table(solver / harvest.seats), self.seat(solver % harvest.seats)))
    }

    /// How many bytes of news a solver may have for any one line, so that all solvers together stay within the cap.
    pub fn news_bytes_per_line(&self, line_bytes: usize) -> usize {
        news_bytes(line_bytes) / (self.seats_max * self.harvest.map_or(1, |harvest| harvest.tables)) as usize
    }

    pub fn table(&self, number: u32) -> Position {
        ((self.first[0] + number) % self.tables_max) as Position
    }

    fn seat(&self, number: u32) -> Position {
        ((self.first[1] + number) % self.seats_max) as Position
    }
}
