//! Seeded runs in which a few names pass from graph to graph, by drops, creations and undrops.
//!
//! A gateway misses some of those while it holds writes, and a forced recovery goes back to a log that lacks some. Every write
//! adds one new edge, so a graph's count of edges shows whether it has just those that were acknowledged under its names.

use std::time::Duration;

use axum::http::Method;
use fastrand::Rng;
use roundhouse_model::{NodeId, mix};
use roundhouse_plan::Cluster;
use serde_json::Value;

use crate::pick::pick;
use crate::{Broken, Promise, Report, Simulation};

const SECOND: Duration = Duration::from_secs(1);
const NAMES: [&str; 3] = ["a", "b", "c"];
const EPISODES: usize = 4;

/// What the cluster must hold of one graph.
#[derive(Clone, Copy, Debug)]
struct Graph {
    id: u64,
    name: &'static str,
    is_dropped: bool,
    edges: u64,
}

struct Run {
    sim: Simulation,
    rng: Rng,
    /// One that no fault strikes.
    gateway: NodeId,
    graphs: Vec<Graph>,
    write_count: u64,
}

/// Runs the drops, undrops and faults of `seed`, and checks that each name has the right graph with the right edges.
pub fn run_with_undrops(seed: u64, filter: bool) -> Result<Report, Broken> {
    let mut rng = Rng::with_seed(mix(seed));
    let cluster = Cluster {
        seed: Some(rng.u64(..)),
        manual_batches: rng.u8(..3) == 0,
        // A recovery then finds every write in a checkpoint.
        checkpoint_every_bytes: Some(1),
        spread_from_bytes: pick(&mut rng, &[None, Some(1)]),
        filter,
        ..Cluster::of_size(pick(&mut rng, &[3, 3, 5, 9]))
    };
    tracing::info!(nodes = cluster.nodes.len(), cluster.manual_batches, "the cluster");
    let sim = Simulation::start(&cluster, seed);
    let mut run = Run { sim, rng, gateway: NodeId(0), graphs: Vec::new(), write_count: 0 };
    run.check()?;
    run.change_names()?;
    for _ in 0..EPISODES {
        if run.rng.u8(..3) == 0 { run.lose_changes() } else { run.hide_changes() }?;
        run.check()?;
    }
    Ok(run.sim.report())
}

fn wrong(evidence: String) -> Broken {
    Broken { promise: Promise::Saved, evidence }
}

impl Run {
    /// The first answer that is final.
    fn ask(&mut self, method: Method, path: &str, body: &str) -> Result<(u16, Value), Broken> {
        let (deadline, mut last) = (self.sim.machines.world.now() + 120 * SECOND, None);
        while self.sim.machines.world.now() < deadline {
            let task = self.sim.machines.send_plain(self.gateway, method.clone(), &format!("/v1/{path}"), body.into());
            let mut task = task.expect("the gateway is up");
            last = std::iter::repeat_with(|| self.sim.step()).find_map(|()| task.poll()).flatten().flatten();
            match &last {
                None | Some((429 | 503, ..)) => self.sim.run_for(SECOND / 4),
                Some((status, _, answer)) => {
                    tracing::info!(ms = self.sim.machines.world.now().as_millis(), "{method} {path}: {answer}");
                    return Ok((*status, serde_json::from_str(answer).unwrap_or_default()));
                }
            }
        }
        Err(Broken { promise: Promise::Live, evidence: format!("{method} {path} still gets {last:?}") })
    }

    fn insist(&mut self, method: Method, path: &str, body: &str) -> Result<Value, Broken> {
        match self.ask(method, path, body)? {
            (200 | 201, answer) => Ok(answer),
            refusal => Err(wrong(format!("{path} gets {refusal:?}, and the graphs are {:?}", self.graphs))),
        }
    }

    fn named(&mut self, name: &str) -> Option<&mut Graph> {
        self.graphs.iter_mut().find(|graph| graph.name == name && !graph.is_dropped)
    }

    /// The path and the body of a write to `name`.
    fn draft(&mut self, name: &str) -> (String, String) {
        self.write_count += 1;
        let number = self.write_count;
        (format!("graphs/{name}/updates?producer=p{number}&seq=1"), format!("insert,{number},{number}"))
    }

    /// Sends a write until its outcome is known, which must be that it reached the graph called `name`, if there is one.
    fn write(&mut self, name: &str, (path, body): &(String, String)) -> Result<(), Broken> {
        match (self.ask(Method::POST, path, body)?.0, self.named(name)) {
            (200, Some(graph)) => graph.edges += 1,
            (404, None) => {}
            (status, graph) => return Err(wrong(format!("{path} gets {status}, and its graph is {graph:?}"))),
        }
        Ok(())
    }

