//! The course of one job. All cells take the same step at the same time, as they decide by the same totals.

use roundhouse_model::Round;
use roundhouse_rounds::Outcome;

use crate::Summary;
use crate::budget::Quotas;
use crate::cell::State;
use crate::solver::{EDGE_BYTES, LOAD_BYTES};
use crate::store::Sum;
use crate::tally::{Heard, Tally};
use crate::weight::Weight;

/// A graph that fits one solver is sampled whole if it has up to so many edges, which takes about a millisecond, or if a
/// quarter of it is new.
const WHOLE_EDGES_MAX: u64 = 8192;
/// A pass that gains one part in this many of the weight has met a storm. It is repeated if such a part of the bound is missing.
const STORM_SHARE: u64 = 20;
/// But only if the job then has no more exchanges than this. The next job can go on with it as well.
const EXCHANGES_MAX: u32 = 9;
const PASS_EXCHANGES: u32 = 4;

/// What a step sends. A *pass* is the four in the middle. A cell that has more to announce does that in place of a sample.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Stage {
    #[default]
    Announce,
    Sample,
    Relay,
    Solve,
    Spread,
    /// A flood's last pairs are announced, and the totals follow them.
    Finish,
}

/// Where a job stands.
#[derive(Default)]
pub struct Job {
    pub stage: Stage,
    /// How many passes have ended.
    pub passes: u64,
    pub is_audit: bool,
    /// Whether the totals have shown that this pass is flooded.
    pub is_flooded: bool,
    /// The bids that did not fit, and the free loads that its solvers had no room for.
    unsent: u64,
    left_out: u64,
    /// Whether the last pass has done all that the job must.
    may_end: bool,
    /// The most that any one cell is known to have inserted, and the claims that there are known to be.
    ///
    /// These differ from cell to cell until the first totals come, but are never more than room was reserved for.
    inserted: u64,
    claims: u64,
    /// The least bound that has been proved.
    bound: u64,
    /// The pairs before this pass.
    before: Sum,
    /// The weight that all passes have added.
    gained: u64,
}

impl Job {
    pub fn new<W: Weight>(state: &State<W>) -> Self {
        Self { inserted: state.applied.inserted, bound: u64::MAX, ..Self::default() }
    }

    /// The quotas of the step that has `heard` these tallies.
    pub fn quotas<W: Weight>(&mut self, state: &State<W>, heard: &Heard) -> Quotas {
        for tally in heard.lines.iter().chain([&heard.grid]) {
            (self.inserted, self.claims) = (self.inserted.max(tally.inserted), self.claims.max(tally.claims));
        }
        state.measure.budget.quotas(self.working_bytes(state), self.claims)
    }

    fn working_bytes<W: Weight>(&self, state: &State<W>) -> u64 {
        state.measure.budget.working_bytes(state.carried.items, self.inserted)
    }

    /// Whether the cells of a `row` send bids. All rows must, once one has.
    pub fn is_row_flooded<W: Weight>(&self, state: &State<W>, row: &Tally) -> bool {
        let budget = state.measure.budget;
        let solver_bytes = budget.quotas(budget.working_bytes(state.carried.items, row.inserted), 0).solver_bytes;
        let is_too_much = row.wanted_bytes > solver_bytes as u64 / 2;
        self.is_flooded || (self.passes == 0 && is_too_much && !fits_one_solver(state, row.inserted))
    }

    /// Whether the whole graph is sampled. The totals must have come.
    ///
    /// If a further pass is needed it did not fit, and its pairs would only crowd out the loads that are left.
    pub fn is_whole<W: Weight>(&self, state: &State<W>) -> bool {
        self.passes == 0 && !self.is_flooded && fits_one_solver(state, self.inserted)
    }

    /// Moves on to the stage of the step `round`, by the `totals` of two steps before. False if the job is over.
    pub fn advance<W: Weight>(&mut self, state: &State<W>, round: Round, totals: &Tally) -> bool {
        self.stage = match self.stage {
            // A sample is sent in the hope that all was announced. The totals say so one step later.
            Stage::Announce => Stage::Sample,
            // A flood's pairs did not fit one exchange, which leaves too few for a pass that the job can do without.
            Stage::Sample if self.may_end && totals.backlog > 0 => Stage::Finish,
            Stage::Sample => {
                self.is_flooded |= totals.flooded_rows > 0;
                let is_mixed = self.is_flooded && totals.flooded_rows < state.store.layout.grid.rows.into();
                if totals.is_behind(self.is_flooded) || is_mixed { Stage::Sample } else { Stage::Relay }
            }
            // All has been announced by now, and no solver has run.
            Stage::Relay if keeps_result(state, totals) => {
                self.bound = state.carried.pace.last_bound();
                return false;
            }
            Stage::Relay => {
                (self.before, self.unsent) = (totals.sums.pairs, totals.unmatched);
                if self.is_audit {
                    self.bound = self.bound.min(totals.audited_bound);
                    if self.is_proved(state, totals) {
                        return false;
                    }
                }
                Stage::Solve
            }
            Stage::Solve => {
                self.left_out = totals.unmatched;
                Stage::Spread
            }
            Stage::Spread => {
                let is_worth_another = self.end_pass(state, round, totals);
                let is_proved = self.is_proved(state, totals);
                let floods_again = self.is_flooded
                    && totals.sums.pairs.weight < self.bound
                    && self.has_omitted_much(totals.unmatched, is_proved);
                self.may_end = is_proved && !floods_again;
                if self.may_end && !is_worth_another {
                    self.stage = Stage::Finish;
                    return self.is_flooded;
                }
                self.is_flooded = floods_again;
                self.is_audit = !is_proved && totals.excess == 0 && !self.is_flooded;
                Stage::Sample
            }
            Stage::Finish if totals.backlog == 0 => return false,
            Stage::Finish => Stage::Finish,
        };
        true
    }

