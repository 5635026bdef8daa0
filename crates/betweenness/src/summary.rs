//! A result's headline figures.

use bytemuck::{Pod, Zeroable};
use bytes::Bytes;

/// What `GET /v1/graphs/routes/betweenness` says of one batch, and what the batch cost.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub struct Summary {
    /// How many vertices have an edge.
    pub vertices: u64,
    /// How many edges the graph has.
    pub edges: u64,
    /// The contract's digest of the edges.
    pub graph_digest: u64,
    /// How many sources, or in a small world pairs, the shortest paths were followed for. If the scores are exact, it is
    /// all vertices.
    pub samples: u64,
    /// With probability `confidence`, every score is within this of the truth. Zero if the scores are exact.
    pub error_bound: f64,
    /// See `error_bound`.
    pub confidence: f64,
    /// How many edges were left after contraction, or zero if the graph was searched as it is.
    pub core_edges: u64,
    /// How many edges contraction looked at for this result, over all cells.
    pub contraction_work: u64,
}

impl Default for Summary {
    /// The empty graph.
    fn default() -> Self {
        Self { confidence: 1.0, ..Self::zeroed() }
    }
}

impl Summary {
    /// The form that an [`Outcome`](roundhouse_rounds::Outcome) carries.
    pub fn encode(&self) -> Bytes {
        Bytes::copy_from_slice(bytemuck::bytes_of(self))
    }

    /// The summary that [`Summary::encode`] wrote, or `None` if `bytes` are not one.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        bytemuck::try_pod_read_unaligned(bytes).ok()
    }
}
