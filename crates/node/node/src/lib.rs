//! One node, wired from its parts: the same on a real machine and in the simulation.
//!
//! ```
//! use std::sync::Arc;
//!
//! use roundhouse_model::NodeId;
//! use roundhouse_node::{Node, kinds};
//! use roundhouse_plan::{Cluster, Plan};
//! use roundhouse_sim_machine::World;
//!
//! let plan = Arc::new(Plan::new(&Cluster::of_size(1))?);
//! let kinds = kinds(plan.cluster());
//! let routes = World::new(1).start(NodeId(0), |host| Node { host, plan, kinds }.start().routes);
//! assert!(routes.is_some(), "a cluster's only node serves clients");
//! # Ok::<(), roundhouse_plan::PlanError>(())
//! ```
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod departure;
mod kinds;
mod memory;
mod place;
mod retired;
mod stale_placement;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::Router;
use roundhouse_environment::{Channel, Host};
use roundhouse_model::FormatVersion;
use roundhouse_plan::Plan;
use roundhouse_plan::budget::{frozen_bytes, mail_bytes};
use roundhouse_protocol::{Heartbeat, LogClient, Placement};
use roundhouse_rounds::Kinds;
use roundhouse_worker::Worker;
use tokio::sync::watch;
use tokio::task::JoinHandle;

pub use departure::Departure;
pub use kinds::{BetweennessKind, MatchingKind, kinds};
pub use roundhouse_sequencer::{Sequencer, Sighting};

/// All that a node is made from.
pub struct Node {
    /// Its machine.
    pub host: Host,
    /// Its cluster.
    pub plan: Arc<Plan>,
    /// What it can compute.
    pub kinds: Kinds,
}

/// What a node that has started leaves to its process.
pub struct Started {
    /// A gateway's routes, for the caller to serve on the loop of [`Channel::Clients`].
    pub routes: Option<Router>,
    /// Whether the cluster has had nothing to do for a while.
    pub is_at_rest: watch::Receiver<bool>,
    /// The newest placement that it has heard of.
    pub placement: watch::Receiver<Option<Arc<Placement>>>,
    /// How far it has been told that the log has come, if it is a witness.
    pub sighting: watch::Receiver<Option<Sighting>>,
    /// Its part of the log, once it has one.
    pub sequencer: watch::Receiver<Option<Sequencer>>,
    /// What to do before a planned stop.
    pub departure: Departure,
    /// Ends if all that the node has in memory is of a log that it has given up, so that it must be started again.
    pub outgrown: JoinHandle<()>,
}

