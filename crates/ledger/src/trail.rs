//! Which entries since its stable checkpoint matter to a measure.
//!
//! An entry alone does not say whether its requests were applied, or which jobs it started. The trail does, so a
//! relay is fed without judging anything again, and a measure that has no updates needs nothing from the log at all.

use std::collections::VecDeque;

use roundhouse_model::{Batch, MeasureId};
use roundhouse_protocol::{FeedError, Job, LogIndex};
use serde::{Deserialize, Serialize};

/// The most marks in a [`Stretch`].
const STRETCH_MARKS_MAX: usize = 128;
/// A run goes on over this many entries that have nothing for the measure. Otherwise requests that alternate between
/// the graphs would each start a run, and fill the trail before a manual batch had taken the 200,000 that it must.
const GAP_MAX: u64 = 8;
/// Among many graphs the gaps are longer. So beyond this many runs, each few more allow one more entry.
const USUAL_RUNS_MAX: usize = 512;
const RUNS_PER_FURTHER_GAP: usize = 4;

/// What one entry means to a measure.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mark {
    /// Its requests to the measure, if it has any, were applied.
    Saved {
        /// Except these, with a bit for each of the entry's requests, counted from the lowest.
        skipped: u64,
    },
    /// It asked for the updates so far to be weighed.
    Weighed,
    /// It ended a job's updates.
    Closed(Job),
}

/// Some consecutive marks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stretch {
    /// The marks, in order.
    pub marks: Vec<(LogIndex, Mark)>,
    /// No other entry up to this one has a mark.
    pub through: LogIndex,
    /// Earlier layouts of the measure's graph. Their requests before the given entries count as its own.
    pub formers: Vec<(MeasureId, u64)>,
}

impl Stretch {
    /// Whether waiting could not make it longer.
    pub fn is_full(&self) -> bool {
        self.marks.len() == STRETCH_MARKS_MAX
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Trail {
    /// Marks up to here have been dropped.
    start: u64,
    runs: VecDeque<Run>,
    /// Whether the last run may grow.
    is_running: bool,
    closes: VecDeque<(u64, Job)>,
    /// Each of these ends a run, so the cap on runs bounds them too.
    weighings: VecDeque<u64>,
    formers: Vec<(MeasureId, u64)>,
}

/// Consecutive entries with the same [`Mark::Saved`]. Most entries have no request to skip, so most runs are long.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Run {
    first: u64,
    last: u64,
    skipped: u64,
}

impl Trail {
    /// Notes that the measure's requests in entry `index` but the `skipped` were applied.
    pub fn save(&mut self, index: u64, skipped: u64) {
        let gap_max = GAP_MAX + (self.runs.len().saturating_sub(USUAL_RUNS_MAX) / RUNS_PER_FURTHER_GAP) as u64;
        match self.runs.back_mut() {
            Some(run) if self.is_running && run.skipped == skipped && index - run.last <= gap_max + 1 => {
                run.last = index
            }
            _ => self.runs.push_back(Run { first: index, last: index, skipped }),
        }
        self.is_running = true;
    }

    /// Keeps the entry that is being applied out of every run, as when all its requests to the measure were refused.
    pub fn end_run(&mut self) {
        self.is_running = false;
    }

    pub fn run_count(&self) -> usize {
        self.runs.len()
    }

    pub fn close(&mut self, index: u64, job: Job) {
        self.end_run();
        self.closes.push_back((index, job));
    }

    pub fn weigh(&mut self, index: u64) {
        self.end_run();
        self.weighings.push_back(index);
    }

    /// The trail of the graph's next layout, and the entry after which it begins.
    ///
    /// It has the `import` in place of this one's last job, and then the requests of the open batch, which name `former`.
    pub fn successor(&self, import: Option<Job>, former: (MeasureId, u64)) -> (Self, LogIndex) {
        let closed_at = self.closes.back().map_or(self.start, |&(index, _)| index);
        let runs = VecDeque::from_iter(self.runs.iter().copied().filter(|run| run.first > closed_at));
        let formers = self.formers.iter().copied().chain([former]).filter(|_| !runs.is_empty()).collect();
        let (start, closes) = (closed_at - u64::from(import.is_some()), import.map(|job| (closed_at, job)));
        (Self { start, runs, closes: closes.into_iter().collect(), formers, ..Self::default() }, LogIndex(start))
    }

    /// Has the requests before an entry that name `former` count as its own.
    pub fn inherit(&mut self, former: (MeasureId, u64)) {
        self.formers.push(former);
    }

    pub fn jobs_mut(&mut self) -> impl Iterator<Item = &mut Job> {
        self.closes.iter_mut().map(|(_, job)| job)
    }

    pub fn job_count(&self) -> usize {
        self.closes.len()
    }

    /// The oldest entry whose updates a replay would read.
    pub fn first_needed(&self) -> Option<u64> {
        self.runs.front().map(|run| run.first)
    }

    /// Drops everything through the job of `batch`, and returns the entry that closed it.
    pub fn drop_through(&mut self, batch: Batch) -> LogIndex {
        let count = self.closes.partition_point(|(_, job)| job.batch <= batch);
        self.start = self.closes.drain(..count).next_back().expect("a pending checkpoint has a job").0;
        self.runs.drain(..self.runs.partition_point(|run| run.last <= self.start));
        self.weighings.retain(|&index| index > self.start);
        self.formers.retain(|&(_, index)| index > self.start);
        self.runs.shrink_to_fit();
        self.closes.shrink_to_fit();
        LogIndex(self.start)
    }

    /// The first marks after an entry, in a ledger that has applied the log through `applied`.
    pub fn stretch(&self, LogIndex(after): LogIndex, applied: u64) -> Result<Stretch, FeedError> {
        if after < self.start {
            return Err(FeedError::Cut);
        }
        let runs = self.runs.range(self.runs.partition_point(|run| run.last <= after)..);
        let saves = runs.flat_map(|&Run { first, last, skipped }| {
            (first.max(after + 1)..=last).map(move |index| (LogIndex(index), Mark::Saved { skipped }))
        });
        let closes = self.closes.range(self.closes.partition_point(|&(index, _)| index <= after)..);
        let closes = closes.map(|&(index, job)| (LogIndex(index), Mark::Closed(job)));
        let mut marks: Vec<_> = saves.take(STRETCH_MARKS_MAX).chain(closes.take(STRETCH_MARKS_MAX)).collect();
        let weighings = self.weighings.range(self.weighings.partition_point(|&index| index <= after)..);
        marks.extend(weighings.take(STRETCH_MARKS_MAX).map(|&index| (LogIndex(index), Mark::Weighed)));
        marks.sort_by_key(|&(index, _)| index);
        marks.truncate(STRETCH_MARKS_MAX);
        let through = marks.get(STRETCH_MARKS_MAX - 1).map_or(LogIndex(applied.max(after)), |&(index, _)| index);
        Ok(Stretch { marks, through, formers: self.formers.clone() })
    }
}
