//! The matching's headline, and the mate of one vertex.

use std::pin::pin;

use axum::Json;
use axum::extract::State;
use axum::response::Response;
use futures::future::{Either, select};
use roundhouse_matching::{Side, Summary};
use roundhouse_protocol::Published;
use serde::Serialize;
use utoipa::ToSchema;

use super::explain::{Explain, explained};
use super::extract::{GraphName, InQuery, Params, ReadErrors, Sought, VertexSegment, Which};
use super::partners::{LeftVertex, RightVertex, pair_in};
use super::steadiness::Steadiness;
use super::weight::Weight;
use super::{Shared, hex, labelled};
use crate::Gateway;
use crate::error::Error;
use crate::graphs::Graph;
use crate::id::Id;
use crate::read::{Patience, Wanted};

/// How many older results a `min_batch` lookup tries when the newest is out of reach.
const SECOND_CHOICES_MAX: usize = 3;

/// The matching of one batch, in figures.
#[derive(Serialize, ToSchema)]
pub(super) struct MatchingSummary {
    /// The result reflects exactly the graph through this batch.
    batch: u64,
    /// How many pairs the matching has.
    size: u64,
    /// Their total weight, which is `size` in a graph without weights.
    weight: Weight,
    /// Their total cost, in a graph with costs. Each pair there weighs the `unmatched_cost` less its own.
    #[serde(skip_serializing_if = "Option::is_none")]
    cost: Option<Weight>,
    /// How many of them are claimed.
    claimed: u64,
    /// No matching of that graph that keeps the claimed pairs weighs more. It is proved, and at most (2+ε) × `weight`.
    upper_bound: Weight,
    #[serde(flatten)]
    steadiness: Steadiness,
    /// How many edges the graph has.
    edges: u64,
    /// The digest of the edges, in 16 hex digits.
    graph_digest: String,
    /// The digest of the pairs, in 16 hex digits.
    matching_digest: String,
    /// The exchanges between nodes that the result waited for.
    rounds: u32,
}

impl MatchingSummary {
    pub fn of(graph: &Graph, result: &Published) -> Result<Self, Error> {
        let summary @ Summary { size, weight, claimed, upper_bound, edges, graph_digest, matching_digest, .. } =
            figures(result)?;
        let (graph_digest, matching_digest) = (hex(graph_digest), hex(matching_digest));
        Ok(Self {
            batch: result.batch.0,
            size,
            weight: Weight::of(graph, weight),
            cost: graph.rules().total_cost(size, weight).map(|cost| Weight::of(graph, cost)),
            claimed,
            upper_bound: Weight::of(graph, upper_bound),
            steadiness: Steadiness::of(graph, result, summary),
            edges,
            graph_digest,
            matching_digest,
            rounds: result.rounds,
        })
    }
}

pub(super) fn figures(result: &Published) -> Result<Summary, Error> {
    Summary::decode(&result.summary).ok_or_else(|| Error::unavailable("this result is in an unknown format"))
}

/// The matching's size, bound and digests.
#[utoipa::path(
    get, path = "/v1/graphs/{graph}/matching", tag = "matching", operation_id = "matching",
    params(GraphName, Which, ("k" = Option<usize>, Query, description = "Ignored, so that one query suits the result of any measure.")),
    responses((status = 200, description = "The result.", body = MatchingSummary), ReadErrors),
)]
pub(super) async fn summary(sought: Sought, wanted: Wanted) -> Result<Response, Error> {
    let graph = sought.graph(wanted).await?;
    let result = graph.results.choose(wanted).await?;
    Ok(labelled(result.batch, Json(MatchingSummary::of(&graph, &result)?)))
}

/// The mate of a left vertex, such as a load.
#[utoipa::path(
    get, path = "/v1/graphs/{graph}/matching/left/{id}", tag = "matching", params(GraphName, ("id" = Id, Path), InQuery, Which, Explain),
    responses((status = 200, description = "The pair.", body = LeftVertex), ReadErrors),
)]
pub(super) async fn left(
    State(gateway): Shared,
    sought: Sought,
    VertexSegment(id): VertexSegment,
    Params(Explain { explain }): Params<Explain>,
    wanted: Wanted,
) -> Result<Response, Error> {
    let graph = sought.graph(wanted).await?;
    pair(&gateway, &graph, Side::Left, &id, explain, wanted).await
}

/// The partners of a right vertex, such as a carrier.
#[utoipa::path(
    get, path = "/v1/graphs/{graph}/matching/right/{id}", tag = "matching", params(GraphName, ("id" = Id, Path), InQuery, Which, Explain),
    responses((status = 200, description = "The pair.", body = RightVertex), ReadErrors),
)]
pub(super) async fn right(
    State(gateway): Shared,
    sought: Sought,
    VertexSegment(id): VertexSegment,
    Params(Explain { explain }): Params<Explain>,
    wanted: Wanted,
) -> Result<Response, Error> {
    let graph = sought.graph(wanted).await?;
    pair(&gateway, &graph, Side::Right, &id, explain, wanted).await
}

async fn pair(
    gateway: &Gateway,
    graph: &Graph,
    side: Side,
    id: &str,
    explain: bool,
    wanted: Wanted,
) -> Result<Response, Error> {
    let id = &Id::parse(graph, id)?;
    let results = &graph.results;
    match wanted {
        _ if explain => explained(gateway, graph, (side, id), wanted).await,
        Wanted::Newest => newest_pair(gateway, graph, side, id).await,
        Wanted::Exactly(batch) => {
            let answer = pair_in(gateway, graph, &results.choose(wanted).await?, (side, id), Patience::USUAL).await;
            answer.map_err(|error| results.explain(batch, error))
        }
        Wanted::AtLeast(oldest, _) => {
            let result = results.choose(wanted).await?;
            let mut answer = pair_in(gateway, graph, &result, (side, id), Patience::USUAL).await;
            if answer.is_err() {
                // In a partition, the copies within reach may have stopped just short of the newest result.
                let mut older = results.before(result.batch, oldest, SECOND_CHOICES_MAX).into_iter();
                while let Some(older) = older.next().filter(|_| answer.is_err()) {
                    answer = pair_in(gateway, graph, &older, (side, id), Patience::BRIEF).await;
                }
            }
            answer
        }
    }
}

/// Asks the cell while the leader is asked: the result at hand nearly always turns out to be the newest.
async fn newest_pair(gateway: &Gateway, graph: &Graph, side: Side, id: &Id) -> Result<Response, Error> {
    let results = &graph.results;
    let ask = async |result| pair_in(gateway, graph, &result, (side, id), Patience::USUAL).await;
    let Some(guess) = results.at_hand() else { return ask(results.choose(Wanted::Newest).await?).await };
    let guessed_batch = guess.batch;
    let (choosing, guessing) = (pin!(results.choose(Wanted::Newest)), pin!(ask(guess)));
    let (result, guessing) = match select(choosing, guessing).await {
        Either::Left((result, guessing)) => (result?, Either::Left(guessing)),
        Either::Right((answer, choosing)) => (choosing.await?, Either::Right(std::future::ready(answer))),
    };
    if result.batch == guessed_batch { guessing.await } else { ask(result).await }
}
