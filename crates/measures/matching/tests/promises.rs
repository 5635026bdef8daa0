//! What the contract promises, on any updates. `Checked` consults the plain sequential model after every batch.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use super::common::{Checked, ROOMY, TINY, inserts, matching, setup};
use crate::cases::side_by_side;
use roundhouse_matching::{Batching, Summary, Table};
use roundhouse_model::{Batch, CellId, Coin, Op, Update, mix};
use roundhouse_rounds::{Lockstep, Measure, Setup};
use roundhouse_workload::adversarial;

const SHAPES: [(u16, u16); 6] = [(1, 1), (1, 3), (2, 2), (3, 5), (4, 1), (6, 6)];

fn any_updates(is_weighted: bool, is_market: bool) {
    let setting = |name, usual: u64| std::env::var(name).map_or(usual, |number| number.parse().unwrap());
    let first = setting("MATCHING_FIRST_SEED", 0);
    side_by_side(first..first + setting("MATCHING_SEEDS", if is_weighted { 216 } else { 72 }), |seed| {
        let room = [TINY, 600 << 10, TINY, ROOMY][seed as usize / SHAPES.len() % 4];
        let epsilon_thousandths = if seed % 5 == 0 { 0 } else { 100 };
        let setup = Setup { epsilon_thousandths, ..setup(seed, SHAPES[seed as usize % 6], room) };
        let (mut grid, coin) = (Checked::with_weights(setup, is_weighted), Coin::new(seed));
        let vertices = [12, 300, 3000][coin.below(0, 3) as usize];
        for batch in 0..40 {
            grid.run(&grid.chaos(coin.with(batch), vertices, 2 * vertices, is_market));
        }
        grid.rest();
        assert!(grid.quality() >= 0.95, "seed {seed}: {}, {:?}", grid.quality(), grid.summary);
    });
}

/// Prices do not move with a graph, so the new cells cannot at once prove pairs that were chosen under rising weights.
#[test]
fn a_move_changes_no_pair_while_prices_are_rising() {
    let matching = |grid, room_mib: u64| Arc::new(matching(setup(1, grid, room_mib << 20)).weighted(true));
    let pairs = |grid: &Lockstep| BTreeSet::from_iter(grid.entries(Table::PairsByLeft as u8));
    let edge = |i: u64| Update::weighted(mix(i) % 40_000, mix(!i) % 40_000, 100 + (i / 400) as u32);
    let mut grid = Lockstep::new(matching((1, 1), 22));
    for job in 1..=20 {
        grid.run(Batch(job), &Vec::from_iter(((job - 1) * 20_000..job * 20_000).map(edge)));
        let mut moved = grid.migration_plan(matching((1, 3), 34), Batch(job));
        assert_eq!(pairs(&grid).symmetric_difference(&pairs(&moved)).count(), 0, "after job {job}");
        let next = moved.run(Batch(job + 1), &[]);
        let Summary { weight, upper_bound, .. } = Summary::decode(&next.outcome.summary).unwrap();
        assert!(10 * upper_bound <= 21 * weight && next.exchanges < 30, "after job {job}: {next:?}");
    }
}

#[test]
fn p4_holds_after_every_batch_of_any_updates() {
    any_updates(false, false);
}

#[test]
fn p4_holds_with_weights() {
    any_updates(true, false);
}

#[test]
fn p4_and_p9_hold_with_capacities_and_claims() {
    any_updates(false, true);
}

#[test]
fn p4_and_p9_hold_with_weights_capacities_and_claims() {
    any_updates(true, true);
}

#[test]
fn p4_holds_when_a_hub_brings_one_column_far_more_new_edges_than_the_others() {
    let mut grid = Checked::new(setup(1, (1, 3), 34 << 20));
    let sharing = (26_000..30_000).flat_map(|i| (0..4).map(move |j| (i, i / 4 * 4 + j)));
    grid.run(&inserts((0..26_000).map(|i| (i, i)).chain(sharing)));
    let deletes = grid.pairs.iter().map(|&(left, right)| Update::delete(left, right));
    grid.run(&Vec::from_iter(deletes.chain(inserts((0..5000).map(|i| (i, 999_999))))));
}

#[test]
fn p6_a_reloaded_cell_behaves_as_the_saved_one_would() {
    side_by_side((0..12).zip(SHAPES.into_iter().cycle()), |(seed, shape)| {
        let setup = setup(seed, shape, 300 << 10);
        let [mut calm, mut crashing] = [setup; 2].map(|setup| Checked::with_weights(setup, seed >= 6));
        for batch in 0..40 {
            let updates = calm.chaos(Coin::new(seed).with(batch), 2000, 5000, true);
            assert_eq!(calm.run(&updates), crashing.run(&updates));
            assert_eq!(calm.pairs, crashing.pairs);
            setup.grid.cells().for_each(|cell| drop(crashing.grid.reload(cell)));
        }
        setup.grid.cells().for_each(|cell| assert_eq!(calm.grid.reload(cell), crashing.grid.reload(cell)));
    });
}

