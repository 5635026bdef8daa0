//! What a cell's latest jobs have done to its edges, so that a reader can see past them to a published batch.
//!
//! A cell runs ahead of what is published, and applies the open batch as it arrives. The log is kept in an [`Outbox`],
//! which already is a checksummed file that can be read from any job on, and dropped from its old end.
//!
//! One update can delete millions of edges, so no admission bounds the log. On a disk that is short of space it forgets all that it has.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use roundhouse_environment::Disk;
use roundhouse_model::{Batch, Lane, Op, Records, RecordsBuilder, Update};
use roundhouse_protocol::Stamp;
use roundhouse_rounds::EdgeChange;

use crate::Outbox;

/// At least this many jobs are kept while their batches can be read, and at most twice as many. A reader's batch is seldom more than five behind.
const JOBS_KEPT: u32 = 32;
/// A file ends with the job that takes it past this size, so that the changes of a busy time can go without the next.
const FILE_BYTES_MAX: usize = 4 << 20;
/// A smaller file than this goes on. All cells would begin their next in the same job, and queue at a shared file system.
const FILE_BYTES_MIN: usize = 1 << 20;
/// What a block counts for beside its changes, so that a file of empty ones ends too.
const BLOCK_OVERHEAD_BYTES: usize = 512;
/// About how much is written, or read, at a time. It leaves room for a last change in a buffer of 32 KiB.
const BLOCK_BYTES: usize = 31 << 10;

/// The writing end.
pub struct UndoLog {
    disk: Arc<dyn Disk>,
    blocks: Arc<Outbox>,
    /// The oldest batch that it leads back to, and what that will be next.
    horizons: [Batch; 2],
    job_count: u32,
    /// About how large the newest file is.
    file_bytes: usize,
    /// Whether it has given up the job that is under way, for want of space.
    has_yielded: bool,
    next: Stamp,
    unwritten: RecordsBuilder,
    /// A cell cannot be told of an error, so one waits here for the end of the piece.
    failure: Option<io::Error>,
}

/// The changes from a batch up to some moment. It can be read while the cell goes on.
pub struct UndoStretch {
    blocks: Arc<Outbox>,
    start: Stamp,
    last: Option<Stamp>,
}

impl UndoLog {
    /// The log of a cell that has just finished the job of `batch`.
    pub fn new(disk: Arc<dyn Disk>, batch: Batch) -> Self {
        let (blocks, next) = (Arc::new(Outbox::new(disk.clone())), Stamp::first_after(batch));
        let unwritten = RecordsBuilder::default();
        Self {
            disk,
            blocks,
            horizons: [batch; 2],
            job_count: 0,
            file_bytes: 0,
            has_yielded: false,
            next,
            unwritten,
            failure: None,
        }
    }

    /// Notes a change in the job that is under way.
    #[inline]
    pub fn record(&mut self, change: EdgeChange) {
        self.unwritten.push(Lane(0), as_update(change));
        if self.unwritten.len_bytes() >= BLOCK_BYTES {
            self.flush();
        }
    }

    /// Makes the changes so far readable.
    pub fn flush(&mut self) {
        let block = Bytes::from(std::mem::take(&mut self.unwritten).finish());
        if block.len() >= BLOCK_BYTES && !self.has_yielded && self.is_in_the_way() {
            (self.blocks, self.has_yielded) = (Arc::new(Outbox::new(self.disk.clone())), true);
        }
        if self.has_yielded {
            return;
        }
        // An outbox cannot be read from before its first stamp, so each job writes a block, even an empty one.
        if self.failure.is_none() && (!block.is_empty() || self.next == Stamp::first_after(self.next.after)) {
            self.file_bytes += block.len() + BLOCK_OVERHEAD_BYTES;
            self.failure = self.blocks.append(self.next, vec![block]).err();
            self.next = self.next.next();
        }
    }

    /// Whether it takes over half as much as is left on the disk, which the next checkpoint may need.
    fn is_in_the_way(&self) -> bool {
        self.disk.space().is_some_and(|space| 2 * self.blocks.len_bytes() > space.usable_bytes())
    }

    /// Ends the job of `batch`. After an error the log must be dropped.
    pub fn commit(&mut self, batch: Batch) -> io::Result<()> {
        self.flush();
        if self.has_yielded {
            *self = Self { failure: self.failure.take(), ..Self::new(self.disk.clone(), batch) };
        }
        // The first job on a new grid runs the old grid's last batch again, and changes no edge.
        (self.next, self.job_count) = (self.next.max(Stamp::first_after(batch)), self.job_count + 1);
        if self.file_bytes >= if self.job_count == JOBS_KEPT { FILE_BYTES_MIN } else { FILE_BYTES_MAX } {
            self.file_bytes = 0;
            self.blocks.seal();
        }
        if self.job_count == JOBS_KEPT {
            (self.horizons, self.job_count) = ([self.horizons[1], batch], 0);
            self.blocks.trim(self.horizons[0]);
        }
        self.failure.as_ref().map_or(Ok(()), |error| Err(io::Error::new(error.kind(), error.to_string())))
    }

