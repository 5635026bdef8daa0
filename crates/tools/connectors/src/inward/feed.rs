//! The way into one graph for one source's updates.
//!
//! The cluster applies a request only if the source is still at the version that the request names. That alone keeps two
//! connectors from applying a record twice. To keep them from taking turns for ever, a new one first writes the saved
//! position back under a name of its own. The old one's next request is then refused, and it ends.

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context as _, Result, bail};
use roundhouse_client::{Body, Error, NamedUpdate};
use roundhouse_model::Batch;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::backlog::Backlog;
use super::{Groups, IDLE_TICK};
use crate::Context;
use crate::graphs::Graph;
use crate::sessions::{Fatal, Lost, Retries, fatal};

/// The longest position that the cluster takes.
const POSITION_BYTES_MAX: usize = 4096;
/// How long a full cluster may take to find room by itself, before later deletes overtake the request that it refuses.
const FULL_PATIENCE: Duration = Duration::from_secs(10);

/// A position in a source. It notes that deletes have overtaken, or a new session would insert an edge that one of those had
/// undone, until it came to that delete again.
pub trait Place: Clone + PartialEq + Serialize + DeserializeOwned {
    /// Notes that deletes from as far as `end` are saved already.
    fn note_overtakers(&mut self, end: &Self);

    /// Whether some of those are still to be read again.
    fn is_overtaken(&self) -> bool;
}

/// A source's position, as the cluster keeps it.
#[derive(Serialize, Deserialize)]
struct Saved<P> {
    /// Tells this process's requests from another's that are otherwise the same.
    run: u32,
    /// Why no connector may go on from here.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    stopped: Option<String>,
    #[serde(flatten)]
    position: P,
}

/// A forced recovery has put the position back. The next session begins there.
#[derive(Debug, thiserror::Error)]
#[error("the cluster has lost the last updates that were saved")]
pub struct Rewound;

/// One source of one graph, whose positions are of type `P`.
pub struct Feed<P> {
    context: Context,
    graph: Graph,
    source: String,
    run: u32,
    version: u64,
    position: P,
    backlog: Backlog<P>,
    /// Where the backlog ended when deletes last overtook.
    overtakers_end: Option<P>,
    /// When the cluster was last found full.
    refused: Instant,
    /// The batch of its last request.
    last_batch: Option<Batch>,
    /// All updates up to it are in batches that have ended.
    closed: Option<P>,
}

impl<P: Place> Feed<P> {
    /// Where the source has got to, if the cluster knows it. Another connector may be moving it.
    pub async fn peek(context: &Context, graph: &Graph, source: &str) -> Result<Option<P>> {
        Ok(Self::read(context, graph, source).await?.map(|(_, position)| position))
    }

