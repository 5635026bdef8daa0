//! A few seeds, for every run of the tests. CI runs a thousand, with the crate's own program.

use roundhouse_sim::{Report, Scenario, sweep};

/// Several tests sweep at once, so each takes half of the cores.
fn thread_count() -> usize {
    std::thread::available_parallelism().map_or(1, |cores| cores.get() / 2).max(4)
}

fn assert_pass(seeds: impl Iterator<Item = u64> + Send) {
    assert_pass_as(Scenario::new, seeds);
}

fn assert_pass_as(scenario: fn(u64) -> Scenario, seeds: impl Iterator<Item = u64> + Send) {
    let outcomes = sweep(seeds, thread_count(), |seed| scenario(seed).run());
    let failures: Vec<_> = outcomes.into_iter().filter_map(|outcome| Some(outcome.err()?.to_string())).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn every_promise_is_kept() {
    assert_pass(0..60);
}

#[test]
fn every_promise_is_kept_while_betweenness_takes_several_rounds() {
    assert_pass_as(Scenario::with_many_routes, 0..20);
}

#[test]
fn every_promise_is_kept_while_betweenness_goes_the_long_way_of_a_large_graph() {
    assert_pass_as(Scenario::with_long_jobs, 0..20);
}

#[test]
fn every_promise_is_kept_while_whole_zones_fail() {
    assert_pass_as(Scenario::with_zones, 0..20);
}

#[test]
fn every_promise_is_kept_while_reads_fail_syncs_hang_and_strangers_turn_up() {
    assert_pass_as(Scenario::with_bad_disks, 0..20);
}

#[test]
fn every_promise_is_kept_while_graphs_are_created_and_dropped() {
    assert_pass_as(Scenario::with_tenants, 0..20);
}

#[test]
fn every_promise_is_kept_while_dispatchers_race_for_few_trucks() {
    assert_pass_as(Scenario::with_dispatchers, 0..20);
    assert_pass_as(Scenario::with_dispatchers_and_growth, 0..6);
}

#[test]
fn every_promise_is_kept_by_blocks() {
    assert_pass_as(|seed| Scenario::with_dispatchers(seed).with_blocks(), 0..10);
}

#[test]
fn every_promise_is_kept_behind_the_filter() {
    assert_pass_as(|seed| Scenario::with_dispatchers(seed).with_filter(), 0..10);
}

/// Twenty-one copies replay at once, and each asks one slow node for the messages of four cells.
#[test]
fn cells_that_are_all_peers_catch_up_although_their_requests_swamp_a_node() {
    assert_pass_as(|seed| Scenario::with_dispatchers(seed).with_cores().with_blocks(), 1..2);
}

#[test]
fn every_promise_is_kept_while_offers_and_vertices_run_out_and_calendars_are_wrong() {
    assert_pass_as(|seed| Scenario::with_dispatchers(seed).with_deadlines(), 0..12);
}

#[test]
fn every_promise_is_kept_while_dispatchers_claim_in_lists_and_groups_and_decline() {
    assert_pass_as(|seed| Scenario::with_dispatchers(seed).with_deadlines().with_ticks(), 0..12);
    assert_pass_as(|seed| Scenario::with_dispatchers_and_growth(seed).with_ticks(), 0..6);
}

#[test]
fn every_promise_is_kept_while_the_cluster_grows_and_shrinks() {
    let outcomes = sweep(0..12, thread_count(), |seed| Scenario::with_growth(seed).run());
    let sum = |[all, by_disk]: [u64; 2], report: Report| [all + report.migrations[0], by_disk + report.migrations[1]];
    let [all, by_disk] = outcomes.into_iter().map(Result::unwrap).fold([0; 2], sum);
    assert!(by_disk > 0 && all > by_disk, "{by_disk} of {all} graphs moved by way of the disk");
}

#[test]
fn every_promise_is_kept_while_busy_graphs_are_split_among_cores_and_batches_follow_their_jobs() {
    let outcomes = sweep(0..12, thread_count(), |seed| Scenario::with_dispatchers(seed).with_cores().run());
    assert!(outcomes.into_iter().map(|outcome| outcome.unwrap().migrations[0]).sum::<u64>() > 0);
}

#[test]
fn every_promise_is_kept_while_standbys_take_votes_and_hand_them_back() {
    assert_pass_as(Scenario::with_standbys, 0..10);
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
