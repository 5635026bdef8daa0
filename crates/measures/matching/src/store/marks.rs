//! A set of slots that serves as a queue of work.
//!
//! At one bit a slot it is paid for in advance, so no storm can make a queue outgrow its cell.

use std::io;
use std::ops::Range;

use roundhouse_rounds::{Loader, Saver, Stripes, ensure};

use super::Slot;
use super::changes::{Packer, Unpacker};
use crate::lists::bits;

/// The words of one cache line.
const LINE_WORDS: usize = 8;

#[derive(Default)]
pub struct Marks {
    words: Vec<u64>,
    /// A bit for each line of words that may have a mark, so that a lap of a large cell need not read the others. Laps clear them.
    lines: Vec<u64>,
    count: u32,
    /// Where the next lap begins, so that work which is cut short takes turns.
    cursor: Slot,
}

/// One visit to each marked slot. It borrows nothing, so the marks may change on the way.
pub struct Lap {
    start: Slot,
    wrapped: bool,
}

/// Slots that are to go, so that those above them move down.
pub struct Gaps {
    marks: Marks,
    /// How many there are before each word.
    before: Vec<u32>,
}

impl Gaps {
    #[inline]
    pub fn has(&self, slot: Slot) -> bool {
        self.marks.has(slot)
    }

    /// The new number of a slot that stays.
    #[inline]
    pub fn lower(&self, slot: Slot) -> Slot {
        let word = slot as usize / 64;
        slot - self.before[word] - (self.marks.words[word] & ((1 << (slot % 64)) - 1)).count_ones()
    }
}

impl Marks {
    pub fn count(&self) -> u64 {
        self.count.into()
    }

    /// Makes room for exactly `slots` slots. None beyond them may be marked.
    pub fn resize(&mut self, slots: usize) {
        let len = slots.div_ceil(64);
        self.words.reserve_exact(len.saturating_sub(self.words.len()));
        self.words.resize(len, 0);
        self.words.shrink_to_fit();
        let len = len.div_ceil(64 * LINE_WORDS);
        self.lines.reserve_exact(len.saturating_sub(self.lines.len()));
        self.lines.resize(len, 0);
    }

    #[inline]
    pub fn has(&self, slot: Slot) -> bool {
        // Most queues are empty, and their words would be a cache miss.
        self.count > 0 && (self.words[slot as usize / 64] >> (slot % 64)) & 1 == 1
    }

    #[inline]
    pub fn set(&mut self, slot: Slot) {
        self.count += u32::from(!self.has(slot));
        self.words[slot as usize / 64] |= 1 << (slot % 64);
        let line = slot as usize / 64 / LINE_WORDS;
        self.lines[line / 64] |= 1 << (line % 64);
    }

    #[inline]
    pub fn clear(&mut self, slot: Slot) {
        if self.count > 0 {
            self.count -= u32::from(self.has(slot));
            self.words[slot as usize / 64] &= !(1 << (slot % 64));
        }
    }

    pub fn clear_all(&mut self) {
        if std::mem::take(&mut self.count) > 0 {
            for (at, lines) in self.lines.iter_mut().enumerate() {
                for line in bits(std::mem::take(lines)) {
                    self.words.iter_mut().skip((64 * at + line) * LINE_WORDS).take(LINE_WORDS).for_each(|it| *it = 0);
                }
            }
        }
    }

    /// Moves all marks of `other` here.
    pub fn take_all(&mut self, other: &mut Self) {
        other.iter().for_each(|slot| self.set(slot));
        other.clear_all();
    }

    /// Takes the mark off the next marked slot.
    #[inline]
    pub fn pop(&mut self) -> Option<Slot> {
        self.next(&mut self.lap()).inspect(|&slot| self.clear(slot))
    }

    pub fn lap(&self) -> Lap {
        Lap { start: self.cursor, wrapped: false }
    }

    /// Has the next lap begin at `slot`.
    pub fn go_on_from(&mut self, slot: Slot) {
        self.cursor = slot;
    }

    /// The next marked slot of `lap`.
    #[inline]
    pub fn next(&mut self, lap: &mut Lap) -> Option<Slot> {
        let mut found = self.sweep_from(self.cursor);
        if found.is_none() && !lap.wrapped {
            (found, lap.wrapped) = (self.sweep_from(0), true);
        }
        let slot = found.filter(|&slot| !lap.wrapped || slot < lap.start)?;
        self.cursor = slot + 1;
        Some(slot)
    }

    /// Every marked slot, in order.
    pub fn iter(&self) -> impl Iterator<Item = Slot> {
        std::iter::successors(self.first_from(0), |slot| self.first_from(slot + 1))
    }

    /// The marked ones among some `slots`.
    pub(super) fn within(&self, slots: Range<Slot>) -> impl Iterator<Item = Slot> {
        self.runs_of(slots, |_| false).flatten()
    }

    /// The same and all of `stripes`, in runs. None goes beyond its group of 64.
    pub(super) fn runs(&self, slots: Range<Slot>, stripes: Stripes) -> impl Iterator<Item = Range<Slot>> {
        self.runs_of(slots, move |group| stripes.has(group))
    }

