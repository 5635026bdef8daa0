//! The updates that spare claims or run out, and what a cell does when a batch's time has reached a deadline.
//!
//! No message is needed. A claim's deadline and a blocked edge are kept in the edge's cell, and a vertex's deadline in every cell of its
//! line. All cells are told the same times at the same places among the updates, so each does its own share of an expiry.

use roundhouse_model::{Op, Term, Update};
use roundhouse_rounds::EdgeChange;

use super::deadlines::{Deadlines, PINS};
use super::{Link, Method, Queues, Slot, Store};
use crate::layout::Side;
use crate::mail::push;
use crate::weight::Weight;

/// A vertex that has claims is cleared so many edges at a time.
const CLEARED_AT_ONCE: usize = 2048;

/// One cell's deadlines, and its part in the claims that may set one.
#[derive(Default)]
pub struct Expiry {
    pub deadlines: Deadlines,
    /// The time of the latest batch. It is told again before any duration, so it is not saved.
    now_ms: u64,
    /// The coming job's claims on this cell's edges, in order, from the first that may change a deadline.
    claims: Vec<Update>,
    /// How many of those have a duration, and when the first would run out.
    offer_count: u64,
    first_offer_ms: Option<u64>,
    /// How many deadlines have run out since this was last taken.
    pub ran_out: u64,
}

impl Expiry {
    /// How many deadlines the cell is charged for. A claim that is not judged yet takes the room of another meanwhile.
    pub fn charged_count(&self) -> u64 {
        self.deadlines.count() + 2 * self.offer_count
    }

    /// The claims that are not judged yet, and may get a deadline.
    pub fn offers(&self) -> impl Iterator<Item = Update> {
        self.claims.iter().copied().filter(|claim| claim.term().is_some())
    }

    /// Whether a deadline is about the vertex, so that its id must not pass to another name.
    pub fn concerns(&self, side: Side, vertex: u64) -> bool {
        let ops = [[Op::ExpireLeft, Op::RetireLeft], [Op::ExpireRight, Op::RetireRight]][side];
        ops.into_iter().chain([PINS[side]]).any(|op| self.deadlines.has((op, [vertex, 0])))
    }

    /// Whether inserts of this edge do nothing.
    #[inline]
    pub fn bars(&self, ids @ [left, right]: [u64; 2]) -> bool {
        let has = |subject| self.deadlines.has(subject);
        self.deadlines.count() > 0
            && (has((Op::RetireLeft, [left, 0])) || has((Op::RetireRight, [right, 0])) || has((Op::Block, ids)))
    }
}

/// The most deadlines that a cell is charged for `update`, if it keeps it: a claim takes as much again until it is judged, and a
/// block has two pins.
pub fn deadline_count(update: &Update) -> u64 {
    update.term().map_or(0, |_| 1 + u64::from(update.op.is_claim()) + 2 * u64::from(update.op == Op::Block))
}

/// The time before which nothing runs out, by the greatest [`Store::urgency`].
pub fn deadline_ms(urgency: u64) -> Option<u64> {
    (urgency > 0).then_some(!urgency)
}

impl<W: Weight, M: Method> Store<W, M> {
    /// Applies an update that is about deadlines or spares claims. `found` has the slots of the vertices that it names.
    pub(super) fn apply_timed(
        &mut self,
        update: &Update,
        found: [Option<Slot>; 2],
        report: &mut impl FnMut(EdgeChange),
    ) {
        let (ids, side) = ([update.src, update.dst], side_of(update.op));
        match (update.op, found[side], found[0].zip(found[1]).map(<[Slot; 2]>::from)) {
            (Op::Time, ..) => self.begin_batch(update.src, report),
            (Op::Claim | Op::Renew, ..) => return self.note_claim_term(update),
            (Op::ClearLeft | Op::ClearRight, Some(slot), _) => self.clear_unclaimed(side, slot, report),
            (Op::RetireLeft | Op::RetireRight, Some(slot), _) => self.delete_all(side, slot, report),
            (Op::Block, _, Some(slots)) => self.delete(slots, ids, report),
            (Op::DeleteOnRelease, _, Some(slots)) if self.is_claimed(slots) => self.doom(slots[Side::Left]),
            (Op::ExpireClaim, _, slots) if !slots.is_some_and(|slots| self.is_claimed(slots)) => return,
            _ => {}
        }
        if let Some(term) = update.term() {
            let (due_ms, deadlines) = (term.deadline_ms(self.expiry.now_ms), &mut self.expiry.deadlines);
            deadlines.set((update.op, ids), due_ms);
            if update.op == Op::Block {
                Side::BOTH.into_iter().for_each(|side| deadlines.extend((PINS[side], [ids[side], 0]), due_ms));
            }
        }
    }

