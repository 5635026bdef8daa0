//! The data folder of a stopped node, opened so that nothing can change it.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use roundhouse_environment::{Disk, File};
use rustix::fs::FlockOperation;

use super::file::OpenFile;
use super::janitor::Janitor;
use super::share::Share;
use super::{FolderError, lock, read_identity};
use crate::Identity;

/// A data folder that is only read. No node can start on it meanwhile.
pub struct ReadOnlyFolder {
    files: PathBuf,
    janitor: Arc<Janitor>,
    _lock: fs::File,
    /// Whose it is, if it still says.
    pub identity: Option<Identity>,
}

impl ReadOnlyFolder {
    /// Whether `path` looks like a data folder.
    pub fn is_at(path: &Path) -> bool {
        path.join("files").is_dir()
    }

    /// Opens the folder at `root`, which may be on a read-only mount.
    pub fn open(root: &Path) -> Result<Self, FolderError> {
        let _lock = lock(root, FlockOperation::NonBlockingLockShared)?;
        let identity = read_identity(&root.join("identity"))?.map(|(_, identity)| identity);
        Ok(Self { files: root.join("files"), janitor: Janitor::new(Share { node_count: 1 }), _lock, identity })
    }
}

fn refuse<T>() -> io::Result<T> {
    Err(ErrorKind::ReadOnlyFilesystem.into())
}

impl Disk for ReadOnlyFolder {
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(OpenFile::new(fs::File::open(self.files.join(name))?, self.janitor.clone())))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        super::list(&self.files)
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