    #[inline]
    fn runs_of(&self, slots: Range<Slot>, is_whole: impl Fn(usize) -> bool) -> impl Iterator<Item = Range<Slot>> {
        (slots.start / 64..slots.end.div_ceil(64)).flat_map(move |group| {
            let (first, group) = (64 * group, group as usize);
            let mut due = if is_whole(group) { u64::MAX } else { self.words[group] };
            due &= u64::MAX << slots.start.saturating_sub(first) & u64::MAX >> (first + 64).saturating_sub(slots.end);
            std::iter::from_fn(move || {
                let start = (due != 0).then(|| due.trailing_zeros())?;
                let end = start + (due >> start).trailing_ones();
                due &= u64::MAX.unbounded_shl(end);
                Some(first + start..first + end)
            })
        })
    }

    /// Takes the marked slots as gaps that are to be closed.
    pub fn into_gaps(self) -> Gaps {
        let running = |sum: &mut u32, word: &u64| Some(std::mem::replace(sum, *sum + word.count_ones()));
        Gaps { before: self.words.iter().scan(0, running).collect(), marks: self }
    }

    /// Moves each mark down to `lower(slot)`, which must keep their order.
    pub fn renumber(&mut self, lower: impl Fn(Slot) -> Slot) {
        let mut from = 0;
        while let Some(slot) = self.first_from(from) {
            self.clear(slot);
            self.set(lower(slot));
            from = slot + 1;
        }
    }

    #[inline]
    pub fn first_from(&self, from: Slot) -> Option<Slot> {
        if self.count == 0 {
            return None;
        }
        let mut at = from as usize / 64;
        let mut word = self.words.get(at)? & (u64::MAX << (from % 64));
        while word == 0 {
            at += 1;
            if at.is_multiple_of(LINE_WORDS) {
                at = first_bit_from(&self.lines, at / LINE_WORDS)? * LINE_WORDS;
            }
            word = *self.words.get(at)?;
        }
        Some(at as Slot * 64 + word.trailing_zeros())
    }

    /// The same, and it notes that the lines which it has passed are empty.
    #[inline]
    fn sweep_from(&mut self, from: Slot) -> Option<Slot> {
        let found = self.first_from(from);
        let mut line = (from as usize).div_ceil(64 * LINE_WORDS);
        let end = found.map_or(64 * self.lines.len(), |slot| slot as usize / 64 / LINE_WORDS);
        while line < end {
            let count = (end - line).min(64 - line % 64);
            self.lines[line / 64] &= !(u64::MAX >> (64 - count) << (line % 64));
            line += count;
        }
        found
    }

    /// The marks of 64 slots in each.
    pub(super) fn words(&self) -> &[u64] {
        &self.words
    }

    /// Whether the steps from one mark to the next take less than the words.
    fn is_sparse(&self) -> bool {
        self.count as usize <= 4 * self.words.len()
    }

    pub fn save(&self, saver: &mut Saver) -> io::Result<()> {
        saver.records(&[self.count, self.cursor])?;
        if !self.is_sparse() {
            return saver.records(&self.words);
        }
        let (mut packer, mut last) = (Packer::new(saver), 0);
        for slot in self.iter() {
            packer.number(slot - std::mem::replace(&mut last, slot));
            packer.end_item()?;
        }
        packer.finish()
    }

    /// Reads saved marks into these, which must be empty and have been resized as those were.
    pub fn load(&mut self, loader: &mut Loader) -> io::Result<()> {
        (self.count, self.cursor) = (loader.record()?, loader.record()?);
        if !self.is_sparse() {
            self.lines.fill(u64::MAX);
            return loader.fill(&mut self.words);
        }
        let (mut unpacker, mut slot) = (Unpacker::new(loader), 0u32);
        for _ in 0..std::mem::take(&mut self.count) {
            slot = slot.saturating_add(unpacker.number()?);
            ensure((slot as usize) < 64 * self.words.len(), "a mark has no slot")?;
            self.set(slot);
        }
        Ok(())
    }
}

#[inline]
fn first_bit_from(words: &[u64], from: usize) -> Option<usize> {
    let mut at = from / 64;
    let mut word = words.get(at)? & (u64::MAX << (from % 64));
    while word == 0 {
        at += 1;
        word = *words.get(at)?;
    }
    Some(64 * at + word.trailing_zeros() as usize)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use roundhouse_model::Coin;

    use super::*;

    #[test]
    fn laps_find_every_mark_whatever_lines_they_have_passed() {
        const SLOTS: u64 = 100_000;
        let (mut marks, mut model) = (Marks::default(), BTreeSet::new());
        marks.resize(SLOTS as usize);
        for turn in 0..400 {
            let coin = Coin::new(turn);
            for slot in (0..1 << (turn % 9)).map(|item| coin.below(item, SLOTS) as Slot) {
                marks.set(slot);
                model.insert(slot);
            }
            assert!(marks.iter().eq(model.iter().copied()));
            let (start, mut lap) = (marks.cursor, marks.lap());
            let due = Vec::from_iter(model.range(start..).chain(model.range(..start)).copied());
            for &slot in due.iter().take(coin.below(SLOTS, 300) as usize) {
                assert_eq!(marks.next(&mut lap), Some(slot));
                if coin.below(slot.into(), 4) > 0 {
                    marks.clear(slot);
                    model.remove(&slot);
                }
            }
            if turn % 50 == 49 {
                marks.clear_all();
                model.clear();
            }
        }
    }
}
