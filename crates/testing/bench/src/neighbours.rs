//! Small busy graphs beside the one that is measured: how fresh they stay, and so whether a large graph starves them.
//!
//! Each has one writer, which sends on a fixed schedule, and one reader, which asks for the next result for ever. Every
//! result is checked against the graph at its batch.

use std::fmt::{self, Display};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use parking_lot::Mutex;
use roundhouse_client::{At, Batch, Client, Definition, Error, Graph, Matching, Update};
use roundhouse_model::mix;
use roundhouse_workload::reference;
use serde::Serialize;
use tokio::time::sleep_until;

use crate::args::parse_count;
use crate::drive::{Pace, Session};
use crate::report::{Spread, line};

/// Out of step with the pause between batches, so that requests fall on every part of it.
const REQUEST_PAUSE: Duration = Duration::from_millis(47);
/// The most overdue requests that go as one.
const OVERDUE_MAX: usize = 20;

/// The flags of the small graphs.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Other graphs")]
pub struct NeighbourArgs {
    /// Creates this many small matchings, keeps them busy during the stream, and drops them afterwards.
    #[arg(long, default_value_t = 0)]
    pub neighbours: usize,
    /// The edges of each.
    #[arg(long, default_value = "1000", value_parser = parse_count)]
    pub neighbour_edges: usize,
    /// The updates a second of each.
    #[arg(long, default_value = "200", value_parser = parse_count)]
    pub neighbour_rate: usize,
}

/// The small graphs, once they are loaded.
pub struct Neighbours(Vec<Neighbour>);

struct Neighbour {
    graph: Graph,
    client: Client,
    seed: u64,
    edge_count: u64,
    rate: f64,
    /// Each request, with its batch and when it was due.
    sent: Vec<(Batch, Option<Instant>, Vec<Update>)>,
}

/// How fresh they were.
#[derive(Serialize)]
pub struct NeighboursReport {
    graphs: usize,
    results_checked: usize,
    /// Over the requests of all of them.
    freshness_ms: Spread,
    /// Of the graph for which it is highest.
    worst_p99_ms: f64,
}

impl Neighbours {
    /// Creates them, in place of any that an interrupted run has left, and loads them.
    pub async fn load(args: &NeighbourArgs, seed: u64, session: &Session) -> Result<Self> {
        let load = async |number: usize| {
            let graph: Graph = format!("neighbour-{number}").parse()?;
            let (client, edge_count) = (session.client(true)?.on(graph), args.neighbour_edges as u64);
            client.drop_graph(graph).await?;
            client.create_graph(graph, &Definition::matching(false)).await?;
            let (seed, rate) = (mix(seed ^ mix(number as u64)), args.neighbour_rate as f64);
            let mut neighbour = Neighbour { graph, client, seed, edge_count, rate, sent: Vec::new() };
            let inserts =
                Vec::from_iter((0..edge_count).map(|place| neighbour.edge(place)).map(|(l, r)| Update::insert(l, r)));
            for piece in inserts.chunks(roundhouse_client::Body::UPDATES_MAX) {
                let receipt = neighbour.client.producer().send(graph, piece).await?;
                neighbour.client.matching(At::showing(receipt)).await?;
                neighbour.sent.push((receipt.batch, None, piece.to_vec()));
            }
            anyhow::Ok(neighbour)
        };
        Ok(Self(try_join_all((0..args.neighbours).map(load)).await.context("loading the small graphs failed")?))
    }

    /// Keeps them busy for as long as `pace` lasts, checks their results, and drops them.
    pub async fn stream(self, pace: Pace) -> Result<Option<NeighboursReport>> {
        let graphs = self.0.len();
        let tasks = self.0.into_iter().map(|neighbour| async move { tokio::spawn(neighbour.stream(pace)).await? });
        let (counts, waits_ms): (Vec<_>, Vec<_>) = try_join_all(tasks).await?.into_iter().unzip();
        let each_p99 = waits_ms.iter().filter_map(|waits_ms| Spread::of(waits_ms.iter().copied())).map(|it| it.p99);
        let (results_checked, worst_p99_ms) = (counts.iter().sum(), each_p99.fold(0.0, f64::max));
        let freshness_ms = Spread::of(waits_ms.into_iter().flatten());
        Ok(freshness_ms.map(|freshness_ms| NeighboursReport { graphs, results_checked, freshness_ms, worst_p99_ms }))
    }
}

