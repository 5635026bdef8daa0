//! Bytes that wait for a client, and are all there from the start: in memory while a shared allowance lasts, and otherwise on disk.
//!
//! They share a few scratch files, slot by slot. So thousands of clients can be behind at once, and need no open file each.
//! The files have [a cap](cap_bytes), at which the client that has stalled longest loses its bytes, and so is cut off.

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use roundhouse_environment::{Disk, File, Space};
use roundhouse_protocol::Vitals;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const SLOT_BYTES: usize = 16 << 10;
const SLOTS_PER_FILE: usize = 1024;
/// A gateway has up to three stashes, and the last part covers the log's own reserve.
const RESERVE_PARTS: u64 = 4;

/// Keeps bytes for later.
pub(crate) struct Stash {
    disk: Arc<dyn Disk>,
    allowance: Arc<Semaphore>,
    shelves: Arc<Mutex<Shelves>>,
    /// Puts events in order.
    clock: Arc<AtomicU64>,
}

/// A client, as far as a stash knows it: when it last took anything.
#[derive(Clone)]
pub(crate) struct Reader {
    clock: Arc<AtomicU64>,
    stalled_since: Arc<AtomicU64>,
}

/// Bytes that are read once.
pub(crate) struct Stashed(Kept);

enum Kept {
    Memory { bytes: Bytes, _allowance: OwnedSemaphorePermit },
    Disk { shelves: Arc<Mutex<Shelves>>, key: u64, unread_bytes: usize, read_bytes: usize },
}

/// All that is on the disk.
#[derive(Default)]
struct Shelves {
    /// The oldest is filled first.
    files: BTreeMap<u64, Slots>,
    entries: BTreeMap<u64, (Reader, VecDeque<Slot>)>,
    /// As of the last look at the disk.
    taken_count_max: usize,
}

struct Slots {
    file: Arc<dyn File>,
    count: usize,
    free: Vec<u16>,
}

#[derive(Clone, Copy)]
struct Slot {
    file: u64,
    number: u16,
    len_bytes: u16,
    checksum: u32,
}

/// How much of a disk a stash may have, if its files take `held_bytes` now.
///
/// Checkpoints and deletes are kept room for above the disk's reserve, so a part of that is always to spare. A gateway does not know
/// how much they need, but a checkpoint is written beside its like. So it has more only while that and half of the disk stay free.
fn cap_bytes(space: Space, held_bytes: u64) -> u64 {
    let reserve_bytes = Vitals { space: Some(space), ..Vitals::default() }.disk_reserve_bytes().unwrap_or(0);
    let share_bytes = (reserve_bytes / RESERVE_PARTS).min(space.usable_bytes().saturating_add(held_bytes) / 2);
    share_bytes.max(space.free_bytes.saturating_add(held_bytes).saturating_sub(space.total_bytes / 2 + reserve_bytes))
}

fn no_room() -> io::Error {
    io::Error::new(ErrorKind::StorageFull, "the space for slow clients is used up")
}

impl Stash {
    pub fn new(disk: Arc<dyn Disk>, allowance: Arc<Semaphore>) -> Self {
        Self { disk, allowance, shelves: Arc::default(), clock: Arc::default() }
    }

    /// One that has only now begun to wait.
    pub fn reader(&self) -> Reader {
        Reader { clock: self.clock.clone(), stalled_since: Arc::new(self.clock.fetch_add(1, Relaxed).into()) }
    }

    /// Whether it is past half of its cap, so that nothing should be fetched far ahead.
    pub fn is_crowded(&self) -> bool {
        let shelves = self.shelves.lock();
        shelves.taken_count() > shelves.taken_count_max / 2
    }

    /// Keeps the only bytes that wait for a client.
    pub fn keep(&self, bytes: impl Buf) -> io::Result<Stashed> {
        self.keep_for(&self.reader(), bytes)
    }

