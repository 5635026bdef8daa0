//! A vertex's edges.

use axum::Json;
use axum::extract::State;
use axum::response::Response;
use roundhouse_protocol::ReadEdges;
use roundhouse_rounds::{Neighbour, Side};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::extract::{GraphName, Params, ReadErrors, Segment};
use super::places::Places;
use super::weight::Weight;
use super::{Shared, labelled};
use crate::error::Error;
use crate::graphs::Graph;
use crate::id::Id;
use crate::read::{EdgesOf, Wanted};

const USUAL_LIMIT: u16 = 100;

/// Give exactly one of `left`, `right` and `vertex`.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Whose {
    /// A left vertex of a bipartite graph.
    left: Option<String>,
    /// A right vertex of a bipartite graph.
    right: Option<String>,
    /// A vertex of a graph without sides.
    vertex: Option<String>,
    /// In a directed graph, list the edges that reach `vertex`, and not those that leave it.
    #[serde(default)]
    #[param(required = false)]
    incoming: bool,
    /// In a matching's graph, list and count only the edges on which a new claim could be granted.
    #[serde(default)]
    #[param(required = false)]
    open: bool,
    /// The most edges to list.
    #[param(maximum = 10000, default = 100)]
    limit: Option<u16>,
}

/// One vertex's edges.
#[derive(Serialize, ToSchema)]
pub(super) struct VertexEdges<'a> {
    /// They are exactly as of this batch.
    batch: u64,
    /// How many it has. An unknown vertex has none.
    degree: u64,
    /// The heaviest or the cheapest first, and equal ones by the other end's ascending id.
    edges: Vec<Edge<'a>>,
}

/// One edge.
#[derive(Serialize, ToSchema)]
pub(super) struct Edge<'a> {
    /// Its left end, or where it starts, or in an undirected graph the vertex that was asked about.
    src: &'a Id,
    /// Its other end.
    dst: &'a Id,
    /// Its cost in a graph with costs, and 1 in a graph without weights.
    weight: Weight,
}

/// The heaviest edges of one vertex.
#[utoipa::path(
    get, path = "/v1/graphs/{graph}/edges", tag = "edges",
    params(
        GraphName, Whose,
        ("min_batch" = Option<u64>, Query, description = "Answer for the newest batch at hand, if it is this one or later."),
        ("wait_ms" = Option<u64>, Query, description = "How long to wait for `min_batch`.", maximum = 30000),
    ),
    responses((status = 200, description = "Its edges.", body = VertexEdges), ReadErrors),
)]
pub(super) async fn edges(
    State(gateway): Shared,
    Segment(name): Segment,
    Params(Whose { left, right, vertex, incoming, open, limit }): Params<Whose>,
    wanted: Wanted,
) -> Result<Response, Error> {
    let suits = |graph: &Graph| graph.kind.is_bipartite() == vertex.is_none() && graph.measure.edge_source().is_some();
    let graph = gateway.graphs.get_suiting(&name, wanted.deadline(), suits).await?;
    let (side, vertex) = match (graph.kind.is_bipartite(), left, right, vertex) {
        (true, ..) if incoming => {
            return Err(Error::bad_request("incoming goes with vertex=ID, in a graph without sides"));
        }
        (false, None, None, Some(id)) if incoming && graph.entry.definition.is_directed => (Side::Right, id),
        (true, Some(id), None, None) | (false, None, None, Some(id)) => (Side::Left, id),
        (true, None, Some(id), None) => (Side::Right, id),
        (true, ..) => return Err(Error::bad_request("for this graph, give exactly one of left=ID and right=ID")),
        (false, ..) => return Err(Error::bad_request("for this graph, give just vertex=ID")),
    };
    let limit = limit.unwrap_or(USUAL_LIMIT);
    if limit > ReadEdges::LIMIT_MAX {
        return Err(Error::bad_request(format!("limit is at most {}", ReadEdges::LIMIT_MAX)));
    }
    let vertex = &Id::parse(&graph, &vertex)?;
    if open && graph.matching().is_err() {
        return Err(Error::bad_request("only a matching has claims, and so open edges"));
    }
    let of = EdgesOf { side, vertex, limit, wants_terms: false };
    let mut found = gateway.edges.read(&graph, wanted, if open { EdgesOf { limit: 0, ..of } } else { of }).await?;
    let (batch, ids) = (found.result.batch, found.take_ids());
    let (mut degree, mut listed) =
        (found.degree, Vec::from_iter(std::mem::take(&mut found.neighbours).into_iter().zip(ids)));
    if open {
        let places = Places::of(&gateway, &graph, &found.result)?;
        drop(found);
        (degree, listed) = Box::pin(places.open_edges(of, degree)).await?;
    }
    let edges = listed.iter().map(|&(Neighbour { weight, .. }, ref id)| match side {
        Side::Left => Edge { src: vertex, dst: id, weight: Weight::of_edge(&graph, weight) },
        Side::Right => Edge { src: id, dst: vertex, weight: Weight::of_edge(&graph, weight) },
    });
    Ok(labelled(batch, Json(VertexEdges { batch: batch.0, degree, edges: edges.collect() })))
}
