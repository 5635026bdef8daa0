//! The routes that save updates, and close a batch by hand.
//!
//! An update's way begins at `post_updates`, which checks the parameters, finds the graph, and hands the body to `crate::write`.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::{FromRequestParts, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::http::request::Parts;
use roundhouse_keys::Grant;
use roundhouse_matching::Matching;
use roundhouse_protocol::{CloseBatch, CloseIfAwaited, Producer, Refusal, Status};
use roundhouse_rounds::Measure;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Shared;
use super::extract::{GraphName, Meant, Ordinary, Params, Segment, Shown};
use super::sources::Step;
use crate::error::{Error, ErrorBody};
use crate::graphs::Graph;
use crate::write::Marks;
use crate::{Format, Gateway};

const NAME_BYTES_MAX: usize = 64;
const CLOSE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Sender {
    /// The sender's name for itself. With `seq`, it makes retries safe.
    #[param(pattern = "^[A-Za-z0-9._-]{1,64}$")]
    producer: Option<String>,
    /// Counts the producer's requests from 1, across all graphs and claims.
    #[param(minimum = 1)]
    seq: Option<u64>,
}

/// Whether a producer or a source may be called this.
pub(super) fn is_name(name: &str) -> bool {
    (1..=NAME_BYTES_MAX).contains(&name.len())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte))
}

impl Sender {
    fn checked(self) -> Result<Option<(String, u64)>, Error> {
        match (self.producer, self.seq) {
            (None, None) => Ok(None),
            (Some(name), _) if !is_name(&name) => Err(Error::bad_request("producer is 1 to 64 of A-Za-z0-9._-")),
            (_, Some(0)) => Err(Error::bad_request("seq counts from 1")),
            (Some(name), Some(seq)) => Ok(Some((name, seq))),
            _ => Err(Error::bad_request("give both producer and seq, or neither")),
        }
    }
}

/// The request's [`Sender`], by the name that the log knows it by.
pub(super) struct Sent(pub Option<(String, u64)>);

impl FromRequestParts<Arc<Gateway>> for Sent {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, gateway: &Arc<Gateway>) -> Result<Self, Error> {
        let Params(sender) = Params::<Sender>::from_request_parts(parts, gateway).await?;
        match (sender.checked()?, parts.extensions.get::<Grant>().and_then(|grant| grant.tenant.as_ref())) {
            (Some((name, seq)), Some(tenant)) => Ok(Self(Some((Producer::tenants_name(&name, tenant), seq)))),
            (sender, _) => Ok(Self(sender)),
        }
    }
}

/// The format that the request's `Content-Type` names, if it is a known one.
pub(super) struct Declared(Option<Format>);

impl Declared {
    /// Fails unless it is a format of updates.
    pub fn known(self) -> Result<Format, Error> {
        let message = "the Content-Type must be text/csv, application/json or application/vnd.apache.arrow.stream";
        self.0.ok_or_else(|| Error::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, "unsupported_type", message))
    }

    /// Fails unless it is `format`, whose media type is `name`.
    pub fn must_be(self, format: Format, name: &str) -> Result<(), Error> {
        let message = || format!("the Content-Type must be {name}");
        let wrong = || Error::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, "unsupported_type", message());
        (self.0 == Some(format)).then_some(()).ok_or_else(wrong)
    }
}

impl<S: Sync> FromRequestParts<S> for Declared {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Error> {
        Ok(Self(parts.headers.get(CONTENT_TYPE).and_then(|value| Format::of_content_type(value.to_str().ok()?))))
    }
}

/// Whether the request says that nobody will wait for its receipt's batch. It is a header, as older gateways must ignore it.
pub(super) struct Unawaited(bool);

impl<S: Sync> FromRequestParts<S> for Unawaited {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Error> {
        match parts.headers.get("roundhouse-unawaited") {
            Some(value) if value != "true" => Err(Error::bad_request("Roundhouse-Unawaited is true, or is left out")),
            value => Ok(Self(value.is_some())),
        }
    }
}

/// Where a saved request stands in the order of all requests.
#[derive(Serialize, ToSchema)]
pub(super) struct Receipt {
    /// The batch that all of it is applied in.
    batch: u64,
    /// Orders the requests of one batch.
    position: u64,
}

impl From<roundhouse_protocol::Receipt> for Receipt {
    fn from(receipt: roundhouse_protocol::Receipt) -> Self {
        Self { batch: receipt.batch.0, position: receipt.position }
    }
}

