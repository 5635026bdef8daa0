//! The order of a job's steps. Every cell follows it alike, since it turns only on the grid's tally.
//!
//! ```text
//! step     0        1        2        3        4        5         6
//! light    Sample   Relay    end
//! flowing  Sample   Relay    Solve    Scatter  end
//! usual    Open     Sample   Relay    Solve    Scatter  end
//! storm    Open     Weigh    Bid      Visit    Host     Announce  end
//! whole    Open     Sample   Ship     Convey   Crack    Scatter   end
//! turns    Open     Drain    Turn     Turn     Turn     ...
//! ```
//!
//! A job that cannot prove its bound at the end goes on with another pass, from `Sample` or `Bid`. A storm with more
//! news than an exchange carries has steps of `Drain` in place of `Weigh`, and more of `Announce`.
//!
//! In a steady stream a job *flows*: it gathers what earlier jobs freed while its own news is still on the way, and
//! leaves what it frees itself to the next. The grid's tally is two steps old, so only step 2 shows whether the job is
//! as calm as that needs. But step 1 knows the row's tally, and a row that looks rough samples again instead of
//! relaying, or weighs. So a wrong guess costs no exchange. Whatever is on its way for the other course is dropped,
//! which a solver never minds.
//!
//! While the search saves up for a party, a flowing job is *light*. Its sample is empty, so if it turns out calm it ends
//! at step 2, and a later job gathers for it.

use roundhouse_model::Grid;

use crate::budget::news_bytes;
use crate::forecast::{Course, Forecast, Weather};
use crate::tally::Tally;

/// With the report to the log, these make the ten rounds that a result should never need more than.
const EXCHANGES_MAX: u32 = 9;
/// What a lone cell says to itself is no round, and costs only its time.
const LONE_EXCHANGES_MAX: u32 = 64;
const EXCHANGES_PER_PASS: u32 = 4;
/// How many exchanges after a step all cells know its tally.
const TALLY_EXCHANGES: u32 = 2;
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

    /// Announce the broken pairs that the first step had no room for.
    Drain,
    /// Tell each free chosen vertex's line how much its free neighbours in this cell need it.
    Weigh,
    /// Tell each free chooser's line what its edges in this cell are worth.
    Bid,
    /// Send the edges of the choosers that this cell has won to their hosts.
    Visit,
    /// Match them, and grant the pairs to the cells that have their edges.
    Host,
    /// Broadcast those pairs.
    Announce,

    /// Match in place the vertices that are at this cell's disposal, and broadcast the pairs.
    Turn,
    /// Wait for the tally of the last turn that there was time for.
    Pause,

    /// Send all edges towards one solver.
    Ship,
    /// Send them the rest of the way.
    Convey,
    /// Solve the whole graph, and send the changes across to their lines.
    Crack,
}

impl Stage {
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
    /// How many steps in a row have had this stage before the present one.
    pub repeats: u32,
    /// After how many exchanges a job that has proved its bound should have ended.
    exchanges_max: u32,
    is_flowing: bool,
    /// What is left to do of a storm's drains or announcements, and what follows them.
    course: Course,
}

impl Schedule {
    /// The schedule at a job's first step.
    pub fn start(grid: Grid, is_flowing: bool) -> Self {
        let stage = if is_flowing { Stage::Sample } else { Stage::Open };
        Self { stage, exchanges_max: exchanges_max(grid), is_flowing, ..Self::default() }
    }

    /// Whether a job whose first turn is at `step` can give every edge its turn and still end in time.
    pub fn has_time_for_turns(grid: Grid, step: u32) -> bool {
        step + u32::from(grid.rows.max(grid.columns)) - 1 + TALLY_EXCHANGES <= exchanges_max(grid)
    }

    /// Moves on after an exchange. `weather` matters after the first, where it may be a guess, and after the second.
    pub fn advance(&mut self, weather: Weather, forecast: &Forecast, grid: &Tally) {
        self.exchanges += 1;
        let flows_on = self.is_flowing && weather == Weather::Calm;
        let stage = match (self.exchanges, weather) {
            (1, _) if flows_on => Stage::Relay,
            (2, _) if flows_on => Stage::Solve,
            (1 | 2, Weather::Storm(course)) => self.follow(course, Stage::Drain),
            (1, _) => Stage::Sample,
            (2, Weather::Whole) => Stage::Ship,
            (2, _) => Stage::Relay,
            _ => self.next_stage(forecast, grid),
        };
        self.repeats = if stage == self.stage { self.repeats + 1 } else { 0 };
        self.stage = stage;
    }

