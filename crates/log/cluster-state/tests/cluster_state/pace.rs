//! When batches close, with cells that take a fixed time.

use std::collections::VecDeque;

use roundhouse_cluster_state::leader::{Pace, Roll, Turn};
use roundhouse_cluster_state::{Answer, Closing, Command, Limits};
use roundhouse_model::{Batch, LayoutId, NodeId};
use roundhouse_plan::budget::MEMORY_BYTES_MIN;
use roundhouse_plan::{BETWEENNESS, Cluster, MATCHING};

use roundhouse_protocol::{Finished, Request};
use roundhouse_rounds::Outcome;

use crate::bench::{Bench, delete, report};
use crate::crew::Crew;
use crate::size::graphs_in;

/// How long the matching takes.
#[derive(Clone, Copy)]
struct Cells {
    /// From a close to its reaching the cells, and from their finishing to the report's reaching the leader.
    travel_ms: [u64; 2],
    /// The work of the job of each number, given its updates.
    busy_ms: fn(usize, u64) -> u64,
    updates_per_request: u32,
    has_straggler: bool,
    has_own_cores: bool,
    node_count: u32,
}

const FAST: Cells = Cells {
    travel_ms: [1, 0],
    busy_ms: |_, _| 4,
    updates_per_request: 1,
    has_straggler: false,
    has_own_cores: false,
    node_count: 1,
};
const FAR: Cells = Cells { travel_ms: [225, 75], busy_ms: |_, _| 600, ..FAST };

/// Writes to both graphs every 10 ms for 20 s, and runs for 60 s. Returns the matching's jobs, each with the times at
/// which it was closed and published, and the batches of betweenness.
fn run(cells: Cells, betweenness_ms: u64) -> (Vec<(u64, u64)>, Vec<Batch>) {
    let mut bench = Bench::new(Cluster::of_size(cells.node_count));
    let (mut jobs, mut skipping, mut due) = (Vec::new(), Vec::new(), <[VecDeque<(u64, Finished)>; 2]>::default());
    let (mut free_ms, mut open_updates) = (0, 0);
    let pace = Pace { wants_slack: cells.has_straggler, has_own_cores: cells.has_own_cores, ..Pace::default() };
    for now_ms in 0..60_000 {
        bench.now_ms = now_ms;
        if now_ms < 20_000 && now_ms % 10 == 0 {
            for (measure, count) in [(MATCHING, cells.updates_per_request), (BETWEENNESS, 1)] {
                let grid = bench.cluster_state.placement().measures[&measure].graph.layout.setup.grid;
                let diagonal_updates = vec![count; grid.diagonal_count().into()];
                bench.save(Request { diagonal_updates, ..delete(measure) }).unwrap();
            }
            open_updates += u64::from(cells.updates_per_request);
        }
        for due in &mut due {
            if let Some((_, report)) = due.front().filter(|&&(at_ms, _)| at_ms <= now_ms).cloned() {
                due.pop_front();
                bench.commit(Command::Publish(report.clone()));
                bench.commit(Command::Stabilize(report.measure, report.batch));
            }
        }
        if let Turn::Close(closing) = pace.turn(&bench.cluster_state, now_ms) {
            let Answer::Closed(Ok(batch)) = bench.commit(Command::Close(closing.clone())) else { panic!() };
            let idle_ms = (now_ms + cells.travel_ms[0]).saturating_sub(free_ms);
            let busy_ms = (cells.busy_ms)(jobs.len(), std::mem::take(&mut open_updates));
            free_ms += idle_ms + busy_ms;
            jobs.push((now_ms, free_ms + cells.travel_ms[1]));
            let report_of_job =
                Finished { idle_ms: idle_ms as u32, busy_ms: busy_ms as u32, ..report(MATCHING, batch, 0) };
            due[0].push_back((free_ms + cells.travel_ms[1], report_of_job));
            if closing.joining.contains(&BETWEENNESS) {
                assert!(due[1].is_empty());
                skipping.push(batch);
                due[1].push_back((now_ms + betweenness_ms, report(BETWEENNESS, batch, 0)));
            }
        }
    }
    assert_eq!(Pace::default().turn(&bench.cluster_state, bench.now_ms), Turn::Rest);
    assert_eq!(
        [MATCHING, BETWEENNESS].map(|measure| bench.cluster_state.newest(measure).next()),
        [bench.cluster_state.open_batch(); 2]
    );
    (jobs, skipping)
}

