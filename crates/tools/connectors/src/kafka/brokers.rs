//! Connecting to Kafka, through librdkafka.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};
use std::{env, fs};

use anyhow::{Context, Result, anyhow};
use rdkafka::client::ClientContext;
use rdkafka::config::{ClientConfig, FromClientConfigAndContext, RDKafkaLogLevel};
use rdkafka::consumer::{BaseConsumer, Consumer as _, ConsumerContext};
use rdkafka::error::{KafkaError, KafkaResult, RDKafkaErrorCode};
use rdkafka::message::BorrowedMessage;
use rdkafka::producer::{DeliveryResult, ProducerContext};
use rdkafka::topic_partition_list::TopicPartitionListElem;
use rdkafka::{Message, Offset, TopicPartitionList};

use crate::sessions::fatal;

/// Their offsets fit a source's position, with up to 16 digits each.
const PARTITIONS_MAX: usize = 250;
/// How long a question to the brokers may take.
pub const TIMEOUT: Duration = Duration::from_secs(10);
/// `ROUNDHOUSE_KAFKA_SASL_PASSWORD` sets `sasl.password`.
const VARIABLE_PREFIX: &str = "ROUNDHOUSE_KAFKA_";

/// What a user may change.
const USUAL: &[(&str, &str)] = &[
    ("client.id", "roundhouse"),
    ("enable.metrics.push", "false"),
    ("socket.keepalive.enable", "true"),
    ("reconnect.backoff.max.ms", "2000"),
];
const USUAL_FOR_READING: &[(&str, &str)] = &[
    // No group is ever joined, and no offset is committed to it. The library only insists on a name.
    ("group.id", "roundhouse"),
    ("queued.max.messages.kbytes", "16384"),
    // The library would rest for a second whenever its queue is full.
    ("fetch.queue.backoff.ms", "10"),
    ("fetch.wait.max.ms", "100"),
    ("check.crcs", "true"),
];
/// A consumer with this sees a transaction only once it has committed. With the other, it sees all that was ever sent.
pub const COMMITTED: (&str, &str) = ("isolation.level", "read_committed");
pub const UNCOMMITTED: (&str, &str) = ("isolation.level", "read_uncommitted");
/// What the connectors' promises rest on.
const FIXED_FOR_READING: &[(&str, &str)] =
    &[("enable.auto.commit", "false"), ("auto.offset.reset", "error"), COMMITTED];

/// Which brokers to talk to, and about which topic.
#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Kafka")]
pub struct BrokerFlags {
    /// Some of the brokers, each a host:port.
    #[arg(long, value_name = "A,B,..")]
    brokers: String,
    /// The topic to read, or to write.
    #[arg(long)]
    pub topic: String,
    /// A file of librdkafka's settings, such as those of TLS and SASL: a NAME=VALUE on each line. Variables set them too:
    /// ROUNDHOUSE_KAFKA_SASL_PASSWORD is sasl.password.
    #[arg(long, value_name = "FILE")]
    kafka_config: Option<PathBuf>,
}

pub type Consumer = BaseConsumer<Listener>;

impl BrokerFlags {
    /// A consumer that reads only what it is assigned.
    pub fn consumer(&self, fixed: &[(&str, &str)]) -> Result<Consumer> {
        self.client(USUAL_FOR_READING, &[FIXED_FOR_READING, fixed].concat())
    }

    /// Hands `take` the records from each partition's offset in `starts` up to its end, which a busy partition never reaches.
    pub fn read_to_end(
        &self,
        isolation: (&str, &str),
        starts: Vec<Offset>,
        mut take: impl FnMut(&BorrowedMessage) -> Result<()>,
    ) -> Result<()> {
        self.read_while(isolation, starts.into_iter().enumerate(), |record| take(record).map(|()| true)).map(drop)
    }

