//! The exchanges of the auction in a stream, where later jobs finish what a batch has begun.
//!
//! These are the counterparts of `own_job`, which has the limits for manual batches.

use std::collections::BTreeSet;

use super::common::weighed::{SHAPES, Weighed, each};
use super::common::{Checked, ROOMY, at_rest, inserts, setup};
use crate::cases::side_by_side;
use roundhouse_matching::Table;
use roundhouse_model::{Batch, Op, Update, mix};
use roundhouse_workload::{Edge, Workload};

/// Runs a batch, and then empty ones until `is_done`. Returns all their exchanges.
fn exchanges_until(grid: &mut Checked, updates: &[Update], is_done: impl Fn(&Checked) -> bool) -> u32 {
    let mut exchanges = grid.run(updates).exchanges;
    while !is_done(grid) {
        assert!(grid.unfinished, "it rests too soon");
        exchanges += grid.run(&[]).exchanges;
    }
    exchanges
}

#[test]
fn every_job_of_a_stream_takes_two_exchanges_also_with_lower_capacities_and_new_loads_wait_for_six() {
    side_by_side(["dense", "weighted-dense"], |family| {
        let mut workload = Workload::named(family, 200_000, 1).unwrap();
        let mut grid = at_rest((3, 3), 6 << 20, &mut workload);
        let is_own = |pair: &&Edge| pair.0 < u64::MAX - 100;
        for turn in 0..8 {
            // Each turn brings a load with two carriers, and takes the pair of the last one's away.
            let (load, last, mut waited) = (u64::MAX - turn, u64::MAX - turn.saturating_sub(1), 0);
            let taken =
                grid.pairs.iter().filter(|pair| pair.0 == last).map(|&(left, right)| Update::delete(left, right));
            let mut extra = [inserts([(load, load), (load, load - 100)]), taken.collect()].concat();
            while waited == 0 || ![load, last].iter().all(|&load| grid.pairs.iter().any(|pair| pair.0 == load)) {
                let before = grid.pairs.clone();
                let exchanges = grid.run(&[workload.stream(400), std::mem::take(&mut extra)].concat()).exchanges;
                waited += exchanges;
                assert!(exchanges == 2 && waited <= 6, "{family}: {exchanges}, and {waited} in all");
                before.difference(&grid.pairs).filter(is_own).for_each(|&(left, right)| workload.unpaired(left, right));
                grid.pairs.difference(&before).filter(is_own).for_each(|&(left, right)| workload.paired(left, right));
            }
        }
    });
}

#[test]
fn new_lone_edges_are_pairs_of_the_next_result() {
    let mut grid = at_rest((3, 3), 6 << 20, &mut Workload::dense(100_000, 1));
    let edges = Vec::from_iter((1..200).map(|id| (u64::MAX - id, u64::MAX - id)));
    assert_eq!(grid.run(&inserts(edges.iter().copied())).exchanges + grid.run(&[]).exchanges, 4);
    assert!(edges.iter().all(|edge| grid.pairs.contains(edge)));
}

#[test]
fn loads_that_are_too_many_undo_next_to_no_pairs_under_a_trickle_of_updates() {
    let mut grid = Checked::new(setup(1, (2, 2), 1 << 20));
    grid.run(&inserts((0..36_000).map(|i| (i % 3000, mix(i) % 2500))));
    let undone = Vec::from_iter((1..=60).map(|job| {
        let before = grid.pairs.clone();
        grid.run(&inserts([(job << 40, job << 40)]));
        before.difference(&grid.pairs).count()
    }));
    assert!(grid.quality() >= 0.999 && undone[30..].iter().sum::<usize>() <= 30, "{}: {undone:?}", grid.quality());
}

