//! Arrays that lie in memory if there is room, and otherwise on disk behind a cache.
//!
//! This is what lets one search serve graphs of every size: less memory makes it slower, and changes nothing else. Each
//! array has a direct-mapped cache of its own. All sizes follow from lengths, so every replay has the same misses, and
//! a search may count them as work.

use std::io::{self, Read, Write};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use bytemuck::{Pod, cast_slice, cast_slice_mut};
use roundhouse_rounds::{Scratch, ScratchFailed, ScratchFile};

pub(crate) type Result<T> = std::result::Result<T, ScratchFailed>;

/// How an array is mostly used. The number is the most bytes in one of its pages.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Access {
    /// A system call costs as much as copying a few kilobytes, so smaller pages would gain nothing.
    Random = 1 << 10,
    /// A cache would be of no use, so such an array has a few pages in memory, or all.
    Sequential = 8 << 10,
}

const SEQUENTIAL_SLOTS: usize = 4;

/// What reading or writing a page costs, in the visits by which [`crate::Effort`] counts work.
pub(crate) const VISITS_PER_TRANSFER: u64 = 30;

/// The memory of one search, and the disk behind it.
#[derive(Clone)]
pub(crate) struct Memory(Arc<Pool>);

struct Pool {
    scratch: Arc<dyn Scratch>,
    free_bytes: AtomicUsize,
    transfers: AtomicU64,
}

/// Memory that is given back when this is dropped.
pub(crate) struct Lease {
    memory: Memory,
    pub bytes: usize,
}

impl Memory {
    /// An array has one page however little is free, and its file a buffer for another.
    const SLACK_BYTES: usize = 64 << 10;

    pub fn new(scratch: Arc<dyn Scratch>, bytes: usize) -> Self {
        let free_bytes = bytes.saturating_sub(Self::SLACK_BYTES).into();
        Self(Arc::new(Pool { scratch, free_bytes, transfers: 0.into() }))
    }

    /// So many `percent` of what is free.
    pub fn part_bytes(&self, percent: usize) -> usize {
        self.0.free_bytes.load(Relaxed) * percent / 100
    }

    /// Takes `wanted_bytes`, but no more than `percent` of what is free.
    pub fn lease(&self, wanted_bytes: usize, percent: usize) -> Lease {
        let bytes = wanted_bytes.min(self.part_bytes(percent));
        self.0.free_bytes.fetch_sub(bytes, Relaxed);
        Lease { memory: self.clone(), bytes }
    }

    /// Fails if the search is no longer wanted.
    pub fn ensure_wanted(&self) -> Result<()> {
        self.0.scratch.ensure_wanted()
    }

    /// How many pages have been read or written so far.
    pub fn transfers(&self) -> u64 {
        self.0.transfers.load(Relaxed)
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.memory.0.free_bytes.fetch_add(self.bytes, Relaxed);
    }
}

/// An array whose records are all zero at first.
pub(crate) struct Paged<T> {
    len: usize,
    access: Access,
    /// A page has 2^`shift` records.
    shift: u32,
    /// All records if there are no slots, and otherwise a page for each slot.
    records: Vec<T>,
    slots: Vec<Slot>,
    /// It has the first `written_pages` pages. The others are zero, unless they are in memory.
    file: Option<Box<dyn ScratchFile>>,
    written_pages: usize,
    lease: Lease,
}

#[derive(Clone, Copy)]
struct Slot {
    page: u32,
    is_dirty: bool,
}

const VACANT: Slot = Slot { page: u32::MAX, is_dirty: false };

