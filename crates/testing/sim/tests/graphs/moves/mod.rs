//! A graph that moves to another grid loses nothing, and fits its new cells.

mod exports;
mod flawed;
mod full_disks;
mod large_nodes;
mod many;
mod method_changes;
mod methods;
mod neighbours;
mod pauses;
mod quotas;
mod readers;
mod recovery;
mod refusals;
mod replicas;
mod restores;
mod room;
mod sources;
mod spare;

use std::collections::BTreeMap;
use std::time::Duration;

use axum::http::Method;
use roundhouse_model::{LayoutId, NodeId, mix};
use roundhouse_plan::Cluster;
use roundhouse_protocol::{LayoutPlacement, Migration};
use roundhouse_sim::{Change, Simulation};
use roundhouse_sim_machine::DiskCopy;
use serde_json::{Value, json};

use super::SECOND;

const PATIENCE: Duration = Duration::from_secs(120);

/// A cluster whose only graph is `g`, and the edges that this should have.
struct Story {
    sim: Simulation,
    measure: &'static str,
    edges: BTreeMap<(u64, u64), u32>,
    producer: &'static str,
    seq: u64,
    /// The batch of the last receipt.
    batch: u64,
}

impl Story {
    fn new(cluster: &Cluster, seed: u64, measure: &'static str) -> Self {
        Self::within(Simulation::start(cluster, seed), measure)
    }

    fn within(mut sim: Simulation, measure: &'static str) -> Self {
        sim.hold_batch_open();
        sim.await_health();
        let mut story = Self { sim, measure, edges: BTreeMap::new(), producer: "story", seq: 1, batch: 0 };
        for name in ["compat", "routes"] {
            story.insist(Method::DELETE, &format!("graphs/{name}"), "");
        }
        let (status, _) =
            story.insist(Method::PUT, "graphs/g", &json!({ "measure": measure, "weighted": true }).to_string());
        assert_eq!(status, 201);
        story
    }

    /// From now on it writes as a restore does.
    fn restoring(mut self) -> Self {
        self.sim.machines.says_restore = true;
        Self { producer: "restore.story", seq: 1, ..self }
    }

    /// Asks until the answer is not one that says to ask again.
    fn insist(&mut self, method: Method, path: &str, body: &str) -> (u16, Value) {
        let deadline = self.sim.machines.world.now() + PATIENCE;
        loop {
            let answer = super::ask(&mut self.sim, 0, method.clone(), path, body);
            if !matches!(answer.0, 429 | 503) {
                return answer;
            }
            assert!(self.sim.machines.world.now() < deadline, "{path} of {} gets only {answer:?}", self.measure);
            self.sim.run_for(SECOND / 10);
        }
    }

    fn await_that(&mut self, what: &str, holds: impl Fn(&Self) -> bool) {
        let deadline = self.sim.machines.world.now() + PATIENCE;
        while !holds(self) {
            assert!(self.sim.machines.world.now() < deadline, "never so of {}: {what}", self.measure);
            self.sim.step();
        }
    }

    /// Sets the weights of edges, where 0 deletes one. Returns false if the cluster is full.
    fn write(&mut self, changes: &[((u64, u64), u32)]) -> bool {
        let line = |&((src, dst), weight): &_| match weight {
            0 => format!("delete,{src},{dst}\n"),
            _ => format!("insert,{src},{dst},{weight}\n"),
        };
        let path = format!("graphs/g/updates?producer={}&seq={}", self.producer, self.seq);
        let (status, receipt) = self.insist(Method::POST, &path, &String::from_iter(changes.iter().map(line)));
        if status == 507 {
            return false;
        }
        (self.seq, self.batch) = (self.seq + 1, receipt["batch"].as_u64().expect("it is a receipt"));
        self.edges.extend(changes.iter().copied());
        self.edges.retain(|_, weight| *weight > 0);
        true
    }

    /// Has all that was written published, and checks that the result is of just those edges.
    fn publish(&mut self) {
        self.publish_with(0);
    }

    /// The same if the graph has capacities, which add so much to its digest.
    fn publish_with(&mut self, capacity_digest: u64) {
        if self.sim.machines.plan.cluster().manual_batches {
            self.batch = self.insist(Method::POST, "batches", "").1["batch"].as_u64().expect("a batch is closed");
        }
        let path = format!("graphs/g/{}?min_batch={}&wait_ms=2000", self.measure, self.batch);
        let (_, result) = self.insist(Method::GET, &path, "");
        let term = |(&(src, dst), &weight): (&(u64, u64), &u32)| {
            let (src, dst) = if self.measure == "matching" { (src, dst) } else { (src.min(dst), src.max(dst)) };
            mix(mix(mix(src).wrapping_add(dst)).wrapping_add(weight.into()))
        };
        let digest = format!("{:016x}", self.edges.iter().map(term).fold(capacity_digest, u64::wrapping_add));
        let found = json!([result["edges"], result["graph_digest"]]);
        assert_eq!(found, json!([self.edges.len(), digest]), "of {}", self.measure);
    }

    /// Inserts edges that a full graph has already. That changes nothing, but is refused, and so makes it look for room.
    fn press_until_it_moves(&mut self) {
        let lines = self.edges.iter().take(15_000).map(|((src, dst), weight)| format!("insert,{src},{dst},{weight}\n"));
        let (body, deadline) = (String::from_iter(lines), self.sim.machines.world.now() + PATIENCE);
        while self.migration().is_none() {
            assert!(self.sim.machines.world.now() < deadline, "the full graph of {} never moves", self.measure);
            super::ask(&mut self.sim, 0, Method::POST, "graphs/g/updates", &body);
            self.sim.run_for(SECOND / 10);
        }
    }

    /// The graph's newest layout.
    fn layout(&self) -> (LayoutId, LayoutPlacement) {
        let placement = self.sim.machines.layouts.placement().expect("the nodes have a board");
        placement.measures.clone().pop_last().expect("there is a graph")
    }

    fn migration(&self) -> Option<Migration> {
        self.sim.machines.layouts.placement()?.migrations.first().copied()
    }

    /// Sees a change of members through, or until it has made the graph move.
    fn change(&mut self, change: Change) {
        self.sim.begin(change);
        self.await_that("the change ends", |story| !story.sim.is_operating() || story.migration().is_some());
    }

    fn add_workers(&mut self, count: usize) {
        (0..count).for_each(|_| self.change(Change::AddWorker));
    }

    /// Stops every node, puts the `old_log` back on one, and forces a recovery from that.
    fn lose_all_logs_but(&mut self, kept: NodeId, old_log: DiskCopy) {
        self.sim.machines.nodes().into_iter().for_each(|node| self.sim.machines.world.kill(node));
        // Frames on their way would reach the next generation here, which a real connection rules out.
        self.sim.run_for(SECOND);
        let machines = &mut self.sim.machines;
        machines.recover_from(kept, old_log);
        machines.start_all();
    }

    /// Waits until the graph has left the layout `from` behind.
    fn await_move_from(&mut self, from: LayoutId) {
        self.await_that("it has moved", |story| story.layout().0 > from && story.migration().is_none());
    }

    fn restart(&mut self, node: NodeId) {
        self.sim.machines.world.kill(node);
        self.sim.machines.start(node);
    }
}

/// Edges that join each of many vertices to all before it. Their ids are long, so that an export soon has several parts.
fn clique() -> impl Iterator<Item = ((u64, u64), u32)> {
    (0..).flat_map(|a| (0..a).map(move |b| ((mix(a), mix(b)), 1000 + (a ^ b) as u32 % 500)))
}
