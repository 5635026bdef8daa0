//! Runs the measure in one process, and prints each job's rounds, work, memory and accuracy.
//!
//! `cargo run --release -p roundhouse-betweenness --example accuracy -- roads --vertices 3000000 --grid 4x5`

#[path = "../tests/support/mod.rs"]
mod support;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use clap::Parser;
use roundhouse_betweenness::{Betweenness, Effort};
use roundhouse_model::{Update, mix};
use roundhouse_rounds::{Measure, Setup};
use roundhouse_workload::reference::{Arcs, Network, recall};
use roundhouse_workload::routes::{self, Route, Traffic};
use rustix::time::{ClockId, clock_gettime};

use self::support::{Published, Rig};

#[derive(Parser)]
struct Arguments {
    /// A family of the workload crate, such as roads or tiered; complete; or a file of lines `u,v,weight`.
    graph: String,
    #[arg(long, default_value_t = 100_000)]
    vertices: usize,
    /// The greatest weight in a grid, a small world, a ring or a complete graph.
    #[arg(long)]
    weights: Option<u32>,
    /// Join a path of this many edges to vertex 0.
    #[arg(long, default_value_t = 0)]
    tail: u64,
    /// Give the cells the room of nodes that do nothing else, as from 96 workers up.
    #[arg(long)]
    own_nodes: bool,
    /// Give them the room of nodes that also run the matching, which leaves them this many MiB for optional work.
    #[arg(long, conflicts_with = "own_nodes")]
    shared_mib: Option<u64>,
    /// How many samples to try first, in place of the usual number.
    #[arg(long)]
    samples: Option<u64>,
    /// Draw up to so many pairs. With 0, search from sources even where pairs are cheap.
    #[arg(long, conflicts_with = "samples")]
    pairs: Option<u64>,
    /// Make the graph directed, with so many percent of its edges one way. It takes `exact` or a file as --truth.
    #[arg(long)]
    one_way: Option<u64>,
    /// Give it a demand between so many depots, of the second number of pairs.
    #[arg(long, value_delimiter = ',')]
    demand: Vec<u64>,
    /// The most that a cell may take.
    #[arg(long, default_value_t = 47)]
    cell_mib: u64,
    /// Load the graph in jobs of so many edges.
    #[arg(long, default_value_t = usize::MAX)]
    chunk: usize,
    /// The cells, as ROWSxCOLUMNS.
    #[arg(long, default_value = "1x3")]
    grid: String,
    /// Run under this many seeds, from the first one on. The graph stays the same.
    #[arg(long, default_value_t = 1)]
    seeds: u64,
    #[arg(long, default_value_t = 1)]
    first_seed: u64,
    /// After the load, run a job of each of these numbers of updates.
    #[arg(long, value_delimiter = ',')]
    updates: Vec<usize>,
    /// Judge the first result by a file of lines `vertex,score`, by the mean of several such files, by `exact` scores, or by
    /// the reference's estimate from `pairs:COUNT` or `sources:COUNT`. With none, later seeds are judged by the first.
    #[arg(long, value_delimiter = ',')]
    truth: Vec<String>,
    /// Draw this many samples whatever time and memory they cost, and print the first result as a file for --truth.
    #[arg(long)]
    make_truth: Option<u64>,
    /// Print the first result as lines `vertex,score`.
    #[arg(long)]
    print_scores: bool,
    /// Print the graph as lines `u,v,weight`, and do nothing else.
    #[arg(long)]
    print_graph: bool,
}

fn graph(arguments: &Arguments) -> Result<Vec<Route>> {
    let &Arguments { vertices, weights, tail, .. } = arguments;
    let mut routes = match (arguments.graph.as_str(), weights) {
        ("grid", Some(weights)) => routes::grid(vertices, weights, 1),
        ("small-world", Some(weights)) => routes::small_world(vertices, 2, weights, 1),
        ("ring", Some(weights)) => routes::ring(vertices, 2, weights, 1),
        ("complete", _) => support::complete(vertices as u64, weights.unwrap_or(1)),
        (name, _) => match Traffic::named(name, vertices, 1) {
            Some(traffic) => traffic.routes().to_vec(),
            None => routes::parse(&std::fs::read_to_string(name).with_context(|| format!("reading {name}"))?)?,
        },
    };
    routes.extend(support::tail(vertices as u64, tail));
    Ok(arguments.one_way.map(|percent| routes::one_way(&routes, percent, 1)).unwrap_or(routes))
}

