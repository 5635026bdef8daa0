//! A hash index from vertex ids to slots, at four bytes a bucket.
//!
//! It holds no ids, only a slot and eight bits of the hash, and asks its owner for the rest. A library's table would
//! double while keeping its old copy. This one is thrown away and built again from the ids, a quarter larger.

use super::Slot;

const EMPTY: u32 = 0;

pub struct Index {
    buckets: Vec<u32>,
}

impl Default for Index {
    fn default() -> Self {
        Self::with_room(0)
    }
}

impl Index {
    /// An index that `len` slots fill to 60%.
    pub fn with_room(len: usize) -> Self {
        Self { buckets: vec![EMPTY; len * 5 / 3 + 16] }
    }

    /// Whether `len` slots would fill it to more than 75%, where linear probing gets slow.
    pub fn is_crowded_by(&self, len: usize) -> bool {
        len * 4 > self.buckets.len() * 3
    }

    #[inline]
    pub fn find(&self, hash: u32, is_wanted: impl Fn(Slot) -> bool) -> Option<Slot> {
        let mut at = self.first_bucket(hash);
        loop {
            match self.buckets[at] {
                EMPTY => return None,
                bucket if bucket as u8 == hash as u8 && is_wanted(slot_in(bucket)) => return Some(slot_in(bucket)),
                _ => at = self.after(at),
            }
        }
    }

    /// The slot that a search for `hash` would try first, or else 0, found with no branch that depends on memory.
    #[inline]
    pub fn guess(&self, hash: u32) -> Slot {
        let bucket = self.buckets[self.first_bucket(hash)];
        (bucket >> 8).saturating_sub(1) * u32::from(bucket as u8 == hash as u8)
    }

    /// Adds a slot that is not there yet.
    #[inline]
    pub fn insert(&mut self, hash: u32, slot: Slot) {
        let mut at = self.first_bucket(hash);
        while self.buckets[at] != EMPTY {
            at = self.after(at);
        }
        self.buckets[at] = ((slot + 1) << 8) | (hash & 0xff);
    }

    /// Removes a slot that is there. Later buckets close the gap, so ids that never repeat leave no tombstones.
    pub fn remove(&mut self, slot: Slot, hash_of: impl Fn(Slot) -> u32) {
        let mut gap = self.first_bucket(hash_of(slot));
        while slot_in(self.buckets[gap]) != slot {
            gap = self.after(gap);
        }
        let mut at = self.after(gap);
        while self.buckets[at] != EMPTY {
            let first = self.first_bucket(hash_of(slot_in(self.buckets[at])));
            if at.wrapping_sub(first) >= at.wrapping_sub(gap) {
                self.buckets[gap] = self.buckets[at];
                gap = at;
            }
            at = self.after(at);
        }
        self.buckets[gap] = EMPTY;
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
fn slot_in(bucket: u32) -> Slot {
    (bucket >> 8) - 1
}
