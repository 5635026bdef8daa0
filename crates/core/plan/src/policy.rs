//! A graph's grid, its replicas and its deadlines.

use roundhouse_model::Grid;
use serde::{Deserialize, Serialize};

/// How one measure is run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    /// The shape of its cells.
    pub grid: Grid,
    /// How many nodes run each cell and each relay.
    pub copies: usize,
    /// Whether it would have a job for every batch. It does if batches are manual, or if no other graph would too.
    /// Without this, it has a job about once a second.
    pub every_batch: bool,
    /// How long a job may take before the cluster calls itself unhealthy.
    pub overdue_ms: u64,
    /// The same for the time from an update's being saved to its result, as the contract has it.
    pub wait_ms_max: u64,
}
