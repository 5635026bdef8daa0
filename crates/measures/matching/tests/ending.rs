//! Every job ends, and a repair leaves the rest of the graph alone.

use roundhouse_matching::Batching;
use roundhouse_model::{Batch, CellId, Coin, Op, Update};
use roundhouse_rounds::JobReport;

use super::common::{Checked, ROOMY, TINY, setup};

/// The brief allows ten. Under manual batches, a job then waits up to five more for the first chances of those that it has left free.
const EXCHANGES_MAX: u32 = if matches!(super::BATCHING, Batching::Manual) { 15 } else { 10 };
/// Loads and carriers from here on have nothing to do with the premium fleets.
const OTHERS: u64 = 10_000_000;

/// So many `fleets` of two places, and `loads` that each bid `each` times for one, within a tenth of `top`.
fn premium_fleets(fleets: u64, loads: u64, each: u64, top: u64) -> Vec<Update> {
    let bid = |at: u64| {
        let coin = Coin::new(at);
        Update::weighted(at / each, coin.below(0, fleets), (top - coin.below(1, 101) * top / 1000) as u32)
    };
    (0..fleets).map(|fleet| Update::capacity(fleet, 2)).chain((0..loads * each).map(bid)).collect()
}

/// Deletes those fleets' pairs.
fn delete_premium_pairs(grid: &mut Checked) -> JobReport {
    let deletes = Vec::from_iter(grid.pairs.range(..(OTHERS, 0)).map(|&(left, right)| Update::delete(left, right)));
    grid.run(&deletes)
}

/// The longest job that it takes to delete the premium pairs beside a carrier that has a million places.
fn job_beside_a_spot_market() -> JobReport {
    let mut grid = Checked::with_weights(setup(1, (2, 2), 200 << 20), true);
    let spot = (0..130_000).map(|load| Update::weighted(OTHERS + load, OTHERS, 600));
    grid.run(&Vec::from_iter(spot.chain([Update::capacity(OTHERS, 1_000_000)])));
    grid.run(&premium_fleets(3, 80_000, 2, 1_000_000));
    let turn = |_| {
        (0..12).for_each(|_| _ = grid.run(&[]));
        delete_premium_pairs(&mut grid)
    };
    (0..8).map(turn).max_by_key(|job| job.exchanges).unwrap()
}

#[test]
fn a_fleet_with_more_spare_places_than_a_bid_can_say_holds_no_job_up() {
    let exchanges = job_beside_a_spot_market().exchanges;
    assert!(exchanges <= EXCHANGES_MAX, "{exchanges}");
}

#[test]
fn a_job_of_hundreds_of_exchanges_that_keeps_moving_ends_with_a_valid_matching() {
    let exchanges = |count: u64| {
        let mut grid = Checked::with_weights(setup(1, (1, 3), TINY), true);
        let loads = (0..count).map(|load| Update::weighted(load, 0, 1 + Coin::new(1).below(load, 1000) as u32));
        let load = Vec::from_iter([Update::capacity(0, 1_000_000)].into_iter().chain(loads));
        load.chunks(6500).for_each(|part| _ = grid.run(part));
        grid.rest();
        assert_eq!(grid.pairs.len() as u64, count);
        let exchanges = grid.run(&[Update::capacity(0, 1)]).exchanges;
        assert_eq!(grid.pairs.len(), 1);
        exchanges
    };
    // A manual batch takes more exchanges for the same pairs, and `Checked` allows no more than 1,000.
    let is_long = [16_000, 24_000, 36_000].into_iter().any(|count| exchanges(count) > 512);
    assert!(is_long, "each job is shorter than a standstill, and so shows nothing");
}

