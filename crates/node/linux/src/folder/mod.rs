//! A node's data folder.
//!
//! It holds `identity`, which says whose it is and in which format, and the flat folder `files` that is the node's
//! [`Disk`]. Any part of them may be missing, old or damaged at a start. Those that go missing later are put back.
//! Beside them may be the folder `quarantine`, which is the operator's to remove at any time.
//!
//! The path counts only at the start. From then on all work goes through open handles, so it cannot reach another folder that is
//! moved or mounted there.

mod file;
mod handle;
mod janitor;
mod read_only;
mod restore;
mod share;

use std::collections::BTreeMap;
use std::fs::{self, OpenOptions};
use std::io::{self, ErrorKind, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::Mutex;
use roundhouse_environment::{Disk, File, Space, quarantine};
use roundhouse_model::{FormatVersion, NodeId};
use rustix::fs::{FlockOperation, StatVfs, flock, fstatvfs};
use tokio::sync::watch;

use self::file::OpenFile;
use self::handle::Handle;
use self::janitor::Janitor;
pub use self::read_only::ReadOnlyFolder;
use self::share::Share;
use crate::Identity;

/// Of the files whose names differ only in a number at their end, this many are kept open in case they have to be put back.
///
/// Only the patches of a badly damaged log are more. A limit on all files would let one kind crowd out another.
const SERIES_MAX: usize = 256;

/// A data folder that this process alone has open.
pub struct Folder {
    home: Arc<Home>,
    birth: Option<Duration>,
    janitor: Arc<Janitor>,
}

/// What a folder shares with its open files.
struct Home {
    /// The folder that it is in.
    above: Handle,
    /// The lock is on the folder itself, so that emptying the folder cannot shed it.
    root: Handle,
    files: Handle,
    identity: Identity,
    /// What the identity file says, or is to say again if it is lost. The lock is held while that is written.
    format: Mutex<FormatVersion>,
    /// The lock is held while a name changes.
    own: Mutex<Own>,
    restored_count: AtomicU64,
    /// Whether another file has ever been put in the place of one of its own.
    has_had_intruder: AtomicBool,
    is_displaced: watch::Sender<bool>,
    /// The copy that it has then left, if any.
    rescued: OnceLock<PathBuf>,
}

/// The files that were there at the start or have been made since. Those that this process has used are kept open.
type Own = BTreeMap<String, Option<Arc<OpenFile>>>;

/// Why a data folder cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum FolderError {
    /// Another process has it open.
    #[error("another node is running on it")]
    Locked,
    /// Its cluster has gone on to a later format.
    #[error(
        "it has format {0}, which only a later program reads. Start the node with the program that the other nodes run"
    )]
    Later(FormatVersion),
    /// A program from before the first release wrote it.
    #[error(
        "it has format {0}, and this program reads formats {first} to {newest}. Back the cluster up with the program that wrote it, and restore that into a new cluster with this one",
        first = FormatVersion::FIRST,
        newest = FormatVersion::NEWEST
    )]
    Format(FormatVersion),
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

/// The files have the graphs and the secret seed, so the machine's other users must not reach them.
fn private_folder() -> fs::DirBuilder {
    let mut builder = fs::DirBuilder::new();
    std::os::unix::fs::DirBuilderExt::mode(&mut builder, 0o700);
    builder
}

impl Folder {
    /// Opens and locks the folder at `root`, and makes whatever it lacks.
    pub fn open(root: &Path, identity: Identity) -> Result<Self, FolderError> {
        let path = std::path::absolute(root)?;
        fs::create_dir_all(&path)?;
        let above = Handle::of_place(path.parent().unwrap_or(&path))?;
        let root = Handle::new(lock(&path, FlockOperation::NonBlockingLockExclusive)?, path.clone());
        let format = take_ownership(&root.join("identity"), identity, FormatVersion::OLDEST)?.into();
        private_folder().recursive(true).create(root.join("files"))?;
        let files = Handle::new(fs::File::open(root.join("files"))?, path.join("files"));
        let birth = files.file.metadata()?.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        let own = Mutex::new(names_in(&files.join(""))?.into_iter().map(|name| (name, None)).collect());
        // A synced file is still lost with the power if the name of a folder above it is not.
        path.ancestors().take(3).filter_map(|path| fs::File::open(path).ok()).try_for_each(|path| path.sync_all())?;
        let (restored_count, has_had_intruder, is_displaced, rescued) = Default::default();
        let home =
            Home { above, root, files, identity, format, own, restored_count, has_had_intruder, is_displaced, rescued };
        Ok(Self { home: Arc::new(home), birth, janitor: Janitor::new(Share { node_count: 1 }) })
    }

