//! Updates as they lie in the log and travel to the cells: packed, in the client's order, each tagged with a lane.
//!
//! The gateway tags an update once. After that the log and the relays pick out a cell's updates by tag alone, knowing
//! nothing of measures. Filtering keeps the order, so a vertex's deletion is stored once however many cells need it.
//!
//! A record is its lane (2 bytes), its operation (1, or 2 for a rare one), `src` (8), and then `dst` (8), a weight (4) and an owner (8)
//! where it has them.
//! Edges mostly come and go a vertex at a time, so an end that is the same as in the record before is left out.
//! A piece of a name has its text before its id, and that id counts as the last end of its side. A short name has only its
//! flags, its length and its text, so that a request of those is not several times its body.

use std::hint::select_unpredictable;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::name::is_of_dst;
use crate::{Op, Update, fnv};

const HEAD_BYTES: usize = 3;
/// Set in the operation's byte when a weight other than 1 follows.
const WEIGHTED: u8 = 0x80;
/// Set there when `src`, or `dst`, is the last one that was written.
const SAME_SRC: u8 = 0x40;
const SAME_DST: u8 = 0x20;
/// Set there when an owner other than 0 follows.
const OWNED: u8 = 0x10;
const OP_BITS: u8 = 0x0f;
/// These bits say that the next byte has the operation's code, as it is this or higher.
const RARE_OP: u8 = OP_BITS;
const RECORD_BYTES_MAX: usize = HEAD_BYTES + 1 + 8 + 8 + 4 + 8;
/// A piece of a name has its weight and `dst` up to here.
const NAME_HEAD_BYTES: usize = HEAD_BYTES + 1 + 4 + 8;
/// Set in the operation's byte of a name that lies in its weight and `dst`, and whose id is its [`fnv`].
const SHORT_NAME: u8 = SAME_DST;
const SHORT_NAME_BYTES_MAX: usize = 3 + 8;
/// Its text starts here.
const SHORT_HEAD_BYTES: usize = HEAD_BYTES + 3;
const SIFTED_AT_ONCE: usize = 128;
/// A *plain* record inserts or deletes an edge of weight 1 at the last `src`.
const PLAIN_BYTES: usize = HEAD_BYTES + 8;
/// With fewer, a stream that mixes them with others would have branches that cannot be predicted.
const PLAIN_AT_ONCE: usize = 8;

/// An audience of cells, numbered by the measure: one cell, say, or a whole row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lane(pub u16);

impl Lane {
    /// The lane that every cell listens to. It has the batches' times.
    pub const ALL_CELLS: Self = Self(u16::MAX);
}

/// The lanes that a cell or a relay listens to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneSet(Vec<u64>);

impl LaneSet {
    /// Whether `lane` is in the set.
    #[inline]
    pub fn contains(&self, lane: Lane) -> bool {
        ((self.0.get(usize::from(lane.0 / 64)).unwrap_or(&0) >> (lane.0 % 64)) & 1 == 1) | (lane == Lane::ALL_CELLS)
    }
}

impl FromIterator<Lane> for LaneSet {
    fn from_iter<I: IntoIterator<Item = Lane>>(lanes: I) -> Self {
        let mut words = Vec::new();
        for Lane(lane) in lanes {
            let word = usize::from(lane / 64);
            words.resize(words.len().max(word + 1), 0);
            words[word] |= 1 << (lane % 64);
        }
        Self(words)
    }
}

/// One update, and who it is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record {
    /// Its audience.
    pub lane: Lane,
    /// What it says.
    pub update: Update,
}

/// The last `src` and `dst` of a run, which are 0 at its start.
#[derive(Clone, Copy, Debug, Default)]
struct Ends {
    src: u64,
    dst: u64,
}

