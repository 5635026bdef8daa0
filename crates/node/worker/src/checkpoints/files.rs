//! The checkpoints on this node's disk.
//!
//! The log is cut on the strength of [`CheckpointFiles::saved`], so a checkpoint is listed only once it is checked and
//! synced. It is made under another name and renamed after the sync, so that a crash leaves all of it or nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use roundhouse_environment::{Disk, File};
use roundhouse_protocol::{Holding, Piece};
use roundhouse_store::{checkpoint, inventory};

use super::leases::Leases;

const SUFFIX: &str = ".checkpoint";
const UNFINISHED_SUFFIX: &str = ".checkpoint.unfinished";

pub(crate) struct CheckpointFiles {
    pub(crate) leases: Leases,
    disk: Arc<dyn Disk>,
    /// Whose files count. It is known from the first placement, and nothing is held before that.
    history: OnceLock<u64>,
    entries: Mutex<BTreeMap<Holding, Entry>>,
    /// Files that are on the disk and do not count, as they have not been checked or have failed a check. That may have
    /// been the read's fault, so they are checked again for as long as no other copy has taken their place.
    unproved: Mutex<BTreeSet<Holding>>,
    /// Files may have lost their names, and could not be put back.
    is_in_doubt: AtomicBool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Entry {
    Locked,
    /// With the checksum that its file ends in.
    Held(u32),
}

/// The sole right to make one checkpoint's file. Dropping it gives up.
pub(crate) struct WriteLock {
    checkpoint_files: Arc<CheckpointFiles>,
    pub(super) which: Holding,
}

impl CheckpointFiles {
    pub(crate) fn new(disk: Arc<dyn Disk>) -> Self {
        Self {
            leases: Leases::default(),
            disk,
            history: OnceLock::new(),
            entries: Mutex::default(),
            unproved: Mutex::default(),
            is_in_doubt: AtomicBool::new(false),
        }
    }

    /// The checkpoints that would still be here after a restart.
    pub(crate) fn saved(&self) -> Vec<Holding> {
        if self.is_in_doubt.load(Ordering::Relaxed) { Vec::new() } else { self.held() }
    }

    pub(crate) fn held(&self) -> Vec<Holding> {
        self.entries.lock().iter().filter(|&(_, &entry)| entry != Entry::Locked).map(|(&which, _)| which).collect()
    }

    /// Whether a checkpoint is here or on its way.
    pub(super) fn has(&self, which: Holding) -> bool {
        self.entries.lock().contains_key(&which)
    }

    /// The right to make a checkpoint, unless it is here already or on its way.
    pub(crate) fn write_lock(self: &Arc<Self>, which: Holding) -> Option<WriteLock> {
        let mut entries = self.entries.lock();
        (!entries.contains_key(&which)).then(|| {
            entries.insert(which, Entry::Locked);
            WriteLock { checkpoint_files: self.clone(), which }
        })
    }

    pub(crate) fn piece(&self, which: Holding, offset: u64) -> io::Result<Piece> {
        let file = self.open(which)?;
        let file_bytes = file.len_bytes()?;
        let mut bytes = vec![0; file_bytes.saturating_sub(offset).min(Piece::BYTES_MAX) as usize];
        file.read_at(offset, &mut bytes)?;
        Ok(Piece { bytes: bytes.into(), file_bytes })
    }

    pub(crate) fn open(&self, which: Holding) -> io::Result<Arc<dyn File>> {
        if !self.is_held(which) {
            return Err(io::ErrorKind::NotFound.into());
        }
        self.disk.open(&self.name(which))
    }

