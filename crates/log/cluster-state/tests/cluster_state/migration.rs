//! Moving a graph to another layout.

use roundhouse_ledger::{Answer, Closing, Command, Mark, NewGraph, Regrid, Standing, Task};
use roundhouse_model::{Batch, Grid, MeasureId, NodeId};
use roundhouse_plan::budget::MIB;
use roundhouse_plan::{BETWEENNESS, Cluster, MATCHING};
use roundhouse_protocol::{Handover, LogIndex, NodeEntry, Refusal, Request, Ticket};
use roundhouse_rounds::Need;

use crate::bench::{Bench, delete, insert, outcome, report};
use crate::reclaim::weighed;

pub const NEW: MeasureId = MeasureId(2);

/// Three nodes, whose matching has published batch 1 with `cell_bytes`.
pub fn bench(cell_bytes: u64, manual_batches: bool) -> Bench {
    let mut bench = Bench::new(Cluster { manual_batches, ..Cluster::of_size(3) });
    bench.save(insert(MATCHING, cell_bytes)).unwrap();
    bench.run(false, [cell_bytes, 0]);
    bench
}

/// Moves the matching to one cell on node 0, which needs `cell_bytes` for the first update and a MiB for each other.
pub fn regrid(bench: &mut Bench, cell_bytes: u64) -> Answer {
    regrid_from(bench, MATCHING, cell_bytes)
}

pub fn regrid_from(bench: &mut Bench, from: MeasureId, cell_bytes: u64) -> Answer {
    let (layout, policy) = bench.plan.shape(true, Grid::new(1, 1));
    let tasks = [(0, Task::Run), (0, Task::Relay), (1, Task::Keep), (2, Task::Keep)];
    let placement = tasks.map(|(node, task)| (NodeId(node), task, 0)).into();
    let need = Need { cell_bytes, ..Need::default() };
    let regrid = Regrid { from, layout, policy, placement, need, saved_updates: 1, update_bytes: MIB };
    bench.commit(Command::Regrid(Box::new(regrid)))
}

fn handover(bench: &Bench) -> Option<Handover> {
    bench.ledger.board().handover_to(NEW)
}

#[test]
fn the_import_follows_the_last_old_result_and_is_never_published() {
    let mut bench = bench(MIB, false);
    let last = bench.save(delete(MATCHING)).unwrap().batch;
    assert_eq!(regrid(&mut bench, MIB), Answer::Noted);
    assert_eq!([delete(MATCHING), delete(NEW)].map(|request| bench.status(request)), [404, 200]);
    let import = report(NEW, last, 2 * MIB);
    assert_eq!(bench.ledger.standing(&import), Standing::Early);
    bench.commit(Command::Publish(report(MATCHING, last, MIB)));
    let published = bench.ledger.publishing(NEW, None);
    assert_eq!((bench.ledger.newest(NEW), bench.ledger.standing(&import)), (last, Standing::Next));

    bench.commit(Command::Stabilize(NEW, last));
    assert!(bench.ledger.has(MATCHING), "the import's outcome has not been reported");
    bench.commit(Command::Publish(import.clone()));
    assert_eq!((bench.ledger.publishing(NEW, None), bench.ledger.standing(&import)), (published, Standing::Published));
    bench.commit(Command::Stabilize(NEW, last));
    assert_eq!((bench.ledger.has(MATCHING), handover(&bench), bench.ledger.heir(MATCHING)), (false, None, Some(NEW)));
}

/// The old cells may leave the new ones room only on some nodes, from which they spread out once the old have gone.
#[test]
fn a_node_that_a_move_has_left_with_more_than_its_share_of_cells_makes_the_cluster_full_only_after_a_while() {
    for (second_node, status) in [(0, 429), (1, 507)] {
        let mut bench = bench(MIB, false);
        let (layout, policy) = bench.plan.shape(true, Grid::new(1, 2));
        let duties = |(cell, node)| {
            let keepers = (0..3).map(move |keeper| (NodeId(keeper), Task::Keep, cell));
            keepers.chain([Task::Run, Task::Relay].map(|task| (NodeId(node), task, cell)))
        };
        let placement = [(0, 0), (1, second_node)].into_iter().flat_map(duties).collect();
        let need = Need { cell_bytes: MIB, ..Need::default() };
        let regrid = Regrid { from: MATCHING, layout, policy, placement, need, saved_updates: 1, update_bytes: MIB };
        assert_eq!(bench.commit(Command::Regrid(Box::new(regrid))), Answer::Noted);
        bench.commit(Command::Publish(report(NEW, Batch(1), MIB)));
        bench.pass_ms(60_000);
        bench.commit(Command::Stabilize(NEW, Batch(1)));
        assert_eq!((handover(&bench), bench.status(insert(NEW, 40 * MIB))), (None, status));
        bench.pass_ms(5_000);
        assert_eq!(bench.status(insert(NEW, 40 * MIB)), 507);
    }
}

