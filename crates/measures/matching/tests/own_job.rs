//! What a batch's own job must get done, as under manual batches no other need follow. `exchanges` has the counterparts for a stream.

use super::common::{Checked, ROOMY, at_rest, inserts, setup};
use super::room::{SHAPES, Shape, Weighed, each};
use crate::cases::side_by_side;
use roundhouse_model::{Coin, Op, Update, mix};
use roundhouse_rounds::Measure;
use roundhouse_workload::{Edge, Workload};

/// `Checked` asks that of every manual batch. In this graph, chains of evictions are long.
#[test]
fn no_free_load_is_left_beside_a_spare_place() {
    side_by_side([(1, 1), (2, 2), (1, 3), (3, 4), (5, 5)], |shape| {
        let (coin, mut grid) = (Coin::new(1), Checked::with_weights(setup(1, shape, ROOMY), true));
        let edge =
            |coin: Coin| Update::weighted(coin.below(0, 12_000), coin.below(1, 12_000), 1 + coin.below(2, 1000) as u32);
        for batch in 0..6 {
            grid.run(&Vec::from_iter((0..30_000 >> (2 * batch)).map(|at| edge(coin.with(batch).with(at)))));
            assert_eq!(grid.waiting_count(), 0, "{shape:?}, batch {batch}");
        }
    });
}

/// A move takes four exchanges, and the fill three.
#[test]
fn a_calm_batch_takes_seven_exchanges_at_most_and_matches_its_new_and_its_freed_loads() {
    side_by_side(["dense", "weighted-dense"], |family| {
        let mut workload = Workload::named(family, 200_000, 1).unwrap();
        let mut grid = at_rest((3, 3), 6 << 20, &mut workload);
        let is_own = |pair: &&Edge| pair.0 < u64::MAX - 100;
        for job in 0..8 {
            // Each job brings a load with two carriers, and takes the pair of the last one's away.
            let (load, last) = (u64::MAX - job, u64::MAX - job.saturating_sub(1));
            let taken =
                grid.pairs.iter().filter(|pair| pair.0 == last).map(|&(left, right)| Update::delete(left, right));
            let updates =
                [workload.stream(1000), inserts([(load, load), (load, load - 100)]), taken.collect()].concat();
            let before = grid.pairs.clone();
            let exchanges = grid.run(&updates).exchanges;
            assert!(exchanges <= 7, "{family}: {exchanges}");
            assert!([load, last].iter().all(|&load| grid.pairs.iter().any(|pair| pair.0 == load)), "{family}");
            before.difference(&grid.pairs).filter(is_own).for_each(|&(left, right)| workload.unpaired(left, right));
            grid.pairs.difference(&before).filter(is_own).for_each(|&(left, right)| workload.paired(left, right));
        }
    });
}

/// A batch that deletes many pairs must not set off a long chain of repairs.
///
/// Seven exchanges are those of a calm batch. The higher limits are measured: the auction goes on while many loads lack a first chance.
#[test]
fn a_storms_own_job_restores_nine_tenths_of_the_best_matching() {
    let mut workload = Workload::dense(200_000, 5);
    let mut grid = at_rest((3, 3), 4 << 20, &mut workload);
    for (pairs, limit) in [(10, 7), (100, 7), (4000, 11), (4000, 11), (50, 7), (1000, 9), (4000, 11)] {
        let storm = workload.storm(Some(pairs));
        let exchanges = grid.run_for(&mut workload, &storm).exchanges;
        assert!(exchanges <= limit && grid.quality() >= 0.9, "{pairs} pairs: {exchanges}, {}", grid.quality());
    }
}

#[test]
fn a_hub_on_either_side_arrives_is_freed_is_deleted_and_returns() {
    let sides = [(Op::DeleteLeft, (|i| (0, i)) as fn(u64) -> Edge), (Op::DeleteRight, |i| (i, 0))];
    side_by_side(sides, |(deletion, edge)| {
        let mut grid = Checked::new(setup(6, (3, 3), 12 << 20));
        grid.run(&inserts((1..2000).map(|i| (i, i))));
        grid.rest();
        for _ in 0..2 {
            let arrival = grid.run(&inserts((1..30_000).map(edge)));
            grid.rest();
            let &(left, right) = grid.pairs.iter().find(|&&(left, right)| left == 0 || right == 0).unwrap();
            let freeing = grid.run(&[Update::delete(left, right)]);
            assert_eq!(grid.summary.size, 2000, "the hub has a new mate at once");
            let departure = grid.run(&[Update::on_vertex(deletion, 0)]);
            let exchanges = [arrival, freeing, departure].map(|job| job.exchanges);
            // Its 28,000 new loads take several exchanges to reach their homes.
            assert!(exchanges[0] <= 12 && exchanges[1].max(exchanges[2]) <= 7, "{exchanges:?}");
        }
    });
}

