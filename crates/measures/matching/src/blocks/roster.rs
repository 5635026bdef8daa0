//! Vertices that come and go, each with a slot and a plain value.

use std::io;

use roundhouse_rounds::{Loader, Saver, ensure};

use crate::store::{Gaps, Ids, Marks, Slot, Striped, Tracked};
use crate::word::Word;

/// Marks grow by this many slots at a time.
const MARKS_STEP: usize = 2048;

/// Makes room in all `marks` for so many slots.
pub fn fit<'a>(marks: impl IntoIterator<Item = &'a mut Marks>, slots: Slot) {
    marks.into_iter().for_each(|marks| marks.resize((slots as usize).next_multiple_of(MARKS_STEP)));
}

/// Whether marks need more room once this slot has been added.
pub fn outgrows_marks(slot: Slot) -> bool {
    (slot as usize).is_multiple_of(MARKS_STEP)
}

/// It has `QUEUES` sets of marks for its owner, none of which ever has a vacant slot.
pub struct Roster<T, const QUEUES: usize> {
    ids: Ids,
    pub values: Tracked<T>,
    vacant: Marks,
    pub queues: [Marks; QUEUES],
}

impl<T: Word + Default, const QUEUES: usize> Default for Roster<T, QUEUES> {
    fn default() -> Self {
        let (ids, values, vacant) = Default::default();
        Self { ids, values, vacant, queues: std::array::from_fn(|_| Marks::default()) }
    }
}

impl<T: Word + Default, const QUEUES: usize> Roster<T, QUEUES> {
    /// How many there are, vacant ones included.
    pub fn slots(&self) -> Slot {
        self.ids.slots()
    }

    pub fn vacancies(&self) -> u32 {
        self.vacant.count() as u32
    }

    pub fn is_vacant(&self, slot: Slot) -> bool {
        self.vacant.has(slot)
    }

    pub fn occupied(&self) -> impl Iterator<Item = Slot> {
        (0..self.slots()).filter(|&slot| !self.vacant.has(slot))
    }

    #[inline]
    pub fn id(&self, slot: Slot) -> u64 {
        self.ids.id(slot)
    }

    #[inline]
    pub fn find(&self, id: u64) -> Option<Slot> {
        self.ids.find(id)
    }

    /// Gives a slot to an id that has none.
    pub fn admit(&mut self, id: u64, value: T) -> Slot {
        if let Some(slot) = self.vacant.pop() {
            self.ids.occupy(slot, id);
            self.values[slot] = value;
            return slot;
        }
        let slot = self.ids.push(id);
        self.values.push(value);
        if outgrows_marks(slot) {
            self.fit_marks();
        }
        slot
    }

    pub fn dismiss(&mut self, slot: Slot) {
        self.ids.vacate(slot);
        self.values[slot] = T::default();
        self.queues.iter_mut().for_each(|queue| queue.clear(slot));
        self.vacant.set(slot);
    }

    /// Moves all slots down over the vacant ones, and returns those.
    pub fn close_gaps(&mut self) -> Gaps {
        let gaps = std::mem::take(&mut self.vacant).into_gaps();
        self.ids.compact(|slot| gaps.has(slot));
        self.values.retain(|slot, _| !gaps.has(slot));
        self.queues.iter_mut().for_each(|queue| queue.renumber(|slot| gaps.lower(slot)));
        self.fit_marks();
        gaps
    }

    fn fit_marks(&mut self) {
        fit(self.queues.iter_mut().chain([&mut self.vacant]), self.ids.slots());
    }

    pub fn striped(&self) -> [&dyn Striped; 2] {
        [&self.ids.ids, &self.values]
    }

    pub fn striped_mut(&mut self) -> [&mut dyn Striped; 2] {
        [&mut self.ids.ids, &mut self.values]
    }

    pub fn save_marks(&self, saver: &mut Saver) -> io::Result<()> {
        self.queues.iter().chain([&self.vacant]).try_for_each(|marks| marks.save(saver))
    }

    /// Reads the marks, once the arrays have their lengths.
    pub fn load_marks(&mut self, loader: &mut Loader) -> io::Result<()> {
        ensure(self.values.len() == self.slots(), "its sizes differ")?;
        self.fit_marks();
        self.queues.iter_mut().chain([&mut self.vacant]).try_for_each(|marks| marks.load(loader))
    }

    /// Makes the ids findable, once the arrays are read.
    pub fn finish_loading(&mut self) {
        self.ids.restore_index(|slot| self.vacant.has(slot));
    }
}
