//! Weights that are a great constant less a cost. `Checked` compares every result with the sequential model.

use super::common::{Checked, at_rest, setup};
use crate::cases::side_by_side;
use roundhouse_model::{Coin, Op, Update};
use roundhouse_rounds::Setup;
use roundhouse_workload::Workload;

/// The mean cost of the pairs over that of the best matching's, and how many fewer they are.
fn shortfall(grid: &Checked) -> (f64, u64) {
    let (best, summary) = (grid.graph.problem().optimum(), grid.summary);
    let mean = |size: u64, weight: u64| (size * u64::from(u32::MAX) - weight) as f64 / size as f64;
    let best_size = best.pairs.len() as u64;
    (mean(summary.size, summary.weight) / mean(best_size, best.weight), best_size - summary.size)
}

fn drive(grid: &mut Checked, workload: &mut Workload) {
    for _ in 0..40 {
        let updates = workload.stream(100);
        grid.run_for(workload, &updates);
    }
}

#[test]
fn a_city_that_fits_one_cell_rests_at_the_least_cost_with_cars_to_spare_and_with_too_few() {
    side_by_side(["city", "city-short"], |family| {
        let mut workload = Workload::named(family, 20_000, 3).unwrap();
        let mut grid = at_rest((1, 3), 44 << 20, &mut workload);
        drive(&mut grid, &mut workload);
        grid.rest();
        assert_eq!(shortfall(&grid), (1.0, 0), "{family}");
    });
}

#[test]
fn a_larger_city_is_near_the_least_cost_and_beats_greedy_while_its_cars_move() {
    side_by_side(["city", "city-short"], |family| {
        let mut workload = Workload::named(family, 30_000, 3).unwrap();
        let mut grid = at_rest((2, 2), 3 << 20, &mut workload);
        drive(&mut grid, &mut workload);
        assert!(shortfall(&grid).0 <= 1.04, "{family}: {:?}", shortfall(&grid));
        assert!(grid.summary.weight >= grid.graph.problem().greedy().weight, "{family}: {:?}", shortfall(&grid));
    });
}

/// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic = "it rests above the least cost"]
fn a_city_of_which_no_selection_fits_one_cell_rests_near_the_least_cost() {
    let (ratio, _) = shortfall(&at_rest((2, 2), 2 << 20, &mut Workload::named("city-short", 60_000, 3).unwrap()));
    assert!(ratio <= 1.04, "it rests above the least cost: {ratio}");
}

#[test]
fn p4_and_p9_hold_while_weights_go_from_nearly_equal_to_far_apart_and_back() {
    side_by_side(0..24, |seed| {
        let (shape, coin) = ([(1, 1), (1, 3), (3, 2)][seed as usize % 3], Coin::new(seed));
        let setup = Setup { epsilon_thousandths: 0, ..setup(seed, shape, [1, 600 << 10][seed as usize % 2]) };
        let mut grid = Checked::with_weights(setup, true);
        for batch in 0..30 {
            let era = coin.with(1).with(batch / 6);
            let (top, spread) = ([1000, 1 << 20, u32::MAX][era.below(0, 3) as usize], 1 << era.below(1, 10));
            let level = |it: Update| match it.op {
                Op::Insert => Update { weight: top - it.weight % spread, ..it },
                _ => it,
            };
            grid.run(&Vec::from_iter(
                grid.chaos(coin.with(0).with(batch), 300, 1500, seed % 4 > 1).into_iter().map(level),
            ));
        }
        grid.rest();
    });
}

#[test]
fn five_hundred_loads_that_each_fit_five_hundred_trucks_rest_at_the_least_distance() {
    let (mut grid, coin) = (Checked::with_weights(setup(1, (1, 2), 400 << 20), true), Coin::new(1));
    let apart =
        |load, truck, axis| coin.with(axis).below(load, 1000).abs_diff(coin.with(axis).below(500 + truck, 1000));
    let distance = |load, truck| (apart(load, truck, 0).pow(2) + apart(load, truck, 1).pow(2)).isqrt() as u32;
    let edge = |i: u64| Update::weighted(i / 500, i % 500, u32::MAX - distance(i / 500, i % 500));
    [0..240_000, 240_000..250_000].into_iter().for_each(|edges| drop(grid.run(&Vec::from_iter(edges.map(edge)))));
    grid.rest();
    assert_eq!(shortfall(&grid), (1.0, 0));
}

#[test]
fn digests_have_the_costs_and_p4_overrides_any_switch_cost() {
    side_by_side(0..18, |seed| {
        let (shape, coin) = ([(1, 1), (1, 3), (3, 2)][seed as usize % 3], Coin::new(seed));
        let setup = setup(seed, shape, [1, 600 << 10][seed as usize % 2]);
        let mut grid = Checked::with_costs(setup, Some(u32::MAX), [1, 1 << 16, u32::MAX][seed as usize / 6]);
        for batch in 0..20 {
            grid.run(&grid.chaos(coin.with(batch), 300, 1500, seed % 4 > 1));
        }
        grid.rest();
    });
}

#[test]
fn a_pair_is_undone_for_a_gain_of_the_switch_cost_and_for_no_less() {
    for (top, rival) in [1000, u32::MAX - 100].into_iter().flat_map(|top| [(top, (1, 2)), (top, (2, 1))]) {
        let mut grid = Checked::with_costs(setup(1, (2, 2), 44 << 20), None, 100);
        for (edge, gain, pair) in [((1, 1), 0, (1, 1)), (rival, 99, (1, 1)), (rival, 100, rival)] {
            grid.run(&[Update::weighted(edge.0, edge.1, top + gain)]);
            assert_eq!(grid.pairs, [pair].into(), "{top}, {gain}");
            grid.rest();
            assert_eq!(grid.pairs, [pair].into(), "{top}, {gain}");
        }
    }
}

