//! Pages that have come from the cells and that the client has yet to take.
//!
//! They wait in a [`Stash`]. So a client that stops reading keeps none of the memory that other streams need to fetch their pages.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use roundhouse_environment::{Disk, LoopTurns};
use roundhouse_protocol::PackedChanges;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::stash::{Stash, Stashed};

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
        Self { stash: shared.stash, pages: VecDeque::new(), len_bytes: 0 }
    }

    pub fn len_bytes(&self) -> usize {
        self.len_bytes
    }

    pub fn page_count(&self) -> usize {
        self.pages.len()
    }

    /// Adds a page, unless it is empty.
    pub fn push(&mut self, PackedChanges(page): PackedChanges) -> io::Result<()> {
        if !page.is_empty() {
            self.pages.push_back(self.stash.keep(&page[..])?);
            self.len_bytes += page.len();
        }
        Ok(())
    }

    /// Takes the oldest page.
    pub fn pop(&mut self) -> io::Result<Option<PackedChanges>> {
        let page = self.pages.pop_front().map(Stashed::into_bytes).transpose()?;
        Ok(page.inspect(|page| self.len_bytes -= page.len()).map(PackedChanges))
    }
}
