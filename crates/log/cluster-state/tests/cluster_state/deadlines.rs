//! Batches' times, and what the log does for a graph that has deadlines.

use roundhouse_cluster_state::leader::{Pace, Turn};
use roundhouse_cluster_state::{Command, Entry, Obstacle, Timestamp};
use roundhouse_model::{Batch, LayoutId};
use roundhouse_plan::{BETWEENNESS, Cluster, MATCHING};
use roundhouse_protocol::{BatchTime, DropGraph, Durations, LogIndex, Request};

use crate::bench::{Bench, delete, insert, report};
use crate::claims::{OTHER, close, two_matchings};

const START_MS: u64 = 1_800_000_000_000;

/// Commits an entry so long after the start, by both clocks.
fn tick(bench: &mut Bench, ms: u64) {
    bench.now_ms = ms;
    let stamp = Timestamp { at_ms: ms, wall_ms: Some(START_MS + ms), ..bench.cluster_state.stamp() };
    bench.cluster_state.apply(stamp.committed + 1, &Entry { stamp, command: Command::Tick });
}

fn timed(durations: Durations, request: Request) -> Request {
    Request { durations, ..request }
}

/// For each entry that the relays of `measure` are fed, the time since the start that comes before it.
fn fed(bench: &Bench, measure: LayoutId) -> Vec<Option<u64>> {
    let stretch = bench.cluster_state.stretch(measure, LogIndex(0)).unwrap();
    stretch.marks.iter().map(|&(index, _)| Some(stretch.time_before(index)? - START_MS)).collect()
}

fn publish(bench: &mut Bench, batch: Batch, deadline_ms: Option<u64>) {
    let mut report = report(MATCHING, batch, 0);
    report.outcome.deadline_ms = deadline_ms.map(|ms| START_MS + ms);
    bench.commit(Command::Publish(report));
}

#[test]
fn a_batch_has_the_time_of_its_end_for_a_minute_whether_or_not_it_is_published() {
    let mut bench = two_matchings();
    tick(&mut bench, 10);
    let batch = bench.save(delete(MATCHING)).unwrap().batch;
    assert_eq!(bench.cluster_state.batch_time(batch), BatchTime::Unclosed);
    for (ms, known) in [(700, true), (60_700, true), (70_000, false)] {
        tick(&mut bench, ms);
        let newest = close(&mut bench, OTHER);
        assert_eq!(bench.cluster_state.batch_time(newest), BatchTime::Known(START_MS + ms));
        assert_eq!(bench.cluster_state.batch_time(batch) == BatchTime::Known(START_MS + 700), known);
    }
    assert_eq!(bench.cluster_state.batch_time(Batch(0)), BatchTime::Known(START_MS + 10));
}

#[test]
fn updates_wait_for_their_batchs_time_only_while_their_graph_has_deadlines() {
    let mut bench = two_matchings();
    tick(&mut bench, 10);
    bench.save(timed(Durations::Others, delete(MATCHING))).unwrap();
    assert_eq!(fed(&bench, MATCHING), []);
    tick(&mut bench, 20);
    close(&mut bench, OTHER);
    assert_eq!(fed(&bench, MATCHING), [Some(20)]);
    // The job covers two more batches, of which the last has no updates.
    tick(&mut bench, 30);
    let batch = close(&mut bench, MATCHING);
    assert_eq!(fed(&bench, MATCHING), [Some(20), Some(30)]);

    publish(&mut bench, batch, Some(40));
    bench.save(delete(MATCHING)).unwrap();
    assert_eq!(fed(&bench, MATCHING).len(), 2);
    tick(&mut bench, 50);
    let batch = close(&mut bench, MATCHING);
    publish(&mut bench, batch, None);
    bench.save(delete(MATCHING)).unwrap();
    let told = fed(&bench, MATCHING);
    assert_eq!((told[2], told.last()), (Some(50), Some(&None)));
}

#[test]
fn a_deadline_brings_one_job_when_it_has_come() {
    let mut bench = two_matchings();
    tick(&mut bench, 0);
    let batch = close(&mut bench, MATCHING);
    publish(&mut bench, batch, Some(5_000));
    let joins = |bench: &Bench, ms, wall_ms| {
        let turn = Pace { wall_ms: Some(START_MS + wall_ms), ..Pace::default() }.turn(&bench.cluster_state, ms);
        matches!(turn, Turn::Close(closing) if closing.joining.contains(&MATCHING))
    };
    // The last is after downtime, which the leader's own clock has not counted.
    assert_eq!(
        [(4_999, 4_999), (5_000, 5_000), (200, 9_000)].map(|(ms, wall)| joins(&bench, ms, wall)),
        [false, true, true]
    );
    tick(&mut bench, 5_000);
    close(&mut bench, MATCHING);
    assert!(!joins(&bench, 6_000, 6_000));
}

