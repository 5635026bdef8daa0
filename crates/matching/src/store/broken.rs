//! Pairs that are gone, but whose ends still count as matched, since their lines have not been told.
//!
//! A deletion reserves no room, so a broken pair must fit in what its edge gave back. An edge between two vertices that
//! have no others gives back nothing. So where the left end has no links left, the pair is a ghost in that end's head.

use super::{Slot, Store};
use crate::layout::Side;
use crate::word::packed;

packed! {
    /// A broken pair whose left end has links.
    Broken { left: Slot, right: Slot }
}

impl Store {
    pub fn broken_count(&self) -> u64 {
        u64::from(self.broken.len()) + self.sides[Side::Left].queues.haunted.count()
    }

    /// Forgets a broken pair, which the caller must announce, and returns its slots.
    pub fn pop_broken(&mut self) -> Option<[Slot; 2]> {
        let Broken { left, right } = self.broken.pop().or_else(|| {
            let haunted = &mut self.sides[Side::Left].queues.haunted;
            haunted.next(&mut haunted.lap()).and_then(|left| self.take_ghost(left))
        })?;
        Some([left, right])
    }

    /// Restores the broken pairs whose edges the same job put back: no deletion forces them apart.
    pub fn heal(&mut self) {
        let mut broken = std::mem::take(&mut self.broken);
        broken.retain(|_, pair| !self.set_paired([pair.left, pair.right], true));
        self.broken = broken;
    }

    /// Notes that the edge of a pair has just been deleted.
    pub(super) fn break_pair(&mut self, [left, right]: [Slot; 2]) {
        self.pairs.note(self.ids([left, right]), false);
        let lefts = &mut self.sides[Side::Left];
        if lefts.adjacency.is_bare(left) {
            lefts.adjacency.leave_ghost(left, right);
            lefts.queues.haunted.set(left);
        } else {
            self.broken.push(Broken { left, right });
        }
    }

    /// Frees the head of a left vertex for a link. The insert has reserved the room that this takes.
    #[inline]
    pub(super) fn move_ghost_aside(&mut self, left: Slot) {
        if let Some(pair) = self.take_ghost(left) {
            self.broken.push(pair);
        }
    }

    #[inline]
    fn take_ghost(&mut self, left: Slot) -> Option<Broken> {
        let lefts = &mut self.sides[Side::Left];
        let right = lefts.adjacency.take_ghost(left)?;
        lefts.queues.haunted.clear(left);
        Some(Broken { left, right })
    }
}
