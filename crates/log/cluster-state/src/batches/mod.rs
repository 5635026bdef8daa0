//! Closing a batch, and choosing the jobs that end in checkpoints.
//!
//! A close is an entry, which the leader times in `leader::pace`. Applying it opens the next batch, and gives a *job* to each graph that
//! is to publish a result for this one. The relays see the entry in the log, and tell their cells to start.

pub(crate) mod clock;
pub(crate) mod deadlines;
pub(crate) mod refusals;
mod restore;
pub(crate) mod results;
mod setback;

use std::collections::BTreeSet;

use roundhouse_model::{Batch, FormatVersion, LayoutId};
use roundhouse_protocol::{Checkpoint, LogIndex, Positions};

use crate::graphs::graph_state::Tally;
use crate::graphs::layout_state::{LayoutState, OrderedCheckpoint, Wear};
use crate::limits::{
    ALL_JOBS_SINCE_STABLE_MAX, CHECKPOINT_EVERY_JOBS, ENTRIES_MAX, JOBS_IN_FLIGHT_MAX, JOBS_SINCE_STABLE_MAX,
    MANUAL_JOBS_IN_FLIGHT_MAX, QUEUED_WORK_MS_MAX, RESULTS_MAX, checkpoint_every_work_ms,
};
use crate::{Closing, ClusterState, Obstacle};

/// A cluster state with more results than this, as only large nodes allow, is saved only once for so much log for each.
const MANY_RESULTS: u64 = 16_384;
const LOG_BYTES_PER_SAVED_RESULT: u64 = 256;

/// The format from which a pending checkpoint can be given up.
const GIVES_UP_CHECKPOINTS: FormatVersion = FormatVersion(18);

impl ClusterState {
    /// What keeps the open batch from being closed, if anything does.
    pub fn closing_obstacle(&self) -> Option<Obstacle> {
        let of_all = (self.result_counts().sum::<usize>() >= self.all_results_max()).then_some(Obstacle::Results);
        self.bound().into_iter().filter_map(|measure| self.job_obstacle(measure)).chain(of_all).max()
    }

    /// Whether the open batch is a manual one with updates. Only its client knows when those are complete.
    pub fn awaits_clients_close(&self) -> bool {
        let has_updates = || self.bound().into_iter().any(|measure| self.graph(measure).has_updates);
        self.is_manual && self.format() >= FormatVersion(17) && has_updates()
    }

    /// Whether some graph has too much work queued for another manual batch, if no job takes under `job_ms_min`.
    pub fn has_long_queue(&self, job_ms_min: u64) -> bool {
        self.bound().into_iter().any(|measure| {
            let count = self.layout_state(measure).in_flight.len();
            let job_ms = self.graph(measure).typical(|timing| timing.ran_ms).max(job_ms_min);
            count >= JOBS_IN_FLIGHT_MAX && count as u64 * job_ms >= QUEUED_WORK_MS_MAX
        })
    }

    /// The measures that get a job for every batch, and that a close therefore waits for.
    ///
    /// With several urgent graphs none is bound, unless batches are manual. Otherwise the slowest would set the pace of
    /// all, and an idle one would have as many jobs as the busiest. A graph that has halted is never bound, as it would
    /// stop all the others. Nor is one whose job has long been stuck, unless batches are manual.
    pub(crate) fn bound(&self) -> Vec<LayoutId> {
        let mut urgent = Vec::from_iter(self.graphs().filter(|&measure| self.is_urgent(measure)));
        let is_binding = self.is_manual || urgent.len() == 1;
        let is_stuck = |measure| !self.is_manual && self.has_format_17() && self.has_long_job(measure);
        urgent.retain(|&measure| is_binding && !self.layout_state(measure).is_halted && !is_stuck(measure));
        urgent
    }

    /// Notes that a cell of `measure` keeps failing, if anything still waits for it.
    pub(crate) fn halt(&mut self, measure: LayoutId) {
        self.layout_state_mut(measure).is_halted = self.can_halt(measure);
    }