    /// A figure whose maximum over all cells gives the [`deadline_ms`] of the graph.
    ///
    /// An edge that goes with its claim counts as a deadline that never comes. So a backup sees from the log alone, by the
    /// times in it, that a release may do more than end a claim.
    pub fn urgency(&self) -> u64 {
        let never_ms = (self.sides[Side::Left].queues.doomed().count() > 0).then_some(Term::UNTIL_MAX);
        let times_ms = [self.expiry.deadlines.first_ms(), self.expiry.first_offer_ms, never_ms];
        times_ms.into_iter().flatten().min().map_or(0, |first_ms| !first_ms)
    }

    fn begin_batch(&mut self, time_ms: u64, report: &mut impl FnMut(EdgeChange)) {
        self.expiry.now_ms = time_ms;
        while let Some((op, ids)) = self.expiry.deadlines.pop_due(time_ms) {
            self.expiry.ran_out += 1;
            let side = side_of(op);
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
        self.mate(load) == Some(carrier) && M::holds_claim(self, load)
    }

    fn doom(&mut self, load: Slot) {
        self.sides[Side::Left].queues.doomed_mut().set(load);
    }

    /// Ends the claim on an edge, which goes with it if it has outlived one of its ends.
    pub(super) fn release(&mut self, slots: [Slot; 2], ids: [u64; 2], report: &mut impl FnMut(EdgeChange)) {
        M::released(self, slots[Side::Left]);
        if self.forget_claim_terms(slots[Side::Left], ids) {
            self.delete(slots, ids, report);
        }
    }

    /// Forgets what was to become of a load's claim on the edge `ids`, and says whether that edge was to go with it.
    #[inline]
    pub(super) fn forget_claim_terms(&mut self, load: Slot, ids: [u64; 2]) -> bool {
        self.expiry.deadlines.remove((Op::ExpireClaim, ids));
        let doomed = self.sides[Side::Left].queues.doomed_mut();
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
        let may_matter = claim.term().is_some() || self.expiry.charged_count() > 0;
        if !may_matter || self.layout.cell_of(claim.src, claim.dst) != self.cell() {
            return;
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
        for claim in std::mem::take(&mut self.expiry.claims) {
            let ids = [claim.src, claim.dst];
            if self.find(ids).is_some_and(|it| self.is_claimed(it) && self.owner(it[Side::Left]) == Some(claim.owner)) {
                match claim.term().map(|term| term.deadline_ms(self.expiry.now_ms)) {
                    Some(due_ms) => self.expiry.deadlines.set((Op::ExpireClaim, ids), due_ms),
                    None => self.expiry.deadlines.remove((Op::ExpireClaim, ids)),
                }
            }
        }
    }

    /// The updates that would make this cell's share of the deadlines again, after those for its pairs. A vertex's home speaks for it.
    pub fn deadline_updates(&self) -> impl Iterator<Item = Update> {
        let is_own = |it: &Update| it.op.is_on_edge() || self.layout.home(side_of(it.op), it.src) == self.cell();
        let doomed = self.sides[Side::Left].queues.doomed().iter();
        let doomed = doomed.filter_map(|load| Some(self.ids([load, self.mate(load)?])));
        let doomed = doomed.map(|[left, right]| Update::on_edge(Op::DeleteOnRelease, left, right));
        self.expiry.deadlines.updates().filter(is_own).chain(doomed)
    }
}

/// The side of the vertex `src` of such an update.
pub fn side_of(op: Op) -> Side {
    if op.is_on_right() { Side::Right } else { Side::Left }
}
