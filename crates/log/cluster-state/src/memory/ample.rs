//! Whether the cluster has the room to give one more graph the exact method.
//!
//! That method takes several times the memory, and graphs give it back one at a time, while a writer waits. So a few graphs may
//! always have it, and many only while the cluster is at most half full. See journal/bugs/many-matchings-load-slowly.md.

use roundhouse_model::LayoutId;
use roundhouse_plan::budget::MIB;
use roundhouse_plan::{Plan, SecondReplica};
use roundhouse_rounds::Method;

use crate::ClusterState;

/// So many graphs can all leave the exact method before the first of them is due to return.
const FEW_GRAPHS_MAX: usize = 12;
/// Graphs are often all created before any is loaded. So a creation expects each exact one to come to at least this.
const EXPECTED_BYTES: u64 = 32 * MIB;

impl ClusterState {
    /// Whether a new graph may start with the exact method, among the workers of `plan`.
    pub(crate) fn has_room_for_new_exact(&self, plan: &Plan) -> bool {
        let expected_bytes = |id| match self.placement().measures[&id].graph.layout.method {
            // Runs with manual batches must agree, however far their jobs have come.
            _ if self.is_manual => EXPECTED_BYTES,
            Method::Exact => self.layout_state(id).state_bytes().max(EXPECTED_BYTES),
            _ => self.layout_state(id).state_bytes(),
        };
        self.graphs().count() < FEW_GRAPHS_MAX || self.is_ample(plan, expected_bytes)
    }

    /// Whether the graphs are so few that any of them may return to the exact method, however full the cluster is.
    pub(crate) fn has_few_graphs(&self) -> bool {
        self.graphs().count() <= FEW_GRAPHS_MAX
    }

    /// Whether the graphs take at most half of the room that inserts could use, if one replica of each takes its `bytes`.
    pub(crate) fn is_ample(&self, plan: &Plan, bytes: impl Fn(LayoutId) -> u64) -> bool {
        let workers = self.staying_members().into_iter().filter(|node| node.roles.worker);
        let mut rooms = Vec::from_iter(workers.map(|node| plan.budget_for(&node).quota_bytes(0, 0)));
        rooms.sort_unstable();
        if plan.cluster().keeps_spare_room() && rooms.len() > 1 {
            rooms.pop();
        }
        // Any other second replica goes before a graph loses its method.
        let are_replicas_fixed = self.second_replica(plan) == SecondReplica::Fixed;
        let copies = |id| if are_replicas_fixed { self.layout_state(id).policy.copies as u64 } else { 1 };
        self.graphs().map(|id| bytes(id) * copies(id)).sum::<u64>() <= rooms.iter().sum::<u64>() / 2
    }
}
