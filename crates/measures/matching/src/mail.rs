//! The form of a message between two cells: runs of plain records, each run under a [`Topic`].
//!
//! A cell addresses its peers by a side and a position in its line of that side. It is its own peer on both sides.

use std::marker::PhantomData;

use bytes::Bytes;
use roundhouse_model::CellId;

use crate::layout::{Layout, Position, Side};
use crate::lists::bits;
use crate::word::Word;

/// A run begins with its topic and side (1) and its length in bytes (4).
const HEAD_BYTES: usize = 5;
const TAGS: usize = 128;

/// A kind of record. All are listed in `messages`.
#[derive(Clone, Copy)]
pub struct Topic<T>(u8, PhantomData<T>);

impl<T> Topic<T> {
    pub const fn new(number: u8) -> Self {
        assert!(2 * (number as usize) < TAGS);
        Self(number, PhantomData)
    }

    fn tag(self, side: Side) -> u8 {
        2 * self.0 + side as u8
    }
}

/// Where each cell of a cell's row, and of its column, is among its peers.
pub struct Peers([Vec<usize>; 2]);

impl Peers {
    pub fn of(layout: &Layout, cell: CellId) -> Self {
        let (peers, here) = (layout.grid.cross(cell), layout.positions(cell));
        let place = |peer| peers.binary_search(&peer).expect("it shares a line");
        Self(Side::BOTH.map(|side| layout.cells_of(side, here[side.other()]).map(place).collect()))
    }

    fn count(&self) -> usize {
        self.0[0].len() + self.0[1].len() - 1
    }
}

/// What a cell has heard in one exchange. It is empty before a job's first step.
pub struct Inbox<'a> {
    pub peers: &'a Peers,
    messages: Vec<Bytes>,
    /// For each tag, a bit for each position of its line that has sent such a run. Most topics are empty in most exchanges.
    senders: [u64; TAGS],
}

/// The tags and the bytes of a message's runs.
fn runs_of(mut rest: &[u8]) -> impl Iterator<Item = (u8, &[u8])> {
    std::iter::from_fn(move || {
        let ([tag, len @ ..], after) = rest.split_first_chunk::<HEAD_BYTES>()?;
        let run;
        (run, rest) = after.split_at(u32::from_le_bytes(*len) as usize);
        Some((*tag, run))
    })
}

impl<'a> Inbox<'a> {
    pub fn new(peers: &'a Peers, messages: Vec<Bytes>) -> Self {
        let mut senders = [0; TAGS];
        for side in Side::BOTH {
            for (position, message) in peers.0[side].iter().filter_map(|&peer| messages.get(peer)).enumerate() {
                let of_side = runs_of(message).filter(|(tag, _)| tag % 2 == side as u8);
                of_side.for_each(|(tag, _)| senders[usize::from(tag)] |= 1 << position);
            }
        }
        Self { peers, messages, senders }
    }

    /// The records of one topic from one cell of a line.
    pub fn from<T: Word>(&self, side: Side, position: Position, topic: Topic<T>) -> impl Iterator<Item = T> {
        self.runs(side, position, topic).flat_map(|run| run.chunks_exact(T::BYTES).map(bytemuck::pod_read_unaligned))
    }

    /// The same in place, of packed records that were sent one after another.
    pub fn slice_from<T: Word>(&self, side: Side, position: Position, topic: Topic<T>) -> &[T] {
        self.runs(side, position, topic).next().map_or(&[], bytemuck::cast_slice)
    }

    fn runs<T: Word>(&self, side: Side, position: Position, topic: Topic<T>) -> impl Iterator<Item = &[u8]> {
        let has_any = (self.senders[usize::from(topic.tag(side))] >> position) & 1 == 1;
        let message = if has_any { &self.messages[self.peers.0[side][usize::from(position)]][..] } else { &[] };
        runs_of(message).filter(move |&(tag, _)| tag == topic.tag(side)).map(|(_, run)| run)
    }

