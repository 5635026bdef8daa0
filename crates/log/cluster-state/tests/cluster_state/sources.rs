//! A source's position moves with its updates, once, and is never forgotten by itself.

use roundhouse_cluster_state::leader::{Pace, Turn};
use roundhouse_cluster_state::{Answer, Closing, Command, Remains};
use roundhouse_model::{Batch, CellId, LayoutId};
use roundhouse_plan::budget::MIB;
use roundhouse_plan::{BETWEENNESS, Cluster, MATCHING};
use roundhouse_protocol::{Holding, Inventory, NotedLayout, Provenance, Refusal, Request, SourceStep};

use crate::bench::{Bench, delete, insert, report};
use crate::migration::{NEW, bench, migration_plan};

fn step(name: &str, version: u64, position: &str) -> SourceStep {
    SourceStep { name: name.into(), version, position: Some(position.into()), fingerprint: 7, is_unawaited: false }
}

fn read(step: SourceStep) -> Request {
    Request { source: Some(step), ..delete(MATCHING) }
}

fn position(bench: &Bench, measure: LayoutId) -> Option<&str> {
    bench.cluster_state.source(measure, "s").map(|state| state.position.as_str())
}

#[test]
fn of_two_requests_from_one_version_only_the_first_is_applied_however_late_the_second_comes() {
    let mut bench = Bench::new(Cluster::of_size(1));
    let receipt = bench.save(read(step("s", 0, "a"))).unwrap();
    bench.pass_ms(40 * 24 * 3_600_000);
    assert_eq!(bench.save(read(step("s", 0, "a"))), Ok(receipt));
    let moved = Err(Refusal::SourceMoved { version: receipt.position });
    assert_eq!(bench.save(read(step("s", 0, "b"))), moved);
    assert_eq!(bench.save(read(SourceStep { fingerprint: 8, ..step("s", 0, "a") })), moved);
    assert_eq!(bench.save(read(step("s", receipt.position, "b"))).unwrap().position, receipt.position + 1);
    assert_eq!((position(&bench, MATCHING), position(&bench, BETWEENNESS)), (Some("b"), None));
}

#[test]
fn a_refused_request_leaves_the_position() {
    let mut bench = Bench::new(Cluster { quota_bytes_max: Some(100), ..Cluster::of_size(1) });
    assert_eq!(bench.status(Request { source: Some(step("s", 0, "a")), ..insert(MATCHING, 1_000) }), 507);
    assert_eq!(position(&bench, MATCHING), None);
}

#[test]
fn a_position_alone_neither_makes_a_job_nor_holds_the_log() {
    let mut bench = Bench::new(Cluster { checkpoint_every_bytes: Some(1 << 10), ..Cluster::of_size(1) });
    let mut version = 0;
    for _ in 0..100 {
        version = bench.save(Request::of_source(MATCHING, step("s", version, "a"))).unwrap().position;
    }
    assert!(bench.cluster_state.log_bytes() < 4 << 10);
}

#[test]
fn a_full_table_takes_a_new_source_once_another_is_forgotten_and_that_one_stays_fenced() {
    let mut bench = Bench::new(Cluster::of_size(1));
    let version = bench.save(read(step("s", 0, "a"))).unwrap().position;
    let count = (1..).find(|number| bench.status(read(step(&number.to_string(), 0, "a"))) == 507);
    assert_eq!(count, Some(128));
    bench.save(Request::of_source(MATCHING, SourceStep { position: None, ..step("s", version, "") })).unwrap();
    assert_eq!(bench.status(read(step("s", 0, "a"))), 200);
    assert_eq!(bench.status(read(step("s", version, "b"))), 409);
}

#[test]
fn a_forced_recovery_gives_out_no_version_that_the_lost_history_may_have() {
    let [mut lost, mut survivor] = [(); 2].map(|()| Bench::new(Cluster::of_size(1)));
    let [first, _] = [&mut lost, &mut survivor].map(|bench| bench.save(read(step("s", 0, "a1"))).unwrap().position);
    let lost_version = lost.save(read(step("s", first, "a2"))).unwrap().position;
    // A result proves that the first request was committed, so its version stays.
    let batch = survivor.cluster_state.open_batch();
    survivor.commit(Command::Close(Closing::default()));
    survivor.commit(Command::Publish(report(MATCHING, batch, 0)));
    survivor.commit(Command::Begin(1));
    survivor.save(read(step("s", first, "b1"))).unwrap();
    assert_eq!(survivor.status(read(step("s", lost_version, "a3"))), 409);
}

