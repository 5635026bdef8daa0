//! A result's headline figures.

use bytemuck::{Pod, Zeroable};
use bytes::Bytes;
use roundhouse_model::mix;

/// What `GET /v1/graphs/compat/matching` says of one batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Summary {
    /// How many pairs the matching has.
    pub size: u64,
    /// Their total weight.
    pub weight: u64,
    /// How many of them are claimed.
    pub claimed: u64,
    /// No matching of the graph is larger. It is the size of a vertex cover, and at most (2+ε) × `size`.
    pub upper_bound: u64,
    /// How many edges the graph has.
    pub edges: u64,
    /// The contract's digest of the edges.
    pub graph_digest: u64,
    /// The contract's digest of the pairs.
    pub matching_digest: u64,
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

/// What one edge or pair adds to a digest.
#[inline]
pub fn digest_term(left: u64, right: u64) -> u64 {
    mix(mix(left).wrapping_add(right))
}
