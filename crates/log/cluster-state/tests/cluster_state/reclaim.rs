//! An open manual batch gets 507 only if the graphs do not fit. All other room comes back without a close.

use roundhouse_cluster_state::{Command, Mark, Obstacle, Verdict};
use roundhouse_model::{Coin, LayoutId};
use roundhouse_plan::{BETWEENNESS, Cluster, MATCHING};
use roundhouse_protocol::{LogIndex, Request};
use roundhouse_rounds::Need;

use crate::bench::{Bench, delete, insert, report};

fn bench() -> Bench {
    Bench::new(Cluster { quota_bytes_max: Some(1000), manual_batches: true, ..Cluster::of_size(1) })
}

/// Sees that `request` is told to wait for `obstacle`, and does what the leader would.
fn wait(bench: &mut Bench, request: Request, obstacle: Obstacle) {
    assert_eq!(bench.cluster_state.judge(&request, bench.now_ms), Verdict::Refuse(obstacle));
    assert_eq!(bench.status(request), 429);
    bench.cluster_state.remedies(obstacle).into_iter().for_each(|remedy| drop(bench.commit(remedy)));
    assert!(bench.cluster_state.remedies(obstacle).is_empty());
}

pub fn weighed(bench: &Bench, measure: LayoutId, cell_bytes: u64) -> Command {
    Command::Weighed(measure, bench.cluster_state.usage_probe(measure).unwrap(), Need { cell_bytes, ..Need::default() })
}

/// A batch that reserved 900 in the matching, of which it has turned out to need `cell_bytes`.
pub fn weighed_bench(cell_bytes: u64) -> Bench {
    let mut bench = bench();
    bench.save(insert(MATCHING, 900)).unwrap();
    wait(&mut bench, insert(BETWEENNESS, 200), Obstacle::Reservations);
    bench.commit(weighed(&bench, MATCHING, cell_bytes));
    bench
}

#[test]
fn a_usage_probe_hands_back_what_the_open_batch_does_not_need() {
    for measure in [MATCHING, BETWEENNESS] {
        let mut bench = weighed_bench(300);
        assert_eq!(bench.status(insert(measure, 701)), 507);
        assert_eq!(bench.status(delete(measure)), 200);
        assert_eq!(bench.status(insert(measure, 700)), 200);
    }
}

#[test]
fn a_usage_probe_never_takes_more_than_was_reserved() {
    assert_eq!(weighed_bench(950).status(insert(MATCHING, 100)), 200);
}

#[test]
fn the_cells_are_fed_it_in_its_place_and_what_comes_later_stays_reserved() {
    let mut bench = bench();
    bench.save(insert(MATCHING, 800)).unwrap();
    wait(&mut bench, insert(MATCHING, 300), Obstacle::Reservations);
    bench.save(insert(MATCHING, 200)).unwrap();
    let marks = bench.cluster_state.stretch(MATCHING, LogIndex(0)).unwrap().marks;
    let saved = Mark::Saved { skipped: 0 };
    assert!(marks.iter().map(|&(_, mark)| mark).eq([saved, Mark::Weighed, saved]));
    assert_eq!(bench.cluster_state.usage_probe(MATCHING), Some(marks[1].0));

    let first = weighed(&bench, MATCHING, 100);
    bench.commit(first.clone());
    wait(&mut bench, insert(MATCHING, 701), Obstacle::Reservations);
    // It comes again, from a leader that was slow.
    bench.commit(first);
    assert_eq!(bench.status(insert(MATCHING, 701)), 429);
    assert_eq!(bench.status(insert(MATCHING, 700)), 200);
}

#[test]
fn a_close_overtakes_a_usage_probe_and_the_next_waits_for_its_job() {
    let mut bench = bench();
    bench.save(insert(MATCHING, 800)).unwrap();
    wait(&mut bench, insert(MATCHING, 300), Obstacle::Reservations);
    let late = weighed(&bench, MATCHING, 100);
    let batch = bench.try_close(false).unwrap();
    bench.commit(late);
    bench.save(insert(MATCHING, 200)).unwrap();
    wait(&mut bench, insert(MATCHING, 1), Obstacle::Reservations);
    assert_eq!(bench.cluster_state.usage_probe(MATCHING), None);
    bench.commit(Command::Publish(report(MATCHING, batch, 100)));
    assert_eq!(bench.status(insert(MATCHING, 700)), 200);
}

