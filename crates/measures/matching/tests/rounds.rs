//! How many exchanges a job takes, in calm and in storm. `Checked` compares every result with the sequential model.

use super::common::{Checked, ROOMY, inserts, setup};
use crate::cases::side_by_side;
use roundhouse_model::{Batch, Op, Update, mix};
use roundhouse_workload::{Edge, adversarial};

#[test]
fn a_small_graph_is_solved_in_four_exchanges_on_any_grid_although_all_its_new_edges_are_in_one_row() {
    for shape in [(1, 3), (5, 5), (16, 17)] {
        let mut grid = Checked::new(setup(1, shape, ROOMY));
        for load in 0..2 {
            assert_eq!(grid.run(&inserts((0..200).map(|right| (load, right)))).exchanges, 4, "{shape:?}");
        }
    }
}

#[test]
fn a_large_fleet_is_outbid_many_pairs_at_a_time() {
    let mut grid = Checked::with_weights(setup(7, (2, 2), ROOMY), true);
    let bids = |loads: std::ops::Range<u64>, weight| loads.map(move |load| Update::weighted(load, 0, weight));
    grid.run(&Vec::from_iter(bids(0..1000, 10).chain([Update::capacity(0, 1000)])));
    assert!(grid.run(&Vec::from_iter(bids(1000..2000, 1000))).exchanges <= 25);
}

#[test]
fn a_job_ends_when_every_load_has_a_pair_and_a_better_offer_from_a_full_fleet() {
    let (mut grid, fleets) = (Checked::with_weights(setup(7, (7, 8), 600_000), true), 400);
    let bids = |shift: u64, weight| {
        (0..16 * fleets).map(move |load| Update::weighted(load, (load + shift * (1 + load / fleets)) % fleets, weight))
    };
    grid.run(&Vec::from_iter(bids(0, 10).chain((0..fleets).map(|right| Update::capacity(right, 16)))));
    grid.rest();
    assert!(grid.run(&Vec::from_iter(bids(7, 1000))).exchanges <= 150);
}

#[test]
fn a_job_ends_when_the_bidders_have_lighter_pairs_than_those_they_outbid() {
    for (shape, room, count) in [((1, 1), 22 << 20, 20_000), ((1, 3), 2 << 20, 3000), ((3, 4), 2 << 20, 3000)] {
        let mut grid = Checked::with_weights(setup(1, shape, room), true);
        let [pairs, bids] = super::common::lighter_bidders(count);
        grid.run(&pairs);
        let exchanges = grid.run(&bids).exchanges;
        assert!(exchanges < 30, "{shape:?}: {exchanges}");
    }
}

#[test]
fn twelve_thousand_such_bids_take_under_thirty_rounds_in_small_cells() {
    let mut grid = Checked::with_weights(setup(1, (1, 3), 2 << 20), true);
    let [_, exchanges] = super::common::lighter_bidders(12_000).map(|updates| grid.run(&updates).exchanges);
    assert!(exchanges < 29, "it takes thirty rounds or more: {exchanges} exchanges");
}

/// So many fleets of 20 places, each full of pairs of weight 1.
fn full_fleets(count: u64) -> Vec<Update> {
    let capacities = (0..count).map(|right| Update::capacity(right, 20));
    capacities.chain((0..20 * count).map(|load| Update::weighted(load, load % count, 1))).collect()
}

/// Every cell of a column has a pair of each fleet that is bid for. Those must leave the bids room in its quotas.
#[test]
fn a_job_ends_soon_when_thousands_of_small_fleets_have_one_bid_each() {
    let (mut grid, fleets, other) = (Checked::with_weights(setup(1, (7, 7), 600_000), true), 3000, 1 << 30);
    let edges = |i| [Update::weighted(other + i, other + i, 2000), Update::weighted(other + i, i, 1000)];
    grid.run(&Vec::from_iter(full_fleets(fleets).into_iter().chain((0..fleets).flat_map(edges))));
    (0..10).for_each(|_| drop(grid.run(&[])));
    let exchanges = grid.run(&Vec::from_iter((other..other + fleets).map(|id| Update::delete(id, id)))).exchanges;
    assert!(exchanges < 29, "{exchanges}");
}

#[test]
fn a_job_ends_soon_when_the_loads_of_all_fleets_bid_for_each_others_places() {
    let (mut grid, fleets) = (Checked::with_weights(setup(1, (7, 9), 1 << 20), true), 200);
    grid.run(&full_fleets(fleets));
    let bid = |i: u64| Update::weighted(i / 8, mix(i) % fleets, 10_000 << (mix(!i) % 12));
    let exchanges = grid.run(&Vec::from_iter((0..8 * 20 * fleets).map(bid))).exchanges;
    assert!(exchanges < 29, "{exchanges}");
}

