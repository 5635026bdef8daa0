//! Graphs that have been dropped: listing them, bringing them back, and purging them.

use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use roundhouse_keys::Grant;
use roundhouse_protocol::{
    CreateError, DroppedGraph, ListDropped, Purge, PurgeWithTicket, Undrop, UndropError, VoidTicket,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Shared;
use super::extract::{Params, Segment, Shown};
use super::graphs::{LOG_TIMEOUT, is_graph_name};
use crate::error::{Error, ErrorBody};

/// The dropped graphs that can be brought back.
#[derive(Serialize, ToSchema)]
pub(super) struct KeptGraphs {
    /// The last dropped comes first.
    graphs: Vec<KeptGraph>,
}

/// One of them.
#[derive(Serialize, ToSchema)]
struct KeptGraph {
    name: String,
    /// Tells it from others that have had its name.
    id: u64,
    measure: String,
    weighted: bool,
    /// How many updates and claims it had been given.
    saved_updates: u64,
    /// How long the cluster has run since it was dropped.
    age_ms: u64,
}

/// List the dropped graphs, or those that the token is for.
#[utoipa::path(
    get, path = "/v1/dropped", tag = "graphs",
    responses(
        (status = 200, description = "It reflects every drop that was answered before.", body = KeptGraphs),
        (status = 503, description = "No quorum is within reach.", body = ErrorBody),
    ),
)]
pub(super) async fn list_dropped(
    State(gateway): Shared,
    grant: Option<Extension<Grant>>,
) -> Result<Json<KeptGraphs>, Error> {
    let mut kept = gateway.log.ask(&ListDropped, LOG_TIMEOUT).await?;
    kept.retain(|graph| grant.as_ref().is_none_or(|grant| grant.covers(&graph.name)));
    let describe = |DroppedGraph { name, id, definition, saved_updates, age_ms }| KeptGraph {
        name,
        id,
        measure: definition.measure,
        weighted: definition.is_weighted,
        saved_updates,
        age_ms,
    };
    Ok(Json(KeptGraphs { graphs: kept.into_iter().map(describe).collect() }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct UndropOptions {
    /// The graph's `id`. By default it is the last of that name to be dropped. With it, a repeat gets 200 too.
    graph_id: Option<u64>,
    /// Another name for it.
    r#as: Option<String>,
}

/// A graph that is back.
#[derive(Serialize, ToSchema)]
pub(super) struct Undropped {
    /// Its results go on from this batch, once its cells have been loaded.
    batch: u64,
}

/// Bring a dropped graph back, with its edges, capacities, claims and sources.
#[utoipa::path(
    post, path = "/v1/graphs/{graph}/undrop", tag = "graphs", params(("graph" = String, Path), UndropOptions),
    responses(
        (status = 200, description = "It is back.", body = Undropped),
        (status = 400, description = "A name is wrong.", body = ErrorBody),
        (status = 404, description = "No such graph is kept.", body = ErrorBody),
        (status = 409, description = "Another graph has the name.", body = ErrorBody),
        (status = 412, description = "Its `Roundhouse-Ticket` is void, and the answer's is not. Not applied.", body = ErrorBody),
        (status = 503, description = "The outcome is unknown: send it again.", body = ErrorBody),
        (status = 507, description = "There is no room for it. It is still kept.", body = ErrorBody),
    ),
)]
pub(super) async fn undrop(
    State(gateway): Shared,
    Segment(name): Segment,
    Params(options): Params<UndropOptions>,
    Shown(ticket): Shown,
    grant: Option<Extension<Grant>>,
) -> Result<Json<Undropped>, Error> {
    // A program that names the id and uses no tickets may hold on to that id, and drop the graph by it again.
    let renumbers = options.graph_id.is_none() || ticket.is_some();
    let call = &Undrop {
        new_name: options.r#as.unwrap_or_else(|| name.clone()),
        name,
        id: options.graph_id,
        ticket: None,
        renumbers,
    };
    let Undrop { name, new_name, .. } = call;
    if !is_graph_name(new_name) {
        return Err(Error::bad_request("a graph's name is 1 to 64 of a-z0-9_-"));
    }
    if grant.is_some_and(|grant| !grant.covers(new_name)) {
        return Err(Error::new(StatusCode::FORBIDDEN, "forbidden", format!("this token is not for {new_name}")));
    }
    let log = &gateway.log;
    let ask = |ticket| async move {
        Ok(match log.ask_once(&Undrop { ticket: Some(ticket), ..call.clone() }, LOG_TIMEOUT).await? {
            Err(UndropError::Refused(CreateError::Void(ticket))) => Err(VoidTicket(ticket)),
            answer => Ok(answer),
        })
    };
    let batch = gateway.graphs.change(ticket, ask).await?.map_err(|error| match error {
        UndropError::Missing => not_kept(name),
        UndropError::Busy if gateway.plan.cluster().manual_batches => Error::unavailable(format!(
            "{name} is waiting for room, or for the open batch to be closed with POST /v1/batches: send it again"
        )),
        UndropError::Busy => Error::unavailable(format!("{name} is waiting for room or for a batch: send it again")),
        UndropError::Refused(CreateError::Taken(_)) => {
            let message =
                format!("another graph is called {new_name}: drop that, or give this one a new name with `as`");
            Error::new(StatusCode::CONFLICT, "conflict", message)
        }
        UndropError::Refused(error) => {
            Error::new(StatusCode::INSUFFICIENT_STORAGE, "full", format!("the graph {name} cannot come back: {error}"))
        }
    })?;
    Ok(Json(Undropped { batch: batch.0 }))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct PurgeOptions {
    /// The `id` of one graph. By default all dropped graphs of that name are purged.
    graph_id: Option<u64>,
}

/// How many graphs were purged.
#[derive(Serialize, ToSchema)]
pub(super) struct Purged {
    count: u32,
}

/// Remove dropped graphs from the disks, for good. A graph that has the name now is not touched.
#[utoipa::path(
    post, path = "/v1/graphs/{graph}/purge", tag = "graphs", params(("graph" = String, Path), PurgeOptions),
    responses(
        (status = 200, description = "They are purged.", body = Purged),
        (status = 404, description = "No such graph is kept.", body = ErrorBody),
        (status = 412, description = "Its `Roundhouse-Ticket` is void, and the answer's is not. Not applied.", body = ErrorBody),
        (status = 503, description = "The outcome is unknown: send it again.", body = ErrorBody),
    ),
)]
pub(super) async fn purge(
    State(gateway): Shared,
    Segment(name): Segment,
    Params(PurgeOptions { graph_id }): Params<PurgeOptions>,
    Shown(ticket): Shown,
) -> Result<Json<Purged>, Error> {
    let (gateway, call) = (&gateway, &Purge { name: name.clone(), id: graph_id });
    let ask =
        |ticket| async move { Ok(gateway.log.ask_once(&PurgeWithTicket(call.clone(), ticket), LOG_TIMEOUT).await?) };
    match gateway.graphs.change(ticket, ask).await? {
        0 => Err(not_kept(&name)),
        count => Ok(Json(Purged { count })),
    }
}

fn not_kept(name: &str) -> Error {
    Error::not_found(format!("no such dropped graph {name} is kept: see /v1/dropped"))
}
