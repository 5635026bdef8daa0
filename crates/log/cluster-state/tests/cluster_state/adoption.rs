//! Which of the lost history's files a graph goes on from, after a forced recovery.

use std::sync::Arc;

use roundhouse_cluster_state::{
    AdoptedNeed, Answer, Assignment, Closing, Command, Mark, MigrationPlan, Move, Obstacle, Remains, Task,
    keep_one_side,
};
use roundhouse_model::{Batch, CellId, Grid, LayoutId, NodeId};
use roundhouse_plan::budget::MIB;
use roundhouse_plan::{BETWEENNESS, Cluster, MATCHING};
use roundhouse_protocol::{
    Holding, Inventory, LayoutPlacement, NotedLayout, Provenance, Receipt, Refusal, Request, Ticket,
};
use roundhouse_rounds::Need;

use crate::bench::{Bench, delete, from, insert, report};
use crate::crew::Crew;
use crate::migration::{NEW, bench, migration_plan, migration_plan_from};
use crate::tail::create;

pub const LOST_BATCH: Batch = Batch(5);

/// Recovers from only the files of `noted`, and says what becomes of a write to each graph.
fn statuses_after(crew: &mut Crew, noted: NotedLayout, are_exports: bool) -> [u16; 2] {
    let cells = (0..).map(CellId).take(noted.part.checkpoint_replicas.len());
    let checkpoints = Vec::from_iter(cells.map(|cell| Holding { measure: noted.measure, cell, batch: LOST_BATCH }));
    let exports = if are_exports { checkpoints.clone() } else { Vec::new() };
    let mut remains = Remains::default();
    remains.add(Inventory { checkpoints, exports, layouts: Some(vec![noted]), ..Inventory::default() });
    crew.bench.recover(&remains, 1);
    ["compat", "routes"].map(|name| crew.bench.status(delete(crew.bench.cluster_state.find(name).unwrap())))
}

fn part(crew: &Crew) -> LayoutPlacement {
    crew.bench.cluster_state.placement().measures[&MATCHING].clone()
}

#[test]
fn an_export_is_not_taken_for_a_checkpoint() {
    for (are_exports, statuses) in [(false, [200, 429]), (true, [429, 429])] {
        let mut crew = Crew::new(Cluster::of_size(3), 0);
        let noted = NotedLayout { measure: MATCHING, part: part(&crew) };
        assert_eq!(statuses_after(&mut crew, noted, are_exports), statuses);
        assert_eq!(part(&crew).stable.batch == LOST_BATCH, !are_exports);
    }
}

#[test]
fn a_new_layout_goes_to_its_own_graph_and_finds_nodes_although_its_own_have_left() {
    let mut crew = Crew::new(Cluster::of_size(3), 0);
    let (mut part, measure) = (part(&crew), LayoutId(7));
    Arc::make_mut(&mut part.graph).former_ids = vec![MATCHING];
    let places = part.replica_nodes.iter_mut().chain(&mut part.checkpoint_replicas).chain(&mut part.relays);
    places.for_each(|nodes| *nodes = vec![NodeId(9)]);
    assert_eq!(statuses_after(&mut crew, NotedLayout { measure, part }, false), [200, 429]);
    crew.run_ms(10_000);
    let part = &crew.bench.cluster_state.placement().measures[&measure];
    assert!(
        part.stable.batch == LOST_BATCH && part.checkpoint_replicas.iter().all(|nodes| nodes.len() == 3),
        "{part:?}"
    );
}

/// A cluster state whose matching has a stable checkpoint.
pub fn checkpointed(manual_batches: bool) -> Bench {
    let mut bench = bench(2 * MIB, manual_batches);
    let batch = bench.run(false, [MIB, 0]);
    bench.commit(Command::Checkpoint(MATCHING));
    bench.commit(Command::Stabilize(MATCHING, batch));
    bench
}

