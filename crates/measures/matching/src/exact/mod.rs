//! A whole graph in one cell: its [`Facts`], and the exact [`Solver`] as their method.
//!
//! A job judges the batch's claims, solves, and writes the changed pairs into the view. A checkpoint has two sections, each with
//! its own format and checksum: the solver's, and then the facts'.

use std::io::{self, Read, Write};

use bytes::Bytes;
use roundhouse_model::{FormatVersion, Round, Update};
use roundhouse_rounds::{
    Bookmark, Cell, Change, EdgeChange, Format, Incremental, Keep, Key, Loader, Loss, Measure, Moment, Neighbour,
    Outcome, Saver, Step, Stripes, Tally, Tariff, Unsaved, View, Witness,
};

use crate::applied::Applied;
use crate::facts::Facts;
use crate::forecast::Census;
use crate::money;
use crate::probe::Probe;
use crate::solver::{Graph, Pair, Proof, Solver, Terms, UNIT};
use crate::store::{Slot, Stored, Sum};
use crate::switch_cost::{ChosenSwitchCost, QUIET_PAUSE_MS};
use crate::weight::Weight;
use crate::{Batching, Exactness, Matching, Side, Summary, Table, digest_term};

/// The method's version. It changes whenever the solver would give another result.
const FORMAT: Format = *b"exact/01";
/// From this format on, scaling takes over from searches that are slow at fleets.
const FLEETS_ARE_SCALED: FormatVersion = FormatVersion(18);
/// From this one on, a bound that has the switch cost in it is no reason to lower that.
const SWITCH_COST_YIELDS_ONLY_TO_THE_BEST: FormatVersion = FormatVersion(18);
/// From this one on, pairs take their prices along to another grid.
const PRICES_ARE_EXPORTED: FormatVersion = FormatVersion(18);
/// The searches have had their chance after so many inexact results.
const SEARCHING_JOBS: u32 = 2;
/// With more edges, scaling would hold a stream's results up for over two seconds.
const STREAM_SCALING_EDGES_MAX: u64 = 1_250_000;
/// Scaling that has failed waits at least so many jobs.
const SCALING_PAUSE_MIN: u32 = 32;
/// See journal/exact-solver.md for these.
const DOUBLINGS_MAX: u32 = 2;
const QUIET_DOUBLINGS_MAX: u32 = 3;
/// After a batch that changes one edge in so many, the next will probably undo what a long search has done.
const BULK_SHARE: u64 = 32;

pub struct ExactCell<W> {
    measure: Matching,
    facts: Facts<W>,
    solver: Solver,
    pairs: Sum,
    /// The switch cost that was last chosen, for a graph that has none of its own.
    chosen_switch_cost: ChosenSwitchCost,
    /// How many results in a row have not been exact.
    inexact_count: u32,
    /// How many more jobs go without scaling, if they can.
    scaling_pause: u32,
    applied: Applied,
    /// The edges and capacities after the last job.
    items: u64,
}

impl<W: Weight> Graph for Facts<W> {
    #[inline(always)]
    fn edges(&self, side: Side, vertex: Slot) -> impl Iterator<Item = (Slot, u32)> {
        self.links(side, vertex).map(|link| (link.neighbour(), link.weight()))
    }

    fn degree(&self, side: Side, vertex: Slot) -> usize {
        self.degree_of(side, vertex)
    }

    fn weight(&self, edge: [Slot; 2]) -> Option<u32> {
        self.weight_of(edge)
    }

    fn claim(&self, load: Slot) -> Option<Slot> {
        self.booking(load).carrier()
    }

    fn places(&self, carrier: Slot) -> u32 {
        self.room(carrier).capacity.saturating_sub(self.room(carrier).claims)
    }

    #[inline]
    fn prefetch(&self, side: Side, vertex: Slot) {
        self.prefetch_links(side, vertex);
    }
}

impl<W: Weight> ExactCell<W> {
    pub fn new(measure: Matching) -> Self {
        let (facts, (solver, pairs, chosen_switch_cost, applied)) =
            (Facts::new(measure.layout, [0; 2], measure.unmatched_cost), Default::default());
        Self {
            measure,
            facts,
            solver,
            pairs,
            chosen_switch_cost,
            inexact_count: 0,
            scaling_pause: 0,
            applied,
            items: 0,
        }
    }

