//! The queues of the method that samples by smooth prices, and what updates put in them.
//!
//! An update that touches a pair only queues it as changed. The pair stays as it was announced until the job begins.

use roundhouse_model::{Op, Update};

use super::{Flag, Link, Method, Record, Slot, Store, Usage, queues};
use crate::layout::Side;
use crate::weight::Weight;

queues! {
    SampledQueues {
        /// Loads whose pairs were changed by updates, and have not been announced.
        changed,
        /// Those of them whose claims have ended.
        released,
        /// Vertices that may have an edge with room at both ends. Every such edge has an end here.
        dirty,
        /// Vertices whose prices are out of date.
        stale,
        /// Vertices from which the search should start soon.
        roots,
        /// Vertices that the search has reached, and whose best edges are therefore sampled.
        active,
        /// Those that it reached by an invitation, which the whole line heard, and which set their group.
        invited,
        /// Those that have yet to invite their best neighbours.
        to_neighbours,
        /// Those that have yet to invite their partners.
        to_partners,
    }
}

#[derive(Default)]
pub struct Sampled;

impl Method for Sampled {
    type Queues = SampledQueues;
    /// What the records add to the bound.
    type Account = u128;
    const HAS_GROUPS: bool = true;

    #[inline]
    fn count<W: Weight>(bound_parts: &mut u128, record: Record<W>, usage: Usage, sign: i64) {
        let parts = i128::from(sign * i64::from(usage.room())) * i128::from(record.bound_parts());
        *bound_parts = bound_parts.wrapping_add_signed(parts);
    }

    #[inline]
    fn inserted<W: Weight>(
        store: &mut Store<W>,
        slots: [Slot; 2],
        is_new: [bool; 2],
        old: Option<Link<W>>,
        weight: u32,
    ) {
        store.queue_unpriced(slots, is_new);
        let changed = &mut store.sides[Side::Left].queues.changed;
        if old.is_some_and(Link::is_paired) {
            changed.set(slots[Side::Left]);
        // The edge of a pair may come back within the job, and that of an imported pair may come after it.
        } else if old.is_none() && changed.has(slots[0]) && store.mate(slots[0]) == Some(slots[1]) {
            store.edit_links(slots, |link| link.set_paired(true));
        }
        store.queue_work(slots, weight);
    }

    fn pair_deleted<W: Weight>(store: &mut Store<W>, slots: [Slot; 2], _: u32) {
        Self::released(store, slots[Side::Left]);
    }

    fn holds_claim<W: Weight>(store: &Store<W>, load: Slot) -> bool {
        store.owner(load).is_some() && !store.sides[Side::Left].queues.released.has(load)
    }

    fn released<W: Weight>(store: &mut Store<W>, load: Slot) {
        let queues = &mut store.sides[Side::Left].queues;
        queues.changed.set(load);
        queues.released.set(load);
    }

    fn capacity_set<W: Weight>(store: &mut Store<W>, carrier: Slot, _: Usage) {
        let queues = &mut store.sides[Side::Right].queues;
        [&mut queues.dirty, &mut queues.stale, &mut queues.roots].into_iter().for_each(|queue| queue.set(carrier));
    }

    fn imported<W: Weight>(store: &mut Store<W>, slots: [Slot; 2], is_new: [bool; 2], update: &Update) {
        store.queue_unpriced(slots, is_new);
        store.set_paired(slots, true);
        store.sides[Side::Left].queues.changed.set(slots[Side::Left]);
        if update.op == Op::ClaimedPair {
            store.set_owner(slots[Side::Left], update.owner);
        }
    }
}

impl<W: Weight> Store<W> {
    #[inline]
    fn queue_unpriced(&mut self, slots: [Slot; 2], is_new: [bool; 2]) {
        for side in Side::BOTH.into_iter().filter(|&side| is_new[side]) {
            self.sides[side].queues.stale.set(slots[side]);
        }
    }

    /// Has one end answer for a new edge: the load, unless only the carrier is new, as it then has many such edges.
    #[inline]
    fn queue_work(&mut self, slots: [Slot; 2], weight: u32) {
        let [load, carrier] = self.records(slots);
        let is_new_carrier = load.is_priced() && !carrier.is_priced() && !carrier.is(Flag::Fleet);
        let side = if is_new_carrier { Side::Right } else { Side::Left };
        if self.cover(slots, weight, side) {
            self.sides[side].queues.stale.set(slots[side]);
            self.sides[side].queues.roots.set(slots[side]);
        }
        if !load.is(Flag::Full) && !carrier.is(Flag::Full) {
            self.sides[side].queues.dirty.set(slots[side]);
        }
    }

    /// Makes an edge of this cell a pair, or an ordinary edge again.
    pub fn set_paired(&mut self, slots: [Slot; 2], is_paired: bool) {
        self.mates[slots[0]] = if is_paired { super::Mate::at(slots[1]) } else { super::Mate::default() };
        self.edit_links(slots, |link| link.set_paired(is_paired));
    }
}