#[test]
fn a_batch_that_is_too_much_for_the_quotas_is_matched_whole_in_its_own_job() {
    let shapes = [(1, 1), (1, 3), (2, 2), (3, 3)];
    let cases = shapes.into_iter().flat_map(|shape| [3, 16, 22, 28, 33].map(|mib| (shape, mib)));
    side_by_side(cases, |(shape, room_mib)| {
        let mut grid = Checked::new(setup(7, shape, room_mib << 20));
        grid.run(&inserts((0..30_000).map(|i| (i, i))));
        assert_eq!([grid.summary.size, grid.summary.upper_bound], [30_000; 2], "{shape:?}, {room_mib} MiB");
    });
}

/// The second batch is large enough for the graph to be gathered whole, if the room allows.
#[test]
fn lone_edges_are_matched_in_their_own_job_also_beside_older_pairs() {
    let shapes = [(1, 1), (1, 3), (2, 2), (3, 3)];
    side_by_side(shapes.into_iter().flat_map(|shape| [16, 22, 28, 33].map(|mib| (shape, mib))), |(shape, room_mib)| {
        let mut grid = Checked::new(setup(7, shape, room_mib << 20));
        for edges in [0..20_000, 20_000..30_000] {
            grid.run(&inserts(edges.map(|i| (i, i))));
            assert_eq!(grid.waiting_count(), 0, "{shape:?}, {room_mib} MiB");
        }
    });
}

/// The room is that of three nodes of 64 MiB, whose one row of cells has to take every load.
#[test]
fn deleting_200_000_pairs_on_three_nodes_takes_under_thirty_rounds() {
    let mut grid = Checked::new(setup(1, (1, 3), 31 << 20));
    let edges = inserts((0..400_000).map(|right| (right / 2, right)));
    edges.chunks(100_000).for_each(|piece| drop(grid.run(piece)));
    let exchanges =
        grid.run(&Vec::from_iter(grid.pairs.iter().map(|&(left, right)| Update::delete(left, right)))).exchanges;
    assert!(exchanges < 29, "it takes thirty rounds or more: {exchanges} exchanges");
    assert_eq!(grid.summary.size, 200_000);
}

/// Under manual batches there is no other job until the client closes another batch.
#[test]
fn the_room_of_deletes_is_back_by_the_end_of_their_job() {
    for (rows, columns) in [(1, 1), (1, 3), (2, 2)] {
        for shape in [SHAPES[0], SHAPES[1], SHAPES[5]] {
            let mut grid = Weighed::new(rows, columns, 33 << 20);
            grid.run(&each(Update::insert, (0..50_000).map(|i| (!(mix(i) % 9000), !(mix(!i) % 9000)))));
            let before_bytes = grid.outcome.cell_bytes;
            grid.run(&each(Update::insert, (0..60_000).map(shape)));
            grid.run(&each(Update::delete, (0..60_000).map(shape)));
            assert!(grid.outcome.cell_bytes <= before_bytes, "{:?} after {before_bytes}", grid.outcome);
        }
    }
}

/// What the largest cell asks for after a job of `deleted_count` deletes and `inserted_count` inserts, and after one more job.
fn needs_after_deletes(
    grid: &mut Weighed,
    shape: Shape,
    [held_count, deleted_count, inserted_count]: [u64; 3],
) -> [u64; 2] {
    grid.run(&each(Update::insert, (0..held_count).map(shape)));
    let inserts = each(Update::insert, (held_count..held_count + inserted_count).map(shape));
    [[each(Update::delete, (0..deleted_count).map(shape)), inserts].concat(), Vec::new()].map(|updates| {
        grid.run(&updates);
        grid.outcome.cell_bytes
    })
}

