//! Paths and queries, with the contract's error body when they are wrong.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{FromRequestParts, Path, Query};
use axum::http::Method;
use axum::http::request::Parts;
use percent_encoding::percent_decode_str;
use roundhouse_model::Batch;
use roundhouse_protocol::Ticket;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::time::Instant;
use utoipa::{IntoParams, IntoResponses};

use crate::Gateway;
use crate::error::{Error, ErrorBody, TICKET};
use crate::graphs::Graph;
use crate::read::Wanted;
use crate::write::decimal;

const WAIT_MS_MAX: u64 = 30_000;
/// Far more than any name or id has. Routes keep their segments and ids while they wait, and no budget counts those.
const SEGMENT_BYTES_MAX: usize = 256;
/// Where the measure stands in `/v1/graphs/{graph}/{measure}`.
const MEASURE_SEGMENT: usize = 4;

/// The parameters of the query that `T` names. The route's description must list them: see [`super::parameters`].
pub(super) struct Params<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Params<T> {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Error> {
        let given = parts.uri.query().unwrap_or_default().split('&').filter_map(|it| it.split_once('='));
        for (name, value) in given.map(|(name, value)| (percent_decode_str(name), percent_decode_str(value))) {
            let name = name.decode_utf8_lossy();
            if name.starts_with('_') {
                continue;
            }
            // `Query` would make U+FFFD of other bytes, and so name another vertex or save another position.
            let not_text = |_| Error::bad_request("an id or any other value in an address is percent-encoded UTF-8");
            let value = value.decode_utf8().map_err(not_text)?;
            if matches!(&*name, "left" | "right" | "vertex") && value.len() > SEGMENT_BYTES_MAX {
                return Err(Error::bad_request("an id in the query is too long"));
            }
        }
        let query = Query::try_from_uri(&parts.uri).map_err(|error| Error::bad_request(error.body_text()))?;
        Ok(Self(query.0))
    }
}

/// The last variable segment of the path.
pub(super) struct Segment(pub String);

impl<S: Send + Sync> FromRequestParts<S> for Segment {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Error> {
        Ok(Self(segments(parts).await?.pop().unwrap_or_default()))
    }
}

/// The vertex that the path ends in.
pub(super) struct VertexSegment(pub String);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct InQuery {
    /// The id, if the path has `-` in its place. Browsers and many libraries cannot put `.` or `..` in a path.
    vertex: Option<String>,
}

impl<S: Send + Sync> FromRequestParts<S> for VertexSegment {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Error> {
        let Segment(id) = Segment::from_request_parts(parts, state).await?;
        match Params::<InQuery>::from_request_parts(parts, state).await?.0.vertex {
            None => Ok(Self(id)),
            Some(vertex) if id == "-" => Ok(Self(vertex)),
            Some(_) => Err(Error::bad_request("`vertex` is an id, and takes the place of a `-` in the path")),
        }
    }
}

/// All the variable segments of the path.
pub(super) struct Segments(pub Vec<String>);

impl<S: Send + Sync> FromRequestParts<S> for Segments {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Error> {
        segments(parts).await.map(Self)
    }
}

async fn segments(parts: &mut Parts) -> Result<Vec<String>, Error> {
    let Path::<Vec<String>>(segments) =
        Path::from_request_parts(parts, &()).await.map_err(|error| Error::bad_request(error.body_text()))?;
    match segments.iter().position(|segment| segment.len() > SEGMENT_BYTES_MAX) {
        None => Ok(segments),
        Some(0) if parts.method != Method::PUT => Err(Error::not_found("there is no graph with so long a name")),
        Some(_) => Err(Error::bad_request("a name or a number in the path is too long")),
    }
}

/// The graph that the first variable segment of the path names, if its measure is the one that the path names next.
pub(super) struct OfMeasure(pub Arc<Graph>);

impl FromRequestParts<Arc<Gateway>> for OfMeasure {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, gateway: &Arc<Gateway>) -> Result<Self, Error> {
        let name = segments(parts).await?.swap_remove(0);
        of_measure(gateway, &name, measure_segment(parts), None).await.map(Self)
    }
}

fn measure_segment(parts: &Parts) -> &str {
    parts.uri.path().split('/').nth(MEASURE_SEGMENT).unwrap_or_default()
}

async fn of_measure(
    gateway: &Gateway,
    name: &str,
    measure: &str,
    deadline: Option<Instant>,
) -> Result<Arc<Graph>, Error> {
    let is_asked = |graph: &Graph| graph.kind.name() == measure;
    let graph = gateway.graphs.get_suiting(name, deadline, is_asked).await?;
    if is_asked(&graph) { Ok(graph) } else { Err(graph.has_other_measure()) }
}

/// The same for a read. One with `min_batch` may wait long for its graph, so it does that in its route: an extractor
/// holds the request's head, and a few of those would hold up all reads.
pub(super) enum Sought {
    Found(Arc<Graph>),
    Awaited { gateway: Arc<Gateway>, name: String, measure: String },
}

impl FromRequestParts<Arc<Gateway>> for Sought {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, gateway: &Arc<Gateway>) -> Result<Self, Error> {
        let Ok(Wanted::AtLeast(..)) = Wanted::from_request_parts(parts, gateway).await else {
            return Ok(Self::Found(OfMeasure::from_request_parts(parts, gateway).await?.0));
        };
        let name = segments(parts).await?.swap_remove(0);
        Ok(Self::Awaited { gateway: gateway.clone(), name, measure: measure_segment(parts).into() })
    }
}

