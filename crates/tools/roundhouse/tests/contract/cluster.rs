//! A cluster in a temporary folder, handled as an outside program would.

use std::fs;
use std::io::read_to_string;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};

use procfs::process::{Process, Task};
use roundhouse_client::{ClusterFile, NodeEntry};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use super::http::{Gateway, eventually};

const MEMORY_KIB_MAX: u64 = 64 << 10;

pub struct Cluster {
    pub dir: TempDir,
    pub flags: String,
    pub nodes: Vec<NodeEntry>,
    pub gateways: Vec<Gateway>,
    /// Each node's folder in `/proc`, held open. A process id may go to a stranger once the node has ended.
    processes: Vec<Option<Process>>,
    restarted: Vec<Child>,
}

pub fn roundhouse(words: &str, dir: &Path) -> Output {
    Command::new(env!("CARGO_BIN_EXE_roundhouse"))
        .args(words.split_whitespace())
        .arg("--dir")
        .arg(dir)
        .output()
        .unwrap()
}

impl Cluster {
    pub fn new(node_count: usize, flags: &str) -> Self {
        let usual = ["--memory 64MiB", "--seed 1"].into_iter().filter(|usual| !flags.contains(&usual[..6]));
        let flags = format!("--nodes {node_count} {flags} {}", Vec::from_iter(usual).join(" "));
        let dir = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let (nodes, gateways, processes, restarted) = Default::default();
        let mut cluster = Self { dir, flags, nodes, gateways, processes, restarted };
        cluster.up();
        if super::ids::are_text() {
            super::ids::make_text(cluster.gateway(0));
        }
        cluster
    }

    /// A new cluster whose configuration file has been edited.
    pub fn configured(node_count: usize, edit: impl FnOnce(&mut serde_json::Value)) -> Self {
        let mut cluster = Self::new(node_count, "");
        cluster.down();
        let path = cluster.dir.path().join("config.json");
        let mut config = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
        edit(&mut config);
        fs::write(path, config.to_string()).unwrap();
        for node in &cluster.nodes {
            fs::remove_dir_all(&node.data_dir).unwrap();
            fs::remove_file(node.data_dir.with_extension("witnessed")).ok();
        }
        cluster.flags.clear();
        cluster.up();
        cluster
    }

    pub fn up(&mut self) {
        let output = roundhouse(&format!("up {}", self.flags), self.dir.path());
        assert!(output.status.success() && output.stderr.is_empty(), "{output:?}");
        self.look();
    }

    /// Finds the nodes that `cluster.json` has now.
    pub fn look(&mut self) {
        let file = ClusterFile::read(&self.dir.path().join("cluster.json")).unwrap();
        self.gateways = file.gateways().map(Gateway::new).collect();
        self.processes = file.nodes.iter().map(|node| Process::new(node.pid as i32).ok()).collect();
        self.nodes = file.nodes;
    }

    pub fn down(&mut self) {
        self.check_memory();
        assert!(roundhouse("down", self.dir.path()).status.success());
        assert!((0..self.nodes.len()).all(|node| !self.is_running(node)));
    }

    /// The same for nodes that run under wrappers. The command waits for the nodes, and their wrappers end a little later.
    pub fn down_wrapped(&mut self) {
        self.check_memory();
        assert!(roundhouse("down", self.dir.path()).status.success());
        eventually("the wrappers to end", || (0..self.nodes.len()).all(|node| !self.is_running(node)).then_some(()));
    }

    /// The gateways in turn, so that a test meets all of them.
    pub fn gateway(&self, turn: usize) -> &Gateway {
        &self.gateways[turn % self.gateways.len()]
    }

    /// A number from a node's `/proc/PID/status`, unless the node has ended.
    fn process_status(&self, node: usize, field: &str) -> Option<u64> {
        let status = read_to_string(self.processes[node].as_ref()?.open_relative("status").ok()?).ok()?;
        status.lines().find_map(|line| line.strip_prefix(field))?.split_whitespace().next()?.parse().ok()
    }

    /// A process that has ended, and has not been waited for, has one thread and no memory.
    fn is_running(&self, node: usize) -> bool {
        self.process_status(node, "VmHWM:").is_some() || self.process_status(node, "Threads:") > Some(1)
    }

    /// What each node said as it failed. The cluster's folder may be out of the reader's reach.
    fn print_errors(&self) {
        for node in 0..self.nodes.len() {
            let output =
                fs::read_to_string(self.dir.path().join(format!("output/node-{node}.txt"))).unwrap_or_default();
            let error = output.rfind(" ERROR ").map_or("", |start| &output[start..]);
            let state = if self.is_running(node) { "runs" } else { "has ended" };
            eprintln!("node {node} {state}.{}", Vec::from_iter(error.lines().take(2)).join(" "));
        }
    }

