//! The members, and who does which work: the board, and the same again by node.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use roundhouse_model::{CellId, MeasureId, NodeId};
use roundhouse_plan::Plan;
use roundhouse_plan::budget::Budget;
use roundhouse_protocol::{AdminError, Board, Handover, MeasureBoard, NodeEntry, Roles, Sender};
use serde::{Deserialize, Serialize};

use crate::Ledger;
use crate::limits::NODES_MAX;
use crate::room::Claims;

/// A kind of work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Task {
    /// Running a copy of a cell. A runner always keeps the cell's checkpoints too.
    Run,
    /// Running a copy of a diagonal's relay.
    Relay,
    /// Keeping a cell's checkpoints.
    Keep,
}

/// One piece of work, which several nodes may do at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Duty {
    /// Whose work.
    pub measure: MeasureId,
    /// What kind.
    pub task: Task,
    /// Which cell, or for a relay which diagonal.
    pub number: u16,
}

/// One step of a change of placement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Move {
    /// Gives a node a duty, if it still has the room.
    Give(NodeId, Duty),
    /// Takes a duty from a node. The room stays taken until a [`Move::Release`].
    Take(NodeId, Duty),
    /// Frees the room of what had been taken from a node by the board of this version, on which it has acted.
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
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Seats {
    pub board: Arc<Board>,
    pub members: BTreeMap<NodeId, Member>,
    /// On how many nodes a checkpoint must be.
    pub replicas: usize,
    /// The nodes that have left the log, or were withdrawn before they came. A late request must not bring them back.
    retired: BTreeSet<NodeId>,
}

/// One node's part of the board.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Member {
    pub budget: Budget,
    pub duties: Vec<Duty>,
    /// Duties that it may still be doing: a node that was cut off goes on with its cells, and they go on growing.
    pub vacated: Vec<Duty>,
    /// The board that last added to those.
    vacated_version: u64,
    /// The claims of the cells of dropped graphs that it may still be running, each after the board that dropped them.
    pub dropped: Vec<(u64, u64)>,
    /// The duties that it was given after the first board, and by which.
    given_versions: Vec<(Duty, u64)>,
    pub is_draining: bool,
    /// When it was last given a cell, unless that was at the start, or when a move left it with too many.
    pub given_cell_ms: Option<u64>,
    /// Whether no fault was the cause of that: see [`Move::NoteBalance`].
    pub is_given_for_balance: bool,
    /// The cells that the first board gave it.
    first_cells: Vec<Duty>,
}

impl Duty {
    pub(crate) fn index(self) -> usize {
        self.number.into()
    }

    /// The cell or the relay that it serves.
    fn sender(self) -> Sender {
        match self.task {
            Task::Run | Task::Keep => Sender::Cell(CellId(self.number)),
            Task::Relay => Sender::Relay(self.number),
        }
    }

    /// The duty of the same cell with another task.
    pub(crate) fn with(self, task: Task) -> Self {
        Self { task, ..self }
    }
}

impl Member {
    fn new(budget: Budget) -> Self {
        let (duties, vacated, given_versions, first_cells) = Default::default();
        Self {
            budget,
            duties,
            vacated,
            vacated_version: 0,
            dropped: Vec::new(),
            given_versions,
            is_draining: false,
            given_cell_ms: None,
            is_given_for_balance: false,
            first_cells,
        }
    }

    /// The duties of one kind that may be taking its memory.
    pub fn tenants(&self, task: Task) -> impl Iterator<Item = Duty> {
        self.duties.iter().chain(&self.vacated).copied().filter(move |duty| duty.task == task)
    }

    pub fn dropped_bytes(&self) -> u64 {
        self.dropped.iter().map(|&(_, bytes)| bytes).sum()
    }

    /// Whether so much room is about to come back that it may change where graphs fit.
    pub fn is_releasing_much(&self) -> bool {
        self.dropped_bytes() > self.room_bytes() / 8
    }

    /// The boards that it has yet to act on before all the room that was taken from it is free.
    pub fn owed_versions(&self) -> impl Iterator<Item = u64> {
        let vacated = (!self.vacated.is_empty()).then_some(self.vacated_version);
        self.dropped.iter().map(|&(version, _)| version).chain(vacated)
    }

    pub fn room_bytes(&self) -> u64 {
        self.room_bytes_with(self.budget)
    }

    /// Its room if it had `budget`.
    pub fn room_bytes_with(&self, budget: Budget) -> u64 {
        budget.room_bytes(self.tenants(Task::Run).count() as u64, self.tenants(Task::Relay).count() as u64)
    }