/// Save updates.
///
/// All of a request is applied, in one batch, or none of it. The ops are `insert` and `delete` on every graph,
/// and `insert_vertex`, `delete_vertex`, `close`, `open` and `demand` on one of betweenness. A matching also takes `delete_left`, `delete_right`, `capacity`, `release`, `clear_left`,
/// `clear_right`, `expire_left`, `expire_right`, `retire_left`, `retire_right`, `block`, `withdraw`, `expire_claim` and `delete_on_release`.
#[utoipa::path(
    post, path = "/v1/graphs/{graph}/updates", tag = "write",
    params(GraphName, Meant, Sender, Step),
    request_body(description = "Up to 1 MiB of updates", content(
        (String = "text/csv", example = "insert,12,40\ndelete_left,7\n"),
        (Object = "application/json", example = json!({"updates": [{"op": "insert", "src": 12, "dst": 40}]})),
        ("application/vnd.apache.arrow.stream"),
    )),
    responses(
        (status = 200, description = "It is on the disks of a majority.", body = Receipt),
        (status = 400, description = "A line or a parameter is wrong. Not applied.", body = ErrorBody),
        (status = 404, description = "There is no such graph.", body = ErrorBody),
        (status = 409, description = "`seq` is old, skips ahead, or repeats with another body; or the source has moved.", body = ErrorBody),
        (status = 412, description = "Its `Roundhouse-Ticket` is void, and the answer's is not. Not applied.", body = ErrorBody),
        (status = 413, description = "The body is too large. Not applied.", body = ErrorBody),
        (status = 415, description = "The body's type is unknown. Not applied.", body = ErrorBody),
        (status = 429, description = "The cluster is behind. Not applied: retry after `Retry-After`.", body = ErrorBody),
        (status = 503, description = "The outcome is unknown: retry with the same `seq`.", body = ErrorBody),
        (status = 507, description = "The cluster is full, and takes only deletes. Not applied.", body = ErrorBody),
    ),
)]
#[expect(clippy::too_many_arguments, reason = "each is a part of the request")]
pub(super) async fn post_updates(
    State(gateway): Shared,
    Segment(name): Segment,
    Params(meant): Params<Meant>,
    Sent(sender): Sent,
    Params(step): Params<Step>,
    Unawaited(is_unawaited): Unawaited,
    Shown(ticket): Shown,
    declared: Declared,
    Ordinary(is_restricted): Ordinary,
    body: Body,
) -> Result<Json<Receipt>, Error> {
    let source = step.checked(is_unawaited)?;
    if sender.is_some() && source.is_some() {
        return Err(Error::bad_request("give a producer or a source, not both"));
    }
    let Some(graph) = meant.find(&gateway, &name).await? else {
        let sender = sender.ok_or_else(|| meant.absence(&name))?;
        let receipt = gateway.writer.recall(&name, sender, body).await?;
        return Ok(Json(receipt.ok_or_else(|| meant.absence(&name))?.into()));
    };
    let format = declared.known()?;
    match gateway
        .writer
        .write(&graph.newest().packer, format, Marks { sender, source, ticket, is_restricted }, body)
        .await
    {
        Ok(receipt) => Ok(Json(receipt.into())),
        Err(refusal) => Err(explain(&gateway, &graph, refusal).await),
    }
}

/// What to tell a client whose write to `graph` ended in `refusal`.
pub(super) async fn explain(gateway: &Gateway, graph: &Graph, refusal: Error) -> Error {
    let name = &graph.entry.name;
    match refusal.status() {
        // This gateway may have missed both a drop and a new graph of the same name.
        StatusCode::NOT_FOUND => match gateway.graphs.confirm().await.and(gateway.graphs.find(name).await) {
            Ok(None) => Error::no_graph(name),
            Ok(Some(_)) | Err(_) => Refusal::Behind(format!("the graph {name} has just been replaced")).into(),
        },
        // It would then have judged the lines by the old graph's rules.
        StatusCode::BAD_REQUEST => match gateway.graphs.confirm().await {
            Ok(()) if graph.results.ending().is_none() => refusal,
            Ok(()) => Error::unavailable(format!("the graph {name} has just been dropped or replaced: send it again")),
            Err(_) => Error::unavailable(format!(
                "no quorum is within reach to say what {name} takes; as last heard, {refusal}"
            )),
        },
        _ if refusal == Refusal::Full.into() => refusal.reworded(full(graph, gateway.status.ask().await.as_deref())),
        _ => refusal,
    }
}

