//! New pairs of a long job, which are too many for its passes.
//!
//! Such a pair is *ready* if it was in the cut of the last pass, and is *rushed* to its homes if that pass's lines had no undone pair
//! at either end. The job is not over, so it may yet go again. It is then taken back as if readers had never had it, which they have not.

use super::limits::Limits;
use super::lines::Clearance;
use super::messages::{Pair, broken};
use super::sleep::Sleepers;
use super::updates::{Effects, Homes};
use crate::auction::{Market, PairChange};
use crate::layout::Side;
use crate::lists::push;
use crate::mail::Outbox;
use crate::store::Slot;
use crate::weight::Weight;

const READY: usize = 0;
const RUSHED: usize = 1;

#[derive(Default)]
pub struct Rush<W> {
    /// What the last pass's row and column have found.
    pub clearances: Option<[Clearance; 2]>,
    /// The pairs that the homes are told of in the next exchange.
    untold: Vec<PairChange<W>>,
    /// The changes of a wide pass that they are told of as the limits allow.
    pub ruled: Vec<PairChange<W>>,
}

impl<W: Weight> Market<W> {
    /// Notes that a load, which is out of the queue of changes, has only a made pair in the cut of the pass under way.
    pub(super) fn set_ready(&mut self, load: Slot) {
        self.sides[Side::Left].keep_rushed();
        self.sides[Side::Left].queues.rushed[READY].set(load);
    }

    pub(super) fn is_ready(&self, load: Slot) -> bool {
        self.sides[Side::Left].queues.rushed.get(READY).is_some_and(|ready| ready.has(load))
    }

    /// Puts the ready loads back into the queue of changes.
    pub(super) fn unready(&mut self) {
        let queues = &mut self.sides[Side::Left].queues;
        queues.rushed.get_mut(READY).into_iter().for_each(|ready| queues.changed.take_all(ready));
    }

    /// Has the rushed pairs count as any others that readers have.
    pub(super) fn end_rush(&mut self) {
        self.unready();
        self.sides[Side::Left].queues.rushed = Vec::new();
    }
}

impl<W: Weight> Rush<W> {
    /// Takes back the pairs that have gone, ends those that have lost their places, and rushes as many as two exchanges can tell.
    ///
    /// Returns whether there are no more to take back or to end.
    pub fn send(
        &mut self,
        market: &mut Market<W>,
        sleepers: &Sleepers,
        effects: &mut Effects,
        limits: &Limits,
        outbox: &mut Outbox,
    ) -> bool {
        let (clearances, sum) = (self.clearances.take(), &mut effects.broken);
        let may_evict = clearances.is_some() && !effects.shrunk.is_empty();
        if may_evict {
            market.sides[Side::Left].keep_rushed();
        } else if market.sides[Side::Left].queues.rushed.is_empty() {
            return true;
        }
        let ([mut now, mut next], mut is_all, mut from) = ([(); 2].map(|()| Homes::new(market, limits)), true, 0);
        while let Some(load) = market.sides[Side::Left].queues.changed.first_from(from) {
            from = load + 1;
            let is_rushed = market.sides[Side::Left].queues.rushed[RUSHED].has(load);
            let has_shrunk = |pair: Pair| pair.exists() && effects.shrunk.binary_search(&{ pair.right }).is_ok();
            let may_go =
                is_rushed || (may_evict && has_shrunk(market.shown_pair(load)) && !market.is_mate_in_use(load));
            if may_go && market.published(load) != market.current(load) {
                let pair = market.shown_pair(load);
                if self.tell(market, pair, false, [&mut now, &mut next], outbox) {
                    pair.add_to(sum, false);
                    market.set_published(load, None);
                    market.sides[Side::Left].queues.rushed[RUSHED].clear(load);
                } else {
                    is_all = false;
                }
            }
        }
        let mut refusals = 0;
        while let Some(lines) = &clearances
            && refusals < limits.told
            && let Some(load) = market.sides[Side::Left].queues.rushed[READY].pop()
        {
            let made = market.current(load).filter(|_| !market.sides[Side::Left].queues.changed.has(load));
            let pair = market.pair_by_ids(load, made);
            let is_clear = |side: Side| lines[side].is_clear(pair.ends()[side], sleepers);
            if !pair.exists() || !Side::BOTH.into_iter().all(is_clear) {
                market.sides[Side::Left].queues.changed.set(load);
                continue;
            }
            if !self.tell(market, pair, true, [&mut now, &mut next], outbox) {
                market.sides[Side::Left].queues.changed.set(load);
                refusals += 1;
                continue;
            }
            pair.add_to(sum, true);
            market.set_published(load, made);
            market.set_standing(load, false);
            market.sides[Side::Left].queues.rushed[RUSHED].set(load);
        }
        market.unready();
        is_all
    }

    /// Tells the homes of a change in this exchange or the next, if either has room.
    fn tell(
        &mut self,
        market: &Market<W>,
        pair: Pair,
        has_begun: bool,
        [now, next]: [&mut Homes; 2],
        outbox: &mut Outbox,
    ) -> bool {
        if now.take(market, pair, 1) {
            market.tell_homes(broken(), &[pair.change(has_begun)], outbox);
            return true;
        }
        next.take(market, pair, 1).then(|| push(&mut self.untold, pair.change(has_begun))).is_some()
    }

    /// Tells the homes of as many of a wide pass's changes as there is room for.
    pub fn send_ruled(&mut self, market: &Market<W>, limits: &Limits, outbox: &mut Outbox) {
        if self.ruled.is_empty() {
            return;
        }
        let mut homes = Homes::new(market, limits);
        let fits = |it: &mut PairChange<W>| homes.take(market, Pair { left: it.left, right: it.right, weight: 0 }, 1);
        self.ruled.extract_if(.., fits).for_each(|change| market.tell_homes(broken(), &[change], outbox));
        self.ruled.shrink_to_fit();
    }

    /// Tells the homes of the rest.
    pub fn send_rest(&mut self, market: &Market<W>, outbox: &mut Outbox) {
        market.tell_homes(broken(), &std::mem::take(&mut self.untold), outbox);
    }
}
