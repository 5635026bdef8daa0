//! Prints how hard a workload is, after its load and after as many updates again, and how fast it is generated.
//!
//!     cargo run --release -p roundhouse-workload --example describe -- dense 50000000

use std::time::Instant;

use roundhouse_model::{Op, mix};
use roundhouse_workload::reference::{Graph, Indexed};
use roundhouse_workload::{Edge, Workload, adversarial};
use rustc_hash::FxHashMap;

fn main() {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let edges: usize = args.get(1).and_then(|edges| edges.parse().ok()).expect("usage: describe SHAPE EDGES");
    let mut workload = match args[0].as_str() {
        "dense" => Workload::dense(edges, 1),
        "wide" => Workload::wide(edges, 1),
        "nested" => Workload::fixed(adversarial::nested(edges, 1), 1),
        "half" => Workload::fixed(adversarial::half(edges, 1), 1),
        "paths" => Workload::fixed(adversarial::paths(edges, 1), 1),
        "layers" => Workload::fixed(adversarial::layers(edges, 1), 1),
        other => panic!("no shape is called {other}"),
    };
    let (mut graph, started) = (Graph::default(), Instant::now());
    let load = workload.load(usize::MAX);
    println!("load generated in {:.1?}", started.elapsed());
    let arrivals = Indexed::new(load.iter().map(|update| (update.src, update.dst)));
    println!("greedy in the order of arrival: {} pairs", arrivals.greedy_pairs().len());
    graph.extend(load);
    for _ in 0..2 {
        describe(&graph).into_iter().for_each(|(left, right)| workload.paired(left, right));
        let started = Instant::now();
        let stream = workload.stream(edges / 2);
        let rate = stream.len() as f64 / started.elapsed().as_secs_f64();
        let share = |op| stream.iter().filter(|update| update.op == op).count() as f64 / stream.len() as f64;
        println!("streamed {rate:.0}/s: {:.3} inserts, {:.3} deletes of edges", share(Op::Insert), share(Op::Delete));
        graph.extend(stream);
    }
    describe(&graph);
}

/// Prints one line, and returns a maximum matching.
fn describe(graph: &Graph) -> Vec<Edge> {
    let mut edges: Vec<Edge> = graph.edges().collect();
    let mut degrees = [FxHashMap::<u64, u32>::default(), FxHashMap::default()];
    for &(left, right) in &edges {
        *degrees[0].entry(left).or_default() += 1;
        *degrees[1].entry(right).or_default() += 1;
    }
    let started = Instant::now();
    let pairs = Indexed::new(edges.iter().copied()).maximum_pairs();
    let elapsed = started.elapsed();
    let quality = |edges: &[Edge]| Indexed::new(edges.iter().copied()).greedy_pairs().len() as f64 / pairs.len() as f64;
    edges.sort_by_cached_key(|&(left, right)| mix(mix(left) ^ right));
    let random = quality(&edges);
    edges.sort_by_cached_key(|(left, right)| {
        let (a, b) = (degrees[0][left], degrees[1][right]);
        (a.min(b), a.max(b))
    });
    let mut all: Vec<u32> = degrees.iter().flat_map(|side| side.values().copied()).collect();
    all.sort_unstable();
    println!(
        "{} edges, {} vertices, degrees p1/p50/p99/max {:?}, maximum {} (in {elapsed:.1?}), greedy at random {random:.3}, \
         lowest degree first {:.3}",
        edges.len(),
        all.len(),
        [1, 50, 99, 100].map(|percent| all[(all.len() - 1) * percent / 100]),
        pairs.len(),
        quality(&edges),
    );
    pairs
}
