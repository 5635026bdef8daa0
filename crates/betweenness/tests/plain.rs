//! Graphs that do not contract: each way of searching them is unbiased and honest, and ends in bounded rounds.

mod support;

use roundhouse_betweenness::{Betweenness, Effort};
use roundhouse_model::mix;
use roundhouse_workload::reference::recall;
use roundhouse_workload::routes::{self, Route};

use self::support::{Rig, assert_covered, cramped, inserts, measure, tail, true_scores};

const GATHERED: Effort = Effort { samples: 256, samples_max: 256, visits_per_cell: 500_000, ..Effort::USUAL };
const FETCHED: Effort = Effort { gathered_edges_max: 0, ..GATHERED };
const BANDS: Effort = Effort { visits_per_cell: 1_000_000, rim_hops_max: 8, ..FETCHED };
const WAVES: Effort = Effort { pairs_max: 0, rim_hops_max: 0, sent_bytes_per_cell: 32 << 20, ..FETCHED };

fn with(effort: Effort) -> impl Fn(u64) -> Betweenness {
    move |seed| measure(2, 2, seed).with_effort(effort)
}

/// A small world with many ties, a hub too large for one home, and a few vertices apart from the rest.
fn small_world() -> Vec<Route> {
    let spokes = (0..4_200).step_by(14).map(|vertex| (5_000, vertex, 2));
    let apart = (6_000..6_020).map(|vertex| (vertex, vertex + 1, 1));
    routes::small_world(4_200, 2, 30, 1).into_iter().chain(spokes).chain(apart).collect()
}

#[test]
fn a_small_world_is_covered_by_pairs_and_by_waves() {
    let routes = small_world();
    let graph = (&routes[..], &true_scores(&routes));
    let gathered = assert_covered(graph, with(GATHERED), 0.05);
    assert!(gathered.summary.samples > 2_000 && gathered.rounds <= 40, "{:?}", gathered.summary);
    let fetched = assert_covered(graph, with(FETCHED), 0.08);
    assert!(fetched.summary.samples > 500 && (40..150).contains(&fetched.rounds), "{:?}", fetched.summary);
    let waves = assert_covered(graph, with(WAVES), 0.25);
    assert!(waves.summary.samples >= 40 && waves.error(graph.1) < 0.06, "{:?}", waves.summary);
}

/// With this many samples, a bias of a twentieth of the best score would pass the bound.
#[test]
fn many_samples_find_the_best_vertices() {
    let routes = small_world();
    let truth = true_scores(&routes);
    for effort in [GATHERED, FETCHED, Effort { sent_bytes_per_cell: 256 << 20, rounds_max: 20_000, ..WAVES }] {
        let effort = Effort { visits_per_cell: 8_000_000, ..effort };
        let result = Rig::new(measure(2, 2, 1).on_own_nodes().with_effort(effort)).run(&inserts(routes.clone()));
        assert!(result.error(&truth) <= result.summary.error_bound, "{:?}", result.summary);
        assert!(recall(result.top.iter().map(|ranked| ranked.vertex), &truth, 100) >= 0.8, "{:?}", result.summary);
    }
}

#[test]
fn a_grid_is_covered_by_sources() {
    let routes = routes::grid(4_300, 1, 1);
    let result = assert_covered((&routes, &true_scores(&routes)), with(GATHERED), 0.05);
    assert!(result.summary.core_edges == 0 && result.summary.samples < 200, "{:?}", result.summary);
}

/// A grid with many ties, a wall with one gate, a few long edges, and a few vertices apart from the rest.
fn town(side: u64) -> Vec<Route> {
    let is_open = |&(a, b, _): &Route| !(b == a + 1 && b % side == side / 3 && b / side != side / 4);
    let heavier = |(a, b, weight): Route| (a, b, if mix(a + b).is_multiple_of(20) { 2 } else { weight });
    let long = (0..side * (side - 3)).step_by(997).map(|vertex| (vertex, vertex + 3 * side, 3 + vertex as u32 % 40));
    let apart = (side * side..side * side + 20).map(|vertex| (vertex, vertex + 1, 1));
    routes::grid((side * side) as usize, 1, 1)
        .into_iter()
        .filter(is_open)
        .map(heavier)
        .chain(long)
        .chain(apart)
        .collect()
}

#[test]
fn a_grid_is_covered_in_bands() {
    let routes = town(70);
    let truth = true_scores(&routes);
    let result = assert_covered((&routes, &truth), with(BANDS), 0.3);
    // Sources at even steps err far less than the bound, which takes them to be independent.
    assert!(result.error(&truth) < 0.03 && result.rounds < 200, "{:?}", result.summary);
}