#[test]
fn what_an_open_batch_was_refused_as_full_needs_a_delete_and_not_just_a_close() {
    let mut bench = weighed_bench(850);
    assert_eq!(bench.status(insert(MATCHING, 200)), 507);
    bench.run(false, [800, 0]);
    assert_eq!(bench.status(insert(MATCHING, 200)), 507);
    bench.save(delete(MATCHING)).unwrap();
    assert_eq!(bench.status(insert(MATCHING, 200)), 200);
}

#[test]
fn what_was_refused_as_full_is_not_taken_after_a_usage_probe_with_a_smaller_margin() {
    let mut bench = weighed_bench(850);
    assert_eq!(bench.status(insert(MATCHING, 160)), 507);
    bench.run(true, [800, 0]);
    bench.save(insert(MATCHING, 100)).unwrap();
    wait(&mut bench, insert(MATCHING, 100), Obstacle::Reservations);
    bench.commit(weighed(&bench, MATCHING, 820));
    assert_eq!(bench.status(insert(MATCHING, 160)), 507);
}

#[test]
fn the_room_of_the_past_comes_back_by_a_late_checkpoint_however_long_that_takes() {
    let mut bench = bench();
    bench.save(insert(MATCHING, 900)).unwrap();
    bench.run(false, [900, 0]);
    bench.save(delete(MATCHING)).unwrap();
    let batch = bench.run(false, [100, 0]);
    wait(&mut bench, insert(BETWEENNESS, 500), Obstacle::Past);
    assert_eq!(bench.cluster_state.placement().measures[&MATCHING].pending, Some(batch));

    bench.pass_ms(600_000);
    bench.save(insert(MATCHING, 200)).unwrap();
    bench.run(false, [200, 0]);
    assert_eq!(bench.status(insert(BETWEENNESS, 500)), 429);
    bench.commit(Command::Stabilize(MATCHING, batch));
    // The job after the checkpoint may still be replayed, and took 300.
    assert_eq!(bench.status(insert(BETWEENNESS, 701)), 429);
    assert_eq!(bench.status(insert(BETWEENNESS, 700)), 200);
}

#[test]
fn a_cluster_that_closes_its_own_batches_needs_neither() {
    let mut bench = Bench::new(Cluster { quota_bytes_max: Some(1000), ..Cluster::of_size(1) });
    bench.save(insert(MATCHING, 900)).unwrap();
    assert!(bench.cluster_state.remedies(Obstacle::Reservations).is_empty());
}

/// The checker's rule for 507, in any order of inserts, usage probes and closes. A usage probe errs by any margin, and a result by none.
#[test]
fn nothing_that_was_refused_as_full_is_taken_while_nothing_is_deleted() {
    for seed in 0..2_000 {
        let (mut bench, mut true_bytes, mut least_refused_bytes) = (bench(), [0; 2], [u64::MAX; 2]);
        for coin in (0..120).map(|step| Coin::new(seed).with(step)) {
            let (measure, bytes) = ([MATCHING, BETWEENNESS][coin.below(0, 2) as usize], 1 + coin.below(1, 250));
            let at = measure.index();
            match coin.below(2, 8) {
                0 => {
                    let batch = bench.run(true, true_bytes);
                    bench.cluster_state.measures().for_each(|it| drop(bench.commit(Command::Stabilize(it, batch))));
                }
                1 => drop(bench.commit(Command::Weigh(measure))),
                2 => {
                    bench.commit(Command::Weigh(measure));
                    if bench.cluster_state.usage_probe(measure).is_some() {
                        bench.commit(weighed(&bench, measure, true_bytes[at] + bytes));
                    }
                }
                _ => match bench.status(insert(measure, bytes)) {
                    200 => {
                        assert!(bytes < least_refused_bytes[at], "seed {seed}");
                        true_bytes[at] += coin.below(3, bytes + 1);
                    }
                    507 => least_refused_bytes[at] = least_refused_bytes[at].min(bytes),
                    _ => {}
                },
            }
        }
    }
}
