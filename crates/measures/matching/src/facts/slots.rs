//! Giving vertices their slots, and taking those back.

use super::{Booking, Facts, Method, Room};
use crate::layout::Side;
use crate::store::{Adjacency, Gaps, Ids, Marks, Slot};
use crate::weight::Weight;

/// The marks grow by this many slots at a time.
const MARKS_STEP: usize = 2048;
/// Gaps are closed once they are this share of the slots. That visits every edge, so it must be rare.
const GAPS_SHARE: u64 = 8;
/// The same in a job that has inserted nothing, as a full cluster takes no insert until the gaps' room is back.
const GAPS_SHARE_IF_FULL: u64 = 64;

/// The vertices of one side.
pub struct Vertices<W> {
    pub ids: Ids,
    pub adjacency: Adjacency<W>,
    pub vacant: Marks,
    /// Those that may no longer be needed.
    pub idle: Marks,
}

impl<W: Weight> Default for Vertices<W> {
    fn default() -> Self {
        let (ids, adjacency, vacant, idle) = Default::default();
        Self { ids, adjacency, vacant, idle }
    }
}

impl<W: Weight> Facts<W> {
    /// How many slots each side has, vacant ones included.
    pub fn slot_counts(&self) -> [Slot; 2] {
        self.sides.each_ref().map(|side| side.ids.slots())
    }

    pub fn occupied(&self, side: Side) -> impl Iterator<Item = Slot> {
        (0..self.slot_counts()[side]).filter(move |&slot| !self.sides[side].vacant.has(slot))
    }

    /// About what the views would gain if all loads were paired of which that `is_free` says that they are not.
    pub fn latent_view_bytes(&self, is_free: impl Fn(Slot) -> bool) -> u64 {
        crate::latent::view_bytes(self.slot_counts()[Side::Left], |slot| {
            let load = Some(slot).filter(|&load| !self.sides[Side::Left].vacant.has(load) && is_free(load))?;
            let carrier = self.links(Side::Left, load).next()?.neighbour();
            Some([self.id(Side::Left, load), self.id(Side::Right, carrier)])
        })
    }

    pub(super) fn is_needed(&self, side: Side, slot: Slot) -> bool {
        !self.sides[side].adjacency.is_bare(slot) || (side == Side::Right && self.rooms[slot].capacity != 1)
    }

    /// Gives a slot to an id that has none.
    pub(super) fn admit(&mut self, side: Side, id: u64, method: &mut impl Method) -> Slot {
        let vertices = &mut self.sides[side];
        let reused = vertices.vacant.pop().inspect(|&slot| vertices.ids.occupy(slot, id));
        let slot = reused.unwrap_or_else(|| self.add_slot(side, id));
        method.add_vertex(side, slot);
        slot
    }

    fn add_slot(&mut self, side: Side, id: u64) -> Slot {
        let slot = self.sides[side].ids.push(id);
        self.sides[side].adjacency.add_slot();
        match side {
            Side::Left => self.bookings.push(Booking::default()),
            Side::Right => self.rooms.push(Room { capacity: 1, claims: 0 }),
        }
        if (slot as usize).is_multiple_of(MARKS_STEP) {
            self.fit_marks();
        }
        slot
    }

    pub(super) fn fit_marks(&mut self) {
        let lens = self.slot_counts().map(|count| (count as usize).next_multiple_of(MARKS_STEP));
        self.doomed.resize(lens[Side::Left]);
        for (vertices, len) in self.sides.iter_mut().zip(lens) {
            vertices.vacant.resize(len);
            vertices.idle.resize(len);
        }
    }

    /// Ends a job, whose pairs readers have been shown, by freeing the slots of vertices that have gone.
    ///
    /// If it also closes the gaps, it returns those. All slots above them have then moved down.
    pub fn tidy(&mut self, has_inserted: bool) -> Option<[Gaps; 2]> {
        for side in Side::BOTH {
            while let Some(slot) = self.sides[side].idle.pop() {
                if !self.is_needed(side, slot) {
                    self.sides[side].ids.vacate(slot);
                    self.sides[side].vacant.set(slot);
                }
            }
        }
        self.are_many(0, if has_inserted { GAPS_SHARE } else { GAPS_SHARE_IF_FULL }).then(|| self.close_gaps())
    }

    /// Whether this job's [`Facts::tidy`], or that of one without updates, may give room back.
    pub fn has_idle_slots(&self) -> bool {
        self.are_many(self.sides.iter().map(|side| side.idle.count()).sum(), GAPS_SHARE_IF_FULL)
    }

    /// Whether the gaps, with so many `more`, are over a `share` of the slots.
    fn are_many(&self, more: u64, share: u64) -> bool {
        let gaps: u64 = self.sides.iter().map(|side| side.vacant.count()).sum();
        gaps + more > u64::from(self.slot_counts().iter().sum::<Slot>()) / share + 32
    }

    fn close_gaps(&mut self) -> [Gaps; 2] {
        let gaps = self.sides.each_mut().map(|side| std::mem::take(&mut side.vacant).into_gaps());
        for side in Side::BOTH {
            let (own, other) = (&gaps[side], &gaps[side.other()]);
            self.sides[side].ids.compact(|slot| own.has(slot));
            self.sides[side].adjacency.renumber(|it| own.has(it), |it| own.lower(it), |it| other.lower(it));
        }
        self.bookings.retain(|load, _| !gaps[Side::Left].has(load));
        for booking in self.bookings.pages_mut().flatten() {
            booking.carrier_plus_one = booking.carrier().map_or(0, |carrier| gaps[Side::Right].lower(carrier) + 1);
        }
        self.rooms.retain(|carrier, _| !gaps[Side::Right].has(carrier));
        self.doomed.renumber(|load| gaps[Side::Left].lower(load));
        self.fit_marks();
        gaps
    }
}
