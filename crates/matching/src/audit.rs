//! The bound that can always be met, for a job whose prices are too stale to prove 2 + ε.
//!
//! Give each load the weight of its pair, and each full carrier the mean weight of its unclaimed pairs. These values add up
//! to twice the matching's weight at most. An edge that they do not cover would *gain* weight if it replaced its load's pair
//! and its carrier's lightest. Adding each load's greatest gain makes the values feasible, and so a bound.
//!
//! An audit looks at every edge to find those gains, and invites the ends of the best. The next pass samples them.
//!
//! # Why every job ends
//!
//! With no gain the bound is at most twice the weight, and the job is over. Otherwise the weight must rise. An edge gains only
//! if it reaches a solver together with both pairs that it replaces, and four caps lie on that way: the invitations', the
//! sample's, the relay's and the solver's. Each cuts by its own rule, so between them they might break every such triple, pass after pass.
//!
//! So an audit that is getting nowhere narrows to a single edge in the whole grid ([`Audits`]). Then all that is invited is its load, its
//! carrier, and that carrier's lightest pair in each cell of its column, and all that is sampled is those pairs and the gaining
//! edges of their loads. The least quotas hold many times that, so no cap cuts, and the solver finds the best matching of it, which is heavier.
//! Thus the weight rises at least once in four passes, and it cannot rise for ever.

use roundhouse_model::CellId;

use crate::gauge::{Gauge, Shortlist, pack, unpack};
use crate::layout::Side;
use crate::mail::Outbox;
use crate::messages::{Invitation, NEIGHBOURS};
use crate::store::{Flag, Slot, Store};
use crate::tally::Tally;
use crate::weight::Weight;

/// How a job's audits are getting on. Every cell has the same copy of this.
#[derive(Clone, Copy, Default)]
pub struct Audits {
    /// How many passes in a row have audited and changed nothing.
    fruitless: u64,
    /// One more than the number of a cell that had a gaining edge at the last audit.
    gainer: u64,
}

impl Audits {
    /// After one fruitless pass, the next samples what was invited in the present state. If that is fruitless too, caps are in the way.
    const PATIENCE: u64 = 2;

    /// Notes the `totals` of an audit.
    pub fn hear(&mut self, totals: &Tally) {
        self.gainer = totals.gainer;
    }

    pub fn end_pass(&mut self, is_fruitless_audit: bool) {
        self.fruitless = if is_fruitless_audit { self.fruitless + 1 } else { 0 };
    }

    /// How many edges `cell` may invite, if it usually may `most`. Nothing has changed since the gainer was named, so it still has one.
    pub fn invitations(self, cell: CellId, most: usize) -> usize {
        if self.fruitless < Self::PATIENCE { most } else { usize::from(self.gainer == u64::from(cell.0) + 1) }
    }

    /// Whether the last audit invited a single edge, so that this pass must sample nothing else.
    pub fn is_narrow(self) -> bool {
        self.fruitless > Self::PATIENCE
    }
}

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

/// Invites the ends of up to `most` edges with a gain to the first solver, and puts what it has found in the cell's `own` figures.
pub fn audit<W: Weight>(store: &Store<W>, gauge: Gauge, most: usize, own: &mut Tally, outbox: &mut Outbox) {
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
    own.audited_bound = gains + 2 * store.sums.pairs.weight - store.sums.claims.weight;
    own.gainer = if gains > 0 { u64::from(store.cell().0) + 1 } else { 0 };
}
