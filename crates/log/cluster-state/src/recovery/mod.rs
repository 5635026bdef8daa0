//! Going on after a forced recovery, from the log that has survived and the checkpoints that the workers have.
//!
//! The two may be of different times. The log's state never merges them. The leader does that on a [`Draft`], and commits the
//! outcome in one entry, a [`Recovery`]. So no node ever has half of one, and a leader that fails leaves nothing behind.
//!
//! | module | its question |
//! |---|---|
//! | [`remains`] | which sets of files are whole? |
//! | [`bases`] | how does each stand to the log? A [`salvage`] needs no more |
//! | [`course`] | which way has the log gone? |
//! | [`sides`] | which are of the log's own side, after a run on old copies? |
//! | [`adoption`] | how does a graph go on from a later one than the log names? |
//! | [`revival`] | how does a graph come back that the log has never heard of? |
//! | [`names`] | which graph has which name, after drops and undrops? |
//! | [`adopted_room`] | do they fit their nodes? |
//! | [`generation`] | which numbers must never be used again? |
//! | [`first_release`] | how does a log replay in which 0.1.0 has recovered? |

mod adopted_room;
mod adoption;
mod bases;
mod course;
mod first_release;
mod generation;
mod names;
mod remains;
mod revival;
mod salvage;
mod sides;

use std::collections::BTreeSet;
use std::mem::take;

use roundhouse_model::{Batch, FormatVersion, LayoutId, Since};
use roundhouse_plan::Policy;
use roundhouse_protocol::{GraphEntry, Life, NotedLayout, Provenance};
use roundhouse_rounds::Outcome;
use serde::{Deserialize, Serialize};

pub use self::adopted_room::AdoptedNeed;
pub use self::bases::{Base, Fit, Form};
pub(crate) use self::course::Course;
pub use self::remains::Remains;
pub use self::revival::Revival;
pub use self::salvage::Salvageable;
pub use self::sides::keep_one_side;
use crate::graphs::States;
use crate::{ClusterState, Command};

/// A leader's copy of the cluster state, on which it works out a forced recovery.
pub struct Draft {
    before: ClusterState,
    after: ClusterState,
    displaced: Vec<LayoutId>,
    /// The batches that have left any trace.
    used: BTreeSet<Batch>,
    /// A lost recovery may have skipped generations for a restore of which no other trace is left.
    least_generation: u16,
    /// Whether some graph has found no checkpoint to go on from.
    pub strands_a_graph: bool,
    /// A checkpoint that a graph goes on from, although it is unknown which of its sources' records that has.
    pub unread: Option<(LayoutId, Batch)>,
}

/// The outcome of a [`Draft`], without what that has not changed. That could make it larger than an entry may be.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recovery {
    number: u16,
    cluster_state: ClusterState,
    unchanged: Vec<LayoutId>,
    /// The graphs whose names have passed to others, or that the lost history has dropped. They are dropped, and kept, once the generation has begun.
    #[serde(with = "Since::<16>")]
    displaced: Vec<LayoutId>,
}

impl Draft {
    /// Begins with `cluster_state`. The changes count as part of its last entry, so to be committed they must follow a [`Command::Tick`].
    pub fn of(cluster_state: &ClusterState) -> Self {
        let mut before = cluster_state.clone();
        (before.producers, before.skips) = Default::default();
        Self {
            after: before.clone(),
            before,
            displaced: Vec::new(),
            used: BTreeSet::new(),
            least_generation: 0,
            strands_a_graph: false,
            unread: None,
        }
    }

    /// The cluster state after the changes so far.
    pub fn cluster_state(&self) -> &ClusterState {
        &self.after
    }

