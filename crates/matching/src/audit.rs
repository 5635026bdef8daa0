//! The bound that can always be met, for a job whose prices are too stale to prove 2 + ε.
//!
//! Give each load the weight of its pair, and each full carrier the mean weight of its unclaimed pairs. These values add up
//! to twice the matching's weight at most. An edge that they do not cover would *gain* weight if it replaced its load's pair
//! and its carrier's lightest. Adding each load's greatest gain makes the values feasible, and so a bound.
//!
//! An audit looks at every edge to find those gains, and its pass samples nothing else. Each such pass raises the weight
//! or finds no gain, and with no gain the bound is at most twice the weight. So every job ends.

use crate::gauge::{Gauge, Shortlist, pack, unpack};
use crate::layout::Side;
use crate::mail::Outbox;
use crate::messages::{Invitation, NEIGHBOURS};
use crate::store::{Flag, Slot, Store};
use crate::weight::Weight;

/// What an edge would gain by itself, rounded up, if anything.
#[inline]
pub fn gain<W: Weight>(store: &Store<W>, slots: [Slot; 2], weight: u32) -> Option<u64> {
    let [load, carrier] = store.records(slots);
    if load.is(Flag::Booked) || carrier.is(Flag::Booked) {
        return None;
    }
    let usage = carrier.is(Flag::Full).then(|| store.sides[Side::Right].usage(slots[Side::Right]));
    let carrier_value = usage.map_or(0, |usage| usage.weight / u64::from(usage.pairs - usage.claims));
    let load_value = if load.is(Flag::Full) { load.weight.get().into() } else { 0 };
    u64::from(weight).checked_sub(load_value + carrier_value).filter(|&gain| gain > 0)
}

/// Returns this cell's share of the bound, and invites the ends of up to `most` edges with a gain to the first solver.
pub fn audit<W: Weight>(store: &Store<W>, gauge: Gauge, most: usize, outbox: &mut Outbox) -> u64 {
    let (loads, mut gains, mut best) = (&store.sides[Side::Left], 0, Shortlist::new(most));
    for load in loads.occupied() {
        let gain_of = |carrier, weight| Some((gain(store, [load, carrier], weight)?, carrier, weight));
        let greatest = loads.adjacency.links(load).filter_map(|link| gain_of(link.neighbour(), link.weight())).max();
        if let Some((gain, carrier, weight)) = greatest {
            gains += gain;
            best.offer(pack(gauge.cost(store, [load, carrier], weight).unwrap_or(u8::MAX).into(), [load, carrier]));
        }
    }
    for ids in best.into_sorted().into_iter().map(|packed| store.ids(unpack(packed))) {
        Side::BOTH
            .into_iter()
            .for_each(|side| outbox.broadcast(side, NEIGHBOURS, Invitation { id: ids[side], group: 0 }));
    }
    gains + 2 * store.sums.pairs.weight - store.sums.claims.weight
}
