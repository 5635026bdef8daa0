//! The exact solver on one cell. `Checked` judges each result's exactness, its steadiness and the bound that its prices prove.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use roundhouse_matching::{Batching, Exact, Exactness};
use roundhouse_model::{Batch, CellId, Coin, Op, Update};
use roundhouse_rounds::{JobReport, Loss, Measure, Side};
use roundhouse_workload::FAMILIES;

use super::common::{Checked, ROOMY, inserts, matching, setup};
use crate::cases::side_by_side;

const CELL: CellId = CellId(0);
/// It allows no work beyond what 2+ε needs.
const STARVED: Exact = Exact { switch_cost: None, looks_per_job: 1, looks_per_update: 0, small_edges_max: 0 };

fn cell(seed: u64, is_weighted: bool, exact: Exact) -> Checked {
    Checked::with_weights(setup(seed, (1, 1), ROOMY), is_weighted).solved_exactly(exact)
}

fn with_switch_cost(switch_cost: u32) -> Checked {
    cell(1, true, Exact { switch_cost: Some(switch_cost), ..Exact::default() })
}

fn exactness(job: &JobReport) -> Exactness {
    Exactness::decode(&job.outcome.summary).unwrap()
}

/// Any switch cost and any allowance of work, with weights that often tie, seldom do, or take all 32 bits.
fn any_cell(seed: u64) -> (Checked, impl Fn(&Checked, u64) -> Vec<Update>) {
    let coin = Coin::new(seed);
    let weight_max = [1, 4, 1000, u32::MAX][seed as usize % 4];
    let switch_cost = [None, Some(0), Some(1), Some(weight_max / 8), Some(weight_max)][coin.below(0, 5) as usize];
    let work = [Exact { small_edges_max: 0, ..Exact::default() }, STARVED, Exact { looks_per_job: 700, ..STARVED }]
        [coin.below(1, 3) as usize];
    let vertices = [6, 20, 80, 500][coin.below(2, 4) as usize];
    let bounded = move |it: Update| match it.op {
        Op::Insert => Update { weight: 1 + (it.weight - 1) % weight_max, ..it },
        _ => it,
    };
    let updates = move |grid: &Checked, batch| {
        grid.chaos(coin.with(batch), vertices, 6 * vertices, true).into_iter().map(bounded).collect()
    };
    (cell(seed, weight_max > 1, Exact { switch_cost, ..work }), updates)
}

#[test]
fn every_result_of_any_history_is_steady_proved_and_exact_if_it_says_so() {
    let counts = [AtomicU64::new(0), AtomicU64::new(0)];
    side_by_side(0..std::env::var("MATCHING_SEEDS").map_or(400, |count| count.parse().unwrap()), |seed| {
        let (mut grid, updates) = any_cell(seed);
        for batch in 0..60 {
            let job = grid.run(&updates(&grid, batch));
            counts[usize::from(exactness(&job).is_exact)].fetch_add(1, Ordering::Relaxed);
        }
        grid.rest();
        assert!(exactness(&grid.run(&[])).is_exact, "seed {seed}");
    });
    let [cut_short, exact] = counts.map(AtomicU64::into_inner);
    assert!(exact > 8000 && if super::BATCHING == Batching::Manual { cut_short == 0 } else { cut_short > 4000 });
}

#[test]
fn p6_a_reloaded_solver_behaves_as_the_saved_one_would() {
    side_by_side(0..60, |seed| {
        let ((mut calm, updates), (mut crashing, _)) = (any_cell(seed), any_cell(seed));
        for batch in 0..50 {
            let updates = updates(&calm, batch);
            assert_eq!(calm.run(&updates), crashing.run(&updates), "seed {seed}");
            assert!(calm.grid.save_increment(CELL, 8) == crashing.grid.save_increment(CELL, 8));
            crashing.grid.reload_increments(CELL);
        }
        assert!(calm.grid.reload(CELL) == crashing.grid.reload(CELL), "seed {seed}");
    });
}

