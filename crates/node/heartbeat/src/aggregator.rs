//! Gathers heartbeats for the leader. Every node is ready to, and one that is sent none does nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use roundhouse_environment::{Call, Host};
use roundhouse_model::NodeId;
use roundhouse_protocol::{Beacon, Bulletin, DatedHeartbeat, FromLeader, LogClient, PlacementNews};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::clerk::Clerk;
use crate::{PlacementSender, RESTING_PAUSE};

const FORWARD_PAUSE: Duration = Duration::from_millis(100);
/// With this many calls to the leader under way, heartbeats wait for one to end.
const FORWARDS_MAX: usize = 3;
const FORWARD_TIMEOUT: Duration = Duration::from_secs(1);
/// An aggregator whose leader takes longer to answer does not rest, as slow heartbeats would leave too little time for their way.
const PROMPT_ANSWER_MAX: Duration = Duration::from_millis(200);
/// At rest a group's heartbeats all come within about this time, and go on in one call.
const BURST: Duration = Duration::from_millis(40);

/// Hands an aggregator one heartbeat.
#[derive(Serialize, Deserialize)]
pub(crate) struct Gather {
    pub(crate) dated: DatedHeartbeat,
    pub(crate) placement_version: u64,
    /// Whether the answer may be held back until the next heartbeat is due, if the cluster is still at rest.
    pub(crate) may_wait: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Gathered {
    /// What the caller's placement lacks of the aggregator's, if anything.
    pub(crate) news: Option<PlacementNews>,
    /// The last beacon that it has seen.
    pub(crate) beacon: Option<Beacon>,
    /// Whether its last call to the leader was answered.
    pub(crate) is_in_touch: bool,
    /// Whether that answer was that the cluster is at rest.
    pub(crate) is_at_rest: bool,
}

impl Call for Gather {
    const KIND: u8 = 60;
    type Reply = Gathered;
}

pub(crate) struct Aggregator {
    host: Host,
    log: LogClient,
    placement: PlacementSender,
    clerk: Mutex<Clerk>,
    state: Mutex<State>,
    has_heartbeats: Notify,
    is_holding: Notify,
    /// Has all the answers given that are being held back.
    release: Notify,
}

#[derive(Default)]
struct State {
    beacon: Option<Beacon>,
    gathered: BTreeMap<NodeId, DatedHeartbeat>,
    /// Calls to the leader are numbered, as they may end out of order.
    call_count: u64,
    /// The latest of them to have ended, and how it did.
    last_ended: (u64, Contact),
}

/// How a call to the leader ended.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Contact {
    Lost,
    #[default]
    Busy,
    AtRest,
}

impl Aggregator {
    pub(crate) fn start(host: Host, log: LogClient, placement: PlacementSender) -> Arc<Self> {
        let (state, has_heartbeats, is_holding, release) = Default::default();
        let clerk = Mutex::new(Clerk::new(host.id(), host.incarnation()));
        let aggregator =
            Arc::new(Self { host: host.clone(), log, placement, clerk, state, has_heartbeats, is_holding, release });
        let server = aggregator.clone();
        host.serve(move |_, call: Gather| server.clone().gather(call));
        let listener = aggregator.clone();
        host.listen(move |_, news: PlacementNews| listener.adopt(news));
        tokio::spawn(aggregator.clone().forward());
        tokio::spawn(aggregator.clone().pace_rest());
        aggregator
    }

    pub(crate) fn placement_version(&self) -> u64 {
        self.placement.borrow().as_ref().map_or(0, |placement| placement.version)
    }

    pub(crate) fn adopt(&self, news: PlacementNews) {
        let known = self.placement.borrow().clone();
        let Some(placement) = news.update(known.as_deref()) else { return };
        // A cluster of one has no work for a later node. If it is a second log, that node would delete the real one's checkpoints.
        if matches!(&placement.nodes[..], [only] if only.id < self.host.id()) {
            return;
        }
        // So would it by a second log of the nodes that have been replaced.
        if placement.nodes.iter().any(|node| node.roles.log && self.host.shuns(node.id)) {
            return;
        }
        if known.is_none_or(|known| known.members_version != placement.members_version) {
            placement.nodes.iter().for_each(|node| self.host.net().assume(node.id, &node.address));
            self.log.set_log_nodes(placement.nodes.iter().filter(|node| node.roles.log).map(|node| node.id).collect());
        }
        self.placement.send_replace(Some(placement));
    }

    pub(crate) fn beacon(&self) -> Option<Beacon> {
        self.state.lock().beacon
    }

