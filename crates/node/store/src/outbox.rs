//! The messages that a cell or a relay has sent, kept so that any of them can be asked for again.
//!
//! Each stamp is one record: the length and checksum of its head, the head, and the bodies. What several bodies begin
//! or end with, such as a broadcast to a row, is stored once. There is a file for each stretch between checkpoints, which is
//! dropped whole. The log bounds the total, by refusing writes when the stable checkpoint falls too far behind.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use roundhouse_environment::Disk;
use roundhouse_model::Batch;
use roundhouse_protocol::{Message, Resent, Stamp};
use serde::{Deserialize, Serialize};

use crate::buffered::Buffered;
use crate::damaged;

/// Only one record in this many is indexed, so that memory hardly grows while checkpoints are held up.
const RECORDS_PER_MARK: u64 = 32;
const PREFIX_BYTES: u64 = 8;
const HEAD_BYTES_MAX: u32 = 64 << 10;
/// Bodies are compared, and share their beginnings or their ends, in pieces of this size.
const PIECE_BYTES: usize = 64;
/// A body that could share less than this part is stored whole, so that the next ones can share more with it.
const SHARED_PART_MIN: u32 = 8;

/// One sender's messages. It has one writer, and serves readers meanwhile.
pub struct Outbox {
    disk: Arc<dyn Disk>,
    index: Mutex<Index>,
}

#[derive(Default)]
struct Index {
    segments: VecDeque<Segment>,
    newest: Option<Stamp>,
    is_sealed: bool,
}

struct Segment {
    file: Arc<Buffered>,
    marks: Vec<(Stamp, u64)>,
    records: u64,
    end: u64,
}

#[derive(Serialize, Deserialize)]
struct Head {
    stamp: Stamp,
    bodies_bytes: u32,
    slots: Vec<Slot>,
}

/// Where one receiver's body lies among the record's bodies.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Slot {
    /// Its beginning and its end. One of them may be part of an earlier body.
    spans: [Span; 2],
    /// Of the whole body.
    checksum: u32,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Span {
    offset: u32,
    len: u32,
}

impl Outbox {
    /// An empty outbox.
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, index: Mutex::default() }
    }

    /// Keeps one body for each receiver, and returns them as messages. After an error the outbox must be dropped.
    pub fn append(&self, stamp: Stamp, bodies: Vec<Bytes>) -> io::Result<Vec<Message>> {
        let (head, parts) = lay_out(stamp, &bodies);
        let head_bytes = postcard::to_stdvec(&head).expect("a head is plain data");
        let record_bytes = PREFIX_BYTES + head_bytes.len() as u64 + u64::from(head.bodies_bytes);

        let (file, is_new) = self.open_file()?;
        let prefix = u64::from(crc32fast::hash(&head_bytes)) << 32 | head_bytes.len() as u64;
        [&prefix.to_le_bytes(), &head_bytes[..]].into_iter().chain(parts).try_for_each(|part| file.append(part))?;

        self.index.lock().add(stamp, record_bytes, is_new.then_some(file));
        let messages = bodies.into_iter().zip(head.slots);
        Ok(messages.map(|(body, slot)| Message { stamp, checksum: slot.checksum, body }).collect())
    }

    /// The file to append to, and whether it is a new one.
    fn open_file(&self) -> io::Result<(Arc<Buffered>, bool)> {
        let index = self.index.lock();
        let (last, is_sealed) = (index.segments.back().map(|segment| segment.file.clone()), index.is_sealed);
        drop(index);
        match last {
            Some(last) if !is_sealed => return Ok((last, false)),
            Some(last) => last.finish()?,
            None => {}
        }
        Ok((Arc::new(Buffered::new(self.disk.scratch()?)), true))
    }

    /// Notes that the job just finished has a checkpoint, so that all before it can be dropped together.
    pub fn seal(&self) {
        self.index.lock().is_sealed = true;
    }

    /// The size of its files.
    pub fn len_bytes(&self) -> u64 {
        self.index.lock().segments.iter().map(|segment| segment.end).sum()
    }

    /// The stamp of the last messages sent.
    pub fn newest(&self) -> Option<Stamp> {
        self.index.lock().newest
    }

    /// Whether [`Outbox::trim`] would drop anything.
    pub fn can_trim(&self, stable: Batch) -> bool {
        self.index.lock().needless_count(stable) > 0
    }

    /// Drops the messages of the jobs through `stable`, which nobody will replay.
    pub fn trim(&self, stable: Batch) {
        let mut index = self.index.lock();
        let needless = index.needless_count(stable);
        let dropped: Vec<_> = index.segments.drain(..needless).collect();
        // Freeing a large file takes time, which readers should not spend waiting for the lock.
        drop(index);
        drop(dropped);
    }

    /// The messages to the `receiver`th receiver from `start` on: at least one if there is one, and then what fits.
    pub fn read(&self, receiver: usize, start: Stamp, bytes_max: usize) -> io::Result<Resent> {
        let (newest, stretches) = self.index.lock().stretches_from(start);
        let mut messages = Vec::new();
        let mut total_bytes = 0;
        for (file, mut unread) in stretches {
            while !unread.is_empty() {
                let (head, bodies_at) = read_head(&file, unread.start)?;
                unread.start = bodies_at + u64::from(head.bodies_bytes);
                let Some(slot) = head.slots.get(receiver).filter(|_| head.stamp >= start) else { continue };
                total_bytes += (slot.spans[0].len + slot.spans[1].len) as usize + size_of::<Message>();
                if total_bytes > bytes_max && !messages.is_empty() {
                    return Ok(Resent::new(messages, newest));
                }
                let body = read_checked(&file, bodies_at, &slot.spans, slot.checksum)?;
                messages.push(Message { stamp: head.stamp, checksum: slot.checksum, body: body.into() });
            }
        }
        Ok(Resent::new(messages, newest))
    }
}

