//! Raising the cluster's format, and leaving one whose methods this program lacks.
//!
//! Every start applies the log's tail again, and its requests must get the verdicts that their clients were told. So an entry is
//! applied by the rules of the format that the cluster state has at that point: a changed rule must ask for [`ClusterState::format`].

use std::sync::Arc;

use roundhouse_model::{Batch, FormatVersion, LayoutId};
use roundhouse_protocol::{Conversion, Rebuild};

use crate::memory::needs::Depth;
use crate::{ClusterState, Command};

impl ClusterState {
    /// The format that the cluster has reached.
    pub fn format(&self) -> FormatVersion {
        self.placement().format()
    }

    /// Whether entries are applied by the rules that came after release 0.2.0.
    pub(crate) fn has_format_16(&self) -> bool {
        self.format() >= FormatVersion(16)
    }

    /// Whether they are applied by those that came after release 0.3.0.
    pub(crate) fn has_format_17(&self) -> bool {
        self.format() >= FormatVersion(17)
    }

    /// The last job of the graph under `measure` that release 0.1.0 has published, while that is known.
    pub fn published_by_first_release(&self, measure: LayoutId) -> Option<Batch> {
        let through = |layout| Some(self.placement().conversions.get(&layout)?.through);
        match self.format() {
            FormatVersion::FIRST => Some(self.newest(measure)),
            _ => through(measure).max(through(self.oldest_layout(measure))),
        }
    }

    /// Raises the format, from the open batch on.
    pub(crate) fn upgrade(&mut self, format: FormatVersion) {
        if format <= self.format() {
            return;
        }
        if self.format() == FormatVersion::FIRST {
            self.convert_all();
        }
        self.placement_state.edit_whole().formats.push((self.open_batch, format));
        self.begin_era(self.open_batch);
    }

    /// The graphs that go on from checkpoints which may have deadlines, although this log of 0.1.0 knows nothing of time.
    fn untimed(&self) -> Vec<LayoutId> {
        let may_have_deadlines = |&id: &LayoutId| self.has_adopted(id) && self.is_urgent(id);
        self.graphs().filter(|_| self.format() == FormatVersion::FIRST).filter(may_have_deadlines).collect()
    }

    /// The entry that leaves a format which this program cannot run.
    pub fn first_upgrade(&self) -> Command {
        match self.format() {
            FormatVersion::FIRST => Command::Upgrade(FormatVersion::OLDEST),
            _ => Command::Rebuild(FormatVersion::OLDEST),
        }
    }

    /// Applies a [`Command::RecoverAndUpgrade`], and says whether it was still due.
    pub(crate) fn recover_and_upgrade(&mut self, recovery: &[u8], last_index: u64) -> bool {
        let is_due = FormatVersion::decode(recovery).is_ok_and(|recovery| self.recover(&recovery, last_index));
        match self.format() {
            _ if !is_due => {}
            FormatVersion::FIRST => self.apply_upgrade(FormatVersion(17)),
            _ => self.rebuild(FormatVersion(17)),
        }
        is_due
    }

    /// Applies a [`Command::Rebuild`].
    ///
    /// Edges, claims and deadlines never depend on the pairs. So the cells load their stable checkpoints, and run the jobs since
    /// with the methods that they have. They come to other pairs than were published, so all results so far are withdrawn.
    pub(crate) fn rebuild(&mut self, format: FormatVersion) {
        if format <= self.format() {
            return;
        }
        self.give_up_exports();
        self.measures().for_each(|measure| self.rebuild_layout(measure));
        self.owe_first_results();
        self.upgrade(format);
    }

    fn rebuild_layout(&mut self, measure: LayoutId) {
        let (is_adopted, closed) = (self.has_adopted(measure), self.newest_job(measure));
        let through = if is_adopted { self.stable(measure) } else { self.newest(measure) };
        // A history that a forced recovery has lost may have published the jobs in flight.
        let jobs = self.layout_state(measure).in_flight.iter().map(|it| it.job.batch).chain([closed]);
        self.withdraw_through(measure, jobs.filter(|it| it.generation() < self.generation()).fold(through, Batch::max));
        let summary = self.graph(measure).results.get(through).filter(|_| !is_adopted).map(|it| it.summary.clone());
        let migration = self.placement().migration_from(measure);
        if self.is_importing(measure) || migration.is_some_and(|it| !self.placement().runs_old_cells(it)) {
            return;
        }
        self.layout_state_mut(measure).postpone_checkpoint();
        let part = self.placement_state.edit(measure);
        part.pending = migration.and_then(|it| it.saved_as);
        part.rebuild = Some(Arc::new(Rebuild { through, summary, closed }));
    }

