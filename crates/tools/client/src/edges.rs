//! A vertex's edges, and why it is matched as it is. Neither can be read at [`At::Exactly`].

use roundhouse_model::Batch;
use serde::{Deserialize, Serialize};

use crate::ids::{encoded, last_segment};
use crate::{At, Client, Decimal, Error, Graph, Lookup, VertexId};

/// A vertex of any graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Vertex<I = u64> {
    /// On the left of a matching's graph, such as a load.
    Left(I),
    /// On its right, such as a carrier.
    Right(I),
    /// Of an undirected graph.
    Undirected(I),
    /// Of a directed graph, for the edges that leave it.
    Src(I),
    /// Of a directed graph, for the edges that reach it.
    Dst(I),
}

/// One vertex's edges.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edges<I = u64> {
    /// They are exactly as of this batch.
    pub batch: Batch,
    /// How many it has, listed or not.
    pub degree: u64,
    /// The heaviest first, and equal ones by the other end's ascending id.
    pub edges: Vec<Edge<I>>,
}

/// One edge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edge<I = u64> {
    /// Its left end, or where it starts, or in an undirected graph the vertex that was asked about.
    pub src: I,
    /// Its other end.
    pub dst: I,
    /// 1 in a graph without weights.
    pub weight: Decimal,
}

/// A vertex's partner, and what else it could have. Prices and capacities may be a little newer than the batch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Explanation<I = u64> {
    /// The vertex and its partner.
    #[serde(flatten)]
    pub lookup: Lookup<I>,
    /// Whether it has any edge.
    pub known: bool,
    /// How many.
    pub degree: u64,
    /// Its own price, in units of weight.
    pub price: Option<f64>,
    /// The same on the scale of the costs, in a graph that has those.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub worth: Option<crate::Worth>,
    /// How many pairs it may be in.
    pub capacity: Option<u32>,
    /// Its heaviest few edges.
    pub options: Vec<Alternative<I>>,
    /// Why it has no pair, if it is a left vertex without one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reason: Option<Unpaired>,
}

/// Why a left vertex has no pair: the first of these that is true.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's message says what it is")]
pub enum Unpaired {
    #[error("it is retired")]
    Retired,
    #[error("it has no edges, and a block is running")]
    Blocked,
    #[error("it has no edges")]
    NoEdges,
    #[error("every place of its neighbours is claimed")]
    AllClaimed,
    #[error("a neighbour has a place without a pair, so a later result may give it one")]
    Pending,
    #[error("its neighbours are worth more to other left vertices")]
    Outbid,
}

/// One edge of a vertex, and the state of its other end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Alternative<I = u64> {
    /// The edge's left end.
    pub left: I,
    /// Its right end.
    pub right: I,
    /// Its weight.
    pub weight: Decimal,
    /// The other end's price, in units of weight. The matching may lose more than that without it.
    pub price: Option<f64>,
    /// The same on the scale of the costs, in a graph that has those.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub worth: Option<crate::Worth>,
    /// How many pairs the other end may be in.
    pub capacity: Option<u32>,
    /// The first few pairs that the other end is in.
    pub held_by: Vec<Holder<I>>,
    /// Whether it is in more than those.
    pub held_by_more: bool,
}

/// A pair of the matching.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holder<I = u64> {
    /// Its left end.
    pub left: I,
    /// Its right end.
    pub right: I,
    /// Whether it is claimed, and so gives way to no other.
    pub claimed: bool,
    /// By whom.
    pub owner: Option<u64>,
}

impl<I: VertexId> Client<I> {
    /// Up to `limit` of a vertex's edges, which is at most 10,000.
    pub async fn edges(&self, vertex: Vertex<I>, limit: usize, at: At) -> Result<Edges<I>, Error> {
        self.edges_with(vertex, limit, "", at).await
    }

    /// The same, listing and counting only the edges on which a new claim could be granted.
    pub async fn open_edges(&self, vertex: Vertex<I>, limit: usize, at: At) -> Result<Edges<I>, Error> {
        self.edges_with(vertex, limit, "open=true&", at).await
    }

    async fn edges_with(&self, vertex: Vertex<I>, limit: usize, filter: &str, at: At) -> Result<Edges<I>, Error> {
        let (usual, name, id) = match vertex {
            Vertex::Left(id) => (Graph::Compat, "left", id),
            Vertex::Right(id) => (Graph::Compat, "right", id),
            Vertex::Undirected(id) | Vertex::Src(id) => (Graph::Routes, "vertex", id),
            Vertex::Dst(id) => (Graph::Routes, "incoming=true&vertex", id),
        };
        self.read(usual, &format!("edges?{name}={}&limit={limit}&{filter}", encoded(&id)), at).await
    }

    /// As [`Self::left`], with the vertex's best edges and who holds their other ends.
    pub async fn explain_left(&self, id: I, at: At) -> Result<Explanation<I>, Error> {
        self.read(Graph::Compat, &format!("matching/left/{}explain=true&", last_segment(&id)), at).await
    }

    /// The same for a right vertex.
    pub async fn explain_right(&self, id: I, at: At) -> Result<Explanation<I>, Error> {
        self.read(Graph::Compat, &format!("matching/right/{}explain=true&", last_segment(&id)), at).await
    }
}
