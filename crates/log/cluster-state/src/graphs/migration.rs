//! Moving a graph to another layout.
//!
//! A new layout has a number, cells and checkpoints of its own. One entry ends the old layout's jobs, and gives all
//! later updates to the new one. Say that the old layout's last job is of batch 40. Its cells *export* the graph after
//! that job. The new cells' first job, the *import*, is also of batch 40, reads those exports, and is never published.
//! So the new cells are a function of the log like any others.
//!
//! The leader accepts the import only if it has the edges, the digest and the claims of the published result 40.
//!
//! The old layout stays until the new one has a stable checkpoint. Until then a new cell that is lost needs the export
//! again, and an export that is lost needs a replay of its old cell.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use roundhouse_model::{Batch, FormatVersion, LayoutId, NodeId};
use roundhouse_plan::Policy;
use roundhouse_protocol::{Checkpoint, Finished, GraphEntry, LayoutPlacement, Migration, Positions};
use roundhouse_rounds::{Layout, Method, Need};
use serde::{Deserialize, Serialize};

use crate::placement::member::Member;
use crate::{Assignment, Closing, ClusterState, FirstPlacement, Move, Standing, Task};

/// A graph whose import has been refused this often has halted, although it goes on trying.
const REFUSED_IMPORTS_MAX: usize = 3;

/// All that the cluster state needs to give a graph another layout.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MigrationPlan {
    /// Its present layout.
    pub from: LayoutId,
    /// What its measure is built from after this.
    pub layout: Layout,
    /// How it is run after this.
    pub policy: Policy,
    /// Where.
    pub placement: FirstPlacement,
    /// The most that a new cell needs for the graph's first `saved_updates`.
    pub need: Need,
    /// How many updates the graph had when the leader worked that out.
    pub saved_updates: u64,
    /// The most that each update since then can add.
    pub update_bytes: u64,
}

impl ClusterState {
    /// The newest layout of each graph that is not dropped. Only these take updates.
    pub fn graphs(&self) -> impl Iterator<Item = LayoutId> + use<> {
        let leaving = self.leaving();
        Vec::from_iter(self.states.layouts.keys().copied().filter(|id| !leaving.contains(id))).into_iter()
    }

    /// The other layouts: those of dropped graphs, and those that graphs are leaving.
    pub(crate) fn leaving(&self) -> BTreeSet<LayoutId> {
        let placement = self.placement();
        let dropped = placement.measures.iter().filter(|(_, part)| part.graph.is_dropped()).map(|(&id, _)| id);
        dropped.chain(placement.migrations.iter().map(|migration| migration.from)).collect()
    }

    /// Whether `measure` is one of [`ClusterState::graphs`].
    pub fn is_graph(&self, measure: LayoutId) -> bool {
        self.has(measure) && !self.is_dropped(measure) && self.placement().migration_from(measure).is_none()
    }

    /// Whether some graph is in the middle of a move. A move that has halted does not count, or no other could ever
    /// begin.
    pub fn is_moving(&self) -> bool {
        self.placement().migrations.iter().any(|migration| !self.layout_state(migration.to).is_halted)
    }

    /// The newest layout of the graph that has or had the layout `measure`.
    pub fn heir(&self, measure: LayoutId) -> Option<LayoutId> {
        let mut parts = self.placement().measures.iter().rev();
        parts.find(|&(&id, part)| id == measure || part.graph.former_ids.contains(&measure)).map(|(&id, _)| id)
    }

    /// The layout that the graph under `measure` is leaving, or else `measure` itself.
    pub(crate) fn oldest_layout(&self, measure: LayoutId) -> LayoutId {
        self.placement().migration_to(measure).map_or(measure, |migration| migration.from)
    }

    /// Whether the cells of `measure` will reach the end of its newest job, where they export. If not, the move would
    /// never end.
    ///
    /// After a forced recovery the log's newest job may be 40, while the cells start from a checkpoint of batch 55.
    /// They never run job 40. And until their next result nobody knows how much memory they take, so no other graph can
    /// be placed either.
    pub(crate) fn can_export(&self, measure: LayoutId) -> bool {
        !self.layout_state(measure).is_halted && !self.has_adopted(measure) && self.unweighed().next().is_none()
    }