#[test]
fn deleting_a_crowded_fleets_pairs_takes_few_exchanges_and_undoes_no_other_pair() {
    for (shape, fleets, each) in [((1, 3), 3, 1), ((3, 4), 3, 1), ((3, 4), 8, 2)] {
        let mut grid = Checked::with_costs(setup(1, shape, ROOMY), None, 5);
        grid.run(&Vec::from_iter((0..40_000).map(|at| Update::weighted(OTHERS + at / 2, OTHERS + at, 10))));
        grid.run(&premium_fleets(fleets, 40_000, each, 10_000_000));
        grid.rest();
        let others = |grid: &Checked| Vec::from_iter(grid.pairs.range((OTHERS, 0)..).copied());
        let before = others(&grid);
        for turn in 0..6 {
            let exchanges = delete_premium_pairs(&mut grid).exchanges;
            assert!(others(&grid) == before, "{shape:?}, turn {turn}");
            assert!(exchanges <= EXCHANGES_MAX, "{shape:?}, turn {turn}: {exchanges}");
            (0..8).for_each(|_| _ = grid.run(&[]));
        }
    }
}

/// A batch that floods a fleet with bids, cancels bidders, changes many weights, or takes pairs or places away.
fn upheaval(grid: &Checked, coin: Coin, loads: u64) -> Vec<Update> {
    let (fleet, first, count) = (coin.below(0, 4), coin.below(1, loads), 1 + coin.below(2, loads));
    let (top, spread) = (100 << coin.below(3, 20), [1, 10, 100][coin.below(4, 3) as usize]);
    let weight = |load: u64| (top - coin.with(1).below(load, top * spread / 100)) as u32;
    let (some, stride) = (first..first + count, 1 + coin.below(5, 100) as usize);
    let cancelled = some.clone().step_by(stride).map(|load| Update::on_vertex(Op::DeleteLeft, load));
    match coin.below(6, 7) {
        0 | 1 => some.map(|load| Update::weighted(load, fleet, weight(load))).collect(),
        2 => some.map(|load| Update::weighted(load, coin.with(2).below(load, count), weight(load))).collect(),
        3 => grid
            .pairs
            .iter()
            .map(|&(left, right)| Update::weighted(left, right, weight(left)))
            .chain(cancelled)
            .collect(),
        4 => {
            grid.pairs.iter().filter(|pair| pair.1 <= fleet).map(|&(left, right)| Update::delete(left, right)).collect()
        }
        5 => cancelled.collect(),
        _ => vec![Update::capacity(fleet, [0, 2, 50, count as u32, Update::CAPACITY_MAX][coin.below(7, 5) as usize])],
    }
}

/// The limit is four times what a stall takes to be noticed. The least room sends a flood a quota at a time.
#[test]
fn jobs_end_among_fleets_floods_of_bids_and_cancelled_bidders() {
    for seed in 0..24 {
        let coin = Coin::new(seed);
        let shape = [(1, 1), (2, 2), (1, 3), (3, 4)][coin.below(0, 4) as usize];
        let (bytes, loads) = [(TINY, 600), (2 << 20, 6_000), (ROOMY, 12_000)][coin.below(1, 3) as usize];
        let mut grid = Checked::with_costs(setup(seed, shape, bytes), None, [0, 5][coin.below(2, 2) as usize]);
        grid.run(&[Update::capacity(0, loads as u32 / 2), Update::capacity(1, 2)]);
        for batch in 0..16 {
            let exchanges = grid.run(&upheaval(&grid, coin.with(batch), loads)).exchanges;
            assert!(exchanges <= 100, "seed {seed}, batch {batch}: {exchanges}");
        }
        grid.rest();
    }
}

#[test]
fn a_nested_market_comes_to_rest_near_the_best() {
    for (size, parts) in [(700, 5), (500, 1), (500, 7), (600, 10)] {
        let mut grid = Checked::with_weights(setup(1, (1, 3), ROOMY), true);
        let fits = |load| (load..size).map(move |truck| Update::weighted(load, truck, 1000 + truck as u32));
        let edges = Vec::from_iter((0..size).flat_map(fits));
        edges.chunks(edges.len().div_ceil(parts)).for_each(|part| _ = grid.run(part));
        grid.rest();
        assert!(grid.quality() >= 0.9, "{size} loads in {parts} batches: {}", grid.quality());
    }
}

