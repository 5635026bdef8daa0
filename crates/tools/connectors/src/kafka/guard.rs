//! Refusing a topic whose partitions or compaction would leave a wrong graph. [`crate::inward::keys`] has the rules.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use rdkafka::message::BorrowedMessage;
use rdkafka::{Message, Offset};
use roundhouse_client::Op;

use super::brokers::{BrokerFlags, COMMITTED};
use super::gaps::Gaps;
use super::moves::{Moves, Placing};
use super::tombstones::Retention;
use super::witness::Probe;
use crate::inward::keys::Keying;
use crate::inward::records::old_sums::{OldRows, OldSums};
use crate::inward::records::set_ups::SetUp;
use crate::inward::records::{Decoder, Flaw, Routed};
use crate::inward::table::{Doubt, Lack, RECENT_MAX, Shown, Spot, Table};
use crate::sessions::{fatal, lost};

/// How each verdict begins that `--trust-keys` lifts.
pub const UNSOUND_KEYS: &str = "unsound keys";
const RECORDS_GONE: Doubt = "it no longer has all the records that say which rows the table has";
const UNWRAPPING: &str = "delete.tombstone.handling.mode=rewrite-with-tombstone and add.fields=op,lsn,source.ts_ms";
const REPLAY: &str = "A repeated delete ends a claim that was made since. \
    To go on all the same, give --replay, and check the claims afterwards";
/// A survey ends after this many records, which take about a second. Later ones are checked as they are read.
const SURVEY_RECORDS_MAX: usize = 200_000;
/// For so long it also reads beyond the ends that the partitions had at its start, which a broker may understate.
const SURVEY_GRACE: Duration = Duration::from_secs(1);

/// Checks a topic's records, in the order in which they are read.
pub struct Guard {
    pub keying: Keying,
    pub moves: Moves,
    pub retention: Retention,
    pub gaps: Gaps,
    /// The partitions that have had a record without a key.
    unkeyed: BTreeSet<i32>,
    /// For Debezium.
    pub table: Option<Table>,
    set_up: SetUp,
}

impl Guard {
    pub fn new(keying: Keying, placing: Placing, table: Option<Table>) -> Self {
        Self {
            keying,
            moves: Moves::new(placing),
            retention: Retention::default(),
            gaps: Gaps::default(),
            unkeyed: BTreeSet::new(),
            table,
            set_up: SetUp::default(),
        }
    }

    /// Checks the records that a topic has from `offsets` to `ends`, so that none is saved if the topic will be refused.
    pub fn survey(
        mut self,
        brokers: &BrokerFlags,
        decoder: &mut Decoder,
        offsets: &[i64],
        ends: &[i64],
        mut reach: Reach,
    ) -> Result<()> {
        let (mut updates, mut count, mut next, began) = (Vec::new(), 0, offsets.to_vec(), Instant::now());
        let reading =
            brokers.read_while(COMMITTED, offsets.iter().copied().map(Offset::Offset).enumerate(), |record| {
                let (partition, offset) = (record.partition() as usize, record.offset());
                match decoder.decode(record.key(), record.payload(), &mut updates) {
                    Err(Flaw::Undeclared) => fatal!("{}", decoder.how_to_declare()),
                    Err(Flaw::Bad(_) | Flaw::Gap(_)) => updates.clear(),
                    Ok(()) | Err(Flaw::HalfBad(_)) => {}
                }
                if offset > next[partition] {
                    decoder.fill_gap(record.key(), record.payload(), &mut updates);
                }
                if let Some(loss) = self.check(brokers, decoder, record, &updates, &next, 0)? {
                    fatal!("{loss}");
                }
                if let Some(doubt) = self.follow_table(brokers, decoder, record, &next, |_| true, &mut updates)? {
                    fatal!("{doubt}");
                }
                if self.table.as_ref().is_some_and(|table| table.lack == Some(Lack::Place)) {
                    reach.make_up_for(Lack::Place, &place_of(record))?;
                }
                (next[partition], count) = (offset + 1, count + 1);
                Ok(count < SURVEY_RECORDS_MAX && (next[partition] < ends[partition] || began.elapsed() < SURVEY_GRACE))
            });
        reading.map(drop)
    }