#[test]
fn after_a_rollback_a_graph_that_lacks_its_checkpoint_takes_none_of_the_other_side() {
    let mut bench = checkpointed(false);
    bench.commit(Command::NoteRollback(NodeId(2)));
    let part = bench.cluster_state.placement().measures[&MATCHING].clone();
    assert_ne!(recover(&mut bench, MATCHING, part).1, LOST_BATCH, "it goes on from the other side");
}

fn ending_in_a_move() -> Bench {
    let mut bench = checkpointed(false);
    migration_plan(&mut bench, MIB);
    assert!(bench.cluster_state.placement().measures[&MATCHING].has_checkpoint() && bench.cluster_state.has(NEW));
    bench
}

pub fn remains_of(measure: LayoutId, part: LayoutPlacement) -> Remains {
    remains_at(measure, part, LOST_BATCH)
}

fn remains_at(measure: LayoutId, part: LayoutPlacement, batch: Batch) -> Remains {
    let cells = (0..).map(CellId).take(part.checkpoint_replicas.len());
    let checkpoints = Vec::from_iter(cells.map(|cell| Holding { measure, cell, batch }));
    let (mut remains, noted) = (Remains::default(), part.graph.needs_note().then_some(NotedLayout { measure, part }));
    remains.add(Inventory { checkpoints, layouts: Some(Vec::from_iter(noted)), ..Inventory::default() });
    remains
}

/// Recovers from the checkpoints of one layout, and returns the matching's number and stable batch after that.
pub fn recover(bench: &mut Bench, measure: LayoutId, part: LayoutPlacement) -> (LayoutId, Batch) {
    bench.recover(&remains_of(measure, part), 1);
    let measure = bench.cluster_state.find("compat").unwrap();
    (measure, bench.cluster_state.placement().measures[&measure].stable.batch)
}

#[test]
fn a_move_that_was_never_committed_gets_no_files_of_another_that_was_given_its_number() {
    let mut bench = ending_in_a_move();
    let mut others = bench.cluster_state.placement().measures[&NEW].clone();
    Arc::make_mut(&mut others.graph).name = "other".into();
    let (measure, stable) = recover(&mut bench, NEW, others);
    assert_eq!(stable, Batch(0), "it has adopted another graph");
    assert_ne!(measure, NEW, "its import would be named like the other's");
}

#[test]
fn a_move_that_was_never_committed_does_not_hide_its_graphs_checkpoints() {
    for (measure, like) in [(MATCHING, MATCHING), (NEW, MATCHING), (NEW, NEW), (NEW.next(), NEW)] {
        let mut bench = ending_in_a_move();
        let mut part = bench.cluster_state.placement().measures[&like].clone();
        Arc::make_mut(&mut part.graph).former_ids = Vec::from_iter((measure != MATCHING).then_some(MATCHING));
        let layout = part.graph.layout;
        assert_eq!(recover(&mut bench, measure, part), (measure, LOST_BATCH));
        assert_eq!(bench.cluster_state.placement().measures[&measure].graph.layout, layout);
    }
}

#[test]
fn an_uncommitted_move_does_not_hide_a_checkpoint_that_was_pending_when_it_began() {
    let mut bench = checkpointed(false);
    assert_eq!([MIB, MIB, MIB / 2].map(|bytes| bench.run(false, [bytes, 0]))[2], LOST_BATCH);
    bench.commit(Command::Checkpoint(MATCHING));
    bench.save(delete(MATCHING)).unwrap();
    migration_plan(&mut bench, MIB);
    let part = bench.cluster_state.placement().measures[&MATCHING].clone();
    let (measure, _) = recover(&mut bench, MATCHING, part);
    assert_eq!(bench.status(delete(measure)), 200, "it is stranded");
    assert_eq!(bench.cluster_state.placement().measures[&MATCHING].stable.batch, LOST_BATCH);
}

#[test]
fn an_uncommitted_move_does_not_hide_a_checkpoint_whose_result_the_log_has_missed() {
    let mut bench = checkpointed(false);
    (0..2).for_each(|_| _ = bench.run(false, [MIB, 0]));
    let closed =
        bench.commit(Command::Close(Closing { saving: vec![MATCHING], is_for_backup: true, ..Closing::default() }));
    assert_eq!((closed, migration_plan(&mut bench, MIB)), (Answer::Closed(Ok(LOST_BATCH)), Answer::Noted));
    let part = bench.cluster_state.placement().measures[&MATCHING].clone();
    let (measure, _) = recover(&mut bench, MATCHING, part);
    assert_eq!(bench.status(delete(measure)), 200, "it is stranded");
}

