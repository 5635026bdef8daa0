//! Changing how many replicas a graph has, on the layout that it is on.

use roundhouse_model::{FormatVersion, LayoutId};

use crate::{ClusterState, Move, Task};

impl ClusterState {
    /// Whether the log may hold a [`Command::SetReplicas`](crate::Command::SetReplicas).
    pub(crate) fn can_set_replicas(&self) -> bool {
        self.format() >= FormatVersion(17)
    }

    /// Has each of `measures` run on `copies` nodes from now on, and makes the `moves` that start new replicas.
    ///
    /// The leader's upkeep drops any that are left over, and starts any that have found no room.
    pub(crate) fn set_replicas(&mut self, measures: &[LayoutId], copies: usize, moves: &[Move]) {
        for id in measures.iter().filter(|&&id| self.has(id)).copied().collect::<Vec<_>>() {
            self.layout_state_mut(id).policy.copies = copies.max(1);
        }
        for &step in moves {
            let Move::Give(node, assignment) = step else { continue };
            let Some(before) = self.placement_state.members.get(&node) else { continue };
            let crowding = (before.given_cell_ms, before.is_given_for_balance);
            self.make_move(step);
            // The replica is at home there. No fault has brought it, so it is no excuse for being full.
            self.placement_state.members.entry(node).and_modify(|member| {
                (member.given_cell_ms, member.is_given_for_balance) = crowding;
                let is_new = member.assignments.contains(&assignment) && !member.first_cells.contains(&assignment);
                member.first_cells.extend((is_new && assignment.task == Task::Run).then_some(assignment));
            });
        }
    }
}
