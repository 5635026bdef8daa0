//! P8: a request that is sent again and again ends in 200 or 507, whatever other writers do.

use roundhouse_cluster_state::leader::Waiters;
use roundhouse_cluster_state::{Command, DIAGONAL_UPDATES_MAX, Verdict};
use roundhouse_model::LayoutId;
use roundhouse_plan::{BETWEENNESS, Cluster, MATCHING};
use roundhouse_protocol::Request;

use crate::bench::{Bench, delete, insert};

/// One node with 1,000 bytes of room, 400 of them free, and its leader.
struct Led {
    bench: Bench,
    waiters: Waiters,
}

impl Led {
    fn new() -> Self {
        let bench = Bench::new(Cluster { quota_bytes_max: Some(1000), ..Cluster::of_size(1) });
        let mut led = Self { bench, waiters: Waiters::default() };
        led.run_a_second();
        led
    }

    fn send(&mut self, request: &Request) -> u16 {
        let Bench { cluster_state, now_ms, .. } = &self.bench;
        if let Verdict::Refuse(why) = cluster_state.judge(request, *now_ms)
            && let Some(contender) = self.waiters.refused(cluster_state, request, why, *now_ms)
        {
            self.bench.commit(Command::Precede(contender));
        }
        self.bench.status(request.clone())
    }

    /// A job that leaves the cells as large as they were, as changes of weights do, and ends in a checkpoint.
    fn run_a_second(&mut self) {
        let batch = self.bench.run(true, [300, 300]);
        for measure in [MATCHING, BETWEENNESS] {
            self.bench.commit(Command::Stabilize(measure, batch));
        }
        self.bench.pass_ms(1_000);
    }

    /// How many jobs pass before `large` is saved, when `others` always come first.
    fn jobs_until_saved(&mut self, large: &Request, others: &[Request]) -> Option<usize> {
        (0..20).position(|_| {
            self.run_a_second();
            others.iter().for_each(|other| _ = self.send(other));
            self.send(large) == 200
        })
    }
}

fn small_writes(measures: &[LayoutId]) -> Vec<Request> {
    measures.iter().cycle().take(50).map(|&measure| insert(measure, 5)).collect()
}

#[test]
fn small_writes_of_either_measure_or_both_do_not_starve_a_large_one() {
    for measure in [MATCHING, BETWEENNESS] {
        for bytes in [200, 390, 400] {
            for others in [&[MATCHING][..], &[BETWEENNESS], &[MATCHING, BETWEENNESS]] {
                let mut led = Led::new();
                // Three jobs until it has precedence, and perhaps one more for a checkpoint.
                let jobs = led.jobs_until_saved(&insert(measure, bytes), &small_writes(others));
                assert!(matches!(jobs, Some(3..=4)), "{jobs:?} jobs for {bytes} bytes of {measure:?} among {others:?}");
                // Its own job, and the checkpoint that ends its peak.
                (0..2).for_each(|_| led.run_a_second());
                assert!(small_writes(others).iter().all(|small| led.send(small) == 200));
            }
        }
    }
}

#[test]
fn writes_that_keep_the_open_batch_full_do_not_starve_a_large_one() {
    let deletes = |count| Request { update_count: count, diagonal_updates: vec![count], ..delete(BETWEENNESS) };
    let others = vec![deletes(DIAGONAL_UPDATES_MAX / 8); 8];
    assert_eq!(Led::new().jobs_until_saved(&deletes(DIAGONAL_UPDATES_MAX / 4), &others), Some(3));
}

#[test]
fn a_request_that_waits_for_a_manual_close_leaves_the_open_batch_to_others() {
    let deletes = |count| Request { update_count: count, diagonal_updates: vec![count], ..delete(MATCHING) };
    let bench = Bench::new(Cluster { manual_batches: true, ..Cluster::of_size(1) });
    let mut led = Led { bench, waiters: Waiters::default() };
    assert_eq!(led.send(&deletes(170_000)), 200);
    for _ in 0..4 {
        led.bench.pass_ms(1_000);
        assert_eq!(led.send(&deletes(95_000)), 429);
    }
    assert_eq!(led.send(&deletes(30_000)), 200);
}

/// A cluster in which a request for 300 bytes has precedence.
fn with_waiter() -> Led {
    let mut led = Led::new();
    assert_eq!(led.send(&insert(BETWEENNESS, 200)), 200);
    for _ in 0..3 {
        led.bench.pass_ms(1_000);
        assert_eq!(led.send(&insert(BETWEENNESS, 300)), 429);
    }
    led
}

#[test]
fn the_matching_keeps_its_share_while_a_request_waits_for_a_job_of_betweenness() {
    let mut led = with_waiter();
    assert_eq!(led.send(&insert(MATCHING, 50)), 200);
    assert_eq!(led.send(&insert(MATCHING, 1)), 429);
    assert_eq!(led.send(&delete(MATCHING)), 200);
}

#[test]
fn a_request_that_is_given_up_or_can_never_fit_keeps_nobody_out() {
    let mut led = with_waiter();
    led.bench.pass_ms(5_000);
    assert_eq!(led.send(&insert(MATCHING, 200)), 200);

    let mut led = with_waiter();
    led.bench.run(false, [300, 500]);
    assert_eq!(led.send(&insert(BETWEENNESS, 300)), 507);
    assert_eq!(led.send(&insert(MATCHING, 200)), 200);
}
