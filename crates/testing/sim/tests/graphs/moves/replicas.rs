//! On a few large nodes, a matching has a second replica for as long as nothing else needs the room.

use axum::http::Method;
use roundhouse_model::NodeId;
use roundhouse_plan::Cluster;
use roundhouse_plan::budget::MIB;
use roundhouse_sim::Change;
use serde_json::json;

use super::Story;
use crate::cases::side_by_side;
use crate::graphs::{SECOND, ask};

fn large(node_count: u32) -> Cluster {
    Cluster { memory_bytes: 1024 * MIB, ..Cluster::of_size(node_count) }
}

/// Nodes that count as large, and are soon full.
fn capped(node_count: u32) -> Cluster {
    Cluster { quota_bytes_max: Some(8 * MIB), ..large(node_count) }
}

fn lone_edges(ids: std::ops::Range<u64>) -> Vec<((u64, u64), u32)> {
    ids.map(|id| ((2 * id, 2 * id + 1), 1)).collect()
}

impl Story {
    /// Whether each cell and relay of the graph is on so many nodes.
    fn has_replicas(&self, count: usize) -> bool {
        let part = self.layout().1;
        self.migration().is_none() && part.replica_nodes.iter().chain(&part.relays).all(|nodes| nodes.len() == count)
    }

    fn await_replicas(&mut self, count: usize) {
        self.sim.run_for(3 * SECOND);
        self.await_that(&format!("it has {count} replicas"), |story| story.has_replicas(count));
        self.sim.run_for(3 * SECOND);
        assert!(self.has_replicas(count), "it does not keep {count} replicas");
    }

    /// Inserts edges until the fullest node has given out `percent` of its room to two replicas.
    fn grow_to(&mut self, percent: u32) {
        while self.fullness() < f64::from(percent) / 100.0 {
            let count = self.edges.len() as u64;
            assert!(self.write(&lone_edges(count..count + 1500)));
            self.publish();
            self.sim.run_for(SECOND);
            self.await_that("any move is over", |story| story.has_replicas(2));
        }
    }
}

#[test]
fn on_large_nodes_a_matching_publishes_at_once_without_any_node_that_does_not_lead() {
    side_by_side([(3, None), (5, None), (3, Some(4096)), (7, Some(4096))], |(node_count, spread_from_bytes)| {
        let mut story = Story::new(&Cluster { spread_from_bytes, ..large(node_count) }, 1, "matching");
        assert!(story.write(&lone_edges(0..10_000)));
        story.publish();
        story.sim.run_for(10 * SECOND);
        story.await_replicas(2);
        assert_eq!(story.layout().1.replica_nodes.len() > 1, spread_from_bytes.is_some());
        for node in story.sim.machines.nodes() {
            let leader = NodeId(story.sim.await_health().leader.unwrap().0);
            if node != leader {
                story.sim.machines.world.set_paused(node, true);
                let began = story.sim.machines.world.now();
                let mut ask = |method, path: &str, body| ask(&mut story.sim, leader.0, method, path, body);
                let batch = &ask(Method::POST, "graphs/g/updates", "delete,1,2").1["batch"];
                assert_eq!(ask(Method::GET, &format!("graphs/g/matching?min_batch={batch}&wait_ms=9000"), "").0, 200);
                let waited = story.sim.machines.world.now() - began;
                assert!(waited < SECOND / 2, "it waits {waited:?} for node {node} of {node_count}");
                story.sim.machines.world.set_paused(node, false);
                story.sim.run_for(3 * SECOND);
            }
        }
        story.publish();
    });
}

#[test]
fn a_graph_has_one_replica_if_that_is_set_or_its_nodes_are_small_or_it_has_no_deadline() {
    let cases = [
        (Cluster { replicas: Some(1), ..large(3) }, "matching"),
        (Cluster { twins: Some(false), ..large(3) }, "matching"),
        (Cluster { manual_batches: true, ..large(3) }, "matching"),
        (Cluster::of_size(3), "matching"),
        (large(3), "betweenness"),
    ];
    side_by_side(cases, |(cluster, measure)| Story::new(&cluster, 1, measure).await_replicas(1));
}

#[test]
fn adding_a_replica_never_makes_the_cluster_unhealthy() {
    let mut story = Story::new(&large(3), 1, "matching");
    assert!(story.write(&lone_edges(0..10_000)));
    story.await_replicas(2);
    assert_eq!(story.insist(Method::PUT, &format!("graphs/g/quota?max_bytes={MIB}"), "").0, 200);
    story.await_replicas(1);
    assert_eq!(story.insist(Method::DELETE, "graphs/g/quota", "").0, 200);
    for _ in 0..100 {
        let status = story.insist(Method::GET, "status", "").1;
        assert_eq!(status["healthy"], true, "{status}");
        story.sim.run_for(SECOND / 20);
    }
    assert!(story.has_replicas(2));
}

