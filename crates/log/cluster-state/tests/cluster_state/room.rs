//! P7: inserts are refused before they can overflow a node, and deletes never are.

use roundhouse_cluster_state::leader::{Roll, Survey};
use roundhouse_cluster_state::{Answer, Assignment, Command, Move, Task};
use roundhouse_model::{CellId, Grid, NodeId};
use roundhouse_plan::budget::MIB;
use roundhouse_plan::{BETWEENNESS, Cluster, MATCHING};
use roundhouse_protocol::{DropGraph, NodeEntry, Request};

use crate::bench::{Bench, delete, from, insert, report};

fn bench(node_count: u32, manual_batches: bool) -> Bench {
    Bench::new(Cluster { quota_bytes_max: Some(1000), manual_batches, ..Cluster::of_size(node_count) })
}

#[test]
fn reservations_in_flight_mean_wait_and_settled_need_means_full() {
    let mut bench = bench(1, false);
    assert_eq!(bench.status(insert(MATCHING, 1001)), 507);
    assert_eq!(bench.status(insert(MATCHING, 900)), 200);
    assert_eq!(bench.status(insert(MATCHING, 200)), 429);
    bench.run(false, [300, 0]);
    assert_eq!(bench.status(insert(MATCHING, 700)), 200);
    bench.run(false, [1000, 0]);
    assert_eq!(bench.status(insert(MATCHING, 1)), 507);
    assert_eq!(bench.status(insert(BETWEENNESS, 1)), 507);
    assert_eq!(bench.status(delete(MATCHING)), 200);
    bench.run(false, [400, 0]);
    assert_eq!(bench.status(insert(MATCHING, 600)), 200);
}

#[test]
fn a_cluster_is_not_called_full_until_it_has_given_back_the_room_of_its_deletes() {
    let mut bench = bench(1, false);
    bench.save(insert(MATCHING, 1000)).unwrap();
    bench.run(false, [1000, 0]);
    bench.save(delete(MATCHING)).unwrap();
    let mut tidying = report(MATCHING, bench.try_close(false).unwrap(), 1000);
    tidying.outcome.unfinished = true;
    bench.commit(Command::Publish(tidying));
    assert_eq!(bench.status(insert(MATCHING, 1)), 429);
    bench.run(false, [1000, 0]);
    assert_eq!(bench.status(insert(MATCHING, 1)), 507);
}

/// The first cell's report counts for the second too, which would then have claimed 1,200.
#[test]
fn one_cells_job_and_anothers_reservations_must_fit_together() {
    let mut bench = bench(3, false);
    let only = |cell| Request { reserve_bytes: vec![(CellId(cell), 600)], ..delete(MATCHING) };
    bench.save(only(0)).unwrap();
    bench.try_close(false).unwrap();
    assert_eq!(bench.status(only(1)), 429);
}

/// Others would have to wait for its checkpoint.
#[test]
fn what_a_job_reserved_and_did_not_take_is_not_held_for_its_replay() {
    for (peak_bytes, status) in [(u64::MAX, 429), (700, 429), (600, 200)] {
        let mut bench = bench(1, true);
        bench.save(insert(BETWEENNESS, 900)).unwrap();
        let batch = bench.try_close(false).unwrap();
        let mut finished = report(BETWEENNESS, batch, 500);
        finished.outcome.peak_bytes = peak_bytes;
        bench.commit(Command::Publish(report(MATCHING, batch, 0)));
        bench.commit(Command::Publish(finished));
        assert_eq!(bench.status(insert(MATCHING, 400)), status);
    }
}