type Stretch = (Arc<Buffered>, std::ops::Range<u64>);

impl Index {
    fn add(&mut self, stamp: Stamp, record_bytes: u64, new_file: Option<Arc<Buffered>>) {
        assert!(Some(stamp) > self.newest, "messages are sent in order");
        self.segments.extend(new_file.map(|file| Segment { file, marks: Vec::new(), records: 0, end: 0 }));
        let segment = self.segments.back_mut().expect("a segment is open");
        if segment.records.is_multiple_of(RECORDS_PER_MARK) {
            segment.marks.push((stamp, segment.end));
        }
        segment.records += 1;
        segment.end += record_bytes;
        (self.newest, self.is_sealed) = (Some(stamp), false);
    }

    fn needless_count(&self, stable: Batch) -> usize {
        self.segments.iter().skip(1).take_while(|next| next.marks[0].0.after <= stable).count()
    }

    fn stretches_from(&self, start: Stamp) -> (Option<Stamp>, Vec<Stretch>) {
        let is_kept = self.segments.front().is_some_and(|oldest| oldest.marks[0].0.after <= start.after);
        if !is_kept || Some(start) > self.newest {
            return (self.newest, Vec::new());
        }
        let first = self.segments.partition_point(|segment| segment.marks[0].0 <= start).saturating_sub(1);
        let stretch = |segment: &Segment| {
            let mark = segment.marks.partition_point(|&(stamp, _)| stamp <= start).saturating_sub(1);
            (segment.file.clone(), segment.marks[mark].1..segment.end)
        };
        (self.newest, self.segments.range(first..).map(stretch).collect())
    }
}

/// Gives each body a slot, and lists the bytes to store.
fn lay_out(stamp: Stamp, bodies: &[Bytes]) -> (Head, Vec<&[u8]>) {
    let mut head = Head { stamp, bodies_bytes: 0, slots: Vec::with_capacity(bodies.len()) };
    let (mut parts, mut whole) = (Vec::with_capacity(bodies.len()), Vec::<(&[u8], u32)>::new());
    for body in bodies {
        let mut earlier = bodies.iter().zip(&head.slots);
        if let Some((_, &slot)) = earlier.find(|(other, _)| std::ptr::eq(&other[..], &body[..])) {
            head.slots.push(slot);
            continue;
        }
        let shares = whole.iter().flat_map(|&(other, offset)| common_ends(body, other, offset));
        let worthwhile = shares.filter(|(span, _)| span.len >= body.len() as u32 / SHARED_PART_MIN);
        let (shared, is_end) = worthwhile.max_by_key(|(span, _)| span.len).unwrap_or_default();
        let part = if is_end { &body[..body.len() - shared.len as usize] } else { &body[shared.len as usize..] };
        let own = Span { offset: head.bodies_bytes, len: part.len() as u32 };
        whole.extend((shared.len == 0).then_some((part, own.offset)));
        let spans = if is_end { [own, shared] } else { [shared, own] };
        head.slots.push(Slot { spans, checksum: crc32fast::hash(body) });
        head.bodies_bytes += own.len;
        parts.push(part);
    }
    (head, parts)
}

/// The parts of `stored`, which lies at `offset`, that `body` begins and ends with too. Each says whether it is the end.
fn common_ends(body: &[u8], stored: &[u8], offset: u32) -> [(Span, bool); 2] {
    fn common_bytes<'a>(pieces: impl Iterator<Item = (&'a [u8; PIECE_BYTES], &'a [u8; PIECE_BYTES])>) -> u32 {
        (pieces.take_while(|(one, other)| one == other).count() * PIECE_BYTES) as u32
    }
    let beginning = common_bytes(body.as_chunks().0.iter().zip(stored.as_chunks().0));
    let end = common_bytes(body.as_rchunks().1.iter().rev().zip(stored.as_rchunks().1.iter().rev()));
    [(Span { offset, len: beginning }, false), (Span { offset: offset + stored.len() as u32 - end, len: end }, true)]
}

