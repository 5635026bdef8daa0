//! A refusal at rest stays one, and room that is freed comes back.

use std::any::Any;
use std::collections::BTreeMap;
use std::ops::Range;

use axum::http::Method;
use roundhouse_matching::Matching;
use roundhouse_model::{Grid, NodeId};
use roundhouse_plan::Cluster;
use roundhouse_plan::budget::MIB;
use roundhouse_rounds::{Named, Setup};
use roundhouse_sim::Simulation;
use serde_json::json;

use super::Story;
use crate::cases::side_by_side;
use crate::graphs::{SECOND, ask};

impl Story {
    /// A cluster that has the two first graphs, and one with each of `measures`, named by its place among them.
    fn of_graphs(cluster: Cluster, measures: &[&str]) -> Self {
        let mut sim =
            Simulation::start(&Cluster { quota_bytes_max: cluster.quota_bytes_max.or(Some(8 * MIB)), ..cluster }, 1);
        sim.await_health();
        let mut story = Self { sim, measure: "matching", edges: BTreeMap::new(), producer: "story", seq: 1, batch: 0 };
        for (graph, measure) in measures.iter().enumerate() {
            let body = json!({ "measure": measure }).to_string();
            assert_eq!(story.insist(Method::PUT, &format!("graphs/g{graph}"), &body).0, 201);
        }
        story
    }

    /// Whether `op` is taken for the lone edges `ids`.
    fn takes(&mut self, graph: usize, op: &str, ids: Range<u64>) -> bool {
        let body = String::from_iter(ids.map(|id| format!("{op},{},{}\n", 2 * id, 2 * id + 1)));
        self.insist(Method::POST, &format!("graphs/g{graph}/updates"), &body).0 == 200
    }

    /// Offers each graph that has so many edges some more. Says whether any took them.
    fn offer_more(&mut self, counts: &mut [u64]) -> bool {
        let mut has_grown = false;
        for (graph, count) in counts.iter_mut().enumerate() {
            let end = *count + 500 * (graph as u64 + 1);
            if self.takes(graph, "insert", *count..end) {
                (*count, has_grown) = (end, true);
            }
        }
        has_grown
    }

    fn fill_all(&mut self, graph_count: usize) -> Vec<u64> {
        let mut counts = vec![0; graph_count];
        while self.offer_more(&mut counts) {}
        counts
    }
}

const ONE: &[&str] = &["matching"];
const THREE: &[&str] = &["matching", "betweenness", "matching"];

#[test]
fn a_full_cluster_stays_full_and_at_rest_through_restarts_and_takes_deleted_edges_again() {
    fill_restart_and_refill([(3, ONE), (4, ONE), (3, THREE)]);
}

#[test]
fn what_fits_five_nodes_depends_on_neither_restarts_nor_deletes() {
    fill_restart_and_refill([(5, ONE), (5, THREE)]);
}

#[test]
fn no_graph_is_full_while_empty_ones_have_cells_to_give_up() {
    let mut story = Story::of_graphs(Cluster::of_size(5), ONE);
    story.fill_all(1);
    let placement = story.sim.machines.layouts.placement().unwrap();
    let empty = placement.measures.values().filter(|part| part.graph.name != "g0");
    assert_eq!(Vec::from_iter(empty.map(|part| part.replica_nodes.len())), [1, 1]);
}

/// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic = "the empty graphs leave room for only"]
fn without_spare_room_no_graph_is_full_while_the_empty_first_ones_have_cells_to_give_up() {
    let count = |remade: &[(&str, &str)]| {
        let cluster = Cluster { spare_room: Some(false), quota_bytes_max: Some(u64::MAX), ..Cluster::of_size(3) };
        let mut story = Story::of_graphs(Cluster { memory_bytes: 28 * MIB, ..cluster }, ONE);
        for (name, measure) in remade {
            let (path, body) = (format!("graphs/{name}"), json!({ "measure": measure }).to_string());
            assert_eq!(
                (story.insist(Method::DELETE, &path, "").0, story.insist(Method::PUT, &path, &body).0),
                (200, 201)
            );
        }
        story.fill_all(1)[0]
    };
    let (beside_wide, beside_narrow) = (count(&[]), count(&[("compat", "matching"), ("routes", "betweenness")]));
    assert!(
        beside_wide >= beside_narrow * 19 / 20,
        "the empty graphs leave room for only {beside_wide} of {beside_narrow}"
    );
}

