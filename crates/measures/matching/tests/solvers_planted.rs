//! Known bugs of the sampled method's solvers and audits.

use std::panic::{AssertUnwindSafe, catch_unwind};

use super::common::{Checked, ROOMY, TINY, inserts, lighter_bidders, setup};
use super::planted::{fuzz, outbidding};
use roundhouse_matching::Matching;
use roundhouse_matching::planted::{Bug, plant, scramble_lines};
use roundhouse_model::{Batch, Coin, Round, Update};
use roundhouse_rounds::{Change, Measure, Moment, Setup, Step, View};

/// In the least room, so that it would show if any cap could cut a single edge from its pairs.
#[test]
fn every_job_ends_even_if_only_audits_of_a_single_edge_get_through() {
    plant(Some(Bug::WideAuditsCut));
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
        assert!(grid.run(&bids).exchanges > 100, "seed {seed} needs no such audits");
        for batch in (0..4).map(|batch| Coin::new(seed).with(batch)) {
            grid.run(&grid.chaos(batch, 100, 600, true));
            grid.run(&outbidding(&grid, batch));
        }
    }
}

/// A cell must stop a job before `Checked` sees its result. A seed that the bug does not touch passes.
#[test]
fn a_bug_that_would_make_the_matching_invalid_stops_the_job() {
    for bug in [Bug::LoadAtTwoSolvers, Bug::PlacesAtTwoSolvers] {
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

/// Whether the first cell, which reports for all, ends a job in the step in which another finds it invalid.
fn reports_an_invalid_job(seed: u64) -> bool {
    let (measure, coin) = (Matching::new(setup(seed, (3, 3), ROOMY)).by(super::METHOD), Coin::new(seed));
    let ids = Vec::from_iter(measure.setup().grid.cells());
    let mut cells = Vec::from_iter(ids.iter().map(|&id| measure.new_cell(id)));
    // The new edges join vertices that are known and free. Beside so many old pairs, they gain too little for another pass.
    let crowds = (0..40).flat_map(|id| (500..506).flat_map(move |hub| [(id, hub), (hub, id)]));
    let old = inserts((1000..3000).map(|id| (id, id)).chain(crowds));
    let new = inserts((0..100).map(|i| (coin.below(2 * i, 40), coin.below(2 * i + 1, 40))));
    for (batch, updates) in [(Batch(1), old), (Batch(2), new)] {
        for (&id, cell) in ids.iter().zip(&mut cells) {
            let own = updates.iter().filter(|update| measure.lanes_of(id).contains(&measure.lane(update)));
            cell.apply(&Vec::from_iter(own.copied()));
        }
        plant((batch == Batch(2)).then_some(Bug::LoadAtTwoSolvers));
        scramble_lines(batch == Batch(2));
        let mut inboxes = vec![Vec::new(); ids.len()];
        for at in (0..).map(|round| Moment { batch, round: Round(round) }) {
            let turns = cells.iter_mut().zip(std::mem::replace(&mut inboxes, vec![Vec::new(); ids.len()]));
            let step = |(cell, inbox): (&mut Box<dyn roundhouse_rounds::Cell>, _)| {
                catch_unwind(AssertUnwindSafe(|| cell.step(at, inbox, &mut Unread))).ok()
            };
            let steps = Vec::from_iter(turns.map(step));
            let is_reported = matches!(steps[0], Some(Step::Done(_)));
            if steps.contains(&None) {
                return is_reported;
            } else if is_reported {
                break;
            }
            for (&id, step) in ids.iter().zip(steps) {
                let Some(Step::Send(outbox)) = step else { unreachable!("all cells end together") };
                measure.peers(id).into_iter().zip(outbox).for_each(|(peer, body)| inboxes[peer.index()].push(body));
            }
        }
    }
    false
}

/// Expected to fail: see the README's known issues.
#[test]
#[should_panic = "an invalid result is reported"]
fn no_cell_reports_a_job_that_another_finds_invalid() {
    (0..60).for_each(|seed| assert!(!reports_an_invalid_job(seed), "an invalid result is reported with seed {seed}"));
}
