//! `roundhouse connect to-kafka`.
//!
//! A matching is written as a changelog: a record's key is a left vertex, and its value that vertex's pair, or nothing if it has
//! lost it. So a compacted topic holds the whole matching, and a new session learns from the topic itself what is missing.
//!
//! Each result is one transaction, which ends with a summary in every partition. The transactional id is the same for all
//! connectors of a topic, so a new one has the broker refuse all that an older one still sends.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::RandomState;
use std::mem::take;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, anyhow, bail, ensure};
use rdkafka::consumer::Consumer as _;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::message::{Header, Headers, OwnedHeaders};
use rdkafka::producer::{BaseRecord, Producer as _, ThreadedProducer};
use rdkafka::{Message, Offset};
use roundhouse_client::{Batch, Id, Matching};
use serde::Deserialize;
use serde_json::json;
use serde_json::value::RawValue;
use tokio::task::spawn_blocking;

use super::brokers::{
    BrokerFlags, COMMITTED, Consumer, Listener, TIMEOUT, UNCOMMITTED, any_watermarks, first_contact, insist,
    partition_count,
};
use super::doubts::{Commit, Doubts, has_lost_records_from};
use super::partitioner::partition_of;
use super::writing::{create_topic, enqueue, flush};
use crate::Context;
use crate::outward::{Betweenness, Change, Pair, ResultFlags, Sink};
use crate::sessions::fatal;

/// The first result may have millions of pairs. Brokers allow a transaction 15 minutes, unless they are told otherwise.
const TRANSACTION_TIMEOUT_MS: (&str, &str) = ("transaction.timeout.ms", "300000");
/// The top is one record, of up to 10,000 ids.
const RECORD_BYTES_MAX: &str = "16777216";
const USUAL_FOR_WRITING: &[(&str, &str)] =
    &[TRANSACTION_TIMEOUT_MS, ("message.max.bytes", RECORD_BYTES_MAX), ("compression.type", "lz4")];
/// The header of a summary that says how many of the partitions have pairs.
const KEYED_HEADER: &str = "partitions";
/// The header of a summary or a top that has the [`Run::id`] of its writer.
const RUN_HEADER: &str = "run";

/// The flags of `roundhouse connect to-kafka`.
#[derive(clap::Args)]
pub struct ToKafka {
    #[command(flatten)]
    results: ResultFlags,
    /// Vouches that every consumer has isolation.level=read_committed. The topic roundhouse-TOPIC-doubts is then not needed.
    // It saves that topic, its rights, and a round trip before each result. It is off because other consumers could keep a false
    // pair after a crash. Turn it on if there are none. The gain was not measured. See journal/bugs/aborted-result-stays.md.
    #[arg(long)]
    committed_only: bool,
    #[command(flatten)]
    brokers: BrokerFlags,
}

/// What the sessions of one process share.
struct Run {
    id: String,
    /// For each partition, the offset of its last record when this process last committed.
    written: Mutex<BTreeMap<i32, i64>>,
    /// The last session's, unless a transaction of it has failed.
    producer: Mutex<Option<ThreadedProducer<Listener>>>,
    doubts: Mutex<Doubts>,
}

