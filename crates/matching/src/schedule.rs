//! The order of a job's steps. Every cell follows it alike, since it turns only on the grid's tally.
//!
//! ```text
//! step     0        1        2        3        4         5
//! flowing  Sample   Relay    Solve    Scatter  end
//! usual    Open     Sample   Relay    Solve    Scatter   end
//! storm    Open     Sample   (Drain)  Settle   Offer     Visit    Host     Forward  end
//! whole    Open     Sample   Ship     Convey   Crack     Scatter  end
//! ```
//!
//! A job that cannot prove its bound at the end goes on with another pass, from `Sample`.
//!
//! In a steady stream a job *flows*: it gathers what earlier jobs freed while its own news is still on the way, and leaves
//! what it frees itself to the next. The grid's tally is two steps old, so only step 2 shows whether the job is as calm
//! as that needs. But step 1 knows the row's tally, and a row that looks rough samples again instead of relaying. So a
//! wrong guess costs no exchange. Whatever is on its way for the other course is dropped, which a solver never minds.

use crate::budget::news_bytes;
use crate::forecast::Weather;
use crate::tally::Tally;

/// With the report to the log, these make the ten rounds that a result should never need more than.
const EXCHANGES_MAX: u32 = 9;
/// A pass that has sampled fewer edges than one for so many pairs can leave them to the next job.
const PAIRS_PER_SAMPLED: u64 = 100;

/// What a step is for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Stage {
    /// Announce the broken pairs, and ask about new vertices.
    #[default]
    Open,
    /// Send a sample of the edges that need work to the relays.
    Sample,
    /// Send them on to the solvers.
    Relay,
    /// Solve, and send the changes across to their lines.
    Solve,
    /// Broadcast them along those lines.
    Scatter,

    /// Announce the broken pairs that the first two steps had no room for.
    Drain,
    /// The cells of a diagonal solve their own edges, and broadcast the pairs.
    Settle,
    /// Tell the lines which of those solvers would suit each vertex that is still free.
    Offer,
    /// Send its edges to the best.
    Visit,
    /// Solve again with these visitors, and broadcast the changes.
    Host,
    /// Broadcast the visitors' pairs along their own lines too.
    Forward,

    /// Send all edges towards one solver.
    Ship,
    /// Send them the rest of the way.
    Convey,
    /// Solve the whole graph, and send the changes across to their lines.
    Crack,
}

impl Stage {
    /// The most that a cell may hear from one line after this stage, its news of pairs apart.
    pub fn cap_bytes(self, line_bytes: usize) -> usize {
        match self {
            Self::Sample | Self::Relay | Self::Solve | Self::Offer => line_bytes,
            Self::Visit => news_bytes(line_bytes),
            _ => 2 * line_bytes - news_bytes(line_bytes),
        }
    }

    /// Whether it is one of a storm's, which leave the forest standing still.
    pub fn is_stormy(self) -> bool {
        !matches!(self, Self::Open | Self::Sample | Self::Relay | Self::Solve | Self::Scatter)
    }
}

/// How far a job has got.
#[derive(Clone, Copy, Debug, Default)]
pub struct Schedule {
    pub stage: Stage,
    /// How many times its solvers' news has gone out in full.
    pub pass: u32,
    pub exchanges: u32,
    is_flowing: bool,
    /// How many steps of [`Stage::Drain`] are still to come.
    drains: u64,
}

impl Schedule {
    /// The schedule at a job's first step.
    pub fn start(is_flowing: bool) -> Self {
        Self { stage: if is_flowing { Stage::Sample } else { Stage::Open }, is_flowing, ..Self::default() }
    }

    /// Moves on after an exchange. `weather` matters after the first, where it may be a guess, and after the second.
    pub fn advance(&mut self, weather: Weather) {
        self.exchanges += 1;
        self.pass += u32::from(matches!(self.stage, Stage::Scatter | Stage::Forward));
        let flows_on = self.is_flowing && weather == Weather::Calm;
        self.stage = match (self.exchanges, weather) {
            (1, _) if flows_on => Stage::Relay,
            (1, _) => Stage::Sample,
            (2, _) if flows_on => Stage::Solve,
            (2, Weather::Storm { drains }) => self.drain(drains),
            (2, Weather::Whole) => Stage::Ship,
            (2, _) => Stage::Relay,
            _ => self.next_stage(),
        };
    }

    /// Whether this is a relay's step that the next may show to have been a sample's.
    pub fn is_relaying_early(&self) -> bool {
        self.exchanges == 1 && self.stage == Stage::Relay
    }

    fn next_stage(&mut self) -> Stage {
        match self.stage {
            Stage::Open | Stage::Scatter | Stage::Forward => Stage::Sample,
            Stage::Sample => Stage::Relay,
            Stage::Relay => Stage::Solve,
            Stage::Solve | Stage::Crack => Stage::Scatter,
            Stage::Ship => Stage::Convey,
            Stage::Convey => Stage::Crack,
            Stage::Drain => self.drain(self.drains),
            Stage::Settle => Stage::Offer,
            Stage::Offer => Stage::Visit,
            Stage::Visit => Stage::Host,
            Stage::Host => Stage::Forward,
        }
    }

    fn drain(&mut self, steps: u64) -> Stage {
        self.drains = steps.saturating_sub(1);
        if steps > 0 { Stage::Drain } else { Stage::Settle }
    }

    /// Whether the job ends here if its bound is proved, going by the `grid`'s tally.
    ///
    /// That is after a pass, or else halfway through a later one. Sampling finds out which vertices have no residual edge
    /// left, and that alone often proves the bound. The pass is then finished only if it is worth the wait.
    pub fn may_end(&self, grid: &Tally) -> bool {
        let is_worth_finishing = self.exchanges + 2 <= EXCHANGES_MAX && grid.sampled > grid.pairs / PAIRS_PER_SAMPLED;
        self.pass > 0 && (self.stage == Stage::Sample || (self.stage == Stage::Solve && !is_worth_finishing))
    }

    /// Whether the answer to an ask would have room, and would come before the job can end.
    pub fn may_ask(&self) -> bool {
        match self.stage {
            Stage::Open | Stage::Sample | Stage::Drain | Stage::Settle | Stage::Offer | Stage::Visit => true,
            Stage::Relay => self.pass == 0,
            _ => false,
        }
    }
}
