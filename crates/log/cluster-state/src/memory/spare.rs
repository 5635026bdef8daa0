//! Keeping room spare for the work of any one node.
//!
//! Without it, a graph whose cell has no peer replica publishes nothing while that cell's node is away. So an insert or a new graph
//! is refused if the others could then not take some node's cells over. A node that is away counts as if it were back, and empty.
//!
//! The rule is off until the leader finds that the cluster has that room. So an older log replays with its old verdicts, and
//! a cluster that was fuller when it was upgraded goes on as before, with a warning.
//! So it does after an operator has needed the room: to restore a graph, to drain a node or to lower memory.

use std::collections::BTreeMap;

use roundhouse_model::NodeId;

use crate::memory::needs::Depth;
use crate::memory::reservations::Reservations;
use crate::placement::member::Member;
use crate::placement::resilience::Hosts;
use crate::{Assignment, ClusterState, Command, Task};

impl ClusterState {
    /// The entry that begins or ends the rule, if one is due. The configuration says whether it `is_wanted`.
    pub fn spare_room_change(&self, is_wanted: bool) -> Option<Command> {
        let has_others =
            self.placement_state.members.keys().filter(|&&node| self.placement_state.is_worker(node)).nth(1).is_some();
        let goes_on = self.keeps_spare_room && !self.placement_state.members.values().any(|member| member.is_draining);
        let is_kept = is_wanted && has_others && (goes_on || self.has_spare_room(&self.reservations()));
        (is_kept != self.keeps_spare_room).then_some(Command::KeepSpareRoom(is_kept))
    }

    /// What to tell an operator if the graphs are too large to be served without some node.
    pub fn spare_room_warning(&self) -> Option<String> {
        let node =
            self.indispensable(&self.placement_state.members, &self.reservations_bytes(Depth::Settled, None, true))?;
        (self.placement_state.members.len() > 1 && !self.is_cell_in_transit() && !self.is_moving()).then(|| {
            format!(
                "a graph would publish nothing while node {node} is away, as the others have no room for its cells: add nodes, \
                 give them more memory, or delete edges"
            )
        })
    }

    /// Whether the rule is in force, and would be broken by `reservations`.
    pub(crate) fn takes_spare_room(&self, reservations: &Reservations) -> bool {
        self.keeps_spare_room && !self.has_spare_room(reservations)
    }

    /// Whether the rule is in force, and broken by where the cells and relays have come to be.
    pub fn has_lost_spare_room(&self) -> bool {
        self.takes_spare_room(&self.reservations_bytes(Depth::Settled, None, true))
    }

    /// Whether it is broken only by the room that is kept for replays, which checkpoints would free.
    pub fn lacks_spare_room_until_a_checkpoint(&self) -> bool {
        self.takes_spare_room(&self.reservations())
            && !self.takes_spare_room(&self.reservations_bytes(Depth::Reserved, None, true))
    }

    /// Notes that `assignment` is about to leave `node`, unless that only stood in for another which still has it.
    pub(crate) fn note_stray(&mut self, assignment: Assignment, node: NodeId) {
        if self.keeps_spare_room && self.has_format_16() && assignment.task != Task::Keep {
            let copies = self.layout_state(assignment.measure).policy.copies;
            if self.placement_state.holders(assignment).iter().take(copies).any(|&holder| holder == node) {
                self.strays.entry(assignment).or_insert(node);
            }
        }
    }

    /// Forgets where the cells and relays came from, if there is spare room with them where they are.
    pub(crate) fn forget_strays(&mut self) {
        if !self.strays.is_empty() && !self.is_cell_in_transit() && !self.has_lost_spare_room() {
            self.strays.clear();
        }
        self.strays.retain(|assignment, _| self.states.layouts.contains_key(&assignment.measure));
    }

    /// Ends the rule if an operator has just taken the room.
    pub(crate) fn yield_spare_room(&mut self) {
        self.keeps_spare_room = self.keeps_spare_room && self.has_spare_room(&self.reservations());
    }

    fn has_spare_room(&self, reservations: &Reservations) -> bool {
        self.indispensable(&self.placement_state.members, reservations).is_none()
    }

    /// One of `members` that has the only copies of more work than the others could take over.
    pub(crate) fn indispensable(
        &self,
        members: &BTreeMap<NodeId, Member>,
        reservations: &Reservations,
    ) -> Option<NodeId> {
        self.takeover_shortages(members, reservations).find_map(|(node, bytes)| (bytes > 0).then_some(node))
    }

    /// What `members` lack of the room that the rule asks for, if it is in force.
    pub(crate) fn spare_shortage(&self, members: &BTreeMap<NodeId, Member>, reservations: &Reservations) -> u64 {
        match self.keeps_spare_room {
            true => self.takeover_shortages(members, reservations).map(|it| it.1).fold(0, u64::saturating_add),
            false => 0,
        }
    }

    /// Each of `members`, with what the others lack to take over from it.
    fn takeover_shortages<'a>(
        &'a self,
        members: &'a BTreeMap<NodeId, Member>,
        reservations: &'a Reservations,
    ) -> impl Iterator<Item = (NodeId, u64)> {
        let hosts = Hosts::new(self, members, reservations, |_| true);
        members.iter().map(move |(&node, member)| {
            let homes = hosts.rehome(node, self.only_copies(members, member));
            (node, homes.filter_map(|(_, home)| home.err()).fold(0, u64::saturating_add))
        })
    }

    /// By how much `reservations` could grow on every node, and surely leave the spare room.
    pub(super) fn sure_spare_bytes(&self, reservations: &Reservations) -> u64 {
        let members = &self.placement_state.members;
        let hosts = Hosts::new(self, members, reservations, |_| true);
        let costs = members.values().map(|it| it.budget.cell_overhead_bytes.max(it.budget.relay_bytes));
        let overhead_bytes = costs.max().unwrap_or(0);
        let slack = |(&node, member)| hosts.sure_slack_bytes(node, self.only_copies(members, member), overhead_bytes);
        members.iter().map(slack).min().unwrap_or(0)
    }

    /// The assignments of `member` that have no peer replica.
    fn only_copies<'a>(
        &'a self,
        members: &'a BTreeMap<NodeId, Member>,
        member: &'a Member,
    ) -> impl Iterator<Item = Assignment> {
        // A graph that is being created has no layout state yet.
        member.assignments.iter().copied().filter(|assignment| match self.states.layouts.get(&assignment.measure) {
            Some(layout_state) => layout_state.policy.copies == 1,
            None => members.values().filter(|member| member.assignments.contains(assignment)).count() == 1,
        })
    }
}
