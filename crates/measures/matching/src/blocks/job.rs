//! One job of a cell: its phases in turn, and when it ends.

use bytes::Bytes;
use roundhouse_model::{CellId, Round};
use roundhouse_rounds::{Outcome, Step, Tariff, View, Witness};

use super::cell::State;
use super::course::{News, Patience, Totals};
use super::hearing::Heard;
use super::post::{Post, has_more, runs};
use super::terms::{Resort, Terms, scale_of};
use crate::applied::Applied;
use crate::layout::Side;
use crate::solver::UNIT;
use crate::store::{Slot, deadline_ms};
use crate::weight::Weight;
use crate::{Batching, Exact, Exactness, Summary};

/// A batch that adds one edge for so many is a bulk load, whose job takes up to so many cycles though it is proved sooner.
const BULK_SHARE: u64 = 8;
const BULK_CYCLES: u32 = 8;
/// It ends once a cycle has gained less than this share of the bound.
const BULK_GAIN_SHARE: u64 = 50;
/// A job that has thawed goes on for up to so many cycles after its proof, which mends nearly all changes that do not pay.
const MENDING_CYCLES: u32 = 16;
/// A vertex that wants a block brings about so many there, and blocks are opened to be two fifths full of those that matter.
const VERTICES_PER_SEED: u64 = 4;
const ROOM_TENTHS: u64 = 25;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    /// The cell has yet to say some of what the batch has done.
    Telling,
    /// It has said all of the cells' phase.
    Cells,
    /// The owners have acted in that round.
    Owners(Round),
}

/// What a bound rests on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Basis {
    #[default]
    Nothing,
    /// The prices and raises at that round.
    Prices(Round),
    /// Every load could have the heaviest edge. All prices are 0.
    Loads,
    /// Every place could, and its weight is every price.
    Places,
}

pub struct Job {
    pub phase: Phase,
    pub post: Post,
    pub terms: Terms,
    pub heard: Heard,
    /// How far the cell has got with dropping its copies.
    pub cursors: [Slot; 2],
    /// How many cycles it has ended, and how many of those with a proof.
    pub cycle_count: u32,
    proved_count: u32,
    /// The best bound so far.
    bound: u64,
    pub basis: Basis,
    /// Whether closed vertices may have places, so that their prices matter to a bound.
    pub has_opened: bool,
    /// Whether its first cycle found nothing to do.
    is_quiet: bool,
    is_bulk: bool,
    patience: Patience,
    pub working_bytes: u64,
    /// The most that the facts have taken while the batch was applied.
    pub peak_bytes: u64,
    pub refused_groups: Vec<u64>,
}

impl Job {
    pub fn new<W: Weight>(state: &mut State<W>, view: &mut dyn View) -> Self {
        let State { measure, shard, applied, course, homes, .. } = state;
        shard.facts.claims.erase_refusals(view);
        let has_opened = shard.copies.queues[Side::Right].changed.count() > 0 || { homes.account.uncovered } > 0;
        while let Some(carrier) = shard.copies.queues[Side::Right].changed.pop() {
            homes.set_capacity(shard.facts.id(Side::Right, carrier), shard.facts.room(carrier).capacity);
        }
        let lowered = shard.copies.take_lowered().into_iter();
        // All cells must size their first letters alike, before they know what the batch has added.
        let working_bytes = measure.budget.working_bytes(course.items, 0);
        Self {
            phase: Phase::Telling,
            post: Post::new(shard.layout, super::mail_bytes(working_bytes)),
            terms: Terms::new(measure, course, working_bytes, 0, Resort::None),
            heard: Heard::counting(lowered.map(|slot| shard.facts.id(Side::Right, slot)).collect()),
            cursors: [0; 2],
            cycle_count: 0,
            proved_count: 0,
            bound: u64::MAX,
            basis: Basis::Nothing,
            has_opened,
            is_quiet: false,
            is_bulk: false,
            patience: Patience::FRESH,
            working_bytes,
            peak_bytes: applied.peak_stored_bytes(&measure.budget, shard.facts.contents()),
            refused_groups: Vec::new(),
        }
    }

    /// Whether no job need follow it, so that its prices must be kept.
    pub fn may_be_last(&self, batching: Batching) -> bool {
        batching == Batching::Manual || self.is_quiet
    }

    /// Where the prices of its bound are, in a graph whose edges weigh up to `heaviest`.
    pub fn witness(&self, heaviest: u32) -> Witness {
        match self.basis {
            Basis::Nothing => Witness::Nothing,
            Basis::Prices(round) => Witness::Step(round, Tariff::of_parts(UNIT as u32, heaviest)),
            Basis::Loads => Witness::Last(Tariff::default()),
            Basis::Places => Witness::Last(Tariff::of_parts(1, heaviest)),
        }
    }

