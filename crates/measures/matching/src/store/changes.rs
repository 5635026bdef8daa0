//! Noting which slots have changed, and saving those and some stripes. See [`Incremental`](roundhouse_rounds::Incremental).
//!
//! A stripe is every 256th group of 64 slots. An increment lists *runs* of slots, each followed by what its owner has there.
//! Increments are loaded newest first, and each slot is taken from the first that has it. So a cell that is being loaded
//! never holds more than it will in the end.

use std::io;
use std::ops::{Deref, DerefMut, Index, IndexMut, Range};

use bytemuck::{bytes_of, cast_slice, pod_read_unaligned};
use roundhouse_rounds::{Loader, Saver, Stripes, Unsaved, ensure};
use smallvec::SmallVec;

use super::paged::Paged;
use super::{BUNCH, Marks, Slot};
use crate::word::Word;

/// Small items are gathered into blocks of about this size, as a saver is slow to take them one by one.
const BLOCK_BYTES: usize = 4096;
/// The marks grow by this many slots at a time.
const MARKS_STEP: usize = 2048;
/// What it takes to say where a lone slot is.
const RUN_BYTES: u64 = 1;

/// Writes small items. None may be split between two blocks.
pub struct Packer<'a, 'b> {
    saver: &'a mut Saver<'b>,
    pub block: Vec<u8>,
}

impl<'a, 'b> Packer<'a, 'b> {
    pub fn new(saver: &'a mut Saver<'b>) -> Self {
        Self { saver, block: Vec::with_capacity(2 * BLOCK_BYTES) }
    }

    #[inline]
    pub fn number(&mut self, number: u32) {
        match u8::try_from(number) {
            Ok(byte @ ..0x80) => self.block.push(byte),
            _ => self
                .block
                .extend_from_slice(postcard::to_slice(&number, &mut [0; 5]).expect("it has five bytes at most")),
        }
    }

    /// Ends an item, which must be smaller than a block.
    #[inline]
    pub fn end_item(&mut self) -> io::Result<()> {
        if self.block.len() >= BLOCK_BYTES {
            self.saver.list(&self.block)?;
            self.block.clear();
        }
        Ok(())
    }

    pub fn finish(self) -> io::Result<()> {
        if self.block.is_empty() { Ok(()) } else { self.saver.list(&self.block) }
    }
}

/// Reads what a [`Packer`] wrote.
pub struct Unpacker<'a, 'b> {
    loader: &'a mut Loader<'b>,
    block: Vec<u8>,
    at: usize,
}

impl<'a, 'b> Unpacker<'a, 'b> {
    pub fn new(loader: &'a mut Loader<'b>) -> Self {
        Self { loader, block: Vec::with_capacity(2 * BLOCK_BYTES), at: 0 }
    }

    #[inline]
    pub fn number(&mut self) -> io::Result<u32> {
        let (number, rest) = postcard::take_from_bytes(self.rest()?).map_err(|_| io::ErrorKind::InvalidData)?;
        let rest_len = rest.len();
        self.at = self.block.len() - rest_len;
        Ok(number)
    }

    /// The next `len` bytes, which are one or more.
    #[inline]
    pub fn bytes(&mut self, len: usize) -> io::Result<&[u8]> {
        ensure(len <= self.rest()?.len(), "an item is cut off")?;
        self.at += len;
        Ok(&self.block[self.at - len..self.at])
    }

    #[inline]
    fn rest(&mut self) -> io::Result<&[u8]> {
        if self.at == self.block.len() {
            self.refill()?;
        }
        Ok(&self.block[self.at..])
    }

    fn refill(&mut self) -> io::Result<()> {
        let len = self.loader.record::<u32>()? as usize;
        ensure(len <= 2 * BLOCK_BYTES, "a block is too long")?;
        self.block.resize(len, 0);
        self.at = 0;
        self.loader.fill(&mut self.block)
    }
}

/// Whether `slot` belongs to one of the `stripes`.
#[inline]
pub fn is_in(stripes: Stripes, slot: Slot) -> bool {
    stripes.has(slot as usize / 64)
}

/// The slots that have changed since the last increment. In a cell that is being loaded, those that have been read.
#[derive(Default)]
pub struct Changes(Marks);

impl Changes {
    pub fn count(&self) -> u64 {
        self.0.count()
    }

    pub fn iter(&self) -> impl Iterator<Item = Slot> {
        self.0.iter()
    }