    /// Begins a migration in the entry that is being applied, and says whether that was still possible.
    pub(crate) fn begin_migration(&mut self, migration_plan: &MigrationPlan) -> bool {
        let (from, to) = (migration_plan.from, self.placement().next_measure);
        if !self.is_graph(from) || self.is_moving() || !self.can_export(from) {
            return false;
        }
        let assignments = migration_plan
            .placement
            .iter()
            .map(|&(node, task, number)| (node, Assignment { measure: to, task, number }));
        let need = self.need_by_now(migration_plan);
        if need.reservation_bytes(0) > migration_plan.layout.setup.cell_bytes_max {
            return false;
        }
        let reservations = self.reservations().with(to, need.reservation_bytes(0));
        let mut members = self.placement_state.members.clone();
        let fits_beside = self.can_place(assignments.clone(), &reservations, &mut members)
            && assignments
                .clone()
                .all(|(node, it)| it.task != Task::Run || self.leaves_room_in_a_move(&members[&node], &reservations));
        if !fits_beside && !self.can_place(assignments.clone(), &reservations, &mut self.members_without(from)) {
            return false;
        }
        // The old cells may have applied some of the open batch already. To export the state before it they would have
        // to replay, so the batch becomes their last job if it can.
        if self.graph(from).has_updates && !self.is_manual {
            let _or_inherited = self.close(&Closing { joining: vec![from], ..Closing::default() });
        }

        // The import's checkpoint must say where the sources stood after the last job, and later requests have overwritten that.
        // So those get a job too, although it is one past the cap. A busy connector would otherwise keep its graph from ever moving.
        let lacks_positions = self.positions_after_job(from, self.newest_job(from)).is_none();
        if lacks_positions && !self.is_manual && self.format() > FormatVersion::FIRST {
            self.end_batch(&[from], &Closing::default());
        }

        let (old, index, now_ms) = (self.placement().measures[&from].graph.clone(), self.end.index, self.now_ms);
        let since = self.newest_job(from);
        let has_import = since > old.created;
        // Under manual batches they may be unknown until a client's next close, and the leader then tries again.
        let positions = if has_import { self.positions_after_job(from, since) } else { Some(Positions::new()) };
        let Some(positions) = positions else { return false };
        let (layout_state, closed_at) = self.layout_state(from).successor(
            self.graph(from),
            migration_plan.policy,
            need,
            has_import,
            (from, index),
            now_ms,
        );
        // The old cells need those positions only if they still have a checkpoint to make.
        if self.pending(from).is_none() {
            self.layout_state_mut(from).last_checkpoint = Default::default();
        }
        let former_ids = [&old.former_ids[..], &[from]].concat();
        let graph =
            Arc::new(GraphEntry { layout: migration_plan.layout, since, former_ids, ..GraphEntry::clone(&old) });
        let part = LayoutPlacement::unplaced(graph, Checkpoint { batch: old.created, closed_at });
        self.add_layout(from, to, layout_state);
        self.copy_graph_as_first_release(from, to);
        self.placement_state.add_graph(to, part, assignments);
        if has_import {
            self.order_checkpoint(to, since, positions);
        }
        self.precedence.take_if(|first| first.measure == from);
        // An export that goes by the disks is saved like a checkpoint, under a batch's number. The open batch's is
        // free, as the old layout will have no job for it.
        let saved_as = (!fits_beside || !has_import).then_some(self.open_batch);
        let old_part = self.placement_state.edit(from);
        old_part.pending = saved_as.or(old_part.pending);
        let cell_bytes = if self.format() >= FormatVersion(18) { need.reservation_bytes(0) } else { 0 };
        self.placement_state.edit_migrations().push(Migration { from, to, saved_as, is_imported: false, cell_bytes });
        // With nothing to export, the migration ends here: a node stops the old cells and then starts the new ones.
        if !has_import {
            self.remove_layout_state(from);
        }
        true
    }