    /// The same for some partitions, each only for as long as `take` says that it wants more. Returns the consumer that read them.
    pub fn read_while(
        &self,
        isolation: (&str, &str),
        starts: impl Iterator<Item = (usize, Offset)>,
        mut take: impl FnMut(&BorrowedMessage) -> Result<bool>,
    ) -> Result<Consumer> {
        let (mut list, mut unfinished) = (TopicPartitionList::new(), BTreeSet::new());
        for (partition, start) in starts {
            list.add_partition_offset(&self.topic, partition as i32, start)?;
            unfinished.insert(partition as i32);
        }
        let consumer = self.consumer(&[("enable.partition.eof", "true"), isolation])?;
        consumer.assign(&list)?;
        while !unfinished.is_empty() {
            let finished = match poll(&consumer, 3 * TIMEOUT).with_context(|| format!("cannot read {}", self.topic))? {
                Ok(record) if !unfinished.contains(&record.partition()) || take(&record)? => continue,
                Ok(record) => record.partition(),
                Err(KafkaError::PartitionEOF(partition)) => partition,
                Err(error) => return Err(by_code(error).context(format!("cannot read {}", self.topic))),
            };
            if unfinished.remove(&finished) {
                let mut list = TopicPartitionList::new();
                list.add_partition(&self.topic, finished);
                consumer.pause(&list)?;
            }
        }
        Ok(consumer)
    }

    /// Hands `take` the committed records between each partition's offsets in `starts` and `ends`, each with the offset that
    /// was expected next.
    pub fn read_between(
        &self,
        starts: &[i64],
        ends: &[i64],
        mut take: impl FnMut(&BorrowedMessage, i64) -> Result<()>,
    ) -> Result<()> {
        let (wanted, mut next) = ((0..starts.len()).filter(|&at| starts[at] < ends[at]), starts.to_vec());
        if wanted.clone().next().is_none() {
            return Ok(());
        }
        let reading = self.read_while(COMMITTED, wanted.map(|at| (at, Offset::Offset(starts[at]))), |record| {
            let (at, offset) = (record.partition() as usize, record.offset());
            if (next[at]..ends[at]).contains(&offset) {
                take(record, std::mem::replace(&mut next[at], offset + 1))?;
            }
            Ok(offset + 1 < ends[at])
        });
        reading.map(drop)
    }

    /// The same for a stretch that may take a while.
    pub fn read_again(
        &self,
        starts: &[i64],
        ends: &[i64],
        take: impl FnMut(&BorrowedMessage, i64) -> Result<()>,
    ) -> Result<()> {
        let count: i64 = starts.iter().zip(ends).map(|(start, end)| (end - start).max(0)).sum();
        if count > 0 {
            tracing::info!(
                "reading up to {count} records of {} again, to check the next ones against them",
                self.topic
            );
        }
        self.read_between(starts, ends, take)
    }

    /// A client of any kind. The user's settings override the `usual` ones, and not the `fixed` ones, of which an empty one stays unset.
    pub fn client<C>(&self, usual: &[(&str, &str)], fixed: &[(&str, &str)]) -> Result<C>
    where
        C: FromClientConfigAndContext<Listener>,
    {
        let owned = |&(name, value): &(&str, &str)| (name.to_owned(), value.to_owned());
        let settings = USUAL.iter().chain(usual).map(owned).chain(self.settings()?).chain(fixed.iter().map(owned));
        let mut config = ClientConfig::from_iter(settings);
        fixed.iter().filter(|(_, value)| value.is_empty()).for_each(|(name, _)| _ = config.remove(name));
        // The brokers would make it with their own defaults, and so without compaction.
        config.set("allow.auto.create.topics", "false");
        config.set("bootstrap.servers", &self.brokers).set_log_level(RDKafkaLogLevel::Error);
        config.create_with_context(Listener::default()).map_err(|error| match error {
            // The library's own message has the value, which may be a secret under a misspelt name.
            KafkaError::ClientConfig(_, _, name, _) => {
                anyhow!("the Kafka setting {name} is unknown, or has a bad value")
            }
            error => error.into(),
        })
    }

    /// The user's value for a setting, or else the usual one.
    pub fn setting(&self, (name, usual): (&str, &str)) -> Result<String> {
        Ok(self.settings()?.into_iter().rfind(|(set, _)| set == name).map_or(usual.into(), |(_, value)| value))
    }

