//! Disks that are damaged, foreign, emptied, full, unreadable or hung.

mod emptied;
mod fetches;
pub mod histories;
pub(crate) mod increments;
mod scrub;
mod second_log;
mod space;
mod split_voters;
mod timelines;
mod troubles;