/// Which graph is out of room, how full the cluster is, and what would help.
fn full(graph: &Graph, status: Option<&Status>) -> String {
    let figures = status.and_then(|Status { measures, fullness, .. }| {
        let mib = |bytes: u64| bytes.div_ceil(1 << 20);
        let (own, all) =
            (measures.get(&graph.newest().id)?.memory_bytes, measures.values().map(|it| it.memory_bytes).sum());
        let percent = 100. * fullness;
        Some(format!(
            " It has {} of the {} MiB that graphs use, and the fullest node is {percent:.0}% full.",
            mib(own),
            mib(all)
        ))
    });
    let (name, figures) = (&graph.entry.name, figures.unwrap_or_default());
    let remedies = remedies(graph.newest().matching().ok());
    format!("the cluster is full: the graph {name} has no room for these inserts.{figures} {remedies}")
}

/// What gives a graph more room, which may be one of a `matching`.
fn remedies(matching: Option<&Matching>) -> &'static str {
    if matching.is_some_and(Matching::has_most_vertices) {
        "Delete edges, drop a graph, or add nodes (roundhouse add). Larger nodes would hold no more of its vertices"
    } else {
        "Delete edges, drop a graph, add nodes (roundhouse add), or restart with more memory (roundhouse up --memory)"
    }
}

/// The batch that was closed.
#[derive(Serialize, ToSchema)]
pub(super) struct Closed {
    batch: u64,
}

/// Before this format the log is not told whom a close is for.
const ONLY_FOR_FORMAT: roundhouse_model::FormatVersion = roundhouse_model::FormatVersion(18);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct OnlyFor {
    /// Names of graphs, with commas between. While any other graph has updates in a manual batch, that stays open. The answer is
    /// then 429, or the last closed batch if that has all the updates of these.
    only_for: Option<String>,
}

/// Close the open batch.
///
/// Under `--manual-batches` nothing else closes one.
#[utoipa::path(
    post, path = "/v1/batches", tag = "write", params(OnlyFor),
    responses(
        (status = 200, description = "It is closed, and will be published.", body = Closed),
        (status = 412, description = "Its `Roundhouse-Ticket` is void, and the answer's is not. Not applied.", body = ErrorBody),
        (status = 429, description = "Too many closed batches are still waiting.", body = ErrorBody),
        (status = 503, description = "Whether it was closed is unknown.", body = ErrorBody),
    ),
)]
pub(super) async fn close_batch(
    State(gateway): Shared,
    Shown(ticket): Shown,
    Params(OnlyFor { only_for }): Params<OnlyFor>,
) -> Result<Json<Closed>, Error> {
    gateway.graphs.check_for_all(ticket).await?;
    let batch = if gateway.plan.cluster().manual_batches {
        if only_for.is_some() && gateway.host.format() < ONLY_FOR_FORMAT {
            // This gateway may have missed the upgrade.
            gateway.graphs.confirm().await?;
            if gateway.host.format() < ONLY_FOR_FORMAT {
                return Err(Error::bad_request("only_for works once all of the cluster's nodes have been upgraded"));
            }
        }
        // The server drops this route if its client hangs up.
        let close = gateway.closes.begin();
        let only_for = only_for.iter().flat_map(|names| names.split(',')).map(String::from).collect();
        let call = CloseIfAwaited { gateway: gateway.host.id(), number: close.number, only_for };
        gateway.log.ask_once(&call, CLOSE_TIMEOUT).await??
    } else {
        gateway.log.ask_once(&CloseBatch, CLOSE_TIMEOUT).await??
    };
    Ok(Json(Closed { batch: batch.0 }))
}

#[cfg(test)]
mod tests {
    use roundhouse_model::Grid;
    use roundhouse_rounds::Setup;

    use super::*;

    #[test]
    fn more_memory_is_advised_only_while_it_holds_more_vertices() {
        let advises_memory = |mib: u64| {
            let setup = Setup { seed: 1, grid: Grid::new(1, 1), cell_bytes_max: mib << 20, epsilon_thousandths: 100 };
            remedies(Some(&Matching::new(setup))).contains("--memory")
        };
        assert_eq!([40, 450, 600, 4000].map(advises_memory), [true, true, false, false]);
    }
}
