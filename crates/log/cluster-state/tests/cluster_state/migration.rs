//! Moving a graph to another layout.

use roundhouse_cluster_state::{Answer, Closing, Command, Mark, MigrationPlan, Standing, Task};
use roundhouse_model::{Batch, Grid, LayoutId, NodeId};
use roundhouse_plan::budget::MIB;
use roundhouse_plan::{BETWEENNESS, Cluster, MATCHING};
use roundhouse_protocol::{LogIndex, Migration, NodeEntry, Refusal, Request, Ticket};
use roundhouse_rounds::Need;

use crate::bench::{Bench, delete, empty_graph, insert, report};
use crate::reclaim::weighed;

pub const NEW: LayoutId = LayoutId(2);

/// Three nodes, whose matching has published batch 1 with `cell_bytes`.
pub fn bench(cell_bytes: u64, manual_batches: bool) -> Bench {
    let mut bench = Bench::new(Cluster { manual_batches, ..Cluster::of_size(3) });
    bench.save(insert(MATCHING, cell_bytes)).unwrap();
    bench.run(false, [cell_bytes, 0]);
    bench
}

/// Moves the matching to one cell on node 0, which needs `cell_bytes` for the first update and a MiB for each other.
pub fn migration_plan(bench: &mut Bench, cell_bytes: u64) -> Answer {
    migration_plan_from(bench, MATCHING, cell_bytes)
}

pub fn migration_plan_from(bench: &mut Bench, from: LayoutId, cell_bytes: u64) -> Answer {
    bench.commit(Command::MigrationPlan(Box::new(onto_one_cell(bench, from, cell_bytes))))
}

pub fn onto_one_cell(bench: &Bench, from: LayoutId, cell_bytes: u64) -> MigrationPlan {
    let (layout, policy) = bench.plan.shape(true, Grid::new(1, 1));
    let tasks = [(0, Task::Run), (0, Task::Relay), (1, Task::Keep), (2, Task::Keep)];
    let placement = tasks.map(|(node, task)| (NodeId(node), task, 0)).into();
    let need = Need { cell_bytes, ..Need::default() };
    MigrationPlan { from, layout, policy, placement, need, saved_updates: 1, update_bytes: MIB }
}

fn migration(bench: &Bench) -> Option<Migration> {
    bench.cluster_state.placement().migration_to(NEW)
}

#[test]
fn the_import_follows_the_last_old_result_and_is_never_published() {
    let mut bench = bench(MIB, false);
    let last = bench.save(delete(MATCHING)).unwrap().batch;
    assert_eq!(migration_plan(&mut bench, MIB), Answer::Noted);
    assert_eq!([delete(MATCHING), delete(NEW)].map(|request| bench.status(request)), [404, 200]);
    let import = report(NEW, last, 2 * MIB);
    assert_eq!(bench.cluster_state.standing(&import), Standing::Early);
    bench.commit(Command::Publish(report(MATCHING, last, MIB)));
    let published = bench.cluster_state.publishing(NEW, None);
    assert_eq!((bench.cluster_state.newest(NEW), bench.cluster_state.standing(&import)), (last, Standing::Next));

    bench.commit(Command::Stabilize(NEW, last));
    assert!(bench.cluster_state.has(MATCHING), "the import's outcome has not been reported");
    bench.commit(Command::Publish(import.clone()));
    assert_eq!(
        (bench.cluster_state.publishing(NEW, None), bench.cluster_state.standing(&import)),
        (published, Standing::Published)
    );
    bench.commit(Command::Stabilize(NEW, last));
    assert_eq!(
        (bench.cluster_state.has(MATCHING), migration(&bench), bench.cluster_state.heir(MATCHING)),
        (false, None, Some(NEW))
    );
}