    pub fn step<W: Weight>(
        &mut self,
        state: &mut State<W>,
        round: Round,
        inbox: Vec<Bytes>,
        view: &mut dyn View,
    ) -> Step {
        let goes_on = inbox.is_empty() || inbox.iter().any(has_more);
        for (from, message) in (0..).map(CellId).zip(inbox) {
            runs(from, &message).for_each(|run| self.heard.hear(state, &self.terms, run, view));
        }
        match self.phase {
            Phase::Cells if !goes_on => {
                self.agree(state);
                self.act(state, view);
                self.phase = Phase::Owners(round);
                self.basis = if self.basis == Basis::Nothing { Basis::Prices(round) } else { self.basis };
            }
            Phase::Owners(acted) if !goes_on => {
                if let Some(outcome) = self.conclude(state, acted, view) {
                    return Step::Done(outcome);
                }
            }
            // The runtime keeps one older copy of the prices, which from now on must be this cycle's.
            Phase::Owners(acted) => (self.bound, self.basis) = (u64::MAX, Basis::Prices(acted)),
            Phase::Telling | Phase::Cells => {}
        }
        if self.phase == Phase::Telling && self.tell(state) {
            self.phase = Phase::Cells;
        }
        Step::Send(self.post.take(self.phase == Phase::Telling))
    }

    /// Sets the terms of the owners' phase, by the news of all cells.
    fn agree<W: Weight>(&mut self, state: &mut State<W>) {
        let (State { measure, course, .. }, news) = (&mut *state, self.heard.news);
        let (items, old_switch_cost) = (news.edges.count + news.capacities.count, course.switch_cost);
        self.working_bytes = self.working_bytes.max(measure.budget.working_bytes(items, 0));
        self.has_opened = news.opened > 0;
        if self.cycle_count == 0 {
            self.is_quiet = news.updates == 0 && news.waiting == 0;
            self.is_bulk = items > course.items + course.items / BULK_SHARE;
            let (mut chosen, is_small) =
                (course.chosen_switch_cost, news.edges.count <= Exact::default().small_edges_max);
            chosen.follow_stream(measure, news.revisions > 0, is_small, course.pairs);
            let given = measure.blocks.and_then(|blocks| blocks.switch_cost);
            course.switch_cost = given.map_or(chosen.cost(), |cost| i64::from(cost) * UNIT);
            (course.chosen_switch_cost, course.items, course.heaviest) = (chosen, items, news.heaviest);
            if news.updates > 0 {
                (course.patience, course.quiet_cycles) = (Patience::FRESH, 0);
            }
        }
        let sample = if { course.pairs }.count > 0 { course.pairs } else { news.edges };
        (course.top, course.scale) = scale_of(sample, measure.unmatched_cost, news.heaviest, course.switch_cost);
        let wanted = (course.demand + VERTICES_PER_SEED * news.seeds) * ROOM_TENTHS / 10;
        let open_count = wanted.div_ceil(super::block_vertices(self.working_bytes).into());
        course.open_count = open_count.min(measure.setup.grid.cell_count() as u64) as u16;
        self.terms = Terms::new(measure, course, self.working_bytes, self.terms.urgency, self.terms.resort);
        if self.terms.switch_cost < old_switch_cost {
            state.reconsider();
        }
    }

    /// Takes the bounds of a cycle whose owners have `acted` in that round. Returns the best, and the one that its prices give.
    fn note_bounds(&mut self, news: &News, totals: &Totals, acted: Round) -> [u64; 2] {
        let (heaviest, account) = (i128::from(news.heaviest), totals.account);
        let whole = |sum: i128| u64::try_from(sum + i128::from(totals.booked_weight)).unwrap_or(u64::MAX);
        let by_prices =
            whole((account.prices + news.raises) / i128::from(UNIT) + heaviest * i128::from(account.uncovered));
        let by_places =
            [Basis::Loads, Basis::Places].into_iter().zip(account.places.map(|it| whole(heaviest * i128::from(it))));
        // The homes count only the vertices that they have heard of.
        let bounds = by_places.filter(|_| news.unjoined == 0).chain([(Basis::Prices(acted), by_prices)]);
        let (basis, bound) = bounds.min_by_key(|it| it.1).expect("the prices give one");
        if bound < self.bound {
            (self.bound, self.basis) = (bound, basis);
        }
        [bound, by_prices]
    }