impl Neighbour {
    /// The edge at one place of an endless list. The graph is a window that slides along that.
    fn edge(&self, place: u64) -> (u64, u64) {
        (place / 4, mix(self.seed ^ place) % self.edge_count.div_ceil(4))
    }

    /// Returns how many results it saw, and how long each request took from being due to being shown.
    async fn stream(mut self, pace: Pace) -> Result<(usize, Vec<f64>)> {
        let (seen, client) = (Mutex::new(Vec::new()), self.client.clone());
        tokio::select! {
            written = self.write(pace, &seen) => written?,
            error = watch(client, &seen) => return Err(error),
        }
        self.client.drop_graph(self.graph).await?;
        let (seen, mut unshown) = (seen.lock(), self.sent.iter().peekable());
        let (mut graph, mut waits_ms) = (reference::Graph::new(false), Vec::new());
        for (result, shown_at) in seen.iter() {
            while let Some((_, due, updates)) = unshown.next_if(|(batch, ..)| *batch <= result.batch) {
                updates.iter().for_each(|&update| graph.apply(update));
                waits_ms.extend(due.map(|due| shown_at.duration_since(due).as_secs_f64() * 1e3));
            }
            let is_true = (result.edges, result.graph_digest) == (graph.edge_count() as u64, graph.digest());
            ensure!(is_true, "WRONG ANSWER: batch {} of {} is of another graph", result.batch, self.graph);
        }
        Ok((seen.len(), waits_ms))
    }

    /// Sends the stream, and returns once all of it has been `seen`. What is overdue goes in one request.
    async fn write(&mut self, pace: Pace, seen: &Mutex<Vec<(Matching, Instant)>>) -> Result<()> {
        let (mut producer, mut slid) = (self.client.producer(), 0);
        let mut due = pace.start + REQUEST_PAUSE.mul_f64((self.seed % 1000) as f64 / 1e3);
        while due < pace.start + pace.duration {
            sleep_until(due.into()).await;
            let mut dues = vec![due];
            while dues[dues.len() - 1] + REQUEST_PAUSE <= Instant::now() && dues.len() < OVERDUE_MAX {
                dues.push(dues[dues.len() - 1] + REQUEST_PAUSE);
            }
            due = dues[dues.len() - 1] + REQUEST_PAUSE;
            let goal = (((due - pace.start).as_secs_f64() * self.rate / 2.0) as u64).max(slid + 1);
            let slide = |place| {
                let [old, new] = [place, place + self.edge_count].map(|place| self.edge(place));
                [Update::delete(old.0, old.1), Update::insert(new.0, new.1)]
            };
            let mut updates = Vec::from_iter((std::mem::replace(&mut slid, goal)..goal).flat_map(slide));
            let batch = producer.send(self.graph, &updates).await.context("a small graph's write failed")?.batch;
            self.sent.extend(dues.into_iter().map(|due| (batch, Some(due), std::mem::take(&mut updates))));
        }
        let last = self.sent.last().map(|&(batch, ..)| batch).unwrap_or_default();
        self.client.matching(At::AtLeast(last)).await?;
        while seen.lock().last().is_none_or(|(result, _)| result.batch < last) {
            tokio::time::sleep(REQUEST_PAUSE).await;
        }
        Ok(())
    }
}

/// Notes each result when it first shows, until a read fails.
async fn watch(client: Client, seen: &Mutex<Vec<(Matching, Instant)>>) -> anyhow::Error {
    let mut wanted = Batch(0);
    loop {
        match client.matching(At::AtLeast(wanted)).await {
            Ok(result) => {
                wanted = result.batch.next();
                seen.lock().push((result, Instant::now()));
            }
            Err(Error::Unavailable(_)) => {}
            Err(error) => return error.into(),
        }
    }
}

impl Display for NeighboursReport {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { graphs, results_checked, freshness_ms, worst_p99_ms } = self;
        let text = format_args!(
            "{graphs} small graphs, {results_checked} results: freshness {freshness_ms}; the worst graph's p99 {worst_p99_ms:.0} ms"
        );
        line(f, "neighbours", text)
    }
}
