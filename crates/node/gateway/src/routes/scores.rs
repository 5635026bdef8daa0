//! The score of every vertex or every edge, as a stream.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::Response;
use futures::{StreamExt, stream};
use roundhouse_betweenness::{EDGE_SCORE_TABLES, SCORE_TABLES};
use roundhouse_model::Batch;
use roundhouse_rounds::{Change, Side};
use serde::Deserialize;
use tokio::time::Instant;
use utoipa::IntoParams;

use super::betweenness::choose;
use super::extract::{GraphName, Params, ReadErrors, Sought, Which};
use super::naming::PIN_AFTER;
use super::{Shared, labelled};
use crate::Gateway;
use crate::error::Error;
use crate::graphs::Graph;
use crate::read::{Holder, NamePins, Pages, Patience, Span, Wanted};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct OfEdges {
    /// List the edges, and not the vertices.
    #[serde(default)]
    edges: bool,
}

/// Every score that is not 0.
///
/// A stream that cannot be finished is cut off, so that the client sees an error.
#[utoipa::path(
    get, path = "/v1/graphs/{graph}/betweenness/scores", tag = "betweenness", params(GraphName, OfEdges, Which),
    responses(
        (
            status = 200, description = "Lines `vertex,score`, or with `edges=true` `src,dst,score`. In any order.",
            content_type = "text/csv", body = String,
        ),
        ReadErrors,
    ),
)]
pub(super) async fn scores(
    State(gateway): Shared,
    sought: Sought,
    Params(OfEdges { edges }): Params<OfEdges>,
    wanted: Wanted,
) -> Result<Response, Error> {
    let graph = sought.graph(wanted).await?;
    let (result, summary) = choose(&graph, wanted).await?;
    if edges && !summary.has_all_edges() {
        let message = "an earlier release has computed this result, and kept only the best edges. \
                       The result of the graph's next change has them all, once every node is upgraded";
        return Err(Error::new(StatusCode::CONFLICT, "conflict", message));
    }
    let tables = if edges { EDGE_SCORE_TABLES } else { SCORE_TABLES };
    let mut lines = Lines {
        tables: tables.into_iter().filter(|_| summary.edges > 0).collect(),
        pages: None,
        end_count: 1 + usize::from(edges),
        batch: result.batch,
        began: Instant::now(),
        pins: NamePins::new(graph.clone()),
        graph: graph.clone(),
        gateway,
    };
    // What is out of reach is then a plain error if possible.
    let first = lines.next(Patience::USUAL).await.map_err(|error| graph.results.explain(result.batch, error))?;
    let rest = stream::try_unfold(lines, |mut lines| async move {
        Ok::<_, Error>(lines.next(Patience::LONG).await?.map(|text| (text, lines)))
    });
    let body = Body::from_stream(stream::iter(first.map(Ok)).chain(rest));
    Ok(labelled(result.batch, ([(CONTENT_TYPE, "text/csv")], body)))
}

/// The lines that are still to come.
struct Lines {
    gateway: Arc<Gateway>,
    graph: Arc<Graph>,
    batch: Batch,
    /// Those that have not been begun.
    tables: Vec<u8>,
    pages: Option<Pages>,
    /// How many ids a line has.
    end_count: usize,
    began: Instant,
    pins: NamePins,
}

impl Lines {
    async fn next_entries(&mut self, patience: Patience) -> Result<Vec<Change>, Error> {
        let mut entries = Vec::new();
        while entries.is_empty() {
            if self.pages.is_none() {
                let span =
                    |table| Span { table, since: Batch(0), batch: self.batch, is_named: self.graph.has_text_ids() };
                let start = |span| Pages::start(self.graph.clone(), self.gateway.backlogs.clone(), span);
                self.pages = self.tables.pop().map(span).map(start);
            }
            let Some(pages) = &mut self.pages else { break };
            if pages.take(patience, |entry| entries.push(entry)).await? {
                self.pages = None;
            }
        }
        Ok(entries)
    }

    async fn next(&mut self, patience: Patience) -> Result<Option<Vec<u8>>, Error> {
        let entries = self.next_entries(patience).await?;
        if entries.is_empty() {
            return Ok(None);
        }
        let Self { gateway, graph, batch, end_count, began, pins, .. } = self;
        let ends = |Change { key, .. }: &Change| [key.id, key.second].into_iter().take(*end_count);
        let numbers = Vec::from_iter(entries.iter().flat_map(ends));
        let _turn = match graph.has_text_ids() {
            true => Some(gateway.names.turn(Holder::Stream, numbers.len()).await?),
            false => None,
        };
        pins.follow_moves(*batch);
        let names = gateway.names.at(graph, *batch, patience).pinning((began.elapsed() >= PIN_AFTER).then_some(pins));
        let (mut ids, mut text) = (names.ids(Side::Left, &numbers).await?, Vec::new());
        for (ends, entry) in ids.chunks_exact_mut(*end_count).zip(entries) {
            if !graph.entry.definition.is_directed {
                ends.sort_unstable();
            }
            for id in ends {
                id.push_csv(&mut text);
                text.push(b',');
            }
            serde_json::to_writer(&mut text, &entry.new.map_or(0.0, f64::from_bits)).expect("it is a number");
            text.push(b'\n');
        }
        Ok(Some(text))
    }
}