/// The old cells may leave the new ones room only on some nodes, from which they spread out once the old have gone.
#[test]
fn a_node_that_a_move_has_left_with_more_than_its_share_of_cells_makes_the_cluster_full_only_after_a_while() {
    for (second_node, status) in [(0, 429), (1, 507)] {
        let mut bench = bench(MIB, false);
        let (layout, policy) = bench.plan.shape(true, Grid::new(1, 2));
        let assignments = |(cell, node)| {
            let checkpoint_replicas =
                (0..3).map(move |checkpoint_replica| (NodeId(checkpoint_replica), Task::Keep, cell));
            checkpoint_replicas.chain([Task::Run, Task::Relay].map(|task| (NodeId(node), task, cell)))
        };
        let placement = [(0, 0), (1, second_node)].into_iter().flat_map(assignments).collect();
        let need = Need { cell_bytes: MIB, ..Need::default() };
        let migration_plan =
            MigrationPlan { from: MATCHING, layout, policy, placement, need, saved_updates: 1, update_bytes: MIB };
        assert_eq!(bench.commit(Command::MigrationPlan(Box::new(migration_plan))), Answer::Noted);
        bench.commit(Command::Publish(report(NEW, Batch(1), MIB)));
        bench.pass_ms(60_000);
        bench.commit(Command::Stabilize(NEW, Batch(1)));
        assert_eq!((migration(&bench), bench.status(insert(NEW, 40 * MIB))), (None, status));
        bench.pass_ms(5_000);
        assert_eq!(bench.status(insert(NEW, 40 * MIB)), 507);
    }
}

#[test]
fn without_room_for_both_the_new_cells_wait_for_a_stable_export() {
    let mut bench = bench(20 * MIB, false);
    assert_eq!(migration_plan(&mut bench, 40 * MIB), Answer::Declined);
    assert_eq!(migration_plan(&mut bench, 20 * MIB), Answer::Noted);
    let migration = migration(&bench).unwrap();
    assert!(bench.cluster_state.placement().holds_back(migration) && bench.cluster_state.fullness() < 1.0);
    assert_eq!(bench.status(insert(NEW, 20 * MIB)), 429, "there may be room once the graph has moved");
    bench.commit(Command::Stabilize(MATCHING, migration.saved_as.unwrap()));
    assert!(!bench.cluster_state.placement().holds_back(migration) && bench.cluster_state.fullness() < 1.0);
}

#[test]
fn a_cell_never_gets_more_than_its_layout_was_made_for_whatever_room_its_node_has() {
    let mut bench = bench(MIB, false);
    let node = NodeEntry { memory_bytes: 1024 * MIB, ..bench.plan.entry(NodeId(0)).unwrap() };
    let resized = vec![(node.id, node.memory_bytes, bench.plan.budget_for(&node))];
    assert_eq!(bench.commit(Command::Resize(resized)), Answer::Noted);
    assert_eq!([100, 20].map(|mib| migration_plan(&mut bench, mib * MIB)), [Answer::Declined, Answer::Noted]);
}

#[test]
fn updates_that_overtake_the_entry_count_against_the_new_layout() {
    let mut bench = bench(MIB, false);
    (0..10).for_each(|_| drop(bench.save(insert(MATCHING, 1))));
    assert_eq!(migration_plan(&mut bench, 25 * MIB), Answer::Declined);
}

#[test]
fn an_open_manual_batch_goes_to_the_new_layout_and_stays_open() {
    let mut bench = bench(MIB, true);
    bench.save(delete(MATCHING)).unwrap();
    let saved_at = LogIndex(bench.cluster_state.stamp().committed);
    migration_plan(&mut bench, MIB);
    let stretch =
        bench.cluster_state.stretch(NEW, bench.cluster_state.placement().measures[&NEW].stable.closed_at).unwrap();
    assert!(matches!(stretch.marks[..], [(_, Mark::Closed(job)), (at, _)] if (job.batch, at) == (Batch(1), saved_at)));
    assert_eq!((stretch.formers, bench.cluster_state.open_batch()), (vec![(MATCHING, saved_at.0 + 1)], Batch(2)));
}