#[test]
fn a_second_replica_costs_no_edges_and_is_back_after_deletes() {
    side_by_side([3, 4, 5], |node_count| {
        let alone = Story::new(&Cluster { replicas: Some(1), ..capped(node_count) }, 1, "matching").fill_up();
        let mut story = Story::new(&capped(node_count), 1, "matching");
        story.await_replicas(2);
        let count = story.fill_up();
        // Each move draws a new hash, which decides the last few hundredths.
        assert!(100 * count >= 97 * alone && story.has_replicas(1), "{count} of {alone} edges on {node_count} nodes");
        let deletes = Vec::from_iter(story.edges.keys().skip(count / 10).map(|&edge| (edge, 0)));
        assert!(deletes.chunks(1500).all(|part| story.write(part)));
        // The room that a replay would need comes back with the next checkpoint.
        for weight in 1..600 {
            assert!(story.write(&[((0, 1), weight)]));
            story.publish();
        }
        story.await_replicas(2);
        story.publish();
    });
}

#[test]
fn a_second_replica_takes_nothing_of_a_quota() {
    let count = |replicas| {
        let mut story = Story::new(&Cluster { replicas, ..large(3) }, 1, "matching");
        let empty_bytes = story.insist(Method::GET, "status", "").1["memory_bytes"]["g"].as_u64().unwrap();
        assert_eq!(story.insist(Method::PUT, &format!("graphs/g/quota?max_bytes={}", 5 * empty_bytes), "").0, 200);
        story.await_replicas(replicas.unwrap_or(2));
        story.fill_up()
    };
    assert_eq!(count(None), count(Some(1)));
}

#[test]
fn second_replicas_make_way_for_new_graphs() {
    let count = |replicas| {
        let mut story = Story::new(&Cluster { replicas, ..capped(3) }, 1, "matching");
        let body = json!({ "measure": "matching" }).to_string();
        let is_created = |number: &u32| {
            story.sim.run_for(SECOND);
            story.insist(Method::PUT, &format!("graphs/g{number}"), &body).0 == 201
        };
        (0..).take_while(is_created).count()
    };
    let (by_default, alone) = (count(None), count(Some(1)));
    assert!(by_default >= alone && alone < 255, "{by_default} of {alone} graphs");
}

#[test]
fn a_second_replica_makes_way_for_a_drain() {
    let mut story = Story::new(&Cluster { spare_room: Some(false), ..capped(4) }, 1, "matching");
    story.await_replicas(2);
    story.grow_to(70);
    assert!(story.has_replicas(2) && story.layout().1.replica_nodes.len() == 4);
    story.sim.make(Change::Drain(NodeId(3)));
    story.await_replicas(1);
    story.publish();
}

#[test]
fn a_second_replica_goes_when_the_nodes_become_small() {
    let mut story = Story::new(&large(3), 1, "matching");
    assert!(story.write(&lone_edges(0..10_000)));
    story.await_replicas(2);
    story.lower_memory(64 * MIB).unwrap();
    story.await_replicas(1);
    story.publish();
}

#[test]
fn a_graph_with_a_second_replica_is_restored_into_the_room_of_one() {
    let mut source = Story::new(&capped(3), 1, "matching");
    source.await_replicas(2);
    source.grow_to(65);
    let placing = source.placings().remove("g").unwrap();
    assert!(source.has_replicas(2));
    let mut target = Story::bare(&capped(3), "restore.story");
    target.sim.run_for(10 * SECOND);
    let body = json!({ "measure": "matching", "weighted": true, "placing": placing }).to_string();
    assert_eq!(target.insist(Method::PUT, "graphs/g", &body).0, 201);
    let cell_bytes = placing.memory_bytes as f64 / (2 * placing.grid.cell_count()) as f64;
    assert!(
        (target.fullness() * (8 * MIB) as f64 / cell_bytes - 1.0).abs() < 0.05,
        "{} for {placing:?}",
        target.fullness()
    );
}

/// Expected to fail: see journal/second-replica.md.
#[test]
#[should_panic = "its new cells have one replica"]
fn a_graph_with_two_replicas_keeps_two_through_a_move() {
    let mut story = Story::new(&Cluster { spread_from_bytes: Some(1 << 20), ..large(3) }, 1, "matching");
    assert!(story.write(&lone_edges(0..100)));
    story.await_replicas(2);
    assert!(story.write(&lone_edges(100..20_000)));
    story.await_that("it moves", |story| story.migration().is_some());
    let began = story.sim.machines.world.now();
    story.await_that("each cell has two", |story| story.layout().1.replica_nodes.iter().all(|nodes| nodes.len() == 2));
    let waited = story.sim.machines.world.now() - began;
    assert!(waited.is_zero(), "its new cells have one replica for {waited:?}");
}
