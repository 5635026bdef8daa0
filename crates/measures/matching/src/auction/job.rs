//! When a job ends, and what the cells do until then. All decide alike, as they go by the same totals.
//!
//! Totals take two exchanges, so a step knows them of the *cut* two steps before it. A job publishes the first cut that is good enough,
//! which in a stream is that of its own first step. The auction does not stop for that: what it has done since is in the next result.
//!
//! # Why every job ends
//!
//! | it waits for | which comes because |
//! |---|---|
//! | joins, ends of claims, announcements and fleets' surplus | only the batch and orders that come once make them, and every phase but a gather sends a quota |
//! | a gather | that takes two exchanges, and a job solves once |
//! | the proof | the weight's share of the bound rises by a 256th within [`STALL_MAX`] exchanges, or else [`Phase::Swapping`] follows. That ends with a proof, and the auction does not run again |
//! | first chances | it waits only while cuts have more pairs than any before |
//! | a fill | each turn gives a place back or makes a pair. If a second one has lost the proof, [`Phase::Swapping`] follows |
//! | the homes to be told | no pair changes in [`Phase::Telling`], and each exchange tells a quota |
//! | places to come back in a retreat | that begins with no bid under way, and each exchange gives a quota back |
//! | idle records to go | they have no bids, and every phase gives their places back. The job does not wait once nothing moves |

use roundhouse_model::Round;
use roundhouse_rounds::Outcome;

use super::carried::{
    Carried, IDLE_JOBS_MAX, LATER_LOOK_JOBS, REST_JOBS, SECOND_LOOK_JOB, SMALL_EDGES_MAX, SOLVING_CELLS_MAX,
    WIDE_GAP_SHARE, fits,
};
use super::hubs;
use super::proof::{Basis, bounds};
use super::ration::{Ration, effort, effort_max, jobs_per_try, keeps_jobs_short};
use super::rules::Mode;
use super::scale::Scale;
use super::standstill::Standstill;
use super::totals::Totals;
use super::whole::{self, Purpose, Selection};
use crate::layout::Side;
use crate::store::Sum;
use crate::weight::Weight;
use crate::{Batching, Matching, Summary};

/// How often a graph that does not change is solved on a selection of its edges, if each time gains weight.
const PASSES_MAX: u32 = 12;
/// After so many jobs without an update, searches go on unrationed.
const RATIONED_JOBS: u32 = 4;
/// Up to so many more do not count, while prices have far to go.
const HOT_JOBS_MAX: u32 = 500;
/// A job that is not proved by this cut doubles the auction's step, and again at each further one, up to a quarter of the weight.
const HASTE_FROM_CUT: u32 = 4;
const HASTE_MAX: u32 = 3;
/// From a carrier coming free until a load has it.
const CHANCE_EXCHANGES: u32 = 5;
/// A fill begins in this step at the earliest, by which a load that was called in the first has moved.
/// A batch without updates is closed only to improve the pairs, so its loads have time for two bids.
const FILL_FROM_STEP: [u32; 2] = [4, 6];
/// A batch that makes the graph a sixteenth larger is a bulk load.
pub const BULK_SHARE: u64 = 16;
/// Its job goes on only up to this cut, which makes ten rounds, unless most of the graph is new.
const BULK_CUT_MAX: u32 = 7;
/// After so many exchanges that have brought the proof no nearer, every vertex is called; and after so many, the auction is given up.
const STALL_TO_CALL_ALL: u32 = 5;
const STALL_MAX: u32 = 24;

/// The edges to solve a graph on, if it has costs and does not fit whole. Other graphs gain too little for the pause.
fn selection<W: Weight>(measure: &Matching, totals: &Totals, carried: &Carried, is_resting: bool) -> Option<Selection> {
    let items_max = whole::edges_max::<W>(measure.budget.working_bytes(carried.items, 0), 0);
    let is_for_it = carried.passes_left > 0
        && totals.gathered_items() > items_max
        && measure.setup.grid.cell_count() <= SOLVING_CELLS_MAX;
    Selection::of(totals, items_max, is_resting).filter(|_| is_for_it)
}

/// Whether the solver alone chooses the pairs of a graph with these `totals`, if it fits.
pub fn is_small(totals: &Totals) -> bool {
    totals.sums.edges.count <= SMALL_EDGES_MAX
}

#[derive(Clone, Copy, PartialEq, Debug)]
pub enum Phase {
    Trading,
    /// The graph is on its way to all cells.
    Gathering,
    /// The auction pauses until the homes have been told of all changes.
    Telling,
    /// The auction has ended no better off than the published result, and gives its places back to return to that.
    Retreating,
    /// Imported or published pairs take their places.
    Announcing,
    /// The auction has brought no proof, and the job goes on by [`swaps`](super::swaps).
    Swapping,
    /// The auction has stopped, and free loads get the spare places beside them: see [`fill`](super::fill).
    Filling,
}