    fn settings(&self) -> Result<Vec<(String, String)>> {
        let mut settings = Vec::new();
        if let Some(path) = &self.kafka_config {
            let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
            let lines = (1..).zip(text.lines().map(str::trim));
            for (number, line) in lines.filter(|(_, line)| !line.is_empty() && !line.starts_with('#')) {
                let setting = line.split_once('=').filter(|(name, _)| !name.trim().contains([' ', ':']));
                let (name, value) =
                    setting.with_context(|| format!("line {number} of {} is not NAME=VALUE", path.display()))?;
                settings.push((name.trim().into(), value.trim().into()));
            }
        }
        settings.extend(env::vars_os().filter_map(|(name, value)| {
            let name = name.to_str()?.strip_prefix(VARIABLE_PREFIX)?;
            Some((name.to_lowercase().replace('_', "."), value.into_string().ok()?))
        }));
        Ok(settings)
    }
}

/// Whether the library goes on reading after it has reported this.
///
/// It reports each broker that it cannot reach, needed or not. It also looks for its group's coordinator, which it never needs.
pub fn is_harmless(error: &KafkaError) -> bool {
    use RDKafkaErrorCode::{
        AllBrokersDown, BrokerTransportFailure, GroupAuthorizationFailed, OperationTimedOut, Resolve,
    };
    matches!(
        error,
        KafkaError::MessageConsumption(
            AllBrokersDown | BrokerTransportFailure | GroupAuthorizationFailed | OperationTimedOut | Resolve
        )
    )
}

/// The next record or error that comes within `patience`, of those that are not [harmless](is_harmless).
pub fn poll(consumer: &Consumer, patience: Duration) -> Option<KafkaResult<BorrowedMessage<'_>>> {
    let deadline = Instant::now() + patience;
    loop {
        match consumer.poll(deadline.saturating_duration_since(Instant::now())) {
            Some(Err(error)) if is_harmless(&error) => {}
            polled => return polled,
        }
    }
}

/// An error that is only its code, if it has one. The library's own would say that twice.
pub fn by_code(error: KafkaError) -> anyhow::Error {
    error.rdkafka_error_code().map_or_else(|| error.into(), anyhow::Error::from)
}

/// Asks again if the question's connection was lost. The library itself closes the first one, once it has learned of the brokers.
pub fn insist<T>(ask: impl Fn() -> KafkaResult<T>) -> KafkaResult<T> {
    let started = Instant::now();
    loop {
        match ask() {
            Err(_) if started.elapsed() < TIMEOUT / 5 => std::thread::sleep(TIMEOUT / 100),
            answer => return answer,
        }
    }
}

/// How many partitions `topic` has, if it exists.
pub fn partition_count(consumer: &Consumer, topic: &str) -> Result<Option<usize>> {
    let metadata = insist(|| consumer.fetch_metadata(Some(topic), TIMEOUT))
        .map_err(|error| anyhow!("no broker answers: {error}"))?;
    let found = metadata.topics().first().context("the broker knows nothing of the topic")?;
    match found.error().map(RDKafkaErrorCode::from) {
        None => Ok(Some(found.partitions().len()).filter(|&count| count > 0)),
        Some(RDKafkaErrorCode::UnknownTopicOrPartition) => Ok(None),
        Some(code) => Err(code).context(format!("cannot use the topic {topic}")),
    }
}

/// The same, for a consumer that has no partitions yet. It also says what went wrong with the connection.
pub fn first_contact(consumer: &Consumer, topic: &str) -> Result<Option<usize>> {
    partition_count(consumer, topic).map_err(|error| {
        while consumer.poll(Duration::from_millis(10)).is_some() {}
        let mut words = format!("{error:#}");
        if let Some(trouble) = &*consumer.context().trouble.lock().expect("nobody panics with it") {
            write!(words, "; {trouble}").expect("a string takes any text");
        }
        anyhow!(words)
    })
}

/// For each partition, the offsets of its oldest record and of the next to come.
pub fn watermarks(consumer: &Consumer, topic: &str, partition_count: usize) -> Result<Vec<(i64, i64)>> {
    if partition_count > PARTITIONS_MAX {
        fatal!("{topic} has {partition_count} partitions, and a connector can keep the offsets of {PARTITIONS_MAX}");
    }
    any_watermarks(consumer, topic, partition_count)
}