impl Ends {
    /// The record at the start of `bytes`, and how many of them it takes.
    ///
    /// Which fields it has cannot be predicted, so each is read whether it is there or not.
    #[inline]
    fn unpack(&mut self, bytes: &[u8; RECORD_BYTES_MAX]) -> Option<(Record, usize)> {
        let code = bytes[2];
        if code & OP_BITS == RARE_OP && bytes[3] == Op::Name as u8 {
            return self.unpack_name(bytes);
        }
        let (op, mut len) =
            if code & OP_BITS == RARE_OP { (bytes[3], HEAD_BYTES + 1) } else { (code & OP_BITS, HEAD_BYTES) };
        let op = *Op::ALL.get(usize::from(op))?;
        for (end, is_there) in [(&mut self.src, code & SAME_SRC == 0), (&mut self.dst, code & SAME_DST == 0)] {
            *end = select_unpredictable(is_there, u64::from_le_bytes(*bytes[len..].first_chunk()?), *end);
            len += 8 * usize::from(is_there);
        }
        let is_weighted = code & WEIGHTED != 0;
        let weight = if is_weighted { u32::from_le_bytes(*bytes[len..].first_chunk()?) } else { 1 };
        len += 4 * usize::from(is_weighted);
        let is_owned = code & OWNED != 0;
        let owner = if is_owned { u64::from_le_bytes(*bytes[len..].first_chunk()?) } else { 0 };
        let update = Update { op, src: self.src, dst: if op.is_on_edge() { self.dst } else { 0 }, weight, owner };
        let lane = Lane(u16::from_le_bytes([bytes[0], bytes[1]]));
        Some((Record { lane, update }, len + 8 * usize::from(is_owned)))
    }

    #[inline]
    fn unpack_name(&mut self, bytes: &[u8; RECORD_BYTES_MAX]) -> Option<(Record, usize)> {
        let word = |at: usize| bytes[at..].first_chunk().map(|&word| u64::from_le_bytes(word));
        let lane = Lane(word(0)? as u16);
        if bytes[2] & SHORT_NAME != 0 {
            let (len, mut text) = (usize::from(bytes[5]), [0; SHORT_NAME_BYTES_MAX]);
            text.get_mut(..len)?.copy_from_slice(&bytes[SHORT_HEAD_BYTES..][..len]);
            let (src, [a, b, c, rest @ ..]) = (fnv(&text[..len]), text);
            let (weight, dst) = (u32::from_le_bytes([a, b, c, bytes[4]]), u64::from_le_bytes(rest));
            self.set_of_name(weight, src);
            let update = Update { op: Op::Name, src, dst, weight, owner: 0 };
            return Some((Record { lane, update }, SHORT_HEAD_BYTES + len));
        }
        let (weight, has_id, is_owned) = (word(4)? as u32, bytes[2] & SAME_SRC == 0, bytes[2] & OWNED != 0);
        let (last, len) = (self.of_name(weight), NAME_HEAD_BYTES + 8 * usize::from(has_id));
        let src = if has_id { word(NAME_HEAD_BYTES)? } else { last };
        self.set_of_name(weight, src);
        let update = Update { op: Op::Name, src, dst: word(8)?, weight, owner: if is_owned { word(len)? } else { 0 } };
        Some((Record { lane, update }, len + 8 * usize::from(is_owned)))
    }