    /// Says that `node_count` nodes use the same disk, so that this one leaves the others their share of it.
    pub fn shared_by(self, node_count: u32) -> Self {
        Self { janitor: Janitor::new(Share { node_count }), ..self }
    }

    /// A path to the folder that this one was opened in, wherever that is by now. It holds only in this process.
    pub fn above(&self) -> PathBuf {
        self.home.above.join("")
    }

    /// Ends once the folder's path is found to lead to another folder, or the folder above to be gone. Every sync then fails.
    ///
    /// It returns the copy that was left of files which had no name any more.
    pub fn until_displaced(&self) -> impl Future<Output = Option<PathBuf>> + use<> {
        let (home, mut is_displaced) = (Arc::downgrade(&self.home), self.home.is_displaced.subscribe());
        async move {
            if is_displaced.wait_for(|&it| it).await.is_err() {
                std::future::pending().await
            }
            home.upgrade()?.rescued.get().cloned()
        }
    }

    fn open_file(&self, name: &str, is_new: bool) -> io::Result<Arc<dyn File>> {
        let mut own = self.home.own.lock();
        if let Some(Some(file)) = own.get(name).filter(|_| !is_new) {
            return Ok(file.clone());
        }
        let is_quarantined = name.starts_with(quarantine::PREFIX);
        let folder = if is_quarantined { &self.home.root } else { &self.home.files };
        let file = Arc::new(OpenFile::new(open_shared(&folder.join(name), is_new)?, self.janitor.clone()));
        if is_quarantined {
            return Ok(file);
        }
        file.note_name(&self.home, name);
        let stem = name.trim_end_matches(|it: char| it.is_ascii_digit());
        let series = own.range(stem.to_owned()..).take_while(|(other, _)| other.starts_with(stem));
        let has_room = series.filter(|&(other, kept)| kept.is_some() && other != name).count() < SERIES_MAX;
        own.insert(name.to_owned(), has_room.then(|| file.clone()));
        Ok(file)
    }
}

impl Home {
    /// Moves a file into the quarantine, for good.
    fn move_to_quarantine(&self, from: &str, to: &str) -> io::Result<()> {
        let path = self.root.join(to);
        private_folder().recursive(true).create(path.parent().expect("it is in a lot"))?;
        let sync_folders =
            || path.ancestors().skip(1).take(3).try_for_each(|folder| fs::File::open(folder)?.sync_all());
        sync_folders()?;
        fs::rename(self.files.join(from), &path)?;
        sync_folders()
    }

    fn require_format(&self, format: FormatVersion) -> io::Result<()> {
        let mut named = self.format.lock();
        *named = match take_ownership(&self.root.join("identity"), self.identity, format.max(*named)) {
            Err(FolderError::Io(error)) => return Err(error),
            outcome => outcome.map_err(io::Error::other)?,
        };
        Ok(())
    }
}

fn lock(root: &Path, how: FlockOperation) -> Result<fs::File, FolderError> {
    let handle = fs::File::open(root)?;
    flock(&handle, how).map_err(|error| match error.kind() {
        ErrorKind::WouldBlock => FolderError::Locked,
        _ => io::Error::from(error).into(),
    })?;
    Ok(handle)
}

fn names_in(folder: &Path) -> io::Result<Vec<String>> {
    fs::read_dir(folder)?.filter_map(|entry| entry.map(|it| it.file_name().into_string().ok()).transpose()).collect()
}

