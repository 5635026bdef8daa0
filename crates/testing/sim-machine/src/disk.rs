//! A disk in memory that fails in all the ways that a real one may.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use fastrand::Rng;
use parking_lot::{Mutex, MutexGuard};
use roundhouse_environment::{Disk, File, Space};
use tokio::sync::oneshot;

use crate::folder::{Contents, Folder, Inode, Naming};

/// The tester's side of a disk. The node's side comes from [`SimDisk::mount`]. Clones are the same disk.
#[derive(Clone)]
pub struct SimDisk(Arc<Mutex<State>>);

struct State {
    folder: Folder,
    rng: Rng,
    trouble: Option<Trouble>,
    /// Counts mounts. A dead process must not reach the disk, not even from its destructors.
    mount: u64,
    /// When its folder was made. Not every file system records that.
    birth: Option<Duration>,
    space: Option<Space>,
    /// Its size, if that is limited.
    size_bytes: Option<u64>,
    /// The temporary files, which take space for as long as they are open.
    temporary: Vec<Weak<Mutex<Contents>>>,
    /// Counts changes down. The one that takes it to zero fails, and the power is then gone.
    changes_left: Option<u64>,
    read_fault: Option<ReadFault>,
    /// Picks the files that get other bytes than were written.
    garbles: fn(&str) -> bool,
    /// Whether the work that is being done has met a sync that hangs, and the work that is waiting for such a one.
    has_hung: bool,
    hanging: Vec<oneshot::Sender<()>>,
}

/// Says whether a read of some bytes of a named file fails.
type ReadFault = Box<dyn FnMut(&str, Range<u64>) -> bool + Send>;

/// A lasting fault of a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    /// No file can be created, and an append fails partway.
    Full,
    /// Syncs fail, and what they should have saved is lost at the next loss of power, even if a retry succeeds.
    SyncsFail,
    /// Work that syncs does not return until the trouble ends. All that it did has been done by then.
    SyncsHang,
    /// The same for work that appends, too.
    WritesHang,
    /// Work that syncs returns this much later, or up to a quarter sooner.
    SyncsTake(Duration),
}

/// Every file of a disk at one moment. The default is an empty disk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DiskCopy(pub BTreeMap<String, Vec<u8>>);

impl SimDisk {
    /// An empty disk, whose luck `seed` decides.
    pub fn new(seed: u64) -> Self {
        let (folder, rng) = (Folder::default(), Rng::with_seed(seed));
        let state = State {
            folder,
            rng,
            trouble: None,
            mount: 0,
            birth: None,
            space: None,
            size_bytes: None,
            temporary: Vec::new(),
            changes_left: None,
            read_fault: None,
            garbles: |_| false,
            has_hung: false,
            hanging: Vec::new(),
        };
        Self(Arc::new(Mutex::new(state)))
    }

    /// The disk as a newly started process sees it. Earlier mounts and their files stop working.
    pub fn mount(&self) -> Arc<dyn Disk> {
        self.unmount();
        Arc::new(Mount { disk: self.clone(), number: self.0.lock().mount })
    }

    pub(crate) fn unmount(&self) {
        self.0.lock().mount += 1;
    }

    /// Drops an arbitrary part of the data and names that were not synced, and ends the mount.
    pub fn lose_power(&self) {
        let state = &mut *self.0.lock();
        state.folder.lose_power(&mut state.rng);
        state.mount += 1;
        state.changes_left = None;
    }

    /// Has everything fail after so many more writes, syncs and changes of name, which can stop a node between any two
    /// of them. A [`World`](crate::World) then cuts the node's power; without one, call [`SimDisk::lose_power`].
    pub fn lose_power_after(&self, changes: u64) {
        self.0.lock().changes_left = Some(changes + 1);
    }

    /// Whether the moment set by [`SimDisk::lose_power_after`] has come.
    pub fn is_dark(&self) -> bool {
        self.0.lock().changes_left == Some(0)
    }

    /// Takes back [`SimDisk::lose_power_after`].
    pub fn keep_power(&self) {
        self.0.lock().changes_left.take_if(|left| *left > 0);
    }

    /// Begins or ends a lasting fault, in place of any other.
    pub fn set_trouble(&self, trouble: Option<Trouble>) {
        let mut state = self.0.lock();
        (state.trouble, state.read_fault) = (trouble, None);
        state.garbles = |_| false;
        state.hanging.clear();
    }

    /// What the work that has just been done must wait for, if anything.
    pub(crate) fn hold_up(&self) -> Option<oneshot::Receiver<()>> {
        let mut state = self.0.lock();
        let (sender, receiver) = std::mem::take(&mut state.has_hung).then(oneshot::channel)?;
        match state.trouble {
            Some(Trouble::SyncsTake(time)) => {
                let time = time.mul_f64(1.0 - state.rng.f64() / 4.0);
                tokio::spawn(async move {
                    tokio::time::sleep(time).await;
                    drop(sender);
                });
            }
            _ => state.hanging.push(sender),
        }
        Some(receiver)
    }

