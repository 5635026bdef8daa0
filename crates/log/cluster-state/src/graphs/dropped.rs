//! Keeping a dropped graph on the disks for a day, in case the drop was a mistake or came late.
//!
//! It stays in the catalogue under a name that no client can give, and takes no more updates. Its cells run one last job, which
//! ends in a checkpoint, and stop once that is stable. It then takes no cell's memory and needs nothing of the log, and its files
//! are copied like any others when a disk is lost. To bring it back is to give its cells nodes again, as after a crash.
//!
//! Cells that fail or take too long are stopped without that checkpoint. The graph is still whole, but needs its updates since
//! the last one, which are [carried](crate::retention::carry). One whose job has failed is kept only until the log is half full.
//! A matching gets its cells again once all nodes are there, as only that checkpoint can answer the repeats of its last claims.

use std::ops::Range;
use std::sync::Arc;

use roundhouse_model::{Batch, FormatVersion, LayoutId, NodeId};
use roundhouse_protocol::{
    CreateError, DropError, DropGraph, DroppedGraph, FindFormer, FormerGraph, GraphEntry, LayoutPlacement, Life,
    Receipt, Undrop, UndropError,
};
use serde::{Deserialize, Serialize};

use crate::batches::clock::ONE_TIME_PER_BATCH;
use crate::limits::ENTRIES_MAX;
use crate::placement::member::Member;
use crate::{Assignment, Closing, ClusterState, Command, Farewell, FirstPlacement, Remains, Task};

/// By the log's clock, which never runs fast.
const KEPT_MS: u64 = 24 * 3_600_000;
/// How long the cells have for their last checkpoint. The contract gives a drop's room back within two minutes.
const SAVING_MS_MAX: u64 = 90_000;
/// The time between two further attempts at that checkpoint, each of which may take room for as long again.
const RESTART_GAP_MS: u64 = 10 * SAVING_MS_MAX;
/// From this format on, a drop leaves the time of an open manual batch to its close.
const DROP_DATES_NO_BATCH: FormatVersion = FormatVersion(18);
/// From this format on, a filling log costs a dropped graph only if its job has failed.
const UNSAVED_ARE_CARRIED: FormatVersion = FormatVersion(18);
/// The graphs that are kept may together have filled the workers' memory this many times. The oldest then go early.
const CLUSTERFULS_MAX: u64 = 2;
/// Bounds the cluster state.
const PAST_LIVES_MAX: usize = 8;

/// A name that a graph has had, and the receipts of that time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PastLife {
    pub name: String,
    pub receipts: Range<Receipt>,
}

/// What the cells of a dropped graph do next.
enum Step {
    Save,
    Stop,
}

impl ClusterState {
    /// Whether `measure` is a layout of a graph that has been dropped and is kept.
    pub fn is_dropped(&self, measure: LayoutId) -> bool {
        self.placement().measures.get(&measure).is_some_and(|part| part.graph.is_dropped())
    }

    /// The newest layout of each dropped graph that is kept, the last dropped first.
    pub(crate) fn dropped(&self) -> Vec<LayoutId> {
        let is_newest = |&id: &LayoutId| self.is_dropped(id) && self.placement().migration_from(id).is_none();
        let mut dropped = Vec::from_iter(self.measures().filter(is_newest));
        dropped.sort_by_key(|&id| std::cmp::Reverse((self.graph(id).created_ms, id)));
        dropped
    }

    /// The dropped graphs that had `name`, and have `id` if that is given.
    pub fn find_dropped(&self, name: &str, id: Option<u64>) -> Vec<LayoutId> {
        let mut found = self.dropped();
        found.retain(|measure| {
            let graph = &self.placement().measures[measure].graph;
            graph.former_name() == name && id.is_none_or(|id| id == graph.public_id()) && !self.is_doomed(*measure)
        });
        found
    }

    /// The graph that took a request, if it has been dropped since.
    pub fn find_former(&self, FindFormer(name, receipt): &FindFormer) -> Option<FormerGraph> {
        let took_it = |life: &PastLife| life.name == *name && life.receipts.contains(receipt);
        let measure = self.graphs().chain(self.dropped()).find(|&id| self.graph(id).past_lives.iter().any(took_it))?;
        Some(self.former(measure))
    }

