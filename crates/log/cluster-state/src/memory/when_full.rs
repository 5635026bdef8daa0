//! Remembering how large the graphs were when the cluster was full.
//!
//! They fitted their grids then. More cells take more room for the same edges, so if a graph spread into the room that
//! deletes have freed, the deleted edges would not fit again.

use std::collections::BTreeMap;

use roundhouse_model::LayoutId;
use serde::{Deserialize, Serialize};

use crate::ClusterState;

/// With spare room, a cluster can be full at a little under half.
const FILLED_PERCENT_MIN: u32 = 40;
/// A graph is noted again once it has grown by one part in so many, which is well below the growth that lets it spread.
const GROWTH_PARTS: u64 = 32;

/// The cluster as it was when an insert last found no room.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct WhenFull {
    /// The room of all workers.
    quota_bytes: u64,
    /// What a cell of each graph needed.
    cell_bytes: BTreeMap<LayoutId, u64>,
}

impl ClusterState {
    /// Notes that an insert has found no room.
    pub(crate) fn note_full(&mut self) {
        self.refused_percent = Some(self.settled_percent());
        if self.has_format_16() {
            let cell_bytes = self.graphs().map(|id| (id, self.layout_state(id).needs.settled_bytes())).collect();
            self.when_full = WhenFull { quota_bytes: self.workers_quota_bytes(), cell_bytes };
        }
    }

    /// Whether a graph is larger than was noted. One on roomier nodes goes on growing while the fullest node stays as it is.
    pub(crate) fn has_grown_since_full(&self) -> bool {
        let noted_bytes = |id| self.when_full.cell_bytes.get(&id).map_or(0, |bytes| bytes + bytes / GROWTH_PARTS);
        self.has_format_16() && self.graphs().any(|id| self.layout_state(id).needs.settled_bytes() > noted_bytes(id))
    }

    /// What a cell of `measure` needed then, unless the cluster now has more room or fewer graphs.
    pub(crate) fn cell_bytes_when_full(&self, measure: LayoutId) -> Option<u64> {
        self.when_full.cell_bytes.get(&measure).copied().filter(|_| self.is_as_tight_as_when_full())
    }

    /// Whether the graphs have filled the cluster, and still take a third of what they took then.
    ///
    /// It does not count if they took little, and only one request was too large.
    pub(crate) fn may_fill_again(&self) -> bool {
        let is_near = |then| then >= FILLED_PERCENT_MIN && 3 * self.settled_percent() >= then;
        self.is_as_tight_as_when_full() && self.refused_percent.is_some_and(is_near)
    }

    /// Whether the cluster has been full, and has neither more room nor fewer graphs than then.
    fn is_as_tight_as_when_full(&self) -> bool {
        let WhenFull { quota_bytes, cell_bytes } = &self.when_full;
        self.workers_quota_bytes() <= *quota_bytes && self.graphs().count() >= cell_bytes.len()
    }

    fn workers_quota_bytes(&self) -> u64 {
        let workers = self.placement_state.members.iter().filter(|&(&node, _)| self.placement_state.is_worker(node));
        workers.map(|(_, member)| member.budget.quota_bytes(0, 0)).fold(0, u64::saturating_add)
    }
}
