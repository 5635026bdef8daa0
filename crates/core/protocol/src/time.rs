//! The times of batches, and the clocks that they come from.

use roundhouse_model::Batch;
use serde::{Deserialize, Serialize};

use crate::FromLeader;

/// Tells a log node the leader's time, and asks for its own.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CompareClocks {
    /// The leader's own clock.
    pub own: ClockReading,
    /// The time that a batch would get now, if the leader has heard enough clocks to say.
    pub batch_time_ms: Option<u64>,
}
call!(122, CompareClocks => ClockReading);

/// What time a log node goes by.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClockReading {
    /// The milliseconds since 1970.
    pub time_ms: u64,
    /// A step forward of its calendar, which that leaves out.
    pub held: Option<HeldStep>,
}

impl ClockReading {
    /// What its calendar shows.
    pub fn calendar_ms(self) -> u64 {
        self.time_ms.saturating_add(self.held.map_or(0, |held| held.size_ms))
    }
}

/// A step forward of a calendar that is not believed yet.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HeldStep {
    /// How far it went.
    pub size_ms: u64,
    /// How long it has lasted.
    pub age_ms: u64,
    /// How much longer it must last to be believed.
    pub left_ms: u64,
    /// Whether the time without it is the batches'. If not, the step may have mended a slow calendar.
    pub is_in_line: bool,
}

impl HeldStep {
    /// The longest hold.
    pub const HOLD_MS_MAX: u64 = 3_600_000;

    /// How long a step of `size_ms` may be a mistake: as long as it is large, within bounds. The harm of believing a false one grows with its size.
    pub fn hold_ms(size_ms: u64) -> u64 {
        size_ms.clamp(30_000, Self::HOLD_MS_MAX)
    }
}

/// Asks the leader for the time of a batch. It closes the open one first if that has updates, unless batches are manual.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetBatchTime(pub Batch);
call!(221, GetBatchTime => FromLeader<BatchTime>);

/// What the log knows of a batch's time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BatchTime {
    /// It is so many milliseconds since 1970.
    Known(u64),
    /// The batch has not been closed.
    Unclosed,
    /// It is over a minute old, or its number was skipped.
    Forgotten,
}
