//! A graph that goes on from a checkpoint of the lost history takes its sources' positions from there too.

use axum::http::Method;
use roundhouse_model::NodeId;
use roundhouse_plan::Cluster;
use roundhouse_sim::Simulation;
use roundhouse_sim_machine::DiskCopy;

use super::Story;
use crate::graphs::SECOND;

const KEPT: NodeId = NodeId(0);
const EDGES_PER_RECORD: u64 = 200;

/// The version of the source `name`, and how many records it has brought.
fn source(story: &mut Story, name: &str) -> (u64, u64) {
    match story.insist(Method::GET, &format!("graphs/g/sources/{name}"), "") {
        (404, _) => (0, 0),
        (_, it) => (it["version"].as_u64().unwrap(), it["position"].as_str().unwrap().parse().unwrap()),
    }
}

/// Does what a connector does. Each record has edges of its own, so the graph says how many it has had.
fn bring(story: &mut Story, name: &str, count: usize) {
    for _ in 0..count {
        let (version, done) = source(story, name);
        let first = u64::from(name.as_bytes()[0]) << 32 | (done * EDGES_PER_RECORD);
        let body = String::from_iter((first..first + EDGES_PER_RECORD).map(|id| format!("insert,{id},{id},1\n")));
        let path = format!("graphs/g/updates?source={name}&source_version={version}&source_position={}", done + 1);
        assert_eq!(story.insist(Method::POST, &path, &body).0, 200);
    }
}

fn published_records(story: &mut Story) -> u64 {
    let is_manual = story.sim.machines.plan.cluster().manual_batches;
    is_manual.then(|| story.insist(Method::POST, "batches", ""));
    story.sim.run_for(3 * SECOND);
    story.insist(Method::GET, "graphs/g/matching", "").1["edges"].as_u64().unwrap() / EDGES_PER_RECORD
}

/// The log that survives knows the source `a` from before `lost_history`, unless the graph is lost too. It has never heard of `b`.
fn recover(cluster: Cluster, is_graph_lost: bool, lost_history: impl Fn(&mut Story)) {
    let mut sim = Simulation::start(&Cluster { seed: Some(1), ..cluster }, 1);
    sim.await_health();
    let first_disk = sim.machines.world.disk(KEPT).copy();
    let mut story = Story::within(sim, "matching");
    bring(&mut story, "a", 2);
    assert_eq!(published_records(&mut story), 2);
    let mut old_log = if is_graph_lost { first_disk } else { story.sim.machines.world.disk(KEPT).copy() };
    old_log.0.retain(|name, _| name.starts_with("log-"));
    bring(&mut story, "a", 3);
    bring(&mut story, "b", 3);
    lost_history(&mut story);
    story.sim.run_for(3 * SECOND);
    bring(&mut story, "b", 1);
    story.lose_all_logs_but(KEPT, old_log);

    let records = published_records(&mut story);
    assert!(records >= 8, "no checkpoint was adopted");
    assert_eq!(source(&mut story, "a").1 + source(&mut story, "b").1, records, "records would be applied twice");
    bring(&mut story, "a", 1);
    assert_eq!(published_records(&mut story), records + 1);
}

#[test]
fn a_source_goes_on_from_where_the_adopted_checkpoint_ends() {
    for (manual_batches, is_graph_lost) in [(false, false), (true, false), (false, true)] {
        let cluster = Cluster { manual_batches, checkpoint_every_bytes: Some(200), ..Cluster::of_size(3) };
        recover(cluster, is_graph_lost, |story| {
            for _ in 0..3 {
                bring(story, "a", 1);
                published_records(story);
            }
        });
    }
}

/// The move finds updates in the open batch, and more come while it lasts.
#[test]
fn a_source_goes_on_from_an_adopted_checkpoint_that_is_the_first_after_a_move() {
    for manual_batches in [false, true] {
        recover(Cluster { manual_batches, spread_from_bytes: Some(4096), ..Cluster::of_size(3) }, false, |story| {
            published_records(story);
            story.sim.run_for(20 * SECOND);
            let from = story.layout().0;
            bring(story, "b", 1);
            story.add_workers(3);
            while story.layout().0 == from || story.migration().is_some() {
                bring(story, "b", 1);
                story.sim.run_for(SECOND / 20);
            }
        });
    }
}

/// A graph with `count` records of the source `a`, and the log as it is then.
fn begin_with(count: usize, seed: u64) -> (Story, DiskCopy) {
    let mut story = Story::new(&Cluster { checkpoint_every_bytes: Some(200), ..Cluster::of_size(3) }, seed, "matching");
    bring(&mut story, "a", count);
    assert_eq!(published_records(&mut story), count as u64);
    let mut old_log = story.sim.machines.world.disk(KEPT).copy();
    old_log.0.retain(|name, _| name.starts_with("log-"));
    (story, old_log)
}

fn maker(story: &Story) -> NodeId {
    story.layout().1.replica_nodes[0][0]
}

/// The files whose names have this `ending`, on the `node` that runs the first cell.
fn files(story: &mut Story, node: NodeId, ending: &str) -> Vec<String> {
    story.sim.machines.world.disk(node).copy().0.into_keys().filter(|name| name.ends_with(ending)).collect()
}

