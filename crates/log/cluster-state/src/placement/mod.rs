//! The members, and who does which work: the placement, and the same again by node.

pub(crate) mod fences;
mod idle;
pub(crate) mod member;
mod replicas;
pub(crate) mod resilience;
mod votes;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use roundhouse_model::{LayoutId, NodeId, Since};
use roundhouse_plan::Plan;
use roundhouse_plan::budget::Budget;
use roundhouse_protocol::{AdminError, LayoutPlacement, Migration, NodeEntry, Placement, Roles};
use serde::{Deserialize, Serialize};

use self::member::{Assignment, Member, Task};
use crate::ClusterState;
use crate::limits::NODES_MAX;
use crate::memory::reservations::Reservations;

/// One step of a change of placement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Move {
    /// Gives a node an assignment, if it still has the room.
    Give(NodeId, Assignment),
    /// Takes an assignment from a node. The room stays taken until a [`Move::Release`].
    Take(NodeId, Assignment),
    /// Frees the room of what had been taken from a node by the placement of this version, on which it has acted.
    Release(NodeId, u64),
    /// The same for a node that is not heard from, behind a [fence](crate::Fences).
    Reclaim(NodeId),
    /// Ends a drained node's time as a worker.
    Dismiss(NodeId),
    /// Notes that the cell which a node has just been given only evens out the load, as no worker is missing.
    NoteBalance(NodeId),
}

/// A change of members.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Membership {
    /// Adds a node.
    Join(NodeEntry, Budget),
    /// Starts moving all work off a worker.
    Drain(NodeId),
    /// Notes that a node no longer votes or serves clients, and drains it if the cluster can spare it.
    LeaveLog(NodeId),
    /// Notes that the log has grown to this many voters, so that every checkpoint gets as many copies.
    Replicate(usize),
    /// Notes which dead log node is about to lose its vote. From format 16.
    Lend(NodeId),
    /// Gives a member the address, machine and zone of this entry. From format 16.
    Relocate(NodeEntry),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PlacementState {
    pub placement: Arc<Placement>,
    pub members: BTreeMap<NodeId, Member>,
    /// On how many nodes a checkpoint must be.
    pub replicas: usize,
    /// The nodes that have left the log, or were withdrawn before they came. A late request must not bring them back.
    retired: BTreeSet<NodeId>,
    /// The log node that was the last to lose its vote.
    #[serde(with = "Since::<16>")]
    lender: Option<NodeId>,
}

impl PlacementState {
    pub fn new(plan: &Plan, measure_count: usize) -> Self {
        let placement = Arc::new(plan.first_placement(measure_count));
        let members = placement.nodes.iter().map(|node| (node.id, Member::new(plan.budget_for(node)))).collect();
        let mut placement_state =
            Self { placement, members, replicas: plan.replicas(), retired: BTreeSet::new(), lender: None };
        for assignment in placement_state.assignments().collect::<Vec<_>>() {
            for node in placement_state.holders(assignment).to_vec() {
                let member = placement_state.members.get_mut(&node).expect("the plan seats only members");
                member.give(assignment);
                if assignment.task == Task::Run {
                    member.first_cells.push(assignment);
                }
            }
        }
        placement_state
    }

    /// Every assignment: for each measure its cells, its relays and its checkpoints.
    pub fn assignments(&self) -> impl Iterator<Item = Assignment> {
        self.placement.measures.iter().flat_map(|(&measure, placement)| {
            let tasks = [
                (Task::Run, &placement.replica_nodes),
                (Task::Relay, &placement.relays),
                (Task::Keep, &placement.checkpoint_replicas),
            ];
            tasks.into_iter().flat_map(move |(task, lists)| {
                (0..lists.len() as u16).map(move |number| Assignment { measure, task, number })
            })
        })
    }

    /// Whether there is such an assignment. There is not if its graph has been dropped, or its layout stopped.
    fn has_assignment(&self, assignment: Assignment) -> bool {
        self.placement
            .measures
            .get(&assignment.measure)
            .is_some_and(|part| assignment.task == Task::Keep || !part.replica_nodes.is_empty())
    }

    /// The nodes that have `assignment`.
    pub fn holders(&self, assignment: Assignment) -> &[NodeId] {
        let placement = &self.placement.measures[&assignment.measure];
        match assignment.task {
            Task::Run => &placement.replica_nodes[assignment.index()],
            Task::Relay => &placement.relays[assignment.index()],
            Task::Keep => &placement.checkpoint_replicas[assignment.index()],
        }
    }