/// The same for a topic whose offsets need not fit a position.
pub fn any_watermarks(consumer: &Consumer, topic: &str, partition_count: usize) -> Result<Vec<(i64, i64)>> {
    (0..partition_count as i32)
        .map(|partition| Ok(insist(|| consumer.fetch_watermarks(topic, partition, TIMEOUT))?))
        .collect()
}

/// The partitions of which `consumer` has met a record or a marker, each with the offset after that.
pub fn positions(consumer: &Consumer) -> Vec<(usize, i64)> {
    let list = consumer.position();
    let elements = list.iter().flat_map(|list| list.elements());
    let position = |element: TopicPartitionListElem| match element.offset() {
        Offset::Offset(next) => Some((element.partition() as usize, next)),
        _ => None,
    };
    elements.filter_map(position).collect()
}

/// The first partitions of `topic`, each at an offset.
pub fn partitions_at(topic: &str, offsets: impl IntoIterator<Item = Offset>) -> Result<TopicPartitionList> {
    let mut list = TopicPartitionList::new();
    (0..).zip(offsets).try_for_each(|(partition, offset)| list.add_partition_offset(topic, partition, offset))?;
    Ok(list)
}

/// Hears of the troubles that the library deals with by itself.
#[derive(Default)]
pub struct Listener {
    /// The latest, so that one that repeats is logged once.
    trouble: Mutex<Option<String>>,
    /// For each partition of a producer's topic, the greatest offset that is known to be taken.
    taken: Mutex<BTreeMap<i32, i64>>,
    has_gone_back: AtomicBool,
    was_too_large: AtomicBool,
    /// Why a record was first given up.
    failure: Mutex<Option<KafkaError>>,
}

impl Listener {
    /// Notes a record of a producer's topic, and says whether it lies beyond all that were noted.
    pub fn note(&self, record: &impl Message) -> bool {
        let mut taken = self.taken.lock().expect("nobody panics with it");
        let last = taken.entry(record.partition()).or_insert(-1);
        std::mem::replace(last, record.offset().max(*last)) < record.offset()
    }

    /// For each partition, the greatest offset that was noted.
    pub fn taken(&self) -> BTreeMap<i32, i64> {
        self.taken.lock().expect("nobody panics with it").clone()
    }

    /// Fails if a producer has given up any record.
    pub fn delivered(&self) -> KafkaResult<()> {
        self.failure.lock().expect("nobody panics with it").clone().map_or(Ok(()), Err)
    }

    /// Whether the brokers have refused a record for its size.
    pub fn was_too_large(&self) -> bool {
        self.was_too_large.load(SeqCst)
    }

    /// Whether a record was given an offset that was taken. The topic has then been made anew, or has lost records.
    pub fn has_gone_back(&self) -> bool {
        self.has_gone_back.load(SeqCst)
    }
}

impl ClientContext for Listener {
    fn log(&self, _: RDKafkaLogLevel, _: &str, _: &str) {}

    fn error(&self, error: KafkaError, reason: &str) {
        use RDKafkaErrorCode::{AllBrokersDown, GroupAuthorizationFailed, PartitionEOF};
        if !matches!(error.rdkafka_error_code(), Some(AllBrokersDown | GroupAuthorizationFailed | PartitionEOF)) {
            // What follows in brackets is a timing, which differs each time.
            let reason = reason.split(" (after ").next().unwrap_or_default();
            let earlier = self.trouble.lock().expect("nobody panics with it").replace(reason.into());
            if earlier.as_deref() != Some(reason) {
                tracing::warn!("Kafka: {reason}");
            }
        }
    }
}

impl ConsumerContext for Listener {}

impl ProducerContext for Listener {
    type DeliveryOpaque = ();

    /// A record that is not delivered fails its transaction's commit.
    fn delivery(&self, outcome: &DeliveryResult<'_>, (): ()) {
        if let Err((KafkaError::MessageProduction(RDKafkaErrorCode::MessageSizeTooLarge), _)) = outcome {
            self.was_too_large.store(true, SeqCst);
        }
        if let Err((error, _)) = outcome {
            self.failure.lock().expect("nobody panics with it").get_or_insert_with(|| error.clone());
        }
        // One that was sent twice may not be told its offset.
        if outcome.as_ref().is_ok_and(|record| record.offset() >= 0 && !self.note(record)) {
            self.has_gone_back.store(true, SeqCst);
        }
    }
}