#[test]
fn a_usage_probe_of_held_updates_gives_the_open_manual_batch_its_time() {
    let mut bench = Bench::new(Cluster { manual_batches: true, ..Cluster::of_size(1) });
    tick(&mut bench, 10);
    bench.save(timed(Durations::Others, insert(MATCHING, 100))).unwrap();
    bench.commit(Command::Weigh(MATCHING));
    assert_eq!(fed(&bench, MATCHING), [Some(10), None]);
    tick(&mut bench, 900);
    let batch = bench.try_close(false).unwrap();
    assert_eq!(bench.cluster_state.batch_time(batch), BatchTime::Known(START_MS + 10));
}

#[test]
fn no_insert_takes_the_room_that_a_full_cluster_keeps_for_retirements_and_offers() {
    let mut bench = Bench::new(Cluster::of_size(1));
    tick(&mut bench, 10);
    // Each kind takes all that it can, in one request.
    let mut taken_bytes = 0;
    for durations in [Durations::None, Durations::Retirements, Durations::Claims] {
        let request = |bytes| timed(durations, insert(MATCHING, bytes));
        let bytes =
            (1..4096).rev().map(|steps| steps << 14).find(|&bytes| bench.status(request(bytes)) == 200).unwrap();
        assert!(bytes >= 100_000, "{durations:?} got {bytes}");
        taken_bytes += bytes;
        bench.run(false, [taken_bytes, 0]);
        assert_eq!(bench.status(timed(Durations::Others, insert(MATCHING, 32))), 507);
    }
    assert!(bench.cluster_state.fullness() <= 1.0);
}

#[test]
fn a_salvage_is_not_held_to_a_result_that_a_running_expiry_has_overtaken() {
    let mut bench = two_matchings();
    tick(&mut bench, 10);
    bench.save(timed(Durations::Others, delete(MATCHING))).unwrap();
    let batch = close(&mut bench, MATCHING);
    publish(&mut bench, batch, Some(40));
    assert!(bench.cluster_state.final_summary(MATCHING).is_some());
    tick(&mut bench, 50);
    let batch = close(&mut bench, MATCHING);
    assert!(bench.cluster_state.final_summary(MATCHING).is_none());
    publish(&mut bench, batch, None);
    assert!(bench.cluster_state.final_summary(MATCHING).is_some());
}

#[test]
fn a_small_graph_leaves_a_large_one_its_reserve_where_spare_room_is_the_limit() {
    let mut bench = Bench::upgraded(Cluster { quota_bytes_max: Some(131_000), ..Cluster::of_size(3) });
    tick(&mut bench, 10);
    bench.commit(Command::KeepSpareRoom(true));
    bench.save(insert(MATCHING, 64_000)).unwrap();
    bench.run(false, [64_000, 0]);
    while bench.status(insert(BETWEENNESS, 10)) == 200 {}
    assert_eq!(bench.status(timed(Durations::Claims, insert(MATCHING, 1_000))), 200);
}

/// A cluster with manual batches, whose open batch has a duration.
fn with_open_duration() -> Bench {
    let mut bench = Bench::new(Cluster { manual_batches: true, ..Cluster::of_size(3) });
    bench.commit(Command::Upgrade(roundhouse_model::FormatVersion::NEWEST));
    tick(&mut bench, 10);
    bench.save(timed(Durations::Others, insert(MATCHING, 1_000))).unwrap();
    bench
}

#[test]
fn a_dropped_graphs_last_durations_wait_for_the_close_of_their_manual_batch_and_never_date_it() {
    for close_ms in [5_000, 60_000, 600_000] {
        let mut bench = with_open_duration();
        bench.commit(Command::DropAndKeep(DropGraph { name: "compat".into(), ..DropGraph::default() }));
        for ms in [50_000, 100_000] {
            tick(&mut bench, close_ms.min(ms));
            bench.commit(Command::WindDown(MATCHING));
        }
        assert_eq!(bench.cluster_state.winding_down().count(), usize::from(close_ms < 100_000), "its room comes back");
        tick(&mut bench, close_ms);
        let batch = bench.try_close(false).unwrap();
        assert_eq!(fed(&bench, MATCHING)[0], Some(close_ms));
        assert_eq!(bench.cluster_state.batch_time(batch), BatchTime::Known(START_MS + close_ms));
    }
}

