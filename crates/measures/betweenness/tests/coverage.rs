//! How often any listed vertex or edge is outside the error bound, where the variance is hard to see.

use roundhouse_betweenness::{Effort, Method};
use roundhouse_model::Update;
use roundhouse_workload::reference::Arcs;
use roundhouse_workload::routes::{self, Route};

use crate::support::{Rig, inserts, measure, side_by_side};

const PAIRS: Effort = Effort { samples: 0, visits_per_cell: 2_000_000, pairs_max: 40_000, ..Effort::USUAL };
const SOURCES: Effort = Effort { pairs_max: 0, visits_per_cell: 6_000_000, samples_max: 1_000, ..PAIRS };

fn star(hub: u64, spokes: u64) -> impl Iterator<Item = Route> {
    (1..=spokes).map(move |spoke| (hub, hub + spoke, 1))
}

fn double_star(bridge: u32) -> Vec<Route> {
    star(0, 2_200).chain(star(10_000, 2_200)).chain([(0, 10_000, bridge)]).collect()
}

/// Judges the result of the last of the `batches`.
fn assert_missed_at_most_once_in_ten(method: Method, effort: Effort, cells: u16, seeds: u64, batches: &[Vec<Update>]) {
    let mut arcs = Arcs::new(false);
    arcs.extend(batches.concat());
    let truth = arcs.betweenness();
    let is_miss = |seed| {
        let mut rig = Rig::new(measure(1, cells, seed).on_own_nodes().with_effort(effort));
        let result = batches.iter().map(|updates| rig.run(updates)).reduce(|_, later| later).unwrap();
        assert_eq!(result.summary.method(), method);
        let errors = result.top_edges.iter().map(|edge| (edge.score - truth.edges[&edge.ends]).abs());
        errors.fold(result.error(&truth.vertices), f64::max) > result.summary.error_bound
    };
    let misses = side_by_side(0..seeds, is_miss).into_iter().filter(|&it| it).count() as u64;
    assert!(misses <= seeds / 10, "{misses} misses in {seeds}");
}

#[test]
fn pairs_cover_hubs_whose_paths_tie_three_ways() {
    let links = (0..4_200).flat_map(|server| (0..3).map(move |switch| (switch, 99 + server, 1)));
    let up = links.filter(|&(switch, server, _)| server >= 120 || server % 3 != switch);
    let effort = Effort { visits_per_cell: 25_000_000, pairs_max: Effort::USUAL.pairs_max, ..PAIRS };
    assert_missed_at_most_once_in_ten(Method::Pairs, effort, 1, 10, &[inserts(up.collect())]);
}

#[test]
fn pairs_cover_the_spokes_of_a_star_before_and_after_a_revision() {
    let batches = [inserts(star(0, 4_200).collect()), inserts(star(4_200, 10).collect())];
    for count in 1..=2 {
        assert_missed_at_most_once_in_ten(Method::Pairs, PAIRS, 2, 50, &batches[..count]);
    }
}

#[test]
fn pairs_cover_a_bridge_between_equal_halves() {
    let effort = Effort { pairs_max: 10_000, ..PAIRS };
    assert_missed_at_most_once_in_ten(Method::Pairs, effort, 2, 100, &[inserts(double_star(1))]);
}

#[test]
fn sources_cover_the_edges() {
    for (bridge, spokes) in [(1, 2_200), (1_000, 400), (1_000, 1_500)] {
        let routes = star(0, 4_400 - spokes).chain(star(10_000, spokes)).chain([(0, 10_000, bridge)]);
        assert_missed_at_most_once_in_ten(Method::Sources, SOURCES, 2, 20, &[inserts(routes.collect())]);
    }
}

#[test]
fn a_contraction_covers_the_edges() {
    for routes in [star(0, 4_200).collect(), double_star(1_000)] {
        assert_missed_at_most_once_in_ten(Method::Contraction, Effort::of_samples(200), 2, 50, &[inserts(routes)]);
    }
}

/// The ends of pairs are spread less evenly over a large graph, so here each spoke varies as much as the hub.
#[test]
fn pairs_cover_the_spokes_of_a_large_star() {
    let (effort, spokes) = (Effort { visits_per_cell: 10_000_000, pairs_max: 300_000, ..PAIRS }, 30_000);
    let is_miss = |seed| {
        let result = Rig::new(measure(1, 2, seed).with_effort(effort)).run(&inserts(star(0, spokes).collect()));
        assert_eq!(result.summary.method(), Method::Pairs);
        result.top_edges[0].score - 2.0 / (spokes + 1) as f64 > result.summary.error_bound
    };
    let misses = side_by_side(0..10, is_miss).into_iter().filter(|&it| it).count();
    assert!(misses <= 1, "{misses} misses in 10");
}

#[test]
fn nine_listed_scores_in_ten_are_within_their_own_margins_which_are_well_below_the_bound() {
    let (roads, few) = (routes::roads(6_000, 1), Effort::of_samples(512));
    let cases = [
        (roads.clone(), few, false, Method::Contraction),
        (routes::one_way(&roads, 10, 1), few, true, Method::Contraction),
        (routes::small_world(5_000, 2, 9, 1), PAIRS, false, Method::Pairs),
        (routes::grid(5_000, 9, 1), SOURCES, false, Method::Sources),
    ];
    side_by_side(cases, |(routes, effort, is_directed, method)| {
        let (mut arcs, updates) = (Arcs::new(is_directed), inserts(routes));
        arcs.extend(updates.clone());
        let (truth, mut misses, mut shares) = (arcs.betweenness(), [[0; 2]; 2], Vec::new());
        for seed in 0..20 {
            let measure = measure(1, 2, seed).on_own_nodes().with_effort(effort);
            let result = Rig::new(if is_directed { measure.directed() } else { measure }).run(&updates);
            assert!(result.summary.method() == method && result.is_sorted());
            let errors = [
                Vec::from_iter(result.top.iter().map(|it| it.score - truth.vertices[&it.vertex])),
                Vec::from_iter(result.top_edges.iter().map(|it| it.score - truth.edges[&it.ends])),
            ];
            for (kind, (errors, margins)) in errors.iter().zip(&result.margins).enumerate() {
                for (place, (error, &margin)) in errors.iter().zip(margins).enumerate().take(1_000) {
                    misses[kind][usize::from(place >= 100)] += u32::from(error.abs() > margin);
                    shares.push(margin / result.summary.error_bound);
                }
            }
        }
        shares.sort_by(f64::total_cmp);
        // Of the first hundred ranks and of the next nine hundred, in twenty results.
        assert!(misses.iter().all(|&[first, next]| first <= 200 && next <= 1_800), "{misses:?} by {method:?}");
        assert!(shares[0] > 0.0 && shares[shares.len() / 2] < 0.6, "{} by {method:?}", shares[shares.len() / 2]);
    });
}