    pub fn keep_for(&self, reader: &Reader, mut bytes: impl Buf) -> io::Result<Stashed> {
        let len_bytes = bytes.remaining();
        if let Ok(_allowance) = self.allowance.clone().try_acquire_many_owned(len_bytes as u32) {
            // A part of a buffer would keep all of it.
            let mut copy = vec![0; len_bytes];
            bytes.copy_to_slice(&mut copy);
            return Ok(Stashed(Kept::Memory { bytes: copy.into(), _allowance }));
        }
        let key = self.clock.fetch_add(1, Relaxed);
        // After a failure it frees what has been written.
        let stashed =
            Stashed(Kept::Disk { shelves: self.shelves.clone(), key, unread_bytes: len_bytes, read_bytes: 0 });
        let (mut shelves, slot_count) = (self.shelves.lock(), len_bytes.div_ceil(SLOT_BYTES));
        shelves.make_room(self.disk.space(), slot_count, reader)?;
        shelves.entries.insert(key, (reader.clone(), VecDeque::with_capacity(slot_count)));
        while bytes.has_remaining() {
            let piece = bytes.copy_to_bytes(bytes.remaining().min(SLOT_BYTES));
            shelves.grow_if_full(&*self.disk)?;
            let slot = shelves.write(&piece)?;
            shelves.entries.get_mut(&key).expect("it has just been added").1.push_back(slot);
        }
        Ok(stashed)
    }
}

impl Reader {
    pub fn note_progress(&self) {
        self.stalled_since.store(self.clock.fetch_add(1, Relaxed), Relaxed);
    }

    fn stalled_since(&self) -> u64 {
        self.stalled_since.load(Relaxed)
    }
}

fn offset(number: u16) -> u64 {
    u64::from(number) * SLOT_BYTES as u64
}

impl Slots {
    fn taken_count(&self) -> usize {
        self.count - self.free.len()
    }

    fn read(&self, slot: Slot) -> io::Result<Bytes> {
        let mut piece = vec![0; slot.len_bytes.into()];
        self.file.read_at(offset(slot.number), &mut piece)?;
        match crc32fast::hash(&piece) == slot.checksum {
            true => Ok(piece.into()),
            false => Err(io::Error::new(ErrorKind::InvalidData, "a temporary file is damaged")),
        }
    }
}

impl Shelves {
    fn slot_count(&self) -> usize {
        self.files.values().map(|it| it.count).sum()
    }

    fn taken_count(&self) -> usize {
        self.files.values().map(Slots::taken_count).sum()
    }

    /// Cuts off those who have stalled longer than `reader`, until `count` more slots are within the cap.
    fn make_room(&mut self, space: Option<Space>, count: usize, reader: &Reader) -> io::Result<()> {
        let cap_bytes = space.map_or(u64::MAX, |space| cap_bytes(space, (self.slot_count() * SLOT_BYTES) as u64));
        self.taken_count_max = usize::try_from(cap_bytes / SLOT_BYTES as u64).unwrap_or(usize::MAX);
        let others_max = self.taken_count_max.checked_sub(count).ok_or_else(no_room)?;
        while self.taken_count() > others_max {
            let longest = self.entries.values().map(|(it, _)| it.stalled_since()).min();
            let longest = longest.filter(|&since| since < reader.stalled_since()).ok_or_else(no_room)?;
            let lost = self.entries.iter().filter(|(_, (it, _))| it.stalled_since() == longest);
            Vec::from_iter(lost.map(|(&key, _)| key)).into_iter().for_each(|key| self.remove(key));
        }
        Ok(())
    }

    fn grow_if_full(&mut self, disk: &dyn Disk) -> io::Result<()> {
        if self.files.values().any(|it| !it.free.is_empty()) {
            return Ok(());
        }
        if self.files.values().all(|it| it.count == SLOTS_PER_FILE) {
            let name = self.files.keys().next_back().map_or(0, |last| last + 1);
            self.files.insert(name, Slots { file: disk.scratch()?, count: 0, free: Vec::new() });
        }
        let slots = self.files.values_mut().find(|it| it.count < SLOTS_PER_FILE).expect("one has been added");
        // A file can have no gaps.
        slots.file.write_at(offset(slots.count as u16), &[0; SLOT_BYTES])?;
        slots.free.push(slots.count as u16);
        slots.count += 1;
        Ok(())
    }