    /// Lets go of the way back to batches before `horizon`, however few jobs ago they were.
    pub fn forget_before(&mut self, horizon: Batch) {
        self.horizons = self.horizons.map(|kept| kept.max(horizon));
        self.blocks.trim(self.horizons[0]);
    }

    /// The batch of the last job that has ended.
    pub fn last_job(&self) -> Batch {
        self.next.after
    }

    /// All that has changed since the job of `batch`, unless that is no longer known.
    pub fn since(&mut self, batch: Batch) -> Option<UndoStretch> {
        self.flush();
        let is_known =
            self.failure.is_none() && !self.has_yielded && (self.horizons[0]..=self.next.after).contains(&batch);
        is_known.then(|| UndoStretch {
            blocks: self.blocks.clone(),
            start: Stamp::first_after(batch),
            last: self.blocks.newest(),
        })
    }
}

impl UndoStretch {
    /// Visits the changes. Returns false if they were dropped meanwhile.
    pub fn read(mut self, mut visit: impl FnMut(EdgeChange)) -> io::Result<bool> {
        while Some(self.start) <= self.last {
            let blocks = self.blocks.read(0, self.start, 2 * BLOCK_BYTES)?.messages;
            let Some(newest) = blocks.last() else { return Ok(false) };
            self.start = newest.stamp.next();
            for block in blocks.iter().filter(|block| Some(block.stamp) <= self.last) {
                Records::from(block.body.clone()).updates().map(as_change).for_each(&mut visit);
            }
        }
        Ok(true)
    }
}

/// Changes are packed like updates, so most take 11 bytes. An insert has the old weight in place of an owner.
#[inline]
fn as_update(EdgeChange { src, dst, old, new }: EdgeChange) -> Update {
    match new {
        0 => Update { weight: old, ..Update::delete(src, dst) },
        _ => Update { owner: old.into(), ..Update::weighted(src, dst, new) },
    }
}

fn as_change(Update { op, src, dst, weight, owner, .. }: Update) -> EdgeChange {
    let (old, new) = if op == Op::Delete { (weight, 0) } else { (owner as u32, weight) };
    EdgeChange { src, dst, old, new }
}

#[cfg(test)]
mod tests {
    use roundhouse_sim_machine::SimDisk;

    use super::*;

    fn change(job: u64, number: u64) -> EdgeChange {
        let (old, new) = [(1, u32::MAX), (0, 1), (1, 0), (u32::MAX, 0), (0, 7), (7, 1)][number as usize % 6];
        EdgeChange { src: job, dst: number, old, new }
    }

    fn all(stretch: UndoStretch) -> Option<Vec<EdgeChange>> {
        let mut changes = Vec::new();
        stretch.read(|change| changes.push(change)).unwrap().then_some(changes)
    }

    #[test]
    fn the_changes_of_a_few_large_jobs_go_once_their_batches_have_expired() {
        let mut log = UndoLog::new(SimDisk::new(0).mount(), Batch(0));
        for job in 1..=3 {
            (0..300_000).for_each(|number| log.record(change(job, number)));
            log.commit(Batch(job)).unwrap();
        }
        let [expired, readable] = [1, 2].map(|batch| log.since(Batch(batch)).unwrap());
        log.forget_before(Batch(2));
        assert!(all(expired).is_none() && log.since(Batch(1)).is_none());
        assert_eq!(all(readable).unwrap().len(), 300_000);
    }

    #[test]
    fn a_job_that_would_fill_the_disk_is_forgotten_and_the_next_is_kept() {
        let disk = SimDisk::new(0);
        disk.set_size(1 << 20);
        let mut log = UndoLog::new(disk.mount(), Batch(0));
        (0..300_000).for_each(|number| log.record(change(1, number)));
        assert!(log.since(Batch(0)).is_none());
        log.commit(Batch(1)).unwrap();
        log.record(change(2, 0));
        assert!(log.since(Batch(0)).is_none());
        assert_eq!(all(log.since(Batch(1)).unwrap()), Some(vec![change(2, 0)]));
    }

    #[test]
    fn an_undo_log_gives_every_change_since_a_batch_or_says_that_it_cannot() {
        let changes_of = |job: u64| (0..[0, 3, 5_000][job as usize % 3]).map(move |number| change(job, number));
        let (mut log, mut held) = (UndoLog::new(SimDisk::new(0).mount(), Batch(8)), None);
        assert!(log.since(Batch(7)).is_none() && log.since(Batch(9)).is_none());
        log.commit(Batch(8)).unwrap();
        for job in 9..120 {
            changes_of(job).for_each(|change| log.record(change));
            let oldest = job.saturating_sub(JOBS_KEPT.into()).max(8);
            for batch in [oldest, job - 1] {
                let stretch = log.since(Batch(batch)).unwrap();
                assert!(all(stretch) == Some((batch + 1..=job).flat_map(changes_of).collect()), "{batch} in {job}");
            }
            held = held.or(log.since(Batch(8)));
            log.commit(Batch(job)).unwrap();
        }
        assert!(log.since(Batch(8)).is_none() && all(held.unwrap()).is_none());

        let before_the_change = log.since(Batch(119)).unwrap();
        log.record(change(120, 0));
        log.flush();
        assert_eq!(all(before_the_change), Some(Vec::new()));
    }
}
