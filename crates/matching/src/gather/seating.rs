//! Which solver gets which vertex in one pass.
//!
//! An edge reaches any cell in two hops: along the line of its *chooser* end to a *relay*, and from there along the
//! line of the other side to a solver. The solvers that one line of relays feeds are a *table*, and a solver's place
//! there is a *seat*. A vertex's table, and a chosen vertex's seat, follow from the shared coin and from what its whole
//! line knows. A chooser's edges all meet in one relay, which then picks the seat where the chooser has the best
//! chances. So every vertex has one solver, and yet, unlike in a random partition, one table parts no vertex from its
//! only edge.

use roundhouse_model::Coin;
use serde::{Deserialize, Serialize};

use crate::layout::{Layout, Position, Side};
use crate::store::{COLOURS, Colour, State};

/// The share of the forest that one job gathers, and how many solvers it goes to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Harvest {
    slice: u32,
    slices: u32,
    pub tables: u32,
    pub seats: u32,
}

impl Harvest {
    /// Spreads the trees over at least `solvers` solvers, in as few jobs and then as few tables as the grid allows.
    pub fn over(layout: &Layout, solvers: u32) -> Self {
        let solvers = solvers.clamp(1, COLOURS);
        let slices = solvers.div_ceil(layout.grid.cell_count() as u32);
        let tables = solvers.div_ceil(slices).div_ceil(layout.long_line_len() as u32);
        Self { slice: 0, slices, tables, seats: solvers.div_ceil(slices * tables) }
    }

    /// Which solver, of those in all slices, gets the trees of `colour`.
    #[inline]
    pub fn solver_of(&self, colour: Colour) -> u32 {
        u32::from(colour) * (self.slices * self.tables * self.seats) / COLOURS
    }

    pub fn next_slice(self) -> Option<Self> {
        (self.slice + 1 < self.slices).then_some(Self { slice: self.slice + 1, ..self })
    }
}

/// What a pass gathers beside residual edges.
#[derive(Clone, Copy)]
pub enum Extra {
    Nothing,
    /// The whole of a small graph.
    Everything,
    Forest(Harvest),
    /// The guests of the walks, at so many seats of the first table.
    Party(u32),
}

#[derive(Clone, Copy)]
pub struct Seating {
    pub chooser: Side,
    pub extra: Extra,
    /// The coin that seats free vertices.
    pub coin: Coin,
    /// How many tables the grid has, and how many seats a table has.
    pub tables_max: u32,
    pub seats_max: u32,
    /// The first table and the first seat, which move from pass to pass so that all cells share the work.
    first: [u32; 2],
}

impl Seating {
    /// The seating of the pass whose shared randomness is `coin`.
    pub fn new(layout: &Layout, coin: Coin, extra: Extra) -> Self {
        // Most passes use one table, so tables run along the grid's longer side.
        let chooser = match layout.grid.rows.cmp(&layout.grid.columns) {
            std::cmp::Ordering::Less => Side::Right,
            std::cmp::Ordering::Equal => Side::BOTH[coin.below(0, 2) as usize],
            std::cmp::Ordering::Greater => Side::Left,
        };
        let [tables_max, seats_max] = [chooser, chooser.other()].map(|side| layout.line_len(side) as u32);
        let first = [coin.below(1, tables_max.into()) as u32, coin.below(2, seats_max.into()) as u32];
        Self { chooser, extra, coin: coin.with(3), tables_max, seats_max, first }
    }

    pub fn with_coin(self, coin: Coin) -> Self {
        Self { coin, ..self }
    }

    /// The seat of a chosen vertex that is free and is not being harvested, when its table uses so many `seats`.
    #[inline]
    pub fn hashed_seat(&self, vertex: u64, seats: u32) -> Position {
        self.seat(self.coin.below(vertex, seats.into()) as u32)
    }

    /// The table and seat of a vertex that is being harvested.
    #[inline]
    pub fn harvested(&self, state: State) -> Option<(Position, Position)> {
        let Extra::Forest(harvest) = self.extra else { return None };
        let solvers = harvest.tables * harvest.seats;
        let solver = harvest.solver_of(state.colour()?).checked_sub(harvest.slice * solvers)?;
        (solver < solvers).then(|| (self.table(solver / harvest.seats), self.seat(solver % harvest.seats)))
    }

    /// The seat of a vertex whose pair is a guest, if the pass gathers those.
    #[inline]
    pub fn guest_seat(&self, state: State) -> Option<Position> {
        let Extra::Party(_) = self.extra else { return None };
        state.tag().map(|tag| self.seat(tag.part(self.seats_min())))
    }

    /// The fewest seats that free vertices are spread over, so that the roots of walks sit with their guests.
    #[inline]
    pub fn seats_min(&self) -> u32 {
        if let Extra::Party(seats) = self.extra { seats.min(self.seats_max) } else { 1 }
    }

    #[inline]
    pub fn table(&self, number: u32) -> Position {
        wrap(self.first[0] + number, self.tables_max)
    }

    #[inline]
    fn seat(&self, number: u32) -> Position {
        wrap(self.first[1] + number, self.seats_max)
    }
}

#[inline]
fn wrap(position: u32, len: u32) -> Position {
    position.checked_sub(len).unwrap_or(position) as Position
}
