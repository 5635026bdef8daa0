//! One flat folder of append-only files, and its [quarantine](crate::quarantine).
//!
//! A crash keeps an arbitrary part of what was not synced. Nothing read back is trusted without its checksum.

use std::io::{self, Read, Write};
use std::sync::Arc;
use std::time::Duration;

use roundhouse_model::FormatVersion;
use serde::{Deserialize, Serialize};

/// A node's folder. Calls block, but only the syncs block for long.
pub trait Disk: Send + Sync {
    /// A new, empty file, in place of any of that name.
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>>;

    /// An existing file.
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>>;

    /// A file with no name, which is gone when it is dropped or the node stops.
    fn scratch(&self) -> io::Result<Arc<dyn File>>;

    /// The names of all files, in order.
    fn list(&self) -> io::Result<Vec<String>>;

    /// Renames a file, in place of any other of the new name.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Removes a name. Those who have the file open can still read it.
    fn remove(&self, name: &str) -> io::Result<()>;

    /// Makes the creations, renames and removals so far survive a loss of power.
    fn sync_names(&self) -> io::Result<()>;

    /// When the folder was made, since 1970, if the system tells. A copy has another time, unless it is of a whole disk.
    fn birth(&self) -> Option<std::time::Duration> {
        None
    }

    /// Keeps programs that lack `format` from opening it.
    fn require_format(&self, _format: FormatVersion) -> io::Result<()> {
        Ok(())
    }

    /// Puts back the files that something else has removed or replaced while this node ran, if the disk can.
    ///
    /// After an error, what was saved here may be gone at the next start.
    fn restore_lost(&self) -> io::Result<()> {
        Ok(())
    }

    /// How many files that has put back.
    fn restored_count(&self) -> u64 {
        0
    }

    /// If an append is under way, how many have ended so far. That stays the same while the disk hangs.
    fn append_under_way(&self) -> Option<u64> {
        None
    }

    /// How full the device is, if the system tells.
    fn space(&self) -> Option<Space> {
        None
    }

    /// Tells the device from the others of its computer, if the system does.
    fn device(&self) -> Option<u64> {
        None
    }
}

/// How full the device under a folder is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Space {
    /// What can still be written.
    pub free_bytes: u64,
    /// Its size.
    pub total_bytes: u64,
}

impl Space {
    /// The last of the device, which only the log may use.
    pub fn log_reserve_bytes(self) -> u64 {
        (self.total_bytes / 64).min(32 << 20)
    }

    /// What can still be written beside that.
    pub fn usable_bytes(self) -> u64 {
        self.free_bytes.saturating_sub(self.log_reserve_bytes())
    }
}

/// A folder that can only be read. It is a [`Disk`] that refuses every change.
pub trait ReadOnly: Send + Sync {
    /// As [`Disk::open`].
    fn open_to_read(&self, name: &str) -> io::Result<Arc<dyn File>>;

    /// As [`Disk::list`].
    fn names(&self) -> io::Result<Vec<String>>;
}

fn refuse<T>() -> io::Result<T> {
    Err(io::ErrorKind::ReadOnlyFilesystem.into())
}

impl<T: ReadOnly> Disk for T {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.open_to_read(name)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.names()
    }

    fn create(&self, _: &str) -> io::Result<Arc<dyn File>> {
        refuse()
    }

    fn scratch(&self) -> io::Result<Arc<dyn File>> {
        refuse()
    }

    fn rename(&self, _: &str, _: &str) -> io::Result<()> {
        refuse()
    }

    fn remove(&self, _: &str) -> io::Result<()> {
        refuse()
    }

    fn sync_names(&self) -> io::Result<()> {
        refuse()
    }
}

/// An open file. It has one writer at most, and any number of readers.
pub trait File: Send + Sync {
    /// Adds `bytes` at the end. After an error some of them may be there.
    fn append(&self, bytes: &[u8]) -> io::Result<()>;

    /// Puts `bytes` at `offset`, which is not beyond the end. It is only for a file with no name.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Fills `buffer` from `offset`, or fails.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// How long the file is.
    fn len_bytes(&self) -> io::Result<u64>;

    /// Sends the device the next piece of what was appended, so that a sync has less to do and holds up others for less.
    ///
    /// Says how long to leave the device to them, or `None` if too little is left. An error counts as one of a sync.
    fn write_back(&self) -> io::Result<Option<Duration>>;

    /// Makes the contents survive a loss of power. After an error nothing is known about them, even if a retry succeeds.
    fn sync(&self) -> io::Result<()>;
}

/// Appends to a [`File`] as a stream.
pub struct FileWriter(pub Arc<dyn File>);

impl Write for FileWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.append(bytes).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Reads a stretch of a [`File`] as a stream.
pub struct FileReader {
    /// The file.
    pub file: Arc<dyn File>,
    /// The offsets that are still to be read.
    pub unread: std::ops::Range<u64>,
}

impl Read for FileReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = (self.unread.end - self.unread.start).min(buffer.len() as u64);
        self.file.read_at(self.unread.start, &mut buffer[..count as usize])?;
        self.unread.start += count;
        Ok(count as usize)
    }
}

/// Whether `error`, from reading a file, says that it does not hold what it should. Any other says nothing of what it holds.
pub fn is_damage(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof | io::ErrorKind::NotFound)
}
