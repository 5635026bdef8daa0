//! Saving an array as it was, while it goes on changing. See [`Incremental::freeze`](roundhouse_rounds::Incremental::freeze).
//!
//! A frozen array *owes* the slots that its increment has and that no slice has reached. Before such a slot first changes, it is packed
//! and *kept* until its turn. Without memory for that, or before a change to all slots, the array *spills* all that it owes.
//!
//! Either way the bytes wait as *pieces*, which say where an item ends. So the blocks come out as they would have.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io::{self, Read, Write};
use std::ops::Range;

use roundhouse_rounds::{Keep, Loan, Stripes};

use super::changes::{Changes, Packer, is_in};
use super::spool::Spool;
use super::{Marks, Slot};

/// The least that is borrowed for kept slots at a time. Half is for their pieces, and half for their order.
const LOAN_BYTES_MIN: usize = 1 << 10;
/// A piece begins with twice its length, plus one if an item ends with it. The last of a slot or a spill ends none.
const HEADER_BYTES: usize = 2;

/// An array whose slots can be packed one by one.
pub trait Slots: Sized {
    fn slot_count(&self) -> Slot;

    fn changes(&self) -> &Changes;

    fn changes_mut(&mut self) -> &mut Changes;

    /// Starts fetching some slots, which lie anywhere in a cold cell. It is called again for a second stage.
    fn fetch(&self, run: Range<Slot>, is_second_stage: bool);

    /// Writes some slots of one group of 64, for an increment of `stripes`.
    fn pack(&self, run: Range<Slot>, stripes: Stripes, packer: &mut Packer) -> io::Result<()>;

    /// Drops whatever else tells how `slots` have changed, unless they have changed again or are gone.
    fn settle(&mut self, _slots: impl Iterator<Item = Slot>) {}

    /// Keeps a slot that it [owes](Changes::owes), which takes `bytes_max` at most.
    #[cold]
    fn keep(&mut self, slot: Slot, bytes_max: usize) {
        self.make_room(bytes_max);
        let Some(mut frozen) = self.changes_mut().frozen.take() else { return };
        let Frozen { stripes, kept, block, .. } = &mut *frozen;
        kept.begin(slot);
        let mut add = |piece: &[u8]| write_piece(piece, true, &mut kept.pieces);
        let mut packer = Packer::in_pieces(&mut add, std::mem::take(block));
        self.pack(slot..slot + 1, *stripes, &mut packer).expect("it is in memory");
        *block = packer.block;
        kept.end(block);
        block.clear();
        self.settle([slot].into_iter());
        self.changes_mut().frozen = Some(frozen);
    }

    /// Sees to it that a slot of so many `bytes` can be kept, or else that it owes none.
    #[inline]
    fn make_room(&mut self, bytes: usize) {
        if self.changes_mut().frozen.as_mut().is_some_and(|it| !it.kept.reserve(bytes + HEADER_BYTES, &it.keep)) {
            self.spill();
        }
    }

    /// Packs all that it owes, if it is frozen.
    #[cold]
    fn spill(&mut self) {
        let Some(frozen) = &self.changes().frozen else { return };
        let mut spool = Spool::new(frozen.keep.scratch.clone());
        let mut add = |piece: &[u8]| write_piece(piece, true, &mut spool);
        let packed = pack_owed(self, &mut Packer::in_pieces(&mut add, Vec::new()), usize::MAX);
        let spilled = packed.and_then(|_| write_piece(&[], false, &mut spool));
        self.thaw();
        self.changes_mut().spilled = spilled.ok().map(|()| Box::new(spool));
    }
}

/// An array that can be saved in slices.
pub trait Freeze {
    /// The memory that being frozen takes at least.
    fn frozen_bytes(&self) -> usize;

    /// Begins an increment, and counts all slots as unchanged.
    fn begin(&mut self, stripes: Stripes, keep: &Keep);

    /// Goes on with it until `packer` has done about so much work, and says whether it is complete.
    fn save_slice(&mut self, packer: &mut Packer, work_max: usize) -> io::Result<bool>;

    /// Gives it up.
    fn thaw(&mut self);
}

impl<T: Slots> Freeze for T {
    fn frozen_bytes(&self) -> usize {
        size_of_val(self.changes().marks.words())
    }

    fn begin(&mut self, stripes: Stripes, keep: &Keep) {
        let (len, changes) = (self.slot_count(), self.changes_mut());
        assert!(changes.frozen.is_none() && changes.spilled.is_none(), "one increment is saved at a time");
        let (changed, keep, (kept, block)) = (std::mem::take(&mut changes.marks), keep.clone(), Default::default());
        changes.marks.resize(64 * changed.words().len());
        changes.frozen = Some(Box::new(Frozen { changed, stripes, owed: 0..len, kept, block, keep }));
    }

