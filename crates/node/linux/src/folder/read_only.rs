//! The data folder of a stopped node, opened so that nothing can change it.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use roundhouse_environment::{File, ReadOnly, quarantine};
use roundhouse_model::FormatVersion;
use rustix::fs::FlockOperation;

use super::file::OpenFile;
use super::janitor::Janitor;
use super::share::Share;
use super::{FolderError, lock, read_identity};
use crate::Identity;

/// A data folder that is only read. No node can start on it meanwhile.
pub struct ReadOnlyFolder {
    root: PathBuf,
    janitor: Arc<Janitor>,
    _lock: fs::File,
    /// Whose it is, if it still says.
    pub identity: Option<Identity>,
    /// The oldest format that a program must know to start on it, if it still says.
    pub format: Option<FormatVersion>,
}

impl ReadOnlyFolder {
    /// Whether `path` looks like a data folder.
    pub fn is_at(path: &Path) -> bool {
        path.join("files").is_dir()
    }

    /// Opens the folder at `root`, which may be on a read-only mount.
    pub fn open(root: &Path) -> Result<Self, FolderError> {
        let _lock = lock(root, FlockOperation::NonBlockingLockShared)?;
        let (format, identity) = read_identity(&root.join("identity"))?.unzip();
        Ok(Self { root: root.to_owned(), janitor: Janitor::new(Share { node_count: 1 }), _lock, identity, format })
    }
}

impl ReadOnly for ReadOnlyFolder {
    fn open_to_read(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let folder = if name.starts_with(quarantine::PREFIX) { "" } else { "files" };
        Ok(Arc::new(OpenFile::new(fs::File::open(self.root.join(folder).join(name))?, self.janitor.clone())))
    }

    fn names(&self) -> io::Result<Vec<String>> {
        super::list(&self.root, &self.root.join("files"))
    }
}
