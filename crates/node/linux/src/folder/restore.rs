//! Putting back files that are removed or replaced while the node runs.
//!
//! A file that loses its name lives on for as long as it is open, and takes writes and syncs as if nothing had happened.
//! All of that would be gone at the next start. But for the same reason nothing is lost yet: the folder keeps every file
//! that the node has used open, and copies it back under its name. That needs no other node, so it also saves a cluster
//! of one, and one whose folders are all emptied at once.
//!
//! It never does so over anything. A file that has taken the place of one of its own goes to the quarantine. And if another
//! folder has taken the place of its own, or the folder above is gone, it is *displaced*: it saves nothing any more.
//! Its files may by then exist only in this process, so it first leaves a copy beside the folder that took its place, or that is gone.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::time::Duration;

use roundhouse_environment::quarantine;
use roundhouse_model::FormatVersion;
use rustix::fs::{FlockOperation, flock};

use super::file::{OpenFile, is_at, redirect};
use super::handle::Handle;
use super::{Home, Own, names_in};

/// What a file is called, beside `files`, until all of it is back.
const DRAFT: &str = "restoring";
/// How long whoever is removing, moving or swapping things is given to finish. What is left then shows which it was.
const SETTLE_PAUSE: Duration = Duration::from_millis(500);
/// How often one call begins again because things are removed while they are being put back.
const TRIES_MAX: usize = 60;

impl Home {
    /// Whether a node that started now would find `file` as `name` in `files`.
    pub(super) fn is_in_place(&self, file: &fs::File, name: &str) -> bool {
        !*self.is_displaced.borrow() && is_at(file, &self.files.place.join(name)).unwrap_or(false)
    }

    /// Puts back all that is lost.
    pub(super) fn restore(&self) -> io::Result<()> {
        let mut tries = 0..TRIES_MAX;
        while !self.is_whole()? {
            tries.next().ok_or_else(|| io::Error::other("files go missing as fast as they are put back"))?;
            std::thread::sleep(SETTLE_PAUSE);
            match self.put_back() {
                Err(error) if is_missed(&error) && !tries.is_empty() => {}
                outcome => outcome?,
            }
        }
        // Whole folders are copied in file by file, and two logs in one folder spoil each other.
        if self.has_had_intruder.load(Ordering::Relaxed) {
            for name in names_in(&self.files.join(""))? {
                self.clear_intruder(&self.own.lock(), &name)?;
            }
        }
        self.require_format(FormatVersion::OLDEST)
    }

    fn is_whole(&self) -> io::Result<bool> {
        if *self.is_displaced.borrow() {
            return Err(self.displaced_error());
        }
        let names = Vec::from_iter(self.own.lock().keys().cloned());
        let mut is_whole = self.files.is_in_place()?;
        for name in &names {
            is_whole = is_whole && self.lost(&self.own.lock(), name)?.is_none();
        }
        Ok(is_whole)
    }

    fn put_back(&self) -> io::Result<()> {
        let names = {
            let own = self.own.lock();
            if *self.is_displaced.borrow() || !self.restore_folders()? {
                return Err(self.displace(&own));
            }
            Vec::from_iter(own.keys().cloned())
        };
        self.require_format(FormatVersion::OLDEST)?;
        // One file at a time, so that the log can go on in between.
        names.iter().try_for_each(|name| self.restore_file(&self.own.lock(), name))
    }

    /// Does `work`, and again after putting things back if it missed any.
    pub(super) fn restoring<T>(&self, work: impl Fn() -> io::Result<T>) -> io::Result<T> {
        match work() {
            Err(error) if is_missed(&error) => self.restore().and_then(|()| work()),
            outcome => outcome,
        }
    }

    /// Moves what is called `name` to the quarantine, unless it is the node's own. Says whether it has.
    pub(super) fn clear_intruder(&self, own: &Own, name: &str) -> io::Result<bool> {
        let is_own = own.contains_key(name) && self.lost(own, name)?.is_none();
        if is_own || !exists(&self.files.join(name))? {
            return Ok(false);
        }
        let (mut kept, mut count) = (format!("{}intruders/{name}", quarantine::PREFIX), 1);
        while exists(&self.root.join(&kept))? {
            count += 1;
            kept = format!("{}intruders.{count}/{name}", quarantine::PREFIX);
        }
        tracing::error!(name, kept, "a file was put into the folder while this node ran");
        self.has_had_intruder.store(true, Ordering::Relaxed);
        self.move_to_quarantine(name, &kept).map(|()| true)
    }

