//! Pages that have come from the cells and that the client has yet to take.
//!
//! They wait in a [`Stash`]. So a client that stops reading keeps none of the memory that other streams need to fetch their pages.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use roundhouse_environment::{Disk, LoopTurns};
use roundhouse_protocol::PackedChanges;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::stash::{Reader, Stash, Stashed};

/// What all backlogs share.
#[derive(Clone)]
pub(crate) struct Backlogs {
    stash: Arc<Stash>,
    /// The places of the streams that may name many rows at a time.
    wide_streams: Arc<Semaphore>,
    /// For handing on the pages of long answers.
    pub(super) turns: Arc<LoopTurns>,
}

/// One stream's pages, oldest first.
pub(super) struct Backlog {
    stash: Arc<Stash>,
    reader: Reader,
    pages: VecDeque<Stashed>,
    len_bytes: usize,
}

impl Backlogs {
    pub fn new(disk: Arc<dyn Disk>, allowance_bytes: usize, wide_streams_max: usize) -> Self {
        let [allowance, wide_streams] =
            [allowance_bytes, wide_streams_max].map(|count| Arc::new(Semaphore::new(count)));
        Self { stash: Arc::new(Stash::new(disk, allowance)), wide_streams, turns: Arc::default() }
    }

    pub(super) fn wide_place(&self) -> Option<OwnedSemaphorePermit> {
        self.wide_streams.clone().try_acquire_owned().ok()
    }
}

impl Backlog {
    pub fn new(shared: Backlogs) -> Self {
        Self { reader: shared.stash.reader(), stash: shared.stash, pages: VecDeque::new(), len_bytes: 0 }
    }

    pub fn len_bytes(&self) -> usize {
        self.len_bytes
    }

    pub fn page_count(&self) -> usize {
        self.pages.len()
    }

    /// Whether it should stay short for the sake of the others.
    pub fn is_crowded(&self) -> bool {
        self.stash.is_crowded()
    }

    /// Adds a page, unless it is empty.
    pub fn push(&mut self, PackedChanges(page): PackedChanges) -> io::Result<()> {
        if !page.is_empty() {
            if self.pages.is_empty() {
                self.reader.note_progress();
            }
            self.pages.push_back(self.stash.keep_for(&self.reader, &page[..])?);
            self.len_bytes += page.len();
        }
        Ok(())
    }

    /// Takes the oldest page. One that cannot be read stays, so that no later one is taken for it.
    pub fn pop(&mut self) -> io::Result<Option<PackedChanges>> {
        let page = self.pages.front().map(Stashed::peek_all).transpose()?;
        self.pages.pop_front();
        self.reader.note_progress();
        Ok(page.inspect(|page| self.len_bytes -= page.len()).map(PackedChanges))
    }
}

#[cfg(test)]
mod tests {
    use roundhouse_sim_machine::SimDisk;

    use super::*;

    fn push(backlog: &mut Backlog, text: &'static str) {
        backlog.push(PackedChanges(text.into())).unwrap();
    }

    #[test]
    fn no_page_is_handed_on_after_a_damaged_one() {
        let mut backlog = Backlog::new(Backlogs::new(SimDisk::new(0).mount(), 0, 0));
        ["first", "second", "third"].into_iter().for_each(|text| push(&mut backlog, text));
        backlog.stash.damage(1);
        assert_eq!(backlog.pop().unwrap().unwrap().0, "first");
        assert!(backlog.pop().is_err() && backlog.pop().is_err());
    }

    #[test]
    fn at_the_cap_a_stream_that_stalls_loses_its_pages_and_not_one_that_has_older_ones() {
        let disk = SimDisk::new(0);
        // That has room for eight pages.
        disk.set_size(320 << 10);
        let shared = Backlogs::new(disk.mount(), 0, 0);
        let [mut slow, mut stalled, mut new] = [(); 3].map(|()| Backlog::new(shared.clone()));
        (0..4).for_each(|_| push(&mut slow, "slow"));
        (0..4).for_each(|_| push(&mut stalled, "stalled"));
        assert!(slow.pop().is_ok() && new.is_crowded());
        (0..4).for_each(|_| push(&mut new, "new"));
        assert!(stalled.pop().is_err());
        assert!((0..3).all(|_| slow.pop().unwrap().unwrap().0 == "slow"));
    }
}