    /// When it was last given a cell, if it now has two of one measure, or another node's beside those of its own.
    pub fn crowded_since_ms(&self) -> Option<u64> {
        let has_sibling = |one: Duty| self.tenants(Task::Run).any(|other| other != one && other.measure == one.measure);
        let is_guest = |one: Duty| !self.first_cells.is_empty() && !self.first_cells.contains(&one);
        self.given_cell_ms.filter(|_| self.tenants(Task::Run).any(|one| has_sibling(one) || is_guest(one)))
    }

    /// The board since which it has had `duty`. An older pulse may tell of a copy that it has dropped in between.
    pub fn given_version(&self, duty: Duty) -> u64 {
        self.given_versions.iter().find(|&&(given, _)| given == duty).map_or(1, |&(_, version)| version)
    }

    /// Whether the first board gave it some cell of the same measure, but not this one.
    pub fn is_home_of_another(&self, duty: Duty) -> bool {
        !self.first_cells.contains(&duty) && self.first_cells.iter().any(|first| first.measure == duty.measure)
    }

    pub fn give(&mut self, duty: Duty) {
        self.vacated.retain(|&vacated| vacated != duty);
        if !self.duties.contains(&duty) {
            self.duties.push(duty);
        }
        if duty.task == Task::Run {
            self.give(duty.with(Task::Keep));
        }
    }

    /// Drops every trace of the duties of `measure`.
    pub fn forget(&mut self, measure: MeasureId) {
        let stays = |duty: &Duty| duty.measure != measure;
        [&mut self.duties, &mut self.vacated, &mut self.first_cells].into_iter().for_each(|list| list.retain(stays));
        self.given_versions.retain(|(duty, _)| stays(duty));
    }

    pub fn take(&mut self, duty: Duty) {
        self.duties.retain(|&held| held != duty);
        if duty.task != Task::Keep {
            self.vacated.push(duty);
        }
    }
}

impl Seats {
    pub fn new(plan: &Plan, measure_count: usize) -> Self {
        let board = Arc::new(plan.first_board(measure_count));
        let members = board.nodes.iter().map(|node| (node.id, Member::new(plan.budget_for(node)))).collect();
        let mut seats = Self { board, members, replicas: plan.replicas(), retired: BTreeSet::new() };
        for duty in seats.duties().collect::<Vec<_>>() {
            for node in seats.holders(duty).to_vec() {
                let member = seats.members.get_mut(&node).expect("the plan seats only members");
                member.give(duty);
                if duty.task == Task::Run {
                    member.first_cells.push(duty);
                }
            }
        }
        seats
    }

    /// Every duty: for each measure its cells, its relays and its checkpoints.
    pub fn duties(&self) -> impl Iterator<Item = Duty> {
        self.board.measures.iter().flat_map(|(&measure, board)| {
            let tasks = [(Task::Run, &board.runners), (Task::Relay, &board.relays), (Task::Keep, &board.keepers)];
            tasks.into_iter().flat_map(move |(task, lists)| {
                (0..lists.len() as u16).map(move |number| Duty { measure, task, number })
            })
        })
    }

    /// Whether there is such a duty. There is not if its graph has been dropped, or its layout stopped.
    fn has_duty(&self, duty: Duty) -> bool {
        self.board.measures.get(&duty.measure).is_some_and(|part| duty.task == Task::Keep || !part.runners.is_empty())
    }

    /// The nodes that have `duty`.
    pub fn holders(&self, duty: Duty) -> &[NodeId] {
        let board = &self.board.measures[&duty.measure];
        match duty.task {
            Task::Run => &board.runners[duty.index()],
            Task::Relay => &board.relays[duty.index()],
            Task::Keep => &board.keepers[duty.index()],
        }
    }

    /// Whether `duty` is a cell that runs on some node that the first board did not give it to.
    pub fn is_away_from_home(&self, duty: Duty) -> bool {
        duty.task == Task::Run && self.holders(duty).iter().any(|node| !self.members[node].first_cells.contains(&duty))
    }

    pub fn entry(&self, node: NodeId) -> Option<&NodeEntry> {
        self.board.nodes.binary_search_by_key(&node, |entry| entry.id).ok().map(|at| &self.board.nodes[at])
    }

    /// Whether `node` may be given work.
    pub fn is_worker(&self, node: NodeId) -> bool {
        self.entry(node).is_some_and(|entry| entry.roles.worker) && !self.members[&node].is_draining
    }

    /// One measure's part of the next version of the board.
    pub fn edit(&mut self, measure: MeasureId) -> &mut MeasureBoard {
        self.next_board().measures.get_mut(&measure).expect("the graph is in the catalogue")
    }

    /// The catalogue of the next version of the board, which every node is then sent whole.
    pub fn edit_catalogue(&mut self) -> &mut BTreeMap<MeasureId, MeasureBoard> {
        let board = self.next_board();
        board.members_version = board.version;
        &mut board.measures
    }

