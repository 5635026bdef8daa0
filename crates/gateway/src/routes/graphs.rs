//! The catalogue: creating, listing and dropping graphs.

use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::extract::State;
use axum::http::StatusCode;
use axum::{Extension, Json};
use roundhouse_keys::Grant;
use roundhouse_protocol::{CreateError, CreateGraph, DropGraph, GraphEntry};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Shared;
use super::extract::Segment;
use crate::error::{Error, ErrorBody};

const NAME_BYTES_MAX: usize = 64;
const DEFINITION_BYTES_MAX: usize = 4 << 10;
const LOG_TIMEOUT: Duration = Duration::from_secs(8);

/// What a graph is to be.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Definition {
    /// `matching`, `betweenness`, or another measure that the cluster's program has.
    measure: String,
    /// Whether edges have weights. A matching has none unless it is asked to, and betweenness always has.
    weighted: Option<bool>,
}

/// The batch at which a graph was created, and was empty.
#[derive(Serialize, ToSchema)]
pub(super) struct Creation {
    batch: u64,
}

/// Create a graph.
#[utoipa::path(
    put, path = "/v1/graphs/{graph}", tag = "graphs",
    params(("graph" = String, Path, pattern = "^[a-z0-9_-]{1,64}$")), request_body = Definition,
    responses(
        (status = 201, description = "It is created, and as safe as a saved update.", body = Creation),
        (status = 200, description = "It exists with that definition.", body = Creation),
        (status = 400, description = "The name or the definition is wrong.", body = ErrorBody),
        (status = 409, description = "It exists with another definition.", body = ErrorBody),
        (status = 503, description = "The outcome is unknown: send it again.", body = ErrorBody),
        (status = 507, description = "There is no room for it.", body = ErrorBody),
    ),
)]
pub(super) async fn create_graph(
    State(gateway): Shared,
    Segment(name): Segment,
    body: Body,
) -> Result<(StatusCode, Json<Creation>), Error> {
    if !is_graph_name(&name) {
        return Err(Error::bad_request("a graph's name is 1 to 64 of a-z0-9_-"));
    }
    let example = r#"a definition is like {"measure": "matching", "weighted": true}"#;
    let body = to_bytes(body, DEFINITION_BYTES_MAX).await.map_err(|_| Error::bad_request(example))?;
    let Definition { measure, weighted } =
        serde_json::from_slice(&body).map_err(|error| Error::bad_request(format!("{example}: {error}")))?;
    let definition = gateway.graphs.kinds.define(&measure, weighted).map_err(Error::bad_request)?;
    let created = gateway.log.ask_once(&CreateGraph { name: name.clone(), definition }, LOG_TIMEOUT).await?;
    let created = created.map_err(|error| {
        let (status, code) = match error {
            CreateError::Taken(_) => (StatusCode::CONFLICT, "conflict"),
            CreateError::Measure => (StatusCode::BAD_REQUEST, "bad_request"),
            CreateError::Room | CreateError::TooMany(_) => (StatusCode::INSUFFICIENT_STORAGE, "full"),
        };
        Error::new(status, code, format!("the graph {name} cannot be created: {error}"))
    })?;
    Ok((if created.is_new { StatusCode::CREATED } else { StatusCode::OK }, Json(Creation { batch: created.batch.0 })))
}

fn is_graph_name(name: &str) -> bool {
    let is_allowed = |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit() || b"_-".contains(&byte);
    (1..=NAME_BYTES_MAX).contains(&name.len()) && name.bytes().all(is_allowed)
}

/// The graph that was dropped.
#[derive(Serialize, ToSchema)]
pub(super) struct Dropped {
    name: String,
}

/// Drop a graph, with all its edges and results.
#[utoipa::path(
    delete, path = "/v1/graphs/{graph}", tag = "graphs", params(("graph" = String, Path)),
    responses(
        (status = 200, description = "It is dropped. Its room comes back within two minutes.", body = Dropped),
        (status = 404, description = "There is no such graph.", body = ErrorBody),
        (status = 503, description = "The outcome is unknown: send it again.", body = ErrorBody),
    ),
)]
pub(super) async fn drop_graph(State(gateway): Shared, Segment(name): Segment) -> Result<Json<Dropped>, Error> {
    let was_there = is_graph_name(&name) && gateway.log.ask_once(&DropGraph(name.clone()), LOG_TIMEOUT).await?;
    if was_there { Ok(Json(Dropped { name })) } else { Err(Error::no_graph(&name)) }
}

/// The catalogue.
#[derive(Serialize, ToSchema)]
pub(super) struct Catalogue {
    /// In order of name.
    graphs: Vec<Listed>,
}

/// One graph of the catalogue.
#[derive(Serialize, ToSchema)]
pub(super) struct Listed {
    name: String,
    measure: String,
    weighted: bool,
}

impl From<&GraphEntry> for Listed {
    fn from(GraphEntry { name, definition, .. }: &GraphEntry) -> Self {
        Self { name: name.clone(), measure: definition.measure.clone(), weighted: definition.is_weighted }
    }
}

/// List the graphs, or those that the token is for.
#[utoipa::path(
    get, path = "/v1/graphs", tag = "graphs",
    responses(
        (status = 200, description = "It reflects every creation and drop that was answered before.", body = Catalogue),
        (status = 503, description = "No quorum is within reach.", body = ErrorBody),
    ),
)]
pub(super) async fn list_graphs(
    State(gateway): Shared,
    grant: Option<Extension<Grant>>,
) -> Result<Json<Catalogue>, Error> {
    gateway.graphs.confirm().await?;
    let mut graphs = Vec::from_iter(gateway.graphs.at_hand().iter().map(|graph| Listed::from(&*graph.entry)));
    graphs.retain(|graph| grant.as_ref().is_none_or(|grant| grant.covers(&graph.name)));
    graphs.sort_by(|one, other| one.name.cmp(&other.name));
    Ok(Json(Catalogue { graphs }))
}

/// One graph's definition.
#[utoipa::path(
    get, path = "/v1/graphs/{graph}", tag = "graphs", params(("graph" = String, Path)),
    responses(
        (status = 200, description = "It may be stale on a node that is cut off.", body = Listed),
        (status = 404, description = "There is no such graph.", body = ErrorBody),
        (status = 503, description = "No quorum is within reach.", body = ErrorBody),
    ),
)]
pub(super) async fn get_graph(State(gateway): Shared, Segment(name): Segment) -> Result<Json<Listed>, Error> {
    Ok(Json(Listed::from(&*gateway.graphs.get(&name).await?.entry)))
}
