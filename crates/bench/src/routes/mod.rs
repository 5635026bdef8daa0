//! The `routes` graph in a run: alone, or beside the matching's load. It has its own clients, record and figures.

mod report;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use parking_lot::Mutex;
use roundhouse_client::{At, Batch, Betweenness, Body, Client, Error, Graph, Update};
use roundhouse_workload::routes::{self, Traffic};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{sleep_until, timeout};

use crate::args::parse_count;
use crate::drive::{Background, Pace, Session};
use crate::record::Sent;
pub use report::RoutesReport;

/// How long the wait for a result may take before the run fails. A graph that does not contract can take minutes.
const PATIENCE: Duration = Duration::from_secs(900);
/// The time between requests of the stream.
const TICK: Duration = Duration::from_millis(100);
/// How many vertices are read of each result.
const RANKS: usize = 1_000;

/// The route graph of a run.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Routes")]
pub struct RoutesArgs {
    /// Also keeps the betweenness of this route graph current, beside the matching.
    #[arg(long, value_enum)]
    pub routes: Option<RoutesShape>,
    /// How many vertices the route graph has, such as 3M.
    #[arg(long, default_value = "100k", value_parser = parse_count)]
    pub depots: usize,
    /// Its updates a second: changing weights, closures, and depots that open and close.
    #[arg(long, default_value = "5k", value_parser = parse_count)]
    pub routes_rate: usize,
}

/// A route graph that can be generated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum RoutesShape {
    /// Streets, main roads and motorways, thousands of hops across.
    Roads,
    /// Spokes around hubs of very different sizes.
    Hubs,
    /// A square grid of equal weights, which does not contract.
    Grid,
    /// A Barabási–Albert graph, which does not either.
    SmallWorld,
}

impl RoutesShape {
    fn traffic(self, depots: usize, seed: u64) -> Traffic {
        let depots = depots.max(100);
        let routes = match self {
            Self::Roads => routes::roads(depots, seed),
            Self::Hubs => routes::hub_and_spoke(depots, seed),
            Self::Grid => routes::grid(depots, 1, seed),
            Self::SmallWorld => routes::small_world(depots, 2, 100, seed),
        };
        Traffic::new(routes, seed)
    }
}

/// All that was saved and read, each in order of time.
#[derive(Default)]
pub struct RoutesRecord {
    pub sent: Vec<Sent>,
    pub seen: Vec<(Instant, Betweenness)>,
}

/// A route graph that has been loaded, and is ready to change.
pub struct Routes {
    pub planners: Planners,
    traffic: Traffic,
}

impl Routes {
    /// Sends the graph as fast as the cluster takes it, and waits for a result that has all of it.
    pub async fn load(
        shape: RoutesShape,
        depots: usize,
        seed: u64,
        session: &Session,
        background: &mut Background,
    ) -> Result<Self> {
        eprintln!("loading the routes");
        let mut traffic = spawn_blocking(move || shape.traffic(depots, seed)).await?;
        let planners = Planners::open(shape, session, background).await?;
        let parts = std::iter::repeat_with(|| (Instant::now(), traffic.load(Body::UPDATES_MAX)));
        background.during(planners.send(parts.take_while(|(_, updates)| !updates.is_empty()))).await?;
        Ok(Self { planners, traffic })
    }

    /// Streams `updates_per_s` for as long as `pace` says, and waits for a result that has all of them.
    ///
    /// Each request is due at a fixed time, however late those before it were saved.
    pub async fn stream(self, updates_per_s: usize, pace: Pace) -> Result<()> {
        let (Self { planners, mut traffic }, mut streamed) = (self, 0);
        let count = ((updates_per_s as f64 * TICK.as_secs_f64()) as usize).clamp(1, Body::UPDATES_MAX * 7 / 8);
        let requests = std::iter::from_fn(move || {
            let (offset, updates) =
                (Duration::from_secs_f64(streamed as f64 / updates_per_s as f64), traffic.stream(count));
            streamed += updates.len();
            (offset < pace.duration).then_some((pace.start + offset, updates))
        });
        planners.send(requests).await
    }
}

/// One producer, and one reader that asks for the next result for ever.
#[derive(Clone)]
pub struct Planners {
    pub record: Arc<Mutex<RoutesRecord>>,
    shape: RoutesShape,
    client: Client,
    newest: watch::Receiver<Batch>,
}

impl Planners {
    async fn open(shape: RoutesShape, session: &Session, background: &mut Background) -> Result<Self> {
        let client = session.client(false)?;
        let first = client.betweenness(1, At::Latest).await?;
        ensure!(first.edges == 0, "the cluster holds routes already, so its answers could not be checked");
        let (publish, newest) = watch::channel(first.batch);
        let planners = Self { record: Arc::default(), shape, client, newest };
        background.spawn(planners.clone().watch(publish));
        Ok(planners)
    }

    /// Checks the record, off the runtime's threads.
    pub async fn report(self, stream_start: Instant) -> Result<RoutesReport> {
        let record = std::mem::take(&mut *self.record.lock());
        eprintln!("checking {} results of the routes", record.seen.len());
        spawn_blocking(move || RoutesReport::new(self.shape, &record, stream_start).context("WRONG ANSWER")).await?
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

    async fn send(&self, requests: impl Iterator<Item = (Instant, Vec<Update>)>) -> Result<()> {
        let (mut producer, mut last) = (self.client.producer(), Batch(0));
        for (due, updates) in requests {
            sleep_until(due.into()).await;
            let receipt = producer.send(Graph::Routes, &updates).await.context("a write of routes failed")?;
            self.record.lock().sent.push(Sent { due, saved: Instant::now(), receipt, updates });
            last = receipt.batch;
        }
        let shown =
            timeout(PATIENCE, self.newest.clone().wait_for(|&batch| batch >= last)).await.map(|it| it.map(drop));
        Ok(shown.with_context(|| format!("batch {last} of routes was saved, but not published in {PATIENCE:?}"))??)
    }
}
