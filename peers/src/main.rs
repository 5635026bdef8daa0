//! Other ways to keep a matching current, measured on the stream of `roundhouse bench dense`.
//!
//! The peers get every advantage: one process, nothing saved to disk, no HTTP, no cap on memory, and a clock that runs
//! only while they work. See `trial` for how freshness is taken.

mod differential;
mod scratch;
mod store;
mod trial;

use clap::{Parser, ValueEnum};
use roundhouse_model::Update;
use roundhouse_workload::Edge;

/// Differential dataflow allocates a great deal, and its own benchmarks use this allocator.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Something that keeps a matching.
trait Peer {
    /// Takes in a batch, and returns the whole matching and how many seconds of work that took.
    fn update(&mut self, batch: &[Update]) -> (Vec<Edge>, f64);
    /// The graph that it has been given.
    fn store(&self) -> &store::Store;
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Kind {
    /// A greedy matching, kept up by differential-dataflow.
    Differential,
    /// A greedy matching, from scratch for each batch, on one thread.
    Greedy,
    /// A maximum matching by Hopcroft-Karp, from scratch for each batch, on one thread.
    Exact,
}

impl Kind {
    fn start(self, threads: usize) -> Box<dyn Peer> {
        match self {
            Self::Differential => Box::new(differential::Differential::start(threads)),
            Self::Greedy => Box::new(scratch::Scratch::new(store::Store::greedy_pairs)),
            Self::Exact => Box::new(scratch::Scratch::new(store::Store::maximum_pairs)),
        }
    }
}

/// Loads the dense graph into a peer, and streams updates to it at each rate in turn.
#[derive(Parser)]
struct Args {
    #[arg(value_enum)]
    peer: Kind,
    #[arg(long, default_value_t = 5_000_000)]
    edges: usize,
    /// Updates a second.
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
    let (mut trial, load_s) = trial::Trial::load(args.peer.start(args.threads), args.edges, args.seed)?;
    println!("{:?} on {} edges: loaded in {load_s:.1} s, quality {:.4}", args.peer, args.edges, trial.quality());
    for rate in args.rates {
        println!("{rate}/s: {}", trial.stream(rate.into(), args.seconds)?);
    }
    let peak_kib = procfs::process::Process::myself()?.status()?.vmhwm.unwrap_or_default();
    println!(
        "quality {:.4}; peak memory {} MiB, with the generator's and the checks'",
        trial.quality(),
        peak_kib >> 10
    );
    Ok(())
}

#[test]
fn every_peer_keeps_a_maximal_matching_and_only_the_exact_one_a_maximum() {
    for (kind, qualities) in [(Kind::Differential, 0.5..0.97), (Kind::Greedy, 0.5..0.97), (Kind::Exact, 1.0..1.1)] {
        let (mut trial, _) = trial::Trial::load(kind.start(2), 50_000, 1).unwrap();
        trial.stream(100_000.0, 0.2).unwrap();
        assert!(qualities.contains(&trial.quality()), "{kind:?}");
        assert!(trial.is_maximal(), "{kind:?}");
    }
}
