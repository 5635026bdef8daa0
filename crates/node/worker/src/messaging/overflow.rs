//! Early messages that the mailbox has no room for, kept in a scratch file until they are wanted.
//!
//! In a storm one round's messages take more than that room. A cell that is a little slower than its peers would drop some, and
//! asking for them again takes two hops, for which all the others would then wait.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use roundhouse_environment::{Disk, File};
use roundhouse_protocol::{Message, Sender, Stamp};
use tokio::time::Instant;

use super::mailbox::Waiting;

/// Messages from more batches ahead show a replay, which fetches its own in order.
const BATCHES_AHEAD_MAX: u64 = 4;
/// Past either cap, messages are dropped and asked for again.
const MESSAGES_MAX: usize = 256;
const FILE_BYTES_MAX: u64 = 32 << 20;

pub(super) struct Overflow {
    disk: Arc<dyn Disk>,
    /// With its length. There is one only while it has a message.
    file: Option<(Arc<dyn File>, u64)>,
    stored: BTreeMap<(Stamp, Sender), Stored>,
}

struct Stored {
    offset: u64,
    len_bytes: usize,
    checksum: u32,
    ready_at: Instant,
}

impl Overflow {
    pub(super) fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, file: None, stored: BTreeMap::new() }
    }

    /// Keeps a message that has come before its turn, which is now that of `wanted`, if it can.
    pub(super) fn keep(&mut self, wanted: Stamp, from: Sender, Waiting { message, ready_at }: Waiting) {
        let Message { stamp, checksum, body } = message;
        let is_full = self.stored.len() >= MESSAGES_MAX || self.file.as_ref().is_some_and(|it| it.1 >= FILE_BYTES_MAX);
        if is_full || stamp.after.0 - wanted.after.0 > BATCHES_AHEAD_MAX || self.stored.contains_key(&(stamp, from)) {
            return;
        }
        match self.append(&body) {
            Ok(offset) => {
                self.stored.insert((stamp, from), Stored { offset, len_bytes: body.len(), checksum, ready_at });
            }
            Err(_all_can_be_asked_for) => self.stored.clear(),
        }
    }

    /// Returns where `body` begins. An error leaves no file.
    fn append(&mut self, body: &[u8]) -> io::Result<u64> {
        let (file, offset) = self.file.take().map_or_else(|| self.disk.scratch().map(|file| (file, 0)), Ok)?;
        file.append(body)?;
        self.file = Some((file, offset + body.len() as u64));
        Ok(offset)
    }

    /// Takes out the messages of `stamp`, less any that the disk has damaged, and forgets earlier ones.
    pub(super) fn take(&mut self, stamp: Stamp) -> Vec<(Sender, Waiting)> {
        let Some((file, _)) = &self.file else { return Vec::new() };
        let read = |((_, from), Stored { offset, len_bytes, checksum, ready_at })| {
            let mut body = vec![0; len_bytes];
            file.read_at(offset, &mut body).ok().filter(|()| crc32fast::hash(&body) == checksum)?;
            Some((from, Waiting { message: Message { stamp, checksum, body: body.into() }, ready_at }))
        };
        let due = self.stored.extract_if(.., |&(sent, _), _| sent <= stamp);
        let messages = due.filter(|&((sent, _), _)| sent == stamp).filter_map(read).collect();
        self.file.take_if(|_| self.stored.is_empty());
        messages
    }
}

#[cfg(test)]
mod tests {
    use roundhouse_sim_machine::SimDisk;

    use super::super::mailbox::tests::{PEERS, stamp};
    use super::*;

    fn keep(overflow: &mut Overflow, peer: usize, after: u64, checksum: u32) {
        let message = Message { stamp: stamp(after), checksum, body: "early".into() };
        overflow.keep(stamp(0), PEERS[peer], Waiting { message, ready_at: Instant::now() });
    }

    #[test]
    fn only_sound_messages_of_the_next_few_batches_come_back_and_then_the_file_goes() {
        let (mut overflow, checksum) = (Overflow::new(SimDisk::new(0).mount()), crc32fast::hash(b"early"));
        [9, 2, 1].into_iter().for_each(|after| keep(&mut overflow, 0, after, checksum));
        keep(&mut overflow, 1, 2, !checksum);
        let taken = Vec::from_iter(overflow.take(stamp(2)).into_iter().map(|(from, it)| (from, it.message.body)));
        assert_eq!(taken, [(PEERS[0], "early".into())]);
        assert!(overflow.file.is_none());
    }
}
