//! Telling a topic from a later one of the same name.
//!
//! Not every broker has ids for topics, and the client library does not show them. So a position describes one record that
//! was read, and the connector fetches that again: before it goes on from the position, every second,
//! and between reading further records and saving them.

use std::ops::Range;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use rdkafka::consumer::Consumer as _;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::message::BorrowedMessage;
use rdkafka::{Message, Offset, TopicPartitionList};
use roundhouse_model::mix;
use serde::{Deserialize, Serialize};

use super::brokers::{BrokerFlags, Consumer, TIMEOUT, partition_count};

/// A record that was read.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Witness {
    partition: i32,
    offset: i64,
    pub hash: u32,
    /// No record that was read until then had a later timestamp.
    pub newest_ms: i64,
}

impl Witness {
    /// For a `record` that was read after some whose latest timestamp was `newest_ms`.
    pub fn of(record: &impl Message, newest_ms: i64) -> Self {
        let time_ms = record.timestamp().to_millis().unwrap_or(0);
        let words = [record.key(), record.payload()].into_iter().flatten().flat_map(|bytes| bytes.chunks(8));
        let number = |word: &[u8]| word.iter().fold(0, |number, &byte| number << 8 | u64::from(byte));
        let hash = words.fold(mix(time_ms.cast_unsigned()), |hash, word| mix(hash ^ number(word))) as u32;
        Self { partition: record.partition(), offset: record.offset(), hash, newest_ms: newest_ms.max(time_ms) }
    }

    pub fn partition(self) -> usize {
        self.partition as usize
    }

    /// For a topic of which nothing was read, and whose partitions begin at `lows`. A record before those contradicts it.
    pub fn before(lows: &[i64]) -> Option<Self> {
        let (low, partition) = lows.iter().zip(0..).max().filter(|&(&low, _)| low > 0)?;
        Some(Self { partition, offset: low - 1, hash: 0, newest_ms: 0 })
    }
}

/// Fetches single records of a topic.
pub struct Probe {
    consumer: Consumer,
    pub topic: String,
}

impl Probe {
    pub fn new(brokers: &BrokerFlags) -> Result<Self> {
        // The library fetches on beyond the record, and the next question waits for that answer.
        let settings = [("enable.partition.eof", "true"), ("queued.min.messages", "1"), ("fetch.wait.max.ms", "10")];
        Ok(Self { consumer: brokers.consumer(&settings)?, topic: brokers.topic.clone() })
    }

    /// Fails unless the topic still has `count` partitions.
    pub fn ensure_partitions(&self, count: usize) -> Result<()> {
        let topic = &self.topic;
        ensure!(partition_count(&self.consumer, topic)? == Some(count), "{topic} has gained partitions, or has gone");
        Ok(())
    }

    /// Whether the topic is surely not the one that had `witness`.
    pub fn contradicts(&self, witness: Witness) -> Result<bool> {
        let found = self.first_from(witness.partition, Offset::Offset(witness.offset))?;
        if let Some(found) = found.filter(|found| found.offset == witness.offset) {
            return Ok(found.hash != witness.hash);
        }
        // It may have been compacted away, or aged out. Neither puts a record before it that is newer than all that were read.
        let oldest = self.first_from(witness.partition, Offset::Beginning)?;
        Ok(oldest.is_some_and(|oldest| oldest.offset <= witness.offset && oldest.newest_ms > witness.newest_ms))
    }

    /// Whether the partition has a committed record among these offsets.
    pub fn has_record(&self, partition: usize, offsets: Range<i64>) -> Result<bool> {
        let first = self.first_from(partition as i32, Offset::Offset(offsets.start))?;
        Ok(first.is_some_and(|first| first.offset < offsets.end))
    }

    /// Whether the record just before `offset` is still there, and has no key.
    pub fn follows_unkeyed(&self, partition: i32, offset: i64) -> Result<bool> {
        let is_it = |record: &BorrowedMessage| record.offset() < offset && record.key().is_none();
        Ok(offset > 0 && self.look_at_first(partition, Offset::Offset(offset - 1), is_it)? == Some(true))
    }

    fn first_from(&self, partition: i32, start: Offset) -> Result<Option<Witness>> {
        self.look_at_first(partition, start, |record| Witness::of(record, 0))
    }

    fn look_at_first<T>(
        &self,
        partition: i32,
        start: Offset,
        look: impl Fn(&BorrowedMessage) -> T,
    ) -> Result<Option<T>> {
        use RDKafkaErrorCode::{AutoOffsetReset, OffsetOutOfRange};
        let (mut list, deadline) = (TopicPartitionList::new(), Instant::now() + TIMEOUT);
        list.add_partition_offset(&self.topic, partition, start)?;
        self.consumer.assign(&list)?;
        let found = loop {
            match self.consumer.poll(deadline.saturating_duration_since(Instant::now())) {
                Some(Ok(record)) => break Some(Some(look(&record))),
                Some(Err(
                    KafkaError::PartitionEOF(_) | KafkaError::MessageConsumption(AutoOffsetReset | OffsetOutOfRange),
                )) => {
                    break Some(None);
                }
                Some(Err(_)) if Instant::now() < deadline => {}
                _ => break None,
            }
        };
        self.consumer.unassign()?;
        found.with_context(|| format!("cannot read a record of {} again", self.topic))
    }
}
