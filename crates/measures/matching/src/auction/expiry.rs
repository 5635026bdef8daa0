//! The updates that spare claims or run out, and what a cell does when a batch's time has reached a deadline.
//!
//! No message is needed. A claim's deadline and a blocked edge are kept in the edge's cell, and a vertex's deadline in every cell of its
//! line. All cells are told the same times at the same places among the updates, so each does its own share of an expiry.

use roundhouse_model::{FormatVersion, Op, Update};
use roundhouse_rounds::EdgeChange;

use super::market::Market;
use crate::layout::Side;
use crate::lists::push;
use crate::store::{Expiry, Link, PINS, Slot};
use crate::weight::Weight;

/// A vertex that has claims is cleared so many edges at a time.
const CLEARED_AT_ONCE: usize = 2048;
/// From this format on, a claim without a duration outlives its batch's `expire_claim` even in a cell with no other deadline.
const EVERY_CLAIM_SETS_ITS_TERM: FormatVersion = FormatVersion(16);

impl<W: Weight> Market<W> {
    /// Applies an update that is about deadlines or spares claims. `found` has the slots of the vertices that it names.
    pub(super) fn apply_timed(
        &mut self,
        update: &Update,
        found: [Option<Slot>; 2],
        report: &mut impl FnMut(EdgeChange),
    ) {
        let (ids, side) = ([update.src, update.dst], Side::of(update.op));
        match (update.op, found[side], found[0].zip(found[1]).map(<[Slot; 2]>::from)) {
            (Op::Time, ..) => self.begin_batch(update.told_time(), report),
            (Op::Claim | Op::Renew, ..) => return self.note_claim_term(update),
            (Op::ClearLeft | Op::ClearRight, Some(slot), _) => self.clear_unclaimed(side, slot, report),
            (Op::RetireLeft | Op::RetireRight, Some(slot), _) => self.delete_all(side, slot, report),
            (Op::Block, _, Some(slots)) => self.delete(slots, ids, report),
            (Op::DeleteOnRelease, _, Some(slots)) if self.is_claimed(slots) => self.doom(slots[Side::Left]),
            (Op::ExpireClaim, _, slots) if !slots.is_some_and(|slots| self.is_claimed(slots)) => return,
            _ => {}
        }
        if let Some(term) = update.term() {
            let Expiry { deadlines, now_ms, lifts_past_bars, .. } = &mut self.expiry;
            let due_ms = term.deadline_ms(*now_ms);
            // It still replaces an earlier one of its kind.
            if due_ms <= *now_ms
                && *lifts_past_bars
                && matches!(update.op, Op::Block | Op::RetireLeft | Op::RetireRight)
            {
                return deadlines.remove((update.op, ids));
            }
            deadlines.set((update.op, ids), due_ms);
            if update.op == Op::Block {
                Side::BOTH.into_iter().for_each(|side| deadlines.extend((PINS[side], [ids[side], 0]), due_ms));
            }
        }
    }

    fn begin_batch(&mut self, told @ (time_ms, _): (u64, bool), report: &mut impl FnMut(EdgeChange)) {
        (self.expiry.now_ms, self.expiry.lifts_past_bars) = told;
        while let Some((op, ids)) = self.expiry.deadlines.pop_due(time_ms) {
            self.expiry.ran_out += 1;
            let side = Side::of(op);
            match (op, self.sides[side].ids.find(ids[0])) {
                (Op::ExpireClaim, _) => self.find(ids).into_iter().for_each(|slots| self.release(slots, ids, report)),
                (Op::ExpireLeft | Op::ExpireRight, Some(slot)) => {
                    self.clear_unclaimed(side, slot, report);
                    let claimed = self.sides[side].adjacency.set_aside();
                    claimed.links(slot).for_each(|link| self.doom(side.arrange(slot, link.neighbour())[Side::Left]));
                    self.sides[side].adjacency = claimed;
                }
                _ => {}
            }
        }
    }

