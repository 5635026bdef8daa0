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
    /// From (left, right) to why this very batch refused a claim: 0 no edge, 1 left taken, 2 right full, 3 contended.
    Refusals,
}