#[test]
fn fast_jobs_run_fifty_times_a_second_whatever_betweenness_takes() {
    // Four long jobs have updates. The fifth follows the matching, whose checkpoint falls due just after the fourth has closed.
    for (betweenness_ms, job_count) in [(10, 21), (7_000, 5)] {
        let (jobs, skipping) = run(FAST, betweenness_ms);
        assert!(jobs[..1_000].iter().zip((0..).step_by(20)).all(|(job, at_ms)| job.0 == at_ms));
        assert_eq!(skipping.len(), job_count);
    }
}

#[test]
fn on_shared_cores_cells_rest_as_long_as_they_work_but_have_ten_jobs_a_second() {
    let taking = |busy_ms| Cells { busy_ms, ..FAST };
    for (cells, pause_ms) in [(taking(|_, _| 15), 30), (taking(|_, _| 60), 100)] {
        assert!(run(cells, 10).0[..200].iter().zip((0..).step_by(pause_ms)).all(|(job, at_ms)| job.0 == at_ms));
    }
}

#[test]
fn a_large_cell_has_a_checkpoint_after_half_a_second_of_work_while_that_is_cheap() {
    let count = |node_count, cell_bytes: u64, cell_per_change| {
        let mut bench = Bench::new(Cluster { memory_bytes: 256 << 20, ..Cluster::of_size(node_count) });
        let has_checkpoint = |_: &u32| {
            let grid = bench.cluster_state.placement().measures[&MATCHING].graph.layout.setup.grid;
            bench
                .save(Request { diagonal_updates: vec![1; grid.diagonal_count().into()], ..delete(MATCHING) })
                .unwrap();
            bench.now_ms += 100;
            let Turn::Close(closing) = Pace::default().turn(&bench.cluster_state, bench.now_ms) else { panic!() };
            let Answer::Closed(Ok(batch)) = bench.commit(Command::Close(closing)) else { panic!() };
            bench.now_ms += 100;
            bench.commit(Command::Publish(Finished { cell_per_change, ..report(MATCHING, batch, cell_bytes) }));
            let is_pending = bench.cluster_state.placement().measures[&MATCHING].pending == Some(batch);
            bench.commit(Command::Stabilize(MATCHING, batch));
            is_pending
        };
        (0..101).filter(has_checkpoint).count()
    };
    assert_eq!([64, 4, 0].map(|ratio| count(9, 100 << 20, ratio)), [16, 5, 0]);
    // A smaller one has a checkpoint after 64 jobs, unless the graph has many such.
    assert_eq!([9, 128].map(|node_count| count(node_count, 20 << 20, 64)), [1, 0]);
}

#[test]
fn two_replicas_on_a_few_nodes_have_a_checkpoint_after_ten_seconds_of_work_while_all_nodes_are_up() {
    let count = |node_count, replicas, up_count| {
        let cluster = Cluster { memory_bytes: 2 << 30, replicas: Some(replicas), ..Cluster::of_size(node_count) };
        let mut crew = Crew::new(cluster, 100 << 20);
        let has_checkpoint = |_: &u32| {
            crew.bench.now_ms += 100;
            for node in (0..up_count).map(NodeId) {
                let heartbeat = crew.heartbeat(node);
                crew.roll.hear(&crew.bench.cluster_state, heartbeat, crew.bench.now_ms);
            }
            let Crew { bench, roll, .. } = &mut crew;
            bench.commit(Command::Limit(Limits::default()));
            let grid = bench.cluster_state.placement().measures[&MATCHING].graph.layout.setup.grid;
            let diagonal_updates = vec![1; grid.diagonal_count().into()];
            bench.save(Request { diagonal_updates, ..delete(MATCHING) }).unwrap();
            let pace = Pace { roll: Some(roll), ..Pace::default() };
            let Turn::Close(closing) = pace.turn(&bench.cluster_state, bench.now_ms) else { panic!() };
            let Answer::Closed(Ok(batch)) = bench.commit(Command::Close(closing)) else { panic!() };
            bench.now_ms += 100;
            bench.commit(Command::Publish(Finished { cell_per_change: 64, ..report(MATCHING, batch, 100 << 20) }));
            let is_pending = bench.cluster_state.placement().measures[&MATCHING].pending == Some(batch);
            bench.commit(Command::Stabilize(MATCHING, batch));
            is_pending
        };
        (0..210).filter(has_checkpoint).count()
    };
    assert_eq!(count(5, 2, 5), 2);
    assert!([count(5, 2, 4), count(5, 1, 5), count(9, 2, 9)].iter().all(|&count| count > 30));
}

