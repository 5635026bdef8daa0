//! P2: one result for each batch, in order, readable for a minute.

use roundhouse_cluster_state::{Command, Entry, Standing, Timestamp};
use roundhouse_model::Batch;
use roundhouse_plan::{Cluster, MATCHING};

use crate::bench::{Bench, report};

#[test]
fn results_are_published_in_order_and_only_once() {
    let mut bench = Bench::new(Cluster::of_size(1));
    let [first, second] = [(); 2].map(|()| bench.try_close(false).unwrap());
    assert_eq!(bench.cluster_state.standing(&report(MATCHING, second, 2)), Standing::Early);
    for (batch, figure) in [(second, 9), (first, 1), (first, 9), (second, 2)] {
        bench.commit(Command::Publish(report(MATCHING, batch, figure)));
    }
    let results = bench.cluster_state.publishing(MATCHING, Some(Batch(0))).results;
    assert_eq!(
        results.iter().map(|result| (result.batch, result.summary[0])).collect::<Vec<_>>(),
        [(first, 1), (second, 2)]
    );
    assert_eq!(bench.cluster_state.standing(&report(MATCHING, first, 1)), Standing::Published);
    assert_eq!(bench.cluster_state.standing(&report(MATCHING, first, 9)), Standing::Contradicted);
}

#[test]
fn the_minute_starts_when_the_next_result_has_surely_committed() {
    let mut bench = Bench::new(Cluster::of_size(1));
    let batch = bench.try_close(false).unwrap();
    // Both entries were proposed without a quorum, 50 s apart, and commit together after that.
    let before = bench.cluster_state.stamp();
    let publish = Command::Publish(report(MATCHING, batch, 1));
    bench.cluster_state.apply(before.committed + 1, &Entry { stamp: before, command: publish });
    bench
        .cluster_state
        .apply(before.committed + 2, &Entry { stamp: Timestamp { at_ms: 50_000, ..before }, command: Command::Tick });
    bench.pass_ms(51_000);
    bench.pass_ms(60_000);
    assert_eq!(bench.cluster_state.publishing(MATCHING, None).oldest, Batch(0));
    bench.pass_ms(5_000);
    assert_eq!(bench.cluster_state.publishing(MATCHING, None).oldest, batch);
    bench.pass_ms(1_000_000);
    assert_eq!(bench.cluster_state.publishing(MATCHING, None).results.len(), 1);
}
