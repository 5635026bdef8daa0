//! Known bugs are switched on, to show that the seeds and the checkers would notice them.

use std::ops::Range;

use roundhouse_consensus::planted::{Bug, plant};
use roundhouse_matching::planted as matching;
use roundhouse_plan::{Cluster, Plan};
use roundhouse_sim::{Broken, Report, Scenario, Simulation, sweep};

/// The seeds that CI runs, which pass without the bug.
const SEEDS: Range<u64> = 0..1000;

/// Runs seeds, each on a thread that has done `switch_on`, until one fails with any of `signs`.
fn assert_caught(switch_on: fn(), tamper: fn(&mut Simulation), signs: &[&str]) {
    let run = |seed| {
        switch_on();
        Scenario::new(seed).run_with(tamper)
    };
    assert_noticed(SEEDS, run, |why| signs.iter().any(|sign| why.starts_with(sign)));
}

/// Runs `seeds`, a few at a time, until one fails for a reason that `is_noticed` accepts.
fn assert_noticed(
    seeds: Range<u64>,
    run: impl Fn(u64) -> Result<Report, Broken> + Sync,
    is_noticed: impl Fn(&str) -> bool,
) {
    let seeds = Vec::from_iter(seeds);
    let mut failures =
        seeds.chunks(8).flat_map(|few| sweep(few.iter().copied(), few.len(), &run)).filter_map(Result::err);
    assert!(failures.any(|failure| is_noticed(&failure.why)), "no seed notices the bug");
}

#[test]
fn an_acknowledgement_before_the_sync_is_caught() {
    assert_caught(|| plant(Some(Bug::AcknowledgeBeforeSync)), |_| {}, &["Saved"]);
}

#[test]
fn a_vote_from_an_empty_disk_is_caught() {
    assert_caught(|| plant(Some(Bug::VoteFromEmptyDisk)), |_| {}, &["Saved"]);
}

#[test]
fn a_retry_applied_twice_is_caught() {
    assert_caught(|| roundhouse_sequencer::planted::retry_applied_twice(true), |_| {}, &["Saved"]);
}

#[test]
fn another_seed_on_replay_is_caught() {
    let tamper = |sim: &mut Simulation| {
        let cluster = sim.machines.plan.cluster().clone();
        sim.machines.replay_plan = Plan::new(&Cluster { seed: cluster.seed.map(|seed| seed ^ 1), ..cluster }).ok();
    };
    assert_caught(|| {}, tamper, &["Labelled", "Repeatable"]);
}

/// Runs seeds with dispatchers, until one fails for a reason that `is_noticed` accepts.
fn assert_caught_among_dispatchers(switch_on: fn(), is_noticed: fn(&str) -> bool) {
    let run = |seed| {
        switch_on();
        Scenario::with_dispatchers(seed).run()
    };
    assert_noticed(0..500, run, is_noticed);
}

#[test]
fn a_double_grant_across_two_cells_is_caught() {
    let is_noticed = |why: &str| why.starts_with("Exclusive") && why.contains("is granted despite RightFull");
    assert_caught_among_dispatchers(|| matching::plant(Some(matching::Bug::DoubleGrant)), is_noticed);
}

#[test]
fn a_claim_lost_on_replay_is_caught() {
    let is_noticed = |why: &str| why.starts_with("Exclusive");
    assert_caught_among_dispatchers(|| matching::plant(Some(matching::Bug::ClaimLostOnReplay)), is_noticed);
}

/// Runs seeds with ticks and this `bug`, until one fails for a reason that has this `sign`.
fn assert_caught_among_ticks(bug: matching::Bug, sign: &str) {
    let run = |seed| {
        matching::plant(Some(bug));
        Scenario::with_dispatchers(seed).with_deadlines().with_ticks().run()
    };
    assert_noticed(0..500, run, |why| why.starts_with("Exclusive") && why.contains(sign));
}

#[test]
fn a_renewal_that_a_later_claim_grants_is_caught() {
    assert_caught_among_ticks(matching::Bug::RenewalJudgedLast, "is granted to one who does not hold the pair");
}

#[test]
fn an_offer_that_looks_like_a_booking_is_caught() {
    assert_caught_among_ticks(matching::Bug::DeadlinesHidden, "until_ms: None");
}

#[test]
fn a_filter_that_ignores_the_switch_cost_is_caught() {
    let run = |seed| {
        matching::plant(Some(matching::Bug::SwitchCostIgnored));
        Scenario::with_dispatchers(seed).with_filter().run()
    };
    assert_noticed(0..150, run, |why| why.starts_with("Steady"));
}

#[test]
fn a_switch_cost_that_is_lowered_without_need_is_caught() {
    let run = |seed| {
        matching::plant(Some(matching::Bug::SwitchCostHalved));
        Scenario::with_dispatchers(seed).with_filter().run()
    };
    assert_noticed(0..150, run, |why| why.starts_with("Steady") && why.contains("without need"));
}

#[test]
fn a_retry_judged_twice_is_caught() {
    let is_noticed = |why: &str| why.contains("got another") && why.contains("Judged");
    assert_caught_among_dispatchers(|| roundhouse_sequencer::planted::retry_applied_twice(true), is_noticed);
}
