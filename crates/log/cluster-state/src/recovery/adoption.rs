//! Going on from the lost history's checkpoints, after a forced recovery.
//!
//! The workers may have checkpoints that the surviving log has never heard of. They have then dropped the one that it names, as
//! they do when a graph has moved or been dropped. Each graph *adopts* its newest checkpoint that is whole, on whichever layout,
//! unless the log can make that again. If it has none and needs one, it is *stranded*, and takes no updates, as it could never
//! publish them.

use std::borrow::Cow;
use std::sync::Arc;

use roundhouse_model::{Batch, LayoutId, NodeId};
use roundhouse_plan::Policy;
use roundhouse_protocol::{Checkpoint, GraphEntry, LayoutPlacement, Positions, Provenance};

use super::remains::Grade;
use crate::memory::needs::Depth;
use crate::{Assignment, Base, ClusterState, Command, Fit, Remains, Task};

/// On how many nodes each cell of a layout ran. It may have been `noted` while a cell was waiting for room.
pub(crate) fn noted_copies(noted: &LayoutPlacement) -> usize {
    if noted.replica_nodes[0].is_empty() { noted.relays[0].len() } else { noted.replica_nodes[0].len() }
}

impl ClusterState {
    /// The steps that each graph needs whose stable checkpoint is not whole among the `remains`, or is damaged while another
    /// is not, or which has a sound one there with more than this log has.
    ///
    /// Those come first that free the numbers which the lost history has given to other graphs.
    pub fn adoptions(&self, remains: &Remains) -> Vec<Command> {
        self.adoptions_after_cut(remains, self.cut())
    }

    /// The same for a log that is cut at the entry `cut`. If it has lost its end, that may be later than this cluster state allows.
    pub fn adoptions_after_cut(&self, remains: &Remains, cut: u64) -> Vec<Command> {
        let (vacancies, mut cluster_state) = (self.vacancies(remains), Cow::Borrowed(self));
        vacancies.iter().for_each(|&(measure, to)| cluster_state.to_mut().vacate(measure, to));
        let vacate = |(measure, to)| Command::Vacate(measure, to);
        vacancies.into_iter().map(vacate).chain(cluster_state.adoptions_as_numbered(remains, cut)).collect()
    }

    fn adoptions_as_numbered(&self, remains: &Remains, cut: u64) -> Vec<Command> {
        let mut choices = Vec::from_iter(self.graphs().map(|measure| (self.best_base(measure, remains, cut), measure)));
        choices.retain(|(best, _)| best.as_ref().is_none_or(|base| !base.is_stable));
        // Layouts enter the catalogue in the order of their numbers.
        choices.sort_by_key(|(best, _)| best.as_ref().map(|base| base.layout));
        let command = |(best, measure)| {
            let Some(Base { batch, layout, .. }) = best else {
                return self.late_stabilize(measure, remains, cut).unwrap_or(Command::Strand(measure));
            };
            let (part, provenance) = (self.noted_part(layout, remains), remains.provenance(layout, batch));
            match self.is_present_layout(measure, layout, part) && self.may_adopt(measure, batch) {
                true => Command::Adopt(measure, batch, provenance),
                false => Command::AdoptMoved(measure, layout, Box::new(part.clone()), batch, provenance),
            }
        };
        choices.into_iter().map(command).collect()
    }

    /// What the graph under `measure` goes on from. Only a better grade, or more requests in sound files, displace its stable checkpoint.
    fn best_base(&self, measure: LayoutId, remains: &Remains, cut: u64) -> Option<Base> {
        let is_adoptable = |&Base { batch, layout, .. }: &Base| {
            let part = self.noted_part(layout, remains);
            let may_adopt = match self.is_present_layout(measure, layout, part) {
                true => self.may_adopt(measure, batch),
                false => self.may_adopt_moved(measure, layout, batch),
            };
            !part.replica_nodes.is_empty() && (may_adopt || self.may_replay_on(measure, layout, part, batch))
        };
        let mut bases = self.bases(measure, remains, cut);
        bases.retain(|base| base.fit != Fit::Behind && (base.is_stable || is_adoptable(base)));
        let has_more = |base: &Base| (base.fit, base.grade) == (Fit::Ahead, Grade::Sound);
        bases.into_iter().max_by_key(|base| (base.grade, has_more(base), base.is_stable, base.batch, base.layout))
    }

    /// The layout of a base, by the workers' notes or else by this log.
    fn noted_part<'a>(&'a self, layout: LayoutId, remains: &'a Remains) -> &'a LayoutPlacement {
        remains.layouts.get(&layout).unwrap_or_else(|| &self.placement().measures[&layout])
    }

    /// The entry that makes stable what the layout that a graph is leaving has pending, if that is whole. A lost history that
    /// never made the move has dropped the checkpoint before it.
    fn late_stabilize(&self, measure: LayoutId, remains: &Remains, cut: u64) -> Option<Command> {
        let from = self.placement().migration_to(measure).filter(|migration| migration.saved_as.is_none())?.from;
        let batch = self.reported_checkpoint(from).filter(|&batch| !self.replays_through(cut, measure, batch))?;
        remains.is_whole(from, &self.placement().measures[&from], batch).then_some(Command::Stabilize(from, batch))
    }

    /// Whether `batch` is published, or is that of a job in flight on either layout of the graph under `measure`.
    fn has_job(&self, measure: LayoutId, batch: Batch) -> bool {
        [measure, self.oldest_layout(measure)].into_iter().any(|id| self.has_job_of(id, batch, None))
    }