#[test]
fn a_new_load_does_not_wait_for_the_free_loads_that_a_move_has_brought() {
    let mut old = Checked::with_weights(setup(1, (1, 1), ROOMY), true);
    let bidders = (0..100_000).map(|load| Update::weighted(load, 0, 1 + Coin::new(1).below(load, 1000) as u32));
    old.run(&Vec::from_iter((OTHERS..OTHERS + 20_000).map(|id| Update::weighted(id, id, 500)).chain(bidders)));
    let mut grid = Checked::with_weights(setup(1, (1, 3), 8 << 20), true);
    grid.run(&old.grid.contents());
    for id in 2 * OTHERS..2 * OTHERS + 12 {
        grid.run(&[Update::weighted(id, id, 500)]);
        assert!(id < 2 * OTHERS + 2 || grid.pairs.contains(&(id - 2, id - 2)), "{id}");
    }
}

/// What a conversion from 0.1.0 gives a cell, if each of so many `loads` has an edge to one or two of three fleets.
fn converted_fleets(loads: u64) -> Vec<Update> {
    let edge =
        |at: u64| Update::weighted(at % loads, (at % loads + at / loads) % 3, 1 + Coin::new(1).below(at, 1000) as u32);
    let pairs = (0..loads).map(|load| Update::pair(load, load % 3));
    (0..loads * 3 / 2).map(edge).chain(pairs).chain((0..3).map(|fleet| Update::capacity(fleet, 1_000_000))).collect()
}

/// If each pair went over its fleet's edges, this would take many minutes.
#[test]
fn large_fleets_are_imported_although_their_capacities_come_last() {
    let mut cells = Checked::with_weights(setup(1, (1, 1), 1 << 30), true).grid;
    cells.run(Batch(1), &converted_fleets(1_500_000));
    assert_eq!(cells.contents().iter().filter(|it| it.op == Op::Pair).count(), 1_500_000);
}

/// If each piece went over its fleet's edges, this would take as long.
#[test]
fn large_fleets_are_imported_although_their_pairs_come_in_many_pieces() {
    let mut cells = Checked::with_weights(setup(1, (1, 1), 1 << 30), true).grid;
    converted_fleets(1_500_000).chunk_by(|_, next| next.op != Op::Pair).for_each(|piece| _ = cells.weigh(piece));
    cells.run(Batch(1), &[]);
    assert_eq!(cells.contents().iter().filter(|it| it.op == Op::Pair).count(), 1_500_000);
}

/// Any other update has the cell forget which carriers are tight.
#[test]
fn pairs_that_are_imported_in_one_run_leave_the_same_cell_as_between_other_updates() {
    let (updates, idle) = (converted_fleets(9_000), Update::delete(u64::MAX, u64::MAX));
    let apart = Vec::from_iter(updates.iter().flat_map(|&update| [update, idle]));
    let [together, apart] = [[&updates[..], &vec![idle; updates.len()]].concat(), apart].map(|updates| {
        let mut cells = Checked::with_weights(setup(1, (1, 1), ROOMY), true).grid;
        (cells.run(Batch(1), &updates).outcome, cells.reload(CellId(0)))
    });
    assert!(together == apart);
}

#[test]
fn pairs_that_are_imported_together_leave_the_same_cell_as_one_by_one() {
    let [together, apart] = [usize::MAX, 1].map(|piece_len| {
        let mut cells = Checked::with_weights(setup(1, (1, 1), ROOMY), true).grid;
        converted_fleets(9_000).chunks(piece_len).for_each(|piece| _ = cells.weigh(piece));
        (cells.run(Batch(1), &[]).outcome, cells.reload(CellId(0)))
    });
    assert!(together == apart);
}
