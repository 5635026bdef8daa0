//! The auction behind its filter. `Checked` holds each of its results to P10 too.

use std::hash::Hasher;
use std::sync::Arc;

use super::common::weighed::Weighed;
use super::common::{Checked, ROOMY, TINY, lighter_bidders, setup};
use crate::cases::side_by_side;
use roundhouse_matching::{Exactness, Filter, Summary, Table};
use roundhouse_model::{Batch, Coin, FormatVersion, Update, mix};
use roundhouse_rounds::{JobReport, Setup};
use roundhouse_workload::Workload;
use roundhouse_workload::reference::Switch;

const SHAPES: [(u16, u16); 6] = [(1, 1), (1, 3), (2, 2), (3, 5), (4, 1), (4, 4)];

fn filtered(setup: Setup, is_weighted: bool, switch_cost: u32) -> Checked {
    Checked::with_weights(setup, is_weighted).filtered(switch_cost)
}

fn switch_cost(report: &JobReport) -> u64 {
    Exactness::decode(&report.outcome.summary).unwrap().switch_cost_hundredths / 100
}

/// Edges of a graph that is too large to be solved whole.
fn edges(numbers: std::ops::Range<u64>) -> Vec<Update> {
    numbers.map(|i| Update::weighted(mix(i) % 2000, mix(!i) % 1500, 500 + (mix(i << 20) % 500) as u32)).collect()
}

#[test]
fn p4_p9_and_p10_hold_after_every_batch_of_any_updates() {
    side_by_side(0..std::env::var("MATCHING_SEEDS").map_or(72, |it| it.parse().unwrap()), |seed: u64| {
        let (coin, room) = (Coin::new(seed), [TINY, 600 << 10, ROOMY][seed as usize / 6 % 3]);
        let cost = [0, 1, 1000, 1 << 28][coin.below(100, 4) as usize];
        let mut grid = filtered(setup(seed, SHAPES[seed as usize % 6], room), coin.below(101, 4) > 0, cost);
        let vertices = [12, 300, 3000][coin.below(102, 3) as usize];
        (0..40).for_each(|batch| drop(grid.run(&grid.chaos(coin.with(batch), vertices, 2 * vertices, true))));
    });
}

/// Returns the quality of each result.
fn stream_with_fleets_and_claims(seed: u64) -> Vec<f64> {
    let (plain, coin) = (Checked::with_weights(setup(seed, SHAPES[seed as usize], ROOMY), true), Coin::new(seed));
    // The auction itself goes by none of the switch cost, by half or by all.
    let filter = Filter { switch_cost: Some(25) };
    let mut grid = plain.with_measure(|it| it.with_costs(None, 25 * (seed % 3) as u32 / 2).filtered(filter));
    grid.run(&[edges(0..12_000), Vec::from_iter((0..100).map(|id| Update::capacity(id, 4)))].concat());
    let (mut short_count, mut qualities) = (0, Vec::new());
    for batch in 0..40 {
        let (coin, mut updates) = (coin.with(batch), edges(12_000 + 100 * batch..12_100 + 100 * batch));
        updates.extend((0..3).map(|at| Update::capacity(coin.below(at, 100), coin.below(9 + at, 6) as u32)));
        for &(left, right) in &grid.pairs {
            match coin.with(1).below(left, 400) {
                0..4 => updates.push(Update::delete(left, right)),
                4 => updates.extend([Update::delete(left, right), Update::weighted(left, right, 700)]),
                5 => updates.push(Update::weighted(left, right, 600)),
                6 => updates.push(Update::claim(left, right, 7)),
                _ => {}
            }
        }
        let report = grid.run(&updates);
        assert_eq!(switch_cost(&report), 25);
        qualities.push(grid.quality());
        short_count += u32::from(report.exchanges == 2);
    }
    assert!(short_count >= 20, "seed {seed}: {short_count}");
    qualities
}

#[test]
fn a_stream_with_fleets_and_claims_keeps_its_switch_cost_and_mostly_two_exchanges() {
    side_by_side(0..6, |seed: u64| {
        let quality = stream_with_fleets_and_claims(seed)[20..].iter().sum::<f64>() / 20.0;
        assert!(quality > 0.95, "seed {seed}: {quality}");
    });
}