    fn is_claimed(&self, [load, carrier]: [Slot; 2]) -> bool {
        self.mate(load) == Some(carrier) && self.holds_claim(load)
    }

    fn doom(&mut self, load: Slot) {
        self.sides[Side::Left].queues.doomed.set(load);
    }

    /// Ends the claim on an edge, which goes with it if it has outlived one of its ends.
    pub(super) fn release(&mut self, slots: [Slot; 2], ids: [u64; 2], report: &mut impl FnMut(EdgeChange)) {
        self.released(slots[Side::Left]);
        if self.forget_claim_terms(slots[Side::Left], ids) {
            self.delete(slots, ids, report);
        }
    }

    /// Forgets what was to become of a load's claim on the edge `ids`, and says whether that edge was to go with it.
    #[inline]
    pub(super) fn forget_claim_terms(&mut self, load: Slot, ids: [u64; 2]) -> bool {
        self.expiry.deadlines.remove((Op::ExpireClaim, ids));
        let doomed = &mut self.sides[Side::Left].queues.doomed;
        (doomed.count() > 0 && doomed.has(load)).then(|| doomed.clear(load)).is_some()
    }

    fn clear_unclaimed(&mut self, side: Side, slot: Slot, report: &mut impl FnMut(EdgeChange)) {
        let ends = |link: Link<W>| side.arrange(slot, link.neighbour());
        let is_spared = |store: &Self, link: Link<W>| link.is_paired() && store.is_claimed(ends(link));
        if !self.sides[side].adjacency.links(slot).any(|link| is_spared(self, link)) {
            return self.delete_all(side, slot, report);
        }
        loop {
            let unclaimed = self.sides[side].adjacency.links(slot).filter(|&link| !is_spared(self, link));
            let edges = Vec::from_iter(unclaimed.take(CLEARED_AT_ONCE).map(ends));
            edges.iter().for_each(|&slots| self.delete(slots, self.ids(slots), report));
            if edges.len() < CLEARED_AT_ONCE {
                return;
            }
        }
    }

    fn note_claim_term(&mut self, claim: &Update) {
        if self.layout.cell_of(claim.src, claim.dst) != self.cell() {
            return;
        }
        if claim.term().is_none() && self.expiry.charged_count() == 0 {
            return push(&mut self.expiry.plain_claims, *claim);
        }
        let Expiry { claims, offer_count, first_offer_ms, now_ms, .. } = &mut self.expiry;
        push(claims, *claim);
        if let Some(due_ms) = claim.term().map(|term| term.deadline_ms(*now_ms)) {
            (*offer_count, *first_offer_ms) =
                (*offer_count + 1, Some(first_offer_ms.map_or(due_ms, |it| it.min(due_ms))));
        }
    }

    /// Ends a job whose claims have been judged: each pair gets the duration, or none, of the last claim that its holder made on it.
    ///
    /// That is all there is to a renewal, which is granted if its owner turns out to hold the pair.
    pub fn settle_claim_terms(&mut self) {
        (self.expiry.offer_count, self.expiry.first_offer_ms) = (0, None);
        let mut plain_claims = std::mem::take(&mut self.expiry.plain_claims);
        if FormatVersion::in_use() < EVERY_CLAIM_SETS_ITS_TERM || self.expiry.deadlines.count() == 0 {
            plain_claims.clear();
        }
        for claim in plain_claims.into_iter().chain(std::mem::take(&mut self.expiry.claims)) {
            let ids = [claim.src, claim.dst];
            if self.find(ids).is_some_and(|it| self.is_claimed(it) && self.owner(it[Side::Left]) == Some(claim.owner)) {
                match claim.term().map(|term| term.deadline_ms(self.expiry.now_ms)) {
                    Some(due_ms) => self.expiry.deadlines.set((Op::ExpireClaim, ids), due_ms),
                    None => self.expiry.deadlines.remove((Op::ExpireClaim, ids)),
                }
            }
        }
    }
}
