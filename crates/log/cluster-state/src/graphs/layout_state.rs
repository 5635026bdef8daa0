//! One measure's way from saved updates through jobs to results.

use std::collections::VecDeque;

use roundhouse_model::{Batch, Coin, LayoutId, Since};
use roundhouse_plan::Policy;
use roundhouse_protocol::{CheckpointOrder, Finished, Job, LogIndex, MeasureStatus, Provenance, Published, Request};
use roundhouse_rounds::{Need, Outcome};
use serde::{Deserialize, Serialize};

use crate::admission::sources::Sources;
use crate::batches::deadlines::Deadlines;
use crate::batches::results::Results;
use crate::limits::{CHECKPOINT_EVERY_JOBS, USUAL_JOB_MS_MAX, checkpoint_every_expired_updates};
use crate::memory::needs::Needs;
use crate::retention::carry::LogShare;
use crate::retention::cuts::Point;
use crate::retention::trail::Trail;

/// How many of the latest jobs predict the next.
const TIMINGS_KEPT: usize = 5;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LayoutState {
    pub policy: Policy,
    /// When its graph was last dropped, or else when it was created, unless the cluster began with it.
    pub created_ms: Option<u64>,
    /// How many updates each diagonal has for the next job.
    pub open_updates: Vec<u32>,
    /// The sum of its requests' [`Request::job_share`]s.
    pub open_share: u32,
    /// Whether the next job has any request.
    pub has_updates: bool,
    /// The jobs that are closed and not published, oldest first.
    pub in_flight: VecDeque<InFlight>,
    /// Whether the newest result's cells had work left over.
    pub is_unfinished: bool,
    /// Whether its oldest job, or the move that leads to it, has been seen to fail whenever it is tried.
    pub is_halted: bool,
    /// Whether a forced recovery has found no checkpoint of it, and its cells have not reported since.
    pub is_stranded: bool,
    /// Whether the last request, claims aside, had no inserts.
    was_deleting: bool,
    /// When the newest job was closed, and the newest that had updates.
    pub closed_ms: Option<u64>,
    pub closed_updates_ms: Option<u64>,
    /// The newest job that had updates.
    pub touched: Batch,
    /// When the next job was given its first request.
    opened_ms: Option<u64>,
    /// How many of all its updates the newest result reflects.
    published_updates: u64,
    /// A hash of all its requests in their order, and of those that the newest result reflects.
    fingerprint: u32,
    published_fingerprint: u32,
    /// The open batch when a forced recovery last put a checkpoint in the place of all its requests.
    pub dropped_through: Batch,
    /// Whether any such was of a later generation, which may have begun from a shorter log and so lack even what was published here.
    pub is_past_dropped: bool,
    /// These two are for operators to see.
    pub saved_updates: u64,
    freshness_ms: u64,
    pub timings: VecDeque<Timing>,
    /// About how long a close takes to reach the cells and their report to come back, together.
    pub travel_ms: u64,
    pub wear: Wear,
    /// The newest result that came after very many updates, until the cells are told to forget those before it.
    churned: Option<Batch>,
    /// What [`LayoutState::published_updates`] was then.
    churned_updates: u64,
    /// Boxed, as a map of layouts keeps room for nearly twice as many as it has.
    pub needs: Box<Needs>,
    pub results: Results,
    pub trail: Trail,
    pub sources: Sources,
    /// Writes with an older ticket are refused.
    pub oldest_ticket: u64,
    #[serde(with = "Since::<15>")]
    pub deadlines: Deadlines,
    #[serde(with = "Since::<15>")]
    pub log_share: LogShare,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct InFlight {
    pub job: Job,
    pub closed_ms: u64,
    /// When it was given its first request, if it has any.
    opened_ms: Option<u64>,
    /// How many updates had been saved by its close.
    saved_updates: u64,
    /// What [`LayoutState::fingerprint`] was then.
    fingerprint: u32,
    /// The time of its batch.
    #[serde(with = "Since::<15>")]
    pub time_ms: u64,
}

/// How long one job took.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Timing {
    /// From its close, or the publishing of the job before it if that came later, to its own publishing.
    pub ran_ms: u64,
    /// How long the cells worked on it.
    pub busy_ms: u64,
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

impl LayoutState {
    /// The layout state of a graph that is empty at the batch `created`, and was created by the entry `index`.
    pub fn new(policy: Policy, empty: &Outcome, created: Batch, index: u64) -> Self {
        Self {
            policy,
            created_ms: None,
            open_updates: vec![0; policy.grid.diagonal_count().into()],
            open_share: 0,
            has_updates: false,
            in_flight: VecDeque::new(),
            is_unfinished: false,
            is_halted: false,
            is_stranded: false,
            was_deleting: false,
            closed_ms: None,
            closed_updates_ms: None,
            touched: Batch(0),
            opened_ms: None,
            published_updates: 0,
            fingerprint: 0,
            published_fingerprint: 0,
            dropped_through: Batch(0),
            is_past_dropped: false,
            saved_updates: 0,
            freshness_ms: 0,
            timings: VecDeque::new(),
            travel_ms: 0,
            wear: Wear::default(),
            churned: None,
            churned_updates: 0,
            needs: Box::new(Needs::new(policy.grid.cell_count(), empty)),
            results: Results::new(
                Published { batch: created, summary: empty.summary.clone(), rounds: 0, time_ms: 0 },
                index,
            ),
            trail: Trail::default(),
            sources: Sources::default(),
            oldest_ticket: 0,
            deadlines: Deadlines::default(),
            log_share: LogShare::default(),
        }
    }

    /// Gives one time to its results and its jobs, which have none yet.
    pub fn date_all(&mut self, time_ms: u64) {
        self.results.date_all(time_ms);
        self.in_flight.iter_mut().for_each(|job| job.time_ms = time_ms);
    }

    pub fn without_sources(&self) -> Self {
        Self { sources: Sources::default(), ..self.clone() }
    }

    /// About what one copy of all its cells takes.
    pub fn state_bytes(&self) -> u64 {
        self.needs.settled_bytes() * self.policy.grid.cell_count() as u64
    }

    /// Whether the next job has claims, which its cells judge after all its other updates.
    pub fn has_claims(&self) -> bool {
        self.open_share > 0
    }

    /// The batch of the newest job, published or not.
    pub fn newest_job(&self) -> Batch {
        self.in_flight.back().map_or(self.results.newest(), |newest| newest.job.batch)
    }

    /// Whether `batch` is published, or is that of a job in flight.
    pub fn has_job(&self, batch: Batch) -> bool {
        batch <= self.results.newest() || self.in_flight.iter().any(|it| it.job.batch == batch)
    }

    /// The hash of its requests through `batch`, which is that of its newest result or later.
    pub fn fingerprint_at(&self, batch: Batch) -> u32 {
        let job = self.in_flight.iter().rfind(|it| it.job.batch <= batch);
        job.map_or(self.published_fingerprint, |it| it.fingerprint)
    }

    /// Whether it has the job of `batch`, with the requests that a checkpoint of that batch has `saved`.
    ///
    /// If its job has others, that close was never committed. Nor was anything after it, which the next leader may have taken
    /// again and put into the checkpoint.
    pub fn has_job_of(&self, batch: Batch, saved: Option<&Provenance>) -> bool {
        let is_alike = |saved: &Provenance| saved.fingerprint == self.fingerprint_at(batch);
        self.has_job(batch) && (batch <= self.results.newest() || saved.is_none_or(is_alike))
    }

    /// Since when the oldest unpublished job has had the cells to itself.
    pub fn running_since_ms(&self) -> Option<u64> {
        self.in_flight.front().map(|oldest| oldest.closed_ms.max(self.results.newest_ms()))
    }

    /// Whether the job that is running, or the one before it, is a long one.
    pub fn has_long_job(&self, now_ms: u64) -> bool {
        let running_ms = self.running_since_ms().map(|since_ms| now_ms.saturating_sub(since_ms));
        running_ms.max(self.timings.front().map(|timing| timing.ran_ms)) > Some(USUAL_JOB_MS_MAX)
    }

    /// Whether it skips batches and has long jobs, so that its updates would hold the log for long.
    pub fn is_slow(&self, now_ms: u64) -> bool {
        !self.policy.every_batch && self.has_long_job(now_ms)
    }

    /// Whether the cells may be about to need less. They give back the room of a great deletion over several jobs.
    pub fn is_freeing(&self) -> bool {
        self.was_deleting && self.is_unfinished
    }

    /// Whether the cells remember much that can no longer be read.
    pub fn has_expired_history(&self) -> bool {
        self.churned.is_some_and(|batch| batch <= self.results.oldest())
    }

    /// Whether much is kept that only a checkpoint gets rid of, even if no update comes.
    pub fn has_much_to_forget(&self) -> bool {
        self.has_expired_history() || self.sources.has_much_deleted()
    }

    /// The median of some figure of the latest jobs, which ignores one that met a fault.
    pub fn typical(&self, figure: impl Fn(&Timing) -> u64) -> u64 {
        let mut figures: Vec<u64> = self.timings.iter().map(figure).collect();
        figures.sort_unstable();
        figures.get(figures.len() / 2).copied().unwrap_or(0)
    }

    /// When the oldest update that is in no result began to wait. One in a manual batch does once that is closed.
    pub fn waiting_since_ms(&self, is_manual: bool) -> Option<u64> {
        let oldest = self.in_flight.iter().find(|job| job.opened_ms.is_some());
        if is_manual { oldest.map(|job| job.closed_ms) } else { oldest.map_or(self.opened_ms, |job| job.opened_ms) }
    }

    pub fn status(&self, name: &str, now_ms: u64) -> MeasureStatus {
        let oldest_ms = self.in_flight.iter().find_map(|job| job.opened_ms).or(self.opened_ms);
        MeasureStatus {
            name: name.into(),
            memory_bytes: self.needs.settled_bytes() * (self.policy.grid.cell_count() * self.policy.copies) as u64,
            published: self.results.newest(),
            saved_updates: self.saved_updates,
            waiting_ms: oldest_ms.map_or(0, |oldest_ms| now_ms.saturating_sub(oldest_ms)),
            freshness_ms: self.freshness_ms,
            is_halted: self.is_halted,
        }
    }

    /// Adds a request to the next job. Its entry begins at `start`.
    pub fn take(&mut self, request: &Request, start: Point, now_ms: u64) {
        for (open, more) in self.open_updates.iter_mut().zip(&request.diagonal_updates) {
            *open = open.saturating_add(*more);
        }
        self.has_updates = true;
        self.open_share = self.open_share.saturating_add(request.job_share);
        if request.job_share == 0 {
            self.was_deleting = request.reserve_bytes.is_empty();
        }
        self.opened_ms.get_or_insert(now_ms);
        self.saved_updates += u64::from(request.update_count);
        // A request that can be repeated counts the same in whichever entry a leader takes it.
        let (number, content) = match (&request.source, &request.producer) {
            (Some(step), _) => (step.version, step.fingerprint),
            (None, Some(producer)) => (producer.seq, producer.fingerprint as u64),
            (None, None) => (start.index, start.bytes),
        };
        self.fingerprint = Coin::new(self.fingerprint.into()).with(number).toss(content) as u32;
        self.needs.reserve(request);
        self.wear.first_update.get_or_insert(start);
    }

    /// Ends the updates of the job for `batch`, whose time is `time_ms`.
    pub fn close(&mut self, batch: Batch, time_ms: u64, checkpoint: bool, index: u64, now_ms: u64) {
        self.date_job(index, time_ms);
        let (opened_ms, saved_updates, fingerprint) = (self.opened_ms.take(), self.saved_updates, self.fingerprint);
        let job = Job { batch, checkpoint: checkpoint.then(|| self.checkpoint_order(fingerprint)) };
        self.in_flight.push_back(InFlight { job, closed_ms: now_ms, opened_ms, saved_updates, fingerprint, time_ms });
        self.trail.close(index, job);
        self.needs.close();
        self.open_updates.fill(0);
        self.open_share = 0;
        self.closed_ms = Some(now_ms);
        if std::mem::take(&mut self.has_updates) {
            (self.closed_updates_ms, self.touched) = (Some(now_ms), batch);
        }
        self.wear.jobs += 1;
        if checkpoint {
            self.wear = Wear { since: batch, ..Wear::default() };
            self.log_share.begin_checkpoint();
            self.churned = self.churned.filter(|_| !self.has_expired_history());
        }
    }

    fn checkpoint_order(&self, fingerprint: u32) -> CheckpointOrder {
        CheckpointOrder { horizon: self.results.oldest(), has_sources: !self.sources.is_empty(), fingerprint }
    }

    /// Publishes the oldest job in flight, if that is the one reported, and returns its result.
    pub fn publish(&mut self, report: &Finished, index: u64, now_ms: u64) -> Option<Published> {
        let InFlight { job, closed_ms, opened_ms, saved_updates, time_ms, .. } = self.take_reported(report)?;
        self.published_updates = saved_updates;
        self.freshness_ms = opened_ms.map_or(self.freshness_ms, |opened_ms| now_ms - opened_ms);
        let timing =
            Timing { ran_ms: now_ms - closed_ms.max(self.results.newest_ms()), busy_ms: report.busy_ms.into() };
        // A job that queued only bounds the travel, or closing early would feed on itself. One slow sync counts little.
        let rise_ms = if report.idle_ms > 0 { timing.busy_ms / 8 } else { 0 };
        self.travel_ms = (now_ms - closed_ms).saturating_sub(timing.busy_ms).min(self.travel_ms + rise_ms);
        self.timings.truncate(TIMINGS_KEPT - 1);
        self.timings.push_front(timing);
        if job.batch > self.wear.since {
            self.wear.work_ms += timing.ran_ms;
            self.wear.cell_per_change = report.cell_per_change;
        }
        self.is_unfinished = report.outcome.unfinished;
        self.deadlines.next_ms = report.outcome.deadline_ms;
        self.needs.settle(&report.outcome, job.checkpoint.is_some());
        let state_bytes = self.needs.settled_bytes() * self.policy.grid.cell_count() as u64;
        if saved_updates - self.churned_updates >= checkpoint_every_expired_updates(state_bytes) {
            (self.churned, self.churned_updates) = (Some(job.batch), saved_updates);
        }
        let result =
            Published { batch: job.batch, summary: report.outcome.summary.clone(), rounds: report.rounds, time_ms };
        self.results.push(result.clone(), index, now_ms);
        Some(result)
    }

    /// Drops the jobs through `batch` without results. Their reservations stay until the next job says what is needed.
    pub fn skip_jobs_through(&mut self, batch: Batch) {
        for skipped in self.in_flight.drain(..self.in_flight.partition_point(|it| it.job.batch <= batch)) {
            (self.published_updates, self.published_fingerprint) = (skipped.saved_updates, skipped.fingerprint);
            self.needs.skip_job();
        }
    }

    fn take_reported(&mut self, report: &Finished) -> Option<InFlight> {
        let oldest = self.in_flight.front().filter(|oldest| oldest.job.batch == report.batch)?;
        self.published_fingerprint = oldest.fingerprint;
        (self.is_halted, self.is_stranded) = (false, false);
        self.in_flight.pop_front()
    }

    /// How many saved updates the newest result lacks.
    pub fn unpublished_updates(&self) -> u64 {
        self.saved_updates - self.published_updates
    }

    /// How many saved updates are in no job yet.
    pub fn unclosed_updates(&self) -> u64 {
        let closed = self.in_flight.back().map_or(self.published_updates, |last| last.saved_updates);
        // An old layout has handed its own on.
        if self.has_updates { self.saved_updates - closed } else { 0 }
    }

    /// The layout state of the graph's next layout, whose cells have `need`, and the entry after which its relays start.
    ///
    /// It takes over the results and the open batch. `former` is this layout state's number, and the entry that ends it.
    pub fn successor(
        &mut self,
        policy: Policy,
        need: Need,
        has_import: bool,
        former: (LayoutId, u64),
        now_ms: u64,
    ) -> (Self, LogIndex) {
        let (batch, fingerprint) = (self.newest_job(), self.fingerprint_at(self.newest_job()));
        let import = has_import.then(|| Job { batch, checkpoint: Some(self.checkpoint_order(fingerprint)) });
        let saved_updates = self.in_flight.back().map_or(self.published_updates, |last| last.saved_updates);
        let in_flight = import.map(|job| InFlight {
            job,
            closed_ms: now_ms,
            opened_ms: None,
            saved_updates,
            fingerprint,
            time_ms: 0,
        });
        let (trail, start) = self.trail.successor(import, former);
        let diagonal_count = policy.grid.diagonal_count();
        let open_updates = self.open_updates.iter().sum::<u32>().div_ceil(diagonal_count.into());
        let first_update = self.wear.first_update.filter(|_| self.has_updates);
        let mut successor = Self {
            policy,
            open_updates: vec![open_updates; diagonal_count.into()],
            in_flight: in_flight.into_iter().collect(),
            wear: Wear { since: self.newest_job(), first_update, ..Wear::default() },
            needs: Box::new(self.needs.inherited(policy.grid.cell_count(), need, has_import, self.has_updates)),
            trail,
            sources: std::mem::take(&mut self.sources),
            ..self.clone()
        };
        successor.log_share.begin_checkpoint();
        successor.deadlines.drop_through(LogIndex(start.0 + u64::from(has_import)));
        (self.has_updates, self.opened_ms) = (false, None);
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
        let diagonal_count = policy.grid.diagonal_count();
        let open_updates = self.open_updates.iter().sum::<u32>().div_ceil(diagonal_count.into());
        let mut deadlines = self.deadlines.clone();
        deadlines.rejoin(&first.deadlines);
        Self {
            policy,
            deadlines,
            open_updates: vec![open_updates; diagonal_count.into()],
            published_updates: first.published_updates,
            published_fingerprint: first.published_fingerprint,
            wear: Wear::default(),
            needs: Box::new(first.needs.relaid(next.map(|it| &*it.needs), policy.grid.cell_count(), in_flight.len())),
            in_flight,
            trail: self.trail.relaid(left.map(|(id, left)| (id, &left.trail)), stable),
            ..self.clone()
        }
    }

    /// Notes that the cells have imported the graph, if that is what `report` says, and returns whether it is.
    pub fn end_import(&mut self, report: &Finished) -> bool {
        let import = self.take_reported(report);
        import.inspect(|import| self.published_updates = import.saved_updates);
        import.inspect(|_| self.needs.end_import(&report.outcome)).is_some()
    }

    /// Changes every mention of a batch that may be unpublished.
    pub fn renumber(&mut self, renumber: impl Fn(&mut Batch)) {
        let jobs = self.in_flight.iter_mut().map(|in_flight| &mut in_flight.job.batch);
        jobs.chain([&mut self.wear.since, &mut self.touched, &mut self.deadlines.last_given])
            .chain(self.results.batches_mut())
            .for_each(&renumber);
        self.trail.edit_jobs(|job| renumber(&mut job.batch));
    }

    /// Has no job so far end in a checkpoint, and makes one due with the next.
    pub fn postpone_checkpoint(&mut self) {
        self.in_flight.iter_mut().for_each(|in_flight| in_flight.job.checkpoint = None);
        self.trail.edit_jobs(|job| job.checkpoint = None);
        self.wear.jobs = CHECKPOINT_EVERY_JOBS;
    }

    /// Forgets what only a replay from before the checkpoint at `batch` needed. Returns the entry that closed it.
    pub fn stabilize(&mut self, batch: Batch) -> LogIndex {
        self.needs.forget_before_checkpoint();
        self.log_share.end_checkpoint();
        let closed_at = self.trail.drop_through(batch);
        self.deadlines.drop_through(closed_at);
        closed_at
    }
}
