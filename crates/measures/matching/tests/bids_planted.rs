//! Known bugs of the auction.

use std::panic::{AssertUnwindSafe, catch_unwind};

use super::common::{Checked, ROOMY, TINY, inserts, lighter_bidders, matching, setup};
use super::planted::{fuzz, outbidding, seeds};
use rayon::prelude::*;
use roundhouse_matching::planted::{Bug, plant, scramble_lines};
use roundhouse_model::{Batch, Coin, Round, Update};
use roundhouse_rounds::{Change, Measure, Moment, Setup, Step, View};

/// Jobs that need evictions then stall, and must fall back on the last resort.
#[test]
fn every_job_ends_even_if_only_the_last_resort_may_evict() {
    seeds(100).for_each(|seed| {
        plant(Some(Bug::NoOpenEvictions));
        fuzz(seed);
        plant(None);
    });
}

/// In the least room, so that it would show if any quota could starve an eviction.
#[test]
fn outbid_pairs_give_way_in_the_least_room_even_if_only_the_last_resort_may_evict() {
    plant(Some(Bug::NoOpenEvictions));
    for (seed, shape) in (0..60).zip([(1, 1), (1, 3), (3, 1), (2, 2), (3, 4), (7, 7)].into_iter().cycle()) {
        let mut grid = Checked::with_weights(Setup { epsilon_thousandths: 0, ..setup(seed, shape, TINY) }, true);
        let [mut pairs, mut bids] = lighter_bidders(40);
        if seed >= 30 {
            // The carriers that are bid for are one fleet.
            pairs.iter_mut().chain(&mut bids).for_each(|update| update.dst = update.dst.min(40));
            pairs.push(Update::capacity(40, 40));
        }
        // With this star beside it, the graph is too large to be solved whole.
        grid.run(&[pairs, inserts((1000..2000).map(|i| (i, 1000)))].concat());
        grid.rest();
        assert!(grid.run(&bids).exchanges > 24, "seed {seed} needs no last resort");
        for batch in (0..4).map(|batch| Coin::new(seed).with(batch)) {
            grid.run(&grid.chaos(batch, 100, 600, true));
            grid.run(&outbidding(&grid, batch));
        }
    }
}

/// All cells check the same balance before any ends the job, so none can report it. A seed that the bug does not touch passes.
#[test]
fn a_bug_that_would_make_the_matching_invalid_stops_the_job() {
    for bug in [Bug::EvictionIgnored, Bug::MoveKeepsOldPair] {
        plant(Some(bug));
        let panics = Vec::from_iter((0..60).filter_map(|seed| catch_unwind(|| fuzz(seed)).err()));
        assert!(panics.len() >= 5, "{bug:?} shows in only {} seeds", panics.len());
        for panic in panics {
            let words = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
            assert!(words.is_some_and(|it| it.contains("the matching would be invalid")), "{bug:?}: {words:?}");
        }
    }
}

struct Unread;

impl View for Unread {
    fn clear(&mut self, _: u8) {}

    fn record(&mut self, _: Change) {}
}

/// If a cell finds a job invalid: whether the first cell, which reports for all, ends the job in that step.
fn reports_an_invalid_job(bug: Bug, seed: u64) -> Option<bool> {
    let (measure, coin) = (matching(setup(seed, (3, 3), ROOMY)), Coin::new(seed));
    let ids = Vec::from_iter(measure.setup().grid.cells());
    let mut cells = Vec::from_iter(ids.iter().map(|&id| measure.new_cell(id)));
    // The new edges join vertices that are known and free. Beside so many old pairs, the graph is not solved whole.
    let crowds = (0..40).flat_map(|id| (500..506).flat_map(move |hub| [(id, hub), (hub, id)]));
    let old = inserts((1000..9000).map(|id| (id, id)).chain(crowds));
    let new = inserts((0..100).map(|i| (coin.below(2 * i, 40), coin.below(2 * i + 1, 40))));
    for (batch, updates) in (1..12).map(Batch).zip([old, new].into_iter().chain(std::iter::repeat(Vec::new()))) {
        for (&id, cell) in ids.iter().zip(&mut cells) {
            let own = updates.iter().filter(|update| measure.lanes_of(id).contains(&measure.lane(update)));
            cell.apply(&Vec::from_iter(own.copied()));
        }
        plant((batch > Batch(1)).then_some(bug));
        scramble_lines(batch > Batch(1));
        let mut inboxes = vec![Vec::new(); ids.len()];
        for at in (0..).map(|round| Moment { batch, round: Round(round) }) {
            let turns = cells.iter_mut().zip(std::mem::replace(&mut inboxes, vec![Vec::new(); ids.len()]));
            let step = |(cell, inbox): (&mut Box<dyn roundhouse_rounds::Cell>, _)| {
                catch_unwind(AssertUnwindSafe(|| cell.step(at, inbox, &mut Unread))).ok()
            };
            let steps = Vec::from_iter(turns.map(step));
            let is_reported = matches!(steps[0], Some(Step::Done(_)));
            if steps.contains(&None) {
                return Some(is_reported);
            } else if is_reported {
                break;
            }
            for (&id, step) in ids.iter().zip(steps) {
                let Some(Step::Send(outbox)) = step else { unreachable!("all cells end together") };
                measure.peers(id).into_iter().zip(outbox).for_each(|(peer, body)| inboxes[peer.index()].push(body));
            }
        }
    }
    None
}

#[test]
fn no_cell_reports_a_job_that_another_finds_invalid() {
    for bug in [Bug::EvictionIgnored, Bug::MoveKeepsOldPair] {
        let stops = Vec::from_iter((0..60).filter_map(|seed| Some((seed, reports_an_invalid_job(bug, seed)?))));
        assert!(stops.len() >= 5, "{bug:?} shows in only {} seeds", stops.len());
        assert!(
            stops.iter().all(|&(_, is_reported)| !is_reported),
            "{bug:?}: an invalid result is reported: {stops:?}"
        );
    }
}