    /// Notes what a pass has come to, and says whether another would probably gain much.
    fn end_pass<W: Weight>(&mut self, state: &State<W>, round: Round, totals: &Tally) -> bool {
        let (pairs, priced_bound) =
            (totals.sums.pairs, totals.duals.proved::<W>().saturating_add(totals.sums.claims.weight));
        let last_bound = if totals.updates == 0 { state.carried.pace.last_bound() } else { u64::MAX };
        let bounds = [priced_bound, totals.sums.edges.weight, last_bound];
        self.bound = bounds.into_iter().fold(self.bound, u64::min);
        let (gain, was_whole) = (pairs.weight.saturating_sub(self.before.weight), self.is_whole(state));
        (self.passes, self.gained) = (self.passes + 1, self.gained + gain);

        if was_whole {
            return self.left_out > 0;
        }
        let is_storm = gain > pairs.weight / STORM_SHARE;
        let is_far = pairs.weight < self.bound - self.bound / STORM_SHARE;
        is_storm && is_far && round.0 + PASS_EXCHANGES <= EXCHANGES_MAX
    }

    /// Whether a flood in which so many loads `lost` is worth repeating for those that took no part.
    ///
    /// They would fare no better than the others, as when all want one hub. And a load whose bid did not fit usually had another.
    fn has_omitted_much(&self, lost: u64, is_proved: bool) -> bool {
        if is_proved && lost > 0 { self.left_out > 4 * lost } else { self.left_out + self.unsent > lost }
    }

    /// Whether the matching is valid and within 2 + ε.
    fn is_proved<W: Weight>(&self, state: &State<W>, totals: &Tally) -> bool {
        let thousandths = 2000 + u128::from(state.measure.setup.epsilon_thousandths);
        totals.excess == 0 && u128::from(self.bound) * 1000 <= u128::from(totals.sums.pairs.weight) * thousandths
    }

    /// Ends the job, and sets the next one's pace.
    pub fn finish<W: Weight>(&self, state: &mut State<W>, totals: &Tally, quotas: Quotas) -> Outcome {
        let (sums, budget) = (totals.sums, state.measure.budget);
        let peak_bytes = totals.peak_stored_bytes + self.working_bytes(state);
        let items = sums.edges.count + sums.capacities.count;
        state.carried.items = items;
        if state.applied.is_import {
            state.store.end_import();
        }
        if !keeps_result(state, totals) {
            let is_searching =
                state.carried.pace.advance::<W>(totals, self.gained, self.bound, state.store.layout.grid, quotas);
            state.carried.is_unfinished = self.bound > sums.pairs.weight && (is_searching || totals.dirty > 0);
        }
        let summary = Summary {
            size: sums.pairs.count,
            weight: sums.pairs.weight,
            claimed: sums.claims.count,
            upper_bound: self.bound,
            edges: sums.edges.count,
            graph_digest: sums.edges.digest.wrapping_add(sums.capacities.digest),
            matching_digest: sums.pairs.digest,
        };
        Outcome {
            summary: summary.encode(),
            cell_bytes: totals.stored_bytes + budget.working_bytes(items, 0),
            peak_bytes,
            ramp: budget.ramp(items),
            unfinished: state.carried.is_unfinished,
        }
    }
}

/// Whether the job must end with the pairs and the bound that it began with: it has taken them over from another grid, or it
/// has no updates and the search had ended. So moving a graph changes no pair, neither at once nor in the next empty batch.
fn keeps_result<W: Weight>(state: &State<W>, totals: &Tally) -> bool {
    state.applied.is_import || (!state.carried.is_unfinished && totals.updates == 0)
}

/// Whether the whole graph goes to one solver, if no cell has `inserted` more than this.
pub fn fits_one_solver<W: Weight>(state: &State<W>, inserted: u64) -> bool {
    let (budget, cells) = (state.measure.budget, state.store.layout.grid.cell_count() as u64);
    let edges_max = state.carried.items + inserted * cells;
    let solver_bytes = budget.quotas(budget.working_bytes(edges_max, 0), 0).solver_bytes;
    // That is with three edges to a load. If there are fewer, the solver is full, and another pass follows.
    let fitting_edges = (solver_bytes / (EDGE_BYTES + LOAD_BYTES / 3)) as u64;
    edges_max <= fitting_edges.min(WHOLE_EDGES_MAX.max(4 * inserted * cells))
}
