//! Disks that are damaged, foreign, emptied, unreadable or hung.

pub mod histories;
pub(crate) mod increments;
mod scrub;
mod second_log;
mod troubles;
