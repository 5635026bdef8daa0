//! Getting a board without a leader, so that cells load and stale reads work while the log waits for a member.

use std::sync::Arc;
use std::time::Duration;

use roundhouse_host::Host;
use roundhouse_protocol::{Board, BoardNews, GetStaleBoard, LogClient, StaleAnswer};
use roundhouse_worker::Worker;
use tokio::sync::watch;
use tokio::time::sleep;

const ASK_PAUSE: Duration = Duration::from_secs(2);
const ASK_TIMEOUT: Duration = Duration::from_secs(1);

/// Asks the log's nodes for what they have, until a leader has sent a board or is about to.
pub(crate) async fn fetch(
    host: Host,
    log: LogClient,
    board: watch::Receiver<Option<Arc<Board>>>,
    worker: Option<Worker>,
) {
    let (version, mut stale_version) = (|| board.borrow().as_ref().map_or(0, |board| board.version), 0);
    loop {
        sleep(ASK_PAUSE).await;
        for node in log.log_nodes() {
            if version() > stale_version {
                return;
            }
            match host.call(node, &GetStaleBoard(stale_version), ASK_TIMEOUT).await {
                Ok(StaleAnswer::HasLeader) => return,
                Ok(StaleAnswer::Found(stale)) => {
                    stale_version = stale.board.version;
                    worker.iter().for_each(|worker| worker.note_stale(&stale));
                    host.tell([host.id()], &BoardNews::Whole(stale.board));
                }
                Ok(StaleAnswer::Nothing) | Err(_) => {}
            }
        }
    }
}