/// A replay from before the deletion would have the large matching cell beside the grown betweenness cell.
#[test]
fn room_that_one_measure_freed_goes_to_another_only_after_a_checkpoint() {
    let mut bench = bench(1, false);
    bench.save(insert(MATCHING, 900)).unwrap();
    bench.run(false, [900, 0]);
    bench.save(delete(MATCHING)).unwrap();
    bench.run(false, [100, 0]);
    assert_eq!(bench.cluster_state.shown_fullness(), 0.1);
    assert_eq!(bench.status(insert(BETWEENNESS, 500)), 429);
    let batch = bench.run(true, [100, 0]);
    assert_eq!(bench.status(insert(BETWEENNESS, 500)), 429);
    bench.commit(Command::Stabilize(MATCHING, batch));
    assert_eq!(bench.status(insert(BETWEENNESS, 500)), 200);
}

#[test]
fn a_node_that_stands_in_for_a_cell_of_another_graph_than_its_own_does_not_make_the_cluster_full() {
    let grid = Some(Grid::new(1, 1));
    let cluster = Cluster { matching_grid: grid, betweenness_grid: grid, ..Cluster::of_size(3) };
    let mut bench = Bench::new(Cluster { quota_bytes_max: Some(1000), manual_batches: true, ..cluster });
    bench.save(insert(BETWEENNESS, 600)).unwrap();
    bench.run(false, [0, 600]);
    let stand_in = bench.cluster_state.placement().measures[&MATCHING].replica_nodes[0][0];
    let assignment = Assignment { measure: BETWEENNESS, task: Task::Run, number: 0 };
    bench.commit(Command::Place(vec![Move::Give(stand_in, assignment)]));
    assert_eq!(bench.status(insert(MATCHING, 600)), 429);
    bench.commit(Command::Place(vec![Move::Take(stand_in, assignment), Move::Release(stand_in, u64::MAX)]));
    assert_eq!(bench.status(insert(MATCHING, 600)), 200);
}

#[test]
fn a_cell_moves_only_into_room_and_its_old_room_is_free_only_once_the_node_knows() {
    let mut bench = bench(3, false);
    let both = |bytes| Request { reserve_bytes: vec![(CellId(0), bytes), (CellId(1), bytes)], ..delete(MATCHING) };
    let assignment = Assignment { measure: MATCHING, task: Task::Run, number: 0 };
    let replica_nodes = |bench: &Bench| bench.cluster_state.placement().measures[&MATCHING].replica_nodes[0].clone();
    let stand_in = bench.cluster_state.placement().measures[&MATCHING].replica_nodes[1][0];

    let mut large = Bench { cluster_state: bench.cluster_state.clone(), plan: bench.plan.clone(), now_ms: 0 };
    large.save(both(600)).unwrap();
    large.commit(Command::Place(vec![Move::Give(stand_in, assignment), Move::Take(NodeId(0), assignment)]));
    assert_eq!(replica_nodes(&large), [NodeId(0)]);

    bench.commit(Command::Place(vec![Move::Give(stand_in, assignment)]));
    assert_eq!(replica_nodes(&bench), [NodeId(0), stand_in]);
    assert_eq!(bench.status(both(600)), 429);
    bench.pass_ms(60_000);
    assert_eq!(bench.status(both(600)), 507);
    let version = bench.cluster_state.placement().version;
    bench.commit(Command::Place(vec![Move::Take(stand_in, assignment), Move::Release(stand_in, version)]));
    assert_eq!(bench.status(both(600)), 507);
    bench.commit(Command::Place(vec![Move::Release(stand_in, version + 1)]));
    assert_eq!(bench.status(both(600)), 200);
}

/// That is about the room of a node of 24 MiB.
#[test]
fn the_smallest_nodes_keep_room_for_a_restore_too() {
    let mut bench = Bench::new(Cluster { quota_bytes_max: Some(4 << 20), ..Cluster::of_size(1) });
    bench.save(insert(MATCHING, 1)).unwrap();
    bench.run(false, [(4 << 20) - (32 << 10), 0]);
    assert_eq!(bench.status(insert(MATCHING, 1)), 507);
    assert_eq!(bench.status(from("restore.it", 1, 0, insert(MATCHING, 1))), 200);
}

