//! Which history a batch's number belongs to.
//!
//! A forced recovery cannot leave out the numbers of a restore that it has never heard of. So a number alone does not say whether a
//! checkpoint is ahead of the log, or was given up long ago.

use roundhouse_model::Batch;
use serde::{Deserialize, Serialize};

/// A run of batches' numbers, which a forced recovery or a restore has begun. The later of two is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Era {
    /// The number of the last forced recovery.
    pub recovery: u16,
    /// Its first batch.
    pub first: Batch,
}

impl Era {
    /// The number of the last forced recovery before `batch`, in the history that has these `eras`.
    pub fn recovery_before(eras: &[Self], batch: Batch) -> u16 {
        eras.iter().filter(|era| era.first <= batch).map(|era| era.recovery).max().unwrap_or(0)
    }
}
