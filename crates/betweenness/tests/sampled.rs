//! Larger graphs: the error bound is honest, changes are followed, and a replay is the same to the bit.

mod support;

use std::collections::BTreeMap;

use roundhouse_betweenness::{Betweenness, Effort, Summary};
use roundhouse_workload::reference::{Network, recall};
use roundhouse_workload::routes::{self, Route, Traffic};

use self::support::{Published, Rig, cramped, inserts, measure};

fn error(result: &Published, truth: &BTreeMap<u64, f64>) -> f64 {
    result.top.iter().map(|ranked| (ranked.score - truth[&ranked.vertex]).abs()).fold(0.0, f64::max)
}

fn network_of(routes: &[Route]) -> Network {
    let mut network = Network::default();
    network.extend(inserts(routes.to_vec()));
    network
}

#[test]
fn roads_stay_within_the_bound_as_they_change() {
    let (mut rig, mut network) = (Rig::new(measure(1, 3, 1)), Network::default());
    let mut traffic = Traffic::new(routes::roads(6_000, 1), 1);
    for updates in [traffic.load(usize::MAX), traffic.stream(300), traffic.stream(600)] {
        let result = rig.run(&updates);
        network.extend(updates);
        let (truth, summary) = (network.betweenness(), result.summary);
        assert_eq!((summary.vertices as usize, summary.graph_digest), (truth.len(), network.digest()));
        assert!(summary.core_edges > 0 && summary.error_bound < 0.01, "{summary:?}");
        assert!(error(&result, &truth) <= summary.error_bound);
        assert!(recall(result.top.iter().map(|ranked| ranked.vertex), &truth, 1_000) >= 0.97);
    }
}

/// The claim is 90%. At that rate, more than 6 misses in 24 would have a chance of under 1%.
fn assert_covered(routes: Vec<Route>, measure: impl Fn(u64) -> Betweenness, bound_max: f64) -> Summary {
    let (truth, updates) = (network_of(&routes).betweenness(), inserts(routes));
    let results: Vec<Published> = (0..24).map(|seed| Rig::new(measure(seed)).run(&updates)).collect();
    let misses = results.iter().filter(|result| error(result, &truth) > result.summary.error_bound).count();
    assert!(misses <= 6, "{misses} misses");
    assert!(results.iter().all(|result| (1e-9..bound_max).contains(&result.summary.error_bound)));
    results[0].summary
}

#[test]
fn the_bound_of_a_core_covers_the_error_under_many_seeds() {
    for routes in [routes::roads(5_000, 2), routes::hub_and_spoke(5_000, 2), routes::grid(4_300, 3, 2)] {
        let summary = assert_covered(routes, |seed| measure(2, 2, seed).with_effort(Effort::of_samples(256)), 0.1);
        assert!(summary.core_edges > 0);
    }
}

#[test]
fn so_does_it_with_few_sources_and_by_waves() {
    let effort = Effort { visits_per_cell: 200_000, ..Effort::USUAL };
    let few = assert_covered(routes::roads(5_000, 3), |seed| measure(2, 2, seed).with_effort(effort), 0.2);
    assert!(few.core_edges > 0 && few.samples < 200, "{few:?}");
    let waves =
        assert_covered(routes::small_world(5_000, 2, 1, 3), |seed| cramped(4, 4, seed).with_effort(effort), 0.6);
    assert_eq!((waves.core_edges, waves.samples), (0, 16));
}

#[test]
fn reloaded_cells_go_on_bit_for_bit() {
    let [mut steady, mut reloaded] = [(); 2].map(|()| Rig::new(measure(2, 2, 3).with_effort(Effort::of_samples(128))));
    let mut traffic = Traffic::new(routes::roads(30_000, 3), 3);
    let mut batches = vec![traffic.load(20_000), traffic.load(usize::MAX)];
    batches.extend([1, 0, 2_000, 50].map(|count| traffic.stream(count)));
    // A new town, whose vertices have no neighbours to take their places from.
    batches.extend([inserts(routes::roads(1_500, 4)), traffic.stream(10)]);
    let mut rounds = Vec::new();
    for updates in batches {
        let result = steady.run(&updates);
        assert_eq!(result, reloaded.run(&updates));
        rounds.push(result.rounds);
        reloaded.reload();
    }
    assert_eq!(steady.reload(), reloaded.reload());
    assert!(rounds[1] <= 40 && rounds[2..7].iter().all(|&warm| warm <= 12), "{rounds:?}");
    assert!((13..=40).contains(&rounds[7]), "the order was not renewed: {rounds:?}");
}

#[test]
fn only_the_touched_regions_are_done_again() {
    let mut rig = Rig::new(measure(2, 2, 4).with_effort(Effort::of_samples(128)));
    let mut traffic = Traffic::new(routes::roads(200_000, 4), 4);
    let cold = rig.run(&traffic.load(usize::MAX)).summary.contraction_work;
    let warm = rig.run(&traffic.stream(3)).summary.contraction_work;
    assert!(0 < warm && warm < cold / 5, "{warm} of {cold}");
}
