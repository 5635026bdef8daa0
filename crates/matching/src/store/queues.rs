//! The queues of one side's vertices, at a bit a slot each.

use std::io;

use roundhouse_rounds::Saver;

use super::Slot;
use super::marks::Marks;

/// The work that is waiting on one side's vertices.
#[derive(Default)]
pub struct Queues {
    /// Every residual edge has an end in here, on one side or the other.
    pub dirty: Marks,
    /// The home has yet to be asked about these.
    pub unasked: Marks,
    /// The search has yet to grow from these or, on its far side, to announce their colours.
    pub frontier: Marks,
    /// These may have lost the last reason to keep their records.
    pub idle: Marks,
    /// These have become free, or new to this cell, and have not started a walk since.
    pub young: Marks,
    /// These have been young, and are still free. It spares the search a look at the states of all the others.
    pub free: Marks,
    /// These are on a walk, as its root or as an end of a guest.
    pub party: Marks,
    /// The walks go on from these.
    pub holes: Marks,
    /// This cell owns the pairs of these, and has yet to tell the mates' lines their prices.
    pub repriced: Marks,
    /// Every edge that the prices leave uncovered has an end in here.
    pub exposed: Marks,
    /// The heads of these have the ghost of a broken pair.
    pub(super) haunted: Marks,
}

impl Queues {
    /// Notes that a vertex has become free, or has turned out to be.
    #[inline]
    pub fn note_free(&mut self, slot: Slot) {
        self.young.set(slot);
        self.free.set(slot);
    }

    pub(super) fn all(&mut self) -> [&mut Marks; 11] {
        let Self { dirty, unasked, frontier, idle, young, free, party, holes, repriced, exposed, haunted } = self;
        [dirty, unasked, frontier, idle, young, free, party, holes, repriced, exposed, haunted]
    }

    /// Takes `slot` off every queue. Most are empty, and looking at each would be a cache miss.
    #[inline]
    pub(super) fn forget(&mut self, slot: Slot) {
        self.all().into_iter().filter(|queue| queue.count() > 0).for_each(|queue| queue.clear(slot));
    }

    /// Writes them in the order of [`Queues::all`].
    pub(super) fn save(&self, saver: &mut Saver) -> io::Result<()> {
        let Self { dirty, unasked, frontier, idle, young, free, party, holes, repriced, exposed, haunted } = self;
        [dirty, unasked, frontier, idle, young, free, party, holes, repriced, exposed, haunted]
            .into_iter()
            .try_for_each(|queue| queue.save(saver))
    }
}
