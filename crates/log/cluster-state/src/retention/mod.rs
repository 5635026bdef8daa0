//! Which entries of the log a replay could still read, and so where the log can be cut.

mod archive;
pub(crate) mod carry;
pub(crate) mod cuts;
mod shares;
pub(crate) mod skips;
pub(crate) mod trail;