fn fill_restart_and_refill<const COUNT: usize>(cases: [(u32, &'static [&'static str]); COUNT]) {
    side_by_side(cases, |(node_count, measures)| {
        let mut story = Story::of_graphs(Cluster::of_size(node_count), measures);
        let mut counts = story.fill_all(measures.len());
        story.sim.run_for(SECOND);
        let (case, layout) = (format!("{counts:?} on {node_count} nodes"), story.layout().0);
        for node in story.sim.machines.nodes().into_iter().skip(1) {
            story.sim.machines.world.kill(node);
            story.sim.run_for(3 * SECOND);
            story.sim.machines.start(node);
            story.sim.await_health();
            story.sim.run_for(10 * SECOND);
            assert!(!story.offer_more(&mut counts), "{case}: a 507 has passed after the restart of {node}");
            assert_eq!(story.layout().0, layout, "{case}: a graph has moved in vain");
        }
        for (graph, count) in counts.iter().enumerate() {
            assert!((0..count / 2).step_by(250).all(|first| story.takes(graph, "delete", first..first + 250)));
        }
        story.sim.run_for(10 * SECOND);
        for (graph, count) in counts.iter().enumerate() {
            let refused =
                (0..count * 9 / 20).step_by(500).find(|&first| !story.takes(graph, "insert", first..first + 500));
            assert_eq!(refused, None, "{case}: the deleted edges of g{graph} do not fit again");
        }
    });
}

#[test]
fn a_full_cluster_of_several_graphs_has_its_spare_room_back_soon_after_each_restart() {
    side_by_side([(27, false), (28, false), (32, false), (28, true)], |(memory_mib, has_deletes)| {
        let cluster =
            Cluster { memory_bytes: memory_mib * MIB, quota_bytes_max: Some(u64::MAX), ..Cluster::of_size(5) };
        let mut story = Story::of_graphs(cluster, &["matching"; 3]);
        for (graph, count) in story.fill_all(3).into_iter().enumerate().filter(|_| has_deletes) {
            assert!(story.takes(graph, "delete", 0..count / 8));
        }
        for node in [1, 0, 4, 3, 2, 1].map(NodeId) {
            story.sim.machines.world.kill(node);
            story.sim.run_for(4 * SECOND);
            story.sim.machines.start(node);
            story.sim.await_health();
            let is_back = (0..20).any(|_| {
                story.sim.run_for(SECOND);
                story.insist(Method::GET, "status", "").1["survives_node_loss"] == true
            });
            assert!(is_back, "the restart of {node} has cost nodes of {memory_mib} MiB their spare room");
        }
    });
}

#[test]
fn no_neighbour_spreads_into_the_room_that_an_undrop_needs() {
    let mut story = Story::of_graphs(Cluster { spare_room: Some(false), ..Cluster::of_size(3) }, &["matching"; 3]);
    story.fill_all(3);
    for graph in 0..3 {
        assert_eq!(story.insist(Method::DELETE, &format!("graphs/g{graph}"), "").0, 200);
        story.sim.run_for(20 * SECOND);
        assert_eq!(story.insist(Method::POST, &format!("graphs/g{graph}/undrop"), "").0, 200, "g{graph}");
        story.sim.await_health();
    }
}

#[test]
fn a_write_does_not_wait_long_for_the_manual_batches_that_were_queued_before_it() {
    let cluster = Cluster { manual_batches: true, round_delay_ms: 150, ..Cluster::of_size(3) };
    let mut story = Story::new(&Cluster { quota_bytes_max: Some(4 * MIB), ..cluster }, 1, "matching");
    (0..200).for_each(|_| assert_eq!(story.insist(Method::POST, "batches", "").0, 200));
    // These fit any number of times, but each reserves a good part of the room.
    let body = String::from_iter((0..20_000).map(|id| format!("insert,{},{},1\n", id / 100, id % 100)));
    let mut refusals = 0;
    for _ in 0..40 {
        let began = story.sim.machines.world.now();
        while ask(&mut story.sim, 0, Method::POST, "graphs/g/updates", &body).0 == 429 {
            refusals += 1;
            assert!(story.sim.machines.world.now() < began + 30 * SECOND, "a write has waited for half a minute");
            (0..3).for_each(|_| assert_eq!(ask(&mut story.sim, 0, Method::POST, "batches", "").0, 200));
        }
    }
    assert!(refusals > 0);
}