#[test]
fn identical_loads_soon_stop_evicting_each_other_under_a_trickle_of_updates() {
    let mut grid = Checked::with_weights(setup(1, (2, 2), 3 << 20), true);
    Workload::named("tenders", 60_000, 1).unwrap().load(usize::MAX).chunks(6000).for_each(|it| drop(grid.run(it)));
    let undone = Vec::from_iter((1..=60).map(|job| {
        let before = grid.pairs.clone();
        grid.run(&inserts([(job << 40, job << 40)]));
        before.difference(&grid.pairs).count()
    }));
    assert!(grid.quality() >= 0.985 && undone[30..].iter().sum::<usize>() <= 6000, "{}: {undone:?}", grid.quality());
}

/// Updates wait for the job before theirs, whose time follows the pairs that it undoes.
#[test]
fn a_large_cell_with_far_too_many_loads_undoes_only_a_few_thousand_pairs_in_each_job() {
    // The exact solver would take minutes over these ties.
    let mut grid = Checked::with_weights(setup(1, (1, 1), 120 << 20), true).grid;
    grid.run(Batch(1), &Vec::from_iter((0..480_000).map(|i| Update::weighted(i % 40_000, mix(i) % 28_000, 100))));
    let results = Vec::from_iter((2..16).map(|job| {
        grid.run(Batch(job), &inserts([(job << 40, job << 40)]));
        BTreeSet::from_iter(grid.entries(Table::PairsByLeft as u8))
    }));
    let undone = Vec::from_iter(results.windows(2).map(|it| it[0].difference(&it[1]).count()));
    assert!(results[13].len() >= 28_000 && undone[6..].iter().all(|&count| count <= 2000), "{undone:?}");
}

/// Each cell has too few edges of a load to restore half of the pairs by itself.
#[test]
fn a_storm_that_takes_every_pair_on_a_wide_grid_has_a_result_in_two_exchanges() {
    let mut grid = at_rest((5, 5), 2 << 20, &mut Workload::dense(150_000, 5));
    let storm = Vec::from_iter(grid.pairs.iter().map(|&(left, right)| Update::delete(left, right)));
    assert_eq!(grid.run(&storm).exchanges, 2);
}

#[test]
fn a_storm_that_takes_every_pair_of_a_dense_graph_has_a_result_in_two_exchanges() {
    let mut workload = Workload::dense(200_000, 5);
    let mut grid = at_rest((3, 3), 8 << 20, &mut workload);
    let storm = Vec::from_iter(grid.pairs.iter().map(|&(left, right)| Update::delete(left, right)));
    assert_eq!(grid.run(&storm).exchanges, 2);
}

#[test]
fn results_go_on_through_storms_and_soon_have_nine_tenths() {
    let mut workload = Workload::dense(200_000, 5);
    let mut grid = at_rest((3, 3), 4 << 20, &mut workload);
    for (pairs, limit) in [(10, 2), (100, 2), (4000, 10), (4000, 10), (50, 5), (1000, 9), (4000, 10)] {
        let storm = workload.storm(Some(pairs));
        let (first, mut rest) = (grid.run_for(&mut workload, &storm).exchanges, 0);
        while grid.quality() < 0.9 && first + rest <= limit {
            rest += grid.run_for(&mut workload, &[]).exchanges;
        }
        assert!(first <= 3 && first + rest <= limit, "{pairs} pairs: {first} and {rest} more");
    }
}

#[test]
fn a_claim_displaces_both_pairs_in_its_way_and_ends_again_in_jobs_of_two_exchanges() {
    let mut grid = Checked::new(setup(3, (3, 3), ROOMY));
    grid.run(&inserts((0..10_000).flat_map(|i| [(i, i), (i, i + 1)]).filter(|&edge| edge != (9999, 10_000))));
    grid.rest();
    let &(left, right) = grid.pairs.iter().nth(5000).unwrap();
    let other = if left == right { right + 1 } else { left };
    assert_eq!(grid.run(&[Update::claim(left, other, 7), Update::on_vertex(Op::DeleteLeft, 3)]).exchanges, 2);
    assert_eq!(grid.claims[&(left, other)], 7);
    let updates = [Update::release(left, other, 7), Update::insert(u64::MAX, other), Update::claim(u64::MAX, other, 8)];
    assert_eq!(grid.run(&updates).exchanges, 2);
    assert_eq!(Vec::from_iter(grid.claims), [((u64::MAX, other), 8)]);
}

