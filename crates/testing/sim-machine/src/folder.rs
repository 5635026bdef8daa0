//! What a folder holds, and how little of it a loss of power has to spare.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use fastrand::Rng;
use parking_lot::Mutex;

/// A file's contents, shared by its name and by everyone who has it open.
pub(crate) type Inode = Arc<Mutex<Contents>>;

#[derive(Clone, Default)]
pub(crate) struct Contents {
    pub(crate) bytes: Vec<u8>,
    synced_bytes: usize,
    /// Stretches whose sync failed. Linux then takes them for clean: they read well, but never reach the disk.
    doomed: Vec<Range<usize>>,
}

impl Contents {
    pub(crate) fn sync(&mut self) {
        self.synced_bytes = self.bytes.len();
    }

    pub(crate) fn fail_sync(&mut self) {
        self.doomed.push(self.synced_bytes..self.bytes.len());
        self.sync();
    }

    /// Keeps none, all or a torn part of the unsynced tail. Pages are written in any order, so that may have a hole.
    fn lose_power(&mut self, rng: &mut Rng) {
        let (least, most) = (self.synced_bytes, self.bytes.len());
        let kept = match rng.u8(0..4) {
            0 | 1 => least,
            2 => rng.usize(least..=most),
            _ => most,
        };
        self.bytes.truncate(kept);
        if kept > least && rng.u8(0..3) == 0 {
            let start = rng.usize(least..kept);
            self.doomed.push(start..rng.usize(start + 1..=kept));
        }
        for stretch in self.doomed.drain(..) {
            self.bytes[stretch].fill(0);
        }
        self.sync();
    }
}

/// One atomic change of names: a creation, a removal, or both at once for a rename.
#[derive(Clone)]
pub(crate) struct Naming {
    pub(crate) unlink: Option<String>,
    pub(crate) link: Option<(String, Inode)>,
}

impl Naming {
    fn apply(self, names: &mut BTreeMap<String, Inode>) {
        if let Some(name) = self.unlink {
            names.remove(&name);
        }
        names.extend(self.link);
    }
}

#[derive(Default)]
pub(crate) struct Folder {
    pub(crate) names: BTreeMap<String, Inode>,
    synced_names: BTreeMap<String, Inode>,
    unsynced: Vec<Naming>,
}

impl Folder {
    /// A folder in which everything is synced.
    pub(crate) fn holding(files: &BTreeMap<String, Vec<u8>>) -> Self {
        let inode = |bytes: &Vec<u8>| Contents { bytes: bytes.clone(), synced_bytes: bytes.len(), doomed: Vec::new() };
        let names: BTreeMap<_, _> =
            files.iter().map(|(name, bytes)| (name.clone(), Arc::new(inode(bytes).into()))).collect();
        Self { synced_names: names.clone(), names, unsynced: Vec::new() }
    }

    pub(crate) fn change(&mut self, naming: Naming) {
        naming.clone().apply(&mut self.names);
        self.unsynced.push(naming);
    }

    pub(crate) fn sync_names(&mut self) {
        self.unsynced.drain(..).for_each(|naming| naming.apply(&mut self.synced_names));
    }

    pub(crate) fn lose_power(&mut self, rng: &mut Rng) {
        self.unsynced.retain(|_| rng.bool());
        self.sync_names();
        self.names = self.synced_names.clone();
        self.names.values().for_each(|inode| inode.lock().lose_power(rng));
    }
}
