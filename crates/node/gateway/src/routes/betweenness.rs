//! Scores and rankings. Ten thousand vertices or edges are too many to hold for every reader, so they are streamed.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::Response;
use futures::{StreamExt, stream};
use roundhouse_betweenness::{Freight, RANKING_CELL, RANKS_MAX, Rank, Ranked, RankedEdge, Summary, score_key};
use roundhouse_model::Batch;
use roundhouse_protocol::{Holding, Lookup, Published, Scan, ScanPage};
use roundhouse_rounds::{Key, Side};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use utoipa::{IntoParams, ToSchema};

use super::by_name::ByName;
use super::extract::{GraphName, InQuery, Params, ReadErrors, Sought, VertexSegment, Which};
use super::{Shared, hex, labelled};
use crate::Gateway;
use crate::error::Error;
use crate::graphs::Graph;
use crate::id::Id;
use crate::read::{Holder, Pager, Patience, Wanted};
use crate::server::LongAnswer;

const RANKS_USUAL: usize = 1_000;
/// How an answer ends after its last vertex.
const END: &[u8] = b"]}";

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct HowMany {
    /// How many to list.
    #[param(minimum = 1, maximum = 10000, default = 1000)]
    pub k: Option<usize>,
}

impl HowMany {
    pub fn checked(self) -> Result<usize, Error> {
        let ranks = Some(self.k.unwrap_or(RANKS_USUAL)).filter(|ranks| (1..=RANKS_MAX).contains(ranks));
        ranks.ok_or_else(|| Error::bad_request(format!("k is from 1 to {RANKS_MAX}")))
    }
}

/// How the scores of one batch were found.
#[derive(Serialize, ToSchema)]
struct Estimate {
    /// The result reflects exactly the graph through this batch.
    batch: u64,
    /// How many vertices have an edge, or were inserted by themselves.
    vertices: u64,
    /// How many edges the graph has.
    edges: u64,
    /// The digest of the edges, in 16 hex digits.
    graph_digest: String,
    /// How the scores were found: `exact`, or from samples by `contraction`, from `sources` or between `pairs`.
    method: &'static str,
    /// How many sources, or in a small world pairs, the shortest paths were followed for.
    samples: u64,
    /// With probability `confidence`, every listed score is within this of the truth. It is 0 if they are exact.
    error_bound: f64,
    /// Whether `error_bound` is more than half of the best score in this answer, so that the ranking may say little.
    rough: bool,
    /// At least 0.9.
    confidence: f64,
    /// The exchanges between nodes that the result waited for.
    rounds: u32,
    /// With demand: all amounts together.
    #[serde(skip_serializing_if = "Option::is_none")]
    demand: Option<u64>,
    #[serde(flatten)]
    service: Service,
}

/// How well a demand is served. Without one, both are left out.
#[derive(Default, Serialize, ToSchema)]
pub(super) struct Service {
    /// With demand: the amounts that have no path.
    #[serde(skip_serializing_if = "Option::is_none")]
    unserved: Option<u64>,
    /// With demand: each other amount, times the length of its path.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<f64>)]
    cost: Option<Box<RawValue>>,
}

impl Service {
    pub fn of(freight: Option<Freight>, graph: &Graph) -> Self {
        let Some(Freight { cost, unserved, .. }) = freight else { return Self::default() };
        // It may have more digits than a `Decimal`.
        let places = usize::from(graph.entry.definition.decimals.unwrap_or(0));
        let mut digits = format!("{cost:0width$}", width = places + 1);
        if places > 0 {
            digits.insert(digits.len() - places, '.');
        }
        Self { unserved: Some(unserved), cost: Some(RawValue::from_string(digits).expect("it is a number")) }
    }
}

impl Estimate {
    fn of(
        result @ &Published { batch: Batch(batch), rounds, .. }: &Published,
        summary: &Summary,
        graph: &Graph,
    ) -> Self {
        let freight = Freight::decode(&result.summary);
        let (demand, service) = (freight.map(|it| it.demand), Service::of(freight, graph));
        let &Summary { vertices, edges, graph_digest, samples, error_bound, confidence, .. } = summary;
        let (graph_digest, method, rough) = (hex(graph_digest), summary.method().name(), summary.is_rough());
        Self {
            batch,
            vertices,
            edges,
            graph_digest,
            method,
            samples,
            error_bound,
            rough,
            confidence,
            rounds,
            demand,
            service,
        }
    }
}

