//! What a cluster was sent, kept plainly, to hold its answers against.

use roundhouse_client::Update;
use roundhouse_workload::Edge;
use roundhouse_workload::reference::{Graph, Indexed, Pairs};

use super::http::{Answer, Gateway};
use super::ids::{are_text, digest};

/// The longest lines of this many updates fit one body.
const REQUEST_UPDATES_MAX: usize = 20_000;

/// The only producer of a cluster, and the graph that it has made.
#[derive(Default)]
pub struct Model {
    pub graph: Graph,
    /// The number of its latest applied request.
    pub seq: u64,
    /// The batch of that request.
    pub batch: u64,
}

pub fn lines(updates: &[Update]) -> String {
    updates.iter().map(|update| format!("{update}\n")).collect()
}

pub fn edge(line: &str) -> Edge {
    let (left, right) = line.split_once(',').unwrap();
    (left.parse().unwrap(), right.parse().unwrap())
}

impl Model {
    /// Sends one request, and applies it here too if it is acknowledged.
    pub fn offer(&mut self, gateway: &Gateway, updates: &[Update]) -> Answer {
        let answer = gateway.insist("model", self.seq + 1, &lines(updates));
        if answer.status == 200 {
            (self.seq, self.batch) = (self.seq + 1, answer.number("batch"));
            self.graph.extend(updates.iter().copied());
        }
        answer
    }

    /// Has all of `updates` saved, in as many requests as it takes.
    pub fn save(&mut self, gateway: &Gateway, updates: &[Update]) {
        for request in updates.chunks(REQUEST_UPDATES_MAX) {
            self.offer(gateway, request).text();
        }
    }

    /// Closes the manual batch of the latest request, and no other, even if the leader changes meanwhile.
    pub fn close(&mut self, gateway: &Gateway) {
        let open = self.batch;
        while self.batch == open && gateway.post("/v1/batches", "text/plain", "").status == 503 {
            // It may have closed all the same. The receipt of a delete that changes nothing tells.
            self.save(gateway, &[Update::delete(u64::MAX, u64::MAX)]);
        }
        self.batch = open;
    }

    /// Waits for all that was saved to be published, and checks that result. Returns its batch and its pairs.
    pub fn check(&self, gateway: &Gateway) -> (u64, Vec<Edge>) {
        let summary = gateway.await_batch(self.batch);
        let batch = summary.number("batch");
        let stream = gateway.matching(&format!("/pairs?batch={batch}"));
        assert_eq!([summary.label, stream.label], [Some(batch); 2]);
        let (mut edges, mut pairs) = (Vec::from_iter(stream.text().lines().map(edge)), Pairs::default());
        for &(left, right) in &edges {
            assert!(self.graph.contains(left, right), "the pair {left},{right} is no edge at batch {batch}");
            pairs.add((left, right)).unwrap();
        }
        let (graph_digest, pairs_digest) = match are_text() {
            true => (digest(self.graph.edges()), digest(pairs.iter())),
            false => (self.graph.digest(), pairs.digest()),
        };
        assert_eq!(summary.json()["graph_digest"], format!("{graph_digest:016x}"));
        assert_eq!(summary.json()["matching_digest"], format!("{pairs_digest:016x}"));
        let [edge_count, size, bound] = ["edges", "size", "upper_bound"].map(|field| summary.number(field) as usize);
        assert_eq!((edge_count, size), (self.graph.edge_count(), pairs.size()));
        let maximum = Indexed::new(self.graph.edges()).maximum();
        assert!(maximum <= bound && 10 * bound <= 21 * size, "maximum {maximum}: {}", summary.body);
        assert!(summary.json()["rounds"].is_u64());
        edges.sort_unstable();
        (batch, edges)
    }
}