/// Expected to fail, as bounded passes cost weight: see journal/filter.md.
#[test]
#[should_panic = "the last result is poor"]
fn a_stream_with_fleets_and_claims_ends_near_the_best() {
    side_by_side(0..6, |seed: u64| {
        let quality = stream_with_fleets_and_claims(seed)[39];
        assert!(quality > 0.95, "the last result is poor with seed {seed}: {quality}");
    });
}

#[test]
fn p4_holds_after_storms_and_lowers_the_switch_cost_only_when_it_must() {
    let mut grid = filtered(setup(2, (3, 3), 2 << 20), true, 100_000);
    grid.run(&edges(0..12_000));
    for _ in 0..2 {
        let storm = Vec::from_iter(grid.pairs.iter().map(|&(left, right)| Update::delete(left, right)));
        assert_eq!(switch_cost(&grid.run(&storm)), 100_000);
    }
    let heavy = Vec::from_iter((0..1500).map(|id| Update::weighted(id, id, 50_000)));
    assert!((1..50_000).contains(&switch_cost(&grid.run(&heavy))));
}

#[test]
fn withheld_differences_survive_a_reload_and_do_not_move_to_another_grid() {
    let [mut calm, mut crashing] = [0; 2].map(|_| Checked::with_weights(setup(3, (2, 2), 1 << 20), true).filtered(50));
    let mut plain = Checked::with_weights(setup(3, (2, 2), 1 << 20), true);
    for batch in 0..12 {
        let updates = edges(if batch == 0 { 0..12_000 } else { 12_000 + 300 * batch..12_300 + 300 * batch });
        assert_eq!(calm.run(&updates), crashing.run(&updates));
        for cell in setup(3, (2, 2), 0).grid.cells() {
            if batch % 6 == 5 {
                crashing.grid.reload(cell);
            } else {
                crashing.grid.save_increment(cell, 4);
                crashing.grid.reload_increments(cell);
            }
        }
        plain.run(&updates);
    }
    assert!(plain.pairs.difference(&calm.pairs).count() > 20, "nothing was withheld");
    let successor = filtered(setup(4, (3, 2), 1 << 20), true, 50).measure;
    let moved = calm.grid.migration_plan(Arc::new(successor), Batch(12));
    assert_eq!(calm.pairs, moved.entries(Table::PairsByLeft as u8).map(|it| (it.0, it.1)).collect());
}

#[test]
fn differences_that_stand_cost_next_to_no_messages() {
    let [(filtered, shown), (plain, hidden)] = [true, false].map(|is_filtered| {
        let grid = Checked::with_costs(setup(1, (2, 3), ROOMY), None, 0);
        let filter = Filter { switch_cost: Some(100) };
        let mut grid = if is_filtered { grid.with_measure(|it| it.filtered(filter)) } else { grid };
        grid.run(&edges(0..12_000));
        (0..20).for_each(|batch| drop(grid.run(&edges(12_000 + 200 * batch..12_200 + 200 * batch))));
        let bytes = (0..80).map(|batch| grid.run(&edges(20_000 + batch..20_001 + batch)).sent_bytes);
        (bytes.skip(40).sum::<u64>(), grid.pairs)
    });
    assert!(hidden.difference(&shown).count() > 200, "little stands");
    assert!(filtered < plain * 3 / 2, "{filtered} bytes against {plain}");
}

#[test]
fn it_leaves_format_17_to_the_auction_and_then_begins_from_the_last_result() {
    let mut plain = Checked::with_weights(setup(3, (2, 2), 1 << 20), true).with_measure(|it| it.with_costs(None, 50));
    let mut grid = Checked::with_weights(setup(3, (2, 2), 1 << 20), true).filtered(50);
    let batch = |number: u64| edges(if number == 0 { 0..12_000 } else { 12_000 + 300 * number..12_300 + 300 * number });
    FormatVersion(17).applying_to(|| {
        for updates in (0..5).map(batch) {
            assert_eq!(grid.run(&updates), plain.run(&updates));
            for cell in setup(3, (2, 2), 0).grid.cells() {
                assert!(grid.grid.reload(cell) == plain.grid.reload(cell));
            }
        }
    });
    assert_eq!(grid.mail.finish(), plain.mail.finish());
    (5..12).for_each(|number| assert_eq!(switch_cost(&grid.run(&batch(number))), 50));
}