    /// Ends a cycle, and the job if it has a result.
    fn conclude<W: Weight>(&mut self, state: &mut State<W>, acted: Round, view: &mut dyn View) -> Option<Outcome> {
        let (news, totals) = (std::mem::take(&mut self.heard.news), std::mem::take(&mut self.heard.totals));
        let ([bound, by_prices], weight) = (self.note_bounds(&news, &totals, acted), { totals.pairs }.weight);
        let State { measure, course, block, .. } = &mut *state;
        block.settle(None);
        block.tidy(&self.terms);
        course.patience = course.patience.after(weight, by_prices, bound.saturating_sub(weight).min(weight) / 256);
        let is_gaining =
            self.cycle_count < 2 || weight > { course.pairs }.weight.saturating_add(self.bound / BULK_GAIN_SHARE);
        course.cycle = course.cycle.wrapping_add(1);
        course.quiet_cycles = course.quiet_cycles.saturating_add(1);
        (course.pairs, course.demand, course.block_slots) = (totals.pairs, totals.demand, totals.block_slots);

        let (is_proved, resort) = (measure.is_near_enough(weight, self.bound), self.terms.resort);
        (self.cycle_count, self.proved_count) = (self.cycle_count + 1, self.proved_count + u32::from(is_proved));
        let has_work = (news.busy + totals.busy > 0 && !self.terms.is_closing)
            || news.waiting + totals.has_spoken + totals.demand > 0;
        let is_hurried = measure.batching == Batching::Stream
            && (resort < Resort::Thawed || self.proved_count > MENDING_CYCLES)
            && !(self.is_bulk && self.cycle_count < BULK_CYCLES && is_gaining);
        if totals.overdrawn == 0
            && if news.imported > 0 { news.unjoined == 0 } else { is_proved && (is_hurried || !has_work) }
        {
            return Some(self.finish(state, (news, totals), has_work, view));
        }
        let (mut urgency, mut next, old_switch_cost) = (0, resort.min(Resort::Thawed), course.switch_cost);
        if !is_proved && news.imported == 0 {
            let mean_weight = { news.edges }.weight / { news.edges }.count.max(1);
            let enough = (self.bound / 1024).min(mean_weight.saturating_mul(self.terms.block_vertices.into()) / 16);
            // Blocks that have waited for a count have not stalled.
            if totals.overdrawn == 0 {
                self.patience = self.patience.after(weight, self.bound, enough);
            }
            let lasting = if resort >= Resort::Thawed { resort } else { Resort::None };
            let due = Resort::after(self.patience.idle_cycles, course.patience.idle_cycles);
            (urgency, next) = (self.terms.urgency + 1, due.max(lasting));
            course.switch_cost = match next {
                Resort::None => old_switch_cost,
                Resort::Stalled => (old_switch_cost / 2).min(mean_weight as i64 * UNIT),
                Resort::Thawed | Resort::Safe | Resort::Orderly => 0,
            };
        }
        self.terms = Terms::new(measure, course, self.working_bytes, urgency, next);
        if self.terms.switch_cost < old_switch_cost || self.terms.is_safe() != (resort >= Resort::Safe) {
            state.reconsider();
        }
        self.phase = Phase::Telling;
        None
    }

    fn finish<W: Weight>(
        &mut self,
        state: &mut State<W>,
        (news, totals): (News, Totals),
        has_work: bool,
        view: &mut dyn View,
    ) -> Outcome {
        let State { measure, shard, homes, block, applied, course, .. } = state;
        shard.facts.claims.show_refusals(view);
        shard.facts.show_deadlines(view);
        shard.copies.end_job();
        block.end_job();
        homes.tidy();
        if let Some(gaps) = shard.facts.tidy(applied.inserted > 0) {
            shard.copies.compact(&gaps);
        }
        *applied = Applied::from(shard.facts.contents());
        let (pairs, edges) = (totals.pairs, news.edges);
        let summary = Summary {
            size: pairs.count,
            weight: pairs.weight,
            claimed: { totals.claims }.count,
            upper_bound: self.bound,
            edges: edges.count,
            graph_digest: edges.digest.wrapping_add({ news.capacities }.digest),
            matching_digest: pairs.digest,
        };
        let switch_cost_hundredths = course.switch_cost as u64;
        let is_exact = summary.upper_bound == summary.weight && switch_cost_hundredths == 0;
        let (needed_bytes, held_bytes) =
            (measure.budget.working_bytes(course.items, 0), self.working_bytes.max(course.working_bytes));
        // A block gives its room back only as its vertices leave.
        let is_shrinking = totals.block_slots > super::block_vertices(needed_bytes).into();
        course.working_bytes = if is_shrinking { held_bytes } else { needed_bytes };
        Outcome {
            summary: Exactness { switch_cost_hundredths, is_exact }.encode_after(&summary),
            cell_bytes: totals.stored_bytes + course.working_bytes,
            peak_bytes: totals.peak_bytes + held_bytes,
            ramp: measure.budget.ramp(course.items),
            unfinished: has_work || !self.may_be_last(measure.batching) || totals.is_untidy > 0 || is_shrinking,
            deadline_ms: deadline_ms(totals.urgency),
            edges_left: measure
                .edges_left(edges.count.min({ totals.account.places }[0] + summary.claimed + news.unjoined)),
            pause_ms: 0,
            refused_groups: std::mem::take(&mut self.refused_groups),
        }
    }
}