impl Run {
    fn doubts(&self) -> MutexGuard<'_, Doubts> {
        self.doubts.lock().expect("nobody panics with it")
    }

    /// The last session's producer, if the topic still reaches as far as that knows. A new one would fence another connector
    /// that has taken over and has yet to write, whereas this one learns of it.
    fn sound_producer(&self, topic: &str, watermarks: &[(i64, i64)]) -> Result<Option<ThreadedProducer<Listener>>> {
        let is_there = |(at, last): (i32, i64)| watermarks.get(at as usize).is_some_and(|&(_, high)| high > last);
        let producer = self.producer.lock().expect("nobody panics with it").clone();
        let producer = producer.filter(|producer| producer.client().context().taken().into_iter().all(is_there));
        if let Some(producer) = &producer {
            // It has to learn of new partitions.
            insist(|| producer.client().fetch_metadata(Some(topic), TIMEOUT))?;
        }
        Ok(producer)
    }

    /// It fences all earlier ones, and ends their transactions.
    fn new_producer(&self, brokers: &BrokerFlags) -> Result<ThreadedProducer<Listener>> {
        self.drop_producer();
        let id = format!("roundhouse-{}", brokers.topic);
        let usual = [USUAL_FOR_WRITING, &[("transactional.id", &id)]].concat();
        let producer: ThreadedProducer<Listener> = brokers.client(&usual, &[])?;
        producer.init_transactions(3 * TIMEOUT).context("cannot begin to write transactions")?;
        Ok(self.producer.lock().expect("nobody panics with it").insert(producer).clone())
    }

    fn drop_producer(&self) {
        *self.producer.lock().expect("nobody panics with it") = None;
    }

    /// Fails if another connector has written since this one did. A new session would take the topic back from it.
    fn ensure_no_successor(&self, brokers: &BrokerFlags, consumer: &Consumer, partition_count: usize) -> Result<()> {
        let (topic, written) = (&brokers.topic, self.written.lock().expect("nobody panics with it").clone());
        if written.is_empty() {
            return Ok(());
        }
        let start = |partition| {
            let (low, high) = insist(|| consumer.fetch_watermarks(topic, partition, TIMEOUT))?;
            Ok(Offset::Offset(written.get(&partition).map_or(low, |&last| last.clamp(low, high))))
        };
        let starts = (0..partition_count as i32).map(start).collect::<Result<_>>()?;
        brokers.read_to_end(UNCOMMITTED, starts, |record| match header(record, RUN_HEADER) {
            Some(id) if id != self.id => fatal!("{topic} was taken over by another connector"),
            _ => Ok(()),
        })
    }
}

fn header<'a>(record: &'a impl Message, name: &str) -> Option<&'a str> {
    str::from_utf8(record.headers()?.iter().find(|header| header.key == name)?.value?).ok()
}

/// What a consumer has that sets each key to its latest value.
struct Latest {
    partners: HashMap<Id, Id>,
    /// How many partitions those are kept in.
    keyed_count: usize,
    last_commit: Option<Commit>,
    /// For each partition, the offset after its last summary.
    after_summaries: Vec<i64>,
}

#[derive(Clone)]
struct TopicSink {
    run: Arc<Run>,
    brokers: BrokerFlags,
    producer: ThreadedProducer<Listener>,
    transaction_timeout: Duration,
    partition_count: usize,
    /// How many it had at its first result. A key that moved to a later one would have two histories, in no order.
    keyed_count: usize,
    /// The left vertices that some consumers have wrongly paired. The next result sets or withdraws each.
    strays: Vec<Id>,
    has_written: bool,
    /// Whether the producer is an earlier session's.
    is_resumed: bool,
    /// It asks about the topic, and has seen the partitions begin and end here.
    consumer: Arc<Consumer>,
    watermarks: Vec<(i64, i64)>,
    /// For each partition, the offset of a last record that it is known to have reached.
    reached: BTreeMap<i32, i64>,
}

impl ToKafka {
    pub(crate) async fn run(self, context: Context) -> Result<()> {
        let id = format!("{:x}", fastrand::u64(..));
        let run = Arc::new(Run {
            doubts: Mutex::new(Doubts::new(&self.brokers, &id, self.committed_only)),
            id,
            written: Mutex::default(),
            producer: Mutex::default(),
        });
        self.results.follow(&context, async |_| self.open(run.clone()).await).await
    }

    async fn open(&self, run: Arc<Run>) -> Result<TopicSink> {
        let brokers = self.brokers.clone();
        spawn_blocking(move || {
            let (consumer, topic) = (brokers.consumer(&[UNCOMMITTED])?, &brokers.topic);
            let earlier = match first_contact(&consumer, topic)? {
                Some(count) => {
                    run.ensure_no_successor(&brokers, &consumer, count)?;
                    run.sound_producer(topic, &any_watermarks(&consumer, topic, count)?)?
                }
                None => create_topic(&brokers, Some(("max.message.bytes", RECORD_BYTES_MAX))).map(|()| None)?,
            };
            let is_resumed = earlier.is_some();
            let producer = earlier.map_or_else(|| run.new_producer(&brokers), Ok)?;
            let partition_count =
                first_contact(&consumer, topic)?.with_context(|| format!("there is no topic {topic}"))?;
            let watermarks = any_watermarks(&consumer, topic, partition_count)?;
            let timeout = brokers.setting(TRANSACTION_TIMEOUT_MS)?;
            let needs = || format!("{} must be a plain number, not {timeout:?}", TRANSACTION_TIMEOUT_MS.0);
            Ok(TopicSink {
                transaction_timeout: Duration::from_millis(timeout.trim().parse().with_context(needs)?),
                run,
                brokers,
                producer,
                partition_count,
                keyed_count: partition_count,
                strays: Vec::new(),
                has_written: false,
                is_resumed,
                watermarks,
                consumer: Arc::new(consumer),
                reached: BTreeMap::new(),
            })
        })
        .await?
    }
}