#[test]
fn a_graph_keeps_its_pairs_and_claims_when_it_outgrows_the_solver_and_shrinks_back() {
    side_by_side(0..60, |seed| {
        let (mut grid, updates) = any_cell(seed);
        let measures = [grid.measure.clone(), matching(setup(seed, (2, 3), ROOMY)).weighted(seed % 4 > 0)];
        for batch in 1..=60 {
            grid.run(&updates(&grid, batch));
            if batch % 10 == 0 {
                grid.measure = measures[batch as usize / 10 % 2].clone();
                let moved = grid.grid.migration_plan(Arc::new(grid.measure.clone()), Batch(batch));
                let old = std::mem::replace(&mut grid.grid, moved);
                for table in 0..3 {
                    assert_eq!(
                        BTreeSet::from_iter(old.entries(table)),
                        grid.grid.entries(table).collect(),
                        "seed {seed}"
                    );
                }
            }
        }
    });
}

#[test]
fn every_family_is_exact_in_a_stream_and_a_storm_and_rests_at_its_optimum() {
    side_by_side(FAMILIES, |family| {
        let mut workload = (family.make)(12_000, 5);
        let plain = match workload.is_weighted() {
            true => Checked::with_costs(setup(5, (1, 1), ROOMY), workload.unmatched_cost(), 0),
            false => Checked::new(setup(5, (1, 1), ROOMY)),
        };
        let mut grid = plain.solved_exactly(Exact::default());
        for batch in 0..12 {
            let updates = match batch {
                0 => workload.load(usize::MAX),
                8 => workload.storm(Some(grid.pairs.len())),
                _ => workload.stream(120),
            };
            assert!(exactness(&grid.run_for(&mut workload, &updates)).is_exact, "{}, batch {batch}", family.name);
        }
        grid.rest();
        assert_eq!([grid.summary.weight, grid.summary.upper_bound], [grid.optimum; 2], "{}", family.name);
    });
}

#[test]
fn a_pair_is_undone_for_the_switch_cost_and_not_for_less() {
    let mut grid = with_switch_cost(30);
    grid.run(&[Update::weighted(1, 10, 500)]);
    grid.run(&[Update::weighted(2, 10, 529)]);
    assert_eq!(grid.pairs, [(1, 10)].into());
    grid.run(&[Update::weighted(2, 10, 530)]);
    assert_eq!(grid.pairs, [(2, 10)].into());
}

#[test]
fn a_result_reports_the_lower_switch_cost_that_p4_has_needed() {
    let mut grid = with_switch_cost(1000);
    assert_eq!(exactness(&grid.run(&[Update::weighted(1, 10, 5)])).switch_cost_hundredths, 100_000);
    let job = grid.run(&[Update::weighted(2, 10, 900)]);
    assert_eq!((grid.summary.weight, exactness(&job).switch_cost_hundredths), (900, 50_000));
    assert_eq!(exactness(&grid.run(&[])).switch_cost_hundredths, 100_000);
}

#[test]
fn the_switch_cost_stays_while_the_pairs_are_near_enough_to_the_best() {
    let kept = |switch_cost: u32, first: &[Update], then: &[Update]| {
        let mut grid = with_switch_cost(switch_cost);
        grid.run(first);
        let before = grid.pairs.clone();
        for updates in [then, &[]] {
            let job = exactness(&grid.run(updates));
            assert_eq!((job.switch_cost_hundredths, job.is_exact), (100 * u64::from(switch_cost), true));
        }
        grid.pairs.intersection(&before).count()
    };
    let lone = Vec::from_iter((0..1200).map(|id| Update::weighted(id, id, 100)));
    assert_eq!(kept(1000, &lone[..1], &[Update::weighted(2, 0, 190)]), 1);
    assert_eq!(kept(1000, &lone, &Vec::from_iter((0..200).map(|id| Update::weighted(2000 + id, id, 300)))), 1200);
    let fleet = [Update::capacity(9, 2), Update::weighted(7, 9, 200), Update::weighted(8, 9, 200), lone[0]];
    assert_eq!(kept(100_000, &fleet, &[Update::weighted(2, 0, 250), Update::capacity(9, 1)]), 2);
}

#[test]
fn a_capacity_gives_a_graph_that_is_being_loaded_no_switch_cost() {
    let (mut grid, coin) = (cell(1, true, Exact::default()), Coin::new(2));
    let edge = |at: u64| Update::weighted(at / 4, 4 * coin.below(at, 800) + at % 4, 1 + coin.toss(at) as u32 % 999);
    grid.run(&Vec::from_iter((0..10_000).map(edge).chain([Update::capacity(0, 3)])));
    assert_eq!(exactness(&grid.run(&Vec::from_iter((10_000..20_000).map(edge)))).switch_cost_hundredths, 0);
    assert_eq!(grid.summary.weight, grid.optimum);
}

