//! Changing what a job computes, without changing the results that have been published.

use serde::{Deserialize, Serialize};

/// A version of the measures' algorithms. The log fixes one for every job.
///
/// After an upgrade, the jobs since the last checkpoint run again in the new program. Their summaries are in the log, and
/// clients have read their results. If a better algorithm ran them, batch 7 would keep its old summary and get another ranking.
/// So a change to any result is a new variant, at the end, and a cell runs each job as the job's revision did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Revision {
    /// That of release 0.1.0.
    First,
    /// That of release 0.2.0. Betweenness draws its pairs evenly and leaves none out, keeps every score, and ranks edges.
    Second,
}

impl Revision {
    /// That of all new jobs.
    pub const NEWEST: Self = Self::Second;
}