/// What all cells do in one step, beside the usual.
#[derive(Clone, Copy, PartialEq, Debug)]
pub enum Order {
    None,
    Gather,
    Solve,
    Rescale(Scale),
    DropUnpublished,
    RecallPublished,
    Review,
    CallAll,
    Swap,
    StopBidding,
}

pub struct Job {
    pub phase: Phase,
    /// The step in which that began.
    pub since: u32,
    pub mode: Mode,
    pub haste: u32,
    /// The most that any one cell is known to have inserted. Until the first totals come, that is this cell's own.
    pub inserted: u64,
    /// Whether the published pairs may change for no gain, because the graph or its claims have changed.
    pub is_forced: bool,
    /// The step in which the verdicts on claims are carried out, and whether any is a grant.
    pub verdicts_at: Option<u32>,
    pub has_grants: bool,
    has_rescaled: bool,
    /// No earlier cut may be published.
    first_cut: u32,
    /// The pairs that the views have, unless they are in the middle of taking others.
    shown: Option<Sum>,
    /// Whether they have taken any cut of this job.
    has_taken: bool,
    pub bound: u64,
    pub basis: Basis,
    /// Whether the prices of all its cuts are kept. That takes a pass over the carriers, which a busy stream is spared.
    pub keeps_prices: bool,
    /// The greatest share of the bound that the weight has had, in 256ths, and the step that learnt of it.
    nearest: (u128, u32),
    /// The most pairs that any cut has had, and the step that learnt of it.
    fullest: Option<(u64, u32)>,
    has_gathered: bool,
    /// Whether the pairs are a small graph's exact solution.
    pub has_solution: bool,
    pub is_steady: bool,
    has_swapped: bool,
    has_retreated: bool,
    /// How many fills have ended, and whether the pairs are still those of the last.
    fills: u32,
    is_filled: bool,
    standstill: Standstill,
    /// What is gathered, unless all is.
    pub selection: Option<Selection>,
    pub purpose: Purpose,
    /// Whether the last cut would have been published if its bound had been low enough.
    pub lacks_proof: bool,
}

impl Job {
    pub fn new<W: Weight>(measure: &Matching, carried: &Carried, inserted: u64) -> Self {
        let is_small = carried.items - carried.capacities <= small_edges_max::<W>(measure);
        Self {
            phase: if is_small { Phase::Gathering } else { Phase::Trading },
            since: 0,
            mode: if carried.idle_jobs >= IDLE_JOBS_MAX { Mode::Closing } else { Mode::Open },
            haste: 0,
            inserted,
            is_forced: false,
            verdicts_at: None,
            has_grants: false,
            has_rescaled: false,
            first_cut: 0,
            shown: Some(carried.pairs),
            has_taken: false,
            bound: u64::MAX,
            basis: Basis::Loads,
            keeps_prices: measure.batching == Batching::Manual || carried.may_rest(),
            nearest: (0, 0),
            fullest: None,
            has_gathered: false,
            has_solution: false,
            is_steady: false,
            has_swapped: false,
            has_retreated: false,
            fills: 0,
            is_filled: false,
            standstill: Standstill::default(),
            selection: None,
            purpose: Purpose::Result,
            lacks_proof: false,
        }
    }

    pub fn first_order(&self, carried: &Carried) -> Order {
        // Prices that nothing has touched for long may hide a gain, and a grid that rests far from its bound has time to look.
        let is_stuck = (carried.quiet_jobs == SECOND_LOOK_JOB && carried.has_wide_gap())
            || (carried.is_searching() && carried.quiet_jobs.is_multiple_of(LATER_LOOK_JOBS));
        match self.phase {
            Phase::Gathering => Order::Gather,
            _ if is_stuck && self.mode == Mode::Open => Order::CallAll,
            _ => Order::None,
        }
    }