    /// Prepares the graph under `measure` for going on from the checkpoint of `layout` at `batch`, in a forced recovery.
    ///
    /// If the older method may have left that, the jobs since come to other pairs than they did from the stable checkpoint. So all
    /// results go whose batches keep their numbers.
    pub(crate) fn withdraw_for_old_checkpoint(&mut self, measure: LayoutId, layout: LayoutId, batch: Batch) {
        let rebuild = self.placement().measures.get(&layout).and_then(|part| part.rebuild.as_ref());
        if rebuild.is_some_and(|rebuild| batch <= rebuild.closed) {
            self.withdraw_through(measure, self.newest_job(measure).min(self.last_proved()));
        }
    }

    fn withdraw_through(&mut self, measure: LayoutId, batch: Batch) {
        let (index, results) = (self.end.index, &mut self.graph_mut(measure).results);
        if !results.is_withheld(batch) {
            results.withhold_before(batch.next(), index);
        }
    }

    /// Applies a [`Command::Upgrade`]. From format 16 on, an [untimed](Self::untimed) graph shows no result until it is told the time.
    pub(crate) fn apply_upgrade(&mut self, format: FormatVersion) {
        let untimed = self.untimed();
        if untimed.is_empty() || format < FormatVersion(16) {
            return self.upgrade(format);
        }
        // The lost history has run this log's last jobs in format 15, and may have published them.
        self.upgrade(FormatVersion(15));
        self.upgrade(format);
        for measure in untimed {
            let (open_batch, index, graph) = (self.open_batch, self.end.index, self.graph_mut(measure));
            graph.deadline_ms = Some(0);
            graph.results.withhold_before(open_batch, index);
        }
    }

    /// The [founding](Self::founding) entry of a cluster that begins in `format`.
    pub fn founding_in(&self, format: FormatVersion) -> Option<Command> {
        let mut founding = self.founding()?;
        if let Command::Found(first) = &mut founding {
            first.upgrade(format);
        }
        Some(founding)
    }

    /// Whether an upgrade has withdrawn all results of `measure`, and no job for another has been closed.
    pub(crate) fn lacks_readable_job(&self, measure: LayoutId) -> bool {
        self.format() > FormatVersion::FIRST && self.graph(measure).results.is_withheld(self.newest_job(measure))
    }

    /// Has each graph's cells rebuilt from their files, since this program cannot compute what 0.1.0 has published.
    fn convert_all(&mut self) {
        self.give_up_exports();
        self.measures().for_each(|measure| self.convert(measure));
        self.share_graph_states();
        self.owe_first_results();
    }

    /// No cell is running, as nothing is served before this entry. But some nodes may have files of exports that were
    /// under way. Those must not be mixed with new ones, so their names are never used again.
    fn give_up_exports(&mut self) {
        for migration in self.placement().migrations.clone() {
            if let Some(old_name) = migration.saved_as.filter(|_| self.placement().runs_old_cells(migration)) {
                let saved_as = Some(old_name.next());
                self.placement_state.edit(migration.from).pending = saved_as;
                self.placement_state
                    .edit_migrations()
                    .iter_mut()
                    .filter(|it| **it == migration)
                    .for_each(|it| it.saved_as = saved_as);
            }
            self.reimport(migration.to);
        }
    }

    /// Only a client may say where its updates' manual batch ends, but an empty one is nobody's.
    fn owe_first_results(&mut self) {
        self.is_job_owed |= self.is_manual && self.states.graphs.values().all(|graph| !graph.has_updates);
    }

    fn convert(&mut self, measure: LayoutId) {
        let (is_adopted, index) = (self.has_adopted(measure), self.end.index);
        let through = if is_adopted { self.stable(measure) } else { self.newest(measure) };
        self.graph_mut(measure).results.withhold_before(through.next(), index);
        if self.is_importing(measure) || self.placement().measures[&measure].replica_nodes.is_empty() {
            return;
        }
        let export = self.placement().migration_from(measure).and_then(|migration| migration.saved_as);
        let (graph, layout_state) = self.states_mut(measure);
        layout_state.postpone_checkpoint();
        let quota_bytes = layout_state.needs.reservation_bytes(0, Depth::Past);
        let summary = (!is_adopted).then(|| graph.results.newest_summary().to_vec().into());
        self.placement_state.edit(measure).pending = export;
        if through > self.placement().measures[&measure].graph.created {
            self.placement_state.edit_whole().conversions.insert(measure, Conversion { through, summary, quota_bytes });
        }
    }
}
