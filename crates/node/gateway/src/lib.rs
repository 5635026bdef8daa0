//! The HTTP face of a cluster: every route of the contract.
//!
//! A gateway keeps nothing that matters. It packs a client's updates and hands them to the log's leader, learns from the
//! leader what is published, and fetches the contents of a result from the nodes that run the cells. [`router`] is all
//! of that, and reaches the outside only through a [`Host`], so the simulation calls it without sockets. [`serve`] puts
//! it on a socket, and keeps slow clients from costing memory.
//!
//! ```
//! use roundhouse_gateway::{Format, parse_updates};
//! use roundhouse_model::Shape;
//! use roundhouse_model::Update;
//!
//! let mut updates = Vec::new();
//! parse_updates(Format::Csv, Shape::Bipartite, b"insert,12,40\r\ndelete,3,9", |update| updates.push(update))?;
//! assert_eq!(updates, [Update::insert(12, 40), Update::delete(3, 9)]);
//!
//! let error = parse_updates(Format::Csv, Shape::Undirected, b"insert,1,2\ninsert,7,7\n", drop).unwrap_err();
//! assert_eq!(error, "line 2: the graph has no self-loops");
//! # Ok::<(), String>(())
//! ```
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod arrow;
mod bookmarks;
mod closes;
mod coalesce;
mod course;
mod error;
mod gateway;
mod graphs;
mod guard;
mod id;
mod later;
mod lender;
mod limits;
mod lines;
mod origin;
mod places;
mod pool;
mod read;
mod rough_edges;
mod routes;
#[cfg_attr(not(test), expect(clippy::disallowed_types, reason = "it has the real sockets, and is not simulated"))]
mod server;
mod stash;
mod write;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use roundhouse_environment::Host;
use roundhouse_plan::Plan;
use roundhouse_protocol::{LogClient, Placement};
use roundhouse_rounds::Kinds;
use tokio::sync::watch;

use crate::gateway::Gateway;

pub use limits::{BODY_BYTES_MAX, Limits};
pub use origin::{Names, same_origin};
pub use server::{serve, serve_tls};
pub use write::{Format, parse_updates};

/// What a gateway needs from the rest of its node.
pub struct Parts {
    /// The way to other nodes.
    pub host: Host,
    /// The cluster's plan, which has the gateway's share of memory.
    pub plan: Arc<Plan>,
    /// The way to the log's leader.
    pub log: LogClient,
    /// Which nodes run which cells; `None` until the node has heard.
    pub placement: watch::Receiver<Option<Arc<Placement>>>,
    /// Whether the node's other parts have caught up since it started.
    pub caught_up: Arc<dyn Fn() -> bool + Send + Sync>,
    /// Whether the node has its placement from a log that is waiting for a member, and has no leader.
    pub is_leaderless: Arc<AtomicBool>,
    /// The kinds of measure that graphs can have.
    pub kinds: Kinds,
}

/// All the routes. It starts the tasks that follow the log, so it must be called on the node's runtime.
pub fn router(parts: Parts) -> axum::Router {
    routes::all(Arc::new(Gateway::start(parts)))
}
