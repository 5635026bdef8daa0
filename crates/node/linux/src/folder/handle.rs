//! A folder that is known by what it is, and not by where it is.

use std::fs;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use super::file::is_at;

/// An open folder, and the path at which it is meant to be.
pub(super) struct Handle {
    pub(super) file: fs::File,
    pub(super) place: PathBuf,
}

impl Handle {
    pub(super) fn new(file: fs::File, place: PathBuf) -> Self {
        Self { file, place }
    }

    /// The folder that is at `place` now. It takes no right to list that.
    pub(super) fn of_place(place: &Path) -> io::Result<Self> {
        Ok(Self::new(fs::File::options().read(true).custom_flags(libc::O_PATH).open(place)?, place.to_owned()))
    }

    /// A path to `name` in this very folder, whatever has happened at its place.
    pub(super) fn join(&self, name: &str) -> PathBuf {
        format!("/proc/self/fd/{}/{name}", self.file.as_raw_fd()).into()
    }

    pub(super) fn is_in_place(&self) -> io::Result<bool> {
        is_at(&self.file, &self.place)
    }
}
