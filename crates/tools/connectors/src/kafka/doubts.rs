//! Noting a result's keys in a second topic before any of its records is sent.
//!
//! A consumer without `read_committed` sees the records of an aborted result, so the next result must set those keys again. But
//! compaction removes aborted records, and with them the only trace of their keys.
//!
//! A note names the last committed summary. It counts for as long as that is the last, so nothing has to take it back. Its own key
//! is its writer's run and a number that starts again at each commit, so compaction removes only notes that no longer count.

use std::collections::HashSet;
use std::ops::Range;

use anyhow::{Context, Result};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::producer::{BaseRecord, Producer as _, ThreadedProducer};
use rdkafka::{Message, Offset};
use roundhouse_client::Id;
use serde::{Deserialize, Serialize};

use super::brokers::{BrokerFlags, Consumer, Listener, UNCOMMITTED, any_watermarks, by_code, partition_count};
use super::gaps::Gaps;
use super::writing::{create_topic, enqueue, flush};
use crate::sessions::Fatal;

const RISK: &str =
    "Without that topic, a consumer that lacks isolation.level=read_committed may keep a false pair after a crash";
/// With the longest ids, so many are still far below the megabyte that a broker takes by default.
const KEYS_A_NOTE: usize = 1000;
/// Each start reads the whole topic, and its last segment is never compacted.
const SEGMENT_BYTES: (&str, &str) = ("segment.bytes", "16777216");
/// A note must outlast an abort, so it is in no transaction.
const FIXED: &[(&str, &str)] = &[("transactional.id", ""), ("acks", "all"), ("linger.ms", "0")];

/// Tells one committed summary from another: its run and its batch.
pub type Commit = (String, String);

#[derive(Serialize, Deserialize)]
struct Note {
    after: Option<Commit>,
    keys: Vec<Id>,
}

/// One process's dealings with the second topic.
pub struct Doubts {
    /// Their topic is that one.
    brokers: BrokerFlags,
    run: String,
    /// Whether no consumer of the results lacks `read_committed`.
    is_needless: bool,
    /// There is none if the topic is needless.
    producer: Option<ThreadedProducer<Listener>>,
    last_commit: Option<Commit>,
    /// How many notes this process has sent since it last committed.
    note_count: u64,
    /// The keys of other runs' notes, which no later note would replace.
    leftovers: HashSet<Vec<u8>>,
}

impl Doubts {
    /// For the results that `run` writes to the topic of `brokers`.
    pub fn new(brokers: &BrokerFlags, run: &str, is_needless: bool) -> Self {
        let mut brokers = brokers.clone();
        brokers.topic = format!("roundhouse-{}-doubts", brokers.topic);
        Self {
            brokers,
            run: run.into(),
            is_needless,
            producer: None,
            last_commit: None,
            note_count: 0,
            leftovers: HashSet::new(),
        }
    }

    /// The keys that may have been sent since `last_commit`. All earlier writers must have been fenced.
    pub fn recall(&mut self, consumer: &Consumer, last_commit: Option<Commit>) -> Result<HashSet<Id>> {
        (self.last_commit, self.producer) = (last_commit, None);
        if self.is_needless {
            return Ok(HashSet::new());
        }
        let keys = partition_count(consumer, &self.brokers.topic).and_then(|count| match count {
            Some(_) => self.read(),
            None => self.create().map(|()| HashSet::new()),
        });
        let keys = keys.map_err(stop_if_refused)?;
        self.producer = Some(self.brokers.client(&[], FIXED)?);
        Ok(keys)
    }

    fn create(&self) -> Result<()> {
        let created = match create_topic(&self.brokers, Some(SEGMENT_BYTES)) {
            // Brokers may insist on larger segments.
            Err(error) if error.downcast_ref() == Some(&RDKafkaErrorCode::InvalidConfig) => {
                create_topic(&self.brokers, None)
            }
            created => created,
        };
        created.map_err(stop_if_refused).map_err(|error| match error.is::<RDKafkaErrorCode>() {
            true => error.context(
                "if this lasts, create the topic by hand, compacted and with one partition. \
                 Or, if all consumers have isolation.level=read_committed, give --committed-only",
            ),
            false => error,
        })
    }

    fn read(&mut self) -> Result<HashSet<Id>> {
        let mut keys = HashSet::new();
        self.brokers.read_to_end(UNCOMMITTED, vec![Offset::Beginning], |record| {
            let key = record.key().unwrap_or_default();
            match record.payload().and_then(|value| serde_json::from_slice::<Note>(value).ok()) {
                Some(note) => {
                    // Without a summary, as when that has aged out, any note may count.
                    if self.last_commit.is_none() || note.after == self.last_commit {
                        keys.extend(note.keys);
                    }
                    if !key.starts_with(format!("{}.", self.run).as_bytes()) {
                        self.leftovers.insert(key.into());
                    }
                }
                None => drop(self.leftovers.remove(key)),
            }
            Ok(())
        })?;
        Ok(keys)
    }

