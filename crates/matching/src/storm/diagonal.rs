//! Which cells solve in place, and whose vertices they have.

use roundhouse_model::Coin;

use crate::layout::{Layout, Position, Side};

/// A solver's number, which is that of its line on the chosen side.
pub type Solver = Position;

/// One cell in each of the grid's shorter lines, as one cell sees them. A longer line has one or more.
#[derive(Clone, Copy)]
pub struct Diagonal {
    /// The side that has the longer lines. Only its vertices visit.
    pub chooser: Side,
    pub coin: Coin,
    /// How many solvers there are, and over how many of the choosers' lines.
    pub solvers: u8,
    lines: u8,
    /// It moves on with every storm. The next may delete the very pairs that this one finds, which are the best
    /// edges of these cells.
    shift: u8,
    here: [Position; 2],
}

impl Diagonal {
    /// The diagonal after so many `storms`, in the job whose shared randomness is `coin`.
    pub fn new(layout: &Layout, here: [Position; 2], storms: u64, coin: Coin) -> Self {
        let chooser = if layout.grid.rows <= layout.grid.columns { Side::Left } else { Side::Right };
        let [solvers, lines] = [chooser, chooser.other()].map(|side| layout.line_len(side) as u8);
        Self { chooser, coin, solvers, lines, shift: (storms % u64::from(lines)) as u8, here }
    }

    /// The one solver in this cell's line on the chosen side.
    #[inline]
    pub fn across(&self) -> Solver {
        self.here[self.chooser]
    }

    /// Where in that line it is.
    #[inline]
    pub fn position_across(&self) -> Position {
        (self.across() + self.shift) % self.lines
    }

    /// Whether this cell is a solver.
    pub fn is_here(&self) -> bool {
        self.position_across() == self.here[self.chooser.other()]
    }

    /// How many solvers this cell's line of `side` has.
    pub fn solvers_in_line(&self, side: Side) -> usize {
        if side == self.chooser { (self.solvers - self.first_along()).div_ceil(self.lines).into() } else { 1 }
    }

    /// The solver of a free vertex of this cell's lines, unless it visits another.
    #[inline]
    pub fn residence(&self, side: Side, vertex: u64) -> Solver {
        match self.solvers_in_line(side) {
            _ if side != self.chooser => self.across(),
            1 => self.first_along(),
            solvers => self.first_along() + self.lines * self.coin.below(vertex, solvers as u64) as u8,
        }
    }

    /// The lowest solver in this cell's line on the choosers' side.
    #[inline]
    fn first_along(&self) -> Solver {
        (self.here[self.chooser.other()] + self.lines - self.shift) % self.lines
    }
}