#[test]
fn jobs_take_two_exchanges_while_each_grants_and_ends_claims_on_a_twentieth_of_the_pairs() {
    let mut grid = at_rest((2, 2), ROOMY, &mut Workload::dense(200_000, 1));
    let (pairs, mut releases) = (Vec::from_iter(grid.pairs.iter().copied()), Vec::new());
    for offered in pairs.chunks(pairs.len() / 20).take(4) {
        let claims = offered.iter().map(|&(left, right)| Update::claim(left, right, 7));
        assert_eq!(grid.run(&Vec::from_iter(releases.drain(..).chain(claims))).exchanges, 2);
        assert_eq!(grid.claims.len(), offered.len());
        releases.extend(offered.iter().map(|&(left, right)| Update::release(left, right, 7)));
    }
    let is_tight = |it: &Checked| it.summary.upper_bound <= it.summary.size + it.summary.size / 50;
    assert!(grid.unfinished && exchanges_until(&mut grid, &[], is_tight) == 2);
}

/// While the contract stands, the bids are too little to matter to the bound.
#[test]
fn deleting_one_pair_that_has_outweighed_a_flood_of_bids_takes_under_thirty_rounds() {
    let (mut grid, count, other) = (Checked::with_weights(setup(1, (1, 3), 2 << 20), true), 12_000, 1 << 30);
    let bids = |loads: std::ops::Range<u64>, weight| loads.map(move |load| Update::weighted(load, 0, weight));
    let rest = [Update::capacity(0, count as u32), Update::weighted(other, other, u32::MAX)];
    grid.run(&Vec::from_iter(bids(0..count, 10).chain(rest)));
    grid.run(&Vec::from_iter(bids(count..2 * count, 1000)));
    let exchanges = grid.run(&[Update::delete(other, other)]).exchanges;
    assert!(exchanges < 29, "it takes thirty rounds or more: {exchanges} exchanges");
}

#[test]
fn a_hub_on_either_side_arrives_is_freed_is_deleted_and_returns() {
    let sides = [(Op::DeleteLeft, (|i| (0, i)) as fn(u64) -> Edge), (Op::DeleteRight, |i| (i, 0))];
    side_by_side(sides, |(deletion, edge)| {
        let mut grid = Checked::new(setup(6, (3, 3), 12 << 20));
        grid.run(&inserts((1..2000).map(|i| (i, i))));
        grid.rest();
        for _ in 0..2 {
            let arrival = grid.run(&inserts((1..30_000).map(edge))).exchanges;
            grid.rest();
            let &(left, right) = grid.pairs.iter().find(|&&(left, right)| left == 0 || right == 0).unwrap();
            let freeing = exchanges_until(&mut grid, &[Update::delete(left, right)], |it| it.summary.size == 2000);
            let departure = grid.run(&[Update::on_vertex(deletion, 0)]).exchanges;
            assert!(arrival <= 12 && freeing <= 10 && departure <= 7, "{:?}", [arrival, freeing, departure]);
        }
    });
}

