//! Changing a cluster's members in both places that list them: the configuration file, and the log.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use roundhouse_model::{FormatVersion, NodeId, mix};
use roundhouse_plan::{Cluster, NodeConfig, Pending, Plan};
use roundhouse_protocol::{Admin, AdminError, GetPlacement, GetStatus, GiveUp, NodeEntry, Progress, Roles, WhoLeads};
use tokio::task::JoinSet;

use super::Place;
use crate::connect::{self, Target};
use crate::security::{host_names, issuer_path};
use crate::{config, local};

const ASK_TIMEOUT: Duration = Duration::from_secs(10);
const LEADER_TIMEOUT: Duration = Duration::from_secs(2);
const NO_LEADER: &str = "no progress (waiting for a leader of the log); it is safe to ask again";
const ASK_PAUSE: Duration = Duration::from_millis(250);

/// A cluster's configuration, while it is being changed.
pub(super) struct Membership {
    pub dir: Option<PathBuf>,
    pub path: PathBuf,
    patience: Duration,
    pub plan: Plan,
}

impl Membership {
    pub fn open(target: Target) -> Result<Self> {
        let (path, dir, patience) = (target.config_path()?, target.dir(), target.patience);
        Self::at(path, dir, patience)
    }

    pub fn at(path: PathBuf, dir: Option<PathBuf>, patience: Duration) -> Result<Self> {
        let dir =
            dir.map(|dir| dir.canonicalize().with_context(|| format!("cannot use {}", dir.display()))).transpose()?;
        Ok(Self { plan: Plan::new(&config::read(&path)?)?, dir, path, patience })
    }

    pub fn roles(&self, id: NodeId) -> Result<Roles> {
        ensure!(self.plan.cluster().present().any(|node| node.id == id), "the cluster has no node {id}");
        Ok(self.plan.roles(id))
    }

    /// Lists a new node, or finds the one that an interrupted change listed, and sees that it is started.
    pub fn enlist(&mut self, Place { address, machine, zone }: Place, pending: Pending) -> Result<NodeEntry> {
        let known_hosts = host_names(self.plan.cluster());
        // Any other file is copied around. A copy would still call the node unstarted once it votes, and so allow a second log.
        let is_the_only_file = self.dir.is_some();
        let node = self.edit(|cluster| {
            let (roles, memory_bytes) = match pending {
                Pending::Add => (Plan::new(cluster)?.roles_to_add(), None),
                Pending::Replace(old) => {
                    (Plan::new(cluster)?.roles(old), cluster.node(old).and_then(|it| it.memory_bytes))
                }
            };
            let earlier = cluster.present().find(|node| pending != Pending::Add && node.pending == Some(pending));
            let address = address.or(earlier.map(|node| node.address.clone()));
            let id = cluster.nodes.iter().map(|node| node.id.next()).max().unwrap_or_default();
            let zone = zone.or_else(|| cluster.smallest_zone().filter(|_| address.is_none()).map(String::from));
            let address = address.map_or_else(|| local::members::address(cluster, id), Ok)?;
            let listed = cluster.present().find(|node| node.address == address).cloned();
            match listed {
                Some(node) if node.joined && node.pending.unwrap_or(Pending::Add) == pending => Ok(node),
                Some(node) => bail!("node {} has the address {address}", node.id),
                None => {
                    let mut node = NodeConfig {
                        machine,
                        roles: Some(roles),
                        memory_bytes,
                        joined: true,
                        pending: Some(pending),
                        unstarted: is_the_only_file && roles.log && pending == Pending::Add,
                        ..NodeConfig::new(id, address)
                    };
                    let neighbour = cluster.present().find(|other| other.machine() == node.machine());
                    node.zone = zone.or_else(|| neighbour?.zone.clone());
                    ensure!(node.zone.is_some() || cluster.zones().is_empty(), "the cluster has zones: give --zone");
                    cluster.nodes.push(node.clone());
                    Ok(node)
                }
            }
        })?;
        remark!("the new node is node {}, at {}", node.id, node.address);
        if let Some(keys) = config::keys(self.plan.cluster(), &self.path).filter(|_| self.plan.roles(node.id).gateway) {
            let host = node.host().trim_matches(['[', ']']).to_owned();
            match keys.add_hosts(std::slice::from_ref(&host), &issuer_path(&self.path)) {
                Ok(true) => remark!("gateway.pem now names {host} too: its machine needs this version of that file"),
                Err(error) if !known_hosts.contains(&host) => remark!(
                    "warning: clients cannot use it until gateway.pem names {host} ({error}). Run `roundhouse keys` with this \
                     configuration where the keys were made. Or else delete gateway.pem, run that, give clients the new \
                     ca.pem, and restart the gateways"
                ),
                _ => {}
            }
        }
        match &self.dir {
            Some(dir) => local::members::start(dir, &self.plan, &node)?,
            None => remark!("copy {} to its machine, and run `roundhouse node` there", self.path.display()),
        }
        Ok(self.plan.entry(node.id).expect("it is listed"))
    }