fn scores(source: &str, seed: u64, mut traffic: Traffic) -> Result<BTreeMap<u64, f64>> {
    let (way, count) = source.split_once(':').unwrap_or((source, "0"));
    if ["exact", "pairs", "sources"].contains(&way) {
        let mut network = Network::default();
        network.extend(traffic.load(usize::MAX));
        return Ok(match way {
            "pairs" => network.estimate_by_pairs(count.parse()?, seed),
            "sources" => network.estimate(count.parse()?, seed, std::thread::available_parallelism()?.get()).scores,
            _ => network.betweenness(),
        });
    }
    let text = std::fs::read_to_string(source).with_context(|| format!("reading {source}"))?;
    let scored = |(vertex, score): (&str, &str)| Some((traffic.id(vertex.parse().ok()?), score.parse().ok()?));
    Ok(text.lines().filter_map(|line| scored(line.split_once(',')?)).collect())
}

/// The scores of one source, or the mean of several.
fn truth(sources: &[String], routes: &[Route]) -> Result<Option<BTreeMap<u64, f64>>> {
    let all = sources.iter().zip(1..).map(|(source, seed)| scores(source, seed, Traffic::new(routes.to_vec(), 1)));
    let all: Vec<BTreeMap<u64, f64>> = all.collect::<Result<_>>()?;
    let mean = |parts: &[BTreeMap<u64, f64>]| {
        let mut mean = BTreeMap::<u64, f64>::new();
        parts
            .iter()
            .flatten()
            .for_each(|(&vertex, score)| *mean.entry(vertex).or_default() += score / parts.len() as f64);
        mean
    };
    if all.len() > 1 {
        let (first, second) = (mean(&all[..all.len() / 2]), mean(&all[all.len() / 2..]));
        let mut best: Vec<u64> = first.keys().copied().collect();
        best.sort_by(|a, b| first[b].total_cmp(&first[a]));
        eprintln!("the halves of the truth agree on {:.3} of the top 1,000", recall(best, &second, 1_000));
    }
    Ok((!all.is_empty()).then(|| mean(&all)))
}

fn judge(result: &Published, truth: &BTreeMap<u64, f64>) {
    let errors = result.top.iter().filter_map(|ranked| Some((ranked.score - truth.get(&ranked.vertex)?).abs()));
    let (error, bound) = (errors.fold(0.0, f64::max), result.summary.error_bound);
    let recall = recall(result.top.iter().map(|ranked| ranked.vertex), truth, 1_000);
    let score = result.top.get(999).map_or(0.0, |ranked| ranked.score);
    eprintln!(
        "  recall {recall:.3}, largest error {error:.5} = {:.2} of the bound, 1,000th score {score:.5}",
        error / bound
    );
    let best = || result.top.iter().zip(&result.margins[0]).take(1_000);
    let within =
        best().filter(|&(it, &margin)| truth.get(&it.vertex).is_some_and(|truth| (it.score - truth).abs() <= margin));
    let mean = best().map(|(_, margin)| margin).sum::<f64>() / best().count() as f64;
    eprintln!(
        "  {} of the top 1,000 are within their margins, which average {:.2} of the bound",
        within.count(),
        mean / bound
    );
}

