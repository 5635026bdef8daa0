//! A cluster takes only what it could serve with one node away.

use std::collections::BTreeMap;

use axum::http::Method;
use roundhouse_model::NodeId;
use roundhouse_plan::budget::MIB;
use roundhouse_plan::{Cluster, Plan};
use roundhouse_sim::Simulation;
use serde_json::json;

use super::Story;
use crate::cases::side_by_side;
use crate::graphs::{SECOND, ask};

fn small(node_count: u32) -> Cluster {
    Cluster { quota_bytes_max: Some(4 * MIB), ..Cluster::of_size(node_count) }
}

impl Story {
    /// Inserts lone edges until the cluster is full, and says how many it has then.
    pub(super) fn fill_up(&mut self) -> usize {
        let next = |count: u64| Vec::from_iter((count..count + 1500).map(|id| ((2 * id, 2 * id + 1), 1)));
        while self.write(&next(self.edges.len() as u64)) {}
        self.publish();
        self.sim.run_for(5 * SECOND);
        self.edges.len()
    }

    fn is_warned(&mut self) -> bool {
        self.sim.await_health().warnings.iter().any(|it| it.contains("would publish nothing while node"))
    }

    /// Whether a delete is published while `node` is down.
    fn goes_on_without(&mut self, node: NodeId, (graph, measure): (&str, &str)) -> bool {
        self.sim.await_health();
        self.sim.machines.world.kill(node);
        self.sim.run_for(2 * SECOND);
        let mut ask = |method, path: String, body| ask(&mut self.sim, (node.0 + 1) % 3, method, &path, body);
        let batch = &ask(Method::POST, format!("graphs/{graph}/updates"), "delete,1,2").1["batch"];
        let (status, _) = ask(Method::GET, format!("graphs/{graph}/{measure}?min_batch={batch}&wait_ms=10000"), "");
        self.sim.machines.start(node);
        self.sim.run_for(8 * SECOND);
        status == 200
    }
}

#[test]
fn a_full_cluster_publishes_with_any_one_node_away() {
    side_by_side([(3, "matching"), (4, "matching"), (3, "betweenness")], |(node_count, measure)| {
        let mut story = Story::new(&small(node_count), 1, measure);
        story.fill_up();
        assert!(!story.is_warned());
        for node in story.sim.machines.nodes() {
            assert!(story.goes_on_without(node, ("g", measure)), "{measure} waits for node {node}");
        }
        story.publish();
    });
}

/// With no other cap on the room, each relay and each small cell takes some.
#[test]
fn a_full_cluster_of_small_nodes_publishes_without_any_node_and_keeps_its_spare_room() {
    side_by_side([3, 4, 5], |node_count| {
        let mut story = Story::new(&Cluster { memory_bytes: 28 * MIB, ..Cluster::of_size(node_count) }, 1, "matching");
        story.fill_up();
        for node in story.sim.machines.nodes().into_iter().rev() {
            assert!(story.goes_on_without(node, ("g", "matching")), "{node_count} nodes wait for {node}");
            story.sim.run_for(10 * SECOND);
            assert!(!story.is_warned(), "{node_count} nodes have lost the spare room with {node}");
        }
    });
}

#[test]
fn a_graph_on_every_worker_leaves_some_so_that_its_neighbour_has_spare_room() {
    let mut story = Story::new(&Cluster { spread_from_bytes: Some(4096), ..small(3) }, 1, "matching");
    let (body, other) = (json!({ "measure": "betweenness" }).to_string(), ("other", "betweenness"));
    assert_eq!(story.insist(Method::PUT, "graphs/other", &body).0, 201);
    let cell_count = |story: &Story| {
        let placement = story.sim.machines.layouts.placement().unwrap();
        placement.measures.values().rfind(|part| part.graph.name == "other").unwrap().replica_nodes.len()
    };
    for first in (0..2000).step_by(500) {
        let lines = String::from_iter((first..first + 500).map(|id| format!("insert,{},{}\n", 2 * id, 2 * id + 1)));
        assert_eq!(story.insist(Method::POST, "graphs/other/updates", &lines).0, 200);
    }
    story.await_that("the other graph spreads", |story| cell_count(story) == 3 && story.migration().is_none());
    story.fill_up();
    assert_eq!(cell_count(&story), 1);
    for node in story.sim.machines.nodes() {
        assert!(story.goes_on_without(node, ("g", "matching")) && story.goes_on_without(node, other), "node {node}");
    }
}

