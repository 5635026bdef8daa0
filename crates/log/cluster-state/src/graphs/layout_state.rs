//! What the cluster state holds for one set of a graph's cells: their jobs, their memory, and what their replay would read.

use std::collections::VecDeque;

use roundhouse_model::{Batch, LayoutId, Since};
use roundhouse_plan::Policy;
use roundhouse_protocol::{CheckpointOrder, Finished, Job, LogIndex, Positions, Published};
use roundhouse_rounds::{Need, Outcome};
use serde::{Deserialize, Serialize};

use super::graph_state::{GraphState, Tally};
use crate::batches::deadlines::BatchTimes;
use crate::limits::CHECKPOINT_EVERY_JOBS;
use crate::memory::needs::Needs;
use crate::retention::cuts::Point;
use crate::retention::trail::Trail;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LayoutState {
    pub policy: Policy,
    /// The jobs that are closed and not published, oldest first.
    pub in_flight: VecDeque<InFlight>,
    /// Whether its oldest job, or the move that leads to it, has been seen to fail whenever it is tried.
    pub is_halted: bool,
    /// Whether a forced recovery has found no checkpoint of it, and its cells have not reported since.
    pub is_stranded: bool,
    pub wear: Wear,
    pub needs: Needs,
    pub trail: Trail,
    pub batch_times: BatchTimes,
    pub last_checkpoint: OrderedCheckpoint,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct InFlight {
    pub job: Job,
    pub closed_ms: u64,
    /// When it was given its first request, if it has any.
    pub opened_ms: Option<u64>,
    /// The graph's requests up to its close.
    saved: Tally,
    /// The time of its batch.
    #[serde(with = "Since::<15>")]
    pub time_ms: u64,
}

/// What has happened since the newest job that was given a checkpoint.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Wear {
    /// That job.
    pub since: Batch,
    pub jobs: u32,
    pub work_ms: u64,
    /// The end of the log before the first update.
    pub first_update: Option<Point>,
    /// The newest job's [`Finished::cell_per_change`].
    #[serde(with = "roundhouse_model::Since::<15>")]
    pub cell_per_change: u32,
}

/// How the graph stood at the checkpoint that was ordered last. That may be pending or stable.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct OrderedCheckpoint {
    /// Its batch, and where the sources stood. The first cell writes that into its file, for a recovery from a log that ends earlier.
    pub positions: Option<(Batch, Positions)>,
    /// These two are from the [`Tally`] of its requests.
    pub fingerprint: u32,
    pub log_bytes: u64,
    /// Its [last writers](crate::admission::writers), which go into the file too.
    #[serde(with = "Since::<16>")]
    pub writers: Vec<u8>,
}

impl LayoutState {
    /// The first layout of a graph whose measure has the outcome `empty`.
    pub fn new(policy: Policy, empty: &Outcome) -> Self {
        Self {
            policy,
            in_flight: VecDeque::new(),
            is_halted: false,
            is_stranded: false,
            wear: Wear::default(),
            needs: Needs::new(policy.grid.cell_count(), empty),
            trail: Trail::default(),
            batch_times: BatchTimes::default(),
            last_checkpoint: OrderedCheckpoint::default(),
        }
    }

    /// About what one copy of all its cells takes.
    pub fn state_bytes(&self) -> u64 {
        self.needs.settled_bytes() * self.policy.grid.cell_count() as u64
    }

    /// The requests of its `graph` through `batch`, which is that of the newest result or later.
    pub fn saved_through(&self, graph: &GraphState, batch: Batch) -> Tally {
        self.in_flight.iter().rfind(|it| it.job.batch <= batch).map_or(graph.published, |it| it.saved)
    }

    /// How many saved updates of its `graph` are in no job yet, if this is the newest layout.
    pub fn unclosed_updates(&self, graph: &GraphState) -> u64 {
        let closed = self.in_flight.back().map_or(graph.published, |last| last.saved);
        if graph.has_updates { graph.saved.updates - closed.updates } else { 0 }
    }

    /// Whether much is kept that only a checkpoint gets rid of, even if no update comes.
    pub fn has_much_to_forget(&self, graph: &GraphState) -> bool {
        graph.has_expired_history()
            || self
                .last_checkpoint
                .positions
                .as_ref()
                .is_some_and(|(_, saved)| graph.sources.has_deleted_much_of(saved))
    }

