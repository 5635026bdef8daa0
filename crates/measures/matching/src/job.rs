//! The course of one job. All cells take the same step at the same time, as they decide by the same totals.

use roundhouse_model::Round;
use roundhouse_rounds::Outcome;

use crate::audit::{Audits, Standing};
use crate::budget::Quotas;
use crate::cell::State;
use crate::money::PARTS;
use crate::solver::{EDGE_BYTES, LOAD_BYTES};
use crate::store::Sum;
use crate::tally::{Heard, Tally};
use crate::weight::Weight;
use crate::{Side, Summary};

/// A graph that fits one solver is sampled whole if it has up to so many edges, which takes about a millisecond, or if a
/// quarter of it is new.
const WHOLE_EDGES_MAX: u64 = 8192;
/// A first pass that gains one part in this many of the weight has met a storm, and has probably left much.
const STORM_SHARE: u64 = 16;

/// What a step sends. A *pass* is the last four, and an audit may come before it.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Stage {
    #[default]
    Announce,
    Audit,
    Sample,
    Collector,
    Solve,
    Spread,
}

/// Where a job stands.
#[derive(Default)]
pub struct Job {
    pub stage: Stage,
    /// How many passes have ended.
    pub passes: u64,
    /// Whether the last pass has filled its solvers, and left enough to fill two columns of them.
    is_flooded: bool,
    pub is_audit: bool,
    pub audits: Audits,
    /// Whether the audit under way is for a better matching, and not for the bound.
    is_audit_scheduled: bool,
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

    /// Whether the whole graph is sampled. The totals must have come.
    ///
    /// If a further pass is needed it did not fit, and its pairs would only crowd out the loads that are left.
    pub fn is_whole<W: Weight>(&self, state: &State<W>) -> bool {
        self.passes == 0 && fits_one_solver(state, self.inserted)
    }

    /// Whether this pass may use a second column of solvers.
    pub fn may_split(&self) -> bool {
        if self.is_audit { self.audits.may_split() } else { self.passes == 0 || self.is_flooded }
    }

    /// Moves on to the stage of the step `round`, by the `totals` of two steps before. False if the job is over.
    pub fn advance<W: Weight>(&mut self, state: &State<W>, round: Round, totals: &Tally, quotas: Quotas) -> bool {
        let invitations = (quotas.invitations * state.store.layout.grid.cell_count()) as u64;
        self.stage = match self.stage {
            // The first sample is sent in the hope that all was announced. The totals say so one step later.
            Stage::Announce if round == Round(1) => Stage::Sample,
            Stage::Announce | Stage::Sample if totals.backlog > 0 => Stage::Announce,
            Stage::Announce => Stage::Sample,
            Stage::Sample if totals.unready > 0 => Stage::Sample,
            Stage::Audit => Stage::Sample,
            Stage::Sample if self.is_audit => {
                (self.bound, self.audits.gainer) = (self.bound.min(totals.audited_bound), totals.gainer);
                self.audits.bound = Some(totals.audited_bound);
                self.audits.is_flooded = totals.active >= invitations * 3 / 4;
                if self.is_proved(state, totals) && !(self.is_audit_scheduled && totals.gainer > 0) {
                    return false;
                }
                Stage::Collector
            }
            Stage::Sample => Stage::Collector,
            Stage::Collector => {
                // Nothing can be taken off a sum that was cut short.
                if let Some(audited_bound) = self.audits.bound.filter(|&bound| self.is_audit && bound < u64::MAX) {
                    self.bound = self.bound.min(audited_bound - totals.audited_bound);
                }
                self.before = totals.sums.pairs;
                Stage::Solve
            }
            Stage::Solve => Stage::Spread,
            Stage::Spread => {
                let needs_plain_pass = self.end_pass(state, totals, quotas) || totals.excess > 0;
                let is_proved = self.is_proved(state, totals);
                self.is_audit_scheduled = is_proved && self.is_audit_due(state, totals);
                self.is_audit = !needs_plain_pass && (!is_proved || self.is_audit_scheduled);
                // Until an audit has counted the gains, any update may be one.
                if self.audits.bound.is_none() {
                    self.audits.is_flooded = !is_proved && totals.updates > 2 * invitations;
                }
                match (needs_plain_pass, self.is_audit) {
                    // Pairs from another grid stay as they are. Nobody is shown this job's bound, and the next proves its own.
                    _ if totals.imported > 0 => return false,
                    (true, _) => Stage::Sample,
                    (_, true) => Stage::Audit,
                    _ => return false,
                }
            }
        };
        true
    }

    /// Notes what a pass has come to, and says whether another would probably gain much.
    fn end_pass<W: Weight>(&mut self, state: &State<W>, totals: &Tally, quotas: Quotas) -> bool {
        let (pairs, priced_bound) = (totals.sums.pairs, totals.bound_parts / u128::from(PARTS));
        #[cfg(feature = "planted-bugs")]
        let priced_bound = priced_bound >> u8::from(crate::planted::is_planted(crate::planted::Bug::BoundHalved));
        let last_bound = if totals.updates == 0 { state.carried.pace.last_bound() } else { u64::MAX };
        let may_have_wrapped = W::IS_STORED && totals.sums.edges.count > u32::MAX.into();
        let edges_bound = if may_have_wrapped { u64::MAX } else { totals.sums.edges.weight };
        let bounds = [priced_bound.try_into().unwrap_or(u64::MAX), edges_bound, last_bound];
        self.bound = bounds.into_iter().fold(self.bound, u64::min);
        let (gain, was_whole) = (pairs.weight.saturating_sub(self.before.weight), self.is_whole(state));
        (self.passes, self.gained) = (self.passes + 1, self.gained + gain);
        self.audits.is_narrow = self.is_audit && gain == 0;

        if was_whole {
            return totals.partial > 0;
        }
        let loads_max = usize::from(state.store.layout.grid.rows) * quotas.solver_bytes / (LOAD_BYTES + EDGE_BYTES);
        let were_solvers_full = pairs.count > self.before.count + loads_max as u64 * 2 / 3;
        let left_count = totals.dirty.saturating_sub(pairs.count.saturating_sub(self.before.count));
        // Two columns cannot use the edges between them, so a pass of one column follows even if they were not full.
        let was_flooded =
            std::mem::replace(&mut self.is_flooded, were_solvers_full && left_count > 2 * loads_max as u64);
        were_solvers_full || was_flooded || (self.passes == 1 && gain > pairs.weight / STORM_SHARE)
    }

