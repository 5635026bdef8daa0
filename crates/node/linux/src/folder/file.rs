//! An open file of a data folder.

use std::fs;
use std::io::{self, ErrorKind, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use roundhouse_environment::File;

use super::Home;
use super::janitor::Janitor;

/// A smaller file is freed in less time than it takes to have another thread do it.
pub(super) const LARGE_BYTES: u64 = 4 << 20;
/// What is written back at a time: a millisecond or two of a device's work.
const PIECE_BYTES: u64 = 1 << 20;
const COPY_BYTES: usize = 64 << 10;

/// How many appends to a folder's files have begun, and how many have ended.
#[derive(Default)]
pub(super) struct Appends {
    begun: AtomicU64,
    ended: AtomicU64,
}

impl Appends {
    fn count<T>(&self, append: impl FnOnce() -> T) -> T {
        self.begun.fetch_add(1, Ordering::Relaxed);
        let outcome = append();
        self.ended.fetch_add(1, Ordering::Relaxed);
        outcome
    }

    /// See [`roundhouse_environment::Disk::append_under_way`].
    pub(super) fn under_way(&self) -> Option<u64> {
        Some(self.ended.load(Ordering::Relaxed)).filter(|&ended| ended < self.begun.load(Ordering::Relaxed))
    }
}

pub(super) struct OpenFile {
    file: Option<fs::File>,
    janitor: Arc<Janitor>,
    /// Its folder and its latest name there, unless it is a scratch file or only read.
    name: Mutex<Option<(Weak<Home>, Arc<str>)>>,
    /// Keeps appends out while the file is being moved.
    appending: Mutex<()>,
    appended_bytes: AtomicU64,
    /// How much of its beginning has been sent to the device by [`File::write_back`].
    written_back_bytes: AtomicU64,
}

impl OpenFile {
    pub(super) fn new(file: fs::File, janitor: Arc<Janitor>) -> Self {
        Self {
            file: Some(file),
            janitor,
            name: Mutex::default(),
            appending: Mutex::default(),
            appended_bytes: AtomicU64::new(0),
            written_back_bytes: AtomicU64::new(0),
        }
    }

    pub(super) fn note_name(&self, home: &Arc<Home>, name: &str) {
        *self.name.lock() = Some((Arc::downgrade(home), name.into()));
    }

    /// Whether it is large, and [`File::write_back`] has a piece to send.
    pub(super) fn is_worth_writing_back(&self) -> bool {
        self.appended_bytes.load(Ordering::Relaxed) >= LARGE_BYTES && self.next_piece().is_some()
    }

    /// Whether `path` leads to this very file.
    pub(super) fn is_at(&self, path: &Path) -> io::Result<bool> {
        is_at(self.file(), path)
    }

    /// Whether it will outlast this process.
    pub(super) fn has_name(&self) -> bool {
        self.file().metadata().is_ok_and(|facts| facts.nlink() > 0)
    }

    /// Copies it to the empty file `new`, has `name` put that in its place, and goes on as that file.
    pub(super) fn move_to(&self, new: fs::File, name: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let _appending = self.appending.lock();
        self.copy_to(&new)?;
        name()?;
        redirect(self.file(), &new)
    }

    /// Copies it to the empty file `new`, and syncs that.
    pub(super) fn copy_to(&self, mut new: &fs::File) -> io::Result<()> {
        let mut buffer = vec![0; COPY_BYTES];
        let len_bytes = self.len_bytes()?;
        for offset in (0..len_bytes).step_by(COPY_BYTES) {
            let piece = &mut buffer[..COPY_BYTES.min((len_bytes - offset) as usize)];
            self.read_at(offset, piece)?;
            new.write_all(piece)?;
        }
        new.sync_data()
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
        let _appending = self.appending.lock();
        self.janitor.appends.count(|| self.file().write_all(bytes))?;
        self.appended_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        self.janitor.note_written(bytes.len() as u64);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.janitor.appends.count(|| self.file().write_all_at(bytes, offset))?;
        let end = offset + bytes.len() as u64;
        self.janitor.note_written(end.saturating_sub(self.appended_bytes.fetch_max(end, Ordering::Relaxed)));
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
        self.file().sync_data()?;
        // What is synced is saved only if the next start will find it.
        let name = self.name.lock().clone();
        match name.and_then(|(home, name)| home.upgrade().zip(Some(name))) {
            Some((home, name)) if !home.is_in_place(self.file(), &name) => home.restore(),
            _ => Ok(()),
        }
    }
}

/// Whether `path` leads to the file or folder that is `open`.
pub(super) fn is_at(open: &fs::File, path: &Path) -> io::Result<bool> {
    match (open.metadata()?, fs::metadata(path)) {
        (_, Err(error)) if error.kind() == ErrorKind::NotFound => Ok(false),
        (open, named) => named.map(|named| (named.dev(), named.ino()) == (open.dev(), open.ino())),
    }
}

/// Has the descriptor of `old` stand for `new` from now on, in one step for all the threads that use it.
#[expect(unsafe_code, reason = "the safe form of this call wants a descriptor that nobody shares")]
pub(super) fn redirect(old: &fs::File, new: &fs::File) -> io::Result<()> {
    // SAFETY: both descriptors are open, and stay open and with their owners.
    let outcome = unsafe { libc::dup3(new.as_raw_fd(), old.as_raw_fd(), libc::O_CLOEXEC) };
    if outcome < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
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