    /// Notes a slot, and says whether that is news.
    #[inline]
    pub fn note(&mut self, slot: Slot) -> bool {
        let is_news = !self.0.has(slot);
        self.0.set(slot);
        is_news
    }

    /// Notes a slot that has been added at the end.
    #[inline]
    pub fn note_added(&mut self, slot: Slot) {
        if (slot as usize).is_multiple_of(MARKS_STEP) {
            self.fit(slot + 1);
        }
        self.0.set(slot);
    }

    /// Notes that there are now `len` slots, which may all have changed.
    pub fn note_all(&mut self, len: Slot) {
        self.0.clear_all();
        self.fit(len);
        (0..len).for_each(|slot| self.0.set(slot));
    }

    pub fn truncate(&mut self, old_len: Slot, len: Slot) {
        (len..old_len).for_each(|slot| self.0.clear(slot));
        self.fit(len);
    }

    /// Makes room for `len` slots. None beyond them may be noted.
    pub fn fit(&mut self, len: Slot) {
        self.0.resize((len as usize).next_multiple_of(MARKS_STEP));
    }

    pub fn forget(&mut self) {
        self.0.clear_all();
    }

    /// No run goes beyond its group of 64.
    fn runs(&self, len: Slot, stripes: Stripes) -> impl Iterator<Item = Range<Slot>> {
        (0..len).step_by(64).zip(self.0.words().iter().enumerate()).flat_map(move |(first, (stripe, &changed))| {
            let mut due = if stripes.has(stripe) { u64::MAX >> 64u32.saturating_sub(len - first) } else { changed };
            std::iter::from_fn(move || {
                let start = (due != 0).then(|| due.trailing_zeros())?;
                let end = start + (due >> start).trailing_ones();
                due &= u64::MAX.unbounded_shl(end);
                Some(first + start..first + end)
            })
        })
    }

    /// Has `pack` write each run of the slots below `len` that have changed or are in `stripes`.
    ///
    /// They lie anywhere in a cold cell. So `prefetch` is shown a bunch of them first, and then again for a second stage.
    #[inline]
    pub fn save(
        &self,
        len: Slot,
        stripes: Stripes,
        packer: &mut Packer,
        prefetch: impl Fn(Range<Slot>, bool),
        mut pack: impl FnMut(Range<Slot>, &mut Packer) -> io::Result<()>,
    ) -> io::Result<()> {
        let (mut runs, mut bunch, mut end) = (self.runs(len, stripes), SmallVec::<[Range<Slot>; BUNCH]>::new(), 0);
        loop {
            let mut slot_count = 0;
            while slot_count < BUNCH
                && let Some(run) = runs.next()
            {
                slot_count += run.len();
                prefetch(run.clone(), false);
                bunch.push(run);
            }
            if bunch.is_empty() {
                break;
            }
            bunch.iter().for_each(|run| prefetch(run.clone(), true));
            for run in bunch.drain(..) {
                // Most runs of changes are one slot, and near the last.
                let gap = run.start - std::mem::replace(&mut end, run.end);
                packer.number(1 + 2 * gap + u32::from(run.len() > 1));
                (run.len() > 1).then(|| packer.number(run.len() as u32));
                pack(run, packer)?;
            }
        }
        packer.number(0);
        packer.end_item()
    }

    /// Has `unpack` read each slot of one increment, and say whether that slot now has all of its contents.
    ///
    /// It is told whether to keep what it reads, as the later increments did not have all and the slot is below `len`.
    #[inline]
    pub fn load(
        &mut self,
        len: Slot,
        unpacker: &mut Unpacker,
        mut unpack: impl FnMut(Slot, bool, &mut Unpacker) -> io::Result<bool>,
    ) -> io::Result<()> {
        let mut end: Slot = 0;
        while let Some(code) = unpacker.number()?.checked_sub(1) {
            let start = end.saturating_add(code / 2);
            end = start.saturating_add(if code % 2 == 1 { unpacker.number()? } else { 1 });
            for slot in start..end {
                let is_kept = slot < len && !self.0.has(slot);
                if unpack(slot, is_kept, unpacker)? && is_kept {
                    self.0.set(slot);
                }
            }
        }
        Ok(())
    }
}

/// What is saved in increments.
pub trait Striped {
    /// How many slots it has.
    fn len(&self) -> Slot;

    fn unsaved(&self) -> Unsaved;

    fn forget_changes(&mut self);

