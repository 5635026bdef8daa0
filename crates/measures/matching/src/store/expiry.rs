//! What one cell keeps about the things that run out.

use roundhouse_model::{Op, Term, Update};
use roundhouse_rounds::Tally;

use super::deadlines::{Deadlines, PINS};
use super::{Marks, Store};
use crate::layout::Side;
use crate::weight::Weight;

/// One cell's deadlines, and its part in the claims that may set one.
#[derive(Default)]
pub struct Expiry {
    pub deadlines: Deadlines,
    /// The time of the latest batch. It is told again before any duration, so it is not saved.
    pub now_ms: u64,
    /// Whether a block or a retirement whose time has passed bars nothing. That is told with the time.
    pub lifts_past_bars: bool,
    /// The coming job's claims on this cell's edges, in order, from the first that may change a deadline.
    pub claims: Vec<Update>,
    /// How many of those have a duration, and when the first would run out.
    pub offer_count: u64,
    pub first_offer_ms: Option<u64>,
    /// The claims before those. None has a duration, but each undoes an `expire_claim` that follows it in its batch.
    pub plain_claims: Vec<Update>,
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

    /// The time before which nothing runs out.
    ///
    /// A `doomed` edge, which goes with its claim, counts as a deadline that never comes. So a backup sees from the log alone, by the
    /// times in it, that a release may do more than end a claim.
    pub fn first_ms(&self, doomed: &Marks) -> Option<u64> {
        let never_ms = (doomed.count() > 0).then_some(Term::UNTIL_MAX);
        [self.deadlines.first_ms(), self.first_offer_ms, never_ms].into_iter().flatten().min()
    }

    /// A vertex's tally, given its `capacity` if the cell has it.
    pub fn tally(&self, tally: Tally, vertex: u64, capacity: Option<u32>) -> i64 {
        match tally {
            Tally::Capacity => capacity.unwrap_or(1).into(),
            Tally::Retirements => self.deadlines.has((Op::RetireLeft, [vertex, 0])).into(),
            // A pin outlasts a block that a shorter one has replaced.
            Tally::Blocks if self.deadlines.has((PINS[Side::Left], [vertex, 0])) => {
                self.deadlines.updates().filter(|it| (it.op, it.src) == (Op::Block, vertex)).count() as i64
            }
            Tally::Blocks => 0,
        }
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
    update.term().map_or(0, |_| 1 + u64::from(update.op.is_claim()) + 2 * u64::from(update.op.blocks()))
}

/// The time before which nothing runs out, by the greatest [`Store::urgency`].
pub fn deadline_ms(urgency: u64) -> Option<u64> {
    (urgency > 0).then_some(!urgency)
}

impl<W: Weight, M> Store<W, M> {
    /// A figure whose maximum over all cells gives the [`deadline_ms`] of the graph.
    pub fn urgency(&self) -> u64 {
        self.expiry.first_ms(&self.sides[Side::Left].queues.doomed).map_or(0, |first_ms| !first_ms)
    }

    /// The updates that would make this cell's share of the deadlines again, after those for its pairs. A vertex's home speaks for it.
    pub fn deadline_updates(&self) -> impl Iterator<Item = Update> {
        let is_own = |it: &Update| it.op.is_on_edge() || self.layout.home(Side::of(it.op), it.src) == self.cell();
        let doomed = self.sides[Side::Left].queues.doomed.iter();
        let doomed = doomed.filter_map(|load| Some(self.ids([load, self.mate(load)?])));
        let doomed = doomed.map(|[left, right]| Update::on_edge(Op::DeleteOnRelease, left, right));
        self.expiry.deadlines.updates().filter(is_own).chain(doomed)
    }
}
