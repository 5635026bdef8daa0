//! The sets of vertices that have work waiting. Each takes one bit a vertex, so no batch can make one grow.

use super::Slot;
use super::marks::Marks;

#[derive(Default)]
pub struct Queues {
    /// New copies whose homes have not been asked for their state.
    pub unasked: Marks,
    /// Records that may no longer be needed.
    pub idle: Marks,
    /// Loads whose pairs were changed by updates, and have not been announced.
    pub changed: Marks,
    /// Those of them whose claims have ended.
    pub released: Marks,
    /// Vertices that may have an edge with room at both ends. Every such edge has an end here.
    pub dirty: Marks,
    /// Vertices whose prices are out of date.
    pub stale: Marks,
    /// Vertices from which the search should start soon.
    pub roots: Marks,
    /// Vertices that the search has reached, and whose best edges are therefore sampled.
    pub active: Marks,
    /// Those that it reached by an invitation, which the whole line heard, and which set their group.
    pub invited: Marks,
    /// Those that have yet to invite their best neighbours.
    pub to_neighbours: Marks,
    /// Those that have yet to invite their partners.
    pub to_partners: Marks,
}

macro_rules! all {
    ($queues:expr) => {{
        let Queues {
            unasked,
            idle,
            changed,
            released,
            dirty,
            stale,
            roots,
            active,
            invited,
            to_neighbours,
            to_partners,
        } = $queues;
        [unasked, idle, changed, released, dirty, stale, roots, active, invited, to_neighbours, to_partners]
    }};
}

impl Queues {
    /// Notes that a load's claim, if it has one, has ended.
    pub(super) fn end_claim(&mut self, load: Slot) {
        self.changed.set(load);
        self.released.set(load);
    }

    pub(super) fn all(&self) -> impl Iterator<Item = &Marks> {
        all!(self).into_iter()
    }

    pub(super) fn all_mut(&mut self) -> impl Iterator<Item = &mut Marks> {
        all!(self).into_iter()
    }
}