#[test]
fn what_happens_to_another_graph_leaves_the_time_of_a_manual_batch_to_its_close() {
    let mut bench = with_open_duration();
    bench.save(insert(BETWEENNESS, 50_000)).unwrap();
    assert!(matches!(bench.cluster_state.remedies(Obstacle::Reservations)[..], [Command::Weigh(BETWEENNESS)]));
    bench.commit(Command::Weigh(BETWEENNESS));
    assert!(bench.cluster_state.remedies(Obstacle::Reservations).is_empty());
    bench.commit(Command::DropAndKeep(DropGraph { name: "routes".into(), ..DropGraph::default() }));
    assert!(matches!(bench.cluster_state.remedies(Obstacle::Reservations)[..], [Command::Weigh(MATCHING)]));
    tick(&mut bench, 5_000);
    let batch = bench.try_close(false).unwrap();
    assert_eq!(fed(&bench, MATCHING)[0], Some(5_000));
    assert_eq!(bench.cluster_state.batch_time(batch), BatchTime::Known(START_MS + 5_000));
}

#[test]
fn a_quota_is_no_reason_to_date_a_manual_batch() {
    for (measure, is_weighed) in [(MATCHING, false), (BETWEENNESS, true)] {
        let mut bench = with_open_duration();
        bench.save(insert(MATCHING, 2 << 20)).unwrap();
        bench.commit(Command::SetQuota(bench.cluster_state.name(measure).into(), Some(24 << 20)));
        let request = insert(measure, 50_000);
        let obstacle = (0..1_000).find_map(|_| bench.save(request.clone()).err());
        assert!(obstacle.is_some() && bench.cluster_state.fullness() < 0.5);
        let remedies = bench.cluster_state.remedies_for(&request, Obstacle::Reservations);
        assert_eq!(remedies.len(), usize::from(is_weighed));
        remedies.into_iter().for_each(|remedy| drop(bench.commit(remedy)));
        tick(&mut bench, 5_000);
        let batch = bench.try_close(false).unwrap();
        assert_eq!(bench.cluster_state.batch_time(batch), BatchTime::Known(START_MS + 5_000));
    }
}

#[test]
fn neither_the_count_for_a_quotas_move_nor_a_duration_that_overtakes_its_probe_dates_a_manual_batch() {
    for is_overtaken in [false, true] {
        let mut bench = Bench::upgraded(Cluster { manual_batches: true, ..Cluster::of_size(1) });
        tick(&mut bench, 10);
        bench.save(insert(MATCHING, 100)).unwrap();
        let early = bench.cluster_state.probe_for_count(MATCHING, true).unwrap();
        bench.save(timed(Durations::Others, insert(MATCHING, 100))).unwrap();
        let probe = if is_overtaken { Some(early) } else { bench.cluster_state.probe_for_count(MATCHING, true) };
        probe.into_iter().for_each(|probe| drop(bench.commit(probe)));
        assert!(bench.cluster_state.count_awaits_close(MATCHING));
        tick(&mut bench, 5_000);
        let batch = bench.try_close(false).unwrap();
        assert_eq!(bench.cluster_state.batch_time(batch), BatchTime::Known(START_MS + 5_000));
    }
}

#[test]
fn a_batchs_time_is_told_once_despite_a_usage_probe() {
    let mut bench = with_open_duration();
    bench.commit(Command::Weigh(MATCHING));
    for _ in 0..2 {
        bench.save(delete(MATCHING)).unwrap();
        tick(&mut bench, 20);
        bench.try_close(false).unwrap();
    }
    assert_eq!(Vec::from_iter(fed(&bench, MATCHING).into_iter().flatten()), [10, 20]);
}

#[test]
fn a_salvage_is_held_to_the_last_result_while_a_job_runs_in_which_nothing_is_due() {
    let mut bench = with_open_duration();
    let batch = bench.try_close(false).unwrap();
    publish(&mut bench, batch, Some(40));
    tick(&mut bench, 39);
    bench.try_close(false).unwrap();
    assert!(bench.cluster_state.final_summary(MATCHING).is_some());
}
