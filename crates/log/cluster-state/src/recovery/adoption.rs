//! Going on from another checkpoint than the log names.
//!
//! The workers may have checkpoints that the surviving log has never heard of, and have then dropped the one that it names. A graph
//! *adopts* one in two steps, both on a [`Draft`](super::Draft). It is put on that checkpoint's layout, with all its jobs and
//! requests. Then it skips those that are in the checkpoint. No entry is taken back, as nobody can tell which were committed.

use std::sync::Arc;

use roundhouse_model::{Batch, LayoutId, NodeId};
use roundhouse_plan::Policy;
use roundhouse_protocol::{Checkpoint, GraphEntry, LayoutPlacement, NotedLayout, Positions, Provenance};

use super::remains::Grade;
use crate::admission::writers::Writers;
use crate::graphs::graph_state::GraphState;
use crate::graphs::layout_state::LayoutState;
use crate::{Assignment, Base, ClusterState, Fit, Remains, Task};

/// `policy` on the grid of `part`, which may have been noted while a cell was waiting for room.
pub(super) fn policy_on(part: &LayoutPlacement, policy: Policy) -> Policy {
    let copies = if part.replica_nodes[0].is_empty() { part.relays[0].len() } else { part.replica_nodes[0].len() };
    let copies = if copies == 0 { policy.copies } else { copies };
    Policy { grid: part.graph.layout.setup.grid, copies, ..policy }
}

impl ClusterState {
    /// What the graph under `measure` goes on from. Only a better grade, or more requests in sound files, displace its stable checkpoint.
    pub(super) fn best_base(&self, measure: LayoutId, remains: &Remains, cut: u64) -> Option<Base> {
        let mut bases = self.bases(measure, remains, cut);
        bases.retain(|base| base.fit != Fit::Behind && (base.is_stable || self.can_adopt(measure, base)));
        let has_more = |base: &Base| (base.fit, base.grade) == (Fit::Ahead, Grade::Sound);
        bases.into_iter().max_by_key(|it| (it.grade, has_more(it), it.is_stable, it.batch, it.noted.measure))
    }

    fn can_adopt(&self, measure: LayoutId, Base { noted, batch, .. }: &Base) -> bool {
        !noted.part.replica_nodes.is_empty()
            && (self.is_left_pending(measure, noted, *batch) || self.can_run_on(measure, noted, *batch))
    }

    /// Whether this is the pending checkpoint of the layout that a graph is leaving. It need only become stable, and the move goes on.
    pub(super) fn is_left_pending(&self, measure: LayoutId, noted: &NotedLayout, batch: Batch) -> bool {
        let migration = self.placement().migration_to(measure).filter(|migration| migration.saved_as.is_none());
        migration.is_some_and(|it| self.is_layout(it.from, noted) && self.reported_checkpoint(it.from) == Some(batch))
    }

    /// Whether the graph under `measure` can run its jobs after `batch` on the `noted` layout.
    ///
    /// A job that may have been published must run where it did, as other cells would find other pairs. Any later one gets a new number.
    pub(super) fn can_run_on(&self, measure: LayoutId, noted: &NotedLayout, batch: Batch) -> bool {
        let (first, proved) = (self.unfinished_layout(measure).unwrap_or(measure), self.last_proved());
        let has_proved_job = |id| {
            let after = if id == first { batch } else { batch.max(self.newest_job(first)) };
            let mut jobs = self.layout_state(id).in_flight.iter().map(|it| it.job.batch).chain([self.newest(id)]);
            jobs.any(|job| after < job && job <= proved)
        };
        let is_at_stable = self.placement().measures[&first].has_checkpoint() && self.stable(first) <= batch;
        let is_in_reach = match self.has_job_of(first, batch, None) {
            true => is_at_stable || self.layout_state(first).trail.reaches_back_to(batch),
            false => batch > self.stable(first),
        };
        is_in_reach
            && (!self.has(noted.measure) || [measure, self.oldest_layout(measure)].contains(&noted.measure))
            && [first, measure].into_iter().all(|id| self.is_layout(id, noted) || !has_proved_job(id))
    }

