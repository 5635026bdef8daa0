//! The matching's headline, and the mate of one vertex.

use axum::Json;
use axum::extract::State;
use axum::response::Response;
use futures::future::{OptionFuture, join};
use roundhouse_matching::{Side, Summary};
use roundhouse_plan::MATCHING;
use roundhouse_protocol::{Holding, Lookup, Published};
use roundhouse_rounds::Key;
use serde::Serialize;
use utoipa::ToSchema;

use super::extract::{ReadErrors, Segment, Which};
use super::{Shared, hex, labelled};
use crate::Gateway;
use crate::error::Error;
use crate::read::{Patience, Wanted};
use crate::write::decimal;

/// How many older results a `min_batch` lookup tries when the newest is out of reach.
const SECOND_CHOICES_MAX: usize = 3;

/// The matching of one batch, in figures.
#[derive(Serialize, ToSchema)]
pub(super) struct MatchingSummary {
    /// The result reflects exactly the graph through this batch.
    batch: u64,
    /// How many pairs the matching has.
    size: u64,
    /// No matching of that graph is larger. It is proved, and at most (2+ε) × `size`.
    upper_bound: u64,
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
    pub fn of(result: &Published) -> Result<Self, Error> {
        let Summary { size, upper_bound, edges, graph_digest, matching_digest } = figures(result)?;
        let (graph_digest, matching_digest) = (hex(graph_digest), hex(matching_digest));
        Ok(Self {
            batch: result.batch.0,
            size,
            upper_bound,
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
    get, path = "/v1/graphs/compat/matching", tag = "matching", operation_id = "matching", params(Which),
    responses((status = 200, description = "The result.", body = MatchingSummary), ReadErrors),
)]
pub(super) async fn summary(State(gateway): Shared, wanted: Wanted) -> Result<Response, Error> {
    let result = gateway.results[MATCHING.index()].choose(wanted).await?;
    Ok(labelled(result.batch, Json(MatchingSummary::of(&result)?)))
}

/// A vertex and its mate.
#[derive(Serialize, ToSchema)]
struct Pair {
    /// The batch of the matching.
    batch: u64,
    /// `null` if the right vertex is unmatched.
    left: Option<u64>,
    /// `null` if the left vertex is unmatched.
    right: Option<u64>,
}

/// The mate of a left vertex, such as a load.
#[utoipa::path(
    get, path = "/v1/graphs/compat/matching/left/{id}", tag = "matching", params(("id" = u64, Path), Which),
    responses((status = 200, description = "The pair.", body = Pair), ReadErrors),
)]
pub(super) async fn left(State(gateway): Shared, Segment(id): Segment, wanted: Wanted) -> Result<Response, Error> {
    pair(&gateway, Side::Left, &id, wanted).await
}

/// The mate of a right vertex, such as a carrier.
#[utoipa::path(
    get, path = "/v1/graphs/compat/matching/right/{id}", tag = "matching", params(("id" = u64, Path), Which),
    responses((status = 200, description = "The pair.", body = Pair), ReadErrors),
)]
pub(super) async fn right(State(gateway): Shared, Segment(id): Segment, wanted: Wanted) -> Result<Response, Error> {
    pair(&gateway, Side::Right, &id, wanted).await
}

async fn pair(gateway: &Gateway, side: Side, id: &str, wanted: Wanted) -> Result<Response, Error> {
    let id = decimal(id.as_bytes()).ok_or_else(|| Error::bad_request("an id is a decimal number below 2^64"))?;
    let results = &gateway.results[MATCHING.index()];
    // While the leader is asked, the cell is too: the result at hand nearly always turns out to be the newest.
    let guess = results.at_hand().filter(|_| wanted == Wanted::Newest);
    let guessing = guess.as_ref().map(|guess| pair_in(gateway, guess, side, id, Patience::BRIEF));
    let (result, guessed) = join(results.choose(wanted), OptionFuture::from(guessing)).await;
    let result = result?;
    if let Some(Ok(answer)) = guessed.filter(|_| guess.is_some_and(|guess| guess.batch == result.batch)) {
        return Ok(answer);
    }
    let answer = pair_in(gateway, &result, side, id, Patience::USUAL).await;
    match (&answer, wanted) {
        // It may have expired meanwhile, which is 410 and not 503.
        (Err(_), Wanted::Exactly(_)) => drop(results.choose(wanted).await?),
        // In a partition, the copies within reach may have stopped just short of the newest result.
        (Err(_), Wanted::AtLeast(oldest, _)) => {
            for older in results.before(result.batch, oldest, SECOND_CHOICES_MAX) {
                if let Ok(answer) = pair_in(gateway, &older, side, id, Patience::BRIEF).await {
                    return Ok(answer);
                }
            }
        }
        _ => {}
    }
    answer
}

async fn pair_in(
    gateway: &Gateway,
    result: &Published,
    side: Side,
    id: u64,
    patience: Patience,
) -> Result<Response, Error> {
    let view = Holding { measure: MATCHING, cell: gateway.matching.home(side, id), batch: result.batch };
    let mate = match figures(result)?.size {
        0 => None,
        _ => gateway.cells.look_up(Lookup { view, key: Key { table: side.table(), id } }, patience).await?,
    };
    let batch = result.batch.0;
    let pair = match side {
        Side::Left => Pair { batch, left: Some(id), right: mate },
        Side::Right => Pair { batch, left: mate, right: Some(id) },
    };
    Ok(labelled(result.batch, Json(pair)))
}
