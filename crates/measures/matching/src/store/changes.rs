//! Noting which slots have changed, and saving those and some stripes. See [`Incremental`](roundhouse_rounds::Incremental).
//!
//! A stripe is every 256th group of 64 slots. An increment lists *runs* of slots, each followed by what its owner has there.
//! Increments are loaded newest first, and each slot is taken from the first that has it. So a cell that is being loaded
//! never holds more than it will in the end.

use std::io;
use std::ops::{Deref, DerefMut, Index, IndexMut, Range};

use bytemuck::{bytes_of, cast_slice, pod_read_unaligned};
use roundhouse_rounds::{Keep, Loader, Saver, Stripes, Unsaved, ensure};
use smallvec::SmallVec;

use super::frozen::{Freeze, Frozen, Slots};
use super::paged::Paged;
use super::spool::Spool;
use super::{BUNCH, Marks, Slot};
use crate::word::Word;

/// Small items are gathered into blocks of about this size, as a saver is slow to take them one by one.
const BLOCK_BYTES: usize = 4096;
/// The marks grow by this many slots at a time.
const MARKS_STEP: usize = 2048;
/// What it takes to say where a lone slot is.
const RUN_BYTES: u64 = 1;
/// Finding an item takes about as long as writing so many bytes.
const ITEM_WORK: usize = 32;

/// Writes small items. None may be split between two blocks.
pub struct Packer<'a, 'b> {
    sink: Sink<'a, 'b>,
    pub block: Vec<u8>,
    /// A block is handed on once it is so long.
    block_bytes: usize,
    work: usize,
}

enum Sink<'a, 'b> {
    Saver(&'a mut Saver<'b>),
    Pieces(&'a mut dyn FnMut(&[u8]) -> io::Result<()>),
}

impl<'a, 'b> Packer<'a, 'b> {
    pub fn new(saver: &'a mut Saver<'b>) -> Self {
        Self::resume(saver, Vec::new())
    }

    /// Goes on with the `block` that another has left.
    pub fn resume(saver: &'a mut Saver<'b>, mut block: Vec<u8>) -> Self {
        block.reserve_exact(2 * BLOCK_BYTES - block.len());
        Self { sink: Sink::Saver(saver), block, block_bytes: BLOCK_BYTES, work: 0 }
    }

    /// One that hands on each item by itself. It gathers them in an empty `block`.
    pub fn in_pieces(take: &'a mut dyn FnMut(&[u8]) -> io::Result<()>, block: Vec<u8>) -> Self {
        Self { sink: Sink::Pieces(take), block, block_bytes: 1, work: 0 }
    }

    /// How much it has done, as [`Incremental::save_slice`](roundhouse_rounds::Incremental::save_slice) counts that.
    pub fn work(&self) -> usize {
        self.work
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
        self.work += ITEM_WORK;
        if self.block.len() >= self.block_bytes { self.hand_on() } else { Ok(()) }
    }

    pub fn finish(mut self) -> io::Result<()> {
        if self.block.is_empty() { Ok(()) } else { self.hand_on() }
    }

    fn hand_on(&mut self) -> io::Result<()> {
        match &mut self.sink {
            Sink::Saver(saver) => saver.list(&self.block)?,
            Sink::Pieces(take) => take(&self.block)?,
        }
        self.work += self.block.len();
        self.block.clear();
        Ok(())
    }

