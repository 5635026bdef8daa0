//! The filter when far more pairs are outbid than its passes can judge.

use super::common::{Checked, TINY, setup};
use crate::cases::side_by_side;
use roundhouse_matching::{Exactness, Filter, Summary, Table};
use roundhouse_model::{Batch, Coin, Update, mix};
use roundhouse_rounds::{JobReport, Lockstep};
use roundhouse_workload::Workload;

const SWITCH_COST: u32 = 10;

/// So many loads with five edges each, and as many carriers. Forty of those are large fleets, and a third have up to four places.
struct Market {
    coin: Coin,
    count: u64,
}

impl Market {
    fn offer(&self, number: u64) -> Update {
        let below = |part, bound| self.coin.with(part).below(number, bound);
        let right = below(1, if below(2, 100) < 8 { 40 } else { self.count });
        Update::weighted(number / 5, right, 1 + below(3, 1000) as u32)
    }

    fn load(&self) -> Vec<Update> {
        let places = |right, bound| self.coin.with(4).below(right, bound) as u32;
        let fleets = (0..40).map(|it| Update::capacity(it, 20 + places(it, 380)));
        let small = (40..self.count).step_by(3).map(|it| Update::capacity(it, places(it, 5)));
        fleets.chain(small).chain((0..5 * self.count).map(|it| self.offer(it))).collect()
    }

    /// Claims of so many random edges.
    fn claims(&self, turn: u64, count: u64) -> Vec<Update> {
        let edges = (0..count).map(|at| self.offer(self.coin.with(100 + turn).below(at, 5 * self.count)));
        edges.map(|it| Update::claim(it.src, it.dst, 7)).collect()
    }

    /// New loads that bid `least` or more for the carriers of about half of the `grid`'s pairs.
    fn rivals(&self, grid: &Lockstep, least: u32) -> Vec<Update> {
        let pairs = grid.entries(Table::PairsByLeft as u8).filter(|it| mix(it.0).is_multiple_of(2));
        pairs.map(|it| Update::weighted(self.count + it.0, it.1, least + (mix(!it.0) % 1000) as u32)).collect()
    }
}

fn assert_switch_cost(report: &JobReport) {
    let exactness = Exactness::decode(&report.outcome.summary).unwrap();
    assert_eq!(exactness.switch_cost_hundredths, 100 * u64::from(SWITCH_COST), "after {} exchanges", report.exchanges);
}

#[test]
fn claims_beside_bids_that_outbid_half_of_all_pairs_keep_p10_and_the_switch_cost() {
    let grids = [((1, 2), 600 << 10), ((1, 2), 1 << 20), ((2, 2), 1 << 20), ((3, 1), 600 << 10), ((2, 3), TINY)];
    side_by_side(grids, |(shape, room)| {
        let market = Market { coin: Coin::new(1), count: 18_000 };
        let mut grid = Checked::with_weights(setup(1, shape, room), true).filtered(SWITCH_COST);
        market.load().chunks(10_000).for_each(|part| _ = grid.run(part));
        for turn in 0..30 {
            let mut updates = market.claims(turn, u64::from(grid.measure.claims_per_job_max()).min(40));
            updates.extend(if turn == 14 { market.rivals(&grid.grid, 1000) } else { Vec::new() });
            assert_switch_cost(&grid.run(&updates));
        }
    });
}

/// The exchanges of the jobs from the one on that has rivals who bid `least` or more. Each has so many `claims`.
fn exchanges_after_outbidding(count: u64, room: u64, least: u32, claims: u64) -> Vec<u32> {
    let market = Market { coin: Coin::new(1), count };
    let mut grid = Checked::with_weights(setup(1, (1, 2), room), true).filtered(SWITCH_COST).grid;
    let load = market.load();
    let mut parts = load.chunks(10_000);
    let reports = (1..=100).map(|batch| {
        let mut updates = parts.next().map_or_else(|| market.claims(batch, claims), Vec::from);
        updates.extend(if batch == 80 { market.rivals(&grid, least) } else { Vec::new() });
        updates.push(market.offer(batch));
        grid.run(Batch(batch), &updates)
    });
    reports.inspect(assert_switch_cost).skip(79).map(|it| it.exchanges).collect()
}

#[test]
fn claims_beside_bids_that_outbid_half_of_all_pairs_mostly_take_under_thirty_rounds() {
    let exchanges = exchanges_after_outbidding(45_000, 4 << 20, 1000, 40);
    let long_count = exchanges.iter().filter(|&&it| it >= 29).count();
    assert!(long_count <= 2 && exchanges.iter().all(|&it| it < 100), "{exchanges:?}");
}