fn cpu_s() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn run(rig: &mut Rig, updates: &[Update]) -> Published {
    let (start, result) = (cpu_s(), rig.run(updates));
    let ((peak, room), summary) = (rig.peak_and_quota_bytes(), result.summary);
    let megabytes = |bytes: u64| bytes as f64 / 1e6;
    eprintln!(
        "{} updates: {} vertices, {} edges, {}, core {}, {} samples, bound {:.5}{}, best {:.5}, work {}, {} rounds, {:.2} CPU-s, \
         sent {:.0} MB, peak {:.1} of {:.1} MB",
        updates.len(),
        summary.vertices,
        summary.edges,
        summary.method().name(),
        summary.core_edges,
        summary.samples,
        summary.error_bound,
        if summary.is_rough() { " (rough)" } else { "" },
        result.top.first().map_or(0.0, |best| best.score),
        summary.contraction_work,
        result.rounds,
        cpu_s() - start,
        megabytes(result.sent_bytes),
        megabytes(peak),
        megabytes(room),
    );
    result
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let routes = graph(&arguments)?;
    if arguments.print_graph {
        print!("{}", routes.iter().map(|(a, b, weight)| format!("{a},{b},{weight}\n")).collect::<String>());
        return Ok(());
    }
    let (rows, columns) = arguments.grid.split_once('x').context("a grid is written like 4x5")?;
    let exact = (arguments.truth == ["exact"]).then(|| {
        let mut arcs = Arcs::new(arguments.one_way.is_some());
        arcs.extend(Traffic::new(routes.clone(), 1).load(usize::MAX));
        arcs.betweenness()
    });
    let mut truth = match &exact {
        Some(exact) => Some(exact.vertices.clone()),
        None => truth(&arguments.truth, &routes)?,
    };
    for seed in (arguments.first_seed..).take(arguments.seeds as usize) {
        let setup = support::measure(rows.parse()?, columns.parse()?, seed).setup();
        let mut measure = Betweenness::new(Setup { cell_bytes_max: arguments.cell_mib << 20, ..setup });
        if !arguments.demand.is_empty() {
            measure = measure.with_demand();
        }
        if let Some(samples) = arguments.samples {
            measure = measure.with_effort(Effort { samples, ..Effort::USUAL });
        }
        if let Some(pairs_max) = arguments.pairs {
            measure = measure.with_effort(Effort { pairs_max, ..Effort::USUAL });
        }
        if arguments.one_way.is_some() {
            measure = measure.directed();
        }
        if arguments.own_nodes {
            measure = measure.on_own_nodes();
        }
        if let Some(shared_mib) = arguments.shared_mib {
            let node_bytes = measure.setup().cell_bytes_max;
            measure = measure.on_shared_nodes(node_bytes, node_bytes.saturating_sub(shared_mib << 20));
        }
        if let Some(samples) = arguments.make_truth {
            measure = measure.on_shared_nodes(u64::MAX, 0).with_effort(Effort::of_samples(samples));
        }
        let (mut rig, traffic) = (Rig::new(measure), Traffic::new(routes.clone(), 1));
        let mut traffic = if arguments.graph.contains("tiered") { traffic.with_closing_hub(0) } else { traffic };
        let mut load = traffic.load(usize::MAX);
        if let [depots, pairs] = arguments.demand[..] {
            let depots = Vec::from_iter((0..depots).map(|at| load[mix(at) as usize % load.len()].src));
            let depot = |at| depots[mix(at) as usize % depots.len()];
            load.extend(
                (0..pairs)
                    .map(|at| Update::demand(depot(at), depot(!at), 1 + at as u32 % 100))
                    .filter(|it| it.src != it.dst),
            );
        }
        let mut result =
            load.chunks(arguments.chunk).fold(None, |_, chunk| Some(run(&mut rig, chunk))).context("no edges")?;
        truth.iter().for_each(|truth| judge(&result, truth));
        if let Some(exact) = &exact {
            eprintln!(
                "  recall of edges {:.3}",
                recall(result.top_edges.iter().map(|edge| edge.ends), &exact.edges, 1_000)
            );
        }
        truth.get_or_insert_with(|| result.top.iter().map(|ranked| (ranked.vertex, ranked.score)).collect());
        if arguments.print_scores || arguments.make_truth.is_some() {
            let numbers: BTreeMap<u64, u64> =
                routes.iter().flat_map(|&(a, b, _)| [a, b]).map(|it| (traffic.id(it), it)).collect();
            result.top.iter().for_each(|ranked| println!("{},{}", numbers[&ranked.vertex], ranked.score));
        }
        for &count in &arguments.updates {
            let best =
                |result: &Published| BTreeSet::from_iter(result.top.iter().take(1_000).map(|ranked| ranked.vertex));
            let before = best(&std::mem::replace(&mut result, run(&mut rig, &traffic.stream(count))));
            eprintln!("  {} are new in the top 1,000", best(&result).difference(&before).count());
        }
    }
    Ok(())
}
