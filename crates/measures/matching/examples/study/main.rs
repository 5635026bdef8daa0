//! Measures the algorithm alone, with no network or disk: quality, rounds, churn, time and room.
//!
//!     cargo run --release -p roundhouse-matching --example study -- dense --edges 50000000 --grid 7x7
//!
//! It loads a graph, lets the grid come to rest, streams updates, and lets it rest again. After each part the matching
//! is checked edge by edge, and compared with an exact matcher's. With `--gate` it sets the method beside two rivals instead.

mod gate;
mod graphs;
mod grid;
mod source;
mod waits;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use grid::{Job, TimedGrid};
use roundhouse_matching::{Blocks, Exact, Exactness, Filter, Matching, Summary};
use roundhouse_model::{Grid, Op, Update};
use roundhouse_rounds::{Change, Setup};
use roundhouse_workload::reference::{Graph, Indexed, Pairs};
use source::Source;
use waits::Waits;

#[derive(Parser)]
struct Flags {
    /// A family of the benchmark; planted, weighted-planted, stars, scattered, couples, squares, popular or coast; or a CSV file of edges.
    graph: String,
    #[arg(long, default_value_t = 5_000_000)]
    edges: usize,
    /// The mean degree of a planted graph.
    #[arg(long)]
    degree: Option<usize>,
    /// The least gain for which a pair is undone.
    #[arg(long)]
    switch_cost: Option<u32>,
    /// Use the exact solver, on one cell.
    #[arg(long)]
    exact: bool,
    /// Put the filter before the auction's results.
    #[arg(long, conflicts_with = "exact")]
    filter: bool,
    /// Use blocks in place of the auction.
    #[arg(long, conflicts_with = "exact")]
    blocks: bool,
    /// How many looks at edges a job of that solver may spend on improving its result.
    #[arg(long, default_value_t = Exact::default().looks_per_job)]
    looks: u64,
    /// Rows by columns.
    #[arg(long, default_value = "7x7", default_value_if("exact", "true", "1x1"), conflicts_with = "exact")]
    grid: String,
    #[arg(long, default_value_t = 44)]
    cell_mib: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How many jobs the load is cut into.
    #[arg(long, default_value_t = 40)]
    load_jobs: usize,
    /// How many exchanges of the stream there are between two checks.
    #[arg(long, default_value_t = 125)]
    exchanges: usize,
    #[arg(long, default_value_t = 3)]
    checks: usize,
    /// During an exchange, the stream brings one update for this many edges. With 667, that is 1% a second at 150 ms.
    #[arg(long, default_value_t = 2500)]
    edges_per_update: usize,
    /// In place of that, bring so many updates for each second that the last job's slowest cells took.
    #[arg(long)]
    rate: Option<f64>,
    /// What each exchange adds to that time.
    #[arg(long, default_value_t = 2.0)]
    delay_ms: f64,
    /// With a rate, checks are this far apart.
    #[arg(long, default_value_t = 2.0)]
    seconds: f64,
    /// A storm deletes this many published pairs [default: the benchmark's four sizes in turn].
    #[arg(long)]
    storm: Option<usize>,
    /// A storm comes after every so many exchanges of the stream [default: in every job with --storm, else never].
    #[arg(long)]
    storm_every: Option<usize>,
    /// The most exchanges of a rest.
    #[arg(long, default_value_t = 250)]
    rest_exchanges: usize,
    /// In place of a stream, run great batches of up to this many updates, which take pairs away and bring them back.
    #[arg(long)]
    gauntlet: Option<usize>,
    /// How many times the load is compared with the optimum.
    #[arg(long, default_value_t = 2)]
    load_checks: usize,
    /// Begin the stream straight after the load.
    #[arg(long)]
    restless: bool,
    /// Print a line for every job.
    #[arg(long)]
    trace: bool,
    #[command(flatten)]
    gate: gate::GateFlags,
}

/// One job's figures.
struct Row {
    summary: Summary,
    is_exact: bool,
    exchanges: u32,
    updates: usize,
    /// The pairs that ended with their edges, and those that ended although their edges stayed.
    undone: [usize; 2],
    busy_s: [f64; 2],
    /// How long it would take with a core for each cell.
    seconds: f64,
    sent_bytes: usize,
    cell_bytes: u64,
}

