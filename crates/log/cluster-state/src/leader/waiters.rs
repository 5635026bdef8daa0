//! Since when each refused request has been waiting. Only the one that gets [`Precedence`] costs entries of the log.

use std::collections::BTreeMap;

use roundhouse_protocol::Request;

use crate::admission::precedence::{GIVEN_UP_MS, key};
use crate::{ClusterState, Obstacle, Precedence};

/// A shorter wait is a load's ordinary pace, and a request that is sent only once must keep nobody out.
const PATIENCE_MS: u64 = 2_000;
/// The least time between two entries for the same request.
const RENEW_MS: u64 = 1_000;
/// The most requests that are timed. The time of any other starts once there is a place.
const WAITERS_MAX: usize = 4_096;

/// The requests that were lately told to wait for others' jobs.
#[derive(Debug, Default)]
pub struct Waiters {
    waiting: BTreeMap<u64, Precedence>,
    swept_ms: u64,
}

impl Waiters {
    /// Notes a refusal, and returns what to commit as [`Command::Precede`](crate::Command::Precede), if anything.
    pub fn refused(
        &mut self,
        cluster_state: &ClusterState,
        request: &Request,
        why: Obstacle,
        now_ms: u64,
    ) -> Option<Precedence> {
        if self.swept_ms + RENEW_MS <= now_ms {
            self.waiting.retain(|_, waiter| now_ms < waiter.seen_ms + GIVEN_UP_MS);
            self.swept_ms = now_ms;
        }
        let since_ms = self.waiting.get(&key(request)).map(|waiter| waiter.since_ms);
        // One that waits for a client's close must not keep others from the updates that the open batch is promised.
        let is_contended = matches!(why, Obstacle::Reservations | Obstacle::Past)
            || (why == Obstacle::OpenBatch && !cluster_state.is_manual);
        if !is_contended || (since_ms.is_none() && self.waiting.len() >= WAITERS_MAX) {
            return None;
        }
        let waiter = Precedence::new(request, since_ms.unwrap_or(now_ms), now_ms);
        self.waiting.insert(waiter.key, waiter);
        let is_fresh = |first: Precedence| first.key == waiter.key && now_ms < first.seen_ms + RENEW_MS;
        let is_due = waiter.since_ms + PATIENCE_MS <= now_ms && !cluster_state.precedence(now_ms).is_some_and(is_fresh);
        (is_due && cluster_state.may_precede(waiter, now_ms)).then_some(waiter)
    }
}