/// The head of the record at `offset`, and where its bodies start.
fn read_head(file: &Buffered, offset: u64) -> io::Result<(Head, u64)> {
    let mut prefix = [0; PREFIX_BYTES as usize];
    file.read_at(offset, &mut prefix)?;
    let prefix = u64::from_le_bytes(prefix);
    let (len, checksum) = ((prefix as u32).min(HEAD_BYTES_MAX), (prefix >> 32) as u32);
    let head = read_checked(file, offset + PREFIX_BYTES, &[Span { offset: 0, len }], checksum)?;
    let head = postcard::from_bytes(&head).map_err(|_| damaged("the outbox"))?;
    Ok((head, offset + PREFIX_BYTES + u64::from(len)))
}

/// The bytes of `spans`, which count from `base`, one after another.
fn read_checked(file: &Buffered, base: u64, spans: &[Span], checksum: u32) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; spans.iter().map(|span| span.len as usize).sum()];
    let mut unfilled = &mut bytes[..];
    for span in spans {
        let part = unfilled.split_off_mut(..span.len as usize).expect("there is room for all");
        file.read_at(base + u64::from(span.offset), part)?;
    }
    if crc32fast::hash(&bytes) == checksum { Ok(bytes) } else { Err(damaged("the outbox")) }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use roundhouse_protocol::Stage;
    use roundhouse_sim_machine::SimDisk;

    use super::*;

    const STAMP: Stamp = Stamp { after: Batch(3), stage: Stage::Page(0) };

    fn body(broadcast: u8, broadcast_bytes: usize, own: &[u8]) -> Bytes {
        [&vec![broadcast; broadcast_bytes], own].concat().into()
    }

    #[test]
    fn the_broadcasts_of_a_row_and_a_column_are_stored_once_each() {
        let bodies = [(1, b"a"), (2, b"b"), (2, b"c"), (1, b"d"), (2, b"e")].map(|(line, own)| body(line, 640, own));
        assert_eq!(lay_out(STAMP, &bodies).0.bodies_bytes, 2 * 640 + 5);
    }

    #[test]
    fn broadcasts_that_follow_each_receivers_own_part_and_end_alike_are_stored_once() {
        let message = |line, own: &[u8]| Bytes::from([own, &[line; 640], &[0; PIECE_BYTES]].concat());
        let bodies = [message(1, b"a"), message(2, b"bb"), message(2, b"c"), message(1, b"ddd"), message(2, b"")];
        assert_eq!(lay_out(STAMP, &bodies).0.bodies_bytes, 2 * (640 + PIECE_BYTES as u32) + 7);
    }

    proptest! {
        #[test]
        fn bodies_come_back_whatever_they_share(
            shapes in prop::collection::vec((0..2_u8, 0..300_usize, prop::collection::vec(0..2_u8, 0..100)), 1..9),
        ) {
            let mut bodies: Vec<_> = shapes.iter().map(|(line, bytes, own)| body(*line, *bytes, own)).collect();
            bodies.extend(bodies.clone().iter().map(|body| Bytes::from_iter(body.iter().rev().copied())));
            bodies.extend_from_within(..);
            let outbox = Outbox::new(SimDisk::new(0).mount());
            let messages = outbox.append(STAMP, bodies.clone()).unwrap();
            for (receiver, (message, body)) in messages.into_iter().zip(bodies).enumerate() {
                prop_assert_eq!((&message.body, message.checksum), (&body, crc32fast::hash(&body)));
                prop_assert_eq!(outbox.read(receiver, STAMP, usize::MAX).unwrap().messages, [message]);
            }
        }

        #[test]
        fn a_damaged_record_is_an_error_and_never_another_message(place: prop::sample::Index, flip in 1..=255_u8) {
            let disk = SimDisk::new(0).mount();
            let outbox = Outbox::new(disk.clone());
            // Every stored byte is part of the second message.
            outbox.append(STAMP, vec![body(1, PIECE_BYTES, b""), body(1, PIECE_BYTES, b"a letter")]).unwrap();
            prop_assert_eq!(outbox.read(1, STAMP, usize::MAX).unwrap().messages.len(), 1);
            {
                let Segment { file, end, .. } = &mut outbox.index.lock().segments[0];
                let mut bytes = vec![0; *end as usize];
                file.read_at(0, &mut bytes).unwrap();
                *place.get_mut(&mut bytes) ^= flip;
                *file = Arc::new(Buffered::new(disk.scratch().unwrap()));
                file.append(&bytes).unwrap();
            }
            prop_assert!(outbox.read(1, STAMP, usize::MAX).is_err());
        }
    }
}
