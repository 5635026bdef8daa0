//! Where a run's blocks are: a tree whose lower levels lie in the run itself, among the blocks.
//!
//! A view's size follows the rate of changes, for which no room is reserved. So only the tree's *roots* stay in memory:
//! fewer than [`FANOUT`] for each level, and a level has that many times fewer entries than the one below.

use std::io;

use roundhouse_rounds::Key;
use serde::{Deserialize, Serialize};

use crate::damaged;

/// How many entries are on a page of the tree, which then takes about as long to read as a block.
const FANOUT: usize = 64;

/// A block of versions, or a page of the entries one level below.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Entry {
    /// The last key in it, or under it.
    pub(super) last_key: Key,
    pub(super) start: u64,
    pub(super) len: u16,
    pub(super) checksum: u32,
    /// It is 0 for a block.
    pub(super) level: u8,
}

/// Builds the tree while the blocks are written.
#[derive(Default)]
pub(super) struct Builder {
    /// In order of key, and so from the highest level down.
    roots: Vec<Entry>,
    end: u64,
}

impl Builder {
    /// Has `append` write a block, and then the pages that it completes.
    pub(super) fn add(
        &mut self,
        block: &[u8],
        last_key: Key,
        mut append: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        append(block)?;
        self.note(block, last_key, 0);
        while let Some(first) = self.roots.len().checked_sub(FANOUT)
            && let level = self.roots[first].level
            && level == self.roots[first + FANOUT - 1].level
        {
            let page = postcard::to_stdvec(&self.roots.split_off(first)).expect("it is plain data");
            append(&page)?;
            self.note(&page, last_key, level + 1);
        }
        Ok(())
    }

    pub(super) fn finish(self) -> Box<[Entry]> {
        self.roots.into()
    }

    fn note(&mut self, bytes: &[u8], last_key: Key, level: u8) {
        let (len, checksum) = (bytes.len() as u16, crc32fast::hash(bytes));
        self.roots.push(Entry { last_key, start: self.end, len, checksum, level });
        self.end += u64::from(len);
    }
}

/// The blocks from some key on.
pub(super) struct Walk<'a> {
    start: Key,
    roots: &'a [Entry],
    /// What is left of the pages that have been read, the next one last.
    pending: Vec<Entry>,
}

impl<'a> Walk<'a> {
    /// Begins at the first block that has `start` or a later key.
    pub(super) fn new(roots: &'a [Entry], start: Key) -> Self {
        Self { start, roots: &roots[roots.partition_point(|root| root.last_key < start)..], pending: Vec::new() }
    }

    /// The next block, if there is one. `read` fetches and checks what an entry names.
    pub(super) fn next(&mut self, read: impl Fn(&Entry, &mut [u8]) -> io::Result<()>) -> io::Result<Option<Entry>> {
        while let Some(entry) = self.pending.pop().or_else(|| self.roots.split_off_first().copied()) {
            if entry.level == 0 {
                return Ok(Some(entry));
            }
            let mut page = vec![0; entry.len.into()];
            read(&entry, &mut page)?;
            let below: Vec<Entry> = postcard::from_bytes(&page).map_err(|_| damaged("a view's index"))?;
            self.pending.extend(below.into_iter().rev().take_while(|entry| entry.last_key >= self.start));
        }
        Ok(None)
    }
}
