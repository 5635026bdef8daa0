//! Messages as runs of fixed-size records, with a cap on every channel.
//!
//! A *channel* joins a cell to one cell of its row or column, itself included. A message is the records broadcast to the
//! line followed by those addressed to the peer, in runs of one kind: a tag, a length, and the records. A broadcast
//! that is too large to copy for each peer takes the addressed runs along in *envelopes*, which only their peer opens.

use bytemuck::{bytes_of, pod_read_unaligned};
use bytes::Bytes;

use crate::layout::{Layout, Position, Side};
use crate::word::Word;

const RUN_HEAD_BYTES: usize = 5;
/// The kind of a run that holds a position, and then the runs for the cell there.
const ENVELOPE: u8 = 127;
/// What a step still adds to its last broadcast: a tally, and the heads of a few runs.
const TAIL_BYTES: usize = 512;

/// Most messages are small, and growing them bit by bit would cost more than filling them.
const GROWTH_BYTES_MIN: usize = 256;
const DOUBLED_BYTES_MAX: usize = 2048;

/// Something that travels in messages.
pub(crate) trait Record: Word {
    /// Tells it from the other records. Below 127.
    const KIND: u8;
}

/// A cell's message to itself serves both its lines, so a run says which line it is for.
fn tag<T: Record>(side: Side) -> u8 {
    (T::KIND << 1) | side as u8
}

#[derive(Default)]
struct Runs {
    bytes: Vec<u8>,
    /// Where the last run's head is.
    head: usize,
}

impl Runs {
    #[inline]
    fn push<T: Record>(&mut self, side: Side, record: T) {
        if self.bytes.capacity() - self.bytes.len() < RUN_HEAD_BYTES + T::BYTES {
            self.grow(RUN_HEAD_BYTES + T::BYTES);
        }
        if self.bytes.get(self.head) != Some(&tag::<T>(side)) {
            self.head = self.bytes.len();
            self.bytes.push(tag::<T>(side));
            self.bytes.extend([0; RUN_HEAD_BYTES - 1]);
        }
        self.bytes.extend_from_slice(bytes_of(&record));
        let run_bytes = (self.bytes.len() - self.head - RUN_HEAD_BYTES) as u32;
        self.bytes[self.head + 1..self.head + RUN_HEAD_BYTES].copy_from_slice(bytes_of(&run_bytes));
    }

    /// Doubles only while it is small, as that would need twice the cap.
    #[cold]
    fn grow(&mut self, bytes: usize) {
        let len = self.bytes.len();
        self.bytes.reserve_exact(bytes + len.clamp(GROWTH_BYTES_MIN, DOUBLED_BYTES_MAX).max(len / 4));
    }
}

struct LineOutbox {
    broadcast: Runs,
    /// How much of the start of the broadcast is for the other cells only.
    told_bytes: usize,
    addressed: Vec<Runs>,
    addressed_bytes_max: usize,
    channel_bytes: usize,
}

impl LineOutbox {
    fn envelope_bytes(&self) -> usize {
        self.addressed.iter().map(|runs| RUN_HEAD_BYTES + 1 + runs.bytes.len()).sum()
    }

    /// One message for each cell of the line. Peers that get the same share their bytes.
    fn finish(mut self, side: Side, here: Position) -> Vec<Bytes> {
        if self.broadcast.bytes.len() > self.channel_bytes {
            self.broadcast.bytes.reserve_exact(self.envelope_bytes());
            let bytes = &mut self.broadcast.bytes;
            for (to, runs) in (0..).zip(&mut self.addressed).filter(|(_, runs)| !runs.bytes.is_empty()) {
                bytes.push((ENVELOPE << 1) | side as u8);
                bytes.extend((1 + runs.bytes.len() as u32).to_le_bytes());
                bytes.push(to);
                bytes.extend(std::mem::take(&mut runs.bytes));
            }
        }
        // Shrinking may copy, and a whole quota of news has no room for that.
        if self.told_bytes <= self.broadcast.bytes.capacity() / 2 {
            self.broadcast.bytes.shrink_to_fit();
        }
        let broadcast = Bytes::from(self.broadcast.bytes);
        let message = |(to, runs): (Position, Runs)| {
            let shared = broadcast.slice(if to == here { self.told_bytes } else { 0 }..);
            if runs.bytes.is_empty() { shared } else { join(&shared, &runs.bytes) }
        };
        (0..).zip(self.addressed).map(message).collect()
    }
}

