//! What a graph's quota keeps out.

use roundhouse_cluster_state::{Answer, Command};
use roundhouse_plan::budget::MIB;
use roundhouse_plan::{BETWEENNESS, Cluster, MATCHING};
use roundhouse_protocol::{Durations, RESTORE_PREFIX, Refusal, Request};

use crate::bench::{Bench, delete, from, insert};

#[test]
fn a_quota_counts_all_cells_and_their_reservations_and_keeps_out_only_its_own_graphs_inserts() {
    let mut bench = Bench::new(Cluster::of_size(3));
    assert_eq!(bench.commit(Command::SetQuota("missing".into(), None)), Answer::Declined);
    bench.commit(Command::SetQuota("compat".into(), Some(3 * 4 * MIB)));
    assert_eq!([(); 2].map(|()| bench.status(insert(MATCHING, 3 * MIB))), [200, 429]);
    bench.run(false, [3 * MIB, 0]);
    assert_eq!(bench.save(insert(MATCHING, 2 * MIB)), Err(Refusal::Quota { max_bytes: 12 * MIB }));
    let restoring = from(RESTORE_PREFIX, 1, 0, insert(MATCHING, 2 * MIB));
    for request in [insert(MATCHING, MIB), insert(BETWEENNESS, 8 * MIB), restoring, delete(MATCHING)] {
        assert_eq!(bench.status(request), 200);
    }
    bench.commit(Command::SetQuota("compat".into(), None));
    assert_eq!(bench.status(insert(MATCHING, 2 * MIB)), 200);
}

#[test]
fn a_graph_over_its_quota_takes_a_sixteenth_more_in_offers_and_retirements_and_no_more() {
    for durations in [Durations::Claims, Durations::Retirements] {
        let mut bench = Bench::upgraded(Cluster::of_size(1));
        bench.save(insert(MATCHING, 16 * MIB)).unwrap();
        bench.run(false, [16 * MIB, 0]);
        bench.commit(Command::SetQuota("compat".into(), Some(8 * MIB)));
        let timed = |bytes| Request { durations, ..insert(MATCHING, bytes) };
        assert_eq!([insert(MATCHING, 1), timed(MIB)].map(|request| bench.status(request)), [507, 200]);
        bench.run(false, [17 * MIB, 0]);
        assert_eq!(bench.status(timed(1)), 507);
        bench.run(false, [16 * MIB, 0]);
        assert_eq!(bench.status(timed(MIB)), 200);
    }
}
