//! P10 for every result of the `market-` families, on the auction. `MARKET_EDGES` asks for larger graphs.

use std::collections::BTreeSet;
use std::fs;

use roundhouse_model::{Op, Update};
use roundhouse_workload::reference::{Graph, Switch};
use roundhouse_workload::{Edge, FAMILIES, Workload};
use serde_json::{Value, json};

use super::cluster::Cluster;
use super::http::{Answer, Gateway};
use super::upgrades::insist;

const EDGES: usize = 30_000;
const WRITES: usize = 40;
const LINES_MAX: usize = 15_000;

/// The only client of one graph.
struct Market<'a> {
    gateway: &'a Gateway,
    name: &'a str,
    workload: Workload,
    switch_cost: u32,
    seq: u64,
    /// The requests that `graph` lacks, with their batches.
    saved: Vec<(u64, Vec<Update>)>,
    /// These three are of the last result that was judged.
    batch: u64,
    graph: Graph,
    pairs: BTreeSet<Edge>,
    /// How many connected parts have undone a pair.
    switch_count: usize,
}

impl Market<'_> {
    fn get(&self, tail: &str) -> Answer {
        insist(|| self.gateway.get(&format!("/v1/graphs/{}/matching{tail}", self.name)))
    }

    fn write(&mut self, updates: &[Update]) {
        let line = |update: &Update| {
            let weight = self.workload.unmatched_cost().map_or(update.weight, |cost| cost - update.weight);
            match update.op {
                Op::Insert => format!("insert,{},{},{weight}\n", update.src, update.dst),
                _ => format!("{update}\n"),
            }
        };
        for part in updates.chunks(LINES_MAX) {
            self.seq += 1;
            let path = format!("/v1/graphs/{0}/updates?producer={0}&seq={1}", self.name, self.seq);
            let body = String::from_iter(part.iter().map(line));
            self.saved.push((insist(|| self.gateway.post(&path, "text/csv", &body)).receipt().0, part.to_vec()));
        }
    }

    /// Judges each result up to the first that has `min_batch`, or up to the newest.
    fn follow(&mut self, min_batch: u64) {
        for batch in self.batch + 1..=self.get(&format!("?min_batch={min_batch}&wait_ms=5000")).number("batch") {
            let summary = self.get(&format!("?batch={batch}"));
            if summary.status != 404 {
                self.judge(batch, &summary.json());
            }
        }
    }

    fn judge(&mut self, batch: u64, summary: &Value) {
        let (mut lowered, mut standing) = (BTreeSet::new(), self.pairs.clone());
        for (_, request) in self.saved.extract_if(.., |it| it.0 <= batch) {
            let mut removed = Vec::new();
            for update in request {
                if update.op == Op::Capacity && update.weight < self.graph.capacity(update.src) {
                    lowered.insert(update.src);
                }
                self.graph.apply_watching(update, |edge| removed.push(edge));
            }
            removed.iter().filter(|it| !self.graph.contains(it.0, it.1)).for_each(|it| _ = standing.remove(it));
        }
        assert_eq!(summary["graph_digest"], format!("{:016x}", self.graph.digest()), "{}", self.name);
        assert_eq!(summary["switch_cost"], self.switch_cost, "{}: {summary}", self.name);
        let pair =
            |line: &str| line.split_once(',').map(|(left, right)| (left.parse().unwrap(), right.parse().unwrap()));
        let pairs = BTreeSet::from_iter(self.get(&format!("/pairs?batch={batch}")).text().lines().filter_map(pair));
        for switch in Switch::between(&standing, &pairs) {
            if !switch.undone.is_empty() && !switch.pairs().any(|pair| lowered.contains(&pair.1)) {
                let owed = i64::from(self.switch_cost) * switch.undone.len() as i64;
                assert!(switch.gain(&self.graph) >= owed, "{}: {switch:?} in {summary}", self.name);
                self.switch_count += 1;
            }
        }
        self.pairs.difference(&pairs).for_each(|&(left, right)| self.workload.unpaired(left, right));
        pairs.difference(&self.pairs).for_each(|&(left, right)| self.workload.paired(left, right));
        (self.batch, self.pairs) = (batch, pairs);
    }
}

/// Loads a graph, and streams as many updates again.
fn trade(gateway: &Gateway, name: &str, mut workload: Workload, edges: usize) {
    let (load, unmatched_cost) = (workload.load(usize::MAX), workload.unmatched_cost());
    let amount = |it: &Update| u64::from(unmatched_cost.map_or(it.weight, |cost| cost - it.weight));
    let switch_cost =
        (load.iter().filter(|it| it.op == Op::Insert).map(amount).sum::<u64>() / edges as u64 / 20) as u32;
    let mut definition = json!({"measure": "matching", "weighted": true, "switch_cost": switch_cost});
    if let Some(cost) = unmatched_cost {
        (definition["objective"], definition["unmatched_cost"]) = ("min_cost".into(), cost.into());
    }
    let created = insist(|| gateway.put(&format!("/v1/graphs/{name}"), &definition.to_string()));
    assert!([200, 201].contains(&created.status), "{created:?}");
    let (graph, (seq, saved, batch, pairs, switch_count)) =
        (Graph::new(true).with_costs(unmatched_cost), Default::default());
    let mut market = Market { gateway, name, workload, switch_cost, seq, saved, batch, graph, pairs, switch_count };
    market.batch = market.get("").number("batch");
    for part in load.chunks(LINES_MAX) {
        market.write(part);
        market.follow(0);
    }
    for _ in 0..WRITES {
        let updates = market.workload.stream(edges / WRITES);
        market.write(&updates);
        market.follow(market.saved.last().map_or(0, |it| it.0));
    }
    println!("{name}: {} switches, up to {}", market.switch_count, market.get("").text());
    assert!(market.switch_count > 0, "{name} has undone no pair");
    assert_eq!(insist(|| gateway.delete(&format!("/v1/graphs/{name}?purge=true"))).status, 200);
}

fn keeps_p10(node_count: usize, flags: &str) {
    let edges = std::env::var("MARKET_EDGES").map_or(EDGES, |count| count.parse().unwrap());
    let mut cluster = Cluster::new(node_count, flags);
    cluster.down();
    let path = cluster.dir.path().join("config.json");
    let mut config: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    config["spread_from_bytes"] = 50_000.into();
    fs::write(path, config.to_string()).unwrap();
    cluster.up();
    for family in FAMILIES.iter().filter(|family| family.name.starts_with("market-")) {
        trade(cluster.gateway(0), family.name, (family.make)(edges, 1), edges);
    }
}

#[test]
fn p10_holds_in_lively_markets_on_small_nodes() {
    keeps_p10(5, "");
}

#[test]
fn p10_holds_in_lively_markets_on_large_nodes() {
    keeps_p10(3, "--memory 2GiB --cores 2");
}
