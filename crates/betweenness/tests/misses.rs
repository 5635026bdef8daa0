//! How often the error bound is missed, on graphs that show it little variance and so test its other terms.

mod support;

use roundhouse_betweenness::{Effort, Method};
use roundhouse_workload::routes::Route;

use self::support::{Rig, inserts, measure, tail, true_scores};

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

fn assert_missed_at_most_once_in_ten(effort: Effort, method: Method) {
    let shapes = [star_with_remote_places(45), star_with_remote_places(65), stars_behind_a_gate(4), tours(2_100, 2)];
    for (shape, routes) in shapes.into_iter().enumerate() {
        let (truth, updates) = (true_scores(&routes), inserts(routes));
        let run = |seed| Rig::new(measure(1, 2, seed).with_effort(effort)).run(&updates);
        let results: Vec<_> = (0..SEEDS).map(run).collect();
        let misses = results.iter().filter(|it| it.error(&truth) > it.summary.error_bound + 1e-10).count() as u64;
        let used = results.iter().filter(|it| it.summary.method() == method).count() as u64;
        assert!(misses <= SEEDS / 10 && used > SEEDS / 2, "shape {shape}: {misses} misses, {method:?} {used} times");
    }
}

#[test]
fn by_sources() {
    let effort = Effort { samples_max: 200, pairs_max: 0, visits_per_cell: 1_500_000, ..PLAIN };
    assert_missed_at_most_once_in_ten(effort, Method::Sources);
}

#[test]
fn by_pairs() {
    assert_missed_at_most_once_in_ten(Effort { pairs_max: 400, ..PLAIN }, Method::Pairs);
}

#[test]
fn by_contraction() {
    let effort = Effort { visits_per_cell: 750_000, ..Effort::of_samples(200) };
    assert_missed_at_most_once_in_ten(effort, Method::Contraction);
}

/// A contraction is kept only if its noise comes out low. With this limit, that is so under some seeds and not others.
#[test]
fn by_a_contraction_that_may_be_given_up() {
    let routes = roundhouse_workload::routes::roads(4_300, 1);
    let (truth, updates) = (true_scores(&routes), inserts(routes));
    let effort = Effort { relative_error_percent_max: 42, visits_per_cell: 500_000, ..Effort::of_samples(200) };
    let results: Vec<_> =
        (0..SEEDS).map(|seed| Rig::new(measure(1, 2, seed).with_effort(effort)).run(&updates)).collect();
    let kept: Vec<_> = results.iter().filter(|it| it.summary.method() == Method::Contraction).collect();
    let misses = kept.iter().filter(|it| it.error(&truth) > it.summary.error_bound).count();
    assert!((10..90).contains(&kept.len()) && misses <= kept.len() / 10, "{misses} misses in {}", kept.len());
}
