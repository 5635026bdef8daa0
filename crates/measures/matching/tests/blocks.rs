//! Blocks against the sequential model, and against a counting allocator. `Checked` also judges P10 and the prices of each result.

use super::common::weighed::{SHAPES, Weighed, fill_and_drain};
use super::common::{Checked, ROOMY, TINY, at_rest, inserts, setup};
use crate::cases::side_by_side;
use roundhouse_matching::Batching;
use roundhouse_model::{CellId, Coin, Update, mix};
use roundhouse_rounds::Measure;
use roundhouse_workload::{Workload, adversarial};

const GRIDS: [(u16, u16); 6] = [(1, 1), (1, 3), (2, 2), (3, 5), (4, 1), (6, 6)];

/// A grid for a seed, with blocks of a hundred vertices or of thousands.
fn any_grid(seed: u64, is_weighted: bool) -> Checked {
    let mut setup = setup(seed, GRIDS[seed as usize % 6], [TINY, ROOMY][seed as usize / 6 % 2]);
    setup.epsilon_thousandths = if seed.is_multiple_of(5) { 0 } else { 100 };
    Checked::with_weights(setup, is_weighted)
}

#[test]
fn every_promise_holds_after_any_updates_and_the_graph_comes_to_rest() {
    let count = if super::BATCHING == Batching::Manual { 24 } else { 96 };
    side_by_side(0..count, |seed| {
        let (mut grid, coin) = (any_grid(seed, seed % 4 > 0), Coin::new(seed));
        let vertices = [12, 300, 1500][coin.below(0, 3) as usize];
        for batch in 0..24 {
            grid.run(&grid.chaos(coin.with(batch), vertices, 2 * vertices, seed % 7 > 1));
        }
        grid.rest();
        let least = if grid.measure.setup().cell_bytes_max == ROOMY { 0.98 } else { 0.8 };
        assert!(grid.quality() >= least, "seed {seed}: {}", grid.quality());
    });
}

#[test]
fn a_cell_that_is_loaded_from_its_increments_sends_what_the_saved_one_would() {
    side_by_side(0..12, |seed| {
        let (mut steady, mut crashing, coin) = (any_grid(seed, true), any_grid(seed, true), Coin::new(seed));
        for batch in 0..20 {
            let updates = steady.chaos(coin.with(batch), 400, 600, true);
            assert_eq!(steady.run(&updates), crashing.run(&updates));
            for cell in steady.measure.setup().grid.cells() {
                crashing.grid.save_increment(cell, 4);
                (coin.with(batch).below(cell.0.into(), 2) == 0).then(|| crashing.grid.reload_increments(cell));
            }
        }
        assert_eq!(std::hash::Hasher::finish(&steady.mail), std::hash::Hasher::finish(&crashing.mail), "seed {seed}");
    });
}

#[test]
fn another_grid_takes_over_every_pair_and_claim() {
    side_by_side(0..12, |seed| {
        let (mut old, mut new, coin) = (any_grid(seed, true), any_grid(seed + 7, true), Coin::new(seed));
        (0..10).for_each(|batch| drop(old.run(&old.chaos(coin.with(batch), 500, 1000, true))));
        new.run(&old.grid.contents());
        assert_eq!((&new.pairs, &new.claims), (&old.pairs, &old.claims), "seed {seed}");
        new.rest();
    });
}

#[test]
fn a_market_stays_near_the_best_in_jobs_of_two_exchanges() {
    side_by_side([("weighted-dense", 0.985), ("dense", 0.99), ("weighted-fleets", 0.985)], |(family, least)| {
        let mut workload = Workload::named(family, 40_000, 3).unwrap();
        let mut grid = at_rest((2, 2), ROOMY, &mut workload);
        for _ in 0..30 {
            let updates = workload.stream(40);
            let exchanges = grid.run_for(&mut workload, &updates).exchanges;
            assert!(super::BATCHING == Batching::Manual || exchanges == 2, "{family}: {exchanges}");
        }
        assert!(grid.quality() >= least, "{family}: {}", grid.quality());
    });
}

#[test]
fn searches_escape_a_trap_that_is_many_times_as_large_as_the_block() {
    let mut grid = Checked::new(setup(2, (1, 1), 2 << 20));
    grid.run(&inserts(adversarial::half(20_000, 2)));
    grid.rest();
    assert!(grid.quality() >= 0.97, "{}", grid.quality());
}

/// The fleet's price soon shows only the heavy pairs in its block, while the light ones rest.
#[test]
fn a_job_ends_when_a_fleet_that_is_larger_than_a_block_is_outbid() {
    side_by_side([(1, 1), (3, 3)], |shape| {
        let (mut grid, places) = (Checked::with_weights(setup(1, shape, 6 << 20), true), 4000);
        let bids = |first: u64, weight| (first..first + places).map(move |load| Update::weighted(load, 0, weight));
        grid.run(&Vec::from_iter(bids(1 << 30, 100).chain([Update::capacity(0, places as u32)])));
        grid.run(&Vec::from_iter(bids(0, 1000)));
        grid.rest();
        assert!(grid.quality() >= 0.99, "{shape:?}: {}", grid.quality());
    });
}

#[test]
fn no_shape_outgrows_its_room_and_all_room_comes_back() {
    side_by_side([(1, 1, 6 << 20), (2, 2, 1 << 20), (4, 3, 28 << 20)], |(rows, columns, cell_bytes_max)| {
        side_by_side(SHAPES, |shape| {
            fill_and_drain(Weighed::new(rows, columns, cell_bytes_max), &Vec::from_iter((0..20_000).map(shape)));
        });
    });
}

#[test]
fn ids_that_were_aimed_at_one_home_stay_within_their_room() {
    let grid = Weighed::new(3, 3, 6 << 20);
    let aimed = |side| {
        let measure = grid.measure.clone();
        (0..).filter(move |&id| measure.home(side, id) == CellId(1))
    };
    let edges = Vec::from_iter(
        aimed(roundhouse_matching::Side::Left).zip(aimed(roundhouse_matching::Side::Right)).take(30_000),
    );
    fill_and_drain(grid, &edges);
}

#[test]
fn fleets_bids_and_a_move_stay_within_their_room() {
    side_by_side([2, 20, 2000], |capacity| {
        let (mut grid, count) = (Weighed::with_weights(2, 2, 8 << 20, true), 10_000);
        let carriers = count / capacity;
        let capacities = (0..carriers).map(|right| Update::capacity(right, capacity as u32));
        grid.run(&Vec::from_iter(capacities.chain((0..count).map(|i| Update::weighted(i, i % carriers, 10)))));
        grid.run(&Vec::from_iter((0..count).map(|i| Update::weighted(i, mix(i) % carriers, 10_000 << (mix(!i) % 12)))));
        grid.reload();
        for (rows, columns) in [(1, 1), (3, 2)] {
            grid.move_to(&mut Weighed::with_weights(rows, columns, 1 << 20, true));
        }
    });
}