    /// Takes in the `totals` of the cut two steps before `step`, and says whether the views take that cut's changes.
    pub fn takes<W: Weight>(&mut self, step: u32, totals: &Totals, carried: &Carried) -> bool {
        let (counts, sums) = (totals.counts, totals.sums);
        assert_eq!(counts.balance, [0; 2], "the matching would be invalid: cells hold places that no line gave out");
        self.inserted = totals.inserted;
        self.is_forced |= self.has_grants || counts.forced > 0 || carried.has_other_graph(totals);
        let earlier = (counts.updates == 0 && (carried.has_prices || !self.keeps_prices)).then_some(carried.bound);
        let bounds = earlier.map(|it| (it, Basis::Earlier)).into_iter().chain(bounds::<W>(Round(step - 2), totals));
        bounds.for_each(|bound| self.prove(bound, false));
        #[cfg(feature = "planted-bugs")]
        if crate::planted::is_planted(crate::planted::Bug::BoundHalved) {
            self.bound /= 2;
        }
        // A part of the changes can be taken only if the rest are sure to follow.
        let is_whole = counts.untold == 0 || (self.phase == Phase::Telling && step - 2 >= self.since);
        // A cut with an overfull fleet is no matching, and mending it may cost more than it has gained.
        let is_better = |shown: Sum| counts.excess == 0 && sums.pairs.weight > shown.weight;
        let has_gained = is_whole && self.shown.is_none_or(is_better);
        let takes = (self.is_forced || has_gained) && !self.is_gathering_alone();
        if takes {
            self.has_taken = true;
            self.shown = (counts.untold == 0).then_some(sums.pairs);
        }
        takes
    }

    /// See [`hubs`].
    pub fn skims_hubs(&self, measure: &Matching, carried: &Carried) -> bool {
        let is_usual = measure.batching == Batching::Stream && self.mode == Mode::Open && self.haste == 0;
        let has_better_to_do = !carried.is_quiet() || carried.gap > carried.pairs.weight / hubs::WEIGHT_SHARE * 2;
        is_usual && !self.lacks_proof && has_better_to_do && keeps_jobs_short()
    }

    /// Whether a graph is being gathered that needs all of the working memory, so that nothing else may be sent.
    pub fn is_gathering_alone(&self) -> bool {
        self.phase == Phase::Gathering && self.since > 0
    }

    /// Whether `weight` is within 2 + ε of the bound. Pairs from another grid stay as they are, and the next job proves them.
    fn proves(&self, measure: &Matching, totals: &Totals, weight: u64) -> bool {
        totals.counts.imported > 0 || measure.is_near_enough(weight, self.bound)
    }

    /// Decides what the cells do in `step`, or that the job is over.
    pub fn advance<W: Weight>(
        &mut self,
        step: u32,
        measure: &Matching,
        totals: &Totals,
        carried: &Carried,
    ) -> Option<Order> {
        let (cut, counts) = (step - 2, totals.counts);
        self.standstill.note(totals, self.bound);
        if counts.updates > 0 && self.mode == Mode::Closing {
            self.mode = Mode::Open;
        }
        if self.verdicts_at.is_none() && counts.backlog == 0 {
            (self.verdicts_at, self.first_cut) = (Some(step), if self.has_grants { step } else { 0 });
        }
        match self.phase {
            // All joins and announcements of that cut have been heard by now, and nobody reads an import's bound.
            _ if counts.imported > 0 && measure.has_hurried_import => {
                (counts.backlog > 0 || !self.shows(totals)).then(|| self.enter(Phase::Announcing, step, Order::None))
            }
            Phase::Gathering if counts.imported > 0 => Some(self.enter(Phase::Announcing, step, Order::None)),
            Phase::Gathering
                if cut >= self.since && counts.backlog + counts.ungathered == 0 && !self.is_solved(totals, carried) =>
            {
                (self.has_gathered, self.first_cut) = (true, self.first_cut.max(step));
                if is_small(totals) && self.selection.is_none() {
                    self.purpose = Purpose::Exact;
                }
                Some(self.enter(Phase::Trading, step, Order::Solve))
            }
            // Any pair that the auction made before the second gather would pass for a published one, and get the switch cost.
            Phase::Gathering
                if cut >= self.since && is_small(totals) && self.should_gather::<W>(measure, totals, carried) =>
            {
                self.enter(Phase::Telling, step, Order::None);
                self.trade::<W>(step, measure, totals, carried)
            }
            Phase::Gathering if cut >= self.since => {
                self.enter(Phase::Trading, step, Order::None);
                // The auction has stood still so far.
                self.first_cut = if counts.work > 0 { step } else { self.first_cut };
                self.trade::<W>(step, measure, totals, carried)
            }
            Phase::Retreating if cut >= self.since && counts.loose == 0 => {
                Some(self.enter(Phase::Announcing, step, Order::RecallPublished))
            }
            Phase::Announcing if cut >= self.since && counts.backlog == 0 => {
                // Pairs from another grid must be published as they are.
                self.first_cut = self.first_cut.max(step);
                let next = match (counts.imported, self.fills) {
                    (1.., _) => Phase::Telling,
                    (_, 1..) => Phase::Filling,
                    _ => Phase::Trading,
                };
                Some(self.enter(next, step, Order::Review))
            }
            Phase::Filling if self.hears_fill(step) && counts.loose + counts.ungathered > 0 => {
                self.since = step - 1;
                Some(Order::None)
            }
            Phase::Filling if self.hears_fill(step) => {
                (self.fills, self.is_filled, self.first_cut) = (self.fills + 1, true, step);
                Some(self.enter(Phase::Telling, step, Order::None))
            }
            Phase::Gathering | Phase::Retreating | Phase::Announcing | Phase::Filling => Some(Order::None),
            Phase::Trading | Phase::Telling | Phase::Swapping => self.trade::<W>(step, measure, totals, carried),
        }
    }

