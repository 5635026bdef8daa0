//! A recovery is forced from a log that knows nothing of a move by way of the disks, which is under way.

use roundhouse_model::{NodeId, mix};
use roundhouse_plan::Cluster;
use roundhouse_plan::budget::MIB;
use roundhouse_protocol::Migration;

use super::Story;
use crate::graphs::SECOND;

const KEPT: NodeId = NodeId(0);

type Edge = ((u64, u64), u32);

/// Loses the log once the move `has_come` far enough. The one that survives names a checkpoint that has been replaced.
fn recover_when(has_come: impl Fn(&mut Story, Migration) -> bool) {
    recover(false, has_come);
}

/// A story with the edges that leave no room for two layouts, none of which is written yet.
fn begin(node_count: u32) -> (Story, Vec<Edge>) {
    let cluster = Cluster {
        seed: Some(1),
        manual_batches: true,
        round_delay_ms: 1000,
        quota_bytes_max: Some(18 * MIB),
        spread_from_bytes: Some(4096),
        checkpoint_every_bytes: Some(200),
        ..Cluster::of_size(node_count)
    };
    (Story::new(&cluster, 1, "matching"), Vec::from_iter((0..300_000).map(|id| ((mix(id), mix(!id)), 1))))
}

fn load(story: &mut Story, edges: &[Edge]) {
    for batch in edges.chunks(100_000) {
        batch.chunks(4000).for_each(|request| assert!(story.write(request)));
        story.publish();
    }
    story.sim.run_for(20 * SECOND);
}

/// As [`recover_when`], perhaps from a log that is older than the layout which is being left.
fn recover(is_layout_lost: bool, has_come: impl Fn(&mut Story, Migration) -> bool) {
    let (mut story, edges) = begin(if is_layout_lost { 1 } else { 3 });
    let early = is_layout_lost.then(|| {
        for _ in 0..3 {
            assert!(story.write(&edges[..20]));
            story.publish();
            story.sim.run_for(5 * SECOND);
        }
        let early = (story.sim.machines.world.disk(KEPT).copy(), story.layout());
        story.add_workers(2);
        early
    });
    load(&mut story, &edges);
    let (mut old_log, named) = (story.sim.machines.world.disk(KEPT).copy(), story.layout().1.stable.batch);
    if let Some((disk, (layout, part))) = early {
        assert!(part.has_checkpoint() && layout != story.layout().0, "{layout} {part:?}");
        old_log = disk;
    }
    old_log.0.retain(|name, _| name.starts_with("log-"));
    while story.layout().1.stable.batch == named {
        assert!(story.write(&edges[..4000]));
        story.publish();
        story.sim.run_for(5 * SECOND);
    }

    story.add_workers(3);
    story.await_that("it moves", |story| story.migration().is_some());
    while let migration = story.migration().expect("the move is not over")
        && !has_come(&mut story, migration)
    {
        story.sim.step();
    }
    story.lose_all_logs_but(KEPT, old_log);

    (story.producer, story.seq) = ("after", 1);
    assert!(story.write(&[(edges[0].0, 0)]));
    story.publish();
}

#[test]
fn an_export_that_has_only_just_been_saved_is_not_taken_for_a_checkpoint() {
    recover_when(|story, Migration { from, saved_as, .. }| {
        let machines = &mut story.sim.machines;
        let cell_count = machines.layouts.placement().unwrap().measures[&from].checkpoint_replicas.len();
        let disks = machines.nodes().into_iter().map(|node| machines.world.disk(node).copy());
        let names = Vec::from_iter(disks.flat_map(|disk| disk.0.into_keys()).filter(|it| it.ends_with(".checkpoint")));
        let mut starts = (0..cell_count).map(|cell| format!("{from}-{cell}-{}.", saved_as.unwrap()));
        starts.all(|start| names.iter().any(|name| name.starts_with(&start)))
    });
}

#[test]
fn a_graph_whose_old_cells_have_stopped_goes_on_from_their_last_checkpoint() {
    recover_when(|story, migration| {
        let has_stopped = !story.sim.machines.layouts.placement().unwrap().runs_old_cells(migration);
        if has_stopped {
            story.sim.run_for(5 * SECOND);
        }
        has_stopped
    });
}

#[test]
fn a_graph_goes_on_from_the_checkpoint_of_an_unknown_old_layout_whose_replicas_have_restarted() {
    recover(true, |story, migration| {
        let has_stopped = !story.sim.machines.layouts.placement().unwrap().runs_old_cells(migration);
        if has_stopped {
            story.sim.machines.nodes().into_iter().for_each(|node| story.sim.machines.world.kill(node));
            story.sim.machines.start_all();
            story.sim.run_for(4 * SECOND);
        }
        has_stopped
    });
}

#[test]
fn a_worker_keeps_an_export_of_a_history_that_old_copies_have_displaced() {
    let (mut story, edges) = begin(3);
    load(&mut story, &edges);
    let common = story.sim.machines.snapshot();
    story.add_workers(3);
    story.await_that("the old cells stop", |story| {
        story.migration().is_some_and(|it| !story.sim.machines.layouts.placement().unwrap().runs_old_cells(it))
    });
    story.sim.run_for(SECOND);
    let Migration { from, saved_as, .. } = story.migration().unwrap();
    let is_export =
        |name: &str| name.starts_with(&format!("{from}-")) && name.contains(&format!("-{}.", saved_as.unwrap()));
    let machines = &mut story.sim.machines;
    let mut left = machines.world.disk(KEPT).copy();
    left.0.retain(|name, _| is_export(name) || name == "timelines");
    assert!(left.0.keys().any(|name| is_export(name)), "{:?}", left.0.keys());
    machines.nodes().into_iter().for_each(|node| machines.world.cut_power(node));
    machines.world.lose_frames_in_flight();
    common.disks.keys().for_each(|&node| machines.put_back(node, &common));
    common.disks.keys().for_each(|&node| machines.start(node));
    for _ in 0..4 {
        assert!(story.write(&edges[..4000]));
        story.publish();
        story.sim.run_for(10 * SECOND);
    }

    story.sim.machines.world.cut_power(KEPT);
    let mut files = story.sim.machines.world.disk(KEPT).copy();
    assert!(!files.0.keys().any(|name| is_export(name)), "{:?}", files.0.keys());
    files.0.extend(left.0.clone());
    story.sim.machines.world.disk(KEPT).restore(&files);
    story.sim.machines.start(KEPT);
    story.sim.run_for(30 * SECOND);
    let files = story.sim.machines.world.disk(KEPT).copy();
    assert!(left.0.keys().all(|name| files.0.contains_key(name)), "the export is removed");
}