    /// What a gateway needs to read the graph whose newest layout is `measure`, whether or not that has been dropped.
    pub(crate) fn former(&self, measure: LayoutId) -> FormerGraph {
        let part = &self.placement().measures[&measure];
        let has_checkpoint = part.has_checkpoint() && self.placement().migration_to(measure).is_none();
        FormerGraph { measure, entry: part.graph.clone(), checkpoint: has_checkpoint.then_some(part.stable.batch) }
    }

    /// The list of dropped graphs that a client gets at `now_ms`.
    pub fn list_dropped(&self, now_ms: u64) -> Vec<DroppedGraph> {
        let describe = |measure| {
            let graph = &self.placement().measures[&measure].graph;
            DroppedGraph {
                name: graph.former_name().into(),
                id: graph.public_id(),
                definition: graph.definition.clone(),
                saved_updates: self.graph(measure).saved.updates,
                age_ms: self.dropped_for_ms(measure, now_ms),
            }
        };
        self.dropped().into_iter().filter(|&id| !self.is_doomed(id)).map(describe).collect()
    }

    pub(crate) fn dropped_for_ms(&self, measure: LayoutId, now_ms: u64) -> u64 {
        now_ms.saturating_sub(self.graph(measure).created_ms.unwrap_or(0))
    }

    /// Whether the cells of `measure` have nodes.
    pub(crate) fn runs(&self, measure: LayoutId) -> bool {
        !self.placement().measures[&measure].replica_nodes.is_empty()
    }

    /// The layouts of dropped graphs whose cells still have their room.
    pub fn winding_down(&self) -> impl Iterator<Item = LayoutId> {
        let parts = self.placement().measures.iter();
        parts.filter(|(_, part)| part.graph.is_dropped() && !part.replica_nodes.is_empty()).map(|(&measure, _)| measure)
    }

    /// `member` as it will be once those cells have been stopped, with their room about to come back.
    pub(crate) fn once_wound_down(&self, member: &Member) -> Member {
        let mut after = member.clone();
        self.winding_down().for_each(|measure| after.forget(measure));
        if after.assignments.len() < member.assignments.len() {
            let reservations = self.reservations();
            after.dropped.push((self.placement().version, reservations.on(member) - reservations.on(&after)));
        }
        after
    }

    /// Drops the graph that `call` means, and keeps it unless it has never been written to.
    pub(crate) fn drop_and_keep(&mut self, call: &DropGraph) -> Result<(), DropError> {
        let measure = self.admit_keeping(call)?;
        self.set_aside(measure);
        self.wind_down(measure);
        Ok(())
    }

    /// The same as [`Self::admit_drop`], for a graph that may come back.
    pub(crate) fn admit_keeping(&mut self, call: &DropGraph) -> Result<LayoutId, DropError> {
        let measure = self.admit_drop(call)?;
        if call.has_only_id && self.format() >= Life::FORMAT {
            self.edit_entries(measure, |graph| graph.is_id_spent = true);
        }
        Ok(measure)
    }

    /// Begins a graph's day, unless it has never been written to.
    pub(crate) fn set_aside(&mut self, measure: LayoutId) {
        match self.graph(measure).is_blank() {
            true => self.remove_graph(measure),
            false => self.take_name(measure, None),
        }
    }

    pub(crate) fn take_name(&mut self, measure: LayoutId, farewell: Option<Farewell>) {
        let (entry, now_ms) = (self.placement().measures[&measure].graph.clone(), self.now_ms);
        let has_lives = self.format() >= Life::FORMAT;
        let receipts = Receipt { batch: entry.created.max(entry.life.0).next(), position: 0 }..Receipt {
            batch: self.open_batch,
            position: self.position + 1,
        };
        let (graph, layout_state) = self.states_mut(measure);
        (graph.farewell, graph.restarted_ms) = (farewell, None);
        if has_lives {
            graph.past_lives.truncate(PAST_LIVES_MAX - 1);
            graph.past_lives.insert(0, PastLife { name: entry.name.clone(), receipts });
        }
        (graph.created_ms, layout_state.needs.promised_bytes) = (Some(now_ms), 0);
        self.precedence.take_if(|first| first.measure == measure);
        self.rename(measure, &entry.dropped_name(), entry.life);
    }

    pub(crate) fn rename(&mut self, measure: LayoutId, name: &str, life: Life) {
        self.edit_entries(measure, |graph| (graph.name, graph.life) = (name.into(), life));
    }

