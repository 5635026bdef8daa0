//! Telling a gap that transactions have left in the offsets from one that compaction has.
//!
//! The library hides a transaction's marker, but moves its position past it. A broker sends one batch however few bytes are asked
//! for, and a marker is a batch by itself. So a consumer that asks for one byte at a time sees each offset that is still there.

use std::ops::Range;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rdkafka::consumer::Consumer as _;
use rdkafka::{Message, Offset, TopicPartitionList};

use super::brokers::{BrokerFlags, Consumer, TIMEOUT, UNCOMMITTED, poll, positions};
use super::witness::Probe;

const BATCH_BY_BATCH: &[(&str, &str)] =
    &[("max.partition.fetch.bytes", "1"), ("queued.min.messages", "1"), ("fetch.queue.backoff.ms", "10"), UNCOMMITTED];
/// A marker is missed if this thread is held up just as it passes, until the next batch has come.
const ATTEMPTS_MAX: usize = 5;

/// It has a consumer once it has needed one.
#[derive(Default)]
pub struct Gaps(Option<Consumer>);

/// What a gap has in it.
#[derive(PartialEq)]
enum Filling {
    Markers,
    /// Records too, which a consumer of committed ones has not been given.
    Records,
    /// Something is missing.
    Hole,
}

impl Gaps {
    /// Whether a gap has had anything in it but the markers of transactions, and aborted records.
    pub fn has_lost_records(&mut self, brokers: &BrokerFlags, partition: usize, gap: Range<i64>) -> Result<bool> {
        match self.filling(brokers, partition, gap.clone())? {
            Filling::Markers => Ok(false),
            // Unless they are aborted, they are of a new leader, which has compacted less.
            Filling::Records => Probe::new(brokers)?.has_record(partition, gap),
            Filling::Hole => Ok(true),
        }
    }

    fn filling(&mut self, brokers: &BrokerFlags, partition: usize, gap: Range<i64>) -> Result<Filling> {
        for _ in 0..ATTEMPTS_MAX {
            let consumer = self.0.take().map_or_else(|| brokers.consumer(BATCH_BY_BATCH), Ok)?;
            let filling = walk(&consumer, &brokers.topic, partition, gap.clone())?;
            if filling != Filling::Hole {
                self.0 = Some(consumer);
                return Ok(filling);
            }
        }
        Ok(Filling::Hole)
    }
}

fn walk(consumer: &Consumer, topic: &str, partition: usize, gap: Range<i64>) -> Result<Filling> {
    let (mut list, mut filling) = (TopicPartitionList::new(), Filling::Markers);
    list.add_partition_offset(topic, partition as i32, Offset::Offset(gap.start))?;
    consumer.assign(&list)?;
    for offset in gap {
        let deadline = Instant::now() + TIMEOUT;
        let met = loop {
            // A poll that waits would go on to the next batch.
            if let Some(record) = poll(consumer, Duration::ZERO).transpose()? {
                filling = Filling::Records;
                break record.offset();
            }
            if let Some(&(_, next)) = positions(consumer).first().filter(|&&(_, next)| next > offset) {
                break next - 1;
            }
            ensure!(Instant::now() < deadline, "cannot read offset {offset} of {topic} again");
            sleep(Duration::from_millis(1));
        };
        if met != offset {
            return Ok(Filling::Hole);
        }
    }
    consumer.unassign()?;
    Ok(filling)
}