    /// Whether the log's layout `measure` is the `noted` one. A move that was never committed may share its number with another.
    pub(super) fn is_layout(&self, measure: LayoutId, noted: &NotedLayout) -> bool {
        noted.measure == measure && noted.part.graph.layout == self.placement().measures[&measure].graph.layout
    }

    /// The layout that the graph under `measure` is leaving, if its cells are still to run.
    fn unfinished_layout(&self, measure: LayoutId) -> Option<LayoutId> {
        let migration = self.placement().migration_to(measure)?;
        (!migration.is_imported && self.placement().runs_old_cells(migration)).then_some(migration.from)
    }

    /// The states for the layout `part`, with all the jobs and requests of the graph under `measure` since its stable checkpoint.
    pub(super) fn whole_states(&self, measure: LayoutId, part: &LayoutPlacement) -> (GraphState, LayoutState) {
        let (left, own) = (self.unfinished_layout(measure), self.layout_state(measure));
        let mut graph = self.graph(measure).clone();
        graph.published = self.graph(left.unwrap_or(measure)).published;
        let first = &self.placement().measures[&left.unwrap_or(measure)];
        let (left, stable) =
            (left.map(|id| (id, self.layout_state(id))), first.has_checkpoint().then_some(first.stable.batch));
        let mut layout_state = own.relaid(left, policy_on(part, own.policy), stable);
        layout_state.trail.inherit((measure, self.end.index));
        // Its pending checkpoint is given up, so another is due as soon as it holds the log.
        layout_state.wear.first_update = layout_state.trail.first_needed().map(|_| self.cuts.cut);
        (graph, layout_state)
    }

    /// Puts the `noted` layout, with its `states`, in the place of all that the graph under `measure` has.
    pub(super) fn replace_layouts(
        &mut self,
        measure: LayoutId,
        noted: &NotedLayout,
        states: (GraphState, LayoutState),
    ) {
        let old = &self.placement().measures[&measure].graph;
        let former_ids = old.former_ids.iter().copied().chain([measure]).filter(|&it| it < noted.measure).collect();
        let graph = GraphEntry { layout: noted.part.graph.layout, former_ids, ..GraphEntry::clone(old) };
        let older = self.placement().migration_to(measure).map(|migration| migration.from);
        older.into_iter().chain([measure]).for_each(|layout| self.remove_layout_state(layout));
        self.add_noted(noted, graph, states);
    }

    /// Adds `graph` to the catalogue, with the number and the nodes of `noted`. Its first job will say what its cells need.
    pub(super) fn add_noted(
        &mut self,
        noted: &NotedLayout,
        graph: GraphEntry,
        (mut graph_state, mut layout_state): (GraphState, LayoutState),
    ) {
        let (start, next_measure) =
            (Checkpoint { batch: graph.created, ..Checkpoint::default() }, self.placement().next_measure);
        let assignments = self.assignments_as_noted(noted.measure, &noted.part).into_iter();
        layout_state.needs.is_guess = true;
        graph_state.spread_open_updates(layout_state.policy.grid);
        self.states.insert(noted.measure, graph_state, layout_state);
        self.placement_state.add_graph(noted.measure, LayoutPlacement::unplaced(Arc::new(graph), start), assignments);
        self.placement_state.skip_to(next_measure);
    }

    /// Whether the layout `measure` can [skip to](Self::skip_to_checkpoint) a checkpoint at `batch` as it is.
    pub(super) fn can_skip_to(&self, measure: LayoutId, batch: Batch) -> bool {
        let has_job = [measure, self.oldest_layout(measure)].into_iter().any(|id| self.has_job_of(id, batch, None));
        batch > self.stable(measure) && (!has_job || self.layout_state(measure).trail.reaches_back_to(batch))
    }