impl Node {
    /// Starts the parts that the node's roles call for.
    pub fn start(self) -> Started {
        let Self { host, plan, kinds } = self;
        let (cluster, roles) = (plan.cluster(), plan.roles(host.id()));
        cluster.nodes.iter().for_each(|node| host.net().learn(node.id, &node.address));
        let (placement_sender, placement) = watch::channel(None);
        retired::shun(&host, &plan, &placement);
        let log = LogClient::start(host.clone(), plan.log_contacts());
        let (rest_sender, is_at_rest) = watch::channel(false);

        let sequencer =
            start_log(roundhouse_sequencer::Parts { host: host.clone(), plan: plan.clone(), kinds: kinds.clone() });

        tokio::spawn(mark_disk(host.clone()));
        roundhouse_sequencer::serve_probes(&host);
        roundhouse_sequencer::answer_searches(&host);
        roundhouse_sequencer::serve_as_witness(&host, cluster.generation.number, placement.clone());
        let sighting = roundhouse_sequencer::keep_sightings(&host);
        let is_in_step = roundhouse_sequencer::keep_bookmark(host.clone(), log.clone(), sighting.clone());
        tokio::spawn(roundhouse_sequencer::report_quarantine(host.clone(), log.clone()));
        let outgrown = tokio::spawn(until_outgrown(host.clone(), sequencer.borrow().clone()));
        host.start_on(Channel::Bulk, || roundhouse_worker::serve_as_go_between(&host));
        let entry = plan.entry(host.id()).expect("a node is in its configuration");
        // The command that adds a node sees to its place, as it must tell a corrected address from another node's.
        if cluster.node(host.id()).is_some_and(|node| node.pending.is_none()) {
            tokio::spawn(place::report(log.clone(), entry.clone(), placement.clone()));
        }
        let (worker, in_force, is_leaderless) = host.start_on(Channel::Cells, || {
            let (fallback, in_force) = stale_placement::Fallback::new(placement.clone());
            let affordable_placement = memory::agree(log.clone(), entry, in_force.clone());
            let worker = roles.worker.then(|| {
                Worker::start(roundhouse_worker::Parts {
                    host: host.clone(),
                    log: log.clone(),
                    placement: affordable_placement.clone(),
                    is_at_rest: is_at_rest.clone(),
                    kinds: kinds.clone(),
                    round_delay: Duration::from_millis(cluster.round_delay_ms),
                    mail_bytes: mail_bytes(cluster.memory_bytes_of(host.id())) as usize,
                    frozen_bytes: frozen_bytes(cluster.memory_bytes_of(host.id())) as usize,
                    neighbour_count: cluster.node(host.id()).map_or(1, |node| cluster.neighbour_count(node)),
                    is_crowded: cluster.node(host.id()).is_some_and(|node| cluster.is_crowded(node)),
                    // Half of the quarter that clients cannot take.
                    checkpoint_files_max: cluster.open_files_max.map_or(usize::MAX, |count| count as usize / 8),
                    recovery: cluster.generation.number,
                    is_in_step,
                })
            });

            let is_leaderless = fallback.is_leaderless.clone();
            tokio::spawn(fallback.run(host.clone(), log.clone(), worker.clone()));

            let mut founders: Vec<_> = cluster.nodes.iter().map(|node| node.id).collect();
            founders.sort();
            let (heartbeating, heard_placement) = (worker.clone(), placement.clone());
            roundhouse_heartbeat::start(roundhouse_heartbeat::Parts {
                host: host.clone(),
                log: log.clone(),
                founders,
                placement: placement_sender,
                is_at_rest: rest_sender,
                heartbeat: Box::new(move || {
                    let heartbeat = heartbeating.as_ref()?.heartbeat();
                    // While it has too little memory for its cells it runs none, and they must be moved.
                    Some(match heard_placement.borrow().as_ref().filter(|_| affordable_placement.borrow().is_none()) {
                        Some(placement) => {
                            Heartbeat { is_degraded: true, placement_version: placement.version, ..heartbeat }
                        }
                        None => heartbeat,
                    })
                }),
            });

            (worker, in_force, is_leaderless)
        });

        let departure =
            Departure { host: host.clone(), log: log.clone(), sequencer: sequencer.clone(), has_begun: Arc::default() };
        let (log_node, is_stopping) = (sequencer.borrow().clone().filter(|_| roles.log), departure.has_begun.clone());
        // Work that comes later does not make the node unready, or a load balancer would drop those that take over from a dead one.
        let replay = worker.filter(|_| roles.gateway);
        let replay = host.start_on(Channel::Cells, || replay.map(|worker| tokio::spawn(worker.catch_up())));
        let caught_up = Arc::new(move || {
            log_node.as_ref().is_none_or(Sequencer::is_caught_up)
                && replay.as_ref().is_none_or(JoinHandle::is_finished)
                && !is_stopping.load(Ordering::Relaxed)
        });
        let gateway = || {
            let (host, placement) = (host.clone(), host.mirror(in_force));
            roundhouse_gateway::router(roundhouse_gateway::Parts {
                host,
                plan,
                log,
                placement,
                caught_up,
                is_leaderless,
                kinds,
            })
        };
        Started {
            routes: roles.gateway.then(|| host.start_on(Channel::Clients, gateway)),
            is_at_rest,
            placement,
            sighting,
            sequencer,
            departure,
            outgrown,
        }
    }
}

/// Starts the log at once if the configuration foresees a vote for this node, and else when another node calls on it.
///
/// The leader chooses standbys by the members as they are now, so any node may be asked to vote, or have a vote when it starts.
fn start_log(parts: roundhouse_sequencer::Parts) -> watch::Receiver<Option<Sequencer>> {
    let (id, (sender, sequencer)) = (parts.host.id(), watch::channel(None));
    if parts.plan.roles(id).log || parts.plan.log_standbys().contains(&id) {
        sender.send_replace(Some(Sequencer::start(parts)));
    } else {
        let called = roundhouse_sequencer::until_called(&parts.host);
        tokio::spawn(async move {
            called.await;
            sender.send_replace(Some(Sequencer::start(parts)));
        });
    }
    sequencer
}

/// Returns if the node has given up a second log, and has put its checkpoints aside too. Their names may be those of the cluster's.
async fn until_outgrown(host: Host, sequencer: Option<Sequencer>) {
    let Some(sequencer) = sequencer else { return std::future::pending().await };
    sequencer.until_outgrown().await;
    loop {
        let disk = host.disk().clone();
        match host.blocking(move || roundhouse_worker::set_checkpoints_aside(&*disk)).await {
            Ok(()) => return,
            Err(_) => tokio::time::sleep(Duration::from_secs(1)).await,
        }
    }
}

/// Closes the disk to older programs, each time that the cluster's format rises.
async fn mark_disk(host: Host) {
    let (mut formats, mut marked) = (host.formats(), FormatVersion::OLDEST);
    while let Ok(format) = formats.wait_for(|&format| format > marked).await.map(|format| *format) {
        let disk = host.disk().clone();
        match host.blocking(move || disk.require_format(format)).await {
            Ok(()) => {
                tracing::info!(%format, "the cluster has a new format");
                marked = format;
            }
            Err(_) => tokio::time::sleep(Duration::from_secs(1)).await,
        }
    }
}
