//! Tells the log what each job came to, in order, while the cell goes on with the next.

use std::sync::Arc;
use std::time::Duration;

use roundhouse_model::Batch;
use roundhouse_protocol::Finished;
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use crate::shared::Shared;

/// With this many reports waiting, the cell waits too.
const WAITING_MAX: usize = 256;
/// This many reports wait only in a replay, and then most of them are old news.
const REPLAY_SIGN: usize = 4;
const TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

pub(crate) struct Reporter {
    waiting: mpsc::Sender<Finished>,
    task: JoinHandle<()>,
}

impl Reporter {
    pub(crate) fn start(shared: Arc<Shared>) -> Self {
        let (waiting, reports) = mpsc::channel(WAITING_MAX);
        Self { waiting, task: tokio::spawn(send_all(shared, reports)) }
    }

    pub(crate) async fn report(&self, finished: Finished) {
        // It fails only while the node shuts down.
        let _ = self.waiting.send(finished).await;
    }
}

impl Drop for Reporter {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn send_all(shared: Arc<Shared>, mut reports: mpsc::Receiver<Finished>) {
    let mut published = Batch(0);
    while let Some(finished) = reports.recv().await {
        // With no leader to take its reports, a long replay would stop short of the results that readers are offered.
        // The newest is reported all the same: an import has the number of its graph's last result, and the log still waits for it.
        if shared.published_before_start.lock().get(&finished.measure).is_some_and(|&newest| finished.batch < newest) {
            continue;
        }
        if reports.len() >= REPLAY_SIGN && finished.batch > published {
            published = shared.published(finished.measure).await;
        }
        while finished.batch > published && shared.log.ask(&finished, TIMEOUT).await != Ok(true) {
            shared.degradation.doubt_log();
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }
}