#[test]
fn a_wide_grid_has_fewer_jobs_however_fast_they_are() {
    for (node_count, pause_ms) in [(12, 20), (35, 32), (128, 40)] {
        let (jobs, _) = run(Cells { node_count, ..FAST }, 10);
        assert!(jobs[..200].iter().zip((0..).step_by(pause_ms)).all(|(job, at_ms)| job.0 == at_ms), "{node_count}");
    }
}

#[test]
fn on_cores_of_their_own_cells_hardly_rest_however_many_they_are() {
    let taking = |busy_ms| Cells { busy_ms, has_own_cores: true, node_count: 35, ..FAST };
    for (cells, pause_ms) in [(taking(|_, _| 15), 20), (taking(|_, _| 40), 45)] {
        assert!(run(cells, 10).0[..200].iter().zip((0..).step_by(pause_ms)).all(|(job, at_ms)| job.0 == at_ms));
    }
}

#[test]
fn frequent_jobs_have_checkpoints_no_more_often_than_rare_ones() {
    let checkpoint_count = |pause_ms| {
        let (mut bench, mut count) = (Bench::new(Cluster::of_size(1)), 0);
        while bench.now_ms < 60_000 {
            bench.pass_ms(pause_ms);
            bench.save(delete(MATCHING)).unwrap();
            let pace = Pace { pause_ms: Some(pause_ms), ..Pace::default() };
            let Turn::Close(closing) = pace.turn(&bench.cluster_state, bench.now_ms) else { panic!() };
            let Answer::Closed(Ok(batch)) = bench.commit(Command::Close(closing)) else { panic!() };
            count += u32::from(bench.cluster_state.placement().measures[&MATCHING].pending.is_some());
            bench.commit(Command::Publish(report(MATCHING, batch, 0)));
            bench.commit(Command::Stabilize(MATCHING, batch));
        }
        count
    };
    assert_eq!([25, 100].map(checkpoint_count), [2, 2]);
}

/// The longest that an update waited in any job from the one numbered `first` on.
fn worst_wait_ms(jobs: &[(u64, u64)], first: usize) -> u64 {
    let pairs = jobs[first - 1..].windows(2).take_while(|pair| pair[1].0 < 20_000);
    pairs.map(|pair| pair[1].1 - pair[0].0).max().unwrap()
}

#[test]
fn on_a_slow_network_the_cells_never_rest_and_jobs_do_not_queue() {
    let (jobs, _) = run(FAR, 3_000);
    for pair in jobs[5..30].windows(2) {
        assert_eq!((pair[1].1 - pair[0].1, pair[1].1 - pair[1].0), (600, 225 + 600 + 75));
    }
}

#[test]
fn a_slow_spell_leaves_no_queue_behind() {
    let (jobs, _) = run(Cells { busy_ms: |job, _| if (4..10).contains(&job) { 1_000 } else { 600 }, ..FAR }, 3_000);
    assert_eq!(worst_wait_ms(&jobs, 16), 2 * 600 + 300);
}

#[test]
fn near_saturation_batches_grow_instead_of_queueing() {
    // A job of 200,000 updates takes as long as they take to come, and any smaller job takes longer than that.
    let busy_ms = |_, updates| 100 + updates / 500;
    let (jobs, _) = run(Cells { busy_ms, updates_per_request: 4_000, ..FAST }, 3_000);
    assert!(worst_wait_ms(&jobs, 2) < 1_200, "{jobs:?}");
}

#[test]
fn for_a_straggler_the_cells_rest_as_long_as_they_work_but_results_keep_their_pace() {
    let straggling = |busy_ms| Cells { busy_ms, has_straggler: true, ..FAST };
    for (cells, pause_ms) in [(straggling(|_, _| 300), 600), (straggling(|_, _| 900), 1_200)] {
        assert!(run(cells, 3_000).0[3..12].windows(2).all(|pair| pair[1].0 - pair[0].0 == pause_ms));
    }
}