    pub fn signal(&self, node: usize, signal: Signal) {
        assert!(self.is_running(node), "node {node} has ended by itself");
        kill_process(Pid::from_raw(self.nodes[node].pid as i32).unwrap(), signal).unwrap();
    }

    /// Pauses a node. A signal only asks for that, and on busy cores its other threads may run on for a while.
    pub fn pause(&self, node: usize) {
        self.signal(node, Signal::STOP);
        let threads = || self.processes[node].iter().flat_map(|process| process.tasks().unwrap()).flatten();
        let is_stopped = |thread: Task| thread.stat().ok().is_none_or(|stat| stat.state == 'T');
        eventually("a node to stop", || threads().all(is_stopped).then_some(()));
    }

    /// Kills nodes all at once.
    pub fn kill(&self, nodes: impl Iterator<Item = usize> + Clone) {
        nodes.clone().for_each(|node| self.signal(node, Signal::KILL));
        eventually("nodes to end", || nodes.clone().all(|node| !self.is_running(node)).then_some(()));
    }

    /// Runs a node's `command`.
    pub fn restart(&mut self, node: usize) {
        self.restart_under(&[], node);
    }

    /// Has the program `wrapper`, with its flags, run a node's `command`.
    pub fn restart_under(&mut self, wrapper: &[&str], node: usize) {
        let mut words = wrapper.iter().copied().chain(self.nodes[node].command.iter().map(String::as_str));
        let child = Command::new(words.next().unwrap()).args(words).stdin(Stdio::null()).spawn().unwrap();
        self.nodes[node].pid = child.id();
        self.processes[node] = Process::new(child.id() as i32).ok();
        self.restarted.push(child);
    }

    pub fn await_health(&self) {
        let is_healthy = |gateway: &Gateway| {
            gateway.try_get("/healthz").is_ok_and(|answer| answer.status == 200)
                && gateway.get("/v1/status").json()["healthy"] == true
        };
        eventually("health", || self.gateways.iter().all(is_healthy).then_some(()));
    }

    pub fn peak_kib(&self, node: usize) -> u64 {
        self.process_status(node, "VmHWM:").expect("a node has ended by itself")
    }

    /// Checks that every node is running, and has never passed its cap. Returns the highest peak.
    pub fn check_memory(&self) -> u64 {
        let peaks_kib: Vec<u64> = (0..self.nodes.len()).map(|node| self.peak_kib(node)).collect();
        assert!(peaks_kib.iter().all(|&peak_kib| peak_kib <= MEMORY_KIB_MAX), "peaks in KiB: {peaks_kib:?}");
        peaks_kib.into_iter().max().unwrap()
    }

    /// The size of the largest data folder.
    pub fn folder_bytes(&self) -> u64 {
        fn size(path: &Path) -> u64 {
            match fs::read_dir(path) {
                Ok(entries) => entries.flatten().map(|entry| size(&entry.path())).sum(),
                Err(_) => fs::metadata(path).map_or(0, |file| file.len()),
            }
        }
        self.nodes.iter().map(|node| size(&node.data_dir)).max().unwrap()
    }

    /// The most that any node has on disk: in its log's files, and in all its other files, nameless ones included.
    pub fn disk_bytes(&self) -> (u64, u64) {
        let size = |node: &NodeEntry, of_log: bool| -> u64 {
            let files = fs::read_dir(node.data_dir.join("files")).unwrap().flatten();
            let chosen = files.filter(|file| file.file_name().to_string_lossy().starts_with("log-") == of_log);
            chosen.filter_map(|file| file.metadata().ok()).map(|file| file.len()).sum()
        };
        let log = self.nodes.iter().map(|node| size(node, true));
        let rest = self.nodes.iter().map(|node| size(node, false) + nameless_bytes(node));
        (log.max().unwrap(), rest.max().unwrap())
    }

    /// The most that any node has in temporary files.
    pub fn temporary_bytes(&self) -> u64 {
        self.nodes.iter().map(nameless_bytes).max().unwrap()
    }
}

fn nameless_bytes(node: &NodeEntry) -> u64 {
    let open = fs::read_dir(format!("/proc/{}/fd", node.pid)).unwrap().flatten();
    let files = open.filter_map(|entry| fs::metadata(entry.path()).ok());
    files.filter(|file| file.is_file() && file.nlink() == 0).map(|file| file.len()).sum()
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.print_errors();
            self.dir.disable_cleanup(true);
            eprintln!("the cluster's folder is kept: {}", self.dir.path().display());
        }
        roundhouse("down", self.dir.path());
        self.restarted.iter_mut().for_each(|child| drop(child.wait()));
    }
}
