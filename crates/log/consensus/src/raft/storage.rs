//! The local copy as openraft's log store.

use std::fmt::Debug;
use std::io;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{LogState, RaftLogReader};

use crate::copy::LocalCopy;
use crate::types::{Entry, EntryId, Types, Vote};

#[derive(Clone)]
pub(super) struct LogStore(pub Arc<LocalCopy>);

impl RaftLogReader<Types> for LogStore {
    /// Leaves the commands out. openraft reads 64 entries at once when it starts and 1,024 ahead of the state machine,
    /// which could be gigabytes, and looks only at their ids and memberships. The state machine reads for itself.
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let start = match range.start_bound() {
            Bound::Included(&start) => start,
            Bound::Excluded(&before) => before + 1,
            Bound::Unbounded => 0,
        };
        Ok(self.0.outline(|outline| {
            let indexes = (start.max(outline.purged().index + 1)..).take_while(|index| range.contains(index));
            indexes.map_while(|index| outline.hollow_entry(index)).collect()
        }))
    }

    /// The read for replication, and so the one with the commands.
    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        if start < end { self.0.read(start..end).await } else { Ok(Vec::new()) }
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(Some(self.0.vote()))
    }
}

impl RaftLogStorage<Types> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        Ok(self.0.outline(|outline| LogState {
            last_purged_log_id: Some(outline.purged()),
            last_log_id: Some(outline.last()),
        }))
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.0.save_vote(*vote).await
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        #[cfg(feature = "planted-bugs")]
        let flushed = crate::planted::acknowledge_early(flushed);
        self.0.append(entries, Box::new(|| flushed.io_completed(Ok(()))));
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<EntryId>) -> io::Result<()> {
        self.0.truncate_after(last.map_or(0, |last| last.index));
        Ok(())
    }

    async fn purge(&mut self, through: EntryId) -> io::Result<()> {
        self.0.purge(through);
        Ok(())
    }
}

#[cfg(test)]
mod tests;