#[test]
fn the_room_of_several_hundred_thousand_deletes_on_a_small_cluster_is_back_in_their_job() {
    let cases = [(1, 3, SHAPES[0]), (2, 2, SHAPES[0]), (2, 2, SHAPES[1]), (1, 3, SHAPES[4])];
    side_by_side(cases, |(rows, columns, shape)| {
        let [at_once, later] =
            needs_after_deletes(&mut Weighed::new(rows, columns, 28 << 20), shape, [450_000, 400_000, 0]);
        assert!(at_once <= later, "{at_once} bytes, and then {later}");
    });
}

#[test]
fn the_room_of_deletes_among_as_many_inserts_is_back_in_their_job() {
    let [at_once, later] = needs_after_deletes(&mut Weighed::new(1, 3, 28 << 20), SHAPES[0], [120_000, 5_000, 5_000]);
    assert!(at_once <= later, "room came back a batch late: {at_once} bytes, and then {later}");
}

/// These free so little that the last vertices are moved into the gaps, one by one.
#[test]
fn the_room_of_a_few_deletes_among_inserts_of_any_shape_is_back_in_their_job() {
    for shape in SHAPES {
        let mut grid = Weighed::new(1, 1, 28 << 20);
        let [at_once, later] = needs_after_deletes(&mut grid, shape, [60_000, 600, 600]);
        assert!(at_once <= later, "{at_once} bytes, and then {later}");
    }
}

#[test]
fn the_room_of_a_few_deletes_comes_back_in_a_cell_that_takes_no_more_inserts() {
    let (mut grid, edges) = (Weighed::new(1, 3, 32 << 20), |ids: std::ops::Range<u64>| ids.map(|id| (id, id)));
    grid.run(&each(Update::insert, edges(0..120_000)));
    grid.rest();
    for (deleted, inserted) in [(0..1_200, 0..0), (1_200..2_400, 0..30)] {
        let before_bytes = grid.outcome.cell_bytes;
        grid.run(&[each(Update::delete, edges(deleted)), each(Update::insert, edges(inserted))].concat());
        let mut rooms = vec![grid.outcome.cell_bytes; 3];
        grid.measure.reserve(&each(Update::insert, edges(100..200)), &mut rooms);
        assert!(rooms.iter().all(|&bytes| bytes <= before_bytes), "{rooms:?} of {before_bytes}");
    }
}

#[test]
fn quality_holds_while_clients_book_the_published_pairs() {
    let families = [("dense", 0.985), ("fleets", 0.98), ("weighted-dense", 0.98), ("greedy-trap", 0.97)];
    side_by_side(families, |(family, least)| {
        let mut workload = Workload::named(family, 100_000, 7).unwrap();
        let mut grid = Checked::with_weights(setup(7, (3, 3), 12 << 20), workload.is_weighted());
        let load = workload.load(usize::MAX);
        grid.run_for(&mut workload, &load);
        for job in 0..60 {
            let updates = workload.stream(200);
            grid.run_for(&mut workload, &updates);
            assert!(job < 30 || grid.quality() >= least, "{family}, job {job}: {}", grid.quality());
        }
    });
}

/// How many exchanges a batch takes that changes most pairs of a fleet, and cancels some of a flood of bidders.
fn exchanges_with_cancelled_bidders() -> u32 {
    let mut grid = Checked::with_weights(setup(1, (2, 2), 4 << 20), true);
    grid.run(&[Update::capacity(0, 25_000)]);
    grid.run(&Vec::from_iter((0..25_000).map(|load| Update::weighted(load, 0, 100))));
    grid.run(&Vec::from_iter((100_000..140_000).map(|load| Update::weighted(load, 0, 120))));
    let cancelled =
        (100_000..140_000).step_by(100).map(|load| Update::on_vertex(roundhouse_model::Op::DeleteLeft, load));
    grid.run(&Vec::from_iter((0..16_600).map(|load| Update::weighted(load, 0, 101)).chain(cancelled))).exchanges
}

#[test]
fn a_job_does_not_wait_for_the_bids_of_cancelled_loads() {
    let exchanges = exchanges_with_cancelled_bidders();
    assert!(exchanges <= 40, "{exchanges}");
}
