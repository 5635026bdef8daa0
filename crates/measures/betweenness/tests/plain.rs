//! Graphs that do not contract: pairs and sources are unbiased and honest, in few rounds, with or without the disk.

use roundhouse_betweenness::{Betweenness, Effort, Method};
use roundhouse_model::{Update, mix};
use roundhouse_workload::reference::recall;
use roundhouse_workload::routes::{self, Route, Tiers, Traffic};

use crate::support::{Rig, assert_covered, complete, cramped, inserts, measure, side_by_side, tail, true_scores};

/// So few samples are not worth a contraction, however well the graph would take it.
const USUAL: Effort = Effort { samples: 0, visits_per_cell: 750_000, ..Effort::USUAL };
const SOURCES: Effort = Effort { pairs_max: 0, ..USUAL };

fn with(effort: Effort) -> impl Fn(u64) -> Betweenness {
    move |seed| measure(2, 2, seed).with_effort(effort)
}

/// A small world with many ties, a large hub, and a few vertices apart from the rest.
fn small_world() -> Vec<Route> {
    let spokes = (0..4_200).step_by(14).map(|vertex| (5_000, vertex, 2));
    let apart = (6_000..6_020).map(|vertex| (vertex, vertex + 1, 1));
    routes::small_world(4_200, 2, 30, 1).into_iter().chain(spokes).chain(apart).collect()
}

#[test]
fn a_small_world_is_covered_by_pairs_and_by_sources() {
    let routes = small_world();
    let graph = (&routes[..], &true_scores(&routes));
    let pairs = assert_covered(graph, with(USUAL), 0.05);
    assert!(pairs.summary.method() == Method::Pairs && pairs.summary.samples > 2_000, "{:?}", pairs.summary);
    let sources = assert_covered(graph, with(SOURCES), 0.25);
    assert!(sources.summary.method() == Method::Sources && sources.error(graph.1) < 0.06, "{:?}", sources.summary);
    assert!(pairs.rounds <= 12 && sources.rounds <= 12, "{} and {} rounds", pairs.rounds, sources.rounds);
}

/// With this many samples, a bias of a twentieth of the best score would pass the bound.
#[test]
fn many_samples_find_the_best_vertices() {
    let graphs = [small_world(), routes::tiered(6_000, Tiers::USUAL, 1), routes::tiered(6_000, Tiers::LEGS, 1)];
    side_by_side(graphs, |routes| {
        let truth = true_scores(&routes);
        for effort in [USUAL, SOURCES] {
            let result =
                Rig::new(with(Effort { visits_per_cell: 2_000_000, ..effort })(1)).run(&inserts(routes.clone()));
            let summary = result.summary;
            assert!(result.error(&truth) <= summary.error_bound && !summary.is_rough(), "{summary:?}");
            assert!(recall(result.top.iter().map(|ranked| ranked.vertex), &truth, 100) >= 0.8, "{summary:?}");
        }
    });
}

