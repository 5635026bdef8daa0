//! Keeping checkpoints coming on a few large nodes while one of them is away.
//!
//! There every node keeps most of a graph's checkpoints, so none became stable while any node was away, and each that returned had
//! more to replay than the last. A fourth checkpoint replica lets any three make one stable. See journal/third-replica.md.

use std::collections::BTreeSet;

use roundhouse_model::{Batch, LayoutId};

use crate::leader::Survey;
use crate::{Assignment, Task};

/// It is added if every disk could then take the graph so many more times before it is nearly low.
const SPARE_STATES: u64 = 4;

impl Survey<'_> {
    /// On how many nodes the checkpoints of `measure` should stay.
    pub(super) fn keeper_count(&self, measure: LayoutId) -> usize {
        let has_spare = self.roll.replicas.eases.contains_key(&measure) && self.have_disks_to_spare(0);
        self.cluster_state.placement_state.replicas + usize::from(has_spare)
    }

    /// Whether this is a good time for `measure` to get its spare checkpoint replicas.
    pub(super) fn may_add_keeper(&self, measure: LayoutId) -> bool {
        self.is_at_ease(measure)
            && self.have_disks_to_spare(SPARE_STATES * self.cluster_state.layout_state(measure).state_bytes())
    }

    fn have_disks_to_spare(&self, bytes: u64) -> bool {
        let heard = self.cluster_state.placement_state.members.keys().filter_map(|&node| self.roll.heard(node));
        let mut disks = heard.filter_map(|it| it.heartbeat.vitals.space.zip(it.heartbeat.vitals.disk_reserve_bytes()));
        !self.roll.disks.is_pressed()
            && disks.all(|(space, reserve_bytes)| space.free_bytes >= 2 * reserve_bytes + bytes)
    }

    /// Whether a replica that has caught up is about to make the checkpoint at `batch`. If the others sufficed, it would have to load that.
    pub(in crate::leader) fn is_about_to_save(&self, keep: Assignment, batch: Batch) -> bool {
        let cell = keep.with(Task::Run);
        self.roll.replicas.eases.contains_key(&keep.measure)
            && self
                .muster(cell)
                .0
                .into_iter()
                .any(|node| self.is_at_hand(node) && self.reached(node, cell) < Some(batch))
    }

    /// Those of these graphs with a replica whose node is away, and probably about to return.
    pub(in crate::leader) fn awaiting_replicas(&self) -> BTreeSet<LayoutId> {
        let members = self.cluster_state.placement_state.members.iter();
        let away = members.filter(|&(&node, _)| !self.is_at_hand(node) && self.is_trusted(node, Task::Run));
        let cells = away.flat_map(|(_, member)| &member.assignments).filter(|it| it.task == Task::Run);
        cells.map(|it| it.measure).filter(|measure| self.roll.replicas.eases.contains_key(measure)).collect()
    }
}