#[test]
fn deletes_that_a_new_layout_has_inherited_give_their_room_back() {
    let mut bench = bench(MIB, true);
    bench.save(delete(MATCHING)).unwrap();
    assert_eq!(migration_plan(&mut bench, 20 * MIB), Answer::Noted);
    bench.commit(Command::Publish(report(NEW, Batch(1), MIB)));
    bench.commit(Command::Stabilize(NEW, Batch(1)));
    bench.save(insert(NEW, MIB)).unwrap();
    bench.commit(Command::Weigh(NEW));
    bench.commit(weighed(&bench, NEW, 20 * MIB));
    let Answer::Closed(Ok(batch)) = bench.commit(Command::Close(Closing::default())) else { panic!("it is open") };
    bench.commit(Command::Publish(report(NEW, batch, MIB)));
    assert_ne!(bench.status(insert(NEW, 15 * MIB)), 507);
}

#[test]
fn a_graph_that_had_halted_at_the_end_of_its_move_gets_a_job_for_the_manual_batches_that_closed_without_it() {
    for is_written_to in [false, true] {
        let mut bench = bench(MIB, true);
        assert_eq!(migration_plan(&mut bench, MIB), Answer::Noted);
        bench.commit(Command::Publish(report(NEW, Batch(1), MIB)));
        bench.commit(Command::Halt(NEW));
        bench.save(delete(NEW)).unwrap();
        let batch = bench.try_close(false).unwrap();
        bench.commit(Command::Publish(report(BETWEENNESS, batch, 0)));
        assert_eq!((bench.cluster_state.newest_job(NEW), bench.cluster_state.open_batch()), (Batch(1), batch.next()));
        is_written_to.then(|| bench.save(delete(BETWEENNESS)).unwrap());
        bench.commit(Command::Stabilize(NEW, Batch(1)));
        assert_eq!(bench.cluster_state.newest_job(NEW), if is_written_to { Batch(1) } else { batch.next() });
    }
}

#[test]
fn a_graph_whose_job_waited_for_room_gets_a_job_for_the_manual_batches_that_it_missed() {
    let mut bench = bench(MIB, true);
    let stuck = bench.try_close(false).unwrap();
    bench.commit(Command::Publish(report(BETWEENNESS, stuck, 0)));
    bench.commit(Command::Halt(MATCHING));
    bench.save(delete(MATCHING)).unwrap();
    while let Ok(batch) = bench.try_close(false) {
        bench.commit(Command::Publish(report(BETWEENNESS, batch, 0)));
        bench.commit(Command::Stabilize(BETWEENNESS, batch));
    }
    bench.commit(Command::Publish(report(MATCHING, stuck, MIB)));
    let open = bench.cluster_state.open_batch();
    assert_eq!(bench.cluster_state.newest_job(MATCHING), stuck);
    (0..2).for_each(|_| bench.pass_ms(70_000));
    assert_eq!(bench.cluster_state.newest_job(MATCHING), open);
}

#[test]
fn a_drop_in_the_middle_takes_both_layouts() {
    let mut bench = bench(20 * MIB, false);
    migration_plan(&mut bench, 20 * MIB);
    let call = roundhouse_protocol::DropGraph { name: "compat".into(), ..Default::default() };
    assert_eq!(bench.commit(Command::Drop(call)), Answer::Dropped(Ok(())));
    assert_eq!(
        (bench.cluster_state.find("compat"), bench.cluster_state.measures().count(), migration(&bench)),
        (None, 1, None)
    );
}

#[test]
fn a_forced_recovery_numbers_layouts_afresh_and_renames_what_is_unproved() {
    let mut bench = bench(20 * MIB, false);
    let last = bench.save(delete(MATCHING)).unwrap().batch;
    migration_plan(&mut bench, 20 * MIB);
    bench.commit(Command::Begin(1));
    let (placement, to) = (bench.cluster_state.placement(), bench.cluster_state.find("compat").unwrap());
    let (old, new) = (&placement.measures[&MATCHING], &placement.measures[&to]);
    assert_eq!((new.graph.since, new.pending), (last.in_generation(1), Some(last.in_generation(1))));
    assert_eq!(
        [old.pending, placement.migration_to(to).unwrap().saved_as],
        [Some(bench.cluster_state.open_batch()); 2]
    );
    assert!(placement.next_measure > to && to.0 > 1_000_000);
}

