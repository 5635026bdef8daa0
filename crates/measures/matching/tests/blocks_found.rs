//! Cases that blocks once got wrong.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::common::{Checked, ROOMY, TINY, inserts, matching, setup};
use roundhouse_matching::Table;
use roundhouse_model::{Batch, Update};
use roundhouse_rounds::Lockstep;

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
