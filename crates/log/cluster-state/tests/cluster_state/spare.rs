//! Inserts leave room for the cells of any one node, from the entry on that says so.

use roundhouse_cluster_state::Command;
use roundhouse_cluster_state::leader::Survey;
use roundhouse_model::FormatVersion;
use roundhouse_plan::{BETWEENNESS, Cluster, MATCHING};
use roundhouse_protocol::{Durations, Request};

use crate::bench::{Bench, delete, insert};
use crate::crew::Crew;

fn sparing(cluster: Cluster) -> Bench {
    let mut bench = Bench::new(Cluster { quota_bytes_max: Some(1000), ..cluster });
    if let Some(change) = bench.cluster_state.spare_room_change(true) {
        bench.commit(change);
    }
    bench
}

#[test]
fn cells_on_all_workers_get_half_of_a_node_and_what_is_only_reserved_is_waited_for() {
    let mut bench = sparing(Cluster::of_size(3));
    assert_eq!([501, 400, 200].map(|bytes| bench.status(insert(MATCHING, bytes))), [507, 200, 429]);
    bench.run(false, [400, 0]);
    assert_eq!([201, 200].map(|bytes| bench.status(insert(BETWEENNESS, bytes))), [507, 200]);
    assert_eq!((bench.status(delete(MATCHING)), bench.cluster_state.spare_room_warning()), (200, None));
}

#[test]
fn offers_are_taken_while_the_spare_room_is_gone() {
    let mut bench = Bench::upgraded(Cluster { quota_bytes_max: Some(1000), ..Cluster::of_size(3) });
    bench.commit(Command::KeepSpareRoom(true));
    let offer = |bytes| Request { durations: Durations::Claims, ..insert(MATCHING, bytes) };
    bench.run(false, [495, 0]);
    assert_eq!(bench.status(offer(10)), 507);
    bench.run(false, [600, 0]);
    assert_eq!([insert(MATCHING, 10), offer(401), offer(10)].map(|request| bench.status(request)), [507, 507, 200]);
}

#[test]
fn no_shift_for_an_offer_costs_the_spare_room() {
    for (node_count, cell_bytes) in [(3, [350, 250]), (5, [800, 150])] {
        let mut crew =
            Crew::new(Cluster { quota_bytes_max: Some(1000), ..Cluster::of_size(node_count) }, cell_bytes[0]);
        crew.bench.commit(Command::Upgrade(FormatVersion::NEWEST));
        crew.bench.commit(Command::KeepSpareRoom(true));
        crew.bench.run(false, cell_bytes);
        assert!(!crew.bench.cluster_state.has_lost_spare_room());
        let (offer, now_ms) = (Request { durations: Durations::Claims, ..insert(MATCHING, 80) }, crew.bench.now_ms);
        let shifts = Survey::new(&crew.bench.cluster_state, &crew.roll, now_ms).shifts_for(&offer);
        crew.roll.repack(&crew.bench.cluster_state, MATCHING, shifts.unwrap_or_default(), now_ms);
        for _ in 0..300 {
            crew.run_ms(100);
            crew.roll.review_repacking(&crew.bench.cluster_state, crew.bench.now_ms);
        }
        assert!(!crew.bench.cluster_state.has_lost_spare_room(), "{node_count} nodes");
    }
}

#[test]
fn no_room_is_kept_on_a_lone_node_or_beside_a_free_worker_or_for_a_cell_with_a_peer_replica() {
    for node_count in [1, 5, 8] {
        assert_eq!(sparing(Cluster::of_size(node_count)).status(insert(MATCHING, 1000)), 200, "{node_count} nodes");
    }
}

#[test]
fn a_log_without_the_entry_gets_its_old_verdicts_and_the_rule_waits_until_there_is_room() {
    let mut bench = Bench::new(Cluster { quota_bytes_max: Some(1000), ..Cluster::of_size(3) });
    assert!(matches!(bench.cluster_state.spare_room_change(true), Some(Command::KeepSpareRoom(true))));
    assert_eq!(bench.status(insert(MATCHING, 800)), 200);
    bench.run(false, [800, 0]);
    assert!(
        bench.cluster_state.spare_room_change(true).is_none() && bench.cluster_state.spare_room_warning().is_some()
    );
}