    /// The most that a new cell of `migration_plan` needs for all updates so far.
    pub(crate) fn need_by_now(&self, migration_plan: &MigrationPlan) -> Need {
        let later_updates = self.graph(migration_plan.from).saved.updates.saturating_sub(migration_plan.saved_updates);
        migration_plan.need.after(later_updates.saturating_mul(migration_plan.update_bytes))
    }

    /// Makes a leader's copy of the cluster state what it would be once `migration_plan` is over, and says whether that is possible.
    pub(crate) fn assume_moved(&mut self, migration_plan: &MigrationPlan) -> bool {
        let is_possible = self.begin_migration(migration_plan);
        if is_possible && self.has(migration_plan.from) {
            self.remove_layout_state(migration_plan.from);
        }
        self.placement_state.members.values_mut().for_each(|member| member.dropped.clear());
        is_possible
    }

    /// Has new cells import the graph in place of those of `refused`, in the entry that is being applied.
    ///
    /// They have the same layout and nodes, but another number. So no message or checkpoint of the refused ones reaches them.
    pub(crate) fn reimport(&mut self, refused: LayoutId) {
        if !self.is_importing(refused) {
            return;
        }
        let (to, old) = (self.placement().next_measure, &self.placement().measures[&refused].graph);
        let former_ids = [&old.former_ids[..], &[refused]].concat();
        let from = self.placement().migration_to(refused).expect("it is importing").from;
        let is_halted = former_ids.iter().filter(|&&id| id > from).count() >= REFUSED_IMPORTS_MAX;
        self.renumber_layout(refused, to, Arc::new(GraphEntry { former_ids, ..GraphEntry::clone(old) }));
        self.layout_state_mut(to).is_halted = is_halted;
    }

    /// Gives a layout that has no checkpoint the number `to`, and the entry `graph` in the catalogue.
    pub(crate) fn renumber_layout(&mut self, old: LayoutId, to: LayoutId, graph: Arc<GraphEntry>) {
        let mut layout_state = self.layout_state(old).clone();
        layout_state.trail.inherit((old, self.end.index));
        let LayoutPlacement { stable, pending, ref rebuild, given_up, .. } = self.placement().measures[&old];
        let part =
            LayoutPlacement { pending, rebuild: rebuild.clone(), given_up, ..LayoutPlacement::unplaced(graph, stable) };
        let assignments = self.placement_state.members.iter().flat_map(|(&node, member)| {
            member
                .assignments
                .iter()
                .filter(|it| it.measure == old)
                .map(move |&it| (node, Assignment { measure: to, ..it }))
        });
        let assignments = Vec::from_iter(assignments);
        if let Some(conversion) = self.placement().conversions.get(&old).cloned() {
            self.placement_state.edit_whole().conversions.insert(to, conversion);
        }
        self.add_layout(old, to, layout_state);
        self.remove_layout_state(old);
        self.placement_state.add_graph(to, part, assignments.into_iter());
        self.placement_state
            .edit_migrations()
            .iter_mut()
            .filter(|it| it.to == old)
            .for_each(|migration| migration.to = to);
    }

    /// The summary of the old layout's last result, if `report` is that of the import which must come to the same graph.
    pub fn imported_summary(&self, report: &Finished) -> Option<&[u8]> {
        let is_import = self.is_importing(report.measure) && self.standing(report) == Standing::Next;
        is_import.then(|| self.graph(report.measure).results.newest_summary())
    }

    /// Has a move go on by way of the disks: the old cells stop once their export is stable, and only then do the new
    /// ones start. The memory that this frees is for `moves`, which rescue the cells of a lost node.
    pub(crate) fn save_export(&mut self, from: LayoutId, moves: &[Move]) {
        if self.placement().migration_from(from).is_none_or(|migration| migration.saved_as.is_some()) {
            return;
        }
        let saved_as = Some(self.open_batch);
        self.placement_state.edit(from).pending = saved_as;
        self.placement_state
            .edit_migrations()
            .iter_mut()
            .filter(|it| it.from == from)
            .for_each(|it| it.saved_as = saved_as);
        // A node runs both layouts until it hears of this.
        self.fence(self.placement().version);
        moves.iter().for_each(|&step| self.make_move(step));
    }