    fn save_slice(&mut self, packer: &mut Packer, work_max: usize) -> io::Result<bool> {
        let Some(spool) = &mut self.changes_mut().spilled else { return pack_owed(self, packer, work_max) };
        while packer.work() < work_max {
            if !copy_piece(spool, packer)? {
                self.changes_mut().spilled = None;
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn thaw(&mut self) {
        self.changes_mut().spilled = None;
        if let Some(frozen) = self.changes_mut().frozen.take() {
            self.settle(frozen.changed.within(frozen.owed));
        }
    }
}

/// Packs what a frozen `array` owes, until `packer` has done about so much work. Says whether that was all.
fn pack_owed(array: &mut impl Slots, packer: &mut Packer, work_max: usize) -> io::Result<bool> {
    let lost = || io::Error::other("a temporary file has failed, or a job has");
    let mut frozen = array.changes_mut().frozen.take().ok_or_else(lost)?;
    let Frozen { changed, stripes, owed, kept, .. } = &mut *frozen;
    let pack = |mut run: Range<Slot>, packer: &mut Packer| {
        while let Some((slot, mut pieces)) = kept.take_below(run.end) {
            (run.start < slot).then(|| array.pack(run.start..slot, *stripes, packer)).transpose()?;
            while copy_piece(&mut pieces, packer)? {}
            run.start = slot + 1;
        }
        if run.is_empty() { Ok(()) } else { array.pack(run, *stripes, packer) }
    };
    let paused_at = packer.runs(array, changed.runs(owed.clone(), *stripes), owed.start, work_max, pack);
    if let Ok(paused_at) = paused_at {
        let end = paused_at.unwrap_or(owed.end);
        array.settle(changed.within(std::mem::replace(&mut owed.start, end)..end));
    }
    let is_done = paused_at.map(|it| it.is_none());
    array.changes_mut().frozen = Some(frozen).filter(|_| !matches!(is_done, Ok(true)));
    is_done
}

/// What an array has beside its own while it is frozen.
pub struct Frozen {
    /// The slots that had changed by then.
    changed: Marks,
    stripes: Stripes,
    /// Those that it had, from the end of the last run that was written.
    owed: Range<Slot>,
    kept: Kept,
    /// Where a slot is packed before it is kept.
    block: Vec<u8>,
    keep: Keep,
}

impl Frozen {
    /// Whether a later slice will want `slot`.
    #[inline]
    pub fn wants(&self, slot: Slot) -> bool {
        self.owed.contains(&slot) && (is_in(self.stripes, slot) || self.changed.has(slot))
    }

    /// Keeps a slot that is packed as plain `bytes`, for which [room has been made](Slots::make_room).
    #[inline]
    pub fn keep_plain(&mut self, slot: Slot, bytes: &[u8]) {
        self.kept.begin(slot);
        self.kept.end(bytes);
    }
}

#[derive(Default)]
struct Kept {
    /// Each slot, and where its pieces begin.
    order: BinaryHeap<Reverse<(Slot, u32)>>,
    pieces: Vec<u8>,
    loans: [Option<Loan>; 2],
}

impl Kept {
    /// Says whether it could make room for one more slot of so many `bytes`.
    #[inline]
    fn reserve(&mut self, bytes: usize, keep: &Keep) -> bool {
        let has_room = self.order.len() < self.order.capacity() && self.pieces.len() + bytes <= self.pieces.capacity();
        has_room || self.grow(bytes, keep).is_some()
    }

    /// A list may be copied as it grows, so its old loan ends only afterwards.
    #[cold]
    fn grow(&mut self, bytes: usize, Keep { purse, .. }: &Keep) -> Option<()> {
        let Self { order, pieces, loans } = self;
        if order.len() == order.capacity() {
            let len = (2 * order.len()).max(LOAN_BYTES_MIN / 2 / size_of::<(Slot, u32)>());
            let loan = purse.lend(len * size_of::<(Slot, u32)>())?;
            order.reserve_exact(len - order.len());
            loans[0] = Some(loan);
        }
        if pieces.len() + bytes > pieces.capacity() {
            let len = (2 * pieces.len() + bytes).max(LOAN_BYTES_MIN / 2);
            let loan = purse.lend(u32::try_from(len).ok()? as usize)?;
            pieces.reserve_exact(len - pieces.len());
            loans[1] = Some(loan);
        }
        Some(())
    }

    #[inline]
    fn begin(&mut self, slot: Slot) {
        self.order.push(Reverse((slot, self.pieces.len() as u32)));
    }

    #[inline]
    fn end(&mut self, last_piece: &[u8]) {
        write_piece(last_piece, false, &mut self.pieces).expect("it is in memory");
    }

    /// The lowest slot if it is below `end`, and the pieces from its first on.
    #[inline]
    fn take_below(&mut self, end: Slot) -> Option<(Slot, &[u8])> {
        let &Reverse((slot, start)) = self.order.peek().filter(|it| it.0.0 < end)?;
        self.order.pop();
        Some((slot, &self.pieces[start as usize..]))
    }
}

#[inline]
fn write_piece(piece: &[u8], ends_item: bool, out: &mut impl Write) -> io::Result<()> {
    let header = u16::try_from(2 * piece.len() + usize::from(ends_item)).expect("an item is smaller than a block");
    out.write_all(&header.to_le_bytes())?;
    out.write_all(piece)
}

/// Hands the next of some `pieces` to `packer`, and says whether more follow.
#[inline]
fn copy_piece(pieces: &mut impl Read, packer: &mut Packer) -> io::Result<bool> {
    let (mut header, start) = ([0; HEADER_BYTES], packer.block.len());
    pieces.read_exact(&mut header)?;
    let header = usize::from(u16::from_le_bytes(header));
    packer.block.resize(start + header / 2, 0);
    pieces.read_exact(&mut packer.block[start..])?;
    if header % 2 == 1 { packer.end_item().map(|()| true) } else { Ok(false) }
}
