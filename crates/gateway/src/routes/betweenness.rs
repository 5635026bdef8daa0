//! The most central vertices. Ten thousand of them are too many to hold for every reader, so they are streamed.

use std::sync::Arc;

use axum::body::Body;
use axum::http::header::CONTENT_TYPE;
use axum::response::Response;
use futures::{StreamExt, stream};
use roundhouse_betweenness::{ENTRIES_PER_RANK, RANKING_CELL, RANKING_TABLE, RANKS_MAX, Ranked, Summary};
use roundhouse_model::Batch;
use roundhouse_protocol::{Holding, Scan, ScanPage};
use roundhouse_rounds::Key;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::extract::{GraphName, Params, ReadErrors, Sought, Which};
use super::{hex, labelled};
use crate::error::Error;
use crate::graphs::Graph;
use crate::read::{Pager, Patience, Wanted};

const RANKS_USUAL: usize = 1_000;
/// How an answer ends after its last vertex.
const END: &[u8] = b"]}";

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct HowMany {
    /// How many vertices to list.
    #[param(minimum = 1, maximum = 10000, default = 1000)]
    k: Option<usize>,
}

impl HowMany {
    pub fn checked(self) -> Result<usize, Error> {
        let ranks = Some(self.k.unwrap_or(RANKS_USUAL)).filter(|ranks| (1..=RANKS_MAX).contains(ranks));
        ranks.ok_or_else(|| Error::bad_request(format!("k is from 1 to {RANKS_MAX}")))
    }
}

/// The betweenness of one batch.
#[derive(Serialize, ToSchema)]
struct Betweenness {
    /// The result reflects exactly the graph through this batch.
    batch: u64,
    /// How many vertices have an edge.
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
    /// Whether `error_bound` is more than half of the best score, so that the ranking may say little.
    rough: bool,
    /// At least 0.9.
    confidence: f64,
    /// The exchanges between nodes that the result waited for.
    rounds: u32,
    /// The best vertices, best first. Equal scores go by id, and scores of zero are left out.
    top: Vec<Scored>,
}

/// A vertex and its score.
#[derive(Serialize, ToSchema)]
struct Scored {
    /// Its id.
    vertex: u64,
    /// The share of the shortest paths between two other vertices that pass through it, as a mean over all pairs.
    score: f64,
}

/// The most central vertices.
#[utoipa::path(
    get, path = "/v1/graphs/{graph}/betweenness", tag = "betweenness", operation_id = "betweenness",
    params(GraphName, HowMany, Which), responses((status = 200, description = "The result.", body = Betweenness), ReadErrors),
)]
pub(super) async fn top(sought: Sought, Params(how_many): Params<HowMany>, wanted: Wanted) -> Result<Response, Error> {
    let graph = sought.graph(wanted).await?;
    let ranks = how_many.checked()?;
    let result = graph.results.choose(wanted).await?;
    let summary = Summary::decode(&result.summary);
    let summary = summary.ok_or_else(|| Error::unavailable("this result is in an unknown format"))?;
    let Summary { vertices, edges, graph_digest, samples, error_bound, confidence, .. } = summary;
    let (method, rough) = (summary.method().name(), summary.is_rough());
    let (batch, rounds, graph_digest, top) = (result.batch.0, result.rounds, hex(graph_digest), Vec::new());
    let answer = Betweenness {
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
        top,
    };
    with_ranking(&graph, result.batch, answer, if vertices > 0 { ranks } else { 0 }).await
}

/// Sends `answer`, whose last field is an empty list, with the first `ranks` vertices of the graph's ranking in that.
pub(super) async fn with_ranking(
    graph: &Graph,
    batch: Batch,
    answer: impl Serialize,
    ranks: usize,
) -> Result<Response, Error> {
    let mut head = serde_json::to_vec(&answer).expect("it is plain data");
    head.truncate(head.len() - END.len());

    let scan = (ranks > 0).then_some(Scan {
        view: Holding { measure: graph.readable().id, cell: RANKING_CELL, batch },
        since: Batch(0),
        start: Key::first(RANKING_TABLE, 0),
        changes_max: ScanPage::CHANGES_MAX as u16,
    });
    let ranking = Ranking { pager: graph.pager.clone(), scan, head, values: Vec::new(), listed: 0, ranks: Some(ranks) };
    ranking.respond(batch).await.map_err(|error| graph.results.explain(batch, error))
}

/// The vertices of an answer that are still to come.
struct Ranking {
    pager: Arc<Pager>,
    /// The next page, if there is one.
    scan: Option<Scan>,
    /// The answer up to its first vertex, until that is sent.
    head: Vec<u8>,
    /// The entries of a vertex whose page ended early.
    values: Vec<u64>,
    listed: usize,
    /// How many are wanted in all. `None` once the answer is complete.
    ranks: Option<usize>,
}

impl Ranking {
    /// The usual thousand are one page, which is fetched first. So they are answered whole, or with a plain error.
    async fn respond(mut self, label: Batch) -> Result<Response, Error> {
        let first = self.next(Patience::USUAL).await?.unwrap_or_default();
        let body = match self.ranks {
            None => Body::from(first),
            Some(_) => Body::from_stream(stream::iter([Ok(first)]).chain(stream::try_unfold(self, |mut rest| async {
                Ok::<_, Error>(rest.next(Patience::LONG).await?.map(|text| (text, rest)))
            }))),
        };
        Ok(labelled(label, ([(CONTENT_TYPE, "application/json")], body)))
    }

    async fn next(&mut self, patience: Patience) -> Result<Option<Vec<u8>>, Error> {
        let Some(ranks) = self.ranks else { return Ok(None) };
        if let Some(scan) = self.scan.take() {
            let page = self.pager.fetch(scan.clone(), patience).await?;
            self.values.extend(page.changes.iter().filter_map(|change| change.new));
            self.scan = page.next.map(|start| Scan { start, ..scan });
        }
        let mut text = std::mem::take(&mut self.head);
        for Ranked { vertex, score } in Ranked::from_view(&self.values).take(ranks - self.listed) {
            text.extend((self.listed > 0).then_some(b','));
            serde_json::to_writer(&mut text, &Scored { vertex, score }).expect("it is plain data");
            self.listed += 1;
        }
        self.values = self.values[self.values.len() / ENTRIES_PER_RANK * ENTRIES_PER_RANK..].to_vec();
        if self.listed == ranks || self.scan.is_none() {
            text.extend(END);
            self.ranks = None;
        }
        Ok(Some(text))
    }
}