    /// Whether anything waits for the cells of `measure`, if only its neighbours to hear what an adopted checkpoint takes.
    pub(crate) fn can_halt(&self, measure: LayoutId) -> bool {
        self.is_awaited(measure) || (self.format() >= FormatVersion(18) && self.layout_state(measure).needs.is_guess)
    }

    /// Whether `measure` is in the catalogue, and has [halted](crate::Command::Halt).
    pub fn has_halted(&self, measure: LayoutId) -> bool {
        self.states.layouts.get(&measure).is_some_and(|it| it.is_halted)
    }

    /// Whether a job waits for the cells of `measure`, or a move for their first checkpoint.
    pub(crate) fn is_awaited(&self, measure: LayoutId) -> bool {
        !self.layout_state(measure).in_flight.is_empty() || self.placement().migration_to(measure).is_some()
    }

    /// What keeps `measure` from taking another job, if anything does.
    pub fn job_obstacle(&self, measure: LayoutId) -> Option<Obstacle> {
        let layout_state = self.layout_state(measure);
        let is_long = self.has_too_many_jobs(layout_state);
        // Updates that are saved must get a job, even past the cap on jobs. That adds only one, as further requests are
        // refused by now.
        if is_long && !self.graph(measure).has_updates && self.pending(measure).is_some() {
            Some(Obstacle::Log)
        } else if self.result_count(measure) >= RESULTS_MAX {
            Some(Obstacle::Results)
        } else {
            (layout_state.in_flight.len() >= self.jobs_in_flight_max()).then_some(Obstacle::Jobs)
        }
    }

    /// Whether `measure` may be given claims. Their job cannot wait, as any graph may end their batch at any time.
    /// So they are taken only while the caps on jobs and results have a place for it.
    pub(crate) fn has_place_for_claims(&self, measure: LayoutId) -> bool {
        self.layout_state(measure).in_flight.len() < self.jobs_in_flight_max()
            && self.result_count(measure) < RESULTS_MAX
    }

    fn jobs_in_flight_max(&self) -> usize {
        if self.is_manual { MANUAL_JOBS_IN_FLIGHT_MAX } else { JOBS_IN_FLIGHT_MAX }
    }

    /// Whether `layout_state` must wait for a checkpoint, because of the jobs that the cluster state keeps for a replay.
    pub(crate) fn has_too_many_jobs(&self, layout_state: &LayoutState) -> bool {
        let (count, all_count) =
            (layout_state.trail.job_count(), || self.states.layouts.values().map(|it| it.trail.job_count()));
        count.max(layout_state.batch_times.told_count()) >= JOBS_SINCE_STABLE_MAX
            || (count >= 2 * CHECKPOINT_EVERY_JOBS as usize && all_count().sum::<usize>() >= ALL_JOBS_SINCE_STABLE_MAX)
    }

    /// Closes the open batch in the entry that is being applied.
    pub(crate) fn close(&mut self, closing: &Closing) -> Result<Batch, Obstacle> {
        if let Some(answer) = self.answer_without_close(&closing.only_for) {
            return answer;
        }
        if let Some(obstacle) = self.closing_obstacle() {
            return Err(obstacle);
        }
        Ok(self.end_batch(&self.bound(), closing))
    }

    /// What a close that is [only for](Closing::only_for) the graphs with these `names` gets while others have updates in the open batch.
    ///
    /// It is the last closed batch if that has all the updates of these.
    pub fn answer_without_close(&self, names: &[String]) -> Option<Result<Batch, Obstacle>> {
        if names.is_empty() || !self.is_manual {
            return None;
        }
        let open = self.bound().into_iter().filter(|&measure| self.graph(measure).has_updates);
        let (own, others): (Vec<_>, Vec<_>) = open.partition(|&it| names.iter().any(|name| name == self.name(it)));
        (!others.is_empty())
            .then(|| if own.is_empty() { Ok(Batch(self.open_batch.0 - 1)) } else { Err(Obstacle::Shared) })
    }

