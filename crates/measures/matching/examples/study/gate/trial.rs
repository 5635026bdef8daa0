//! One contender in one market, with every result checked.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use roundhouse_matching::{Exact, Exactness, Matching, Summary};
use roundhouse_model::{Grid, Op, Update};
use roundhouse_rounds::{Measure, Setup};
use roundhouse_workload::Edge;
use roundhouse_workload::reference::{Graph, Pairs, Switch};

use super::figures::{Check, Figures};
use super::greedy::Greedy;
use super::{Contender, WORK_S};
use crate::grid::{TimedGrid, cpu_time};
use crate::source::Source;
use crate::{Flags, graphs};

/// What the rivals are charged for a result: the least that a grid needs.
const RIVAL_ROUNDS: u32 = 2;

enum Player {
    Grid(Box<TimedGrid>),
    Greedy(Greedy),
}

/// What a job came to.
#[derive(Default)]
struct Move {
    /// Whether each of these edges is a pair now.
    changes: BTreeMap<Edge, bool>,
    summary: Option<Summary>,
    rounds: u32,
    is_unfinished: bool,
    cpu: Duration,
    slowest: Duration,
}

/// What a batch did to the last result.
#[derive(Default)]
struct Damage {
    /// The pairs whose edges it left absent at some point.
    broken: BTreeSet<Edge>,
    /// The carriers whose capacities it lowered.
    lowered: BTreeSet<u64>,
}

struct Trial {
    contender: Contender,
    player: Player,
    source: Source,
    graph: Graph,
    pairs: Pairs,
    switch_cost: u32,
    /// The changes to the pairs that the market has yet to hear of.
    news: BTreeMap<Edge, bool>,
    figures: Figures,
}

pub fn run(flags: &Flags, method: &Matching, contender: Contender, delay_s: f64) -> Result<Figures> {
    let mut trial = Trial::new(flags, method, contender)?;
    trial.load(flags)?;
    let rate = flags.rate.unwrap_or((flags.edges as f64 / 20.0).min(500_000.0));
    let (mut now_s, mut job_s, mut streamed) = (0.0, WORK_S, 0);
    for part in 0..=flags.checks {
        let (end_s, mut is_last) = (flags.gate.gate_warm_seconds + part as f64 * flags.seconds, false);
        while !is_last {
            now_s += job_s;
            is_last = now_s >= end_s;
            let updates = trial.source.stream(((rate * now_s) as usize).saturating_sub(streamed));
            streamed += updates.len();
            job_s = WORK_S + delay_s * f64::from(trial.job(&updates, is_last && part > 0)?.rounds);
            trial.figures.pair_seconds += job_s * trial.pairs.size() as f64;
        }
        if part == 0 {
            trial.figures = Figures::default();
        }
    }
    Ok(trial.figures)
}

impl Trial {
    fn new(flags: &Flags, method: &Matching, contender: Contender) -> Result<Self> {
        let source = graphs::source(&flags.graph, flags.edges, flags.degree, flags.seed)?;
        let (is_weighted, unmatched_cost) = (source.is_weighted(), source.unmatched_cost());
        let switch_cost = flags.switch_cost.unwrap_or(0);
        let on_a_grid = |measure| Player::Grid(Box::new(TimedGrid::new(measure)));
        let player = match contender {
            Contender::Method => on_a_grid(method.clone()),
            Contender::Greedy => Player::Greedy(Greedy::default()),
            Contender::Resolver => {
                let setup = Setup { grid: Grid::new(1, 1), cell_bytes_max: 16 << 30, ..method.setup() };
                let exact = Exact { switch_cost: Some(switch_cost), small_edges_max: u64::MAX, ..Exact::default() };
                let measure = Matching::new(setup).weighted(is_weighted).with_costs(unmatched_cost, switch_cost);
                on_a_grid(measure.solved_exactly(exact))
            }
        };
        let (graph, (pairs, news, figures)) = (Graph::new(is_weighted).with_costs(unmatched_cost), Default::default());
        Ok(Self { contender, player, source, graph, pairs, switch_cost, news, figures })
    }

    /// The rivals get the whole load at once. The method gets it in parts, and may then come to rest.
    fn load(&mut self, flags: &Flags) -> Result<()> {
        let count = if self.contender == Contender::Method { flags.edges / flags.load_jobs + 1 } else { usize::MAX };
        let (mut is_unfinished, mut rounds) = (false, 0);
        while let updates = self.source.load(count)
            && (!updates.is_empty() || (is_unfinished && rounds < flags.rest_exchanges))
        {
            let job = self.job(&updates, false)?;
            is_unfinished = job.is_unfinished;
            rounds += if updates.is_empty() { job.rounds.max(1) as usize } else { 0 };
        }
        self.tell_market();
        Ok(())
    }

    fn tell_market(&mut self) {
        let news = std::mem::take(&mut self.news);
        news.into_iter().for_each(|((left, right), is_pair)| self.source.note(left, right, is_pair));
    }

