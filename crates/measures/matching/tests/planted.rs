//! The matching under switches that only tests have: lines that decide at random, and known bugs.

use std::hash::Hasher;

use super::common::{Checked, ROOMY, TINY, inserts, setup};
use rayon::prelude::*;
use roundhouse_matching::planted::{Bug, fill_all_gaps, plant, scramble_lines};
use roundhouse_model::{Coin, Op, Update};
use roundhouse_rounds::{Measure, Setup};

/// Runs batches of every kind on a grid, in a room and of a size that `seed` chooses.
pub fn fuzz(seed: u64) {
    let coin = Coin::new(seed);
    let choose = |item, among: &[u64]| among[coin.below(item, among.len() as u64) as usize];
    let shape = [0, 1].map(|item| choose(item, &[1, 1, 2, 2, 3, 3, 4, 5, 7]) as u16).into();
    let room = choose(2, &[TINY, TINY, 300 << 10, 1 << 20, 4 << 20, ROOMY]);
    let setup = Setup { epsilon_thousandths: choose(3, &[0, 100, 100]) as _, ..setup(seed, shape, room) };
    let (is_weighted, is_market) = (coin.below(4, 3) > 0, coin.below(5, 3) > 0);
    let (mut grid, vertices) = (Checked::with_weights(setup, is_weighted), choose(6, &[8, 40, 200, 200, 1200]));
    scramble_lines(coin.below(7, 4) > 0);
    for batch in (0..12).map(|batch| coin.with(8).with(batch)) {
        let updates = match batch.below(100, 6) {
            0 => storm_with_a_hub(&grid, batch, vertices),
            1 if is_weighted => outbidding(&grid, batch),
            _ => grid.chaos(batch, vertices, 4 * vertices, is_market),
        };
        // `Checked` compares the result with an exact solver's, and fails a job that takes a thousand exchanges.
        grid.run(&updates);
    }
}

/// Deletes every pair, and gives one new carrier an edge to many loads.
fn storm_with_a_hub(grid: &Checked, coin: Coin, vertices: u64) -> Vec<Update> {
    let deletes = grid.pairs.iter().map(|&(left, right)| Update::delete(left, right));
    deletes.chain((0..coin.below(0, vertices)).map(|left| Update::insert(left, coin.toss(1)))).collect()
}

/// Has the loads with the lighter half of the pairs bid more than any pair is worth for the carriers of the others.
pub fn outbidding(grid: &Checked, coin: Coin) -> Vec<Update> {
    let mut pairs = Vec::from_iter(grid.pairs.iter().map(|&pair| (grid.graph.weight(pair.0, pair.1).unwrap(), pair)));
    pairs.sort_unstable();
    let bid = pairs.last().map_or(1, |pair| pair.0).saturating_mul(4 + coin.below(0, 60) as u32);
    let (light, heavy) = pairs.split_at(pairs.len() / 2);
    light.iter().zip(heavy).map(|((_, (left, _)), (_, (_, right)))| Update::weighted(*left, *right, bid)).collect()
}

/// The first `count`. To look further: `MATCHING_FIRST_SEED=100000 MATCHING_SEEDS=20000`.
pub fn seeds(count: u64) -> impl ParallelIterator<Item = u64> {
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse::<u64>().unwrap());
    let first = number("MATCHING_FIRST_SEED", 0);
    (first..first + number("MATCHING_SEEDS", count)).into_par_iter()
}

#[test]
fn every_result_is_right_and_every_job_ends_whatever_each_line_decides() {
    seeds(1000).for_each(fuzz);
}

/// Floods a small row of cells with bids for ordinary carriers or fleets, among new loads, claims and deletions.
fn fuzz_floods_of_bids(seed: u64) {
    let coin = Coin::new(seed);
    let choose = |item, among: &[u64]| among[coin.below(item, among.len() as u64) as usize];
    let setup = setup(seed, (1, choose(0, &[2, 3, 3, 5]) as u16), TINY);
    let mut grid = Checked::with_weights(Setup { epsilon_thousandths: choose(1, &[0, 100]) as _, ..setup }, true);
    let (loads, places, spare) = (300, choose(2, &[1, 1, 2, 5, 40]), coin.below(3, 2));
    scramble_lines(coin.below(4, 3) == 0);
    let capacities = (0..loads / places).map(|right| Update::capacity(right, (places + right % 2 * spare) as u32));
    grid.run(&Vec::from_iter(capacities.chain(inserts((0..loads).map(|left| (left, left / places))))));
    for round in 1..4 {
        let (batch, top) = (coin.with(round), 100_u32.pow(round as u32));
        let bid = |at| {
            let coin = batch.with(1).with(at);
            let weight = top - coin.below(2, (top / 2).into()) as u32;
            Update::weighted(coin.below(0, loads + 40 * round), coin.below(1, loads / places + 1), weight)
        };
        let light = |it: Update| if it.op == Op::Insert { Update { weight: it.weight.min(top), ..it } } else { it };
        let others = grid.chaos(batch.with(2), loads, 200, true).into_iter().map(light);
        grid.run(&Vec::from_iter((0..loads * (1 + batch.below(0, 3))).map(bid).chain(others)));
    }
}

