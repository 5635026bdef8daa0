//! Making topics, and getting records into them.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rdkafka::admin::{AdminClient, AdminOptions, NewTopic, TopicReplication};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::producer::{BaseRecord, Producer as _, ThreadedProducer};

use super::brokers::{BrokerFlags, Listener, TIMEOUT};

/// Makes a compacted topic with a further `setting`, if there is one. With one partition, a consumer sees all changes in one order.
pub fn create_topic(brokers: &BrokerFlags, setting: Option<(&str, &str)>) -> Result<()> {
    let admin: AdminClient<Listener> = brokers.client(&[], &[])?;
    let mut topic = NewTopic::new(&brokers.topic, 1, TopicReplication::Fixed(-1)).set("cleanup.policy", "compact");
    topic.config.extend(setting);
    let options = AdminOptions::new().operation_timeout(Some(TIMEOUT)).request_timeout(Some(2 * TIMEOUT));
    let outcomes = futures::executor::block_on(admin.create_topics([&topic], &options));
    match outcomes.with_context(|| format!("cannot create {}", brokers.topic))?.pop() {
        Some(Err((name, code))) if code != RDKafkaErrorCode::TopicAlreadyExists => {
            Err(code).context(format!("cannot create {name}"))
        }
        _ => Ok(()),
    }
}

/// Waits for the brokers to have all records. The library's own wait looks only every 100 ms whether they do.
pub fn flush(producer: &ThreadedProducer<Listener>) -> Result<(), KafkaError> {
    let deadline = Instant::now() + 6 * TIMEOUT;
    loop {
        match producer.flush(Duration::ZERO) {
            Err(KafkaError::Flush(RDKafkaErrorCode::OperationTimedOut)) if Instant::now() < deadline => {
                std::thread::sleep(Duration::from_millis(1));
            }
            outcome => return outcome,
        }
    }
}

/// Hands a record to the library, as soon as that has room for it.
pub fn enqueue(producer: &ThreadedProducer<Listener>, mut record: BaseRecord<str, str>) -> Result<(), KafkaError> {
    loop {
        match producer.send(record) {
            Err((KafkaError::MessageProduction(RDKafkaErrorCode::QueueFull), again)) => record = again,
            outcome => return outcome.map_err(|(error, _)| error),
        }
        std::thread::sleep(Duration::from_millis(10));
    }
}