fn list(root: &Path, files: &Path) -> io::Result<Vec<String>> {
    let mut names = names_in(files)?;
    // Whatever the operator does in the quarantine must not stop the node.
    for lot in names_in(&root.join(quarantine::PREFIX)).unwrap_or_default() {
        let lot = format!("{}{lot}/", quarantine::PREFIX);
        names.extend(names_in(&root.join(&lot)).unwrap_or_default().iter().map(|name| format!("{lot}{name}")));
    }
    names.sort();
    Ok(names)
}

fn open_shared(path: &Path, is_new: bool) -> io::Result<fs::File> {
    let file = OpenOptions::new().read(true).append(true).create_new(is_new).open(path)?;
    // It keeps the janitor from shortening a file that loses its name while it is read.
    flock(&file, FlockOperation::NonBlockingLockShared)?;
    Ok(file)
}

/// A sound identity file is one short line, and a damaged one must not cost much memory.
const IDENTITY_BYTES_MAX: u64 = 256;

/// What the identity file says, if anything. Damage to it must not keep a node down, as it holds nothing of value.
fn read_identity(path: &Path) -> Result<Option<(FormatVersion, Identity)>, FolderError> {
    let mut bytes = Vec::new();
    let read = fs::File::open(path).and_then(|file| file.take(IDENTITY_BYTES_MAX).read_to_end(&mut bytes));
    // A read that fails says nothing of the file, which may be all that tells of another format.
    read.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(0) } else { Err(error) })?;
    match parse_identity(&bytes) {
        Some((format, _)) if format > FormatVersion::NEWEST => Err(FolderError::Later(format)),
        Some((format, _)) if format < FormatVersion::FIRST => Err(FolderError::Format(format)),
        found => Ok(found),
    }
}

/// Checks the identity file, or writes it. It then names the format `least` or a later one, so that no older program opens the folder.
///
/// Returns that format.
fn take_ownership(path: &Path, wanted: Identity, least: FormatVersion) -> Result<FormatVersion, FolderError> {
    match read_identity(path)? {
        Some((_, found)) if found != wanted => Err(FolderError::Foreign { found, wanted }),
        Some((format, _)) if format >= least => Ok(format),
        _ => Ok(write_identity(path, wanted, least).map(|()| least)?),
    }
}

fn write_identity(path: &Path, identity: Identity, format: FormatVersion) -> io::Result<()> {
    let draft = path.with_extension("new");
    let mut file = fs::File::create(&draft)?;
    file.write_all(identity_line(format, identity).as_bytes())?;
    file.sync_data()?;
    fs::rename(draft, path)?;
    fs::File::open(path.with_file_name("."))?.sync_all()
}

/// Later formats must keep this line as it is, so that each program can say why it refuses another's folder.
fn identity_line(format: FormatVersion, identity: Identity) -> String {
    let facts = format!("roundhouse format {format} cluster {:016x} node {}", identity.cluster, identity.node);
    format!("{facts} checksum {:08x}\n", crc32fast::hash(facts.as_bytes()))
}

fn parse_identity(bytes: &[u8]) -> Option<(FormatVersion, Identity)> {
    let line = str::from_utf8(bytes).ok()?;
    let [_, _, format, _, cluster, _, node, ..] = line.split(' ').collect::<Vec<_>>()[..] else { return None };
    let identity = Identity { cluster: u64::from_str_radix(cluster, 16).ok()?, node: NodeId(node.parse().ok()?) };
    let format = FormatVersion(format.parse().ok()?);
    (identity_line(format, identity) == line).then_some((format, identity))
}

