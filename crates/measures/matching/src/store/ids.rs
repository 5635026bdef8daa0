//! The map between vertices' ids and their slots.
//!
//! A lookup is two cache misses in a row: the index, and then the id that confirms it. So lookups are made in *bunches*,
//! where each of the two is fetched for all before any is waited for.

use std::hash::BuildHasher;

use roundhouse_model::Coin;

use super::changes::Tracked;
use super::index::Index;
use super::{BUNCH, SLOTS_MAX, Slot};
use crate::lists::bits;

/// The most ids that are found together.
pub const STRETCH: usize = 256;

pub struct Ids {
    /// Secret even from those who know the cluster's seed, so that nobody can choose ids that crowd one bucket. It only
    /// decides where in the index a slot is listed, which no result or checkpoint depends on.
    secret: Coin,
    pub ids: Tracked<u64>,
    index: Index,
}

impl Default for Ids {
    #[allow(clippy::disallowed_types, clippy::disallowed_methods, reason = "see `secret`")]
    fn default() -> Self {
        let secret = Coin::new(std::hash::RandomState::new().hash_one(0));
        Self { secret, ids: Tracked::default(), index: Index::default() }
    }
}

impl Ids {
    /// An empty map whose index need not grow for `len` ids.
    pub fn with_room(len: usize) -> Self {
        Self { index: Index::with_room(len), ..Self::default() }
    }

    /// How many slots there are, vacant ones included.
    pub fn slots(&self) -> Slot {
        self.ids.len()
    }

    #[inline]
    pub fn id(&self, slot: Slot) -> u64 {
        self.ids[slot]
    }

    #[inline]
    pub fn find(&self, id: u64) -> Option<Slot> {
        self.index.find(self.hash(id), |slot| self.ids[slot] == id)
    }

    /// The same, and quicker if `guess` is right. A guess must not be vacant.
    #[inline]
    pub fn find_guessed(&self, id: u64, guess: Option<Slot>) -> Option<Slot> {
        guess.filter(|&slot| self.ids[slot] == id).or_else(|| self.find(id))
    }

    /// Reports the likely slots of up to [`BUNCH`] ids, from the index alone. Where it has `found` none, there is none.
    #[inline]
    pub fn guess_bunch(&self, ids: impl Iterator<Item = u64>, mut found: impl FnMut(usize, Slot)) {
        let (mut hashes, mut len) = ([0; BUNCH], 0);
        for (hash, id) in hashes.iter_mut().zip(ids) {
            (*hash, len) = (self.hash(id), len + 1);
            self.index.prefetch(*hash);
        }
        // Most ids that a line names are not here, and no processor could foresee which.
        let bit = |at: usize| u64::from(self.index.may_have(hashes[at])) << at;
        for at in bits((0..len).map(bit).sum()) {
            if let Some(slot) = self.index.find(hashes[at], |_| true) {
                self.ids.prefetch(slot);
                found(at, slot);
            }
        }
    }

    /// Lists the places and the slots of those among some `ids` that it has, and says how many. It calls `fetch` with each likely slot.
    #[inline]
    pub fn find_stretch(&self, ids: &[u64], finds: &mut [(u32, Slot); STRETCH], fetch: impl Fn(Slot)) -> usize {
        let (mut hashes, mut count) = ([0; STRETCH], 0);
        for at in 0..ids.len() + BUNCH {
            if let Some(&id) = ids.get(at) {
                hashes[at] = self.hash(id);
                self.index.prefetch(hashes[at]);
            }
            if let Some(at) = at.checked_sub(BUNCH) {
                // No processor could foresee which ids are here, so this takes no branch.
                let (may_have, slot) = self.index.glance(hashes[at]);
                finds[count] = (at as u32, slot);
                count += usize::from(may_have);
            }
        }
        let count = keep(&mut finds[..count], |at, slot| {
            let slot = if slot == Slot::MAX { self.index.find(hashes[at], |_| true)? } else { slot };
            self.ids.prefetch(slot);
            fetch(slot);
            Some(slot)
        });
        keep(&mut finds[..count], |at, slot| self.find_guessed(ids[at], Some(slot)))
    }

    /// Starts fetching where the index lists `slot`, whose id should be at hand.
    #[inline]
    pub fn prefetch_entry(&self, slot: Slot) {
        self.index.prefetch(self.hash(self.ids[slot]));
    }

    #[inline]
    pub fn prefetch(&self, slot: Slot) {
        self.ids.prefetch(slot);
    }

    /// Gives an id that has none a new slot. No other slot may be vacant.
    #[inline]
    pub fn push(&mut self, id: u64) -> Slot {
        let slot = self.slots();
        assert!(slot < SLOTS_MAX, "room is reserved so that slots cannot run out");
        self.ids.push(id);
        if self.index.is_crowded_by(self.slots() as usize) {
            self.rebuild_index(|_| false);
        } else {
            self.index.insert(self.hash(id), slot);
        }
        slot
    }

    /// Puts an id that has no slot in a vacant one.
    #[inline]
    pub fn occupy(&mut self, slot: Slot, id: u64) {
        self.ids[slot] = id;
        self.index.insert(self.hash(id), slot);
    }

    #[inline]
    pub fn vacate(&mut self, slot: Slot) {
        let id = std::mem::take(&mut self.ids[slot]);
        self.index.remove(self.hash(id), slot);
    }

    /// Drops the vacant slots, and moves the others down.
    pub fn compact(&mut self, is_vacant: impl Fn(Slot) -> bool) {
        self.ids.retain(|slot, _| !is_vacant(slot));
        self.rebuild_index(|_| false);
    }

    /// Drops the slots from `len` on, which must be the vacant ones.
    pub fn truncate(&mut self, len: Slot) {
        self.ids.truncate(len);
        if self.index.is_too_large_for(len as usize) {
            // With room for fewer, or a cell that keeps shrinking would do this in every job.
            self.rebuild_index_for((len - len / 16) as usize, |_| false);
        }
    }

    fn rebuild_index(&mut self, is_vacant: impl Fn(Slot) -> bool) {
        self.rebuild_index_for(self.slots() as usize, is_vacant);
    }

    fn rebuild_index_for(&mut self, len: usize, is_vacant: impl Fn(Slot) -> bool) {
        // The old one goes first: there is no room for both.
        self.index = Index::default();
        self.index = Index::with_room(len);
        for slot in 0..self.slots() {
            self.index.prefetch(self.hash(self.ids[(slot + BUNCH as Slot).min(self.slots() - 1)]));
            if !is_vacant(slot) {
                self.index.insert(self.hash(self.ids[slot]), slot);
            }
        }
    }

    #[inline]
    fn hash(&self, id: u64) -> u32 {
        self.secret.toss(id) as u32
    }

    /// Makes ids that have been loaded findable.
    pub fn restore_index(&mut self, is_vacant: impl Fn(Slot) -> bool) {
        self.rebuild_index(is_vacant);
    }
}

/// Moves those `finds` to the front for which `check` gives a slot, and says how many.
#[inline(always)]
fn keep(finds: &mut [(u32, Slot)], check: impl Fn(usize, Slot) -> Option<Slot>) -> usize {
    let mut count = 0;
    for from in 0..finds.len() {
        let (at, slot) = finds[from];
        if let Some(slot) = check(at as usize, slot) {
            (finds[count], count) = ((at, slot), count + 1);
        }
    }
    count
}
