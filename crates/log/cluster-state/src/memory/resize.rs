//! Changing how much memory nodes have.

use roundhouse_model::NodeId;
use roundhouse_plan::budget::Budget;
use roundhouse_protocol::{NodeEntry, Roles};

use crate::ClusterState;
use crate::memory::reservations::Reservations;

/// A node, its new cap in bytes, and how it divides that.
pub type Resized = (NodeId, u64, Budget);

impl ClusterState {
    /// The members, without the role of worker if they are being drained.
    pub fn staying_members(&self) -> Vec<NodeEntry> {
        let roles = |node: &NodeEntry| Roles { worker: self.placement_state.is_worker(node.id), ..node.roles };
        self.placement().nodes.iter().map(|node| NodeEntry { roles: roles(node), ..node.clone() }).collect()
    }

    /// Whether `node` keeps memory for the log.
    pub fn has_room_for_log(&self, node: NodeId) -> bool {
        self.placement_state.members.get(&node).is_some_and(|member| member.budget.log_bytes > 0)
    }

    /// Whether the cells on each of `nodes` fit its new memory.
    pub fn can_resize(&self, nodes: &[Resized]) -> bool {
        self.fits(nodes.iter().map(|&(node, _, budget)| (node, budget)), &self.reservations())
    }

    /// Whether each node would have room for its `reservations` with another budget. More room than now always counts as enough.
    pub(crate) fn fits(
        &self,
        mut budgets: impl Iterator<Item = (NodeId, Budget)>,
        reservations: &Reservations,
    ) -> bool {
        budgets.all(|(node, budget)| {
            let member = self.placement_state.members.get(&node);
            member.is_none_or(|member| {
                reservations.on(member).min(member.quota_bytes()) <= member.quota_bytes_with(budget)
            })
        })
    }

    /// Gives all `nodes` their new memory if their cells fit it, and says whether they do.
    pub(crate) fn resize(&mut self, nodes: &[Resized]) -> bool {
        let can_resize = self.can_resize(nodes);
        nodes
            .iter()
            .filter(|_| can_resize)
            .for_each(|&(node, bytes, budget)| self.placement_state.resize(node, bytes, budget));
        self.yield_spare_room();
        can_resize
    }
}