    fn job(&mut self, updates: &[Update], is_checked: bool) -> Result<Move> {
        self.tell_market();
        let damage = self.apply(updates);
        let stale_weight = is_checked.then(|| self.weight());
        let job = self.play(updates, &damage)?;
        self.follow(&job.changes, &damage)?;
        if let Some(summary) = job.summary {
            let digests = (self.pairs.digest(), self.graph.digest());
            ensure!((summary.matching_digest, summary.graph_digest) == digests, "a digest is wrong");
            self.figures.proved.push(summary.weight as f64 / summary.upper_bound as f64);
        }
        if let Some(stale_weight) = stale_weight {
            self.check(stale_weight, job.summary)?;
        }
        self.figures.rounds.push(job.rounds);
        self.figures.updates += updates.len();
        self.figures.cpu_s += job.cpu.as_secs_f64();
        self.figures.slowest_s = self.figures.slowest_s.max(job.slowest.as_secs_f64());
        Ok(job)
    }

    fn apply(&mut self, updates: &[Update]) -> Damage {
        let mut damage = Damage::default();
        for &update in updates {
            if update.op == Op::Capacity && update.weight < self.graph.capacity(update.src) {
                damage.lowered.insert(update.src);
            }
            self.graph.apply_watching(update, |(left, right)| {
                damage.broken.extend((self.pairs.right_of(left) == Some(right)).then_some((left, right)));
            });
        }
        damage
    }

    fn play(&mut self, updates: &[Update], damage: &Damage) -> Result<Move> {
        let grid = match &mut self.player {
            Player::Grid(grid) => grid,
            Player::Greedy(greedy) => {
                let start = cpu_time();
                let (changes, cpu) = (greedy.run(updates, &damage.broken, &self.graph)?, cpu_time() - start);
                return Ok(Move { changes, rounds: RIVAL_ROUNDS, cpu, slowest: cpu, ..Move::default() });
            }
        };
        let (job, is_rival) = (grid.run(updates), self.contender == Contender::Resolver);
        self.figures
            .filtered
            .extend(job.filtered.first_chunk().map(|&[all, gathered]| [all, gathered, self.pairs.size() as u64]));
        let is_exact = || Exactness::decode(&job.outcome.summary).is_some_and(|it| it.is_exact);
        ensure!(!is_rival || is_exact(), "the re-solver has stopped short");
        Ok(Move {
            changes: job.changes.iter().map(|it| ((it.key.id, it.key.second), it.new.is_some())).collect(),
            summary: Some(Summary::decode(&job.outcome.summary).context("no summary")?),
            rounds: if is_rival { RIVAL_ROUNDS } else { job.exchanges },
            is_unfinished: job.outcome.unfinished,
            cpu: job.busy.iter().sum(),
            slowest: job.slowest.iter().sum(),
        })
    }

    /// Takes in the new pairs, and holds each connected part of the change against the switch cost.
    fn follow(&mut self, changes: &BTreeMap<Edge, bool>, damage: &Damage) -> Result<()> {
        let stands = |pairs: &Pairs, &(left, right): &Edge| pairs.right_of(left) == Some(right);
        self.news = changes.clone();
        self.news.retain(|edge, is_pair| stands(&self.pairs, edge) != *is_pair);
        let [mut undone, mut made] =
            [false, true].map(|kind| BTreeSet::from_iter(self.news.iter().filter(|it| *it.1 == kind).map(|it| *it.0)));
        undone.iter().try_for_each(|&pair| self.pairs.remove(pair))?;
        made.iter().try_for_each(|&pair| self.pairs.add_within(pair, self.graph.capacity(pair.1)))?;
        undone.retain(|pair| !damage.broken.contains(pair));
        made.extend(damage.broken.iter().filter(|pair| stands(&self.pairs, pair)));
        ensure!(made.iter().all(|&(left, right)| self.graph.contains(left, right)), "a pair is no edge");
        let fits = |&right: &u64| self.pairs.uses(right) <= self.graph.capacity(right);
        ensure!(damage.lowered.iter().all(fits), "a carrier has too many pairs");

        self.figures.undone += undone.len();
        let is_exempt = |part: &Switch| part.pairs().any(|pair| damage.lowered.contains(&pair.1));
        for part in Switch::between(&undone, &made).iter().filter(|it| !it.undone.is_empty() && !is_exempt(it)) {
            let owed = i64::from(self.switch_cost) * part.undone.len() as i64;
            self.figures.parts += 1;
            self.figures.undercutting += usize::from(part.gain(&self.graph) < owed);
        }
        Ok(())
    }

    /// What the pairs whose edges are there weigh now.
    fn weight(&self) -> u64 {
        self.pairs.iter().filter_map(|(left, right)| self.graph.weight(left, right)).map(u64::from).sum()
    }

    fn check(&mut self, stale_weight: u64, summary: Option<Summary>) -> Result<()> {
        let (weight, optimum) = (self.weight(), super::optimum::weight(&self.graph));
        ensure!(summary.is_none_or(|it| it.weight == weight), "the weight is wrong");
        ensure!(summary.is_none_or(|it| it.upper_bound >= optimum), "the upper bound is wrong");
        let cost = self.source.unmatched_cost().map(|unmatched| {
            let mut last = None;
            let loads = self.graph.edges().filter(|edge| last.replace(edge.0) != Some(edge.0)).count();
            let without_pairs = loads as u64 * u64::from(unmatched);
            (without_pairs - weight) as f64 / (without_pairs - optimum) as f64
        });
        let [quality, read] = [weight, stale_weight].map(|it| it as f64 / optimum as f64);
        self.figures.checks.push(Check { quality, read, cost });
        Ok(())
    }
}
