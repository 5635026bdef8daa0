//! What the leader does differently once there are hundreds of graphs. See journal/many-graphs.md.
//!
//! Their jobs keep in step, so their checkpoints would all be due at once. And a job's time is then mostly spent waiting for other
//! graphs, which no replay repeats.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use roundhouse_model::LayoutId;

use super::Survey;
use crate::graphs::layout_state::Wear;
use crate::{Closing, ClusterState};

/// So many graphs are a crowd. A close has one checkpoint for each such number, and two more.
const CROWD: usize = 128;
/// The time between two rounds of upkeep.
const UPKEEP_MS: u64 = 500;

impl ClusterState {
    pub(super) fn crowd_count(&self) -> usize {
        self.states.graphs.len() / CROWD
    }

    /// `closing`, with only the checkpoints that are most overdue.
    pub(super) fn ration_checkpoints(&self, closing: Closing) -> Closing {
        if self.crowd_count() == 0 || closing.frees_room || self.is_short_of_entries() {
            return closing;
        }
        let put_off = BTreeSet::from_iter(closing.saving);
        let is_due = |&id: &LayoutId| {
            let (graph, layout_state) = (self.graph(id), self.layout_state(id));
            let own_ms = u64::from(layout_state.wear.jobs) * graph.typical(|timing| timing.busy_ms);
            let is_streaming = layout_state.policy.every_batch && graph.has_updates;
            let work_ms = layout_state.wear.work_ms.min(if is_streaming { own_ms } else { u64::MAX });
            !put_off.contains(&id) && self.is_checkpoint_due_after(Wear { work_ms, ..layout_state.wear }, id, 0)
        };
        let (mut due, mut saving): (Vec<_>, Vec<_>) = closing.joining.iter().copied().partition(is_due);
        saving.retain(|&id| self.is_checkpoint_due(id, self.graph(id).typical(|timing| timing.ran_ms)));
        due.sort_by_key(|&id| Reverse(self.layout_state(id).wear.jobs));
        saving.extend(due.into_iter().skip(self.crowd_count() + 2));
        Closing { saving, early: Vec::new(), ..closing }
    }
}

impl Survey<'_> {
    /// Whether this round of upkeep looks for a better place for the work of `measure`. Each look goes through all that nodes have.
    pub(super) fn is_turn_of(&self, measure: LayoutId) -> bool {
        let turn_count = 2 * self.cluster_state.crowd_count() as u64;
        turn_count == 0 || (u64::from(measure.0) + self.now_ms / UPKEEP_MS).is_multiple_of(turn_count)
    }
}
