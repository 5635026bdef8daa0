//! What the routes share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use roundhouse_host::Call;
use roundhouse_matching::Matching;
use roundhouse_model::NodeId;
use roundhouse_plan::{BETWEENNESS, MATCHING, Plan};
use roundhouse_protocol::{FromLeader, GetStatus, GetVitals, LogClient, Status, Vitals};

use crate::coalesce::Coalesced;
use crate::places::Places;
use crate::read::{Backlogs, Cells, Pager, Results};
use crate::routes::{Traffic, WaitingClaims};
use crate::write::{Packer, Writer};
use crate::{Limits, Parts, Shape};

/// A request may wait for the call before its own too, and still gets its answer within the contract's 2 s.
const STATUS_TIMEOUT: Duration = Duration::from_millis(900);

pub(crate) struct Gateway {
    pub plan: Arc<Plan>,
    pub log: LogClient,
    caught_up: Arc<dyn Fn() -> bool + Send + Sync>,
    pub matching: Arc<Matching>,
    pub compat: Graph,
    pub routes: Option<Graph>,
    pub cells: Arc<Cells>,
    pub backlogs: Backlogs,
    pub writer: Writer,
    pub claims: WaitingClaims,
    /// `None` while the leader is out of reach, as is `vitals`.
    pub status: Coalesced<Option<Status>>,
    pub vitals: Coalesced<Option<BTreeMap<NodeId, Vitals>>>,
    pub traffic: Traffic,
}

/// One graph: the way in for its updates, and the way out for its measure's results.
pub(crate) struct Graph {
    pub name: &'static str,
    pub packer: Packer,
    pub results: Results,
    pub pager: Arc<Pager>,
}

impl Gateway {
    pub fn start(Parts { host, plan, log, board, caught_up, matching, betweenness }: Parts) -> Self {
        let limits = Limits::of(&plan, host.id());
        let (long_polls, cells) = (Places::new(limits.long_polls_max), Arc::new(Cells::new(host.clone(), board)));
        let graph = |name, packer: Packer, fetching_bytes| Graph {
            name,
            results: Results::follow(log.clone(), packer.id, long_polls.clone()),
            pager: Arc::new(Pager::new(cells.clone(), fetching_bytes)),
            packer,
        };
        let compat = Packer::new(Shape::Bipartite, MATCHING, matching.clone());
        let routes = betweenness.map(|measure| Packer::new(Shape::Undirected, BETWEENNESS, measure));
        Self {
            compat: graph("compat", compat, limits.fetching_bytes),
            // Only the matching has long streams.
            routes: routes.map(|routes| graph("routes", routes, limits.fetching_bytes / 4)),
            status: ask_leader(&log, GetStatus),
            vitals: ask_leader(&log, GetVitals),
            backlogs: Backlogs::new(host.disk().clone(), limits.backlog_bytes, limits.fetching_bytes),
            writer: Writer::new(host, log.clone(), limits.packing_bytes),
            claims: WaitingClaims::within(limits),
            traffic: Traffic::default(),
            plan,
            log,
            caught_up,
            matching,
            cells,
        }
    }

    /// In the order of their measures' ids.
    pub fn graphs(&self) -> impl Iterator<Item = &Graph> {
        std::iter::once(&self.compat).chain(&self.routes)
    }

    /// Whether this node knows enough, since it started, to answer every route.
    pub fn has_caught_up(&self) -> bool {
        let has_result = |graph: &Graph| graph.results.at_hand().is_some();
        (self.caught_up)() && self.cells.board().is_some() && self.graphs().all(has_result)
    }
}

/// Puts one question to the leader for all who want its answer.
fn ask_leader<C, T>(log: &LogClient, question: C) -> Coalesced<Option<T>>
where
    C: Call<Reply = FromLeader<T>> + Clone,
    T: Clone + Send + 'static,
{
    let log = log.clone();
    Coalesced::start(move || {
        let (log, question) = (log.clone(), question.clone());
        async move { log.ask(&question, STATUS_TIMEOUT).await.ok() }
    })
}
