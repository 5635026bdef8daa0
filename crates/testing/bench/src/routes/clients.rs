//! The clients of the `routes` graph, and their record.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use roundhouse_client::{At, Batch, Betweenness, Client, Error, Graph, Update};
use roundhouse_workload::routes::Family;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{sleep_until, timeout};

use super::{RANKS, RoutesReport};
use crate::drive::{Background, Session};
use crate::record::Sent;

/// How long the wait for a result may take before the run fails. A graph that does not contract can take minutes.
const PATIENCE: Duration = Duration::from_secs(900);

/// All that was saved and read, each in order of time.
#[derive(Default)]
pub struct RoutesRecord {
    pub sent: Vec<Sent>,
    pub seen: Vec<(Instant, Betweenness)>,
}

/// One producer, and one reader that asks for the next result for ever.
#[derive(Clone)]
pub struct RoutesClients {
    pub record: Arc<Mutex<RoutesRecord>>,
    shape: Family,
    client: Client,
    newest: watch::Receiver<Batch>,
}

impl RoutesClients {
    pub(super) async fn open(shape: Family, session: &Session, background: &mut Background) -> Result<Self> {
        let client = session.client(false)?.on(Graph::Routes);
        let first = client.betweenness(1, At::Latest).await?;
        ensure!(first.edges == 0, "the cluster holds routes already, so its answers could not be checked");
        let (publish, newest) = watch::channel(first.batch);
        let clients = Self { record: Arc::default(), shape, client, newest };
        background.spawn(clients.clone().watch(publish));
        Ok(clients)
    }

    /// Checks the record, off the runtime's threads.
    pub async fn report(self, stream_start: Instant, recall_sources: Option<usize>) -> Result<RoutesReport> {
        let record = std::mem::take(&mut *self.record.lock());
        remark!("checking {} results of the routes", record.seen.len());
        spawn_blocking(move || {
            RoutesReport::new(self.shape.name, &record, stream_start, recall_sources).context("WRONG ANSWER")
        })
        .await?
    }

    async fn watch(self, newest: watch::Sender<Batch>) -> Result<()> {
        loop {
            let wanted = newest.borrow().next();
            let result = match self.client.betweenness(RANKS, At::AtLeast(wanted)).await {
                Err(Error::Unavailable(_)) => continue,
                answer => answer.context("reading the betweenness failed")?,
            };
            let batch = result.batch;
            ensure!(batch >= wanted, "a read with min_batch={wanted} was answered by batch {batch}");
            self.record.lock().seen.push((Instant::now(), result));
            newest.send_replace(batch);
        }
    }

    pub(super) async fn send(&self, requests: impl Iterator<Item = (Instant, Vec<Update>)>) -> Result<()> {
        let (mut producer, mut last) = (self.client.producer(), Batch(0));
        for (due, updates) in requests {
            sleep_until(due.into()).await;
            let receipt = producer.send(Graph::Routes, &updates).await.context("a write of routes failed")?;
            self.record.lock().sent.push(Sent { due, saved: Instant::now(), receipt, updates, abridged: None });
            last = receipt.batch;
        }
        let shown =
            timeout(PATIENCE, self.newest.clone().wait_for(|&batch| batch >= last)).await.map(|it| it.map(drop));
        Ok(shown.with_context(|| format!("batch {last} of routes was saved, but not published in {PATIENCE:?}"))??)
    }
}
