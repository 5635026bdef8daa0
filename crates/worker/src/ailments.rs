//! What a worker knows to be wrong with itself. Its pulse says so, and the leader gives its work to others.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use roundhouse_protocol::LogClient;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

/// How long the pulse warns of a disk after its last error.
const DISK_DOUBT: Duration = Duration::from_secs(3);
/// The log's leader must be out of reach for this long, which is several elections. Also the least time between checks.
const LOG_PATIENCE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Ailments {
    disk_failed_at: Mutex<Option<Instant>>,
    log_doubted: Notify,
    is_cut_off: AtomicBool,
}

impl Ailments {
    pub(crate) fn any(&self) -> bool {
        self.is_cut_off.load(Ordering::Relaxed)
            || self.disk_failed_at.lock().is_some_and(|at| at.elapsed() < DISK_DOUBT)
    }

    pub(crate) fn note_disk_error(&self, doing: &str, error: &io::Error) {
        tracing::error!(%error, "the disk failed while {doing}");
        *self.disk_failed_at.lock() = Some(Instant::now());
    }

    /// Notes that a log node has not answered.
    pub(crate) fn doubt_log(&self) {
        self.log_doubted.notify_one();
    }

    /// Checks after each doubt that the log's leader is within reach.
    ///
    /// A pulse goes by way of a deputy, so a node that is cut off from the log looks alive, while it can neither relay
    /// nor report. The check goes on when its work has been moved, or the work would be moved back.
    pub(crate) async fn watch_log(&self, log: &LogClient) {
        loop {
            self.log_doubted.notified().await;
            if timeout(LOG_PATIENCE, log.reach_leader()).await.is_err() {
                tracing::warn!("the log's leader is out of reach");
                self.is_cut_off.store(true, Ordering::Relaxed);
                log.reach_leader().await;
                self.is_cut_off.store(false, Ordering::Relaxed);
            }
            sleep(LOG_PATIENCE).await;
        }
    }
}