/// The messages of one step, in the making.
pub struct Outbox {
    lines: [LineOutbox; 2],
}

impl Outbox {
    /// An outbox with which no peer hears more than `line_bytes` from either of its lines.
    pub fn new(layout: &Layout, line_bytes: usize) -> Self {
        let line = |side| LineOutbox {
            broadcast: Runs::default(),
            told_bytes: 0,
            addressed: (0..layout.line_len(side)).map(|_| Runs::default()).collect(),
            addressed_bytes_max: 0,
            channel_bytes: line_bytes / layout.line_len(side),
        };
        Self { lines: Side::BOTH.map(line) }
    }

    pub fn line_bytes(&self) -> usize {
        self.lines[0].channel_bytes * self.lines[0].addressed.len()
    }

    /// How many more records of type `T` the channel to `to` takes.
    #[inline]
    pub fn room<T: Record>(&self, side: Side, to: Position) -> usize {
        let line = &self.lines[side];
        let used = line.broadcast.bytes.len() + line.addressed[usize::from(to)].bytes.len();
        line.channel_bytes.saturating_sub(used + RUN_HEAD_BYTES) / T::BYTES
    }

    /// How many more records of type `T` every channel of the line takes.
    #[inline]
    pub fn broadcast_room<T: Record>(&self, side: Side) -> usize {
        let line = &self.lines[side];
        let used = line.broadcast.bytes.len() + line.addressed_bytes_max;
        line.channel_bytes.saturating_sub(used + RUN_HEAD_BYTES) / T::BYTES
    }

    /// Whether every channel of the line takes one more `T`.
    #[inline]
    pub fn can_broadcast<T: Record>(&self, side: Side) -> bool {
        self.broadcast_room::<T>(side) > 0
    }

    /// Sends `record` if its channel has room, and says whether it had.
    #[inline]
    pub fn offer<T: Record>(&mut self, side: Side, to: Position, record: T) -> bool {
        let fits = self.room::<T>(side, to) > 0;
        if fits {
            self.send(side, to, record);
        }
        fits
    }

    /// Sends `record` to one cell of a line. The caller answers for the room.
    #[inline]
    pub fn send<T: Record>(&mut self, side: Side, to: Position, record: T) {
        let line = &mut self.lines[side];
        let runs = &mut line.addressed[usize::from(to)];
        runs.push(side, record);
        line.addressed_bytes_max = line.addressed_bytes_max.max(runs.bytes.len());
    }

    /// Sends `record` to every cell of a line. The caller answers for the room.
    #[inline]
    pub fn broadcast<T: Record>(&mut self, side: Side, record: T) {
        let line = &mut self.lines[side];
        if line.broadcast.head < line.told_bytes {
            // The sender does not get that run, so this record must begin another.
            line.broadcast.head = line.told_bytes;
        }
        line.broadcast.push(side, record);
    }

    /// Sends `record` to every other cell of a line, before any broadcast. The caller answers for the room.
    #[inline]
    pub fn tell_others<T: Record>(&mut self, side: Side, record: T) {
        let line = &mut self.lines[side];
        assert_eq!(line.told_bytes, line.broadcast.bytes.len(), "a broadcast has gone first");
        if line.addressed.len() > 1 {
            line.broadcast.push(side, record);
            line.told_bytes = line.broadcast.bytes.len();
        }
    }

    /// Makes room for a great broadcast at once, as growing bit by bit would need the room twice.
    pub fn reserve_broadcast(&mut self, side: Side, bytes: usize) {
        self.lines[side].broadcast.bytes.reserve_exact(bytes + TAIL_BYTES);
    }

