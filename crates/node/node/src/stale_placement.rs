//! Getting a placement without a leader, so that cells load and stale reads work while the log waits for a member.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use roundhouse_environment::Host;
use roundhouse_protocol::{GetStalePlacement, LogClient, Placement, PlacementNews, StaleAnswer};
use roundhouse_worker::Worker;
use tokio::sync::watch;
use tokio::time::sleep;

const ASK_PAUSE: Duration = Duration::from_secs(2);
const ASK_TIMEOUT: Duration = Duration::from_secs(1);

type Placements = watch::Receiver<Option<Arc<Placement>>>;

/// Asks the log's nodes for what they have, until a leader has sent a placement or is about to.
///
/// It returns whether the node is going by such a placement.
pub(crate) fn start(host: Host, log: LogClient, placement: Placements, worker: Option<Worker>) -> Arc<AtomicBool> {
    let is_leaderless = Arc::new(AtomicBool::new(false));
    let flag = is_leaderless.clone();
    tokio::spawn(async move {
        fetch(host, log, placement, worker, &flag).await;
        flag.store(false, Ordering::Relaxed);
    });
    is_leaderless
}

async fn fetch(host: Host, log: LogClient, placement: Placements, worker: Option<Worker>, is_leaderless: &AtomicBool) {
    let (version, mut stale_version) = (|| placement.borrow().as_ref().map_or(0, |placement| placement.version), 0);
    loop {
        sleep(ASK_PAUSE).await;
        for node in log.log_nodes() {
            if version() > stale_version {
                return;
            }
            match host.call(node, &GetStalePlacement(stale_version), ASK_TIMEOUT).await {
                Ok(StaleAnswer::HasLeader) => return,
                Ok(StaleAnswer::Found(stale)) => {
                    stale_version = stale.placement.version;
                    worker.iter().for_each(|worker| worker.note_stale(&stale));
                    host.tell([host.id()], &PlacementNews::Whole(stale.placement));
                    is_leaderless.store(true, Ordering::Relaxed);
                }
                Ok(StaleAnswer::Nothing) | Err(_) => {}
            }
        }
    }
}
