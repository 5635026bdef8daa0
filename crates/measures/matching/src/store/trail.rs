//! What the auction leaves for a filter that stands between it and the readers.

use crate::word::packed;

packed! {
    /// A load's pair in one cell. It has none there if the weight is 0.
    Pair { left: u64, right: u64, weight: u32 }
}

#[derive(Default)]
pub struct Trail {
    /// What readers have of each load whose mate may be another. Of two entries for one load, the first counts.
    pub shown: Vec<Pair>,
    /// The early changes of this cell's column, and whether each has begun.
    pub early: Vec<(Pair, bool)>,
    /// The loads that this cell's first bids name, which may be in those.
    pub bidders: Vec<u64>,
    /// The job's granted claims in order of loads, and whether each was a pair of the first cut.
    pub grants: Vec<([u64; 2], bool)>,
}