    /// The batch time at which its `graph` needs another job for something to run out.
    pub fn unmet_deadline_ms(&self, graph: &GraphState) -> Option<u64> {
        graph.deadline_ms.filter(|&due_ms| self.in_flight.back().is_none_or(|newest| newest.time_ms < due_ms))
    }

    /// Makes a job for `batch`, whose time is `time_ms`, of the requests of `graph` that are in none yet.
    pub fn close(
        &mut self,
        graph: &mut GraphState,
        batch: Batch,
        time_ms: u64,
        checkpoint: bool,
        index: u64,
        now_ms: u64,
    ) {
        if graph.has_deadlines() {
            self.batch_times.hold_from(index);
            self.batch_times.release(time_ms);
        }
        let job = Job { batch, checkpoint: checkpoint.then(|| checkpoint_order(graph, graph.saved)) };
        let GraphState { opened_ms, saved, .. } = *graph;
        self.in_flight.push_back(InFlight { job, closed_ms: now_ms, opened_ms, saved, time_ms });
        self.trail.close(index, job);
        self.needs.close();
        graph.close(batch, now_ms);
        self.wear.jobs += 1;
        if checkpoint {
            self.wear = Wear { since: batch, ..Wear::default() };
            graph.churned = graph.churned.filter(|_| !graph.has_expired_history());
        }
    }

    /// Publishes the oldest job in flight, if that is the one reported, and returns its result.
    pub fn publish(&mut self, graph: &mut GraphState, report: &Finished, index: u64, now_ms: u64) -> Option<Published> {
        let InFlight { job, closed_ms, opened_ms, time_ms, .. } = self.take_reported(graph, report)?;
        graph.freshness_ms = opened_ms.map_or(graph.freshness_ms, |opened_ms| now_ms - opened_ms);
        let timing = graph.time_job(report, closed_ms, now_ms);
        if job.batch > self.wear.since {
            self.wear.work_ms += timing.ran_ms;
            self.wear.cell_per_change = report.cell_per_change;
        }
        (graph.is_unfinished, graph.deadline_ms) = (report.outcome.unfinished, report.outcome.deadline_ms);
        graph.unfinished_pause_ms = report.outcome.pause_ms;
        graph.has_deleted &= graph.is_unfinished || graph.unpublished_updates() > 0;
        self.needs.settle(&report.outcome, job.checkpoint.is_some());
        let result =
            Published { batch: job.batch, summary: report.outcome.summary.clone(), rounds: report.rounds, time_ms };
        graph.results.push(result.clone(), index, now_ms);
        graph.note_churn(self.state_bytes());
        Some(result)
    }

    /// Notes that the cells have imported the graph, if that is what `report` says, and returns whether it is.
    pub fn end_import(&mut self, graph: &mut GraphState, report: &Finished, is_hurried: bool) -> bool {
        self.take_reported(graph, report).inspect(|_| self.needs.end_import(&report.outcome, is_hurried)).is_some()
    }

    /// Drops the jobs through `batch` without results. Their reservations stay until the next job says what is needed.
    pub fn skip_jobs_through(&mut self, graph: &mut GraphState, batch: Batch) {
        for skipped in self.in_flight.drain(..self.in_flight.partition_point(|it| it.job.batch <= batch)) {
            graph.published = skipped.saved;
            self.needs.skip_job();
        }
    }

    fn take_reported(&mut self, graph: &mut GraphState, report: &Finished) -> Option<InFlight> {
        graph.published = self.in_flight.front().filter(|oldest| oldest.job.batch == report.batch)?.saved;
        graph.edges_left = report.outcome.edges_left;
        (self.is_halted, self.is_stranded) = (false, false);
        self.in_flight.pop_front()
    }

