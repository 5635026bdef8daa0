//! On nodes of gigabytes a matching is charged what it takes, and nodes that come and go only take and give whole cells.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::time::Duration;

use axum::http::Method;
use roundhouse_model::NodeId;
use roundhouse_plan::Cluster;
use roundhouse_plan::budget::MIB;
use roundhouse_sim::{Change, Simulation};
use serde_json::json;

use super::{Story, clique};
use crate::cases::side_by_side;
use crate::graphs::{SECOND, ask};

const GIB: u64 = 1 << 30;

fn large(node_count: u32, cores: usize) -> Cluster {
    Cluster { memory_bytes: 16 * GIB, cores: NonZero::new(cores), ..Cluster::of_size(node_count) }
}

impl Story {
    fn load(&mut self, edges: impl Iterator<Item = ((u64, u64), u32)>) {
        Vec::from_iter(edges).chunks(10_000).for_each(|request| assert!(self.write(request)));
        self.publish();
        self.sim.run_for(10 * SECOND);
    }

    /// What each replica of `graph` is charged.
    fn replica_bytes(&mut self, graph: &str) -> u64 {
        let replica_count = self.insist(Method::GET, "nodes", "").1["grids"][graph][0][0].as_array().unwrap().len();
        self.insist(Method::GET, "status", "").1["memory_bytes"][graph].as_u64().unwrap() / replica_count as u64
    }

    /// How many cells each node runs that has any.
    fn cell_counts(&self) -> Vec<usize> {
        let mut nodes = self.layout().1.replica_nodes.concat();
        nodes.sort_unstable();
        nodes.chunk_by(PartialEq::eq).map(<[_]>::len).collect()
    }

    /// The longest that any of a series of writes waits for its result, until the change is over and `has_ended` holds. None gets 429.
    fn longest_wait(&mut self, has_ended: impl Fn(&Self) -> bool) -> Duration {
        let (mut longest, deadline) = (Duration::ZERO, self.sim.machines.world.now() + 120 * SECOND);
        while self.sim.is_operating() || !has_ended(self) {
            let began = self.sim.machines.world.now();
            assert!(began < deadline, "the nodes run {:?} cells", self.cell_counts());
            let (status, receipt) = ask(&mut self.sim, 0, Method::POST, "graphs/g/updates", "insert,1,2,3\ndelete,1,2");
            assert_eq!(status, 200, "{receipt}");
            let path = format!("graphs/g/matching?min_batch={}&wait_ms=9000", receipt["batch"]);
            assert_eq!(ask(&mut self.sim, 0, Method::GET, &path, "").0, 200);
            longest = longest.max(self.sim.machines.world.now() - began);
            self.sim.run_for(SECOND / 2);
        }
        longest
    }
}

#[test]
fn a_sparse_graph_is_charged_no_more_on_large_nodes_than_on_small_ones() {
    side_by_side([None, Some(8 * MIB)], |spread_from_bytes| {
        let [small_bytes, large_bytes] = [4 * GIB, 64 * GIB].map(|memory_bytes| {
            let mut story = Story::new(&Cluster { memory_bytes, spread_from_bytes, ..large(3, 1) }, 1, "matching");
            story.load((0..100_000).map(|id| ((id, id), 1)));
            story.replica_bytes("g")
        });
        assert!(large_bytes < 100 * MIB && large_bytes <= small_bytes / 20 * 21, "{large_bytes} and {small_bytes}");
    });
}

#[test]
fn the_first_graph_soon_leaves_the_layout_that_charges_it_too_much() {
    let mut sim = Simulation::start(&large(3, 1), 1);
    sim.await_health();
    let mut story = Story { sim, measure: "matching", edges: BTreeMap::new(), producer: "story", seq: 1, batch: 0 };
    for first in (0..600_000).step_by(20_000) {
        let body = String::from_iter((first..first + 20_000).map(|id| format!("insert,{id},{id}\n")));
        assert_eq!(story.insist(Method::POST, "graphs/compat/updates", &body).0, 200);
    }
    story.sim.run_for(15 * SECOND);
    let bytes = story.replica_bytes("compat");
    assert!(bytes < 150 * MIB, "{bytes}");
}

#[test]
fn added_and_drained_nodes_take_and_give_whole_cells_while_results_go_on() {
    let mut story = Story::new(&Cluster { spread_from_bytes: Some(MIB), ..large(3, 1) }, 1, "matching");
    story.load(clique().take(900_000));
    let layout = story.layout().0;
    assert_eq!(story.cell_counts(), [2; 3]);
    for count in 4..=6 {
        story.sim.begin(Change::AddWorker);
        let waited = story.longest_wait(|story| story.cell_counts().len() == count);
        assert!(waited < SECOND, "{waited:?} for node {count}");
    }
    assert!(story.longest_wait(|story| story.cell_counts() == [1; 6]) < SECOND);
    story.sim.run_for(10 * SECOND);
    story.sim.begin(Change::Drain(NodeId(4)));
    assert!(story.longest_wait(|story| story.cell_counts().len() == 5) < SECOND);
    assert_eq!(story.layout().0, layout, "the graph has moved to another grid");
    story.publish();
}

