//! Noticing that a partition has lost its last records, and has given their offsets to others.
//!
//! The library notices that by the leaders' epochs, but only within one session. So a position has a checksum of each partition's last record.

use anyhow::Result;
use base64::prelude::{BASE64_STANDARD_NO_PAD, Engine};
use rdkafka::Message;
use serde::{Deserialize, Serialize};

use super::brokers::BrokerFlags;
use super::witness::Witness;

/// A position has room for 16 bits a partition. These say how far the record is before the offset, which markers may have moved on.
const DISTANCE: u16 = 3;

/// For each partition, the offset and the checksum of the last record that was read, if those are known.
#[derive(Clone)]
pub struct Tails(Vec<Option<(i64, u16)>>);

/// The same as it is saved, beside the offsets.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct SavedTails(String);

fn checksum(record: &impl Message) -> u16 {
    Witness::of(record, 0).hash as u16 & !DISTANCE
}

impl SavedTails {
    pub fn at(&self, offsets: &[i64]) -> Tails {
        let mut bytes = BASE64_STANDARD_NO_PAD.decode(&self.0).unwrap_or_default();
        bytes.resize(2 * offsets.len(), 0);
        let words = bytes.as_chunks().0.iter().copied().map(u16::from_le_bytes);
        let tail = |(word, offset): (u16, &i64)| {
            (word & DISTANCE != 0).then(|| (offset - i64::from(word & DISTANCE), word & !DISTANCE))
        };
        Tails(words.zip(offsets).map(tail).collect())
    }
}

impl Tails {
    pub fn unknown(partition_count: usize) -> Self {
        Self(vec![None; partition_count])
    }

    pub fn note(&mut self, record: &impl Message) {
        self.0[record.partition() as usize] = Some((record.offset(), checksum(record)));
    }

    /// Takes those of `other` that are later, and before `offsets`.
    pub fn and(mut self, other: &Self, offsets: &[i64]) -> Self {
        for ((own, other), &end) in self.0.iter_mut().zip(&other.0).zip(offsets) {
            *own = other.filter(|&(offset, _)| offset < end).max(*own);
        }
        self
    }

    pub fn saved(&self, offsets: &[i64]) -> SavedTails {
        let word = |(tail, next): (&Option<(i64, u16)>, &i64)| {
            let near = tail.filter(|(offset, _)| next - offset <= DISTANCE.into());
            near.map_or(0, |(offset, checksum)| checksum | (next - offset) as u16).to_le_bytes()
        };
        SavedTails(BASE64_STANDARD_NO_PAD.encode(Vec::from_iter(self.0.iter().zip(offsets).flat_map(word))))
    }

    /// Whether another record is in the place of one of them. The partitions begin at `lows`.
    pub fn are_replaced(&self, brokers: &BrokerFlags, lows: &[i64]) -> Result<bool> {
        let range = |(tail, &low): (&Option<(i64, u16)>, &i64)| {
            tail.filter(|&(offset, _)| offset >= low).map_or((low, low), |(offset, _)| (offset, offset + 1))
        };
        let ((starts, ends), mut is_replaced): ((Vec<_>, Vec<_>), _) =
            (self.0.iter().zip(lows).map(range).unzip(), false);
        brokers.read_between(&starts, &ends, |record, _| {
            is_replaced |= self.0[record.partition() as usize] != Some((record.offset(), checksum(record)));
            Ok(())
        })?;
        Ok(is_replaced)
    }
}