#[cfg(feature = "planted-bugs")]
mod planted {
    use roundhouse_matching::planted::{Bug, plant};

    use super::*;

    #[test]
    #[should_panic = "Switch"]
    fn a_filter_that_ignores_the_switch_cost_is_caught() {
        plant(Some(Bug::SwitchCostIgnored));
        let mut grid = filtered(setup(1, (2, 2), ROOMY), true, 50);
        grid.run(&edges(0..12_000));
        (0..20).for_each(|batch| drop(grid.run(&edges(12_000 + 200 * batch..12_200 + 200 * batch))));
    }
}

/// Expected to fail, as the filter is not yet the default: see docs/known-issues.md.
#[test]
#[should_panic = "at a loss"]
fn by_default_a_large_graph_undoes_no_pair_at_a_loss() {
    let mut grid = Checked::with_weights(setup(1, (2, 2), ROOMY), true);
    grid.run(&edges(0..12_000));
    for batch in 0..20 {
        let before = grid.pairs.clone();
        grid.run(&edges(12_000 + 200 * batch..12_200 + 200 * batch));
        for switch in Switch::between(&before, &grid.pairs) {
            assert!(switch.gain(&grid.graph) >= 0, "{switch:?} is at a loss");
        }
    }
}

#[test]
fn a_filtered_cell_keeps_to_its_room_when_every_pair_is_outbid() {
    let run = |mut grid: Weighed| {
        lighter_bidders(20_000).iter().for_each(|updates| _ = grid.run(updates));
        (0..20).for_each(|_| _ = grid.run(&[]));
    };
    let plain = || Weighed::with_weights(2, 2, 2 << 20, true);
    assert!(std::panic::catch_unwind(|| run(plain())).is_ok(), "the auction alone passes its room");
    run(Weighed::of(plain().measure.filtered(Filter::default())));
}

/// Batches that outbid all pairs, in chains of `len` loads. Every other chain gains less than the switch cost.
fn outbidding(count: u64, len: u64) -> [Vec<Update>; 4] {
    let shifted = |by: u64, weight: fn(u64) -> u32| {
        Vec::from_iter((0..count).map(|i| Update::weighted(i, i / len * len + (i + by) % len, weight(i / len))))
    };
    let rivals = (0..count).map(|i| Update::weighted(count + i, i, 100_000 + (mix(i) % 1000) as u32));
    [
        shifted(0, |_| 1000),
        shifted(1, |chain| [1050, 5000][chain as usize % 2]),
        shifted(2, |_| 20_000),
        rivals.collect(),
    ]
}

#[test]
fn batches_that_outbid_every_pair_keep_p10_and_the_switch_cost_in_small_cells() {
    side_by_side([((1, 3), 3), ((2, 2), 10), ((4, 4), 5)], |(shape, len)| {
        let mut grid = filtered(setup(1, shape, 2 << 20), true, 100);
        for updates in outbidding(9_000, len) {
            assert_eq!(switch_cost(&grid.run(&updates)), 100, "{shape:?}");
            grid.rest();
            assert!(grid.quality() > 0.98, "{shape:?}: {}", grid.quality());
        }
    });
}

#[test]
fn batches_that_outbid_every_pair_stay_within_the_room_of_any_grid() {
    let grids = [(1, 1, 6 << 20), (1, 3, 3 << 20), (2, 2, 2 << 20), (5, 5, 1 << 20)];
    side_by_side(grids.into_iter().flat_map(|grid| [(grid, 3), (grid, 40)]), |((rows, columns, bytes), len)| {
        let measure = Weighed::with_weights(rows, columns, bytes, true).measure;
        let mut grid = Weighed::of(measure.with_costs(None, 100).filtered(Filter { switch_cost: Some(100) }));
        for updates in outbidding(24_000, len) {
            grid.run(&updates);
            (0..12).for_each(|_| _ = grid.run(&[]));
        }
    });
}