    pub fn load(measure: Matching, saved: &mut dyn Read) -> io::Result<Self> {
        let (mut cell, mut loader) = (Self::new(measure), Loader::new(saved, FORMAT)?);
        (cell.pairs, cell.chosen_switch_cost, cell.inexact_count) =
            (loader.record()?, loader.record()?, loader.record()?);
        if FormatVersion::in_use() >= FLEETS_ARE_SCALED {
            cell.scaling_pause = loader.record()?;
        }
        let solver = Solver::read(&mut loader)?;
        loader.finish()?;
        cell.facts.load(saved)?;
        cell.solver = solver.restore(&cell.facts, cell.facts.slot_counts())?;
        cell.await_updates();
        Ok(cell)
    }

    fn await_updates(&mut self) {
        self.applied = Applied::from(self.facts.contents());
        self.items = self.facts.sums().edges.count + self.facts.sums().capacities.count;
    }

    fn run_job(&mut self, view: &mut dyn View) -> Outcome {
        let budget = self.measure.budget;
        let peak_bytes = self.applied.peak_stored_bytes(&budget, self.facts.contents())
            + budget.working_bytes(self.items, self.applied.inserted);
        let refused_groups = self.facts.end_batch(&mut self.solver, view);
        let proof = self.solve(view);
        self.inexact_count = if proof.is_exact { 0 } else { self.inexact_count.saturating_add(1) };
        self.scaling_pause = match self.solver.take_scaling_failure() {
            true => self.inexact_count.max(SCALING_PAUSE_MIN),
            false => self.scaling_pause.saturating_sub(1),
        };
        if let Some(gaps) = self.facts.tidy(self.applied.inserted > 0) {
            self.solver.compact(&self.facts, &gaps);
        }
        self.await_updates();
        let sums = self.facts.sums();
        let summary = Summary {
            size: self.pairs.count,
            weight: self.pairs.weight,
            claimed: sums.claims.count,
            upper_bound: proof.upper_bound,
            edges: sums.edges.count,
            graph_digest: sums.edges.digest.wrapping_add(sums.capacities.digest),
            matching_digest: self.pairs.digest,
        };
        let exactness = Exactness { switch_cost_hundredths: proof.switch_cost as u64, is_exact: proof.is_exact };
        Outcome {
            summary: exactness.encode_after(&summary),
            cell_bytes: self.loaded_bytes() + budget.working_bytes(self.items, 0),
            peak_bytes,
            ramp: budget.ramp(self.items),
            unfinished: !proof.is_exact || (self.chosen_switch_cost.cost() > 0 && summary.upper_bound > summary.weight),
            deadline_ms: self.facts.deadline_ms(),
            edges_left: self.measure.edges_left(self.facts.contents().records[0]),
            pause_ms: if proof.is_exact { QUIET_PAUSE_MS } else { 0 },
            refused_groups,
        }
    }

    fn solve(&mut self, view: &mut dyn View) -> Proof {
        let (terms, Self { facts, solver, pairs, applied, .. }) = (self.terms(), self);
        let mut show = |load, [old, new]: [Option<Pair>; 2]| {
            for (pair, has_begun) in [(old, false), (new, true)] {
                let Some(Pair { carrier, weight }) = pair else { continue };
                let (left, right) = (facts.id(Side::Left, load), facts.id(Side::Right, carrier));
                pairs.note(weight, digest_term(left, right), has_begun);
                for (table, id, second, value) in
                    [(Table::PairsByLeft, left, right, weight.into()), (Table::PairsByRight, right, left, 0)]
                {
                    let [old, new] = [!has_begun, has_begun].map(|has_it| has_it.then_some(value));
                    view.record(Change { key: Key { table: table as u8, id, second }, old, new });
                }
            }
        };
        // A move changes no pair, and its own job is never published.
        if applied.imported > 0 { solver.keep(facts, &mut show) } else { solver.solve(facts, terms, &mut show) }
    }

    /// How often a job's work is doubled. A long search that is cut off must first grow its trees again, so short ones get nowhere.
    fn doublings(&self) -> u32 {
        self.inexact_count.min(match self.applied.updates {
            0 => QUIET_DOUBLINGS_MAX,
            updates if updates > self.items / BULK_SHARE => 0,
            _ => DOUBLINGS_MAX,
        })
    }

