//! Finding the log's leader, and noticing soon when it has been replaced.

use std::sync::Arc;
use std::time::Duration;

use roundhouse_environment::{Call, Host};
use roundhouse_model::NodeId;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep};

use crate::{FromLeader, NotServed};

/// A call that has waited this long starts asking whether there is a new leader. A paused one never says no.
const DOUBT_AFTER: Duration = Duration::from_millis(300);
/// The least time between two searches, however many calls are in doubt.
const SEARCH_PAUSE: Duration = Duration::from_millis(50);
const SEARCH_TIMEOUT: Duration = Duration::from_secs(1);

/// Asks any log node who it thinks leads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WhoLeads;
call!(28, WhoLeads => Option<Leadership>);

/// Asks any node which of these others answer it within [`Probe::TIMEOUT`]. With none, it only asks for an answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Probe(pub Vec<NodeId>);
call!(90, Probe => Vec<NodeId>);

impl Probe {
    /// How long each of the others is waited for.
    pub const TIMEOUT: Duration = Duration::from_secs(1);
}

/// A leader, and the term that it won.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Leadership {
    /// The later term is the newer news.
    pub term: u64,
    /// Who won it.
    pub node: NodeId,
}

/// Sends calls to whichever log node leads. Clones share what they learn.
#[derive(Clone)]
pub struct LogClient(Arc<Shared>);

struct Shared {
    host: Host,
    log_nodes: watch::Sender<Vec<NodeId>>,
    leader: watch::Sender<Option<Leadership>>,
    doubt: Notify,
}

impl LogClient {
    /// A client of the log that `log_nodes` hold.
    pub fn start(host: Host, log_nodes: Vec<NodeId>) -> Self {
        let (log_nodes, leader) = (watch::Sender::new(log_nodes), watch::Sender::new(None));
        let client = Self(Arc::new(Shared { host, log_nodes, leader, doubt: Notify::new() }));
        tokio::spawn(client.clone().search_when_in_doubt());
        client
    }

    /// The nodes that hold the log, as far as this one knows.
    pub fn log_nodes(&self) -> Vec<NodeId> {
        self.0.log_nodes.borrow().clone()
    }

    /// The node that was last heard to lead, which may no longer.
    pub fn leader(&self) -> Option<NodeId> {
        self.0.leader.borrow().map(|leadership| leadership.node)
    }

    /// Waits until this client hears of another leader, or of a first one.
    pub async fn next_leader(&self) {
        let _it_is_never_closed = self.0.leader.subscribe().changed().await;
    }

    /// Waits until a node itself answers that it leads.
    pub async fn reach_leader(&self) {
        loop {
            let mut news = self.0.leader.subscribe();
            if let Some(node) = self.leader()
                && let Ok(Some(heard)) = self.0.host.call(node, &WhoLeads, SEARCH_TIMEOUT).await
                && heard.node == node
            {
                return;
            }
            self.0.doubt.notify_one();
            let _ = tokio::time::timeout(DOUBT_AFTER, news.changed()).await;
        }
    }

    /// Follows the replacement of a log node.
    pub fn set_log_nodes(&self, log_nodes: Vec<NodeId>) {
        self.0.log_nodes.send_replace(log_nodes);
    }

    /// Has the leader serve `call` at most once: it is sent again only after a node has said that it did nothing.
    ///
    /// Fails as soon as the outcome is unknown, and at the latest after `timeout`.
    pub async fn ask_once<C, T>(&self, call: &C, timeout: Duration) -> FromLeader<T>
    where
        C: Call<Reply = FromLeader<T>>,
    {
        let deadline = Instant::now() + timeout;
        loop {
            let mut news = self.0.leader.subscribe();
            match self.attempt(call, deadline - Instant::now()).await {
                Ok(reply) => return Ok(reply),
                Err(why) => {
                    self.0.doubt.notify_one();
                    if why == NotServed::Unsure || Instant::now() >= deadline {
                        return Err(why);
                    }
                }
            }
            let _ = tokio::time::timeout(SEARCH_PAUSE, news.changed()).await;
        }
    }

    /// Has the leader serve `call`, which must be safe to repeat, trying until `timeout` has passed.
    pub async fn ask<C, T>(&self, call: &C, timeout: Duration) -> FromLeader<T>
    where
        C: Call<Reply = FromLeader<T>>,
    {
        let deadline = Instant::now() + timeout;
        loop {
            let mut news = self.0.leader.subscribe();
            let answer = self.ask_once(call, deadline - Instant::now()).await;
            if answer.is_ok() || Instant::now() + SEARCH_PAUSE >= deadline {
                return answer;
            }
            let _ = tokio::time::timeout(SEARCH_PAUSE, news.changed()).await;
        }
    }

    /// The first answer to `call` from the log's nodes in turn, whether or not they lead. Each has `timeout`.
    pub async fn ask_any<C: Call<Reply = Option<T>>, T>(&self, call: &C, timeout: Duration) -> Option<T> {
        for node in self.log_nodes() {
            if let Ok(Some(answer)) = self.0.host.call(node, call, timeout).await {
                return Some(answer);
            }
        }
        None
    }

    async fn attempt<C, T>(&self, call: &C, timeout: Duration) -> FromLeader<T>
    where
        C: Call<Reply = FromLeader<T>>,
    {
        let mut news = self.0.leader.subscribe();
        let Some(leader) = *news.borrow_and_update() else { return Err(NotServed::NotLeader(None)) };
        let doubting = async {
            sleep(DOUBT_AFTER).await;
            loop {
                self.0.doubt.notify_one();
                sleep(DOUBT_AFTER / 3).await;
            }
        };
        tokio::select! {
            biased;
            reply = self.0.host.call(leader.node, call, timeout) => reply.unwrap_or(Err(NotServed::Unsure)),
            _ = news.wait_for(|newest| newest.is_some_and(|newest| newest.node != leader.node)) => Err(NotServed::Unsure),
            never = doubting => never,
        }
    }

    async fn search_when_in_doubt(self) {
        loop {
            self.0.doubt.notified().await;
            for node in self.log_nodes() {
                tokio::spawn(self.clone().learn_from(node));
            }
            sleep(SEARCH_PAUSE).await;
        }
    }

    async fn learn_from(self, node: NodeId) {
        let Ok(Some(heard)) = self.0.host.call(node, &WhoLeads, SEARCH_TIMEOUT).await else { return };
        self.0.leader.send_if_modified(|known| {
            // Terms can go back if an operator forces a recovery, so believe a node that says it no longer leads.
            let is_news = known.is_none_or(|known| heard > known || (known.node == node && heard != known));
            is_news && known.replace(heard) != Some(heard)
        });
    }
}