    /// The nodes that a command has listed, and not seen through.
    pub fn pending(&self) -> Vec<(NodeEntry, Pending)> {
        self.plan.cluster().present().filter_map(|node| Some((self.plan.entry(node.id)?, node.pending?))).collect()
    }

    /// Waits for a leader of the log. Until there is one, it tells the voters not to wait for the node `lost`.
    pub fn give_up(&self, lost: NodeId) -> Result<()> {
        connect::as_guest(&self.plan, &self.path, async |host, log| {
            let (began, mut has_said) = (Instant::now(), false);
            // Any node may have been given a vote.
            let others = Vec::from_iter(self.plan.cluster().present().map(|node| node.id).filter(|&node| node != lost));
            while log.ask(&GetPlacement, LEADER_TIMEOUT.min(self.patience)).await.is_err() {
                if !std::mem::replace(&mut has_said, true) {
                    remark!("waiting for a leader of the log");
                }
                ensure!(began.elapsed() < self.patience, NO_LEADER);
                let mut calls = JoinSet::new();
                for (node, host) in others.iter().map(|&node| (node, host.clone())) {
                    calls.spawn(async move { host.call(node, &GiveUp(lost), LEADER_TIMEOUT).await });
                }
                let _or_the_next_time = calls.join_all().await;
            }
            Ok(())
        })
    }

    /// Has the log take in a listed node. If it refuses, the node is listed no more.
    pub fn finish(&mut self, new: &NodeEntry, pending: Pending) -> Result<()> {
        if self.plan.cluster().node(new.id).is_some_and(|node| node.unstarted) {
            // A lone node does not wait for an unstarted one, so the file must say otherwise before that can get a vote.
            self.await_answer(new.id)?;
            self.edit(|cluster| {
                cluster.nodes.iter_mut().for_each(|node| node.unstarted &= node.id != new.id);
                Ok(())
            })?;
        }
        self.relocate(new)?;
        let outcome = self.change(&match pending {
            Pending::Add => Admin::Add(new.clone()),
            Pending::Replace(old) => Admin::ReplaceLogNode { old, new: new.clone() },
        });
        if outcome.as_ref().is_err_and(|error| error.is::<AdminError>()) && self.is_pending(new.id) {
            self.withdraw(new).unwrap_or_else(|error| remark!("node {} stays listed: {error:#}", new.id));
        }
        outcome.map_err(|error| match error.downcast_ref() {
            Some(AdminError::Votes(_)) => error.context("the new node's machine would have two votes: choose another"),
            _ => error,
        })?;
        let old = if let Pending::Replace(old) = pending { Some(old) } else { None };
        self.edit(|cluster| {
            for node in &mut cluster.nodes {
                node.pending.take_if(|_| node.id == new.id);
                node.enlisted_as.take_if(|_| node.id == new.id);
                node.left |= Some(node.id) == old;
            }
            Ok(())
        })?;
        let Some(old) = old else { return Ok(()) };
        self.remove(old)?;
        // An earlier attempt may have named another address.
        self.pending().iter().filter(|(_, other)| *other == pending).try_for_each(|(rival, _)| self.withdraw(rival))
    }

    /// Sees through the workers that an interrupted `add` has listed on this machine. They may run already, and do nothing.
    pub fn finish_earlier_workers(&mut self) -> Result<()> {
        let Some(dir) = self.dir.clone() else { return Ok(()) };
        for (new, pending) in self.pending().into_iter().filter(|(node, it)| !node.roles.log && *it == Pending::Add) {
            let Some(node) = self.plan.cluster().present().find(|node| node.id == new.id) else { continue };
            local::members::start(&dir, &self.plan, node)?;
            self.finish(&new, pending)?;
            remark!("node {} has joined too, which another command had begun", new.id);
        }
        Ok(())
    }

    pub fn is_pending(&self, id: NodeId) -> bool {
        self.plan.cluster().node(id).is_some_and(|node| node.pending.is_some())
    }

    /// Calls off the joining of `node`.
    pub fn withdraw(&mut self, node: &NodeEntry) -> Result<()> {
        self.relocate(node)?;
        self.change(&Admin::Withdraw(node.clone()))?;
        self.remove(node.id)
    }

    /// The node `id` as the log lists it.
    pub fn member(&self, id: NodeId) -> Result<Option<NodeEntry>> {
        Ok(self.listing(id)?.1)
    }

    /// The same, after the cluster's format.
    fn listing(&self, id: NodeId) -> Result<(FormatVersion, Option<NodeEntry>)> {
        connect::as_guest(&self.plan, &self.path, async |_, log| {
            let placement = match log.ask(&GetPlacement, ASK_TIMEOUT.min(self.patience)).await {
                Ok(placement) => placement,
                Err(_) => {
                    remark!("waiting for a leader of the log");
                    log.ask(&GetPlacement, self.patience.saturating_sub(ASK_TIMEOUT)).await?
                }
            };
            Ok((placement.format(), placement.nodes.iter().find(|node| node.id == id).cloned()))
        })
    }