/// Slots come and go, are moved into gaps and are renumbered, and hubs and fleets change, all between increments.
#[test]
fn p6_increments_load_as_the_whole_cell_does() {
    side_by_side((0..12).zip(SHAPES.into_iter().cycle()), |(seed, shape)| {
        let (setup, coin) = (setup(seed, shape, ROOMY), Coin::new(seed));
        let [mut calm, mut crashing] = [setup; 2].map(|setup| Checked::with_weights(setup, seed >= 6));
        for batch in 0..60 {
            let mut updates = calm.chaos(coin.with(batch), 2000, if batch % 20 == 0 { 5000 } else { 60 }, true);
            updates.extend(inserts((0..1500).flat_map(|i| [(i, 0), (1, i)]).filter(|_| batch % 30 == 2)));
            assert_eq!(calm.run(&updates), crashing.run(&updates));
            for cell in setup.grid.cells().filter(|_| batch % 3 != 0) {
                let period = 4 << coin.below(batch, 5);
                assert!(calm.grid.save_increment(cell, period) == crashing.grid.save_increment(cell, period));
                crashing.grid.reload_increments(cell);
            }
        }
        setup.grid.cells().for_each(|cell| assert!(calm.grid.reload(cell) == crashing.grid.reload(cell)));
    });
}

#[test]
fn another_grid_takes_over_every_pair_and_claim_in_any_order() {
    for (seed, shape) in (0..24).zip(SHAPES.into_iter().cycle()) {
        let (coin, is_weighted) = (Coin::new(seed), seed % 4 < 2);
        let mut old = Checked::with_weights(setup(seed, (2, 2), ROOMY), is_weighted);
        (0..12).for_each(|batch| drop(old.run(&old.chaos(coin.with(batch), 300, 3000, true))));
        // Carriers are left with more claims than they have room for.
        old.run(&Vec::from_iter((0..20).map(|right| Update::capacity(right, 1))));
        let mut contents = old.grid.contents();
        contents.sort_by_key(|it| coin.with(it.op as u64).with(it.src).toss(it.dst));
        let successor = setup(seed + 1, shape, [TINY, ROOMY][seed as usize / 12]);
        let [mut new, mut quiet] = [successor; 2].map(|setup| Checked::with_weights(setup, is_weighted));
        // The first job that is published must prove the bound, even if it has no updates.
        quiet.run(&contents);
        quiet.run(&[]);
        new.run(&contents);
        assert_eq!((&new.pairs, &new.claims), (&old.pairs, &old.claims), "seed {seed}");
        (0..5).for_each(|batch| drop(new.run(&new.chaos(coin.with(100 + batch), 300, 1000, true))));
    }
}

#[test]
fn a_damaged_checkpoint_is_an_error() {
    let setup = setup(1, (1, 2), TINY);
    let mut grid = Checked::new(setup);
    grid.run(&[inserts(adversarial::nested(600, 1)), vec![Update::capacity(1, 2), Update::claim(9, 99, 1)]].concat());
    let (saved, measure) = (grid.grid.reload(CellId(0)), matching(setup));
    for at in 0..saved.len() {
        let mut damaged = saved.clone();
        damaged[at] ^= 1 << (at % 8);
        assert!(measure.load_cell(CellId(0), &mut damaged.as_slice()).is_err(), "byte {at}");
        assert!(measure.load_cell(CellId(0), &mut &saved[..at]).is_err(), "{at} bytes");
    }
}

#[test]
fn every_entry_is_in_the_view_of_its_vertexs_home() {
    let setup = setup(3, (3, 5), ROOMY);
    let mut grid = Checked::new(setup);
    grid.run(&inserts((0..500).map(|i| (i, u64::MAX - i))));
    grid.run(&Vec::from_iter((0..100).map(|i| Update::claim(i, u64::MAX - i % 50, 7))));
    assert_eq!(
        (grid.summary.size, grid.summary.claimed, grid.grid.entries(Table::Refusals as u8).count()),
        (500, 50, 50)
    );
    for cell in setup.grid.cells() {
        assert!(grid.grid.view(cell).keys().all(|&key| grid.measure.home_of(key) == cell));
    }
}