/// Ordinary passes alone would take thousands of exchanges to bring readers within 2+ε.
#[test]
fn bids_that_p4_needs_reach_readers_with_the_switch_cost_although_they_are_a_hundred_passes_worth() {
    let exchanges = exchanges_after_outbidding(90_000, 1 << 20, 20_000, 0);
    assert!((100..1500).contains(&exchanges[0]), "{exchanges:?}");
}

/// Expected to fail: this is the gate for filtering every graph. See journal/filter.md.
#[test]
#[should_panic = "readers lack over a hundredth"]
fn in_a_busy_market_on_a_large_grid_readers_have_nearly_the_auctions_weight() {
    let weights = side_by_side([true, false], |is_filtered| {
        let plain = Checked::with_weights(setup(1, (6, 6), 1 << 20), true);
        let mut grid = if is_filtered { plain.with_measure(|it| it.filtered(Filter::default())) } else { plain }.grid;
        let mut workload = Workload::named("tenders", 300_000, 1).unwrap();
        (1..=30).for_each(|batch| drop(grid.run(Batch(batch), &workload.load(10_000))));
        let reports = (31..=100).map(|batch| grid.run(Batch(batch), &workload.stream(1000)));
        reports.map(|it| Summary::decode(&it.outcome.summary).unwrap().weight as f64).skip(30).sum::<f64>()
    });
    let share = weights[0] / weights[1];
    assert!(share > 0.99, "readers lack over a hundredth of the auction's weight: {share}");
}

/// The exchanges of each job while edges trickle in that triple each pair's weight, of which none pays the switch `cost`.
/// Each batch has so many `claims` of those.
fn exchanges_of_a_drift(shape: (u16, u16), cost: u32, claims: u64) -> Vec<u32> {
    const COUNT: u64 = 20_000;
    let mut grid = Checked::with_weights(setup(1, shape, 8 << 20), true).filtered(cost);
    let own = (0..COUNT).map(|it| Update::weighted(it, it, 100));
    grid.run(&Vec::from_iter(own.chain((0..COUNT).map(|it| Update::weighted(it, (it + COUNT / 2) % COUNT, 1)))));
    let mut ring = Vec::from_iter(0..COUNT);
    ring.sort_by_key(|&it| mix(it));
    let next = ring.iter().cycle().skip(1);
    let mut better = Vec::from_iter(ring.iter().zip(next).map(|(&left, &right)| Update::weighted(left, right, 300)));
    better.sort_by_key(|it| mix(!it.src));
    let (mut exchanges, mut lowered_count) = (Vec::new(), 0);
    for part in better.chunks(500) {
        let claims = part[..claims as usize].iter().map(|it| Update::claim(it.src, it.dst, 7));
        let (before, updates) = (grid.summary.weight, Vec::from_iter(part.iter().copied().chain(claims)));
        let report = grid.run(&updates);
        let hundredths = Exactness::decode(&report.outcome.summary).unwrap().switch_cost_hundredths;
        if hundredths < 100 * u64::from(cost) {
            assert!(hundredths > 0 && 21 * before < 10 * grid.summary.upper_bound, "P4 does not need {hundredths}");
            lowered_count += 1;
        }
        exchanges.push(report.exchanges);
    }
    assert!(lowered_count > 0, "P4 has never come into it");
    exchanges
}

#[test]
fn a_stream_that_pays_no_switch_cost_keeps_p4_and_p10_in_under_fifty_exchanges() {
    side_by_side([((1, 2), 500, 0), ((1, 2), 500, 5), ((2, 2), 4_000_000_000, 0)], |(shape, cost, claims)| {
        let exchanges = exchanges_of_a_drift(shape, cost, claims);
        assert!(exchanges.iter().all(|&it| it < 50), "{cost}, {claims}: {exchanges:?}");
    });
}

/// Expected to fail, although the auction alone does so: see journal/bugs/high-switch-cost-stops-results.md.
#[test]
#[should_panic = "over fourteen exchanges"]
fn a_stream_that_pays_no_switch_cost_takes_at_most_fourteen_exchanges() {
    let exchanges = exchanges_of_a_drift((1, 2), 500, 0);
    assert!(exchanges.iter().all(|&it| it <= 14), "it takes over fourteen exchanges: {exchanges:?}");
}
