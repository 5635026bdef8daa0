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
    /// If a later one has a tag, or the condition of any has failed, there is also an entry from (left, its tag).
    Refusals,
    /// From (left, right) to the deadline of the claim, if it has one. Unlike the others, it is in the view of that edge's cell.
    Deadlines,
}

impl Table {
    /// The format from which jobs fill [`Table::Deadlines`].
    pub const DEADLINES_FORMAT: roundhouse_model::FormatVersion = roundhouse_model::FormatVersion(18);
}
