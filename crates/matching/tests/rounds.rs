//! How many exchanges a job takes, in calm and in storm. `Checked` compares every result with the sequential model.

#[allow(dead_code, reason = "the other tests use the rest")]
mod common;

use std::collections::BTreeSet;

use common::{Checked, ROOMY, inserts, setup};
use roundhouse_model::{Op, Update, mix};
use roundhouse_workload::{Edge, Workload, adversarial};

/// With the report to the log, these are the ten rounds that a result should never need more than.
const EXCHANGES_MAX: u32 = 9;

fn loaded(shape: (u16, u16), cell_bytes_max: u64, workload: &mut Workload) -> Checked {
    let mut grid = Checked::new(setup(5, shape, cell_bytes_max));
    let load = workload.load(usize::MAX);
    grid.run_for(workload, &load);
    grid
}

#[test]
fn a_steady_stream_takes_four_exchanges_and_a_rough_job_in_it_five() {
    let mut workload = Workload::dense(500_000, 1);
    let mut grid = loaded((3, 3), 6 << 20, &mut workload);
    let mut exchanges = Vec::new();
    for storm_pairs in [0, 0, 0, 0, 300, 0, 0, 0] {
        let updates = [workload.stream(2400), workload.storm(Some(storm_pairs))].concat();
        exchanges.push(grid.run_for(&mut workload, &updates).exchanges);
    }
    assert_eq!(exchanges, [5, 5, 4, 4, 5, 4, 4, 4]);

    // What the stream's last job freed is not forgotten, and a lone load is matched in its own batch again.
    grid.rest();
    assert!(grid.quality() >= 0.99, "{}", grid.quality());
    grid.run(&[Update::insert(u64::MAX, u64::MAX)]);
    assert!(grid.pairs.contains(&(u64::MAX, u64::MAX)));
}

#[test]
fn small_jobs_of_a_stream_share_a_gather_and_the_others_take_two_exchanges() {
    let (mut grid, edge) = (Checked::new(setup(1, (2, 3), 6 << 20)), |i: u64| (mix(i) % 10_000, mix(!i) % 10_000));
    grid.run(&inserts((0..120_000).map(edge)));
    grid.rest();
    let mut exchanges = Vec::new();
    for job in 0..16 {
        // The last job but one is rough, where a light one was due.
        let broken = grid.pairs.iter().skip(job as usize).step_by(if job == 14 { 50 } else { 1000 });
        let edges = |job: u64| (0..1000).map(move |i| edge(120_000 + 1000 * job + i));
        let deletes = broken.copied().chain(edges(job)).map(|(left, right)| Update::delete(left, right));
        let updates: Vec<_> = deletes.chain(inserts(edges(job + 1))).collect();
        exchanges.push(grid.run(&updates).exchanges);
        assert!(job >= 14 || grid.quality() >= 0.98, "job {job}: {}", grid.quality());
    }
    assert_eq!(exchanges, [5, 5, 2, 2, 2, 4, 4, 2, 2, 2, 4, 4, 2, 2, 5, 4]);
    grid.rest();
    assert!(grid.quality() >= 0.999, "{}", grid.quality());
}

#[test]
fn p4_holds_when_rows_guess_differently_about_a_job() {
    for shape in [(2, 3), (4, 4), (3, 1)] {
        let mut grid = Checked::new(setup(2, shape, 6 << 20));
        let edge = |i: u64| (mix(i) % 30_000, mix(!i) % 30_000);
        grid.run(&inserts((0..120_000).map(edge)));
        let (mut next, mut borderline_exchanges) = (120_000, Vec::new());
        for job in 0..30 {
            // Every third job breaks almost exactly the share of the pairs that a calm one may.
            let share = if job % 3 == 2 { 95 + job / 3 } else { 1000 };
            let broken = grid.pairs.iter().step_by(share).map(|&(left, right)| Update::delete(left, right));
            let updates: Vec<_> = broken.chain(inserts((next..next + 1000).map(edge))).collect();
            next += 1000;
            let exchanges = grid.run(&updates).exchanges;
            borderline_exchanges.extend((job % 3 == 2).then_some(exchanges));
        }
        assert!([4, 5].iter().all(|count| borderline_exchanges.contains(count)), "{borderline_exchanges:?}");
    }
}

