//! `roundhouse add`, `drain` and `replace`, and `force-recovery` for when those cannot reach a leader.
//!
//! Each changes the running cluster through its log, and writes the change into the configuration. Running nodes learn
//! of it from the log; the file matters to the new node, and to nodes that start while the log's first nodes are gone.

mod force;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use roundhouse_model::NodeId;
use roundhouse_plan::{Cluster, NodeConfig, Plan};
use roundhouse_protocol::{Admin, NodeEntry, Progress, Roles};

use crate::guest::{self, Target};
use crate::{config, local};
pub use force::ForceRecovery;

const ASK_TIMEOUT: Duration = Duration::from_secs(10);
const ASK_PAUSE: Duration = Duration::from_millis(250);

/// Where a new node runs.
#[derive(clap::Args)]
struct Place {
    /// The new node's host:port. Giving the same one again takes up an interrupted change.
    #[arg(long, required_unless_present = "dir")]
    address: Option<String>,
    /// Its machine, if that is not the host of its address.
    #[arg(long)]
    machine: Option<String>,
}

/// The flags of `roundhouse add`.
#[derive(clap::Args)]
pub struct Add {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    place: Place,
}

/// The flags of `roundhouse drain`.
#[derive(clap::Args)]
pub struct Drain {
    #[command(flatten)]
    target: Target,
    /// The worker.
    #[arg(long)]
    id: u32,
}

/// The flags of `roundhouse replace`.
#[derive(clap::Args)]
pub struct Replace {
    #[command(flatten)]
    target: Target,
    /// The log node that leaves. The new node takes all its roles.
    #[arg(long)]
    id: u32,
    #[command(flatten)]
    place: Place,
}

impl Add {
    /// Returns once the worker is a member.
    pub fn run(self) -> Result<()> {
        let mut roster = Roster::open(self.target)?;
        let new = roster.enter(self.place, Roles { worker: true, ..Roles::default() })?;
        roster.change(&Admin::Add(new.clone()))?;
        println!("node {} is a worker", new.id);
        Ok(())
    }
}

impl Drain {
    /// Returns once nothing depends on the worker.
    pub fn run(self) -> Result<()> {
        let (mut roster, id) = (Roster::open(self.target)?, NodeId(self.id));
        let roles = roster.roles(id)?;
        ensure!(roles.worker, "node {id} is no worker");
        roster.change(&Admin::Drain(id))?;
        if roles.log || roles.gateway {
            println!("node {id} is no longer a worker, and must go on running for its other roles");
        } else {
            roster.strike(id)?;
            println!("node {id} has left");
        }
        Ok(())
    }
}

impl Replace {
    /// Returns once the new node votes, and nothing depends on the old one.
    pub fn run(self) -> Result<()> {
        let (mut roster, old) = (Roster::open(self.target)?, NodeId(self.id));
        let roles = roster.roles(old)?;
        ensure!(roles.log, "node {old} does not hold the log");
        let new = roster.enter(self.place, roles)?;
        roster.change(&Admin::ReplaceLogNode { old, new: new.clone() })?;
        roster.strike(old)?;
        println!("node {} has taken the place of node {old}", new.id);
        Ok(())
    }
}

/// A cluster's configuration, while it is being changed.
struct Roster {
    dir: Option<PathBuf>,
    path: PathBuf,
    patience: Duration,
    plan: Plan,
}

impl Roster {
    fn open(target: Target) -> Result<Self> {
        let (path, Target { dir, patience, .. }) = (target.config_path()?, target);
        let dir =
            dir.map(|dir| dir.canonicalize().with_context(|| format!("cannot use {}", dir.display()))).transpose()?;
        Ok(Self { plan: Plan::new(&config::read(&path)?)?, dir, path, patience })
    }

    fn roles(&self, id: NodeId) -> Result<Roles> {
        ensure!(self.plan.cluster().present().any(|node| node.id == id), "the cluster has no node {id}");
        Ok(self.plan.roles(id))
    }

    /// Lists a new node, or finds the one that an interrupted change listed, and sees that it is started.
    fn enter(&mut self, Place { address, machine }: Place, roles: Roles) -> Result<NodeEntry> {
        let cluster = self.plan.cluster();
        let id = cluster.nodes.iter().map(|node| node.id.next()).max().unwrap_or_default();
        let address = address.map_or_else(|| local::members::address(cluster, id), Ok)?;
        let listed = cluster.present().find(|node| node.address == address).cloned();
        let node = match listed {
            Some(node) if node.joined && node.roles == Some(roles) => node,
            Some(node) => bail!("node {} has the address {address}", node.id),
            None => {
                let node = NodeConfig { machine, roles: Some(roles), joined: true, ..NodeConfig::new(id, address) };
                self.edit(|cluster| cluster.nodes.push(node.clone()))?;
                node
            }
        };
        eprintln!("the new node is node {}, at {}", node.id, node.address);
        match &self.dir {
            Some(dir) => local::members::start(dir, &self.plan, &node)?,
            None => eprintln!("copy {} to its machine, and run `roundhouse node` there", self.path.display()),
        }
        Ok(self.plan.entry(node.id).expect("it is listed"))
    }

    fn strike(&mut self, id: NodeId) -> Result<()> {
        self.edit(|cluster| cluster.nodes.iter_mut().for_each(|node| node.left |= node.id == id))?;
        self.dir.as_deref().map_or(Ok(()), |dir| local::members::stop(dir, id))
    }

    fn edit(&mut self, change: impl FnOnce(&mut Cluster)) -> Result<()> {
        let mut cluster = self.plan.cluster().clone();
        change(&mut cluster);
        self.plan = Plan::new(&cluster)?;
        local::write_json(&self.path, &cluster).with_context(|| format!("cannot write {}", self.path.display()))
    }

    /// Repeats `change` until it is done, or has made no progress for too long.
    fn change(&self, change: &Admin) -> Result<()> {
        guest::visit(&self.plan, &self.path, async |_, log| {
            let (mut last_words, mut since) = (String::new(), Instant::now());
            while since.elapsed() < self.patience {
                let words = match log.ask(change, ASK_TIMEOUT.min(self.patience)).await {
                    Ok(Ok(Progress::Done)) => return Ok(()),
                    Ok(Ok(Progress::Moving(count))) => {
                        format!("{count} cells, relays and checkpoints are left to move")
                    }
                    Ok(Err(refusal)) => return Err(refusal.into()),
                    Err(_) => "waiting for a leader of the log, or for a new log node to start and catch up".to_owned(),
                };
                if words != last_words {
                    eprintln!("{words}");
                    (last_words, since) = (words, Instant::now());
                }
                tokio::time::sleep(ASK_PAUSE).await;
            }
            bail!("no progress ({last_words}); moves go on once other workers have room, and it is safe to ask again")
        })
    }
}
