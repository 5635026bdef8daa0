//! Getting past the last entries of a surviving log, which may never have been committed.
//!
//! The lost history has then gone another way, and its checkpoints do not fit this log's layouts or their numbers. A cluster state
//! cannot always tell which entries those are. So it takes none back, and gives up no update that a checkpoint lacks: a graph
//! only changes its number, or the layout that its unpublished jobs run on.

use roundhouse_model::{Batch, LayoutId};
use roundhouse_plan::Policy;
use roundhouse_protocol::LayoutPlacement;

use super::remains::is_same_graph;
use crate::graphs::layout_state::LayoutState;
use crate::{ClusterState, Remains};

impl ClusterState {
    /// The layouts whose numbers the lost history has given to other graphs, each with a number that it has not used.
    pub(crate) fn vacancies(&self, remains: &Remains) -> Vec<(LayoutId, LayoutId)> {
        let is_contested = |&id: &LayoutId| {
            remains.noted_graph(id).is_some_and(|other| !is_same_graph(other, &self.placement().measures[&id].graph))
        };
        let unused = (remains.first_unused().max(self.placement().next_measure).0..).map(LayoutId);
        self.graphs().filter(|&id| self.may_vacate(id)).filter(is_contested).zip(unused).collect()
    }

    /// Without a checkpoint, a layout needs no file that is named by its number.
    fn may_vacate(&self, measure: LayoutId) -> bool {
        self.is_graph(measure) && !self.placement().measures[&measure].has_checkpoint()
    }

    /// Gives a layout the number `to`, and has the graph forget the old one. An entry that comes late finds `to` used up.
    pub(crate) fn vacate(&mut self, measure: LayoutId, to: LayoutId) {
        if self.may_vacate(measure) && to >= self.placement().next_measure {
            self.renumber_layout(measure, to, self.placement().measures[&measure].graph.clone());
        }
    }

    /// Whether the graph under `from` may go on from a checkpoint of the layout `to`, which is `noted`, and run its later jobs there.
    ///
    /// The lost history has then moved it sooner than this log, or not at all.
    pub(crate) fn may_replay_on(&self, from: LayoutId, to: LayoutId, noted: &LayoutPlacement, batch: Batch) -> bool {
        // This also turns an entry away that comes late, after the generation has begun.
        if !self.is_graph(from) || self.is_lost(batch) || batch.generation() != self.generation() {
            return false;
        }
        let (left, newest) = (self.unfinished_layout(from), self.newest(from));
        let first = left.unwrap_or(from);
        let (stable, stays) = (self.stable(first), self.is_present_layout(first, to, noted));
        let is_in_reach = match stays {
            true => left.is_some() && self.may_go_on(first, batch) && self.reported_checkpoint(first) != Some(batch),
            // Another layout would come to other results than those that are published.
            false => batch > stable.max(newest) || (batch == newest && stable <= newest && batch > noted.graph.created),
        };
        // So it would for a job that the lost history has published, unless the job is given a new number.
        let after = if stays { batch.max(self.newest_job(first)) } else { batch };
        let mut jobs = [first, from].into_iter().flat_map(|id| &self.layout_state(id).in_flight).map(|it| it.job.batch);
        let proved = self.last_proved();
        is_in_reach && self.is_free_for(from, to) && jobs.all(|job| job <= after || job > proved)
    }

    /// The layout that the graph under `measure` is leaving, if its cells are still to run.
    pub(crate) fn unfinished_layout(&self, measure: LayoutId) -> Option<LayoutId> {
        let migration = self.placement().migration_to(measure)?;
        (!migration.is_imported && self.placement().runs_old_cells(migration)).then_some(migration.from)
    }

    /// A layout state with `policy` that has all the jobs and updates of the graph under `measure` since its stable checkpoint.
    pub(crate) fn whole_layout_state(&self, measure: LayoutId, policy: Policy) -> LayoutState {
        let left = self.unfinished_layout(measure);
        let first = &self.placement().measures[&left.unwrap_or(measure)];
        let left = left.map(|id| (id, self.layout_state(id)));
        let mut layout_state =
            self.layout_state(measure).relaid(left, policy, first.has_checkpoint().then_some(first.stable.batch));
        layout_state.trail.inherit((measure, self.end.index));
        // Its pending checkpoint is given up, so another is due as soon as it holds the log.
        layout_state.wear.first_update = layout_state.trail.first_needed().map(|_| self.cuts.cut);
        layout_state
    }
}
