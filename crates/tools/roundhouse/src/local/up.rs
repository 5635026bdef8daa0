//! `roundhouse up`.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use roundhouse_client::{ClusterFile, NodeEntry};
use roundhouse_model::NodeId;
use roundhouse_plan::budget::MIB;
use roundhouse_plan::{Cluster, NodeConfig, Plan};

use super::addresses::{Block, NODES_MAX};
use super::settings::Settings;
use super::{manifest, memory, processes, readiness, resize};
use crate::{config, members, node, system};

/// The flags of `roundhouse up`.
#[derive(clap::Args)]
pub struct Up {
    /// How many nodes to run: 1, or 3 or more. A cluster that exists knows its own number.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=i64::from(NODES_MAX)))]
    pub nodes: Option<u32>,
    /// Deals the nodes out to this many zones. With three or more, the cluster goes on without any one of them.
    // With zones, pausing the leader's third of 60 nodes left a gap of 1.3 s between results. They are off because one machine
    // fails as a whole anyway. Give them to rehearse the loss of a zone. See journal/zones.md.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub zones: Option<u32>,
    /// The cluster's folder.
    #[arg(long, env = "ROUNDHOUSE_DIR")]
    pub dir: PathBuf,
    /// Fails if any of its nodes is running. It is for a program that will stop the cluster, and must not stop another's.
    // It is off because a second `up` is how nodes that have ended are started again. `roundhouse.local()` turns it on. There
    // is no gain to measure. See journal/bugs/local-stops-another-cluster.md.
    #[arg(long, hide = true)]
    pub unless_running: bool,
    /// The rest of its configuration.
    #[command(flatten)]
    pub settings: Settings,
}

impl Up {
    /// Starts the nodes that are not running, and returns once the cluster takes updates.
    pub fn run(&self) -> Result<()> {
        if !self.dir.exists() {
            // They would take a new folder for their own, emptied, and fill it again.
            refuse_strangers(&super::down::without_links(&std::path::absolute(&self.dir)?))?;
        }
        let dir = fs::create_dir_all(&self.dir).and_then(|()| self.dir.canonicalize());
        let dir = dir.with_context(|| format!("cannot use {}", self.dir.display()))?;
        ensure!(dir.to_str().is_some(), "the path of the cluster's folder must be UTF-8");
        super::copies::separate(&dir)?;
        let turn = take_turn(&dir)?;
        if let Some(memory) = self.settings.memory.filter(|_| super::config_path(&dir).exists()) {
            self.change_memory(&dir, memory.as_u64())?;
        }
        self.start_all(&dir, Some(turn))?;
        members::finish_interrupted(&dir)?;
        let manifest = ClusterFile::read(&dir.join("cluster.json"))?;
        let path = super::config_path(&dir);
        let has_tls = config::keys(&config::read(&path)?, &path).is_some_and(|keys| !keys.leaves_tls_to_a_proxy());
        let scheme = if has_tls { "https" } else { "http" };
        let urls: Vec<String> = manifest.gateways().map(|address| format!("{scheme}://{address}")).collect();
        say!("The cluster is up. It serves clients, and its console, at {}", urls.join(" "));
        Ok(())
    }

    /// Writes another cap into the configuration of a stopped cluster, if its graphs fit.
    fn change_memory(&self, dir: &Path, memory_bytes: u64) -> Result<()> {
        let path = super::config_path(dir);
        let stored = self.stored_plan(dir)?.cluster().clone();
        let plan = Plan::new(&resize::with_memory(stored.clone(), memory_bytes))?;
        if *plan.cluster() == stored {
            return Ok(());
        }
        let is_stopped = processes::find(&path)?.iter().all(processes::Process::is_doomed);
        ensure!(is_stopped, "the cluster runs with another cap on memory: stop it with `roundhouse down` first");
        // Only the log knows what the cells need, and they may need their old memory to move to a layout that takes less.
        if resize::shrinks(&stored, plan.cluster()) {
            let agreed = self.start_all(dir, None).and_then(|()| resize::agree(dir, &plan));
            processes::stop(processes::find(&path)?)?;
            agreed?;
        }
        let _lock = super::lock(dir)?;
        Ok(super::write_json(&path, &resize::with_memory(config::read(&path)?, memory_bytes))?)
    }