#[test]
fn a_trucks_price_lies_between_what_a_second_would_gain_and_what_its_loss_would_cost() {
    let (mut grid, coin) = (with_switch_cost(0), Coin::new(4));
    let edge = |at: u64| {
        Update::weighted(coin.below(3 * at, 60), coin.below(3 * at + 1, 50), 1 + coin.below(3 * at + 2, 999) as u32)
    };
    (0..20).for_each(|batch| drop(grid.run(&Vec::from_iter((20 * batch..20 * batch + 20).map(edge)))));
    for truck in BTreeSet::from_iter(grid.graph.edges().map(|edge| edge.1)) {
        let [without, doubled] = [0, 2].map(|capacity| {
            let mut graph = grid.graph.clone();
            graph.apply(Update::capacity(truck, capacity));
            graph.problem().optimum().weight
        });
        let price = grid.grid.cell(CELL).price(Side::Right, truck).unwrap() as u64;
        assert!((doubled - grid.optimum..=grid.optimum - without).contains(&price), "truck {truck}");
    }
}

#[test]
fn the_loss_of_a_vertex_is_what_the_best_matching_loses_without_one_of_its_places() {
    side_by_side(0..20, |seed| {
        let (exact, coin) = (Exact { switch_cost: Some(0), ..Exact::default() }, Coin::new(seed));
        let mut grid = Checked::with_costs(setup(seed, (1, 1), ROOMY), Some(1 << 20), 0).solved_exactly(exact);
        let cost = |at| coin.with(1).below(at, [3, 1000][seed as usize % 2]) as u32;
        let edge = |at: u64| Update::weighted(coin.below(2 * at, 40), coin.below(2 * at + 1, 30), (1 << 20) - cost(at));
        grid.run(&Vec::from_iter((0..40 + 5 * seed).map(edge).chain([Update::capacity(0, 3), Update::capacity(1, 0)])));
        for (left, right) in grid.graph.edges() {
            let fewer = grid.graph.capacity(right).checked_sub(1).map(|places| Update::capacity(right, places));
            for (side, vertex, update) in
                [(Side::Left, left, Some(Update::on_vertex(Op::DeleteLeft, left))), (Side::Right, right, fewer)]
            {
                let expected = update.map(|update| {
                    let mut graph = grid.graph.clone();
                    graph.apply_watching(update, |_| {});
                    let weight = (grid.optimum - graph.problem().optimum().weight) as i64;
                    Loss { pairs: u32::from(weight > 1 << 19), weight }
                });
                assert_eq!(grid.grid.cell(CELL).loss(side, vertex), expected, "seed {seed}: {side:?} {vertex}");
            }
        }
    });
}

/// The only path that gains runs through every pair.
#[test]
fn a_search_that_is_longer_than_a_jobs_work_ends_in_a_later_job_and_shows_nothing_before() {
    let mut grid = cell(1, false, Exact { switch_cost: Some(0), ..STARVED });
    let pairs = || (0..5000).map(|at| (at + 1, at));
    grid.run(&[inserts(pairs()), pairs().map(|(left, right)| Update::pair(left, right)).collect()].concat());
    let before = grid.summary.matching_digest;
    let job = grid.run(&inserts((0..=5000).map(|at| (at, at))));
    assert_eq!(exactness(&job).is_exact, super::BATCHING == Batching::Manual);
    let results = (3..20_000).map(|batch| grid.grid.run(Batch(batch), &[]).outcome.summary);
    let mut results = results.map(|summary| roundhouse_matching::Summary::decode(&summary).unwrap());
    assert_eq!(results.find(|it| it.matching_digest != before).expect("the search never ends").size, 5001);
}

#[test]
fn a_fleet_that_gains_or_loses_thousands_of_places_is_exact_in_the_same_batch() {
    let (mut grid, coin) = (with_switch_cost(10), Coin::new(9));
    let edges = |left| {
        [0, 1 + left % 9000].map(|right| Update::weighted(left, right, 1 + coin.with(right).below(left, 999) as u32))
    };
    grid.run(&Vec::from_iter((0..12_000).flat_map(edges)));
    for capacity in [4000, 10, 8000, 0, Update::CAPACITY_MAX, 1] {
        assert!(exactness(&grid.run(&[Update::capacity(0, capacity)])).is_exact, "{capacity}");
    }
}

