//! When batches close, with cells that take a fixed time.

use std::collections::VecDeque;

use roundhouse_ledger::leader::{Pace, Turn};
use roundhouse_ledger::{Answer, Command};
use roundhouse_model::Batch;
use roundhouse_plan::{BETWEENNESS, Cluster, MATCHING};

use crate::bench::{Bench, delete, report};

/// Writes to both graphs every 10 ms for 20 s, and runs for 60 s. Returns the matching's jobs, each with the times at
/// which it was closed and published, and the batches of betweenness.
fn run(hop_ms: u64, betweenness_ms: u64) -> (Vec<(u64, u64)>, Vec<Batch>) {
    let mut bench = Bench::new(Cluster::of_size(3));
    let (mut jobs, mut skipping, mut due) = (Vec::<(u64, u64)>::new(), Vec::new(), [VecDeque::new(), VecDeque::new()]);
    for now_ms in 0..60_000 {
        bench.now_ms = now_ms;
        for measure in [MATCHING, BETWEENNESS] {
            if now_ms < 20_000 && now_ms % 10 == 0 {
                bench.save(delete(measure)).unwrap();
            }
            if let Some(&(_, batch)) = due[measure.index()].front().filter(|&&(at_ms, _)| at_ms <= now_ms) {
                due[measure.index()].pop_front();
                bench.commit(Command::Publish(report(measure, batch, 0)));
                bench.commit(Command::Stabilize(measure, batch));
            }
        }
        if let Turn::Close(closing) = (Pace { round_delay_ms: hop_ms, wants_room: false }).turn(&bench.ledger, now_ms) {
            let Answer::Closed(Ok(batch)) = bench.commit(Command::Close(closing.clone())) else { panic!() };
            // One hop through the relay, and then four rounds once the cells are free.
            let published_ms = (now_ms + hop_ms).max(jobs.last().map_or(0, |job| job.1)) + 4 * hop_ms;
            jobs.push((now_ms, published_ms));
            due[0].push_back((published_ms, batch));
            if closing.joining.contains(&BETWEENNESS) {
                assert!(due[1].is_empty());
                skipping.push(batch);
                due[1].push_back((now_ms + betweenness_ms, batch));
            }
        }
    }
    assert_eq!(Pace::default().turn(&bench.ledger, bench.now_ms), Turn::Rest);
    assert_eq!(
        [MATCHING, BETWEENNESS].map(|measure| bench.ledger.newest(measure).next()),
        [bench.ledger.open_batch(); 2]
    );
    (jobs, skipping)
}

#[test]
fn fast_jobs_run_ten_times_a_second_whatever_betweenness_takes() {
    for (betweenness_ms, job_count) in [(10, 21), (7_000, 4)] {
        let (jobs, skipping) = run(1, betweenness_ms);
        assert!(jobs[..200].iter().zip((0..).step_by(100)).all(|(job, at_ms)| job.0 == at_ms));
        assert_eq!(skipping.len(), job_count);
    }
}

#[test]
fn with_slow_rounds_the_relay_hop_overlaps_the_job_before() {
    let (jobs, _) = run(150, 3_000);
    for pair in jobs[2..30].windows(2) {
        assert_eq!((pair[1].1 - pair[0].1, pair[1].1 - pair[1].0), (600, 750));
    }
}

#[test]
fn empty_batches_close_while_the_cells_have_work_left() {
    let mut bench = Bench::new(Cluster::of_size(3));
    let batch = bench.try_close(false).unwrap();
    let mut unfinished = report(MATCHING, batch, 0);
    unfinished.outcome.unfinished = true;
    bench.commit(Command::Publish(unfinished));
    assert_eq!(Pace::default().turn(&bench.ledger, 0), Turn::WaitUntil(100));
}