#[test]
fn lone_edges_that_overflow_the_quotas_are_all_matched_as_fast_as_those_allow_also_beside_older_pairs() {
    let shapes = [(1, 1), (1, 3), (2, 2), (3, 3)];
    side_by_side(
        shapes.into_iter().flat_map(|shape| [3, 16, 22, 28, 33].map(|mib| (shape, mib))),
        |(shape, room_mib)| {
            for ends in [&[0, 30_000][..], &[0, 20_000, 30_000]] {
                let mut grid = Checked::new(setup(7, shape, room_mib << 20));
                for ends in ends.windows(2) {
                    let is_done = |it: &Checked| [it.summary.size, it.summary.upper_bound] == [ends[1]; 2];
                    let exchanges = exchanges_until(&mut grid, &inserts((ends[0]..ends[1]).map(|i| (i, i))), is_done);
                    assert!(exchanges <= if room_mib == 3 { 40 } else { 16 }, "{shape:?}, {room_mib} MiB: {exchanges}");
                }
            }
        },
    );
}

#[test]
fn all_of_200_000_deleted_pairs_on_three_nodes_are_replaced_in_under_thirty_rounds() {
    let mut grid = Checked::new(setup(1, (1, 3), 31 << 20));
    let edges = inserts((0..400_000).map(|right| (right / 2, right)));
    edges.chunks(100_000).for_each(|piece| drop(grid.run(piece)));
    exchanges_until(&mut grid, &[], |it| it.summary.size == 200_000);
    let storm = Vec::from_iter(grid.pairs.iter().map(|&(left, right)| Update::delete(left, right)));
    let exchanges = exchanges_until(&mut grid, &storm, |it| it.summary.size == 200_000);
    assert!(exchanges < 29, "it takes thirty rounds or more: {exchanges} exchanges");
}

#[test]
fn deleting_pairs_again_and_again_takes_ten_rounds_at_most_from_nine_cells_up() {
    side_by_side([(3, 3), (4, 6), (9, 9)], |shape| {
        let exchanges = super::rounds::most_exchanges_of_storms(shape);
        assert!(exchanges <= 9, "{shape:?}: {exchanges}");
    });
}

#[test]
fn the_grid_asks_for_jobs_until_the_room_of_deletes_is_back() {
    for (rows, columns) in [(1, 1), (1, 3), (2, 2)] {
        for shape in [SHAPES[0], SHAPES[1], SHAPES[5]] {
            let mut grid = Weighed::new(rows, columns, 33 << 20);
            grid.run(&each(Update::insert, (0..50_000).map(|i| (!(mix(i) % 9000), !(mix(!i) % 9000)))));
            let before_bytes = grid.outcome.cell_bytes;
            for count in [60_000, 600] {
                grid.run(&each(Update::insert, (0..count).map(shape)));
                grid.run(&each(Update::delete, (0..count).map(shape)));
                grid.rest();
                assert!(grid.outcome.cell_bytes <= before_bytes, "{:?} after {before_bytes}", grid.outcome);
            }
        }
    }
}

#[test]
fn the_room_of_deletes_comes_back_within_six_jobs_of_a_stream() {
    let cases =
        [(1, 3, SHAPES[0], 400_000), (2, 2, SHAPES[1], 400_000), (1, 3, SHAPES[4], 400_000), (1, 3, SHAPES[0], 5000)];
    side_by_side(cases, |(rows, columns, shape, deleted)| {
        let (mut grid, inserted) = (Weighed::new(rows, columns, 28 << 20), 450_000..455_000);
        grid.run(&each(Update::insert, (0..450_000).map(shape)));
        grid.run(
            &[each(Update::delete, (0..deleted).map(shape)), each(Update::insert, inserted.clone().map(shape))]
                .concat(),
        );
        (0..6).for_each(|_| _ = grid.run(&each(Update::insert, inserted.clone().map(shape))));
        let streaming_bytes = grid.outcome.cell_bytes;
        grid.rest();
        // A thousandth of the records may stay vacant for the next inserts.
        assert!(
            streaming_bytes <= grid.outcome.cell_bytes + grid.outcome.cell_bytes / 1000,
            "{streaming_bytes}: {:?}",
            grid.outcome
        );
    });
}

