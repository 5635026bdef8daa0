//! Prints how hard a workload is, after its load and after as many updates again, and how fast it is generated.
//!
//!     cargo run --release -p roundhouse-workload --example describe -- dense 50000000
//!
//! In place of a family it takes `all`, or the path of a CSV file of `left,right,weight`.

use std::time::Instant;

use roundhouse_model::Op;
use roundhouse_workload::reference::Graph;
use roundhouse_workload::{Edge, FAMILIES, Workload, parse_weighted_edges};
use rustc_hash::FxHashMap;

fn main() {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let edges: usize = args.get(1).and_then(|edges| edges.parse().ok()).expect("usage: describe FAMILY EDGES");
    if let Ok(text) = std::fs::read_to_string(&args[0]) {
        return follow(Workload::listed(parse_weighted_edges(&text).expect("it is a list of edges"), 1), edges);
    }
    for family in FAMILIES.iter().filter(|family| [family.name, "all"].contains(&&*args[0])) {
        println!("{}", family.name);
        follow((family.make)(edges, 1), edges);
    }
}

fn follow(mut workload: Workload, edges: usize) {
    let mut graph = Graph::new(workload.is_weighted());
    graph.extend(workload.load(usize::MAX));
    for _ in 0..2 {
        describe(&graph).into_iter().for_each(|(left, right)| workload.paired(left, right));
        let started = Instant::now();
        let stream = workload.stream(edges / 2);
        let rate = stream.len() as f64 / started.elapsed().as_secs_f64();
        let share = |op| stream.iter().filter(|update| update.op == op).count() as f64 / stream.len() as f64;
        println!("  streamed {rate:.0}/s: {:.3} inserts, {:.3} deletes of edges", share(Op::Insert), share(Op::Delete));
        graph.extend(stream);
    }
    describe(&graph);
}

/// Prints one line, and returns an optimum.
fn describe(graph: &Graph) -> Vec<Edge> {
    let mut degrees = [FxHashMap::<u64, u32>::default(), FxHashMap::default()];
    for (left, right) in graph.edges() {
        *degrees[0].entry(left).or_default() += 1;
        *degrees[1].entry(right).or_default() += 1;
    }
    let slots: u32 = degrees[1].keys().map(|&right| graph.capacity(right)).sum();
    let mut all: Vec<u32> = degrees.iter().flat_map(|side| side.values().copied()).collect();
    all.sort_unstable();
    let (problem, started) = (graph.problem(), Instant::now());
    let optimum = problem.optimum();
    println!(
        "  {} edges, {} loads, {slots} slots, degrees p1/p50/p99/max {:?}; optimum {} in {} pairs ({:.1?}), greedy {:.3}",
        graph.edge_count(),
        degrees[0].len(),
        [1, 50, 99, 100].map(|percent| all[(all.len() - 1) * percent / 100]),
        optimum.weight,
        optimum.pairs.len(),
        started.elapsed(),
        problem.greedy().weight as f64 / optimum.weight as f64,
    );
    optimum.pairs
}
