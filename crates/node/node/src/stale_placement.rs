//! Getting a placement without a leader, so that cells load and stale reads work while the log waits for a member.

use std::sync::Arc;
use std::time::Duration;

use roundhouse_environment::Host;
use roundhouse_protocol::{GetStalePlacement, LogClient, Placement, PlacementNews, StaleAnswer};
use roundhouse_worker::Worker;
use tokio::sync::watch;
use tokio::time::sleep;

const ASK_PAUSE: Duration = Duration::from_secs(2);
const ASK_TIMEOUT: Duration = Duration::from_secs(1);

/// Asks the log's nodes for what they have, until a leader has sent a placement or is about to.
pub(crate) async fn fetch(
    host: Host,
    log: LogClient,
    placement: watch::Receiver<Option<Arc<Placement>>>,
    worker: Option<Worker>,
) {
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
                }
                Ok(StaleAnswer::Nothing) | Err(_) => {}
            }
        }
    }
}
