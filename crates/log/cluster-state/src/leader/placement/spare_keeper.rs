//! Keeping a large graph's checkpoints coming while one of a few nodes is away.
//!
//! There every node keeps most of the checkpoints, so none would become stable, and each node that returned would have more to
//! replay than the last. With a fourth checkpoint replica, any three make one stable. See journal/overlapping-faults.md.

use std::collections::BTreeSet;

use roundhouse_model::{Batch, LayoutId};
use roundhouse_protocol::Heartbeat;

use crate::leader::Survey;
use crate::{Assignment, Task};

/// Among more nodes, two faults seldom meet in one cell. And a smaller graph is replayed within a second.
pub(in crate::leader) const FEW_NODES_MAX: usize = 7;
const STATE_BYTES_MIN: u64 = 64 << 20;
/// A node that has missed two heartbeats is taken to be away. A mistake costs only a checkpoint.
const AWAY_MS: u64 = 2 * Heartbeat::PAUSE_MS + 50;
/// The fourth is added if every disk could take the graph so many more times before it is nearly low, and dropped below the second figure.
const GAINING_STATES: u64 = 4;
const KEEPING_STATES: u64 = 2;

impl Survey<'_> {
    /// Whether `measure` is such a graph.
    fn is_large_on_few(&self, measure: LayoutId) -> bool {
        let layout_state = self.cluster_state.layout_state(measure);
        self.cluster_state.placement().nodes.len() <= FEW_NODES_MAX
            && self.cluster_state.is_graph(measure)
            && layout_state.policy.every_batch
            && layout_state.policy.copies > 1
            && layout_state.state_bytes() >= STATE_BYTES_MIN
    }

    /// Whether `measure` should hold on to a spare checkpoint replica.
    pub(super) fn keeps_spare_keeper(&self, measure: LayoutId) -> bool {
        self.is_large_on_few(measure) && self.have_disks_to_spare(measure, KEEPING_STATES)
    }

    /// Whether it should be given one.
    pub(super) fn wants_spare_keeper(&self, measure: LayoutId) -> bool {
        self.is_large_on_few(measure) && self.have_disks_to_spare(measure, GAINING_STATES)
    }

    fn have_disks_to_spare(&self, measure: LayoutId, state_count: u64) -> bool {
        let bytes = state_count * self.cluster_state.layout_state(measure).state_bytes();
        let heard = self.cluster_state.placement_state.members.keys().filter_map(|&node| self.roll.heard(node));
        let mut disks = heard.filter_map(|it| it.heartbeat.vitals.space.zip(it.heartbeat.vitals.disk_reserve_bytes()));
        !self.roll.disks.is_pressed()
            && disks.all(|(space, reserve_bytes)| space.free_bytes >= 2 * reserve_bytes + bytes)
    }

    /// Whether a replica that has caught up is about to make the checkpoint at `batch`. If the others sufficed, it would have to load that.
    pub(in crate::leader) fn would_overtake_a_replica(&self, keep: Assignment, batch: Batch) -> bool {
        let cell = keep.with(Task::Run);
        let is_short = |node| self.is_at_hand(node) && self.reached(node, cell) < Some(batch);
        self.is_large_on_few(keep.measure) && self.muster(cell).0.into_iter().any(is_short)
    }

    /// Those of these graphs with a replica whose node is away, and probably about to return.
    pub(in crate::leader) fn awaiting_replicas(&self) -> BTreeSet<LayoutId> {
        let members = self.cluster_state.placement_state.members.iter();
        let away = members.filter(|&(&node, _)| {
            self.roll.silence_ms(node, self.now_ms) >= AWAY_MS && self.is_trusted(node, Task::Run)
        });
        let cells = away.flat_map(|(_, member)| &member.assignments).filter(|it| it.task == Task::Run);
        cells.map(|it| it.measure).filter(|&measure| self.is_large_on_few(measure)).collect()
    }
}