#[test]
fn a_full_graph_takes_a_thousand_claims_a_batch_on_usual_nodes_and_a_whole_import_on_any() {
    let cases = [(64, "number", 1_000), (64, "text", 256), (24, "number", 256), (24, "text", 256)];
    side_by_side(cases, |(memory_mib, ids, claims_min)| {
        let cluster = Cluster { memory_bytes: memory_mib * MIB, ..Cluster::of_size(3) };
        let mut story = Story::of_graphs(Cluster { quota_bytes_max: Some(u64::MAX), ..cluster.clone() }, &[]);
        let body = json!({ "measure": "matching", "ids": ids }).to_string();
        assert_eq!(story.insist(Method::PUT, "graphs/g0", &body).0, 201);
        let step = if memory_mib < 64 { 2_000 } else { 20_000 };
        (0..).find(|at| !story.takes(0, "insert", at * step..(at + 1) * step));
        let placement = story.sim.machines.layouts.placement().unwrap();
        let graph = &placement.measures.values().rfind(|part| part.graph.name == "g0").unwrap().graph;
        assert!(graph.layout.is_lean);
        let measure = graph.measure(&roundhouse_node::kinds(&cluster)).unwrap();
        let count = (Named::unwrapped(&*measure) as &dyn Any).downcast_ref::<Matching>().unwrap().claims_per_job_max();
        assert!(count >= claims_min, "{count} with {ids} on {memory_mib} MiB");
    });
}

/// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic = "it takes only"]
fn a_batch_of_a_wide_grid_takes_a_thousand_claims() {
    let setup = Setup { seed: 1, grid: Grid::new(15, 15), cell_bytes_max: 48 * MIB, epsilon_thousandths: 100 };
    let count = Matching::new(setup).claims_per_job_max();
    assert!(count >= 1_000, "it takes only {count}");
}

/// Expected to fail: see journal/bugs/graph-spreads-into-deleted-edges.md.
#[test]
#[should_panic = "do not fit"]
fn a_full_cluster_takes_its_deleted_edges_again_in_larger_requests() {
    const STEP: u64 = 2_000;
    side_by_side([3, 5, 7], |node_count| {
        let mut story = Story::of_graphs(Cluster::of_size(node_count), THREE);
        let counts = story.fill_all(THREE.len());
        for op in ["delete", "insert"] {
            for (graph, count) in counts.iter().enumerate() {
                let refused = (0..count * 9 / 20 / STEP).find(|at| !story.takes(graph, op, at * STEP..(at + 1) * STEP));
                assert_eq!(
                    refused, None,
                    "the deleted edges of g{graph} of {counts:?} do not fit {node_count} nodes again"
                );
            }
            story.sim.run_for(10 * SECOND);
        }
    });
}

/// Expected to fail: see journal/ticks.md.
#[test]
#[should_panic = "the hub's edges get"]
fn the_open_edges_of_a_hub_are_read_within_a_second_under_a_stream() {
    let mut story = Story::new(&Cluster { memory_bytes: 256 * MIB, ..Cluster::of_size(3) }, 1, "matching");
    let edges = Vec::from_iter((0..400_000).map(|left| ((left, 0), 1)));
    assert!(edges.chunks(40_000).all(|request| story.write(request)));
    story.publish();
    story.sim.run_for(10 * SECOND);
    let path = "/v1/graphs/g/edges?right=0&open=true";
    let (mut read, began) = (story.sim.machines.read_whole(NodeId(0), path).unwrap(), story.sim.machines.world.now());
    let (status, _, body) = loop {
        assert!(story.write(&[((1, 1), 1 + story.seq as u32)]));
        if let Some(answer) = read.poll() {
            break answer.flatten().unwrap();
        }
    };
    let taken = story.sim.machines.world.now() - began;
    assert!(status == 200 && taken < SECOND, "the hub's edges get {status} after {taken:?}: {}", &body[..100]);
}
