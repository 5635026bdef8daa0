//! A grid whose every result is compared with the plain sequential model.

mod exactness;
mod prices;
pub mod weighed;

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash};
use std::sync::Arc;

use roundhouse_matching::{Batching, Blocks, Exact, Exactness, Filter, Matching, Summary, Table};
use roundhouse_model::{Batch, Coin, Grid, Op, Update};
use roundhouse_rounds::{JobReport, Lockstep, Moment, Setup};
use roundhouse_workload::reference::{Graph, digest};
use roundhouse_workload::{Edge, Workload};

/// Room that makes every quota as small as it can be, so that a few thousand edges overflow them all.
pub const TINY: u64 = 1;
pub const ROOMY: u64 = 44 << 20;

pub fn setup(seed: u64, (rows, columns): (u16, u16), cell_bytes_max: u64) -> Setup {
    Setup { seed, grid: Grid::new(rows, columns), cell_bytes_max, epsilon_thousandths: 100 }
}

/// The measure, with the batching that this suite tests.
pub fn matching(setup: Setup) -> Matching {
    let matching = Matching::new(setup).with_batching(super::BATCHING);
    let matching = if super::HAS_FILTER { matching.filtered(Filter::default()) } else { matching };
    if super::HAS_BLOCKS { matching.solved_in_blocks(Blocks::default()) } else { matching }
}

pub fn inserts(edges: impl IntoIterator<Item = Edge>) -> Vec<Update> {
    edges.into_iter().map(|(left, right)| Update::insert(left, right)).collect()
}

/// So many lone pairs of weight 10 and as many of 20, and then bids of 1000 from the former's loads for the latter's carriers.
pub fn lighter_bidders(count: u64) -> [Vec<Update>; 2] {
    let pairs = (0..count).flat_map(|i| [Update::weighted(i, i, 10), Update::weighted(count + i, count + i, 20)]);
    [pairs.collect(), (0..count).map(|i| Update::weighted(i, count + i, 1000)).collect()]
}

/// A grid that has taken the whole graph of `workload`, and has come to rest.
pub fn at_rest(shape: (u16, u16), cell_bytes_max: u64, workload: &mut Workload) -> Checked {
    let mut grid = Checked::with_weights(setup(5, shape, cell_bytes_max), workload.is_weighted());
    let load = workload.load(usize::MAX);
    grid.run_for(workload, &load);
    while grid.unfinished {
        grid.run_for(workload, &[]);
    }
    grid
}

pub struct Checked {
    pub grid: Lockstep,
    pub measure: Matching,
    pub pairs: BTreeSet<Edge>,
    /// The owner of each claimed pair.
    pub claims: BTreeMap<Edge, u64>,
    /// The weight of the best matching that keeps the claims.
    pub optimum: u64,
    pub summary: Summary,
    pub graph: Graph,
    pub unfinished: bool,
    /// A hash of every message so far.
    pub mail: DefaultHasher,
    setup: Setup,
    is_weighted: bool,
    batch: Batch,
    past: exactness::Past,
}

impl Checked {
    pub fn new(setup: Setup) -> Self {
        Self::with_weights(setup, false)
    }

    pub fn with_weights(setup: Setup, is_weighted: bool) -> Self {
        let (pairs, claims, optimum, summary, batch, unfinished, mail, past) = Default::default();
        let (measure, graph) = (matching(setup).weighted(is_weighted), Graph::new(is_weighted));
        let grid = Lockstep::new(Arc::new(measure.clone()));
        Self {
            grid,
            measure,
            pairs,
            claims,
            optimum,
            summary,
            graph,
            unfinished,
            mail,
            setup,
            is_weighted,
            batch,
            past,
        }
    }

    /// A new grid with costs.
    pub fn with_costs(setup: Setup, unmatched_cost: Option<u32>, switch_cost: u32) -> Self {
        let plain = Self::with_weights(setup, true);
        let measure = plain.measure.with_costs(unmatched_cost, switch_cost);
        // A node gives every graph with a switch cost the filter.
        let is_filtered = super::HAS_FILTER || switch_cost > 0;
        let measure = if is_filtered { measure.filtered(Filter { switch_cost: Some(switch_cost) }) } else { measure };
        let blocks = Blocks { switch_cost: Some(switch_cost) };
        let measure = if super::HAS_BLOCKS { measure.solved_in_blocks(blocks) } else { measure };
        let graph = plain.graph.with_costs(unmatched_cost);
        Self { grid: Lockstep::new(Arc::new(measure.clone())), measure, graph, ..plain }
    }