    /// Edits a graph's entry, and that of any layout that it is leaving.
    pub(crate) fn edit_entries(&mut self, measure: LayoutId, edit: impl Fn(&mut GraphEntry)) {
        let old_layout = self.placement().migration_to(measure).map(|migration| migration.from);
        for (_, part) in
            self.placement_state.edit_catalogue().iter_mut().filter(|it| *it.0 == measure || Some(*it.0) == old_layout)
        {
            edit(Arc::make_mut(&mut part.graph));
        }
    }

    /// The entry that the dropped graphs call for at `now_ms`, if any.
    pub(crate) fn dropped_chore(&self, now_ms: u64) -> Option<Command> {
        let dropped = self.dropped();
        let is_over = |&id: &LayoutId| {
            let has_lost_files = self.layout_state(id).is_stranded || self.layout_state(id).needs.is_unknown();
            // Cells are not stopped in the middle of a move, so those of a move that keeps failing would hold their
            // memory all day.
            let has_failing_move = self.layout_state(id).is_halted && self.placement().migration_to(id).is_some();
            self.dropped_for_ms(id, now_ms) >= KEPT_MS || self.fills_log(id) || has_lost_files || has_failing_move
        };
        let oldest = self.first_to_go(&dropped).filter(|_| self.are_too_large(&dropped));
        let unfinished = || dropped.iter().copied().find(|&id| self.next_step(id, now_ms).is_some());
        dropped
            .iter()
            .copied()
            .find(is_over)
            .or(oldest)
            .map(Command::Purge)
            .or_else(|| unfinished().map(Command::WindDown))
    }

    fn first_to_go(&self, dropped: &[LayoutId]) -> Option<LayoutId> {
        dropped.iter().rfind(|&&id| self.is_doomed(id)).or(dropped.last()).copied()
    }

    /// Purges a dropped graph if one that has just been created needs its place.
    ///
    /// The cap on graphs bounds the placement and the heartbeats, which list the dropped ones too. It falls with a node's memory,
    /// and that alone must cost no graph. Before format 17 the log has an entry for each such purge.
    pub(crate) fn make_way_for_new_graph(&mut self) {
        let dropped = self.dropped();
        let are_too_many = self.has_format_17() && dropped.len() + self.graphs().count() > self.graphs_max();
        if let Some(oldest) = self.first_to_go(&dropped).filter(|_| are_too_many) {
            self.discard(oldest);
        }
    }

    fn are_too_large(&self, dropped: &[LayoutId]) -> bool {
        let kept_bytes: u64 = dropped.iter().map(|&measure| self.layout_state(measure).state_bytes()).sum();
        let workers = self.placement_state.members.iter().filter(|&(&node, _)| self.placement_state.is_worker(node));
        let quota_bytes: u64 = workers.map(|(_, member)| member.quota_bytes()).sum();
        kept_bytes > CLUSTERFULS_MAX * quota_bytes
    }

    /// Whether the cells of `measure` were stopped for want of time, as in an outage or a long manual batch, and it keeps its updates in the log.
    pub(crate) fn is_kept_unsaved(&self, measure: LayoutId) -> bool {
        let layout_state = self.layout_state(measure);
        self.format() >= UNSAVED_ARE_CARRIED
            && self.is_dropped(measure)
            && !self.runs(measure)
            && !layout_state.is_halted
            && layout_state.trail.first_needed().is_some()
    }

    /// Whether `measure` was stopped without its last checkpoint, and has to go now that the log is long.
    fn fills_log(&self, measure: LayoutId) -> bool {
        let may_go = !self.runs(measure) && !self.is_kept_unsaved(measure);
        let Some(first) = self.layout_state(measure).trail.first_needed().filter(|_| may_go) else { return false };
        let is_half_full = self.log_bytes() >= self.log_bytes_max() / 2 || self.log_entries() >= ENTRIES_MAX / 2;
        (is_half_full || self.skips.is_full())
            && self
                .states
                .layouts
                .values()
                .filter_map(|layout_state| layout_state.trail.first_needed())
                .all(|other| first <= other)
    }