#[test]
fn every_result_of_a_small_city_gains_the_switch_cost_for_each_pair_that_it_undoes() {
    side_by_side(["city", "city-short"], |family| {
        let mut workload = Workload::named(family, 2000, 3).unwrap();
        let (mut grid, mut total) = (Checked::with_costs(setup(5, (1, 3), 44 << 20), Some(u32::MAX), 20), 0);
        for batch in 0..120 {
            let updates = match batch {
                0 => workload.load(usize::MAX),
                _ if batch % 6 > 1 => Vec::new(),
                _ => workload.stream(200),
            };
            let before = grid.pairs.clone();
            grid.run_for(&mut workload, &updates);
            let weight = |&(left, right): &(u64, u64)| grid.graph.weight(left, right).map(u64::from);
            let undone = before.difference(&grid.pairs).filter_map(weight).count() as u64;
            let kept = before.iter().filter_map(weight).sum::<u64>();
            assert!(grid.summary.weight >= kept + 20 * undone, "{family}, batch {batch}");
            total += undone;
        }
        assert!(total > 0);
    });
}

/// A grid that has taken a city in twenty batches, during most of which cars were scarce, and has come to rest.
fn filled_slowly(workload: &mut Workload, cell_bytes_max: u64) -> Checked {
    let mut grid = Checked::with_costs(setup(5, (1, 2), cell_bytes_max), workload.unmatched_cost(), 0);
    for part in workload.load(usize::MAX).chunks(1000) {
        grid.run_for(workload, part);
    }
    grid.rest();
    grid
}

#[test]
fn a_city_that_is_twice_too_large_to_be_gathered_rests_at_the_least_cost_too() {
    side_by_side(["city", "city-short"], |family| {
        let grid = filled_slowly(&mut Workload::named(family, 20_000, 3).unwrap(), 4 << 20);
        assert_eq!(shortfall(&grid), (1.0, 0), "{family}");
    });
}

#[test]
fn prices_come_down_when_cars_cease_to_be_scarce() {
    let grid = filled_slowly(&mut Workload::named("city", 20_000, 3).unwrap(), 1 << 20);
    assert!(shortfall(&grid).0 <= 1.04, "{:?}", shortfall(&grid));
}

#[test]
fn p4_and_p9_hold_on_graphs_that_are_solved_on_a_selection_of_their_edges() {
    side_by_side(0..6, |seed| {
        let (shape, coin) = ([(1, 1), (1, 3), (3, 2)][seed as usize % 3], Coin::new(seed));
        let mut grid = Checked::with_costs(setup(seed, shape, 600 << 10), Some(u32::MAX), 0);
        for batch in 0..16 {
            let coin = coin.with(batch);
            let edge = |at: u64| {
                Update::weighted(
                    coin.below(3 * at, 150),
                    coin.below(3 * at + 1, 150),
                    u32::MAX - coin.below(3 * at + 2, 500) as u32,
                )
            };
            let mut updates = grid.chaos(coin.with(0), 150, 200, true);
            updates.extend((0..[1500, 20][batch as usize % 2]).map(edge));
            grid.run(&updates);
            if batch % 4 == 3 {
                grid.rest();
            }
        }
    });
}

/// 2,000 loads with 30 offers each, which fit no one cell.
fn random_market(switch_cost: u32) -> Checked {
    let (mut grid, coin) = (Checked::with_costs(setup(1, (1, 3), 8 << 20), Some(1000), switch_cost), Coin::new(1));
    let edge = |i: u64| Update::weighted(i % 2000, coin.below(2 * i, 2000), 1 + coin.below(2 * i + 1, 998) as u32);
    for first in [0, 20_000, 40_000] {
        grid.run(&Vec::from_iter((first..first + 20_000).map(edge)));
    }
    grid
}

#[test]
fn a_gap_that_the_switch_cost_explains_starts_no_second_search() {
    let mut grid = random_market(400);
    let jobs = (0..100).take_while(|_| grid.run(&[]).outcome.unfinished).count();
    assert!(jobs < 100 && grid.summary.upper_bound > grid.summary.weight * 17 / 16, "{jobs}: {:?}", grid.summary);
}

#[test]
fn a_large_graph_gains_about_the_switch_cost_for_each_pair_that_it_undoes() {
    let mut grid = random_market(200);
    grid.rest();
    let (pairs, weight) = (grid.pairs.clone(), grid.summary.weight);
    for load in 0..3 {
        grid.run(&[Update::weighted(load, 5, 10)]);
        grid.rest();
    }
    let (undone, gain) = (pairs.difference(&grid.pairs).count() as u64, grid.summary.weight - weight);
    assert!(gain >= undone * 200, "it undoes {undone} pairs for under the switch cost: {gain} in all");
}

/// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic = "free at both ends"]
fn with_costs_no_load_stays_beside_a_free_carrier_for_long_after_the_last_update() {
    let (mut grid, coin) = (Checked::with_costs(setup(1, (2, 2), 2 << 20), Some(u32::MAX), 0), Coin::new(1));
    let edge = |i: u64| {
        let [left, right] = [2, 0].map(|part| coin.below(3 * i + part, 3000));
        Update::weighted(left, right, u32::MAX - 1 - coin.below(3 * i + 1, 998) as u32)
    };
    Vec::from_iter((0..63_000).map(edge)).chunks(3150).for_each(|part| _ = grid.run(part));
    let jobs = (0..100).map(|_| (grid.run(&[]), grid.waiting_count()).1);
    let longest = Vec::from_iter(jobs).split(|&count| count == 0).map(<[_]>::len).max();
    assert!(longest < Some(50), "edges are free at both ends for {longest:?} results");
}
