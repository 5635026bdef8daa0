//! The records of one exchange, going out and coming in.

use std::iter::Peekable;

use bytemuck::{Pod, bytes_of, pod_read_unaligned};
use bytes::Bytes;

/// The messages of one exchange, in the making.
pub(crate) struct Outbox {
    pub(super) messages: Vec<Vec<u8>>,
    pub(super) message_bytes_max: usize,
    /// Whether this cell has more to send than the outbox took.
    pub(super) more: bool,
}

/// What one exchange brought.
pub(crate) struct Inbox {
    pub(super) messages: Vec<Bytes>,
    /// Whether any cell has more to send.
    pub(super) more: bool,
}

impl Outbox {
    /// Whether the message for cell `to` can take `count` more records. If not, there is more to send.
    #[inline]
    pub fn has_room<T>(&mut self, to: usize, count: usize) -> bool {
        let has_room = self.messages[to].len() + count * size_of::<T>() <= self.message_bytes_max;
        self.more |= !has_room;
        has_room
    }

    /// Adds a record to a message that has room for it.
    #[inline]
    pub fn push<T: Pod>(&mut self, to: usize, record: &T) {
        let message = &mut self.messages[to];
        if message.capacity() - message.len() < size_of::<T>() {
            message.reserve_exact((message.len() + 64).min(self.message_bytes_max - message.len()));
        }
        message.extend_from_slice(bytes_of(record));
    }

    /// Moves records in until one does not fit. That one stays in `records`. Those for cell `me` go to `keep` instead.
    pub(super) fn fill<T: Pod>(
        &mut self,
        records: &mut Peekable<impl Iterator<Item = (usize, T)>>,
        me: Option<usize>,
        mut keep: impl FnMut(usize, T),
    ) {
        while let Some((to, record)) = records.next_if(|&(to, _)| Some(to) == me || self.has_room::<T>(to, 1)) {
            if Some(to) == me { keep(to, record) } else { self.push(to, &record) }
        }
    }
}

impl Inbox {
    /// The records that one cell sent.
    pub(super) fn records_from<T: Pod>(&self, sender: usize) -> impl Iterator<Item = T> {
        self.messages[sender].chunks_exact(size_of::<T>()).map(pod_read_unaligned)
    }

    /// Every record with its sender, in the order of the senders.
    pub fn records<T: Pod>(&self) -> impl Iterator<Item = (usize, T)> {
        (0..self.messages.len()).flat_map(move |sender| self.records_from(sender).map(move |record| (sender, record)))
    }

    /// Hands over every record, and returns whether more are coming.
    pub(super) fn deliver<T: Pod>(self, mut receive: impl FnMut(usize, T)) -> bool {
        self.records().for_each(|(sender, record)| receive(sender, record));
        self.more
    }
}