#[test]
fn all_survivors_share_the_cells_of_a_lost_machine_among_twelve_in_three_zones() {
    let cluster = Cluster { memory_bytes: 32 * GIB, spread_from_bytes: Some(1 << 10), ..large(12, 8).in_zones(3) };
    let mut story = Story::new(&cluster, 1, "matching");
    (0..12).for_each(|node| story.sim.machines.world.set_slowness(NodeId(node), 20));
    for request in Vec::from_iter(clique().take(8_000)).chunks(200) {
        assert!(story.write(request));
        story.sim.run_for(SECOND / 4);
    }
    (0..12).for_each(|node| story.sim.machines.world.set_slowness(NodeId(node), 0));
    story.longest_wait(|story| story.migration().is_none() && story.cell_counts() == [6; 12]);
    story.sim.await_health();
    // A hub keeps a whole row or column busy.
    let replica_nodes = story.layout().1.replica_nodes;
    for line in (0..6).flat_map(|at| [[6 * at, 1], [at, 6]]) {
        let mut nodes = Vec::from_iter((0..6).flat_map(|step| replica_nodes[line[0] + step * line[1]].clone()));
        nodes.sort_unstable();
        assert!(nodes.chunk_by(PartialEq::eq).all(|same| same.len() <= 2), "{replica_nodes:?}");
    }
    story.sim.machines.world.kill(NodeId(7));
    let is_shared = |story: &Story| story.cell_counts().len() == 11 && story.cell_counts().iter().sum::<usize>() == 72;
    assert!(story.longest_wait(is_shared) < SECOND);
    assert_eq!(story.cell_counts().into_iter().max(), Some(7));
    for nodes in story.layout().1.replica_nodes {
        assert_ne!(cluster.node(nodes[0]).unwrap().zone, cluster.node(nodes[1]).unwrap().zone);
    }
    story.publish();
}

#[test]
fn a_graph_with_many_cells_on_each_node_is_restored_on_its_grid() {
    let cluster = Cluster { spread_from_bytes: Some(1 << 10), replicas: Some(1), ..large(3, 4) };
    let mut source = Story::new(&cluster, 1, "matching");
    (0..3).for_each(|node| source.sim.machines.world.set_slowness(NodeId(node), 20));
    for request in Vec::from_iter(clique().take(8_000)).chunks(200) {
        assert!(source.write(request));
        source.sim.run_for(SECOND / 4);
    }
    let placing = source.placings().remove("g").unwrap();
    assert_eq!(source.cell_counts(), [3; 3]);
    let mut target = Story::bare(&cluster, "restore.story");
    target.sim.run_for(10 * SECOND);
    let body = json!({ "measure": "matching", "weighted": true, "placing": placing }).to_string();
    assert_eq!(target.insist(Method::PUT, "graphs/g", &body).0, 201);
    assert_eq!(target.cell_counts(), [3; 3]);
}

/// With a cell on each of three nodes it could have only half of each.
#[test]
fn a_full_graph_goes_to_a_grid_that_holds_more_and_is_refused_only_when_the_spare_room_is_all_that_is_left() {
    let cluster = Cluster { memory_bytes: 320 * MIB, spread_from_bytes: Some(MIB), ..large(3, 1) };
    let mut story = Story::bare(&cluster, "story");
    assert_eq!(story.insist(Method::PUT, "graphs/g", r#"{"measure": "matching", "ids": "text"}"#).0, 201);
    let is_saved = |&step: &u64| {
        let lines = (2_000 * step..2_000 * (step + 1)).map(|id| format!("insert,{id:0>128},{id:0>128}\n"));
        story.insist(Method::POST, "graphs/g/updates", &String::from_iter(lines)).0 == 200
    };
    let count = 2_000 * (0..).take_while(is_saved).count();
    story.sim.run_for(10 * SECOND);
    assert_eq!(story.insist(Method::GET, "graphs/g/matching", "").1["edges"], count);
    let (status, room_bytes) = (story.insist(Method::GET, "status", "").1, 3 * 275 * MIB);
    assert_eq!(status["survives_node_loss"], true, "{status}");
    assert!(story.replica_bytes("g") > room_bytes / 10 * 6, "{status} with {:?} cells", story.cell_counts());
}
