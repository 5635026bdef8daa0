//! Which clusters give their matchings a second replica while they have the room.

use roundhouse_protocol::NodeEntry;

use crate::{Cluster, MATCHING, Plan, REPLICAS};

/// Smaller nodes hold cells so small that another takes one over in about a second.
pub(crate) const LARGE_NODE_BYTES: u64 = 1_000_000_000;

/// A second replica is added if its nodes and its graph's quota are then at most this full.
pub const GAINING_PERCENT_MAX: u64 = 60;

/// What a cluster does about a second replica that its layouts do not count on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SecondReplica {
    /// Every graph keeps the replicas that its layout was made with.
    Fixed,
    /// A matching has one while there is room.
    Wanted,
    /// A matching that has one gives it up.
    Unwanted,
}

impl Plan {
    /// The rule of the cluster that this plan has founded, now that it has `members`.
    ///
    /// Under manual batches no result has a deadline, so the CPU is saved.
    pub fn second_replica(&self, members: Vec<NodeEntry>) -> SecondReplica {
        let Cluster { replicas, twins, manual_batches, .. } = self.cluster;
        let large_count = members.iter().filter(|it| it.roles.worker && it.memory_bytes >= LARGE_NODE_BYTES).count();
        let has_one = |plan: &Self| plan.policy(MATCHING).copies == 1;
        let is_suited = large_count >= REPLICAS && !manual_batches;
        match replicas.or(twins.map(|is_on| 1 + usize::from(is_on))) {
            Some(1) => SecondReplica::Unwanted,
            None if is_suited && has_one(&self.for_members(members)) => SecondReplica::Wanted,
            None if has_one(self) => SecondReplica::Unwanted,
            _ => SecondReplica::Fixed,
        }
    }
}