    /// Opens the next batch, and returns the one that has ended. Those measures get a job for it that are `bound` to or
    /// have claims, and if they can take one, those that are joining.
    pub(crate) fn end_batch(&mut self, bound: &[LayoutId], closing: &Closing) -> Batch {
        self.forget_totals();
        let batch = self.open_batch;
        self.open_batch = batch.next();
        let time_ms = self.clock.close(batch, self.now_ms, LogIndex(self.end.index));
        if closing.is_for_backup || self.is_manual {
            self.clock.noted_end = self.has_format_16().then_some((batch, LogIndex(self.end.index)));
            self.graphs().for_each(|measure| self.graph_mut(measure).sources.note(batch));
        }
        let joining = BTreeSet::from_iter(&closing.joining);
        for measure in self.graphs() {
            let graph = self.graph(measure);
            let is_joining = joining.contains(&measure) && self.job_obstacle(measure).is_none();
            if !bound.contains(&measure) && !graph.has_claims() && !is_joining {
                continue;
            }
            let expected_ms = if graph.has_updates { graph.typical(|timing| timing.ran_ms) } else { 0 };
            let checkpoint = if closing.saving.contains(&measure) {
                closing.is_for_backup && self.pending(measure).is_none()
            } else {
                self.is_checkpoint_due(measure, expected_ms)
                    || (closing.early.contains(&measure) && self.pending(measure).is_none())
                    || (closing.frees_room && self.can_free_room(measure))
            };
            self.add_job(measure, batch, time_ms, checkpoint);
        }
        // Claims are judged in the batch of their receipt, even if their graph has been dropped and waits for a checkpoint.
        let unsaved = self.measures().filter(|&id| self.is_manual && self.is_kept_unsaved(id));
        let dropped = self.winding_down().chain(unsaved).filter(|_| self.format() >= clock::ONE_TIME_PER_BATCH);
        for measure in Vec::from_iter(dropped) {
            let is_newest = self.placement().migration_from(measure).is_none();
            if is_newest && self.graph(measure).has_claims() && self.newest_job(measure) < batch {
                self.add_job(measure, batch, time_ms, false);
            }
        }
        self.states.layouts.values_mut().for_each(|layout_state| layout_state.batch_times.release(time_ms));
        self.forget_totals();
        self.is_job_owed = self.is_manual && self.graphs().any(|measure| self.lacks_job(measure));
        batch
    }

    /// Gives `measure` a job for `batch`, whose time is `time_ms`, in the entry that is being applied.
    pub(crate) fn add_job(&mut self, measure: LayoutId, batch: Batch, time_ms: u64, checkpoint: bool) {
        let (index, now_ms, (graph, layout_state)) = (self.end.index, self.now_ms, self.states_mut(measure));
        layout_state.close(graph, batch, time_ms, checkpoint, index, now_ms);
        if checkpoint {
            self.order_checkpoint(measure, batch, self.graph(measure).sources.positions());
            if self.is_cut_point_worth_saving() {
                self.cuts.lay(self.end);
            }
        }
    }

    /// Whether the log has grown enough since the last cut point. At each, every log node stops to save the whole cluster state.
    fn is_cut_point_worth_saving(&self) -> bool {
        let result_count = self.states.graphs.values().map(|graph| graph.results.count() as u64).sum::<u64>();
        !self.has_format_17()
            || result_count < MANY_RESULTS
            || self.end.bytes - self.cuts.newest().bytes >= result_count * LOG_BYTES_PER_SAVED_RESULT
    }

    fn lacks_job(&self, measure: LayoutId) -> bool {
        self.graph(measure).has_updates || self.is_outdated(measure)
    }

    /// Gives a graph that runs again a job for the manual batches that closed while it had halted, and each graph its first
    /// after a forced recovery. Any entry may have taken the last obstacle away.
    ///
    /// It closes only an empty batch. A client that has sent half of its updates must not see that half published.
    pub(crate) fn close_if_owed(&mut self) {
        let awaits_time =
            || self.has_format_16() && !self.knows_time() && self.states.graphs.values().any(|it| it.has_deadlines());
        if self.is_job_owed && !awaits_time() && self.bound().into_iter().any(|measure| self.lacks_job(measure)) {
            let _or_a_later_entry_will = self.close(&Closing::default());
        }
    }