/// The most central vertices of one batch.
#[derive(Serialize, ToSchema)]
struct Betweenness {
    #[serde(flatten)]
    estimate: Estimate,
    /// The best vertices, best first. Equal scores go by id, and scores of zero are left out.
    top: Vec<Scored>,
}

/// A vertex and its score.
#[derive(Serialize, ToSchema)]
struct Scored {
    /// Its id.
    vertex: Id,
    /// The share of the shortest paths between two other vertices that pass through it, as a mean over all pairs.
    score: f64,
    /// With probability `confidence`, this one score is within this of the truth. It is at most `error_bound`.
    #[serde(skip_serializing_if = "Option::is_none")]
    margin: Option<f64>,
}

/// The most central edges of one batch.
#[derive(Serialize, ToSchema)]
struct EdgeBetweenness {
    #[serde(flatten)]
    estimate: Estimate,
    /// The best edges, best first. Equal scores go by `src` and then by `dst`, and scores of zero are left out.
    top: Vec<ScoredEdge>,
}

/// An edge and its score.
#[derive(Serialize, ToSchema)]
struct ScoredEdge {
    /// Where it starts, or in an undirected graph its lesser end.
    src: Id,
    /// Its other end.
    dst: Id,
    /// The share of the shortest paths that use it, as a mean over all ordered pairs, those of its own ends included.
    score: f64,
    /// With probability `confidence`, this one score is within this of the truth. It is at most `error_bound`.
    #[serde(skip_serializing_if = "Option::is_none")]
    margin: Option<f64>,
}

/// One vertex's score.
#[derive(Serialize, ToSchema)]
struct VertexScore {
    /// The result reflects exactly the graph through this batch.
    batch: u64,
    /// Its id.
    vertex: Id,
    /// As in the ranking. It is 0 for an unknown vertex.
    score: f64,
    /// As in the ranking.
    error_bound: f64,
}

/// What a ranking lists.
pub(super) trait Listed: Rank {
    /// With `ids` for its own. A vertex has only the first.
    fn shown(self, ids: [Id; 2], margin: Option<f64>) -> impl Serialize;
}

impl Listed for Ranked {
    fn shown(self, [vertex, _]: [Id; 2], margin: Option<f64>) -> impl Serialize {
        Scored { vertex, score: self.score, margin }
    }
}

impl Listed for RankedEdge {
    fn shown(self, [src, dst]: [Id; 2], margin: Option<f64>) -> impl Serialize {
        ScoredEdge { src, dst, score: self.score, margin }
    }
}

/// The most central vertices.
#[utoipa::path(
    get, path = "/v1/graphs/{graph}/betweenness", tag = "betweenness", operation_id = "betweenness",
    params(GraphName, HowMany, Which), responses((status = 200, description = "The result.", body = Betweenness), ReadErrors),
)]
pub(super) async fn top(
    State(gateway): Shared,
    sought: Sought,
    Params(how_many): Params<HowMany>,
    wanted: Wanted,
) -> Result<Response, Error> {
    let graph = sought.graph(wanted).await?;
    let ranks = how_many.checked()?;
    let (result, summary) = choose(&graph, wanted).await?;
    let answer = |_| Betweenness { estimate: Estimate::of(&result, &summary, &graph), top: Vec::new() };
    with_own_ranking::<Ranked, _>(&gateway, &graph, (result.batch, &summary), answer, ranks).await
}

/// The most central edges.
#[utoipa::path(
    get, path = "/v1/graphs/{graph}/betweenness/edges", tag = "betweenness", operation_id = "edge_betweenness",
    params(GraphName, HowMany, Which), responses((status = 200, description = "The result.", body = EdgeBetweenness), ReadErrors),
)]
pub(super) async fn top_edges(
    State(gateway): Shared,
    sought: Sought,
    Params(how_many): Params<HowMany>,
    wanted: Wanted,
) -> Result<Response, Error> {
    let graph = sought.graph(wanted).await?;
    let ranks = how_many.checked()?;
    let (result, summary) = choose(&graph, wanted).await?;
    let answer = |best_score| {
        let rough = summary.is_rough_beside(best_score);
        gateway.graphs.note_edge_ranking(&graph, rough);
        EdgeBetweenness { estimate: Estimate { rough, ..Estimate::of(&result, &summary, &graph) }, top: Vec::new() }
    };
    with_own_ranking::<RankedEdge, _>(&gateway, &graph, (result.batch, &summary), answer, ranks).await
}

