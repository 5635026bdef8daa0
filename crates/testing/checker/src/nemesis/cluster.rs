//! A local cluster, handled only through `up`, `down` and what `cluster.json` says.

use std::fs;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use super::command::{COMMAND_PATIENCE, logged, run_for, run_to_end};
use super::operator::Operator;
use super::process::Process;
use super::small::SmallDisks;
use super::surroundings::shell;
use super::tracer::{Syncs, Tracer};
use crate::clients::{Gateway, Session};
use crate::record::{Change, Event, Exited, Goal, Layout, NodeId, Peak, Surroundings};

/// A node that ends by itself is a breach, and is started again so that the run can find more. This many end the run.
const REVIVALS_MAX: usize = 5;
const DOWN_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Deserialize)]
struct Manifest {
    nodes: Vec<Node>,
}

#[derive(Deserialize)]
struct Node {
    id: usize,
    pid: i32,
    host: String,
    http: Option<String>,
    data_dir: PathBuf,
    roles: Vec<String>,
    #[serde(default)]
    standby: bool,
    zone: Option<usize>,
    command: Vec<String>,
}

pub struct Cluster {
    operator: Operator,
    has_keys: bool,
    folder: PathBuf,
    up: Command,
    /// A shell that runs `down` when its input ends, so that even a killed checker leaves no node behind.
    down: Command,
    /// That shell, while the cluster is up.
    janitor: Option<Child>,
    nodes: Vec<Node>,
    /// For each node, its process unless the nemesis has killed it.
    running: Vec<Option<Process>>,
    restarted: Vec<Child>,
    /// Whether a node that starts again gets a session of its own, as it does from `up`.
    ///
    /// Linux shares busy cores between sessions first. In the checker's, a node would get a small part of what its peers do.
    pub gives_sessions: bool,
    revivals: usize,
    tracers: Vec<Tracer>,
    small_disks: Option<SmallDisks>,
}

