//! Refusing a topic whose partitions or compaction would leave a wrong graph. [`crate::inward::keys`] has the rules.

use anyhow::Result;
use rdkafka::message::BorrowedMessage;
use rdkafka::{Message, Offset};
use roundhouse_client::Op;

use super::brokers::{BrokerFlags, COMMITTED};
use super::gaps::Gaps;
use super::moves::{Moves, Placing};
use super::tombstones::Retention;
use crate::inward::keys::Keying;
use crate::inward::records::{Decoder, Routed};
use crate::inward::rows::{Doubt, Rows, Summary};
use crate::sessions::{fatal, lost};

const RECORDS_GONE: Doubt = "it no longer has all the records that say which rows the table has";
/// A survey ends after this many records, which take about a second. Later ones are checked as they are read.
const SURVEY_RECORDS_MAX: usize = 200_000;

/// Checks a topic's records, in the order in which they are read.
pub struct Guard {
    pub keying: Keying,
    pub moves: Moves,
    pub retention: Retention,
    pub gaps: Gaps,
    /// For Debezium, unless its table is trusted.
    pub rows: Option<Rows>,
}

impl Guard {
    pub fn new(keying: Keying, placing: Placing, rows: Option<Rows>) -> Self {
        Self { keying, moves: Moves::new(placing), retention: Retention::default(), gaps: Gaps::default(), rows }
    }

    /// Checks the records that a topic has from `offsets` on, so that none is saved if the topic will be refused.
    /// Says whether they show that the ends are the key of Debezium's table.
    pub fn survey(mut self, brokers: &BrokerFlags, decoder: &mut Decoder, offsets: &[i64]) -> Result<bool> {
        let (mut updates, mut count, mut next, mut doubt) = (Vec::new(), 0, offsets.to_vec(), None);
        let (mut is_whole, mut has_moved_row) = (offsets.iter().all(|&offset| offset == 0), false);
        let outcome = brokers.read_to_end(COMMITTED, offsets.iter().copied().map(Offset::Offset).collect(), |record| {
            count += 1;
            anyhow::ensure!(count <= SURVEY_RECORDS_MAX, "enough is read");
            if decoder.decode(record.key(), record.payload(), &mut updates).is_err() {
                updates.clear();
            }
            if record.offset() > next[record.partition() as usize] {
                is_whole = false;
                decoder.fill_gap(record.key(), record.payload(), &mut updates);
            }
            if let Some(loss) = self.check(brokers, decoder, record, &updates, &next, 0)? {
                fatal!("{loss}");
            }
            // One doubt is enough, so no further gap is looked into.
            let expected = if doubt.is_some() { record.offset() } else { next[record.partition() as usize] };
            let found = self.follow_rows(brokers, decoder, record, expected, |_| true, &mut updates)?;
            doubt = doubt.take().or(found);
            // The ends were not the key then, whatever they are later.
            has_moved_row |= is_whole && self.rows.as_ref().is_some_and(|rows| rows.has_unlisted_row);
            next[record.partition() as usize] = record.offset() + 1;
            Ok(())
        });
        if count <= SURVEY_RECORDS_MAX {
            outcome?;
        }
        match (doubt, !has_moved_row && self.rows.is_some_and(|rows| rows.is_keyed())) {
            (Some(doubt), false) => fatal!("{doubt}"),
            (_, is_keyed) => Ok(is_keyed),
        }
    }

    /// Does [`Rows::take`], if rows are followed. Says why the feed must stop before this record, if it must.
    pub fn follow_rows(
        &mut self,
        brokers: &BrokerFlags,
        decoder: &Decoder,
        record: &BorrowedMessage,
        expected: i64,
        is_due: impl Fn(usize) -> bool,
        updates: &mut Vec<Routed>,
    ) -> Result<Option<String>> {
        let Some(rows) = &mut self.rows else { return Ok(None) };
        let (topic, partition, offset) = (&brokers.topic, record.partition() as usize, record.offset());
        let follows_hole = offset > expected
            && !rows.is_keyed()
            && self.gaps.has_lost_records(brokers, partition, expected..offset)?;
        let doubt = rows.take(decoder, partition, record.key(), record.payload(), is_due, updates)?;
        Ok(follows_hole.then_some(RECORDS_GONE).or(doubt).map(|doubt: Doubt| {
            format!(
                "cannot follow {topic} at offset {offset} of partition {partition}: {doubt}. {}",
                decoder.how_to_vouch()
            )
        }))
    }

    /// Fails if the key of `record` does not suit the topic. Otherwise it says why, if records just before this one are lost.
    /// The reading has come to the offsets `next`, and to the timestamp `newest_ms`.
    pub fn check(
        &mut self,
        brokers: &BrokerFlags,
        decoder: &Decoder,
        record: &BorrowedMessage,
        updates: &[Routed],
        next: &[i64],
        newest_ms: i64,
    ) -> Result<Option<String>> {
        let (topic, partition, offset) = (&brokers.topic, record.partition(), record.offset());
        let (expected, count) = (next[partition as usize], next.len());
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
            let has_moved = self.moves.has_moved(brokers, record, next, newest_ms)?;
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

/// Finds the rows of Debezium's table again, for graphs with these offsets and summaries. The topic's records begin at `lows`.
pub fn recall_rows(
    brokers: &BrokerFlags,
    decoder: &Decoder,
    lows: &[i64],
    saved: &[(Vec<i64>, Option<Summary>)],
) -> Result<Rows> {
    if saved.iter().any(|(_, summary)| *summary == Some(Summary::Keyed)) {
        return Ok(Rows::keyed());
    }
    let mut rows = Rows::new(saved.len());
    let ends = (0..lows.len()).map(|partition| saved.iter().map(|saved| saved.0[partition]).max().unwrap_or(0));
    // Without a checksum, only a topic that is whole will do.
    let is_unchecked = saved.iter().any(|(_, summary)| summary.is_none());
    let (mut doubt, mut gaps) = (lows.iter().any(|&low| low > 0).then_some(RECORDS_GONE), Gaps::default());
    brokers.read_again(lows, &Vec::from_iter(ends), |record, expected| {
        let (partition, offset) = (record.partition() as usize, record.offset());
        let must_look = is_unchecked && doubt.is_none() && !rows.is_keyed() && offset > expected;
        if must_look && gaps.has_lost_records(brokers, partition, expected..offset)? {
            doubt = Some(RECORDS_GONE);
        }
        let is_due = |graph: usize| offset < saved[graph].0[partition];
        doubt = doubt.or(rows.take(decoder, partition, record.key(), record.payload(), is_due, &mut Vec::new())?);
        Ok(())
    })?;
    let differs = |graph: usize| saved[graph].1.is_some_and(|summary| summary != rows.summary(graph));
    match doubt.filter(|_| is_unchecked).or((0..saved.len()).any(differs).then_some(RECORDS_GONE)) {
        Some(doubt) if !rows.is_keyed() => {
            fatal!("cannot follow {}: {doubt}. {}", brokers.topic, decoder.how_to_vouch())
        }
        _ => Ok(rows),
    }
}