    /// The same new cell with the exact solver.
    pub fn solved_exactly(self, exact: Exact) -> Self {
        let measure = self.measure.solved_exactly(exact);
        Self { grid: Lockstep::new(Arc::new(measure.clone())), measure, ..self }
    }

    /// The same new grid with another measure.
    pub fn with_measure(self, change: impl FnOnce(Matching) -> Matching) -> Self {
        let measure = change(self.measure);
        Self { grid: Lockstep::new(Arc::new(measure.clone())), measure, ..self }
    }

    /// The same new grid with a filter.
    pub fn filtered(self, switch_cost: u32) -> Self {
        self.with_measure(|it| it.with_costs(None, switch_cost).filtered(Filter { switch_cost: Some(switch_cost) }))
    }

    /// Has the cells of `successor` take the graph over, and checks that they have its pairs and claims. Returns their first job.
    pub fn move_to(&mut self, successor: Matching) -> JobReport {
        let tables = |grid: &Lockstep| {
            [Table::PairsByLeft, Table::PairsByRight, Table::Claims]
                .map(|it| BTreeSet::from_iter(grid.entries(it as u8)))
        };
        let mut next = self.grid.handed_to(Arc::new(successor.clone()));
        let report = next.run(self.batch, &[]);
        let summary = Summary::decode(&report.outcome.summary).unwrap();
        assert_eq!(summary, Summary { upper_bound: summary.upper_bound, ..self.summary }, "{:?}", self.setup);
        assert_eq!(tables(&next), tables(&self.grid), "{:?}", self.setup);
        (self.grid, self.measure, self.unfinished) = (next, successor, true);
        report
    }

    /// Runs one job, and checks all that is promised of its result.
    pub fn run(&mut self, updates: &[Update]) -> JobReport {
        self.run_as(updates, updates)
    }

    /// The same for updates that are `sent` in place of the plain `updates` that they come to.
    pub fn run_as(&mut self, sent: &[Update], updates: &[Update]) -> JobReport {
        self.batch = self.batch.next();
        // A reader waits for the prices of one result in three.
        let is_waiting = self.batch.0.is_multiple_of(3);
        self.grid.watch_prices(is_waiting);
        let ends = |_, at: Moment, inbox: &[_]| {
            assert!(at.round.0 < 1000, "{:?}: a job does not end", self.setup);
            inbox.hash(&mut self.mail);
        };
        let (report, before) = (self.grid.run_watched(self.batch, sent, ends), (self.summary, self.claims.clone()));
        let exactness = Exactness::decode(&report.outcome.summary);
        self.past = exactness.map_or_else(Default::default, |_| exactness::Past {
            pairs: self.pairs.clone(),
            claims: self.claims.clone(),
            capacities: self.graph.capacities().collect(),
            removed: BTreeSet::new(),
        });
        updates.iter().for_each(|&update| self.apply(update));
        self.check_claims(updates);
        if !updates.is_empty() {
            self.optimum = self.graph.problem().keeping(self.claims.keys().copied()).optimum().weight;
        }
        let (at, summary) = ((self.setup, self.batch), Summary::decode(&report.outcome.summary).unwrap());
        let pairs = self.check_pairs();
        let expected = Summary {
            size: pairs.len() as u64,
            weight: pairs.iter().map(|&(left, right)| u64::from(self.graph.weight(left, right).unwrap())).sum(),
            claimed: self.claims.len() as u64,
            upper_bound: summary.upper_bound,
            edges: self.graph.edge_count() as u64,
            graph_digest: self.graph.digest(),
            matching_digest: digest(pairs.iter().copied()),
        };
        assert_eq!(summary, expected, "{at:?}");
        assert!(self.optimum <= summary.upper_bound, "{at:?}: {summary:?} but the optimum is {}", self.optimum);
        let times_thousandths = u64::from(2000 + self.setup.epsilon_thousandths);
        // An import keeps its pairs as they are, and is never published. The job after it must prove the bound.
        let is_import = updates.iter().any(|update| matches!(update.op, Op::Pair | Op::ClaimedPair));
        assert!(is_import || summary.upper_bound * 1000 <= summary.weight * times_thousandths, "{at:?}: {summary:?}");
        if updates.iter().all(|update| update.op == Op::Claim) && self.claims == before.1 {
            assert!(pairs == self.pairs || summary.weight > before.0.weight, "{at:?}: pairs changed for no gain");
        }
        (self.pairs, self.summary, self.unfinished) = (pairs, summary, report.outcome.unfinished);
        if super::BATCHING == Batching::Manual && !is_import {
            assert_eq!(self.waiting_count(), 0, "{at:?}: a manual batch has left a free load beside a spare place");
        }
        if !is_import {
            self.check_prices(
                super::BATCHING == Batching::Manual
                    || !self.unfinished
                    || (is_waiting && self.summary.graph_digest != before.0.graph_digest),
            );
        }
        // Blocks that have stalled for ten cycles may undo anything to keep P4, and then report no switch cost.
        let may_have_thawed = super::HAS_BLOCKS && report.exchanges > 20;
        exactness
            .filter(|it| !may_have_thawed || it.is_exact || it.switch_cost_hundredths > 0)
            .inspect(|&exactness| self.check_exactness(exactness));
        report
    }

