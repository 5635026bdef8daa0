//! Putting back files that are removed or replaced while the node runs.
//!
//! A file that loses its name lives on for as long as it is open, and takes writes and syncs as if nothing had happened.
//! All of that would be gone at the next start. But for the same reason nothing is lost yet: the folder keeps every file
//! that the node has used open, and copies it back under its name. That needs no other node, so it also saves a cluster
//! of one, and one whose folders are all emptied at once.

use std::fs;
use std::io::{self, ErrorKind};
use std::sync::atomic::Ordering;

use roundhouse_environment::Disk;
use roundhouse_model::FormatVersion;
use rustix::fs::{FlockOperation, flock};

use super::Folder;
use super::file::{OpenFile, is_at, redirect};

/// What a file is called, beside `files`, until all of it is back.
const DRAFT: &str = "restoring";

impl Folder {
    /// Puts back all that is lost.
    pub(super) fn restore(&self) -> io::Result<()> {
        let names: Vec<String> = {
            let in_use = self.in_use.lock();
            self.restore_folders()?;
            in_use.keys().cloned().collect()
        };
        for name in names {
            // For one file at a time, so that the log can go on in between.
            if let Some(file) = self.in_use.lock().get(&name)
                && !file.is_at(&self.files.join(&name))?
            {
                tracing::error!(name, "a file was removed or replaced while this node ran, and is being put back");
                self.restore_file(&name, file)?;
            }
        }
        Ok(())
    }

    /// Does `work`, and again after putting things back if it missed any.
    pub(super) fn restoring<T>(&self, work: impl Fn() -> io::Result<T>) -> io::Result<T> {
        match work() {
            Err(error) if error.kind() == ErrorKind::NotFound => self.restore().and_then(|()| work()),
            outcome => outcome,
        }
    }

    /// The folder above the node's own is not made again: whoever removes that is done with the cluster.
    fn restore_folders(&self) -> io::Result<()> {
        for (path, handle) in [(&self.root, &self.root_handle), (&self.files, &self.files_handle)] {
            if is_at(handle, path)? {
                continue;
            }
            if !path.is_dir() {
                super::private_folder().create(path)?;
            }
            let new = fs::File::open(path)?;
            flock(&new, FlockOperation::NonBlockingLockExclusive)?;
            fs::File::open(path.join(".."))?.sync_all()?;
            redirect(handle, &new)?;
        }
        self.require_format(FormatVersion::OLDEST)
    }

    fn restore_file(&self, name: &str, file: &OpenFile) -> io::Result<()> {
        let draft = self.root.join(DRAFT);
        let _none_is_left_as_a_rule = fs::remove_file(&draft);
        file.move_to(super::open_shared(&draft, true)?, || {
            fs::rename(&draft, self.files.join(name))?;
            self.files_handle.sync_all()
        })?;
        self.restored_count.fetch_add(1, Ordering::Relaxed);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use roundhouse_model::NodeId;

    use super::*;
    use crate::{FolderError, Identity};

    const OURS: Identity = Identity { cluster: 7, node: NodeId(1) };

    #[test]
    fn an_identity_comes_back_with_its_format_also_after_a_restart() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("identity");
        for is_restarted in [false, true] {
            let folder = Folder::open(root.path(), OURS).unwrap();
            if !is_restarted {
                folder.require_format(FormatVersion::NEWEST).unwrap();
            }
            let before = fs::read_to_string(&path).unwrap();
            fs::remove_file(&path).and_then(|()| folder.restore_lost()).unwrap();
            assert_eq!(fs::read_to_string(&path).unwrap(), before);
        }
    }

    #[test]
    fn files_come_back_with_all_that_was_appended_before_and_after() {
        let blows: [fn(&Path) -> io::Result<()>; 4] = [
            |root| fs::remove_file(root.join("files/a")),
            |root| fs::write(root.join("old"), "old").and_then(|()| fs::rename(root.join("old"), root.join("files/a"))),
            |root| fs::remove_dir_all(root.join("files")),
            |root| fs::remove_dir_all(root),
        ];
        for blow in blows {
            let parent = tempfile::tempdir().unwrap();
            let root = parent.path().join("node");
            let folder = Folder::open(&root, OURS).unwrap();
            let file = folder.create("a").unwrap();
            folder.create("closed").unwrap().append(b"kept").unwrap();
            folder.create("gone").and_then(|_| folder.remove("gone")).unwrap();
            file.append(b"1").unwrap();
            blow(&root).unwrap();
            file.append(b"2").unwrap();
            folder.rename("closed", "b").unwrap();
            folder.restore_lost().unwrap();
            file.append(b"3").unwrap();
            assert_eq!(folder.list().unwrap(), ["a", "b"]);
            assert_eq!(
                ["a", "b"].map(|name| fs::read_to_string(root.join("files").join(name)).unwrap()),
                ["123", "kept"]
            );
            assert!(folder.restored_count() > 0 && root.join("identity").exists());
            assert!(matches!(Folder::open(&root, OURS), Err(FolderError::Locked)));
        }
    }

    #[test]
    fn a_file_comes_back_however_many_others_there_are() {
        let root = tempfile::tempdir().unwrap();
        let folder = Folder::open(root.path(), OURS).unwrap();
        (0..2_100).for_each(|number| drop(folder.create(&format!("patch-{number}")).unwrap()));
        folder.create("segment").unwrap().append(b"kept").unwrap();
        fs::remove_file(root.path().join("files/segment")).and_then(|()| folder.restore_lost()).unwrap();
        assert_eq!(fs::read(root.path().join("files/segment")).unwrap(), b"kept");
    }

    #[test]
    fn a_cluster_whose_whole_folder_is_removed_stays_removed() {
        let parent = tempfile::tempdir().unwrap();
        let folder = Folder::open(&parent.path().join("node"), OURS).unwrap();
        fs::remove_dir_all(parent.path()).unwrap();
        assert!(folder.restore_lost().is_err() && !parent.path().exists());
    }
}
