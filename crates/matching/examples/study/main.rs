//! Measures the algorithm alone, with no network or disk: quality, rounds, churn, time and room.
//!
//!     cargo run --release -p roundhouse-matching --example study -- dense --edges 50000000 --grid 7x7
//!
//! It loads a graph, lets the grid come to rest, streams updates, and lets it rest again. After each part the matching
//! is checked edge by edge, and compared with an exact matcher's.

mod graphs;
mod grid;
mod uncompressed;

use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use grid::{Job, TimedGrid};
use roundhouse_matching::{Matching, Summary};
use roundhouse_model::{Coin, Grid, Op, Update};
use roundhouse_rounds::Setup;
use roundhouse_workload::Workload;
use roundhouse_workload::reference::{Graph, Indexed, Pairs};

use uncompressed::Progress;

/// A job that breaks less of the matching is no storm.
const COMPARED_SHARE_MIN: f64 = 0.015;

#[derive(Parser)]
struct Flags {
    /// dense, wide, nested, half, paths, layers, stars, scattered, couples, squares, popular, coast, or a CSV file of edges.
    graph: String,
    #[arg(long, default_value_t = 5_000_000)]
    edges: usize,
    /// Rows by columns.
    #[arg(long, default_value = "7x7")]
    grid: String,
    #[arg(long, default_value_t = 44)]
    cell_mib: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How many jobs the load is cut into.
    #[arg(long, default_value_t = 40)]
    load_jobs: usize,
    /// How many jobs of the stream there are between two checks.
    #[arg(long, default_value_t = 25)]
    jobs: usize,
    #[arg(long, default_value_t = 3)]
    checks: usize,
    /// A job of the stream has one update for this many edges.
    #[arg(long, default_value_t = 500)]
    edges_per_update: usize,
    /// A storm deletes this many published pairs [default: the benchmark's four sizes in turn].
    #[arg(long)]
    storm: Option<usize>,
    /// The last of every so many jobs of the stream has a storm [default: 1 with --storm, else none].
    #[arg(long)]
    storm_every: Option<usize>,
    /// Start the stream as soon as the graph is loaded, with no rest.
    #[arg(long)]
    cold: bool,
    /// In place of a stream, run great batches of up to this many updates, which take pairs away and bring them back.
    #[arg(long)]
    gauntlet: Option<usize>,
    /// Also repair every storm by uncompressed propose and accept, and print how the two did.
    #[arg(long)]
    compare: bool,
    /// Print a line for every job.
    #[arg(long)]
    trace: bool,
}

/// One job's figures.
struct Row {
    summary: Summary,
    exchanges: u32,
    updates: usize,
    unforced: usize,
    busy_s: [f64; 2],
    sent_bytes: usize,
    cell_bytes: u64,
}

struct Study {
    flags: Flags,
    workload: Workload,
    grid: TimedGrid,
    graph: Graph,
    pairs: Pairs,
    rows: Vec<Row>,
    unfinished: bool,
}

impl Study {
    fn job(&mut self, updates: Vec<Update>) -> Result<()> {
        let Job { outcome, exchanges, sent_bytes, busy, slowest, changes } = self.grid.run(&updates);
        let summary = Summary::decode(&outcome.summary).context("no summary")?;
        self.graph.extend(updates.iter().copied());
        if self.flags.compare {
            self.compare(summary.size, exchanges);
        }
        let mut unforced = 0;
        let mates = changes.iter().map(|change| (change.key.id, change.new.map(|_| change.key.second)));
        let mut last: HashMap<u64, Option<u64>> = mates.collect();
        last.retain(|&left, new| self.pairs.right_of(left) != *new);
        let mut last: Vec<_> = last.into_iter().collect();
        last.sort_unstable();
        for &(left, _) in &last {
            if let Some(right) = self.pairs.right_of(left) {
                unforced += usize::from(self.graph.contains(left, right));
                self.pairs.remove((left, right))?;
                self.workload.unpaired(left, right);
            }
        }
        for (left, right) in last.into_iter().filter_map(|(left, right)| Some((left, right?))) {
            ensure!(self.graph.contains(left, right), "a pair is no edge");
            self.pairs.add((left, right))?;
            self.workload.paired(left, right);
        }
        ensure!((summary.matching_digest, summary.graph_digest) == (self.pairs.digest(), self.graph.digest()));
        let (busy_s, cell_bytes) = (busy.map(|time| time.as_secs_f64()), outcome.cell_bytes);
        if self.flags.trace {
            let Summary { size, upper_bound, .. } = summary;
            print!("  {size} of at most {upper_bound}, {exchanges} exchanges, {unforced} undone, {busy_s:.3?} s");
            println!(", slowest cell {:?} ms", slowest.iter().map(Duration::as_millis).collect::<Vec<_>>());
        }
        self.rows.push(Row { summary, exchanges, updates: updates.len(), unforced, busy_s, sent_bytes, cell_bytes });
        self.unfinished = outcome.unfinished;
        Ok(())
    }

