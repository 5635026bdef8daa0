//! A cell's temporary files. Each page lies in a slot of its own, followed by its checksum.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use roundhouse_environment::{Disk, File};
use roundhouse_rounds::{Scratch, ScratchFailed, ScratchFile};

use crate::damaged;

const CHECKSUM_BYTES: usize = 4;

/// Makes one cell's temporary files, and remembers if any has failed.
#[derive(Clone)]
pub struct DiskScratch {
    disk: Arc<dyn Disk>,
    failure: Arc<Mutex<Option<io::Error>>>,
    is_abandoned: Arc<AtomicBool>,
}

struct Pages {
    scratch: DiskScratch,
    file: Arc<dyn File>,
    slot: Vec<u8>,
}

impl DiskScratch {
    /// One whose files are on `disk`.
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, failure: Arc::default(), is_abandoned: Arc::default() }
    }

    /// The first error since the last call. After one, nothing that the cell has computed may be used.
    pub fn check(&self) -> io::Result<()> {
        self.ensure_wanted().map_err(|_| io::Error::other("the job was abandoned"))?;
        self.failure.lock().take().map_or(Ok(()), Err)
    }

    /// Has the step that uses it end soon. From now on every read and write fails.
    pub fn abandon(&self) {
        self.is_abandoned.store(true, Ordering::Relaxed);
    }

    fn note(&self, error: io::Error) -> ScratchFailed {
        self.failure.lock().get_or_insert(error);
        ScratchFailed
    }
}

impl Scratch for DiskScratch {
    fn create(&self, page_bytes: usize) -> Result<Box<dyn ScratchFile>, ScratchFailed> {
        let file = self.disk.scratch().map_err(|error| self.note(error))?;
        Ok(Box::new(Pages { scratch: self.clone(), file, slot: vec![0; page_bytes + CHECKSUM_BYTES] }))
    }

    fn ensure_wanted(&self) -> Result<(), ScratchFailed> {
        if self.is_abandoned.load(Ordering::Relaxed) { Err(ScratchFailed) } else { Ok(()) }
    }
}

impl ScratchFile for Pages {
    fn write(&mut self, page: usize, bytes: &[u8]) -> Result<(), ScratchFailed> {
        self.scratch.ensure_wanted()?;
        let (offset, slot) = ((page * self.slot.len()) as u64, &mut self.slot[..bytes.len() + CHECKSUM_BYTES]);
        slot[..bytes.len()].copy_from_slice(bytes);
        slot[bytes.len()..].copy_from_slice(&checksum(page, bytes));
        self.file.write_at(offset, slot).map_err(|error| self.scratch.note(error))
    }

    fn read(&mut self, page: usize, bytes: &mut [u8]) -> Result<(), ScratchFailed> {
        self.scratch.ensure_wanted()?;
        let (offset, slot) = ((page * self.slot.len()) as u64, &mut self.slot[..bytes.len() + CHECKSUM_BYTES]);
        self.file.read_at(offset, slot).map_err(|error| self.scratch.note(error))?;
        let (contents, found) = slot.split_at(bytes.len());
        bytes.copy_from_slice(contents);
        if found == checksum(page, bytes) { Ok(()) } else { Err(self.scratch.note(damaged("a temporary file"))) }
    }
}

fn checksum(page: usize, bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    (crc32fast::hash(bytes) ^ page as u32).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use roundhouse_sim_machine::{SimDisk, Trouble};

    use super::*;

    #[test]
    fn pages_come_back_as_last_written_and_a_failure_is_remembered() {
        let disk = SimDisk::new(0);
        let (scratch, mut page) = (DiskScratch::new(disk.mount()), [0; 3]);
        let mut file = scratch.create(3).unwrap();
        [(0, b"old"), (1, b"two"), (0, b"new")].into_iter().for_each(|(at, bytes)| file.write(at, bytes).unwrap());
        assert_eq!((file.read(0, &mut page), &page), (Ok(()), b"new"));
        assert_eq!((file.read(1, &mut page), &page), (Ok(()), b"two"));
        assert!(scratch.check().is_ok());
        disk.set_trouble(Some(Trouble::Full));
        assert!(file.write(2, b"end").is_err() && scratch.check().is_err());
    }

    #[test]
    fn a_damaged_page_is_an_error() {
        let disk = SimDisk::new(0).mount();
        let (file, scratch) = (disk.scratch().unwrap(), DiskScratch::new(disk));
        let mut pages = Pages { scratch: scratch.clone(), file: file.clone(), slot: vec![0; 3 + CHECKSUM_BYTES] };
        pages.write(0, b"abc").unwrap();
        file.write_at(1, b"x").unwrap();
        assert!(pages.read(0, &mut [0; 3]).is_err() && scratch.check().is_err());
    }
}