    /// Makes the checkpoint at `batch` the stable one, in place of the jobs and updates that are in it.
    ///
    /// If the graph is moving, the move ends here.
    pub(super) fn skip_to_checkpoint(&mut self, measure: LayoutId, batch: Batch, provenance: Option<&Provenance>) {
        if let Some(migration) = self.placement().migration_to(measure) {
            self.remove_layout_state(migration.from);
        }
        let is_known = self.has_job_of(measure, batch, provenance);
        self.adopt_positions(measure, batch, is_known, provenance.map(|saved| &saved.positions));
        let (open_batch, index, now_ms) = (self.open_batch, self.end.index, self.now_ms);
        let (time_ms, may_have_deadlines) = (self.clock.open_ms(), self.knows_time() && self.is_urgent(measure));
        let writers = provenance.filter(|_| self.has_format_16()).map_or(&[][..], |it| &it.writers);
        let (graph, layout_state) = self.states_mut(measure);
        // Only its cells can say whether the checkpoint has any.
        graph.deadline_ms = may_have_deadlines.then_some(0);
        // Otherwise it was made after all that this log has, or has rightly.
        let through = if is_known { batch } else { open_batch };
        if !is_known {
            // How many updates it has is lost. With none at all, a move would take it for empty.
            graph.saved.updates = graph.saved.updates.max(1);
            layout_state.close(graph, through, time_ms, false, index, now_ms);
            (graph.dropped_through, graph.restore_mark) = (through, None);
            graph.writers = Writers::adopted(writers, now_ms);
            graph.is_past_dropped |= batch.generation() > open_batch.generation();
        }
        layout_state.skip_jobs_through(graph, through);
        layout_state.needs.is_guess |= batch > graph.results.newest();
        (layout_state.is_stranded, layout_state.is_halted) = (false, false);
        // An earlier recovery may have gone on from a shorter log than this. Its cells never had this one's last results.
        if batch.generation() > open_batch.generation() {
            graph.results.withhold_before(batch, index);
        }
        let closed_at = layout_state.trail.drop_through(through);
        let part = self.placement_state.edit_catalogue().get_mut(&measure).expect("the graph is in the catalogue");
        (part.stable, part.pending) = (Checkpoint { batch, closed_at }, part.pending.filter(|&it| it > through));
        // No import is left, and that one's batch may be given a new number, which would put it after the checkpoint.
        Arc::make_mut(&mut part.graph).since = part.graph.created;
    }

    /// Takes the positions that are `saved` in the checkpoint at `batch`, unless this log leads up to just that.
    ///
    /// A position that is behind its graph repeats records, but one that is ahead loses them.
    fn adopt_positions(&mut self, measure: LayoutId, batch: Batch, has_job: bool, saved: Option<&Positions>) {
        let (open_batch, none) = (self.open_batch, Positions::new());
        let saved = saved.unwrap_or(&none);
        // A close without a result may never have been committed, nor the requests before it.
        let ordered = self.checkpoint_positions(measure, batch).map(|it| it.positions);
        let logged = ordered.or_else(|| self.positions_at(measure, batch));
        let is_alike = has_job && logged.as_ref() == Some(saved);
        if batch > self.newest(measure) && !is_alike {
            self.graph_mut(measure).sources.adopt(saved, has_job.then_some(batch), open_batch);
        }
    }

    /// The assignments that `noted` gives out. Those whose nodes have all left go round the workers, and the leader moves them on.
    pub(super) fn assignments_as_noted(&self, measure: LayoutId, noted: &LayoutPlacement) -> Vec<(NodeId, Assignment)> {
        let is_worker = |node: &NodeId| self.placement_state.is_worker(*node);
        let (mut stand_ins, mut assignments) =
            (self.placement_state.members.keys().copied().filter(is_worker).cycle(), Vec::new());
        for (task, places) in
            [(Task::Run, &noted.replica_nodes), (Task::Keep, &noted.checkpoint_replicas), (Task::Relay, &noted.relays)]
        {
            for (number, nodes) in (0..).zip(places) {
                let mut holders = Vec::from_iter(nodes.iter().copied().filter(is_worker));
                holders.extend(holders.is_empty().then(|| stand_ins.next()).flatten());
                assignments.extend(holders.into_iter().map(|node| (node, Assignment { measure, task, number })));
            }
        }
        assignments
    }

    /// Whether the stable checkpoint of `measure` is the lost history's, and after all its results.
    pub(crate) fn has_adopted(&self, measure: LayoutId) -> bool {
        self.is_graph(measure)
            && self.placement().measures[&measure].has_checkpoint()
            && self.stable(measure) > self.newest(measure)
    }
}
