//! How long inserts wait for the room that deletes may free.
//!
//! Cells give that room back over several jobs, and cannot tell beforehand how much it is. While deletes keep coming, some is
//! always outstanding. So inserts wait only while the cells really shrink, and then get the verdict of a cluster at rest.
//! Both are refusals, so the leader chooses between them without the log.

use std::collections::BTreeMap;

use roundhouse_model::LayoutId;
use roundhouse_protocol::Request;

use crate::memory::needs::Depth;
use crate::{ClusterState, Obstacle, Verdict};

/// The cells *shrink* if they come to need less by one part in so many,
const SHRINKING_PARTS: u64 = 256;
/// within this time and so many jobs on top.
const PATIENCE_MS: u64 = 2_000;
const PATIENCE_JOBS: u64 = 4;
/// Inserts that have not come again for this long have been given up.
const GIVEN_UP_MS: u64 = 30_000;

/// The graphs whose inserts have met [`Obstacle::Freeing`].
#[derive(Debug, Default)]
pub struct FreeingWaits(BTreeMap<LayoutId, Wait>);

#[derive(Debug)]
struct Wait {
    /// When it began or the cells last shrank, and what they needed then.
    shrunk_ms: u64,
    need_bytes: u64,
    /// When an insert was last refused, and the most that any has asked for.
    refused_ms: u64,
    asked_bytes: u64,
    is_for_quota: bool,
    is_over: bool,
}

impl FreeingWaits {
    /// What `request` is told, if the cluster state's own answer is `verdict`.
    pub fn review(&mut self, state: &ClusterState, request: &Request, verdict: Verdict, now_ms: u64) -> Verdict {
        self.0.retain(|&id, _| state.is_graph(id));
        if verdict != Verdict::Refuse(Obstacle::Freeing) {
            self.note_other(state, request, verdict, now_ms);
            return verdict;
        }
        let at_rest = state.room_obstacle(request, || false, now_ms).max(state.quota_obstacle(request, false));
        let is_for_quota = matches!(at_rest, Some(Obstacle::Quota { .. }));
        let need_bytes = need_bytes(state, request.measure, is_for_quota);
        let new =
            || Wait { shrunk_ms: now_ms, need_bytes, refused_ms: 0, asked_bytes: 0, is_for_quota, is_over: false };
        let wait = self.0.entry(request.measure).or_insert_with(new);
        (wait.refused_ms, wait.asked_bytes) = (now_ms, wait.asked_bytes.max(asked_bytes(state, request)));
        wait.follow(state, request.measure, now_ms);
        at_rest.filter(|_| wait.is_over).map_or(verdict, Verdict::Refuse)
    }

    /// Forgets a wait whose inserts have been taken or given up, so that later deletes get their full time.
    fn note_other(&mut self, state: &ClusterState, request: &Request, verdict: Verdict, now_ms: u64) {
        let Some(wait) = self.0.get_mut(&request.measure) else { return };
        if wait.is_over {
            wait.need_bytes = wait.need_bytes.max(need_bytes(state, request.measure, wait.is_for_quota));
        }
        let is_taken = verdict == Verdict::Accept && asked_bytes(state, request) >= wait.asked_bytes;
        if is_taken || (wait.refused_ms + GIVEN_UP_MS <= now_ms && !state.is_freeing_for(request.measure)) {
            self.0.remove(&request.measure);
        }
    }
}

impl Wait {
    fn follow(&mut self, state: &ClusterState, measure: LayoutId, now_ms: u64) {
        let need_bytes = need_bytes(state, measure, self.is_for_quota);
        if need_bytes < self.need_bytes - self.need_bytes / SHRINKING_PARTS {
            (self.shrunk_ms, self.need_bytes) = (now_ms, need_bytes);
        }
        // Only results show that no room has come back. But a neighbour that has stalled must not hold up the verdict.
        let has_had_its_time = |id| {
            let graph = state.graph(id);
            let seen_ms = if id == measure { graph.results.newest_ms() } else { now_ms };
            !graph.is_freeing()
                || self.shrunk_ms + PATIENCE_MS + PATIENCE_JOBS * graph.typical(|it| it.ran_ms) <= seen_ms
        };
        self.is_over = givers(state, measure, self.is_for_quota).all(has_had_its_time);
        if self.is_over {
            self.need_bytes = need_bytes;
        }
    }
}

/// The graphs whose deletes can make room for the one under `measure`.
fn givers(state: &ClusterState, measure: LayoutId, is_for_quota: bool) -> impl Iterator<Item = LayoutId> {
    state.graphs().filter(move |&id| id == measure || !is_for_quota)
}

fn need_bytes(state: &ClusterState, measure: LayoutId, is_for_quota: bool) -> u64 {
    givers(state, measure, is_for_quota).map(|id| state.layout_state(id).needs.settled_bytes()).sum()
}

fn asked_bytes(state: &ClusterState, request: &Request) -> u64 {
    state.layout_state(request.measure).needs.reserved_bytes(&request.reserve_bytes, Depth::Settled)
}