/// Repeats a request to `end` a transaction. Only its answer tells whether another connector has taken over, from which a new
/// session would take the topic back.
///
/// It gives up before `expiry`. From then on the broker fences this one in any case, and a mere outage would end it.
fn until_answered(expiry: Instant, end: impl Fn() -> Result<(), KafkaError>) -> Result<(), KafkaError> {
    loop {
        match end() {
            Err(KafkaError::Transaction(error)) if error.is_retriable() && Instant::now() + 3 * TIMEOUT < expiry => {
                tracing::warn!("cannot end a transaction: {error}; trying again");
                std::thread::sleep(TIMEOUT / 100);
            }
            outcome => return outcome,
        }
    }
}

impl Sink for TopicSink {
    /// An outage is no reason for a new session, which would take the topic back from a connector that has taken over.
    async fn check(&mut self) -> Result<()> {
        let mut sink = self.clone();
        let (found, sink) = spawn_blocking(move || (sink.is_intact(), sink)).await?;
        *self = sink;
        ensure!(found.unwrap_or(true), "{} has gone, or has other partitions or fewer records", self.brokers.topic);
        Ok(())
    }

    async fn pairs(&mut self) -> Result<HashSet<Pair>> {
        let mut sink = self.clone();
        let pairs;
        (pairs, *self) = spawn_blocking(move || sink.read_back().map(|pairs| (pairs, sink))).await??;
        Ok(pairs)
    }