    pub(super) fn find_existing(&self, history: u64) -> io::Result<()> {
        let history = *self.history.get_or_init(|| history);
        for name in self.disk.list()? {
            if name.ends_with(UNFINISHED_SUFFIX) {
                let _ = self.disk.remove(&name);
            }
            let Some((_, which)) = inventory::parse_file_name(&name).filter(|&(owner, _)| owner == history) else {
                if name.ends_with(SUFFIX) {
                    tracing::warn!(
                        name,
                        "this checkpoint is another cluster's, or from an earlier start, and is left alone"
                    );
                }
                continue;
            };
            self.unproved.lock().insert(which);
        }
        Ok(())
    }

    /// The files that are not held, and that no other copy is replacing.
    pub(super) fn unproved(&self) -> Vec<Holding> {
        let mut unproved = self.unproved.lock();
        unproved.retain(|&which| !self.is_held(which));
        unproved.iter().copied().filter(|&which| !self.has(which)).collect()
    }

    /// Has lost files put back, and drops the checkpoints that no longer end as they did.
    pub(super) fn check_ends(&self) -> io::Result<()> {
        let restored = self.disk.restore_lost();
        self.is_in_doubt.store(restored.is_err(), Ordering::Relaxed);
        for which in self.held() {
            let found = self.open(which).and_then(|file| checkpoint::checksum(&*file)).ok().map(Entry::Held);
            if self.entries.lock().get(&which) != found.as_ref() {
                self.recheck(which);
            }
        }
        restored
    }

    pub(crate) fn recheck(&self, which: Holding) {
        if self.is_held(which)
            && let Err(error) = self.verify(which)
            // Unless it has been discarded meanwhile.
            && self.is_held(which)
        {
            tracing::error!(%error, ?which, "a checkpoint is damaged or unreadable, and will be fetched again");
            self.entries.lock().remove(&which);
            self.unproved.lock().insert(which);
        }
    }

    pub(super) fn discard(&self, which: Holding) {
        if self.entries.lock().insert(which, Entry::Locked) == Some(Entry::Locked) {
            return;
        }
        self.unproved.lock().remove(&which);
        // A file that stays is found at the next start, and discarded again.
        let _ = self.disk.remove(&self.name(which));
        self.entries.lock().remove(&which);
    }

    pub(super) fn is_held(&self, which: Holding) -> bool {
        matches!(self.entries.lock().get(&which), Some(Entry::Held(_)))
    }

    fn name(&self, which: Holding) -> String {
        inventory::file_name(*self.history.get().expect("stock is taken first"), which)
    }

    pub(super) fn verify(&self, which: Holding) -> io::Result<Arc<dyn File>> {
        let file = self.disk.open(&self.name(which))?;
        checkpoint::verify(&file, which).map(|()| file)
    }
}

impl WriteLock {
    pub(crate) fn create(&self) -> io::Result<Arc<dyn File>> {
        self.checkpoint_files.disk.create(&self.unfinished_name())
    }

    pub(super) fn commit(self, file: &dyn File) -> io::Result<()> {
        file.sync()?;
        self.checkpoint_files.disk.rename(&self.unfinished_name(), &self.checkpoint_files.name(self.which))?;
        self.hold(file)
    }

    /// Holds a sound file that has its name already. The last life may have died between the rename and its sync, or an
    /// operator may have copied it here.
    pub(super) fn adopt(self, file: &dyn File) -> io::Result<()> {
        file.sync().and_then(|()| self.hold(file))
    }

    fn hold(self, file: &dyn File) -> io::Result<()> {
        let held = Entry::Held(checkpoint::checksum(file)?);
        self.checkpoint_files.disk.sync_names()?;
        self.checkpoint_files.entries.lock().insert(self.which, held);
        Ok(())
    }

    fn unfinished_name(&self) -> String {
        self.checkpoint_files.name(self.which).replace(SUFFIX, UNFINISHED_SUFFIX)
    }
}

impl Drop for WriteLock {
    fn drop(&mut self) {
        if !self.checkpoint_files.is_held(self.which) {
            let _ = self.checkpoint_files.disk.remove(&self.unfinished_name());
            self.checkpoint_files.entries.lock().remove(&self.which);
        }
    }
}