/// These ids share a cell and 32 bits of the seeded hash. In a table that used it, each would be compared with all others.
#[test]
fn ids_that_were_chosen_with_the_seed_cost_no_more_than_any_others() {
    let unshift = |x: u64, by: u32| (1..=64 / by).fold(x, |all, times| all ^ x.checked_shr(by * times).unwrap_or(0));
    let unmix = |x: u64| {
        let x = unshift(unshift(x, 31).wrapping_mul(0x3196_42b2_d24d_8ec3), 27).wrapping_mul(0x96de_1b17_3f11_9089);
        unshift(x, 30).wrapping_sub(0x9e37_79b9_7f4a_7c15)
    };
    let (coin, measure) = (Coin::new(1).with(0), matching(setup(1, (1, 3), ROOMY)));
    let chosen = |i: u64| unmix((i << 32) | 0x1234_5678) ^ unmix(coin.toss(0));
    assert_eq!(coin.toss(chosen(5)), (5 << 32) | 0x1234_5678);
    let least_time = |id: &dyn Fn(u64) -> u64| {
        let updates = inserts((0..30_000).map(|i| (id(i), 7)));
        let time = |_| {
            let began = Instant::now();
            measure.reserve(&updates, &mut [0; 3]);
            measure.new_cell(CellId(0)).apply(&updates);
            began.elapsed()
        };
        (0..5).map(time).min().unwrap()
    };
    // The defect made it over a thousand times as slow, so this holds on any machine, however busy.
    assert!(least_time(&chosen) < 50 * least_time(&|i| i));
}

/// In a graph that is large beside its changes, the newest vertices move into the gaps that older ones have left.
#[test]
fn vertices_that_move_into_gaps_keep_their_edges_pairs_capacities_and_claims() {
    for (shape, is_weighted) in [((1, 1), false), ((1, 1), true), ((1, 2), true)] {
        let mut grid = Checked::with_weights(setup(1, shape, ROOMY), is_weighted);
        grid.run(&inserts((0..250).flat_map(|left| (0..250).map(move |right| (left, right)))));
        let ids = |round: u64| 1000 * round..1000 * round + 100;
        for round in 1..5 {
            let (hub, own) = (ids(round).start, ids(round));
            let to_hubs = (0..250).chain(own.clone()).flat_map(|id| [(id, hub), (hub, id)]);
            let mut updates = inserts(to_hubs.chain(own.clone().map(|id| (id, id))));
            updates.extend(own.clone().step_by(5).map(|id| Update::capacity(id, 3)));
            grid.run(&updates);
            grid.run(&Vec::from_iter(own.step_by(3).map(|id| Update::claim(id, id, !id))));
            let leave = |id| {
                [Update::on_vertex(Op::DeleteLeft, id), Update::on_vertex(Op::DeleteRight, id), Update::capacity(id, 1)]
            };
            grid.run(&Vec::from_iter(ids(round - 1).filter(|_| round > 1).flat_map(leave)));
        }
        grid.rest();
    }
}

/// A grant and a bid may take a fleet's last place together, and the bid's loss then falls to the next job.
#[test]
fn a_batch_without_updates_loses_no_weight_after_claims_on_fleets() {
    side_by_side(0..8u64, |seed| {
        let mut grid = Checked::with_weights(setup(seed, (2, 2), ROOMY), true);
        let (coin, fleets) = (Coin::new(seed), 2_000);
        let edge = |coin: Coin, at| {
            let [load, fleet, weight] =
                [(0, 2 * fleets), (1, fleets), (2, 999)].map(|(what, end)| coin.with(what).below(at, end));
            Update::weighted(load, fleet, 1 + weight as u32)
        };
        let edges = Vec::from_iter((0..12_000).map(|at| edge(coin, at)));
        grid.run(&Vec::from_iter((0..fleets).map(|id| Update::capacity(id, 2)).chain(edges.iter().copied())));
        for batch in 0..12 {
            let coin = coin.with(3 + batch);
            let broken = grid.pairs.iter().filter(|pair| coin.below(pair.0, 20) == 0);
            grid.run(&Vec::from_iter(broken.map(|&(left, right)| Update::delete(left, right))));
            for turn in 0..3 {
                let has_room = |it: &&Update| grid.pairs.iter().filter(|pair| pair.1 == it.dst).count() < 2;
                let chosen = (0..100).map(|at| &edges[coin.with(9 + turn).below(at, 12_000) as usize]).filter(has_room);
                grid.run(&Vec::from_iter(chosen.map(|it| Update::claim(it.src, it.dst, 7))));
                grid.run(&[]);
            }
        }
    });
}

/// Only a stream's jobs must be short, as a manual batch's job goes on until it has repaired the batch.
#[test]
fn p4_holds_in_short_jobs_while_ever_smaller_shares_of_the_pairs_are_broken() {
    side_by_side([(2, 3), (4, 4), (3, 1)], |shape| {
        let mut grid = Checked::new(setup(2, shape, 6 << 20));
        let edges = |from: u64, count| inserts((from..from + count).map(|i| (mix(i) % 30_000, mix(!i) % 30_000)));
        grid.run(&edges(0, 120_000));
        for job in 0..30 {
            let share = if job % 3 == 2 { 2 + job / 3 * 2 } else { 1000 };
            let broken = grid.pairs.iter().step_by(share).map(|&(left, right)| Update::delete(left, right));
            let exchanges = grid.run(&Vec::from_iter(broken.chain(edges(120_000 + 1000 * job as u64, 1000)))).exchanges;
            let is_manual = super::BATCHING == Batching::Manual;
            assert!(is_manual || exchanges <= if job == 2 { 9 } else { 5 }, "{shape:?}, job {job}: {exchanges}");
        }
    });
}