impl Disk for Folder {
    fn require_format(&self, format: FormatVersion) -> io::Result<()> {
        self.home.require_format(format)
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        match self.home.restoring(|| self.open_file(name, true)) {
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
        let file = self.home.restoring(|| tempfile::tempfile_in(self.home.root.join("")))?;
        let file = Arc::new(OpenFile::new(file, self.janitor.clone()));
        self.janitor.watch(&file);
        Ok(file)
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.home.restore()?;
        list(&self.home.root.join(""), &self.home.files.join(""))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let home = &self.home;
        home.restoring(|| {
            let mut own = home.own.lock();
            home.clear_intruder(&own, from)?;
            if to.starts_with(quarantine::PREFIX) {
                return home.move_to_quarantine(from, to).map(|()| drop(own.remove(from)));
            }
            home.clear_intruder(&own, to)?;
            fs::rename(home.files.join(from), home.files.join(to))?;
            let moved = own.remove(from).flatten().inspect(|file| file.note_name(home, to));
            own.insert(to.to_owned(), moved);
            Ok(())
        })
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let (mut own, path) = (self.home.own.lock(), self.home.files.join(name));
        let was_intruder = self.home.clear_intruder(&own, name)?;
        // While it is open it is not freed, which leaves a large one to the janitor.
        let reopen = || Some(Arc::new(OpenFile::new(open_shared(&path, false).ok()?, self.janitor.clone())));
        let open = own.remove(name).flatten().or_else(reopen);
        let outcome = fs::remove_file(&path);
        drop(own);
        match outcome {
            Err(error) if error.kind() == ErrorKind::NotFound && (open.is_some() || was_intruder) => Ok(()),
            outcome => outcome,
        }
    }

    fn birth(&self) -> Option<Duration> {
        self.birth
    }

    fn sync_names(&self) -> io::Result<()> {
        self.home.files.file.sync_all()?;
        if self.home.is_in_place(&self.home.files.file, "") { Ok(()) } else { self.home.restore() }
    }

    fn restore_lost(&self) -> io::Result<()> {
        self.home.restore()
    }

    fn restored_count(&self) -> u64 {
        self.home.restored_count.load(Ordering::Relaxed)
    }

    fn append_under_way(&self) -> Option<u64> {
        self.janitor.appends.under_way()
    }

    fn space(&self) -> Option<Space> {
        // Some file systems have no size.
        fstatvfs(&self.home.root.file).ok().filter(|it| it.f_blocks > 0).map(|figures| usable_space(&figures))
    }

    fn device(&self) -> Option<u64> {
        self.home.root.file.metadata().ok().as_ref().map(std::os::unix::fs::MetadataExt::dev)
    }
}

/// Blocks that are free, but kept for others, are no part of the disk's size. A quota or a thin volume can keep most of them.
fn usable_space(figures: &StatVfs) -> Space {
    let usable = figures.f_blocks.saturating_sub(figures.f_bfree.saturating_sub(figures.f_bavail));
    let [free_bytes, total_bytes] = [figures.f_bavail, usable].map(|it| it.saturating_mul(figures.f_frsize));
    Space { free_bytes, total_bytes }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OURS: Identity = Identity { cluster: 7, node: NodeId(1) };

    #[test]
    fn blocks_that_are_kept_for_others_are_no_part_of_a_disks_size() {
        let mut figures = rustix::fs::statvfs("/").unwrap();
        (figures.f_frsize, figures.f_blocks, figures.f_bfree, figures.f_bavail) = (1 << 30, 252, 232, 24);
        let Space { free_bytes, total_bytes } = usable_space(&figures);
        assert_eq!([free_bytes >> 30, total_bytes >> 30], [24, 44]);
    }

    #[test]
    fn a_folder_serves_one_process_of_one_node_in_one_format() {
        let root = tempfile::tempdir().unwrap();
        let open = |identity| Folder::open(root.path(), identity);
        let first = open(OURS).unwrap();
        assert!(matches!(open(OURS), Err(FolderError::Locked)));
        drop(first);
        assert!(matches!(open(Identity { cluster: 8, ..OURS }), Err(FolderError::Foreign { found: OURS, .. })));
        assert!(matches!(open(Identity { node: NodeId(2), ..OURS }), Err(FolderError::Foreign { found: OURS, .. })));
        fs::write(root.path().join("identity"), identity_line(FormatVersion(FormatVersion::NEWEST.0 + 1), OURS))
            .unwrap();
        assert!(matches!(open(OURS), Err(FolderError::Later(_))));
    }

    #[test]
    fn no_other_user_can_reach_the_files() {
        let root = tempfile::tempdir().unwrap();
        let folder = Folder::open(root.path(), OURS).unwrap();
        assert_eq!(std::os::unix::fs::MetadataExt::mode(&folder.home.files.file.metadata().unwrap()) & 0o777, 0o700);
    }

    #[test]
    fn a_folder_of_an_earlier_release_is_refused_with_advice_and_left_as_it_is() {
        let root = tempfile::tempdir().unwrap();
        let (path, line) = (root.path().join("identity"), identity_line(FormatVersion(8), OURS));
        fs::write(&path, &line).unwrap();
        let words = Folder::open(root.path(), OURS).err().unwrap().to_string();
        assert!(words.contains("has format 8") && words.contains("Back the cluster up with the program that wrote it"));
        assert_eq!((fs::read_to_string(path).unwrap(), fs::read_dir(root.path()).unwrap().count()), (line, 1));
    }

    #[test]
    fn a_folder_of_the_first_release_opens_and_is_then_closed_to_that_release() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("identity");
        fs::write(&path, identity_line(FormatVersion::FIRST, OURS)).unwrap();
        Folder::open(root.path(), OURS).unwrap();
        assert_eq!(fs::read_to_string(path).unwrap(), identity_line(FormatVersion::OLDEST, OURS));
    }

