//! The clients of a run. They do as little as they can, and write what they see into the [`Record`].

mod claims;
mod generator;
mod planted;
mod readers;
mod refresh;
mod results;
mod senders;
mod trail;
mod uuids;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use parking_lot::Mutex;
use roundhouse_client::{At, Batch, Body, Client, Definition, Graph, Options};
use roundhouse_model::Rules;
use roundhouse_workload::Workload;
use tokio::sync::{mpsc, watch};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::timeout;

use crate::record::{Record, Seen};
pub use claims::Dispatchers;
pub use generator::{Feed, Pace};
pub use planted::take_up;
pub use readers::Loads;
pub use trail::{Trail, Trailing};

/// How long a write, or the wait for its result, may take before the run fails.
const PATIENCE: Duration = Duration::from_secs(180);
/// A cluster that publishes nothing for this long has come to rest.
const REST: Duration = Duration::from_secs(3);

const WEIGHTED_GRAPH: &str = "weighted";
const GRAPH_OF_UUIDS: &str = "uuids";
const GRAPH_WITH_COSTS: &str = "costs";

/// What the clients of a run share.
#[derive(Clone)]
pub struct Session {
    pub rules: Rules,
    pub gateways: Arc<[String]>,
    /// The graph of the matching.
    pub graph: Graph,
    pub record: Arc<Mutex<Record>>,
    /// The newest result that has been seen.
    pub newest: watch::Receiver<Seen>,
}

/// Clients that run beside the main line of a run. They end when this is dropped.
#[derive(Default)]
pub struct Background(JoinSet<Result<()>>);

impl Background {
    pub fn spawn(&mut self, task: impl Future<Output = Result<()>> + Send + 'static) {
        self.0.spawn(task);
    }

    /// Does `work`, unless a background task fails first.
    pub async fn during<T>(&mut self, work: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::pin!(work);
        loop {
            tokio::select! {
                outcome = &mut work => return outcome,
                Some(ended) = self.0.join_next() => ended??,
            }
        }
    }

    /// Forgets the tasks that have ended, unless one has failed.
    fn reap(&mut self) -> Result<()> {
        std::iter::from_fn(|| self.0.try_join_next()).try_for_each(|ended| ended?)
    }

    /// Waits for every task to end, or for one to fail.
    pub async fn finish(mut self) -> Result<()> {
        while let Some(ended) = self.0.join_next().await {
            ended??;
        }
        Ok(())
    }
}

/// A graph's first load, generated ahead so that only the cluster's work is timed.
pub struct Load {
    requests: Vec<senders::Request>,
    pub definition: Box<Definition>,
}

impl Load {
    /// Makes the workloads and runs their loads, off the runtime's threads.
    pub async fn generate(
        make: impl FnOnce() -> Result<Vec<Workload>> + Send + 'static,
        refresh_share: f64,
    ) -> Result<(Self, Vec<Box<dyn Feed>>)> {
        spawn_blocking(move || {
            let (mut workloads, mut requests, mut spans) = (make()?, Vec::new(), Vec::new());
            for workload in &mut workloads {
                let start = requests.len();
                // Asking for a little less leaves room for the last vertex's edges.
                let parts = std::iter::repeat_with(|| workload.load(Body::UPDATES_MAX * 15 / 16));
                requests.extend(parts.take_while(|part| !part.is_empty()).flat_map(|part| senders::split(&part)));
                spans.push(start..requests.len());
            }
            let definition = match workloads.iter().find_map(Workload::unmatched_cost) {
                Some(cost) => Definition { unmatched_cost: Some(u64::from(cost).into()), ..Definition::min_cost() },
                None => Definition::matching(workloads.iter().any(Workload::is_weighted)),
            };
            let feed = |(workload, span)| match refresh_share > 0.0 {
                true => Box::new(refresh::Refreshing::new(workload, &requests[span], refresh_share)) as Box<dyn Feed>,
                false => Box::new(workload),
            };
            let feeds = workloads.into_iter().zip(spans).map(feed).collect();
            Ok((Self { requests, definition: definition.into() }, feeds))
        })
        .await?
    }
}

impl Session {
    /// Starts watching the results of a cluster's matching: that of `compat`, or of a weighted graph that is
    /// created if it is not there.
    pub async fn open(gateways: Vec<String>, definition: &Definition, background: &mut Background) -> Result<Self> {
        let (is_weighted, rules) = (definition.weighted, definition.rules());
        let name = if rules.unmatched_cost.is_some() { GRAPH_WITH_COSTS } else { WEIGHTED_GRAPH };
        let name = if rules.has_text_ids { GRAPH_OF_UUIDS } else { name };
        let graph = if is_weighted || rules.has_text_ids { name.parse()? } else { Graph::Compat };
        let client = Client::new(&gateways)?.on(graph);
        if rules.has_text_ids {
            // Its cells would otherwise leave the new graph less of the cluster than a run with numbers has.
            let unused = client.graph_state(Graph::Compat).await?.filter(|state| state.saved_updates == 0);
            if let Some(state) = unused {
                client.drop_unchanged(Graph::Compat, &state).await?;
            }
        }
        if graph != Graph::Compat {
            client.create_graph(graph, definition).await.context("creating the graph failed")?;
        }
        let first = Seen { matching: client.matching(At::Latest).await?, at: Instant::now() };
        let (publish, newest) = watch::channel(first);
        let record = Arc::new(Mutex::new(Record {
            is_weighted,
            unmatched_cost: rules.unmatched_cost,
            seen: vec![first],
            ..Record::default()
        }));
        background.spawn(results::watch(client, record.clone(), publish));
        Ok(Self { gateways: gateways.into(), graph, rules, record, newest })
    }

