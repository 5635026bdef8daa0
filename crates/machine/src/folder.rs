//! A node's data folder.
//!
//! It holds `identity`, which says whose it is and in which format, and the flat folder `files` that is the node's
//! [`Disk`]. Any part of them may be missing, old or damaged at a start.

use std::fs::{self, OpenOptions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use roundhouse_host::{Disk, File};
use roundhouse_model::NodeId;
use rustix::fs::{FlockOperation, flock};

use crate::Identity;

/// The version of everything under a data folder.
const FORMAT: u32 = 6;
/// A smaller file is freed in less time than it takes to have another thread do it.
const SLOW_TO_FREE_BYTES: u64 = 4 << 20;

/// A data folder that this process alone has open.
pub struct Folder {
    root: PathBuf,
    files: PathBuf,
    files_handle: fs::File,
    /// The lock is on the folder itself, so that emptying the folder cannot shed it.
    _lock: fs::File,
}

/// Why a data folder cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum FolderError {
    /// Another process has it open.
    #[error("another node is running on it")]
    Locked,
    /// Another version of Roundhouse wrote it.
    #[error("it has format {0}, and this program reads format {FORMAT}")]
    Format(u32),
    /// It holds another node's data.
    #[error("it belongs to {found}, and this is {wanted}; a cluster's founding settings must never change")]
    Foreign {
        /// Whose it is.
        found: Identity,
        /// Who tried to open it.
        wanted: Identity,
    },
    /// The system refused.
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl Folder {
    /// Opens and locks the folder at `root`, and makes whatever it lacks.
    pub fn open(root: &Path, identity: Identity) -> Result<Self, FolderError> {
        let root = std::path::absolute(root)?;
        fs::create_dir_all(&root)?;
        let lock = fs::File::open(&root)?;
        flock(&lock, FlockOperation::NonBlockingLockExclusive).map_err(|error| match error.kind() {
            ErrorKind::WouldBlock => FolderError::Locked,
            _ => io::Error::from(error).into(),
        })?;
        claim(&root.join("identity"), identity)?;
        let files = root.join("files");
        fs::create_dir_all(&files)?;
        let folder = Self { files_handle: fs::File::open(&files)?, files, root, _lock: lock };
        // A synced file is still lost with the power if the name of a folder above it is not.
        folder
            .root
            .ancestors()
            .take(3)
            .filter_map(|path| fs::File::open(path).ok())
            .try_for_each(|path| path.sync_all())?;
        Ok(folder)
    }

    fn open_file(&self, name: &str, is_new: bool) -> io::Result<Arc<dyn File>> {
        let file = OpenOptions::new().read(true).append(true).create_new(is_new).open(self.files.join(name))?;
        Ok(Arc::new(OpenFile(Some(file))))
    }
}

/// Checks the identity file, or writes it. Damage to it must not keep a node down, as it holds nothing of value.
fn claim(path: &Path, wanted: Identity) -> Result<(), FolderError> {
    match fs::read(path).ok().and_then(|bytes| parse_identity(&bytes)) {
        Some((FORMAT, found)) if found == wanted => Ok(()),
        Some((FORMAT, found)) => Err(FolderError::Foreign { found, wanted }),
        Some((format, _)) => Err(FolderError::Format(format)),
        None => {
            let mut file = fs::File::create(path)?;
            file.write_all(identity_line(FORMAT, wanted).as_bytes())?;
            Ok(file.sync_data()?)
        }
    }
}

/// Later formats must keep this line as it is, so that each program can say why it refuses another's folder.
fn identity_line(format: u32, identity: Identity) -> String {
    let facts = format!("roundhouse format {format} cluster {:016x} node {}", identity.cluster, identity.node);
    format!("{facts} checksum {:08x}\n", crc32fast::hash(facts.as_bytes()))
}

fn parse_identity(bytes: &[u8]) -> Option<(u32, Identity)> {
    let line = str::from_utf8(bytes).ok()?;
    let [_, _, format, _, cluster, _, node, ..] = line.split(' ').collect::<Vec<_>>()[..] else { return None };
    let identity = Identity { cluster: u64::from_str_radix(cluster, 16).ok()?, node: NodeId(node.parse().ok()?) };
    let format = format.parse().ok()?;
    (identity_line(format, identity) == line).then_some((format, identity))
}

impl Disk for Folder {
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        match self.open_file(name, true) {
            // Truncating would pull the old contents from under those who are reading them.
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                self.remove(name).and_then(|()| self.open_file(name, true))
            }
            created => created,
        }
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.open_file(name, false)
    }

    fn scratch(&self) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(OpenFile(Some(tempfile::tempfile_in(&self.root)?))))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        let mut names = Vec::new();
        for entry in fs::read_dir(&self.files)? {
            names.extend(entry?.file_name().into_string());
        }
        names.sort();
        Ok(names)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.files.join(from), self.files.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.files.join(name))
    }

    fn sync_names(&self) -> io::Result<()> {
        self.files_handle.sync_all()
    }
}

