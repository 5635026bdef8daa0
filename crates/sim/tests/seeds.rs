//! A few seeds, for every run of the tests. CI runs a thousand, with the crate's own program.

use roundhouse_sim::{Scenario, sweep};

fn assert_pass(seeds: impl Iterator<Item = u64> + Send) {
    let outcomes = sweep(seeds, 4, |seed| Scenario::new(seed).run());
    let failures: Vec<_> = outcomes.into_iter().filter_map(|outcome| Some(outcome.err()?.to_string())).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn every_promise_is_kept() {
    assert_pass(0..60);
}

/// Its replay once went on asking, for ever, for letters that it had passed and that their sender had dropped.
#[test]
fn a_replay_that_overtakes_its_own_fetching_catches_up() {
    assert_pass([303_450].into_iter());
}

#[test]
fn one_seed_gives_one_trace() {
    let traces = |thread_count| {
        let outcomes = sweep(100..110, thread_count, |seed| Scenario::new(seed).run());
        outcomes.into_iter().map(Result::unwrap).collect::<Vec<_>>()
    };
    let first = traces(1);
    assert_eq!(first, traces(3));
    assert_ne!(first[0].trace, first[1].trace);
}