impl Cluster {
    /// Starts a cluster in `folder/cluster`. What commands print, and copies of disks, go beside it.
    pub fn new(binary: &Path, folder: &Path, nodes: usize, flags: &[String]) -> Result<Cluster> {
        let (mut up, mut down, dir) = (Command::new(binary), Command::new("sh"), folder.join("cluster"));
        logged(&mut up, &folder.join("up.log"))?;
        up.args(["up", "--nodes", &nodes.to_string(), "--dir"]).arg(&dir).args(flags);
        logged(&mut down, &folder.join("down.log"))?.stdin(Stdio::piped()).process_group(0);
        down.args(["-c", r#"read _; exec "$0" down --dir "$1""#]).args([binary, &dir]);
        let (folder, running, restarted) = (folder.to_owned(), Vec::new(), Vec::new());
        let mut cluster = Cluster {
            operator: Operator::new(binary, &folder),
            has_keys: false,
            folder,
            up,
            down,
            janitor: None,
            nodes: Vec::new(),
            running,
            restarted,
            revivals: 0,
            tracers: Vec::new(),
            small_disks: None,
            gives_sessions: false,
        };
        cluster.up()?;
        ensure!(cluster.nodes.iter().map(|node| node.id).eq(0..nodes), "cluster.json lists other nodes");
        ensure!(cluster.gateways().len() >= nodes.min(3), "too few nodes serve clients");
        Ok(cluster)
    }

    /// Stops the cluster, has keys made for it, and starts it again. Gives their folder.
    pub fn lock(&mut self, session: &Session) -> Result<PathBuf> {
        self.down(session)?;
        let keys = self.operator.make_keys()?;
        self.has_keys = true;
        self.up().map(|()| keys)
    }

    pub fn operator(&self) -> Operator {
        self.operator.clone()
    }

    /// `up` itself speaks no TLS, so nodes with keys are started by their `command`.
    fn up(&mut self) -> Result<()> {
        self.janitor = Some(self.down.spawn()?);
        if self.has_keys {
            return (0..self.nodes.len()).try_for_each(|node| self.start(node));
        }
        run_to_end(&mut self.up)?;
        self.nodes.clear();
        self.read_manifest()
    }

    /// Nodes that are already known keep their process, since `cluster.json` need not follow restarts.
    fn read_manifest(&mut self) -> Result<()> {
        let nodes = serde_json::from_slice::<Manifest>(&fs::read(self.folder.join("cluster/cluster.json"))?)?.nodes;
        let process = |node: &Node| match self.nodes.iter().position(|known| known.id == node.id) {
            Some(place) => self.running[place],
            None => Some(Process::find(node.pid)),
        };
        self.running = nodes.iter().map(process).collect();
        self.nodes = nodes;
        Ok(())
    }

    pub(super) fn change(&mut self, change: Change, session: &Session) -> Result<()> {
        let (name, leaver) = match change {
            Change::Add | Change::AddMany(_) => ("add", None),
            Change::Drain(node) => ("drain", Some(node)),
            Change::Replace(node) => ("replace", Some(node)),
        };
        self.note_peaks(leaver.as_slice(), session);
        let mut command = self.operator.command(name)?;
        command.args(leaver.map(|node| format!("--id={}", self.nodes[node].id)));
        if let Change::AddMany(count) = change {
            command.arg(format!("--count={count}"));
        }
        run_to_end(&mut command)?;
        self.read_manifest()?;
        session.set_gateways(self.gateways());
        Ok(())
    }

    pub(super) fn force_recovery(&self, lost: &[NodeId]) -> Result<()> {
        let lost = lost.iter().map(|&node| format!("--lost={}", self.nodes[node].id));
        run_to_end(self.operator.command("force-recovery")?.args(lost).arg("--accept-data-loss"))
    }

    /// Reads every node's peak memory for the last time, and checks that `down` stops them all.
    pub fn down(&mut self, session: &Session) -> Result<()> {
        self.revive(session)?;
        let all = Vec::from_iter(0..self.nodes.len());
        self.note_peaks(&all, session);
        if let Some(mut janitor) = self.janitor.take() {
            ensure!(janitor.wait()?.success(), "down failed: see down.log");
        }
        session.insist(Goal::Stopped, DOWN_PATIENCE, || self.processes(&all).all(|process| !process.is_running()));
        self.kill(&all, session)
    }

    pub(super) fn down_and_up(&mut self, session: &Session) -> Result<()> {
        self.down(session)?;
        self.up()
    }

    pub(super) fn resize(&mut self, memory_kib: u64, session: &Session) -> Result<()> {
        self.up = self.operator.command("up")?;
        self.up.arg(format!("--memory={memory_kib}KiB"));
        self.down_and_up(session)
    }

    pub(super) fn starve(&mut self, memory_kib: u64, session: &Session) -> Result<()> {
        self.down(session)?;
        let started = run_for(self.operator.command("up")?.arg(format!("--memory={memory_kib}KiB")), COMMAND_PATIENCE)?;
        session.note_trespass("up with less memory than the graphs need", started);
        // Without `--memory`, so that it shows whether the cap was left as it was.
        self.up = self.operator.command("up")?;
        self.up()
    }

    /// Stops the cluster, has its graphs spread once a cell stores this much, and starts it again.
    pub fn spread_from(&mut self, bytes: u64, session: &Session) -> Result<()> {
        self.down(session)?;
        self.operator.set("spread_from_bytes", bytes)?;
        self.up()
    }

    pub fn layout(&self) -> Layout {
        let with = |role: &str| -> Vec<_> {
            (0..self.nodes.len()).filter(|&node| self.nodes[node].roles.iter().any(|it| it == role)).collect()
        };
        let count = self.nodes.iter().filter_map(|node| node.zone).max().map_or(0, |last| last + 1);
        let zone = |zone| (0..self.nodes.len()).filter(|&node| self.nodes[node].zone == Some(zone)).collect();
        let (standbys, log) = with("log").into_iter().partition(|&node| self.nodes[node].standby);
        Layout {
            nodes: self.nodes.len(),
            log,
            standbys,
            workers: with("worker"),
            zones: (0..count).map(zone).collect(),
        }
    }

    pub fn gateways(&self) -> Vec<Gateway> {
        (0..self.nodes.len())
            .filter_map(|node| Some(Gateway { node, address: self.nodes[node].http.clone()? }))
            .collect()
    }

    pub(super) fn hosts(&self, nodes: &[NodeId]) -> Vec<&str> {
        nodes.iter().map(|&node| self.nodes[node].host.as_str()).collect()
    }

    pub(super) fn processes(&self, nodes: &[NodeId]) -> impl Iterator<Item = Process> {
        nodes.iter().filter_map(|&node| self.running[node])
    }

    pub(super) fn data_dir(&self, node: NodeId) -> &Path {
        &self.nodes[node].data_dir
    }

    pub(super) fn disk_copy(&self, node: NodeId) -> PathBuf {
        self.folder.join(format!("copy-of-node-{node}"))
    }

    pub(super) fn kill(&mut self, nodes: &[NodeId], session: &Session) -> Result<()> {
        self.end(nodes, Process::kill, session)
    }

    pub(super) fn terminate(&mut self, node: NodeId, session: &Session) -> Result<()> {
        self.end(&[node], Process::terminate, session)
    }

    fn end(&mut self, nodes: &[NodeId], signal: fn(Process), session: &Session) -> Result<()> {
        self.note_peaks(nodes, session);
        self.processes(nodes).for_each(signal);
        self.processes(nodes).try_for_each(Process::await_end)?;
        nodes.iter().for_each(|&node| self.running[node] = None);
        self.restarted.retain_mut(|child| matches!(child.try_wait(), Ok(None)));
        Ok(())
    }

    /// The program that a node is started with next.
    pub fn program(&mut self, node: NodeId) -> &mut String {
        &mut self.nodes[node].command[0]
    }

    pub(super) fn start(&mut self, node: NodeId) -> Result<()> {
        let (program, arguments) = self.nodes[node].command.split_first().context("a node has no command")?;
        let mut command = match &self.small_disks {
            Some(disks) => disks.enter(program),
            None if self.gives_sessions => {
                let mut setsid = Command::new("setsid");
                setsid.arg(program);
                setsid
            }
            None => Command::new(program),
        };
        self.running[node] = Some(self.spawn(node, command.args(arguments))?);
        Ok(())
    }

    pub(super) fn start_in(&mut self, node: NodeId, surroundings: Surroundings) -> Result<()> {
        let process = self.spawn(node, shell(surroundings).args(&self.nodes[node].command))?;
        let is_parent = surroundings == Surroundings::OwnProcessIds;
        self.running[node] = Some(if is_parent { process.await_child()? } else { process });
        Ok(())
    }

    /// Meddles with the syncs of these nodes, and of no other.
    pub(super) fn trace(&mut self, nodes: &[NodeId], syncs: Syncs) -> Result<()> {
        self.tracers = self.processes(nodes).map(|process| process.trace(syncs)).collect::<Result<_>>()?;
        Ok(())
    }

    /// Only nodes that are started by their plain `command` see these.
    pub(super) fn shrink_disks(&mut self) -> Result<()> {
        self.small_disks =
            Some(SmallDisks::new(&self.folder, self.nodes.iter().map(|node| node.data_dir.clone()).collect())?);
        Ok(())
    }

    pub(super) fn small_disks(&self) -> Result<&SmallDisks> {
        self.small_disks.as_ref().context("the disks have not been shrunk")
    }

    fn spawn(&mut self, node: NodeId, command: &mut Command) -> Result<Process> {
        let log = self.folder.join(format!("restarts-of-node-{}.log", self.nodes[node].id));
        let child = logged(command, &log)?.spawn()?;
        let process = Process::find(child.id() as i32);
        self.restarted.push(child);
        Ok(process)
    }

    /// Records and restarts the nodes that have ended by themselves.
    pub(super) fn revive(&mut self, session: &Session) -> Result<()> {
        for node in 0..self.nodes.len() {
            if self.running[node].take_if(|process| !process.is_running()).is_some() {
                session.note(&Event::Exited(Exited { node, at_us: session.now_us() }));
                self.revivals += 1;
                ensure!(self.revivals <= REVIVALS_MAX, "nodes keep ending by themselves");
                self.start(node)?;
            }
        }
        Ok(())
    }

    fn note_peaks(&self, nodes: &[NodeId], session: &Session) {
        for &node in nodes {
            if let Some(peak_kib) = self.running[node].and_then(Process::peak_kib) {
                session.note(&Event::Peak(Peak { node, at_us: session.now_us(), peak_kib }));
            }
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.tracers.clear();
        self.running.iter().flatten().for_each(|process| process.resume());
        if let Some(janitor) = &mut self.janitor {
            janitor.wait().ok();
        }
        self.running.iter().flatten().for_each(|process| process.kill());
        for child in &mut self.restarted {
            child.wait().ok();
        }
    }
}
