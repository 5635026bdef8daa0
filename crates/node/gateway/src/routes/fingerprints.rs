//! A result's time, and the headers by which a client notices that a batch's number has come to mean something else.
//!
//! If every disk is put back from a snapshot, no node can tell, and numbers are used again. Only a client that remembers what
//! it was shown can.

use std::cell::Cell;
use std::pin::pin;

use axum::extract::Request;
use axum::http::{HeaderValue, Method};
use axum::middleware::Next;
use axum::response::Response;
use roundhouse_model::Batch;
use roundhouse_protocol::Bookmark;

use super::batches::time_of;
use super::hex;
use super::matching::figures;
use crate::Gateway;
use crate::error::Error;
use crate::graphs::{FOUND, Graph};
use crate::write::decimal;

/// Longer than any graph's name. A read keeps it while it waits.
const NAME_BYTES_MAX: usize = 128;
pub(super) const TIME: &str = "roundhouse-time";
const BOOKMARK: &str = "roundhouse-bookmark";

/// Says of every read and write which cluster has answered, and what that has published as the answer's batch and as its `from`.
pub(super) async fn identify(gateway: &Gateway, request: Request, next: Next) -> Result<Response, Error> {
    let name = request.uri().path().strip_prefix("/v1/graphs/").and_then(|rest| rest.split('/').next());
    let is_of_graph = name.is_some();
    let name = name
        .filter(|name| matches!(*request.method(), Method::GET | Method::POST) && name.len() <= NAME_BYTES_MAX)
        .map(str::to_owned);
    let from = request.uri().query().and_then(|query| query.split('&').find_map(|it| it.strip_prefix("from=")));
    let from = from.and_then(|from| decimal(from.as_bytes()));
    let malformed = || Error::bad_request("Roundhouse-Bookmark must be that of an earlier answer");
    let parse = |text: &HeaderValue| text.to_str().ok().and_then(Bookmark::parse).ok_or_else(malformed);
    let is_read = request.method() == Method::GET || super::is_what_if(request.uri().path());
    let unverified = match request.headers().get(BOOKMARK).map(parse).transpose()? {
        Some(seen) if gateway.graphs.bookmarks.verify(seen, is_read).await? => None,
        seen => seen,
    };
    let no_batch = || Error::bad_request("Roundhouse-After is the batch of a receipt");
    let after = request.headers().get("roundhouse-after").map(|batch| decimal(batch.as_bytes()).ok_or_else(no_batch));
    let after = after.transpose()?.map(Batch);
    if let Some(batch) = after.filter(|_| !is_read) {
        Box::pin(gateway.graphs.confirm()).await?;
        gateway.graphs.bookmarks.ensure_kept(batch)?;
    }
    let mut route = pin!(FOUND.scope(Cell::default(), next.run(request)));
    let mut response = route.as_mut().await;
    // A gateway that has a result from after a recovery has heard what that gave up.
    if let Some(batch) = after.filter(|_| is_read) {
        gateway.graphs.bookmarks.ensure_kept(batch)?;
    }
    // A route that only asks the log finds none.
    let graph = route.take_value().and_then(Cell::into_inner).or_else(|| gateway.graphs.known(&name?));
    if let Some(graph) = graph.filter(|_| response.status().is_success()) {
        stamp(gateway, &graph, from, &mut response);
    } else if is_of_graph && response.status().is_success() {
        stamp_history(gateway, &mut response);
    }
    // A leader may have come while the read waited. If not, the client must keep its bookmark until one has judged it.
    if let Some(seen) = unverified.filter(|_| response.status().is_success())
        && !gateway.graphs.bookmarks.verify(seen, true).await?
    {
        response.headers_mut().remove(BOOKMARK);
    }
    // The result has just expired, or its graph has been dropped.
    if let Some(batch) = label(&response).filter(|_| !response.headers().contains_key(TIME))
        && let Ok(time_ms) = Box::pin(time_of(gateway, Batch(batch))).await
    {
        response.headers_mut().insert(TIME, time_ms.into());
    }
    Ok(response)
}

fn label(response: &Response) -> Option<u64> {
    decimal(response.headers().get("roundhouse-batch")?.as_bytes())
}

/// Adds those headers. An answer that is given later does not pass [`identify`].
pub(super) fn stamp(gateway: &Gateway, graph: &Graph, from: Option<u64>, response: &mut Response) {
    let batch = label(response);
    if let Some(result) = batch.and_then(|batch| graph.results.shown(Batch(batch))) {
        response.headers_mut().insert(TIME, result.time_ms.into());
    }
    let of = |batch: Option<u64>| fingerprint(gateway, graph, Batch(batch?));
    let headers = [
        ("roundhouse-ids", graph.has_text_ids().then(|| "text".into())),
        ("roundhouse-result", of(batch)),
        ("roundhouse-from-result", of(from)),
    ];
    stamp_history(gateway, response);
    add(headers, response);
}

/// Adds those that need no graph, as one that has just been dropped or renamed is not at hand.
fn stamp_history(gateway: &Gateway, response: &mut Response) {
    let history = gateway.cells.placement().map(|placement| hex(placement.history));
    add([("roundhouse-history", history), (BOOKMARK, Some(gateway.graphs.bookmarks.newest().to_string()))], response);
}

fn add<const N: usize>(headers: [(&'static str, Option<String>); N], response: &mut Response) {
    for (name, value) in headers {
        if let Some(value) = value.and_then(|value| HeaderValue::try_from(value).ok()) {
            response.headers_mut().insert(name, value);
        }
    }
}

/// It is made of the contract's figures, so that it stays the same through an upgrade.
fn fingerprint(gateway: &Gateway, graph: &Graph, batch: Batch) -> Option<String> {
    // A graph may be created at the last manual batch of an earlier one of its name, which rightly had another result.
    if batch == graph.entry.created && gateway.plan.cluster().manual_batches {
        return None;
    }
    let result = graph.results.shown(batch)?;
    let graph_digest = hex(graph.kind.figures(&result.summary)?.graph_digest);
    Some(match graph.matching().and_then(|_| figures(&result)) {
        Ok(matching) => format!("{graph_digest},{},{}", hex(matching.matching_digest), matching.claimed),
        Err(_) => graph_digest,
    })
}