    fn next_step(&self, measure: LayoutId, now_ms: u64) -> Option<Step> {
        // A move is seen through first, as the new layout has no checkpoint until then.
        if !self.is_dropped(measure) || !self.runs(measure) || self.placement().migration_to(measure).is_some() {
            return None;
        }
        let layout_state = self.layout_state(measure);
        let is_saved = !self.graph(measure).has_updates && self.stable(measure) == self.newest_job(measure);
        let restarted_for_ms = self.graph(measure).restarted_ms.map(|then_ms| now_ms.saturating_sub(then_ms));
        let saving_ms = restarted_for_ms.unwrap_or_else(|| self.dropped_for_ms(measure, now_ms));
        if is_saved || layout_state.is_halted || saving_ms >= SAVING_MS_MAX {
            return (!self.awaits_archive(measure)).then_some(Step::Stop);
        }
        let has_job = self.newest_job(measure) >= self.open_batch;
        (self.pending(measure).is_none() && !has_job && !self.lacks_batch_time(measure)).then_some(Step::Save)
    }

    /// Whether the cells of `measure` cannot apply its last updates until a client closes their batch.
    fn lacks_batch_time(&self, measure: LayoutId) -> bool {
        self.is_manual && self.format() >= DROP_DATES_NO_BATCH && self.layout_state(measure).batch_times.is_holding()
    }

    /// Has the cells of a dropped graph take their next step, in the entry that is being applied.
    pub(crate) fn wind_down(&mut self, measure: LayoutId) {
        match self.next_step(measure, self.now_ms) {
            Some(Step::Save) => {
                let (batch, time_ms) = (self.open_batch, self.clock.open_ms());
                // Only a client may end a manual batch, so that ends for this graph alone.
                // The job comes first, or the batch's end would give the graph another for its claims.
                let is_job_first = self.format() >= ONE_TIME_PER_BATCH;
                if is_job_first {
                    if self.format() < DROP_DATES_NO_BATCH {
                        self.clock.fix_open();
                    }
                    self.add_job(measure, batch, time_ms, true);
                }
                if !self.is_manual {
                    self.end_batch(&[], &Closing::default());
                }
                if !is_job_first {
                    self.add_job(measure, batch, time_ms, true);
                }
            }
            Some(Step::Stop) => self.placement_state.keep_only_checkpoints(measure, &self.reservations()),
            None => {}
        }
    }

    /// Whether `measure` is a matching that was stopped without its last checkpoint, and may try again at `now_ms`.
    pub(crate) fn is_due_to_save(&self, measure: LayoutId, now_ms: u64) -> bool {
        self.is_kept_unsaved(measure)
            && self.is_urgent(measure)
            && !self.is_doomed(measure)
            && !self.lacks_batch_time(measure)
            && self.graph(measure).restarted_ms.is_none_or(|then_ms| then_ms + RESTART_GAP_MS <= now_ms)
    }

    /// Starts the cells of such a graph in the entry that is being applied, if their placement still fits.
    pub(crate) fn save_dropped(&mut self, measure: LayoutId, placement: &FirstPlacement) {
        if self.is_kept_unsaved(measure) {
            self.graph_mut(measure).restarted_ms = Some(self.now_ms);
            let _or_it_is_tried_later = self.place_again(measure, placement);
        }
    }

    /// Forgets a graph, unless it has been brought back.
    pub(crate) fn purge(&mut self, measure: LayoutId) {
        if self.dropped().contains(&measure) {
            self.discard(measure);
        }
    }

    /// The graph that `call` would bring back, or else its answer.
    pub fn to_undrop(&self, call: &Undrop) -> Result<LayoutId, Result<Batch, UndropError>> {
        let namesake = self.find(&call.new_name).map(|measure| (measure, &self.placement().measures[&measure].graph));
        let refused = |error| Err(Err(UndropError::Refused(error)));
        let is_void = |name| call.ticket.is_some_and(|ticket| self.check_ticket(ticket, name).is_err());
        let is_meant =
            |measure: &&LayoutId| call.id.is_none_or(|id| self.placement().measures[measure].graph.has_had_id(id));
        let was_meant = |graph: &GraphEntry, id| match self.format() >= Life::FORMAT {
            true => graph.has_had_id_as(&call.name, id),
            false => graph.has_had_id(id),
        };
        match (self.find_dropped(&call.name, None).iter().find(is_meant), namesake) {
            (None, Some((measure, graph))) if call.id.is_some_and(|id| was_meant(graph, id)) => {
                Err(Ok(self.newest_job(measure)))
            }
            (None, _) => Err(Err(UndropError::Missing)),
            _ if is_void(&call.name) || is_void(&call.new_name) => refused(CreateError::Void(self.tickets.newest)),
            (_, Some((_, graph))) => refused(CreateError::Taken(graph.definition.clone())),
            _ if self.graphs().count() >= self.graphs_max() => refused(CreateError::TooMany(self.graphs_max() as u32)),
            (Some(&measure), None) => Ok(measure),
        }
    }

