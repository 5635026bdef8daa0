//! Noticing a key that is in two partitions, whose records then have no order.
//!
//! While one of the usual partitioners explains where every record is, no key can be, and a bit for each is all that is kept.
//! Otherwise each key's partition is remembered, beginning with the records that were read before.

use anyhow::{Result, ensure};
use rdkafka::Message;
use rdkafka::message::BorrowedMessage;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use super::brokers::{BrokerFlags, first_contact, watermarks};
use super::partitioner::usual_partitions;
use crate::inward::scratch::Scratch;
use crate::sessions::fatal;

/// What [`Keys::partitions`] has for a key that was in several.
const SEVERAL: u8 = u8::MAX;

/// What is saved with the offsets. It is written as a list, since a position has little room.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "(u8, i64, i64)", into = "(u8, i64, i64)")]
pub struct Placing {
    /// A bit for each of the usual partitioners that some record does not fit.
    pub ruled_out: u8,
    /// Records up to this timestamp were read while the topic had fewer partitions, or without this check. So an older one
    /// may belong before them, although it fits.
    pub unchecked_ms: i64,
    /// The sum of the offsets at which the reading began.
    pub began: i64,
}

impl From<(u8, i64, i64)> for Placing {
    fn from((ruled_out, unchecked_ms, began): (u8, i64, i64)) -> Self {
        Self { ruled_out, unchecked_ms, began }
    }
}

impl From<Placing> for (u8, i64, i64) {
    fn from(placing: Placing) -> Self {
        (placing.ruled_out, placing.unchecked_ms, placing.began)
    }
}

impl Placing {
    /// What both have shown.
    pub fn and(self, other: Self) -> Self {
        Self {
            ruled_out: self.ruled_out | other.ruled_out,
            unchecked_ms: self.unchecked_ms.max(other.unchecked_ms),
            began: self.began.min(other.began),
        }
    }
}

pub struct Moves {
    pub placing: Placing,
    keys: Option<Keys>,
}

#[derive(Default)]
struct Keys {
    /// For the hash of each key, one more than its partition, and its latest timestamp.
    partitions: Scratch<(u8, i64)>,
    /// A record from before this time may be older than one that was read, and that the topic has discarded since.
    whole_from_ms: Option<i64>,
}

fn time_ms(record: &BorrowedMessage) -> i64 {
    record.timestamp().to_millis().unwrap_or(0)
}

impl Moves {
    pub fn new(placing: Placing) -> Self {
        Self { placing, keys: None }
    }

    /// Whether the key of `record` is in another partition too, before the offsets `next`.
    /// No record before those is later than `newest_ms`.
    pub fn has_moved(
        &mut self,
        brokers: &BrokerFlags,
        record: &BorrowedMessage,
        next: &[i64],
        newest_ms: i64,
    ) -> Result<bool> {
        let Some(key) = record.key() else { return Ok(false) };
        let usual = usual_partitions(key, next.len());
        let misfits = usual.iter().enumerate().map(|(bit, &it)| u8::from(it != record.partition()) << bit);
        let ruled_out = self.placing.ruled_out | misfits.sum::<u8>();
        let fits = (ruled_out.count_ones() as usize) < usual.len();
        let is_explained = fits && time_ms(record) >= self.placing.unchecked_ms;
        if !is_explained && self.keys.is_none() {
            self.keys = Some(Keys::recall(brokers, next, self.placing.began, newest_ms)?);
        }
        self.placing.ruled_out = ruled_out;
        let Some(keys) = &mut self.keys else { return Ok(false) };
        if !fits && keys.whole_from_ms.is_some_and(|from_ms| time_ms(record) < from_ms) {
            fatal!(
                "{} has an unusual partitioner, and has discarded records that may be newer than unread ones, so a key in two \
                 partitions would go unnoticed. If each key stays in one, give --trust-keys",
                brokers.topic
            );
        }
        // If the record fits, its key has only moved with the new partitions, and the older records may all have been read.
        Ok(keys.note(key, record)?.is_some_and(|latest_ms| !fits || !is_explained && latest_ms > time_ms(record)))
    }
}

impl Keys {
    fn recall(brokers: &BrokerFlags, next: &[i64], began: i64, newest_ms: i64) -> Result<Self> {
        let (consumer, topic) = (brokers.consumer(&[])?, &brokers.topic);
        // The record may fit the new number, which the next session will have.
        ensure!(first_contact(&consumer, topic)? == Some(next.len()), "{topic} has gained partitions");
        let lows = Vec::from_iter(watermarks(&consumer, topic, next.len())?.iter().map(|&(low, _)| low));
        let (mut keys, mut oldest_ms) = (Self::default(), vec![None; next.len()]);
        brokers.read_again(&lows, next, |record, _| {
            oldest_ms[record.partition() as usize].get_or_insert(time_ms(record));
            record.key().map_or(Ok(()), |key| keys.note(key, record).map(drop))
        })?;
        if lows.iter().sum::<i64>() > began {
            let shortened = lows.iter().zip(oldest_ms).filter(|&(&low, _)| low > 0);
            keys.whole_from_ms = shortened.map(|(_, oldest_ms)| oldest_ms.unwrap_or(newest_ms)).max();
        }
        Ok(keys)
    }

    /// Notes a key's partition. If it has been in another too, it returns the key's latest timestamp.
    fn note(&mut self, key: &[u8], record: &BorrowedMessage) -> Result<Option<i64>> {
        let ((known, latest_ms), own) = (self.partitions.entry(xxh3_128(key))?, record.partition() as u8 + 1);
        *known = if [0, own].contains(known) { own } else { SEVERAL };
        *latest_ms = time_ms(record).max(*latest_ms);
        Ok((*known == SEVERAL).then_some(*latest_ms))
    }
}
