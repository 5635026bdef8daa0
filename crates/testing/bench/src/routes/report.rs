//! Checking what was read of the betweenness, and its figures. The field names are those of `--json`.

use std::fmt::{self, Display, Formatter};
use std::time::Instant;

use anyhow::{Result, ensure};
use indicatif::HumanCount;
use roundhouse_client::Betweenness;
use roundhouse_workload::reference::{Network, recall};
use serde::Serialize;

use super::{RANKS, RoutesRecord};
use crate::report::{Spread, line, millis};
use crate::verify::threads;

/// Exact scores for a larger graph would take minutes.
const EXACT_VERTICES_MAX: u64 = 25_000;

#[derive(Serialize)]
pub struct RoutesReport {
    graph: String,
    /// Of the last result.
    vertices: u64,
    edges: u64,
    samples: u64,
    error_bound: f64,
    /// The bound over the least score that was read, which is the 1,000th if there are as many.
    bound_over_least_score: Option<f64>,
    /// Of the last result's top 1,000, if the graph is small enough to solve exactly or an estimate was asked for.
    recall: Option<f64>,
    /// How well the two halves of that estimate agree.
    reference_agreement: Option<f64>,
    results_checked: usize,
    /// From the first request until a result had the whole load.
    load_s: f64,
    /// Of the results during the load, and of those after it.
    load_rounds: Option<Spread>,
    rounds: Option<Spread>,
    /// Between two results, while the stream ran.
    gap_ms: Option<Spread>,
    freshness_ms: Option<Spread>,
}

impl RoutesReport {
    /// Replays the record on the reference. A wrong answer is an error.
    pub fn new(name: &str, record: &RoutesRecord, stream_start: Instant, sources: Option<usize>) -> Result<Self> {
        let (mut network, mut unapplied) = (Network::default(), record.sent.iter().peekable());
        for (_, result) in &record.seen {
            while let Some(sent) = unapplied.next_if(|sent| sent.receipt.batch <= result.batch) {
                network.extend(sent.updates.iter().copied());
            }
            let graph = (network.vertex_count() as u64, network.edge_count() as u64, network.digest());
            let shown = (result.vertices, result.edges, result.graph_digest);
            ensure!(shown == graph, "the routes of batch {} are {graph:?}, but are shown as {shown:?}", result.batch);
        }
        let (_, last) = record.seen.last().expect("the load was published");
        let exact = (last.vertices <= EXACT_VERTICES_MAX).then(|| judge_scores(last, &network)).transpose()?;
        let estimate = sources.filter(|_| exact.is_none()).map(|sources| network.estimate(sources, 1, threads()));
        let found = last.top.iter().map(|listed| listed.vertex);
        let recall = exact.or(estimate.as_ref().map(|estimate| recall(found, &estimate.scores, RANKS)));

        let showing = |batch| record.seen[record.seen.partition_point(|(_, result)| result.batch < batch)].0;
        let (load, stream) = record.sent.split_at(record.sent.partition_point(|sent| sent.due < stream_start));
        let loaded_at = showing(load[load.len() - 1].receipt.batch);
        let rounds = |seen: &[(Instant, Betweenness)]| Spread::of(seen.iter().map(|(_, result)| result.rounds.into()));
        let (loading, streaming) = record.seen.split_at(record.seen.partition_point(|(at, _)| *at < stream_start));
        let times: Vec<Instant> = [stream_start].into_iter().chain(streaming.iter().map(|(at, _)| *at)).collect();
        let waits = stream.iter().map(|sent| (millis(showing(sent.receipt.batch) - sent.due), sent.updates.len()));
        Ok(Self {
            graph: name.into(),
            vertices: last.vertices,
            edges: last.edges,
            samples: last.samples,
            error_bound: last.error_bound,
            bound_over_least_score: last.top.last().map(|least| last.error_bound / least.score),
            recall,
            reference_agreement: estimate.map(|estimate| estimate.agreement(RANKS)),
            results_checked: record.seen.len(),
            load_s: millis(loaded_at - load[0].due).round() / 1000.0,
            load_rounds: rounds(loading),
            rounds: rounds(streaming),
            gap_ms: Spread::of(times.windows(2).map(|pair| millis(pair[1] - pair[0]))),
            freshness_ms: Spread::weighted(waits),
        })
    }
}

/// Returns the recall. The bound may be passed one time in ten, but twice the bound practically never.
fn judge_scores(result: &Betweenness, network: &Network) -> Result<f64> {
    let truth = network.betweenness();
    for listed in &result.top {
        let exact = truth.get(&listed.vertex);
        let is_near = exact.is_some_and(|exact| (listed.score - exact).abs() <= 2.0 * result.error_bound + 1e-9);
        ensure!(is_near, "batch {} lists {listed:?}, whose exact score is {exact:?}", result.batch);
    }
    Ok(recall(result.top.iter().map(|listed| listed.vertex), &truth, RANKS))
}

impl Display for RoutesReport {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let Self { graph, samples, error_bound, results_checked, load_s, .. } = self;
        let (vertices, edges) = (HumanCount(self.vertices), HumanCount(self.edges));
        line(f, "routes", format_args!("{graph}, {vertices} vertices, {edges} edges, loaded in {load_s:.1} s"))?;
        let scores = self.recall.map_or("too large for exact scores".into(), |recall| format!("recall {recall:.3}"));
        let halves = self.reference_agreement.map(|share| format!(" by an estimate whose halves agree to {share:.3}"));
        let scores = scores + &halves.unwrap_or_default();
        line(f, "  checked", format_args!("the graphs of {results_checked} results: all correct; {scores}"))?;
        let share = self.bound_over_least_score.unwrap_or(0.0);
        line(
            f,
            "  bound",
            format_args!("{error_bound:.5} from {samples} samples, {share:.2} of the least score read"),
        )?;
        if let (Some(load), Some(rounds), Some(gap), Some(freshness)) =
            (self.load_rounds, self.rounds, self.gap_ms, self.freshness_ms)
        {
            line(
                f,
                "  rounds",
                format_args!("median {}, max {}; in the load, max {}", rounds.p50, rounds.max, load.max),
            )?;
            line(f, "  gap", gap)?;
            line(f, "  freshness", freshness)?;
        }
        Ok(())
    }
}