    /// Whether the job can end at its first cut after all, now that these `totals` have its grants and its early changes.
    pub fn can_end<W: Weight>(&self, measure: &Matching, totals: &Totals, carried: &Carried) -> bool {
        let is_usual = measure.batching == Batching::Stream
            && self.since == 0
            && !self.has_gathered
            && !self.has_rescaled
            && !is_bulk_load(totals, carried)
            && !self.should_gather::<W>(measure, totals, carried);
        is_usual && is_settled(measure, totals) && self.proves(measure, totals, totals.sums.pairs.weight)
    }

    /// Whether the vacancies of all cells arrive in `step`.
    pub fn hears_fill(&self, step: u32) -> bool {
        self.phase == Phase::Filling && step == self.since + 3
    }

    /// Whether the job can end in `step`, in which a fill has ended. Its pairs are in these `totals`.
    pub fn ends_with_fill(&self, step: u32, measure: &Matching, totals: &Totals) -> bool {
        self.is_filled
            && self.since == step
            && is_settled(measure, totals)
            && self.proves(measure, totals, totals.sums.pairs.weight)
            && !self.waits_for_room(measure, totals)
    }

    /// Whether a cut that has these `totals` may have a free load beside a spare place, and must not.
    fn needs_fill(&self, measure: &Matching, totals: &Totals) -> bool {
        measure.batching == Batching::Manual
            && (totals.counts.work > 0 || !self.shows(totals))
            && (self.has_taken || self.shown.is_some_and(|shown| totals.sums.pairs.weight > shown.weight))
            && totals.counts.imported == 0
            && !(self.is_filled || self.has_solution)
    }

    /// Under manual batches no further job may come to give the room of deleted vertices back.
    fn waits_for_room(&self, measure: &Matching, totals: &Totals) -> bool {
        measure.batching == Batching::Manual && self.is_forced && totals.counts.idle > 0 && !self.standstill.has_come()
    }

    /// Whether the views have just the pairs of the cut that has these `totals`.
    pub fn shows(&self, totals: &Totals) -> bool {
        self.shown.is_some_and(|shown| shown.digest == totals.sums.pairs.digest)
    }

    /// Whether they may take these `pairs` in place of those that they have.
    pub fn may_show(&self, pairs: Sum) -> bool {
        self.is_forced || self.shown.is_some_and(|shown| pairs.weight > shown.weight || pairs.digest == shown.digest)
    }

    /// Notes that they have these `pairs` now.
    pub fn show(&mut self, pairs: Sum) {
        self.shown = Some(pairs);
    }

    /// Notes that the cells have taken over a solution in `step`, which has this `bound`.
    pub fn adopt(&mut self, step: u32, bound: (u64, Basis)) {
        if self.purpose == Purpose::Exact {
            self.has_solution = true;
            self.prove(bound, true);
            self.enter(Phase::Telling, step, Order::None);
        }
    }

    fn prove(&mut self, (bound, basis): (u64, Basis), wins_ties: bool) {
        if bound < self.bound || (wins_ties && bound == self.bound) {
            (self.bound, self.basis) = (bound, basis);
        }
    }

    /// Has the auction return to the published pairs, and then only fill the places that those leave spare.
    pub fn retreat(&mut self, step: u32, measure: &Matching) -> Order {
        self.fills = self.fills.max((measure.batching == Batching::Manual).into());
        self.enter(Phase::Retreating, step, Order::DropUnpublished)
    }

    /// Has the homes told of all changes from `step` on, before the job may end.
    pub fn tell_again(&mut self, step: u32) -> Order {
        (self.phase, self.since, self.first_cut) = (Phase::Telling, step, step);
        Order::None
    }

    pub fn enter(&mut self, phase: Phase, step: u32, order: Order) -> Order {
        if phase != self.phase {
            (self.phase, self.since) = (phase, step);
            self.is_filled &= phase == Phase::Telling;
        }
        order
    }

    fn is_solved(&self, totals: &Totals, carried: &Carried) -> bool {
        self.has_gathered || (carried.unsolved + totals.counts.updates == 0 && !carried.is_rough)
    }

