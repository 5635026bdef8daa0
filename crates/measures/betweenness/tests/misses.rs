//! How often the error bound is missed, on graphs that show it little variance and so test its other terms.

use roundhouse_betweenness::{Effort, Method};
use roundhouse_workload::routes::Route;

use crate::support::{Rig, complete, inserts, measure, side_by_side, tail, true_scores};

const SEEDS: u64 = 100;
const PLAIN: Effort = Effort { samples: 0, visits_per_cell: 750_000, ..Effort::USUAL };

/// A star, and `remote` places that hang on one leaf by long routes. That leaf gets its whole score from them as sources.
fn star_with_remote_places(remote: u64) -> Vec<Route> {
    let spokes = (1..=4_300).map(|leaf| (0, leaf, 1));
    spokes.chain((5_000..5_000 + remote).map(|place| (1, place, 10_000))).collect()
}

/// Stars of 17 leaves on one root. `remote` of them lie behind a gate, which the order does not see, as it is a hub too.
fn stars_behind_a_gate(remote: u64) -> Vec<Route> {
    let stars = (1..=240).map(|star| (if star % 40 == 0 && star / 40 <= remote { 1 } else { 0 }, star << 8, 1));
    let leaves = (1..=240).flat_map(|star| (1..=17).map(move |leaf| (star << 8, (star << 8) + leaf, 1)));
    stars.chain(leaves).chain((2..18).map(|leaf| (1, leaf, 1))).chain([(0, 1, 10_000)]).collect()
}

/// Short tours on one hub. Numbered tile by tile, their stops take turns.
fn tours(count: u64, stops: u64) -> Vec<Route> {
    (0..count).flat_map(|tour| tail(1 + tour * stops, stops)).collect()
}

/// Customers with many routes each, and a ring of depots that are all hubs. A stratum is an even share of the routes, and a
/// hub brings it none, so each that has depots has thirteen times the usual vertices. One depot in three is behind a gate.
fn few_crowded_strata() -> Vec<Route> {
    let (gate, depot) = (6, |at: u64| (1 << 20) + at % 240);
    let mut routes = Vec::from_iter(complete(6, 1).into_iter().map(|(a, b, _)| (a, b, 1_000)).chain([(0, gate, 1)]));
    for customer in 100..4_100 {
        routes.push((customer, if customer < 112 { gate } else { 0 }, 1));
        // Those with fewer routes let a region begin to contract.
        routes.extend((1..(3 + customer % 30).min(6)).map(|hub| (customer, hub, 1_000)));
    }
    for at in 0..240 {
        routes.push((depot(at), if at % 3 == 0 { gate } else { 0 }, 1));
        routes.extend((1..=8).map(|step| (depot(at), depot(at + step), 1_000)));
    }
    routes
}

fn assert_missed_at_most_once_in_ten(effort: Effort, method: Method) {
    let shapes = [star_with_remote_places(45), star_with_remote_places(65), stars_behind_a_gate(4), tours(2_100, 2)];
    side_by_side(shapes.into_iter().enumerate(), |(shape, routes)| {
        let (truth, updates) = (true_scores(&routes), inserts(routes));
        let run = |seed| Rig::new(measure(1, 2, seed).with_effort(effort)).run(&updates);
        let results = side_by_side(0..SEEDS, run);
        let misses = results.iter().filter(|it| it.error(&truth) > it.summary.error_bound + 1e-10).count() as u64;
        let used = results.iter().filter(|it| it.summary.method() == method).count() as u64;
        assert!(misses <= SEEDS / 10 && used > SEEDS / 2, "shape {shape}: {misses} misses, {method:?} {used} times");
    });
}

#[test]
fn the_bound_by_sources_is_missed_at_most_once_in_ten() {
    let effort = Effort { samples_max: 200, pairs_max: 0, visits_per_cell: 1_500_000, ..PLAIN };
    assert_missed_at_most_once_in_ten(effort, Method::Sources);
}

#[test]
fn the_bound_by_pairs_is_missed_at_most_once_in_ten() {
    assert_missed_at_most_once_in_ten(Effort { pairs_max: 400, ..PLAIN }, Method::Pairs);
}

#[test]
fn the_bound_by_contraction_is_missed_at_most_once_in_ten() {
    let effort = Effort { visits_per_cell: 750_000, ..Effort::of_samples(200) };
    assert_missed_at_most_once_in_ten(effort, Method::Contraction);
}

#[test]
fn the_bound_by_a_contraction_whose_strata_are_uneven_is_missed_at_most_once_in_ten() {
    let routes = few_crowded_strata();
    let (truth, updates) = (true_scores(&routes), inserts(routes));
    let run = |seed| Rig::new(measure(1, 1, seed).with_effort(Effort::of_samples(800))).run(&updates);
    let results = side_by_side(0..SEEDS / 2, run);
    assert!(results.iter().all(|it| it.summary.method() == Method::Contraction));
    let misses = results.iter().filter(|it| it.error(&truth) > it.summary.error_bound).count();
    assert!(misses <= results.len() / 10, "{misses} misses in {}", results.len());
}

/// A contraction is kept only if its noise comes out low. With this limit, that is so under some seeds and not others.
#[test]
fn the_bound_by_a_contraction_that_may_be_given_up_is_missed_at_most_once_in_ten() {
    let routes = roundhouse_workload::routes::roads(4_300, 1);
    let (truth, updates) = (true_scores(&routes), inserts(routes));
    let effort = Effort { relative_error_percent_max: 42, visits_per_cell: 500_000, ..Effort::of_samples(200) };
    let results = side_by_side(0..SEEDS, |seed| Rig::new(measure(1, 2, seed).with_effort(effort)).run(&updates));
    let kept: Vec<_> = results.iter().filter(|it| it.summary.method() == Method::Contraction).collect();
    let misses = kept.iter().filter(|it| it.error(&truth) > it.summary.error_bound).count();
    assert!((10..90).contains(&kept.len()) && misses <= kept.len() / 10, "{misses} misses in {}", kept.len());
}
