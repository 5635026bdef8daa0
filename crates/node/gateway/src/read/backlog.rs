//! Pages that have come from the cells and that the client has yet to take.
//!
//! They wait in memory while a shared allowance lasts, and otherwise in scratch files. So a client that stops reading
//! keeps none of the memory that other streams need to fetch their pages.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use roundhouse_environment::{Disk, File, LoopTurns};
use roundhouse_protocol::PackedChanges;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use xxhash_rust::xxh3::xxh3_64;

/// What all backlogs share.
#[derive(Clone)]
pub(crate) struct Backlogs {
    disk: Arc<dyn Disk>,
    allowance: Arc<Semaphore>,
    /// The places of the streams that may name many rows at a time.
    wide_streams: Arc<Semaphore>,
    /// For handing on the pages of long answers.
    pub(super) turns: Arc<LoopTurns>,
    /// A file is only appended to, so after this much the next is begun, and the old one goes with its last page.
    file_bytes_max: usize,
}

/// One stream's pages, oldest first.
pub(super) struct Backlog {
    shared: Backlogs,
    pages: VecDeque<Kept>,
    len_bytes: usize,
}

enum Kept {
    Memory { changes: PackedChanges, _allowance: OwnedSemaphorePermit },
    File { file: Arc<dyn File>, start: usize, end: usize, checksum: u64 },
}

impl Backlogs {
    pub fn new(disk: Arc<dyn Disk>, allowance_bytes: usize, file_bytes_max: usize) -> Self {
        let [allowance, wide_streams] = [allowance_bytes, 0].map(|count| Arc::new(Semaphore::new(count)));
        Self { disk, allowance, wide_streams, turns: Arc::default(), file_bytes_max }
    }

    /// The same with places for so many wide streams.
    pub fn with_wide_streams(self, count: usize) -> Self {
        self.wide_streams.add_permits(count);
        self
    }

    pub(super) fn wide_place(&self) -> Option<OwnedSemaphorePermit> {
        self.wide_streams.clone().try_acquire_owned().ok()
    }
}

impl Backlog {
    pub fn new(shared: Backlogs) -> Self {
        Self { shared, pages: VecDeque::new(), len_bytes: 0 }
    }

    pub fn len_bytes(&self) -> usize {
        self.len_bytes
    }

    pub fn page_count(&self) -> usize {
        self.pages.len()
    }

    /// Adds a page, unless it is empty.
    pub fn push(&mut self, changes: PackedChanges) -> io::Result<()> {
        let len_bytes = changes.0.len();
        if len_bytes == 0 {
            return Ok(());
        }
        let kept = match self.shared.allowance.clone().try_acquire_many_owned(len_bytes as u32) {
            Ok(_allowance) => Kept::Memory { changes, _allowance },
            Err(_) => {
                let (file, start) = self.file_with_room()?;
                file.append(&changes.0)?;
                Kept::File { file, start, end: start + len_bytes, checksum: xxh3_64(&changes.0) }
            }
        };
        self.pages.push_back(kept);
        self.len_bytes += len_bytes;
        Ok(())
    }

    /// Takes the oldest page.
    pub fn pop(&mut self) -> io::Result<Option<PackedChanges>> {
        let changes = match self.pages.pop_front() {
            None => return Ok(None),
            Some(Kept::Memory { changes, .. }) => changes,
            Some(Kept::File { file, start, end, checksum }) => {
                let mut bytes = vec![0; end - start];
                file.read_at(start as u64, &mut bytes)?;
                if xxh3_64(&bytes) != checksum {
                    return Err(io::Error::new(io::ErrorKind::InvalidData, "a temporary file is damaged"));
                }
                PackedChanges(bytes.into())
            }
        };
        self.len_bytes -= changes.0.len();
        Ok(Some(changes))
    }

    /// The file for the next page, and its length.
    fn file_with_room(&self) -> io::Result<(Arc<dyn File>, usize)> {
        let newest = self.pages.iter().rev().find_map(|page| match page {
            Kept::File { file, end, .. } => Some((file.clone(), *end)),
            Kept::Memory { .. } => None,
        });
        match newest.filter(|&(_, end)| end < self.shared.file_bytes_max) {
            Some(newest) => Ok(newest),
            None => Ok((self.shared.disk.scratch()?, 0)),
        }
    }
}

#[cfg(test)]
mod tests {
    use roundhouse_sim_machine::SimDisk;

    use super::*;

    #[test]
    fn a_page_that_has_changed_in_its_file_is_never_handed_on() {
        let mut backlog = Backlog::new(Backlogs::new(SimDisk::new(0).mount(), 0, 100));
        ["sound", "rots"].into_iter().for_each(|page| backlog.push(PackedChanges(page.into())).unwrap());
        backlog.file_with_room().unwrap().0.write_at(6, b"a").unwrap();
        assert_eq!(backlog.pop().unwrap().unwrap().0, "sound");
        assert!(backlog.pop().is_err());
    }
}
