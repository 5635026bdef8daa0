//! Gathers pulses for the leader. Every node is ready to, and one that is sent none does nothing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use roundhouse_host::{Call, Host};
use roundhouse_model::NodeId;
use roundhouse_protocol::{Beacon, BoardNews, DatedPulse, FromLeader, LogClient};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::BoardSender;
use crate::clerk::Clerk;

const FORWARD_PAUSE: Duration = Duration::from_millis(100);
/// With this many calls to the leader under way, pulses wait for one to end.
const FORWARDS_MAX: usize = 3;
const FORWARD_TIMEOUT: Duration = Duration::from_secs(1);

/// Hands a deputy one pulse.
#[derive(Serialize, Deserialize)]
pub(crate) struct Gather {
    pub(crate) dated: DatedPulse,
    pub(crate) board_version: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Gathered {
    /// What the caller's board lacks of the deputy's, if anything.
    pub(crate) news: Option<BoardNews>,
    /// The last beacon that it has seen.
    pub(crate) beacon: Option<Beacon>,
    /// Whether its last call to the leader was answered.
    pub(crate) is_in_touch: bool,
}

impl Call for Gather {
    const KIND: u8 = 60;
    type Reply = Gathered;
}

pub(crate) struct Deputy {
    host: Host,
    log: LogClient,
    board: BoardSender,
    beacon: Mutex<Option<Beacon>>,
    gathered: Mutex<BTreeMap<NodeId, DatedPulse>>,
    has_pulses: Notify,
    clerk: Mutex<Clerk>,
    /// Calls to the leader are numbered, as they may end out of order.
    last_answered: AtomicU64,
    last_failed: AtomicU64,
}

impl Deputy {
    pub(crate) fn start(host: Host, log: LogClient, board: BoardSender) -> Arc<Self> {
        let (beacon, gathered, has_pulses, last_answered, last_failed) = Default::default();
        let clerk = Mutex::new(Clerk::new(host.id(), host.incarnation()));
        let deputy = Arc::new(Self {
            host: host.clone(),
            log,
            board,
            beacon,
            gathered,
            has_pulses,
            clerk,
            last_answered,
            last_failed,
        });
        let server = deputy.clone();
        host.serve(move |_, call: Gather| std::future::ready(server.gather(call)));
        let listener = deputy.clone();
        host.listen(move |_, news: BoardNews| listener.adopt(news));
        tokio::spawn(deputy.clone().forward());
        deputy
    }

    pub(crate) fn board_version(&self) -> u64 {
        self.board.borrow().as_ref().map_or(0, |board| board.version)
    }

    pub(crate) fn adopt(&self, news: BoardNews) {
        let known = self.board.borrow().clone();
        let Some(board) = news.update(known.as_deref()) else { return };
        if known.is_none_or(|known| known.members_version != board.members_version) {
            board.nodes.iter().for_each(|node| self.host.net().learn(node.id, &node.address));
            self.log.set_log_nodes(board.nodes.iter().filter(|node| node.roles.log).map(|node| node.id).collect());
        }
        self.board.send_replace(Some(board));
    }

    pub(crate) fn beacon(&self) -> Option<Beacon> {
        *self.beacon.lock()
    }

    /// Any other term is news, as terms can go back if an operator forces a recovery.
    pub(crate) fn sight(&self, beacon: Beacon) {
        let mut known = self.beacon.lock();
        if known.is_none_or(|known| known.term != beacon.term || known.at_ms < beacon.at_ms) {
            *known = Some(beacon);
        }
    }

    fn gather(&self, Gather { dated, board_version }: Gather) -> Gathered {
        self.gathered.lock().insert(dated.pulse.node, dated);
        self.has_pulses.notify_one();
        let news = self.board.borrow().as_ref().and_then(|board| BoardNews::of(board, board_version));
        Gathered { news, beacon: self.beacon(), is_in_touch: self.is_in_touch() }
    }

    fn is_in_touch(&self) -> bool {
        self.last_answered.load(Ordering::Relaxed) >= self.last_failed.load(Ordering::Relaxed)
    }

    /// Does not wait for one answer before the next call. On a slow network that would age every pulse and beacon.
    async fn forward(self: Arc<Self>) {
        let mut calls = JoinSet::new();
        for number in 1.. {
            self.has_pulses.notified().await;
            // Without a leader each call is sent again and again, to log nodes that are busy with an election.
            while calls.len() >= if self.is_in_touch() { FORWARDS_MAX } else { 1 } {
                calls.join_next().await;
            }
            let pulses = std::mem::take(&mut *self.gathered.lock());
            calls.spawn(self.clone().report(number, pulses));
            tokio::time::sleep(FORWARD_PAUSE).await;
        }
    }

    async fn report(self: Arc<Self>, number: u64, pulses: BTreeMap<NodeId, DatedPulse>) {
        let last = if self.deliver(pulses).await.is_ok() { &self.last_answered } else { &self.last_failed };
        last.fetch_max(number, Ordering::Relaxed);
    }

    /// Sends the pulses again only if the leader could not read them, and not for long: an old pulse would pass for a
    /// sign of life.
    async fn deliver(&self, pulses: BTreeMap<NodeId, DatedPulse>) -> FromLeader<()> {
        let deadline = Instant::now() + FORWARD_TIMEOUT;
        loop {
            let (call, draft) = self.clerk.lock().word(pulses.clone(), self.board_version());
            let bulletin = self.log.ask_once(&call, deadline - Instant::now()).await?;
            self.clerk.lock().settle(draft, bulletin.is_understood);
            self.sight(bulletin.beacon);
            bulletin.news.into_iter().for_each(|news| self.adopt(news));
            if bulletin.is_understood || call.abridged.is_none() || Instant::now() >= deadline {
                return Ok(());
            }
        }
    }
}
