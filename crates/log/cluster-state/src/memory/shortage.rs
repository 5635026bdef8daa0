//! The one measure by which placements are compared.
//!
//! A placement's *shortage* is the bytes that its nodes lack for some reservations: for their own cells, and to take over
//! those of any other. An insert fits just if there is none with it.

use std::collections::BTreeMap;

use roundhouse_model::{LayoutId, NodeId};
use roundhouse_protocol::Request;

use crate::memory::reservations::Reservations;
use crate::placement::member::Member;
use crate::{Assignment, ClusterState, Task};

impl ClusterState {
    /// What `members` lack for `request`, given the reservations [after and before it](Self::reservations_around).
    pub(crate) fn shortage_for(
        &self,
        request: &Request,
        members: &BTreeMap<NodeId, Member>,
        around: &[Reservations; 2],
    ) -> u64 {
        let own_bytes: u64 = members.values().map(|member| self.shortage_on(member, request, around)).sum();
        own_bytes + self.spare_shortage_for(request, members, around)
    }

    /// What they lack at `reservations` for each graph that `grows` to go on taking inserts.
    pub(crate) fn shortage(
        &self,
        members: &BTreeMap<NodeId, Member>,
        reservations: &Reservations,
        grows: impl Fn(LayoutId) -> bool,
    ) -> u64 {
        let with_margin = reservations.clone().with_margin();
        let hosts = members.values().filter(|member| member.tenants(Task::Run).any(|it| grows(it.measure)));
        let own_bytes: u64 = hosts.map(|member| with_margin.excess_bytes(member)).sum();
        own_bytes + self.spare_shortage(members, &self.with_reserves(reservations))
    }

    /// The members with only their cells and relays, once those that are on the move have left their old nodes.
    pub(crate) fn members_at_rest(&self) -> BTreeMap<NodeId, Member> {
        let stays = |node: NodeId, held: Assignment| {
            let (layout_state, holders) = (self.layout_state(held.measure), self.placement_state.holders(held));
            layout_state.is_halted || holders.iter().rev().take(layout_state.policy.copies).any(|&it| it == node)
        };
        let at_rest = |node, member: &Member| {
            let mut rested = Member::new(member.budget);
            rested
                .assignments
                .extend(member.assignments.iter().filter(|&&it| it.task != Task::Keep && stays(node, it)));
            rested
        };
        self.placement_state.members.iter().map(|(&node, member)| (node, at_rest(node, member))).collect()
    }
}