/// The sources are the same, so only rounding may differ. Distances pass 32 bits, too.
#[test]
fn the_width_of_the_bands_changes_no_score() {
    let updates = inserts(town(90).into_iter().map(|(a, b, weight)| (a, b, weight << 26)).collect());
    let [narrow, wide] = [7, 20].map(|rim_hops_max| {
        let effort = Effort { rim_hops_max, visits_per_cell: 1 << 30, ..BANDS };
        Rig::new(measure(2, 2, 1).on_own_nodes().with_effort(effort)).run(&updates)
    });
    assert!(narrow.summary.samples == 256 && wide.summary.samples == 256 && narrow.rounds != wide.rounds);
    let scores = wide.top.iter().map(|ranked| (ranked.vertex, ranked.score)).collect();
    assert!(narrow.top.len() == wide.top.len() && narrow.error(&scores) < 1e-7, "{}", narrow.error(&scores));
}

#[test]
fn bands_turn_back_and_say_how_much_they_missed() {
    let routes = town(70);
    let result = Rig::new(with(Effort { rounds_max: 16, ..BANDS })(1)).run(&inserts(routes.clone()));
    let error = result.error(&true_scores(&routes));
    assert!(0.2 < error && error <= result.summary.error_bound, "{error}, {:?}", result.summary);
}

/// The first few sources are likely to be on lone edges, whose bands fit. They once made up the whole sample.
#[test]
fn bands_give_way_if_only_a_few_sources_fit() {
    let apart = (0..20_000).map(|at| (100_000 + 2 * at, 100_001 + 2 * at, 1));
    let updates = inserts(routes::ring(14_000, 4, 1, 1).into_iter().chain(apart).collect());
    for seed in 0..4 {
        let summary =
            Rig::new(with(Effort { rim_hops_max: 48, visits_per_cell: 8_000_000, pairs_max: 8_000, ..BANDS })(seed))
                .run(&updates)
                .summary;
        assert!(summary.core_edges == 0 && summary.samples > 1_000 && summary.error_bound < 0.01, "{summary:?}");
    }
}

/// All vertices of a torus are alike, so any one source must give the scores their true sum, however ties are shared.
#[test]
fn every_source_of_a_torus_gives_the_true_sum() {
    const SIDE: u64 = 66;
    let steps = |at: u64| [(at, at / SIDE * SIDE + (at + 1) % SIDE, 7), (at, (at + SIDE) % (SIDE * SIDE), 7)];
    let updates = inserts((0..SIDE * SIDE).flat_map(steps).collect());
    let mean_hops = (SIDE * SIDE * SIDE / 2) as f64 / (SIDE * SIDE - 1) as f64;
    // Between bands, flow travels in single precision.
    for (effort, rounding) in
        [(GATHERED, 1e-9), (BANDS, 1e-5), (Effort { sent_bytes_per_cell: 2 << 20, ..WAVES }, 1e-9)]
    {
        let result = Rig::new(with(effort)(1)).run(&updates);
        let sum: f64 = result.top.iter().map(|ranked| ranked.score).sum();
        assert!(result.summary.core_edges == 0 && (sum - (mean_hops - 1.0)).abs() < rounding, "{sum}");
    }
}

/// The sources are the same, so only rounding may differ.
#[test]
fn a_lane_for_only_the_reached_vertices_changes_no_score() {
    let apart = (0..120_000).map(|at| (100_000 + 2 * at, 100_001 + 2 * at, 1));
    let updates = inserts(routes::small_world(30_000, 2, 3, 1).into_iter().chain(apart).collect());
    let effort = Effort { sent_bytes_per_cell: 512 << 20, rounds_max: 20_000, ..WAVES };
    let [short, whole] = [cramped(1, 1, 1), measure(1, 1, 1)].map(|it| Rig::new(it.with_effort(effort)).run(&updates));
    let scores = whole.top.iter().map(|ranked| (ranked.vertex, ranked.score)).collect();
    assert_eq!((short.summary.samples, short.top.len()), (whole.summary.samples, whole.top.len()));
    assert!(short.top.len() > 1_000 && short.error(&scores) < 1e-12, "{}", short.error(&scores));
}

#[test]
fn waves_turn_back_on_a_long_path_and_say_how_much_they_missed() {
    let routes: Vec<Route> = routes::small_world(4_000, 4, 3, 1).into_iter().chain(tail(4_000, 1_500)).collect();
    let effort = Effort { rounds_max: 200, sent_bytes_per_cell: 16 << 20, ..WAVES };
    let result = Rig::new(with(effort)(1)).run(&inserts(routes.clone()));
    let error = result.error(&true_scores(&routes));
    assert!(result.rounds < 260, "{} rounds", result.rounds);
    assert!(0.3 < error && error <= result.summary.error_bound, "{error}, {:?}", result.summary);
}
