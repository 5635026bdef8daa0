//! Keeping a place for the request that has waited longest.
//!
//! Reservations are handed back job by job, but a stream of small writes always has some out. A large request that fits
//! only without them would be told to wait for ever. So the leader names it in the log, and others leave room for it
//! until it is applied, or no longer sent.

use roundhouse_model::{LayoutId, mix};
use roundhouse_protocol::Request;
use serde::{Deserialize, Serialize};

use crate::ClusterState;

/// A request that has not been sent again for this long is taken to be given up. Its writer is told to wait a second.
pub(crate) const GIVEN_UP_MS: u64 = 5_000;

/// The request that others must leave room for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Precedence {
    pub(crate) key: u64,
    pub(crate) measure: LayoutId,
    /// What it reserves in its largest cell, and hands to its busiest diagonal.
    pub(crate) reserve_bytes: u64,
    pub(crate) diagonal_updates: u32,
    /// When it was first refused, and last.
    pub(crate) since_ms: u64,
    pub(crate) seen_ms: u64,
}

impl Precedence {
    pub(crate) fn new(request: &Request, since_ms: u64, seen_ms: u64) -> Self {
        Self {
            key: key(request),
            measure: request.measure,
            reserve_bytes: request.reserve_bytes.iter().map(|&(_, bytes)| bytes).max().unwrap_or(0),
            diagonal_updates: request.diagonal_updates.iter().copied().max().unwrap_or(0),
            since_ms,
            seen_ms,
        }
    }
}

/// What tells a retry from other requests. Without a producer, those of the same sizes count as one.
pub fn key(request: &Request) -> u64 {
    let sender = request.producer.iter().flat_map(|producer| [producer.seq, producer.fingerprint as u64]);
    let sizes = request.reserve_bytes.iter().map(|&(_, bytes)| bytes).chain([request.update_count.into()]);
    sender.chain(sizes).fold(request.measure.0.into(), |state, word| mix(state ^ word))
}

impl ClusterState {
    /// The request that has precedence at `now_ms`, if any.
    pub(crate) fn precedence(&self, now_ms: u64) -> Option<Precedence> {
        self.precedence.filter(|first| now_ms < first.seen_ms + GIVEN_UP_MS)
    }

    /// Whether `contender` has precedence already, or has waited longer than the request that has.
    pub(crate) fn may_precede(&self, contender: Precedence, now_ms: u64) -> bool {
        self.precedence(now_ms).is_none_or(|first| first.key == contender.key || contender.since_ms < first.since_ms)
    }
}