    fn apply(&mut self, update: Update) {
        let (pair, claims) = ((update.src, update.dst), &mut self.claims);
        match update.op {
            Op::Release if claims.get(&pair) == Some(&update.owner) => _ = claims.remove(&pair),
            Op::ClaimedPair => _ = claims.insert(pair, update.owner),
            // That is how a capacity of 1 is exported for a carrier with more claims.
            Op::Capacity if update.weight > Update::CAPACITY_MAX => {}
            _ => self.graph.apply_watching(update, |edge| {
                claims.remove(&edge);
                self.past.removed.extend(self.past.pairs.get(&edge));
            }),
        }
    }

    /// Returns the pairs, having checked that they are a matching and that both tables agree.
    fn check_pairs(&self) -> BTreeSet<Edge> {
        let at = (self.setup, self.batch);
        let by_left = Vec::from_iter(self.grid.entries(Table::PairsByLeft as u8));
        for &(left, right, weight) in &by_left {
            assert_eq!(self.graph.weight(left, right).map(u64::from), Some(weight), "{at:?}");
        }
        let pairs = BTreeSet::from_iter(by_left.iter().map(|&(left, right, _)| (left, right)));
        let mirrored = self.grid.entries(Table::PairsByRight as u8).map(|(right, left, _)| (left, right));
        assert_eq!(pairs, mirrored.collect(), "{at:?}");
        assert_eq!(BTreeSet::from_iter(pairs.iter().map(|pair| pair.0)).len(), by_left.len(), "{at:?}");
        assert!(self.claims.keys().all(|pair| pairs.contains(pair)), "{at:?}");
        let claimed = count_rights(self.claims.keys());
        for (right, count) in count_rights(&pairs) {
            assert!(count <= self.graph.capacity(right).max(claimed.get(&right).copied().unwrap_or(0)), "{at:?}");
        }
        pairs
    }

    /// Follows the contract's rules for each claim in turn, and then expects the grid to have just those claims.
    fn check_claims(&mut self, updates: &[Update]) {
        let table = |table: Table| self.grid.entries(table as u8).map(|(left, right, value)| ((left, right), value));
        let [held, refusals] = [Table::Claims, Table::Refusals].map(|it| BTreeMap::from_iter(table(it)));
        let is_taken = |claims: &BTreeMap<Edge, u64>, left| claims.range((left, 0)..=(left, u64::MAX)).count() > 0;
        let (before, after) = (self.claims.clone(), count_rights(held.keys()));
        let (mut granted, mut named) = (count_rights(before.keys()), BTreeSet::new());
        let at_first = granted.clone();
        let is_full =
            |counts: &BTreeMap<u64, u32>, right| counts.get(&right).unwrap_or(&0) >= &self.graph.capacity(right);
        let claims = Vec::from_iter(updates.iter().filter(|update| update.op == Op::Claim));
        for &&Update { src: left, dst: right, owner, .. } in &claims {
            let is_edge = self.graph.contains(left, right);
            let is_viable = is_edge && !is_taken(&before, left) && !is_full(&at_first, right);
            let is_first = is_viable && named.insert(left);
            if is_first && !is_full(&granted, right) {
                self.claims.insert((left, right), owner);
                *granted.entry(right).or_default() += 1;
            } else if !is_taken(&held, left) {
                let is_true = [!is_edge, false, is_full(&after, right), is_viable && !is_first];
                assert!(is_true[refusals[&(left, right)] as usize], "{:?}: {left}, {right}", (self.setup, self.batch));
            }
        }
        assert_eq!(held, self.claims, "{:?}", (self.setup, self.batch));
        assert!(refusals.len() <= claims.len(), "refusals stay for one result only");
        assert_eq!(table(Table::Refusals).count(), refusals.len(), "only the load's home has a refusal");
    }

