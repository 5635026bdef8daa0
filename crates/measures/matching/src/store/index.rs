//! A hash index from vertex ids to slots, in which a search usually reads one cache line.
//!
//! It holds no ids, only a slot and eight bits of the hash, and asks its owner for the rest. A library's table would
//! double while keeping its old copy. This one is thrown away and built again from the ids, an eighth larger.
//!
//! Most searches are for ids that a cell has only heard of and does not have, so those must be cheap too. As in
//! Facebook's F14, a bucket counts the entries that had to pass it by, and a search stops where that count is zero. We
//! keep four counts, for four classes of tags, so that a search seldom goes on for the sake of other entries.

use std::hint::select_unpredictable;

use wide::u8x16;

use super::Slot;
use crate::lists::bits;
use crate::prefetch::prefetch_index;

const BUCKET_LEN: usize = 15;
const CLASSES: usize = 4;
const EMPTY: u8 = 0;

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Bucket {
    /// A tag for each entry, and then the counts of those that passed by. A count that reaches 255 stays there.
    tags: [u8; BUCKET_LEN + CLASSES],
    slots: [[u8; 3]; BUCKET_LEN],
}

impl Bucket {
    /// A bit for each entry that has `tag`.
    #[inline]
    fn hits(&self, tag: u8) -> u32 {
        let tags = u8x16::from_array(*self.tags.first_chunk().expect("it is longer"));
        tags.simd_eq(u8x16::splat(tag)).to_bitmask() & ((1 << BUCKET_LEN) - 1)
    }

    #[inline]
    fn entries_with(&self, tag: u8) -> impl Iterator<Item = usize> + use<> {
        bits(self.hits(tag).into())
    }

    #[inline]
    fn slot(&self, entry: usize) -> Slot {
        let [low, middle, high] = self.slots[entry];
        Slot::from_le_bytes([low, middle, high, 0])
    }

    #[inline]
    fn was_passed_by(&self, tag: u8) -> bool {
        self.tags[BUCKET_LEN + usize::from(tag) % CLASSES] > 0
    }

    #[inline]
    fn count_passing(&mut self, tag: u8, change: i8) {
        let passed = &mut self.tags[BUCKET_LEN + usize::from(tag) % CLASSES];
        if *passed != u8::MAX {
            *passed = passed.wrapping_add_signed(change);
        }
    }
}

pub struct Index {
    buckets: Vec<Bucket>,
}

impl Default for Index {
    fn default() -> Self {
        Self::with_room(0)
    }
}

impl Index {
    /// An index that `len` slots fill to 75%, which is 5.7 bytes each.
    pub fn with_room(len: usize) -> Self {
        Self { buckets: vec![Bucket::default(); Self::buckets_for(len)] }
    }

    fn buckets_for(len: usize) -> usize {
        len * 100 / (75 * BUCKET_LEN) + 1
    }

    /// Whether it takes more than `len` slots are charged for.
    pub fn is_too_large_for(&self, len: usize) -> bool {
        self.buckets.len() > Self::buckets_for(len)
    }

    /// Whether `len` slots would fill it to more than 84%, where many buckets overflow.
    pub fn is_crowded_by(&self, len: usize) -> bool {
        len * 100 > self.buckets.len() * BUCKET_LEN * 84
    }

    #[inline]
    pub fn find(&self, hash: u32, is_wanted: impl Fn(Slot) -> bool) -> Option<Slot> {
        let mut at = self.first_bucket(hash);
        // In a small index every bucket may have been passed by.
        for _ in 0..self.buckets.len() {
            let bucket = &self.buckets[at];
            let found = bucket.entries_with(tag(hash)).map(|entry| bucket.slot(entry)).find(|&slot| is_wanted(slot));
            if found.is_some() || !bucket.was_passed_by(tag(hash)) {
                return found;
            }
            at = self.after(at);
        }
        None
    }

    /// Whether a search for `hash` could find anything. It takes no branch.
    #[inline]
    pub fn may_have(&self, hash: u32) -> bool {
        let bucket = &self.buckets[self.first_bucket(hash)];
        (bucket.hits(tag(hash)) != 0) | bucket.was_passed_by(tag(hash))
    }

    /// The same, with the slot that it would try first if that is in its first bucket. Otherwise it starts fetching the next.
    #[inline]
    pub fn glance(&self, hash: u32) -> (bool, Slot) {
        let at = self.first_bucket(hash);
        let bucket = &self.buckets[at];
        let (hits, was_passed_by) = (bucket.hits(tag(hash)), bucket.was_passed_by(tag(hash)));
        prefetch_index(&self.buckets, at + usize::from(was_passed_by & (hits == 0)));
        let slot = bucket.slot((hits | 1 << (BUCKET_LEN - 1)).trailing_zeros() as usize);
        ((hits != 0) | was_passed_by, select_unpredictable(hits != 0, slot, Slot::MAX))
    }

    /// Starts fetching what a search for `hash` reads first.
    #[inline]
    pub fn prefetch(&self, hash: u32) {
        prefetch_index(&self.buckets, self.first_bucket(hash));
    }

    /// Adds a slot that is not there yet.
    #[inline]
    pub fn insert(&mut self, hash: u32, slot: Slot) {
        let mut at = self.first_bucket(hash);
        loop {
            let bucket = &mut self.buckets[at];
            if let Some(entry) = bucket.entries_with(EMPTY).next() {
                let [low, middle, high, _] = slot.to_le_bytes();
                (bucket.tags[entry], bucket.slots[entry]) = (tag(hash), [low, middle, high]);
                return;
            }
            bucket.count_passing(tag(hash), 1);
            at = self.after(at);
        }
    }

    /// Removes a slot that is there. It leaves no tombstone, so ids that never repeat do not wear the index out.
    #[inline]
    pub fn remove(&mut self, hash: u32, slot: Slot) {
        let mut at = self.first_bucket(hash);
        loop {
            let bucket = &mut self.buckets[at];
            if let Some(entry) = bucket.entries_with(tag(hash)).find(|&entry| bucket.slot(entry) == slot) {
                bucket.tags[entry] = EMPTY;
                return;
            }
            bucket.count_passing(tag(hash), -1);
            at = self.after(at);
        }
    }

    #[inline]
    fn first_bucket(&self, hash: u32) -> usize {
        ((u64::from(hash) * self.buckets.len() as u64) >> 32) as usize
    }

    #[inline]
    fn after(&self, at: usize) -> usize {
        if at + 1 == self.buckets.len() { 0 } else { at + 1 }
    }
}

#[inline]
fn tag(hash: u32) -> u8 {
    (hash as u8).max(EMPTY + 1)
}

#[cfg(test)]
mod tests {
    use roundhouse_model::mix;

    use super::*;

    #[test]
    fn a_crowded_index_finds_what_is_there_however_long_slots_come_and_go() {
        // With the second mask, all slots want the same bucket, and its count of those that passed by overflows.
        for (len, mask) in [(10, u32::MAX), (40, u32::MAX), (3000, u32::MAX), (400, 0xfc)] {
            let (mut index, hash) = (Index::with_room(len as usize * 5 / 6), |slot| mix(u64::from(slot)) as u32 & mask);
            for slot in 0..20_000 {
                index.insert(hash(slot), slot);
                let Some(oldest) = slot.checked_sub(len) else { continue };
                assert_eq!(index.find(hash(oldest), |found| found == oldest), Some(oldest));
                index.remove(hash(oldest), oldest);
                assert_eq!(index.find(hash(oldest), |found| found == oldest), None);
            }
        }
    }
}
