//! The updates that spare claims or run out, and what a cell does when a batch's time has reached a deadline.
//!
//! No message is needed. A claim's deadline and a blocked edge are kept in the edge's cell, and a vertex's deadline in every cell of its
//! line. All cells are told the same times at the same places among the updates, so each does its own share of an expiry.

use roundhouse_model::{FormatVersion, Op, Update};
use roundhouse_rounds::{EdgeChange, Tally};

use crate::layout::Side;
use crate::lists::push;
use crate::store::{Adjacency, Expiry, Ids, Link, Marks, PINS, Slot};
use crate::weight::Weight;

/// A vertex that has claims is cleared so many edges at a time.
const CLEARED_AT_ONCE: usize = 2048;
/// From this format on, a claim without a duration outlives its batch's `expire_claim` even in a cell with no other deadline.
const EVERY_CLAIM_SETS_ITS_TERM: FormatVersion = FormatVersion(16);

/// Reports that a deadline `has_begun` or ended, if it keeps edges from a load.
fn report_bar(op: Op, [left, _]: [u64; 2], has_begun: bool, report: &mut impl FnMut(EdgeChange)) {
    let tally = match op {
        Op::RetireLeft => Tally::Retirements,
        Op::Block => Tally::Blocks,
        _ => return,
    };
    report(EdgeChange::of_tally(tally, left, if has_begun { 1 } else { -1 }));
}

/// A cell's edges, claims and deadlines, however it keeps them. What time does to them is written here, for all methods.
pub trait Timed<W: Weight> {
    fn expiry(&mut self) -> &mut Expiry;

    fn ids_on(&self, side: Side) -> &Ids;

    fn adjacency(&self, side: Side) -> &Adjacency<W>;

    /// The links of one side, and the loads whose claimed edge goes when the claim ends.
    fn doomed(&mut self, side: Side) -> (&Adjacency<W>, &mut Marks);

    /// Whether this cell is the one for an edge.
    fn keeps_edge(&self, ids: [u64; 2]) -> bool;

    /// The owner of the claim on an edge, as the updates so far have left it.
    fn holder(&self, slots: [Slot; 2]) -> Option<u64>;

    /// False if the link itself shows that its edge is not claimed.
    fn may_be_claimed(_link: Link<W>) -> bool {
        true
    }

    /// Ends a load's claim, and leaves its edge and its deadline.
    fn released(&mut self, load: Slot);

    /// Removes an edge, if it is there, with its claim.
    fn delete(&mut self, slots: [Slot; 2], ids: [u64; 2], report: &mut impl FnMut(EdgeChange));

    /// The same for every edge of a vertex.
    fn delete_all(&mut self, side: Side, slot: Slot, report: &mut impl FnMut(EdgeChange));

    /// Applies an update that is about deadlines or spares claims. `found` has the slots of the vertices that it names.
    fn apply_timed(&mut self, update: &Update, found: [Option<Slot>; 2], report: &mut impl FnMut(EdgeChange)) {
        let (ids, side) = ([update.src, update.dst], Side::of(update.op));
        match (update.op, found[side], found[0].zip(found[1]).map(<[Slot; 2]>::from)) {
            (Op::Time, ..) => self.begin_batch(update.told_time(), report),
            (Op::Claim | Op::Renew, ..) => return self.note_claim_term(update),
            (Op::ClearLeft | Op::ClearRight, Some(slot), _) => self.clear_unclaimed(side, slot, report),
            (Op::RetireLeft | Op::RetireRight, Some(slot), _) => self.delete_all(side, slot, report),
            (Op::Decline, _, slots) => {
                if slots.and_then(|slots| self.holder(slots)).is_none_or(|owner| owner == update.owner) {
                    self.apply_timed(&Update { op: Op::Block, owner: 0, ..*update }, found, report);
                }
                return;
            }
            (Op::Block, _, Some(slots)) => self.delete(slots, ids, report),
            (Op::DeleteOnRelease | Op::Withdraw, _, Some(slots)) if self.is_claimed(slots) => {
                self.doomed(side).1.set(slots[Side::Left])
            }
            (Op::Withdraw, _, Some(slots)) => self.delete(slots, ids, report),
            (Op::ExpireClaim, _, slots) if !slots.is_some_and(|slots| self.is_claimed(slots)) => return,
            _ => {}
        }
        if let Some(term) = update.term() {
            let Expiry { deadlines, now_ms, lifts_past_bars, .. } = self.expiry();
            let due_ms = term.deadline_ms(*now_ms);
            let is_bar = matches!(update.op, Op::Block | Op::RetireLeft | Op::RetireRight);
            let is_past = is_bar && due_ms <= *now_ms && *lifts_past_bars;
            if is_bar && deadlines.has((update.op, ids)) == is_past {
                report_bar(update.op, ids, !is_past, report);
            }
            // It still replaces an earlier one of its kind.
            if is_past {
                return deadlines.remove((update.op, ids));
            }
            deadlines.set((update.op, ids), due_ms);
            if update.op == Op::Block {
                Side::BOTH.into_iter().for_each(|side| deadlines.extend((PINS[side], [ids[side], 0]), due_ms));
            }
        }
    }

