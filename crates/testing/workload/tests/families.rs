//! Every family keeps its size and its difficulty under its own stream.

use roundhouse_model::Op;
use roundhouse_workload::reference::Graph;
use roundhouse_workload::{FAMILIES, Workload};

const EDGES: usize = 20_000;

/// Loads the workload, and streams as many updates again in ten parts, with a storm and an optimum published for each.
fn streamed(mut workload: Workload) -> (Graph, Graph) {
    let mut graph = Graph::new(workload.is_weighted());
    graph.extend(workload.load(usize::MAX));
    let loaded = graph.clone();
    for _ in 0..10 {
        graph.problem().optimum().pairs.into_iter().for_each(|(left, right)| workload.paired(left, right));
        for update in [workload.storm(Some(20)), workload.stream(EDGES / 10)].concat() {
            assert!(update.op != Op::Insert || update.weight == 1 || (workload.is_weighted() && update.weight > 0));
            graph.apply(update);
        }
    }
    (loaded, graph)
}

#[test]
fn every_family_has_about_the_edges_asked_for_and_keeps_its_size() {
    for family in FAMILIES {
        let (loaded, graph) = streamed((family.make)(EDGES, 1));
        for edges in [loaded.edge_count(), graph.edge_count()] {
            assert!(edges.abs_diff(EDGES) < EDGES / 7, "{} has {edges} edges", family.name);
        }
        assert!(graph.capacities().count() <= loaded.capacities().count() * 3 / 2, "{} leaks capacities", family.name);
        assert_ne!(graph.digest(), loaded.digest());
    }
}

#[test]
fn every_family_can_be_tiny() {
    for (family, edges) in FAMILIES.iter().flat_map(|family| [(family, 1), (family, 30)]) {
        let mut workload = (family.make)(edges, 1);
        assert!(!workload.load(usize::MAX).is_empty() && workload.stream(100).len() >= 100, "{}", family.name);
    }
}

#[test]
fn heaviest_first_gets_half_of_the_trap_even_as_its_prices_drift() {
    let (loaded, graph) = streamed(Workload::named("greedy-trap", EDGES, 2).unwrap());
    for problem in [loaded.problem(), graph.problem()] {
        assert!((problem.greedy().weight as f64) < 0.56 * problem.optimum().weight as f64);
    }
}

#[test]
fn prices_of_edges_that_stay_drift_and_magnitudes_are_far_apart() {
    let (loaded, graph) = streamed(Workload::named("magnitudes", EDGES, 3).unwrap());
    let has_drifted = |&(left, right, weight): &_| graph.weight(left, right).is_some_and(|now| now != weight);
    assert!(loaded.weighted_edges().filter(has_drifted).count() > EDGES / 50);
    let weights = || graph.weighted_edges().map(|edge| edge.2);
    assert!(weights().min() < Some(5) && weights().max() > Some(500_000));
}

#[test]
fn the_giant_keeps_its_edges_to_half_of_the_loads() {
    let (loaded, graph) = streamed(Workload::named("weighted-giant", EDGES, 4).unwrap());
    let (giant, capacity) = loaded.capacities().max_by_key(|&(_, capacity)| capacity).unwrap();
    assert_eq!(graph.lefts_of(giant).count(), loaded.lefts_of(giant).count());
    assert!(graph.capacity(giant) == capacity && graph.lefts_of(giant).count() > 2 * capacity as usize);
}