    #[inline]
    fn pack_name(&mut self, Record { lane, update }: Record, bytes: &mut [u8; RECORD_BYTES_MAX]) -> usize {
        let (is_same, is_owned) = (self.of_name(update.weight) == update.src, update.owner != 0);
        self.set_of_name(update.weight, update.src);
        let len = NAME_HEAD_BYTES + 8 * usize::from(!is_same);
        bytes[..2].copy_from_slice(&lane.0.to_le_bytes());
        bytes[2] = RARE_OP | (SAME_SRC * u8::from(is_same)) | (OWNED * u8::from(is_owned));
        bytes[3] = Op::Name as u8;
        let ([a, b, c, flags], mut text) = (update.weight.to_le_bytes(), [0; SHORT_NAME_BYTES_MAX]);
        text[..3].copy_from_slice(&[a, b, c]);
        text[3..].copy_from_slice(&update.dst.to_le_bytes());
        let text = &text[..text.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)];
        if !is_owned && fnv(text) == update.src {
            (bytes[2], bytes[4], bytes[5]) = (RARE_OP | SHORT_NAME, flags, text.len() as u8);
            bytes[SHORT_HEAD_BYTES..][..text.len()].copy_from_slice(text);
            return SHORT_HEAD_BYTES + text.len();
        }
        bytes[4..8].copy_from_slice(&update.weight.to_le_bytes());
        for (at, word) in [(8, update.dst), (NAME_HEAD_BYTES, update.src), (len, update.owner)] {
            bytes[at..at + 8].copy_from_slice(&word.to_le_bytes());
        }
        len + 8 * usize::from(is_owned)
    }

    /// The end on the side of a name whose piece has this `weight`.
    #[inline]
    fn of_name(self, weight: u32) -> u64 {
        if is_of_dst(weight) { self.dst } else { self.src }
    }

    #[inline]
    fn set_of_name(&mut self, weight: u32, id: u64) {
        *self = if is_of_dst(weight) { Self { dst: id, ..*self } } else { Self { src: id, ..*self } };
    }

    /// Writes `record` at the start of `bytes`, and returns how many of them it takes.
    #[inline]
    fn pack(&mut self, Record { lane, update }: Record, bytes: &mut [u8; RECORD_BYTES_MAX]) -> usize {
        let (mut code, mut len) = (update.op as u8, HEAD_BYTES);
        if code >= RARE_OP {
            if update.op == Op::Name {
                return self.pack_name(Record { lane, update }, bytes);
            }
            (bytes[len], code, len) = (code, RARE_OP, len + 1);
        }
        let dst = if update.op.is_on_edge() { update.dst } else { self.dst };
        for (last, end, same) in [(&mut self.src, update.src, SAME_SRC), (&mut self.dst, dst, SAME_DST)] {
            bytes[len..len + 8].copy_from_slice(&end.to_le_bytes());
            let is_same = std::mem::replace(last, end) == end;
            code |= same * u8::from(is_same);
            len += 8 * usize::from(!is_same);
        }
        if update.weight != 1 {
            bytes[len..len + 4].copy_from_slice(&update.weight.to_le_bytes());
            (code, len) = (code | WEIGHTED, len + 4);
        }
        if update.owner != 0 {
            bytes[len..len + 8].copy_from_slice(&update.owner.to_le_bytes());
            (code, len) = (code | OWNED, len + 8);
        }
        bytes[..2].copy_from_slice(&lane.0.to_le_bytes());
        bytes[2] = code;
        len
    }
}

/// A run of packed updates.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Records(#[serde(deserialize_with = "crate::payload::deserialize")] Bytes);

impl From<Bytes> for Records {
    fn from(packed: Bytes) -> Self {
        Self(packed)
    }
}

impl From<Records> for Bytes {
    fn from(records: Records) -> Self {
        records.0
    }
}

impl Records {
    /// The packed form.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// The records, in order. Bytes that are no record end the run.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = Record> {
        Reader::new(self)
    }

    /// The updates, in order.
    pub fn updates(&self) -> impl Iterator<Item = Update> {
        self.iter().map(|record| record.update)
    }
}

/// A place in some [`Records`].
struct Reader<'a> {
    rest: &'a [u8],
    ends: Ends,
    padded: [u8; RECORD_BYTES_MAX],
}

impl<'a> Reader<'a> {
    #[inline]
    fn new(records: &'a Records) -> Self {
        Self { rest: records.as_bytes(), ends: Ends::default(), padded: [0; RECORD_BYTES_MAX] }
    }