#[test]
fn an_uncommitted_move_does_not_hide_a_new_graph_that_was_given_its_number() {
    for number in [NEW.next(), NEW] {
        let mut bench = ending_in_a_move();
        let mut others = bench.cluster_state.placement().measures[&NEW].clone();
        Arc::make_mut(&mut others.graph).name = "other".into();
        bench.recover(&remains_of(number, others), 1);
        assert_eq!(bench.cluster_state.find("other"), Some(number), "it does not come back");
    }
}

/// The first recovery keeps a log whose `end` gives a number to the graph "other". The second keeps the log that the first has
/// given up, in which the matching has that number and a checkpoint.
fn recover_twice(end: impl Fn(&mut Bench)) {
    let (mut kept, mut given_up) = (checkpointed(false), ending_in_a_move());
    end(&mut kept);
    let number = kept.cluster_state.find("other").unwrap();
    (NEW.0..number.0).for_each(|refused| drop(given_up.commit(Command::Reimport(LayoutId(refused)))));
    given_up.cluster_state = given_up.adopting(number, LOST_BATCH, None).cluster_state().clone();
    assert!(given_up.cluster_state.placement().measures[&number].has_checkpoint());

    kept.commit(Command::Begin(1));
    let other = kept.cluster_state.find("other").unwrap();
    let remains =
        remains_at(other, kept.cluster_state.placement().measures[&other].clone(), kept.cluster_state.open_batch());
    given_up.recover(&remains, 2);
    assert_eq!(given_up.cluster_state.find("other"), Some(other), "it does not come back");
}

#[test]
fn an_uncommitted_move_does_not_hide_a_graph_whose_number_has_a_checkpoint_in_this_log() {
    recover_twice(|bench| _ = create(bench, "other"));
}

#[test]
fn an_uncommitted_move_does_not_hide_a_graph_that_moved_to_its_number_while_empty() {
    recover_twice(|bench| {
        let from = create(bench, "other");
        assert_eq!(migration_plan_from(bench, from, 0), Answer::Noted);
    });
}

#[test]
fn an_uncommitted_move_does_not_hide_a_graph_that_got_its_number_by_a_second_import() {
    recover_twice(|bench| {
        let from = create(bench, "other");
        let batch = bench.save(delete(from)).unwrap().batch;
        assert_eq!(migration_plan_from(bench, from, MIB), Answer::Noted);
        bench.commit(Command::Publish(report(from, batch, MIB)));
        bench.commit(Command::SaveExport(from, Vec::new()));
        bench.commit(Command::Stabilize(from, bench.cluster_state.open_batch()));
        assert!(bench.cluster_state.placement().measures[&from].replica_nodes.is_empty());
        bench.commit(Command::Reimport(from.next()));
    });
}

/// A new number has the workers drop the files of the old one, which a second recovery from a longer log may need.
#[test]
fn a_layout_keeps_a_number_that_the_result_of_another_graph_proves() {
    for has_moved in [false, true] {
        let mut bench = checkpointed(false);
        let first = create(&mut bench, "other");
        has_moved.then(|| migration_plan_from(&mut bench, first, 0));
        let number = bench.cluster_state.find("other").unwrap();
        let (batch, joining) =
            (bench.cluster_state.open_batch(), [MATCHING].into_iter().chain(has_moved.then_some(number)));
        bench.commit(Command::Close(Closing { joining: joining.collect(), ..Closing::default() }));
        bench.commit(Command::Publish(report(MATCHING, batch, MIB)));
        bench.commit(Command::Begin(1));
        assert_eq!((bench.cluster_state.find("other"), number != first), (Some(number), has_moved));
    }
}

