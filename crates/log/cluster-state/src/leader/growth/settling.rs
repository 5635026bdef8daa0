//! When the cluster is quiet enough for a graph to move.

use roundhouse_model::{LayoutId, NodeId};

use crate::leader::Survey;
use crate::placement::member::Member;

/// Every worker must have been up for this long. Workers are added in groups, and each may change the best grid.
const STEADY_MS: u64 = 1_500;
/// A worker that has been up since the cluster was this young need not wait. It is a founder, and no others follow it.
const FOUNDING_MS: u64 = 1_000;
/// A worker that has been silent for this long is no longer waited for.
const ABSENT_MS: u64 = 60_000;

impl Survey<'_> {
    /// Whether every cell of `measure` is on a node that is up, and so could be asked.
    pub fn has_live_cells(&self, measure: LayoutId) -> bool {
        let replica_nodes = self.cluster_state.placement().measures.get(&measure).map(|part| &part.replica_nodes);
        replica_nodes.is_some_and(|cells| cells.iter().all(|nodes| nodes.iter().any(|&node| self.is_live(node))))
    }

    /// Whether no graph is moving or being repacked, and every worker has long been either up or down.
    pub fn is_settled(&self) -> bool {
        let is_settled = |(&node, member): (&NodeId, &Member)| match self.roll.heard(node) {
            Some(heard) if self.is_live(node) => {
                (heard.steady_since_ms + STEADY_MS <= self.now_ms || heard.steady_since_ms < FOUNDING_MS)
                    && !self.cluster_state.once_wound_down(member).is_releasing_much()
            }
            _ => self.roll.silence_ms(node, self.now_ms) >= ABSENT_MS,
        };
        let mut workers = self
            .cluster_state
            .placement_state
            .members
            .iter()
            .filter(|&(&node, _)| self.cluster_state.placement_state.is_worker(node));
        self.is_still() && workers.all(is_settled)
    }

    /// Whether no graph is moving or being repacked.
    pub fn is_still(&self) -> bool {
        !self.cluster_state.is_moving() && self.roll.repacking.next().is_none()
    }
}
