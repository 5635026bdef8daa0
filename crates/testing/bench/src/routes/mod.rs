//! The `routes` graph in a run: alone, or beside the matching's load. It has its own clients, record and figures.

mod clients;
mod report;

use std::time::{Duration, Instant};

use anyhow::Result;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use roundhouse_client::Body;
use roundhouse_workload::routes::{FAMILIES, Family, Traffic};
use tokio::task::spawn_blocking;

use crate::args::parse_count;
use crate::drive::{Background, Pace, Session};
pub use clients::{RoutesClients, RoutesRecord};
pub use report::RoutesReport;

/// The time between requests of the stream.
const TICK: Duration = Duration::from_millis(100);
/// How many vertices are read of each result.
const RANKS: usize = 1_000;

/// The route graph of a run.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Routes")]
pub struct RoutesArgs {
    /// Also keeps the betweenness of this route graph current, beside the matching.
    #[arg(long, value_parser = families())]
    pub routes: Option<Family>,
    /// How many vertices the route graph has, such as 3M.
    #[arg(long, default_value = "100k", value_parser = parse_count)]
    pub depots: usize,
    /// Its updates a second: changing weights, closures, and depots that open and close.
    #[arg(long, default_value = "5k", value_parser = parse_count)]
    pub routes_rate: usize,
    /// Judges the recall of a graph that is too large for exact scores by an estimate from this many sources.
    ///
    /// Each takes a search of the whole graph, about two seconds of one core at 3M vertices.
    #[arg(long, value_parser = parse_count)]
    pub recall_sources: Option<usize>,
}

fn families() -> impl TypedValueParser<Value = Family> {
    let names = PossibleValuesParser::new(FAMILIES.iter().map(|family| family.name));
    names.map(|name| *FAMILIES.iter().find(|family| family.name == name).expect("it is a possible value"))
}

/// A route graph that has been loaded, and is ready to change.
pub struct Routes {
    pub clients: RoutesClients,
    traffic: Traffic,
}

impl Routes {
    /// Sends the graph as fast as the cluster takes it, and waits for a result that has all of it.
    pub async fn load(
        shape: Family,
        depots: usize,
        seed: u64,
        session: &Session,
        background: &mut Background,
    ) -> Result<Self> {
        let mut traffic = spawn_blocking(move || (shape.make)(depots.max(100), seed)).await?;
        let clients = RoutesClients::open(shape, session, background).await?;
        let parts = std::iter::repeat_with(|| (Instant::now(), traffic.load(Body::UPDATES_MAX)));
        background.during(clients.send(parts.take_while(|(_, updates)| !updates.is_empty()))).await?;
        Ok(Self { clients, traffic })
    }

    /// Streams `updates_per_s` for as long as `pace` says, and waits for a result that has all of them.
    ///
    /// Each request is due at a fixed time, however late those before it were saved.
    pub async fn stream(self, updates_per_s: usize, pace: Pace) -> Result<()> {
        let (Self { clients, mut traffic }, mut streamed) = (self, 0);
        let count = ((updates_per_s as f64 * TICK.as_secs_f64()) as usize).clamp(1, Body::UPDATES_MAX * 7 / 8);
        let requests = std::iter::from_fn(move || {
            let (offset, updates) =
                (Duration::from_secs_f64(streamed as f64 / updates_per_s as f64), traffic.stream(count));
            streamed += updates.len();
            (offset < pace.duration).then_some((pace.start + offset, updates))
        });
        clients.send(requests).await
    }
}