#[test]
fn a_graph_that_has_had_no_job_is_simply_replaced_and_counted_once() {
    let mut bench = Bench::new(Cluster { manual_batches: true, ..Cluster::of_size(3) });
    bench.save(insert(MATCHING, 20 * MIB)).unwrap();
    assert_eq!(migration_plan(&mut bench, 20 * MIB), Answer::Noted);
    assert!(!bench.cluster_state.has(MATCHING) && migration(&bench).is_none() && bench.cluster_state.fullness() < 1.0);
}

#[test]
fn a_graph_that_is_moving_counts_once_against_the_most_graphs() {
    let mut bench = bench(MIB, false);
    assert_eq!(migration_plan(&mut bench, MIB), Answer::Noted);
    let (layout, policy) = bench.plan.shape(true, Grid::new(1, 1));
    let definition = bench.plan.first_graph(MATCHING).definition;
    let is_created = |number: &u32| {
        let new = empty_graph(&format!("g{number}"), definition.clone(), (layout, policy));
        matches!(bench.commit(Command::Create(Box::new(new), Vec::new())), Answer::Created(Ok(_)))
    };
    assert_eq!((2..).take_while(is_created).last(), Some(255));
}

#[test]
fn a_graphs_id_its_void_tickets_and_the_job_of_its_claims_outlast_a_move_and_a_reload() {
    let mut bench = bench(MIB, false);
    let showing = |ticket, measure| Request { ticket: Some(ticket), ..delete(measure) };
    let mut renew = || match bench.save(showing(Ticket::Renewal, MATCHING)) {
        Err(Refusal::Void { ticket }) => Ticket::Held(ticket),
        other => panic!("{other:?}"),
    };
    let (void, good) = (renew(), renew());
    // A creation ends the batch of a claim, while its graph is as far behind as it may be.
    let stuck = [(); 3].map(|()| bench.try_close(false).unwrap());
    let claimed = bench.save(Request { job_share: 1, ..delete(MATCHING) }).unwrap();
    let (layout, policy) = bench.cluster_state.first_shape(&bench.plan, false, roundhouse_rounds::Method::Distributed);
    let state = bench.cluster_state.graph_state("compat").unwrap();
    let new = empty_graph("other", state.definition.clone(), (layout, policy));
    assert!(matches!(bench.commit(Command::Create(Box::new(new), Vec::new())), Answer::Created(Ok(_))));

    assert_eq!(migration_plan(&mut bench, MIB), Answer::Noted);
    bench.cluster_state = postcard::from_bytes(&postcard::to_stdvec(&bench.cluster_state).unwrap()).unwrap();
    let heir = bench.cluster_state.heir(MATCHING).unwrap();
    assert_eq!(bench.cluster_state.graph_state("compat").unwrap().id, state.id);
    assert_eq!([MATCHING, heir].map(|layout| bench.cluster_state.newest_job(layout)), [claimed.batch; 2]);
    assert_eq!([void, good].map(|ticket| bench.status(showing(ticket, heir))), [412, 200]);
    assert!(matches!(bench.commit(Command::Close(Closing::default())), Answer::Closed(Ok(batch)) if batch > stuck[2]));
    assert_eq!([void, good].map(|ticket| bench.status(showing(ticket, heir))), [412, 200]);
}

#[test]
fn a_graph_whose_cells_have_adopted_a_later_checkpoint_moves_only_after_their_next_job() {
    let mut bench = bench(20 * MIB, true);
    let first = bench.run(false, [MIB, 0]);
    bench.commit(Command::Checkpoint(MATCHING));
    bench.commit(Command::Stabilize(MATCHING, first));
    // An update keeps the new generation from closing a batch by itself.
    bench.save(delete(BETWEENNESS)).unwrap();
    bench.adopt(Batch(9), None, 1);
    assert_eq!(bench.cluster_state.placement().measures[&MATCHING].stable.batch, Batch(9));
    assert_eq!(
        migration_plan(&mut bench, MIB),
        Answer::Declined,
        "the cells would never come to the batch that they are to export"
    );
    bench.run(false, [MIB, 0]);
    assert_eq!(migration_plan(&mut bench, MIB), Answer::Noted);
}
