//! What a result says beyond its summary.

/// The tables of a cell's view. A vertex's entries are in the view of its [home](crate::Matching::home).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Table {
    /// From (left, right) to the pair's weight.
    PairsByLeft,
    /// From (right, left) to 0.
    PairsByRight,
    /// From (left, right) to the owner of the claim.
    Claims,
    /// From (left, right) to the [`Reason`](crate::Reason) for which this very batch refused the first claim on that edge.
    /// If a later one is in a group, there is also an entry from (left, that member's tag).
    Refusals,
}
