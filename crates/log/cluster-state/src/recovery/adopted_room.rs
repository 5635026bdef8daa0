//! Keeping an adopted checkpoint within the room of its nodes.
//!
//! The surviving log knows what a graph needed long ago. In the lost history it may have grown into room that another graph had
//! given up, and this log still has that one at full size. So before a generation begins, and before any cell runs, the workers
//! load each adopted file by itself to find its need. A cell that does not fit its node is taken from it. Placement then treats it
//! like a lost node's cell, and gives it a node as soon as one has the room.

use std::cmp::Reverse;

use roundhouse_model::{Batch, LayoutId, NodeId};
use roundhouse_rounds::Need;

use crate::{ClusterState, Task};

/// A graph, the batch of the checkpoint that it has adopted, and what its cells need, if every file could be loaded.
pub type AdoptedNeed = (LayoutId, Batch, Option<Need>);

impl ClusterState {
    /// The graphs whose adopted checkpoints a leader in `generation` is to measure.
    ///
    /// Once that has begun, only those are left whose files could not be loaded. They have no nodes until they can.
    pub fn unmeasured_adoptions(&self, generation: u16) -> Vec<LayoutId> {
        let is_due = |&id: &LayoutId| {
            let needs = &self.layout_state(id).needs;
            // The log has the needs of published jobs.
            let is_news = needs.is_guess && self.stable(id) >= self.newest(id);
            is_news
                && self.placement().measures[&id].has_checkpoint()
                && (self.recovery_number() < generation || needs.is_unknown())
        };
        self.graphs().filter(is_due).collect()
    }

    /// The memory in which `node` may load a file to measure it. No cell runs before `generation` has begun.
    pub fn room_to_measure(&self, node: NodeId, generation: u16) -> u64 {
        let Some(member) = self.placement_state.members.get(&node) else { return 0 };
        match self.recovery_number() < generation {
            true => member.budget.work_bytes,
            false => member.quota_bytes().saturating_sub(self.reservations().on(member)),
        }
    }

    /// Notes what a leader in `generation` has `found`, and takes cells from the nodes that they overfill.
    ///
    /// The graphs that are to be `dropped` go first. Then come those that have grown the most in the lost history, as it is they
    /// that have taken the room of others.
    pub(crate) fn fit_adopted(&mut self, generation: u16, found: &[AdoptedNeed], dropped: &[LayoutId]) {
        let (due, mut measured) = (self.unmeasured_adoptions(generation), Vec::new());
        let (before, goes_by_growth) = (self.reservations(), self.has_format_16());
        for &(id, batch, need) in found {
            if due.contains(&id) && self.stable(id) == batch {
                self.layout_state_mut(id).needs.start_from(need);
                measured.push(id);
            }
        }
        let reservations = self.reservations();
        let growth = |id| goes_by_growth.then(|| reservations.of(id).saturating_sub(before.of(id)));
        for (node, mut member) in self.placement_state.members.clone() {
            // It has started anew, and runs nothing that was taken from it.
            (member.vacated, member.dropped) = Default::default();
            let mut cells = Vec::from_iter(member.tenants(Task::Run).filter(|it| measured.contains(&it.measure)));
            cells.sort_by_key(|cell| {
                Reverse((dropped.contains(&cell.measure), growth(cell.measure), reservations.of(cell.measure)))
            });
            for cell in cells {
                if reservations.on(&member) > member.quota_bytes() {
                    member.assignments.retain(|&held| held != cell);
                    self.placement_state.unseat(node, cell);
                }
            }
        }
    }

    /// Whether some cell of `measure` has no node.
    pub(crate) fn lacks_nodes(&self, measure: LayoutId) -> bool {
        self.placement().measures[&measure].replica_nodes.iter().any(Vec::is_empty)
    }
}
