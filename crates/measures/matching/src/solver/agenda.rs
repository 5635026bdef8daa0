//! What a search will come to, in order of distance.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use crate::store::Slot;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// The price of a near vertex has fallen to 0.
    Exhausted,
    /// A tree reaches a near vertex.
    Near,
    /// It reaches a far one.
    Far,
    /// The price of a root has, where there is a switch cost. It comes last, so that a change which gains just that is made.
    RootExhausted,
}

/// An entry is not taken out when it stops being true, so whoever gets one checks it.
#[derive(Default)]
pub struct Agenda {
    /// How far the search has come.
    pub radius: i64,
    /// The events at the radius. They go in their order of arrival, so that among ties the fewest pairs change.
    now: VecDeque<(Event, Slot)>,
    /// Each is a distance, an event and a slot in one number.
    later: BinaryHeap<Reverse<u128>>,
}

fn unpack(Reverse(entry): Reverse<u128>) -> (i64, Event, Slot) {
    let event = [Event::Exhausted, Event::Near, Event::Far, Event::RootExhausted][(entry >> 32) as u8 as usize];
    ((entry >> 64) as i64, event, entry as Slot)
}

impl Agenda {
    /// Adds an event. Before it takes more memory, it drops those of which `is_due` is no longer true.
    #[inline(always)]
    pub fn add(&mut self, distance: i64, event: Event, slot: Slot, is_due: impl Fn(i64, Event, Slot) -> bool) {
        debug_assert!(distance >= self.radius, "an edge breaks a rule");
        if distance == self.radius {
            return self.now.push_back((event, slot));
        }
        if self.later.len() == self.later.capacity() {
            self.make_room(&is_due);
        }
        self.later.push(Reverse(((distance as u128) << 64) | ((event as u128) << 32) | u128::from(slot)));
    }

    #[cold]
    fn make_room(&mut self, is_due: &dyn Fn(i64, Event, Slot) -> bool) {
        let mut entries = std::mem::take(&mut self.later).into_vec();
        entries.retain(|&entry| {
            let (distance, event, slot) = unpack(entry);
            is_due(distance, event, slot)
        });
        entries.sort_unstable_by_key(|entry| entry.0);
        entries.dedup();
        entries.reserve_exact(entries.len() / 2 + 1024);
        self.later = entries.into();
    }

    /// Has the event that was just added at the radius come next.
    #[inline]
    pub fn hurry(&mut self) {
        self.now.rotate_right(1);
    }

    /// The next event. The radius grows to its distance.
    #[inline]
    pub fn next(&mut self) -> Option<(Event, Slot)> {
        self.now.pop_front().or_else(|| {
            let (distance, event, slot) = unpack(self.later.pop()?);
            self.radius = distance;
            Some((event, slot))
        })
    }

    /// Empties it for another search.
    pub fn drain(&mut self) -> impl Iterator<Item = (Event, Slot)> {
        self.radius = 0;
        self.now.drain(..).chain(self.later.drain().map(unpack).map(|(_, event, slot)| (event, slot)))
    }
}