/// A fleet at which more stands than a pass can carry must not keep its new loads waiting.
#[test]
fn a_crowded_fleet_takes_new_loads_while_its_differences_stand() {
    let mut grid = Checked::with_costs(setup(1, (2, 2), 1 << 20), None, 0)
        .with_measure(|it| it.filtered(Filter { switch_cost: Some(500) }));
    let bids =
        |loads: std::ops::Range<u64>, weight| Vec::from_iter(loads.map(|load| Update::weighted(load, 0, weight)));
    grid.run(&[vec![Update::capacity(0, 6000)], bids(0..6000, 1000)].concat());
    grid.run(&bids(6000..12_000, 1400));
    (0..40).for_each(|job| _ = grid.run(&[Update::weighted(1 << 40, 1, 1 + job)]));
    assert_eq!(grid.summary.weight, 6_000_040, "no bid pays");
    grid.run(&[vec![Update::capacity(0, 6010)], vec![Update::weighted(1 << 41, 2, 1)]].concat());
    (0..12).for_each(|job| _ = grid.run(&[Update::weighted(1 << 40, 1, 1 + job)]));
    assert_eq!(grid.summary.size, 6012);
}

#[test]
fn without_a_switch_cost_of_its_own_a_live_graph_has_three_percent_and_none_at_rest() {
    let mut grid =
        Checked::with_weights(setup(1, (2, 2), ROOMY), true).with_measure(|it| it.filtered(Filter::default()));
    assert_eq!(switch_cost(&grid.run(&edges(0..12_000))), 0);
    let &(left, right) = grid.pairs.first().unwrap();
    let (mean, live) = (grid.summary.weight / grid.summary.size, grid.run(&[Update::delete(left, right)]));
    assert!(switch_cost(&live).abs_diff(3 * mean / 100) <= 1, "{} of {mean}", switch_cost(&live));
    grid.rest();
    assert_eq!(switch_cost(&grid.run(&[])), 0);
}

#[test]
fn a_ring_that_is_longer_than_a_pass_keeps_the_switch_cost() {
    let (mut grid, count) = (filtered(setup(1, (2, 2), 1 << 20), true, 5), 9000);
    grid.run(&Vec::from_iter((0..count).map(|i| Update::weighted(i, i, 1000))));
    let claim = Update::claim(0, 1, 7);
    let report =
        grid.run(&Vec::from_iter((0..count).map(|i| Update::weighted(i, (i + 1) % count, 2150)).chain([claim])));
    assert_eq!(switch_cost(&report), 5);
}

#[test]
fn readers_keep_up_with_an_auction_that_undoes_more_pairs_than_a_pass_can_judge() {
    let share = share_of_the_auction("weighted-dense", 1_500_000, setup(1, (6, 6), 1 << 20), 30, 10);
    assert!(share >= 0.98, "readers have fallen behind: {share}");
}

#[test]
fn readers_keep_up_when_more_differences_stand_than_a_wide_pass_can_judge() {
    let share = share_of_the_auction("wide", 600_000, setup(1, (6, 6), 1 << 20), 0, 70);
    assert!(share > 0.97, "{share}");
}

/// Heavier edges keep coming to fleets and lone carriers, of which some are claimed, so that long jobs judge all of that.
#[test]
fn wide_passes_and_the_retreats_after_them_keep_every_promise() {
    side_by_side([((1, 2), 5), ((3, 3), 5), ((2, 5), 40), ((6, 4), 0)], |(shape, cost)| {
        let (mut grid, mut long_count) = (filtered(setup(1, shape, TINY), true, cost), 0);
        grid.run(&Vec::from_iter((0..300).map(|right| Update::capacity(right, 2 + right as u32 % 9))));
        for batch in 0..60 {
            let edge =
                |i: u64| Update::weighted(mix(i) % 4000, mix(!i) % 2500, (100 + i / 100 + mix(i << 20) % 99) as u32);
            let mut updates = Vec::from_iter((1500 * batch..1500 * batch + 1500).map(edge));
            updates.extend(grid.chaos(Coin::new(batch), 300, 30, true).into_iter().filter(|it| it.weight < 1000));
            long_count += u32::from(grid.run(&updates).exchanges >= 16 && batch > 16);
        }
        grid.rest();
        assert!(long_count > 0 && grid.quality() > 0.9, "{shape:?}: {long_count}, {}", grid.quality());
    });
}