/// The other seeds seldom have more bids than the quotas take, for the same carriers.
#[test]
fn every_result_is_right_when_a_flood_of_bids_overflows_the_quotas() {
    seeds(100).for_each(fuzz_floods_of_bids);
}

/// New vertices with hubs and fleets among them. Each load has a spare carrier, so deleting the pairs overflows the quotas.
fn newcomers(coin: Coin, first: u64, count: u64) -> Vec<Update> {
    let ids = first..first + count;
    let to_hubs = ids.clone().take(coin.below(0, 600) as usize).flat_map(|id| [(id, first), (first, id), (id, 0)]);
    let edges = inserts(ids.clone().flat_map(|id| [(id, id), (id, id + count)]).chain(to_hubs));
    let fleets = ids.step_by(1 + coin.below(1, 40) as usize).map(|id| Update::capacity(id, coin.below(id, 4) as u32));
    edges.into_iter().chain(fleets).collect()
}

/// Deletes some of the vertices that have pairs, or of the pairs, and sets their capacities back.
fn leavers(grid: &Checked, coin: Coin) -> Vec<Update> {
    let are_vertices = coin.below(0, 2) == 0;
    let leave = |&(left, right): &(u64, u64)| {
        let vertices = [Update::on_vertex(Op::DeleteLeft, left), Update::on_vertex(Op::DeleteRight, right)];
        let deletes = vertices.into_iter().filter(move |_| are_vertices).chain([Update::delete(left, right)]);
        deletes.chain([Update::capacity(right, 1)])
    };
    grid.pairs.iter().step_by([1, 1, 2, 20][coin.below(1, 4) as usize]).flat_map(leave).collect()
}

/// Runs two copies of a grid whose vertices come and go, reloads cells of one, and now and then moves both to another grid.
fn fuzz_two_copies(seed: u64) {
    let coin = Coin::new(seed);
    let copies = |coin: Coin| {
        let shape = [0, 1].map(|item| [1, 1, 2, 3][coin.below(item, 4) as usize]).into();
        let setup = setup(seed, shape, [TINY, TINY, 300 << 10, ROOMY][coin.below(2, 4) as usize]);
        [setup; 2].map(|setup| Checked::with_weights(setup, seed % 2 == 1))
    };
    let ([mut calm, mut crashing], mut first) = (copies(coin), 0);
    scramble_lines(coin.below(3, 2) == 0);
    for batch in (0..12).map(|batch| coin.with(4).with(batch)) {
        fill_all_gaps(batch.below(100, 4) > 0);
        let mut updates = calm.chaos(batch, first + 40, 400, true);
        match batch.below(101, 8) {
            0 => {
                updates = calm.grid.contents();
                [calm, crashing] = copies(batch);
            }
            1..4 => {
                let count = [30, 300, 1500][batch.below(102, 3) as usize];
                updates.extend(newcomers(batch.with(103), first, count));
                first += 2 * count;
            }
            4..7 => updates.extend(leavers(&calm, batch.with(104))),
            _ => {}
        }
        assert_eq!(calm.run(&updates), crashing.run(&updates), "seed {seed}");
        assert_eq!(calm.mail.finish(), crashing.mail.finish(), "seed {seed}");
        assert!(calm.grid.contents() == crashing.grid.contents(), "seed {seed}");
        let lost = calm.measure.setup().grid.cells().filter(|cell| batch.with(105).below(cell.0.into(), 2) == 0);
        lost.for_each(|cell| drop(crashing.grid.reload(cell)));
    }
    let mut cells = calm.measure.setup().grid.cells();
    assert!(cells.all(|cell| calm.grid.reload(cell) == crashing.grid.reload(cell)), "seed {seed}");
    // The thread goes on to other tests' seeds.
    fill_all_gaps(false);
}

#[test]
fn p6_a_reloaded_copy_sends_saves_and_exports_the_same_bytes_while_vertices_move_into_gaps() {
    seeds(60).for_each(fuzz_two_copies);
}

#[test]
#[should_panic = "it outweighs its bound"]
fn a_bound_below_the_weight_stops_the_job() {
    plant(Some(Bug::BoundHalved));
    Checked::new(setup(1, (2, 2), ROOMY)).run(&inserts((0..100).map(|i| (i, i))));
}