    /// Sets a job's result beside propose and accept, which starts from the same graph and the same pairs.
    fn compare(&self, size: u64, exchanges: u32) {
        let spared: Vec<_> =
            self.graph.edges().filter(|&(left, right)| self.pairs.right_of(left) == Some(right)).collect();
        let broken = 1.0 - spared.len() as f64 / self.pairs.size().max(1) as f64;
        if self.pairs.size() == 0 || broken < COMPARED_SHARE_MIN {
            return;
        }
        let maximum = Indexed::new(self.graph.edges()).maximum() as f64;
        print!("  {:3.0}% broken  compressed: {exchanges} exchanges, {:.3}", 100.0 * broken, size as f64 / maximum);
        let progress = uncompressed::repair(self.graph.edges(), &spared, Coin::new(self.flags.seed));
        for (goal, Progress { exchanges, size }) in ["to the bound", "to maximal"].into_iter().zip(progress) {
            print!("  {goal}: {exchanges} exchanges, {:.3}", size as f64 / maximum);
        }
        println!();
    }

    fn rest(&mut self) -> Result<()> {
        while self.unfinished {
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
        let Flags { edges, edges_per_update, jobs, checks, storm, storm_every, .. } = self.flags;
        let storm_every = storm_every.or(storm.map(|_| 1));
        for check in 0..checks {
            for job in check * jobs + 1..=(check + 1) * jobs {
                let mut updates = self.workload.stream(edges / edges_per_update);
                if storm_every.is_some_and(|every| job.is_multiple_of(every)) {
                    updates.extend(self.workload.storm(storm));
                }
                self.job(updates)?;
            }
            self.report("stream")?;
        }
        Ok(())
    }

    /// Prints one line on the jobs since the last one.
    fn report(&mut self, part: &str) -> Result<()> {
        let rows = std::mem::take(&mut self.rows);
        let Some(last) = rows.last() else { return Ok(()) };
        let indexed = Indexed::new(self.graph.edges());
        let maximum = indexed.maximum() as f64;
        ensure!(last.summary.upper_bound as f64 >= maximum, "the upper bound is wrong");
        ensure!(self.graph.edges().filter(|&(l, r)| self.pairs.right_of(l) == Some(r)).count() == self.pairs.size());
        let sum = |figure: fn(&Row) -> f64| rows.iter().map(figure).sum::<f64>();
        let mut exchanges: Vec<_> = rows.iter().map(|row| row.exchanges).collect();
        exchanges.sort_unstable();
        print!("{part:6} {:3} jobs  quality {:.4}", rows.len(), last.summary.size as f64 / maximum);
        // A stream hardly moves the maximum, so the last one serves for all its jobs.
        let worst = rows.iter().map(|row| row.summary.size).min().unwrap_or(0) as f64 / maximum;
        print!("  worst {worst:.4}  bound {:.4}", last.summary.upper_bound as f64 / maximum);
        print!("  exchanges {}/{}", exchanges[rows.len() / 2], exchanges[rows.len() - 1]);
        print!("  churn {:.3}%", 100.0 * sum(|row| row.unforced as f64) / sum(|row| row.summary.size as f64));
        print!("  {:.0} MB sent  cell {:.1} MB", sum(|row| row.sent_bytes as f64) / 1e6, last.cell_bytes as f64 / 1e6);
        let (updates, busy_s) = (sum(|row| row.updates as f64), [sum(|row| row.busy_s[0]), sum(|row| row.busy_s[1])]);
        if updates > 0.0 {
            println!("  us an update {:.2} + {:.2}", busy_s[0] * 1e6 / updates, busy_s[1] * 1e6 / updates);
        } else {
            let jobs_to = |share: f64| rows.iter().position(|row| row.summary.size as f64 >= share * maximum);
            let [to_95, to_98] = [0.95, 0.98].map(|share| jobs_to(share).map_or("-".into(), |at| (at + 1).to_string()));
            println!("  {:.2} s  jobs to 0.95, 0.98: {to_95}, {to_98}", busy_s[1]);
        }
        Ok(())
    }
}

fn main() -> Result<()> {
    let flags = Flags::parse();
    let (rows, columns) = flags.grid.split_once('x').context("a grid is written like 7x7")?;
    let grid = Grid::new(rows.parse()?, columns.parse()?);
    let setup = Setup { seed: flags.seed, grid, cell_bytes_max: flags.cell_mib << 20, epsilon_thousandths: 100 };
    let (grid, workload) =
        (TimedGrid::new(Matching::new(setup)), graphs::workload(&flags.graph, flags.edges, flags.seed)?);
    let (graph, pairs, rows, unfinished) = Default::default();
    let mut study = Study { flags, workload, grid, graph, pairs, rows, unfinished };

    while let updates = study.workload.load(study.flags.edges / study.flags.load_jobs)
        && !updates.is_empty()
    {
        study.job(updates)?;
    }
    study.report("load")?;
    if !study.flags.cold {
        study.rest()?;
    }
    match study.flags.gauntlet {
        Some(updates_max) => study.gauntlet(updates_max),
        None => study.stream().and_then(|()| study.rest()),
    }
}
