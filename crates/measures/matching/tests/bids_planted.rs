//! Known bugs of the auction.

use std::panic::catch_unwind;

use super::planted::{fuzz, seeds};
use rayon::prelude::*;
use roundhouse_matching::planted::{Bug, plant};

/// Jobs that need evictions then stall, and must fall back on the ascending auction.
#[test]
fn every_job_ends_even_if_only_the_ascending_auction_may_evict() {
    seeds(100).for_each(|seed| {
        plant(Some(Bug::NoOpenEvictions));
        fuzz(seed);
        plant(None);
    });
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