    /// The open file that was called `name`, if that name no longer leads to it.
    fn lost<'a>(&self, own: &'a Own, name: &str) -> io::Result<Option<&'a OpenFile>> {
        let Some(Some(file)) = own.get(name) else { return Ok(None) };
        Ok((!file.is_at(&self.files.join(name))?).then_some(file))
    }

    /// Says whether their places are still the node's.
    fn restore_folders(&self) -> io::Result<bool> {
        let has_root = self.root.is_in_place()? || (self.follow_above()? && restore_folder(&self.root, &self.above)?);
        if !has_root {
            return Ok(false);
        }
        // By the handle, so that a root which has gone again meanwhile is merely missed.
        Ok(is_at(&self.files.file, &self.root.join("files"))? || restore_folder(&self.files, &self.root)?)
    }

    /// Says whether the folder above is in its place, or has been removed and made anew, which is one way to empty it.
    ///
    /// It is never made again here: whoever removes or moves it is done with the cluster, or with its place.
    fn follow_above(&self) -> io::Result<bool> {
        if self.above.is_in_place()? {
            return Ok(true);
        }
        if self.above.file.metadata()?.nlink() > 0 || !self.above.place.is_dir() {
            return Ok(false);
        }
        let new = Handle::of_place(&self.above.place)?;
        fs::File::open(new.join("..")).map_or(Ok(()), |folder| folder.sync_all())?;
        redirect(&self.above.file, &new.file).map(|()| true)
    }

    fn restore_file(&self, own: &Own, name: &str) -> io::Result<()> {
        let Some(file) = self.lost(own, name)? else { return Ok(()) };
        tracing::error!(name, "a file was removed or replaced while this node ran, and is being put back");
        let draft = self.root.join(DRAFT);
        let _none_is_left_as_a_rule = fs::remove_file(&draft);
        file.move_to(super::open_shared(&draft, true)?, || {
            self.clear_intruder(own, name)?;
            fs::rename(&draft, self.files.join(name))?;
            self.files.file.sync_all()
        })?;
        self.restored_count.fetch_add(1, Ordering::Relaxed);
        Ok(())
    }

    fn displace(&self, own: &Own) -> io::Error {
        if !*self.is_displaced.borrow() {
            match self.rescue(own) {
                Ok(None) => {}
                Ok(Some(kept)) => {
                    tracing::error!("this node's folder was removed, and is kept as {}", kept.display());
                    self.rescued.get_or_init(|| kept);
                }
                Err(error) => tracing::error!(%error, "this node's folder was removed, and no copy of it can be kept"),
            }
        }
        self.is_displaced.send_replace(true);
        self.displaced_error()
    }

    /// Makes a folder that a node can start on, if any file would otherwise end with this process.
    fn rescue(&self, own: &Own) -> io::Result<Option<PathBuf>> {
        let open = || own.iter().filter_map(|(name, file)| Some((name, file.as_ref()?)));
        if open().all(|(_, file)| file.has_name()) {
            return Ok(None);
        }
        let kept = self.refuge()?;
        let above = kept.parent().expect("it is beside something");
        super::private_folder().recursive(true).create(above)?;
        // A part of it must not pass for the whole.
        let draft = tempfile::Builder::new().prefix(DRAFT).tempdir_in(above)?;
        let files = draft.path().join("files");
        super::private_folder().create(&files)?;
        open().try_for_each(|(name, file)| file.copy_to(&super::open_shared(&files.join(name), true)?))?;
        fs::File::open(files)?.sync_all()?;
        super::write_identity(&draft.path().join("identity"), self.identity, *self.format.lock())?;
        fs::rename(draft.path(), &kept)?;
        above.ancestors().filter_map(|path| fs::File::open(path).ok()).try_for_each(|folder| folder.sync_all())?;
        Ok(Some(kept))
    }

    /// A free path beside the node's own. If folders above it are gone, the highest gets another name, which its cluster shares.
    fn refuge(&self) -> io::Result<PathBuf> {
        let gone = self.above.place.ancestors().take_while(|path| !path.is_dir()).last();
        let with = |count: &str| match gone.map(|gone| (gone, self.root.place.strip_prefix(gone))) {
            Some((gone, Ok(rest))) => {
                gone.with_added_extension(format!("rescued-{:x}{count}", self.identity.cluster)).join(rest)
            }
            _ => self.root.place.with_added_extension(format!("rescued{count}")),
        };
        let (mut kept, mut count) = (with(""), 1);
        while exists(&kept)? {
            count += 1;
            kept = with(&format!(".{count}"));
        }
        Ok(kept)
    }

    fn displaced_error(&self) -> io::Error {
        io::Error::other(format!("{} is no longer the folder that this node opened", self.root.place.display()))
    }
}