#[test]
fn empty_batches_close_while_the_cells_have_work_left() {
    let mut bench = Bench::new(Cluster::of_size(3));
    let batch = bench.try_close(false).unwrap();
    let mut unfinished = report(MATCHING, batch, 0);
    unfinished.outcome.unfinished = true;
    bench.commit(Command::Publish(unfinished));
    assert_eq!(Pace::default().turn(&bench.cluster_state, 0), Turn::WaitUntil(20));
    for (set_ms, at_ms) in [(0, 20), (250, 250), (u64::MAX, 1_000)] {
        assert_eq!(
            Pace { pause_ms: Some(set_ms), ..Pace::default() }.turn(&bench.cluster_state, 0),
            Turn::WaitUntil(at_ms)
        );
    }
}

#[test]
fn a_job_that_only_polishes_waits_as_long_as_is_set_and_holds_up_no_update_reader_or_held_write() {
    let mut bench = graphs_in(Cluster::of_size(3), 3);
    let close_for = |bench: &mut Bench, measure| {
        bench.save(delete(measure)).unwrap();
        let closing = Closing { joining: vec![measure], ..Closing::default() };
        let Answer::Closed(Ok(batch)) = bench.commit(Command::Close(closing)) else { panic!() };
        batch
    };
    // Its job does not end, so it asks for no other.
    close_for(&mut bench, BETWEENNESS);
    let batch = close_for(&mut bench, MATCHING);
    let mut polished = report(MATCHING, batch, 0);
    (polished.outcome.unfinished, polished.outcome.pause_ms) = (true, Outcome::POLISH_PAUSE);
    bench.commit(Command::Publish(polished));
    for (polish_pause_ms, at_ms) in [(None, 1_000), (Some(0), 20), (Some(250), 250), (Some(u64::MAX), 3_000)] {
        assert_eq!(Pace { polish_pause_ms, ..Pace::default() }.turn(&bench.cluster_state, 0), Turn::WaitUntil(at_ms));
    }
    let mut roll = Roll::new(1, None, 0);
    assert!(roll.hear_readers(&bench.cluster_state, &[(MATCHING, batch.next())]));
    let (held, read) =
        (Pace { has_held_writes: true, ..Pace::default() }, Pace { roll: Some(&roll), ..Pace::default() });
    assert_eq!(held.turn(&bench.cluster_state, 0), Turn::WaitUntil(20));
    // A follower always waits for the next batch. That counts only once another graph's updates have closed it.
    assert_eq!(read.turn(&bench.cluster_state, 0), Turn::WaitUntil(1_000));
    close_for(&mut bench, LayoutId(2));
    assert_eq!([read, Pace::default()].map(|it| it.turn(&bench.cluster_state, 0)), [20, 1_000].map(Turn::WaitUntil));
    let joins =
        |pace: Pace| matches!(pace.turn(&bench.cluster_state, 20), Turn::Close(it) if it.joining.contains(&MATCHING));
    assert_eq!([read, Pace::default()].map(joins), [true, false]);
    bench.save(delete(MATCHING)).unwrap();
    assert_eq!(Pace::default().turn(&bench.cluster_state, 0), Turn::WaitUntil(20));
}

#[test]
fn jobs_without_updates_give_way_to_a_large_replica_that_is_behind_and_an_update_does_not() {
    let pauses_ms = |is_behind: bool| {
        let cluster = Cluster { memory_bytes: 2 << 30, replicas: Some(2), ..Cluster::of_size(5) };
        let mut crew = Crew::new(cluster, 100 << 20);
        let replica_nodes = &crew.bench.cluster_state.placement().measures[&MATCHING].replica_nodes;
        crew.behind.extend(is_behind.then(|| replica_nodes[0][0]));
        crew.bench.commit(Command::Limit(Limits::default()));
        for job in 0..9 {
            crew.run_ms(1_000);
            // The job of betweenness does not end, so it asks for no other.
            let joining = if job == 0 { vec![MATCHING, BETWEENNESS] } else { vec![MATCHING] };
            let closing = Closing { joining, ..Closing::default() };
            let Answer::Closed(Ok(batch)) = crew.bench.commit(Command::Close(closing)) else { panic!() };
            let mut unfinished = Finished { busy_ms: 200, ..report(MATCHING, batch, 100 << 20) };
            unfinished.outcome.unfinished = true;
            crew.bench.commit(Command::Publish(unfinished));
        }
        // The other replicas say that they have that job.
        let closed_ms = crew.bench.now_ms;
        crew.run_ms(3_000);
        let Crew { bench, roll, .. } = &mut crew;
        roll.review_stragglers(&bench.cluster_state, bench.now_ms);
        let pause_ms = |bench: &Bench| {
            let pace = Pace { roll: Some(roll), ..Pace::default() };
            let Turn::WaitUntil(at_ms) = pace.turn(&bench.cluster_state, closed_ms) else { panic!() };
            at_ms - closed_ms
        };
        let without_update = pause_ms(bench);
        bench.save(delete(MATCHING)).unwrap();
        [without_update, pause_ms(bench)]
    };
    assert_eq!([false, true].map(pauses_ms), [[100, 100], [800, 100]]);
}