    /// Whether the next job of `measure`, which should take `expected_ms`, is to end in a checkpoint.
    pub(crate) fn is_checkpoint_due(&self, measure: LayoutId, expected_ms: u64) -> bool {
        self.is_checkpoint_due_after(self.layout_state(measure).wear, measure, expected_ms)
    }

    /// As [`Self::is_checkpoint_due`], if the layout had that `wear`.
    pub(crate) fn is_checkpoint_due_after(&self, wear: Wear, measure: LayoutId, expected_ms: u64) -> bool {
        let layout_state = self.layout_state(measure);
        let state_bytes = self.totals().state_bytes;
        // The whole log counts, not the measure's share: one update of a quiet measure would otherwise pin it for ever.
        let pins_log = wear.first_update.is_some_and(|first| {
            self.end.bytes - first.bytes >= self.limits.checkpoint_every_bytes(state_bytes)
                || self.end.index - first.index >= self.checkpoint_every_entries()
                || self.loose_log_bytes() >= self.limits.log_bytes_max(state_bytes) / 2
                || self.has_taken_of_its_share(measure, 2)
                || self.log_entries() >= ENTRIES_MAX / 2
        });
        let work_ms_max = checkpoint_every_work_ms(layout_state.needs.settled_bytes(), layout_state.policy);
        let is_worn = wear.jobs >= CHECKPOINT_EVERY_JOBS || wear.work_ms + expected_ms >= work_ms_max;
        self.pending(measure).is_none() && (pins_log || is_worn || layout_state.has_much_to_forget(self.graph(measure)))
    }

    /// Orders a checkpoint of `measure` after the job of `batch`, when its sources had these `positions`.
    pub(crate) fn order_checkpoint(&mut self, measure: LayoutId, batch: Batch, positions: Positions) {
        self.placement_state.edit(measure).pending = Some(batch);
        let writers = self.graph(measure).writers.saved_through(batch, self.now_ms);
        let (graph, layout_state) = self.states_mut(measure);
        let Tally { fingerprint, log_bytes, .. } = layout_state.saved_through(graph, batch);
        layout_state.last_checkpoint =
            OrderedCheckpoint { positions: Some((batch, positions)), fingerprint, log_bytes, writers };
    }

    /// Whether a checkpoint of `measure` could start now, and would free some room.
    pub(crate) fn can_free_room(&self, measure: LayoutId) -> bool {
        self.pending(measure).is_none() && self.layout_state(measure).needs.has_larger_past()
    }

    /// Makes the pending checkpoint stable, if it is the one at `batch`.
    pub(crate) fn stabilize(&mut self, measure: LayoutId, batch: Batch) {
        if self.reported_checkpoint(measure) != Some(batch) {
            return;
        }
        if self.placement().migration_from(measure).is_some_and(|migration| migration.saved_as.is_some()) {
            return self.stop_old_cells(measure, batch);
        }
        let (graph, layout_state) = self.states_mut(measure);
        let closed_at = layout_state.stabilize(graph, batch);
        let placement = self.placement_state.edit(measure);
        (placement.stable, placement.pending, placement.rebuild) = (Checkpoint { batch, closed_at }, None, None);
        if let Some(migration) = self.placement().migration_to(measure) {
            self.remove_layout_state(migration.from);
            self.layout_state_mut(measure).is_halted = false;
            self.expect_balance(measure);
        }
    }

    /// The pending checkpoint of `measure`, if the graph can do without it.
    ///
    /// Its job must be published, and the leader must be free to close another that ends in one. A move counts on its checkpoints.
    pub(crate) fn dispensable_checkpoint(&self, measure: LayoutId) -> Option<Batch> {
        let placement = self.placement();
        let is_plain = self.format() >= GIVES_UP_CHECKPOINTS
            && !self.is_manual
            && self.is_graph(measure)
            && placement.migration_to(measure).is_none()
            && placement.due_conversion(measure).is_none();
        is_plain.then(|| self.reported_checkpoint(measure))?.filter(|&batch| batch < self.open_batch)
    }

