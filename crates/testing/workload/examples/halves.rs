//! Prints how well the two halves of the reference's estimate agree on the top 1,000 of a route graph.
//!
//!     cargo run --release -p roundhouse-workload --example halves -- tiered 3000000 256

use std::time::Instant;

use roundhouse_workload::reference::Network;
use roundhouse_workload::routes::Traffic;

fn main() {
    const USAGE: &str = "usage: halves FAMILY VERTICES SOURCES";
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [vertices, sources] = [1, 2].map(|at| args.get(at).and_then(|count| count.parse().ok()).expect(USAGE));
    let mut network = Network::default();
    network.extend(Traffic::named(&args[0], vertices, 1).expect(USAGE).load(usize::MAX));
    let (threads, started) = (std::thread::available_parallelism().map_or(1, usize::from), Instant::now());
    let agreement = network.estimate(sources, 1, threads).agreement(1_000);
    let (edges, elapsed) = (network.edge_count(), started.elapsed());
    println!("{}, {edges} edges: the halves of {sources} sources agree to {agreement:.3} ({elapsed:.0?})", args[0]);
}