#[test]
fn a_checkpoint_that_is_put_off_does_not_end_the_pause_of_jobs_that_polish() {
    let mut bench = Bench::new(Cluster::of_size(3));
    // The job of betweenness does not end, so it asks for no other.
    let first = bench.try_close(false).unwrap();
    bench.commit(Command::Publish(report(MATCHING, first, 0)));
    bench.save(delete(MATCHING)).unwrap();
    bench.pass_ms(1_000);
    for job in 0..400 {
        let Turn::Close(closing) = Pace::default().turn(&bench.cluster_state, bench.now_ms) else { panic!("{job}") };
        let Answer::Closed(Ok(batch)) = bench.commit(Command::Close(closing)) else { panic!() };
        let mut polished = report(MATCHING, batch, 0);
        (polished.outcome.unfinished, polished.outcome.pause_ms) = (true, Outcome::POLISH_PAUSE);
        bench.commit(Command::Publish(polished));
        assert!(matches!(Pace::default().turn(&bench.cluster_state, bench.now_ms + 999), Turn::WaitUntil(_)), "{job}");
        bench.pass_ms(1_000);
    }
}

#[test]
fn the_first_jobs_after_an_update_are_put_off_only_if_that_is_asked_for() {
    let mut bench = Bench::new(Cluster::of_size(3));
    let mut early = report(MATCHING, bench.try_close(false).unwrap(), 0);
    (early.outcome.unfinished, early.outcome.pause_ms) = (true, Outcome::EARLY_POLISH_PAUSE);
    bench.commit(Command::Publish(early));
    for (polishes_at_once, at_ms) in [(false, 20), (true, 1_000)] {
        assert_eq!(Pace { polishes_at_once, ..Pace::default() }.turn(&bench.cluster_state, 0), Turn::WaitUntil(at_ms));
    }
}

#[test]
fn a_long_job_waits_a_while_for_the_last_checkpoint_so_that_it_has_one_too() {
    let mut bench = Bench::new(Cluster::of_size(1));
    let joins = |bench: &Bench| match Pace::default().turn(&bench.cluster_state, bench.now_ms) {
        Turn::Close(closing) => closing.joining.contains(&BETWEENNESS),
        _ => false,
    };
    for (job, is_stable) in [(0, true), (1, true), (2, true), (3, false)] {
        bench.save(delete(BETWEENNESS)).unwrap();
        let batch = bench.try_close(false).unwrap();
        bench.commit(Command::Publish(report(MATCHING, batch, 0)));
        bench.commit(Command::Stabilize(MATCHING, batch));
        bench.pass_ms(12_000);
        bench.commit(Command::Publish(Finished { busy_ms: 12_000, ..report(BETWEENNESS, batch, 0) }));
        bench.save(delete(BETWEENNESS)).unwrap();
        // Nothing says beforehand that the first job will be long.
        assert_eq!(joins(&bench), job == 0);
        if is_stable {
            bench.commit(Command::Stabilize(BETWEENNESS, batch));
        } else {
            bench.pass_ms(12_000);
        }
        assert!(joins(&bench));
    }
}

/// Whether the job after four with this timing closes at once, although the last one's checkpoint is pending.
fn follows_at_once(busy_ms: u32, travel_ms: u64) -> bool {
    let mut bench = Bench::new(Cluster::of_size(1));
    for is_last in [false, false, false, true] {
        bench.save(delete(BETWEENNESS)).unwrap();
        let batch = bench.try_close(false).unwrap();
        bench.commit(Command::Publish(report(MATCHING, batch, 0)));
        bench.commit(Command::Stabilize(MATCHING, batch));
        bench.pass_ms(u64::from(busy_ms) + travel_ms);
        bench.commit(Command::Publish(Finished { busy_ms, idle_ms: 1, ..report(BETWEENNESS, batch, 0) }));
        if !is_last {
            bench.commit(Command::Stabilize(BETWEENNESS, batch));
        }
    }
    bench.save(delete(BETWEENNESS)).unwrap();
    assert!(bench.cluster_state.placement().measures[&BETWEENNESS].pending.is_some());
    let turn = Pace::default().turn(&bench.cluster_state, bench.now_ms);
    matches!(turn, Turn::Close(closing) if closing.joining.contains(&BETWEENNESS))
}

