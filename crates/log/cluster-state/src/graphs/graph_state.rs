//! What the cluster state holds for one graph, whichever layout it is on.

use std::collections::VecDeque;

use roundhouse_model::{Batch, Coin, Grid, Since};
use roundhouse_protocol::{Durations, Finished, Published, Request};
use roundhouse_rounds::Outcome;
use serde::{Deserialize, Serialize};

use crate::admission::newcomers::Newcomers;
use crate::admission::sources::Sources;
use crate::admission::writers::Writers;
use crate::batches::results::Results;
use crate::graphs::dropped::PastLife;
use crate::graphs::farewell::Farewell;
use crate::limits::checkpoint_every_expired_updates;
use crate::retention::cuts::Point;

/// How many of the latest jobs predict the next.
const TIMINGS_KEPT: usize = 5;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct GraphState {
    /// When the graph was last dropped, or else when it was created, unless the cluster began with it.
    pub created_ms: Option<u64>,
    /// Writes with an older ticket are refused.
    pub oldest_ticket: u64,
    /// Its [quota](crate::memory::quotas).
    pub max_bytes: Option<u64>,
    pub sources: Sources,
    pub results: Results,

    /// All its requests, and those that the newest result reflects.
    pub saved: Tally,
    pub published: Tally,
    /// The [`Tally::log_bytes`] of the requests that its stable checkpoint has.
    pub checkpointed_log_bytes: u64,
    /// The open batch when a forced recovery last put a checkpoint in the place of all its requests.
    pub dropped_through: Batch,
    /// Whether such a checkpoint was of a later generation. That may have begun from a shorter log, and lack published requests too.
    pub is_past_dropped: bool,

    /// How many updates each diagonal of the newest layout has for the next job.
    pub open_updates: Vec<u32>,
    /// The sum of the [`Request::job_share`]s of the next job.
    pub open_share: u32,
    /// Whether the next job has any request, and when it was given the first.
    pub has_updates: bool,
    pub opened_ms: Option<u64>,
    /// Whether the last request, claims aside, had no inserts.
    pub was_deleting: bool,
    /// The last batch that has a request with a duration.
    pub last_timed: Batch,

    /// When the newest job was closed, and the newest that had updates.
    pub closed_ms: Option<u64>,
    pub closed_updates_ms: Option<u64>,
    /// The newest job that had updates.
    pub touched: Batch,

    /// Whether the cells had work left over after the newest result.
    pub is_unfinished: bool,
    /// When something in the cells runs out next, as of the newest result.
    pub deadline_ms: Option<u64>,
    /// The newest result's [`Outcome::edges_left`].
    pub edges_left: Option<u64>,
    /// How long the oldest update of the last result that had any has waited for it.
    pub freshness_ms: u64,
    /// The latest jobs, the newest first.
    pub timings: VecDeque<Timing>,
    /// About how long a close takes to reach the cells and their report to come back, together.
    pub travel_ms: u64,
    /// The newest result that came after very many updates, until the cells are told to forget those before it.
    pub churned: Option<Batch>,
    /// How many updates that result reflects.
    pub churned_updates: u64,
    /// The names that it had when it was dropped, the latest first.
    #[serde(with = "Since::<16>")]
    pub past_lives: Vec<PastLife>,
    /// Whether any request has had deletes since the cells last had nothing left to do.
    #[serde(with = "Since::<16>")]
    pub has_deleted: bool,
    /// The mark of the restore that has sent its last updates, unless another client has.
    #[serde(with = "Since::<16>")]
    pub restore_mark: Option<u32>,
    #[serde(with = "Since::<16>")]
    pub writers: Writers,
    /// The newest result's [`Outcome::pause_ms`].
    #[serde(with = "Since::<17>")]
    pub unfinished_pause_ms: u32,
    #[serde(with = "Since::<17>")]
    pub newcomers: Newcomers,
    /// It counts only while the graph is dropped.
    #[serde(with = "Since::<17>")]
    pub farewell: Option<Farewell>,
    /// When its cells were last started again since it was dropped.
    #[serde(with = "Since::<18>")]
    pub restarted_ms: Option<u64>,
}

/// A graph's requests from its creation up to some point.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Tally {
    pub updates: u64,
    /// A hash of them in their order.
    pub fingerprint: u32,
    /// About how much of the log they took. Those that release 0.1.0 has saved count for nothing.
    #[serde(with = "Since::<15>")]
    pub log_bytes: u64,
}

/// How long one job took.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Timing {
    /// From its close, or the publishing of the job before it if that came later, to its own publishing.
    pub ran_ms: u64,
    /// How long the cells worked on it.
    pub busy_ms: u64,
}

impl GraphState {
    /// A graph on `grid` that is empty at the batch `created`, and was created by the entry `index`.
    pub fn new(grid: Grid, empty: &Outcome, created: Batch, index: u64) -> Self {
        let first = Published { batch: created, summary: empty.summary.clone(), rounds: 0, time_ms: 0 };
        Self {
            created_ms: None,
            oldest_ticket: 0,
            max_bytes: None,
            past_lives: Vec::new(),
            sources: Sources::default(),
            results: Results::new(first, index),
            saved: Tally::default(),
            published: Tally::default(),
            checkpointed_log_bytes: 0,
            dropped_through: Batch(0),
            is_past_dropped: false,
            open_updates: vec![0; grid.diagonal_count().into()],
            open_share: 0,
            has_updates: false,
            opened_ms: None,
            was_deleting: false,
            last_timed: Batch(0),
            closed_ms: None,
            closed_updates_ms: None,
            touched: Batch(0),
            is_unfinished: false,
            unfinished_pause_ms: 0,
            deadline_ms: None,
            edges_left: empty.edges_left,
            freshness_ms: 0,
            timings: VecDeque::new(),
            travel_ms: 0,
            churned: None,
            churned_updates: 0,
            has_deleted: false,
            restore_mark: None,
            writers: Writers::default(),
            newcomers: Newcomers::default(),
            farewell: None,
            restarted_ms: None,
        }
    }

