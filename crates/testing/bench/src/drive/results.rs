//! Two clients that read results: one notes when each appears, and one fetches its pairs.
//!
//! They are apart so that a large change, which takes a while to fetch, does not make the next result look late.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::stream::FuturesOrdered;
use futures::{StreamExt, TryFutureExt};
use parking_lot::Mutex;
use roundhouse_client::{At, Batch, Change, Client, Error};
use tokio::sync::{mpsc, watch};

use super::{Loads, Session, uuids};
use crate::record::{Record, Seen, Step};

/// A follower that is further behind than this skips to the newest result.
const FOLLOWER_LAG_MAX: Duration = Duration::from_secs(2);
/// It fetches so many results at once, as on a slow network a fetch can take longer than a job.
const FETCHES_MAX: usize = 4;

/// Asks for the next result for ever.
pub async fn watch(client: Client, record: Arc<Mutex<Record>>, newest: watch::Sender<Seen>) -> Result<()> {
    loop {
        let wanted = newest.borrow().matching.batch.next();
        let matching = match client.matching(At::AtLeast(wanted)).await {
            Err(Error::Unavailable(_)) => continue,
            answer => answer.context("reading the matching failed")?,
        };
        ensure!(matching.batch >= wanted, "a read with min_batch={wanted} was answered by batch {}", matching.batch);
        let seen = Seen { at: Instant::now(), matching };
        record.lock().seen.push(seen);
        newest.send_replace(seen);
    }
}

/// The changes `from` a batch, or from nothing, to `batch`: for the workloads, and for the record.
async fn fetch(session: &Session, client: &Client, from: Option<Batch>, batch: Batch) -> Result<[Arc<Vec<Change>>; 2]> {
    let changes = Arc::new(match from {
        _ if session.rules.has_text_ids => return Ok(uuids::changes(client, from, batch).await?.map(Arc::new)),
        Some(from) => client.all_changes(from, At::Exactly(batch)).await?.1,
        None => client.all_pairs(At::Exactly(batch)).await?.1.into_iter().map(Change::Added).collect(),
    });
    Ok([changes.clone(), changes])
}

/// Fetches the pairs of each result, for the record and for the workloads.
pub struct Follower {
    session: Session,
    client: Client,
    batch: watch::Sender<Batch>,
    listeners: Vec<mpsc::UnboundedSender<Arc<Vec<Change>>>>,
    loads: Loads,
}

impl Follower {
    /// Fetches the newest matching whole, and returns it too.
    pub async fn start(
        session: &Session,
        listeners: Vec<mpsc::UnboundedSender<Arc<Vec<Change>>>>,
    ) -> Result<(Self, Arc<Vec<Change>>)> {
        let (client, batch) = (session.client(false)?, session.newest.borrow().matching.batch);
        let fetched = fetch(session, &client, None, batch).await;
        let [changes, recorded] = fetched.with_context(|| format!("fetching batch {batch}"))?;
        let loads = Loads::new(&Vec::from_iter(changes.iter().map(|&(Change::Added(it) | Change::Removed(it))| it)));
        session.record.lock().steps.push(Step { batch, changes: recorded });
        Ok((Self { session: session.clone(), client, batch: watch::Sender::new(batch), listeners, loads }, changes))
    }

    pub fn loads(&self) -> Loads {
        self.loads.clone()
    }

    pub fn subscribe(&self) -> watch::Receiver<Batch> {
        self.batch.subscribe()
    }

    pub async fn run(mut self) -> Result<()> {
        let (session, client, mut newest) = (&self.session, &self.client, self.session.newest.clone());
        let (mut asked, mut fetches) = (*self.batch.borrow(), FuturesOrdered::new());
        loop {
            let (from, has_room) = (asked, fetches.len() < FETCHES_MAX);
            let news = newest.wait_for(|seen| seen.matching.batch > from).map_ok(|seen| seen.matching.batch);
            tokio::select! {
                newest = news, if has_room => {
                    let next = session.record.lock().showing(from.next()).copied();
                    let next = next.filter(|seen| seen.at.elapsed() < FOLLOWER_LAG_MAX);
                    let batch = next.map_or(newest?, |seen| seen.matching.batch);
                    asked = batch;
                    fetches.push_back(async move {
                        let fetched = fetch(session, client, Some(from), batch).await.map(|changes| (batch, changes));
                        fetched.with_context(|| format!("fetching the changes from batch {from} to {batch}"))
                    });
                }
                Some(fetched) = fetches.next() => {
                    let (batch, [changes, recorded]) = fetched?;
                    // A generator that has finished no longer listens.
                    self.listeners.retain(|listener| listener.send(changes.clone()).is_ok());
                    self.loads.refresh(&changes);
                    session.record.lock().steps.push(Step { batch, changes: recorded });
                    self.batch.send_replace(batch);
                }
            }
        }
    }
}
