//! Fleets, ties and shortages, at two sizes. The exact solver has the same search among its own tests.

use std::sync::Arc;

use roundhouse_model::{Batch, Coin, Update};
use roundhouse_rounds::Lockstep;

use super::common::{matching, setup};
use crate::cases::side_by_side;

/// What an order pays at a carrier.
const PAYS: [fn(Coin, u64) -> u64; 4] = [
    |_, _| 0,
    |order, _| order.below(0, 100_000),
    |order, carrier| order.below(0, 100_000) + Coin::new(1).below(carrier, 100_000),
    |order, carrier| order.with(carrier).below(0, 100_000),
];

/// The bytes that the costliest of several great batches sends for each order, and the most exchanges of any.
///
/// The cells' memory grows with the graph, which is never solved whole.
fn work(orders: u64, (pay, fleets, places_percent): (usize, u64, u64)) -> (u64, u32) {
    let mut grid = Lockstep::new(Arc::new(matching(setup(1, (2, 2), orders * 128)).weighted(true)));
    let places = (orders * places_percent / 100 / fleets) as u32;
    let offers = |first: u64, among: u64| {
        (0..2 * orders).map(move |at| {
            let (order, coin) = (at / 2, Coin::new(0).with(at / 2));
            let carrier = first + (coin.below(1, among) + at % 2 * (1 + coin.below(2, among - 1))) % among;
            Update::weighted(order, carrier, 1 + PAYS[pay](coin, carrier) as u32)
        })
    };
    let batches = [
        offers(0, fleets).chain((0..fleets).map(|fleet| Update::capacity(fleet, places))).collect(),
        offers(fleets, orders / 4).collect(),
        vec![Update::capacity(0, 0)],
        vec![Update::capacity(0, places)],
    ];
    let jobs = (1..).zip(batches).map(|(batch, updates): (_, Vec<_>)| grid.run(Batch(batch), &updates));
    jobs.fold((0, 0), |most, job| (most.0.max(job.sent_bytes / orders), most.1.max(job.exchanges)))
}

/// With eight times the orders, work that grows as n log n rises by a third for each, and quadratic work eightfold.
#[test]
fn work_grows_no_faster_than_n_log_n_among_fleets_with_and_without_ties() {
    let shapes = (0..PAYS.len()).flat_map(|pay| [(pay, 2, 50), (pay, 2, 100), (pay, 10, 90), (pay, 100, 50)]);
    side_by_side(shapes, |shape| {
        let [small, large] = [8_000, 64_000].map(|orders| work(orders, shape));
        assert!(large.0 <= 2 * small.0 && large.1 <= 2 * small.1, "{shape:?}: {small:?}, and then {large:?}");
    });
}