    /// With equal weights an audit finds only edges with room at both ends, as any pass does.
    fn is_audit_due<W: Weight>(&self, state: &State<W>, totals: &Tally) -> bool {
        W::IS_STORED && self.audits.bound.is_none() && state.carried.schedule.is_due(self.standing(totals))
    }

    fn standing(&self, totals: &Tally) -> Standing {
        Standing {
            weight: totals.sums.pairs.weight,
            bound: self.bound,
            gained: self.gained,
            is_idle: totals.updates == 0,
        }
    }

    /// Whether the matching is valid and within 2 + ε.
    fn is_proved<W: Weight>(&self, state: &State<W>, totals: &Tally) -> bool {
        let thousandths = 2000 + u128::from(state.measure.setup.epsilon_thousandths);
        totals.excess == 0 && u128::from(self.bound) * 1000 <= u128::from(totals.sums.pairs.weight) * thousandths
    }

    /// Ends the job, and sets the next one's pace.
    pub fn finish<W: Weight>(&self, state: &mut State<W>, totals: &Tally, quotas: Quotas) -> Outcome {
        let (sums, budget) = (totals.sums, state.measure.budget);
        // The totals have these from the solvers' own accounts. Here they are held against what the vertices have heard.
        assert_eq!(
            state.store.sides[Side::Right].excess(),
            0,
            "the matching would be invalid: a fleet has too many pairs"
        );
        assert!(sums.pairs.weight <= self.bound, "the matching would be invalid: it outweighs its bound");
        let peak_bytes = totals.peak_stored_bytes + self.working_bytes(state);
        let items = sums.edges.count + sums.capacities.count;
        let is_searching = state.carried.pace.advance(totals, self.gained, self.bound, state.store.layout.grid, quotas);
        let is_audit_owed =
            W::IS_STORED && state.carried.schedule.advance(self.standing(totals), self.audits.bound.is_some());
        state.carried.items = items;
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
            unfinished: self.bound > sums.pairs.weight && (is_searching || is_audit_owed || totals.dirty > 0),
            deadline_ms: crate::store::deadline_ms(totals.urgency),
            edges_left: None,
        }
    }
}

/// Whether the whole graph goes to one solver, if no cell has `inserted` more than this.
pub fn fits_one_solver<W: Weight>(state: &State<W>, inserted: u64) -> bool {
    let (budget, cells) = (state.measure.budget, state.store.layout.grid.cell_count() as u64);
    let edges_max = state.carried.items + inserted * cells;
    let solver_bytes = budget.quotas(budget.working_bytes(edges_max, 0), 0).solver_bytes;
    // That is with three edges to a load. If there are fewer, the collectors leave loads out, and another pass follows.
    let fitting_edges = (solver_bytes / (EDGE_BYTES + LOAD_BYTES / 3)) as u64;
    edges_max <= fitting_edges.min(WHOLE_EDGES_MAX.max(4 * inserted * cells))
}

#[cfg(test)]
mod tests {
    use roundhouse_model::{CellId, Grid};
    use roundhouse_rounds::Setup;

    use super::*;
    use crate::Matching;
    use crate::store::Store;

    /// The bound of a job that goes on from `stage` with each of these `totals` in turn.
    fn bound_after(stage: Stage, totals: &[Tally]) -> u64 {
        let setup = Setup { seed: 1, grid: Grid::new(1, 1), cell_bytes_max: 44 << 20, epsilon_thousandths: 100 };
        let (measure, (claims, carried, applied)) = (Matching::new(setup).weighted(true), Default::default());
        let (store, quotas) = (Store::<u32>::new(measure.layout, CellId(0)), measure.budget.quotas(0, 0));
        let state = State { measure, store, claims, carried, applied };
        let mut job = Job { stage, is_audit: stage == Stage::Sample, ..Job::new(&state) };
        totals.iter().for_each(|totals| _ = job.advance(&state, Round(9), totals, quotas));
        job.bound
    }

    #[test]
    fn a_sum_of_edges_that_has_wrapped_is_no_bound() {
        let mut half = Tally { updates: 1, bound_parts: u128::from(PARTS) << 50, ..Tally::default() };
        let count = (1 << 31) + 1;
        half.sums.edges = Sum { count, weight: count * u64::from(u32::MAX), digest: 0 };
        assert_eq!(bound_after(Stage::Spread, &[half.plus(half)]), 1 << 51);
    }

    #[test]
    fn an_audit_that_passes_64_bits_is_no_bound() {
        let [half, overcounted] = [(1 << 63) + 100, 50].map(|it| Tally { audited_bound: it, ..Tally::default() });
        assert_eq!(bound_after(Stage::Sample, &[half, overcounted]), (1 << 63) + 50);
        assert_eq!(bound_after(Stage::Sample, &[half.plus(half), overcounted]), u64::MAX);
    }
}