/// Orders that pay the same at each of three depots. All are judged against the reference, with claims and a switch cost.
#[test]
fn tied_fleets_are_exact_in_every_batch_also_after_reloads() {
    side_by_side([0, 7, 40_000], |switch_cost| {
        let [mut calm, mut crashing] = [(); 2].map(|()| with_switch_cost(switch_cost));
        let orders = |ids: std::ops::Range<u64>| {
            let price = |id| 1 + Coin::new(1).below(id, 100_000) as u32;
            ids.flat_map(move |id| (0..3).map(move |depot| Update::weighted(id, depot, price(id))))
        };
        let batches = [
            Vec::from_iter(orders(0..3000).chain((0..3).map(|depot| Update::capacity(depot, 500)))),
            Vec::from_iter(orders(3000..4000).chain((0..20).map(|id| Update::claim(id, 0, 7)))),
            vec![Update::capacity(2, 0)],
            vec![Update::capacity(2, 900)],
        ];
        for (batch, updates) in (1..).zip(batches) {
            let job = calm.run(&updates);
            assert!(exactness(&job).is_exact, "batch {batch} at {switch_cost}");
            assert_eq!(job, crashing.grid.run(Batch(batch), &updates));
            crashing.grid.reload(CELL);
        }
    });
}

/// The searches are stuck here although most of their looks are at single trucks.
#[test]
fn a_market_of_ties_is_soon_exact_again_when_a_fleet_leaves_or_returns() {
    let exact = Exact { looks_per_job: 500_000, ..Exact::default() };
    let (mut grid, mut batches) = (cell(1, true, exact).grid, (1..).map(Batch));
    let order = |id: u64| {
        let coin = Coin::new(id);
        let pay = move |at: u64| 1 + (coin.below(0, 20) + coin.below(10 + at, 3) * at.min(1)) as u32;
        (0..6).map(move |at| Update::weighted(id, if at == 0 { id % 3 } else { 3 + coin.below(at, 8000) }, pay(at)))
    };
    let load = (0..18_000).flat_map(order).chain((0..3).map(|fleet| Update::capacity(fleet, 2500)));
    let mut stream = (18_000..).map(|id| Vec::from_iter(order(id)));
    for change in [Vec::from_iter(load), vec![Update::capacity(0, 0)], vec![Update::capacity(0, 2500)]] {
        let mut jobs = std::iter::once(change).chain(&mut stream).take(4);
        assert!(jobs.any(|updates| exactness(&grid.run(batches.next().unwrap(), &updates)).is_exact));
    }
}

/// It counts the jobs of a stream, whose work is capped, as a clock would make the test depend on its machine.
#[test]
fn a_great_fleet_that_closes_or_opens_beside_another_costs_work_in_proportion_to_its_loads() {
    let (mut grid, coin) = (with_switch_cost(0), Coin::new(3));
    let edge = |at: u64| Update::weighted(at / 2, at % 2, 1 + coin.below(at, 1000) as u32);
    let load = (0..60_000).map(edge).chain([0, 1].map(|fleet| Update::capacity(fleet, 27_000)));
    let mut batch = 0;
    for updates in [Vec::from_iter(load), vec![Update::capacity(0, 0)], vec![Update::capacity(0, 27_000)]] {
        let mut run = |updates: &[Update]| {
            batch += 1;
            exactness(&grid.grid.run(Batch(batch), updates)).is_exact
        };
        assert!(run(&updates) || (0..3).any(|_| run(&[])), "{:?}", updates[0]);
    }
}

#[test]
fn c8_a_small_graph_is_exact_in_the_batch_that_gives_its_fleet_a_thousand_places() {
    let (mut grid, coin) = (cell(1, true, Exact { looks_per_job: 1, ..Exact::default() }), Coin::new(9));
    let edges = |left| {
        [0, 1 + left % 3000].map(|right| Update::weighted(left, right, 1 + coin.with(right).below(left, 999) as u32))
    };
    grid.run(&Vec::from_iter((0..4090).flat_map(edges)));
    grid.run(&[Update::capacity(0, 1400)]);
    assert_eq!(grid.summary.weight, grid.optimum);
}