    /// Does [`Table::take`], if there is a table. Says why the feed must stop before this record, if it must.
    pub fn follow_table(
        &mut self,
        brokers: &BrokerFlags,
        decoder: &Decoder,
        record: &BorrowedMessage,
        next: &[i64],
        is_due: impl Fn(usize) -> bool,
        updates: &mut Vec<Routed>,
    ) -> Result<Option<String>> {
        let Some(table) = &mut self.table else { return Ok(None) };
        let (topic, partition, offset) = (&brokers.topic, record.partition() as usize, record.offset());
        let mut follows_hole = false;
        if offset > next[partition] {
            table.note_gap(partition);
            follows_hole =
                decoder.has_row_key() && self.gaps.has_lost_records(brokers, partition, next[partition]..offset)?;
        }
        let spot = Spot { partition, is_only_partition: next.len() == 1 };
        let change = decoder.change(record.key(), record.payload());
        if decoder.may_lack_deletes(record.payload(), change.as_ref(), updates) {
            fatal!(
                "{} is a row without __deleted, so Debezium drops its table's deletes, or leaves only tombstones. \
                 Have it fill a new topic, with {UNWRAPPING}",
                place_of(record)
            );
        }
        let value = record.payload().filter(|_| change.is_some());
        if let Some(flaw) = value.and_then(|value| self.set_up.flaw(decoder, record.key(), value)) {
            fatal!("{} {flaw}", place_of(record));
        }
        let doubt = table.take(decoder, spot, change, is_due, updates)?;
        Ok(follows_hole.then_some(RECORDS_GONE).or(doubt).map(|doubt| {
            format!(
                "cannot follow {topic} at offset {offset} of partition {partition}: {doubt}. \
                 Mend the cause, and have Debezium fill a new topic, or use from-postgres"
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
        if !decoder.may_be_compacted(&mut self.keying, record.key(), updates) {
            if self.retention.is_compacted(brokers)? == Some(true) {
                lost!(
                    "{UNSOUND_KEYS}: {topic} must not be compacted, as {} does not name what its record sets. {}",
                    key(),
                    decoder.how_to_key()
                );
            }
            // A topic's settings have no history, so only the gap itself shows that it was compacted once.
            if offset > expected && self.gaps.has_lost_records(brokers, partition as usize, expected..offset)? {
                return Ok(Some(compacted()));
            }
        }
        // Kafka's cleaner drops all records without a key, from the oldest on. So after one that it has left, a gap of one has
        // had none. Most are markers, and not worth a fetch unless the cleaner may be at work now.
        let is_first_unkeyed = record.key().is_none() && self.unkeyed.insert(partition);
        if record.key().is_none()
            && offset > expected
            && (is_first_unkeyed || offset > expected + 1 || self.retention.is_compacted(brokers)? != Some(false))
            && self.gaps.has_lost_records(brokers, partition as usize, expected..offset)?
            && (offset > expected + 1 || !Probe::new(brokers)?.follows_unkeyed(partition, expected)?)
        {
            return Ok(Some(compacted()));
        }
        if count > 1 {
            let Some(keying) = decoder.keying_after(self.keying, record.key(), updates) else {
                lost!(
                    "{UNSOUND_KEYS}: {topic} has {count} partitions, and with {} the updates of one edge may be in several, \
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

/// Names a record for a message.
pub fn place_of(record: &BorrowedMessage) -> String {
    format!("the record at offset {} of partition {} of {}", record.offset(), record.partition(), record.topic())
}

/// How far back a repeat of Debezium's is known for one.
#[derive(Clone, Copy)]
pub struct Reach {
    /// How many records are read again.
    record_count: usize,
    row_count: usize,
    /// Whether to apply a delete that may be a repeat, if the topic cannot tell.
    replays: bool,
}

impl Reach {
    pub fn new(replays: bool) -> Self {
        Self { record_count: RECENT_MAX, row_count: RECENT_MAX, replays }
    }

    /// Ends the session before the record at `place`, so that the next can make up for the `lack`.
    pub fn make_up_for(&mut self, lack: Lack, place: &str) -> Result<()> {
        match lack {
            Lack::Rows => self.row_count *= 2,
            Lack::Records => self.record_count *= 2,
            _ if self.replays => return Ok(()),
            // This stays true while the record is there, and the operator may overrule it. So it is not saved.
            Lack::Discarded => {
                fatal!("{place} may repeat a delete, and the records that would tell are gone. {REPLAY}")
            }
            Lack::Place => fatal!(
                "{place} has no place in the database's log, so Debezium's repeats would pass for new changes. Records need \
                 the field source of Postgres, MySQL, Oracle or SQL Server. Unwrapped rows need {UNWRAPPING}. {REPLAY}"
            ),
            Lack::Order => fatal!(
                "{place} may repeat a delete: its row has had the same change at the same place in the database's log. {REPLAY}"
            ),
        }
        bail!("{place} may repeat a change that is not remembered, so the records before it must be read again")
    }
}

/// Finds out again what is known of Debezium's table, for graphs with these offsets and checksums of rows.
/// The topic's records begin at `lows`, and have `shown` this by the least of those offsets.
pub fn recall_table(
    brokers: &BrokerFlags,
    decoder: &mut Decoder,
    lows: &[i64],
    saved: &[(Vec<i64>, Option<u32>, Option<OldRows>)],
    mut shown: Shown,
    Reach { record_count, row_count, .. }: Reach,
) -> Result<Table> {
    let offsets = |partition: usize| saved.iter().map(move |saved| saved.0[partition]);
    let reach = if decoder.has_row_key() { i64::MAX } else { (record_count / lows.len()) as i64 };
    let starts = Vec::from_iter((0..lows.len()).map(|at| lows[at].max(offsets(at).min().unwrap_or(0) - reach)));
    let ends = Vec::from_iter((0..lows.len()).map(|at| offsets(at).max().unwrap_or(0)));
    let (mut table, mut gaps, mut next) = (Table::new(decoder, row_count), Gaps::default(), vec![0; lows.len()]);
    // With a row's key, only a row whose record is still there has an edge to lose.
    for at in (0..lows.len()).filter(|&at| starts[at] > 0 && !decoder.has_row_key()) {
        table.horizons.leave_out(at, if starts[at] > lows[at] { Lack::Records } else { Lack::Discarded });
    }
    // Without a checksum, only a topic that is whole will do.
    let must_be_whole = decoder.has_row_key() && saved.iter().any(|(_, sum, _)| sum.is_none());
    let (mut old_sums, mut recalled) = (OldSums::new(decoder), Shown::default());
    let mut doubt = (must_be_whole && lows.iter().any(|&low| low > 0)).then_some(RECORDS_GONE);
    brokers.read_again(&starts, &ends, |record, expected| {
        let (partition, offset) = (record.partition() as usize, record.offset());
        if std::mem::replace(&mut next[partition], offset + 1) < offset {
            table.note_gap(partition);
        }
        let must_look = must_be_whole && doubt.is_none() && offset > expected;
        if must_look && gaps.has_lost_records(brokers, partition, expected..offset)? {
            doubt = Some(RECORDS_GONE);
        }
        let mut updates = Vec::new();
        if let Err(Flaw::Bad(_) | Flaw::Gap(_)) = decoder.decode(record.key(), record.payload(), &mut updates) {
            updates.clear();
        }
        let (spot, change) =
            (Spot { partition, is_only_partition: lows.len() == 1 }, decoder.change(record.key(), record.payload()));
        if let Some(change) = change.as_ref().filter(|_| offsets(partition).all(|end| offset < end)) {
            shown.recall(change, partition);
            recalled.note(change, partition);
        }
        if let Some(change) = &change {
            let (start, end) = (starts[partition], ends[partition]);
            table.horizons.recall(partition, change, start > lows[partition] && offset < start + (end - start) / 8);
        }
        let is_due = |graph: usize| offset < saved[graph].0[partition];
        if let Some((change, value)) = change.as_ref().zip(record.payload()).filter(|_| must_be_whole) {
            old_sums.take(decoder, partition, change, value, &updates, is_due)?;
        }
        // These records have been judged already.
        table.take(decoder, spot, change, is_due, &mut updates).map(drop)
    })?;
    (0..lows.len()).filter(|&at| next[at] < ends[at]).for_each(|at| table.note_gap(at));
    shown.marks.restore(&recalled.marks);
    table.horizons.end_recall(&table.shown.marks, &shown.marks);
    table.shown = shown;
    if saved.iter().enumerate().all(|(graph, (_, sum, old))| sum.is_some() || *old == Some(old_sums.of(graph))) {
        doubt = None;
    }
    let differs = |graph: usize| saved[graph].1.zip(table.sum(graph)).is_some_and(|(saved, found)| saved != found);
    // This stays true while the flags do, so it is not saved.
    if let Some(doubt) = doubt.or((0..saved.len()).any(differs).then_some(RECORDS_GONE)) {
        fatal!(
            "cannot follow {} by this --row-key: {doubt}. Have Debezium fill a new topic, unless --trust-table will do. {}",
            brokers.topic,
            decoder.how_to_declare()
        );
    }
    Ok(table)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sessions::{Fatal, Lost};

    #[test]
    fn each_session_that_lacks_rows_is_followed_by_one_that_remembers_twice_as_many() {
        for replays in [false, true] {
            let mut reach = Reach::new(replays);
            for factor in [2, 4] {
                let error = reach.make_up_for(Lack::Rows, "offset 7").unwrap_err();
                assert!(!error.is::<Fatal>() && !error.is::<Lost>(), "{error}");
                assert_eq!((reach.row_count, reach.record_count), (factor * RECENT_MAX, RECENT_MAX));
            }
        }
    }
}