#[test]
fn a_grid_is_covered_by_sources() {
    let routes = routes::grid(4_300, 1, 1);
    let result = assert_covered((&routes, &true_scores(&routes)), with(USUAL), 0.05);
    assert!(result.summary.method() == Method::Sources && result.summary.samples < 250, "{:?}", result.summary);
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
fn a_town_is_covered_by_sources() {
    let routes = town(70);
    let truth = true_scores(&routes);
    let result = assert_covered((&routes, &truth), with(USUAL), 0.3);
    // Sources at even steps err far less than the bound, which takes them to be independent.
    assert!(result.error(&truth) < 0.03 && result.rounds <= 12, "{:?}", result.summary);
}

/// The fringe has no labels, so its scores are found in another way. In the last graph, some of its weights add up to
/// more than 32 bits.
#[test]
fn with_time_for_all_sources_the_scores_are_exact() {
    let heavy = small_world().into_iter().map(|(a, b, weight)| (a, b, weight << 27)).collect();
    side_by_side([town(66), routes::tiered(4_500, Tiers::LEGS, 1), heavy], |routes| {
        let (truth, effort) = (true_scores(&routes), Effort { visits_per_cell: 1 << 40, ..USUAL });
        let result = Rig::new(with(effort)(1)).run(&inserts(routes));
        assert!(result.summary.method() == Method::Exact && result.error(&truth) < 1e-11, "{:?}", result.summary);
        assert_eq!(result.top.len(), truth.values().filter(|&&score| score > 1e-30).count());
    });
}

/// All vertices of a torus are alike, so any one source must give the scores their true sum, however ties are shared.
#[test]
fn every_source_of_a_torus_gives_the_true_sum() {
    const SIDE: u64 = 66;
    let steps = |at: u64| [(at, at / SIDE * SIDE + (at + 1) % SIDE, 7), (at, (at + SIDE) % (SIDE * SIDE), 7)];
    let result = Rig::new(with(USUAL)(1)).run(&inserts((0..SIDE * SIDE).flat_map(steps).collect()));
    let mean_hops = (SIDE * SIDE * SIDE / 2) as f64 / (SIDE * SIDE - 1) as f64;
    let sum: f64 = result.top.iter().map(|ranked| ranked.score).sum();
    assert!(result.summary.method() == Method::Sources && (sum - (mean_hops - 1.0)).abs() < 1e-9, "{sum}");
}

/// The samples are the same. The cramped cells have a small part of the graph in memory, and overflow their queues.
#[test]
fn the_disk_changes_no_score() {
    let few = Effort { samples_max: 20, pairs_max: 4_000, visits_per_cell: 1 << 28, ..USUAL };
    let graphs = [
        (town(200), few, Method::Sources),
        (routes::small_world(60_000, 2, 3, 1), Effort { pairs_max: 0, ..few }, Method::Sources),
        (routes::tiered(100_000, Tiers::USUAL, 1), Effort { visits_per_cell: 1 << 26, ..few }, Method::Pairs),
    ];
    side_by_side(graphs, |(routes, effort, method)| {
        let [(paged, files), (resident, no_files)] = [cramped(2, 4, 1), measure(2, 4, 1).on_own_nodes()].map(|it| {
            let mut rig = Rig::new(it.with_effort(effort));
            (rig.run(&inserts(routes.clone())), rig.files())
        });
        assert!(files > no_files && paged.summary.method() == method, "{files} files, {:?}", paged.summary);
        assert_eq!((paged.summary.samples, paged.top.len()), (resident.summary.samples, resident.top.len()));
        let scores = resident.top.iter().map(|ranked| (ranked.vertex, ranked.score)).collect();
        assert!(paged.top.len() > 1_000 && paged.error(&scores) < 1e-12, "{}", paged.error(&scores));
    });
}

/// The pairs that cross the long link are just those whose search outgrows its memory.
#[test]
fn the_port_of_a_remote_island_has_its_true_score() {
    const MAINLAND: u64 = 40_000;
    const ISLAND: u64 = 300;
    let island = complete(ISLAND, 1_000).into_iter().map(|(a, b, weight)| (MAINLAND + a, MAINLAND + b, weight));
    let mainland = routes::tiered(MAINLAND as usize, Tiers::USUAL, 1);
    let updates = inserts(mainland.into_iter().chain(island).chain([(100, MAINLAND, 500_000)]).collect());
    let truth = (2 * MAINLAND * (ISLAND - 1)) as f64 / ((MAINLAND + ISLAND) * (MAINLAND + ISLAND - 1)) as f64;
    let effort = Effort { visits_per_cell: 12_000_000, ..USUAL };
    side_by_side(0..6, |seed| {
        let result = Rig::new(cramped(2, 2, seed).with_effort(effort)).run(&updates);
        let score = result.top.iter().find(|ranked| ranked.vertex == MAINLAND).map_or(0.0, |ranked| ranked.score);
        let deviation = (truth / result.summary.samples as f64).sqrt();
        assert!((score - truth).abs() < 4.0 * deviation, "{score}, not {truth}: {:?}", result.summary);
        assert!(result.summary.method() == Method::Pairs && deviation < truth / 12.0, "{:?}", result.summary);
    });
}

/// A pair that crosses it searches much of one side. The lone edges make pairs seem cheap all the same.
#[test]
fn a_bridge_between_two_small_worlds_ranks_first_and_is_not_underrated() {
    const WORLD: u64 = 40_000;
    const LONE: u64 = 100_000;
    let world = |seed| routes::small_world(WORLD as usize, 2, 1, seed).into_iter();
    let worlds = world(1).chain(world(2).map(|(a, b, weight)| (WORLD + a, WORLD + b, weight)));
    let apart = (WORLD..WORLD + LONE).map(|at| (2 * at, 2 * at + 1, 1));
    let (updates, vertices) =
        (inserts(worlds.chain(apart).chain([(100, WORLD + 100, 1)]).collect()), 2 * (WORLD + LONE));
    let truth = (2 * WORLD * WORLD) as f64 / (vertices * (vertices - 1)) as f64;
    let effort = Effort { visits_per_cell: 50_000_000, ..USUAL };
    let methods = side_by_side(0..3, |seed| {
        let result = Rig::new(cramped(2, 2, seed).with_effort(effort)).run(&updates);
        let best = result.top_edges[0];
        assert!(best.ends == [100, WORLD + 100] && (best.score - truth).abs() < truth / 10.0, "{best:?}, not {truth}");
        assert!(result.top[..2].iter().all(|it| best.ends.contains(&it.vertex)), "{:?}", &result.top[..2]);
        result.summary.method()
    });
    assert!(methods.contains(&Method::Pairs));
}

/// Lone edges once hid a small world from the choice of method.
#[test]
fn a_small_world_beside_lone_edges_is_searched_by_pairs() {
    let apart = (0..20_000).map(|at| (100_000 + 2 * at, 100_001 + 2 * at, 1));
    let updates = inserts(routes::ring(14_000, 4, 1, 1).into_iter().chain(apart).collect());
    for seed in 0..4 {
        let effort = Effort { visits_per_cell: 8_000_000, pairs_max: 8_000, ..USUAL };
        let summary = Rig::new(with(effort)(seed)).run(&updates).summary;
        assert!(
            summary.method() == Method::Pairs && summary.samples > 1_000 && summary.error_bound < 0.01,
            "{summary:?}"
        );
    }
}

/// A search that took a round for each hop had to turn back here, with an error of 0.4 and a bound of 1.
#[test]
fn a_long_path_costs_no_rounds_and_the_bound_says_something() {
    let routes: Vec<Route> = routes::small_world(4_000, 4, 3, 1).into_iter().chain(tail(4_000, 1_500)).collect();
    let truth = true_scores(&routes);
    let effort = Effort { visits_per_cell: 2_000_000, ..USUAL };
    let result = assert_covered((&routes, &truth), |seed| cramped(2, 2, seed).with_effort(effort), 0.2);
    assert!(result.rounds <= 20 && result.error(&truth) < 0.05, "{} rounds, {:?}", result.rounds, result.summary);
}

#[test]
fn a_result_is_rough_if_its_bound_is_over_half_of_the_best_score() {
    let updates = inserts(routes::grid(4_300, 1, 1));
    let roughness = [1, 100_000, 1_000_000, 4_000_000, 1 << 40].map(|visits_per_cell| {
        let result = Rig::new(with(Effort { visits_per_cell, ..USUAL })(1)).run(&updates);
        assert_eq!(result.summary.is_rough(), result.summary.error_bound > result.top[0].score / 2.0);
        result.summary.is_rough()
    });
    assert!(roughness[0] && !roughness[3] && !roughness[4], "{roughness:?}");
}

/// Its cells may share three cores, and after a fault it takes two jobs in a row to publish all that was saved.
///
/// It is a small world of 240,000 edges, and the effort is cut to a twentieth. That would pay for 52 sources, if its far
/// hops did not wait for main memory.
#[test]
fn a_job_on_a_middling_small_world_does_no_more_work_for_having_many_cells() {
    let effort = Effort { visits_per_cell: Effort::USUAL.visits_per_cell / 20, sources_min: 1, ..SOURCES };
    let updates = inserts(routes::small_world(80_000, 3, 3, 1));
    let sources = |rows, columns| Rig::new(measure(rows, columns, 1).with_effort(effort)).run(&updates).summary.samples;
    let [few, many] = side_by_side([2, 4], |columns| sources(2, columns)).try_into().unwrap();
    assert!(many <= few && (32..48).contains(&few), "{few} and {many} sources");
}

/// The effort is cut to a twentieth. A source takes 560,000 visits on this grid, so a cell's share pays for nine.
#[test]
fn a_map_has_twice_the_work_of_a_small_world() {
    let effort = Effort { visits_per_cell: Effort::USUAL.visits_per_cell / 20, sources_min: 1, ..SOURCES };
    let mut rig = Rig::new(measure(1, 3, 1).on_own_nodes().with_effort(effort));
    let summary = rig.run(&inserts(routes::grid(120_000, 1, 1))).summary;
    assert!((48..56).contains(&summary.samples), "{summary:?}");
}

/// Expected to fail: see docs/known-issues.md.
///
/// It is a grid of a million vertices on twelve cells, with the vertices and the effort both cut to a sixteenth.
#[test]
#[should_panic = "says nothing of any rank"]
fn the_bound_on_a_grid_of_equal_weights_is_below_the_best_score() {
    let effort = Effort { samples: 0, visits_per_cell: Effort::USUAL.visits_per_cell / 16, ..Effort::USUAL };
    let result = Rig::new(measure(3, 4, 1).with_effort(effort)).run(&inserts(routes::grid(62_500, 1, 1)));
    let (bound, best) = (result.summary.error_bound, result.top[0].score);
    assert!(bound < best, "a bound of {bound} beside a best score of {best} says nothing of any rank");
}

#[test]
fn a_small_change_leaves_the_ranking_by_pairs_as_it_was() {
    let mut rig = Rig::new(measure(1, 3, 1).with_effort(Effort { visits_per_cell: 6_000_000, ..USUAL }));
    let before = rig.run(&inserts(routes::tiered(60_000, Tiers::USUAL, 1)));
    // New vertices shift the numbers of all the others.
    let after = rig.run(&inserts((1..=3).map(|at| (at << 40, 59_000 + at, 5)).collect()));
    let scores = before.top.iter().map(|ranked| (ranked.vertex, ranked.score)).collect();
    let kept = recall(after.top.iter().map(|ranked| ranked.vertex), &scores, 1_000);
    assert!(after.summary.method() == Method::Pairs && kept >= 0.97, "{kept}: {:?}", after.summary);
}

#[test]
fn a_network_of_hubs_is_not_contracted_until_its_pairs_turn_dear() {
    let effort = Effort { samples: 512, samples_max: 512, visits_per_cell: 3_000_000, pairs_max: 20_000, ..USUAL };
    let mut rig = Rig::new(measure(1, 3, 1).with_effort(effort));
    let tiers = Traffic::new(routes::tiered(20_000, Tiers::USUAL, 1), 1).load(usize::MAX);
    let heavier = Vec::from_iter(tiers.iter().map(|&edge| Update { weight: edge.weight + 1, ..edge }));
    let deletes = tiers.iter().map(|edge| Update::delete(edge.src, edge.dst));
    let map = Vec::from_iter(deletes.chain(inserts(routes::roads(20_000, 1))));
    let ways =
        [tiers, heavier, map].map(|updates| rig.run(&updates).summary).map(|it| (it.method(), it.contraction_work > 0));
    assert_eq!(ways, [(Method::Pairs, false), (Method::Pairs, false), (Method::Contraction, true)]);
}