/// Deletes the contracts of `count` loads, each of which could also displace a cheap pair at the carriers that it `fits`.
fn exchanges_after_losing_contracts(shape: (u16, u16), count: u64, is_fleet: bool, fits: u64) -> u32 {
    let (mut grid, other) = (Checked::with_weights(setup(1, shape, 34 << 20), true), 1 << 30);
    let carrier = |number| if is_fleet { 0 } else { number % count };
    let edges = |i: u64| {
        let options = (0..fits).map(move |j| carrier(i + j * (count / fits)));
        let options = options.map(move |right| Update::weighted(i, right, 1000 + (mix(right) % 200) as u32));
        options.chain([Update::weighted(i, other + i, 2000), Update::weighted(other + i, carrier(i), 100)])
    };
    // With the lone edges, the graph is too large to be solved whole.
    let lone = inserts((2 * other..2 * other + 8000).map(|i| (i, i)));
    let capacity = Update::capacity(0, if is_fleet { count as u32 } else { 1 });
    grid.run(&Vec::from_iter((0..count).flat_map(edges).chain(lone).chain([capacity])));
    (0..5).for_each(|_| drop(grid.run(&[])));
    grid.run(&Vec::from_iter((0..count).map(|i| Update::delete(i, other + i)))).exchanges
}

/// At 150 ms a round, 30 rounds miss the deadline by far. The report of a result is one more than these exchanges.
#[test]
fn deleting_thousands_of_pairs_in_a_market_or_beside_a_full_fleet_takes_under_thirty_rounds() {
    side_by_side([(1, 1), (1, 3), (17, 17)], |shape| {
        let markets = [(40, false, 40), (500, false, 500), (10_000, false, 20), (3000, true, 1), (10_000, true, 1)];
        side_by_side(markets, |(count, is_fleet, fits)| {
            let exchanges = exchanges_after_losing_contracts(shape, count, is_fleet, fits);
            assert!(exchanges < 29, "{shape:?}, {count} loads that fit {fits}: {exchanges}");
        });
    });
}

/// Loads that lose their contracts displace cheaper loads, which displace still cheaper ones, and so on. Each has its gain in
/// nearly every column, and the prices still show the contracts.
#[test]
fn deleting_pairs_above_a_ladder_of_cheaper_loads_takes_under_thirty_rounds_on_a_wide_grid() {
    let (mut grid, count, other) = (Checked::with_weights(setup(1, (17, 17), 31 << 20), true), 40, 1 << 30);
    let pay = |carrier: u64| (0..carrier / count).fold(4_000_000, |pay, _| pay / 5 * 4);
    let contracts = (0..count).map(|load| Update::weighted(load, other + load, u32::MAX));
    let pairs = (0..16 * count).map(|right| Update::weighted(right + count, right, pay(right + count) / 20 * 21));
    grid.run(&Vec::from_iter(contracts.chain(pairs).chain(inserts((2 * other..2 * other + 30_000).map(|i| (i, i))))));
    let options =
        |load: u64| (0..30).map(move |j| Update::weighted(load, load / count * count + (load + j) % count, pay(load)));
    grid.run(&Vec::from_iter((0..16 * count).flat_map(options)));
    (0..5).for_each(|_| drop(grid.run(&[])));
    let exchanges = grid.run(&Vec::from_iter((0..count).map(|load| Update::delete(load, other + load)))).exchanges;
    assert!(exchanges < 29, "{exchanges}");
}

/// The most exchanges that any of three storms takes, each of which deletes 10,000 pairs of some hard graph.
///
/// A cell has a fiftieth of the usual room here, so 10,000 pairs strain it as half a million do in a real cluster.
pub fn most_exchanges_of_storms(shape: (u16, u16)) -> u32 {
    let graphs = [adversarial::paths, adversarial::half, adversarial::stars, adversarial::scattered];
    let exchanges = side_by_side(graphs, |graph| {
        let mut grid = Checked::new(setup(3, shape, (44 << 20) / 50));
        graph(50_000, 3).chunks(10_000).for_each(|piece| drop(grid.run(&inserts(piece.iter().copied()))));
        [(); 3].map(|()| {
            let pairs = grid.pairs.iter().take(10_000);
            let updates = Vec::from_iter(pairs.map(|&(left, right)| Update::delete(left, right)));
            grid.run(&updates).exchanges
        })
    });
    exchanges.into_iter().flatten().max().unwrap()
}

