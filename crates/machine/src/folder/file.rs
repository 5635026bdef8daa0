//! An open file of a data folder.

use std::fs;
use std::io::{self, ErrorKind, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use roundhouse_host::File;

use super::janitor::Janitor;

/// A smaller file is freed in less time than it takes to have another thread do it.
pub(super) const LARGE_BYTES: u64 = 4 << 20;
/// What is written back at a time: a millisecond or two of a device's work.
const PIECE_BYTES: u64 = 1 << 20;

pub(super) struct OpenFile {
    file: Option<fs::File>,
    janitor: Arc<Janitor>,
    appended_bytes: AtomicU64,
    /// How much of its beginning has been sent to the device by [`File::write_back`].
    written_back_bytes: AtomicU64,
}

impl OpenFile {
    pub(super) fn new(file: fs::File, janitor: Arc<Janitor>) -> Self {
        Self { file: Some(file), janitor, appended_bytes: AtomicU64::new(0), written_back_bytes: AtomicU64::new(0) }
    }

    /// Whether it is large, and [`File::write_back`] has a piece to send.
    pub(super) fn is_worth_writing_back(&self) -> bool {
        self.appended_bytes.load(Ordering::Relaxed) >= LARGE_BYTES && self.next_piece().is_some()
    }

    fn next_piece(&self) -> Option<u64> {
        let start = self.written_back_bytes.load(Ordering::Relaxed);
        (start + PIECE_BYTES <= self.appended_bytes.load(Ordering::Relaxed)).then_some(start)
    }

    fn file(&self) -> &fs::File {
        self.file.as_ref().expect("it is open until it is dropped")
    }
}

impl Drop for OpenFile {
    /// Closing a file that has no name frees it. That can take a tenth of a second, and the caller may be in a round.
    fn drop(&mut self) {
        let is_slow_to_close =
            |file: &mut fs::File| file.metadata().is_ok_and(|facts| facts.nlink() == 0 && facts.len() >= LARGE_BYTES);
        if let Some(file) = self.file.take_if(is_slow_to_close) {
            self.janitor.free(file);
        }
    }
}

impl File for OpenFile {
    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        self.file().write_all(bytes)?;
        self.appended_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        self.janitor.note_written(bytes.len() as u64);
        Ok(())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file().read_exact_at(buffer, offset)
    }

    fn len_bytes(&self) -> io::Result<u64> {
        Ok(self.file().metadata()?.len())
    }

    fn write_back(&self) -> io::Result<Option<Duration>> {
        let Some(start) = self.next_piece() else { return Ok(None) };
        self.written_back_bytes.store(start + PIECE_BYTES, Ordering::Relaxed);
        let began = Instant::now();
        write_back_piece(self.file(), start)?;
        Ok(Some(self.janitor.share.pause_after(began.elapsed())))
    }

    fn sync(&self) -> io::Result<()> {
        self.file().sync_data()
    }
}

/// Starts to write the piece at `start`, and waits until the device has taken it.
#[expect(unsafe_code, reason = "neither the standard library nor rustix has this call")]
fn write_back_piece(file: &fs::File, start: u64) -> io::Result<()> {
    let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: it takes only numbers, and the descriptor is open.
    if unsafe { libc::sync_file_range(file.as_raw_fd(), start as _, PIECE_BYTES as _, flags) } == 0 {
        return Ok(());
    }
    // A sandbox may lack or forbid the call. Then the sync that follows does all the work.
    let error = io::Error::last_os_error();
    if matches!(error.kind(), ErrorKind::Unsupported | ErrorKind::PermissionDenied) { Ok(()) } else { Err(error) }
}