    fn begin_batch(&mut self, told @ (time_ms, _): (u64, bool), report: &mut impl FnMut(EdgeChange)) {
        (self.expiry().now_ms, self.expiry().lifts_past_bars) = told;
        while let Some((op, ids)) = self.expiry().deadlines.pop_due(time_ms) {
            self.expiry().ran_out += 1;
            report_bar(op, ids, false, report);
            let side = Side::of(op);
            match (op, self.ids_on(side).find(ids[0])) {
                (Op::ExpireClaim, _) => {
                    self.slots_of(ids).into_iter().for_each(|slots| self.release(slots, ids, report))
                }
                (Op::ExpireLeft | Op::ExpireRight, Some(slot)) => {
                    self.clear_unclaimed(side, slot, report);
                    let (claimed, doomed) = self.doomed(side);
                    claimed.links(slot).for_each(|link| doomed.set(side.arrange(slot, link.neighbour())[Side::Left]));
                }
                _ => {}
            }
        }
    }

    fn is_claimed(&self, slots: [Slot; 2]) -> bool {
        self.holder(slots).is_some()
    }

    /// The slots of two vertices, if the cell has both.
    fn slots_of(&self, [left, right]: [u64; 2]) -> Option<[Slot; 2]> {
        Some([self.ids_on(Side::Left).find(left)?, self.ids_on(Side::Right).find(right)?])
    }

    fn ids_of(&self, slots: [Slot; 2]) -> [u64; 2] {
        Side::BOTH.map(|side| self.ids_on(side).id(slots[side]))
    }

    /// Ends the claim on an edge, which goes with it if it has outlived one of its ends.
    fn release(&mut self, slots: [Slot; 2], ids: [u64; 2], report: &mut impl FnMut(EdgeChange)) {
        self.released(slots[Side::Left]);
        if self.forget_claim_terms(slots[Side::Left], ids) {
            self.delete(slots, ids, report);
        }
    }

    /// Forgets what was to become of a load's claim on the edge `ids`, and says whether that edge was to go with it.
    #[inline]
    fn forget_claim_terms(&mut self, load: Slot, ids: [u64; 2]) -> bool {
        self.expiry().deadlines.remove((Op::ExpireClaim, ids));
        let (_, doomed) = self.doomed(Side::Left);
        (doomed.count() > 0 && doomed.has(load)).then(|| doomed.clear(load)).is_some()
    }

    fn clear_unclaimed(&mut self, side: Side, slot: Slot, report: &mut impl FnMut(EdgeChange)) {
        let ends = |link: Link<W>| side.arrange(slot, link.neighbour());
        let is_spared = |store: &Self, link: Link<W>| Self::may_be_claimed(link) && store.is_claimed(ends(link));
        if !self.adjacency(side).links(slot).any(|link| is_spared(self, link)) {
            return self.delete_all(side, slot, report);
        }
        loop {
            let unclaimed = self.adjacency(side).links(slot).filter(|&link| !is_spared(self, link));
            let edges = Vec::from_iter(unclaimed.take(CLEARED_AT_ONCE).map(ends));
            edges.iter().for_each(|&slots| self.delete(slots, self.ids_of(slots), report));
            if edges.len() < CLEARED_AT_ONCE {
                return;
            }
        }
    }

    fn note_claim_term(&mut self, claim: &Update) {
        if !self.keeps_edge([claim.src, claim.dst]) {
            return;
        }
        if claim.term().is_none() && !claim.is_member() && self.expiry().charged_count() == 0 {
            return push(&mut self.expiry().plain_claims, *claim);
        }
        let Expiry { claims, offer_count, first_offer_ms, now_ms, .. } = self.expiry();
        push(claims, *claim);
        if let Some(due_ms) = claim.term().map(|term| term.deadline_ms(*now_ms)) {
            (*offer_count, *first_offer_ms) =
                (*offer_count + 1, Some(first_offer_ms.map_or(due_ms, |it| it.min(due_ms))));
        }
    }

    /// Ends a job whose claims have been judged: each pair gets the duration, or none, of the last claim that its holder made on it.
    ///
    /// That is all there is to a renewal that is not [barred](crate::groups).
    fn settle_claim_terms(&mut self) {
        (self.expiry().offer_count, self.expiry().first_offer_ms) = (0, None);
        let mut plain_claims = std::mem::take(&mut self.expiry().plain_claims);
        if FormatVersion::in_use() < EVERY_CLAIM_SETS_ITS_TERM || self.expiry().deadlines.count() == 0 {
            plain_claims.clear();
        }
        for claim in plain_claims.into_iter().chain(std::mem::take(&mut self.expiry().claims)) {
            let ids = [claim.src, claim.dst];
            if self.slots_of(ids).and_then(|slots| self.holder(slots)) == Some(claim.owner) {
                match claim.term().map(|term| term.deadline_ms(self.expiry().now_ms)) {
                    Some(due_ms) => self.expiry().deadlines.set((Op::ExpireClaim, ids), due_ms),
                    None => self.expiry().deadlines.remove((Op::ExpireClaim, ids)),
                }
            }
        }
    }
}