    /// The members as they would be without the assignments of `measure`.
    pub(crate) fn members_without(&self, measure: LayoutId) -> BTreeMap<NodeId, Member> {
        let mut members = self.placement_state.members.clone();
        members.values_mut().for_each(|member| member.forget(measure));
        members
    }

    /// Whether the oldest unreported job of `measure` is its import.
    pub(crate) fn is_importing(&self, measure: LayoutId) -> bool {
        self.placement().migration_to(measure).is_some_and(|migration| !migration.is_imported)
    }

    /// Publishes the oldest job in flight, if that is the one reported. An import is only noted.
    pub(crate) fn publish(&mut self, report: &Finished) {
        let (measure, index, now_ms) = (report.measure, self.end.index, self.now_ms);
        let Layout { method, has_hurried_import, .. } = self.placement().measures[&measure].graph.layout;
        let (is_importing, (graph, layout_state)) = (self.is_importing(measure), self.states_mut(measure));
        if is_importing {
            if layout_state.end_import(graph, report, has_hurried_import) {
                // The pairs have come from another method, or what the cells need is not known well. No update need follow.
                graph.is_unfinished |= method == Method::Exact || has_hurried_import;
                let migration =
                    self.placement_state.edit_migrations().iter_mut().find(|migration| migration.to == measure);
                migration.expect("it is importing").is_imported = true;
            }
        } else if let Some(result) = layout_state.publish(graph, report, index, now_ms) {
            let id = self.placement().measures[&measure].graph.id;
            let latest_batches = |producer| self.producers.latest_batches(producer).collect();
            self.refused_groups.note(id, report.batch, &report.outcome.refused_groups, latest_batches);
            self.copy_result_as_first_release(measure, result);
        }
    }

    /// The pending checkpoint of `measure`, if all that it holds has been reported.
    ///
    /// A checkpoint of batch 40 must not become stable before result 40 is published. If the report were then lost, the
    /// log would be cut, and no cell could run that job again.
    pub(crate) fn reported_checkpoint(&self, measure: LayoutId) -> Option<Batch> {
        let (layout_state, export) =
            (self.layout_state(measure), self.placement().migration_from(measure).and_then(|it| it.saved_as));
        let is_reported = |&batch: &Batch| match export {
            Some(_) => layout_state.in_flight.is_empty(),
            None => batch <= self.newest(measure) && !self.is_importing(measure),
        };
        self.pending(measure).filter(is_reported)
    }

    /// Stops the cells of an old layout whose export is stable.
    pub(crate) fn stop_old_cells(&mut self, measure: LayoutId, export: Batch) {
        self.placement_state.stop_graph(measure);
        let part = self.placement_state.edit(measure);
        (part.stable.batch, part.pending) = (export, None);
    }

    /// Takes one layout out of the catalogue, with any migration that it is the old one of.
    pub(crate) fn remove_layout_state(&mut self, measure: LayoutId) {
        self.placement_state.remove_graph(measure, &self.reservations());
        self.states.layouts.remove(&measure);
        self.states.graphs.remove(&measure);
        self.precedence.take_if(|first| first.measure == measure);
    }

    /// The layouts that readers need: each graph's newest, and an old one for as long as only its views have the results.
    pub(crate) fn readable_layouts(&self) -> BTreeMap<LayoutId, Arc<GraphEntry>> {
        let placement = self.placement();
        let is_needed = |id| !self.is_dropped(id) && placement.migration_from(id).is_none_or(|it| !it.is_imported);
        placement
            .measures
            .iter()
            .filter(|&(&id, _)| is_needed(id))
            .map(|(&id, part)| (id, part.graph.clone()))
            .collect()
    }
}
