//! A busy graph's move to the auction, whose import is hurried.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::common::weighed::{SHAPES, Weighed, each};
use super::common::{Checked, ROOMY, TINY, matching, setup};
use crate::cases::side_by_side;
use roundhouse_matching::{Exact, Summary, Table};
use roundhouse_model::{Batch, Coin, Update, mix};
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

#[test]
#[ignore = "experiment"]
fn experiment() {
    let get = |name: &str, usual: &str| std::env::var(name).unwrap_or(usual.into());
    let families = get("FAMILIES", "repro");
    side_by_side(families.split(','), |family| {
        let edges: usize = get("EDGES", "740000").parse().unwrap();
        let mut workload = Workload::named(family, edges, 5);
        let (weighted, cost) = workload.as_ref().map_or((true, None), |it| (it.is_weighted(), it.unmatched_cost()));
        let on = |shape| matching(setup(3, shape, 44 << 20)).weighted(weighted).with_costs(cost, 0);
        let edge = |i: u64| Update::weighted(i / 25, mix(i) % 20_000, 1 + (mix(!i) % 1000) as u32);
        let exact = get("FROM", "exact") == "exact";
        let mut grid =
            Lockstep::new(Arc::new(if exact { on((1, 1)).solved_exactly(Exact::default()) } else { on((1, 3)) }));
        let (mut batch, mut count) = (0, 0u64);
        let mut next = |n: usize, is_load: bool, workload: &mut Option<Workload>| match workload {
            Some(it) if is_load => it.load(n),
            Some(it) => it.stream(n),
            None => {
                count += n as u64;
                Vec::from_iter((count - n as u64..count).map(edge))
            }
        };
        let pairs =
            |grid: &Lockstep| BTreeSet::from_iter(grid.entries(Table::PairsByLeft as u8).map(|it| (it.0, it.1)));
        let mut text = format!("{family}: ");
        let mut run = |grid: &mut Lockstep, updates: &[Update], workload: &mut Option<Workload>, step: u64| {
            batch += step;
            let before = pairs(grid);
            let began = std::time::Instant::now();
            let report = grid.run(Batch(batch), updates);
            let took = began.elapsed().as_millis();
            let after = pairs(grid);
            if let Some(it) = workload.as_mut().filter(|_| step > 0) {
                before.difference(&after).for_each(|&(l, r)| it.unpaired(l, r));
                after.difference(&before).for_each(|&(l, r)| it.paired(l, r));
            }
            let s = Summary::decode(&report.outcome.summary).unwrap();
            format!(
                "[x{} {took}ms w{} b{:.3} -{}] ",
                report.exchanges,
                s.weight,
                s.weight as f64 / s.upper_bound as f64,
                before.difference(&after).count()
            )
        };
        for _ in 0..10 {
            let u = next(edges / 10, true, &mut workload);
            run(&mut grid, &u, &mut workload, 1);
        }
        let u = next(edges / 100, true, &mut workload);
        run(&mut grid, &u, &mut workload, 1);
        for at in 0..12 {
            let u = next(2500, false, &mut workload);
            let t = run(&mut grid, &u, &mut workload, 1);
            if at == 11 {
                text += &t;
            }
        }
        let shape = if exact { (2, 3) } else { (3, 4) };
        let mut old = grid;
        let mut grid = old.handed_to(Arc::new(on(shape).with_hurried_import(get("HURRY", "1") == "1")));
        text += "MOVE ";
        if get("SHADOW", "0") == "1" {
            grid.run(Batch(100), &[]);
            let weights = |grid: &Lockstep| grid.entries(Table::PairsByLeft as u8).map(|it| it.2).sum::<u64>();
            for at in 1..=8 {
                let u = next(8000, false, &mut workload);
                let before = pairs(&old);
                old.run(Batch(100 + at), &u);
                grid.run(Batch(100 + at), &u);
                let (a, b) = (pairs(&old), pairs(&grid));
                if let Some(it) = workload.as_mut() {
                    before.difference(&a).for_each(|&(l, r)| it.unpaired(l, r));
                    a.difference(&before).for_each(|&(l, r)| it.paired(l, r));
                }
                if at % 4 == 0 {
                    text += &format!(
                        "[after {at}: {} pairs, usual -{}, handover -{}, weight {:.4}] ",
                        a.len(),
                        before.difference(&a).count(),
                        before.difference(&b).count(),
                        weights(&grid) as f64 / weights(&old) as f64
                    );
                }
            }
            return println!("{text}");
        }
        text += &run(&mut grid, &[], &mut workload, 0);
        for (at, n) in [2500, 25000, 8000, 8000, 8000, 8000, 8000, 8000, 8000, 8000, 8000, 8000].into_iter().enumerate()
        {
            let u = next(n, false, &mut workload);
            let t = run(&mut grid, &u, &mut workload, 1);
            if at < 4 || at % 4 == 3 {
                text += &t;
            }
        }
        println!("{text}");
    });
}
