//! Directed graphs, every vertex's score and the ranking of edges, by each method.

use roundhouse_betweenness::{Betweenness, Effort, Method, RANKS_MAX};
use roundhouse_model::{Coin, Op, Update};
use roundhouse_workload::reference::{Arcs, Centrality, recall};
use roundhouse_workload::routes::{self, Tiers};

use crate::support::{HASTY, Published, Rig, cramped, inserts, measure, side_by_side};

fn rig(measure: Betweenness, is_directed: bool) -> Rig {
    Rig::new(if is_directed { measure.directed() } else { measure })
}

/// The largest error of any vertex, and of any listed edge.
fn errors(rig: &Rig, result: &Published, truth: &Centrality) -> [f64; 2] {
    assert!(result.is_sorted());
    assert!(result.top.iter().all(|it| (rig.score(result.summary, it.vertex) - it.score).abs() < 1e-12));
    let of_vertices = truth.vertices.iter().map(|(&vertex, score)| (rig.score(result.summary, vertex) - score).abs());
    let of_edges = result.top_edges.iter().map(|edge| (edge.score - truth.edges[&edge.ends]).abs());
    [of_vertices.fold(0.0, f64::max), of_edges.fold(0.0, f64::max)]
}

fn assert_exact(rig: &Rig, result: &Published, arcs: &Arcs) {
    let (truth, summary) = (arcs.betweenness(), result.summary);
    let counts = (summary.vertices as usize, summary.edges as usize, summary.graph_digest, summary.error_bound);
    assert_eq!(counts, (truth.vertices.len(), truth.edges.len(), arcs.digest(), 0.0));
    assert!(errors(rig, result, &truth).iter().all(|&error| error < 1e-11), "{summary:?}");
    assert_eq!(result.top_edges.len(), truth.edges.values().filter(|&&score| score > 0.0).count().min(RANKS_MAX));
}

#[test]
fn a_small_graph_has_exact_details_after_every_batch() {
    let grids = (0..8).zip([(1, 1), (1, 3), (2, 3), (4, 5)].into_iter().cycle());
    let cases =
        grids.flat_map(|grid| [2_048, 0, 20].map(|edges| (grid, edges))).flat_map(|it| [(it, false), (it, true)]);
    side_by_side(cases, |(((seed, (rows, columns)), small_edges_max), is_directed)| {
        let measure = measure(rows, columns, seed).with_effort(Effort { small_edges_max, ..Effort::USUAL });
        let (mut rig, mut arcs, vertices) = (rig(measure, is_directed), Arcs::new(is_directed), 4 + seed * 10);
        for coin in (0..12).map(|batch| Coin::new(seed).with(batch)) {
            let updates = Vec::from_iter((0..coin.below(0, 200)).map(|at| {
                let toss = |purpose: u64, bound: u64| coin.with(purpose).below(at, bound);
                let (a, b) = (toss(0, vertices), (toss(0, vertices) + 1 + toss(1, vertices - 1)) % vertices);
                match toss(2, 12) {
                    0 => Update::on_vertex(Op::DeleteVertex, a),
                    1..4 => Update::delete(a, b),
                    _ => Update::weighted(a, b, 1 + toss(3, 1 + seed % 3) as u32),
                }
            }));
            let result = rig.run(&updates);
            arcs.extend(updates);
            assert_exact(&rig, &result, &arcs);
            let mut gone = (0..vertices).filter(|vertex| !arcs.vertices().contains(vertex));
            assert!(gone.all(|vertex| rig.score(result.summary, vertex) == 0.0));
        }
    });
}

