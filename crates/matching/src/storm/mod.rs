//! After a storm or a great batch: solving where the edges already are.
//!
//! A gather carries a few edges for each free vertex at most, and when most vertices are free that is far too few. But
//! the grid is itself a random partition. The cells of a *diagonal* share no vertex, and each has one in √N of the edges
//! of its vertices. So they can all solve at once, with nothing gathered, and their pairs reach both lines in one exchange.
//!
//! That leaves out the scarce vertices, which have no edge in their own solver. Each of those then *visits* the solver
//! where it has the most neighbours, which solves again and makes room for it along augmenting paths.
//!
//! | stage | what happens | module |
//! |---|---|---|
//! | settle | the diagonal matches its own free vertices | `hosting` |
//! | offer | each cell tells the line what it has for a vertex that is still free | `visits` |
//! | visit | the cell with the best offer sends its edges to the solver | `visits` |
//! | host | the solver takes its own pairs and the visitors | `hosting` |
//! | forward | the owner of a visitor's pair tells the visitor's line | `news` |
//!
//! A vertex has one solver at a time: a pair has its owner, and a free vertex follows offers that its whole line heard.

mod diagonal;
mod hosting;
mod visits;

pub use diagonal::Diagonal;
pub use hosting::{Guests, solve_in_place};
pub use visits::{offer, visit};

use crate::budget::news_bytes;
use crate::layout::Layout;
use crate::records::{Paired, Sampled};
use crate::tally::Tally;
use crate::word::Word;

/// The edges that a gather should bring for each free vertex, to do as well as solving in place.
const EDGES_PER_FREED: u64 = 4;
/// A batch matters if it adds this share of the graph, and one vertex for so many pairs may have residual edges.
const EDGES_PER_INSERT: u64 = 8;
const PAIRS_PER_DIRTY: u64 = 32;
/// Hubs alone make no more vertices dirty than this.
const DIRTY_MIN: u64 = 64;

/// The graph as all cells knew it before the job, and what one pass of this job can carry.
#[derive(Clone, Copy)]
pub struct Forecast {
    pub layout: Layout,
    pub edges: u64,
    pub pairs: u64,
    pub line_bytes: usize,
}

impl Forecast {
    /// If the job whose first step had this tally is too much for a gather, how many steps its broken pairs still need.
    pub fn storm(&self, opening: &Tally) -> Option<u64> {
        // The second step has taken its part of them, and the first of the storm's own will take a few.
        let drains = opening.unannounced.saturating_sub(self.news_pairs() * 5 / 4).div_ceil(self.news_pairs());
        (self.is_great(opening) || opening.unannounced > 0 || self.is_swamped_by(opening.broken)).then_some(drains)
    }

    /// Whether so many `broken` pairs leave more edges than a table takes, or need more news than a pass can spread.
    pub fn is_swamped_by(&self, broken: u64) -> bool {
        let share = broken as f64 / self.pairs.max(1) as f64;
        let residual_edges = (self.edges as f64 * share * share) as u64;
        (broken * EDGES_PER_FREED).min(residual_edges) > self.table_edges() || broken > self.news_pairs()
    }

    /// Whether a batch has inserted so much that a table would see less of it than the diagonal does.
    fn is_great(&self, &Tally { inserted, dirty, .. }: &Tally) -> bool {
        let matters = inserted > self.edges / EDGES_PER_INSERT && dirty > DIRTY_MIN + self.pairs / PAIRS_PER_DIRTY;
        let seen_in_place = inserted / u64::from(self.layout.grid.rows.min(self.layout.grid.columns));
        matters && seen_in_place.max(inserted.min(dirty * EDGES_PER_FREED)) > self.table_edges()
    }

    /// How many pairs one exchange can tell of, in the whole grid.
    fn news_pairs(&self) -> u64 {
        let lines = self.layout.grid.rows.min(self.layout.grid.columns);
        u64::from(lines) * (news_bytes(self.line_bytes) / Paired::BYTES) as u64
    }

    fn table_edges(&self) -> u64 {
        u64::from(self.layout.grid.rows.max(self.layout.grid.columns)) * (self.line_bytes / Sampled::BYTES) as u64
    }
}