/// The matching adopts a checkpoint that takes most of the room, and `measure` is sent as much before any result says so.
fn insert_after_an_adoption(measure: LayoutId) {
    for manual_batches in [false, true] {
        let mut bench = Bench::new(Cluster { manual_batches, quota_bytes_max: Some(4 * MIB), ..Cluster::of_size(1) });
        bench.adopt(LOST_BATCH, None, 1);
        (!manual_batches).then(|| bench.try_close(false));
        bench.status(insert(measure, 3 * MIB));
        bench.commit(Command::Publish(report(MATCHING, bench.cluster_state.newest_job(MATCHING), 3 * MIB)));
        assert_eq!(bench.status(insert(measure, MIB / 8)), 200, "too much room was given out");
    }
}

#[test]
fn a_graph_gets_no_room_that_its_adopted_checkpoint_has_taken() {
    insert_after_an_adoption(MATCHING);
}

#[test]
fn no_other_graph_gets_room_that_an_adopted_checkpoint_has_taken() {
    insert_after_an_adoption(BETWEENNESS);
}

#[test]
fn in_an_open_manual_batch_the_cells_are_asked_what_it_has_taken() {
    let mut bench = Bench::new(Cluster { manual_batches: true, quota_bytes_max: Some(4 * MIB), ..Cluster::of_size(1) });
    bench.save(delete(BETWEENNESS)).unwrap();
    bench.adopt(LOST_BATCH, None, 1);
    assert_eq!([MATCHING, BETWEENNESS].map(|measure| bench.status(insert(measure, 3 * MIB))), [429, 429]);
    bench.cluster_state.remedies(Obstacle::Unweighed).into_iter().for_each(|remedy| drop(bench.commit(remedy)));
    let need = Need { cell_bytes: 3 * MIB, ..Need::default() };
    bench.commit(Command::Weighed(MATCHING, bench.cluster_state.usage_probe(MATCHING).unwrap(), need));
    assert_eq!([3 * MIB, MIB / 8].map(|bytes| bench.status(insert(BETWEENNESS, bytes))), [507, 200]);
}

#[test]
fn no_graph_waits_in_an_open_manual_batch_for_an_adopted_checkpoint_that_keeps_failing() {
    let mut bench = Bench::upgraded(Cluster { manual_batches: true, ..Cluster::of_size(1) });
    bench.save(delete(BETWEENNESS)).unwrap();
    bench.adopt(LOST_BATCH, None, 1);
    assert_eq!(bench.status(insert(BETWEENNESS, 100)), 429);
    bench.commit(Command::Halt(MATCHING));
    assert_eq!(bench.status(insert(BETWEENNESS, 100)), 200);
}

#[test]
fn no_graph_waits_in_an_open_manual_batch_for_an_adopted_checkpoint_that_finds_no_room() {
    let status = |start: fn(Cluster) -> Bench| {
        let mut cluster = Cluster { manual_batches: true, ..Cluster::of_size(3) };
        cluster.nodes[0].memory_bytes = Some(256 * MIB);
        let mut bench = start(cluster);
        bench.save(delete(BETWEENNESS)).unwrap();
        let mut draft = bench.adopting(MATCHING, LOST_BATCH, None);
        draft.fit(1, &measured(Some(60 * MIB)));
        bench.commit(draft.finish(1));
        let nodes = bench.cluster_state.placement().measures[&MATCHING].replica_nodes.concat();
        assert_eq!(nodes, [NodeId(0)], "just one of its three cells fits");
        bench.status(insert(BETWEENNESS, 100))
    };
    assert_eq!([status(Bench::new), status(Bench::upgraded)], [429, 200], "older formats replay as they ran");
}

/// Whether a recovery may take a file that names no position, of a batch after the log's end, which `is_upgraded` or not.
fn takes_a_file_without_a_position(is_upgraded: bool) -> bool {
    let bench = if is_upgraded { Bench::upgraded } else { Bench::new }(Cluster::of_size(1));
    let file = Holding { measure: MATCHING, cell: CellId(0), batch: LOST_BATCH };
    let provenances = vec![(file, Provenance::default())];
    let mut inventory = Inventory { checkpoints: vec![file], provenances, ..Inventory::default() };
    keep_one_side(Some(&bench.cluster_state), &mut [&mut inventory]);
    !inventory.checkpoints.is_empty()
}

