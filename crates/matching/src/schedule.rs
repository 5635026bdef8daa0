//! The order of a job's steps. Every cell follows it alike, since it turns only on the grid's tally.
//!
//! ```text
//! Open ─▶ Sample ─▶ Relay ─▶ Solve ─▶ Scatter ─▶ (the end, or Sample again)
//!            └─ a storm ─▶ Settle ─▶ Offer ─▶ Visit ─▶ Host ─▶ Forward ─▶ (the same)
//! ```
//!
//! The tally is two steps old, so a storm shows at the third step, and the sample that is on its way is then dropped.

use crate::budget::news_bytes;

/// With the report to the log, these make the ten rounds that a result should never need more than.
const EXCHANGES_MAX: u32 = 9;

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
    /// The most that a cell may hear from one line after this stage, the solvers' news apart.
    pub fn cap_bytes(self, line_bytes: usize) -> usize {
        match self {
            Self::Open => news_bytes(line_bytes),
            Self::Sample | Self::Relay | Self::Solve | Self::Offer | Self::Visit => line_bytes,
            Self::Scatter | Self::Settle | Self::Host | Self::Forward => 2 * line_bytes - news_bytes(line_bytes),
        }
    }

    /// Whether it is one of a storm's, which leave the forest standing still.
    pub fn is_stormy(self) -> bool {
        matches!(self, Self::Settle | Self::Offer | Self::Visit | Self::Host | Self::Forward)
    }
}

/// How far a job has got.
#[derive(Clone, Copy, Debug, Default)]
pub struct Schedule {
    pub stage: Stage,
    /// How many times its solvers' news has gone out in full.
    pub pass: u32,
    exchanges: u32,
}

impl Schedule {
    /// Moves on after an exchange. `is_storm` is asked once, when the tally of the first step has come.
    pub fn advance(&mut self, is_storm: impl FnOnce() -> bool) {
        self.exchanges += 1;
        self.pass += u32::from(matches!(self.stage, Stage::Scatter | Stage::Forward));
        self.stage = match self.stage {
            Stage::Open | Stage::Scatter | Stage::Forward => Stage::Sample,
            Stage::Sample if self.pass == 0 && is_storm() => Stage::Settle,
            Stage::Sample => Stage::Relay,
            Stage::Relay => Stage::Solve,
            Stage::Solve => Stage::Scatter,
            Stage::Settle => Stage::Offer,
            Stage::Offer => Stage::Visit,
            Stage::Visit => Stage::Host,
            Stage::Host => Stage::Forward,
        };
    }

    /// Whether the job ends here if its bound is proved: after a pass, or in one that there is no time to finish.
    ///
    /// Sampling finds out which vertices have no residual edge left, and that alone often proves the bound.
    pub fn may_end(&self) -> bool {
        match self.stage {
            Stage::Sample => self.pass > 0,
            Stage::Solve => self.exchanges + 2 > EXCHANGES_MAX,
            _ => false,
        }
    }

    /// Whether the answer to an ask would have room, and would come before the job can end.
    pub fn may_ask(&self) -> bool {
        match self.stage {
            Stage::Open | Stage::Sample | Stage::Settle | Stage::Offer | Stage::Visit => true,
            Stage::Relay => self.exchanges + 3 <= EXCHANGES_MAX,
            Stage::Solve | Stage::Scatter | Stage::Host | Stage::Forward => false,
        }
    }
}