    /// Those from the whole line, each with its sender. Every cell of the line reads a broadcast in the same order.
    pub fn with_senders<T: Word>(&self, side: Side, topic: Topic<T>) -> impl Iterator<Item = (Position, T)> {
        let positions = bits(self.senders[usize::from(topic.tag(side))]).map(|at| at as Position);
        positions.flat_map(move |position| self.from(side, position, topic).map(move |record| (position, record)))
    }

    pub fn read<T: Word>(&self, side: Side, topic: Topic<T>) -> impl Iterator<Item = T> {
        self.with_senders(side, topic).map(|(_, record)| record)
    }
}

#[derive(Default)]
struct Runs {
    bytes: Vec<u8>,
    /// Where the last run begins.
    last: usize,
}

impl Runs {
    #[inline]
    fn push(&mut self, tag: u8, record: &[u8]) {
        if self.bytes.capacity() - self.bytes.len() < HEAD_BYTES + record.len() {
            // Doubling a long message would waste too much of a cell's room.
            let len = self.bytes.len();
            self.bytes.reserve_exact(HEAD_BYTES + record.len() + (len / 8).max(len.min(1024)) + 128);
        }
        if self.bytes.get(self.last) != Some(&tag) {
            self.last = self.bytes.len();
            self.bytes.extend([tag, 0, 0, 0, 0]);
        }
        self.bytes.extend_from_slice(record);
        let len = (self.bytes.len() - self.last - HEAD_BYTES) as u32;
        self.bytes[self.last + 1..self.last + HEAD_BYTES].copy_from_slice(&len.to_le_bytes());
    }
}

/// What a cell will say in one exchange. Changing the topic costs five bytes, so write one at a time.
pub struct Outbox<'a> {
    peers: &'a Peers,
    to_one: Vec<Runs>,
    to_line: [Runs; 2],
    /// What has been sent to each position of each line alone.
    sent_bytes: [Vec<usize>; 2],
}

impl<'a> Outbox<'a> {
    pub fn new(peers: &'a Peers) -> Self {
        let to_one = (0..peers.count()).map(|_| Runs::default()).collect();
        Self { peers, to_one, to_line: Default::default(), sent_bytes: peers.0.each_ref().map(|it| vec![0; it.len()]) }
    }

    /// The most bytes that any cell of a line will get along it.
    pub fn fullest(&self, side: Side) -> usize {
        self.to_line[side].bytes.len() + self.sent_bytes[side].iter().max().unwrap_or(&0)
    }

    #[inline]
    pub fn send<T: Word>(&mut self, side: Side, position: Position, topic: Topic<T>, record: T) {
        self.sent_bytes[side][usize::from(position)] += T::BYTES;
        self.to_one[self.peers.0[side][usize::from(position)]].push(topic.tag(side), bytemuck::bytes_of(&record));
    }

    /// Sends a record to every cell of a line, this one included.
    #[inline]
    pub fn broadcast<T: Word>(&mut self, side: Side, topic: Topic<T>, record: T) {
        self.to_line[side].push(topic.tag(side), bytemuck::bytes_of(&record));
    }

    /// One message for each peer. Those who get only the broadcasts share their bytes.
    pub fn finish(self) -> Vec<Bytes> {
        let broadcasts = self.to_line.map(|runs| Bytes::from(runs.bytes));
        let message = |(peer, Runs { mut bytes, .. })| {
            let lines = || Side::BOTH.into_iter().filter(|&side| self.peers.0[side].contains(&peer));
            if bytes.is_empty() && lines().count() == 1 {
                return lines().map(|side| broadcasts[side].clone()).next().expect("there is one");
            }
            bytes.reserve_exact(lines().map(|side| broadcasts[side].len()).sum());
            lines().for_each(|side| bytes.extend_from_slice(&broadcasts[side]));
            bytes.into()
        };
        self.to_one.into_iter().enumerate().map(message).collect()
    }
}