    /// Has the reads fail that `fails` picks by their file's name and their bytes, until [`SimDisk::set_trouble`].
    pub fn fail_reads(&self, fails: impl FnMut(&str, Range<u64>) -> bool + Send + 'static) {
        self.0.lock().read_fault = Some(Box::new(fails));
    }

    /// Has the new files that `picks` names get wrong bytes without any error, until [`SimDisk::set_trouble`].
    pub fn garble(&self, picks: fn(&str) -> bool) {
        self.0.lock().garbles = picks;
    }

    /// The files as they read now, synced or not.
    pub fn copy(&self) -> DiskCopy {
        let state = self.0.lock();
        DiskCopy(state.folder.names.iter().map(|(name, inode)| (name.clone(), inode.lock().bytes.clone())).collect())
    }

    /// Puts `copy` in place of all files, and ends the mount.
    pub fn restore(&self, copy: &DiskCopy) {
        self.0.lock().folder = Folder::holding(&copy.0);
        self.unmount();
    }

    /// Says when its folder was made, which `cp -a` changes and a snapshot does not.
    pub fn set_birth(&self, birth: Duration) {
        self.0.lock().birth = Some(birth);
    }

    /// Writes `copy` over the files in place, under whoever has them open, and adds those that are missing. So does `cp`.
    pub fn overwrite(&self, copy: &DiskCopy) {
        let folder = &mut self.0.lock().folder;
        for (name, inode) in Folder::holding(&copy.0).names {
            match folder.names.get(&name) {
                Some(own) => *own.lock() = inode.lock().clone(),
                None => folder.change(Naming { unlink: None, link: Some((name, inode)) }),
            }
        }
        folder.sync_names();
    }

    /// Removes all files, and ends the mount.
    pub fn wipe(&self) {
        self.restore(&DiskCopy::default());
    }

    /// Flips one bit in one of the files whose names are `eligible`, and says which file, if there was any.
    pub fn corrupt(&self, eligible: impl Fn(&str) -> bool) -> Option<String> {
        let state = &mut *self.0.lock();
        let files = state.folder.names.iter().filter(|(name, inode)| eligible(name) && !inode.lock().bytes.is_empty());
        let (name, inode) = state.rng.choice(files.collect::<Vec<_>>())?;
        let bytes = &mut inode.lock().bytes;
        let at = state.rng.usize(..bytes.len());
        bytes[at] ^= 1 << state.rng.u8(0..8);
        Some(name.clone())
    }

    /// Cuts the files whose names are `eligible` down to nothing, under whoever has them open.
    pub fn truncate(&self, eligible: impl Fn(&str) -> bool) {
        let state = self.0.lock();
        let files = state.folder.names.iter().filter(|(name, _)| eligible(name));
        files.for_each(|(_, inode)| *inode.lock() = Default::default());
    }

    /// Has it say that it is so full. Only [`Trouble::Full`] makes writes fail.
    pub fn set_space(&self, space: Space) {
        self.0.lock().space = Some(space);
    }

    /// Has writes fail that would take its files past this size, and has it say how full it really is.
    pub fn set_size(&self, size_bytes: u64) {
        self.0.lock().size_bytes = Some(size_bytes);
    }

    /// How full it is, if it has been given a size or told what to say.
    pub fn space(&self) -> Option<Space> {
        self.0.lock().space()
    }

    /// The size of all named files together.
    pub fn used_bytes(&self) -> u64 {
        self.0.lock().folder.names.values().map(|inode| inode.lock().bytes.len() as u64).sum()
    }
}

#[derive(Clone)]
struct Mount {
    disk: SimDisk,
    number: u64,
}

impl Mount {
    fn reading(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = self.disk.0.lock();
        if state.mount != self.number || state.changes_left == Some(0) {
            return Err(io::Error::other("the simulated process has ended"));
        }
        Ok(state)
    }

    fn changing(&self) -> io::Result<MutexGuard<'_, State>> {
        if let Some(left) = &mut self.reading()?.changes_left {
            *left -= 1;
        }
        self.reading()
    }

    fn file(&self, inode: Inode) -> Arc<dyn File> {
        Arc::new(OpenFile { mount: self.clone(), inode })
    }
}

impl State {
    fn space(&self) -> Option<Space> {
        let Some(total_bytes) = self.size_bytes else { return self.space };
        let files = self.folder.names.values().cloned().chain(self.temporary.iter().filter_map(Weak::upgrade));
        let used_bytes = files.map(|inode| inode.lock().bytes.len() as u64).sum();
        Some(Space { free_bytes: total_bytes.saturating_sub(used_bytes), total_bytes })
    }

