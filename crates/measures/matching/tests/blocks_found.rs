//! Cases that blocks once got wrong.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::common::{Checked, ROOMY, TINY, inserts, matching, setup};
use roundhouse_matching::Table;
use roundhouse_model::{Batch, Coin, FormatVersion, Op, Update, mix};
use roundhouse_rounds::{Lockstep, Moment};

/// Each new cell reads the old ones in an order of its own, so no two hear of the same carriers first.
#[test]
fn a_move_keeps_count_of_the_claims_on_many_carriers_without_capacity() {
    let (mut grid, ids) = (Checked::new(setup(1, (2, 2), ROOMY)), || 0..600);
    grid.run(&inserts(ids().map(|id| (id, id))));
    grid.run(&Vec::from_iter(ids().map(|id| Update::claim(id, id, 7))));
    grid.run(&Vec::from_iter(ids().map(|id| Update::capacity(id, 0))));
    grid.grid = grid.grid.migration_plan(Arc::new(matching(setup(2, (3, 1), ROOMY))), Batch(3));
    grid.run(&Vec::from_iter(ids().map(|id| Update::release(id, id, 7))));
    assert_eq!(grid.summary.size, 0);
}

/// Small cells take many cycles to join their vertices, which would be time enough for bids.
#[test]
fn a_move_pairs_no_free_load() {
    let pairs = |grid: &Lockstep| BTreeSet::from_iter(grid.entries(Table::PairsByLeft as u8));
    let mut grid = Lockstep::new(Arc::new(matching(setup(1, (2, 2), ROOMY))));
    grid.run(Batch(1), &inserts((0..20_000).map(|id| (id, id))));
    grid.run(Batch(2), &inserts((20_000..22_000).map(|id| (id, id))));
    let moved = grid.migration_plan(Arc::new(matching(setup(2, (1, 3), TINY))), Batch(2));
    assert_eq!(pairs(&grid).symmetric_difference(&pairs(&moved)).count(), 0);
}

#[test]
fn thousands_of_carriers_lose_their_places_in_a_few_exchanges() {
    for shape in [(1, 1), (2, 2)] {
        let mut grid = Checked::new(setup(1, shape, ROOMY));
        grid.run(&inserts((0..10_000).map(|id| (id, id))));
        grid.rest();
        let report = grid.run(&Vec::from_iter((0..10_000).step_by(2).map(|id| Update::capacity(id, 0))));
        assert!(report.exchanges <= 20, "{shape:?}: {report:?}");
    }
}

#[test]
fn a_giant_fleet_loses_its_places_within_the_working_memory() {
    let (mut grid, count) = (Lockstep::new(Arc::new(matching(setup(1, (2, 2), 3 << 20)))), 60_000);
    let pairs = (0..count).flat_map(|id| [Update::insert(id, 0), Update::pair(id, 0)]);
    grid.run(Batch(1), &Vec::from_iter([Update::capacity(0, count as u32)].into_iter().chain(pairs)));
    assert_eq!(grid.entries(Table::PairsByLeft as u8).count() as u64, count);
    let counted = allocation_counter::measure(|| drop(grid.run(Batch(2), &[Update::capacity(0, 0)])));
    assert_eq!(grid.entries(Table::PairsByLeft as u8).count(), 0);
    // Each of the four cells has a quarter of its room for that.
    assert!(counted.bytes_max < 3 << 20, "{counted:?}");
}