impl<T: Pod> Paged<T> {
    /// One of `len` records, which takes at most `percent` of the `memory` that is free.
    pub fn new(len: usize, access: Access, memory: &Memory, percent: usize) -> Result<Self> {
        let (shift, lease) = ((access as usize / size_of::<T>()).ilog2(), memory.lease(0, 0));
        let mut array =
            Self { len, access, shift, records: vec![], slots: vec![], file: None, written_pages: 0, lease };
        array.refit(percent).map(|()| array)
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_in_memory(&self) -> bool {
        self.slots.is_empty()
    }

    /// All records, if they are in memory.
    pub fn as_slice(&self) -> Option<&[T]> {
        self.is_in_memory().then_some(&self.records)
    }

    /// Gives its memory back, and takes at most `percent` of what is then free.
    pub fn refit(&mut self, percent: usize) -> Result<()> {
        let (memory, all_bytes) = (self.lease.memory.clone(), self.len * size_of::<T>());
        self.lease = memory.lease(0, 0);
        let (bytes_max, slot_bytes) = (memory.part_bytes(percent), (size_of::<T>() << self.shift) + size_of::<Slot>());
        let fits = all_bytes <= bytes_max.max(slot_bytes);
        let slot_count = match self.access {
            _ if fits => 0,
            Access::Random => (bytes_max / slot_bytes).max(1),
            Access::Sequential => (bytes_max / slot_bytes).clamp(1, SEQUENTIAL_SLOTS),
        };
        self.lease = memory.lease(if fits { all_bytes } else { slot_count * slot_bytes }, 100);
        if slot_count == self.slots.len() && !self.records.is_empty() {
            return Ok(());
        }
        if self.is_in_memory() {
            let pages = self.records.len().div_ceil(1 << self.shift);
            (0..pages).try_for_each(|page| self.write(page, page << self.shift))?;
        }
        (0..self.slots.len()).try_for_each(|slot| self.evict(slot))?;
        (self.records, self.slots) = (Vec::new(), Vec::new());
        self.records = vec![T::zeroed(); if fits { self.len } else { slot_count << self.shift }];
        self.slots = vec![VACANT; slot_count];
        (0..if fits { self.written_pages } else { 0 }).try_for_each(|page| self.read(page, page << self.shift))
    }

    /// Makes all records zero again.
    pub fn clear(&mut self) {
        if self.is_in_memory() {
            self.records.fill(T::zeroed());
        }
        self.slots.fill(VACANT);
        self.written_pages = 0;
    }

    #[inline(always)]
    pub fn get(&mut self, at: usize) -> Result<&T> {
        self.locate(at, false).map(|at| &self.records[at])
    }

    #[inline(always)]
    pub fn get_mut(&mut self, at: usize) -> Result<&mut T> {
        self.locate(at, true).map(|at| &mut self.records[at])
    }

    /// Visits the records at some `places`, in order.
    #[inline(always)]
    pub fn for_each(&mut self, mut places: Range<usize>, mut visit: impl FnMut(T) -> Result<()>) -> Result<()> {
        while !places.is_empty() {
            let page_end =
                if self.is_in_memory() { self.len } else { ((places.start >> self.shift) + 1) << self.shift };
            let (first, count) = (self.locate(places.start, false)?, places.end.min(page_end) - places.start);
            self.records[first..first + count].iter().try_for_each(|&record| visit(record))?;
            places.start += count;
        }
        Ok(())
    }

    /// Where in `records` a record is, once its page has been fetched.
    #[inline(always)]
    fn locate(&mut self, at: usize, will_change: bool) -> Result<usize> {
        if self.is_in_memory() {
            return Ok(at);
        }
        let page = (at >> self.shift) as u32;
        let slot = (page % self.slots.len() as u32) as usize;
        if self.slots[slot].page != page {
            self.fetch(page, slot)?;
        }
        self.slots[slot].is_dirty |= will_change;
        Ok(slot << self.shift | at & ((1 << self.shift) - 1))
    }

    #[cold]
    fn fetch(&mut self, page: u32, slot: usize) -> Result<()> {
        self.evict(slot)?;
        self.read(page as usize, slot << self.shift)?;
        self.slots[slot].page = page;
        Ok(())
    }

    fn evict(&mut self, slot: usize) -> Result<()> {
        let Slot { page, is_dirty } = std::mem::replace(&mut self.slots[slot], VACANT);
        if is_dirty { self.write(page as usize, slot << self.shift) } else { Ok(()) }
    }

    /// Where a page is in `records`, if it begins at `start`. The last one may be short.
    fn span(&self, page: usize, start: usize) -> Range<usize> {
        start..start + (self.len - (page << self.shift)).min(1 << self.shift)
    }

    fn read(&mut self, page: usize, start: usize) -> Result<()> {
        let span = self.span(page, start);
        let Some(file) = self.file.as_mut().filter(|_| page < self.written_pages) else {
            self.records[span].fill(T::zeroed());
            return Ok(());
        };
        self.lease.memory.0.transfers.fetch_add(1, Relaxed);
        file.read(page, cast_slice_mut(&mut self.records[span]))
    }

    fn write(&mut self, page: usize, start: usize) -> Result<()> {
        const ZEROS: &[u8] = &[0; Access::Sequential as usize];
        let (span, page_bytes, pool) = (self.span(page, start), size_of::<T>() << self.shift, &self.lease.memory.0);
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(pool.scratch.create(page_bytes)?),
        };
        (self.written_pages..page).try_for_each(|skipped| file.write(skipped, &ZEROS[..page_bytes]))?;
        pool.transfers.fetch_add(1 + page.saturating_sub(self.written_pages) as u64, Relaxed);
        self.written_pages = self.written_pages.max(page + 1);
        file.write(page, cast_slice(&self.records[span]))
    }
}

/// Records that are appended, and then read in order.
pub(crate) struct Sequence<T> {
    records: Paged<T>,
    len: usize,
}

impl<T: Pod> Sequence<T> {
    /// One of up to `len_max` records, which takes at most `percent` of the `memory` that is free.
    pub fn new(len_max: usize, memory: &Memory, percent: usize) -> Result<Self> {
        Ok(Self { records: Paged::new(len_max, Access::Sequential, memory, percent)?, len: 0 })
    }

