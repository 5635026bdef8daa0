//! Refusing a topic whose partitions or compaction would leave a wrong graph. [`crate::inward::keys`] has the rules.

use std::hash::{DefaultHasher, Hasher};

use anyhow::Result;
use rdkafka::message::BorrowedMessage;
use rdkafka::{Message, Offset};
use roundhouse_client::Op;

use super::brokers::{BrokerFlags, COMMITTED};
use super::gaps::Gaps;
use super::tombstones::Retention;
use crate::inward::keys::Keying;
use crate::inward::records::{Decoder, Routed};
use crate::sessions::{fatal, lost};

/// A survey ends after this many records, which take about a second. Later ones are checked as they are read.
const SURVEY_RECORDS_MAX: usize = 200_000;
/// How many keys' partitions are remembered, in 8 bytes each. A new key takes the place of an old one.
const KEY_SLOTS: usize = 1 << 21;

/// Checks a topic's records, in the order in which they are read.
pub struct Guard {
    partition_count: usize,
    pub keying: Keying,
    pub retention: Retention,
    pub gaps: Gaps,
    /// Hashes of keys, whose last byte is replaced by the partition.
    recent_keys: Vec<u64>,
}

impl Guard {
    pub fn new(partition_count: usize, keying: Keying) -> Self {
        Self {
            partition_count,
            keying,
            retention: Retention::default(),
            gaps: Gaps::default(),
            recent_keys: vec![0; KEY_SLOTS],
        }
    }

    /// Notes a key's partition, and says whether it was last seen in another.
    fn has_moved(&mut self, key: &[u8], partition: u8) -> bool {
        let mut hasher = DefaultHasher::new();
        hasher.write(key);
        let entry = (hasher.finish() << 8) | u64::from(partition);
        let earlier =
            std::mem::replace(&mut self.recent_keys[hasher.finish().rotate_left(8) as usize % KEY_SLOTS], entry);
        earlier != entry && earlier >> 8 == entry >> 8
    }

    /// Checks the records that a topic has from `offsets` on, so that none is saved if the topic will be refused.
    pub fn survey(brokers: &BrokerFlags, decoder: &mut Decoder, offsets: &[i64]) -> Result<()> {
        let (mut guard, mut next) = (Self::new(offsets.len(), Keying::default()), offsets.to_vec());
        let (mut updates, mut count) = (Vec::new(), 0);
        let outcome = brokers.read_to_end(COMMITTED, offsets.iter().copied().map(Offset::Offset).collect(), |record| {
            count += 1;
            anyhow::ensure!(count <= SURVEY_RECORDS_MAX, "enough is read");
            if decoder.decode(record.key(), record.payload(), &mut updates).is_err() {
                updates.clear();
            }
            let expected = std::mem::replace(&mut next[record.partition() as usize], record.offset() + 1);
            if record.offset() > expected {
                decoder.fill_gap(record.key(), record.payload(), &mut updates);
            }
            match guard.check(brokers, decoder, record, &updates, expected)? {
                Some(loss) => fatal!("{loss}"),
                None => Ok(()),
            }
        });
        if count > SURVEY_RECORDS_MAX { Ok(()) } else { outcome.map(drop) }
    }

    /// Fails if the key of `record` does not suit the topic. Otherwise it says why, if the records from the `expected`
    /// offset up to this one are lost.
    pub fn check(
        &mut self,
        brokers: &BrokerFlags,
        decoder: &Decoder,
        record: &BorrowedMessage,
        updates: &[Routed],
        expected: i64,
    ) -> Result<Option<String>> {
        let (topic, partition, offset, count) =
            (record.topic(), record.partition(), record.offset(), self.partition_count);
        let key = || match record.key().map(String::from_utf8_lossy) {
            Some(key) => format!("the key `{key:.80}` at offset {offset} of partition {partition}"),
            None => format!("the missing key at offset {offset} of partition {partition}"),
        };
        let compacted = || {
            format!("{topic} must not be compacted, but has lost records before {}. {}", key(), decoder.how_to_key())
        };
        if !decoder.may_be_compacted(record.key(), updates) {
            if self.retention.is_compacted(brokers)? == Some(true) {
                fatal!(
                    "{topic} must not be compacted, as {} does not name what its record sets. {}",
                    key(),
                    decoder.how_to_key()
                );
            }
            // A topic's settings have no history, so only the gap itself shows that it was compacted once.
            if offset > expected && self.gaps.has_lost_records(brokers, partition as usize, expected..offset)? {
                return Ok(Some(compacted()));
            }
        }
        // Kafka's cleaner drops whole segments of records without a key. A gap of one is a marker, and not worth a fetch.
        if record.key().is_none()
            && offset > expected + 1
            && self.retention.is_compacted(brokers)?.is_some()
            && self.gaps.has_lost_records(brokers, partition as usize, expected..offset)?
        {
            return Ok(Some(compacted()));
        }
        if decoder.has_made_up_ends(&mut self.keying, record.payload(), updates) {
            fatal!(
                "the old row with {} of {topic} has zeros for its ends, and no such edge was inserted, so it does not say \
                 which edge went. Give the table REPLICA IDENTITY FULL, and feed a new graph from a new topic. \
                 If the table did have that row, give --trust-keys",
                key()
            );
        }
        if count > 1 {
            let Some(keying) = decoder.keying_after(self.keying, record.key(), updates) else {
                fatal!(
                    "{topic} has {count} partitions, and with {} the updates of one edge may be in several, \
                     and be applied out of order. {}",
                    key(),
                    decoder.how_to_key()
                )
            };
            self.keying = keying;
            let needs_order = updates.iter().any(|(_, it)| it.update.op == Op::Capacity || !keying.needs_no_order());
            let has_moved = record.key().is_some_and(|key| self.has_moved(key, partition as u8));
            // A move among inserts does no harm yet, but the delete that belongs between them may still be unread.
            if self.keying.note_move(has_moved) && needs_order {
                lost!(
                    "{topic} has {} in another partition too, so the order of its updates is unknown. Use a new topic, \
                     with one partitioner for all producers, and add no partitions while records are unread",
                    if has_moved { key() } else { "the key of an earlier insert".into() }
                );
            }
        }
        Ok(None)
    }
}