struct Study {
    flags: Flags,
    workload: Source,
    grid: TimedGrid,
    graph: Graph,
    pairs: Pairs,
    rows: Vec<Row>,
    waits: Waits,
    unfinished: bool,
}

impl Study {
    fn job(&mut self, updates: Vec<Update>) -> Result<()> {
        let Job { outcome, exchanges, sent_bytes, busy, slowest, changes } = self.grid.run(&updates);
        let summary = Summary::decode(&outcome.summary).context("no summary")?;
        self.graph.extend(updates.iter().copied());
        let (undone @ [_, unforced], freed) = self.follow(&changes)?;
        self.waits.follow(&updates, &freed, &self.graph, &self.pairs);
        ensure!((summary.matching_digest, summary.graph_digest) == (self.pairs.digest(), self.graph.digest()));
        let (busy_s, cell_bytes) = (busy.map(|time| time.as_secs_f64()), outcome.cell_bytes);
        if self.flags.trace {
            let Summary { weight, upper_bound, .. } = summary;
            print!("  {weight} of at most {upper_bound}, {exchanges} exchanges, {unforced} undone, {busy_s:.3?} s");
            println!(", slowest cell {:?} ms", slowest.iter().map(Duration::as_millis).collect::<Vec<_>>());
        }
        let waits_s = f64::from(exchanges) * self.flags.delay_ms / 1e3;
        let seconds = slowest.iter().sum::<Duration>().as_secs_f64() + waits_s;
        self.rows.push(Row {
            summary,
            is_exact: Exactness::decode(&outcome.summary).is_some_and(|it| it.is_exact),
            exchanges,
            updates: updates.len(),
            undone,
            busy_s,
            seconds,
            sent_bytes,
            cell_bytes,
        });
        self.unfinished = outcome.unfinished;
        Ok(())
    }

    /// Checks a job's net changes to the pairs, and passes them on. Returns [`Row::undone`], and the loads that lost their pairs' edges.
    fn follow(&mut self, changes: &[Change]) -> Result<([usize; 2], Vec<u64>)> {
        let net: BTreeMap<_, _> = changes.iter().map(|it| ((it.key.id, it.key.second), it.new.is_some())).collect();
        let (mut undone, mut freed) = ([0; 2], Vec::new());
        for (&(left, right), _) in net.iter().filter(|&(_, &is_pair)| !is_pair) {
            if self.pairs.right_of(left) == Some(right) {
                undone[usize::from(self.graph.contains(left, right))] += 1;
                freed.extend((!self.graph.contains(left, right)).then_some(left));
                self.pairs.remove((left, right))?;
                self.workload.note(left, right, false);
            }
        }
        for (&(left, right), _) in net.iter().filter(|&(_, &is_pair)| is_pair) {
            if self.pairs.right_of(left) != Some(right) {
                ensure!(self.graph.contains(left, right), "a pair is no edge");
                self.pairs.add_within((left, right), self.graph.capacity(right))?;
                self.workload.note(left, right, true);
            }
        }
        Ok((undone, freed))
    }

    fn load(&mut self) -> Result<()> {
        let Flags { edges, load_jobs, load_checks, .. } = self.flags;
        while let updates = self.workload.load(edges / load_jobs)
            && !updates.is_empty()
        {
            self.job(updates)?;
            if self.rows.len() == load_jobs.div_ceil(load_checks) {
                self.report("load")?;
            }
        }
        self.report("load")
    }

    /// The weight of the best matching.
    fn optimum(&self) -> u64 {
        match self.workload.is_weighted() || self.graph.capacities().next().is_some() {
            true => self.graph.problem().optimum().weight,
            false => Indexed::new(self.graph.edges()).maximum() as u64,
        }
    }

    /// How many loads have no pair although one of their carriers has room.
    fn waiting_count(&self) -> usize {
        let has_room = |right| self.pairs.uses(right) < self.graph.capacity(right);
        let waiting =
            self.graph.edges().filter(|&(left, right)| self.pairs.right_of(left).is_none() && has_room(right));
        waiting.map(|(left, _)| left).collect::<BTreeSet<_>>().len()
    }

    /// The exchanges since the last report.
    fn exchanges(&self) -> usize {
        self.rows.iter().map(|row| row.exchanges as usize).sum()
    }

