//! `roundhouse add`, `drain` and `replace`, and `force-recovery` for when those cannot reach a leader.
//!
//! Each changes the running cluster through its log, and writes the change into the configuration. Running nodes learn
//! of it from the log; the file matters to the new node, and to nodes that start while the log's first nodes are gone.

mod force;
mod membership;

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use roundhouse_model::NodeId;
use roundhouse_plan::Pending;
use roundhouse_protocol::Admin;

use self::membership::Membership;
use crate::connect::Target;
pub use force::ForceRecovery;

/// How long `up` waits for an interrupted change that makes no progress.
const FINISHING_PATIENCE: Duration = Duration::from_secs(20);

/// Where a new node runs.
#[derive(clap::Args, Clone)]
#[command(mut_arg("config", |config| config.requires("address")))]
struct Place {
    /// The new node's host:port. Giving the same one again takes up an interrupted change.
    #[arg(long)]
    address: Option<String>,
    /// Its machine, if that is not the host of its address.
    #[arg(long)]
    machine: Option<String>,
    /// Its zone, if the cluster has zones [default: its machine's; on this machine, the smallest or the replaced node's].
    #[arg(long)]
    zone: Option<String>,
}

/// The flags of `roundhouse add`.
#[derive(clap::Args)]
pub struct Add {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    place: Place,
    /// How many workers to add to a cluster on this machine.
    #[arg(conflicts_with_all = ["address", "config"])]
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    count: u32,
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
    /// Returns once the workers are members, and run if they are on this machine.
    pub fn run(self) -> Result<()> {
        let mut members = Membership::open(self.target)?;
        let mut workers = Vec::new();
        for _ in 0..self.count {
            let new = members.enlist(self.place.clone(), Pending::Add)?;
            // No third node is listed before the log knows of the second, or its status could not tell what is missing.
            if new.roles.log {
                members.finish(&new, Pending::Add)?;
            }
            workers.push(new);
        }
        for new in workers.iter().filter(|new| !new.roles.log) {
            members.finish(new, Pending::Add)?;
        }
        members.finish_earlier_workers()?;
        for (voter, pending) in members.pending().into_iter().filter(|(node, it)| node.roles.log && *it == Pending::Add)
        {
            remark!("node {0} has yet to join the log: start it, or call that off with `drain --id {0}`", voter.id);
            members.finish(&voter, pending)?;
        }
        members.await_heartbeats(&workers)?;
        for new in &workers {
            say!("node {} is a worker{}", new.id, if new.roles.log { ", and holds the log" } else { "" });
        }
        if members.plan.roles_to_add().log {
            remark!("warning: a cluster of two nodes stops while either is down: add a third");
        }
        Ok(())
    }
}

impl Drain {
    /// Returns once nothing depends on the worker.
    pub fn run(self) -> Result<()> {
        let (mut members, id) = (Membership::open(self.target)?, NodeId(self.id));
        // Release 0.2.0 could mark a node as left that the log still lists.
        let unwanted = match members.plan.cluster().node(id).is_some_and(|node| node.left) {
            true => members.member(id)?,
            false => members.plan.entry(id).filter(|_| members.is_pending(id)),
        };
        if let Some(node) = unwanted {
            members.withdraw(&node)?;
            say!("node {id} has left");
            return Ok(());
        }
        let roles = members.roles(id)?;
        ensure!(roles.worker, "node {id} is no worker");
        members.change(&Admin::Drain(id))?;
        if roles.log || roles.gateway {
            members.dir.iter().try_for_each(|dir| crate::local::manifest::note_drained(dir, id))?;
            say!("node {id} is no longer a worker, and must go on running for its other roles");
        } else {
            members.remove(id)?;
            say!("node {id} has left");
        }
        Ok(())
    }
}

impl Replace {
    /// Returns once the new node votes, and nothing depends on the old one.
    pub fn run(self) -> Result<()> {
        let (mut members, old) = (Membership::open(self.target)?, NodeId(self.id));
        let roles = members.roles(old)?;
        ensure!(
            roles.log || !members.plan.voters().contains(&old),
            "node {old} is a standby, whose vote another node takes by itself: `drain` it to be rid of it"
        );
        ensure!(roles.log, "node {old} does not hold the log");
        let old_zone = members.plan.entry(old).and_then(|old| old.zone).filter(|_| self.place.address.is_none());
        let new = members.enlist(Place { zone: self.place.zone.or(old_zone), ..self.place }, Pending::Replace(old))?;
        members.give_up(old)?;
        members.finish(&new, Pending::Replace(old))?;
        say!("node {} has taken the place of node {old}", new.id);
        Ok(())
    }
}

/// Sees through the changes that were interrupted in the running cluster in `dir`. The cluster works without them too.
pub fn finish_interrupted(dir: &Path) -> Result<()> {
    let mut members = Membership::at(crate::local::config_path(dir), Some(dir.into()), FINISHING_PATIENCE)?;
    // The newest first, as it may have been meant to correct an earlier one.
    for (new, pending) in members.pending().into_iter().rev() {
        if members.roles(new.id).is_err() {
            continue;
        }
        match members.finish(&new, pending) {
            Ok(()) => say!("Node {} has joined, which an interrupted command had begun.", new.id),
            Err(error) => {
                remark!("warning: node {0} has not joined: {error:#}. `drain --id {0}` calls that off", new.id)
            }
        }
    }
    Ok(())
}
