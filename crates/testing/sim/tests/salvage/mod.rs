//! Salvaging the disks of simulated clusters.

mod crashes;
mod damage;
mod forced;

use std::collections::BTreeMap;
use std::io::read_to_string;
use std::path::Path;
use std::pin::pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use roundhouse_backup::{Archive, Contents, Salvage, Source, StoppedDisk};
use roundhouse_model::NodeId;
use roundhouse_plan::Cluster;
use roundhouse_protocol::LogClient;
use roundhouse_sim::{Machines, Simulation};
use roundhouse_sim_machine::{DiskCopy, SimDisk};

pub use self::forced::assert_salvage_keeps_as_much;

/// Every node's disk at one moment, and the configuration.
#[derive(Clone)]
pub struct Disks(pub BTreeMap<NodeId, DiskCopy>, Cluster);

/// What a salvage has said and written.
#[derive(Debug)]
pub struct Salvaged {
    pub losses: Vec<String>,
    pub graphs: BTreeMap<String, Graph>,
}

#[derive(Debug, PartialEq)]
pub struct Graph {
    pub edges: u64,
    pub digest: String,
    pub claims: Vec<[u64; 3]>,
    pub positions: BTreeMap<String, String>,
}

impl Disks {
    pub fn of(machines: &mut Machines) -> Self {
        Self(
            machines.nodes().into_iter().map(|node| (node, machines.world.disk(node).copy())).collect(),
            machines.plan.cluster().clone(),
        )
    }

    fn without(mut self, nodes: &[u32], is_gone: impl Fn(&str) -> bool) -> Self {
        self.0
            .iter_mut()
            .for_each(|(node, files)| files.0.retain(|name, _| !(nodes.contains(&node.0) && is_gone(name))));
        self
    }

    /// Another cluster, on copies of them.
    fn start(&self) -> Simulation {
        let mut sim = Simulation::start(&self.1, 1);
        for node in sim.machines.nodes() {
            sim.machines.world.cut_power(node);
            match self.0.get(&node) {
                Some(files) => sim.machines.world.disk(node).restore(files),
                None => sim.machines.destroy(node),
            }
        }
        sim.machines.start_all();
        sim
    }

    pub fn salvage(&self) -> Salvaged {
        self.try_salvage(None, |_| {}).unwrap()
    }

    pub fn salvage_quarantines(&self) -> Salvaged {
        self.salvage_by(|stopped| Salvage::of_quarantines(stopped, None), |_| {}).unwrap()
    }

    /// Salvages copies of the disks, each of which has been shown to `harm`.
    pub fn try_salvage(&self, history: Option<u64>, harm: impl Fn(&SimDisk)) -> anyhow::Result<Salvaged> {
        self.salvage_by(|stopped| Salvage::of(stopped, history), harm)
    }

    fn salvage_by(
        &self,
        begin: impl Fn(&[StoppedDisk]) -> anyhow::Result<Salvage>,
        harm: impl Fn(&SimDisk),
    ) -> anyhow::Result<Salvaged> {
        let mount = |(&node, files): (&NodeId, _)| {
            let disk = SimDisk::new(0);
            disk.restore(files);
            harm(&disk);
            (StoppedDisk { name: format!("node-{node}"), node: Some(node), disk: disk.mount() }, disk)
        };
        let (stopped, disks): (Vec<_>, Vec<_>) = self.0.iter().map(mount).unzip();
        let (salvage, folder) = (begin(&stopped)?, tempfile::tempdir()?);
        let (archive, kinds) = (Archive::at(folder.path().to_str().unwrap())?, roundhouse_node::kinds(&self.1));
        let runtime = tokio::runtime::Builder::new_current_thread().build()?;
        let manifest = runtime.block_on(salvage.store(&archive, &kinds, &SimDisk::new(0).mount(), 0))?;
        assert!(disks.iter().zip(self.0.values()).all(|(disk, files)| disk.copy() == *files), "it has changed a disk");
        let graphs = manifest.graphs.iter().map(|it| (it.graph.name().to_owned(), Graph::read(folder.path(), it)));
        Ok(Salvaged { losses: salvage.losses(), graphs: graphs.collect() })
    }
}

/// What a backup of the running cluster holds. `meanwhile` is called between its steps.
pub fn back_up(sim: &mut Simulation, mut meanwhile: impl FnMut(&mut Simulation)) -> (u64, BTreeMap<String, Graph>) {
    let (folder, log_nodes) = (tempfile::tempdir().unwrap(), sim.machines.log_nodes());
    let (archive, kinds) =
        (Archive::at(folder.path().to_str().unwrap()).unwrap(), roundhouse_node::kinds(sim.machines.plan.cluster()));
    let source = sim.machines.world.enter(NodeId(0), |host| {
        let (log, patience) = (LogClient::start(host.clone(), log_nodes), Duration::from_secs(60));
        Source { host, log, kinds, only: Vec::new(), patience, run: 1 }
    });
    let mut taking = pin!(source.back_up(None, &archive));
    loop {
        let polled =
            sim.machines.world.enter(NodeId(0), |_| taking.as_mut().poll(&mut Context::from_waker(Waker::noop())));
        if let Poll::Ready(manifest) = polled.map(Result::unwrap) {
            let graphs = manifest.graphs.iter().map(|it| (it.graph.name().to_owned(), Graph::read(folder.path(), it)));
            return (manifest.batch.0, graphs.collect());
        }
        meanwhile(sim);
        sim.step();
    }
}

impl Graph {
    fn read(folder: &Path, contents: &Contents) -> Self {
        let part = |series: &str, number: u64, format: &str| {
            let file = std::fs::File::open(folder.join(format!("{}.{series}-{number:08}.{format}.gz", contents.graph)));
            read_to_string(flate2::read::GzDecoder::new(file.unwrap())).unwrap()
        };
        let lines = String::from_iter((0..contents.claim_parts).map(|number| part("claims", number, "csv")));
        let claim = |line: &str| serde_json::from_str(&format!("[{}]", &line["claim,".len()..])).unwrap();
        let mut claims: Vec<[u64; 3]> = lines.lines().map(claim).collect();
        claims.sort_unstable();
        let source = |number| serde_json::from_str::<(_, _)>(&part("sources", number, "json")).unwrap();
        let positions = (0..contents.sources).map(source).collect();
        Self { edges: contents.edges, digest: contents.graph_digest.clone(), claims, positions }
    }
}