    /// The next few records, if all are plain. Their places are then known, so none waits for the length of the one before.
    #[inline]
    fn next_plain(&mut self) -> Option<impl Iterator<Item = Record> + use<'a>> {
        let (few, rest) = self.rest.split_first_chunk::<{ PLAIN_AT_ONCE * PLAIN_BYTES }>()?;
        let (few, src) = (few.as_chunks::<PLAIN_BYTES>().0, self.ends.src);
        if few.iter().fold(0, |codes, bytes| codes | (bytes[2] ^ SAME_SRC)) > Op::Delete as u8 {
            return None;
        }
        let unpack = move |&[low, high, code, ref dst @ ..]: &[u8; PLAIN_BYTES]| {
            let op = if code == SAME_SRC { Op::Insert } else { Op::Delete };
            let update = Update { op, ..Update::insert(src, u64::from_le_bytes(*dst)) };
            Record { lane: Lane(u16::from_le_bytes([low, high])), update }
        };
        (self.rest, self.ends.dst) = (rest, unpack(&few[PLAIN_AT_ONCE - 1]).update.dst);
        Some(few.iter().map(unpack))
    }
}

impl Iterator for Reader<'_> {
    type Item = Record;

    #[inline]
    fn next(&mut self) -> Option<Record> {
        let Self { rest, ends, padded } = self;
        let bytes = rest.first_chunk().unwrap_or_else(|| {
            padded[..rest.len()].copy_from_slice(rest);
            padded
        });
        let unpacked = ends.unpack(bytes).and_then(|(record, len)| Some((record, rest.get(len..)?)));
        *rest = unpacked.map_or(&[], |(_, rest)| rest);
        unpacked.map(|(record, _)| record)
    }
}

/// [`Records`] in the making.
#[derive(Debug, Default)]
pub struct RecordsBuilder {
    bytes: Vec<u8>,
    ends: Ends,
}

impl RecordsBuilder {
    /// Packs one update.
    #[inline]
    pub fn push(&mut self, lane: Lane, update: Update) {
        let start = self.bytes.len();
        self.bytes.extend([0; RECORD_BYTES_MAX]);
        let len = self.ends.pack(Record { lane, update }, self.bytes.last_chunk_mut().expect("it was just added"));
        self.bytes.truncate(start + len);
    }

    /// Copies those of `records` that are for `lanes`.
    pub fn copy_for(&mut self, lanes: &LaneSet, records: &Records) {
        // Whether a record is wanted cannot be predicted, so some are sifted without a branch before any is copied.
        let mut wanted = [Record { lane: Lane(0), update: Update::insert(0, 0) }; SIFTED_AT_ONCE];
        let mut rest = Reader::new(records);
        loop {
            let (mut seen_count, mut wanted_count) = (0, 0);
            let mut sift = |record: Record| {
                wanted[wanted_count] = record;
                wanted_count += usize::from(lanes.contains(record.lane));
                seen_count += 1;
            };
            for _ in 0..SIFTED_AT_ONCE / PLAIN_AT_ONCE {
                match rest.next_plain() {
                    Some(plain) => plain.for_each(&mut sift),
                    None => rest.by_ref().take(PLAIN_AT_ONCE).for_each(&mut sift),
                }
            }
            wanted[..wanted_count].iter().for_each(|record| self.push(record.lane, record.update));
            if seen_count < SIFTED_AT_ONCE {
                return;
            }
        }
    }

