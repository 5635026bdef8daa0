//! The one task that writes entries. Whatever queues up during a sync shares the next one.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use roundhouse_environment::Crew;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{Instant, sleep};

use super::change::{Change, Done};
use super::{LocalCopy, Record, entry_bytes, files};
use crate::store::Parts;
use crate::types::encode;

/// A write that takes this long has failed. A leader whose disk hangs would otherwise lead for ever, and save nothing.
const HANG_SECONDS: u32 = 15;
/// A write is taken for brief if it is no larger than this, and the last took no longer than that.
const BRIEF_BYTES: usize = 4 << 10;
const BRIEF_WRITE: Duration = Duration::from_millis(2);

impl LocalCopy {
    /// Writes until a change fails. The queue is bounded by [`LocalCopy::room`] and by the leader's window.
    pub(super) async fn write(self: Arc<Self>, mut queue: UnboundedReceiver<(Change, Done)>) -> io::Result<()> {
        let (mut queued, mut last_write) = (Vec::new(), Duration::MAX);
        while queue.recv_many(&mut queued, usize::MAX).await > 0 {
            let mut changes = queued.drain(..).peekable();
            while let Some((mut change, done)) = changes.next() {
                let mut waiting = vec![done];
                while let Change::Append(records) = &mut change
                    && let Some((Change::Append(more), done)) = changes.next_if(|(next, _)| continues(records, next))
                {
                    records.extend(more);
                    waiting.push(done);
                }
                self.write_times.lock().begin();
                let began = Instant::now();
                tokio::select! {
                    biased;
                    outcome = self.carry_out(change, last_write) => outcome?,
                    error = hang() => return Err(self.spoil(error)),
                }
                self.write_times.lock().end();
                last_write = began.elapsed();
                waiting.into_iter().for_each(|done| done());
                if self.store.has_garbage() {
                    self.garbage_made.notify_one();
                }
            }
        }
        Ok(())
    }

    /// Frees the space of old entries until that fails. It is a task of its own, so that no write waits for it.
    pub(super) async fn sweep(self: Arc<Self>) -> io::Result<()> {
        loop {
            self.garbage_made.notified().await;
            self.on_disk(|_, store| store.sweep()).await?;
        }
    }

    async fn carry_out(self: &Arc<Self>, change: Change, last_write: Duration) -> io::Result<()> {
        match change {
            Change::Append(records) => self.append_to_store(records, last_write).await,
            Change::Promise(term) => {
                let promise = self.promise(term);
                self.on_disk(move |disk, _| files::replace(disk, files::TERM, &promise, &[])).await
            }
            Change::Purge(first_needed) => {
                self.on_disk(move |disk, store| {
                    store.purge(first_needed);
                    files::remove_before(disk, files::PATCH, first_needed)
                })
                .await
            }
            Change::Wait => Ok(()),
        }
    }

    async fn append_to_store(self: &Arc<Self>, records: Vec<Record>, last_write: Duration) -> io::Result<()> {
        let (Some(first), Some(last)) = (records.first(), records.last()) else { return Ok(()) };
        let (first, last) = (first.entry.log_id.index, last.entry.log_id);
        let bytes: usize = records.iter().map(|record| entry_bytes(&record.entry)).sum();
        let split = records.into_iter().map(Record::split);
        let parts: Vec<Parts> = split.map(|(head, command)| [encode(&head), command]).collect();
        let crew = if bytes <= BRIEF_BYTES && last_write <= BRIEF_WRITE { Crew::BriefLog } else { Crew::Log };
        let written = self.try_on_disk_by(crew, move |_, store| store.append(first, &parts)).await;
        written.map_err(|error| self.spoil(error))?;
        self.unwritten_bytes.send_modify(|unwritten| *unwritten -= bytes);
        self.memory.lock().recent.shrink(self.buffer_bytes, *self.unwritten_bytes.borrow());
        self.synced.send_replace(last);
        Ok(())
    }
}

/// Takes [`HANG_SECONDS`]. They are counted one by one, so that a pause of the whole process is not blamed on the disk.
async fn hang() -> io::Error {
    for _ in 0..HANG_SECONDS {
        sleep(Duration::from_secs(1)).await;
    }
    io::Error::new(io::ErrorKind::TimedOut, format!("a write has taken over {HANG_SECONDS} s"))
}

fn continues(records: &[Record], next: &Change) -> bool {
    let last = records.last().map(|record| record.entry.log_id);
    matches!(next, Change::Append(more) if more.first().map(|record| record.previous) == last)
}