    fn trade<W: Weight>(&mut self, step: u32, measure: &Matching, totals: &Totals, carried: &Carried) -> Option<Order> {
        let (cut, counts) = (step - 2, totals.counts);
        // A new scale leads to other pairs, and those to another scale. So a job has one at most, and a long rest none.
        let may_rescale = W::IS_STORED
            && self.phase == Phase::Trading
            && self.mode == Mode::Open
            && carried.quiet_jobs < HOT_JOBS_MAX;
        if may_rescale
            && !self.has_rescaled
            && !self.has_gathered
            && let Some(scale) = totals
                .scale
                .successor(totals, measure.unmatched_cost.is_some())
                .or((cut == 0 && (carried.heat.has_cooled() || carried.heat.has_glut())).then_some(totals.scale))
        {
            (self.has_rescaled, self.first_cut) = (true, step);
            return Some(Order::Rescale(scale));
        }
        if !is_settled(measure, totals) || cut < self.first_cut {
            self.nearest.1 = step;
            return Some(Order::None);
        }
        if (self.phase == Phase::Trading || is_small(totals)) && self.should_gather::<W>(measure, totals, carried) {
            let is_resting = self.is_resting(totals, carried);
            self.selection = selection::<W>(measure, totals, carried, is_resting);
            let may_wait = self.selection.is_some() || (measure.batching == Batching::Stream && !is_small(totals));
            if is_resting && self.selection.is_some() {
                (self.purpose, self.mode) = (Purpose::Pass, Mode::Closing);
            } else if !is_resting && may_wait && totals.scale.is_shrunk() {
                self.purpose = Purpose::Trading(totals.scale);
            }
            return Some(self.enter(Phase::Gathering, step, Order::Gather));
        }
        let weight = self.shown.map_or(0, |shown| shown.weight).max(totals.sums.pairs.weight);
        let is_proved = self.proves(measure, totals, weight);
        self.lacks_proof = !is_proved;
        let is_told = self.shown.is_some_and(|shown| shown.weight == weight);
        if self.phase == Phase::Telling && cut < self.since && !(is_proved && is_told) {
            return Some(Order::None);
        }
        if !is_proved {
            let order = if self.phase == Phase::Swapping { Order::None } else { self.hurry(step, weight) };
            return Some(self.enter(if self.has_swapped { Phase::Swapping } else { Phase::Trading }, step, order));
        }
        let count = totals.sums.pairs.count;
        self.fullest = Some(self.fullest.filter(|&(most, _)| most >= count).unwrap_or((count, step)));
        let is_filling = self.fullest.is_some_and(|(_, since)| step <= since + CHANCE_EXCHANGES);
        // After a great batch, the auction goes on stirring up vertices that were left free long ago.
        let stragglers = if cut > 2 * CHANCE_EXCHANGES { counts.work / 256 } else { 0 };
        let has_chances = counts.first_chances > stragglers && counts.imported == 0 && is_filling;
        let has_time = cut < BULK_CUT_MAX || totals.items() > 2 * carried.items;
        if self.needs_fill(measure, totals) {
            // The auction chooses better, and its quotas are larger.
            let few = 64 + if is_bulk_load(totals, carried) { 0 } else { count / BULK_SHARE };
            let has_many = has_chances && counts.first_chances > few;
            let is_early = step < FILL_FROM_STEP[usize::from(counts.updates == 0)];
            return Some(match (is_early || has_many) && !self.has_swapped {
                true => self.enter(Phase::Trading, step, Order::None),
                false => self.enter(Phase::Filling, step, Order::StopBidding),
            });
        }
        if (measure.batching == Batching::Manual || (is_bulk_load(totals, carried) && has_time))
            && !(self.has_solution || self.has_swapped || self.is_filled)
            && (has_chances || (counts.work > 0 && cut < 3 && !self.has_gathered))
        {
            return Some(self.enter(Phase::Trading, step, Order::None));
        }
        if !is_told {
            return Some(self.enter(Phase::Telling, step, Order::None));
        }
        let is_astray = self.shown.is_some_and(|shown| shown.digest != totals.sums.pairs.digest);
        // A fill that has not beaten an earlier cut is made again from that one.
        let is_over = (counts.work == 0 && self.mode == Mode::Closing) || (self.is_filled && self.has_taken);
        if is_astray && is_over && !self.has_retreated {
            self.has_retreated = true;
            return Some(self.enter(Phase::Retreating, step, Order::DropUnpublished));
        }
        self.waits_for_room(measure, totals).then_some(Order::None)
    }