#[test]
fn an_empty_graph_on_every_worker_leaves_three_nodes_with_replicas_room_for_half_a_million_edges() {
    let mut sim = Simulation::start(&Cluster { replicas: Some(2), ..Cluster::of_size(3) }, 1);
    sim.await_health();
    let mut story = Story { sim, measure: "matching", edges: BTreeMap::new(), producer: "story", seq: 1, batch: 0 };
    for first in (0..510_000).step_by(17_000) {
        let lines = String::from_iter((first..first + 17_000).map(|id| format!("insert,{id},{id}\n")));
        assert_eq!(story.insist(Method::POST, "graphs/compat/updates", &lines).0, 200, "after {first} edges");
    }
    assert!(!story.is_warned());
}

#[test]
fn three_nodes_give_up_under_two_fifths_of_their_edges_for_spare_room() {
    let count = |spare_room| Story::new(&Cluster { spare_room, ..small(3) }, 1, "matching").fill_up();
    let (sparing, all) = (count(None), count(Some(false)));
    assert!((all * 3 / 5..all).contains(&sparing), "{sparing} of {all}");
}

/// The log is replayed at the restart, as after an upgrade.
#[test]
fn a_cluster_that_was_filled_without_spare_room_keeps_everything_and_warns_until_it_has_that() {
    let mut story = Story::new(&Cluster { spare_room: Some(false), ..small(3) }, 1, "matching");
    story.fill_up();
    story.sim.machines.plan = Plan::new(&small(3)).unwrap().into();
    story.sim.machines.nodes().into_iter().for_each(|node| story.sim.machines.world.kill(node));
    story.sim.machines.start_all();
    let some = |weight| Vec::from_iter((0..15_000).map(|id| ((2 * id, 2 * id + 1), weight)));
    assert!(story.write(&some(0)) && story.write(&some(1)[..1000]));
    story.publish();
    assert!(story.is_warned());
    story.add_workers(2);
    story.sim.run_for(30 * SECOND);
    assert!(!story.is_warned());
}

#[test]
fn a_producers_name_gives_it_no_room() {
    let mut story = Story::new(&small(3), 1, "matching");
    story.producer = "restore.x";
    story.fill_up();
    assert!(!story.is_warned());
}

#[test]
fn a_restore_may_take_the_spare_room_and_is_warned_of() {
    let mut story = Story::new(&small(3), 1, "matching");
    let sparing = story.fill_up();
    let mut story = story.restoring();
    assert!(story.fill_up() > sparing * 5 / 4 && story.is_warned());
}

#[test]
fn betweenness_becomes_lean_when_it_is_full_and_gives_up_under_a_fifth_of_its_edges() {
    let fill = |spare_room| {
        let mut story = Story::new(&Cluster { spare_room, ..small(3) }, 1, "betweenness");
        let count = story.fill_up();
        (count, story.sim.machines.layouts.placement().unwrap().measures.values().any(|it| it.graph.layout.is_lean))
    };
    let ((sparing, is_lean), (all, is_lean_without)) = (fill(None), fill(Some(false)));
    assert!(is_lean && !is_lean_without && sparing >= all * 4 / 5, "{sparing} of {all}");
}

#[test]
fn a_trickle_of_deletes_keeps_back_neither_a_move_nor_the_507() {
    let fill = |has_trickle: bool| {
        let mut story = Story::new(&small(3), 1, "matching");
        assert_eq!(story.insist(Method::PUT, "graphs/named", r#"{"measure": "matching", "ids": "text"}"#).0, 201);
        let (mut count, mut refusals) = (0, 0);
        loop {
            let lines = (count..count + 500).map(|id| format!("insert,load-{id:030},truck-{id:030}\n"));
            let send = |sim: &mut Simulation, body: String| {
                sim.machines.send_plain(NodeId(0), Method::POST, "/v1/graphs/named/updates", body).unwrap()
            };
            let mut insert = send(&mut story.sim, lines.collect());
            let status = loop {
                let _delete = has_trickle.then(|| send(&mut story.sim, "delete,no-load,no-truck".into()));
                story.sim.run_for(SECOND / 20);
                if let Some(reply) = insert.poll() {
                    break reply.flatten().unwrap().0;
                }
            };
            (count, refusals) = if status == 200 { (count + 500, 0) } else { (count, refusals + 1) };
            assert!(refusals < 100, "only {status} after {count} edges");
            if status == 507 {
                return count;
            }
        }
    };
    let (alone, beside_deletes) = (fill(false), fill(true));
    assert!(beside_deletes >= alone * 19 / 20, "{beside_deletes} of {alone}");
}
