//! The checkpoints on this node's disk.
//!
//! The log is cut on the strength of [`CheckpointFiles::saved`], so a checkpoint is listed only once it is checked and
//! synced. It is made under another name and renamed after the sync, so that a crash leaves all of it or nothing.
//!
//! One that builds on an earlier checkpoint is held only if that was. The earlier one's files then stay for as long as any
//! [`Chain`] needs them, under names that no longer pass for a checkpoint's.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use roundhouse_environment::{Disk, File};
use roundhouse_model::{Batch, LayoutId};
use roundhouse_protocol::{FetchPiece, Holding, Piece};
use roundhouse_rounds::Unsaved;
use roundhouse_store::chain::{self, Chain};
use roundhouse_store::inventory;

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
    /// The files that only later checkpoints need. It is locked while a chain is taken up or a file dropped.
    earlier: Mutex<BTreeSet<Holding>>,
    /// Whole chains that have been fetched and checked, and are being synced.
    lent: Mutex<BTreeMap<Holding, Arc<dyn File>>>,
    /// Files may have lost their names, and could not be put back.
    is_in_doubt: AtomicBool,
}

enum Entry {
    Locked,
    Held(Arc<Held>),
}

struct Held {
    chain: Chain,
    /// What [`Chain::checksum`] was when it was taken up.
    checksum: u32,
    whole_bytes: u64,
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
            earlier: Mutex::default(),
            lent: Mutex::default(),
            is_in_doubt: AtomicBool::new(false),
        }
    }

    /// The checkpoints that would still be here after a restart.
    pub(crate) fn saved(&self) -> Vec<Holding> {
        if self.is_in_doubt.load(Ordering::Relaxed) { Vec::new() } else { self.held() }
    }

    pub(crate) fn held(&self) -> Vec<Holding> {
        self.entries
            .lock()
            .iter()
            .filter(|(_, entry)| matches!(entry, Entry::Held(_)))
            .map(|(&which, _)| which)
            .collect()
    }

    /// The sum of [`Chain::whole_bytes`] over the newest checkpoint of each cell, in the layouts that count.
    pub(crate) fn whole_bytes(&self, counts: impl Fn(LayoutId) -> bool) -> u64 {
        let mut newest = BTreeMap::new();
        for (which, entry) in self.entries.lock().iter().filter(|(which, _)| counts(which.measure)) {
            if let Entry::Held(held) = entry {
                newest.insert((which.measure, which.cell), held.whole_bytes);
            }
        }
        newest.values().sum()
    }

    /// Whether a checkpoint is here or on its way.
    pub(crate) fn has(&self, which: Holding) -> bool {
        self.entries.lock().contains_key(&which)
    }

    /// The longest period of a checkpoint that builds on `which`. It is 1 if that is neither here nor on its way.
    ///
    /// Every file of a chain stays open, so the cells that are kept here share `files_max`.
    pub(crate) fn period_max_after(&self, which: Holding, unsaved: Unsaved, files_max: usize) -> Option<u32> {
        let held = self.get(which);
        let cell_count = BTreeSet::from_iter(self.held().iter().map(|it| (it.measure, it.cell))).len().max(1);
        let by_files =
            chain::period_within(held.as_ref().map_or(0, |it| it.chain.files().count()), files_max / cell_count);
        let extent = held.and_then(|held| held.chain.extent());
        let by_bytes = extent.map_or((!self.has(which)).then_some(1), |extent| chain::period_max(extent, unsaved));
        by_bytes.into_iter().chain([by_files]).min()
    }

    /// The newest checkpoint that is held of the same cell before `which`.
    pub(super) fn held_before(&self, which: Holding) -> Option<Batch> {
        let is_earlier = |other: &&Holding| is_of_same_cell(**other, which) && other.batch < which.batch;
        self.held().iter().filter(is_earlier).map(|other| other.batch).max()
    }

    /// Whether a checkpoint of the same cell before `which` is on its way.
    pub(super) fn is_making_earlier(&self, which: Holding) -> bool {
        let is_earlier = |other: Holding| is_of_same_cell(other, which) && other.batch < which.batch;
        self.entries.lock().iter().any(|(&other, entry)| is_earlier(other) && matches!(entry, Entry::Locked))
    }

    /// The files that those which are held lie in.
    pub(super) fn files_in_use(&self) -> BTreeSet<Holding> {
        self.held()
            .into_iter()
            .filter_map(|which| self.get(which).ok())
            .flat_map(|it| Vec::from_iter(it.chain.files()))
            .collect()
    }

    /// The right to make a checkpoint, unless it is here already or on its way.
    pub(crate) fn write_lock(self: &Arc<Self>, which: Holding) -> Option<WriteLock> {
        let mut entries = self.entries.lock();
        (!entries.contains_key(&which)).then(|| {
            entries.insert(which, Entry::Locked);
            WriteLock { checkpoint_files: self.clone(), which }
        })
    }

    pub(crate) fn piece(&self, &FetchPiece { checkpoint, offset, known }: &FetchPiece) -> io::Result<Piece> {
        let file = self.get(checkpoint)?.chain.joined(known)?;
        let file_bytes = file.len_bytes()?;
        let mut bytes = vec![0; file_bytes.saturating_sub(offset).min(Piece::BYTES_MAX) as usize];
        file.read_at(offset, &mut bytes)?;
        Ok(Piece { bytes: bytes.into(), file_bytes })
    }

    pub(crate) fn open(&self, which: Holding) -> io::Result<Arc<dyn File>> {
        self.get(which).and_then(|_| self.open_chain(which)?.joined(None))
    }

    /// A checkpoint that may not be synced yet, which a cell need not wait for.
    pub(super) fn borrow(&self, which: Holding) -> Option<Arc<dyn File>> {
        self.open(which).ok().or_else(|| self.lent.lock().get(&which).cloned())
    }

    fn get(&self, which: Holding) -> io::Result<Arc<Held>> {
        match self.entries.lock().get(&which) {
            Some(Entry::Held(held)) => Ok(held.clone()),
            _ => Err(io::ErrorKind::NotFound.into()),
        }
    }

    fn open_chain(&self, which: Holding) -> io::Result<Chain> {
        inventory::open_chain(&*self.disk, self.history(), which)
    }

    pub(super) fn find_existing(&self, history: u64) -> io::Result<()> {
        let history = *self.history.get_or_init(|| history);
        for name in self.disk.list()? {
            let finished_name = name.strip_suffix(UNFINISHED_SUFFIX).map(|stem| format!("{stem}{SUFFIX}"));
            if finished_name.is_some_and(|name| inventory::parse_file_name(&name).is_some()) {
                let _ = self.disk.remove(&name);
            }
            let own = |(owner, which)| (owner == history).then_some(which);
            if let Some(file) = inventory::parse_earlier_name(&name).and_then(own) {
                self.earlier.lock().insert(file);
                continue;
            }
            let Some(which) = inventory::parse_file_name(&name).and_then(own) else {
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
        self.unproved.lock().iter().copied().filter(|&which| !self.has(which)).collect()
    }

    /// Has lost files put back, and drops the checkpoints that no longer end as they did.
    pub(super) fn check_ends(&self) -> io::Result<()> {
        let restored = self.disk.restore_lost();
        self.is_in_doubt.store(restored.is_err(), Ordering::Relaxed);
        for which in self.held() {
            let found = self.open_chain(which).and_then(|chain| chain.checksum()).ok();
            if self.get(which).ok().map(|held| held.checksum) != found {
                self.recheck(which);
            }
        }
        self.drop_earlier(&mut self.earlier.lock());
        restored
    }

    /// Reads one file back, and drops the checkpoints that need it if it is damaged.
    pub(super) fn scrub(&self, file: Holding) {
        let opened = inventory::open_part(&*self.disk, self.history(), file);
        if opened.and_then(|opened| Chain::begin(&opened, file)?.verify()).is_err() {
            let needs_it = |&which: &Holding| self.get(which).is_ok_and(|held| held.chain.files().any(|it| it == file));
            self.held().into_iter().filter(needs_it).for_each(|which| self.recheck(which));
        }
    }

    pub(crate) fn recheck(&self, which: Holding) {
        if self.is_held(which)
            && let Err(error) = self.verify(which)
            // Unless it has been discarded meanwhile.
            && self.is_held(which)
        {
            tracing::error!(%error, ?which, "a checkpoint is damaged or unreadable, and will be fetched again");
            self.unproved.lock().insert(which);
            self.entries.lock().remove(&which);
            // They may share the damaged file, and nothing must be built on them.
            self.held()
                .into_iter()
                .filter(|&other| is_of_same_cell(other, which))
                .for_each(|other| self.recheck(other));
        }
    }

    pub(super) fn discard(&self, which: Holding) {
        let mut earlier = self.earlier.lock();
        if matches!(self.entries.lock().insert(which, Entry::Locked), Some(Entry::Locked)) {
            return;
        }
        self.unproved.lock().remove(&which);
        // A file that stays is found at the next start, and discarded again.
        if !self.is_needed(which, &self.files_in_use()) {
            let _ = self.disk.remove(&self.name(which));
        } else if self.disk.rename(&self.name(which), &inventory::earlier_name(self.history(), which)).is_ok() {
            earlier.insert(which);
        }
        self.entries.lock().remove(&which);
        self.drop_earlier(&mut earlier);
    }

    /// Whether a file is `in_use`, or may be once a later checkpoint has been proved.
    fn is_needed(&self, file: Holding, in_use: &BTreeSet<Holding>) -> bool {
        let is_later = |&other: &Holding| is_of_same_cell(other, file) && other.batch > file.batch;
        in_use.contains(&file) || self.unproved.lock().iter().any(is_later)
    }

    fn drop_earlier(&self, earlier: &mut BTreeSet<Holding>) {
        let in_use = self.files_in_use();
        for file in earlier.extract_if(.., |&file| !self.is_needed(file, &in_use)) {
            let _ = self.disk.remove(&inventory::earlier_name(self.history(), file));
        }
    }

    pub(super) fn is_held(&self, which: Holding) -> bool {
        self.get(which).is_ok()
    }

    fn history(&self) -> u64 {
        *self.history.get().expect("stock is taken first")
    }

    fn name(&self, which: Holding) -> String {
        inventory::file_name(self.history(), which)
    }

    pub(super) fn verify(&self, which: Holding) -> io::Result<Arc<dyn File>> {
        inventory::open_sound(&*self.disk, self.history(), which)
    }
}

fn is_of_same_cell(one: Holding, other: Holding) -> bool {
    (one.measure, one.cell) == (other.measure, other.cell)
}

impl WriteLock {
    pub(crate) fn create(&self) -> io::Result<Arc<dyn File>> {
        self.checkpoint_files.disk.create(&self.unfinished_name())
    }

    /// Lets a sound `file` be loaded until this is dropped, if it has the whole chain.
    pub(super) fn lend(&self, file: &Arc<dyn File>) {
        if Chain::begin(file, self.which).is_ok_and(|chain| chain.lacking().is_none()) {
            self.checkpoint_files.lent.lock().insert(self.which, file.clone());
        }
    }

    /// Syncs and holds a sound file, unless it builds on a checkpoint that is no longer held.
    pub(super) fn commit(self, file: &Arc<dyn File>) -> io::Result<()> {
        let (files, previous) = (&self.checkpoint_files, Chain::begin(file, self.which)?.lacking());
        let has_previous = || previous.is_none_or(|previous| files.is_held(previous));
        file.sync()?;
        if !has_previous() {
            return Ok(());
        }
        files.disk.rename(&self.unfinished_name(), &files.name(self.which))?;
        // It has its name, and so must be looked after whatever happens now.
        files.unproved.lock().insert(self.which);
        self.hold(has_previous)
    }

    /// Holds a sound chain that has its name already. The last life may have died between the rename and its sync, or an
    /// operator may have copied it here.
    pub(super) fn adopt(self, chain: &dyn File) -> io::Result<()> {
        chain.sync().and_then(|()| self.hold(|| true))
    }

    fn hold(&self, is_sound: impl Fn() -> bool) -> io::Result<()> {
        let files = &self.checkpoint_files;
        files.disk.sync_names()?;
        let _earlier = files.earlier.lock();
        if is_sound() {
            let chain = files.open_chain(self.which)?;
            let held = Held { checksum: chain.checksum()?, whole_bytes: chain.whole_bytes()?, chain };
            files.entries.lock().insert(self.which, Entry::Held(Arc::new(held)));
            files.unproved.lock().remove(&self.which);
        }
        Ok(())
    }

    fn unfinished_name(&self) -> String {
        self.checkpoint_files.name(self.which).replace(SUFFIX, UNFINISHED_SUFFIX)
    }
}

impl Drop for WriteLock {
    fn drop(&mut self) {
        self.checkpoint_files.lent.lock().remove(&self.which);
        if !self.checkpoint_files.is_held(self.which) {
            let _ = self.checkpoint_files.disk.remove(&self.unfinished_name());
            self.checkpoint_files.entries.lock().remove(&self.which);
        }
    }
}