    pub fn is_resting(&self, totals: &Totals, carried: &Carried) -> bool {
        totals.counts.updates == 0 && (self.mode == Mode::Closing || carried.quiet_jobs >= REST_JOBS)
    }

    /// How often the solver may look at each edge of a graph with these `totals`.
    ///
    /// In a stream, updates wait for it, and the auction can finish a graph without costs by itself. So unless such a graph is
    /// small or being loaded, it gets little, and least between other updates.
    pub fn looks_per_edge(&self, measure: &Matching, totals: &Totals, carried: &Carried) -> usize {
        let has_costs = measure.unmatched_cost.is_some() || totals.scale != Scale::default();
        let is_loading = totals.items() >= carried.items * 7 / 4;
        if has_costs || is_loading || measure.batching == Batching::Manual || is_small(totals) {
            usize::MAX
        } else if self.is_resting(totals, carried) {
            // Looks along a long list of edges are far cheaper than those that each go to another load.
            (12 * totals.items() / (totals.duals[Side::Left].room as u64).max(1)).max(24) as usize
        } else {
            24
        }
    }

    /// Whether the graph fits one cell, and enough of it has changed to pay for solving it.
    fn should_gather<W: Weight>(&self, measure: &Matching, totals: &Totals, carried: &Carried) -> bool {
        let (items, updates) = (totals.items(), totals.counts.updates);
        let is_resting = self.is_resting(totals, carried);
        let is_worth_it = match updates {
            0 => {
                carried.unsolved * 16 >= items
                    || (is_resting
                        && (self.mode == Mode::Closing || carried.is_rough)
                        && carried.is_solve_due::<W>(measure))
            }
            // Hot prices of a fine scale have far to go, and a solution takes them there at once.
            _ => {
                updates * 4 >= items
                    || is_small(totals)
                    || (totals.scale != Scale::default()
                        && carried.heat.doublings() > 0
                        && carried.unsolved * 4 >= items)
            }
        };
        let may_select = selection::<W>(measure, totals, carried, is_resting).is_some();
        let working_bytes = measure.budget.working_bytes(carried.items, self.inserted);
        // A grid rests only once it has tried. The totals of a graph that has just become small still count its deleted vertices.
        let is_solvable = fits::<W>(measure, totals.gathered_items(), is_small(totals), working_bytes)
            && (is_resting
                || is_small(totals)
                || !whole::has_too_many_vertices::<W>(totals, &measure.layout, working_bytes));
        is_worth_it
            && (may_select || is_solvable)
            && totals.counts.imported == 0
            && !self.has_swapped
            && !self.is_solved(totals, carried)
    }

    /// What to do about a job that is not proved yet.
    fn hurry(&mut self, step: u32, weight: u64) -> Order {
        let share = u128::from(weight) * 256 / u128::from(self.bound);
        self.nearest = if share > self.nearest.0 { (share, step) } else { self.nearest };
        self.haste = self.haste.max((step - 1).saturating_sub(HASTE_FROM_CUT).min(HASTE_MAX));
        match if self.fills > 1 { STALL_MAX } else { step - self.nearest.1 } {
            STALL_MAX.. => {
                (self.has_swapped, self.first_cut) = (true, step);
                Order::Swap
            }
            stall => {
                self.mode = Mode::Open;
                if stall == STALL_TO_CALL_ALL { Order::CallAll } else { Order::None }
            }
        }
    }

