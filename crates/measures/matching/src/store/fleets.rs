//! The usages of the carriers whose capacity is not 1.
//!
//! They lie side by side in pages, where the last fills a hole. The small nodes of a tree would leave holes in the heap when
//! capacities are set back, which stay resident while their room is given out again.

use super::changes::{Striped, Tracked};
use super::{Ids, Slot, Usage};

#[derive(Default)]
pub struct Fleets {
    /// Each fleet's place among the usages, by its carrier's slot.
    places: Ids,
    usages: Tracked<Usage>,
}

impl Fleets {
    pub fn count(&self) -> u32 {
        self.usages.len()
    }

    /// The fleet at `place`, which is below the count. Their order is the same in every copy of the cell.
    pub fn at(&self, place: u32) -> (Slot, Usage) {
        (self.places.id(place) as Slot, self.usages[place])
    }

    pub fn iter(&self) -> impl Iterator<Item = (Slot, Usage)> {
        (0..self.count()).map(|place| self.at(place))
    }

    #[inline]
    pub fn usage(&self, slot: Slot) -> Usage {
        self.usages[self.places.find(slot.into()).expect("it is a fleet")]
    }

    pub fn set(&mut self, slot: Slot, usage: Usage) {
        match self.places.find(slot.into()) {
            Some(place) => *self.usages.edit(place) = usage,
            None => {
                self.places.push(slot.into());
                self.usages.push(usage);
            }
        }
    }

    /// Drops the fleet at `place`, and puts the last there.
    pub fn remove_at(&mut self, place: u32) {
        let last = self.count() - 1;
        let (slot, usage) = self.at(last);
        self.places.vacate(last);
        if place < last {
            self.put(place, slot);
            self.usages[place] = usage;
        }
        self.places.truncate(last);
        self.usages.truncate(last);
    }

    /// Follows a fleet to another slot.
    pub fn follow(&mut self, from: Slot, to: Slot) {
        self.put(self.places.find(from.into()).expect("it is a fleet"), to);
    }

    /// Follows all of them.
    pub fn renumber(&mut self, lower: impl Fn(Slot) -> Slot) {
        (0..self.count()).for_each(|place| self.put(place, lower(self.at(place).0)));
    }

    pub fn striped(&self) -> [&dyn Striped; 2] {
        [&self.places.ids, &self.usages]
    }

    pub fn striped_mut(&mut self) -> [&mut dyn Striped; 2] {
        [&mut self.places.ids, &mut self.usages]
    }

    /// Makes fleets that have been loaded findable, and says whether they all have slots below `slots`.
    pub fn finish_loading(&mut self, slots: Slot) -> bool {
        self.places.restore_index(|_| false);
        self.places.slots() == self.count() && self.iter().all(|(slot, _)| slot < slots)
    }

    fn put(&mut self, place: u32, slot: Slot) {
        self.places.vacate(place);
        self.places.occupy(place, slot.into());
    }
}
