//! What the routes share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use roundhouse_environment::{Call, Host};
use roundhouse_model::NodeId;
use roundhouse_plan::Plan;
use roundhouse_protocol::{
    FromLeader, GetHttpAddress, GetLogObstacle, GetStatus, GetVitals, LogClient, LogObstacle, Status, Vitals,
};

use crate::closes::AwaitedCloses;
use crate::coalesce::Coalesced;
use crate::graphs::Graphs;
use crate::read::{Backlogs, Cells, EdgeReader, Names};
use crate::routes::{Editions, TURNS_PER_FETCH, Traffic, WaitingClaims, WhatIfs};
use crate::write::Writer;
use crate::{Limits, Parts};

/// A request may wait for the call before its own too, and still gets its answer within the contract's 2 s.
const STATUS_TIMEOUT: Duration = Duration::from_millis(900);
/// So it does if the log's nodes are then asked why there is no leader.
const OBSTACLE_TIMEOUT: Duration = Duration::from_millis(80);

pub(crate) struct Gateway {
    pub host: Host,
    pub plan: Arc<Plan>,
    pub log: LogClient,
    caught_up: Arc<dyn Fn() -> bool + Send + Sync>,
    was_caught_up: AtomicBool,
    is_leaderless: Arc<AtomicBool>,
    pub graphs: Arc<Graphs>,
    pub cells: Arc<Cells>,
    pub edges: EdgeReader,
    pub names: Arc<Names>,
    pub backlogs: Backlogs,
    pub writer: Writer,
    pub claims: WaitingClaims,
    pub what_ifs: WhatIfs,
    pub editions: Editions,
    pub closes: AwaitedCloses,
    /// For the followers of one vertex that fetch its rows or their names themselves.
    pub follower_turns: tokio::sync::Semaphore,
    /// `None` while the leader is out of reach, as is `vitals`.
    pub status: Coalesced<Option<Arc<Status>>>,
    pub vitals: Coalesced<Option<Arc<BTreeMap<NodeId, Vitals>>>>,
    pub log_obstacles: Coalesced<Vec<LogObstacle>>,
    pub traffic: Traffic,
}

impl Gateway {
    pub fn start(Parts { host, plan, log, placement, caught_up, is_leaderless, kinds }: Parts) -> Self {
        let limits = Limits::of(&plan, host.id());
        if let Some(address) = plan.cluster().node(host.id()).map(|own| own.http_address()) {
            host.serve(move |_, GetHttpAddress| std::future::ready(address.clone()));
        }
        let cells = Arc::new(Cells::new(host.clone(), placement));
        let status = ask_leader(&log, GetStatus);
        let manual = plan.cluster().manual_batches.then(|| status.clone());
        let graphs = Graphs::follow(host.id(), log.clone(), kinds, &cells, limits, manual);
        let names = Arc::new(Names::new(cells.clone(), limits.names_bytes));
        Self {
            log_obstacles: ask_for_obstacles(&host, &log),
            vitals: ask_leader(&log, GetVitals),
            edges: EdgeReader::new(cells.clone(), names.clone(), status.clone(), limits.edges_bytes),
            names,
            status,
            backlogs: Backlogs::new(host.disk().clone(), limits.backlog_bytes, limits.wide_streams_max),
            writer: Writer::new(host.clone(), log.clone(), graphs.clone(), limits.packing_bytes),
            graphs,
            claims: WaitingClaims::within(limits),
            what_ifs: WhatIfs::within(limits.what_if_bytes),
            editions: Editions::within(limits),
            closes: AwaitedCloses::serve(&host),
            follower_turns: tokio::sync::Semaphore::new(limits.reads_max.div_ceil(8) * TURNS_PER_FETCH as usize),
            traffic: Traffic::default(),
            host,
            plan,
            log,
            caught_up,
            was_caught_up: AtomicBool::new(false),
            is_leaderless,
            cells,
        }
    }

    /// Whether this node knows enough, since it started, to answer every route.
    pub fn has_caught_up(&self) -> bool {
        let has_caught_up = (self.caught_up)() && self.cells.placement().is_some() && self.graphs.is_known();
        self.was_caught_up.fetch_or(has_caught_up, Ordering::Relaxed);
        has_caught_up
    }

    /// Whether it has ever caught up, or knows all that it can while the log has no leader.
    pub fn serves_stale_reads(&self) -> bool {
        self.was_caught_up.load(Ordering::Relaxed)
            || (self.is_leaderless.load(Ordering::Relaxed) && self.graphs.is_known())
    }
}

/// Puts one question to the leader for all who want its answer. They share it, as thousands may be waiting.
fn ask_leader<C, T>(log: &LogClient, question: C) -> Coalesced<Option<Arc<T>>>
where
    C: Call<Reply = FromLeader<T>> + Clone,
    T: Send + Sync + 'static,
{
    let log = log.clone();
    Coalesced::start(move || {
        let (log, question) = (log.clone(), question.clone());
        async move { log.ask(&question, STATUS_TIMEOUT).await.ok().map(Arc::new) }
    })
}

/// Asks each log node what keeps it from taking part.
fn ask_for_obstacles(host: &Host, log: &LogClient) -> Coalesced<Vec<LogObstacle>> {
    let (host, log) = (host.clone(), log.clone());
    Coalesced::start(move || {
        let (host, nodes) = (host.clone(), log.log_nodes());
        async move {
            let answers = join_all(nodes.into_iter().map(|node| host.call(node, &GetLogObstacle, OBSTACLE_TIMEOUT)));
            answers.await.into_iter().flatten().flatten().collect()
        }
    })
}