    /// Takes the source of each graph over from any other connector. One that the cluster does not know begins at `first`.
    pub async fn take_over(context: &Context, graphs: &[Graph], source: &str, first: Option<P>) -> Result<Vec<Self>> {
        // All are read before any is written, and a conflict starts it all again. Otherwise two connectors that start
        // together could each win a graph, and so end each other.
        'again: loop {
            let (run, mut feeds) = (fastrand::u32(..), Vec::new());
            for graph in graphs {
                let found = Self::read(context, graph, source).await?.or(first.clone().map(|first| (0, first)));
                let (version, position) =
                    found.with_context(|| format!("the source {source} has just been deleted"))?;
                let (context, graph, source) = (context.clone(), graph.clone(), source.into());
                let (backlog, refused) = (Backlog::new(graph.definition.shape()), Instant::now());
                feeds.push(Self {
                    context,
                    graph,
                    source,
                    run,
                    version,
                    position,
                    backlog,
                    overtakers_end: None,
                    refused,
                    last_batch: None,
                    closed: None,
                });
            }
            for feed in &mut feeds {
                let text = feed.text(&feed.position, None)?;
                let sent = feed.send(&text, Body::new(&[])).await;
                if !sent.with_context(|| format!("cannot save the position of the source {source}"))? {
                    continue 'again;
                }
                tracing::info!("feeding {} from the source {source}, at {text}", feed.graph.name());
            }
            return Ok(feeds);
        }
    }

    async fn read(context: &Context, graph: &Graph, source: &str) -> Result<Option<(u64, P)>> {
        let Some(found) = context.client.source(graph.id, source).await? else { return Ok(None) };
        let saved: Saved<P> = serde_json::from_str(&found.position).with_context(|| {
            format!("the source {source} is lost, or belongs to another kind of client: {}", found.position)
        })?;
        if let Some(why) = saved.stopped.filter(|why| !context.lifted.is_some_and(|lifted| why.starts_with(lifted))) {
            fatal!("the source {source} of {} has stopped for good: {why}", graph.name());
        }
        Ok(Some((found.version, saved.position)))
    }

    /// The position that was saved last.
    pub fn position(&self) -> &P {
        &self.position
    }

    /// Whether the cluster is full, so that some of what [`Feed::save`] was given is still waiting.
    #[cfg(feature = "kafka")]
    pub fn has_backlog(&self) -> bool {
        !self.backlog.is_empty()
    }

    /// A position up to which all updates are in batches that have ended.
    #[cfg(feature = "kafka")]
    pub fn closed(&self) -> Option<&P> {
        self.closed.as_ref()
    }

    /// Has the next updates go into a later batch than all before them. If batches are manual, they wait for a close.
    #[cfg(feature = "kafka")]
    pub async fn end_batch(&mut self) -> Result<()> {
        self.backlog.end_batch();
        if self.has_backlog() { Ok(()) } else { self.await_close().await }
    }

    async fn await_close(&mut self) -> Result<()> {
        let (mut retries, mut look_count) = (Retries::new(&self.context.metrics), 0);
        while let Some(batch) = self.last_batch {
            match self.has_ended(batch).await {
                Ok(true) => break,
                Ok(false) => {
                    look_count += 1;
                    if look_count == 10 {
                        tracing::warn!(
                            "the next record is from after an expiry, and waits for the close of batch {batch}"
                        );
                    }
                    sleep(IDLE_TICK / 10).await;
                    self.confirm().await?;
                }
                Err(error) => retries.outlast(Err(error.into())).await?,
            }
        }
        self.closed = Some(self.position.clone());
        Ok(())
    }

    /// Whether none of the graph's updates up to `batch` is in the open batch. A batch without updates may stay open for good.
    async fn has_ended(&self, batch: Batch) -> Result<bool, Error> {
        match self.context.client.batch_time_ms(batch).await {
            Ok(_) | Err(Error::Refused { status: 410, .. }) => Ok(true),
            Err(Error::Refused { status: 404, .. }) => {
                Ok(self.context.client.graph_state(self.graph.id).await?.is_some_and(|it| it.unpublished_updates == 0))
            }
            Err(error) => Err(error),
        }
    }

    /// Saves up to [`Body::UPDATES_MAX`] updates, which were read on the way to `position`. It outlasts any outage of the
    /// cluster. If that stays full, they wait for a later call. It must not be cancelled, or the version would be unknown.
    pub async fn save(&mut self, updates: &Groups<P>, position: P) -> Result<()> {
        // Until then it is not known which inserts are cancelled.
        let must_wait = position.is_overtaken();
        if self.backlog.is_empty() && !must_wait && self.offer(updates, position.clone(), FULL_PATIENCE).await? {
            self.context.metrics.note_progress();
            return Ok(());
        }
        self.backlog.push(updates, position, now_ms());
        match self.backlog.is_full() {
            true => self.drain(Duration::MAX).await,
            false if !must_wait && self.refused.elapsed() >= IDLE_TICK => self.drain(Duration::ZERO).await,
            false => Ok(()),
        }
    }

    async fn drain(&mut self, patience: Duration) -> Result<()> {
        for deletes in self.backlog.overtakers(now_ms()) {
            self.overtakers_end = self.backlog.end().cloned();
            self.offer(&deletes, self.position.clone(), Duration::MAX).await?;
        }
        while let Some((updates, position)) = self.backlog.front() {
            if !self.offer(&updates, position.clone(), Duration::ZERO).await? {
                // Each insert is taken for a new edge, so a part may fit where the whole never will.
                if self.backlog.halve_front() || self.backlog.thin_front() {
                    continue;
                }
                if patience.is_zero() || !self.offer(&updates, position, patience).await? {
                    break;
                }
            }
            if self.backlog.pop_front() {
                self.await_close().await?;
            }
            self.context.metrics.note_progress();
        }
        Ok(())
    }

    /// Saves one request and says so, unless the cluster is full for longer than `patience`.
    async fn offer(&mut self, updates: &[NamedUpdate], mut position: P, patience: Duration) -> Result<bool> {
        if let Some(end) = &self.overtakers_end {
            position.note_overtakers(end);
        }
        let is_news = !updates.is_empty() || position != self.position;
        let text = is_news.then(|| self.text(&position, None)).transpose()?;
        let is_saved = self
            .insist(text.as_deref(), Body::named_by_rules(updates, self.graph.definition.rules()), patience)
            .await?;
        if is_saved {
            self.position = position;
            self.context.metrics.updates.inc_by(updates.len() as u64);
        }
        Ok(is_saved)
    }

    /// Fails for good unless the source is still this connector's.
    pub async fn confirm(&mut self) -> Result<()> {
        self.insist(None, Body::new(&[]), Duration::MAX).await.map(drop)
    }

    /// Ends a session, so that the next begins at [`Feed::position`].
    ///
    /// If its `outcome` is that changes are [`Lost`], that is saved. A supervisor would otherwise start the connector again and
    /// again, until the source happens to look sound.
    pub async fn conclude(&mut self, outcome: &Result<()>) -> Result<()> {
        self.save_outcome(outcome).await.or_else(|error| if error.is::<Rewound>() { Ok(()) } else { Err(error) })
    }

    async fn save_outcome(&mut self, outcome: &Result<()>) -> Result<()> {
        // All that comes before a bad record is saved.
        if outcome.as_ref().is_err_and(anyhow::Error::is::<Fatal>) {
            self.drain(Duration::MAX).await?;
        }
        self.backlog.clear();
        let Some(Lost(why)) = outcome.as_ref().err().and_then(|error| error.downcast_ref()) else {
            // The session may have failed because this connector has been replaced.
            return self.confirm().await;
        };
        let mut why = why.clone();
        while self.text(&self.position, Some(&why))?.len() > POSITION_BYTES_MAX && why.pop().is_some() {}
        self.insist(Some(&self.text(&self.position, Some(&why))?), Body::new(&[]), Duration::MAX).await.map(drop)
    }

    fn text(&self, position: &P, stopped: Option<&str>) -> Result<String> {
        Ok(serde_json::to_string(&Saved { run: self.run, stopped: stopped.map(Into::into), position })?)
    }

    /// Sends a request until it is saved, or the cluster has been full for as long as `patience`. It says whether it is saved.
    ///
    /// Without a `position`, it only makes sure that the source is still this connector's.
    async fn insist(&mut self, position: Option<&str>, body: Body, patience: Duration) -> Result<bool> {
        let (mut retries, mut full_since) = (Retries::new(&self.context.metrics), None);
        loop {
            let outcome = match position {
                None => self.look().await,
                Some(position) => self.send(position, body.clone()).await,
            };
            let outcome = match outcome {
                Ok(false) => match self.context.client.source(self.graph.id, &self.source).await {
                    Ok(Some(found)) if self.is_own(&found.position) && found.version != self.version => {
                        // A forced recovery gives every source a new version.
                        self.version = found.version;
                        if found.position == self.text(&self.position, None)? {
                            continue;
                        }
                        if position != Some(&found.position) {
                            self.position = serde_json::from_str::<Saved<P>>(&found.position)?.position;
                            self.closed = None;
                            bail!(Rewound);
                        }
                        Ok(true)
                    }
                    found => found.map(|_| false),
                },
                outcome => outcome,
            };
            let (graph, source) = (self.graph.name(), &self.source);
            match outcome {
                Ok(true) => return Ok(true),
                Ok(false) => fatal!("the source {source} of {graph} was taken over by another connector, or deleted"),
                Err(error @ Error::Refused { status: 400..500, .. }) => fatal!("{graph} refuses {source}: {error}"),
                Err(Error::Refused { status: 507, .. })
                    if full_since.get_or_insert_with(Instant::now).elapsed() >= patience =>
                {
                    if self.backlog.is_empty() {
                        tracing::warn!("the cluster is still full; reading on, for deletes that make room in {graph}");
                    }
                    self.refused = Instant::now();
                    self.context.metrics.retries.inc();
                    return Ok(false);
                }
                Err(error) => retries.outlast(Err(error.into())).await?,
            }
        }
    }

    fn is_own(&self, text: &str) -> bool {
        serde_json::from_str::<Saved<P>>(text).is_ok_and(|saved| saved.run == self.run)
    }

    /// Says whether the source is still this connector's.
    async fn look(&self) -> Result<bool, Error> {
        let found = self.context.client.source(self.graph.id, &self.source).await?;
        Ok(found.is_some_and(|found| found.version == self.version))
    }

    /// The same, and saves the request if so.
    async fn send(&mut self, position: &str, body: Body) -> Result<bool, Error> {
        let has_updates = !body.as_ref().is_empty();
        // A result for each idle position would be written to a sink, which may move this very source again.
        match self
            .context
            .client
            .advance_source_unawaited(self.graph.id, &self.source, self.version, position, body)
            .await
        {
            Ok(receipt) => {
                self.version = receipt.position;
                if self.last_batch.replace(receipt.batch).is_some_and(|last| last < receipt.batch) {
                    self.closed = Some(self.position.clone());
                }
                if has_updates {
                    self.context.metrics.batch.set(receipt.batch.0 as i64);
                }
                Ok(true)
            }
            Err(Error::Refused { status: 409, .. }) => Ok(false),
            Err(error) => Err(error),
        }
    }
}

fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_millis() as u64)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::sync::{Arc, Mutex};

    use axum::extract::{Path, Query};
    use axum::http::StatusCode;
    use axum::routing::{get, post};
    use axum::{Json, Router};
    use roundhouse_client::{Client, Definition};
    use serde_json::{Value, json};

    use super::*;

    impl Place for Value {
        fn note_overtakers(&mut self, _: &Self) {}

        fn is_overtaken(&self) -> bool {
            false
        }
    }

    /// A gateway whose two sources are both taken by a rival just before the first write to `routes` arrives.
    fn gateway_with_a_rival() -> Router {
        let versions = Arc::new(Mutex::new(BTreeMap::from([("compat".to_owned(), 1_u64), ("routes".to_owned(), 1)])));
        let shown = versions.clone();
        let read = async move |Path(graph): Path<String>| {
            Json(json!({ "version": shown.lock().unwrap()[&graph], "position": r#"{"run": 0}"# }))
        };
        let write = async move |Path(graph): Path<String>, Query(query): Query<BTreeMap<String, String>>| {
            let mut versions = versions.lock().unwrap();
            if graph == "routes" && versions["routes"] == 1 {
                versions.values_mut().for_each(|version| *version += 1);
            }
            let version = versions.get_mut(&graph).unwrap();
            if query["source_version"] != version.to_string() {
                return Err(StatusCode::CONFLICT);
            }
            *version += 1;
            Ok(Json(json!({ "batch": 1, "position": version })))
        };
        Router::new().route("/v1/graphs/{graph}/sources/s", get(read)).route("/v1/graphs/{graph}/updates", post(write))
    }

    /// A gateway with one source, whose version and position are in `source`.
    fn gateway_of(source: Arc<Mutex<(u64, String)>>) -> Router {
        let shown = source.clone();
        let read = async move || {
            let (version, position) = shown.lock().unwrap().clone();
            Json(json!({ "version": version, "position": position }))
        };
        let write = async move |Query(query): Query<BTreeMap<String, String>>| {
            let mut source = source.lock().unwrap();
            (query["source_version"] == source.0.to_string()).then_some(()).ok_or(StatusCode::CONFLICT)?;
            *source = (source.0 + 1, query["source_position"].clone());
            Ok::<_, StatusCode>(Json(json!({ "batch": 1, "position": source.0 })))
        };
        Router::new().route("/v1/graphs/compat/sources/s", get(read)).route("/v1/graphs/compat/updates", post(write))
    }

    #[tokio::test]
    async fn a_new_version_is_no_rival_if_the_position_is_its_own() {
        let source = Arc::new(Mutex::new((1, r#"{"run": 0, "at": 0}"#.to_owned())));
        let mut feed = feeds_by(gateway_of(source.clone()), 1).await.remove(0);
        let (none, first) = (Groups::default(), source.lock().unwrap().1.clone());
        source.lock().unwrap().0 = 100;
        feed.save(&none, json!({ "at": 1 })).await.unwrap();
        *source.lock().unwrap() = (200, first);
        assert!(feed.save(&none, json!({ "at": 2 })).await.unwrap_err().is::<Rewound>());
        assert_eq!(feed.position()["at"], 0);
        *source.lock().unwrap() = (300, json!({ "run": !feed.run, "at": 0 }).to_string());
        assert!(feed.save(&none, json!({ "at": 1 })).await.unwrap_err().is::<Fatal>());
    }

    async fn feeds_by(gateway: Router, graph_count: usize) -> Vec<Feed<Value>> {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = Client::new([listener.local_addr().unwrap().to_string()]).unwrap();
        tokio::spawn(axum::serve(listener, gateway).into_future());
        let graphs = roundhouse_client::Graph::FIRST.map(|id| Graph { id, definition: Definition::matching(false) });
        let context = Context { client, metrics: Default::default(), lifted: None };
        Feed::take_over(&context, &graphs[..graph_count], "s", None).await.unwrap()
    }

    #[tokio::test]
    async fn a_connector_that_is_overtaken_while_it_starts_ends_up_with_every_graph() {
        for feed in feeds_by(gateway_with_a_rival(), 2).await {
            assert!(feed.look().await.unwrap(), "{} was lost", feed.graph.name());
        }
    }
}
