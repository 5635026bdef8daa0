//! Large graphs of 0.4.0 keep P10 once the cluster has been upgraded: those with a `switch_cost`, and all that had blocks.

use std::collections::BTreeSet;

use axum::http::Method;
use roundhouse_model::{FormatVersion, NodeId, Update, mix};
use roundhouse_plan::Cluster;
use roundhouse_protocol::ListCheckpoints;
use roundhouse_sim::Simulation;
use roundhouse_workload::Edge;
use roundhouse_workload::reference::{Graph, Switch};
use serde_json::{Value, json};

use super::late::{OLD, get, post, restart};
use super::{SECOND, ask};

/// The graph `bids`, which only this client writes to.
struct Bids {
    sim: Simulation,
    graph: Graph,
    sent_count: u64,
}

impl Bids {
    /// In format 17, with too many edges to be solved whole.
    fn start(cluster: &Cluster, switch_cost: Option<u32>) -> Self {
        let mut sim = Simulation::start(&Cluster { spread_from_bytes: Some(1 << 16), ..cluster.clone() }, 1);
        sim.hold_batch_open();
        restart(&mut sim, OLD);
        let definition = json!({"measure": "matching", "weighted": true, "switch_cost": switch_cost});
        assert_eq!(ask(&mut sim, 0, Method::PUT, "graphs/bids", &definition.to_string()).0, 201);
        let mut bids = Self { sim, graph: Graph::new(true), sent_count: 0 };
        bids.insert(12_000);
        bids
    }

    /// Returns the summary of their batch.
    fn insert(&mut self, count: u64) -> Value {
        let bid = |number: u64| {
            let [left, right, weight] = [0, 1, 2].map(|part| mix(3 * number + part));
            Update::weighted(left % 2000, right % 1500, 1 + (weight % 1000) as u32)
        };
        let bids = Vec::from_iter((self.sent_count..self.sent_count + count).map(bid));
        self.sent_count += count;
        self.graph.extend(bids.iter().copied());
        let body = String::from_iter(bids.iter().map(|it| format!("insert,{},{},{}\n", it.src, it.dst, it.weight)));
        let batch = post(&mut self.sim, "graphs/bids/updates", &body)["batch"].clone();
        if self.sim.machines.plan.cluster().manual_batches {
            post(&mut self.sim, "batches", "");
        }
        get(&mut self.sim, &format!("graphs/bids/matching?min_batch={batch}&wait_ms=30000"))
    }

    /// None if the graph has skipped that batch.
    fn pairs(&mut self, batch: u64) -> Option<BTreeSet<Edge>> {
        let path = format!("/v1/graphs/bids/matching/pairs?batch={batch}");
        let mut task = self.sim.machines.send_plain(NodeId(0), Method::GET, &path, String::new()).unwrap();
        let (status, _, body) = loop {
            self.sim.step();
            if let Some(reply) = task.poll() {
                break reply.flatten().unwrap();
            }
        };
        assert!([200, 404].contains(&status), "{body}");
        let pair =
            |line: &str| line.split_once(',').map(|(left, right)| (left.parse().unwrap(), right.parse().unwrap()));
        (status == 200).then(|| body.lines().filter_map(pair).collect())
    }

    /// Inserts some edges, and returns the switch cost of their result, to which its changes must keep.
    fn assert_steady(&mut self) -> f64 {
        let summary = self.insert(200);
        let (batch, cost) = (summary["batch"].as_u64().unwrap(), summary["switch_cost"].as_f64().unwrap());
        let old = (0..batch).rev().find_map(|batch| self.pairs(batch)).unwrap();
        let switches = Switch::between(&old, &self.pairs(batch).unwrap());
        for switch in &switches {
            assert!(switch.gain(&self.graph) as f64 >= cost * switch.undone.len() as f64, "{switch:?} in {summary}");
        }
        assert_eq!(summary["graph_digest"], format!("{:016x}", self.graph.digest()));
        cost
    }

    /// The matchings that blocks solve.
    fn in_blocks(&self) -> Vec<String> {
        let placement = self.sim.machines.layouts.placement().unwrap();
        let graphs = placement.measures.values().map(|part| &part.graph);
        let matchings = graphs.filter(|graph| graph.layout.has_blocks && graph.definition.measure == "matching");
        matchings.map(|graph| graph.name.to_string()).collect()
    }
}

