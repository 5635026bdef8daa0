//! Other ways to keep a matching current, measured on the stream of `roundhouse bench dense`.
//!
//! The peers get every advantage: one process, nothing saved to disk, no HTTP, no cap on memory, and a clock that runs
//! only while they work. See `trial` for how freshness is taken.

mod differential;
mod scratch;
mod store;
mod trial;

use anyhow::ensure;
use clap::{Parser, ValueEnum};
use roundhouse_model::Update;
use roundhouse_workload::Edge;

use differential::Differential;

/// No higher rate is tried after one whose median freshness was over this. A high p99 alone may be one hiccup.
const MEDIAN_FRESHNESS_S_MAX: f64 = 1.5;

/// Differential dataflow allocates a great deal, and its own benchmarks use this allocator.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Something that keeps a matching.
trait Peer {
    /// Takes in a batch.
    fn update(&mut self, batch: &[Update]) -> Outcome;
    /// The graph that it has been given.
    fn store(&self) -> &store::Store;
}

/// How one batch changed a peer's matching, and how long the peer worked on it.
struct Outcome {
    undone: Vec<Edge>,
    made: Vec<Edge>,
    seconds: f64,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Kind {
    /// A greedy matching of the graph, kept up by differential-dataflow.
    Differential,
    /// The same system, but with each matching fed back, so that only what a batch has freed is matched again.
    Feedback,
    /// A greedy matching, from scratch for each batch, on one thread.
    Greedy,
    /// A maximum matching by Hopcroft-Karp, from scratch for each batch, on one thread.
    Exact,
}

impl Kind {
    /// The size of batch in which it loads fastest. Feedback must take each batch out of its fixed point again.
    fn load_batch_edges(self) -> usize {
        if matches!(self, Self::Feedback) { 500_000 } else { usize::MAX }
    }

    fn start(self, threads: usize) -> Box<dyn Peer> {
        match self {
            Self::Differential => Box::new(Differential::start(differential::fixed_point, threads)),
            Self::Feedback => Box::new(Differential::start(differential::feedback, threads)),
            Self::Greedy => Box::new(scratch::Scratch::new(store::Store::greedy_pairs)),
            Self::Exact => Box::new(scratch::Scratch::new(store::Store::maximum_pairs)),
        }
    }
}

/// Loads the dense graph into a peer, and streams updates to it at each rate in turn, until it falls behind.
#[derive(Parser)]
struct Args {
    #[arg(value_enum)]
    peer: Kind,
    #[arg(long, default_value_t = 5_000_000)]
    edges: usize,
    /// Updates a second, lowest first.
    #[arg(long, value_delimiter = ',', default_value = "500000", value_parser = clap::value_parser!(u32).range(1..))]
    rates: Vec<u32>,
    /// How long each rate lasts.
    #[arg(long, default_value_t = 30.0)]
    seconds: f64,
    /// Differential's workers.
    #[arg(long, default_value_t = 8)]
    threads: usize,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let (mut trial, load_s) =
        trial::Trial::load(args.peer.start(args.threads), args.edges, args.peer.load_batch_edges(), args.seed)?;
    println!("{:?} on {} edges: loaded in {load_s:.1} s", args.peer, args.edges);
    for rate in args.rates {
        trial.settle()?;
        let figures = trial.stream(rate.into(), args.seconds)?;
        println!("{}k/s: {figures}", f64::from(rate) / 1e3);
        if figures.freshness_s(50) > MEDIAN_FRESHNESS_S_MAX {
            break;
        }
    }
    let peak_kib = procfs::process::Process::myself()?.status()?.vmhwm.unwrap_or_default();
    ensure!(trial.is_maximal(), "the last matching is not maximal");
    println!("quality {:.3}; peak memory {} MiB", trial.quality(), peak_kib >> 10);
    // Taking gigabytes apart piece by piece would last longer than the run.
    std::process::exit(0)
}

#[test]
fn every_peer_keeps_a_maximal_matching_and_only_the_exact_one_a_maximum() {
    for &kind in Kind::value_variants() {
        let (mut trial, _) = trial::Trial::load(kind.start(2), 50_000, kind.load_batch_edges(), 1).unwrap();
        trial.stream(100_000.0, 0.2).unwrap();
        let qualities = if matches!(kind, Kind::Exact) { 1.0..1.1 } else { 0.5..0.97 };
        assert!(qualities.contains(&trial.quality()), "{kind:?}");
        assert!(trial.is_maximal(), "{kind:?}");
    }
}