    /// Makes a few drops, creations and undrops.
    fn change_names(&mut self) -> Result<(), Broken> {
        for _ in 0..self.rng.usize(2..7) {
            let name = pick(&mut self.rng, &NAMES);
            if let Some(graph) = self.named(name) {
                graph.is_dropped = true;
                self.ask(Method::DELETE, &format!("graphs/{name}"), "")?;
            } else {
                self.give_out(name)?;
            }
            self.sim.run_for(pick(&mut self.rng, &[0, 0, 3]) * SECOND);
        }
        Ok(())
    }

    /// Gives a free name to a dropped graph, or to a new one.
    fn give_out(&mut self, name: &'static str) -> Result<(), Broken> {
        let dropped = Vec::from_iter(self.graphs.iter_mut().filter(|graph| graph.is_dropped));
        if let Some(graph) = self.rng.choice(dropped).filter(|_| self.rng.u8(..4) > 0) {
            let path = format!("graphs/{}/undrop?graph_id={}&as={name}", graph.name, graph.id);
            (graph.name, graph.is_dropped) = (name, false);
            // It would wait for that.
            if self.sim.machines.plan.cluster().manual_batches {
                self.insist(Method::POST, "batches", "")?;
            }
            self.insist(Method::POST, &path, "")?;
            if self.rng.bool() {
                return Ok(());
            }
        } else {
            self.insist(Method::PUT, &format!("graphs/{name}"), r#"{"measure": "matching"}"#)?;
            let id = self.id_of(name)?.ok_or_else(|| wrong(format!("{name} has not been created")))?;
            self.graphs.push(Graph { id, name, is_dropped: false, edges: 0 });
        }
        let write = self.draft(name);
        self.write(name, &write)
    }

    fn id_of(&mut self, name: &str) -> Result<Option<u64>, Broken> {
        Ok(self.ask(Method::GET, &format!("graphs/{name}/state"), "")?.1["id"].as_u64())
    }

    /// Changes names while a gateway is cut off, and then gives that a write for each.
    fn hide_changes(&mut self) -> Result<(), Broken> {
        let mut gateways = self.sim.machines.gateways();
        self.rng.shuffle(&mut gateways);
        let stale = gateways[0];
        self.gateway = gateways[1];
        let others = Vec::from_iter(self.sim.machines.nodes().into_iter().filter(|&node| node != stale));
        self.sim.machines.world.partition(&[stale], &others);
        self.sim.run_for(2 * SECOND);
        self.change_names()?;
        let writes = NAMES.map(|name| self.draft(name));
        for (path, body) in &writes {
            self.sim.machines.send_plain(stale, Method::POST, &format!("/v1/{path}"), body.clone());
        }
        self.sim.machines.world.heal();
        self.sim.run_for(12 * SECOND);
        NAMES.iter().zip(&writes).try_for_each(|(name, write)| self.write(name, write))
    }

    /// Changes names, and forces a recovery from a log that knows nothing of it.
    fn lose_changes(&mut self) -> Result<(), Broken> {
        self.change_names()?;
        let survivor = pick(&mut self.rng, &self.sim.machines.log_nodes());
        let log = self.sim.machines.log_of(survivor);
        self.change_names()?;
        self.check()?;
        self.sim.run_for(10 * SECOND);
        tracing::info!("RECOVER from node {survivor}");
        self.sim.machines.recover_from(survivor, log);
        self.sim.machines.start_all();
        // Only the log knows of drops. So a dropped graph may be back, or be kept under an older name, or be gone.
        let dropped = Vec::from_iter(self.graphs.extract_if(.., |graph| graph.is_dropped));
        let kept = self.insist(Method::GET, "dropped", "")?;
        for name in NAMES {
            if self.named(name).is_none() && self.id_of(name)?.is_some_and(|id| dropped.iter().any(|it| it.id == id)) {
                self.ask(Method::DELETE, &format!("graphs/{name}?purge=true"), "")?;
            }
            if kept["graphs"].as_array().into_iter().flatten().any(|graph| graph["name"] == name) {
                self.ask(Method::POST, &format!("graphs/{name}/purge"), "")?;
            }
        }
        Ok(())
    }

    fn check(&mut self) -> Result<(), Broken> {
        for name in NAMES {
            let (id, expected) = (self.id_of(name)?, self.named(name).copied());
            if id != expected.map(|graph| graph.id) {
                return Err(wrong(format!("{name} has the id {id:?}, and should be {expected:?}")));
            }
            let Some(graph) = expected else { continue };
            let batch = self.insist(Method::POST, &format!("graphs/{name}/updates"), "delete,0,0")?["batch"].take();
            self.insist(Method::POST, "batches", "")?;
            let result = self.insist(Method::GET, &format!("graphs/{name}/matching?min_batch={batch}"), "")?;
            if result["edges"] != graph.edges {
                return Err(wrong(format!("{graph:?} has the result {result}")));
            }
        }
        let unhealthy = |last| Broken { promise: Promise::Live, evidence: format!("it is never healthy: {last:?}") };
        self.sim.try_await_health().map(drop).map_err(unhealthy)
    }
}
