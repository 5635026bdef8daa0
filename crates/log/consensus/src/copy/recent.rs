//! The newest entries, in memory: those that are not on the disk yet, and a few more that will soon be read.

use std::collections::VecDeque;

use super::record::entry_bytes;
use crate::types::Entry;

/// Consecutive entries, up to the last of the log.
#[derive(Default)]
pub(super) struct Recent {
    entries: VecDeque<Entry>,
    bytes: usize,
}

impl Recent {
    pub fn first_index(&self) -> Option<u64> {
        self.entries.front().map(|entry| entry.log_id.index)
    }

    /// The entries from `index` on, or none if that one is not here.
    pub fn from(&self, index: u64) -> impl Iterator<Item = &Entry> {
        let skipped = self.first_index().and_then(|first| index.checked_sub(first)).unwrap_or(u64::MAX);
        self.entries.range(skipped.min(self.entries.len() as u64) as usize..)
    }

    pub fn push(&mut self, entry: Entry) {
        self.bytes += entry_bytes(&entry);
        self.entries.push_back(entry);
    }

    /// Keeps only the entries whose index is after `purged` and at most `last`.
    pub fn keep(&mut self, purged: u64, last: u64) {
        self.entries.retain(|entry| (purged + 1..=last).contains(&entry.log_id.index));
        self.bytes = self.entries.iter().map(entry_bytes).sum();
    }

    /// Comes down to `bytes_max`, but keeps the newest `unwritten_bytes`.
    pub fn shrink(&mut self, bytes_max: usize, unwritten_bytes: usize) {
        while let Some(oldest_bytes) = self.entries.front().map(entry_bytes)
            && self.bytes > bytes_max
            && self.bytes - oldest_bytes >= unwritten_bytes
        {
            self.bytes -= oldest_bytes;
            self.entries.pop_front();
        }
    }
}