#[test]
fn a_large_graph_keeps_to_its_switch_cost_from_its_first_job_after_the_upgrade() {
    for manual_batches in [false, true] {
        let mut bids = Bids::start(&Cluster { manual_batches, ..Cluster::of_size(5) }, Some(150));
        assert_eq!(bids.insert(200)["switch_cost"], 0);
        restart(&mut bids.sim, FormatVersion::NEWEST);
        (0..10).for_each(|_| assert_eq!(bids.assert_steady(), 150.0));
    }
}

/// One of 0.4.0 only lists the checkpoints, and could not hear an answer in a later format.
fn assert_an_old_leader_would_wait(sim: &mut Simulation, history: u64) {
    let workers = Vec::from_iter((0..8).map(NodeId));
    sim.machines.world.partition(&workers, &workers);
    let ask = |sim: &mut Simulation| {
        sim.run_for(10 * SECOND);
        Vec::from_iter(workers.iter().map(|&node| {
            sim.machines.world.run(node, |host| async move {
                let inventory = host.call(node, &ListCheckpoints(history), SECOND).await.unwrap().unwrap();
                (inventory.is_checking, host.format())
            })
        }))
    };
    let [_, answers] = [ask(sim), ask(sim)];
    assert!(answers.iter().any(|it| it.0) && answers.iter().all(|it| it.1 <= OLD), "{answers:?}");
    sim.machines.world.heal();
}

#[test]
fn a_recovery_from_a_log_of_before_the_upgrade_runs_no_later_checkpoint_in_the_old_format() {
    for manual_batches in [false, true] {
        let cluster = Cluster { manual_batches, checkpoint_every_bytes: Some(200), ..Cluster::of_size(9) };
        let mut bids = Bids::start(&cluster, Some(150));
        let voters = bids.sim.machines.voters();
        let old_logs = Vec::from_iter(voters.into_iter().map(|node| (node, bids.sim.machines.log_of(node))));
        restart(&mut bids.sim, FormatVersion::NEWEST);
        (0..10).for_each(|_| _ = bids.assert_steady());
        bids.sim.run_for(10 * SECOND);
        let history = bids.sim.machines.layouts.placement().unwrap().history;
        for (node, log) in old_logs {
            let world = &mut bids.sim.machines.world;
            world.cut_power(node);
            let mut files = world.disk(node).copy();
            files.0.retain(|name, _| !name.starts_with("log-"));
            files.0.extend(log.0);
            world.disk(node).restore(&files);
        }
        // A member stays away, so the format would not rise by itself.
        bids.sim.machines.force_recovery(&[NodeId(8)]);
        assert_an_old_leader_would_wait(&mut bids.sim, history);
        bids.sim.run_for(30 * SECOND);
        // The last of those since the upgrade may be in no checkpoint.
        bids.sent_count -= 2000;
        bids.insert(2000);
        (0..5).for_each(|_| assert_eq!(bids.assert_steady(), 150.0));
        assert_eq!(get(&mut bids.sim, "status")["format"], FormatVersion::NEWEST.0);
    }
}

#[test]
fn graphs_leave_blocks_after_the_upgrade_and_stay_steady() {
    for (manual_batches, switch_cost) in [(false, None), (false, Some(150)), (true, None), (true, Some(150))] {
        let mut bids = Bids::start(&Cluster { manual_batches, blocks: true, ..Cluster::of_size(5) }, switch_cost);
        bids.sim.run_for(20 * SECOND);
        assert_eq!(bids.in_blocks().len(), 2);
        restart(&mut bids.sim, FormatVersion::NEWEST);
        for _ in 0..10 {
            let cost = bids.assert_steady();
            assert!(switch_cost.is_none_or(|own| cost == f64::from(own)), "{cost}");
            bids.sim.run_for(SECOND);
        }
        assert_eq!(ask(&mut bids.sim, 0, Method::PUT, "graphs/later", r#"{"measure": "matching"}"#).0, 201);
        bids.sim.run_for(SECOND);
        assert_eq!(bids.in_blocks(), [""; 0]);
    }
}
