//! When a job may end, and what the next one will do. Every cell decides this alike, from the grid's tally.

use roundhouse_model::Coin;
use roundhouse_rounds::Outcome;
use serde::{Deserialize, Serialize};

use crate::budget::UNCOUNTED_BYTES_MAX;
use crate::forecast::Forecast;
use crate::gather::{Extra, Seating};
use crate::search::{Agenda, Standing};
use crate::tally::Tally;
use crate::{Matching, Summary};

/// A graph this small is one sample: gathering it costs less than a round does, and gives the exact maximum at once.
pub const SMALL_EDGES_MAX: u64 = 1 << 14;
/// A graph is being loaded if the last job did little but insert, and so many like it would double the graph.
const LOADING_JOBS_MAX: u64 = 512;
/// After so many calm jobs of a stream, the next is expected to be one too.
const FLOWING_JOBS_MIN: u64 = 2;

/// What all cells know alike between two jobs.
#[derive(Default, Serialize, Deserialize)]
pub struct Agreed {
    pub edges: u64,
    pub pairs: u64,
    upper_bound: u64,
    /// The room that was claimed for the records and edges of the fullest cell.
    stored_bytes: u64,
    pub agenda: Agenda,
    /// How many more of the stream's last few jobs were calm than not.
    flowing: u64,
}

impl Agreed {
    pub fn is_small(&self) -> bool {
        self.edges <= SMALL_EDGES_MAX
    }

    /// Whether the next job should gather at once, without waiting for its own news.
    ///
    /// A relay can then know nothing of the job's inserts, so they must not change the size of a line.
    pub fn is_flowing(&self, measure: &Matching) -> bool {
        self.flowing >= FLOWING_JOBS_MIN && !self.is_small() && measure.budget.ramp(self.edges).bytes_max == 0
    }

    /// What tells a storm from an ordinary job, whose lines have this size.
    pub fn forecast(&self, measure: &Matching, line_bytes: usize) -> Forecast {
        let line_bytes_before = measure.budget.line_bytes(self.edges, 0);
        let Self { edges, pairs, upper_bound, .. } = *self;
        Forecast { layout: measure.layout, edges, pairs, upper_bound, line_bytes, line_bytes_before }
    }

    /// The seating of one pass of the job with this `coin`. Passes after the first are only there to prove the bound.
    pub fn seating(&self, measure: &Matching, coin: Coin, pass: u32) -> Seating {
        let seating = |extra| Seating::new(&measure.layout, coin.with(pass.into()), extra);
        match (self.agenda.pace.harvest(), self.agenda.parties.gathered) {
            _ if pass > 0 => seating(Extra::Nothing),
            (Some(harvest), _) => seating(Extra::Forest(harvest)),
            _ if self.is_small() => seating(Extra::Everything),
            (_, Some(party)) => party.seating(measure),
            (None, None) => seating(Extra::Nothing),
        }
    }

    /// Whether the tally of a sampling step shows that the rest of the pass would carry nothing.
    pub fn has_nothing_under_way(&self, grid: &Tally) -> bool {
        grid.sampled + grid.chores + grid.broken == 0 && self.agenda.is_idle()
    }

    /// Whether a light job may end on the tally of its first step.
    ///
    /// No ask may be still to go out. And the room that it will claim for those that have, which is a little too much,
    /// must be within what its inserts have surely reserved.
    pub fn may_end_lightly(&self, measure: &Matching, grid: &Tally) -> bool {
        let uncounted_bytes = uncounted_bytes(measure, grid);
        let is_reserved = grid.stored_bytes + uncounted_bytes <= self.stored_bytes + grid.reserved_bytes;
        self.agenda.is_light && grid.unasked == 0 && uncounted_bytes <= UNCOUNTED_BYTES_MAX && is_reserved
    }

    /// Ends the job if `grid` shows that its result is whole and provably good. Late is allowed; wrong is not.
    pub fn verdict(&mut self, measure: &Matching, grid: &Tally) -> Option<Outcome> {
        let upper_bound = self.upper_bound(grid);
        let is_proved = upper_bound * 1000 <= grid.pairs * (2000 + u64::from(measure.setup.epsilon_thousandths));
        (is_proved && grid.unannounced == 0).then(|| self.conclude(measure, grid, upper_bound))
    }

    /// The least that is proved of the maximum.
    fn upper_bound(&self, grid: &Tally) -> u64 {
        // Deletions never raise the maximum, and an insert raises it by one at most.
        let carried = if grid.solved_edges == grid.edges { grid.pairs } else { self.upper_bound + grid.inserted };
        carried.min(grid.smallest_cover())
    }

    /// Takes over the figures of the job that ends with the `grid`'s tally, and plans the next.
    fn conclude(&mut self, measure: &Matching, grid: &Tally, upper_bound: u64) -> Outcome {
        let Tally { edges, graph_digest, pairs: size, matching_digest, .. } = *grid;
        let is_loading = edges > self.edges + (edges / LOADING_JOBS_MAX).max(grid.inserted * 7 / 8);
        self.flowing = self.forecast(measure, 0).flowing_after(self.flowing, grid);
        let uncounted_bytes = uncounted_bytes(measure, grid);
        self.stored_bytes = grid.stored_bytes + uncounted_bytes;
        let peak_bytes =
            grid.peak_bytes + uncounted_bytes + measure.budget.working_bytes(self.edges, grid.inserted_max);
        (self.edges, self.pairs, self.upper_bound) = (edges, size, upper_bound);
        let (gap, line_bytes) = (upper_bound - size, measure.budget.line_bytes(edges, 0) as u64);
        let may_wait = self.is_flowing(measure) && self.forecast(measure, 0).has_room_for_more(grid);
        let (layout, is_small) = (&measure.layout, self.is_small());
        let standing = Standing { layout, grid, gap, line_bytes, is_small, is_loading, may_wait };
        let is_searching = self.agenda.advance(&standing);
        Outcome {
            summary: Summary { size, weight: size, claimed: 0, upper_bound, edges, graph_digest, matching_digest }
                .encode(),
            cell_bytes: self.stored_bytes + measure.budget.working_bytes(edges, 0),
            ramp: measure.budget.ramp(edges),
            peak_bytes,
            unfinished: grid.chores > 0 || (gap > 0 && (grid.dirty > 0 || is_searching)),
        }
    }
}

/// The most that a home can need for the asks that were on their way when `grid` was counted.
fn uncounted_bytes(Matching { layout, budget, .. }: &Matching, grid: &Tally) -> u64 {
    budget.records_bytes(grid.asks_max * u64::from(layout.grid.rows + layout.grid.columns - 2))
}