    /// Tells the log if the place of the pending `node` has been corrected in the file since the log was told of it, and notes that place.
    fn relocate(&mut self, node: &NodeEntry) -> Result<()> {
        let earlier = self.plan.cluster().node(node.id).and_then(|it| it.enlisted_as);
        if earlier == Some(hash_of_place(node)) {
            return Ok(());
        }
        let (_format, listed) = self.listing(node.id).context(NO_LEADER)?;
        if listed.is_some_and(|listed| Some(hash_of_place(&listed)) == earlier) {
            self.change(&Admin::Relocate(node.clone()))?;
        }
        self.edit(|cluster| {
            cluster
                .nodes
                .iter_mut()
                .filter(|it| it.id == node.id)
                .for_each(|it| it.enlisted_as = Some(hash_of_place(node)));
            Ok(())
        })
    }

    pub fn remove(&mut self, id: NodeId) -> Result<()> {
        self.edit(|cluster| {
            cluster.nodes.iter_mut().for_each(|node| node.left |= node.id == id);
            Ok(())
        })?;
        self.dir.as_deref().map_or(Ok(()), |dir| local::members::stop(dir, id))
    }

    /// Applies `change` to the file as it is now, which another command may have changed since this one read it.
    pub fn edit<T>(&mut self, change: impl FnOnce(&mut Cluster) -> Result<T>) -> Result<T> {
        let cannot_write = || format!("cannot write {}", self.path.display());
        let _lock = local::lock(&self.path.with_file_name(".")).with_context(cannot_write)?;
        let mut cluster = config::read(&self.path)?;
        let outcome = change(&mut cluster)?;
        self.plan = Plan::new(&cluster)?;
        local::write_json(&self.path, &cluster).with_context(cannot_write)?;
        Ok(outcome)
    }

    /// Waits until the log node `id` runs.
    fn await_answer(&self, id: NodeId) -> Result<()> {
        remark!("waiting for node {id} to start");
        connect::as_guest(&self.plan, &self.path, async |host, _| {
            let began = Instant::now();
            while host.call(id, &WhoLeads, ASK_TIMEOUT.min(self.patience)).await.is_err() {
                ensure!(
                    began.elapsed() < self.patience,
                    "no progress: node {id} does not run, and it is safe to ask again"
                );
                tokio::time::sleep(ASK_PAUSE).await;
            }
            Ok(())
        })
    }

    /// Waits until the leader hears `nodes`, if they were started here.
    pub fn await_heartbeats(&self, nodes: &[NodeEntry]) -> Result<()> {
        let Some(dir) = &self.dir else { return Ok(()) };
        connect::as_guest(&self.plan, &self.path, async |_, log| {
            let began = Instant::now();
            loop {
                let silent = log.ask(&GetStatus, self.patience).await?.silent;
                let Some(node) = nodes.iter().find(|node| silent.contains(&node.id)) else { return Ok(()) };
                ensure!(began.elapsed() < self.patience, "node {} does not run: see {}/output", node.id, dir.display());
                tokio::time::sleep(ASK_PAUSE).await;
            }
        })
    }

    /// Repeats `change` until it is done, or has made no progress for too long.
    pub fn change(&self, change: &Admin) -> Result<()> {
        connect::as_guest(&self.plan, &self.path, async |host, log| {
            let (mut last_words, mut since) = (String::new(), Instant::now());
            while since.elapsed() < self.patience {
                // The leader may be a node that another command has listed since.
                if let Some(plan) = config::read(&self.path).ok().and_then(|cluster| Plan::new(&cluster).ok()) {
                    plan.cluster().present().for_each(|node| host.net().learn(node.id, &node.address));
                    log.set_log_nodes(plan.log_contacts());
                }
                let words = match log.ask(change, ASK_TIMEOUT.min(self.patience)).await {
                    Ok(Ok(Progress::Done)) => return Ok(()),
                    Ok(Ok(Progress::Moving(count))) => {
                        format!("{count} cells, relays and checkpoints are left to move")
                    }
                    Ok(Err(refusal)) => return Err(refusal.into()),
                    Err(_) => "waiting for a leader of the log, or for a new log node to start and catch up".to_owned(),
                };
                if words != last_words {
                    remark!("{words}");
                    (last_words, since) = (words, Instant::now());
                }
                tokio::time::sleep(ASK_PAUSE).await;
            }
            bail!("no progress ({last_words}); moves go on once other workers have room, and it is safe to ask again")
        })
    }
}

fn hash_of_place(node: &NodeEntry) -> u32 {
    let words = [&*node.address, &*node.machine, node.zone.as_deref().unwrap_or_default()].join(" ");
    words.bytes().fold(0, |hash, byte| mix(hash ^ u64::from(byte))) as u32
}
