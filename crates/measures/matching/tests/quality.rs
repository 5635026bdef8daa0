//! How near the optimum the matching comes. `Checked` compares every result with the sequential model.

use super::common::{Checked, ROOMY, inserts, setup};
use crate::cases::side_by_side;
use roundhouse_model::Update;
use roundhouse_workload::{Workload, adversarial};

#[test]
fn a_small_graph_is_solved_exactly_in_one_job() {
    for shape in [(1, 1), (1, 3), (2, 2), (3, 5), (4, 1), (6, 6)] {
        for trap in [adversarial::half, adversarial::paths, adversarial::layers, adversarial::nested] {
            let mut grid = Checked::new(setup(1, shape, ROOMY));
            for piece in trap(4000, 1).chunks(1000) {
                grid.run(&inserts(piece.iter().copied()));
                assert_eq!(grid.summary.size, grid.optimum, "{shape:?}");
            }
        }
    }
}

#[test]
fn the_search_escapes_traps_that_are_too_large_to_gather() {
    side_by_side([(1, 1), (1, 3), (4, 4)], |shape| {
        side_by_side([adversarial::half, adversarial::paths, adversarial::layers, adversarial::nested], |trap| {
            let mut grid = Checked::new(setup(2, shape, 6 << 20));
            trap(60_000, 2).chunks(6000).for_each(|piece| drop(grid.run(&inserts(piece.iter().copied()))));
            grid.rest();
            assert!(grid.quality() >= 0.97, "{shape:?}: {}", grid.quality());
        });
    });
}

#[test]
fn a_great_batch_on_a_modest_graph_is_solved_whole() {
    for shape in [(1, 3), (2, 2), (4, 3)] {
        for trap in [adversarial::half, adversarial::layers, adversarial::nested] {
            let mut grid = Checked::new(setup(1, shape, ROOMY));
            for piece in trap(60_000, 1).chunks(30_500) {
                grid.run(&inserts(piece.iter().copied()));
                assert!(grid.quality() >= 0.998, "{shape:?}: {}", grid.quality());
            }
        }
    }
}

/// The bound is proved long before all bids have won, and no update wakes the bidders that still wait.
#[test]
fn an_outbid_fleet_climbs_to_the_best_at_rest_and_under_a_trickle_of_updates() {
    for (shape, is_quiet) in [((1, 1), true), ((1, 3), true), ((1, 3), false), ((3, 3), false)] {
        let (mut grid, places) = (Checked::with_weights(setup(1, shape, 12 << 20), true), 8000);
        let bids = |first: u64, weight| (first..first + places).map(move |load| Update::weighted(load, 0, weight));
        grid.run(&Vec::from_iter(bids(1 << 30, 100).chain([Update::capacity(0, places as u32)])));
        grid.run(&Vec::from_iter(bids(0, 1000)));
        for job in 1..=20 {
            grid.run(&inserts((!is_quiet).then_some((job << 40, job))));
        }
        assert!(grid.quality() >= if is_quiet { 0.95 } else { 0.85 }, "{shape:?}, {is_quiet}: {}", grid.quality());
    }
}

/// Whoever loads a graph reads the result that its last receipt names.
#[test]
fn the_last_batch_of_a_bulk_load_has_most_of_the_best_weight_and_every_lone_edge() {
    side_by_side([((1, 1), 1), ((1, 3), 1), ((1, 3), 3), ((3, 3), 3)], |(shape, batch_count)| {
        let graphs = [(inserts((0..30_000).map(|i| (i, i))), 1.0), (Workload::dense(300_000, 1).load(usize::MAX), 0.8)];
        for (updates, least) in graphs {
            let mut grid = Checked::new(setup(1, shape, 24 << 20));
            updates.chunks(updates.len().div_ceil(batch_count)).for_each(|piece| drop(grid.run(piece)));
            assert!(grid.quality() >= least, "{shape:?} in {batch_count}: {}", grid.quality());
        }
    });
}
