//! Getting a placement without a leader, so that cells load and stale reads work while the log waits for a member.
//!
//! That member may have had the only copies of some cells, and only a leader can move those. So the log's nodes also name
//! *stand-ins*. They count only on the node that has asked, and only until it finds a leader. Its heartbeats pass none on.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use roundhouse_environment::Host;
use roundhouse_model::NodeId;
use roundhouse_protocol::{GetStalePlacement, LogClient, NodeEntry, Placement, PlacementNews, StaleAnswer};
use roundhouse_worker::Worker;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

const ASK_PAUSE: Duration = Duration::from_secs(2);
const ASK_TIMEOUT: Duration = Duration::from_secs(1);
/// Several elections.
const LEADER_PATIENCE: Duration = Duration::from_secs(3);

type Placements = watch::Receiver<Option<Arc<Placement>>>;

/// A node's way to a placement while there is no leader.
pub(crate) struct Fallback {
    /// Those of the log.
    committed: Placements,
    with_stand_ins: watch::Sender<Option<Arc<Placement>>>,
    /// Whether the node is going by one that came from no leader.
    pub is_leaderless: Arc<AtomicBool>,
}

impl Fallback {
    /// With it come the placements that the node is to act on: the `committed` ones, with any stand-ins.
    pub fn new(committed: Placements) -> (Self, Placements) {
        let ((with_stand_ins, mut stand_ins), (sender, in_force)) = (watch::channel(None), watch::channel(None));
        let mut placements = committed.clone();
        tokio::spawn(async move {
            loop {
                let placement = placements.borrow_and_update().clone();
                let is_current = |it: &Arc<Placement>| placement.as_ref().is_some_and(|own| own.version == it.version);
                let stand_in: Option<Arc<Placement>> = stand_ins.borrow_and_update().clone();
                if let Some(placement) = stand_in.filter(is_current).or(placement) {
                    sender.send_replace(Some(placement));
                }
                tokio::select! {
                    biased;
                    Ok(()) = placements.changed() => {}
                    Ok(()) = stand_ins.changed() => {}
                    else => return,
                }
            }
        });
        (Self { committed, with_stand_ins, is_leaderless: Arc::default() }, in_force)
    }

    /// Asks the log's nodes for what they have, at the start and whenever there has been no leader for a while.
    pub async fn run(self, host: Host, log: LogClient, worker: Option<Worker>) {
        self.bridge(&host, &log, worker.as_ref(), true).await;
        loop {
            sleep(ASK_PAUSE).await;
            // A node that has had a placement lacks only stand-ins, and those only if the log's nodes run cells.
            if self.has_member(|it| it.roles.log && it.roles.worker)
                && timeout(LEADER_PATIENCE, log.reach_leader()).await.is_err()
            {
                self.bridge(&host, &log, worker.as_ref(), false).await;
            }
        }
    }

    fn has_member(&self, is_such: impl Fn(&NodeEntry) -> bool) -> bool {
        self.committed.borrow().as_ref().is_some_and(|placement| placement.nodes.iter().any(is_such))
    }

    /// Goes by their answers until there is a leader.
    async fn bridge(&self, host: &Host, log: &LogClient, worker: Option<&Worker>, is_starting: bool) {
        tokio::select! {
            biased;
            () = self.fetch(host, log, worker, is_starting) => {}
            // A leader gives out room without knowing of the stand-ins, so they must not outlast its election.
            () = async {
                let _never_closed = self.with_stand_ins.subscribe().wait_for(Option::is_some).await.is_ok();
                log.reach_leader().await;
            } => {}
        }
        self.with_stand_ins.send_if_modified(|placement| placement.take().is_some());
        self.is_leaderless.store(false, Ordering::Relaxed);
    }

    /// Whether it is not enough for `node` that another has passed a stale placement on: that has no stand-ins, and makes no gateway ready.
    ///
    /// The workers of a large cluster need neither, and would be too many to ask.
    fn needs_own_answer(&self, node: NodeId) -> bool {
        self.has_member(|it| (it.roles.log && it.roles.worker) || (it.id == node && it.roles.gateway))
    }

    async fn fetch(&self, host: &Host, log: &LogClient, worker: Option<&Worker>, is_starting: bool) {
        let (version, mut stale_version) = (|| self.committed.borrow().as_ref().map_or(0, |it| it.version), 0_u64);
        loop {
            sleep(ASK_PAUSE).await;
            for node in log.log_nodes() {
                if is_starting
                    && version() > stale_version
                    && (log.leader().is_some() || !self.needs_own_answer(host.id()))
                {
                    return;
                }
                // The same placement may yet come with stand-ins.
                let known_version = stale_version.saturating_sub(self.with_stand_ins.borrow().is_none().into());
                match host.call(node, &GetStalePlacement(known_version), ASK_TIMEOUT).await {
                    Ok(StaleAnswer::HasLeader) => return,
                    Ok(StaleAnswer::Found(stale)) => {
                        stale_version = stale.placement.version;
                        worker.iter().for_each(|worker| worker.note_stale(&stale));
                        self.with_stand_ins.send_replace(stale.with_stand_ins);
                        host.tell([host.id()], &PlacementNews::Whole(stale.placement));
                        self.is_leaderless.store(true, Ordering::Relaxed);
                    }
                    Ok(StaleAnswer::Nothing) | Err(_) => {}
                }
            }
        }
    }
}
