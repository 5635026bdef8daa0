//! Updates as they lie in the log and travel to the cells: packed, in the client's order, each tagged with a lane.
//!
//! The gateway tags an update once. After that the log and the relays pick out a cell's updates by tag alone, knowing
//! nothing of measures. Filtering keeps the order, so a vertex's deletion is stored once however many cells need it.
//!
//! A record is its lane (2 bytes), its operation (1), `src` (8), and then `dst` (8) and a weight (4) where it has them.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Op, Update};

const HEAD_BYTES: usize = 3;
/// Set in the operation's byte when a weight other than 1 follows.
const WEIGHTED: u8 = 0x80;
const SIFTED_AT_ONCE: usize = 128;

/// An audience of cells, numbered by the measure: one cell, say, or a whole row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lane(pub u16);

/// The lanes that a cell or a relay listens to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneSet(Vec<u64>);

impl LaneSet {
    /// Whether `lane` is in the set.
    #[inline]
    pub fn contains(&self, lane: Lane) -> bool {
        (self.0.get(usize::from(lane.0 / 64)).unwrap_or(&0) >> (lane.0 % 64)) & 1 == 1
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

/// One packed update.
#[derive(Clone, Copy, Debug)]
pub struct Record<'a>(&'a [u8]);

impl<'a> Record<'a> {
    /// Splits the first record off `bytes`, if they begin with a whole one.
    #[inline]
    fn split(bytes: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let code = *bytes.get(2)?;
        let op = Op::ALL.get(usize::from(code & !WEIGHTED))?;
        let ids_bytes = if op.is_on_edge() { 16 } else { 8 };
        let weight_bytes = if code & WEIGHTED == 0 { 0 } else { 4 };
        let (record, rest) = bytes.split_at_checked(HEAD_BYTES + ids_bytes + weight_bytes)?;
        Some((Self(record), rest))
    }

    /// Who it is for.
    #[inline]
    pub fn lane(self) -> Lane {
        Lane(u16::from_le_bytes(self.field(0)))
    }

    /// What it says.
    #[inline]
    pub fn update(self) -> Update {
        let op = Op::ALL[usize::from(self.0[2] & !WEIGHTED)];
        let src = u64::from_le_bytes(self.field(HEAD_BYTES));
        let dst = if op.is_on_edge() { u64::from_le_bytes(self.field(HEAD_BYTES + 8)) } else { 0 };
        let weight = if self.0[2] & WEIGHTED == 0 { 1 } else { u32::from_le_bytes(self.field(self.0.len() - 4)) };
        Update { op, src, dst, weight }
    }

    #[inline]
    fn field<const N: usize>(self, at: usize) -> [u8; N] {
        self.0[at..at + N].try_into().expect("the slice has N bytes")
    }
}

/// A run of packed updates.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Records(Bytes);

impl Records {
    /// The packed form.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// The records, in order. Bytes that are no record end the run.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = Record<'_>> {
        let mut rest = self.as_bytes();
        std::iter::from_fn(move || {
            let record;
            (record, rest) = Record::split(rest)?;
            Some(record)
        })
    }

    /// The updates, in order.
    pub fn updates(&self) -> impl Iterator<Item = Update> {
        self.iter().map(Record::update)
    }
}

/// [`Records`] in the making.
#[derive(Debug, Default)]
pub struct RecordsBuilder(Vec<u8>);

impl RecordsBuilder {
    /// Packs one update.
    #[inline]
    pub fn push(&mut self, lane: Lane, update: Update) {
        let weighted = update.weight != 1;
        self.0.extend(lane.0.to_le_bytes());
        self.0.push(update.op as u8 | if weighted { WEIGHTED } else { 0 });
        self.0.extend(update.src.to_le_bytes());
        if update.op.is_on_edge() {
            self.0.extend(update.dst.to_le_bytes());
        }
        if weighted {
            self.0.extend(update.weight.to_le_bytes());
        }
    }

    /// Copies one record.
    #[inline]
    pub fn copy(&mut self, record: Record<'_>) {
        self.0.extend_from_slice(record.0);
    }

    /// Copies those of `records` that are for `lanes`.
    pub fn copy_for(&mut self, lanes: &LaneSet, records: &Records) {
        // Whether a record is wanted cannot be predicted, so some are sifted without a branch before any is copied.
        let (mut rest, mut wanted) = (records.iter(), [Record(&[]); SIFTED_AT_ONCE]);
        loop {
            let (mut seen_count, mut wanted_count) = (0, 0);
            for record in rest.by_ref().take(SIFTED_AT_ONCE) {
                wanted[wanted_count] = record;
                wanted_count += usize::from(lanes.contains(record.lane()));
                seen_count += 1;
            }
            wanted[..wanted_count].iter().for_each(|&record| self.copy(record));
            if seen_count < SIFTED_AT_ONCE {
                return;
            }
        }
    }

    /// How many bytes it holds so far.
    pub fn len_bytes(&self) -> usize {
        self.0.len()
    }

    /// The finished run.
    pub fn finish(mut self) -> Records {
        self.0.shrink_to_fit();
        Records(self.0.into())
    }
}
