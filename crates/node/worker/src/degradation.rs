//! What a worker knows to be wrong with itself. Its heartbeat says so, and the leader gives its work to others.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use roundhouse_environment::{Crew, Host};
use roundhouse_protocol::LogClient;
use tokio::sync::Notify;
use tokio::task::JoinError;
use tokio::time::{Instant, sleep, timeout};

/// How long the heartbeat warns of a disk after its last error.
const DISK_DOUBT: Duration = Duration::from_secs(3);
/// A sync that takes this long has hung. The log allows its own as much.
const HANG_SECONDS: u32 = 15;
/// The log's leader must be out of reach for this long, which is several elections. Also the least time between checks.
const LOG_PATIENCE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Degradation {
    disk_failed_at: Arc<Mutex<Option<Instant>>>,
    log_doubted: Notify,
    is_cut_off: AtomicBool,
}

impl Degradation {
    pub(crate) fn any(&self) -> bool {
        self.is_cut_off.load(Ordering::Relaxed)
            || self.disk_failed_at.lock().is_some_and(|at| at.elapsed() < DISK_DOUBT)
    }

    pub(crate) fn note_disk_error(&self, doing: &str, error: &io::Error) {
        tracing::error!(%error, "the disk failed while {doing}");
        *self.disk_failed_at.lock() = Some(Instant::now());
    }

    /// Does `work`, which waits for the device. If it hangs, this node is degraded until it returns, even if the caller has
    /// given up: it would otherwise keep its share of the checkpoints, and none would ever be stable.
    pub(crate) async fn sync<T: Send + 'static>(&self, host: &Host, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (host, failed_at, has_begun) =
            (host.clone(), self.disk_failed_at.clone(), Arc::new(AtomicBool::new(false)));
        let watching = tokio::spawn(async move {
            let beginning = has_begun.clone();
            let mut working = pin!(host.blocking_on(Crew::Syncs, move || {
                beginning.store(true, Ordering::Relaxed);
                work()
            }));
            // Counted one by one, so that a pause of the whole process is not blamed on the disk.
            let mut seconds = 0;
            loop {
                if let Ok(outcome) = timeout(Duration::from_secs(1), &mut working).await {
                    return outcome;
                }
                seconds += u32::from(has_begun.load(Ordering::Relaxed));
                if seconds == HANG_SECONDS {
                    tracing::error!("a sync has taken over {HANG_SECONDS} s");
                }
                if seconds >= HANG_SECONDS {
                    *failed_at.lock() = Some(Instant::now());
                }
            }
        });
        match watching.await.map_err(JoinError::try_into_panic) {
            Ok(outcome) => outcome,
            Err(Ok(panic)) => std::panic::resume_unwind(panic),
            Err(Err(_shutting_down)) => std::future::pending().await,
        }
    }

    /// Notes that a log node has not answered.
    pub(crate) fn doubt_log(&self) {
        self.log_doubted.notify_one();
    }

    /// Checks after each doubt that the log's leader is within reach.
    ///
    /// A heartbeat goes by way of an aggregator, so a node that is cut off from the log looks alive, while it can neither relay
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