    /// Ends the job at the cut that has these `totals`, at which no cell had more than `stored_bytes`.
    pub fn finish<W: Weight>(
        &self,
        measure: &Matching,
        totals: &Totals,
        stored_bytes: u64,
        carried: &mut Carried,
    ) -> Outcome {
        let (budget, counts, pairs) = (measure.budget, totals.counts, self.shown.expect("the homes have been told"));
        assert!(pairs.weight <= self.bound, "the matching would be invalid: it outweighs its bound");
        let peak_bytes =
            totals.peak_stored_bytes.max(stored_bytes) + budget.working_bytes(carried.items, self.inserted);
        let gap = self.bound - pairs.weight;
        let has_progress = counts.updates > 0 || gap < carried.gap - carried.gap / 32;
        let is_busy = counts.work + counts.idle > 0 || pairs.digest != totals.sums.pairs.digest;
        let quiet_jobs = if counts.updates > 0 { 0 } else { carried.quiet_jobs.saturating_add(1) };
        // Where a pair outweighs all costs, readers see none of the auction's savings until its last loads have found their carriers.
        let is_behind = totals.scale.is_shrunk() && totals.sums.pairs.count < pairs.count && counts.work > 0;
        let is_wide = |gap| gap > pairs.weight / WIDE_GAP_SHARE;
        // Nor do they see anything of a long chain of evictions before its end.
        let is_searching = counts.work > 0 && is_wide(gap);
        let cells = measure.setup.grid.cell_count();
        let [cell_items, cell_updates] = [totals.items(), counts.updates].map(|count| count / cells as u64);
        let idle_jobs = match has_progress {
            _ if (gap == 0 && counts.updates == 0) || self.purpose == Purpose::Pass => IDLE_JOBS_MAX,
            _ if self.has_solution => IDLE_JOBS_MAX,
            true if self.mode != Mode::Closing => 0,
            _ if (is_behind || is_searching || !carried.heat.is_over()) && quiet_jobs < HOT_JOBS_MAX => {
                carried.idle_jobs
            }
            // A wide gap may hide work that the review of raises has not come to yet.
            _ if counts.work == 0 && (gap <= pairs.weight / 32 || quiet_jobs > 8) => IDLE_JOBS_MAX,
            _ => carried.idle_jobs + u32::from(quiet_jobs.is_multiple_of(jobs_per_try(cell_items, quiet_jobs))),
        };
        // Lists of work outlive the job, so the memory that they were sized for is kept until they are done.
        let items_max = carried.items + self.inserted * measure.setup.grid.cell_count() as u64;
        let items = totals.items().max(items_max.min(counts.work + counts.idle));
        let has_costs = measure.unmatched_cost.is_some() || totals.scale != Scale::default();
        let passes_left = match self.purpose {
            _ if counts.updates > 0 => PASSES_MAX * u32::from(has_costs),
            _ if self.is_resting(totals, carried) && selection::<W>(measure, totals, carried, true).is_none() => 0,
            // The first pass may only show the true prices.
            Purpose::Pass if pairs.weight > carried.pairs.weight || carried.passes_left == PASSES_MAX => {
                carried.passes_left - 1
            }
            Purpose::Pass => 0,
            _ => carried.passes_left,
        };
        // Passes stall where many loads select the same few carriers. They have cut the auction's search short, so that begins again.
        let unexplained = gap.saturating_sub(pairs.count.saturating_mul(measure.switch_cost.into()));
        let has_stalled =
            self.purpose == Purpose::Pass && passes_left == 0 && quiet_jobs < HOT_JOBS_MAX && is_wide(unexplained);
        let (idle_jobs, quiet_jobs) = if has_stalled { (0, SECOND_LOOK_JOB) } else { (idle_jobs, quiet_jobs) };
        let is_rough = (self.selection.is_some() && passes_left > 0) || matches!(self.purpose, Purpose::Trading(_));
        let is_thrifty =
            !W::IS_STORED && (quiet_jobs < RATIONED_JOBS || Ration::holds_at_rest(pairs.count, gap, cells));
        let has_prices = match self.basis {
            // Readers keep the result that the old cells gave for this batch.
            _ if counts.imported > 0 => false,
            Basis::Earlier => carried.has_prices,
            Basis::Loads | Basis::Solution(_) => true,
            Basis::Duals(..) | Basis::Places(_) => self.keeps_prices,
        };
        let is_busy = is_busy || !has_prices || totals.has_shrunk_from(carried.items);
        let may_refine = W::IS_STORED && measure.batching == Batching::Stream && totals.scale == Scale::default();
        let changes = [counts.updates, totals.items().saturating_sub(carried.items)];
        let refinement =
            if may_refine { carried.refinement.after(pairs, gap, changes, cells as u64) } else { Default::default() };
        let usual = effort(cell_items, cell_updates, quiet_jobs);
        let effort = if counts.updates > 0 { refinement.of_effort(usual, pairs.weight, gap) } else { usual };
        let effort = effort.min(effort_max(cell_items, cell_updates, quiet_jobs));
        let is_import_rough = counts.imported > 0 && (has_costs || whole::states_switch_cost(measure, totals));
        let is_same = counts.updates == 0 && pairs.digest == carried.pairs.digest;
        *carried = Carried {
            is_steady: if self.has_solution { self.is_steady } else { carried.is_steady && is_same },
            has_prices,
            refinement,
            ration: Ration::after(totals, is_thrifty.then_some(self.bound), cells, effort)
                .filter(|_| measure.batching == Batching::Stream),
            is_rough: if self.has_gathered { is_rough } else { carried.is_rough || is_import_rough },
            passes_left,
            items,
            capacities: totals.sums.capacities.count,
            pairs,
            graph_digest: totals.graph_digest(),
            bound: self.bound,
            unsolved: if self.has_gathered || counts.imported > 0 { 0 } else { carried.unsolved + counts.updates },
            idle_jobs,
            quiet_jobs,
            heat: carried.heat.after::<W>(totals, carried.pairs.weight),
            gap: if has_progress { gap } else { carried.gap },
        };
        let summary = Summary {
            size: pairs.count,
            weight: pairs.weight,
            claimed: totals.sums.claims.count,
            upper_bound: self.bound,
            edges: totals.sums.edges.count,
            graph_digest: totals.graph_digest(),
            matching_digest: pairs.digest,
        };
        Outcome {
            summary: whole::describe(summary, carried.is_steady, measure),
            cell_bytes: stored_bytes + budget.working_bytes(items, 0),
            peak_bytes,
            ramp: budget.ramp(items),
            deadline_ms: crate::store::deadline_ms(totals.urgency),
            edges_left: measure.edges_left(totals.loads_max()),
            pause_ms: super::polish::pause_ms(items, pairs.weight, gap, quiet_jobs, idle_jobs >= IDLE_JOBS_MAX),
            refused_groups: Vec::new(),
            unfinished: is_busy || (gap > 0 && idle_jobs < IDLE_JOBS_MAX) || carried.is_solve_due::<W>(measure),
        }
    }
}

