//! How near the optimum the matching comes. `Checked` compares every result with the sequential model.

#[allow(dead_code, reason = "the other tests use the rest")]
mod common;

use std::collections::BTreeSet;

use common::{Checked, ROOMY, inserts, setup};
use roundhouse_model::Op;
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
    for shape in [(1, 1), (1, 3), (4, 4)] {
        for trap in [adversarial::half, adversarial::paths, adversarial::layers, adversarial::nested] {
            let mut grid = Checked::new(setup(2, shape, 6 << 20));
            trap(60_000, 2).chunks(6000).for_each(|piece| drop(grid.run(&inserts(piece.iter().copied()))));
            grid.rest();
            assert!(grid.quality() >= 0.97, "{shape:?}: {}", grid.quality());
        }
    }
}

#[test]
fn quality_holds_while_clients_book_the_published_pairs() {
    for (family, least) in [("dense", 0.985), ("fleets", 0.98), ("weighted-dense", 0.98), ("greedy-trap", 0.97)] {
        let mut workload = Workload::named(family, 100_000, 7).unwrap();
        let mut grid = Checked::with_weights(setup(7, (3, 3), 12 << 20), workload.is_weighted());
        let load = workload.load(usize::MAX);
        grid.run_for(&mut workload, &load);
        for job in 0..60 {
            let updates = workload.stream(200);
            grid.run_for(&mut workload, &updates);
            assert!(job < 30 || grid.quality() >= least, "{family}, job {job}: {}", grid.quality());
        }
    }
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

/// A load that its own job passes over waits for the next, which on a slow network is most of a second.
#[test]
fn few_new_loads_are_passed_over_while_several_solvers_share_the_work() {
    let mut workload = Workload::dense(500_000, 7);
    let mut grid = Checked::new(setup(7, (4, 4), 1 << 20));
    for _ in 0..4 {
        let load = workload.load(125_000);
        grid.run_for(&mut workload, &load);
    }
    let open = |grid: &Checked, edges: &[(u64, u64)]| {
        let (lefts, rights): (BTreeSet<_>, BTreeSet<_>) = grid.pairs.iter().copied().unzip();
        let open = edges.iter().filter(|(left, right)| !lefts.contains(left) && !rights.contains(right));
        Vec::from_iter(open.copied())
    };
    let (mut arrived, mut passed_over) = (0, 0);
    for _ in 0..20 {
        let updates = workload.stream(6000);
        let inserted = Vec::from_iter(updates.iter().filter(|it| it.op == Op::Insert).map(|it| (it.src, it.dst)));
        let mut arrivals = open(&grid, &inserted);
        grid.run_for(&mut workload, &updates);
        arrivals.retain(|&(left, right)| grid.graph.contains(left, right));
        let loads = |edges: &[(u64, u64)]| BTreeSet::from_iter(edges.iter().map(|edge| edge.0)).len();
        (arrived, passed_over) = (arrived + loads(&arrivals), passed_over + loads(&open(&grid, &arrivals)));
    }
    assert!(arrived > 1000 && passed_over * 100 < arrived, "{passed_over} of {arrived}");
}
