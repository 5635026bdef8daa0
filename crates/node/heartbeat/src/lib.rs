//! Carries every node's heartbeat up to the log's leader, and the placement down, without the leader talking to them all.
//!
//! Nodes form about √N groups. Each node sends its heartbeat to two *aggregators* in its group, who pass on what they have
//! gathered. With two, an aggregator's failure does not make its whole group look dead. Nobody is appointed: a node takes
//! the first two of its group that answer and can reach the leader, and is its own aggregator if it comes first.
//!
//! An aggregator abridges the heartbeats by what the leader knows already, so the leader's bytes follow its calls, not the nodes.
//!
//! A reading of the leader's clock comes down the same way. Each heartbeat quotes the last one, which proves its age.
//!
//! While the leader says that the cluster is at rest, an aggregator holds its answers back, and gives them all at once with
//! a new reading. A node answers each with its next heartbeat. So it wakes once for a heartbeat and not three times, and as that
//! heartbeat quotes a reading that is moments old, a third as many prove as much.
//!
//! ```
//! use std::sync::mpsc::channel;
//! use std::time::Duration;
//!
//! use roundhouse_model::NodeId;
//! use roundhouse_protocol::{Heartbeats, Leadership, LogClient, NotServed, WhoLeads};
//! use roundhouse_heartbeat::Parts;
//! use roundhouse_sim_machine::World;
//!
//! let (mut world, [leader, member], (heard, hearing)) = (World::new(1), [NodeId(0), NodeId(1)], channel());
//! world.start(leader, |host| {
//!     host.serve(move |_, WhoLeads| async move { Some(Leadership { term: 1, node: leader }) });
//!     host.serve(move |_, beats: Heartbeats| {
//!         beats.heartbeats.iter().for_each(|dated| heard.send(dated.heartbeat.node).unwrap());
//!         async { Err(NotServed::Unsure) }
//!     });
//! });
//! world.start(member, |host| {
//!     let log = LogClient::start(host.clone(), vec![leader]);
//!     let (founders, placement, is_at_rest) = (vec![leader, member], Default::default(), Default::default());
//!     roundhouse_heartbeat::start(Parts { host, log, founders, placement, is_at_rest, heartbeat: Box::new(|| None) });
//! });
//! world.run_for(Duration::from_secs(1));
//! assert_eq!(hearing.try_recv(), Ok(member));
//! ```
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod aggregator;
mod clerk;
mod heartbeat_group;
mod member;

use std::sync::Arc;
use std::time::Duration;

use roundhouse_environment::Host;
use roundhouse_model::NodeId;
use roundhouse_protocol::{Heartbeat, LogClient, Placement};
use tokio::sync::watch;

const HEARTBEAT_PAUSE: Duration = Duration::from_millis(Heartbeat::PAUSE_MS);
const RESTING_PAUSE: Duration = Duration::from_millis(Heartbeat::RESTING_PAUSE_MS);

/// The newest placement that a node has heard of, if any.
pub type PlacementSender = watch::Sender<Option<Arc<Placement>>>;

/// What a node's heartbeat is made from.
pub struct Parts {
    /// Its machine. The network's addresses are kept up to date.
    pub host: Host,
    /// The way to the log, whose members are kept up to date.
    pub log: LogClient,
    /// The members to assume until there is a placement.
    pub founders: Vec<NodeId>,
    /// Where it puts each new placement.
    pub placement: PlacementSender,
    /// Where it says whether the cluster is at rest: no job is under way, and every cell has finished the last.
    pub is_at_rest: watch::Sender<bool>,
    /// Gives a worker's heartbeat, or `None` on a node that is no worker.
    pub heartbeat: Box<dyn Fn() -> Option<Heartbeat> + Send + Sync>,
}

/// Starts this node's heartbeat.
pub fn start(parts: Parts) {
    member::Member::start(parts);
}
