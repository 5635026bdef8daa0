//! Where a step of the auction meets the [filter](crate::filter).
//!
//! Behind it, a job goes on as if the views took every cut, and tells the homes nothing. The filter has the last word on its end.

use roundhouse_model::FormatVersion;
use roundhouse_rounds::{Outcome, View};

use super::carried::Carried;
use super::cell::State;
use super::job::{Order, Phase, is_bulk_load};
use super::quotas::Quotas;
use super::rules::Mode;
use super::step::Progress;
use super::totals::Totals;
use crate::filter::{Course, Ending, FILTERED_FROM, Limits, Verdict};
use crate::layout::Side;
use crate::mail::{Inbox, Outbox};
use crate::weight::Weight;
use crate::{Batching, Exactness, Matching, Summary};

fn limits<W: Weight>(measure: &Matching, carried: &Carried, inserted: u64) -> Limits {
    let quotas = Quotas::beside_filter(&measure.layout, measure.budget.working_bytes(carried.items, inserted), false);
    Limits::new::<W>(&measure.layout, quotas, carried.pairs.count)
}

impl<W: Weight> State<W> {
    /// The filter's part in the coming job, if it has any.
    pub(super) fn begin_filtering(&mut self) -> Option<Course<W>> {
        let capacities = std::mem::take(&mut self.capacities);
        self.measure.filter.filter(|_| FormatVersion::in_use() >= FILTERED_FROM)?;
        let kept = self.filter.get_or_insert_default();
        // Without a pair to undo, the auction may publish what it likes. That is so in every import.
        if self.carried.pairs.count == 0 {
            kept.hand_back(&mut self.market);
            return None;
        }
        let is_revised = self.applied.revisions() > 0;
        Some(Course::new(
            &mut self.market,
            limits::<W>(&self.measure, &self.carried, 0),
            self.carried.pairs,
            capacities,
            self.claims.named(),
            is_revised,
        ))
    }
}

impl<W: Weight> Progress<W> {
    /// Gives the filter its say on the `order` of a step, which is none if the job would end at the cut with these `totals`.
    pub(super) fn filter_order(
        &mut self,
        state: &mut State<W>,
        step: u32,
        (order, totals): (Option<Order>, &Totals),
        inbox: &Inbox,
        view: &mut dyn View,
    ) -> Option<Order> {
        let (State { measure, market, carried, filter, .. }, job) = (state, &mut self.job);
        let (Some(course), Some(kept)) = (&mut self.course, filter) else { return order };
        // From now on all cells know by how much the job's inserts may add to the working memory.
        course.limits = limits::<W>(measure, carried, job.inserted);
        // A small graph's solution goes by the mates.
        self.may_rush = !super::job::is_small(totals);
        let verdict = order.is_none().then(|| {
            let has_updates = totals.counts.updates > 0;
            let ending = Ending {
                measure,
                pairs: totals.sums.pairs,
                grants: if step == 2 { self.verdicts.granted() } else { &[] },
                bound: job.bound,
                is_still: job.phase == Phase::Telling && job.since + 2 <= step,
                has_changed_graph: carried.has_other_graph(totals),
                has_claims: totals.sums.claims.count > 0,
                is_quiet: !has_updates && carried.is_quiet(),
                needs_no_switch_cost: super::job::is_small(totals)
                    || job.is_resting(totals, carried)
                    || (measure.batching == Batching::Manual && !has_updates),
                is_bulk_load: is_bulk_load(totals, carried),
                is_over: totals.counts.work == 0 && job.mode == Mode::Closing,
            };
            course.conclude((market, kept), step, &ending, inbox, view)
        });
        if !course.crosses(step) {
            course.give_up(market);
        }
        match verdict {
            None => order,
            Some(Verdict::Publish(pairs)) => {
                course.end(market);
                job.show(pairs);
                None
            }
            Some(Verdict::Wait) => Some(Order::None),
            Some(Verdict::Stop) => Some(job.enter(Phase::Telling, step, Order::None)),
            Some(Verdict::Retreat) => Some(job.retreat(step, measure)),
            Some(Verdict::StandAside) => {
                self.stands_aside = true;
                Some(job.tell_again(step))
            }
        }
    }

    /// Sends the filter's part of a step, after which the cell's pairs stay as they are. A gather that `has_come` leaves it no room.
    ///
    /// The `bidders` may be in early changes.
    pub(super) fn send_filtered(
        &mut self,
        state: &mut State<W>,
        step: u32,
        (bidders, has_come): (&[u64], bool),
        inbox: &Inbox,
        outbox: &mut Outbox,
    ) {
        let (Some(course), Some(kept), market) = (&mut self.course, &mut state.filter, &mut state.market) else {
            return;
        };
        // A small graph's exact solution keeps P10 by itself.
        if self.stands_aside || self.job.has_solution {
            course.pause(market, outbox);
            course.hand_back(market, kept);
            self.course = None;
            return;
        }
        if has_come || self.job.is_gathering_alone() {
            course.pause(market, outbox);
            return kept.hand_back(market);
        }
        if self.may_dangle {
            self.may_dangle = !course.tell_broken(market, outbox);
        }
        if course.step_between_passes((market, kept), step, inbox, outbox) {
            return;
        }
        if course.crosses(step) {
            course.cross((market, kept), self.early.take_column(), inbox, outbox);
        } else if !matches!(self.job.phase, Phase::Retreating | Phase::Announcing | Phase::Filling) {
            course.survey(
                (market, kept),
                step,
                [self.may_dangle, self.may_rush, self.job.phase == Phase::Telling],
                bidders,
                outbox,
            );
        } else {
            course.pause(market, outbox);
        }
    }

    /// Adds the filter's switch cost to an `outcome`, unless that has a solution's.
    pub(super) fn end_filtering(&self, state: &mut State<W>, outcome: &mut Outcome) {
        if state.filter.is_none() {
            return;
        }
        state.market.sides[Side::Left].keep_standing();
        if Exactness::decode(&outcome.summary).is_none() {
            let summary = Summary::decode(&outcome.summary).expect("the job has just made it");
            let own = state
                .measure
                .filter
                .and_then(|it| it.switch_cost)
                .filter(|_| !self.stands_aside && !self.job.has_solution);
            let switch_cost_hundredths =
                self.course.as_deref().map_or(100 * u64::from(own.unwrap_or(0)), Course::switch_cost_hundredths);
            let is_exact = switch_cost_hundredths == 0 && summary.weight == summary.upper_bound;
            outcome.summary = Exactness { switch_cost_hundredths, is_exact }.encode_after(&summary);
        }
    }
}