    /// Makes `len` slots in an empty one, for increments to fill.
    fn begin_loading(&mut self, len: Slot);

    /// How many of those they have filled.
    fn loaded_count(&self) -> u64;

    fn save(&self, stripes: Stripes, packer: &mut Packer) -> io::Result<()>;

    fn load(&mut self, unpacker: &mut Unpacker) -> io::Result<()>;
}

/// An array that notes which of its values change.
#[derive(Default)]
pub struct Tracked<T> {
    values: Paged<T>,
    changes: Changes,
}

impl<T: Word + Default> Tracked<T> {
    pub fn len(&self) -> u32 {
        self.values.len()
    }

    #[inline]
    pub fn push(&mut self, value: T) {
        self.changes.note_added(self.len());
        self.values.push(value);
    }

    /// Starts fetching the value at `at` into the cache.
    #[inline]
    pub fn prefetch(&self, at: u32) {
        self.values.prefetch(at);
    }

    /// The same for a value that may be changed.
    #[inline]
    pub fn prefetch_to_edit(&self, at: u32) {
        self.prefetch(at);
        crate::prefetch::prefetch_index(self.changes.0.words(), at as usize / 64);
    }

    #[inline]
    pub fn edit(&mut self, at: u32) -> Edit<'_, T> {
        let value = &mut self.values[at];
        Edit { old: *value, value, changes: &mut self.changes, at }
    }

    /// Every value, in stretches.
    pub fn pages_mut(&mut self) -> impl Iterator<Item = &mut [T]> {
        self.changes.note_all(self.len());
        self.values.pages_mut()
    }

    pub fn truncate(&mut self, len: u32) {
        self.changes.truncate(self.len(), len);
        self.values.truncate(len);
    }

    /// Keeps, in order, the values that `keep` accepts.
    pub fn retain(&mut self, keep: impl FnMut(u32, T) -> bool) {
        self.values.retain(keep);
        self.changes.note_all(self.len());
    }
}

impl<T: Word + Default> Striped for Tracked<T> {
    fn unsaved(&self) -> Unsaved {
        let bytes = T::BYTES as u64;
        Unsaved {
            changed_bytes: self.changes.count() * (bytes + RUN_BYTES),
            whole_bytes: u64::from(self.len()) * bytes,
        }
    }

    fn len(&self) -> Slot {
        self.values.len()
    }

    fn forget_changes(&mut self) {
        self.changes.forget();
    }

    fn loaded_count(&self) -> u64 {
        self.changes.count()
    }

    fn begin_loading(&mut self, len: Slot) {
        self.values = Paged::zeroed(len);
        self.changes.fit(len);
    }

    fn save(&self, stripes: Stripes, packer: &mut Packer) -> io::Result<()> {
        let prefetch = |run: Range<Slot>, _| self.values.prefetch(run.start);
        self.changes.save(self.len(), stripes, packer, prefetch, |run, packer| {
            packer.block.extend_from_slice(cast_slice(self.values.run(run)));
            packer.end_item()
        })
    }

    fn load(&mut self, unpacker: &mut Unpacker) -> io::Result<()> {
        self.changes.load(self.values.len(), unpacker, |slot, is_kept, unpacker| {
            let bytes = unpacker.bytes(T::BYTES)?;
            if is_kept {
                self.values[slot] = pod_read_unaligned(bytes);
            }
            Ok(true)
        })
    }
}

impl<T> Index<u32> for Tracked<T> {
    type Output = T;

    #[inline]
    fn index(&self, at: u32) -> &T {
        &self.values[at]
    }
}

/// This notes the value whether it changes or not.
impl<T> IndexMut<u32> for Tracked<T> {
    #[inline]
    fn index_mut(&mut self, at: u32) -> &mut T {
        self.changes.note(at);
        &mut self.values[at]
    }
}

/// A value that is borrowed to be changed. It is noted only if it then differs: most of a sweep's prices come out as they were.
pub struct Edit<'a, T: Word> {
    value: &'a mut T,
    old: T,
    changes: &'a mut Changes,
    at: u32,
}

impl<T: Word> Deref for Edit<'_, T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        self.value
    }
}

impl<T: Word> DerefMut for Edit<'_, T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut T {
        self.value
    }
}

impl<T: Word> Drop for Edit<'_, T> {
    #[inline]
    fn drop(&mut self) {
        if bytes_of(self.value) != bytes_of(&self.old) {
            self.changes.note(self.at);
        }
    }
}