#[test]
fn a_forced_recovery_keeps_no_version_that_may_never_have_been_committed() {
    let [mut lost, mut survivor] = [(); 2].map(|()| Bench::new(Cluster::of_size(1)));
    let [first, _] = [&mut lost, &mut survivor].map(|bench| bench.save(read(step("s", 0, "a1"))).unwrap().position);
    let lost_version = lost.save(read(step("s", first, "a2"))).unwrap().position;
    // A deposed leader's last entry.
    survivor.save(read(step("s", first, "b2"))).unwrap();
    survivor.commit(Command::Begin(1));
    assert_eq!(survivor.status(read(step("s", lost_version, "a3"))), 409);
    let receipt = survivor.save(read(step("s", first, "b2"))).unwrap();
    assert_eq!(receipt.batch, survivor.cluster_state.open_batch());
    assert_eq!(survivor.status(read(step("s", receipt.position, "b3"))), 200);
}

#[test]
fn a_manual_batch_takes_its_updates_from_a_source_that_moves_between_them() {
    let mut bench = Bench::new(Cluster { manual_batches: true, ..Cluster::of_size(1) });
    let mut version = 0;
    for _ in 0..200_000 {
        version = bench.save(read(step("s", version, "a"))).unwrap().position;
        version = bench.save(Request::of_source(MATCHING, step("s", version, "b"))).map_or(version, |it| it.position);
    }
}

#[test]
fn a_manual_batch_keeps_entries_for_its_updates_however_often_a_source_moves() {
    let mut bench = Bench::new(Cluster { manual_batches: true, ..Cluster::of_size(1) });
    let mut version = bench.save(read(step("s", 0, "a"))).unwrap().position;
    let mut move_source = |bench: &mut Bench| {
        let receipt = bench.save(Request::of_source(MATCHING, step("s", version, "b")));
        receipt.map(|receipt| version = receipt.position).is_ok()
    };
    assert!((0..).find(|_| !move_source(&mut bench)) > Some(150_000));
    for _ in 1..200_000 {
        bench.save(delete(MATCHING)).unwrap();
    }
}

/// Saves the next update of the source `s`.
fn advance(bench: &mut Bench, position: &str) {
    let version = bench.cluster_state.source(MATCHING, "s").map_or(0, |state| state.version());
    bench.save(read(step("s", version, position))).unwrap();
}

/// What the lost history's checkpoint says, if the source `s` had been at these `positions` by then.
fn lost_checkpoint(positions: &[&str]) -> Provenance {
    let mut lost = bench(MIB, false);
    positions.iter().for_each(|position| advance(&mut lost, position));
    let batch = close_with_checkpoint(&mut lost);
    lost.cluster_state.checkpoint_positions(MATCHING, batch).unwrap()
}

pub fn close_with_checkpoint(bench: &mut Bench) -> Batch {
    let closing = Closing { saving: vec![MATCHING], is_for_backup: true, ..Closing::default() };
    let Answer::Closed(Ok(batch)) = bench.commit(Command::Close(closing)) else { panic!() };
    batch
}

/// The log ends in a deposed leader's request and close. The others have given that batch a checkpoint without the request.
#[test]
fn a_position_that_was_never_committed_does_not_get_ahead_of_an_adopted_checkpoint() {
    for (noted, expected) in [("1", "1"), ("2", "3")] {
        let mut bench = bench(MIB, false);
        advance(&mut bench, "1");
        bench.run(false, [MIB, 0]);
        advance(&mut bench, "2");
        let batch = close_with_checkpoint(&mut bench);
        assert_eq!(bench.cluster_state.placement().measures[&MATCHING].pending, Some(batch));
        // Only the receipt of a committed request lets its client send the next.
        (noted == "2").then(|| advance(&mut bench, "3"));
        let saved = lost_checkpoint(&["1", "2"][..noted.parse().unwrap()]);
        bench.adopt(batch, Some(saved), 1);
        assert_eq!(position(&bench, MATCHING), Some(expected));
    }
}

