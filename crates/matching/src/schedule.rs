//! The order of a job's steps. Every cell follows it alike, since it turns only on the grid's tally.
//!
//! ```text
//! Open ─▶ Sample ─▶ Relay ─▶ Solve ─▶ Scatter ─▶ (the end, or Sample again)
//!            └─ a storm ─▶ (Drain) ─▶ Settle ─▶ Offer ─▶ Visit ─▶ Host ─▶ Forward ─▶ (the same)
//! ```
//!
//! The tally is two steps old, so a storm shows at the third step, and the sample that is on its way is then dropped.

use crate::budget::news_bytes;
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
}

impl Stage {
    /// The most that a cell may hear from one line after this stage, its news of pairs apart.
    pub fn cap_bytes(self, line_bytes: usize) -> usize {
        match self {
            Self::Sample | Self::Relay | Self::Solve | Self::Offer | Self::Visit => line_bytes,
            _ => 2 * line_bytes - news_bytes(line_bytes),
        }
    }

    /// Whether it is one of a storm's, which leave the forest standing still.
    pub fn is_stormy(self) -> bool {
        matches!(self, Self::Drain | Self::Settle | Self::Offer | Self::Visit | Self::Host | Self::Forward)
    }
}

/// How far a job has got.
#[derive(Clone, Copy, Debug, Default)]
pub struct Schedule {
    pub stage: Stage,
    /// How many times its solvers' news has gone out in full.
    pub pass: u32,
    pub exchanges: u32,
    /// How many steps of [`Stage::Drain`] are still to come.
    drains: u64,
}

impl Schedule {
    /// Moves on after an exchange. When the first step's tally has come, `storm` says if there is one, and how long it drains.
    pub fn advance(&mut self, storm: impl FnOnce() -> Option<u64>) {
        self.exchanges += 1;
        self.pass += u32::from(matches!(self.stage, Stage::Scatter | Stage::Forward));
        self.stage = match self.stage {
            Stage::Open | Stage::Scatter | Stage::Forward => Stage::Sample,
            Stage::Sample if self.pass == 0 => storm().map_or(Stage::Relay, |drains| self.drain(drains)),
            Stage::Sample => Stage::Relay,
            Stage::Relay => Stage::Solve,
            Stage::Solve => Stage::Scatter,
            Stage::Drain => self.drain(self.drains),
            Stage::Settle => Stage::Offer,
            Stage::Offer => Stage::Visit,
            Stage::Visit => Stage::Host,
            Stage::Host => Stage::Forward,
        };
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
            Stage::Solve | Stage::Scatter | Stage::Host | Stage::Forward => false,
        }
    }
}