    /// Brings a graph back in the entry that is being applied, if its placement still fits.
    pub(crate) fn undrop(
        &mut self,
        call: &Undrop,
        measure: LayoutId,
        placement: &FirstPlacement,
    ) -> Result<Batch, UndropError> {
        match self.to_undrop(call) {
            Err(answer) => return answer,
            // Its cells may have been stopped since the leader looked.
            Ok(found) if found != measure || self.runs(measure) != placement.is_empty() => {
                return Err(UndropError::Busy);
            }
            Ok(_) if self.is_manual && self.closing_obstacle().is_some() => return Err(UndropError::Busy),
            Ok(_) if self.awaits_clients_close() => return Err(UndropError::Busy),
            Ok(_) => {}
        }
        let mut bound = if self.is_manual { self.bound() } else { Vec::new() };
        if self.newest_job(measure) >= self.open_batch {
            self.end_batch(&bound, &Closing::default());
            return Err(UndropError::Busy);
        }
        if !self.runs(measure) {
            self.place_again(measure, placement)?;
        }
        let life = if self.format() >= Life::FORMAT { Life(self.open_batch) } else { Life::default() };
        self.rename(measure, &call.new_name, life);
        if self.placement().measures[&measure].graph.is_id_spent {
            self.edit_entries(measure, |graph| {
                (graph.renumberings, graph.is_id_spent) =
                    (graph.renumberings.wrapping_add(call.renumbers.into()), false);
            });
        }
        // Say that this graph's last result is 40, and another graph has since published 90 under the same name.
        // Readers must not go back to 40, so they wait for a new result.
        bound.push(measure);
        let (batch, index, ticket) =
            (self.end_batch(&bound, &Closing::default()), self.end.index, self.tickets.raise());
        let graph = self.graph_mut(measure);
        graph.results.withhold_before(batch, index);
        graph.oldest_ticket = ticket;
        Ok(batch)
    }

    fn place_again(&mut self, measure: LayoutId, placement: &FirstPlacement) -> Result<(), UndropError> {
        let running = placement.iter().filter(|&&(_, task, _)| task != Task::Keep);
        let assignments = running.map(|&(node, task, number)| (node, Assignment { measure, task, number }));
        if !self.can_place(assignments.clone(), &self.reservations(), &mut self.placement_state.members.clone()) {
            return Err(UndropError::Refused(CreateError::Room));
        }
        self.run_again(measure, assignments);
        self.yield_spare_room();
        Ok(())
    }

    /// Gives nodes to the cells and relays of a graph that has been stopped.
    pub(crate) fn run_again(&mut self, measure: LayoutId, assignments: impl Iterator<Item = (NodeId, Assignment)>) {
        let (kept, next_measure) = (self.placement().measures[&measure].clone(), self.placement().next_measure);
        let LayoutPlacement { replica_nodes, relays, .. } = LayoutPlacement::unplaced(kept.graph.clone(), kept.stable);
        self.placement_state.add_graph(measure, LayoutPlacement { replica_nodes, relays, ..kept }, assignments);
        self.placement_state.skip_to(next_measure);
    }

    /// The entries that purge the dropped graphs which a forced recovery cannot keep as they are, by a log that is cut at `cut`.
    ///
    /// They come before the adoptions. A graph that the lost history has brought back is not among them.
    pub fn purges_before_recovery(&self, remains: &Remains, cut: u64) -> Vec<Command> {
        let remains = &remains.beside(self);
        let is_intact = |measure| {
            let (part, layout_state) = (&self.placement().measures[&measure], self.layout_state(measure));
            self.has_reported(measure)
                && self.placement().migration_to(measure).is_none()
                && self.first_read(&layout_state.trail).is_none_or(|first| first > cut)
                && (!part.has_checkpoint() || remains.is_whole(measure, part, part.stable.batch))
                && part.stable.batch <= self.newest_job(measure)
                && remains
                    .noted_checkpoints()
                    .all(|(batch, layout, _)| layout != measure || batch <= self.newest_job(measure))
        };
        self.dropped()
            .into_iter()
            .filter(|&measure| !is_intact(measure) && self.later_life(measure, remains).is_none())
            .map(Command::Purge)
            .collect()
    }
}
