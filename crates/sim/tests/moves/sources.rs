//! A graph that goes on from a checkpoint of the lost history takes its sources' positions from there too.

use axum::http::Method;
use roundhouse_model::NodeId;
use roundhouse_plan::Cluster;
use roundhouse_sim::Simulation;
use roundhouse_sim_machine::DiskCopy;

use super::Story;
use crate::SECOND;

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
fn so_it_does_if_that_is_the_first_checkpoint_after_a_move() {
    for manual_batches in [false, true] {
        recover(Cluster { manual_batches, spread_from_bytes: Some(4096), ..Cluster::of_size(3) }, false, |story| {
            published_records(story);
            story.sim.run_for(20 * SECOND);
            let from = story.layout().0;
            bring(story, "b", 1);
            story.add_workers(3);
            while story.layout().0 == from || story.handover().is_some() {
                bring(story, "b", 1);
                story.sim.run_for(SECOND / 20);
            }
        });
    }
}

/// Stops all nodes as soon as the first has a checkpoint of the last record, and does some `harm` to each before the recovery.
fn stop_at_a_checkpoint(seed: u64, harm: impl Fn(&mut DiskCopy)) {
    let mut story = Story::new(&Cluster { checkpoint_every_bytes: Some(200), ..Cluster::of_size(3) }, seed, "matching");
    bring(&mut story, "a", 2);
    assert_eq!(published_records(&mut story), 2);
    let mut old_log = story.sim.machines.world.disk(KEPT).copy();
    old_log.0.retain(|name, _| name.starts_with("log-"));
    let (nodes, (_, part)) = (story.sim.machines.nodes(), story.layout());
    let checkpoints = |story: &mut Story| {
        let names = story.sim.machines.world.disk(part.runners[0][0]).copy().0.into_keys();
        Vec::from_iter(names.filter(|name| name.ends_with(".checkpoint")))
    };
    let before = checkpoints(&mut story);
    bring(&mut story, "a", 1);
    while checkpoints(&mut story) == before {
        story.sim.step();
    }
    for node in nodes {
        story.sim.machines.world.kill(node);
        let mut files = story.sim.machines.world.disk(node).copy();
        harm(&mut files);
        story.sim.machines.world.disk(node).restore(&files);
    }
    story.lose_all_logs_but(KEPT, old_log);
    assert_eq!(published_records(&mut story), 3);
    assert_eq!(source(&mut story, "a").1, 3, "records would be applied twice");
}

#[test]
fn and_if_all_nodes_stop_just_as_that_is_made() {
    (1..=4).for_each(|seed| stop_at_a_checkpoint(seed, |_| {}));
}

/// Expected to fail: see the README's known issues.
#[test]
#[should_panic = "records would be applied twice"]
fn and_if_its_positions_could_not_be_noted() {
    stop_at_a_checkpoint(1, |files| files.0.retain(|name, _| name != "positions"));
}