    fn terms(&mut self) -> Terms {
        let exact = self.measure.exact.expect("the measure has asked for this cell");
        if exact.switch_cost.is_none() {
            self.chosen_switch_cost.follow(&self.measure, &self.applied, self.pairs, self.facts.sums());
        }
        let edges = self.facts.sums().edges.count;
        let looks_max = match self.measure.batching {
            Batching::Stream if edges <= exact.small_edges_max => u64::MAX,
            Batching::Stream => {
                (exact.looks_per_job << self.doublings()) + exact.looks_per_update * self.applied.updates
            }
            Batching::Manual => u64::MAX,
        };
        let switch_cost = exact.switch_cost.map_or(self.chosen_switch_cost.cost(), |cost| i64::from(cost) * UNIT);
        let terms = Terms::new(switch_cost, looks_max, self.measure.setup.epsilon_thousandths);
        let terms = Terms { seeks_true_bound: FormatVersion::in_use() >= SWITCH_COST_YIELDS_ONLY_TO_THE_BEST, ..terms };
        if FormatVersion::in_use() < FLEETS_ARE_SCALED {
            terms
        } else {
            self.rationed(terms.with_scaling(edges), edges)
        }
    }

    /// Scaling holds results up for longer than a job of a stream should. So it comes sooner only where the searches have had
    /// their chance and the graph is at rest or its result is poor, and not at all for a while after it has failed.
    fn rationed(&self, terms: Terms, edges: u64) -> Terms {
        let is_worth_it = match self.applied.updates {
            0 => true,
            updates => updates <= self.items / BULK_SHARE && edges <= STREAM_SCALING_EDGES_MAX && self.solver.is_poor(),
        };
        let fleet_looks_max = match self.inexact_count {
            _ if self.scaling_pause > 0 => terms.fleet_looks_max.max(terms.looks_max.saturating_mul(2)),
            SEARCHING_JOBS.. if is_worth_it => terms.fleet_looks_max.min(terms.looks_max.div_ceil(8)),
            _ => terms.fleet_looks_max,
        };
        Terms { fleet_looks_max, ..terms }
    }
}

impl<W: Weight> Cell for ExactCell<W> {
    fn apply(&mut self, updates: &[Update]) {
        self.apply_and_report(updates, &mut |_| {});
    }

    fn apply_and_report(&mut self, updates: &[Update], report: &mut dyn FnMut(EdgeChange)) {
        self.facts.apply(updates, &mut self.solver, &mut self.applied.counting(report));
        self.applied.count(updates, self.facts.take_ran_out());
    }

    fn neighbours(&self, side: roundhouse_rounds::Side, vertex: u64, visit: &mut dyn FnMut(Neighbour)) {
        self.facts.neighbours(side.into(), vertex, visit);
    }

    fn has_vertex(&self, side: roundhouse_rounds::Side, vertex: u64) -> bool {
        self.facts.has_vertex(side.into(), vertex)
    }

    fn price(&self, side: roundhouse_rounds::Side, vertex: u64) -> Option<f64> {
        Some(self.solver.price_of(side.into(), self.facts.slot(side.into(), vertex)?)? as f64 / UNIT as f64)
    }

    fn loss(&self, side: roundhouse_rounds::Side, vertex: u64) -> Option<Loss> {
        self.measure.unmatched_cost?;
        self.solver.loss(&self.facts, side.into(), self.facts.slot(side.into(), vertex)?)
    }

    fn proof(&self) -> roundhouse_rounds::Proof {
        let witness = Witness::Standing(Tariff::of_parts(UNIT as u32, u32::MAX));
        roundhouse_rounds::Proof { witness, is_kept: self.measure.batching == Batching::Manual }
    }

    fn prices(&self, visit: &mut dyn FnMut(u64, u64)) {
        for slot in self.facts.occupied(Side::Right) {
            if let Some(price @ 1..) = self.solver.price_of(Side::Right, slot) {
                visit(self.facts.id(Side::Right, slot), price as u64);
            }
        }
    }

    fn mate(&self, left: u64) -> Option<u64> {
        let load = self.facts.slot(Side::Left, left)?;
        let carrier = self.facts.booking(load).carrier().or_else(|| Some(self.solver.pair_of(load)?.carrier))?;
        Some(self.facts.id(Side::Right, carrier))
    }

    fn capacity(&self, right: u64) -> Option<u32> {
        Some(self.facts.room(self.facts.slot(Side::Right, right)?).capacity)
    }

    fn tally(&self, tally: Tally, vertex: u64) -> i64 {
        self.facts.tally(tally, vertex)
    }