#[test]
fn on_a_slow_network_only_very_long_jobs_wait_for_a_checkpoint() {
    let found =
        [(14_000, 150), (14_000, 5), (40_000, 150)].map(|(busy_ms, travel_ms)| follows_at_once(busy_ms, travel_ms));
    assert_eq!(found, [true, false, false]);
}

#[test]
fn jobs_that_only_an_outage_has_made_long_wait_for_no_checkpoint() {
    let mut bench = Bench::new(Cluster::of_size(1));
    for is_last in [false, false, true] {
        bench.save(delete(BETWEENNESS)).unwrap();
        let batch = bench.try_close(false).unwrap();
        bench.commit(Command::Publish(report(MATCHING, batch, 0)));
        bench.commit(Command::Stabilize(MATCHING, batch));
        bench.pass_ms(40_000);
        bench.commit(Command::Publish(Finished { busy_ms: 100, ..report(BETWEENNESS, batch, 0) }));
        if !is_last {
            bench.commit(Command::Stabilize(BETWEENNESS, batch));
        }
    }
    bench.save(delete(BETWEENNESS)).unwrap();
    bench.pass_ms(100);
    assert!(bench.cluster_state.placement().measures[&BETWEENNESS].pending.is_some());
    let turn = Pace::default().turn(&bench.cluster_state, bench.now_ms);
    assert!(matches!(turn, Turn::Close(closing) if closing.joining.contains(&BETWEENNESS)));
}

/// How long after a job of 40 s the next one closes, if the checkpoint stays pending and a cell takes `redo_ms` to do that
/// job again. Its node restarts so often meanwhile.
fn wait_after_a_lost_job_ms(redo_ms: u64, restarts: u64) -> u64 {
    let mut crew = Crew::new(Cluster::of_size(3), 0);
    for is_last in [false, false, true] {
        crew.bench.save(delete(BETWEENNESS)).unwrap();
        let batch = crew.bench.try_close(false).unwrap();
        crew.bench.commit(Command::Publish(report(MATCHING, batch, 0)));
        crew.bench.commit(Command::Stabilize(MATCHING, batch));
        crew.bench.pass_ms(40_000);
        crew.bench.commit(Command::Publish(Finished { busy_ms: 40_000, ..report(BETWEENNESS, batch, 0) }));
        if !is_last {
            crew.bench.commit(Command::Stabilize(BETWEENNESS, batch));
        }
    }
    crew.bench.save(delete(BETWEENNESS)).unwrap();
    let (placement, published_ms) = (crew.bench.cluster_state.placement().clone(), crew.bench.now_ms);
    let victim = placement.measures[&BETWEENNESS].replica_nodes[0][0];
    loop {
        crew.bench.pass_ms(500);
        let (now_ms, waited_ms) = (crew.bench.now_ms, crew.bench.now_ms - published_ms);
        crew.restarts.insert(victim, restarts.min(1 + waited_ms / 4_000));
        crew.behind = (waited_ms <= redo_ms).then_some(victim).into_iter().collect();
        for node in &placement.nodes {
            let heartbeat = crew.heartbeat(node.id);
            crew.roll.hear(&crew.bench.cluster_state, heartbeat, now_ms);
        }
        crew.roll.review_stragglers(&crew.bench.cluster_state, now_ms);
        let turn = Pace { roll: Some(&crew.roll), ..Pace::default() }.turn(&crew.bench.cluster_state, now_ms);
        if matches!(turn, Turn::Close(closing) if closing.joining.contains(&BETWEENNESS)) {
            return waited_ms;
        }
    }
}

/// A job that closed meanwhile would get no checkpoint, and after the next fault three would have to run in a row.
#[test]
fn the_next_long_job_waits_while_the_last_is_done_again() {
    assert_eq!(wait_after_a_lost_job_ms(40_000, 1), 55_000);
}