    fn is_full_for(&self, bytes: &[u8]) -> bool {
        let lacks_space = |space: Space| space.free_bytes < bytes.len() as u64;
        self.trouble == Some(Trouble::Full) || self.size_bytes.and_then(|_| self.space()).is_some_and(lacks_space)
    }

    fn find(&self, name: &str) -> io::Result<Inode> {
        self.folder.names.get(name).cloned().ok_or_else(|| io::Error::new(ErrorKind::NotFound, name))
    }

    fn new_inode(&self) -> io::Result<Inode> {
        if self.trouble == Some(Trouble::Full) { Err(ErrorKind::StorageFull.into()) } else { Ok(Inode::default()) }
    }

    fn check_read(&mut self, inode: &Inode, bytes: Range<u64>) -> io::Result<()> {
        let Some(fails) = &mut self.read_fault else { return Ok(()) };
        let name = self.folder.names.iter().find(|(_, named)| Arc::ptr_eq(named, inode)).map_or("", |(name, _)| name);
        if fails(name, bytes) { Err(io::Error::other("a simulated read failed")) } else { Ok(()) }
    }

    fn check_sync(&mut self) -> io::Result<()> {
        self.has_hung |= matches!(self.trouble, Some(Trouble::SyncsHang | Trouble::WritesHang | Trouble::SyncsTake(_)));
        if self.trouble == Some(Trouble::SyncsFail) { Err(io::Error::other("a simulated sync failed")) } else { Ok(()) }
    }
}

impl Disk for Mount {
    fn append_under_way(&self) -> Option<u64> {
        let state = self.disk.0.lock();
        (state.trouble == Some(Trouble::WritesHang) && !state.hanging.is_empty()).then_some(0)
    }

    fn space(&self) -> Option<Space> {
        self.disk.space()
    }

    fn birth(&self) -> Option<Duration> {
        self.disk.0.lock().birth
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        let mut state = self.changing()?;
        let inode = state.new_inode()?;
        if (state.garbles)(name) {
            inode.lock().bytes.push(0);
        }
        state.folder.change(Naming { unlink: None, link: Some((name.into(), inode.clone())) });
        Ok(self.file(inode))
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(self.file(self.reading()?.find(name)?))
    }

    fn scratch(&self) -> io::Result<Arc<dyn File>> {
        let mut state = self.reading()?;
        let inode = state.new_inode()?;
        state.temporary.retain(|file| file.strong_count() > 0);
        state.temporary.push(Arc::downgrade(&inode));
        Ok(self.file(inode))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.reading()?.folder.names.keys().cloned().collect())
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.changing()?;
        let inode = state.find(from)?;
        state.folder.change(Naming { unlink: Some(from.into()), link: Some((to.into(), inode)) });
        Ok(())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let mut state = self.changing()?;
        state.find(name)?;
        state.folder.change(Naming { unlink: Some(name.into()), link: None });
        Ok(())
    }

    fn sync_names(&self) -> io::Result<()> {
        let mut state = self.changing()?;
        state.check_sync().map(|()| state.folder.sync_names())
    }
}

struct OpenFile {
    mount: Mount,
    inode: Inode,
}

impl File for OpenFile {
    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        let mut state = self.mount.changing()?;
        state.has_hung |= state.trouble == Some(Trouble::WritesHang);
        let is_full = !bytes.is_empty() && state.is_full_for(bytes);
        let written = if is_full { state.rng.usize(..bytes.len()) } else { bytes.len() };
        self.inode.lock().bytes.extend_from_slice(&bytes[..written]);
        if is_full { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (inside, beyond) = bytes.split_at(bytes.len().min((self.len_bytes()? - offset) as usize));
        self.inode.lock().bytes[offset as usize..][..inside.len()].copy_from_slice(inside);
        self.append(beyond)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.mount.reading()?.check_read(&self.inode, offset..offset + buffer.len() as u64)?;
        let contents = self.inode.lock();
        let stretch = contents.bytes.get(offset as usize..).and_then(|rest| rest.get(..buffer.len()));
        stretch.map(|stretch| buffer.copy_from_slice(stretch)).ok_or(ErrorKind::UnexpectedEof.into())
    }

    fn len_bytes(&self) -> io::Result<u64> {
        self.mount.reading().map(|_mounted| self.inode.lock().bytes.len() as u64)
    }

    /// It promises nothing, and a simulated device has no queue to spare.
    fn write_back(&self) -> io::Result<Option<Duration>> {
        Ok(None)
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.mount.changing()?;
        let mut contents = self.inode.lock();
        state.check_sync().inspect(|()| contents.sync()).inspect_err(|_| contents.fail_sync())
    }
}
