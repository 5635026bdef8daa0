//! Disks that are damaged, foreign, emptied, unreadable or hung.

#[path = "../cases/mod.rs"]
mod cases;
mod histories;
mod scrub;
mod troubles;