    /// How many bytes it holds so far.
    pub fn len_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// The finished run.
    pub fn finish(mut self) -> Records {
        self.bytes.shrink_to_fit();
        Records(self.bytes.into())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn record() -> impl Strategy<Value = Record> {
        let id = || prop_oneof![0..3_u64, any::<u64>()];
        let parts = (0..3_u16, prop::sample::select(&Op::ALL[..]), id(), id(), prop_oneof![Just(1), any::<u32>()]);
        (parts, id()).prop_map(|((lane, op, src, dst, weight), owner)| Record {
            lane: Lane(lane),
            update: Update { op, src, dst: if op.is_on_edge() { dst } else { 0 }, weight, owner },
        })
    }

    fn packed(records: &[Record]) -> Records {
        let mut builder = RecordsBuilder::default();
        records.iter().for_each(|record| builder.push(record.lane, record.update));
        builder.finish()
    }

    #[test]
    fn the_edges_of_one_vertex_name_it_once_whichever_end_it_is() {
        for edge in [|id| Update::insert(500, id), |id| Update::delete(id, 500)] {
            let records = Vec::from_iter((1..=100).map(|id| Record { lane: Lane(0), update: edge(id) }));
            assert_eq!(packed(&records).as_bytes().len(), 8 + 100 * 11);
        }
    }

    /// Edges of one load that come and go, and then any record.
    fn run_of_one_load() -> impl Strategy<Value = Vec<Record>> {
        let edges = prop::collection::vec((0..3_u16, any::<bool>(), 0..40_u64), 0..30);
        (0..3_u64, edges, record()).prop_map(|(src, edges, last)| {
            let update = |is_new, dst| if is_new { Update::insert(src, dst) } else { Update::delete(src, dst) };
            let record = |(lane, is_new, dst)| Record { lane: Lane(lane), update: update(is_new, dst) };
            edges.into_iter().map(record).chain([last]).collect()
        })
    }

    proptest! {
        #[test]
        fn long_runs_of_one_load_are_sifted_like_any_records(runs in prop::collection::vec(run_of_one_load(), 0..30)) {
            let (records, mut sifted) = (runs.concat(), RecordsBuilder::default());
            sifted.copy_for(&[Lane(1)].into_iter().collect(), &packed(&records));
            prop_assert!(sifted.finish().iter().eq(records.into_iter().filter(|record| record.lane == Lane(1))));
        }

        #[test]
        fn sifting_keeps_the_ends_that_the_dropped_records_named(records in prop::collection::vec(record(), 0..300)) {
            prop_assert!(packed(&records).iter().eq(records.iter().copied()));
            let mut sifted = RecordsBuilder::default();
            sifted.copy_for(&[Lane(1)].into_iter().collect(), &packed(&records));
            prop_assert!(sifted.finish().iter().eq(records.into_iter().filter(|record| record.lane == Lane(1))));
        }

        #[test]
        fn sifting_stretches_of_alike_records_agrees_with_reading_them_even_if_they_are_damaged(
            stretches in prop::collection::vec((record(), 1..150_u64, 0..4_u64), 1..8),
            damage: Option<(prop::sample::Index, u8, prop::sample::Index)>,
        ) {
            let alike = |(first, count, varied): (Record, u64, u64)| (0..count).map(move |place| {
                let (src, dst) = (first.update.src ^ (place * (varied & 1)), first.update.dst ^ (place * (varied & 2)));
                Record { lane: Lane((crate::mix(place ^ count) % 3) as u16), update: Update { src, dst, ..first.update } }
            });
            let mut bytes = packed(&Vec::from_iter(stretches.into_iter().flat_map(alike))).as_bytes().to_vec();
            if let Some((place, flip, end)) = damage {
                *place.get_mut(&mut bytes) ^= flip;
                bytes.truncate(end.index(bytes.len()));
            }
            let (records, lanes) = (Records(bytes.into()), LaneSet::from_iter([Lane(1)]));
            let mut sifted = RecordsBuilder::default();
            sifted.copy_for(&lanes, &records);
            prop_assert_eq!(sifted.finish(), packed(&Vec::from_iter(records.iter().filter(|it| lanes.contains(it.lane)))));
        }

        #[test]
        fn a_run_that_is_cut_short_loses_its_last_record_and_makes_up_none(
            records in prop::collection::vec(record(), 1..9),
        ) {
            let Records(bytes) = packed(&records);
            let short = Records(bytes.slice(..bytes.len() - 1));
            prop_assert!(short.iter().eq(records[..records.len() - 1].iter().copied()));
        }
    }
}
