//! One node, wired from its parts: the same on a real machine and in the simulation.
//!
//! ```
//! use std::sync::Arc;
//!
//! use roundhouse_model::NodeId;
//! use roundhouse_node::{Measures, Node};
//! use roundhouse_plan::{Cluster, Plan};
//! use roundhouse_sim_machine::World;
//!
//! let plan = Arc::new(Plan::new(&Cluster::of_size(1))?);
//! let measures = Measures::new(&plan);
//! let routes = World::new(1).start(NodeId(0), |host| Node { host, plan, measures }.start().routes);
//! assert!(routes.is_some(), "a cluster's only node serves clients");
//! # Ok::<(), roundhouse_plan::PlanError>(())
//! ```
#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use roundhouse_betweenness::{Betweenness, Effort};
use roundhouse_host::Host;
use roundhouse_matching::Matching;
use roundhouse_plan::{BETWEENNESS, MATCHING, Plan};
use roundhouse_protocol::LogClient;
use roundhouse_rounds::Measure;
use roundhouse_sequencer::Sequencer;
use roundhouse_worker::Worker;
use tokio::sync::watch;

/// The cluster's measures.
pub struct Measures {
    /// That of the `compat` graph.
    pub matching: Arc<Matching>,
    /// That of the `routes` graph.
    pub betweenness: Arc<Betweenness>,
}

impl Measures {
    /// The measures that `plan` calls for.
    pub fn new(plan: &Plan) -> Self {
        let matching = Matching::new(plan.setup(MATCHING));
        let effort = Effort::with_delay(plan.cluster().round_delay_ms);
        let betweenness = Betweenness::new(plan.setup(BETWEENNESS)).with_effort(effort);
        let betweenness = Arc::new(match plan.shared_room_bytes() {
            Some(room_bytes) => betweenness.on_shared_nodes(room_bytes, kept_bytes(&matching, room_bytes)),
            None => betweenness.on_own_nodes(),
        });
        // Only now, so that what the matching saves goes to its edges and not to the comfort of betweenness.
        let matching = Arc::new(matching.working_within(plan.working_room_bytes()));
        Self { matching, betweenness }
    }

    /// All of them, in the order of their ids.
    pub fn all(&self) -> Vec<Arc<dyn Measure>> {
        vec![self.matching.clone(), self.betweenness.clone()]
    }
}

/// What the optional work of betweenness leaves to the matching, of a shared node's `room_bytes`.
///
/// That is all of its working memory, which even a small graph takes, and half as much again for edges and reservations.
/// On a small grid that would be few edges, so there it is more, up to half the room.
fn kept_bytes(matching: &Matching, room_bytes: u64) -> u64 {
    /// What half a million edges that share no vertex take, over all cells.
    const EDGES_BYTES: u64 = 25 << 20;
    let (empty, cells) = (matching.empty(), matching.setup().grid.cell_count() as u64);
    let working_bytes = empty.cell_bytes + empty.ramp.bytes_max;
    (working_bytes + EDGES_BYTES / cells).min(room_bytes / 2).max(working_bytes * 3 / 2)
}

/// All that a node is made from.
pub struct Node {
    /// Its machine.
    pub host: Host,
    /// Its cluster.
    pub plan: Arc<Plan>,
    /// What it computes.
    pub measures: Measures,
}

/// What a node that has started leaves to its process.
pub struct Started {
    /// A gateway's routes, for the caller to serve.
    pub routes: Option<Router>,
    /// Whether the cluster has had nothing to do for a while.
    pub is_at_rest: watch::Receiver<bool>,
}

impl Node {
    /// Starts the parts that the node's roles call for.
    pub fn start(self) -> Started {
        let Self { host, plan, measures } = self;
        let (cluster, roles) = (plan.cluster(), plan.roles(host.id()));
        cluster.nodes.iter().for_each(|node| host.net().learn(node.id, &node.address));
        let log = LogClient::start(host.clone(), plan.log_contacts());
        let (board_sender, board) = watch::channel(None);
        let (rest_sender, is_at_rest) = watch::channel(false);

        let sequencer = roles.log.then(|| {
            let (host, plan, measures) = (host.clone(), plan.clone(), measures.all());
            Sequencer::start(roundhouse_sequencer::Parts { host, plan, measures })
        });

        roundhouse_worker::serve_as_go_between(&host);
        let worker = roles.worker.then(|| {
            Worker::start(roundhouse_worker::Parts {
                host: host.clone(),
                log: log.clone(),
                board: board.clone(),
                is_at_rest: is_at_rest.clone(),
                measures: measures.all(),
                round_delay: Duration::from_millis(cluster.round_delay_ms),
            })
        });

        let mut founders: Vec<_> = cluster.nodes.iter().map(|node| node.id).collect();
        founders.sort();
        let pulsing = worker.clone();
        roundhouse_pulse::start(roundhouse_pulse::Parts {
            host: host.clone(),
            log: log.clone(),
            founders,
            board: board_sender,
            is_at_rest: rest_sender,
            pulse: Box::new(move || pulsing.as_ref().map(Worker::pulse)),
        });

        let caught_up = Arc::new(move || {
            sequencer.as_ref().is_none_or(Sequencer::is_caught_up) && worker.as_ref().is_none_or(Worker::is_ready)
        });
        let (matching, betweenness) = (measures.matching, Some(measures.betweenness as _));
        let gateway = roundhouse_gateway::Parts { host, plan, log, board, caught_up, matching, betweenness };
        Started { routes: roles.gateway.then(|| roundhouse_gateway::router(gateway)), is_at_rest }
    }
}