    fn latent_view_bytes(&self) -> u64 {
        self.facts.latent_view_bytes(|load| {
            self.solver.pair_of(load).is_none() && self.facts.booking(load).carrier().is_none()
        })
    }

    fn weigh(&self) -> Bytes {
        let stored_bytes = self.applied.peak_stored_bytes(&self.measure.budget, self.facts.contents());
        Probe::alone(self.items, self.applied.inserted, stored_bytes).encode()
    }

    fn step(&mut self, at: Moment, _: Vec<Bytes>, view: &mut dyn View) -> Step {
        // The layer for text ids needs one exchange, which here is with the cell itself.
        if at.round == Round(0) { Step::Send(vec![Bytes::new()]) } else { Step::Done(self.run_job(view)) }
    }

    fn save(&self, out: &mut dyn Write) -> io::Result<()> {
        self.save_head(out).and_then(|()| self.facts.save_increment(Stripes::ALL, out))
    }

    fn incremental(&mut self) -> Option<&mut dyn Incremental> {
        Some(self)
    }

    fn edges(&self) -> Box<dyn Iterator<Item = Update> + '_> {
        Box::new(self.facts.graph_updates())
    }

    fn results(&self) -> Box<dyn Iterator<Item = Update> + '_> {
        let (facts, has_prices) = (&self.facts, FormatVersion::in_use() >= PRICES_ARE_EXPORTED);
        let pair = move |load| {
            let Pair { carrier, weight } = self.solver.pair_of(load)?;
            let pair = Update::pair(facts.id(Side::Left, load), facts.id(Side::Right, carrier));
            // Without prices, the auction would give up as much as a quarter of the weight while it found them again.
            let parts = money::UNIT / money::exported_unit::<W>();
            let price = self.solver.price_of(Side::Right, carrier).unwrap_or(0).max(0) as u64 * parts / UNIT as u64;
            let (whole, right) = (u64::from(weight) * parts, price.min(u64::from(weight) * parts));
            Some(if has_prices { money::priced(pair, [whole - right, right]) } else { pair })
        };
        let unclaimed = facts.occupied(Side::Left).filter(|&load| facts.claim(load).is_none());
        Box::new(unclaimed.filter_map(pair).chain(facts.claim_updates()))
    }

    fn forecast(&self, successor: &dyn Measure) -> Vec<u64> {
        let (facts, mut census) = (&self.facts, Census::new(&self.measure.layout, successor.setup()));
        for side in Side::BOTH {
            for slot in facts.occupied(side) {
                facts.prefetch_ids_after(side, slot);
                let room = (side == Side::Right).then(|| facts.room(slot));
                let is_fleet = room.is_some_and(|room| room.capacity != 1 || room.claims > 1);
                let neighbours = facts.links(side, slot).map(|link| facts.id(side.other(), link.neighbour()));
                census.count(side, facts.id(side, slot), Some(1), is_fleet, neighbours);
            }
        }
        census.finish(facts.claim_updates().chain(facts.offers()))
    }
}

impl<W: Weight> Incremental for ExactCell<W> {
    fn unsaved(&self) -> Unsaved {
        self.facts.unsaved()
    }

    fn loaded_bytes(&self) -> u64 {
        self.measure.budget.stored_bytes(self.facts.contents())
    }

    fn save_head(&self, out: &mut dyn Write) -> io::Result<()> {
        let mut saver = Saver::new(out, FORMAT)?;
        saver.record(self.pairs)?;
        saver.record(self.chosen_switch_cost)?;
        saver.record(self.inexact_count)?;
        if FormatVersion::in_use() >= FLEETS_ARE_SCALED {
            saver.record(self.scaling_pause)?;
        }
        self.solver.save(&mut saver)?;
        saver.finish()?;
        self.facts.save_head(out)
    }

    fn save_increment(&self, stripes: Stripes, out: &mut dyn Write) -> io::Result<()> {
        self.facts.save_increment(stripes, out)
    }

    fn forget_changes(&mut self) {
        self.facts.forget_changes();
    }

    fn freeze(&mut self, stripes: Stripes, keep: &Keep) -> Option<Bookmark> {
        self.facts.freeze(stripes, keep)
    }

    fn save_slice(&mut self, bookmark: &mut Bookmark, work: usize, out: &mut dyn Write) -> io::Result<bool> {
        self.facts.save_slice(bookmark, work, out)
    }
}