    /// The most that a cell may hear from one line after this step, apart from news of pairs and a storm's guests.
    pub fn cap_bytes(&self, line_bytes: usize) -> usize {
        match self.stage {
            Stage::Open | Stage::Weigh | Stage::Visit | Stage::Host => 2 * line_bytes,
            Stage::Sample | Stage::Relay | Stage::Solve | Stage::Drain => line_bytes,
            Stage::Bid => news_bytes(line_bytes),
            _ => 2 * line_bytes - news_bytes(line_bytes),
        }
    }

    /// Whether this is a relay's step that the next may show to have been a sample's.
    pub fn is_relaying_early(&self) -> bool {
        self.exchanges == 1 && self.stage == Stage::Relay
    }

    fn next_stage(&mut self, forecast: &Forecast, grid: &Tally) -> Stage {
        match self.stage {
            Stage::Open => Stage::Sample,
            Stage::Sample => Stage::Relay,
            Stage::Relay => Stage::Solve,
            Stage::Solve | Stage::Crack => Stage::Scatter,
            Stage::Scatter | Stage::Pause => {
                self.pass += 1;
                Stage::Sample
            }
            Stage::Ship => Stage::Convey,
            Stage::Convey => Stage::Crack,
            Stage::Drain => self.follow(self.course, Stage::Drain),
            Stage::Weigh => Stage::Bid,
            Stage::Bid => Stage::Visit,
            Stage::Visit => Stage::Host,
            Stage::Host => Stage::Announce,
            Stage::Announce => {
                // After the first announcement, `grid` is the hosts' tally.
                let course = if self.repeats == 0 { forecast.after_hosting(grid) } else { self.course };
                self.pass += u32::from(course.waits == 0);
                self.follow(course, Stage::Announce)
            }
            Stage::Turn if self.exchanges + TALLY_EXCHANGES <= self.exchanges_max => Stage::Turn,
            Stage::Turn if self.has_turned_enough(self.repeats + 1, grid) => Stage::Turn,
            Stage::Turn => Stage::Pause,
        }
    }

    /// The next stage on `course`, whose waits are steps of `waiting`.
    fn follow(&mut self, course: Course, waiting: Stage) -> Stage {
        self.course = Course { waits: course.waits.saturating_sub(1), ..course };
        if course.waits > 0 { waiting } else { course.then }
    }

    /// Whether `grid` is the tally of a turn that left no residual edge and no ask, so that the next can have sent nothing.
    fn has_turned_enough(&self, turns: u32, grid: &Tally) -> bool {
        turns >= TALLY_EXCHANGES && grid.dirty + grid.unasked == 0
    }

    /// Whether the job ends here if its bound is proved, going by the `grid`'s tally.
    ///
    /// That is after a pass, or else halfway through a later one. Sampling finds out which vertices have no residual
    /// edge left, and that alone often proves the bound. The pass is then finished only if it is worth the wait.
    pub fn may_end(&self, grid: &Tally) -> bool {
        let is_worth_finishing =
            self.exchanges + 2 <= self.exchanges_max && grid.sampled > grid.pairs / PAIRS_PER_SAMPLED;
        match self.stage {
            Stage::Host if grid.sampled == 0 => true,
            Stage::Turn => self.has_turned_enough(self.repeats, grid),
            _ if self.pass == 0 => false,
            Stage::Sample => true,
            Stage::Bid => self.exchanges + EXCHANGES_PER_PASS > self.exchanges_max,
            Stage::Solve | Stage::Host => !is_worth_finishing,
            _ => false,
        }
    }

    /// Whether the answer to an ask would have room, and would come before the job can end.
    pub fn may_ask(&self) -> bool {
        match self.stage {
            Stage::Open | Stage::Sample | Stage::Drain => true,
            Stage::Relay => self.pass == 0,
            _ => false,
        }
    }
}

fn exchanges_max(grid: Grid) -> u32 {
    if grid.cell_count() > 1 { EXCHANGES_MAX } else { LONE_EXCHANGES_MAX }
}
