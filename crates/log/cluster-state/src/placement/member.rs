//! The pieces of work, and those that one node has.

use roundhouse_model::{CellId, LayoutId};
use roundhouse_plan::budget::Budget;
use roundhouse_protocol::Sender;
use serde::{Deserialize, Serialize};

/// A kind of work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Task {
    /// Running a copy of a cell. A replica node always keeps the cell's checkpoints too.
    Run,
    /// Running a copy of a diagonal's relay.
    Relay,
    /// Keeping a cell's checkpoints.
    Keep,
}

/// One piece of work, which several nodes may do at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Assignment {
    /// Whose work.
    pub measure: LayoutId,
    /// What kind.
    pub task: Task,
    /// Which cell, or for a relay which diagonal.
    pub number: u16,
}

/// One node's part of the placement.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Member {
    pub budget: Budget,
    pub assignments: Vec<Assignment>,
    /// Assignments that it may still be doing: a node that was cut off goes on with its cells, and they go on growing.
    pub vacated: Vec<Assignment>,
    /// The placement that last added to those.
    pub(super) vacated_version: u64,
    /// The reservations of the cells of dropped graphs that it may still be running, each after the placement that dropped them.
    pub dropped: Vec<(u64, u64)>,
    /// The assignments that it was given after the first placement, and by which.
    pub(super) given_versions: Vec<(Assignment, u64)>,
    pub is_draining: bool,
    /// When it was last given a cell, unless that was at the start, or when a move left it with too many.
    pub given_cell_ms: Option<u64>,
    /// Whether no fault was the cause of that: see [`Move::NoteBalance`].
    pub is_given_for_balance: bool,
    /// The cells that the first placement gave it.
    pub(super) first_cells: Vec<Assignment>,
}

impl Assignment {
    pub(crate) fn index(self) -> usize {
        self.number.into()
    }

    /// The cell or the relay that it serves.
    pub(super) fn sender(self) -> Sender {
        match self.task {
            Task::Run | Task::Keep => Sender::Cell(CellId(self.number)),
            Task::Relay => Sender::Relay(self.number),
        }
    }

    /// The assignment of the same cell with another task.
    pub(crate) fn with(self, task: Task) -> Self {
        Self { task, ..self }
    }
}

impl Member {
    pub fn new(budget: Budget) -> Self {
        let (assignments, vacated, given_versions, first_cells) = Default::default();
        Self {
            budget,
            assignments,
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

    /// The assignments of one kind that may be taking its memory.
    pub fn tenants(&self, task: Task) -> impl Iterator<Item = Assignment> {
        self.assignments.iter().chain(&self.vacated).copied().filter(move |assignment| assignment.task == task)
    }

    pub fn dropped_bytes(&self) -> u64 {
        self.dropped.iter().map(|&(_, bytes)| bytes).sum()
    }

    /// Whether so much room is about to come back that it may change where graphs fit.
    pub fn is_releasing_much(&self) -> bool {
        self.dropped_bytes() > self.quota_bytes() / 8
    }

    /// The placements that it has yet to act on before all the room that was taken from it is free.
    pub fn owed_versions(&self) -> impl Iterator<Item = u64> {
        let vacated = (!self.vacated.is_empty()).then_some(self.vacated_version);
        self.dropped.iter().map(|&(version, _)| version).chain(vacated)
    }

    pub fn quota_bytes(&self) -> u64 {
        self.quota_bytes_with(self.budget)
    }

    /// Its room if it had `budget`.
    pub fn quota_bytes_with(&self, budget: Budget) -> u64 {
        budget.quota_bytes(self.tenants(Task::Run).count() as u64, self.tenants(Task::Relay).count() as u64)
    }

    /// When it was last given a cell, if it now has two of one measure, or another node's beside those of its own.
    pub fn crowded_since_ms(&self) -> Option<u64> {
        let has_sibling =
            |one: Assignment| self.tenants(Task::Run).any(|other| other != one && other.measure == one.measure);
        let is_guest = |one: Assignment| !self.first_cells.is_empty() && !self.first_cells.contains(&one);
        self.given_cell_ms.filter(|_| self.tenants(Task::Run).any(|one| has_sibling(one) || is_guest(one)))
    }

    /// The placement since which it has had `assignment`. An older heartbeat may tell of a copy that it has dropped in between.
    pub fn given_version(&self, assignment: Assignment) -> u64 {
        self.given_versions.iter().find(|&&(given, _)| given == assignment).map_or(1, |&(_, version)| version)
    }

    /// All of those but the first placement's.
    pub fn given(&self) -> impl DoubleEndedIterator<Item = (Assignment, u64)> {
        self.given_versions.iter().copied()
    }

    /// Whether the first placement gave it some cell of the same measure, but not this one.
    pub fn is_home_of_another(&self, assignment: Assignment) -> bool {
        !self.first_cells.contains(&assignment)
            && self.first_cells.iter().any(|first| first.measure == assignment.measure)
    }

    pub fn give(&mut self, assignment: Assignment) {
        self.vacated.retain(|&vacated| vacated != assignment);
        if !self.assignments.contains(&assignment) {
            self.assignments.push(assignment);
        }
        if assignment.task == Task::Run {
            self.give(assignment.with(Task::Keep));
        }
    }

    /// Drops every trace of the assignments of `measure`.
    pub fn forget(&mut self, measure: LayoutId) {
        let stays = |assignment: &Assignment| assignment.measure != measure;
        [&mut self.assignments, &mut self.vacated, &mut self.first_cells]
            .into_iter()
            .for_each(|list| list.retain(stays));
        self.given_versions.retain(|(assignment, _)| stays(assignment));
    }

    pub fn take(&mut self, assignment: Assignment) {
        self.assignments.retain(|&held| held != assignment);
        if assignment.task != Task::Keep {
            self.vacated.push(assignment);
        }
    }
}