/// Whoever loads a graph reads the result of the last batch, and would find much of it unmatched if its job ended with the proof.
pub fn is_bulk_load(totals: &Totals, carried: &Carried) -> bool {
    totals.items() > carried.items + carried.items / BULK_SHARE && totals.counts.imported == 0
}

/// Whether the cut that has these `totals` is a matching that has taken in all of the batch, with a bound that is worth publishing.
///
/// Claims that have just ended loosen the bound. In a stream the next result mends that. A job that waited for it would take twice
/// as long, so the next would have twice as many of them.
fn is_settled(measure: &Matching, totals: &Totals) -> bool {
    let (counts, share) = (totals.counts, if measure.batching == Batching::Manual { 32 } else { 3 });
    counts.backlog + counts.unheard + counts.excess == 0
        && totals.uncovered_weight() <= totals.sums.pairs.weight / share
}

/// The most edges of a graph that is gathered as its job begins. Joins travel beside them, so they are copied for every peer.
pub fn small_edges_max<W: Weight>(measure: &Matching) -> u64 {
    let (grid, working_bytes) = (measure.setup.grid, measure.budget.working_bytes(SMALL_EDGES_MAX, 0));
    whole::edges_max::<W>(working_bytes / 2, grid.rows.max(grid.columns).into()).min(SMALL_EDGES_MAX)
}

#[cfg(test)]
mod tests {
    use roundhouse_model::Grid;
    use roundhouse_rounds::Setup;

    use super::*;
    use crate::money::UNIT;
    use crate::store::Duals;

    /// The bound of a cut that has these `edges`, and whose dual values add up to `value`.
    fn bound(edges: Sum, value: i128) -> u64 {
        let setup = Setup { seed: 1, grid: Grid::new(1, 1), cell_bytes_max: 44 << 20, epsilon_thousandths: 100 };
        let (mut totals, carried) = (Totals { heaviest: u32::MAX.into(), ..Totals::default() }, Carried::default());
        (totals.counts.updates, totals.sums.edges) = (1, edges);
        totals.duals = [Duals { sum: value * i128::from(UNIT) / 2, room: 1 << 40, ..Duals::default() }; 2];
        let mut job = Job::new::<u32>(&Matching::new(setup).weighted(true), &carried, 0);
        job.takes::<u32>(2, &totals, &carried);
        job.bound
    }

    #[test]
    fn a_sum_of_edges_or_of_prices_that_passes_64_bits_is_no_bound() {
        let count: u64 = (1 << 32) + 2;
        let wrapped = Sum { count, weight: count.wrapping_mul(u32::MAX.into()), digest: 0 };
        assert_eq!(bound(wrapped, 1 << 51), 1 << 51);
        assert_eq!(bound(wrapped, (1 << 63) + 50), (1 << 63) + 50);
        assert_eq!(bound(wrapped, (1 << 64) + 150), u64::MAX);
    }

    #[test]
    fn a_storm_in_a_stream_gets_a_short_solve_and_a_load_a_whole_one() {
        let setup = Setup { seed: 1, grid: Grid::new(1, 1), cell_bytes_max: 44 << 20, epsilon_thousandths: 100 };
        let (measure, mut totals) = (Matching::new(setup), Totals::default());
        (totals.counts.updates, totals.sums.edges.count) = (30_000, 100_000);
        let looks = [90_000, 0].map(|items| {
            let carried = Carried { items, ..Carried::default() };
            Job::new::<()>(&measure, &carried, 0).looks_per_edge(&measure, &totals, &carried)
        });
        assert_eq!(looks, [24, usize::MAX]);
    }
}