#[test]
fn the_wait_for_a_job_that_is_done_again_ends_and_is_short_if_its_node_keeps_restarting() {
    assert_eq!(wait_after_a_lost_job_ms(u64::MAX, 1), 135_000);
    assert!(wait_after_a_lost_job_ms(u64::MAX, u64::MAX) < 20_000);
}

/// The longest that a graph waits for a job in 200 s on the smallest node, if each has an update whenever `is_written` says so.
fn longest_wait_ms(graph_count: u32, job_share: u32, is_written: fn(u32, u64) -> bool) -> u64 {
    let mut bench = graphs_in(Cluster { memory_bytes: MEMORY_BYTES_MIN, ..Cluster::of_size(1) }, graph_count);
    let (mut since_ms, mut longest_ms) = (vec![None; graph_count as usize], 0);
    while bench.now_ms < 200_000 {
        bench.pass_ms(100);
        let now_ms = bench.now_ms;
        for graph in (0..graph_count).filter(|&graph| is_written(graph, now_ms)) {
            since_ms[graph as usize].get_or_insert_with(|| {
                let job_share = if graph > 1 { job_share } else { 0 };
                bench.save(Request { job_share, ..delete(LayoutId(graph)) }).unwrap();
                now_ms
            });
        }
        longest_ms = since_ms.iter().flatten().map(|since_ms| now_ms - since_ms).fold(longest_ms, u64::max);
        let Turn::Close(closing) = Pace::default().turn(&bench.cluster_state, now_ms) else { continue };
        let Answer::Closed(Ok(batch)) = bench.commit(Command::Close(closing)) else { panic!() };
        for graph in bench.cluster_state.measures() {
            if bench.cluster_state.newest_job(graph) == batch {
                bench.commit(Command::Publish(report(graph, batch, 0)));
                bench.commit(Command::Stabilize(graph, batch));
                since_ms[graph.index()] = None;
            }
        }
    }
    longest_ms
}

/// After 30 s a claim gets 503, and the cluster is unhealthy.
#[test]
fn many_busy_graphs_on_a_small_node_never_use_up_a_minutes_results() {
    let always = |_, _| true;
    let in_turns = |graph, now_ms| now_ms % 6_400 == u64::from(graph % 2) * 3_200;
    let out_of_step = |graph, now_ms| graph > 1 || now_ms % 3_000 == u64::from(graph) * 1_500;
    let waits_ms = [
        longest_wait_ms(32, 0, always),
        longest_wait_ms(128, 0, always),
        longest_wait_ms(256, 0, always),
        longest_wait_ms(256, 0, in_turns),
        longest_wait_ms(64, 1, out_of_step),
    ];
    assert!(waits_ms.iter().all(|&wait_ms| wait_ms < 20_000), "{waits_ms:?}");
}

#[test]
fn betweenness_rests_after_a_dear_job_unless_a_reader_or_a_writer_waits() {
    let cases = [(20, 1_000, 100), (100, 1_000, 400), (400, 4_000, 1_000), (3_000, 10_000, 1_000)];
    for (busy_ms, rested_ms, awaited_ms) in cases {
        let mut bench = Bench::new(Cluster::of_size(1));
        bench.save(delete(BETWEENNESS)).unwrap();
        let first = bench.try_close(false).unwrap();
        bench.commit(Command::Publish(report(MATCHING, first, 0)));
        bench.commit(Command::Publish(Finished { busy_ms, ..report(BETWEENNESS, first, 0) }));
        let second = bench.save(delete(BETWEENNESS)).unwrap().batch;
        bench.commit(Command::Close(Default::default()));
        bench.commit(Command::Publish(report(MATCHING, second, 0)));

        let mut roll = Roll::new(1, None, 0);
        let turn = |roll: &Roll, has_held_writes| {
            Pace { roll: Some(roll), has_held_writes, ..Pace::default() }.turn(&bench.cluster_state, 0)
        };
        assert!(!roll.hear_readers(&bench.cluster_state, &[(BETWEENNESS, first)]));
        assert_eq!([turn(&roll, false), turn(&roll, true)], [rested_ms, 1_000].map(Turn::WaitUntil));
        assert!(roll.hear_readers(&bench.cluster_state, &[(BETWEENNESS, second)]));
        assert_eq!(turn(&roll, false), Turn::WaitUntil(awaited_ms));
    }
}