impl Sought {
    pub async fn graph(self, wanted: Wanted) -> Result<Arc<Graph>, Error> {
        match self {
            Self::Found(graph) => Ok(graph),
            Self::Awaited { gateway, name, measure } => of_measure(&gateway, &name, &measure, wanted.deadline()).await,
        }
    }
}

/// The graph in the path of a route.
#[derive(IntoParams)]
#[into_params(parameter_in = Path)]
#[expect(dead_code, reason = "it only describes")]
pub(super) struct GraphName {
    /// The graph's name, such as `compat` or `routes`.
    graph: String,
}

/// The ticket that the request shows, if any.
pub(super) struct Shown(pub Option<Ticket>);

impl<S: Sync> FromRequestParts<S> for Shown {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Error> {
        let parse = |value: &[u8]| match value {
            b"renew" => Ok(Ticket::Renewal),
            _ => decimal(value).map(Ticket::Held).ok_or_else(|| Error::bad_request("a ticket is a number, or renew")),
        };
        parts.headers.get(TICKET).map(|value| parse(value.as_bytes())).transpose().map(Self)
    }
}

/// Whether the request's token is less than the admin's. In a cluster without tokens, every client is the admin.
pub(super) struct Restricted(pub bool);

impl<S: Sync> FromRequestParts<S> for Restricted {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Error> {
        Ok(Self(parts.extensions.get::<roundhouse_keys::Grant>().is_some_and(|grant| !grant.is_unrestricted())))
    }
}

/// Whether a write gets none of the room that is kept for restores. A producer's name alone might ask for that by chance.
pub(super) struct Ordinary(pub bool);

impl FromRequestParts<Arc<Gateway>> for Ordinary {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, gateway: &Arc<Gateway>) -> Result<Self, Error> {
        let Restricted(is_restricted) = Restricted::from_request_parts(parts, gateway).await?;
        let says_restore = match parts.headers.get("roundhouse-restore").map(|value| value.as_bytes()) {
            Some(b"true") => true,
            Some(_) => return Err(Error::bad_request("Roundhouse-Restore is true, or is left out")),
            None => false,
        };
        Ok(Self(is_restricted || !says_restore))
    }
}

/// Which of the graphs that have had a name is meant.
#[derive(Clone, Copy, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Meant {
    /// The `id` of the graph's state. If the name has another graph, the answer is 404 and nothing is done.
    pub graph_id: Option<u64>,
}

impl Meant {
    pub fn is(self, graph: &Graph) -> bool {
        self.graph_id.is_none_or(|id| graph.entry.has_had_id(id))
    }

    /// The graph called `name`, if that is the one. Only the leader can say that it is not.
    pub async fn find(self, gateway: &Gateway, name: &str) -> Result<Option<Arc<Graph>>, Error> {
        let is_meant = |graph: &Arc<Graph>| self.is(graph);
        if gateway.graphs.find(name).await?.is_some_and(|graph| !is_meant(&graph)) {
            gateway.graphs.confirm().await?;
        }
        Ok(gateway.graphs.known(name).filter(is_meant))
    }

    /// The answer if there is no such graph.
    pub fn absence(self, name: &str) -> Error {
        match self.graph_id {
            Some(id) => Error::not_found(format!("there is no graph {name} with the id {id}: it has been dropped")),
            None => Error::no_graph(name),
        }
    }
}

/// With none of these, the answer is at least as new as any that has been shown to anyone.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Which {
    /// Answer for exactly this batch.
    batch: Option<u64>,
    /// Answer for the newest batch at hand, which may be stale, if it is this one or later.
    min_batch: Option<u64>,
    /// How long to wait for `min_batch`.
    #[param(maximum = 30000, default = 0)]
    wait_ms: Option<u64>,
}

impl<S: Sync> FromRequestParts<S> for Wanted {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Error> {
        let Params(Which { batch, min_batch, wait_ms }) = Params::from_request_parts(parts, state).await?;
        match (batch, min_batch, wait_ms.unwrap_or(0)) {
            (.., wait_ms) if wait_ms > WAIT_MS_MAX => {
                Err(Error::bad_request(format!("wait_ms is at most {WAIT_MS_MAX}")))
            }
            (Some(_), Some(_), _) => Err(Error::bad_request("give batch or min_batch, not both")),
            (Some(batch), None, _) => Ok(Self::Exactly(Batch(batch))),
            (None, Some(batch), wait_ms) => {
                Ok(Self::AtLeast(Batch(batch), Instant::now() + Duration::from_millis(wait_ms)))
            }
            (None, None, _) => Ok(Self::Newest),
        }
    }
}

/// The ways in which any read can fail.
#[derive(IntoResponses)]
#[expect(dead_code, reason = "it only describes")]
pub(super) enum ReadErrors {
    /// A parameter is wrong.
    #[response(status = 400)]
    BadRequest(ErrorBody),
    /// There is no such graph with that measure, or that batch is surely not published.
    #[response(status = 404)]
    NotFound(ErrorBody),
    /// That batch is no longer readable.
    #[response(status = 410)]
    Gone(ErrorBody),
    /// The node cannot be sure of the batch, or cannot reach it.
    #[response(status = 503)]
    Unavailable(ErrorBody),
}