/// An earlier recovery has gone on from a log that had never heard of the source, and nothing has fed the graph since.
#[test]
fn a_position_that_an_adopted_checkpoints_history_never_had_does_not_get_ahead_of_it() {
    let mut bench = bench(MIB, false);
    advance(&mut bench, "1");
    let batch = bench.run(false, [MIB, 0]);
    bench.adopt(batch.in_generation(1), None, 2);
    assert_eq!(position(&bench, MATCHING), None);
}

#[test]
fn a_graph_can_move_in_an_open_manual_batch_although_a_recovery_has_renumbered_the_last() {
    let mut bench = bench(MIB, true);
    advance(&mut bench, "1");
    let batch = bench.try_close(false).unwrap();
    advance(&mut bench, "2");
    bench.commit(Command::Begin(1));
    bench.commit(Command::Publish(report(MATCHING, batch.in_generation(1), MIB)));
    assert_eq!(migration_plan(&mut bench, MIB), Answer::Noted);
}

#[test]
fn both_layouts_of_a_move_know_the_positions_for_their_pending_checkpoints() {
    let mut bench = bench(MIB, false);
    advance(&mut bench, "1");
    let batch = close_with_checkpoint(&mut bench);
    advance(&mut bench, "2");
    assert_eq!(migration_plan(&mut bench, MIB), Answer::Noted);
    let version = bench.cluster_state.source(NEW, "s").unwrap().version();
    bench.save(Request { source: Some(step("s", version, "3")), ..delete(NEW) }).unwrap();
    let at =
        |measure, batch| bench.cluster_state.checkpoint_positions(measure, batch).map(|it| it.positions["s"].clone());
    assert_eq!([at(MATCHING, batch), at(NEW, batch.next())], ["1", "2"].map(|it| Some(it.into())));
}

/// The log ends in a close and the request "2". The lost history's checkpoint of that batch has the requests `saved`.
fn adopt_before_a_request(is_ordered: bool, saved: &[&str]) -> Bench {
    let mut bench = bench(MIB, false);
    advance(&mut bench, "1");
    let saving = Vec::from_iter(is_ordered.then_some(MATCHING));
    let batch = bench.cluster_state.open_batch();
    bench.commit(Command::Close(Closing { saving, is_for_backup: is_ordered, ..Closing::default() }));
    advance(&mut bench, "2");
    let mut saved = lost_checkpoint(saved);
    saved.positions.insert("other".into(), "7".into());
    bench.adopt(batch, Some(saved), 1);
    bench
}

#[test]
fn a_request_that_is_replayed_after_an_adopted_checkpoint_keeps_its_position() {
    for is_ordered in [false, true] {
        let bench = adopt_before_a_request(is_ordered, &["1"]);
        assert_eq!(position(&bench, MATCHING), Some("2"));
        assert_eq!(bench.cluster_state.source(MATCHING, "other").unwrap().position, "7");
    }
}

/// The close and the request are a deposed leader's. The next one took the request again, and another, before it closed.
#[test]
fn a_request_that_the_adopted_checkpoint_has_is_not_replayed() {
    for is_ordered in [false, true] {
        let bench = adopt_before_a_request(is_ordered, &["1", "2", "3"]);
        assert_eq!((position(&bench, MATCHING), unpublished(&bench)), (Some("3"), 0), "records would be applied twice");
    }
}

fn unpublished(bench: &Bench) -> u64 {
    bench.cluster_state.graph_state("compat").unwrap().unpublished_updates
}