    /// Whether it has never been written to.
    pub fn is_blank(&self) -> bool {
        self.saved.updates == 0 && self.sources.is_empty()
    }

    /// Whether the next job has claims, which the cells judge after all its other updates.
    pub fn has_claims(&self) -> bool {
        self.open_share > 0
    }

    /// Whether the cells may have anything that runs out.
    pub fn has_deadlines(&self) -> bool {
        self.deadline_ms.is_some() || self.last_timed > self.results.newest()
    }

    /// Whether the cells may be about to need less. They give back the room of a great deletion over several jobs.
    pub fn is_freeing(&self) -> bool {
        (self.was_deleting || self.has_deleted) && self.is_unfinished
    }

    /// Whether the cells remember much that can no longer be read.
    pub fn has_expired_history(&self) -> bool {
        self.churned.is_some_and(|batch| batch <= self.results.oldest())
    }

    /// How many saved updates the newest result lacks.
    pub fn unpublished_updates(&self) -> u64 {
        self.saved.updates - self.published.updates
    }

    /// About how much of the log its requests take since its stable checkpoint.
    pub fn log_bytes(&self) -> u64 {
        self.saved.log_bytes - self.checkpointed_log_bytes
    }

    /// The median of some figure of the latest jobs, which ignores one that met a fault.
    pub fn typical(&self, figure: impl Fn(&Timing) -> u64) -> u64 {
        let mut figures: Vec<u64> = self.timings.iter().map(figure).collect();
        figures.sort_unstable();
        figures.get(figures.len() / 2).copied().unwrap_or(0)
    }

    /// Adds a request of `batch` to the next job. Its entry begins at `start`.
    pub fn take(&mut self, request: &Request, batch: Batch, start: Point, now_ms: u64) {
        for (open, more) in self.open_updates.iter_mut().zip(&request.diagonal_updates) {
            *open = open.saturating_add(*more);
        }
        self.has_updates = true;
        self.open_share = self.open_share.saturating_add(request.job_share);
        if request.job_share == 0 {
            self.was_deleting = request.reserve_bytes.is_empty();
        }
        if request.durations != Durations::None {
            self.last_timed = batch;
        }
        self.opened_ms.get_or_insert(now_ms);
        self.saved.updates += u64::from(request.update_count);
        // A request that can be repeated counts the same in whichever entry a leader takes it.
        let (number, content) = match (&request.source, &request.producer) {
            (Some(step), _) => (step.version, step.fingerprint),
            (None, Some(producer)) => (producer.seq, producer.fingerprint as u64),
            (None, None) => (start.index, start.bytes),
        };
        self.saved.fingerprint = Coin::new(self.saved.fingerprint.into()).with(number).toss(content) as u32;
    }

    /// Notes that all its requests so far are in a job, and that the newest is for `batch`.
    pub fn close(&mut self, batch: Batch, now_ms: u64) {
        self.open_updates.fill(0);
        (self.open_share, self.opened_ms, self.closed_ms) = (0, None, Some(now_ms));
        if std::mem::take(&mut self.has_updates) {
            (self.closed_updates_ms, self.touched) = (Some(now_ms), batch);
        }
    }

    /// Takes the next job's updates to be spread evenly over the diagonals of another grid.
    pub fn spread_open_updates(&mut self, grid: Grid) {
        let each = self.open_updates.iter().sum::<u32>().div_ceil(grid.diagonal_count().into());
        self.open_updates = vec![each; grid.diagonal_count().into()];
    }

    /// Notes how long the job of `report` has taken, which was closed at `closed_ms` and is about to be published.
    pub fn time_job(&mut self, report: &Finished, closed_ms: u64, now_ms: u64) -> Timing {
        let timing =
            Timing { ran_ms: now_ms - closed_ms.max(self.results.newest_ms()), busy_ms: report.busy_ms.into() };
        // A job that queued only bounds the travel, or closing early would feed on itself. One slow sync counts little.
        let rise_ms = if report.idle_ms > 0 { timing.busy_ms / 8 } else { 0 };
        self.travel_ms = (now_ms - closed_ms).saturating_sub(timing.busy_ms).min(self.travel_ms + rise_ms);
        self.timings.truncate(TIMINGS_KEPT - 1);
        self.timings.push_front(timing);
        timing
    }

    /// Notes if the newest result has come after very many updates, for cells that take `state_bytes` in all.
    pub fn note_churn(&mut self, state_bytes: u64) {
        if self.published.updates - self.churned_updates >= checkpoint_every_expired_updates(state_bytes) {
            (self.churned, self.churned_updates) = (Some(self.results.newest()), self.published.updates);
        }
    }

    /// Changes every mention of a batch that may be unpublished.
    pub fn renumber(&mut self, renumber: impl Fn(&mut Batch)) {
        self.results.batches_mut().chain([&mut self.touched, &mut self.last_timed]).for_each(&renumber);
        self.sources.renumber_batches(renumber);
    }
}