    /// Gives up the pending checkpoint, if it is the one at `batch`.
    ///
    /// Its job stays as it is, so that all copies forget the same results. They only write no file after it.
    pub(crate) fn give_up_checkpoint(&mut self, measure: LayoutId, batch: Batch) {
        if self.dispensable_checkpoint(measure) != Some(batch) {
            return;
        }
        let (cut, layout_state) = (self.cuts.cut, self.layout_state_mut(measure));
        layout_state.wear.first_update = layout_state.trail.first_needed().map(|_| cut);
        layout_state.wear.jobs = layout_state.wear.jobs.max(CHECKPOINT_EVERY_JOBS);
        let part = self.placement_state.edit_catalogue().get_mut(&measure).expect("the graph is in the catalogue");
        (part.pending, part.given_up) = (None, batch);
    }

    /// Moves the cut, and lays a cut point if none has been laid for long, as entries without updates also add up.
    pub(crate) fn cut_what_is_done(&mut self) {
        let mut first_needed = self.first_needed();
        self.carriers.drop_before(first_needed);
        if !self.carriers.is_empty() {
            let firsts = self.states.layouts.values().filter_map(|layout_state| self.first_read(&layout_state.trail));
            first_needed = firsts.min().unwrap_or(u64::MAX);
        }
        self.cut_before(first_needed, self.state_bytes());
    }

    /// The same if a replay reads nothing before the entry `first_needed`, and the graphs take `state_bytes`.
    pub(crate) fn cut_before(&mut self, first_needed: u64, state_bytes: u64) {
        self.cuts.advance(first_needed);
        self.skips.drop_before(first_needed);
        let newest = self.cuts.newest();
        if self.end.bytes - newest.bytes >= 2 * self.limits.checkpoint_every_bytes(state_bytes)
            || self.end.index - newest.index >= 2 * self.checkpoint_every_entries()
        {
            self.cuts.lay(self.end);
            self.cuts.advance(first_needed);
        }
    }

    pub(crate) fn pending(&self, measure: LayoutId) -> Option<Batch> {
        self.placement().measures[&measure].pending
    }

    /// Whether some checkpoint is being made.
    pub(crate) fn is_checkpointing(&self) -> bool {
        self.measures().any(|measure| self.pending(measure).is_some() && self.runs(measure))
    }

    /// Whether entries are piling up behind a checkpoint or a long job, so that batches and entries had better be few and large.
    pub fn is_short_of_entries(&self) -> bool {
        // A job that began without a checkpoint keeps the next one from even being ordered.
        (self.log_entries() >= ENTRIES_MAX / 4 && self.is_checkpointing())
            || (!self.is_manual && self.log_entries() >= ENTRIES_MAX / 2)
    }

    /// Whether the jobs of `measure` are piling up behind its checkpoint, so that they had better be few and large.
    pub fn is_short_of_jobs(&self, measure: LayoutId) -> bool {
        self.layout_state(measure).trail.job_count() >= JOBS_SINCE_STABLE_MAX / 4 && self.pending(measure).is_some()
    }

    /// Whether so many results are readable that clients' closes must be spaced out. At the cap none would close for a minute.
    pub fn is_short_of_results(&self) -> bool {
        self.result_counts().any(|count| count >= RESULTS_MAX / 4 * 3)
            || self.result_counts().sum::<usize>() >= self.all_results_max() / 4 * 3
    }

    /// For each layout, its [result count](Self::result_count).
    pub(crate) fn result_counts(&self) -> impl Iterator<Item = usize> {
        self.states.layouts.keys().map(|&measure| self.result_count(measure))
    }

    /// How many results of `measure` are readable or on their way. A gateway keeps them for each layout of a graph.
    fn result_count(&self, measure: LayoutId) -> usize {
        self.graph(measure).results.count() + self.layout_state(measure).in_flight.len()
    }

    /// About what one copy of every cell takes.
    pub(crate) fn state_bytes(&self) -> u64 {
        let parts = self.placement().measures.values().zip(self.states.layouts.values());
        parts.filter(|(part, _)| !part.graph.is_dropped()).map(|(_, layout_state)| layout_state.state_bytes()).sum()
    }
}