#[test]
fn a_file_of_an_older_release_is_of_another_history_if_its_batch_is_after_the_upgrade() {
    assert!(!takes_a_file_without_a_position(true));
}

/// Expected to fail: see docs/known-issues.md. This file has the same bytes whether or not the log leads to it.
#[test]
#[should_panic = "the other side's file is taken"]
fn a_file_of_another_history_is_left_out_although_neither_has_positions() {
    assert!(!takes_a_file_without_a_position(false), "the other side's file is taken");
}

/// A node of 4 MiB, of which betweenness has 3, on which the matching has adopted a checkpoint with that `need`.
fn adopt_beside_a_large_graph(need_bytes: Option<u64>) -> Bench {
    let mut bench = Bench::new(Cluster { quota_bytes_max: Some(4 * MIB), ..Cluster::of_size(1) });
    bench.save(insert(BETWEENNESS, 3 * MIB)).unwrap();
    bench.run(false, [0, 3 * MIB]);
    let mut draft = bench.adopting(MATCHING, LOST_BATCH, None);
    assert_eq!(draft.cluster_state().unmeasured_adoptions(1), [MATCHING]);
    draft.fit(1, &measured(need_bytes));
    bench.commit(draft.finish(1));
    bench
}

fn measured(need_bytes: Option<u64>) -> Vec<AdoptedNeed> {
    let need = need_bytes.map(|cell_bytes| Need { cell_bytes, ..Need::default() });
    vec![(MATCHING, LOST_BATCH, need)]
}

/// Offers the matching's cell to the node, and says whether that runs it then.
fn is_run_once_offered(bench: &mut Bench) -> bool {
    bench.commit(Command::Place(vec![Move::Give(
        NodeId(0),
        Assignment { measure: MATCHING, task: Task::Run, number: 0 },
    )]));
    assert!(bench.cluster_state.fullness() <= 1.0, "it does not fit");
    !bench.cluster_state.placement().measures[&MATCHING].replica_nodes[0].is_empty()
}

#[test]
fn an_adopted_checkpoint_is_run_only_by_a_node_that_has_room_for_it() {
    let is_run = |need_bytes| is_run_once_offered(&mut adopt_beside_a_large_graph(Some(need_bytes)));
    assert_eq!([MIB / 2, 3 * MIB].map(is_run), [true, false]);
}

#[test]
fn an_adopted_checkpoint_that_could_not_be_measured_is_not_run_until_it_has_been() {
    let mut bench = adopt_beside_a_large_graph(None);
    assert!(!is_run_once_offered(&mut bench));
    bench.commit(Command::FitAdopted(1, measured(Some(MIB / 2))));
    assert!(is_run_once_offered(&mut bench));
    bench.commit(Command::FitAdopted(1, measured(None)));
    assert!(is_run_once_offered(&mut bench), "a late entry has taken a running cell away");
}

/// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic = "the room is given out twice"]
fn the_room_in_which_a_late_checkpoint_is_measured_is_kept_for_it() {
    let mut bench = adopt_beside_a_large_graph(None);
    let lent_bytes = bench.cluster_state.room_to_measure(NodeId(0), 1);
    bench.status(insert(BETWEENNESS, MIB / 4));
    assert!(bench.cluster_state.room_to_measure(NodeId(0), 1) >= lent_bytes, "the room is given out twice");
}

/// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic = "too little is reserved"]
fn inserts_for_two_cells_keep_their_room_if_they_are_replayed_on_one() {
    let fullness_after = |cells: [CellId; 2]| {
        let mut bench = checkpointed(false);
        (0..2).for_each(|_| _ = bench.run(false, [MIB, 0]));
        assert_eq!(crate::sources::close_with_checkpoint(&mut bench), LOST_BATCH);
        let part = bench.cluster_state.placement().measures[&MATCHING].clone();
        let (layout, policy) = bench.plan.shape(true, Grid::new(1, 2));
        let tasks = |cell| [Task::Run, Task::Relay, Task::Keep].map(|task| (NodeId(1), task, cell));
        let (placement, need) = ([tasks(0), tasks(1)].concat(), Need { cell_bytes: MIB, ..Need::default() });
        let plan = MigrationPlan { from: MATCHING, layout, policy, placement, need, saved_updates: 1, update_bytes: 0 };
        assert_eq!(bench.commit(Command::MigrationPlan(Box::new(plan))), Answer::Noted);
        for cell in cells {
            bench.save(Request { reserve_bytes: vec![(cell, MIB)], ..insert(NEW, 0) }).unwrap();
        }
        // The move was never committed, and the lost history has made another, to one cell.
        let mut moved = part;
        Arc::make_mut(&mut moved.graph).former_ids = vec![MATCHING];
        assert_eq!(recover(&mut bench, NEW, moved), (NEW, LOST_BATCH));
        bench.cluster_state.fullness()
    };
    let (apart, together) = (fullness_after([0, 1].map(CellId)), fullness_after([0, 0].map(CellId)));
    assert!(apart >= together, "too little is reserved");
}

#[test]
fn a_graph_that_had_halted_gets_manual_batches_again_once_it_has_adopted_a_checkpoint() {
    let mut bench = checkpointed(true);
    bench.try_close(false).unwrap();
    bench.commit(Command::Halt(MATCHING));
    let part = bench.cluster_state.placement().measures[&MATCHING].clone();
    assert_eq!(recover(&mut bench, MATCHING, part), (MATCHING, LOST_BATCH));
    let batch = bench.try_close(false).unwrap();
    assert_eq!(bench.cluster_state.newest_job(MATCHING), batch);
}

#[test]
fn a_halted_graphs_relays_are_fed_the_job_that_it_was_owed_once_it_adopts_a_checkpoint() {
    let mut bench = checkpointed(true);
    bench.try_close(false).unwrap();
    bench.commit(Command::Halt(MATCHING));
    bench.commit(Command::Begin(1));
    bench.adopt(LOST_BATCH.in_generation(1), None, 2);
    let after = bench.cluster_state.placement().measures[&MATCHING].stable.closed_at;
    for (_, mark) in bench.cluster_state.stretch(MATCHING, after).unwrap().marks {
        let Mark::Closed(job) = mark else { continue };
        bench.commit(Command::Publish(report(MATCHING, job.batch, MIB)));
    }
    assert_eq!(bench.cluster_state.newest(MATCHING).generation(), 2);
}

#[test]
fn a_graph_stays_where_it_is_until_a_result_says_how_large_the_adopted_checkpoint_is() {
    let mut bench = checkpointed(false);
    let part = bench.cluster_state.placement().measures[&MATCHING].clone();
    recover(&mut bench, MATCHING, part);
    let batch = bench.try_close(false).unwrap();
    assert_eq!(migration_plan(&mut bench, MIB), Answer::Declined);
    bench.commit(Command::Publish(report(MATCHING, batch, MIB)));
    assert_eq!(migration_plan(&mut bench, MIB), Answer::Noted);
}

#[test]
fn every_generation_has_numbers_of_its_own_for_its_layouts() {
    let (mut crew, mut last) = (Crew::new(Cluster::of_size(3), 0), 0);
    for generation in [1, 100, 101, 429, 430, 431, u16::MAX - 1, u16::MAX] {
        crew.bench.commit(Command::Begin(generation));
        let LayoutId(first) = crew.bench.cluster_state.placement().next_measure;
        assert!(first - last >= 50_000 && u32::MAX - first >= 50_000, "generation {generation} begins at {first}");
        last = first;
    }
}