#[test]
fn hubs_on_both_sides_are_solved_exactly_with_and_without_ties() {
    side_by_side(0..12u64, |seed| {
        let (mut grid, spread) = (with_switch_cost(seed as u32 % 2), [1, 4, 1000][seed as usize % 3]);
        for batch in 0..8 {
            let coin = Coin::new(seed).with(batch);
            let edge = |at: u64| {
                let [one, other] = [0, 1].map(|end| coin.with(end).below(at, 1500));
                let [left, right] = [[one, other], [one, other % 3], [one % 2, other]][at as usize % 3];
                Update::weighted(left, right, 1 + coin.with(2).below(at, spread) as u32)
            };
            let capacities = (0..3).map(|right| Update::capacity(right, coin.with(3).below(right, 500) as u32));
            let edges = (0..if batch == 0 { 9000 } else { 300 }).map(edge);
            assert!(exactness(&grid.run(&Vec::from_iter(edges.chain(capacities)))).is_exact, "seed {seed}");
        }
    });
}

#[test]
fn the_default_switch_cost_is_0_for_a_load_and_at_rest_but_not_between_two_updates() {
    let mut grid = cell(1, true, Exact::default());
    let mut switch_cost = |updates: &[Update]| exactness(&grid.run(updates)).switch_cost_hundredths;
    assert_eq!(switch_cost(&[Update::weighted(1, 10, 1000), Update::weighted(3, 10, 5)]), 0);
    assert_eq!(switch_cost(&Vec::from_iter((4..9000).map(|left| Update::weighted(left, 10, 5)))), 0);
    assert_eq!(switch_cost(&[Update::weighted(2, 10, 900)]), 0);
    assert_eq!(switch_cost(&[Update::weighted(2, 10, 1001)]), 3000);
    assert_eq!(switch_cost(&[]), if super::BATCHING == Batching::Manual { 0 } else { 3000 });
    grid.rest();
    assert_eq!(grid.pairs, [(2, 10)].into());
}

#[test]
fn a_damaged_checkpoint_of_the_solver_is_an_error() {
    let (mut grid, updates) = any_cell(2);
    (0..6).for_each(|batch| drop(grid.run(&updates(&grid, batch))));
    let saved = grid.grid.reload(CELL);
    for at in 0..saved.len() {
        let mut damaged = saved.clone();
        damaged[at] ^= 1 << (at % 8);
        assert!(grid.measure.load_cell(CELL, &mut damaged.as_slice()).is_err(), "byte {at}");
        assert!(grid.measure.load_cell(CELL, &mut &saved[..at]).is_err(), "{at} bytes");
    }
}

/// Thousands of vertices with ties and fleets, of which a third often leave, so that slots are compacted under claims.
#[test]
fn many_trees_and_compactions_keep_every_promise_also_after_reloads() {
    side_by_side(0..12u64, |seed| {
        let exact = Exact { looks_per_job: [1, 30_000, 4_000_000][seed as usize % 3], ..STARVED };
        let (mut calm, count) = (cell(seed, true, exact), 2000);
        let mut crashing = cell(seed, true, exact).grid;
        for batch in 1..=12 {
            let coin = Coin::new(seed).with(batch);
            let edge = |at| {
                let (left, spread) = (at / 5, [1, 3, 50, 1000][seed as usize % 4]);
                let right = (left + coin.below(2 * at, [8, count][seed as usize / 6])) % count;
                Update::weighted(left, right, 5000 + coin.below(2 * at + 1, spread) as u32)
            };
            let gone = |at| [Op::DeleteLeft, Op::DeleteRight].map(|op| Update::on_vertex(op, coin.below(at, count)));
            let mut updates = match batch % 3 {
                1 => Vec::from_iter((0..5 * count).map(edge)),
                2 => Vec::from_iter((0..300).map(|at| Update::capacity(at + batch, if at % 12 == 0 { 12 } else { 0 }))),
                _ => Vec::from_iter((0..count / 3).flat_map(gone)),
            };
            updates.extend(
                calm.chaos(coin, count, 2000, true)
                    .into_iter()
                    .filter(|it| !matches!(it.op, Op::Insert | Op::Capacity)),
            );
            assert_eq!(calm.run(&updates), crashing.run(Batch(batch), &updates), "seed {seed}");
            crashing.reload(CELL);
        }
        if exact.looks_per_job > 1 {
            calm.rest();
            assert_eq!([calm.summary.weight, calm.summary.upper_bound], [calm.optimum; 2], "seed {seed}");
        }
    });
}
