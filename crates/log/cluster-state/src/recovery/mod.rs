//! Going on after a forced recovery, from the log that has survived and the checkpoints that the workers have.
//!
//! The two may be of different times. The log's state never merges them. The leader does that on a [`Draft`], and commits the
//! outcome in one entry, a [`Recovery`]. So no node ever has half of one, and a leader that fails leaves nothing behind.
//!
//! | module | its question |
//! |---|---|
//! | [`remains`] | which sets of files are whole? |
//! | [`bases`] | how does each stand to the log? A [`salvage`] needs no more |
//! | [`adoption`], [`tail`] | how does a graph go on from a later one than the log names? |
//! | [`revival`] | how does a graph come back that the log has never heard of? |
//! | [`adopted_room`] | do they fit their nodes? |
//! | [`generation`] | which numbers must never be used again? |
//!
//! Release 0.1.0 committed each step as an entry of its own. Its logs must replay with their old verdicts, so what a step does to a
//! cluster state of that format must not change. Those entries could come late, which is why each step checks that it is still due.

mod adopted_room;
mod adoption;
mod bases;
mod generation;
mod remains;
mod revival;
mod salvage;
mod tail;

use std::collections::BTreeMap;
use std::mem::take;

use roundhouse_model::{FormatVersion, LayoutId};
use serde::{Deserialize, Serialize};

pub use self::adopted_room::AdoptedNeed;
pub use self::bases::{Base, Fit, Form};
pub use self::remains::Remains;
pub use self::revival::Revival;
pub use self::salvage::Salvageable;
use crate::graphs::States;
use crate::{ClusterState, Command};

/// A leader's copy of the cluster state, on which it takes the steps of a forced recovery.
pub struct Draft {
    before: ClusterState,
    after: ClusterState,
}

/// The outcome of a [`Draft`], without what no step has changed. That could make it larger than an entry may be.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recovery {
    number: u16,
    cluster_state: ClusterState,
    unchanged_graphs: Vec<LayoutId>,
    unchanged_layouts: Vec<LayoutId>,
}

impl Draft {
    /// Begins with `cluster_state`, whose last entry must be a [`Command::Tick`]. The steps count as part of that.
    pub fn of(cluster_state: &ClusterState) -> Self {
        let mut before = cluster_state.clone();
        (before.producers, before.skips) = Default::default();
        Self { after: before.clone(), before }
    }

    /// The cluster state after the steps so far.
    pub fn cluster_state(&self) -> &ClusterState {
        &self.after
    }

    /// Takes one step: one of [`ClusterState::adoptions`], a [`Command::Revive`] or a [`Command::FitAdopted`].
    pub fn take(&mut self, step: &Command) {
        if step.measure().is_none_or(|measure| self.after.has(measure)) {
            self.after.take_step(step);
        }
    }

    /// The entry that puts all steps in force, and begins the generation `number`.
    pub fn finish(self, number: u16) -> Command {
        let (before, mut cluster_state) = (self.before.states, self.after);
        let unchanged_graphs = remove_unchanged(&mut cluster_state.states.graphs, &before.graphs);
        let unchanged_layouts = remove_unchanged(&mut cluster_state.states.layouts, &before.layouts);
        Command::Recover(Box::new(Recovery { number, cluster_state, unchanged_graphs, unchanged_layouts }))
    }
}

/// Takes out of `states` those that are as they were `before`, and returns their numbers.
fn remove_unchanged<T: Serialize>(states: &mut BTreeMap<LayoutId, T>, before: &BTreeMap<LayoutId, T>) -> Vec<LayoutId> {
    let bytes = |state: &T| FormatVersion::NEWEST.encode(state);
    let mut unchanged = Vec::from_iter(states.keys().copied());
    unchanged.retain(|id| states.get(id).map(bytes) == before.get(id).map(bytes));
    states.retain(|id, _| !unchanged.contains(id));
    unchanged
}

impl ClusterState {
    /// Puts `recovery` in force and says so, unless an entry has come between its draft and the one that follows `last_index`.
    pub(crate) fn recover(&mut self, recovery: &Recovery, last_index: u64) -> bool {
        let is_due = recovery.cluster_state.end.index == last_index;
        if is_due {
            let mut next = recovery.cluster_state.clone();
            let States { graphs, layouts } = &mut self.states;
            next.states.graphs.extend(recovery.unchanged_graphs.iter().filter_map(|id| graphs.remove_entry(id)));
            next.states.layouts.extend(recovery.unchanged_layouts.iter().filter_map(|id| layouts.remove_entry(id)));
            (next.end, next.producers, next.skips) = (self.end, take(&mut self.producers), take(&mut self.skips));
            *self = next;
            self.begin(recovery.number);
        }
        is_due
    }

    pub(crate) fn take_step(&mut self, step: &Command) {
        match step {
            Command::Vacate(measure, to) => self.vacate(*measure, *to),
            Command::Adopt(measure, batch, provenance) => self.adopt(*measure, *batch, provenance.as_ref()),
            Command::AdoptMoved(from, to, noted, batch, provenance) => {
                self.adopt_moved(*from, *to, noted, *batch, provenance.as_ref())
            }
            Command::Revive(revival) => self.revive(revival),
            Command::Stabilize(measure, batch) => self.stabilize(*measure, *batch),
            Command::Strand(measure) => self.layout_state_mut(*measure).is_stranded = true,
            Command::FitAdopted(generation, found) => self.fit_adopted(*generation, found),
            _ => unreachable!("{step:?} is no step of a recovery"),
        }
    }
}
