//! Numbered records on a disk. What they mean, and what to do when one is lost, is decided above.

mod engine;
mod frame;
mod segments;

use std::io;
use std::ops::Range;

use bytes::Bytes;

pub(crate) use engine::Engine;
pub(crate) use segments::Segments;

/// A record as its two parts, so that a large command is not copied to put a few bytes before it.
pub(crate) type Parts = [Bytes; 2];

/// What a store held when it was opened.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Extent {
    /// No record outside this range can be read.
    pub held: Range<u64>,
    /// The records before this one had been synced. If one of them is unreadable it is damaged, and not merely torn.
    pub synced_end: u64,
}

/// One writer and any number of readers may use a store at once. Opening one writes nothing.
pub(crate) trait Store: Send + Sync {
    /// What is held.
    fn extent(&self) -> Extent;

    /// One record, with its checksum verified.
    fn read(&self, index: u64) -> io::Result<Bytes>;

    /// Writes `records` from `first` on, in place of all that was there or later, and syncs them and all before them.
    fn append(&self, first: u64, records: &[Parts]) -> io::Result<()>;

    /// Frees the space of the records before `first_needed`.
    fn purge(&self, first_needed: u64) -> io::Result<()>;
}