    async fn write_changes(&mut self, matching: &Matching, changes: &[Change]) -> Result<()> {
        let (batch, summary) = (matching.batch, serde_json::to_string(matching)?);
        // An addition overwrites its left vertex's removal, which comes before it.
        let mut partners: HashMap<_, _> = take(&mut self.strays).into_iter().map(|left| (left, None)).collect();
        for change in changes.iter().cloned() {
            match change {
                Change::Removed((left, _)) => partners.insert(left, None),
                Change::Added((left, right)) => partners.insert(left, Some(right)),
            };
        }
        let (run, keys) = (self.run.clone(), Vec::from_iter(partners.keys().cloned()));
        spawn_blocking(move || run.doubts().note(&keys)).await??;
        self.transact(move |sink| {
            // Removals go first, so that no right vertex seems to be in too many pairs meanwhile.
            let (added, removed): (Vec<_>, Vec<_>) = partners.into_iter().partition(|(_, right)| right.is_some());
            for (left, right) in removed.into_iter().chain(added) {
                // A key is JSON too, so that no text id is taken for the summary's.
                let (left, right) = (json!(left), right.map(|right| json!(right)));
                let value = right.map(|right| format!(r#"{{"batch":{batch},"left":{left},"right":{right}}}"#));
                sink.send(batch, &left.to_string(), value.as_deref(), None)?;
            }
            (0..sink.partition_count as i32).try_for_each(|at| sink.send(batch, "summary", Some(&summary), Some(at)))
        })
        .await?;
        self.run.doubts().settle(batch.to_string());
        Ok(())
    }

    async fn write_top(&mut self, top: &Betweenness, published: &RawValue) -> Result<()> {
        let (batch, value) = (top.batch, published.to_string());
        if !self.has_written {
            let sink = self.clone();
            self.keyed_count = spawn_blocking(move || sink.keyed_count_of_top()).await??;
        }
        self.transact(move |sink| sink.send(batch, "top", Some(&value), None)).await
    }
}

impl TopicSink {
    fn listener(&self) -> &Listener {
        self.producer.client().context()
    }

    /// Whether the topic still has all that this session has found or written there. It fails if the brokers do not say.
    fn is_intact(&mut self) -> Result<bool> {
        // The library's reports of lost connections would pile up.
        while self.consumer.poll(Duration::ZERO).is_some() {}
        if partition_count(&self.consumer, &self.brokers.topic)? != Some(self.partition_count) {
            return Ok(false);
        }
        let now = any_watermarks(&self.consumer, &self.brokers.topic, self.partition_count)?;
        if now.iter().zip(&self.watermarks).any(|((low, high), (old_low, old_high))| low > old_low || high < old_high) {
            return Ok(false);
        }
        // A broker may understate a partition's end, so only reading up to that end proves it.
        let taken = self.listener().taken();
        let mut missing = taken.clone();
        missing
            .retain(|partition, last| self.reached.get(partition) != Some(last) && now[*partition as usize].1 <= *last);
        if !missing.is_empty() {
            let starts = Vec::from_iter(missing.keys().map(|&at| (at as usize, Offset::Offset(now[at as usize].1))));
            self.brokers.read_while(UNCOMMITTED, starts.into_iter(), |record| {
                missing.retain(|&partition, last| partition != record.partition() || record.offset() < *last);
                Ok(missing.contains_key(&record.partition()))
            })?;
        }
        (self.watermarks, self.reached) = (now, taken);
        Ok(missing.is_empty())
    }

    /// The pairs that all of the topic's consumers have. Those that do not ask for committed records also have what was aborted.
    fn read_back(&mut self) -> Result<HashSet<Pair>> {
        // A new producer has ended every earlier transaction.
        if self.has_written || self.is_resumed {
            self.await_markers()?;
        }
        // Maps with one hasher have one order, so comparing them seldom misses the cache.
        let hasher = RandomState::new();
        let (committed, Latest { partners: mut all, keyed_count, .. }) = std::thread::scope(|scope| {
            let all = scope.spawn(|| self.latest(UNCOMMITTED, &hasher));
            anyhow::Ok((self.latest(COMMITTED, &hasher)?, all.join().expect("it does not panic")?))
        })?;
        self.keyed_count = keyed_count;
        let mut strays = self.run.doubts().recall(&self.consumer, committed.last_commit)?;
        // A note does not say that anything was sent. Unless the topic has lost records, it knows better.
        if !strays.is_empty() && !has_lost_records_from(&self.brokers, &self.consumer, committed.after_summaries)? {
            strays.clear();
        }
        let mut pairs = HashSet::with_capacity(committed.partners.len());
        for (left, right) in committed.partners {
            match all.remove(&left).as_ref() == Some(&right) && !strays.contains(&left) {
                true => pairs.insert((left, right)),
                false => strays.insert(left),
            };
        }
        self.strays = strays.into_iter().chain(all.into_keys()).collect();
        Ok(pairs)
    }

    /// A number of partitions among which `top` goes to the one that has it already, if any has.
    fn keyed_count_of_top(&self) -> Result<usize> {
        for count in (1..=self.partition_count).rev() {
            let partition = partition_of("top", count);
            if insist(|| self.consumer.fetch_watermarks(&self.brokers.topic, partition, TIMEOUT))?.1 > 0 {
                return Ok(count);
            }
        }
        Ok(self.partition_count)
    }

    /// Waits until consumers can see the last commit, which Kafka answers before it has marked it in the partitions.
    fn await_markers(&self) -> Result<()> {
        let (committed, all) = (self.brokers.consumer(&[COMMITTED])?, &self.consumer);
        let (topic, deadline) = (&self.brokers.topic, Instant::now() + 3 * TIMEOUT);
        for partition in 0..self.partition_count as i32 {
            let end =
                |consumer: &Consumer| insist(|| consumer.fetch_watermarks(topic, partition, TIMEOUT)).map(|it| it.1);
            let written_end = end(all)?;
            while end(&committed)? < written_end {
                ensure!(Instant::now() < deadline, "a transaction in {topic} does not end");
                std::thread::sleep(TIMEOUT / 100);
            }
        }
        Ok(())
    }

    fn latest(&self, isolation: (&str, &str), hasher: &RandomState) -> Result<Latest> {
        #[derive(Deserialize)]
        struct Value {
            right: Id,
        }
        let (mut partners, mut keyed_count) = (HashMap::with_hasher(hasher.clone()), self.keyed_count);
        let (mut last_commit, mut after_summaries) = (None, vec![0; self.partition_count]);
        self.brokers.read_to_end(isolation, vec![Offset::Beginning; self.partition_count], |record| {
            self.listener().note(record);
            if record.key() == Some(b"summary") {
                after_summaries[record.partition() as usize] = record.offset() + 1;
            }
            if record.partition() == 0 && record.key() == Some(b"summary") {
                last_commit =
                    Some([RUN_HEADER, "batch"].map(|name| header(record, name).unwrap_or_default().into()).into());
            }
            if let Some(count) = header(record, KEYED_HEADER).and_then(|text| text.parse::<usize>().ok()) {
                keyed_count = count.clamp(1, keyed_count);
            }
            if let Some(left) = record.key().and_then(|key| serde_json::from_slice::<Id>(key).ok()) {
                match record.payload().map(serde_json::from_slice).transpose() {
                    Ok(Some(Value { right })) => partners.insert(left, right),
                    Ok(None) => partners.remove(&left),
                    Err(_) => fatal!("{} has records that are not pairs. Choose a topic of its own", record.topic()),
                };
            }
            Ok(())
        })?;
        Ok(Latest { partners, keyed_count, last_commit, after_summaries })
    }

    /// Sends records in one transaction. If a failure leaves that open, the next session aborts it.
    async fn transact(&mut self, send: impl FnOnce(&Self) -> Result<(), KafkaError> + Send + 'static) -> Result<()> {
        self.has_written = true;
        let sink = self.clone();
        let outcome = spawn_blocking(move || {
            let (producer, expiry) = (&sink.producer, Instant::now() + sink.transaction_timeout);
            let outcome = producer.begin_transaction().and_then(|()| send(&sink)).and_then(|()| flush(producer));
            // Only an attempt to abort makes the library sure that it is fenced.
            outcome
                .and_then(|()| if sink.listener().has_gone_back() { Err(KafkaError::Canceled) } else { Ok(()) })
                .and_then(|()| until_answered(expiry, || producer.commit_transaction(TIMEOUT)))
                .inspect_err(|_| drop(until_answered(expiry, || producer.abort_transaction(TIMEOUT))))
        });
        match (outcome.await?.inspect_err(|_| self.run.drop_producer()), self.producer.client().fatal_error()) {
            (Ok(()), _) => {
                *self.run.written.lock().expect("nobody panics with it") = self.listener().taken();
                Ok(())
            }
            (_, Some((RDKafkaErrorCode::Fenced | RDKafkaErrorCode::ProducerFenced, _))) => {
                fatal!(
                    "{} was taken over by another connector, or this one stood still for too long",
                    self.brokers.topic
                )
            }
            _ if self.listener().was_too_large() => {
                fatal!("a record is too large for {}. Raise its max.message.bytes, or lower --top", self.brokers.topic)
            }
            (Err(KafkaError::MessageProduction(RDKafkaErrorCode::MessageSizeTooLarge)), _) => {
                fatal!("a record is larger than the Kafka setting message.max.bytes. Raise that, or lower --top")
            }
            _ if self.listener().has_gone_back() => bail!("{} has lost records", self.brokers.topic),
            (Err(error), _) => Err(anyhow!("cannot write to {}: {error}", self.brokers.topic)),
        }
    }

    fn send(&self, batch: Batch, key: &str, value: Option<&str>, partition: Option<i32>) -> Result<(), KafkaError> {
        let mut headers = OwnedHeaders::new().insert(Header { key: "batch", value: Some(&batch.to_string()) });
        if key == "summary" {
            headers = headers.insert(Header { key: KEYED_HEADER, value: Some(&self.keyed_count.to_string()) });
        }
        if ["summary", "top"].contains(&key) {
            headers = headers.insert(Header { key: RUN_HEADER, value: Some(&self.run.id) });
        }
        let mut record = BaseRecord::<str, str>::to(&self.brokers.topic).key(key).headers(headers);
        (record.payload, record.partition) = (value, partition.or_else(|| Some(partition_of(key, self.keyed_count))));
        enqueue(&self.producer, record)
    }
}
