//! Bytes that wait for a client, and are all there from the start: in memory while a shared allowance lasts, and otherwise on disk.
//!
//! They share a few scratch files, slot by slot. So thousands of clients can be behind at once, and need no open file each.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Weak};

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use roundhouse_environment::{Disk, File};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const SLOT_BYTES: usize = 16 << 10;
const SLOTS_PER_FILE: u16 = 1024;

/// Keeps bytes for later.
pub(crate) struct Stash {
    disk: Arc<dyn Disk>,
    allowance: Arc<Semaphore>,
    /// Each goes with its last slot. The oldest is filled first, so that the others soon do.
    files: Mutex<Vec<Weak<Slots>>>,
}

/// Bytes that are read once.
pub(crate) struct Stashed(Kept);

enum Kept {
    Memory { bytes: Bytes, _allowance: OwnedSemaphorePermit },
    Disk { slots: VecDeque<Slot>, read_bytes: usize },
}

struct Slots {
    file: Arc<dyn File>,
    /// How many the file has, and which of those are free.
    usage: Mutex<(u16, Vec<u16>)>,
}

struct Slot {
    slots: Arc<Slots>,
    number: u16,
    len_bytes: u16,
    checksum: u32,
}

impl Stash {
    pub fn new(disk: Arc<dyn Disk>, allowance: Arc<Semaphore>) -> Self {
        Self { disk, allowance, files: Mutex::default() }
    }

    pub fn keep(&self, mut bytes: impl Buf) -> io::Result<Stashed> {
        let len_bytes = bytes.remaining();
        if let Ok(_allowance) = self.allowance.clone().try_acquire_many_owned(len_bytes as u32) {
            // A part of a buffer would keep all of it.
            let mut copy = vec![0; len_bytes];
            bytes.copy_to_slice(&mut copy);
            return Ok(Stashed(Kept::Memory { bytes: copy.into(), _allowance }));
        }
        let mut slots = VecDeque::with_capacity(len_bytes.div_ceil(SLOT_BYTES));
        while bytes.has_remaining() {
            slots.push_back(self.write(&bytes.copy_to_bytes(bytes.remaining().min(SLOT_BYTES)))?);
        }
        Ok(Stashed(Kept::Disk { slots, read_bytes: 0 }))
    }

    fn write(&self, piece: &[u8]) -> io::Result<Slot> {
        let files = &mut *self.files.lock();
        files.retain(|file| file.strong_count() > 0);
        let slots = match files.iter().filter_map(Weak::upgrade).find(|slots| slots.has_room()) {
            Some(slots) => slots,
            None => {
                let slots = Arc::new(Slots { file: self.disk.scratch()?, usage: Mutex::default() });
                files.push(Arc::downgrade(&slots));
                slots
            }
        };
        let slot =
            Slot { number: slots.take()?, slots, len_bytes: piece.len() as u16, checksum: crc32fast::hash(piece) };
        slot.slots.file.write_at(offset(slot.number), piece).map(|()| slot)
    }
}

fn offset(number: u16) -> u64 {
    u64::from(number) * SLOT_BYTES as u64
}

impl Slots {
    fn has_room(&self) -> bool {
        let (count, free) = &*self.usage.lock();
        *count < SLOTS_PER_FILE || !free.is_empty()
    }

    fn take(&self) -> io::Result<u16> {
        let (count, free) = &mut *self.usage.lock();
        if let Some(number) = free.pop() {
            return Ok(number);
        }
        // A file can have no gaps.
        self.file.write_at(offset(*count), &[0; SLOT_BYTES])?;
        *count += 1;
        Ok(*count - 1)
    }
}

impl Slot {
    fn read(&self) -> io::Result<Bytes> {
        let mut piece = vec![0; self.len_bytes.into()];
        self.slots.file.read_at(offset(self.number), &mut piece)?;
        match crc32fast::hash(&piece) == self.checksum {
            true => Ok(piece.into()),
            false => Err(io::Error::new(io::ErrorKind::InvalidData, "a temporary file is damaged")),
        }
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        self.slots.usage.lock().1.push(self.number);
    }
}

impl Stashed {
    pub fn is_empty(&self) -> bool {
        match &self.0 {
            Kept::Memory { bytes, .. } => bytes.is_empty(),
            Kept::Disk { slots, .. } => slots.is_empty(),
        }
    }

    /// Some of the next bytes, without using them up.
    pub fn peek(&self) -> io::Result<Bytes> {
        match &self.0 {
            Kept::Memory { bytes, .. } => Ok(bytes.clone()),
            Kept::Disk { slots, read_bytes } => {
                slots.front().map_or(Ok(Bytes::new()), |slot| Ok(slot.read()?.slice(read_bytes..)))
            }
        }
    }

    /// Uses up `count` of the bytes that [`Self::peek`] has given.
    pub fn advance(&mut self, count: usize) {
        match &mut self.0 {
            Kept::Memory { bytes, .. } => bytes.advance(count),
            Kept::Disk { slots, read_bytes } => {
                *read_bytes += count;
                if slots.front().is_some_and(|slot| usize::from(slot.len_bytes) == *read_bytes) {
                    slots.pop_front();
                    *read_bytes = 0;
                }
            }
        }
    }

    /// All that are left.
    pub fn into_bytes(self) -> io::Result<Bytes> {
        match self.0 {
            Kept::Memory { bytes, .. } => Ok(bytes),
            Kept::Disk { slots, read_bytes } => {
                let pieces = slots.iter().map(Slot::read).collect::<io::Result<Vec<_>>>()?;
                Ok(Bytes::from(pieces.concat()).slice(read_bytes..))
            }
        }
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
        Vec::from_iter(stash.files.lock().iter().filter_map(Weak::upgrade).map(|it| it.file.len_bytes().unwrap()))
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
        assert!(kept.into_iter().enumerate().all(|(client, it)| it.into_bytes().unwrap() == text(client)));
        assert!(file_bytes(&stash).is_empty());
    }

    #[test]
    fn bytes_that_have_changed_in_their_file_are_never_handed_on() {
        let stash = stash(0);
        let [sound, rotten] = ["sound", "rots"].map(|text| stash.keep(text.as_bytes()).unwrap());
        stash.files.lock()[0].upgrade().unwrap().file.write_at(offset(1) + 1, b"a").unwrap();
        assert_eq!(sound.into_bytes().unwrap(), "sound");
        assert!(rotten.peek().is_err() && rotten.into_bytes().is_err());
    }
}