/// Over 4,096 vertices, those of low degree are bypassed.
#[test]
fn a_graph_with_a_fringe_has_exact_details_if_all_are_sources() {
    side_by_side([false, true], |is_directed| {
        let routes = routes::small_world(4_200, 2, 3, 1);
        let updates = inserts(if is_directed { routes::one_way(&routes, 50, 1) } else { routes });
        let effort = Effort { samples: 0, visits_per_cell: 1 << 40, ..Effort::USUAL };
        let (mut rig, mut arcs) = (rig(cramped(1, 3, 1).with_effort(effort), is_directed), Arcs::new(is_directed));
        let result = rig.run(&updates);
        arcs.extend(updates);
        assert_exact(&rig, &result, &arcs);
    });
}

#[test]
fn sampled_details_are_within_the_bound_by_every_method() {
    let plain = Effort { samples: 0, visits_per_cell: 3_000_000, ..Effort::USUAL };
    let cases = [
        (Method::Contraction, Effort::of_samples(1_024), routes::roads(10_500, 1)),
        (Method::Sources, Effort { pairs_max: 0, ..plain }, routes::roads(4_300, 2)),
        (Method::Pairs, plain, routes::tiered(4_500, Tiers::USUAL, 1)),
    ];
    side_by_side(
        cases.iter().flat_map(|case| [(case, false), (case, true)]),
        |((method, effort, routes), is_directed)| {
            let updates = inserts(if is_directed { routes::one_way(routes, 10, 1) } else { routes.clone() });
            let mut arcs = Arcs::new(is_directed);
            arcs.extend(updates.iter().copied());
            let truth = arcs.betweenness();
            for measure in [measure(2, 2, 1), cramped(1, 3, 2)] {
                let mut rig = rig(measure.with_effort(*effort), is_directed);
                let result @ Published { summary, .. } = &rig.run(&updates);
                let errors = errors(&rig, result, &truth);
                assert!(
                    summary.method() == *method && errors.iter().all(|&it| it <= summary.error_bound),
                    "{errors:?}, {summary:?}"
                );
                let of_vertices = recall(result.top.iter().map(|it| it.vertex), &truth.vertices, 300);
                let of_edges = recall(result.top_edges.iter().map(|it| it.ends), &truth.edges, 300);
                assert!(of_vertices > 0.9 && of_edges > 0.9, "{of_vertices} and {of_edges}: {summary:?}");
            }
        },
    );
}

#[test]
fn a_directed_map_follows_its_changes_bit_for_bit_through_reloads() {
    let streets = routes::one_way(&routes::roads(30_000, 3), 10, 3);
    let turned = streets
        .iter()
        .step_by(500)
        .flat_map(|&(a, b, weight)| [Update::delete(a, b), Update::weighted(b, a, weight + 1)]);
    let batches = [inserts(streets.clone()), turned.collect()];
    side_by_side([measure(2, 2, 3), cramped(1, 3, 3)], |measure| {
        let [mut steady, mut reloaded] =
            [(); 2].map(|()| rig(measure.clone().with_effort(Effort::of_samples(128)), true));
        for updates in &batches {
            let result = steady.run(updates);
            assert!(result == reloaded.run(updates) && result.summary.method() == Method::Contraction);
            reloaded.reload();
        }
    });
}

#[test]
fn a_large_graph_has_scores_beyond_its_ranking_and_loses_that_of_a_deleted_vertex() {
    let plain = Effort { samples: 0, pairs_max: 0, ..HASTY };
    side_by_side([Effort { visits_per_cell: 1_000_000, ..Effort::of_samples(4_096) }, plain], |effort| {
        let mut rig = Rig::new(measure(2, 2, 1).with_effort(effort));
        let Published { summary, top, .. } = rig.run(&inserts(routes::roads(30_000, 1)));
        assert!(
            top.len() == RANKS_MAX && top.iter().all(|it| (rig.score(summary, it.vertex) - it.score).abs() < 1e-12)
        );
        assert!((0..30_000).filter(|&vertex| rig.score(summary, vertex) > 0.0).count() > RANKS_MAX);
        let summary = rig.run(&[Update::on_vertex(Op::DeleteVertex, top[0].vertex)]).summary;
        assert_eq!(rig.score(summary, top[0].vertex), 0.0);
    });
}
