//! The HTTP face of a cluster: every route of the contract.
//!
//! A gateway keeps nothing that matters. It packs a client's updates and hands them to the log's leader, learns from the
//! leader what is published, and fetches the contents of a result from the nodes that run the cells. [`router`] is all
//! of that, and reaches the outside only through a [`Host`], so the simulation calls it without sockets. [`serve`] puts
//! it on a socket, and keeps slow clients from costing memory.
//!
//! ```
//! use roundhouse_gateway::{Format, Shape, parse_updates};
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

mod arrow;
mod coalesce;
mod error;
mod guard;
mod limits;
mod places;
mod read;
mod routes;
mod server;
mod write;

use std::collections::BTreeMap;
use std::sync::Arc;

use roundhouse_host::{Call, Host};
use roundhouse_matching::Matching;
use roundhouse_model::NodeId;
use roundhouse_plan::{BETWEENNESS, MATCHING, Plan};
use roundhouse_protocol::{Board, FromLeader, GetStatus, GetVitals, LogClient, Status, Vitals};
use roundhouse_rounds::Measure;
use tokio::sync::watch;

use crate::coalesce::Coalesced;
use crate::places::Places;
use crate::read::{Cells, Pager, Results, Storage};
use crate::write::{Graph, Writer};

pub use guard::guarded;
pub use limits::{BODY_BYTES_MAX, Limits};
pub use server::{serve, serve_tls};
pub use write::{Format, Shape, op_named, parse_updates};

/// What a gateway needs from the rest of its node.
pub struct Parts {
    /// The way to other nodes.
    pub host: Host,
    /// The cluster's plan, which has the gateway's share of memory.
    pub plan: Arc<Plan>,
    /// The way to the log's leader.
    pub log: LogClient,
    /// Which nodes run which cells; `None` until the node has heard.
    pub board: watch::Receiver<Option<Arc<Board>>>,
    /// Whether the node's other parts have caught up since it started.
    pub caught_up: Arc<dyn Fn() -> bool + Send + Sync>,
    /// The measure of the `compat` graph.
    pub matching: Arc<Matching>,
    /// The measure of the `routes` graph. Without it, the cluster has no such graph.
    pub betweenness: Option<Arc<dyn Measure>>,
}

/// All the routes. It starts the tasks that follow the log, so it must be called on the node's runtime.
pub fn router(parts: Parts) -> axum::Router {
    routes::all(Arc::new(Gateway::start(parts)))
}

/// What the routes share.
struct Gateway {
    plan: Arc<Plan>,
    log: LogClient,
    caught_up: Arc<dyn Fn() -> bool + Send + Sync>,
    matching: Arc<Matching>,
    /// One for each measure.
    graphs: Vec<Graph>,
    /// One for each measure.
    results: Vec<Arc<Results>>,
    cells: Arc<Cells>,
    /// One for each measure.
    pagers: Vec<Arc<Pager>>,
    backlogs: Storage,
    writer: Writer,
    status: Coalesced<Option<Status>>,
    vitals: Coalesced<Option<BTreeMap<NodeId, Vitals>>>,
    traffic: routes::Traffic,
}

impl Gateway {
    fn start(Parts { host, plan, log, board, caught_up, matching, betweenness }: Parts) -> Self {
        let limits = Limits::of(&plan, host.id());
        let compat = Graph::new("compat", Shape::Bipartite, MATCHING, matching.clone());
        let routes = betweenness.map(|measure| Graph::new("routes", Shape::Undirected, BETWEENNESS, measure));
        let graphs: Vec<Graph> = std::iter::once(compat).chain(routes).collect();
        let long_polls = Places::new(limits.long_polls_max);
        let results = graphs.iter().map(|graph| Results::follow(log.clone(), graph.id, long_polls.clone())).collect();
        let (status, vitals) = (ask_leader(&log, GetStatus), ask_leader(&log, GetVitals));
        let cells = Arc::new(Cells::new(host.clone(), board));
        // The matching has the long streams.
        let share = |graph: &Graph| limits.fetching_bytes / if graph.id == MATCHING { 1 } else { 4 };
        let pagers = graphs.iter().map(|graph| Arc::new(Pager::new(cells.clone(), share(graph)))).collect();
        let backlogs = Storage::new(host.disk().clone(), limits.backlog_bytes, limits.fetching_bytes);
        let writer = Writer::new(host, log.clone(), limits.packing_bytes);
        Self {
            plan,
            log,
            caught_up,
            matching,
            graphs,
            results,
            cells,
            pagers,
            backlogs,
            writer,
            status,
            vitals,
            traffic: routes::Traffic::default(),
        }
    }
}

/// Puts one question to the leader for all who want its answer. `None` is for a leader that is out of reach.
fn ask_leader<C, T>(log: &LogClient, question: C) -> Coalesced<Option<T>>
where
    C: Call<Reply = FromLeader<T>> + Clone,
    T: Clone + Send + 'static,
{
    let log = log.clone();
    Coalesced::start(move || {
        let (log, question) = (log.clone(), question.clone());
        async move { log.ask(&question, routes::STATUS_TIMEOUT).await.ok() }
    })
}
