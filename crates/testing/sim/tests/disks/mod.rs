//! Disks that are damaged, foreign, emptied, unreadable or hung.

mod histories;
mod scrub;
mod troubles;
