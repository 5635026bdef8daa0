//! Changing a graph's `max_bytes`.

use axum::Json;
use axum::extract::State;
use roundhouse_protocol::{SetQuota, SetQuotaWithTicket, Ticket};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Shared;
use super::extract::{GraphName, Params, Segment, Shown};
use super::graphs::{LOG_TIMEOUT, is_graph_name};
use crate::Gateway;
use crate::error::{Error, ErrorBody};

/// An empty graph takes over a third of this, so less is surely a slip of the unit.
const MAX_BYTES_MIN: u64 = 1 << 20;

/// `max_bytes`, if a graph could live within it.
pub(super) fn checked(max_bytes: u64) -> Result<u64, Error> {
    let too_small = || Error::bad_request(format!("max_bytes is at least {MAX_BYTES_MIN}"));
    Some(max_bytes).filter(|&bytes| bytes >= MAX_BYTES_MIN).ok_or_else(too_small)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct NewQuota {
    /// The most memory that the graph's cells may take, over all their copies.
    #[param(minimum = 1048576)]
    max_bytes: u64,
}

/// A graph's quota.
#[derive(Serialize, ToSchema)]
pub(super) struct Quota {
    /// `null` if it has none.
    max_bytes: Option<u64>,
}

/// Set a graph's `max_bytes`.
///
/// A graph that is larger already keeps its edges, and takes no more inserts.
#[utoipa::path(
    put, path = "/v1/graphs/{graph}/quota", tag = "graphs", params(GraphName, NewQuota),
    responses(
        (status = 200, description = "It is set.", body = Quota),
        (status = 400, description = "It is too small.", body = ErrorBody),
        (status = 404, description = "There is no such graph.", body = ErrorBody),
        (status = 412, description = "Its `Roundhouse-Ticket` is void, and the answer's is not. Not applied.", body = ErrorBody),
        (status = 503, description = "The outcome is unknown: send it again.", body = ErrorBody),
    ),
)]
pub(super) async fn set_quota(
    State(gateway): Shared,
    Segment(name): Segment,
    Params(NewQuota { max_bytes }): Params<NewQuota>,
    Shown(ticket): Shown,
) -> Result<Json<Quota>, Error> {
    change(&gateway, name, Some(checked(max_bytes)?), ticket).await
}

/// Let a graph take any amount of memory.
#[utoipa::path(
    delete, path = "/v1/graphs/{graph}/quota", tag = "graphs", params(GraphName),
    responses(
        (status = 200, description = "It has no quota.", body = Quota),
        (status = 404, description = "There is no such graph.", body = ErrorBody),
        (status = 412, description = "Its `Roundhouse-Ticket` is void, and the answer's is not. Not applied.", body = ErrorBody),
        (status = 503, description = "The outcome is unknown: send it again.", body = ErrorBody),
    ),
)]
pub(super) async fn lift_quota(
    State(gateway): Shared,
    Segment(name): Segment,
    Shown(ticket): Shown,
) -> Result<Json<Quota>, Error> {
    change(&gateway, name, None, ticket).await
}

async fn change(
    gateway: &Gateway,
    name: String,
    max_bytes: Option<u64>,
    ticket: Option<Ticket>,
) -> Result<Json<Quota>, Error> {
    let call = &SetQuota(name.clone(), max_bytes);
    let ask =
        |ticket| async move { Ok(gateway.log.ask_once(&SetQuotaWithTicket(call.clone(), ticket), LOG_TIMEOUT).await?) };
    match is_graph_name(&name) && gateway.graphs.change(ticket, ask).await? {
        true => Ok(Json(Quota { max_bytes })),
        false => Err(Error::no_graph(&name)),
    }
}
