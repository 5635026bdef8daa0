//! The routes, each with the description that `/openapi.json` is made from.

mod asks;
mod batches;
mod betweenness;
mod by_name;
mod claims;
mod console;
mod diff;
mod dropped;
mod edges;
mod editions;
mod explain;
mod extract;
mod fingerprints;
mod follow;
mod graphs;
mod matching;
mod measure;
mod metrics;
mod naming;
mod nodes;
mod offers;
mod operate;
mod outcomes;
mod parameters;
mod partners;
mod places;
mod prices;
mod quota;
mod restore;
mod scores;
mod sources;
mod steadiness;
mod streams;
mod subscribe;
mod takers;
mod updates;
mod weight;
mod what_if;

use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use axum::Router;
use axum::extract::{MatchedPath, Request, State};
use axum::http::header::{CONTENT_TYPE, DATE};
use axum::http::{HeaderName, HeaderValue, Method, StatusCode, Uri};
use axum::middleware::{Next, from_fn_with_state, map_request_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use bytes::Bytes;
use roundhouse_model::Batch;
use tokio::time::Instant;
use utoipa::OpenApi;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use self::parameters::{KnownParameters, refuse_unknown};
use crate::Gateway;
use crate::error::{Error, ErrorBody};

pub(crate) use self::follow::{Followers, TURNS_PER_FETCH};
pub(crate) use claims::WaitingClaims;
pub(crate) use editions::Editions;
pub(crate) use metrics::Traffic;
pub(crate) use what_if::WhatIfs;

/// Whether a POST to `path` is a what-if, and so only reads.
pub(crate) fn is_what_if(path: &str) -> bool {
    let of_graph = path.strip_prefix("/v1/graphs/").and_then(|rest| rest.split_once('/'));
    of_graph.is_some_and(|(_, route)| route == "betweenness/what-if")
}

type Shared = State<Arc<Gateway>>;

#[derive(OpenApi)]
#[openapi(
    info(title = "Roundhouse", description = "Graph measures that stay current while the graph keeps changing."),
    components(schemas(ErrorBody, explain::Explanation))
)]
struct Api;

pub(crate) fn all(gateway: Arc<Gateway>) -> Router {
    let (router, api) = OpenApiRouter::with_openapi(Api::openapi())
        .routes(routes!(graphs::list_graphs))
        .routes(routes!(graphs::get_graph, graphs::create_graph, graphs::drop_graph))
        .routes(routes!(graphs::graph_state))
        .routes(routes!(quota::set_quota, quota::lift_quota))
        .routes(routes!(dropped::list_dropped))
        .routes(routes!(dropped::undrop))
        .routes(routes!(dropped::purge))
        .routes(routes!(updates::post_updates))
        .routes(routes!(updates::close_batch))
        .routes(routes!(batches::batch_time))
        .routes(routes!(restore::skip_batches))
        .routes(routes!(sources::list_sources))
        .routes(routes!(sources::get_source, sources::forget_source))
        .routes(routes!(matching::summary))
        .routes(routes!(matching::left))
        .routes(routes!(matching::right))
        .routes(routes!(prices::prices))
        .routes(routes!(streams::pairs))
        .routes(routes!(streams::changes))
        .routes(routes!(claims::claim, streams::claims))
        .routes(routes!(streams::claim_changes))
        .routes(routes!(claims::import))
        .routes(routes!(subscribe::subscribe))
        .routes(routes!(edges::edges))
        .routes(routes!(betweenness::top))
        .routes(routes!(betweenness::top_edges))
        .routes(routes!(betweenness::vertex))
        .routes(routes!(scores::scores))
        .routes(routes!(what_if::what_if))
        .routes(routes!(measure::result))
        .routes(routes!(operate::healthz))
        .routes(routes!(operate::readyz))
        .routes(routes!(nodes::nodes))
        .routes(routes!(metrics::metrics))
        .routes(routes!(operate::status))
        .split_for_parts();
    let document = Bytes::from(api.to_json().expect("the description is plain data"));
    let known = Arc::new(KnownParameters::described_in(&api).with_page(console::PAGE));
    let files = console::files().route("/openapi.json", get(([(CONTENT_TYPE, "application/json")], document)));
    router
        .route_layer(from_fn_with_state((gateway.clone(), known.clone()), around))
        .merge(files.route_layer(map_request_with_state(known, refuse_unknown)))
        .fallback(|uri: Uri| async move { Error::not_found(format!("there is no route {}", uri.path())) })
        .method_not_allowed_fallback(|method: Method| async move {
            Error::new(StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed", format!("this route takes no {method}"))
        })
        .with_state(gateway)
}

/// What is done for every route. It is one layer, as each layer copies all those within it for each request.
async fn around(
    State((gateway, known)): State<(Arc<Gateway>, Arc<KnownParameters>)>,
    path: MatchedPath,
    request: Request,
    next: Next,
) -> Response {
    let (began, avoids_404) = (Instant::now(), request.headers().contains_key("roundhouse-avoid-404"));
    let mut response = match refuse_unknown(State(known), path.clone(), request).await {
        Ok(request) => fingerprints::identify(&gateway, request, next).await.into_response(),
        Err(error) => error.into_response(),
    };
    // Before it takes a new ticket, a client must know how old its request is, and its own clock may have gone back.
    if response.status() == StatusCode::PRECONDITION_FAILED {
        response.headers_mut().insert(DATE, date(gateway.host.wall_clock_ms()));
        if let Some(time_ms) = gateway.graphs.time_without_setback_ms() {
            response.headers_mut().insert(fingerprints::TIME, time_ms.into());
        }
    }
    // A client asks for this once a proxy has put a page of its own in place of such an answer. The body keeps its code.
    if avoids_404 && matches!(response.status(), StatusCode::NOT_FOUND | StatusCode::GONE) {
        *response.status_mut() = StatusCode::BAD_REQUEST;
    }
    metrics::observe(gateway, path, began, response)
}

fn date(time_ms: u64) -> HeaderValue {
    /// The end of the year 9999, after which HTTP has no dates.
    const LAST_MS: u64 = 253_402_300_799_999;
    let text = httpdate::fmt_http_date(UNIX_EPOCH + Duration::from_millis(time_ms.min(LAST_MS)));
    text.try_into().expect("a date is ASCII")
}

/// An answer with the label of the batch that it reflects.
fn labelled(batch: Batch, answer: impl IntoResponse) -> Response {
    ([(HeaderName::from_static("roundhouse-batch"), batch.0)], answer).into_response()
}

/// A digest as the contract writes it.
fn hex(digest: u64) -> String {
    format!("{digest:016x}")
}