/// Brings a record, and returns just as the first cell has another file with this `ending`.
fn bring_until_file(story: &mut Story, ending: &str) {
    let node = maker(story);
    let before = files(story, node, ending);
    bring(story, "a", 1);
    while files(story, node, ending) == before {
        story.sim.step();
    }
}

fn stop_and_harm(story: &mut Story, harm: impl Fn(&mut DiskCopy)) {
    for node in story.sim.machines.nodes() {
        story.sim.machines.world.kill(node);
        let mut files = story.sim.machines.world.disk(node).copy();
        harm(&mut files);
        story.sim.machines.world.disk(node).restore(&files);
    }
}

fn assert_has_records(story: &mut Story, count: u64) {
    assert_eq!(published_records(story), count);
    assert_eq!(source(story, "a").1, count, "records would be applied twice");
}

/// Stops all nodes as soon as the first has a checkpoint of the record after `count`, and does some `harm` to each before the recovery.
fn stop_at_a_checkpoint(count: usize, seed: u64, harm: impl Fn(&mut DiskCopy)) {
    let (mut story, old_log) = begin_with(count, seed);
    bring_until_file(&mut story, ".checkpoint");
    stop_and_harm(&mut story, harm);
    story.lose_all_logs_but(KEPT, old_log);
    assert_has_records(&mut story, count as u64 + 1);
}

#[test]
fn a_source_goes_on_from_an_adopted_checkpoint_if_all_nodes_stop_just_as_it_is_made() {
    (1..=4).for_each(|seed| stop_at_a_checkpoint(2, seed, |_| {}));
}

/// They once had a file of their own.
#[test]
fn a_source_goes_on_from_an_adopted_checkpoint_whose_positions_could_not_be_noted() {
    stop_at_a_checkpoint(2, 1, |files| files.0.retain(|name, _| name != "positions"));
}

#[test]
fn a_source_goes_on_from_an_adopted_checkpoint_that_is_the_first_with_one() {
    (1..=4).for_each(|seed| stop_at_a_checkpoint(0, seed, |_| {}));
}

#[test]
fn a_source_goes_on_from_an_adopted_checkpoint_if_the_log_loses_its_leader_just_before() {
    for seed in 1..=3 {
        let (mut story, old_log) = begin_with(2, seed);
        let (maker, nodes) = (maker(&story), story.sim.machines.nodes());
        bring_until_file(&mut story, ".unfinished");
        nodes.into_iter().filter(|&node| node != maker).for_each(|node| story.sim.machines.world.kill(node));
        story.sim.run_for(10 * SECOND);
        story.lose_all_logs_but(KEPT, old_log);
        assert_has_records(&mut story, 3);
    }
}

#[test]
fn a_source_that_was_deleted_before_the_adopted_checkpoint_stays_deleted() {
    let (mut story, old_log) = begin_with(2, 1);
    bring(&mut story, "a", 1);
    assert_eq!(story.insist(Method::DELETE, "graphs/g/sources/a", "").0, 200);
    for round in 0..2 {
        story.write(&Vec::from_iter((0..EDGES_PER_RECORD).map(|id| ((round, id), 1))));
        published_records(&mut story);
    }
    story.lose_all_logs_but(KEPT, old_log);
    assert!(published_records(&mut story) > 3, "no checkpoint was adopted");
    assert_eq!(source(&mut story, "a"), (0, 0));
}

/// Such a file is the graph's last resort, as the fault may pass. Here it does.
#[test]
fn a_recovery_waits_while_no_node_can_read_the_positions_in_the_only_checkpoint() {
    let (mut story, old_log) = begin_with(2, 1);
    bring(&mut story, "a", 1);
    published_records(&mut story);
    let flip = |files: &mut DiskCopy| {
        for (_, bytes) in files.0.iter_mut().filter(|(name, _)| name.ends_with(".checkpoint")) {
            let last_of_positions = bytes.len() - 21;
            bytes[last_of_positions] ^= 1;
        }
    };
    stop_and_harm(&mut story, flip);
    story.lose_all_logs_but(KEPT, old_log);
    story.sim.run_for(20 * SECOND);
    let (_, status) = crate::graphs::ask(&mut story.sim, 0, Method::GET, "status", "");
    assert!(status.to_string().contains("no node can read the end of its file"), "{status}");
    stop_and_harm(&mut story, flip);
    story.sim.machines.start_all();
    assert_has_records(&mut story, 3);
}

#[test]
fn a_checkpoint_whose_maker_was_long_cut_off_from_the_log_still_becomes_stable() {
    for seconds in [5, 100] {
        let (mut story, _) = begin_with(2, 1);
        story.add_workers(3);
        story.await_that("it has settled", |story| story.migration().is_none());
        bring_until_file(&mut story, ".unfinished");
        let before = story.layout().1.stable.batch;
        (0..3).for_each(|node| story.sim.machines.world.set_paused(NodeId(node), true));
        story.sim.run_for(seconds * SECOND);
        (0..3).for_each(|node| story.sim.machines.world.set_paused(NodeId(node), false));
        story.await_that("it is stable", |story| story.layout().1.stable.batch > before);
        assert_has_records(&mut story, 3);
    }
}