/// Expected to fail, as the auction changes more pairs than the passes of two rounds can judge: see docs/known-issues.md.
#[test]
#[should_panic = "a job takes over nine exchanges"]
fn a_busy_market_on_a_large_grid_keeps_its_jobs_short() {
    let mut grid = filtered(setup(1, (6, 6), 1 << 20), true, 40).grid;
    let mut workload = Workload::named("tenders", 300_000, 1).unwrap();
    (1..=30).for_each(|batch| drop(grid.run(Batch(batch), &workload.load(10_000))));
    for batch in 31..=100 {
        let exchanges = grid.run(Batch(batch), &workload.stream(1000)).exchanges;
        assert!(batch < 60 || exchanges <= 9, "a job takes over nine exchanges: {exchanges}");
    }
}

/// Expected to fail, for the same reason. The auction alone takes 28 at most.
#[test]
#[should_panic = "thirty rounds or more"]
fn twelve_thousand_bids_that_outbid_every_pair_take_under_thirty_rounds_in_small_cells() {
    let mut grid = filtered(setup(1, (1, 3), 2 << 20), true, 1);
    let [_, exchanges] = lighter_bidders(12_000).map(|updates| grid.run(&updates).exchanges);
    assert!(exchanges < 29, "it takes thirty rounds or more: {exchanges} exchanges");
}

/// A graph's last result after a load in thirty batches and so many jobs without updates, as a share of the auction's own.
fn share_of_the_auction(family: &str, edge_count: usize, setup: Setup, switch_cost: u32, quiet_count: u64) -> f64 {
    let weights = side_by_side([true, false], |is_filtered| {
        let mut workload = Workload::named(family, edge_count, 1).unwrap();
        let plain = Checked::with_weights(setup, workload.is_weighted());
        let mut grid = if is_filtered { plain.filtered(switch_cost) } else { plain }.grid;
        let reports = (1..=30 + quiet_count).map(|batch| grid.run(Batch(batch), &workload.load(edge_count / 30)));
        Summary::decode(&reports.last().unwrap().outcome.summary).unwrap().weight as f64
    });
    weights[0] / weights[1]
}

/// Expected to fail: see journal/bugs/claims-beside-outbidding.md.
#[test]
#[should_panic = "thirty rounds or more"]
fn claims_beside_bids_that_outbid_half_of_all_pairs_take_under_thirty_rounds() {
    const COUNT: u64 = 45_000;
    let mut grid = filtered(setup(0, (1, 2), 2 << 20), true, 10).grid;
    let right = |number: u64| mix(number) % COUNT;
    let offer = |number: u64| Update::weighted(number / 5, right(number), 1 + (mix(number) % 1000) as u32);
    let mut batches = vec![Vec::from_iter((0..5 * COUNT).map(offer))];
    batches.extend((0..20).map(|number| vec![offer(number)]));
    for turn in 0..12 {
        let rivals = (0..COUNT / 4).map(|it| 4 * it + turn).filter(|_| turn < 2);
        let claims = (0..40).map(|it| mix(turn * 400 + it) % (5 * COUNT)).map(|it| Update::claim(it / 5, right(it), 1));
        batches.push(rivals.map(|it| Update::weighted(COUNT + it, it, 3000)).chain(claims).collect());
    }
    let reports = Vec::from_iter(batches.iter().zip(1..).map(|(updates, batch)| grid.run(Batch(batch), updates)));
    assert!(reports[1..].iter().all(|report| switch_cost(report) == 10));
    assert!(reports[1..].iter().all(|report| report.exchanges < 29), "it takes thirty rounds or more");
}