    fn rest(&mut self) -> Result<()> {
        while self.unfinished && self.exchanges() < self.flags.rest_exchanges {
            self.job(Vec::new())?;
        }
        self.report("rest")
    }

    /// Deletes published pairs twice over, then their left vertices, then their right ones, and restores them each time.
    fn gauntlet(&mut self, updates_max: usize) -> Result<()> {
        type Deletion = fn(u64, u64) -> Update;
        let deletions: [(&str, &[Deletion]); 3] = [
            ("edges", &[Update::delete, Update::delete]),
            ("lefts", &[|left, _| Update::on_vertex(Op::DeleteLeft, left)]),
            ("rights", &[|_, right| Update::on_vertex(Op::DeleteRight, right)]),
        ];
        let mut edges: Vec<_> = self.graph.edges().collect();
        edges.sort_unstable();
        for (part, storms) in deletions {
            for deletion in storms {
                let pairs = edges.iter().filter(|&&(left, right)| self.pairs.right_of(left) == Some(right));
                self.job(pairs.take(updates_max).map(|&(left, right)| deletion(left, right)).collect())?;
            }
            self.report(part)?;
            let gone = edges.iter().filter(|&&(left, right)| !self.graph.contains(left, right));
            let inserts: Vec<_> = gone.map(|&(left, right)| Update::insert(left, right)).collect();
            inserts.chunks(updates_max).try_for_each(|batch| self.job(batch.to_vec()))?;
            self.report("return")?;
        }
        Ok(())
    }

    fn stream(&mut self) -> Result<()> {
        let Flags { edges, edges_per_update, exchanges, checks, storm, storm_every, .. } = self.flags;
        let (storm_every, mut waited, mut calm) = (storm_every.or(storm.map(|_| 1)), 2, 0);
        let (rate, seconds, mut waited_s) = (self.flags.rate, self.flags.seconds, 0.02);
        for _ in 0..checks {
            while rate
                .map_or(self.exchanges() < exchanges, |_| self.rows.iter().map(|it| it.seconds).sum::<f64>() < seconds)
            {
                // A job has the updates that came during the last one.
                let count = rate.map_or(waited * edges / edges_per_update, |rate| (rate * waited_s).ceil() as usize);
                let mut updates = self.workload.stream(count);
                calm += waited;
                if storm_every.is_some_and(|every| calm >= every) {
                    updates.extend(self.workload.storm(storm));
                    calm = 0;
                }
                self.job(updates)?;
                (waited, waited_s) = self.rows.last().map_or((0, 0.0), |row| (row.exchanges as usize, row.seconds));
            }
            self.report("stream")?;
        }
        Ok(())
    }