    /// Has `pack` write the `runs` of an `array`, which follow one that had this `end`, and then ends their list.
    ///
    /// It pauses once it has done about so much work, and then returns the end of its last run.
    #[inline]
    pub(super) fn runs(
        &mut self,
        array: &impl Slots,
        mut runs: impl Iterator<Item = Range<Slot>>,
        mut end: Slot,
        work_max: usize,
        mut pack: impl FnMut(Range<Slot>, &mut Packer) -> io::Result<()>,
    ) -> io::Result<Option<Slot>> {
        let mut bunch = SmallVec::<[Range<Slot>; BUNCH]>::new();
        // A frozen array may have shrunk.
        let fetch = |run: &Range<Slot>, is_second_stage| {
            if run.end <= array.slot_count() {
                array.fetch(run.clone(), is_second_stage);
            }
        };
        while self.work < work_max {
            let mut slot_count = 0;
            while slot_count < BUNCH
                && let Some(run) = runs.next()
            {
                slot_count += run.len();
                fetch(&run, false);
                bunch.push(run);
            }
            if bunch.is_empty() {
                self.number(0);
                return self.end_item().map(|()| None);
            }
            bunch.iter().for_each(|run| fetch(run, true));
            for run in bunch.drain(..) {
                // Most runs of changes are one slot, and near the last.
                let gap = run.start - std::mem::replace(&mut end, run.end);
                self.number(1 + 2 * gap + u32::from(run.len() > 1));
                (run.len() > 1).then(|| self.number(run.len() as u32));
                pack(run, self)?;
                self.end_item()?;
            }
        }
        Ok(Some(end))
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
pub struct Changes {
    pub(super) marks: Marks,
    /// One of these is there while that increment is still being written, unless it has failed.
    pub(super) frozen: Option<Box<Frozen>>,
    pub(super) spilled: Option<Box<Spool>>,
}

impl Changes {
    pub fn count(&self) -> u64 {
        self.marks.count()
    }

    pub fn iter(&self) -> impl Iterator<Item = Slot> {
        self.marks.iter()
    }

    #[inline]
    pub fn has(&self, slot: Slot) -> bool {
        self.marks.has(slot)
    }

    /// Whether `slot` must be [kept](Slots::keep) before it changes.
    #[inline]
    pub fn owes(&self, slot: Slot) -> bool {
        self.frozen.as_ref().is_some_and(|frozen| frozen.wants(slot)) && !self.has(slot)
    }

    /// Notes a slot, and says whether that is news.
    #[inline]
    pub fn note(&mut self, slot: Slot) -> bool {
        let is_news = !self.marks.has(slot);
        self.marks.set(slot);
        is_news
    }

    /// Notes a slot that has been added at the end.
    #[inline]
    pub fn note_added(&mut self, slot: Slot) {
        if (slot as usize).is_multiple_of(MARKS_STEP) {
            self.fit(slot + 1);
        }
        self.marks.set(slot);
    }

    /// Notes that there are now `len` slots, which may all have changed.
    pub fn note_all(&mut self, len: Slot) {
        self.marks.clear_all();
        self.fit(len);
        (0..len).for_each(|slot| self.marks.set(slot));
    }

    pub fn truncate(&mut self, old_len: Slot, len: Slot) {
        (len..old_len).for_each(|slot| self.marks.clear(slot));
        self.fit(len);
    }

    /// Makes room for `len` slots. None beyond them may be noted.
    pub fn fit(&mut self, len: Slot) {
        self.marks.resize((len as usize).next_multiple_of(MARKS_STEP));
    }

    pub fn forget(&mut self) {
        self.marks.clear_all();
    }

    /// Writes the slots of their `array` that have changed or are in `stripes`.
    #[inline]
    pub fn save(&self, array: &impl Slots, stripes: Stripes, packer: &mut Packer) -> io::Result<()> {
        let runs = self.marks.runs(0..array.slot_count(), stripes);
        packer.runs(array, runs, 0, usize::MAX, |run, packer| array.pack(run, stripes, packer)).map(drop)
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
                let is_kept = slot < len && !self.marks.has(slot);
                if unpack(slot, is_kept, unpacker)? && is_kept {
                    self.marks.set(slot);
                }
            }
        }
        Ok(())
    }
}

/// What is saved in increments.
pub trait Striped: Freeze {
    /// How many slots it has.
    fn len(&self) -> Slot;

    fn unsaved(&self) -> Unsaved;

    fn forget_changes(&mut self);

    /// Does that too, and begins an increment that is saved in slices.
    fn freeze(&mut self, stripes: Stripes, keep: &Keep) {
        self.begin(stripes, keep);
    }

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
        crate::prefetch::prefetch_index(self.changes.marks.words(), at as usize / 64);
    }

    #[inline]
    pub fn edit(&mut self, at: u32) -> Edit<'_, T> {
        self.make_room(T::BYTES);
        let value = &mut self.values[at];
        Edit { old: *value, value, changes: &mut self.changes, at }
    }

    /// Every value, in stretches.
    pub fn pages_mut(&mut self) -> impl Iterator<Item = &mut [T]> {
        self.spill();
        self.changes.note_all(self.len());
        self.values.pages_mut()
    }

    pub fn truncate(&mut self, len: u32) {
        (len..self.len()).for_each(|at| self.keep_if_owed(at));
        self.changes.truncate(self.len(), len);
        self.values.truncate(len);
    }

    /// Keeps, in order, the values that `keep` accepts.
    pub fn retain(&mut self, keep: impl FnMut(u32, T) -> bool) {
        self.spill();
        self.values.retain(keep);
        self.changes.note_all(self.len());
    }

    #[inline]
    fn keep_if_owed(&mut self, at: u32) {
        if self.changes.owes(at) {
            self.keep(at, T::BYTES);
        }
    }
}

impl<T: Word + Default> Slots for Tracked<T> {
    fn slot_count(&self) -> Slot {
        self.values.len()
    }

    #[inline]
    fn changes(&self) -> &Changes {
        &self.changes
    }

    #[inline]
    fn changes_mut(&mut self) -> &mut Changes {
        &mut self.changes
    }

    #[inline]
    fn fetch(&self, run: Range<Slot>, _: bool) {
        self.values.prefetch(run.start);
    }

    #[inline]
    fn pack(&self, run: Range<Slot>, _: Stripes, packer: &mut Packer) -> io::Result<()> {
        packer.block.extend_from_slice(cast_slice(self.values.run(run)));
        Ok(())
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
        self.changes.save(self, stripes, packer)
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
impl<T: Word + Default> IndexMut<u32> for Tracked<T> {
    #[inline]
    fn index_mut(&mut self, at: u32) -> &mut T {
        self.keep_if_owed(at);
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
        if bytes_of(self.value) != bytes_of(&self.old)
            && self.changes.note(self.at)
            && let Some(frozen) = self.changes.frozen.as_mut().filter(|frozen| frozen.wants(self.at))
        {
            frozen.keep_plain(self.at, bytes_of(&self.old));
        }
    }
}
