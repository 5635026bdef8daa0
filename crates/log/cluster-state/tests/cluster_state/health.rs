//! What the status says of long waits, and of a cluster that is nearly full.

use roundhouse_cluster_state::leader::{Roll, Survey, Waits};
use roundhouse_cluster_state::{Command, Membership};
use roundhouse_model::{CellId, NodeId};
use roundhouse_plan::budget::MIB;
use roundhouse_plan::{BETWEENNESS, Cluster, MATCHING, Plan};
use roundhouse_protocol::Holding;

use crate::bench::{Bench, delete, report};
use crate::crew::Crew;

/// The log's clock stands still all the while, as it does without a leader.
#[test]
fn a_wait_is_a_problem_just_before_the_contracts_limit() {
    for (measure, limit_ms) in [(MATCHING, 30_000), (BETWEENNESS, 120_000)] {
        let (mut bench, mut waits) = (Bench::new(Cluster::of_size(3)), Waits::default());
        waits.sample(&bench.cluster_state, 0);
        bench.pass_ms(1);
        bench.save(delete(measure)).unwrap();
        let is_late = |&own_ms: &u64| {
            waits.sample(&bench.cluster_state, own_ms);
            !waits.problems(&bench.cluster_state, own_ms).is_empty()
        };
        assert_eq!((0..200_000).step_by(100).find(is_late), Some(limit_ms - 1_900));
        bench.run(false, [0, 0]);
        assert_eq!(waits.problems(&bench.cluster_state, limit_ms), [""; 0]);
    }
}

#[test]
fn a_manual_batch_waits_from_its_close() {
    let (mut bench, mut waits) =
        (Bench::new(Cluster { manual_batches: true, ..Cluster::of_size(3) }), Waits::default());
    bench.save(delete(MATCHING)).unwrap();
    waits.sample(&bench.cluster_state, 100_000);
    assert_eq!(waits.problems(&bench.cluster_state, 100_000), [""; 0]);
    bench.pass_ms(100_000);
    let batch = bench.try_close(false).unwrap();
    assert_eq!([120_000, 130_000].map(|own_ms| waits.problems(&bench.cluster_state, own_ms).len()), [0, 1]);
    assert_eq!(Waits::default().problems(&bench.cluster_state, 0).len(), 1, "a node that has just started cannot know");
    bench.commit(Command::Publish(report(MATCHING, batch, 0)));
    assert_eq!(waits.problems(&bench.cluster_state, 130_000), [""; 0]);
}

#[test]
fn a_cluster_warns_above_nine_tenths_of_its_room() {
    for (cell_mib, warning_count) in [(17, 0), (19, 1)] {
        let mut bench = Bench::new(Cluster { quota_bytes_max: Some(20 * MIB), ..Cluster::of_size(3) });
        bench.run(false, [cell_mib * MIB, 0]);
        assert_eq!(
            Survey::new(&bench.cluster_state, &Roll::new(1, None, 0), 0).warnings(&Default::default()).len(),
            warning_count
        );
    }
}

#[test]
fn three_nodes_are_not_healthy_until_the_log_and_the_checkpoints_are_on_all_of_them() {
    let mut crew = Crew::new(Cluster::of_size(1), 0);
    for id in [1, 2] {
        let new = Plan::new(&Cluster::of_size(3)).unwrap().entry(NodeId(id)).unwrap();
        crew.bench.commit(Command::Enrol(Membership::Join(new.clone(), crew.bench.plan.budget_for(&new))));
    }
    crew.run_ms(10_000);
    assert!(crew.problems().concat().contains("the log has 1 of its 3 replicas"));
    crew.bench.commit(Command::Enrol(Membership::Replicate(3)));
    assert!(crew.problems().concat().contains("checkpoint"));
    crew.run_ms(10_000);
    assert!(crew.problems().is_empty() && crew.holders().values().all(|nodes| nodes.len() == 3));
}

/// Its last heartbeat still counts towards a pending checkpoint, which is as if it had been lost a moment later.
#[test]
fn a_checkpoint_replica_that_is_lost_at_any_moment_of_a_checkpoint_costs_one_copy_and_health() {
    for (node_count, delay_ms) in [3, 4, 9].into_iter().flat_map(|count| (0..16).map(move |step| (count, 100 * step))) {
        let mut crew = Crew::new(Cluster::of_size(node_count), 0);
        crew.bench.save(delete(MATCHING)).unwrap();
        crew.bench.run(false, [0, 0]);
        crew.run_ms(delay_ms);
        crew.kill(crew.bench.cluster_state.placement().measures[&MATCHING].checkpoint_replicas[0][0]);
        for waited_ms in (100..15_000).step_by(100) {
            crew.run_ms(100);
            let batch = crew.bench.cluster_state.placement().measures[&MATCHING].stable.batch;
            let count = crew.holders().get(&Holding { measure: MATCHING, cell: CellId(0), batch }).map_or(0, Vec::len);
            let is_healthy = waited_ms >= 2_000 && crew.problems().is_empty();
            assert!(
                count >= if is_healthy { 3 } else { 2 },
                "{count} copies on {node_count} nodes after {delay_ms} ms"
            );
        }
        assert_eq!(crew.bench.cluster_state.placement().measures[&MATCHING].stable.batch.0, 2);
    }
}

#[test]
fn a_peer_replica_that_is_lost_and_finds_no_room_is_a_warning() {
    for (cell_bytes, warning_count) in [(MIB, 0), (25 * MIB, 1)] {
        let mut crew = Crew::new(Cluster::of_size(8), cell_bytes);
        crew.kill(NodeId(7));
        crew.run_ms(30_000);
        let warnings =
            Survey::new(&crew.bench.cluster_state, &crew.roll, crew.bench.now_ms).warnings(&Default::default());
        assert_eq!((crew.problems(), warnings.len()), (vec![], warning_count), "{warnings:?}");
    }
}

#[test]
fn room_that_has_long_been_reserved_is_a_warning_too() {
    let mut bench = Bench::new(Cluster { quota_bytes_max: Some(1000), ..Cluster::of_size(3) });
    bench.save(crate::bench::insert(BETWEENNESS, 990)).unwrap();
    bench.try_close(false).unwrap();
    bench.pass_ms(60_000);
    let warnings =
        Survey::new(&bench.cluster_state, &Roll::new(1, None, 0), bench.now_ms).warnings(&Default::default());
    assert!(bench.cluster_state.fullness() <= 0.9 || !warnings.is_empty(), "full by its status, with no warning");
}