    /// Gives up the `turn` once the nodes have their processes.
    fn start_all(&self, dir: &Path, turn: Option<File>) -> Result<()> {
        processes::await_stopping(&super::config_path(dir))?;
        let lock = super::lock(dir)?;
        ensure!(
            !self.unless_running
                || processes::find(&super::config_path(dir))?.iter().all(processes::Process::is_doomed),
            "the cluster in {} is running already: connect to it, as Client.from_dir does",
            dir.display()
        );
        let is_new = !super::config_path(dir).exists();
        refuse_strangers(dir)?;
        let plan = if is_new { self.new_plan(dir)? } else { self.stored_plan(dir)? };
        let security = crate::security::Security::of(plan.cluster(), &super::config_path(dir));
        let asker = readiness::Asker::with(security.keys.as_ref())?;
        let folders = Vec::from_iter(plan.cluster().present().map(|node| crate::node::data_dir(dir, node.id)));
        // A forced recovery gives up the logs of the lost, so beside those an old folder may be all that is left.
        let are_all_kept = plan.voters().iter().all(|id| !plan.cluster().generation.lost.contains(id));
        let voters = plan.voters().into_iter().filter(|_| are_all_kept).map(|id| crate::node::data_dir(dir, id));
        let voters = Vec::from_iter(voters);
        crate::node::owners::admit(&folders, &voters, plan.cluster().copy)?;

        let mut running = processes::find(&super::config_path(dir))?;
        running.retain(|process| !process.is_doomed());
        let (mut manifest, mut children) = (ClusterFile { nodes: Vec::new() }, Vec::new());
        for node in plan.cluster().present() {
            let mut member = manifest::entry(dir, &plan, node)?;
            member.pid = match running.iter().find(|process| process.id == node.id) {
                Some(process) => process.pid,
                None => {
                    children.push((node.id, start(dir, &member)?));
                    children[children.len() - 1].1.id()
                }
            };
            manifest.nodes.push(member);
        }
        super::write_json(&dir.join("cluster.json"), &manifest)?;
        drop((lock, turn));

        // A node that was joining may not even be able to start.
        let is_needed = |id| plan.cluster().node(id).is_some_and(|node| node.pending.is_none());
        // One that was told to stop a moment ago may not have shown it yet.
        let mut is_any_stopping = false;
        let mut look = || {
            is_any_stopping |= running.iter().any(processes::Process::is_stopping);
            is_any_stopping
        };
        let check = || {
            ensure!(!look(), "a node is stopping");
            let mut needed = children.iter_mut().filter(|(id, _)| is_needed(*id));
            needed.try_for_each(|(id, child)| check_running(dir, *id, child))
        };
        let outcome = readiness::wait(&manifest, plan.cluster(), &asker, check);
        if look() {
            return self.start_all(dir, None);
        }
        if let Err(error) = outcome {
            children.iter_mut().for_each(|(_, child)| drop(child.kill().and_then(|()| child.wait())));
            return Err(error);
        }
        Ok(())
    }

    fn new_plan(&self, dir: &Path) -> Result<Plan> {
        let count = self.nodes.with_context(|| format!("{} has no cluster yet: give --nodes", dir.display()))?;
        ensure!(self.zones <= Some(count), "every zone needs a node");
        ensure!(
            !self.settings.blocks,
            "blocks are retired, as their jobs could stall and undo pairs at a loss. Leave --blocks out: \
             a graph with a `switch_cost` now keeps its pairs steady at any size"
        );
        let block = Block::claim(dir)?;
        let node = |id| NodeConfig::new(NodeId(id), block.address(id).to_string());
        // Tools that read JSON numbers as floats can hold 53 bits.
        let id = roundhouse_linux::random() >> 11;
        let (seed, memory_bytes) = (None, memory::default_bytes(count));
        let cluster = Cluster { id, seed, memory_bytes, nodes: (0..count).map(node).collect(), ..Cluster::default() };
        let cluster = self.zones.into_iter().fold(cluster, Cluster::in_zones);
        let plan = Plan::new(&self.settings.applied_to(cluster))?;
        super::write_json(&super::config_path(dir), plan.cluster())?;
        if self.settings.memory.is_none() {
            say!("Each node may take up to {} MiB of memory. `--memory` sets another cap.", memory_bytes / MIB);
        }
        Ok(plan)
    }

    fn stored_plan(&self, dir: &Path) -> Result<Plan> {
        let path = super::config_path(dir);
        let stored = config::read(&path)?;
        let founder_count = stored.nodes.iter().filter(|node| !node.joined).count();
        let is_same_size = self.nodes.is_none_or(|count| {
            [founder_count, stored.present().count(), stored.nodes.len()].contains(&(count as usize))
        });
        let has_same_zones = self.zones.is_none_or(|count| stored.zones().len() == count as usize);
        let asked = Cluster { memory_bytes: stored.memory_bytes, ..self.settings.applied_to(stored.clone()) };
        ensure!(
            is_same_size && has_same_zones && asked == stored,
            "the flags differ from the cluster's own settings in {}: leave them out, or use another folder",
            path.display()
        );
        // A configuration that was written by hand may name its hosts, and then has no block.
        if let Ok(block) = Block::of(&stored) {
            block.reclaim(dir)?;
        }
        Ok(Plan::new(&stored)?)
    }
}

/// Waits until no other `up` is starting nodes, or changing their memory. One that came between would start them with the old cap.
///
/// The folder's own lock will not do, as a change of memory may take minutes, and `down` must not wait for that.
fn take_turn(dir: &Path) -> Result<File> {
    let folder = super::output_dir(dir);
    fs::create_dir_all(&folder)
        .and_then(|()| super::lock(&folder))
        .with_context(|| format!("cannot use {}", folder.display()))
}

/// Fails while nodes run that were started in an earlier folder at `dir`.
fn refuse_strangers(dir: &Path) -> Result<()> {
    let is_new = !super::config_path(dir).exists();
    let is_stranger = |process: &processes::Process| !process.is_doomed() && (is_new || process.has_lost(dir));
    ensure!(
        !processes::find(&super::config_path(dir))?.iter().any(is_stranger),
        "the nodes of a cluster that was in {} before are still running: stop them with `roundhouse down` first",
        dir.display()
    );
    Ok(())
}

pub(super) fn start(dir: &Path, member: &NodeEntry) -> Result<Child> {
    let output = node::output::open(&super::output_path(dir, member.id))?;
    let mut command = Command::new(&member.command[0]);
    command.args(&member.command[1..]).current_dir("/").stdin(Stdio::null()).stdout(Stdio::null()).stderr(output);
    system::detach(&mut command).spawn().with_context(|| format!("cannot start node {}", member.id))
}

fn check_running(dir: &Path, id: NodeId, child: &mut Child) -> Result<()> {
    let Some(status) = child.try_wait()? else { return Ok(()) };
    let path = super::output_path(dir, id);
    let output = fs::read_to_string(&path).unwrap_or_default();
    bail!("node {id} ended ({status}); {} ends with: {}", path.display(), output.lines().last().unwrap_or_default())
}