    /// Prints one line on the jobs since the last one.
    fn report(&mut self, part: &str) -> Result<()> {
        let rows = std::mem::take(&mut self.rows);
        let Some(last) = rows.last() else { return Ok(()) };
        let maximum = self.optimum() as f64;
        ensure!(last.summary.upper_bound as f64 >= maximum, "the upper bound is wrong");
        ensure!(self.graph.edges().filter(|&(l, r)| self.pairs.right_of(l) == Some(r)).count() == self.pairs.size());
        let sum = |figure: fn(&Row) -> f64| rows.iter().map(figure).sum::<f64>();
        let mut exchanges: Vec<_> = rows.iter().map(|row| row.exchanges).collect();
        exchanges.sort_unstable();
        print!("{part:6} {:3} jobs  quality {:.4}", rows.len(), last.summary.weight as f64 / maximum);
        // A stream hardly moves the maximum, so the last one serves for all its jobs.
        let worst = rows.iter().map(|row| row.summary.weight).min().unwrap_or(0) as f64 / maximum;
        print!("  worst {worst:.4}  bound {:.4}", last.summary.upper_bound as f64 / maximum);
        if self.workload.is_weighted() {
            print!("  greedy {:.4}", self.graph.problem().greedy().weight as f64 / maximum);
        }
        if self.flags.graph.starts_with("city") {
            let (problem, Summary { size, weight, .. }) = (self.graph.problem(), last.summary);
            let [best, greedy] = [problem.optimum(), problem.greedy()].map(|it| (it.pairs.len() as u64, it.weight));
            let mean = |(size, weight): (u64, u64)| (size * u64::from(u32::MAX) - weight) as f64 / size as f64;
            print!("  cost {:.3} of the best's, with {} fewer pairs", mean((size, weight)) / mean(best), best.0 - size);
            print!("; greedy's {:.3}, with {}", mean(greedy) / mean(best), best.0 - greedy.0);
        }
        if self.flags.exact {
            print!("  exact {}", rows.iter().filter(|row| row.is_exact).count());
        }
        print!("  waiting {}", self.waiting_count());
        print!("  wait for 3, 4, 5 results {:.1?}%", self.waits.take_percents([3, 4, 5]));
        print!("  exchanges {}/{}", exchanges[rows.len() / 2], exchanges[rows.len() - 1]);
        let (all_s, longest_s) = (sum(|row| row.seconds), rows.iter().map(|row| row.seconds).fold(0.0, f64::max));
        print!("  in {all_s:.2} s, longest job {:.0} ms", longest_s * 1e3);
        let pair_exchanges = sum(|row| (row.summary.size * u64::from(row.exchanges)) as f64);
        print!("  churn in 5 of them {:.3}%", 500.0 * sum(|row| row.undone[1] as f64) / pair_exchanges);
        // On average a result is read a relay's hop and one job and a half after its batch, and updates have gone on breaking its pairs.
        let age = 1.0 + 1.5 * sum(|row| row.exchanges.into()) / rows.len() as f64;
        print!("  broken when read {:.3}%", 100.0 * age * sum(|row| row.undone[0] as f64) / pair_exchanges);
        print!("  {:.0} MB sent  cell {:.1} MB", sum(|row| row.sent_bytes as f64) / 1e6, last.cell_bytes as f64 / 1e6);
        let (updates, busy_s) = (sum(|row| row.updates as f64), [sum(|row| row.busy_s[0]), sum(|row| row.busy_s[1])]);
        if updates > 0.0 {
            println!("  us an update {:.2} + {:.2}", busy_s[0] * 1e6 / updates, busy_s[1] * 1e6 / updates);
        } else {
            let jobs_to = |share: f64| rows.iter().position(|row| row.summary.weight as f64 >= share * maximum);
            let [to_95, to_98] = [0.95, 0.98].map(|share| jobs_to(share).map_or("-".into(), |at| (at + 1).to_string()));
            println!("  {:.2} s  jobs to 0.95, 0.98: {to_95}, {to_98}", busy_s[1]);
        }
        Ok(())
    }
}

fn main() -> Result<()> {
    let flags = gate::with_switch_cost(Flags::parse())?;
    let (rows, columns) = flags.grid.split_once('x').context("a grid is written like 7x7")?;
    let grid = Grid::new(rows.parse()?, columns.parse()?);
    let setup = Setup { seed: flags.seed, grid, cell_bytes_max: flags.cell_mib << 20, epsilon_thousandths: 100 };
    let workload = graphs::source(&flags.graph, flags.edges, flags.degree, flags.seed)?;
    let measure = Matching::new(setup)
        .weighted(workload.is_weighted())
        .with_costs(workload.unmatched_cost(), flags.switch_cost.unwrap_or(0));
    let measure = if flags.filter { measure.filtered(Filter { switch_cost: flags.switch_cost }) } else { measure };
    let exact = Exact { switch_cost: flags.switch_cost, looks_per_job: flags.looks, ..Exact::default() };
    let measure =
        if flags.blocks { measure.solved_in_blocks(Blocks { switch_cost: flags.switch_cost }) } else { measure };
    let grid = TimedGrid::new(if flags.exact { measure.solved_exactly(exact) } else { measure });
    if flags.gate.is_wanted() {
        return gate::run(&flags, grid.measure());
    }
    let (graph, pairs) = (Graph::new(workload.is_weighted()).with_costs(workload.unmatched_cost()), Pairs::default());
    let mut study =
        Study { flags, workload, grid, graph, pairs, rows: Vec::new(), waits: Waits::default(), unfinished: false };

    study.load()?;
    if !study.flags.restless {
        study.rest()?;
    }
    match study.flags.gauntlet {
        Some(updates_max) => study.gauntlet(updates_max),
        None => study.stream().and_then(|()| study.rest()),
    }
}