#[test]
fn a_graph_takes_no_more_edges_than_its_measure_can_count_whatever_room_there_is() {
    for (manual_batches, status) in [(false, 429), (true, 507)] {
        let mut bench = Bench::new(Cluster { manual_batches, ..Cluster::of_size(3) });
        let publish = |bench: &mut Bench, edges_left| {
            let mut report = crate::bench::report(BETWEENNESS, bench.try_close(false).unwrap(), 0);
            report.outcome.edges_left = Some(edges_left);
            bench.commit(Command::Publish(report));
        };
        let inserts = |update_count| Request { update_count, ..insert(BETWEENNESS, 1) };
        publish(&mut bench, 10);
        assert_eq!([11, 6, 5, 4, 1].map(|count| bench.status(inserts(count))), [507, 200, status, 200, status]);
        publish(&mut bench, 0);
        assert_eq!([inserts(1), delete(BETWEENNESS)].map(|request| bench.status(request)), [507, 200]);
        publish(&mut bench, 1);
        assert_eq!(bench.status(inserts(1)), 200);
    }
}

#[test]
fn a_move_that_fills_a_node_leaves_room_for_a_neighbours_inserts_but_lets_none_overflow_it() {
    for keeps_spare_room in [false, true] {
        let mut bench = crate::migration::bench(4 * MIB, false);
        bench.commit(Command::Upgrade(roundhouse_model::FormatVersion::NEWEST));
        bench.commit(Command::KeepSpareRoom(keeps_spare_room));
        assert_eq!(crate::migration::migration_plan(&mut bench, MIB), Answer::Noted);
        let mut count_until_refused = |request: Request| {
            let count = (0..).take_while(|_| bench.status(request.clone()) == 200).count();
            assert!(bench.status(request) == 429 && bench.cluster_state.fullness() <= 1.0);
            count
        };
        assert!(count_until_refused(insert(crate::migration::NEW, 10_000)) > 0);
        assert!(count_until_refused(insert(BETWEENNESS, 10_000)) > 10, "{keeps_spare_room}");
    }
}

#[test]
fn no_move_begins_on_a_node_so_full_that_a_neighbours_small_insert_finds_no_room() {
    let fullness_in_a_move = |cell_bytes| {
        let mut bench = crate::migration::bench(8 * MIB, false);
        bench.commit(Command::Upgrade(roundhouse_model::FormatVersion::NEWEST));
        bench.commit(Command::KeepSpareRoom(false));
        assert_eq!(crate::migration::migration_plan(&mut bench, cell_bytes), Answer::Noted);
        let (fullness, migration) = (bench.cluster_state.fullness(), bench.cluster_state.placement().migrations[0]);
        assert_eq!(bench.status(insert(BETWEENNESS, 10_000)), 200, "at {fullness}");
        migration.saved_as.is_none().then_some(fullness)
    };
    // Ever larger cells lie beside the old ones, until they go by the disks.
    let fullest = (1..).map_while(|step| fullness_in_a_move(step << 15)).last();
    assert!(fullest > Some(0.98), "{fullest:?}");
}

#[test]
fn room_that_is_about_to_come_back_calls_for_no_move_to_fit_less_memory() {
    let mut bench = crate::migration::bench(12 * MIB, false);
    let smaller = |bench: &Bench| {
        let node = NodeEntry { memory_bytes: 32 * MIB, ..bench.plan.entry(NodeId(1)).unwrap() };
        [(node.id, node.memory_bytes, bench.plan.budget_for(&node))]
    };
    let moves = |bench: &Bench| {
        let roll = Roll::new(1, None, 0);
        Survey::new(&bench.cluster_state, &roll, bench.now_ms).moves_to_fit(&smaller(bench), &[]).map(|it| it.len())
    };
    assert_eq!(moves(&bench), None);
    bench.commit(Command::Drop(DropGraph { name: "compat".into(), ..DropGraph::default() }));
    assert!(!bench.cluster_state.can_resize(&smaller(&bench)));
    assert_eq!(moves(&bench), Some(0));
}