/// The stream has the pace and the length of 60 jobs of five exchanges and 200 updates.
fn stream_with_quality(families: &[(&str, f64)]) {
    side_by_side(families, |&(family, least)| {
        let mut workload = Workload::named(family, 100_000, 7).unwrap();
        let mut grid = Checked::with_weights(setup(7, (3, 3), 12 << 20), workload.is_weighted());
        let load = workload.load(usize::MAX);
        grid.run_for(&mut workload, &load);
        let (mut waited, mut exchanges) = (2, 0);
        while exchanges < 300 {
            let updates = workload.stream(40 * waited);
            waited = grid.run_for(&mut workload, &updates).exchanges as usize;
            exchanges += waited;
            assert!(exchanges <= 150 || grid.quality() >= least, "{family}, exchange {exchanges}: {}", grid.quality());
        }
    });
}

#[test]
fn quality_holds_while_clients_book_the_published_pairs() {
    stream_with_quality(&[("dense", 0.985), ("fleets", 0.98), ("greedy-trap", 0.97), ("weighted-dense", 0.98)]);
}

/// Each of `size` loads fits the trucks from its own number up. The edges come in `batches` of these sizes.
fn rest_nested(seed: u64, shape: (u16, u16), size: u64, pay: fn(u64, u64) -> u64, batches: &[usize]) {
    let mut grid = Checked::with_weights(setup(seed, shape, 30 << 20), true);
    let fits = |load| (load..size).map(move |truck| Update::weighted(load, truck, pay(load, truck) as u32));
    let mut edges = (0..size).flat_map(fits);
    for &count in batches {
        grid.run(&Vec::from_iter(edges.by_ref().take(count)));
    }
    grid.rest();
    assert!(grid.quality() >= 0.94, "it rests far from the best: {}", grid.quality());
}

#[test]
fn a_nested_market_comes_to_rest_near_the_best_wherever_its_batches_end() {
    rest_nested(18, (1, 3), 500, |_, truck| 1000 + truck, &[20_000, 5_000, 0, 0, 40_000, 20_000, 20_000, 20_000, 250]);
}

#[test]
fn a_nested_market_whose_search_goes_round_in_circles_is_called_again() {
    let batches = [40_000, 250, 250, 40_000, 20_000, 80_000, 250, 40_000, 20_000, 40_000, 0, 0, 80_000];
    rest_nested(363, (3, 1), 800, |load, truck| 2000 + truck - load, &batches);
}

#[test]
fn a_nested_market_searches_for_as_long_as_its_gap_is_wide() {
    let first = [250, 40_000, 250, 20_000, 20_000, 5_000, 0, 20_000, 250, 0];
    let then = [20_000, 20_000, 20_000, 5_000, 80_000, 250, 40_000, 250, 80_000];
    rest_nested(1162, (1, 1), 800, |_, truck| 1 + truck, &[&first[..], &then].concat());
}

/// To keep prices takes a copy of them all in every step.
#[test]
fn a_short_gap_in_a_stream_keeps_no_prices_and_a_rest_does() {
    let (mut grid, mut batches) =
        (Checked::with_weights(setup(1, (2, 2), ROOMY), true).grid, (1..).map(roundhouse_model::Batch));
    let edge = |at: u64| {
        let [left, right, weight] = [0, 1, 2].map(|part| roundhouse_model::mix(3 * at + part));
        roundhouse_model::Update::weighted(left % 30_000, right % 30_000, 1 + (weight % 1000) as u32)
    };
    grid.watch_prices(false);
    grid.run(batches.next().unwrap(), &Vec::from_iter((0..90_000).map(edge)));
    // The auction is still busy with each batch two jobs later.
    for turn in 9..20 {
        for count in [5_000, 0, 0] {
            grid.run(batches.next().unwrap(), &Vec::from_iter((turn * 10_000..).take(count).map(edge)));
            assert!(grid.prices().is_none(), "turn {turn}");
        }
    }
    while grid.run(batches.next().unwrap(), &[]).outcome.unfinished {}
    assert!(grid.prices().is_some());
}
