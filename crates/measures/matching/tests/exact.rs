//! Every result of a small graph is the best one.

use std::collections::BTreeSet;
use std::time::Instant;

use roundhouse_matching::Exactness;
use roundhouse_model::{Batch, CellId, Coin, Op, Update};
use roundhouse_workload::Edge;
use roundhouse_workload::reference::Graph;

use super::common::{Checked, ROOMY, inserts, setup};

/// Checks that no matching is better, if the pairs from `before` each count for just under `switch_cost` more.
fn assert_best(grid: &Checked, before: &BTreeSet<Edge>, switch_cost: u32, at: (u64, u64)) {
    assert_eq!(grid.summary.upper_bound, grid.optimum, "{at:?}");
    if switch_cost == 0 {
        return assert_eq!(grid.summary.weight, grid.optimum, "{at:?}");
    }
    let value = |edge: Edge| {
        grid.graph.weight(edge.0, edge.1).unwrap() * 1024 + u32::from(before.contains(&edge)) * (switch_cost * 1024 - 1)
    };
    let mut favoured = Graph::new(true);
    for (left, right) in grid.graph.edges() {
        for update in
            [Update::weighted(left, right, value((left, right))), Update::capacity(right, grid.graph.capacity(right))]
        {
            favoured.apply_watching(update, |_| {});
        }
    }
    let best = favoured.problem().keeping(grid.claims.keys().copied()).optimum().weight;
    assert_eq!(
        grid.pairs.iter().map(|&pair| u64::from(value(pair))).sum::<u64>(),
        best,
        "{at:?} is not the best by the switch cost"
    );
}

#[test]
fn every_result_of_a_small_graph_is_the_best_with_costs_idle_jobs_and_capacities() {
    for seed in 0..120 {
        let coin = Coin::new(seed);
        let shape = [(1, 1), (1, 3), (2, 2), (3, 4), (5, 5)][coin.below(0, 5) as usize];
        let (unmatched_cost, switch_cost) =
            [(None, 0), (None, 30), (Some(u32::MAX), 0), (Some(1000), 0), (Some(1000), 5)][coin.below(1, 5) as usize];
        let mut grid = Checked::with_costs(setup(seed, shape, ROOMY), unmatched_cost, switch_cost);
        let fleets = [0, 0, 8_100, 9_000][coin.below(2, 4) as usize];
        grid.run(&Vec::from_iter((0..fleets).map(|fleet| Update::capacity(3 * fleet, 2))));
        let vertices = [4, 30, 300][coin.below(3, 3) as usize];
        for batch in 0..30 {
            let coin = coin.with(batch);
            let mut updates = grid.chaos(coin, vertices, 4 * vertices * coin.below(20, 3), true);
            for (at, update) in (0..).zip(&mut updates).filter(|(_, it)| it.op == Op::Insert) {
                let cost = coin.with(21).below(at, [100, 900][coin.below(22, 2) as usize]);
                update.weight = unmatched_cost.unwrap_or(1000) - cost as u32;
            }
            let before = grid.pairs.clone();
            grid.run(&updates);
            assert_best(&grid, &before, switch_cost, (seed, batch));
        }
    }
}

#[test]
fn a_switch_cost_gives_way_only_to_the_promise_of_two_and_epsilon() {
    let mut grid = Checked::with_costs(setup(1, (1, 3), ROOMY), None, 1_000_000);
    grid.run(&[Update::weighted(1, 1, 100)]);
    grid.run(&[Update::weighted(2, 1, 210)]);
    grid.rest();
    assert_eq!(grid.pairs, BTreeSet::from([(1, 1)]));
    grid.run(&[Update::weighted(3, 1, 211)]);
    assert_eq!(grid.pairs, BTreeSet::from([(3, 1)]));
}