    /// Puts `piece` in a free slot.
    fn write(&mut self, piece: &[u8]) -> io::Result<Slot> {
        let (&file, slots) = self.files.iter_mut().find(|(_, it)| !it.free.is_empty()).ok_or_else(no_room)?;
        let number = slots.free[slots.free.len() - 1];
        slots.file.write_at(offset(number), piece)?;
        slots.free.pop();
        Ok(Slot { file, number, len_bytes: piece.len() as u16, checksum: crc32fast::hash(piece) })
    }

    /// The first pieces of an entry.
    fn read(&self, key: u64, count_max: usize) -> io::Result<Vec<Bytes>> {
        let (_, slots) = self.entries.get(&key).ok_or_else(no_room)?;
        slots.iter().take(count_max).map(|&slot| self.files[&slot.file].read(slot)).collect()
    }

    fn free(&mut self, slot: Slot) {
        self.files.get_mut(&slot.file).into_iter().for_each(|slots| slots.free.push(slot.number));
    }

    fn remove(&mut self, key: u64) {
        self.entries.remove(&key).into_iter().flat_map(|(_, slots)| slots).for_each(|slot| self.free(slot));
    }

    /// Gives files back until they take less than twice what is in them, and one more. So a few slow clients cannot keep them all.
    fn shrink(&mut self) {
        while let Some((&name, slots)) = self.files.iter().min_by_key(|(_, it)| it.taken_count())
            && (slots.taken_count() == 0 || self.slot_count() >= 2 * self.taken_count() + SLOTS_PER_FILE)
        {
            let emptiest = self.files.remove(&name).expect("it has been found");
            if emptiest.taken_count() > 0 {
                self.move_out(name, &emptiest);
            }
        }
    }

    /// Moves what the file of this `name` has to the others. An entry that cannot be moved is lost.
    fn move_out(&mut self, name: u64, from: &Slots) {
        let (mut entries, mut lost) = (std::mem::take(&mut self.entries), Vec::new());
        for (&key, (_, slots)) in &mut entries {
            for slot in slots.iter_mut().filter(|slot| slot.file == name) {
                match from.read(*slot).and_then(|piece| self.write(&piece)) {
                    Ok(moved) => *slot = moved,
                    Err(_) => lost.push(key),
                }
            }
        }
        self.entries = entries;
        lost.into_iter().for_each(|key| self.remove(key));
    }
}

impl Stashed {
    pub fn is_empty(&self) -> bool {
        match &self.0 {
            Kept::Memory { bytes, .. } => bytes.is_empty(),
            Kept::Disk { unread_bytes, .. } => *unread_bytes == 0,
        }
    }

    /// Some of the next bytes, without using them up. It fails if they are damaged, or have made way for another's.
    pub fn peek(&self) -> io::Result<Bytes> {
        self.read(1)
    }

    /// The same for all that are left.
    pub fn peek_all(&self) -> io::Result<Bytes> {
        self.read(usize::MAX)
    }

    fn read(&self, slot_count_max: usize) -> io::Result<Bytes> {
        match &self.0 {
            Kept::Memory { bytes, .. } => Ok(bytes.clone()),
            Kept::Disk { shelves, key, read_bytes, .. } => {
                let pieces = shelves.lock().read(*key, slot_count_max)?;
                Ok(if let [only] = &pieces[..] { only.clone() } else { pieces.concat().into() }.slice(read_bytes..))
            }
        }
    }

    /// Uses up `count` of the bytes that [`Self::peek`] has given.
    pub fn advance(&mut self, count: usize) {
        match &mut self.0 {
            Kept::Memory { bytes, .. } => bytes.advance(count),
            Kept::Disk { shelves, key, unread_bytes, read_bytes } => {
                (*unread_bytes, *read_bytes) = (*unread_bytes - count, *read_bytes + count);
                let shelves = &mut *shelves.lock();
                let Some((reader, slots)) = shelves.entries.get_mut(key) else { return };
                reader.note_progress();
                if let Some(&slot) = slots.front().filter(|slot| usize::from(slot.len_bytes) == *read_bytes) {
                    slots.pop_front();
                    shelves.free(slot);
                    *read_bytes = 0;
                }
            }
        }
    }
}

impl Drop for Stashed {
    fn drop(&mut self) {
        if let Kept::Disk { shelves, key, .. } = &self.0 {
            let shelves = &mut *shelves.lock();
            shelves.remove(*key);
            shelves.shrink();
        }
    }
}

