//! Which entries since its stable checkpoint matter to a measure.
//!
//! An entry alone does not say whether its requests were applied, or which jobs it started. The trail does, so a
//! relay is fed without judging anything again, and a measure that has no updates needs nothing from the log at all.

use std::collections::VecDeque;

use roundhouse_model::Batch;
use roundhouse_protocol::{FeedError, Job, LogIndex};
use serde::{Deserialize, Serialize};

/// The most marks in a [`Stretch`].
const STRETCH_MARKS_MAX: usize = 128;

/// What one entry means to a measure.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mark {
    /// It holds requests that were applied: those whose bits are set, counted from the lowest.
    Saved(u64),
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
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Trail {
    /// Marks up to here have been dropped.
    start: u64,
    /// Kept apart from the closes because there are far more, and they are half the size.
    saves: VecDeque<(u64, u64)>,
    closes: VecDeque<(u64, Job)>,
}

impl Trail {
    /// Notes that the request at `slot` of entry `index` was applied.
    pub fn save(&mut self, index: u64, slot: usize) {
        match self.saves.back_mut() {
            Some((last, slots)) if *last == index => *slots |= 1 << slot,
            _ => self.saves.push_back((index, 1 << slot)),
        }
    }

    pub fn close(&mut self, index: u64, job: Job) {
        self.closes.push_back((index, job));
    }

    pub fn job_count(&self) -> usize {
        self.closes.len()
    }

    /// The oldest entry whose updates a replay would read.
    pub fn first_needed(&self) -> Option<u64> {
        self.saves.front().map(|&(index, _)| index)
    }

    /// Drops everything through the job of `batch`, and returns the entry that closed it.
    pub fn drop_through(&mut self, batch: Batch) -> LogIndex {
        let count = self.closes.partition_point(|(_, job)| job.batch <= batch);
        self.start = self.closes.drain(..count).next_back().expect("a pending checkpoint has a job").0;
        self.saves.drain(..self.saves.partition_point(|&(index, _)| index <= self.start));
        self.saves.shrink_to_fit();
        self.closes.shrink_to_fit();
        LogIndex(self.start)
    }

    /// The first marks after an entry, in a ledger that has applied the log through `applied`.
    pub fn stretch(&self, LogIndex(after): LogIndex, applied: u64) -> Result<Stretch, FeedError> {
        if after < self.start {
            return Err(FeedError::Cut);
        }
        let mut marks: Vec<_> = marks_after(&self.saves, after, Mark::Saved)
            .chain(marks_after(&self.closes, after, Mark::Closed))
            .collect();
        marks.sort_by_key(|&(index, _)| index);
        marks.truncate(STRETCH_MARKS_MAX);
        let through = marks.get(STRETCH_MARKS_MAX - 1).map_or(LogIndex(applied.max(after)), |&(index, _)| index);
        Ok(Stretch { marks, through })
    }
}

fn marks_after<T: Copy>(
    items: &VecDeque<(u64, T)>,
    after: u64,
    mark: fn(T) -> Mark,
) -> impl Iterator<Item = (LogIndex, Mark)> {
    let later = items.range(items.partition_point(|&(index, _)| index <= after)..);
    later.take(STRETCH_MARKS_MAX).map(move |&(index, item)| (LogIndex(index), mark(item)))
}
