//! Computing as an earlier release did, to compare with it.

use serde::{Deserialize, Serialize};

/// A version of the measures' algorithms.
///
/// Nodes run only the newest, as an upgrade converts the cells of 0.1.0 and does not run its jobs again.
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
