//! What the nodes' processes use, as Linux tells it.

use std::collections::BTreeSet;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use procfs::process::Process;
use roundhouse_client::{ClusterFile, NodeEntry};
use roundhouse_model::NodeId;
use rustix::io::Errno;

const SAMPLE_EVERY: Duration = Duration::from_secs(2);

/// The cluster's use of the machine at one moment, and its peaks until then.
#[derive(Clone, Debug, Default)]
pub struct Usage {
    /// Of all nodes since they started, dead processes included.
    pub cpu_s: f64,
    pub resident_bytes: u64,
    pub disk_bytes: u64,
    pub disk_peak_bytes: u64,
    /// The highest `VmHWM` of any process.
    pub node_peak_bytes: u64,
    /// Whose that was.
    pub peak_node: NodeId,
    /// Nodes that ended although no fault was meant for them.
    pub crashed: BTreeSet<NodeId>,
}

struct Watched {
    /// A handle that keeps naming this process, even after its id has gone to another. None while it is killed.
    process: Option<Process>,
    cpu_ticks: u64,
}

/// The nodes of a cluster on this machine.
pub struct Processes {
    pub nodes: Vec<NodeEntry>,
    pub(super) niceness: u8,
    state: Mutex<State>,
}

struct State {
    /// One for each node.
    watched: Vec<Watched>,
    usage: Usage,
}

impl Processes {
    /// Starts watching the nodes, and makes them this nice.
    pub async fn new(ClusterFile { nodes }: ClusterFile, niceness: u8) -> Result<Arc<Self>> {
        let watch = |node: &NodeEntry| {
            let process = Process::new(node.pid as i32).with_context(|| format!("node {} is not running", node.id))?;
            Ok(Watched { process: Some(process), cpu_ticks: 0 })
        };
        let watched = nodes.iter().map(watch).collect::<Result<_>>()?;
        for node in &nodes {
            super::priority::lower(node.pid as i32, niceness).await?;
        }
        Ok(Arc::new(Self { nodes, niceness, state: Mutex::new(State { watched, usage: Usage::default() }) }))
    }

    /// The process id of the node at `index`, if it is running.
    pub(super) fn pid(&self, index: usize) -> Option<i32> {
        self.state.lock().watched[index].process.as_ref().filter(|process| process.is_alive()).map(Process::pid)
    }

    /// Takes a last reading of the node at `index`, and from then on watches `process` in its place.
    pub(super) fn replace(&self, index: usize, process: Option<Process>) {
        let State { watched, usage } = &mut *self.state.lock();
        watched[index].read(self.nodes[index].id, usage);
        watched[index] = Watched { process, cpu_ticks: 0 };
    }

    /// Measures now.
    pub async fn measure(self: &Arc<Self>) -> Result<Usage> {
        let processes = self.clone();
        Ok(tokio::task::spawn_blocking(move || processes.sample()).await?)
    }

    /// Measures for ever, so that the peak of the disk and of a node that crashes are not missed.
    pub async fn watch(self: Arc<Self>) -> Result<()> {
        loop {
            tokio::time::sleep(SAMPLE_EVERY).await;
            self.measure().await?;
        }
    }

    fn sample(&self) -> Usage {
        // Files come and go during the walk.
        let files = self.nodes.iter().flat_map(|node| walkdir::WalkDir::new(&node.data_dir)).flatten();
        let disk_bytes = files.filter_map(|file| file.metadata().ok()).map(|file| file.blocks() * 512).sum();
        let State { watched, usage } = &mut *self.state.lock();
        (usage.disk_bytes, usage.disk_peak_bytes) = (disk_bytes, usage.disk_peak_bytes.max(disk_bytes));
        usage.resident_bytes =
            watched.iter_mut().zip(&self.nodes).map(|(watched, node)| watched.read(node.id, usage)).sum();
        usage.clone()
    }
}

impl Watched {
    /// Adds to `usage`, and returns the process's resident bytes.
    fn read(&mut self, node: NodeId, usage: &mut Usage) -> u64 {
        let Some(process) = &self.process else { return 0 };
        let status = process.status();
        // Thousands of claims in flight can use up this program's files, which says nothing of the node.
        if matches!(&status, Err(procfs::ProcError::Io(error, _)) if error.raw_os_error() == Some(Errno::MFILE.raw_os_error()))
        {
            return 0;
        }
        let memory_kib = status.ok().and_then(|status| status.vmrss.zip(status.vmhwm));
        let (Some((resident_kib, peak_kib)), Ok(stat)) = (memory_kib, process.stat()) else {
            if usage.crashed.insert(node) {
                remark!("node {node} has crashed");
            }
            return 0;
        };
        let cpu_ticks = self.cpu_ticks.max(stat.utime + stat.stime);
        usage.cpu_s += (cpu_ticks - self.cpu_ticks) as f64 / procfs::ticks_per_second() as f64;
        self.cpu_ticks = cpu_ticks;
        if peak_kib * 1024 > usage.node_peak_bytes {
            (usage.node_peak_bytes, usage.peak_node) = (peak_kib * 1024, node);
        }
        resident_kib * 1024
    }
}