    /// Adds a graph whose `part` of the board names no nodes yet, and gives out its `duties`.
    pub fn add_graph(&mut self, measure: MeasureId, part: MeasureBoard, duties: impl Iterator<Item = (NodeId, Duty)>) {
        self.next_board().next_measure = measure.next();
        self.edit_catalogue().insert(measure, part);
        for (node, duty) in duties {
            let mut member = self.members[&node].clone();
            member.give(duty);
            member.first_cells.extend((duty.task == Task::Run).then_some(duty));
            self.reseat(node, member, duty);
        }
        self.forget_moves(measure);
    }

    /// Takes a graph's duties from all. What its cells have of `claims` stays taken until a [`Move::Release`].
    pub fn remove_graph(&mut self, measure: MeasureId, claims: &Claims) {
        self.forget_moves(measure);
        self.edit_handovers().retain(|handover| handover.from != measure);
        self.edit_catalogue().remove(&measure);
        for member in self.members.values_mut() {
            let claimed_bytes = claims.on(member);
            member.forget(measure);
            if claims.on(member) < claimed_bytes {
                member.dropped.push((self.board.version, claimed_bytes - claims.on(member)));
            }
        }
    }

    /// The same, except that the graph stays in the catalogue, and its checkpoints on their nodes.
    pub fn keep_only_checkpoints(&mut self, measure: MeasureId, claims: &Claims) {
        let part = MeasureBoard { runners: Vec::new(), relays: Vec::new(), ..self.board.measures[&measure].clone() };
        self.remove_graph(measure, claims);
        for (number, keepers) in (0..).zip(&part.keepers) {
            for &node in keepers {
                self.members.entry(node).and_modify(|member| member.give(Duty { measure, task: Task::Keep, number }));
            }
        }
        self.edit_catalogue().insert(measure, part);
    }

    /// Takes the cells and relays of `measure` from all, and leaves its checkpoints.
    pub fn stop_graph(&mut self, measure: MeasureId) {
        self.forget_moves(measure);
        let part = self.edit(measure);
        (part.runners, part.relays) = (Vec::new(), Vec::new());
        for member in self.members.values_mut() {
            for duty in member.duties.clone().into_iter().filter(|it| it.measure == measure && it.task != Task::Keep) {
                member.take(duty);
                member.vacated_version = self.board.version;
            }
        }
    }

    /// Takes a cell from a node that has not started it, even if no other has it.
    pub fn unseat(&mut self, node: NodeId, cell: Duty) {
        let mut member = self.members[&node].clone();
        member.duties.retain(|&held| held != cell);
        self.reseat(node, member, cell);
    }

    /// The handovers of the next version of the board, which every node is then sent whole.
    pub fn edit_handovers(&mut self) -> &mut Vec<Handover> {
        self.edit_catalogue();
        &mut Arc::make_mut(&mut self.board).handovers
    }

    /// The next version of the board, which every node is then sent whole.
    pub fn edit_whole(&mut self) -> &mut Board {
        self.edit_catalogue();
        Arc::make_mut(&mut self.board)
    }

    /// Has the numbers of graphs go on from `next`, unless they are past it.
    pub fn skip_to(&mut self, next: MeasureId) {
        self.edit_catalogue();
        Arc::make_mut(&mut self.board).next_measure = self.board.next_measure.max(next);
    }

    /// Gives a node another cap on its memory.
    pub fn resize(&mut self, node: NodeId, memory_bytes: u64, budget: Budget) {
        self.edit_members().iter_mut().filter(|entry| entry.id == node).for_each(|it| it.memory_bytes = memory_bytes);
        self.members.entry(node).and_modify(|member| member.budget = budget);
    }

    /// No amendment reaches back past a change of the catalogue, so none needs these.
    fn forget_moves(&mut self, measure: MeasureId) {
        let board = self.next_board();
        board.moved_versions.retain(|&(moved, _), _| moved != measure);
        board.members_version = board.version;
    }

    /// The members of the next version of the board.
    fn edit_members(&mut self) -> &mut Vec<NodeEntry> {
        let board = self.next_board();
        board.members_version = board.version;
        &mut board.nodes
    }

    fn next_board(&mut self) -> &mut Board {
        let board = Arc::make_mut(&mut self.board);
        board.version += 1;
        board
    }