    /// Has each graph go on from the best of the `remains`, and brings back those that the log lacks.
    ///
    /// The log is cut at the entry `cut`. `blank` says how a graph is run, and what its measure makes of no edges. A graph
    /// without a checkpoint is *stranded*: it takes no updates, as it could never publish them.
    pub fn merge(&mut self, remains: &Remains, cut: u64, blank: impl Fn(&GraphEntry) -> Option<(Policy, Outcome)>) {
        self.used.extend(remains.batches());
        self.least_generation = remains.generation_to_count_from(self.before.recovery_number());
        let remains = &remains.beside(&self.before);
        let mut to_revive = self.after.take_later_lives(remains);
        self.after.vacate_contested(remains);
        for measure in self.after.graphs() {
            match self.after.best_base(measure, remains, cut) {
                Some(Base { is_stable: true, .. }) => {}
                Some(Base { noted, batch, .. }) => {
                    self.adopt(measure, &noted, batch, remains.provenance(noted.measure, batch))
                }
                None => (self.after.layout_state_mut(measure).is_stranded, self.strands_a_graph) = (true, true),
            }
        }
        let stays_dropped = |graph: &GraphEntry| remains.stays_dropped(graph, Some(&self.before));
        to_revive.extend(remains.unheard_of(Some(&self.before)).into_iter().rev());
        // The catalogue may not have places for all.
        to_revive.sort_by_key(|base| stays_dropped(base.graph()));
        for Base { noted, batch, .. } in to_revive {
            let (layout, graph, after) = (noted.measure, &noted.part.graph, &mut self.after);
            let is_due = after.has_place_for(&noted) && !after.measures().any(|id| after.is_noted_as(id, graph));
            let Some((policy, empty)) = blank(graph).filter(|_| is_due) else { continue };
            let revival = Revival { noted, batch, provenance: remains.provenance(layout, batch), policy, empty };
            after.revive(&revival);
            after.note_adopted(layout, revival.provenance.as_ref());
            self.unread = self.unread.or(revival.provenance.is_none().then_some((layout, batch)));
        }
        if self.after.format() >= Life::FORMAT {
            let parts = &self.after.placement().measures;
            self.displaced.extend(self.after.graphs().filter(|id| stays_dropped(&parts[id].graph)));
        }
        for measure in self.after.displaced(remains, &self.displaced) {
            match self.after.is_proved(measure) && self.after.format() >= Life::FORMAT {
                true => self.displaced.push(measure),
                false => self.after.remove_graph(measure),
            }
        }
    }

    /// Has the graph under `measure` go on from the checkpoint of the `noted` layout at `batch`.
    pub fn adopt(&mut self, measure: LayoutId, noted: &NotedLayout, batch: Batch, provenance: Option<Provenance>) {
        let after = &mut self.after;
        after.note_adopted(noted.measure, provenance.as_ref());
        if after.is_left_pending(measure, noted, batch) {
            return after.stabilize(noted.measure, batch);
        }
        after.withdraw_for_old_checkpoint(measure, noted.measure, batch);
        if !(after.is_layout(measure, noted) && after.can_skip_to(measure, batch)) {
            after.replace_layouts(measure, noted, after.whole_states(measure, &noted.part));
        }
        after.skip_to_checkpoint(noted.measure, batch, provenance.as_ref());
        self.unread = self.unread.or(provenance.is_none().then_some((noted.measure, batch)));
    }

    /// Has the new generation's numbers pass `batch`, whatever traces the merge has found.
    pub fn go_above(&mut self, batch: Batch) {
        self.least_generation = self.least_generation.max(batch.generation());
    }

    /// Notes what the adopted checkpoints were `found` to need in the recovery `number`.
    pub fn fit(&mut self, number: u16, found: &[AdoptedNeed]) {
        self.after.fit_adopted(number, found, &self.displaced);
    }

    /// The entry that puts all changes in force, and begins the generation `number`.
    pub fn finish(self, number: u16) -> Command {
        let (before, mut cluster_state) = (self.before.states, self.after);
        cluster_state.catch_up_with_restores(&self.used);
        cluster_state.forget_adopted();
        let open_batch = cluster_state.open_batch;
        cluster_state.open_batch = open_batch.max(open_batch.in_generation(self.least_generation));
        // A graph's state goes only together with its layout's, as the format of release 0.1.0 has the two in one record.
        let bytes = |states: &States, id: &LayoutId| {
            FormatVersion::NEWEST.encode(&(states.graphs.get(id), states.layouts.get(id)))
        };
        let mut unchanged = Vec::from_iter(cluster_state.measures());
        unchanged.retain(|id| bytes(&cluster_state.states, id) == bytes(&before, id));
        cluster_state.states.graphs.retain(|id, _| !unchanged.contains(id));
        cluster_state.states.layouts.retain(|id, _| !unchanged.contains(id));
        Command::Recover(Box::new(Recovery { number, cluster_state, unchanged, displaced: self.displaced }))
    }
}

impl ClusterState {
    /// Puts `recovery` in force and says so, unless an entry has come between its draft and the one that follows `last_index`.
    pub(crate) fn recover(&mut self, recovery: &Recovery, last_index: u64) -> bool {
        let is_due = recovery.cluster_state.end.index == last_index;
        if is_due {
            let mut next = recovery.cluster_state.clone();
            let States { graphs, layouts } = &mut self.states;
            next.states.graphs.extend(recovery.unchanged.iter().filter_map(|id| graphs.remove_entry(id)));
            next.states.layouts.extend(recovery.unchanged.iter().filter_map(|id| layouts.remove_entry(id)));
            (next.end, next.producers, next.skips) = (self.end, take(&mut self.producers), take(&mut self.skips));
            next.course = take(&mut self.course);
            *self = next;
            self.begin(recovery.number);
            for &measure in &recovery.displaced {
                self.heir(measure).into_iter().for_each(|heir| self.set_aside(heir));
            }
        }
        is_due
    }
}
