//! A graph that a restore puts where it was is as it was, and stays there.

use axum::http::Method;
use roundhouse_model::NodeId;
use roundhouse_plan::Cluster;
use roundhouse_plan::budget::MIB;
use roundhouse_protocol::Placing;
use serde_json::{Value, json};

use super::Story;
use super::room::insert_all;

impl Story {
    /// A cluster without graphs, to which `producer` writes.
    pub(super) fn bare(cluster: &Cluster, producer: &'static str) -> Self {
        let mut story = Self { producer, ..Self::new(cluster, 1, "matching") };
        story.sim.machines.says_restore = producer.starts_with("restore.");
        assert_eq!(story.insist(Method::DELETE, "graphs/g", "").0, 200);
        story
    }

    /// Whether there is room for a matching with `placing`.
    fn creates(&mut self, graph: usize, ids: &str, placing: Value) -> bool {
        let body = json!({ "measure": "matching", "ids": ids, "placing": placing }).to_string();
        self.insist(Method::PUT, &format!("graphs/g{graph}"), &body).0 == 201
    }
}

fn smallest_node() -> Cluster {
    Cluster { memory_bytes: 24 * MIB, ..Cluster::of_size(1) }
}

/// `placing` as release 0.2.0 writes it.
fn of_format_15(placing: &Placing) -> Value {
    let mut fields = json!(placing);
    fields.as_object_mut().unwrap().remove("claims_min").unwrap();
    fields
}

#[test]
fn graphs_with_text_ids_that_the_last_release_has_filled_fit_an_equal_node() {
    let (mut source, mut counts) = (Story::bare(&smallest_node(), "story"), [0; 3]);
    assert!((0..3).all(|graph| source.creates(graph, "text", of_format_15(&Placing::anywhere()))));
    for graph in (0..3).cycle() {
        if !insert_all(&mut source, graph, counts[graph]..counts[graph] + 50, 50) {
            break;
        }
        counts[graph] += 50;
    }
    let (placings, mut target) = (source.placings(), Story::bare(&smallest_node(), "restore.story"));
    assert!(placings.values().all(|placing| placing.claims_min == 0), "they have more room for claims than they had");
    assert!((0..3).all(|graph| target.creates(graph, "text", of_format_15(&placings[&format!("g{graph}")]))));
    assert!((0..3).all(|graph| insert_all(&mut target, graph, 0..counts[graph], 4000)), "{counts:?} do not fit");
}

#[test]
fn a_restored_graph_with_text_ids_takes_a_whole_import() {
    let mut source = Story::bare(&smallest_node(), "story");
    assert!(source.creates(0, "text", Value::Null));
    for placing in [source.placings()["g0"].clone(), Placing::anywhere()] {
        let mut target = Story::bare(&smallest_node(), "restore.story");
        assert!(target.creates(0, "text", json!(placing)) && insert_all(&mut target, 0, 0..256, 256));
        let claims = String::from_iter((0..256).map(|id| format!("{id},{id},7\n")));
        let answer = target.insist(Method::POST, "graphs/g0/matching/claims/import", &claims);
        assert_eq!(answer.0, 200, "{answer:?}");
    }
}

#[test]
fn no_cell_is_shifted_for_a_restores_request_whose_halves_fit() {
    let cluster = Cluster { quota_bytes_max: Some(4 * MIB), spare_room: Some(false), ..Cluster::of_size(3) };
    let (mut story, nodes) = (Story::bare(&cluster, "restore.story"), vec![vec![NodeId(1)]]);
    let placing = Placing { memory_bytes: 2 * MIB, replica_nodes: nodes.clone(), relays: nodes, ..Placing::anywhere() };
    assert!((0..2).all(|graph| story.creates(graph, "number", json!(placing))));
    let lines = Vec::from_iter((0..12_000).map(|id| format!("insert,{id},{id}\n")));
    let mut send = |lines: &[String], seq: usize| {
        story.insist(Method::POST, &format!("graphs/g0/updates?producer=restore.story&seq={seq}"), &lines.concat()).0
    };
    // Each edge is reserved for as if it were new.
    assert_eq!([1, 2].map(|seq| send(&lines, seq)), [200, 507]);
    assert!(lines.chunks(6_000).zip(2..).all(|(piece, seq)| send(piece, seq) == 200));
}

#[test]
fn three_nodes_hold_half_a_million_edges_beside_small_graphs_and_their_backup_fits_an_equal_cluster() {
    let cluster = Cluster { memory_bytes: 64 * MIB, quota_bytes_max: Some(u64::MAX), ..Cluster::of_size(3) };
    let (mut source, mut counts) = (Story::bare(&cluster, "story"), vec![8_000; 6]);
    assert!((0..=6).all(|graph| source.creates(graph, "number", Value::Null)));
    assert!((0..6).all(|graph| insert_all(&mut source, graph, 0..counts[graph], 8_000)));
    let is_refused = |&first: &u64| !insert_all(&mut source, 6, first..first + 10_000, 10_000);
    counts.extend((0..).step_by(10_000).find(is_refused));
    assert!(counts[6] >= 500_000, "it is full with {counts:?}");

    let placings = source.placings();
    for is_laid_out in [true, false] {
        let mut target = Story::bare(&cluster, "restore.story");
        let placing = |graph| json!(placings.get(&format!("g{graph}")).filter(|_| is_laid_out));
        assert!((0..=6).all(|graph| target.creates(graph, "number", placing(graph))));
        assert!((0..=6).all(|graph| insert_all(&mut target, graph, 0..counts[graph], 8_000)), "{is_laid_out}");
    }
}