#[test]
fn the_batch_that_makes_a_graph_small_keeps_to_the_switch_cost() {
    for seed in 0..8 {
        let (coin, mut grid) = (Coin::new(seed), Checked::with_costs(setup(seed, (1, 3), ROOMY), None, 200));
        let edge = |at: u64| {
            Update::weighted(
                coin.below(3 * at, 900),
                coin.below(3 * at + 1, 900),
                1 + coin.below(3 * at + 2, 1000) as u32,
            )
        };
        grid.run(&Vec::from_iter((0..9000).map(edge)));
        grid.rest();
        let before = grid.pairs.clone();
        grid.run(&Vec::from_iter((0..3000).map(edge).map(|it| Update::delete(it.src, it.dst))));
        assert_best(&grid, &before, 200, (seed, 0));
    }
}

#[test]
fn the_batch_that_makes_a_graph_small_is_solved_exactly_although_its_deleted_vertices_are_still_counted() {
    let (coin, mut grid) = (Coin::new(1), Checked::with_weights(setup(1, (1, 1), 20 << 20), true));
    let edge = |coin: Coin| Update::weighted(coin.below(0, 1500), coin.below(1, 1500), 1 + coin.below(2, 1000) as u32);
    let lone = || (10_000..160_000).map(|id| Update::weighted(id, id, 1));
    grid.run(&Vec::from_iter(lone()));
    grid.run(&Vec::from_iter(
        lone().map(|it| Update::delete(it.src, it.dst)).chain((0..8000).map(|at| edge(coin.with(at)))),
    ));
    assert_best(&grid, &BTreeSet::new(), 0, (1, 0));
}

#[test]
fn a_small_graph_is_solved_exactly_although_a_load_has_thousands_of_closed_carriers() {
    let (mut grid, closed) = (Checked::new(setup(1, (1, 3), ROOMY)), || 100..4300);
    grid.run(&Vec::from_iter(closed().map(|truck| Update::capacity(truck, 0)).chain([Update::insert(1, 1)])));
    grid.run(&inserts(closed().map(|truck| (2, truck)).chain([(2, 1), (1, 2)])));
    assert_eq!(grid.summary.size, 2);
}

#[test]
fn a_small_graph_says_that_it_is_exact_by_its_switch_cost_also_at_rest() {
    let mut grid = Checked::with_costs(setup(1, (1, 3), ROOMY), None, 50);
    for updates in [&[Update::weighted(1, 1, 100)][..], &[Update::weighted(2, 1, 120)], &[], &[]] {
        let exactness = Exactness::decode(&grid.run(updates).outcome.summary);
        assert_eq!(exactness, Some(Exactness { switch_cost_hundredths: 5000, is_exact: true }));
        assert_eq!(grid.pairs, BTreeSet::from([(1, 1)]));
        grid.grid.reload(CellId(0));
    }
    grid.move_to(Checked::with_costs(setup(2, (2, 2), ROOMY), None, 50).measure);
    for _ in 0..3 {
        let exactness = Exactness::decode(&grid.run(&[]).outcome.summary);
        assert_eq!(exactness, Some(Exactness { switch_cost_hundredths: 5000, is_exact: true }), "after a move");
        assert_eq!(grid.pairs, BTreeSet::from([(1, 1)]));
    }
}

/// A busy machine can only lengthen the load, or some of the jobs.
#[test]
fn a_small_graph_is_solved_far_faster_than_its_idle_capacities_are_set() {
    let mut grid = Checked::with_weights(setup(1, (1, 1), 2 << 30), true).grid;
    let mut time = |batch, updates: Vec<Update>| {
        let began = Instant::now();
        grid.run(Batch(batch), &updates);
        began.elapsed()
    };
    let load = time(1, (0..1_000_000).map(|id| Update::capacity(id, 2)).collect());
    let job = (2..12).map(|id| time(id, vec![Update::weighted(id, id / 3, 5)])).min().unwrap();
    println!("{job:?} against {load:?}");
    assert!(job < load / 25, "a job takes {job:?}, and the load {load:?}");
}
