//! Mail between all cells of a grid: runs of plain records, each under a topic.
//!
//! A cell takes only so many bytes from each other one in a round. What is over waits for the next, and all cells stay in their
//! phase until none has more. So no inbox can outgrow its share, however the records are addressed.

use std::marker::PhantomData;

use bytes::Bytes;
use roundhouse_model::CellId;

use crate::layout::{Layout, Side};
use crate::word::Word;

/// A run begins with its topic and side (1), and its length in bytes (2).
const HEAD_BYTES: usize = 3;
/// A letter is cut only between runs, so they are short.
const RUN_BYTES_MAX: usize = 512;

/// A kind of record. All are listed in `records`.
#[derive(Clone, Copy)]
pub struct Topic<T>(u8, PhantomData<T>);

impl<T> Topic<T> {
    pub const fn new(number: u8) -> Self {
        Self(number, PhantomData)
    }
}

/// Some records that one cell has sent.
#[derive(Clone, Copy)]
pub struct Run<'a> {
    pub from: CellId,
    /// That of the vertices which the records are about, if they are about one each.
    pub side: Side,
    topic: u8,
    bytes: &'a [u8],
}

impl<'a> Run<'a> {
    /// Its records if it is of that topic, and otherwise none.
    #[inline]
    pub fn of<T: Word>(self, topic: Topic<T>) -> impl Iterator<Item = T> + Clone + 'a {
        let bytes = if self.topic == topic.0 { self.bytes } else { &[] };
        bytes.chunks_exact(T::BYTES).map(bytemuck::pod_read_unaligned)
    }
}

/// Whether the sender of a message has more to say in this phase.
pub fn has_more(message: &Bytes) -> bool {
    message.last() == Some(&1)
}

/// The runs of one message, in the order in which they were written.
pub fn runs(from: CellId, message: &[u8]) -> impl Iterator<Item = Run<'_>> {
    let mut rest = message;
    std::iter::from_fn(move || {
        let (&[tag, low, high], after) = rest.split_first_chunk::<HEAD_BYTES>()?;
        let bytes;
        (bytes, rest) = after.split_at(u16::from_le_bytes([low, high]).into());
        Some(Run { from, side: Side::BOTH[usize::from(tag % 2)], topic: tag / 2, bytes })
    })
}

#[derive(Default)]
struct Letter {
    bytes: Vec<u8>,
    /// Where the last run begins, if it may still grow.
    last: Option<usize>,
}

/// What a cell has yet to send in this phase.
pub struct Post {
    layout: Layout,
    letters: Vec<Letter>,
    /// The most that goes to one cell in a round.
    letter_bytes_max: usize,
    bytes: usize,
    has_written: bool,
}

impl Post {
    /// For inboxes of about `inbox_bytes`.
    pub fn new(layout: Layout, inbox_bytes: u64) -> Self {
        let letters = Vec::from_iter(layout.grid.cells().map(|_| Letter::default()));
        let letter_bytes_max = (inbox_bytes as usize / letters.len()).max(2 * RUN_BYTES_MAX);
        Self { layout, letters, letter_bytes_max, bytes: 0, has_written: false }
    }

    /// Whether a cell would get some more records in this round. What can wait is sent only then.
    #[inline]
    pub fn has_room(&self, to: CellId) -> bool {
        self.letters[to.index()].bytes.len() * 4 < self.letter_bytes_max * 3
    }

    /// Whether that holds for all cells of a vertex's line.
    pub fn has_room_along(&self, side: Side, vertex: u64) -> bool {
        self.layout.cells_of(side, self.layout.line(side, vertex)).all(|cell| self.has_room(cell))
    }

    /// Whether all letters together are as long as one round takes. What cannot wait for a later phase then waits for a later round.
    pub fn is_full(&self) -> bool {
        self.bytes * 4 >= self.letter_bytes_max * self.letters.len() * 3
    }

    /// Whether nothing has been written since this was last asked.
    pub fn take_silence(&mut self) -> bool {
        !std::mem::take(&mut self.has_written)
    }

    #[inline]
    pub fn send<T: Word>(&mut self, to: CellId, topic: Topic<T>, record: T) {
        self.send_about(Side::Left, to, topic, record);
    }

    /// Sends a record about a vertex of one `side`.
    #[inline]
    pub fn send_about<T: Word>(&mut self, side: Side, to: CellId, topic: Topic<T>, record: T) {
        let (Letter { bytes, last }, tag) = (&mut self.letters[to.index()], 2 * topic.0 + side as u8);
        if bytes.capacity() - bytes.len() <= HEAD_BYTES + T::BYTES {
            // Doubling a long letter would waste too much of a cell's room.
            bytes.reserve_exact(HEAD_BYTES + T::BYTES + (bytes.len() / 4).max(256));
        }
        let start = match *last {
            Some(start) if bytes[start] == tag && bytes.len() - start + T::BYTES <= RUN_BYTES_MAX => start,
            _ => {
                bytes.extend([tag, 0, 0]);
                *last.insert(bytes.len() - HEAD_BYTES)
            }
        };
        bytes.extend_from_slice(bytemuck::bytes_of(&record));
        let len = (bytes.len() - start - HEAD_BYTES) as u16;
        bytes[start + 1..start + HEAD_BYTES].copy_from_slice(&len.to_le_bytes());
        self.has_written = true;
        self.bytes += T::BYTES + HEAD_BYTES;
    }

    /// Sends a record to every cell of a vertex's line.
    pub fn send_along<T: Word>(&mut self, side: Side, vertex: u64, topic: Topic<T>, record: T) {
        let layout = self.layout;
        layout.cells_of(side, layout.line(side, vertex)).for_each(|cell| self.send_about(side, cell, topic, record));
    }

    pub fn send_home<T: Word>(&mut self, side: Side, vertex: u64, topic: Topic<T>, record: T) {
        self.send_about(side, self.layout.home(side, vertex), topic, record);
    }

    pub fn send_all<T: Word>(&mut self, topic: Topic<T>, record: T) {
        self.layout.grid.cells().for_each(|cell| self.send(cell, topic, record));
    }

    /// One round's message for each cell. The sender `has_more` to write, or not.
    pub fn take(&mut self, has_more: bool) -> Vec<Bytes> {
        let most = self.letter_bytes_max;
        let has_more = has_more || self.letters.iter().any(|letter| letter.bytes.len() > most);
        let message = |letter: &mut Letter| {
            let mut bytes = std::mem::take(letter).bytes;
            if bytes.len() > most {
                let ends = runs(CellId(0), &bytes).scan(0, |end, run| {
                    *end += HEAD_BYTES + run.bytes.len();
                    Some(*end)
                });
                let end = ends.take_while(|&end| end <= most).last().expect("a run fits a letter");
                let first = bytes.drain(..end).chain([has_more.into()]).collect::<Vec<u8>>();
                letter.bytes = bytes;
                return first.into();
            }
            bytes.push(has_more.into());
            bytes.into()
        };
        let messages = self.letters.iter_mut().map(message).collect();
        self.bytes = self.letters.iter().map(|letter| letter.bytes.len()).sum();
        messages
    }
}