    #[test]
    fn another_clusters_folder_of_the_first_release_is_refused() {
        let root = tempfile::tempdir().unwrap();
        fs::write(root.path().join("identity"), identity_line(FormatVersion::FIRST, OURS)).unwrap();
        assert!(matches!(Folder::open(root.path(), Identity { cluster: 8, ..OURS }), Err(FolderError::Foreign { .. })));
        Folder::open(root.path(), OURS).unwrap();
    }

    #[test]
    fn no_flipped_bit_passes_for_another_identity() {
        let line = identity_line(FormatVersion::NEWEST, OURS).into_bytes();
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

    #[test]
    fn the_quarantine_replaces_no_file_and_stays_removed() {
        let root = tempfile::tempdir().unwrap();
        let folder = Folder::open(root.path(), OURS).unwrap();
        let (large, place) = ("a".repeat(2 * file::LARGE_BYTES as usize), root.path().join("quarantine"));
        for text in [&large[..], "later"] {
            folder.create("log").unwrap().append(text.as_bytes()).unwrap();
            folder.create("note").unwrap().append(b"same").unwrap();
            let note = [("note".to_owned(), folder.open("note").unwrap())];
            quarantine::put(&folder, quarantine::Reason::Foreign, &["log".into()], &note).unwrap();
            quarantine::put(&folder, quarantine::Reason::Foreign, &[], &note).unwrap();
        }
        folder.janitor.wait_until_done();
        let kept =
            ["foreign/log", "foreign.2/log", "foreign.2/note"].map(|it| fs::read_to_string(place.join(it)).unwrap());
        assert!(kept == [&large[..], "later", "same"]);
        assert_eq!(Vec::from_iter(quarantine::lots(&folder).unwrap()), ["foreign", "foreign.2"]);
        fs::remove_dir_all(place).unwrap();
        assert_eq!(folder.list().unwrap(), ["note"]);
    }

    #[test]
    fn a_large_file_is_freed_once_it_is_removed_and_no_longer_read() {
        let root = tempfile::tempdir().unwrap();
        let folder = Folder::open(root.path(), OURS).unwrap();
        let len_bytes = 2 * file::LARGE_BYTES + 1;
        folder.create("a").unwrap().append(&vec![7; len_bytes as usize]).unwrap();
        let (reader, spy) = (folder.open("a").unwrap(), fs::File::open(folder.home.files.join("a")).unwrap());
        folder.remove("a").unwrap();
        folder.janitor.wait_until_done();
        assert_eq!(reader.len_bytes().unwrap(), len_bytes);
        drop(reader);
        folder.janitor.wait_until_done();
        assert_eq!(spy.metadata().unwrap().len(), 0);
    }

    #[test]
    fn each_whole_piece_is_written_back_once() {
        let root = tempfile::tempdir().unwrap();
        let file = Folder::open(root.path(), OURS).unwrap().create("a").unwrap();
        let piece_count = || std::iter::from_fn(|| file.write_back().unwrap()).count();
        for expected_count in [2, 3] {
            file.append(&vec![7; 5 << 19]).unwrap();
            assert_eq!(piece_count(), expected_count);
        }
    }
}