    /// Whether `assignment` is a cell that runs on some node that the first placement did not give it to.
    pub fn is_away_from_home(&self, assignment: Assignment) -> bool {
        assignment.task == Task::Run
            && self.holders(assignment).iter().any(|node| !self.members[node].first_cells.contains(&assignment))
    }

    pub fn entry(&self, node: NodeId) -> Option<&NodeEntry> {
        self.placement.nodes.binary_search_by_key(&node, |entry| entry.id).ok().map(|at| &self.placement.nodes[at])
    }

    /// Whether `node` may be given work.
    pub fn is_worker(&self, node: NodeId) -> bool {
        self.entry(node).is_some_and(|entry| entry.roles.worker) && !self.members[&node].is_draining
    }

    /// One measure's part of the next version of the placement.
    pub fn edit(&mut self, measure: LayoutId) -> &mut LayoutPlacement {
        self.next_placement().measures.get_mut(&measure).expect("the graph is in the catalogue")
    }

    /// The catalogue of the next version of the placement, which every node is then sent whole.
    pub fn edit_catalogue(&mut self) -> &mut BTreeMap<LayoutId, LayoutPlacement> {
        let placement = self.next_placement();
        placement.members_version = placement.version;
        &mut placement.measures
    }

    /// Adds a graph whose `part` of the placement names no nodes yet, and gives out its `assignments`.
    pub fn add_graph(
        &mut self,
        measure: LayoutId,
        part: LayoutPlacement,
        assignments: impl Iterator<Item = (NodeId, Assignment)>,
    ) {
        self.next_placement().next_measure = measure.next();
        self.edit_catalogue().insert(measure, part);
        for (node, assignment) in assignments {
            let mut member = self.members[&node].clone();
            member.give(assignment);
            member.first_cells.extend((assignment.task == Task::Run).then_some(assignment));
            self.reassign(node, member, assignment);
        }
        self.forget_moves(measure);
    }

    /// Takes a graph's assignments from all. What its cells have of `reservations` stays taken until a [`Move::Release`].
    pub fn remove_graph(&mut self, measure: LayoutId, reservations: &Reservations) {
        self.forget_moves(measure);
        self.edit_migrations().retain(|migration| migration.from != measure);
        self.edit_catalogue().remove(&measure);
        for member in self.members.values_mut() {
            let taken_bytes = reservations.on(member);
            member.forget(measure);
            if reservations.on(member) < taken_bytes {
                member.dropped.push((self.placement.version, taken_bytes - reservations.on(member)));
            }
        }
    }

    /// The same, except that the graph stays in the catalogue, and its checkpoints on their nodes.
    pub fn keep_only_checkpoints(&mut self, measure: LayoutId, reservations: &Reservations) {
        let part = LayoutPlacement {
            replica_nodes: Vec::new(),
            relays: Vec::new(),
            ..self.placement.measures[&measure].clone()
        };
        self.remove_graph(measure, reservations);
        for (number, checkpoint_replicas) in (0..).zip(&part.checkpoint_replicas) {
            for &node in checkpoint_replicas {
                self.members
                    .entry(node)
                    .and_modify(|member| member.give(Assignment { measure, task: Task::Keep, number }));
            }
        }
        self.edit_catalogue().insert(measure, part);
    }

    /// Takes the cells and relays of `measure` from all, and leaves its checkpoints.
    pub fn stop_graph(&mut self, measure: LayoutId) {
        self.forget_moves(measure);
        let part = self.edit(measure);
        (part.replica_nodes, part.relays) = (Vec::new(), Vec::new());
        for member in self.members.values_mut() {
            for assignment in
                member.assignments.clone().into_iter().filter(|it| it.measure == measure && it.task != Task::Keep)
            {
                member.take(assignment);
                member.vacated_version = self.placement.version;
            }
        }
    }

    /// Takes a cell from a node that has not started it, even if no other has it.
    pub fn unseat(&mut self, node: NodeId, cell: Assignment) {
        let mut member = self.members[&node].clone();
        member.assignments.retain(|&held| held != cell);
        self.reassign(node, member, cell);
    }

    /// The migrations of the next version of the placement, which every node is then sent whole.
    pub fn edit_migrations(&mut self) -> &mut Vec<Migration> {
        self.edit_catalogue();
        &mut Arc::make_mut(&mut self.placement).migrations
    }

