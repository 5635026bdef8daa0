//! Keeping further cells off short disks.
//!
//! A copy's temporary files take the space of its node's next checkpoints, and a checkpoint that is pending keeps what it has taken.
//! The sizes here are guesses. So they count only once a node's cells have failed, and never for a node that is lost.
//! See journal/bugs/handover-fills-short-disks.md.

use std::collections::BTreeMap;

use roundhouse_model::{LayoutId, NodeId};

use crate::leader::Survey;
use crate::placement::member::Member;
use crate::{Assignment, Task};

impl Survey<'_> {
    /// Whether the cell of `assignment` had better go on failing where it is than join those of `member`, whose disk is short.
    pub(super) fn would_crowd(&self, (node, member): (NodeId, &Member), assignment: Assignment) -> bool {
        let placement_state = &self.cluster_state.placement_state;
        let is_cell = assignment.task == Task::Run && self.cluster_state.has(assignment.measure);
        let Some(usable_bytes) = self.usable_bytes(node).filter(|_| is_cell) else { return false };
        let (copy_bytes, running_bytes) = (self.copy_bytes(assignment.measure), self.running_bytes(member));
        let is_no_worse = |&holder: &NodeId| {
            placement_state.is_worker(holder)
                && self.fails_for_space(holder, assignment)
                && running_bytes + copy_bytes >= self.running_bytes(&placement_state.members[&holder])
        };
        running_bytes > copy_bytes / 2
            && usable_bytes < copy_bytes + self.chain_bytes(assignment.measure)
            && placement_state.holders(assignment).iter().any(is_no_worse)
    }

    /// A node whose spare copy of `assignment` should go at once, as its cells fail for space. The nodes have the work of `members`.
    ///
    /// To wait until another copy has caught up could take for ever, as that needs the messages of those cells.
    pub(in crate::leader) fn overcrowded_holder(
        &self,
        assignment: Assignment,
        members: &BTreeMap<NodeId, Member>,
    ) -> Option<NodeId> {
        let placement_state = &self.cluster_state.placement_state;
        let holders = placement_state.holders(assignment);
        let copies = self.cluster_state.layout_state(assignment.measure).policy.copies;
        let running_bytes = |node| self.running_bytes(&members[&node]);
        let takes_over = |other, node| {
            other != node
                && self.is_live(other)
                && placement_state.is_worker(other)
                && members[&other].assignments.contains(&assignment)
                && !self.lacks_chain(other, assignment)
                && running_bytes(other) <= running_bytes(node)
        };
        holders.iter().copied().filter(|_| assignment.task == Task::Run && holders.len() > copies).find(|&node| {
            self.fails_for_space(node, assignment)
                && 2 * running_bytes(node) > 3 * self.copy_bytes(assignment.measure)
                && holders.iter().filter(|&&other| takes_over(other, node)).count() >= copies
        })
    }

    /// The files of cells that have failed have just been freed, and so count as yet to come.
    fn fails_for_space(&self, node: NodeId, assignment: Assignment) -> bool {
        let member = &self.cluster_state.placement_state.members[&node];
        let needed_bytes = || self.running_bytes(member) + self.largest_bytes(assignment.measure);
        self.is_degraded(node) && self.usable_bytes(node).is_some_and(|bytes| bytes < needed_bytes())
    }

    /// About what the temporary files of one cell of `measure` take.
    fn copy_bytes(&self, measure: LayoutId) -> u64 {
        let reported_bytes = Some(self.roll.disks.temporary_bytes_max).filter(|&bytes| bytes > 0);
        self.chain_bytes(measure).min(reported_bytes.unwrap_or(u64::MAX))
    }

    fn running_bytes(&self, member: &Member) -> u64 {
        member.assignments.iter().filter(|it| it.task == Task::Run).map(|it| self.copy_bytes(it.measure)).sum()
    }
}
