//! Runs seeds of the simulation, or replays one.

use std::num::NonZero;
use std::process::ExitCode;

use clap::Parser;
use roundhouse_sim::{Report, Scenario, run_with_gap_limit, run_with_gap_limit_and, run_with_undrops, sweep};
use tracing::Level;
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

/// Runs a whole cluster under seeded load and faults, and checks every promise.
// Each switch but `verbose` adds the faults or clients that it names, and so reaches code that plain seeds do not. They are off
// because each gives every seed another scenario, and most exclude each other. Turn one on after changing that code. What each
// gains was not measured by itself: journal/simulation.md lists the bugs that were found.
#[derive(Parser)]
struct Flags {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// How many to run at once [default: one for each core].
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Prints the scenario, the faults and the nodes' messages. `RUST_LOG=debug` adds every exchange with a client.
    #[arg(long, conflicts_with = "count")]
    verbose: bool,
    /// Gives every scenario so many routes that a job of betweenness takes several exchanges.
    #[arg(long)]
    many_routes: bool,
    /// Has betweenness treat every graph as a large one, which takes about ten exchanges a job.
    #[arg(long, conflicts_with = "many_routes")]
    long_jobs: bool,
    /// Deals the nodes out to zones, and has half of the faults befall a whole one.
    #[arg(long, conflicts_with_all = ["many_routes", "long_jobs", "dispatchers"])]
    zones: bool,
    /// Adds weights, capacities, and dispatchers that race for few trucks.
    #[arg(long, conflicts_with_all = ["many_routes", "long_jobs"])]
    dispatchers: bool,
    /// Adds many workers and then drains them, and aims faults at the graphs that move.
    #[arg(long, conflicts_with_all = ["many_routes", "long_jobs", "zones"])]
    growth: bool,
    /// Has a growing cluster begin as one node.
    #[arg(long, requires = "growth", conflicts_with_all = ["dispatchers", "tenants"])]
    from_one: bool,
    /// Gives the nodes much memory and several cores, among which busy graphs are split.
    #[arg(long)]
    cores: bool,
    /// Runs format 17, with blocks in place of the auction.
    #[arg(long, conflicts_with_all = ["stalls", "undrops", "deadlines", "ticks"])]
    blocks: bool,
    /// Makes the matching too large to be solved whole, and puts the filter before its results, mostly by a `switch_cost`.
    #[arg(long, conflicts_with_all = ["stalls", "blocks"])]
    filter: bool,
    /// Makes half of the faults the loss of a worker for good.
    #[arg(long)]
    losses: bool,
    /// Has the clients create graphs of every measure, use them and drop them.
    #[arg(long, conflicts_with_all = ["many_routes", "long_jobs", "zones", "dispatchers"])]
    tenants: bool,
    /// Adds reads that fail, syncs that hang, foreign disks, and log nodes that return after they were replaced.
    #[arg(long, conflicts_with_all = ["many_routes", "long_jobs", "zones", "dispatchers", "growth", "tenants"])]
    disks: bool,
    /// Has only slow nodes, slow disks, planned stops and pairs of crashes, and limits the gap between results. Each seed runs without standbys too.
    #[arg(long, conflicts_with_all = ["many_routes", "long_jobs", "zones", "dispatchers", "growth", "tenants", "disks", "losses"])]
    stalls: bool,
    /// Gives claims durations, clears, expires, retires and blocks, and sets calendars wrong.
    #[arg(long, requires = "dispatchers")]
    deadlines: bool,
    /// Has the dispatchers send lists of claims with groups, and with --deadlines decline.
    #[arg(long, requires = "dispatchers")]
    ticks: bool,
    /// Has standbys take the votes of silent log nodes, and aims most faults at both.
    #[arg(long, conflicts_with_all = ["many_routes", "long_jobs", "zones", "dispatchers", "growth", "tenants", "disks", "stalls"])]
    standbys: bool,
    /// Has only drops, creations and undrops, which a gateway misses or a forced recovery loses.
    #[arg(long, conflicts_with_all = ["many_routes", "long_jobs", "zones", "dispatchers", "growth", "tenants", "disks", "stalls", "standbys"])]
    undrops: bool,
}

fn main() -> ExitCode {
    let Flags {
        seed,
        count,
        threads,
        verbose,
        many_routes,
        long_jobs,
        zones,
        dispatchers,
        growth,
        from_one,
        cores,
        blocks,
        filter,
        losses,
        tenants,
        disks,
        stalls,
        deadlines,
        ticks,
        standbys,
        undrops,
    } = Flags::parse();
    let scenario = match (many_routes, long_jobs) {
        _ if standbys => Scenario::with_standbys,
        _ if disks => Scenario::with_bad_disks,
        _ if from_one => Scenario::with_growth_from_one,
        _ if growth && dispatchers => Scenario::with_dispatchers_and_growth,
        _ if growth && tenants => Scenario::with_tenants_and_growth,
        _ if growth => Scenario::with_growth,
        _ if tenants => Scenario::with_tenants,
        _ if zones => Scenario::with_zones,
        (true, _) => Scenario::with_many_routes,
        (_, true) => Scenario::with_long_jobs,
        _ if dispatchers => Scenario::with_dispatchers,
        _ => Scenario::new,
    };
    let scenario = |seed| if cores { scenario(seed).with_cores() } else { scenario(seed) };
    let scenario = |seed| if blocks { scenario(seed).with_blocks() } else { scenario(seed) };
    let scenario = |seed| if filter { scenario(seed).with_filter() } else { scenario(seed) };
    let scenario = |seed| if deadlines { scenario(seed).with_deadlines() } else { scenario(seed) };
    let scenario = |seed| if ticks { scenario(seed).with_ticks() } else { scenario(seed) };
    let scenario = |seed| if losses { scenario(seed).with_losses() } else { scenario(seed) };
    if verbose {
        let chosen = std::env::var("RUST_LOG").ok().and_then(|chosen| chosen.parse().ok());
        let filter =
            chosen.unwrap_or(Targets::new().with_default(Level::INFO)).with_target("openraft", LevelFilter::OFF);
        tracing_subscriber::registry().with(filter).with(tracing_subscriber::fmt::layer().without_time()).init();
        if !stalls && !undrops {
            println!("{:?}", scenario(seed));
        }
    }
    let threads = threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZero::get);
    let run = |seed| match () {
        _ if stalls => run_with_gap_limit_and(seed, false).and_then(|_| run_with_gap_limit(seed)),
        _ if undrops => run_with_undrops(seed, filter),
        _ => scenario(seed).run(),
    };
    let outcomes = sweep(seed..seed + count, threads, run);

    let reports: Vec<&Report> = outcomes.iter().flatten().collect();
    let sum = |part: fn(&Report) -> u64| reports.iter().copied().map(part).sum::<u64>();
    println!(
        "{} simulated seconds, {} batches, {} requests, {} frames, {} handovers ({} by way of the disk)",
        sum(|report| report.length.as_secs()),
        sum(|report| report.batches),
        sum(|report| report.exchanges),
        sum(|report| report.frames),
        sum(|report| report.migrations[0]),
        sum(|report| report.migrations[1]),
    );
    println!("seeds: {} passed, {} failed", reports.len(), outcomes.len() - reports.len());
    if reports.len() == outcomes.len() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
