//! The gate that a method must pass: it meets the same market as two rivals, with and without a delay, and each gets a line.
//!
//! Time is simulated. A job takes [`WORK_S`] and the delay of each of its rounds, however much CPU it needs, and the rivals
//! are charged two rounds. The next job has the updates of that time, which know only the results before it. Bookings follow
//! each contender's own pairs, so the graphs drift apart, and each is held against the optimum of its own.
//! journal/market-gate.md explains the columns.

mod figures;
mod greedy;
mod optimum;
mod trial;

use anyhow::Result;
use clap::ValueEnum;
use roundhouse_matching::Matching;
use roundhouse_workload::reference::Graph;

use crate::{Flags, graphs};

/// What a job takes beside its rounds.
const WORK_S: f64 = 0.05;
/// The usual switch cost is found on a graph of at most so many edges.
const SAMPLE_EDGES: usize = 1_000_000;

#[derive(clap::Args)]
#[command(next_help_heading = "Gate")]
pub struct GateFlags {
    /// Print the gate's table for these contenders. The rate is then 5% of the edges by default, up to 500,000.
    #[arg(long, value_delimiter = ',', num_args = 0.., default_missing_values = ["method", "greedy", "resolver"])]
    gate: Vec<Contender>,
    /// The delays of a round.
    #[arg(long, value_delimiter = ',', default_value = "0,150")]
    gate_delays_ms: Vec<u32>,
    /// The stream runs this long before anything is measured. Then come --checks parts of --seconds each.
    #[arg(long, default_value_t = 2.0)]
    gate_warm_seconds: f64,
}

impl GateFlags {
    pub fn is_wanted(&self) -> bool {
        !self.gate.is_empty()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Contender {
    /// The one that the other flags choose.
    Method,
    /// Heaviest first, and no pair is ever undone.
    Greedy,
    /// The exact solver with the same switch cost, which always runs to the end.
    Resolver,
}

/// Gives the gate a switch cost, if it has none: 3% of the mean weight, or cost, of the greedy pairs after the load.
pub fn with_switch_cost(flags: Flags) -> Result<Flags> {
    if !flags.gate.is_wanted() || flags.switch_cost.is_some() {
        return Ok(flags);
    }
    let mut source = graphs::source(&flags.graph, flags.edges.min(SAMPLE_EDGES), flags.degree, flags.seed)?;
    let mut graph = Graph::new(source.is_weighted());
    graph.extend(source.load(usize::MAX));
    let greedy = graph.problem().greedy();
    let weight = greedy.weight as f64 / greedy.pairs.len().max(1) as f64;
    let mean = source.unmatched_cost().map_or(weight, |cost| f64::from(cost) - weight);
    Ok(Flags { switch_cost: Some((0.03 * mean).round() as u32), ..flags })
}

pub fn run(flags: &Flags, method: &Matching) -> Result<()> {
    println!("{}", figures::HEADER);
    for &delay_ms in &flags.gate.gate_delays_ms {
        for &contender in &flags.gate.gate {
            let figures = trial::run(flags, method, contender, f64::from(delay_ms) / 1e3)?;
            let name = format!("{contender:?}").to_lowercase();
            println!("{name:9} {delay_ms:5} {:6} {figures}", flags.switch_cost.unwrap_or(0));
            figures.differing().inspect(|line| eprintln!("{line}"));
        }
    }
    Ok(())
}