/// The log ends in a committed close and request. The lost history goes on from there, and orders the checkpoint only then.
#[test]
fn an_acknowledged_request_is_replayed_however_late_the_adopted_checkpoint_was_ordered() {
    for (is_move, is_published) in [(false, true), (true, false), (true, true)] {
        let [mut kept, mut lost] = [(); 2].map(|()| bench(2 * MIB, true));
        let [batch, _] = [&mut kept, &mut lost].map(|bench| {
            advance(bench, "1");
            let batch = bench.try_close(false).unwrap();
            advance(bench, "2");
            batch
        });
        is_published.then(|| lost.commit(Command::Publish(report(MATCHING, batch, MIB))));
        let (layout, _) = match is_move {
            true => (NEW, migration_plan(&mut lost, MIB)),
            false => (MATCHING, lost.commit(Command::Checkpoint(MATCHING))),
        };
        let saved = lost.cluster_state.checkpoint_positions(layout, batch).unwrap();
        let (mut draft, part) = (kept.draft(), lost.cluster_state.placement().measures[&layout].clone());
        draft.adopt(MATCHING, &NotedLayout { measure: layout, part }, batch, Some(saved));
        kept.commit(draft.finish(1));
        assert_eq!(kept.cluster_state.placement().measures[&layout].stable.batch, batch);
        assert_eq!((position(&kept, layout), unpublished(&kept)), (Some("2"), 1));
    }
}

/// The leader closes a full batch as soon as a result makes room, so under overload it always finds the cluster state like this.
///
#[test]
fn a_graph_with_a_source_can_move_while_its_jobs_queue() {
    for has_source in [false, true] {
        let mut bench = bench(MIB, false);
        let mut is_closed = true;
        while is_closed {
            match has_source {
                true => advance(&mut bench, "1"),
                false => drop(bench.save(delete(MATCHING)).unwrap()),
            }
            is_closed = matches!(bench.commit(Command::Close(Closing::default())), Answer::Closed(Ok(_)));
        }
        assert_eq!(migration_plan(&mut bench, MIB), Answer::Noted, "the move waits, with a source: {has_source}");
        let import = bench.cluster_state.newest_job(NEW);
        let saved = bench.cluster_state.checkpoint_positions(NEW, import).unwrap().positions;
        let source = saved.keys().find_map(|name| bench.cluster_state.source(NEW, name));
        assert_eq!(source.map(|it| it.receipt.batch), has_source.then_some(import), "the import has the last request");
    }
}

/// The log ends in a deposed leader's close. The next leader took a request before it closed the same batch.
#[test]
fn a_checkpoint_that_has_more_than_the_logs_job_of_its_batch_is_adopted() {
    for (saved, is_adopted) in [(&["1"][..], false), (&["1", "2"], true)] {
        let mut bench = bench(MIB, false);
        advance(&mut bench, "1");
        let batch = bench.try_close(false).unwrap();
        let cells =
            (0..).map(CellId).take(bench.cluster_state.placement().measures[&MATCHING].checkpoint_replicas.len());
        let checkpoints = Vec::from_iter(cells.map(|cell| Holding { measure: MATCHING, cell, batch }));
        let provenances = vec![(checkpoints[0], lost_checkpoint(saved))];
        let mut remains = Remains::default();
        remains.add(Inventory { checkpoints, provenances, layouts: Some(Vec::new()), ..Inventory::default() });
        bench.recover(&remains, 1);
        assert_eq!(bench.cluster_state.placement().measures[&MATCHING].stable.batch == batch, is_adopted);
    }
}

#[test]
fn a_graph_shows_that_only_a_restore_has_written_to_it() {
    let mut bench = Bench::upgraded(Cluster::of_size(3));
    bench.save(crate::bench::from("restore.7.a", 1, 0, delete(MATCHING))).unwrap();
    assert_eq!(bench.cluster_state.graph_state("compat").unwrap().restore_mark, Some(7));
}

#[test]
fn a_position_gets_a_job_unless_nobody_will_wait_for_its_batch() {
    for is_unawaited in [false, true] {
        let mut bench = Bench::upgraded(Cluster::of_size(1));
        bench.save(Request::of_source(MATCHING, SourceStep { is_unawaited, ..step("s", 0, "a") })).unwrap();
        assert_eq!(Pace::default().turn(&bench.cluster_state, 60_000) == Turn::Rest, is_unawaited);
    }
}