/// Any vertex's score.
#[utoipa::path(
    get, path = "/v1/graphs/{graph}/betweenness/vertex/{id}", tag = "betweenness", operation_id = "vertex_betweenness",
    params(GraphName, ("id" = Id, Path), InQuery, Which), responses((status = 200, description = "Its score.", body = VertexScore), ReadErrors),
)]
pub(super) async fn vertex(
    State(gateway): Shared,
    sought: Sought,
    VertexSegment(id): VertexSegment,
    wanted: Wanted,
) -> Result<Response, Error> {
    let graph = sought.graph(wanted).await?;
    let vertex = Id::parse(&graph, &id)?;
    let (Published { batch, .. }, Summary { vertices, error_bound, .. }) = choose(&graph, wanted).await?;
    let number = gateway.names.at(&graph, batch, Patience::USUAL).number(Side::Left, &vertex).await;
    let (number, mut score) = (number.map_err(|error| graph.results.explain(batch, error))?, 0.0);
    if let Some(number) = number.filter(|_| vertices > 0) {
        let (layout, key) = (graph.readable(), score_key(vertices, number));
        let view = Holding { measure: layout.id, cell: layout.measure.home_of(key), batch };
        let pages = gateway.cells.look_up(&Lookup { view, starts: vec![key], entries_max: 1 }, Patience::USUAL).await;
        let pages = pages.map_err(|error| graph.results.explain(batch, error))?;
        score = pages[0].changes.iter().find_map(|entry| entry.new).map_or(0.0, f64::from_bits);
    }
    Ok(labelled(batch, Json(VertexScore { batch: batch.0, vertex, score, error_bound })))
}

/// [`with_ranking`] for the result of betweenness that has this `summary`.
async fn with_own_ranking<T: Listed, A: Serialize>(
    gateway: &Arc<Gateway>,
    graph: &Arc<Graph>,
    (batch, summary): (Batch, &Summary),
    answer: impl FnOnce(f64) -> A,
    ranks: usize,
) -> Result<Response, Error> {
    // A result that an earlier release has published is listed as it was, without margins.
    let error_bound = summary.has_all_edges().then_some(summary.error_bound);
    with_ranking::<T, A>(gateway, graph, (batch, error_bound), answer, if summary.edges > 0 { ranks } else { 0 }).await
}

pub(super) async fn choose(graph: &Graph, wanted: Wanted) -> Result<(Published, Summary), Error> {
    let result = graph.results.choose(wanted).await?;
    let summary = Summary::decode(&result.summary);
    Ok((result, summary.ok_or_else(|| Error::unavailable("this result is in an unknown format"))?))
}

/// Sends the first `ranks` of one of the graph's rankings. They go in the last field of the `answer` for their best score,
/// which is an empty list. The scores of a result that has an `error_bound` get their margins.
pub(super) async fn with_ranking<T: Listed, A: Serialize>(
    gateway: &Arc<Gateway>,
    graph: &Arc<Graph>,
    (batch, error_bound): (Batch, Option<f64>),
    answer: impl FnOnce(f64) -> A,
    ranks: usize,
) -> Result<Response, Error> {
    let scan = (ranks > 0).then_some(Scan {
        view: Holding { measure: graph.readable().id, cell: RANKING_CELL, batch },
        since: Batch(0),
        start: Key::first(T::TABLE, 0),
        changes_max: ScanPage::CHANGES_MAX as u16,
    });
    let (head, values) = Default::default();
    let mut ranking =
        Ranking { pager: graph.pager.clone(), scan, head, values, error_bound, listed: 0, ranks: Some(ranks) };
    let answer = async {
        let turn = match graph.has_text_ids() {
            true => Some(gateway.names.turn(Holder::List, 2 * ranks + ScanPage::CHANGES_MAX / 2).await?),
            false => None,
        };
        ranking.fetch::<T>(Patience::USUAL).await?;
        let best_score = T::from_view(&ranking.values).next().map_or(0.0, |best| best.parts().0);
        ranking.head = serde_json::to_vec(&answer(best_score)).expect("it is plain data");
        ranking.head.truncate(ranking.head.len() - END.len());
        let Some(turn) = turn else { return ranking.respond::<T>(batch).await };
        let all = ranking.with_ties::<T>(ranks).await?;
        let pieces = ByName::new((gateway.clone(), graph.clone(), batch), all, ranks, turn).into_pieces();
        let pieces = pieces.chain(stream::iter([Ok(END.to_vec())]));
        let body = Box::pin(LongAnswer::new(gateway.host.disk(), ranking.head).ending_with(pieces)).await?;
        Ok(labelled(batch, ([(CONTENT_TYPE, "application/json")], body)))
    };
    answer.await.map_err(|error| graph.results.explain(batch, error))
}