#[test]
fn without_room_for_both_the_new_cells_wait_for_a_stable_export() {
    let mut bench = bench(20 * MIB, false);
    assert_eq!(regrid(&mut bench, 40 * MIB), Answer::Declined);
    assert_eq!(regrid(&mut bench, 20 * MIB), Answer::Noted);
    let handover = handover(&bench).unwrap();
    assert!(bench.ledger.board().holds_back(handover) && bench.ledger.fullness() < 1.0);
    assert_eq!(bench.status(insert(NEW, 20 * MIB)), 429, "there may be room once the graph has moved");
    bench.commit(Command::Stabilize(MATCHING, handover.saved_as.unwrap()));
    assert!(!bench.ledger.board().holds_back(handover) && bench.ledger.fullness() < 1.0);
}

#[test]
fn a_cell_never_gets_more_than_its_layout_was_made_for_whatever_room_its_node_has() {
    let mut bench = bench(MIB, false);
    let node = NodeEntry { memory_bytes: 1024 * MIB, ..bench.plan.entry(NodeId(0)).unwrap() };
    let resized = vec![(node.id, node.memory_bytes, bench.plan.budget_for(&node))];
    assert_eq!(bench.commit(Command::Resize(resized)), Answer::Noted);
    assert_eq!([100, 20].map(|mib| regrid(&mut bench, mib * MIB)), [Answer::Declined, Answer::Noted]);
}

#[test]
fn updates_that_overtake_the_entry_count_against_the_new_layout() {
    let mut bench = bench(MIB, false);
    (0..10).for_each(|_| drop(bench.save(insert(MATCHING, 1))));
    assert_eq!(regrid(&mut bench, 25 * MIB), Answer::Declined);
}

#[test]
fn an_open_manual_batch_goes_to_the_new_layout_and_stays_open() {
    let mut bench = bench(MIB, true);
    bench.save(delete(MATCHING)).unwrap();
    let saved_at = LogIndex(bench.ledger.stamp().committed);
    regrid(&mut bench, MIB);
    let stretch = bench.ledger.stretch(NEW, bench.ledger.board().measures[&NEW].stable.closed_at).unwrap();
    assert!(matches!(stretch.marks[..], [(_, Mark::Closed(job)), (at, _)] if (job.batch, at) == (Batch(1), saved_at)));
    assert_eq!((stretch.formers, bench.ledger.open_batch()), (vec![(MATCHING, saved_at.0 + 1)], Batch(2)));
}

#[test]
fn deletes_that_a_new_layout_has_inherited_give_their_room_back() {
    let mut bench = bench(MIB, true);
    bench.save(delete(MATCHING)).unwrap();
    assert_eq!(regrid(&mut bench, 20 * MIB), Answer::Noted);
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
        assert_eq!(regrid(&mut bench, MIB), Answer::Noted);
        bench.commit(Command::Publish(report(NEW, Batch(1), MIB)));
        bench.commit(Command::Halt(NEW));
        bench.save(delete(NEW)).unwrap();
        let batch = bench.try_close(false).unwrap();
        bench.commit(Command::Publish(report(BETWEENNESS, batch, 0)));
        assert_eq!((bench.ledger.newest_job(NEW), bench.ledger.open_batch()), (Batch(1), batch.next()));
        is_written_to.then(|| bench.save(delete(BETWEENNESS)).unwrap());
        bench.commit(Command::Stabilize(NEW, Batch(1)));
        assert_eq!(bench.ledger.newest_job(NEW), if is_written_to { Batch(1) } else { batch.next() });
    }
}

