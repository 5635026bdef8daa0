//! The result of any measure that has no routes of its own, as its kind describes it.

use std::collections::BTreeMap;

use axum::Json;
use axum::extract::State;
use axum::response::Response;
use roundhouse_betweenness::Ranked;
use roundhouse_rounds::Figures;
use serde::Serialize;
use utoipa::ToSchema;

use super::betweenness::{HowMany, with_ranking};
use super::extract::{GraphName, Params, ReadErrors, Sought, Which};
use super::{Shared, hex, labelled};
use crate::error::Error;
use crate::read::Wanted;

/// The result of one batch.
#[derive(Serialize, ToSchema)]
struct Headline {
    /// The result reflects exactly the graph through this batch.
    batch: u64,
    /// How many edges the graph has.
    edges: u64,
    /// The digest of the edges, in 16 hex digits.
    graph_digest: String,
    /// The exchanges between nodes that the result waited for.
    rounds: u32,
    #[serde(flatten)]
    others: BTreeMap<&'static str, u64>,
    /// If the measure ranks vertices: the best, each with its `vertex` and `score`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<Object>>)]
    top: Option<Vec<()>>,
}

/// The result of another measure, such as `degree`.
#[utoipa::path(
    get, path = "/v1/graphs/{graph}/{measure}", tag = "graphs",
    params(GraphName, ("measure" = String, Path, description = "The graph's measure."), HowMany, Which),
    responses((status = 200, description = "The result.", body = Headline), ReadErrors),
)]
pub(super) async fn result(
    State(gateway): Shared,
    sought: Sought,
    Params(how_many): Params<HowMany>,
    wanted: Wanted,
) -> Result<Response, Error> {
    let graph = sought.graph(wanted).await?;
    let (ranks, result) = (how_many.checked()?, graph.results.choose(wanted).await?);
    let Figures { edges, graph_digest, others } =
        graph.kind.figures(&result.summary).ok_or_else(|| Error::unavailable("this result is in an unknown format"))?;
    let answer = Headline {
        batch: result.batch.0,
        edges,
        graph_digest: hex(graph_digest),
        rounds: result.rounds,
        others: others.into_iter().collect(),
        top: graph.kind.ranks_vertices().then(Vec::new),
    };
    match answer.top {
        Some(_) => {
            with_ranking::<Ranked, _>(
                &gateway,
                &graph,
                (result.batch, None),
                |_| answer,
                if edges > 0 { ranks } else { 0 },
            )
            .await
        }
        None => Ok(labelled(result.batch, Json(answer))),
    }
}