    /// The next version of the placement, which every node is then sent whole.
    pub fn edit_whole(&mut self) -> &mut Placement {
        self.edit_catalogue();
        Arc::make_mut(&mut self.placement)
    }

    /// Has the numbers of graphs go on from `next`, unless they are past it.
    pub fn skip_to(&mut self, next: LayoutId) {
        self.edit_catalogue();
        Arc::make_mut(&mut self.placement).next_measure = self.placement.next_measure.max(next);
    }

    /// Gives a node another cap on its memory.
    pub fn resize(&mut self, node: NodeId, memory_bytes: u64, budget: Budget) {
        self.edit_members().iter_mut().filter(|entry| entry.id == node).for_each(|it| it.memory_bytes = memory_bytes);
        self.members.entry(node).and_modify(|member| member.budget = budget);
    }

    /// No amendment reaches back past a change of the catalogue, so none needs these.
    fn forget_moves(&mut self, measure: LayoutId) {
        let placement = self.next_placement();
        placement.moved_versions.retain(|&(moved, _), _| moved != measure);
        placement.members_version = placement.version;
    }

    /// The members of the next version of the placement.
    fn edit_members(&mut self) -> &mut Vec<NodeEntry> {
        let placement = self.next_placement();
        placement.members_version = placement.version;
        &mut placement.nodes
    }

    fn next_placement(&mut self) -> &mut Placement {
        let placement = Arc::make_mut(&mut self.placement);
        placement.version += 1;
        placement
    }

    /// Replaces a member, and brings the placement's lists for `assignment` into line with it.
    fn reassign(&mut self, node: NodeId, mut member: Member, assignment: Assignment) {
        let placement = self.next_placement();
        let version = placement.version;
        if member.vacated.contains(&assignment) {
            member.vacated_version = version;
        }
        placement.moved_versions.insert((assignment.measure, assignment.sender()), placement.version);
        let placement = placement.measures.get_mut(&assignment.measure).expect("the graph is in the catalogue");
        let lists = match assignment.task {
            Task::Relay => vec![(Task::Relay, &mut placement.relays)],
            Task::Keep if placement.replica_nodes.is_empty() => vec![(Task::Keep, &mut placement.checkpoint_replicas)],
            Task::Run | Task::Keep => {
                vec![(Task::Run, &mut placement.replica_nodes), (Task::Keep, &mut placement.checkpoint_replicas)]
            }
        };
        for (task, lists) in lists {
            let holders = &mut lists[assignment.index()];
            if !member.assignments.contains(&assignment.with(task)) {
                holders.retain(|&holder| holder != node);
                member.given_versions.retain(|&(given, _)| given != assignment.with(task));
            } else if !holders.contains(&node) {
                holders.push(node);
                member.given_versions.push((assignment.with(task), version));
            }
        }

        self.members.insert(node, member);
    }

    /// Whether the cluster would make `change`.
    pub fn check(&self, change: &Membership) -> Result<(), AdminError> {
        match change {
            Membership::Join(new, _) => {
                let rival = self.placement.nodes.iter().find(|node| node.id == new.id);
                match rival {
                    // One that is still being drained may stay as a worker.
                    _ if self.retired.contains(&new.id) && (new.roles.log || rival.is_none()) => {
                        Err(AdminError::CalledOff(new.id))
                    }
                    Some(rival) if rival != new => Err(AdminError::Taken(new.id)),
                    None if new.roles == Roles::default() => Err(AdminError::Roles),
                    None if self.members.len() >= NODES_MAX => Err(AdminError::TooManyNodes),
                    _ => Ok(()),
                }
            }
            &Membership::Drain(node) => {
                let others = self.members.keys().filter(|&&other| other != node && self.is_worker(other));
                if others.count() < self.replicas {
                    Err(AdminError::TooFewWorkers(self.replicas as u32))
                } else {
                    Ok(())
                }
            }
            Membership::LeaveLog(_) | Membership::Replicate(_) | Membership::Lend(_) | Membership::Relocate(_) => {
                Ok(())
            }
        }
    }