/// An exchange can match only as many loads as the quotas allow, so a grid with few rows needs many. The limits are here so that it gets no worse.
#[test]
fn deleting_pairs_again_and_again_takes_fewer_exchanges_on_larger_grids() {
    side_by_side([((1, 3), 62), ((2, 2), 37), ((3, 3), 27), ((4, 6), 23), ((9, 9), 18)], |(shape, limit)| {
        let exchanges = most_exchanges_of_storms(shape);
        assert!(exchanges <= limit, "{shape:?}: {exchanges}");
    });
}

/// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic = "over nine exchanges"]
fn deleting_pairs_again_and_again_never_takes_over_nine_exchanges() {
    for shape in [(1, 3), (2, 2), (2, 3), (3, 3), (4, 6), (9, 9)] {
        assert!(most_exchanges_of_storms(shape) <= 9, "{shape:?} takes over nine exchanges");
    }
}

/// Expected to fail, for the same reason.
///
/// Three nodes have less room, and four to nine have four cells. These graphs fill them, again at a fiftieth of the size.
#[test]
#[should_panic = "over nine exchanges"]
fn a_full_small_grid_takes_few_exchanges_when_one_batch_takes_all_its_pairs_or_brings_them_back() {
    let graphs = [(0..15_000).map(|i| (i, i)).collect(), adversarial::paths(22_000, 4), adversarial::stars(45_000, 4)];
    let deletions: [fn(Edge) -> Update; 3] = [
        |(left, right)| Update::delete(left, right),
        |(left, _)| Update::on_vertex(Op::DeleteLeft, left),
        |(_, right)| Update::on_vertex(Op::DeleteRight, right),
    ];
    for (shape, quota_bytes) in [((1, 3), 27 << 20), ((2, 2), 48 << 20), ((2, 3), 48 << 20)] {
        for edges in &graphs {
            let (mut grid, mut exchanges) = (Checked::new(setup(4, shape, quota_bytes / 50)), Vec::new());
            for deletion in deletions {
                exchanges.extend(edges.chunks(15_000).map(|piece| grid.run(&inserts(piece.iter().copied())).exchanges));
                exchanges.push(grid.run(&Vec::from_iter(grid.pairs.iter().copied().map(deletion))).exchanges);
            }
            assert!(exchanges.iter().all(|&count| count <= 9), "{shape:?} takes over nine exchanges: {exchanges:?}");
        }
    }
}

/// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic = "over nine exchanges"]
fn deleting_the_pairs_of_a_block_whose_loads_all_like_the_same_carriers_takes_nine_exchanges_at_most() {
    let mut grid = Checked::with_weights(setup(1, (3, 3), ROOMY), true);
    grid.run(&Vec::from_iter((0..160_000).map(|at| Update::weighted(at / 400, at % 400, 1 + at as u32 % 400 * 1000))));
    for _ in 0..3 {
        let deletes = Vec::from_iter(grid.pairs.iter().map(|&(left, right)| Update::delete(left, right)));
        let exchanges = grid.run(&deletes).exchanges;
        assert!(exchanges <= 9, "it takes over nine exchanges: {exchanges}");
    }
}

/// The exchanges of the job in which a fleet that fills its cell loses half of its places, and then all.
fn exchanges_of_a_shrinking_fleet() -> [u32; 2] {
    [30_000, 0].map(|places| {
        let (mut grid, mut batches) = (Checked::with_weights(setup(1, (1, 3), 6 << 20), true).grid, (1..).map(Batch));
        let mut run = |updates: &[Update]| grid.run(batches.next().unwrap(), updates);
        let bids = (0..60_000).map(|load| Update::weighted(load, 0, 1 + (load * 7919 % 1000) as u32));
        run(&Vec::from_iter(bids.chain([Update::capacity(0, 60_000)])));
        while run(&[]).outcome.unfinished {}
        run(&[Update::capacity(0, places)]).exchanges
    })
}

#[test]
fn a_great_fleet_loses_its_places_in_under_fifty_exchanges() {
    let [half, all] = exchanges_of_a_shrinking_fleet();
    assert!(half < 50 && all < 50, "{half} and {all}");
}

/// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic = "thirty or more"]
fn a_great_fleet_loses_all_its_places_in_under_thirty_exchanges() {
    let [_, all] = exchanges_of_a_shrinking_fleet();
    assert!(all < 30, "it takes thirty or more: {all}");
}