    /// Replaces a member, and brings the board's lists for `duty` into line with it.
    fn reseat(&mut self, node: NodeId, mut member: Member, duty: Duty) {
        let board = self.next_board();
        let version = board.version;
        if member.vacated.contains(&duty) {
            member.vacated_version = version;
        }
        board.moved_versions.insert((duty.measure, duty.sender()), board.version);
        let board = board.measures.get_mut(&duty.measure).expect("the graph is in the catalogue");
        let lists = match duty.task {
            Task::Relay => vec![(Task::Relay, &mut board.relays)],
            Task::Keep if board.runners.is_empty() => vec![(Task::Keep, &mut board.keepers)],
            Task::Run | Task::Keep => vec![(Task::Run, &mut board.runners), (Task::Keep, &mut board.keepers)],
        };
        for (task, lists) in lists {
            let holders = &mut lists[duty.index()];
            if !member.duties.contains(&duty.with(task)) {
                holders.retain(|&holder| holder != node);
                member.given_versions.retain(|&(given, _)| given != duty.with(task));
            } else if !holders.contains(&node) {
                holders.push(node);
                member.given_versions.push((duty.with(task), version));
            }
        }

        self.members.insert(node, member);
    }

    /// Whether the cluster would make `change`.
    pub fn check(&self, change: &Membership) -> Result<(), AdminError> {
        match change {
            Membership::Join(new, _) => {
                let rival = self.board.nodes.iter().find(|node| node.id == new.id);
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
            Membership::LeaveLog(_) | Membership::Replicate(_) => Ok(()),
        }
    }

    pub fn enrol(&mut self, change: &Membership) -> Result<(), AdminError> {
        self.check(change)?;
        match change {
            Membership::Join(new, budget) => {
                if let Err(at) = self.board.nodes.binary_search_by_key(&new.id, |entry| entry.id) {
                    self.edit_members().insert(at, new.clone());
                }
                self.members.entry(new.id).or_insert_with(|| Member::new(*budget)).is_draining = false;
            }
            &Membership::Drain(node) if self.is_worker(node) => {
                self.members.entry(node).and_modify(|member| member.is_draining = true);
            }
            Membership::Drain(_) => {}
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
        let Ok(at) = self.board.nodes.binary_search_by_key(&node, |entry| entry.id) else { return };
        let nodes = self.edit_members();
        drop(&mut nodes[at].roles);
        if nodes[at].roles == Roles::default() {
            nodes.remove(at);
            self.members.remove(&node);
        }
    }
}

impl Ledger {
    /// Makes a move, unless something has changed since the leader chose it that makes it unsafe.
    pub(crate) fn make_move(&mut self, step: Move) {
        let (Move::Give(node, _)
        | Move::Take(node, _)
        | Move::Release(node, _)
        | Move::Reclaim(node)
        | Move::Dismiss(node)
        | Move::NoteBalance(node)) = step;
        let Some(mut member) = self.seats.members.get(&node).cloned() else { return };
        match step {
            Move::Give(_, duty) if self.seats.is_worker(node) && self.seats.has_duty(duty) => {
                member.give(duty);
                if duty.task == Task::Run {
                    (member.given_cell_ms, member.is_given_for_balance) = (Some(self.now_ms), false);
                }
                if duty.task == Task::Keep || self.claims().on(&member) <= member.room_bytes() {
                    self.seats.reseat(node, member, duty);
                }
            }
            Move::Take(_, duty) if member.duties.contains(&duty) => {
                let (needed, is_bound) = match duty.task {
                    Task::Keep => (self.seats.replicas, member.duties.contains(&duty.with(Task::Run))),
                    Task::Run | Task::Relay => (self.track(duty.measure).policy.copies, false),
                };
                if self.seats.holders(duty).len() > needed && !is_bound {
                    member.take(duty);
                    self.seats.reseat(node, member, duty);
                }
            }
            Move::Release(_, version) => {
                member.vacated.retain(|_| version < member.vacated_version);
                member.dropped.retain(|&(dropped_in, _)| version < dropped_in);
                self.seats.members.insert(node, member);
            }
            Move::Reclaim(_) => {
                let version = member.owed_versions().max().unwrap_or(0);
                self.fence(version);
                self.make_move(Move::Release(node, version));
            }
            Move::Dismiss(_) if member.is_draining && member.duties.is_empty() => {
                self.seats.members.insert(node, Member::new(member.budget));
                self.seats.drop_role(node, |roles| roles.worker = false);
            }
            Move::NoteBalance(_) if member.given_cell_ms == Some(self.now_ms) => {
                self.seats.members.insert(node, Member { is_given_for_balance: true, ..member });
            }
            _ => {}
        }
    }

    /// Whether some cell takes room both on the node that it is leaving and on another.
    pub(crate) fn is_cell_in_transit(&self) -> bool {
        let has_spare = |(&id, part): (_, &MeasureBoard)| {
            part.runners.iter().any(|runners| runners.len() > self.track(id).policy.copies)
        };
        self.board().measures.iter().any(has_spare)
            || self.seats.members.values().any(|member| member.vacated.iter().any(|duty| duty.task == Task::Run))
    }
}