    /// Any other term is news, as terms can go back if an operator forces a recovery.
    pub(crate) fn sight(&self, beacon: Beacon) {
        let known = &mut self.state.lock().beacon;
        if known.is_none_or(|known| known.term != beacon.term || known.at_ms < beacon.at_ms) {
            *known = Some(beacon);
        }
    }

    fn contact(&self) -> Contact {
        self.state.lock().last_ended.1
    }

    async fn gather(self: Arc<Self>, Gather { dated, placement_version, may_wait }: Gather) -> Gathered {
        self.state.lock().gathered.insert(dated.heartbeat.node, dated);
        self.has_heartbeats.notify_one();
        if may_wait && self.contact() == Contact::AtRest && placement_version >= self.placement_version() {
            self.is_holding.notify_one();
            self.release.notified().await;
        }
        let news =
            self.placement.borrow().as_ref().and_then(|placement| PlacementNews::of(placement, placement_version));
        let (is_in_touch, is_at_rest) = (self.contact() != Contact::Lost, self.contact() == Contact::AtRest);
        Gathered { news, beacon: self.beacon(), is_in_touch, is_at_rest }
    }

    /// Gives the answers that are held back, each time with a new beacon.
    async fn pace_rest(self: Arc<Self>) {
        loop {
            self.is_holding.notified().await;
            let began = Instant::now();
            if timeout(PROMPT_ANSWER_MAX, self.clone().report(BTreeMap::new())).await.is_err() {
                let contact = &mut self.state.lock().last_ended.1;
                *contact = Contact::Busy.min(*contact);
            }
            self.release.notify_waiters();
            sleep_until(began + RESTING_PAUSE).await;
        }
    }

    /// Does not wait for one answer before the next call. On a slow network that would age every heartbeat and beacon.
    async fn forward(self: Arc<Self>) {
        let mut calls = JoinSet::new();
        loop {
            self.has_heartbeats.notified().await;
            if self.contact() == Contact::AtRest {
                sleep(BURST).await;
            }
            // Without a leader each call is sent again and again, to log nodes that are busy with an election.
            while calls.len() >= if self.contact() == Contact::Lost { 1 } else { FORWARDS_MAX } {
                calls.join_next().await;
            }
            let heartbeats = std::mem::take(&mut self.state.lock().gathered);
            if !heartbeats.is_empty() {
                calls.spawn(self.clone().report(heartbeats));
                sleep(FORWARD_PAUSE).await;
            }
        }
    }

    async fn report(self: Arc<Self>, heartbeats: BTreeMap<NodeId, DatedHeartbeat>) {
        let (began, number) = (Instant::now(), self.state.lock().number_call());
        let contact = match self.deliver(heartbeats).await {
            Ok(bulletin) if bulletin.is_at_rest && began.elapsed() < PROMPT_ANSWER_MAX => Contact::AtRest,
            Ok(_) => Contact::Busy,
            Err(_) => Contact::Lost,
        };
        self.state.lock().end_call(number, contact);
        if self.contact() != Contact::AtRest {
            self.release.notify_waiters();
        }
    }

    /// Sends the heartbeats again only if the leader could not read them, and not for long: an old heartbeat would pass for a
    /// sign of life.
    async fn deliver(&self, heartbeats: BTreeMap<NodeId, DatedHeartbeat>) -> FromLeader<Bulletin> {
        let deadline = Instant::now() + FORWARD_TIMEOUT;
        // Until there is a leader, every call is sent again and again. All nodes' heartbeats in full would swamp the candidate.
        if self.contact() == Contact::Lost && self.clerk.lock().would_say_all(heartbeats.len()) {
            let (empty, _) = self.clerk.lock().word(BTreeMap::new(), u64::MAX);
            self.log.ask_once(&empty, FORWARD_TIMEOUT).await?;
        }
        loop {
            let (call, draft) = self.clerk.lock().word(heartbeats.clone(), self.placement_version());
            let mut bulletin = self.log.ask_once(&call, deadline - Instant::now()).await?;
            self.clerk.lock().settle(draft, bulletin.is_understood);
            self.sight(bulletin.beacon);
            bulletin.news.take().into_iter().for_each(|news| self.adopt(news));
            if bulletin.is_understood || call.abridged.is_none() || Instant::now() >= deadline {
                return Ok(bulletin);
            }
        }
    }
}

impl State {
    fn number_call(&mut self) -> u64 {
        self.call_count += 1;
        self.call_count
    }

    fn end_call(&mut self, number: u64, contact: Contact) {
        self.last_ended = self.last_ended.max((number, contact));
    }
}
