//! Where a run's blocks are: a tree whose lower levels lie in the run itself, among the blocks.
//!
//! A view's size follows the rate of changes, for which no room is reserved. So only the tree's *roots* stay in memory:
//! fewer than [`FANOUT`] for each level, and a level has that many times fewer entries than the one below.

use std::io;

use roundhouse_rounds::Key;

/// How many entries are on a page of the tree, which then takes about as long to read as a block.
const FANOUT: usize = 64;
/// All entries take the same on a page, so that it is searched as it lies.
const ENTRY_BYTES: usize = 32;

/// A block of versions, or a page of the entries one level below.
#[derive(Clone, Copy)]
pub(super) struct Entry {
    /// The last key in it, or under it.
    pub(super) last_key: Key,
    pub(super) start: u64,
    pub(super) len: u16,
    pub(super) checksum: u32,
    /// It is 0 for a block.
    pub(super) level: u8,
}

impl Entry {
    fn pack(&self) -> [u8; ENTRY_BYTES] {
        let Self { last_key: Key { table, id, second }, start, len, checksum, level } = *self;
        let rest = u64::from(table) | u64::from(level) << 8 | u64::from(len) << 16 | u64::from(checksum) << 32;
        [id, second, start, rest].map(u64::to_le_bytes).as_flattened().try_into().expect("it is four words")
    }

    fn unpack(bytes: &[u8; ENTRY_BYTES]) -> Self {
        let [id, second, start, rest] = std::array::from_fn(|at| u64::from_le_bytes(bytes.as_chunks().0[at]));
        let (last_key, level) = (Key { table: rest as u8, id, second }, (rest >> 8) as u8);
        Self { last_key, start, len: (rest >> 16) as u16, checksum: (rest >> 32) as u32, level }
    }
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
            let page = Vec::from_iter(self.roots.drain(first..).flat_map(|entry| entry.pack()));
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
            let mut page = [[0; ENTRY_BYTES]; FANOUT];
            read(&entry, page.as_flattened_mut())?;
            let first = page.partition_point(|below| Entry::unpack(below).last_key < self.start);
            self.pending.extend(page[first..].iter().rev().map(Entry::unpack));
        }
        Ok(None)
    }
}
