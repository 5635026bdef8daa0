//! Sources: positions in other systems, which are saved in the log together with the updates that were read there.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use roundhouse_protocol::{GetSource, ListSources, Request, SOURCE_POSITION_BYTES_MAX, SourceState, SourceStep};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Shared;
use super::extract::{Segment, Segments, Shown};
use super::updates::is_name;
use crate::Gateway;
use crate::error::{Error, ErrorBody};
use crate::graphs::Graph;
use crate::write::Charge;

const LOG_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Step {
    /// Instead of `producer`: the source that these updates were read from. The body may then be empty.
    #[param(pattern = "^[A-Za-z0-9._-]{1,64}$")]
    source: Option<String>,
    /// The source's version, which is the `position` of its latest receipt; 0 for a new source.
    source_version: Option<u64>,
    /// Where the source stands after these updates: any text, of up to 4,096 bytes.
    source_position: Option<String>,
}

impl Step {
    /// The step, whose fingerprint is not filled in yet.
    pub fn checked(self, is_unawaited: bool) -> Result<Option<SourceStep>, Error> {
        match (self.source, self.source_version, self.source_position) {
            (None, None, None) => Ok(None),
            (Some(name), ..) if !is_name(&name) => Err(Error::bad_request("source is 1 to 64 of A-Za-z0-9._-")),
            (.., Some(position)) if position.len() > SOURCE_POSITION_BYTES_MAX => {
                Err(Error::bad_request(format!("source_position has at most {SOURCE_POSITION_BYTES_MAX} bytes")))
            }
            (Some(name), Some(version), position @ Some(_)) => {
                Ok(Some(SourceStep { name, version, position, fingerprint: 0, is_unawaited }))
            }
            _ => Err(Error::bad_request("give all of source, source_version and source_position, or none")),
        }
    }
}

/// A graph's sources.
#[derive(Serialize, ToSchema)]
pub(super) struct SourceNames {
    sources: Vec<String>,
}

/// Where a source has got to.
#[derive(Serialize, ToSchema)]
pub(super) struct Source {
    /// The `source_version` of its next request.
    version: u64,
    /// The `source_position` of its latest request.
    position: String,
}

impl From<SourceState> for Source {
    fn from(state: SourceState) -> Self {
        Self { version: state.version(), position: state.position }
    }
}

/// The names of a graph's sources.
#[utoipa::path(
    get, path = "/v1/graphs/{graph}/sources", tag = "write",
    params(("graph" = String, Path)),
    responses(
        (status = 200, description = "In alphabetical order.", body = SourceNames),
        (status = 404, description = "There is no such graph.", body = ErrorBody),
        (status = 503, description = "No quorum is within reach.", body = ErrorBody),
    ),
)]
pub(super) async fn list_sources(State(gateway): Shared, Segment(graph): Segment) -> Result<Json<SourceNames>, Error> {
    let sources = gateway.log.ask(&ListSources(present(&gateway, &graph).await?.id), LOG_TIMEOUT).await?;
    Ok(Json(SourceNames { sources }))
}

/// Where a source has got to.
#[utoipa::path(
    get, path = "/v1/graphs/{graph}/sources/{source}", tag = "write",
    params(("graph" = String, Path), ("source" = String, Path)),
    responses(
        (status = 200, description = "It reflects every request that was acknowledged before.", body = Source),
        (status = 404, description = "There is no such graph, or with the code `no_source` no such source.", body = ErrorBody),
        (status = 503, description = "No quorum is within reach.", body = ErrorBody),
    ),
)]
pub(super) async fn get_source(State(gateway): Shared, names: Segments) -> Result<Json<Source>, Error> {
    Ok(Json(find(&gateway, names).await?.2.into()))
}

/// Forget a source.
///
/// Its edges stay, and a client that is still feeding it gets 409.
#[utoipa::path(
    delete, path = "/v1/graphs/{graph}/sources/{source}", tag = "write",
    params(("graph" = String, Path), ("source" = String, Path)),
    responses(
        (status = 200, description = "It is forgotten. This is where it had got to.", body = Source),
        (status = 404, description = "There is no such graph or source.", body = ErrorBody),
        (status = 409, description = "It moved on meanwhile: stop its client first.", body = ErrorBody),
        (status = 412, description = "Its `Roundhouse-Ticket` is void, and the answer's is not. Not applied.", body = ErrorBody),
        (status = 503, description = "Whether it is forgotten is unknown.", body = ErrorBody),
    ),
)]
pub(super) async fn forget_source(
    State(gateway): Shared,
    Shown(ticket): Shown,
    names: Segments,
) -> Result<Json<Source>, Error> {
    let (graph, name, state) = find(&gateway, names).await?;
    let step = SourceStep { name, version: state.version(), position: None, fingerprint: 0, is_unawaited: false };
    let request = Request { ticket, ..graph.newest().packer.pack_step(step) };
    gateway.writer.submit(request, &Charge::WITHIN_TURN).await?;
    Ok(Json(state.into()))
}

/// This gateway may have missed both a drop and a new graph of the same name, and a dropped graph has no sources.
async fn present(gateway: &Gateway, graph: &str) -> Result<Arc<Graph>, Error> {
    gateway.graphs.confirm().await?;
    gateway.graphs.get(graph).await
}

async fn find(gateway: &Gateway, names: Segments) -> Result<(Arc<Graph>, String, SourceState), Error> {
    let [graph, name] = names.0.try_into().expect("the route has two segments");
    let found = present(gateway, &graph).await?;
    match gateway.log.ask(&GetSource(found.id, name.clone()), LOG_TIMEOUT).await? {
        Some(state) => Ok((found, name, state)),
        None => {
            let message = format!("the graph {graph} has no source {name}");
            Err(Error::new(axum::http::StatusCode::NOT_FOUND, "no_source", message))
        }
    }
}
