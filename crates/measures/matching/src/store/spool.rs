//! Bytes that wait in temporary files, and are read once. The files go as they are read.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::sync::Arc;

use roundhouse_rounds::{Scratch, ScratchFailed, ScratchFile};

const PAGE_BYTES: usize = 8 << 10;
const PAGES_PER_FILE: usize = 1024;

/// All is written before any is read.
pub struct Spool {
    scratch: Arc<dyn Scratch>,
    files: VecDeque<Box<dyn ScratchFile>>,
    written_count: usize,
    read_count: usize,
    /// What follows the pages in the files.
    tail: Vec<u8>,
    page: io::Cursor<Vec<u8>>,
}

impl Spool {
    pub fn new(scratch: Arc<dyn Scratch>) -> Self {
        let (files, written_count, read_count, tail, page) = Default::default();
        Self { scratch, files, written_count, read_count, tail, page }
    }

    fn write_page(&mut self) -> Result<(), ScratchFailed> {
        let place = self.written_count % PAGES_PER_FILE;
        if place == 0 {
            self.files.push_back(self.scratch.create(PAGE_BYTES)?);
        }
        self.files.back_mut().expect("a file is open").write(place, &self.tail)?;
        self.written_count += 1;
        self.tail.clear();
        Ok(())
    }

    fn read_page(&mut self) -> Result<(), ScratchFailed> {
        self.page.set_position(0);
        let page = self.page.get_mut();
        if self.read_count == self.written_count {
            *page = std::mem::take(&mut self.tail);
            return Ok(());
        }
        page.resize(PAGE_BYTES, 0);
        self.files[0].read(self.read_count % PAGES_PER_FILE, page)?;
        self.read_count += 1;
        if self.read_count.is_multiple_of(PAGES_PER_FILE) {
            self.files.pop_front();
        }
        Ok(())
    }
}

fn failure(_: ScratchFailed) -> io::Error {
    io::Error::other("a temporary file has failed")
}

impl Write for Spool {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.tail.len() == PAGE_BYTES {
            self.write_page().map_err(failure)?;
        }
        let count = bytes.len().min(PAGE_BYTES - self.tail.len());
        self.tail.extend_from_slice(&bytes[..count]);
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Read for Spool {
    #[inline]
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        if self.page.position() == self.page.get_ref().len() as u64 {
            self.read_page().map_err(failure)?;
        }
        self.page.read(bytes)
    }
}

#[cfg(test)]
mod tests {
    use roundhouse_rounds::MemoryScratch;

    use super::*;

    #[test]
    fn bytes_come_back_and_files_go_as_they_are_read() {
        const FILE_BYTES: usize = PAGE_BYTES * PAGES_PER_FILE;
        for len in [0, 5, PAGE_BYTES, PAGE_BYTES + 1, FILE_BYTES + 1, 2 * FILE_BYTES + PAGE_BYTES + 7] {
            let (mut spool, mut read) = (Spool::new(Arc::new(MemoryScratch)), Vec::new());
            let bytes = Vec::from_iter((0..len).map(|at| (at % 251) as u8));
            bytes.chunks(1000).for_each(|chunk| spool.write_all(chunk).unwrap());
            spool.read_to_end(&mut read).unwrap();
            assert!(read == bytes && spool.files.len() <= 1, "{len}");
        }
    }
}
