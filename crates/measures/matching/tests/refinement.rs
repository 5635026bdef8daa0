//! What is proved of a graph with weights whose cells have far more pairs than a job may undo.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::common::{matching, setup};
use roundhouse_matching::Summary;
use roundhouse_model::{Batch, Update};
use roundhouse_rounds::{Lockstep, Tariff};
use roundhouse_workload::planted::Planted;

#[test]
fn a_large_graph_under_a_slow_stream_is_proved_within_two_percent() {
    let mut planted = Planted::with_degree(1_400_000, Some(6), true, 5).uneven();
    let (places, mut batch) = (0..planted.place_count(), Batch(0));
    let mut grid = Lockstep::new(Arc::new(matching(setup(5, (1, 2), 256 << 20)).weighted(true)));
    let mut run = |grid: &mut Lockstep, updates: &[Update]| {
        batch = batch.next();
        Summary::decode(&grid.run(batch, updates).outcome.summary).unwrap()
    };
    for piece in Vec::from_iter(planted.inserts(places.clone())).chunks(20_000) {
        run(&mut grid, piece);
    }
    let mut summary = Summary::default();
    for job in 1..=200 {
        grid.watch_prices(job == 200);
        let updates = planted.stream(100).updates;
        summary = run(&mut grid, &updates);
    }
    assert!(summary.weight * 100 >= summary.upper_bound * 98, "{summary:?}");

    let (prices, unit) = (grid.prices().unwrap(), 10_u128.pow(Tariff::PLACES.into()));
    let mut profits = BTreeMap::<u64, u128>::new();
    for Update { src, dst, weight, .. } in planted.inserts(places) {
        let profit = (u128::from(weight) * unit).saturating_sub(prices.get(&dst).copied().unwrap_or(0));
        profits.entry(src).and_modify(|best| *best = profit.max(*best)).or_insert(profit);
    }
    let sum = prices.into_values().chain(profits.into_values()).sum::<u128>() / unit;
    assert!(sum <= summary.upper_bound.into(), "the prices prove {sum}, and not {summary:?}");
}
