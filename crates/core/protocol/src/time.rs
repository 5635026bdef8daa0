//! The times of batches, and the clocks that they come from.

use roundhouse_model::Batch;
use serde::{Deserialize, Serialize};

use crate::FromLeader;

/// Asks a log node what its calendar clock shows, in milliseconds since 1970.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadClock;
call!(121, ReadClock => u64);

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