    /// Runs one job, and tells `workload` which pairs came and went.
    pub fn run_for(&mut self, workload: &mut Workload, updates: &[Update]) -> JobReport {
        let before = self.pairs.clone();
        let report = self.run(updates);
        before.difference(&self.pairs).for_each(|&(left, right)| workload.unpaired(left, right));
        self.pairs.difference(&before).for_each(|&(left, right)| workload.paired(left, right));
        report
    }

    /// Runs empty jobs for as long as the grid asks for them.
    pub fn rest(&mut self) {
        let first = self.batch.0;
        while self.unfinished {
            assert!(self.batch.0 < first + 2000, "{:?} does not come to rest", self.setup);
            self.run(&[]);
        }
        assert_eq!(self.waiting_count(), 0, "{:?} rests with work to do", self.setup);
    }

    /// How many edges have room at both ends.
    pub fn waiting_count(&self) -> usize {
        let (lefts, uses) = (BTreeSet::from_iter(self.pairs.iter().map(|pair| pair.0)), count_rights(&self.pairs));
        let has_room = |right| uses.get(&right).copied().unwrap_or(0) < self.graph.capacity(right);
        self.graph.edges().filter(|&(left, right)| !lefts.contains(&left) && has_room(right)).count()
    }

    pub fn quality(&self) -> f64 {
        if self.optimum == 0 { 1.0 } else { self.summary.weight as f64 / self.optimum as f64 }
    }

    /// Up to `count` updates of every kind, among few enough vertices that they often undo each other.
    ///
    /// Capacities and claims come only if it `is_market`.
    pub fn chaos(&self, coin: Coin, vertices: u64, count: u64, is_market: bool) -> Vec<Update> {
        let (count, deletes_in_100) = (coin.below(0, count) >> (2 * coin.below(1, 4)), coin.below(2, 90));
        let mut edges = Vec::from_iter(self.graph.edges());
        edges.sort_unstable();
        let lists = [Vec::from_iter(self.pairs.iter().copied()), Vec::from_iter(self.claims.keys().copied()), edges];
        let mut claims_left = self.measure.claims_per_job_max();
        let update = |coin: Coin| {
            let skewed = |item| coin.below(item, 1 + coin.below(item + 1, vertices));
            let (left, right, owner) = (skewed(0), skewed(2), u64::MAX - coin.below(7, 2));
            let weight = if self.is_weighted { (coin.toss(8) as u32 >> coin.below(9, 32)).max(1) } else { 1 };
            let [pair, claimed, edge] = lists
                .each_ref()
                .map(|list| list.get(coin.below(4, list.len() as u64) as usize).copied().unwrap_or_default());
            match (coin.below(5, 100) < deletes_in_100, coin.below(6, if is_market { 12 } else { 8 })) {
                (false, 0) => Update::weighted(pair.0, pair.1, weight),
                (false, 1) => Update::weighted(left, 0, weight),
                (_, 8) => {
                    Update::capacity(right, [0, 1, 1, 2, 3, 50, Update::CAPACITY_MAX][coin.below(10, 7) as usize])
                }
                (false, kind @ 9..) if claims_left > 0 => {
                    claims_left -= 1;
                    let (left, right) = [pair, edge, (left, right)][kind as usize - 9];
                    Update::claim(left, right, owner)
                }
                (false, _) => Update::weighted(left, right, weight),
                (true, 0) => Update::on_vertex(Op::DeleteLeft, left),
                (true, 1) => Update::on_vertex(Op::DeleteRight, right),
                (true, 2 | 3) => Update::delete(left, right),
                (true, 9..) => Update::release(claimed.0, claimed.1, owner),
                (true, _) => Update::delete(pair.0, pair.1),
            }
        };
        (0..count).map(|at| coin.with(at)).map(update).collect()
    }
}

fn count_rights<'a>(pairs: impl IntoIterator<Item = &'a Edge>) -> BTreeMap<u64, u32> {
    let mut counts = BTreeMap::new();
    pairs.into_iter().for_each(|&(_, right)| *counts.entry(right).or_default() += 1);
    counts
}