#[test]
fn so_does_one_whose_job_has_had_to_wait_for_room_among_the_results() {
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
    let open = bench.ledger.open_batch();
    assert_eq!(bench.ledger.newest_job(MATCHING), stuck);
    (0..2).for_each(|_| bench.pass_ms(70_000));
    assert_eq!(bench.ledger.newest_job(MATCHING), open);
}

#[test]
fn a_drop_in_the_middle_takes_both_layouts() {
    let mut bench = bench(20 * MIB, false);
    regrid(&mut bench, 20 * MIB);
    let call = roundhouse_protocol::DropGraph { name: "compat".into(), ..Default::default() };
    assert_eq!(bench.commit(Command::Drop(call)), Answer::Dropped(Ok(())));
    assert_eq!((bench.ledger.find("compat"), bench.ledger.measures().count(), handover(&bench)), (None, 1, None));
}

#[test]
fn a_forced_recovery_numbers_layouts_afresh_and_renames_what_is_unproved() {
    let mut bench = bench(20 * MIB, false);
    let last = bench.save(delete(MATCHING)).unwrap().batch;
    regrid(&mut bench, 20 * MIB);
    bench.commit(Command::Begin(1));
    let (board, to) = (bench.ledger.board(), bench.ledger.find("compat").unwrap());
    let (old, new) = (&board.measures[&MATCHING], &board.measures[&to]);
    assert_eq!((new.graph.since, new.pending), (last.in_generation(1), Some(last.in_generation(1))));
    assert_eq!([old.pending, board.handover_to(to).unwrap().saved_as], [Some(bench.ledger.open_batch()); 2]);
    assert!(board.next_measure > to && to.0 > 1_000_000);
}

#[test]
fn a_graph_that_has_had_no_job_is_simply_replaced_and_counted_once() {
    let mut bench = Bench::new(Cluster { manual_batches: true, ..Cluster::of_size(3) });
    bench.save(insert(MATCHING, 20 * MIB)).unwrap();
    assert_eq!(regrid(&mut bench, 20 * MIB), Answer::Noted);
    assert!(!bench.ledger.has(MATCHING) && handover(&bench).is_none() && bench.ledger.fullness() < 1.0);
}

#[test]
fn a_graph_that_is_moving_counts_once_against_the_most_graphs() {
    let mut bench = bench(MIB, false);
    assert_eq!(regrid(&mut bench, MIB), Answer::Noted);
    let (layout, policy) = bench.plan.shape(true, Grid::new(1, 1));
    let definition = bench.plan.first_graph(MATCHING).definition;
    let is_created = |number: &u32| {
        let (name, definition) = (format!("g{number}"), definition.clone());
        let new = NewGraph { name, definition, layout, policy, empty: outcome(0), ticket: None, placing: None };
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
    let (layout, policy) = bench.ledger.first_shape(&bench.plan, false);
    let state = bench.ledger.graph_state("compat").unwrap();
    let new = NewGraph {
        name: "other".into(),
        definition: state.definition.clone(),
        layout,
        policy,
        empty: outcome(0),
        ticket: None,
        placing: None,
    };
    assert!(matches!(bench.commit(Command::Create(Box::new(new), Vec::new())), Answer::Created(Ok(_))));

    assert_eq!(regrid(&mut bench, MIB), Answer::Noted);
    bench.ledger = postcard::from_bytes(&postcard::to_stdvec(&bench.ledger).unwrap()).unwrap();
    let heir = bench.ledger.heir(MATCHING).unwrap();
    assert_eq!(bench.ledger.graph_state("compat").unwrap().id, state.id);
    assert_eq!([MATCHING, heir].map(|layout| bench.ledger.newest_job(layout)), [claimed.batch; 2]);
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
    bench.commit(Command::Adopt(MATCHING, Batch(9), None));
    assert_eq!(bench.ledger.board().measures[&MATCHING].stable.batch, Batch(9));
    // An update keeps the new generation from closing a batch by itself.
    bench.save(delete(MATCHING)).unwrap();
    bench.commit(Command::Begin(1));
    assert_eq!(
        regrid(&mut bench, MIB),
        Answer::Declined,
        "the cells would never come to the batch that they are to export"
    );
    bench.run(false, [MIB, 0]);
    assert_eq!(regrid(&mut bench, MIB), Answer::Noted);
}