/// The log ends at its cut. A later checkpoint had let that pass an update, and only a node that was given up has that one.
#[test]
fn a_checkpoint_that_was_pending_at_the_cut_is_not_taken_without_the_updates_after_it() {
    let mut bench = checkpointed(false);
    let pending = bench.run(false, [MIB, 0]);
    bench.commit(Command::Checkpoint(MATCHING));
    let update = bench.save(delete(MATCHING)).unwrap();
    let cell_count = bench.cluster_state.placement().measures[&MATCHING].checkpoint_replicas.len();
    let inventory = |batch| {
        let cells = (0..).map(CellId).take(cell_count);
        let checkpoints = Vec::from_iter(cells.map(|cell| Holding { measure: MATCHING, cell, batch }));
        Inventory { checkpoints, layouts: Some(Vec::new()), ..Inventory::default() }
    };
    let mut adopted = |remains: &Remains, cut| {
        let stable = bench.merging(remains, cut).cluster_state().placement().measures[&MATCHING].stable.batch;
        Some(stable).filter(|&stable| stable >= pending)
    };
    let mut remains = Remains::default();
    remains.add(inventory(pending));
    assert_eq!([0, u64::MAX].map(|cut| adopted(&remains, cut)), [Some(pending), None]);
    remains.add_given_up(inventory(update.batch));
    assert_eq!([0, u64::MAX].map(|cut| adopted(&remains, cut)), [Some(pending), Some(update.batch)]);
}

#[test]
fn a_repeat_is_applied_if_an_adopted_checkpoint_may_lack_the_request_and_only_then() {
    let mut bench = checkpointed(false);
    let request = |name, measure| from(name, 1, 0, delete(measure));
    let proved = bench.save(request("proved", MATCHING)).unwrap();
    bench.run(false, [MIB, 0]);
    let [dropped, kept] =
        [request("dropped", MATCHING), request("kept", BETWEENNESS)].map(|it| bench.save(it).unwrap());
    bench.adopt(LOST_BATCH, None, 1);
    assert_eq!(
        [request("proved", MATCHING), request("kept", BETWEENNESS)].map(|it| bench.save(it)),
        [Ok(proved), Ok(Receipt { batch: kept.batch.in_generation(1), ..kept })]
    );
    let anew = bench.save(request("dropped", MATCHING)).unwrap();
    assert_ne!(anew, dropped, "it is acknowledged, and in no result");
    assert_eq!(bench.save(request("dropped", MATCHING)), Ok(anew));
}

/// A recovery from a log that lacks the `requests`, with a checkpoint of the matching that has them. It gives their receipts too.
fn adopting_requests(requests: impl IntoIterator<Item = Request>) -> (Bench, Vec<Receipt>) {
    let [mut lost, mut bench] = [(); 2].map(|()| Bench::upgraded(Cluster::of_size(3)));
    let receipts = requests.into_iter().map(|request| lost.save(request).unwrap()).collect();
    let batch = crate::sources::close_with_checkpoint(&mut lost);
    lost.save(from("late", 1, 0, delete(MATCHING))).unwrap();
    bench.adopt(batch, lost.cluster_state.checkpoint_positions(MATCHING, batch), 1);
    (bench, receipts)
}

#[test]
fn a_request_that_only_the_adopted_checkpoint_has_is_not_applied_again() {
    let write = |name, seq| from(name, seq, 0, delete(MATCHING));
    let (mut bench, receipts) = adopting_requests([
        write("whole", 1),
        from("gap", 1, 1, delete(BETWEENNESS)),
        write("gap", 2),
        write("old", 1),
    ]);
    assert_eq!([write("whole", 1), write("gap", 2)].map(|it| bench.save(it)), [Ok(receipts[0]), Ok(receipts[2])]);
    assert!(!bench.cluster_state.has_unclosed_updates());
    assert_eq!([write("whole", 2), write("gap", 3)].map(|it| bench.status(it)), [200, 409]);
    assert_eq!(bench.save(write("late", 1)).unwrap().batch.generation(), 1);
    bench.pass_ms(80 * 60_000);
    assert_eq!(bench.save(write("old", 1)).unwrap().batch.generation(), 1, "a name is free after its hour");
}

