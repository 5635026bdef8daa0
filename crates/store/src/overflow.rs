//! Messages that have come too early for a cell's memory, kept in a scratch file until their round.
//!
//! A cell that is a little slower than its peers hears from them while it is still in its own step, when all of its working
//! memory may be in use. Dropping such a message is safe, but asking for it again costs the whole grid a round trip.

use std::collections::BTreeMap;
use std::sync::Arc;

use roundhouse_host::{Disk, File};
use roundhouse_protocol::{Letter, Sender, Stamp};

/// That is several rounds at their largest. Only a replay falls further behind, and it fetches its messages anyway.
const FILE_BYTES_MAX: u64 = 32 << 20;
const MESSAGES_MAX: usize = 256;

/// One cell's overflow. Each message has a `T` beside it. What cannot be written or read back is simply lost.
pub struct Overflow<T> {
    disk: Arc<dyn Disk>,
    file: Option<Arc<dyn File>>,
    /// How much of the file is in use. It is written from the start again whenever all has been taken.
    end: u64,
    entries: BTreeMap<(Stamp, Sender), Entry<T>>,
}

struct Entry<T> {
    offset: u64,
    len: usize,
    checksum: u32,
    note: T,
}

impl<T> Overflow<T> {
    /// An empty one, which has no file yet.
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, file: None, end: 0, entries: BTreeMap::new() }
    }

    /// Keeps the first copy of a message, if there is room.
    pub fn put(&mut self, from: Sender, Letter { stamp, checksum, body }: Letter, note: T) {
        let offset = if self.entries.is_empty() { 0 } else { self.end };
        let end = offset + body.len() as u64;
        if end > FILE_BYTES_MAX || self.entries.len() >= MESSAGES_MAX || self.entries.contains_key(&(stamp, from)) {
            return;
        }
        self.file = self.file.take().or_else(|| self.disk.scratch().ok());
        if self.file.as_ref().is_some_and(|file| file.write_at(offset, &body).is_ok()) {
            self.entries.insert((stamp, from), Entry { offset, len: body.len(), checksum, note });
            self.end = end;
        }
    }

    /// Takes out one message of `stamp`, and forgets all earlier ones.
    pub fn take(&mut self, stamp: Stamp) -> Option<(Sender, Letter, T)> {
        loop {
            let first = self.entries.first_entry().filter(|first| first.key().0 <= stamp)?;
            let ((sent, from), Entry { offset, len, checksum, note }) = first.remove_entry();
            if sent < stamp {
                continue;
            }
            let mut body = vec![0; len];
            if self.file.as_ref()?.read_at(offset, &mut body).is_ok() && crc32fast::hash(&body) == checksum {
                return Some((from, Letter { stamp, checksum, body: body.into() }, note));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use roundhouse_model::{Batch, CellId};
    use roundhouse_sim_machine::SimDisk;

    use super::*;

    const FROM: Sender = Sender::Cell(CellId(1));

    fn letter(after: u64, len: usize) -> Letter {
        let body = vec![after as u8; len];
        Letter { stamp: Stamp::first_after(Batch(after)), checksum: crc32fast::hash(&body), body: body.into() }
    }

    #[test]
    fn messages_come_back_in_their_turn_and_the_file_is_used_again() {
        let mut overflow = Overflow::new(SimDisk::new(0).mount());
        let len = FILE_BYTES_MAX as usize / 3;
        for first in [1, 11] {
            [2, 0, 1, 3].into_iter().for_each(|later| overflow.put(FROM, letter(first + later, len), later));
            let mut take = |later| overflow.take(letter(first + later, 0).stamp);
            assert!(take(1) == Some((FROM, letter(first + 1, len), 1)));
            assert!(take(0).is_none() && take(1).is_none());
            assert!(take(2) == Some((FROM, letter(first + 2, len), 2)));
            assert!(take(3).is_none(), "it did not fit");
        }
    }

    #[test]
    fn a_damaged_message_is_lost() {
        let mut overflow = Overflow::new(SimDisk::new(0).mount());
        overflow.put(FROM, letter(1, 100), ());
        overflow.file.as_ref().unwrap().write_at(50, &[9]).unwrap();
        assert!(overflow.take(letter(1, 0).stamp).is_none());
    }
}
