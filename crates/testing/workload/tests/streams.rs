//! The workloads are what their descriptions say: seeded, steady, tight, and hostile to published pairs.

use std::collections::HashSet;

use roundhouse_model::{Op, Update, mix};
use roundhouse_workload::reference::{Graph, Indexed};
use roundhouse_workload::{Edge, Workload, adversarial};

/// Loads the workload and publishes a maximum matching to it.
fn loaded(mut workload: Workload) -> (Workload, Graph, Vec<Edge>) {
    let mut graph = Graph::default();
    graph.extend(workload.load(usize::MAX));
    let pairs = Indexed::new(graph.edges()).maximum_pairs();
    pairs.iter().for_each(|&(left, right)| workload.paired(left, right));
    (workload, graph, pairs)
}

fn greedy_quality(edges: Vec<Edge>) -> f64 {
    let graph = Indexed::new(edges);
    graph.greedy_pairs().len() as f64 / graph.maximum() as f64
}

#[test]
fn a_seed_means_one_stream() {
    let stream = |seed| loaded(Workload::wide(20_000, seed)).0.stream(50_000);
    assert_eq!(stream(1), stream(1));
    assert_ne!(stream(1), stream(2));
}

#[test]
fn dense_keeps_its_size_at_any_scale_and_never_reuses_an_id() {
    for edges in [1, 50, 1_000, 100_000] {
        let (mut workload, mut graph, _) = loaded(Workload::dense(edges, 3));
        let mut gone = HashSet::new();
        for _ in 0..20 {
            for update in workload.stream(edges / 4 + 1) {
                match update.op {
                    Op::Insert => assert!(!gone.contains(&update.src) && !gone.contains(&update.dst)),
                    Op::Delete => assert!(graph.contains(update.src, update.dst)),
                    _ => assert!(gone.insert(update.src)),
                }
                graph.apply(update);
            }
            assert_eq!(graph.edge_count(), edges);
        }
    }
}

#[test]
fn bookings_take_both_ends_of_published_pairs() {
    let (mut workload, mut graph, pairs) = loaded(Workload::dense(100_000, 4));
    graph.extend(workload.stream(20_000));
    let (lefts, rights): (HashSet<u64>, HashSet<u64>) = graph.edges().unzip();
    let both_left = pairs.iter().filter(|(left, right)| !lefts.contains(left) && !rights.contains(right)).count();
    let one_left = pairs.iter().filter(|(left, right)| lefts.contains(left) != rights.contains(right)).count();
    assert!(both_left > 50 && one_left < both_left / 4, "{both_left} pairs were booked, and {one_left} broken");
}

#[test]
fn a_storm_deletes_published_pairs_and_the_stream_makes_up_for_them() {
    let fixed = Workload::fixed(adversarial::paths(100_000, 5), 5);
    for (mut workload, mut graph, pairs) in [Workload::dense(100_000, 5), fixed].map(loaded) {
        let published: HashSet<Update> = pairs.iter().map(|&(left, right)| Update::delete(left, right)).collect();
        let edges = graph.edge_count();
        let storm: HashSet<Update> = [workload.storm(None), workload.storm(Some(500))].concat().into_iter().collect();
        assert_eq!(storm.len(), edges.div_ceil(100) + 500);
        assert!(storm.is_subset(&published));
        graph.extend(storm);
        graph.extend(workload.stream(10_000));
        assert!(graph.edge_count() >= edges - edges / 200 - 1);
    }
}

#[test]
fn the_hub_is_freed_and_deleted_and_returns_on_the_other_side() {
    let (mut workload, mut graph, pairs) = loaded(Workload::wide(50_000, 6));
    assert_eq!(graph.edge_count(), 50_000);
    let mut rights: Vec<u64> = graph.edges().map(|(_, right)| right).collect();
    rights.sort_unstable();
    let hub = rights.chunk_by(|a, b| a == b).find(|edges| edges.len() == 5_000).expect("a hub")[0];
    let &(partner, _) = pairs.iter().find(|&&(_, right)| right == hub).expect("its pair");

    let stream = workload.stream(10_500);
    assert!(stream.contains(&Update::delete(partner, hub)));
    assert!(stream.contains(&Update::on_vertex(Op::DeleteRight, hub)));
    graph.extend(stream);
    assert!(graph.edges().all(|(_, right)| right != hub));
    assert!(graph.edges().filter(|&(left, _)| left == hub).count() > 4_900);
}

#[test]
fn a_maximal_matching_is_well_short_of_the_maximum() {
    for workload in [Workload::dense(700_000, 7), Workload::wide(200_000, 7)] {
        let mut edges: Vec<Edge> = loaded(workload).1.edges().collect();
        edges.sort_by_key(|&(left, right)| mix(left ^ right));
        assert!(greedy_quality(edges) < 0.9);
    }
    assert!(greedy_quality(adversarial::half(100_000, 7)) < 0.51);
    assert!(greedy_quality(adversarial::nested(100_000, 7)) < 0.8);
    assert!(greedy_quality(adversarial::layers(100_000, 7)) < 0.85);
    assert!(greedy_quality(adversarial::paths(100_000, 7)) < 0.9);
}