    /// The same for [`Outbox::tell_others`] in both lines, and for the envelopes of what has been sent so far.
    pub fn reserve_for_others(&mut self, bytes: usize) {
        for line in self.lines.iter_mut().filter(|line| line.addressed.len() > 1) {
            line.broadcast.bytes.reserve_exact(bytes + line.envelope_bytes() + TAIL_BYTES);
        }
    }

    /// The same for a great message to one cell.
    pub fn reserve(&mut self, side: Side, to: Position, bytes: usize) {
        self.lines[side].addressed[usize::from(to)].bytes.reserve_exact(bytes + 4 * RUN_HEAD_BYTES + size_of::<u64>());
    }

    /// The memory that it holds.
    pub fn bytes(&self) -> usize {
        let runs = self.lines.iter().flat_map(|line| line.addressed.iter().chain([&line.broadcast]));
        runs.map(|runs| runs.bytes.capacity()).sum()
    }

    /// One message for each cell of the cross, in order.
    pub fn finish(self, here: [Position; 2]) -> Vec<Bytes> {
        let [row, column] = self.lines;
        let [mut row, mut column] = [row.finish(Side::Left, here[0]), column.finish(Side::Right, here[1])];
        let [in_row, in_column] = here.map(usize::from);
        row[in_row] = join(&row[in_row], &column[in_column]);
        column.splice(in_column..=in_column, row);
        column
    }
}

fn join(first: &[u8], second: &[u8]) -> Bytes {
    [first, second].concat().into()
}

/// The messages of one exchange.
pub struct Inbox {
    lines: [Vec<Bytes>; 2],
    here: [Position; 2],
}

impl Inbox {
    /// Sorts the messages of the cross into lines. Before the first exchange there are none.
    pub fn new(layout: &Layout, here: [Position; 2], mut messages: Vec<Bytes>) -> Self {
        if messages.is_empty() {
            return Self { lines: Default::default(), here };
        }
        let [in_row, in_column] = here.map(usize::from);
        let own = messages[in_column + in_row].clone();
        let row = messages.splice(in_column..in_column + layout.line_len(Side::Left), [own]).collect();
        Self { lines: [row, messages], here }
    }

    /// The memory that it holds.
    pub fn bytes(&self) -> usize {
        let own_bytes = self.lines[Side::Left].get(usize::from(self.here[Side::Left])).map_or(0, Bytes::len);
        self.lines.iter().flatten().map(Bytes::len).sum::<usize>() - own_bytes
    }

    /// The records of one kind from one line, with their senders, in the senders' order.
    pub fn with_senders<T: Record>(&self, side: Side) -> impl Iterator<Item = (Position, T)> {
        let runs = self.runs::<T>(side);
        runs.flat_map(|(sender, run)| {
            run.chunks_exact(T::BYTES).map(move |record| (sender, pod_read_unaligned(record)))
        })
    }

    /// The records of one kind from one line, in the senders' order.
    pub fn records<T: Record>(&self, side: Side) -> impl Iterator<Item = T> {
        self.with_senders(side).map(|(_, record)| record)
    }

    /// The same as a list that takes no more room than it needs.
    pub fn collect<T: Record>(&self, side: Side) -> Vec<T> {
        let mut records = Vec::with_capacity(self.count::<T>(side));
        records.extend(self.records::<T>(side));
        records
    }

    pub fn count<T: Record>(&self, side: Side) -> usize {
        self.runs::<T>(side).map(|(_, run)| run.len() / T::BYTES).sum()
    }

    fn runs<T: Record>(&self, side: Side) -> impl Iterator<Item = (Position, &[u8])> {
        (0..).zip(&self.lines[side]).flat_map(move |(sender, message)| {
            let mut rest = &message[..];
            let runs = std::iter::from_fn(move || {
                let head = rest.split_off(..RUN_HEAD_BYTES)?;
                let is_opened = head[0] == (ENVELOPE << 1) | side as u8 && rest[0] == self.here[side];
                Some((
                    head[0],
                    rest.split_off(..if is_opened { 1 } else { pod_read_unaligned::<u32>(&head[1..]) as usize })?,
                ))
            });
            runs.filter(move |&(found, _)| found == tag::<T>(side)).map(move |(_, run)| (sender, run))
        })
    }
}