    /// A client of the matching, with connections of its own.
    pub fn client(&self, sticky: bool) -> Result<Client> {
        Ok(Client::new(&*self.gateways)?.on(self.graph).with_options(Options {
            patience: PATIENCE,
            sticky,
            ..Options::default()
        }))
    }

    /// Sends the load as fast as the cluster takes it, and returns the first result that has all of it.
    pub async fn load(&self, Load { requests, .. }: Load, producers: usize) -> Result<Seen> {
        let is_empty = self.newest.borrow().matching.graph_digest == 0;
        ensure!(is_empty, "the cluster holds a graph already, so its answers could not be checked");
        let style = progress_style("{wide_bar} {human_pos}/{human_len} edges, {eta} left")?;
        let progress =
            ProgressBar::new(requests.iter().map(|request| request.updates.len() as u64).sum()).with_style(style);
        let (queue, due) = async_channel::unbounded();
        for request in requests {
            queue.try_send(request)?;
        }
        drop(queue);
        let sent = senders::send_all(self, due, producers, &progress).await;
        sent.with_context(|| format!("the load stopped after {} edges", progress.position()))?;
        let loaded = self.caught_up().await;
        progress.finish_and_clear();
        loaded
    }

    /// Waits for the first result that includes everything that has been saved.
    pub async fn caught_up(&self) -> Result<Seen> {
        let batch = self.record.lock().last_saved_batch();
        let mut newest = self.newest.clone();
        let shown = timeout(PATIENCE, newest.wait_for(|seen| seen.matching.batch >= batch)).await.map(drop);
        let at = self.newest.borrow().matching.batch;
        shown.with_context(|| {
            format!("batch {batch} was saved, but after {PATIENCE:?} the results are at batch {at}")
        })?;
        self.record.lock().showing(batch).copied().context("the results are no longer watched")
    }

    /// Waits until the cluster stops publishing, for at most `limit`.
    pub async fn settle(&self, limit: Duration) {
        let mut newest = self.newest.clone();
        let rest = async { while let Ok(Ok(())) = timeout(REST, newest.changed()).await {} };
        let _still_publishing = timeout(limit, rest).await;
    }

    /// Fetches the newest pairs and tells the workloads, and from then on passes them every change. So it does for
    /// the dispatchers, if there are to be any.
    pub async fn follow(
        &self,
        workloads: Vec<Box<dyn Feed>>,
        has_dispatchers: bool,
        background: &mut Background,
    ) -> Result<Markets> {
        let (mut listeners, inboxes): (Vec<_>, Vec<_>) = workloads.iter().map(|_| mpsc::unbounded_channel()).unzip();
        let (listener, news) = mpsc::unbounded_channel();
        listeners.push(listener);
        let (follower, pairs) = results::Follower::start(self, listeners).await?;
        let (loads, batch) = (follower.loads(), follower.subscribe());
        // At once, for its batch must not expire while the workloads hear of millions of pairs.
        background.spawn(follower.run());
        let dispatchers = has_dispatchers.then(|| Dispatchers::start(self, &pairs, news, background)).transpose()?;
        let generators = workloads.into_iter().zip(inboxes);
        let inform =
            move || generators.map(|(workload, news)| generator::Generator::new(workload, &pairs, news)).collect();
        let generators = spawn_blocking(inform).await?;
        Ok(Markets { generators, dispatchers, loads, followed: batch })
    }

    /// Sends the markets' streams at `pace`, and returns once all of it is saved.
    pub async fn stream(&self, generators: Vec<generator::Generator>, pace: Pace, producers: usize) -> Result<()> {
        let (queue, due) = async_channel::unbounded();
        let (mut pacers, pace) = (Background::default(), pace.shared_by(generators.len()));
        for generator in generators {
            pacers.spawn(generator.run(pace, self.record.clone(), queue.clone()));
        }
        drop(queue);
        pacers.during(senders::send_all(self, due, producers, &ProgressBar::hidden())).await
    }
}

fn progress_style(template: &str) -> Result<ProgressStyle> {
    Ok(ProgressStyle::with_template(&format!("loading {template}"))?)
}

/// Workloads that know the published pairs, and are ready to stream.
pub struct Markets {
    pub generators: Vec<generator::Generator>,
    pub dispatchers: Option<Dispatchers>,
    /// Loads for readers to ask about.
    pub loads: Loads,
    /// The newest batch whose pairs are in the record.
    pub followed: watch::Receiver<Batch>,
}