#[test]
fn the_new_tickets_say_whether_a_repeat_could_pass_for_a_new_request() {
    for (count, has_forgotten) in [(128, false), (129, true), (1000, true)] {
        let write = |number| from(&format!("p{number}"), 1, 0, delete(MATCHING));
        let (mut bench, _) = adopting_requests((0..count).map(write));
        let refusal = bench.save(Request { ticket: Some(Ticket::Held(1)), ..write(count) });
        let Err(Refusal::Void { ticket }) = refusal else { panic!("{refusal:?}") };
        assert_eq!((ticket >= 1_500_000_000_000, bench.cluster_state.recovery_number()), (has_forgotten, 1));
    }
}

#[test]
fn claims_push_no_write_out_of_a_checkpoint() {
    let write = |number| from(&format!("p{number}"), 1, 0, delete(MATCHING));
    let requests = (0..200).map(|number| Request { job_share: (number > 0).into(), ..write(number) });
    let (mut bench, receipts) = adopting_requests(requests);
    assert_eq!(bench.save(write(0)), Ok(receipts[0]));
}

#[test]
fn a_write_after_a_recovery_pushes_no_adopted_claim_out() {
    let request = |number: u64| Request {
        job_share: (number < 70).into(),
        ..from(&format!("p{number}"), 1, 0, delete(MATCHING))
    };
    let (mut bench, receipts) = adopting_requests((0..140).map(request));
    bench.save(request(140)).unwrap();
    assert_eq!(bench.save(request(0)), Ok(receipts[0]));
}

#[test]
fn producers_that_come_after_a_recovery_push_no_adopted_record_out() {
    let request = |number: u64| Request {
        job_share: (number % 2 == 1).into(),
        ..from(&format!("p{number}"), 1, 0, delete(MATCHING))
    };
    let (mut bench, receipts) = adopting_requests((0..4).map(request));
    for number in 4..600 {
        bench.save(request(number)).unwrap();
    }
    assert_eq!(Vec::from_iter((0..4).map(|number| bench.save(request(number)).unwrap())), receipts);
}

#[test]
fn the_first_of_two_requests_that_only_a_checkpoint_has_is_refused_as_it_was_before_the_recovery() {
    let write = |seq| from("pair", seq, 0, delete(MATCHING));
    let (mut bench, receipts) = adopting_requests([write(1), write(2)]);
    assert_eq!(bench.status(write(1)), 409, "it is applied twice");
    assert_eq!(bench.save(write(2)), Ok(receipts[1]));
    assert!(!bench.cluster_state.has_unclosed_updates());
}

/// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic = "it is applied twice"]
fn a_checkpoint_knows_the_last_request_of_every_producer() {
    let write = |number| from(&format!("p{number}"), 1, 0, delete(MATCHING));
    let (mut bench, receipts) = adopting_requests((0..200).map(write));
    assert_eq!(bench.save(write(0)), Ok(receipts[0]), "it is applied twice");
}

#[test]
fn an_adopted_checkpoint_of_a_later_generation_may_lack_even_a_request_that_was_published() {
    let mut bench = checkpointed(false);
    let request = || from("p", 1, 0, delete(MATCHING));
    let first = bench.save(request()).unwrap();
    bench.run(false, [MIB, 0]);
    bench.adopt(LOST_BATCH.in_generation(1), None, 2);
    // A further recovery does not end the doubt.
    bench.adopt(Batch(LOST_BATCH.0 + 9).in_generation(2), None, 3);
    assert_ne!(bench.save(request()).unwrap(), first, "it is acknowledged, and in no result");
}

#[test]
fn a_recovery_is_declined_if_an_entry_has_come_since_its_draft_and_a_step_alone_does_nothing() {
    let (mut bench, adoption) = (checkpointed(false), Command::Adopt(MATCHING, LOST_BATCH, None));
    let recovery = bench.adopting(MATCHING, LOST_BATCH, None).finish(1);
    let placement = bench.cluster_state.placement().clone();
    assert_eq!([adoption, recovery].map(|it| bench.commit(it)), [Answer::Noted, Answer::Declined]);
    assert_eq!((bench.cluster_state.placement(), bench.cluster_state.recovery_number()), (&placement, 0));
}