    /// Returns once the brokers have these keys, which are about to be sent.
    pub fn note(&mut self, keys: &[Id]) -> Result<()> {
        let Some(producer) = &self.producer else { return Ok(()) };
        let sent = keys.chunks(KEYS_A_NOTE).try_for_each(|keys| {
            self.note_count += 1;
            let note = Note { after: self.last_commit.clone(), keys: keys.into() };
            let (key, value) = (format!("{}.{}", self.run, self.note_count), serde_json::json!(note).to_string());
            enqueue(producer, BaseRecord::<str, str>::to(&self.brokers.topic).partition(0).key(&key).payload(&value))
        });
        let saved = sent.and_then(|()| flush(producer)).and_then(|()| producer.client().context().delivered());
        let saved = saved.map_err(by_code).with_context(|| format!("cannot write to {}", self.brokers.topic));
        saved.map_err(stop_if_refused).map_err(|error| match is_refusal_of_write(&error) {
            true => stop(&error, "Have the brokers take plain records of JSON there"),
            false => error,
        })
    }

    /// A result of `batch` has been committed, with all keys that were in doubt.
    pub fn settle(&mut self, batch: String) {
        (self.last_commit, self.note_count) = (Some((self.run.clone(), batch)), 0);
        let Some(producer) = &self.producer else { return };
        for key in self.leftovers.drain() {
            let _or_the_next_run_will =
                producer.send(BaseRecord::<[u8], ()>::to(&self.brokers.topic).partition(0).key(&key));
        }
    }
}

/// Whether the topic of results may lack records that came at each partition's offset in `starts`, or just after its marker.
///
/// Compaction works from the oldest record on, so only the gap before the first that is left can have had any.
pub fn has_lost_records_from(brokers: &BrokerFlags, consumer: &Consumer, starts: Vec<i64>) -> Result<bool> {
    let watermarks = any_watermarks(consumer, &brokers.topic, starts.len())?;
    if starts.iter().zip(&watermarks).any(|(start, (low, _))| start < low) {
        return Ok(true);
    }
    let mut gaps = Vec::from_iter(starts.into_iter().zip(watermarks).map(|(start, (_, high))| start..high));
    let tails = gaps.clone().into_iter().enumerate().filter(|(_, gap)| !gap.is_empty());
    brokers.read_while(UNCOMMITTED, tails.map(|(at, gap)| (at, Offset::Offset(gap.start))), |record| {
        let gap = &mut gaps[record.partition() as usize];
        if record.offset() >= gap.start {
            gap.end = record.offset();
        }
        Ok(record.offset() < gap.start)
    })?;
    let mut walker = Gaps::default();
    // One offset after a summary is its own marker. To set too many keys again does no harm.
    let is_long = |gap: &Range<i64>| gap.end - gap.start > i64::from(gap.start > 0);
    let mut long = gaps.into_iter().enumerate().filter(|(_, gap)| is_long(gap));
    Ok(long.any(|(at, gap)| walker.has_lost_records(brokers, at, gap).unwrap_or(true)))
}

/// Makes an error [`Fatal`] if it says that this user may not use the topic, or that nobody can create it.
fn stop_if_refused(error: anyhow::Error) -> anyhow::Error {
    use RDKafkaErrorCode::{ClusterAuthorizationFailed, InvalidTopic, PolicyViolation, TopicAuthorizationFailed};
    if let Some(KafkaError::AdminOp(RDKafkaErrorCode::UnsupportedFeature)) = error.downcast_ref() {
        return stop(&error, "Create it by hand, compacted and with one partition,");
    }
    match error.downcast_ref() {
        Some(ClusterAuthorizationFailed | InvalidTopic | PolicyViolation | TopicAuthorizationFailed) => {
            stop(&error, "Grant Read, Write and Create on it")
        }
        _ => error,
    }
}

fn stop(error: &anyhow::Error, remedy: &str) -> anyhow::Error {
    Fatal(format!("{error:#}. {RISK}. {remedy} or, if all consumers have that setting, give --committed-only")).into()
}

/// Whether it would not help to write again. A broker's codes are positive, and the library waits out those that pass.
fn is_refusal_of_write(error: &anyhow::Error) -> bool {
    // The next session makes a missing topic again.
    error
        .downcast_ref()
        .is_some_and(|&code: &RDKafkaErrorCode| code as i32 > 0 && code != RDKafkaErrorCode::UnknownTopicOrPartition)
}