/// Those in `values`, with their margins if there is an `error_bound`.
fn ranked<T: Rank>(values: &[u64], error_bound: Option<f64>) -> impl Iterator<Item = (T, Option<f64>)> {
    T::with_margins(values, error_bound.unwrap_or(0.0))
        .map(move |(ranked, margin)| (ranked, error_bound.and(Some(margin))))
}

/// The vertices or edges of an answer that are still to come.
struct Ranking {
    pager: Arc<Pager>,
    /// The next page, if there is one.
    scan: Option<Scan>,
    /// The answer up to its first vertex, until that is sent.
    head: Vec<u8>,
    /// The entries of a vertex whose page ended early.
    values: Vec<u64>,
    error_bound: Option<f64>,
    listed: usize,
    /// How many are wanted in all. `None` once the answer is complete.
    ranks: Option<usize>,
}

impl Ranking {
    /// The usual thousand are one page, which is fetched first. So they are answered whole, or with a plain error.
    async fn respond<T: Listed>(mut self, label: Batch) -> Result<Response, Error> {
        let first = self.next::<T>(Patience::USUAL).await?.unwrap_or_default();
        let body = match self.ranks {
            None => Body::from(first),
            Some(_) => Body::from_stream(stream::iter([Ok(first)]).chain(stream::try_unfold(self, |mut rest| async {
                Ok::<_, Error>(rest.next::<T>(Patience::LONG).await?.map(|text| (text, rest)))
            }))),
        };
        Ok(labelled(label, ([(CONTENT_TYPE, "application/json")], body)))
    }

    /// The first so many `ranks`, and all that tie with the last.
    async fn with_ties<T: Listed>(&mut self, ranks: usize) -> Result<Vec<(T, Option<f64>)>, Error> {
        let mut best = Vec::new();
        while self.scan.is_some() || self.values.len() >= T::ENTRIES {
            self.fetch::<T>(Patience::USUAL).await?;
            let count = self.values.len() / T::ENTRIES;
            best.reserve_exact(count);
            best.extend(ranked::<T>(&self.values, self.error_bound));
            self.values.drain(..count * T::ENTRIES);
            let last = best.get(ranks - 1).map(|it| it.0.parts().0);
            let wanted_count = best.partition_point(|(ranked, _)| Some(ranked.parts().0) >= last);
            self.scan.take_if(|_| wanted_count < best.len());
            best.truncate(wanted_count);
        }
        Ok(best)
    }

    /// Gets the next page, unless the last has yet to be listed.
    async fn fetch<T: Listed>(&mut self, patience: Patience) -> Result<(), Error> {
        while self.values.len() < T::ENTRIES
            && let Some(scan) = self.scan.take()
        {
            let page = self.pager.fetch(scan.clone(), patience).await?;
            self.values.extend(page.changes.iter().filter_map(|change| change.new));
            self.scan = page.next.map(|start| Scan { start, ..scan });
        }
        Ok(())
    }

    async fn next<T: Listed>(&mut self, patience: Patience) -> Result<Option<Vec<u8>>, Error> {
        let Some(ranks) = self.ranks else { return Ok(None) };
        self.fetch::<T>(patience).await?;
        let mut text = std::mem::take(&mut self.head);
        for (ranked, margin) in ranked::<T>(&self.values, self.error_bound).take(ranks - self.listed) {
            text.extend((self.listed > 0).then_some(b','));
            serde_json::to_writer(&mut text, &ranked.shown(ranked.parts().1.map(Id::Number), margin))
                .expect("it is plain data");
            self.listed += 1;
        }
        self.values = self.values[self.values.len() / T::ENTRIES * T::ENTRIES..].to_vec();
        if self.listed == ranks || self.scan.is_none() {
            text.extend(END);
            self.ranks = None;
        }
        Ok(Some(text))
    }
}