    /// The same, but shorter if it would fit neither in that memory nor in `disk_bytes`. It prefers the disk.
    pub fn within(len_max: usize, disk_bytes: usize, memory: &Memory, percent: usize) -> Result<Self> {
        let len_max = len_max.min(disk_bytes.max(memory.part_bytes(percent)) / size_of::<T>());
        Self::new(len_max, memory, if len_max * size_of::<T>() <= disk_bytes { 0 } else { percent })
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn len_max(&self) -> usize {
        self.records.len()
    }

    /// The memory that it has.
    pub fn held_bytes(&self) -> usize {
        self.records.lease.bytes
    }

    pub fn is_full(&self) -> bool {
        self.len == self.len_max()
    }

    pub fn push_unless_full(&mut self, record: T) -> Result<()> {
        if self.is_full() { Ok(()) } else { self.push(record) }
    }

    #[inline]
    pub fn push(&mut self, record: T) -> Result<()> {
        (*self.records.get_mut(self.len)?, self.len) = (record, self.len + 1);
        Ok(())
    }

    pub fn get_mut(&mut self, at: usize) -> Result<&mut T> {
        self.records.get_mut(at)
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&T) -> Result<bool>) -> Result<()> {
        for at in 0..std::mem::take(&mut self.len) {
            let record = *self.records.get(at)?;
            if keep(&record)? {
                self.push(record)?;
            }
        }
        Ok(())
    }

    pub fn into_records(mut self) -> impl Iterator<Item = Result<T>> {
        (0..self.len).map(move |at| self.records.get(at).copied())
    }
}

/// A temporary file of bytes, which is written at its end and read anywhere.
pub(crate) struct Spill {
    bytes: Paged<u8>,
    len: usize,
    /// Where the next read begins.
    position: usize,
}

impl Spill {
    /// What it takes in memory: a page, and its file's buffer.
    pub const BYTES: usize = 2 * Access::Sequential as usize + 512;

    pub fn new(scratch: Arc<dyn Scratch>) -> Result<Self> {
        let bytes = Paged::new(1 << 40, Access::Sequential, &Memory::new(scratch, 0), 0)?;
        Ok(Self { bytes, len: 0, position: 0 })
    }

    /// Returns the bytes that the `records` now are.
    pub fn append<T: Pod>(&mut self, records: &[T]) -> Result<Range<usize>> {
        let start = self.len;
        self.write_all(cast_slice(records)).map(|()| start..self.len).map_err(|_| ScratchFailed)
    }

    pub fn records<T: Pod>(&mut self, bytes: &Range<usize>) -> Result<Vec<T>> {
        let mut records = vec![T::zeroed(); bytes.len() / size_of::<T>()];
        self.position = bytes.start;
        self.read_exact(cast_slice_mut(&mut records)).map(|()| records).map_err(|_| ScratchFailed)
    }

    /// The record that begins at the byte `at`.
    pub fn record<T: Pod>(&mut self, at: usize) -> Result<T> {
        let mut record = T::zeroed();
        self.position = at;
        self.read_exact(bytemuck::bytes_of_mut(&mut record)).map(|()| record).map_err(|_| ScratchFailed)
    }

    /// Where in memory the `count` bytes from `at` on are, as far as they lie in one page.
    fn piece(&mut self, at: usize, count: usize, will_change: bool) -> io::Result<Range<usize>> {
        let start = self.bytes.locate(at, will_change).map_err(|_| io::ErrorKind::Other)?;
        Ok(start..self.bytes.records.len().min(start + count))
    }
}

impl Write for Spill {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let piece = self.piece(self.len, bytes.len(), true)?;
        self.bytes.records[piece.clone()].copy_from_slice(&bytes[..piece.len()]);
        self.len += piece.len();
        Ok(piece.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Read for Spill {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let piece = self.piece(self.position, bytes.len().min(self.len - self.position), false)?;
        bytes[..piece.len()].copy_from_slice(&self.bytes.records[piece.clone()]);
        self.position += piece.len();
        Ok(piece.len())
    }
}

#[cfg(test)]
mod tests {
    use roundhouse_model::mix;
    use roundhouse_rounds::MemoryScratch;

    use super::*;

    #[test]
    fn an_array_reads_as_a_vector_would_however_its_memory_changes() -> Result<()> {
        const LEN: usize = 30_001;
        let memory = Memory::new(Arc::new(MemoryScratch), 400 << 10);
        for access in [Access::Random, Access::Sequential] {
            let (mut array, mut model) = (Paged::<u64>::new(LEN, access, &memory, 5)?, vec![0; LEN]);
            for (round, percent) in (0..).zip([0, 100, 100, 30, 10, 100, 1, 0, 100]) {
                for at in (0..300).map(|step| mix(round << 32 | step) as usize % LEN) {
                    (*array.get_mut(at)?, model[at]) = (round + 1, round + 1);
                }
                array.refit(percent)?;
                assert_eq!(array.is_in_memory(), percent == 100);
                let mut found = Vec::new();
                array.for_each(7..LEN, |record| {
                    found.push(record);
                    Ok(())
                })?;
                assert!(found == model[7..] && *array.get(3)? == model[3]);
                if round % 3 == 2 || round == 6 {
                    array.clear();
                    model.fill(0);
                }
            }
        }
        assert_eq!(memory.part_bytes(100), (400 << 10) - Memory::SLACK_BYTES);
        Ok(())
    }
}