/// Makes `folder` again in `above`, or takes the empty one there. Says whether its place was vacant.
fn restore_folder(folder: &Handle, above: &Handle) -> io::Result<bool> {
    let Some(name) = folder.place.file_name().and_then(|name| name.to_str()) else { return Ok(false) };
    let path = above.join(name);
    super::private_folder().create(&path).or_else(|error| if exists(&path)? { Ok(()) } else { Err(error) })?;
    let new = match fs::File::open(&path) {
        // A link has lost its target.
        Err(error) if error.kind() == ErrorKind::NotFound && path.is_symlink() => return Ok(false),
        new => Handle::new(new?, path),
    };
    let is_vacant = new.file.metadata()?.is_dir() && fs::read_dir(new.join(""))?.next().is_none();
    if !is_vacant || flock(&new.file, FlockOperation::NonBlockingLockExclusive).is_err() {
        return Ok(false);
    }
    fs::File::open(new.join(".."))?.sync_all()?;
    redirect(&folder.file, &new.file).map(|()| true)
}

/// A folder that has been removed may refuse a new file in either way.
fn is_missed(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied)
}

fn exists(path: &Path) -> io::Result<bool> {
    match fs::symlink_metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        found => found.map(|_| true),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use roundhouse_environment::Disk;
    use roundhouse_model::NodeId;

    use super::*;
    use crate::{Folder, FolderError, Identity};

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
        for (blow, kept) in blows.into_iter().zip([None, Some("quarantine/intruders/a"), None, None]) {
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
            assert_eq!(folder.list().unwrap(), Vec::from_iter(["a", "b"].into_iter().chain(kept)));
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
    fn what_is_synced_is_found_at_the_next_start() {
        let root = tempfile::tempdir().unwrap();
        let folder = Folder::open(root.path(), OURS).unwrap();
        let file = folder.create("draft").unwrap();
        folder.rename("draft", "log").and_then(|()| fs::remove_file(root.path().join("files/log"))).unwrap();
        file.append(b"saved").and_then(|()| file.sync()).unwrap();
        assert_eq!(fs::read(root.path().join("files/log")).unwrap(), b"saved");
    }

    /// Every file below `folder`, with what it holds.
    fn contents(folder: &Path) -> BTreeMap<std::path::PathBuf, Vec<u8>> {
        let paths = fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path());
        let of = |path: std::path::PathBuf| match fs::read(&path) {
            Ok(bytes) => BTreeMap::from([(path, bytes)]),
            Err(_) => contents(&path),
        };
        paths.flat_map(of).collect()
    }

    #[tokio::test]
    async fn another_folder_in_its_place_is_not_touched_and_nothing_more_is_saved() {
        for swapped in ["", "node", "node/files"] {
            let top = tempfile::tempdir().unwrap();
            let [used, real] = ["used", "real"].map(|name| top.path().join(name));
            let [folder, _] = [&used, &real].map(|above| {
                let folder = Folder::open(&above.join("node"), OURS).unwrap();
                for name in ["log", "term", "old"] {
                    folder.create(name).unwrap().append(above.as_os_str().as_encoded_bytes()).unwrap();
                }
                folder
            });
            fs::rename(used.join(swapped), top.path().join("aside")).unwrap();
            fs::rename(real.join(swapped), used.join(swapped)).unwrap();
            let before = contents(&used);
            let _may_fail = (folder.create("new").and_then(|_| folder.rename("new", "term")), folder.remove("old"));
            assert!(folder.open("log").unwrap().sync().is_err() && folder.sync_names().is_err(), "{swapped}");
            assert!(folder.restore_lost().is_err() && folder.list().is_err());
            assert_eq!(contents(&used), before);
            folder.until_displaced().await;
        }
    }

    #[test]
    fn a_new_folder_above_gets_nothing_while_the_old_one_is_elsewhere() {
        let top = tempfile::tempdir().unwrap();
        let above = top.path().join("cluster");
        let folder = Folder::open(&above.join("node"), OURS).unwrap();
        let file = folder.create("log").unwrap();
        fs::rename(&above, top.path().join("moved")).and_then(|()| fs::create_dir(&above)).unwrap();
        assert!(file.sync().is_err() && fs::read_dir(above).unwrap().next().is_none());
    }

    #[test]
    fn a_folder_above_that_is_removed_and_made_anew_gets_all_its_nodes_back() {
        let top = tempfile::tempdir().unwrap();
        let above = top.path().join("cluster");
        let folders = ["one", "other"].map(|name| (name, Folder::open(&above.join(name), OURS).unwrap()));
        folders.iter().for_each(|(_, folder)| folder.create("log").unwrap().append(b"saved").unwrap());
        fs::remove_dir_all(&above).and_then(|()| fs::create_dir(&above)).unwrap();
        for (name, folder) in folders {
            folder.open("log").unwrap().sync().unwrap();
            assert_eq!(fs::read(above.join(name).join("files/log")).unwrap(), b"saved");
        }
    }

    #[test]
    fn a_folder_that_is_removed_again_while_it_is_put_back_comes_back() {
        let top = tempfile::tempdir().unwrap();
        let root = top.path().join("node");
        let folder = Folder::open(&root, OURS).unwrap();
        let file = folder.create("log").unwrap();
        file.append(b"saved").and_then(|()| fs::remove_dir_all(&root)).unwrap();
        std::thread::scope(|scope| {
            let syncing = scope.spawn(|| file.sync());
            for _ in 0..5 {
                while fs::remove_dir(&root).is_err() && !syncing.is_finished() {}
            }
            syncing.join().unwrap().unwrap();
        });
        assert_eq!(fs::read(root.join("files/log")).unwrap(), b"saved");
    }

    #[test]
    fn a_removed_folder_whose_place_is_taken_is_kept_beside_that() {
        let top = tempfile::tempdir().unwrap();
        let root = top.path().join("node");
        for kept in ["node.rescued", "node.rescued.2"] {
            let folder = Folder::open(&root, OURS).unwrap();
            let file = folder.create("log").unwrap();
            file.append(kept.as_bytes()).and_then(|()| fs::remove_dir_all(&root)).unwrap();
            Folder::open(&root, OURS).unwrap().create("log").unwrap().append(b"other").unwrap();
            let before = contents(&root);
            assert!(file.sync().is_err() && contents(&root) == before);
            assert_eq!(fs::read(top.path().join(kept).join("files/log")).unwrap(), kept.as_bytes());
            assert_eq!(fs::read(top.path().join(kept).join("identity")).unwrap(), before[&root.join("identity")]);
        }
    }

    #[test]
    fn files_that_are_moved_in_over_its_own_are_all_kept_apart() {
        let root = tempfile::tempdir().unwrap();
        let folder = Folder::open(root.path(), OURS).unwrap();
        let names = ["cut", "gone", "segment", "term"];
        for name in ["cut", "draft", "gone", "term"] {
            folder.create(name).unwrap().append(b"own").unwrap();
        }
        for name in names {
            fs::write(root.path().join(name), "other").unwrap();
            fs::rename(root.path().join(name), root.path().join("files").join(name)).unwrap();
        }
        folder.rename("draft", "term").and_then(|()| folder.remove("gone")).unwrap();
        folder.restore_lost().unwrap();
        let holding = |folder: &str, names: &[&str], text: &str| {
            let place = root.path().join(folder);
            assert_eq!(contents(&place), names.iter().map(|name| (place.join(name), text.into())).collect());
        };
        holding("files", &["cut", "term"], "own");
        holding("quarantine/intruders", &names, "other");
    }

    #[test]
    fn a_cluster_whose_whole_folder_is_removed_stays_removed() {
        let parent = tempfile::tempdir().unwrap();
        let folder = Folder::open(&parent.path().join("node"), OURS).unwrap();
        fs::remove_dir_all(parent.path()).unwrap();
        assert!(folder.restore_lost().is_err() && !parent.path().exists());
    }

    #[test]
    fn the_nodes_of_a_folder_that_stays_away_are_kept_together_beside_it() {
        for (removed, kept) in [("a/cluster", "a/cluster.rescued-7"), ("a", "a.rescued-7/cluster")] {
            let top = tempfile::tempdir().unwrap();
            let open = |name| (name, Folder::open(&top.path().join("a/cluster").join(name), OURS).unwrap());
            let folders = ["one", "other"].map(open);
            folders.iter().for_each(|(name, folder)| folder.create("log").unwrap().append(name.as_bytes()).unwrap());
            fs::remove_dir_all(top.path().join(removed)).unwrap();
            for (name, folder) in folders {
                assert!(folder.restore_lost().is_err() && !top.path().join(removed).exists());
                assert_eq!(fs::read(top.path().join(kept).join(name).join("files/log")).unwrap(), name.as_bytes());
            }
        }
    }
}