    /// Whether no other graph than that under `measure` has the number `layout`.
    pub(crate) fn is_free_for(&self, measure: LayoutId, layout: LayoutId) -> bool {
        !self.has(layout) || [measure, self.oldest_layout(measure)].contains(&layout)
    }

    pub(crate) fn is_present_layout(&self, measure: LayoutId, layout: LayoutId, part: &LayoutPlacement) -> bool {
        layout == measure && part.graph.layout == self.placement().measures[&measure].graph.layout
    }

    /// The test for a lost batch also turns an entry away that comes late, after the generation has begun.
    fn may_adopt(&self, measure: LayoutId, batch: Batch) -> bool {
        self.is_graph(measure) && !self.is_lost(batch) && self.may_go_on(measure, batch)
    }

    /// The lost history may have made this log's last move at an earlier batch, and the jobs after that are not this layout's.
    pub(crate) fn may_go_on(&self, measure: LayoutId, batch: Batch) -> bool {
        batch > self.stable(measure)
            && (!self.has_job(measure, batch) || self.layout_state(measure).trail.reaches_back_to(batch))
    }

    fn may_adopt_moved(&self, from: LayoutId, to: LayoutId, batch: Batch) -> bool {
        if !self.is_graph(from) || self.is_lost(batch) {
            return false;
        }
        let reached = self.stable(from).max(self.newest_job(from));
        match to >= self.placement().next_measure {
            // A later layout begins where the jobs of this one end.
            true => batch >= reached,
            // The lost history has never made this log's last move.
            false => batch > reached && self.is_free_for(from, to),
        }
    }

    pub(crate) fn is_lost(&self, batch: Batch) -> bool {
        self.lost_batches.iter().any(|lost| lost.contains(&batch))
    }

    /// Makes the checkpoint at `batch` the stable one, in place of the jobs and updates that are in it.
    ///
    /// If the graph is moving, the move ends here.
    pub(crate) fn adopt(&mut self, measure: LayoutId, batch: Batch, provenance: Option<&Provenance>) {
        if !self.may_adopt(measure, batch) {
            return;
        }
        if let Some(migration) = self.placement().migration_to(measure) {
            self.remove_layout_state(migration.from);
        }
        let is_known = self.has_job_of(measure, batch, provenance);
        self.adopt_positions(measure, batch, is_known, provenance.map(|saved| &saved.positions));
        let (open_batch, index, now_ms) = (self.open_batch, self.end.index, self.now_ms);
        let (time_ms, may_have_deadlines) = (self.clock.open_ms(), self.knows_time() && self.is_urgent(measure));
        let (graph, layout_state) = self.states_mut(measure);
        // Only its cells can say whether the checkpoint has any.
        graph.deadline_ms = may_have_deadlines.then_some(0);
        // Otherwise it was made after all that this log has, or has rightly.
        let through = if is_known { batch } else { open_batch };
        if !is_known {
            // How many updates it has is lost. With none at all, a move would take it for empty.
            graph.saved.updates = graph.saved.updates.max(1);
            layout_state.close(graph, through, time_ms, false, index, now_ms);
            graph.dropped_through = through;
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

    /// The same for a checkpoint of the layout `to`, to which the lost history has moved the graph. It has the nodes of `noted`.
    pub(crate) fn adopt_moved(
        &mut self,
        from: LayoutId,
        to: LayoutId,
        noted: &LayoutPlacement,
        batch: Batch,
        provenance: Option<&Provenance>,
    ) {
        let is_after_all_jobs = self.may_adopt_moved(from, to, batch);
        if !is_after_all_jobs && !self.may_replay_on(from, to, noted, batch) {
            return;
        }
        let (index, now_ms, old) = (self.end.index, self.now_ms, self.placement().measures[&from].graph.clone());
        let layout_state = self.layout_state(from);
        let policy = Policy { grid: noted.graph.layout.setup.grid, copies: noted_copies(noted), ..layout_state.policy };
        // The first job says what the new cells really need.
        let need = layout_state.needs.need(Depth::Settled);
        let has_import = self.newest_job(from) > old.created;
        let layout_state = match is_after_all_jobs {
            true => layout_state.successor(self.graph(from), policy, need, has_import, (from, index), now_ms).0,
            false => self.whole_layout_state(from, policy),
        };
        let mut graph_state = self.graph(from).clone();
        graph_state.spread_open_updates(policy.grid);
        if let Some(left) = self.unfinished_layout(from).filter(|_| !is_after_all_jobs) {
            graph_state.published = self.graph(left).published;
        }
        let former_ids = old.former_ids.iter().copied().chain([from]).filter(|&former| former < to).collect();
        let graph = Arc::new(GraphEntry { layout: noted.graph.layout, former_ids, ..GraphEntry::clone(&old) });
        let assignments = self.assignments_as_noted(to, noted);
        let older = self.placement().migration_to(from).map(|migration| migration.from);
        older.into_iter().chain([from]).for_each(|layout| self.remove_layout_state(layout));
        self.states.insert(to, graph_state, layout_state);
        let part = LayoutPlacement::unplaced(graph, Checkpoint { batch: old.created, ..Checkpoint::default() });
        let next_measure = self.placement().next_measure;
        self.placement_state.add_graph(to, part, assignments.into_iter());
        self.placement_state.skip_to(next_measure);
        self.adopt(to, batch, provenance);
        self.layout_state_mut(to).needs.is_guess = true;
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
    pub(crate) fn assignments_as_noted(&self, measure: LayoutId, noted: &LayoutPlacement) -> Vec<(NodeId, Assignment)> {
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