struct OpenFile(Option<fs::File>);

impl OpenFile {
    fn file(&self) -> &fs::File {
        self.0.as_ref().expect("it is open until it is dropped")
    }
}

impl Drop for OpenFile {
    /// Closing a file that has no name frees it. That can take a tenth of a second, and the caller may be in a round.
    fn drop(&mut self) {
        let is_slow_to_close = |file: &mut fs::File| {
            file.metadata().is_ok_and(|facts| facts.nlink() == 0 && facts.len() >= SLOW_TO_FREE_BYTES)
        };
        if let Some(file) = self.0.take_if(is_slow_to_close) {
            // If there is no thread to be had, the file is closed here after all.
            let _ = std::thread::Builder::new().spawn(move || drop(file));
        }
    }
}

impl File for OpenFile {
    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        self.file().write_all(bytes)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.file().read_exact_at(buffer, offset)
    }

    fn len_bytes(&self) -> io::Result<u64> {
        Ok(self.file().metadata()?.len())
    }

    fn sync(&self) -> io::Result<()> {
        self.file().sync_data()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OURS: Identity = Identity { cluster: 7, node: NodeId(1) };

    #[test]
    fn a_folder_serves_one_process_of_one_node_in_one_format() {
        let root = tempfile::tempdir().unwrap();
        let open = |identity| Folder::open(root.path(), identity);
        let first = open(OURS).unwrap();
        assert!(matches!(open(OURS), Err(FolderError::Locked)));
        drop(first);
        assert!(matches!(open(Identity { cluster: 8, ..OURS }), Err(FolderError::Foreign { found: OURS, .. })));
        assert!(matches!(open(Identity { node: NodeId(2), ..OURS }), Err(FolderError::Foreign { found: OURS, .. })));
        fs::write(root.path().join("identity"), identity_line(FORMAT + 1, OURS)).unwrap();
        assert!(matches!(open(OURS), Err(FolderError::Format(_))));
    }

    #[test]
    fn no_flipped_bit_passes_for_another_identity() {
        let line = identity_line(FORMAT, OURS).into_bytes();
        for bit in 0..line.len() * 8 {
            let mut damaged = line.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(parse_identity(&damaged), None);
        }
    }

    #[test]
    fn a_reader_keeps_a_file_that_is_replaced() {
        let root = tempfile::tempdir().unwrap();
        let folder = Folder::open(root.path(), OURS).unwrap();
        folder.create("a").unwrap().append(b"old").unwrap();
        let (reader, _scratch) = (folder.open("a").unwrap(), folder.scratch().unwrap());
        assert_eq!(folder.create("a").unwrap().len_bytes().unwrap(), 0);
        folder.rename("a", "b").unwrap();
        assert_eq!(folder.list().unwrap(), ["b"]);
        let mut read = [0; 2];
        reader.read_at(1, &mut read).unwrap();
        assert_eq!(&read, b"ld");
        assert!(reader.read_at(2, &mut read).is_err());
    }
}