/// Forty batches of every kind of update, with moves to other grids and through the exact method.
fn run_with_moves(seed: u64) {
    let (coin, shapes) = (Coin::new(mix(seed)), [(1, 1), (1, 3), (2, 2), (3, 5), (4, 1), (3, 3)]);
    let pick = |item: u64, count: u64| coin.below(item, count) as usize;
    let any = |at: u64| setup(seed + at, shapes[pick(100 + at, 6)], [TINY, 3 << 20, ROOMY][pick(200 + at, 3)]);
    let has_costs = pick(1, 3) == 0;
    let make = |setup| match has_costs {
        true => Checked::with_costs(setup, Some(u32::MAX), [0, 1, 50, 1 << 20][pick(2, 4)]),
        false => Checked::with_weights(setup, !seed.is_multiple_of(3)),
    };
    let (mut grid, vertices) = (make(any(0)), [12, 300, 3000][pick(0, 3)]);
    for batch in 0..40 {
        let mut updates = grid.chaos(coin.with(batch), vertices, 2 * vertices, true);
        let cheap = updates.iter_mut().filter(|it| has_costs && it.op == Op::Insert && seed.is_multiple_of(2));
        cheap.for_each(|it| it.weight = u32::MAX - it.weight % 5000);
        grid.run(&updates);
        if pick(300 + batch, 6) == 0 {
            let exact = make(setup(seed, (1, 1), ROOMY)).solved_exactly(Default::default()).measure;
            let pairs = |grid: &Checked| BTreeSet::from_iter(grid.grid.entries(Table::PairsByLeft as u8));
            let before = pairs(&grid);
            grid.measure = make(any(batch)).measure;
            for measure in (pick(400 + batch, 4) == 0).then_some(exact).into_iter().chain([grid.measure.clone()]) {
                grid.grid = grid.grid.migration_plan(Arc::new(measure), Batch(batch + 1));
            }
            assert!(pairs(&grid) == before, "seed {seed}: a move has changed pairs");
        }
    }
    grid.run(&[]);
    grid.rest();
}

#[test]
fn every_promise_holds_across_moves() {
    crate::cases::side_by_side(40..64, run_with_moves);
}

/// With costs, a load's price starts near the unmatched cost, even if all its carriers are closed.
#[test]
fn a_job_ends_although_most_loads_have_only_carriers_without_capacity() {
    run_with_moves(0);
}

/// These streams lower more capacities in one batch than its first cycle counts.
#[test]
fn a_job_of_several_cycles_among_claims_keeps_p10() {
    crate::cases::side_by_side([8, 21, 108], run_with_moves);
}

/// The exchanges of the first job after a move to blocks, of a graph that has these `edges`.
fn exchanges_after_a_move(shape: (u16, u16), edges: &[Update]) -> u32 {
    let [exact, blocks] = [(1, 1), shape].map(|shape| matching(setup(1, shape, 12 << 20)).weighted(true));
    let mut grid = Lockstep::new(Arc::new(exact.solved_exactly(Default::default())));
    grid.run(Batch(1), edges);
    let ends = |_, at: Moment, _: &[_]| assert!(at.round.0 < 3000, "the job does not end");
    grid.migration_plan(Arc::new(blocks), Batch(1)).run_watched(Batch(2), &[Update::weighted(2, 2, 5)], ends).exchanges
}

/// Loads with one edge each. Beside a heavy edge only prices can prove a result, and all must go to the few carriers.
fn shortage(loads: u64) -> Vec<Update> {
    let edges = (1000..1000 + loads).map(|load| Update::weighted(load, 1000 + load % 3000, 5));
    edges.chain([Update::weighted(1, 1, 97)]).collect()
}

#[test]
fn a_job_ends_in_a_market_that_is_short_of_carriers() {
    let weight = |coin: Coin| (1..=3).map(|at| 1 + coin.below(at, 30) as u32).product();
    let edge = |at: u64| Update::weighted(at / 3, Coin::new(at).below(0, 20_000), weight(Coin::new(at)));
    let uneven = Vec::from_iter((0..240_000).map(edge));
    let fleets = Vec::from_iter((1000..4000).map(|carrier| Update::capacity(carrier, 1 + carrier as u32 % 3)));
    let markets = [shortage(120_000), [shortage(120_000), fleets].concat(), uneven];
    crate::cases::side_by_side([(0, (1, 1)), (0, (1, 3)), (1, (2, 2)), (2, (2, 2))], |(market, shape)| {
        assert!(exchanges_after_a_move(shape, &markets[market]) < 1000, "market {market} on {shape:?}");
    });
}

#[test]
fn a_job_of_format_17_ends_too_once_it_is_plain_that_the_release_would_not_end_it() {
    assert!(FormatVersion(17).applying_to(|| exchanges_after_a_move((1, 1), &shortage(80_000))) > 2000);
}
