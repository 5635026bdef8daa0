//! A busy graph's move to the auction, whose import is hurried.

use std::sync::Arc;

use super::common::weighed::{SHAPES, Weighed, each};
use super::common::{Checked, ROOMY, TINY, matching, setup};
use crate::cases::side_by_side;
use roundhouse_matching::{Exact, Summary};
use roundhouse_model::{Batch, Coin, Update};
use roundhouse_rounds::{JobReport, Lockstep};
use roundhouse_workload::Workload;

#[test]
fn hurried_imports_keep_all_pairs_and_claims_and_later_jobs_keep_their_promises() {
    const GRIDS: [(u16, u16); 6] = [(1, 1), (1, 3), (2, 2), (3, 5), (4, 1), (6, 6)];
    side_by_side(0..96, |seed: u64| {
        let (coin, is_weighted) = (Coin::new(seed), !seed.is_multiple_of(3));
        let (mut grid, vertices) =
            (Checked::with_weights(setup(seed, (2, 3), ROOMY), is_weighted), [12, 300, 3000][seed as usize / 3 % 3]);
        for batch in 1..=24 {
            grid.run(&grid.chaos(coin.with(batch), vertices, 4 * vertices, true));
            if batch % 3 == 0 {
                let draw = |item, count| coin.with(1000 + batch).below(item, count) as usize;
                let on = |shape, room| matching(setup(seed + batch, shape, room)).weighted(is_weighted);
                let successor = match draw(0, 5) {
                    0 => on((1, 1), ROOMY).solved_exactly(Exact::default()),
                    _ => on(GRIDS[draw(1, 6)], [TINY, 600 << 10, ROOMY][draw(2, 3)]),
                };
                grid.move_to(successor.with_hurried_import(true));
            }
        }
        grid.rest();
        assert!(grid.quality() >= 0.95, "seed {seed}: {}, {:?}", grid.quality(), grid.summary);
    });
}

#[test]
fn a_hurried_import_and_the_job_after_it_fit_the_forecast() {
    side_by_side(SHAPES.into_iter().enumerate(), |(number, shape)| {
        for (from, to, room) in [((1, 1), (2, 2), 44 << 20), ((1, 3), (3, 5), 1 << 20), ((5, 2), (1, 2), 4 << 20)] {
            let [mut old, new] = [from, to].map(|it| Weighed::with_weights(it.0, it.1, room, number % 2 == 1));
            old.run(&each(Update::insert, (0..40_000).map(shape)));
            let mut new = Weighed::of(new.measure.with_hurried_import(true));
            old.hurry_to(&mut new);
            new.run(&[]);
        }
    });
}

#[test]
fn after_the_exact_method_the_import_and_the_next_jobs_take_two_exchanges_and_keep_the_weight() {
    side_by_side(["weighted-dense", "market-freight", "city", "dense"], |family| {
        let mut workload = Workload::named(family, 100_000, 11).unwrap();
        let (is_weighted, unmatched_cost) = (workload.is_weighted(), workload.unmatched_cost());
        let on = |shape| matching(setup(3, shape, ROOMY)).weighted(is_weighted).with_costs(unmatched_cost, 0);
        let weight = |report: &JobReport| Summary::decode(&report.outcome.summary).unwrap().weight;
        let mut old = Lockstep::new(Arc::new(on((1, 1)).solved_exactly(Exact::default())));
        old.run(Batch(1), &workload.load(usize::MAX));
        (2..10).for_each(|batch| drop(old.run(Batch(batch), &[])));
        let mut new = old.handed_to(Arc::new(on((2, 3)).with_hurried_import(true)));
        assert_eq!(new.run(Batch(9), &[]).exchanges, 2, "{family}");
        for batch in 10..20 {
            let updates = workload.stream(100);
            let [exact, auction] = [&mut old, &mut new].map(|grid| grid.run(Batch(batch), &updates));
            let share = weight(&auction) as f64 / weight(&exact) as f64;
            assert!(auction.exchanges == 2 && share > 0.95, "{family}, {batch}: {} and {share}", auction.exchanges);
        }
    });
}
