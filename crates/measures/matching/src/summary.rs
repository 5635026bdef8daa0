//! A result's headline figures.

use bytemuck::{Pod, Zeroable};
use bytes::Bytes;
use roundhouse_model::mix;
use serde::{Deserialize, Serialize};

use crate::weight::Weight;

/// What `GET /v1/graphs/{graph}/matching` says of one batch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Summary {
    /// How many pairs the matching has.
    pub size: u64,
    /// Their total weight.
    pub weight: u64,
    /// How many of them are claimed.
    pub claimed: u64,
    /// No matching that keeps the claimed pairs weighs more. It is at most (2+ε) × `weight`.
    pub upper_bound: u64,
    /// How many edges the graph has.
    pub edges: u64,
    /// The contract's digest of the edges and capacities.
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
        let is_whole = bytes.len() == size_of::<Self>() || Exactness::decode(bytes).is_some();
        is_whole.then(|| bytemuck::pod_read_unaligned(&bytes[..size_of::<Self>()]))
    }
}

/// What the exact solver says of a result. It follows the [`Summary`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exactness {
    /// The switch cost that was in force, in hundredths of a weight.
    pub switch_cost_hundredths: u64,
    /// Whether no matching that keeps the claims is better, when each pair of the previous result counts that much more.
    pub is_exact: bool,
}

impl Exactness {
    /// The bytes of `summary` and of this.
    pub fn encode_after(&self, summary: &Summary) -> Bytes {
        postcard::to_extend(self, Vec::from(summary.encode())).expect("it is plain data").into()
    }

    /// That of an encoded summary, if it has any.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (summary, rest) = bytes.split_at_checked(size_of::<Summary>())?;
        let exactness: Self = postcard::from_bytes(rest).ok()?;
        (exactness.encode_after(&bytemuck::pod_read_unaligned(summary)) == bytes).then_some(exactness)
    }
}

/// What one pair, or one edge without a weight, adds to a digest.
#[inline]
pub fn digest_term(left: u64, right: u64) -> u64 {
    mix(mix(left).wrapping_add(right))
}

#[inline]
pub(crate) fn edge_term<W: Weight>([left, right]: [u64; 2], weight: u32) -> u64 {
    let term = digest_term(left, right);
    if W::IS_STORED { mix(term.wrapping_add(weight.into())) } else { term }
}

pub(crate) fn capacity_term(right: u64, capacity: u32) -> u64 {
    digest_term(!right, capacity.into())
}