    /// The state of the next layout of its `graph`, whose cells have `need`, and the entry after which its relays start.
    ///
    /// That has the import for its first job, and then the open batch. `former` is this layout's number, and the entry that ends it.
    pub fn successor(
        &self,
        graph: &GraphState,
        policy: Policy,
        need: Need,
        has_import: bool,
        former: (LayoutId, u64),
        now_ms: u64,
    ) -> (Self, LogIndex) {
        let batch = self.in_flight.back().map_or(graph.results.newest(), |last| last.job.batch);
        let saved = self.saved_through(graph, batch);
        let import = has_import.then(|| Job { batch, checkpoint: Some(checkpoint_order(graph, saved)) });
        let in_flight = import.map(|job| InFlight { job, closed_ms: now_ms, opened_ms: None, saved, time_ms: 0 });
        let (trail, start) = self.trail.successor(import, former);
        let first_update = self.wear.first_update.filter(|_| graph.has_updates);
        let mut successor = Self {
            policy,
            in_flight: in_flight.into_iter().collect(),
            is_halted: self.is_halted,
            is_stranded: self.is_stranded,
            wear: Wear { since: batch, first_update, ..Wear::default() },
            needs: self.needs.inherited(policy.grid.cell_count(), need, has_import, graph.has_updates),
            trail,
            batch_times: self.batch_times.clone(),
            last_checkpoint: self.last_checkpoint.clone(),
        };
        successor.batch_times.drop_through(LogIndex(start.0 + u64::from(has_import)));
        (successor, start)
    }

    /// This layout state under another `policy`, with the jobs of the layout that it has `left` in place of its import.
    ///
    /// No job ends in a checkpoint. The trail begins with that of the `stable` one, so it is for an adoption to drop.
    pub fn relaid(&self, left: Option<(LayoutId, &Self)>, policy: Policy, stable: Option<Batch>) -> Self {
        let (first, next) = left.map_or((self, None), |(_, left)| (left, Some(self)));
        let jobs = first.in_flight.iter().chain(next.into_iter().flat_map(|next| next.in_flight.iter().skip(1)));
        let plain = |it: &InFlight| InFlight { job: Job { checkpoint: None, ..it.job }, ..*it };
        let in_flight = VecDeque::from_iter(jobs.map(plain));
        let mut batch_times = self.batch_times.clone();
        batch_times.rejoin(&first.batch_times);
        Self {
            policy,
            batch_times,
            wear: Wear::default(),
            needs: first.needs.relaid(next.map(|it| &it.needs), policy.grid.cell_count(), in_flight.len()),
            in_flight,
            trail: self.trail.relaid(left.map(|(id, left)| (id, &left.trail)), stable),
            ..self.clone()
        }
    }

    /// Changes every mention of a batch that may be unpublished.
    pub fn renumber(&mut self, renumber: impl Fn(&mut Batch)) {
        let jobs = self.in_flight.iter_mut().map(|in_flight| &mut in_flight.job.batch);
        let checkpoint = self.last_checkpoint.positions.as_mut().map(|(batch, _)| batch);
        jobs.chain([&mut self.wear.since]).chain(checkpoint).for_each(&renumber);
        self.trail.edit_jobs(|job| renumber(&mut job.batch));
    }

    /// Has no job so far end in a checkpoint, and makes one due with the next.
    pub fn postpone_checkpoint(&mut self) {
        self.in_flight.iter_mut().for_each(|in_flight| in_flight.job.checkpoint = None);
        self.trail.edit_jobs(|job| job.checkpoint = None);
        self.wear.jobs = CHECKPOINT_EVERY_JOBS;
    }

    /// Forgets what only a replay from before the checkpoint at `batch` needed. Returns the entry that closed it.
    pub fn stabilize(&mut self, graph: &mut GraphState, batch: Batch) -> LogIndex {
        self.needs.forget_before_checkpoint();
        graph.checkpointed_log_bytes = self.last_checkpoint.log_bytes;
        let closed_at = self.trail.drop_through(batch);
        self.batch_times.drop_through(closed_at);
        closed_at
    }
}

/// What the cells are told of a checkpoint that has the `saved` requests of `graph`.
fn checkpoint_order(graph: &GraphState, saved: Tally) -> CheckpointOrder {
    let (horizon, has_sources) = (graph.results.oldest(), !(graph.sources.is_empty() && graph.writers.is_empty()));
    CheckpointOrder { horizon, has_sources, fingerprint: saved.fingerprint }
}