/// A batch that deletes many pairs must not set off a long chain of repairs.
#[test]
fn storms_take_five_exchanges_and_great_ones_six() {
    let mut workload = Workload::dense(200_000, 5);
    let mut grid = loaded((3, 3), 2 << 20, &mut workload);
    for (pairs, exchanges) in [(10, 5), (300, 5), (4000, 6), (4000, 6), (50, 5), (1000, 5), (4000, 6)] {
        let storm = workload.storm(Some(pairs));
        assert_eq!(grid.run_for(&mut workload, &storm).exchanges, exchanges, "{pairs} pairs");
        assert!(grid.quality() >= 0.85, "{pairs} pairs: {}", grid.quality());
    }
}

#[test]
fn a_great_batch_on_a_modest_graph_is_solved_whole_in_six_exchanges() {
    for shape in [(1, 3), (2, 2), (4, 3)] {
        for trap in [adversarial::half, adversarial::layers, adversarial::nested] {
            let mut grid = Checked::new(setup(1, shape, ROOMY));
            for piece in trap(60_000, 1).chunks(30_500) {
                assert_eq!(grid.run(&inserts(piece.iter().copied())).exchanges, 6);
                // Only paths through more than 64 pairs are left.
                assert!(grid.quality() >= 0.998, "{shape:?}: {}", grid.quality());
            }
        }
    }
}

/// Nearly all the edges of this graph are mistakes, and a solver can hold a twentieth of them.
#[test]
fn the_result_of_a_great_storm_is_near_the_maximum_and_undoes_no_pair() {
    for shape in [(2, 3), (5, 5)] {
        let mut workload = Workload::dense(400_000, 2);
        let mut grid = loaded(shape, 3 << 20, &mut workload);
        grid.rest();
        for step in [1, 2] {
            let storm: BTreeSet<_> = grid.pairs.iter().copied().step_by(step).collect();
            let spared = &grid.pairs - &storm;
            let updates: Vec<_> = storm.iter().map(|&(left, right)| Update::delete(left, right)).collect();
            // It takes seven if only some of the rows have seen it coming.
            assert!(grid.run(&updates).exchanges <= 7);
            assert!(grid.quality() >= 0.95 && spared.is_subset(&grid.pairs), "{shape:?}: {}", grid.quality());
        }
    }
}

/// A cell has a fiftieth of the usual room here, so 10,000 pairs strain it as half a million do in a real cluster.
#[test]
fn deleting_pairs_again_and_again_never_takes_over_nine_exchanges() {
    let count = 10_000;
    for shape in [(1, 3), (2, 2), (2, 3), (3, 3), (4, 6), (9, 9)] {
        for (number, graph) in
            [adversarial::paths, adversarial::half, adversarial::stars, adversarial::scattered].into_iter().enumerate()
        {
            let mut grid = Checked::new(setup(3, shape, (44 << 20) / 50));
            graph(5 * count, 3).chunks(10_000).for_each(|piece| drop(grid.run(&inserts(piece.iter().copied()))));
            grid.rest();
            for storm in 0..3 {
                let pairs = grid.pairs.iter().take(count);
                let updates: Vec<_> = pairs.map(|&(left, right)| Update::delete(left, right)).collect();
                let exchanges = grid.run(&updates).exchanges;
                assert!(exchanges <= EXCHANGES_MAX, "{shape:?}, graph {number}, storm {storm}: {exchanges}");
            }
        }
    }
}

/// Three nodes have less room, and four to nine have four cells. These graphs fill them, again at a fiftieth of the size.
#[test]
fn nor_does_a_full_small_grid_when_one_batch_takes_all_its_pairs_or_brings_them_back() {
    let graphs = [(0..15_000).map(|i| (i, i)).collect(), adversarial::paths(22_000, 4), adversarial::stars(45_000, 4)];
    let deletions: [fn(Edge) -> Update; 3] = [
        |(left, right)| Update::delete(left, right),
        |(left, _)| Update::on_vertex(Op::DeleteLeft, left),
        |(_, right)| Update::on_vertex(Op::DeleteRight, right),
    ];
    for (shape, room_bytes) in [((1, 3), 27 << 20), ((2, 2), 48 << 20), ((2, 3), 48 << 20)] {
        for edges in &graphs {
            let mut grid = Checked::new(setup(4, shape, room_bytes / 50));
            let mut exchanges = Vec::new();
            for deletion in deletions {
                let load = edges.chunks(15_000).map(|piece| grid.run(&inserts(piece.iter().copied())).exchanges);
                exchanges.extend(load);
                let storm: Vec<_> = grid.pairs.iter().copied().map(deletion).collect();
                exchanges.push(grid.run(&storm).exchanges);
            }
            assert!(exchanges.iter().all(|&count| count <= EXCHANGES_MAX), "{shape:?}, {}: {exchanges:?}", edges.len());
        }
    }
}