    pub fn enrol(&mut self, change: &Membership) -> Result<(), AdminError> {
        self.check(change)?;
        match change {
            Membership::Join(new, budget) => {
                if let Err(at) = self.placement.nodes.binary_search_by_key(&new.id, |entry| entry.id) {
                    self.edit_members().insert(at, new.clone());
                }
                self.members.entry(new.id).or_insert_with(|| Member::new(*budget)).is_draining = false;
            }
            &Membership::Drain(node) if self.is_worker(node) => {
                self.members.entry(node).and_modify(|member| member.is_draining = true);
            }
            Membership::Drain(_) => {}
            &Membership::Lend(owner) => self.lender = Some(owner),
            Membership::Relocate(new) => {
                for entry in self.edit_members().iter_mut().filter(|entry| entry.id == new.id) {
                    *entry = NodeEntry { roles: entry.roles, memory_bytes: entry.memory_bytes, ..new.clone() };
                }
            }
            &Membership::Replicate(count) => self.replicas = self.replicas.max(count),
            &Membership::LeaveLog(node) => {
                self.retired.insert(node);
                self.drop_role(node, |roles| (roles.log, roles.gateway) = (false, false));
                // With too few workers it stays one, and the cluster is unhealthy until it returns or one is added.
                self.enrol(&Membership::Drain(node)).ok();
            }
        }
        Ok(())
    }

    /// Takes a role from a node, and forgets the node if that was its last.
    fn drop_role(&mut self, node: NodeId, drop: fn(&mut Roles)) {
        let Ok(at) = self.placement.nodes.binary_search_by_key(&node, |entry| entry.id) else { return };
        let nodes = self.edit_members();
        drop(&mut nodes[at].roles);
        if nodes[at].roles == Roles::default() {
            nodes.remove(at);
            self.members.remove(&node);
        }
    }
}

impl ClusterState {
    /// Makes a move, unless something has changed since the leader chose it that makes it unsafe.
    pub(crate) fn make_move(&mut self, step: Move) {
        let (Move::Give(node, _)
        | Move::Take(node, _)
        | Move::Release(node, _)
        | Move::Reclaim(node)
        | Move::Dismiss(node)
        | Move::NoteBalance(node)) = step;
        let Some(mut member) = self.placement_state.members.get(&node).cloned() else { return };
        match step {
            Move::Give(_, assignment)
                if self.placement_state.is_worker(node) && self.placement_state.has_assignment(assignment) =>
            {
                member.give(assignment);
                if assignment.task == Task::Run {
                    (member.given_cell_ms, member.is_given_for_balance) = (Some(self.now_ms), false);
                }
                if assignment.task == Task::Keep || self.reservations().on(&member) <= member.quota_bytes() {
                    self.placement_state.reassign(node, member, assignment);
                }
            }
            Move::Take(_, assignment) if member.assignments.contains(&assignment) => {
                let (needed, is_bound) = match assignment.task {
                    Task::Keep => {
                        (self.placement_state.replicas, member.assignments.contains(&assignment.with(Task::Run)))
                    }
                    Task::Run | Task::Relay => (self.layout_state(assignment.measure).policy.copies, false),
                };
                if self.placement_state.holders(assignment).len() > needed && !is_bound {
                    self.note_stray(assignment, node);
                    member.take(assignment);
                    self.placement_state.reassign(node, member, assignment);
                }
            }
            Move::Release(_, version) => {
                member.vacated.retain(|_| version < member.vacated_version);
                member.dropped.retain(|&(dropped_in, _)| version < dropped_in);
                self.placement_state.members.insert(node, member);
            }
            Move::Reclaim(_) => {
                let version = member.owed_versions().max().unwrap_or(0);
                self.fence(version);
                self.make_move(Move::Release(node, version));
            }
            Move::Dismiss(_) if member.is_draining && member.assignments.is_empty() => {
                self.placement_state.members.insert(node, Member::new(member.budget));
                self.placement_state.drop_role(node, |roles| roles.worker = false);
            }
            Move::NoteBalance(_) if member.given_cell_ms == Some(self.now_ms) => {
                self.placement_state.members.insert(node, Member { is_given_for_balance: true, ..member });
            }
            _ => {}
        }
    }

    /// Whether some cell takes room both on the node that it is leaving and on another.
    pub fn is_cell_in_transit(&self) -> bool {
        let has_spare = |(&id, part): (_, &LayoutPlacement)| {
            part.replica_nodes.iter().any(|replica_nodes| replica_nodes.len() > self.layout_state(id).policy.copies)
        };
        self.placement().measures.iter().any(has_spare)
            || self
                .placement_state
                .members
                .values()
                .any(|member| member.vacated.iter().any(|assignment| assignment.task == Task::Run))
    }
}
