//! The exchanges of the sampled method, counted exactly. `exchanges` has the counterparts for the auction.

use std::collections::BTreeSet;

use super::common::{Checked, ROOMY, at_rest, inserts, setup};
use crate::cases::side_by_side;
use roundhouse_model::{Op, Update, mix};
use roundhouse_workload::Workload;

#[test]
fn every_job_of_a_stream_takes_five_exchanges_and_matches_its_new_and_its_freed_loads() {
    side_by_side(["dense", "weighted-dense"], |family| {
        let mut workload = Workload::named(family, 200_000, 1).unwrap();
        let mut grid = at_rest((3, 3), 6 << 20, &mut workload);
        for job in 0..8 {
            // Each job brings a load with two carriers, and takes the pair of the last one's away.
            let (load, last) = (u64::MAX - job, u64::MAX - job.saturating_sub(1));
            let taken =
                grid.pairs.iter().filter(|pair| pair.0 == last).map(|&(left, right)| Update::delete(left, right));
            let updates =
                [workload.stream(1000), inserts([(load, load), (load, load - 100)]), taken.collect()].concat();
            grid.pairs.retain(|pair| pair.0 < u64::MAX - 100);
            let before = grid.pairs.clone();
            assert_eq!(grid.run(&updates).exchanges, 5, "{family}");
            assert!([load, last].iter().all(|&load| grid.pairs.iter().any(|pair| pair.0 == load)), "{family}");
            before.difference(&grid.pairs).for_each(|&(left, right)| workload.unpaired(left, right));
            let own = grid.pairs.difference(&before).filter(|pair| pair.0 < u64::MAX - 100);
            own.for_each(|&(left, right)| workload.paired(left, right));
        }
    });
}

/// A batch that deletes many pairs must not set off a long chain of repairs.
#[test]
fn storms_take_one_pass_and_great_ones_two() {
    let mut workload = Workload::dense(200_000, 5);
    let mut grid = at_rest((3, 3), 4 << 20, &mut workload);
    for (pairs, exchanges) in [(10, 5), (100, 5), (4000, 9), (4000, 9), (50, 5), (1000, 9), (4000, 9)] {
        let storm = workload.storm(Some(pairs));
        assert_eq!(grid.run_for(&mut workload, &storm).exchanges, exchanges, "{pairs} pairs");
        assert!(grid.quality() >= 0.9, "{pairs} pairs: {}", grid.quality());
    }
}

/// While the contract stands, the bids are too little to matter, so the job that deletes it has to take them all.
///
/// Expected to fail: see the README's known issues.
#[test]
#[should_panic = "thirty rounds or more"]
fn deleting_one_pair_that_has_outweighed_a_flood_of_bids_takes_under_thirty_rounds() {
    let (mut grid, count, other) = (Checked::with_weights(setup(1, (1, 3), 2 << 20), true), 12_000, 1 << 30);
    let bids = |loads: std::ops::Range<u64>, weight| loads.map(move |load| Update::weighted(load, 0, weight));
    let rest = [Update::capacity(0, count as u32), Update::weighted(other, other, u32::MAX)];
    grid.run(&Vec::from_iter(bids(0..count, 10).chain(rest)));
    grid.run(&Vec::from_iter(bids(count..2 * count, 1000)));
    let exchanges = grid.run(&[Update::delete(other, other)]).exchanges;
    assert!(exchanges < 29, "it takes thirty rounds or more: {exchanges} exchanges");
}

/// Every third job breaks fewer pairs than the last such job, past the borders at which a line chooses its columns and its solvers.
#[test]
fn p4_holds_when_rows_guess_differently_about_a_job() {
    side_by_side([(2, 3), (4, 4), (3, 1)], |shape| {
        let mut grid = Checked::new(setup(2, shape, 6 << 20));
        let edges = |from: u64, count| inserts((from..from + count).map(|i| (mix(i) % 30_000, mix(!i) % 30_000)));
        grid.run(&edges(0, 120_000));
        let mut borderline_exchanges = BTreeSet::new();
        for job in 0..30 {
            let share = if job % 3 == 2 { 2 + job / 3 * 2 } else { 1000 };
            let broken = grid.pairs.iter().step_by(share).map(|&(left, right)| Update::delete(left, right));
            let updates = Vec::from_iter(broken.chain(edges(120_000 + 1000 * job as u64, 1000)));
            let exchanges = grid.run(&updates).exchanges;
            borderline_exchanges.extend((job % 3 == 2).then_some(exchanges));
        }
        assert!([5, 9].iter().all(|count| borderline_exchanges.contains(count)), "{borderline_exchanges:?}");
    });
}

#[test]
fn a_claim_displaces_both_pairs_in_its_way_in_an_ordinary_job() {
    let mut grid = Checked::new(setup(3, (3, 3), ROOMY));
    grid.run(&inserts((0..10_000).flat_map(|i| [(i, i), (i, i + 1)]).filter(|&edge| edge != (9999, 10_000))));
    grid.rest();
    let &(left, right) = grid.pairs.iter().nth(5000).unwrap();
    let other = if left == right { right + 1 } else { left };
    assert_eq!(grid.run(&[Update::claim(left, other, 7), Update::on_vertex(Op::DeleteLeft, 3)]).exchanges, 5);
    assert_eq!(grid.claims[&(left, other)], 7);
}