#[cfg(test)]
impl Stash {
    /// Changes a byte in the slot of this `number` of its first file.
    pub fn damage(&self, number: u16) {
        self.shelves.lock().files[&0].file.write_at(offset(number) + 1, b"?").unwrap();
    }
}

#[cfg(test)]
mod tests {
    use roundhouse_sim_machine::SimDisk;

    use super::*;

    fn stash(allowance_bytes: usize) -> Stash {
        Stash::new(SimDisk::new(0).mount(), Arc::new(Semaphore::new(allowance_bytes)))
    }

    fn file_bytes(stash: &Stash) -> Vec<u64> {
        Vec::from_iter(stash.shelves.lock().files.values().map(|it| it.file.len_bytes().unwrap()))
    }

    #[test]
    fn a_thousand_clients_share_a_few_files_which_reuse_their_space_and_go_with_their_last_bytes() {
        let stash = stash(SLOT_BYTES);
        let text = |client: usize| Vec::from_iter((0..37 * client).map(|at| ((at + client) % 251) as u8));
        let mut kept = Vec::from_iter((0..1_000).map(|client| stash.keep(&text(client)[..]).unwrap()));
        let before = file_bytes(&stash);
        for client in (0..1_000).step_by(3) {
            let mut read = Vec::new();
            while !kept[client].is_empty() {
                let piece = kept[client].peek().unwrap();
                read.extend(piece.iter().take(5_000));
                kept[client].advance(piece.len().min(5_000));
            }
            assert!(read == text(client));
            kept[client] = stash.keep(&b""[..]).unwrap();
            kept[client] = stash.keep(&read[..]).unwrap();
        }
        assert!(before.len() == 2 && file_bytes(&stash) == before, "{before:?}");
        assert!(kept.into_iter().enumerate().all(|(client, it)| it.peek_all().unwrap() == text(client)));
        assert!(file_bytes(&stash).is_empty());
    }

    #[test]
    fn bytes_that_have_changed_in_their_file_are_never_handed_on() {
        let stash = stash(0);
        let [sound, rotten] = ["sound", "rots"].map(|text| stash.keep(text.as_bytes()).unwrap());
        stash.damage(1);
        assert_eq!(sound.peek_all().unwrap(), "sound");
        assert!(rotten.peek().is_err() && rotten.peek_all().is_err());
    }

    #[test]
    fn it_leaves_half_of_the_disk_and_the_reserve_free_or_takes_only_a_part_of_the_reserve() {
        // In KiB, of 40,960.
        for (others, expected) in [(0, 16_384), (10_240, 6_144), (30_720, 1_024), (40_000, 160), (40_400, 0)] {
            let disk = SimDisk::new(0);
            disk.set_size(40 << 20);
            let whole = disk.mount();
            whole.create("others").unwrap().append(&vec![0; others << 10]).unwrap();
            let stash = Stash::new(whole, Arc::new(Semaphore::new(0)));
            let kept = Vec::from_iter((0..3_000).filter_map(|_| stash.keep(&[7; SLOT_BYTES][..]).ok()));
            assert_eq!(40_960 - others - (disk.space().unwrap().free_bytes >> 10) as usize, expected);
            let lost_count = kept.iter().take_while(|it| it.peek().is_err()).count();
            assert_eq!((kept.len() - lost_count) * SLOT_BYTES, expected << 10, "the oldest make way");
        }
    }

    #[test]
    fn a_few_slow_clients_keep_little_more_than_their_own_bytes() {
        let (stash, text) = (stash(0), |client: usize| client.to_string().repeat(5_000));
        let mut kept = Vec::from_iter((0..3_000).map(|client| (client, stash.keep(text(client).as_bytes()).unwrap())));
        assert_eq!(file_bytes(&stash).len(), 5);
        kept.retain(|(client, _)| client % 50 == 0);
        assert!(file_bytes(&stash).iter().sum::<u64>() <= 20 << 20, "{:?}", file_bytes(&stash));
        assert!(kept.iter().all(|(client, it)| it.peek_all().unwrap() == text(*client)));
    }
}
