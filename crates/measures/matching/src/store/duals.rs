//! Keeps the dual values feasible: at every edge of an unclaimed load, the two ends' values add up to its weight at least.
//!
//! Then no matching can weigh more than the sum of all values, each times its vertex's capacity. A cell that finds an edge
//! uncovered raises one end by itself, and adds the raise to its own share of that sum. So the bound is true at every
//! moment, with no message. The next update of that vertex's price folds the cells' raises into one.

use super::{Flag, Slot, Store};
use crate::layout::Side;
use crate::money::{Money, PARTS};
use crate::weight::Weight;

impl<W: Weight> Store<W> {
    /// Raises the end on `side` if the edge is not covered, and says whether it had to.
    #[inline]
    pub fn cover(&mut self, slots: [Slot; 2], weight: u32, side: Side) -> bool {
        let records = self.records(slots);
        let needed = (u64::from(weight) * PARTS).saturating_sub(records[side.other()].local_dual().parts());
        let is_short = needed > records[side].local_dual().parts() && !records[Side::Left].is(Flag::Booked);
        if is_short {
            self.sides[side].edit(slots[side], |record| record.local_dual = Money::at_least(needed));
        }
        is_short
    }

    /// Covers all edges of a vertex whose value has fallen, at their loads.
    pub fn cover_edges_of(&mut self, side: Side, slot: Slot) {
        let (near, far) = side.split(&mut self.sides);
        let own_parts = near.record(slot).local_dual().parts();
        if side == Side::Left {
            let needed = self.dual_needed(slot);
            return self.sides[side].edit(slot, |record| record.local_dual = needed);
        }
        far.prefetch_records(near.adjacency.links(slot));
        near.adjacency.links(slot).for_each(|link| {
            let needed = (u64::from(link.weight()) * PARTS).saturating_sub(own_parts);
            let load = far.record(link.neighbour());
            if needed > load.local_dual().parts() && !load.is(Flag::Booked) {
                far.edit(link.neighbour(), |load| load.local_dual = Money::at_least(needed));
            }
        });
    }

    /// The least value of a load that covers its edges in this cell.
    #[inline]
    fn dual_needed(&self, load: Slot) -> Money {
        let [loads, carriers] = &self.sides;
        Money::at_least(loads.adjacency.links(load).fold(0, |most, link| {
            let covered = carriers.record(link.neighbour()).local_dual().parts();
            most.max((u64::from(link.weight()) * PARTS).saturating_sub(covered))
        }))
    }

    /// Puts a load whose claim has ended back into the problem.
    pub fn unbook(&mut self, load: Slot) {
        self.sides[Side::Left].edit(load, |record| {
            (record.price, record.dual, record.local_dual) = Default::default();
            record.set(Flag::Booked, false);
        });
        self.cover_edges_of(Side::Left, load);
        self.sides[Side::Left].queues.stale.set(load);
    }
}
