//! Noticing that deletes may have expired unread.
//!
//! A compacted topic keeps a record without a value only for `delete.retention.ms`. A reader that is further behind than that
//! gets no error, only a gap in the offsets, and would keep the edge for ever.

use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use rdkafka::admin::{AdminClient, AdminOptions, ResourceSpecifier};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};

use super::brokers::{BrokerFlags, Listener, TIMEOUT};

/// A position's time is rounded down to this many seconds, so that an idle connector seldom has to save it.
pub const SAVED_STEP_S: u64 = 60;
/// Transactions leave gaps too. So that a mere restart does not look like a loss, no retention counts as less than this.
const RETENTION_MIN: Duration = Duration::from_secs(2 * SAVED_STEP_S);
/// Kafka's default, which counts if the setting cannot be read.
const RETENTION_USUAL: Duration = Duration::from_secs(24 * 3600);
/// Brokers look for work for their cleaner every 15 seconds.
const ANSWER_LIFE: Duration = Duration::from_secs(10);

pub fn now_s() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs())
}

/// How long a topic keeps its deletes, once that has been asked. One that is not compacted keeps them for ever.
#[derive(Default)]
pub struct Retention(Option<(Option<Duration>, Instant)>);

impl Retention {
    /// Whether a delete that was written after `since_s` may be gone.
    pub fn has_passed(&mut self, since_s: u64, brokers: &BrokerFlags) -> Result<bool> {
        let age = Duration::from_secs(now_s().saturating_sub(since_s));
        Ok(age > RETENTION_MIN && age > self.get(brokers)?.unwrap_or(RETENTION_USUAL))
    }

    /// Whether the topic is compacted, if its settings can be read.
    pub fn is_compacted(&mut self, brokers: &BrokerFlags) -> Result<Option<bool>> {
        Ok(self.get(brokers)?.map(|retention| retention < Duration::MAX))
    }

    /// A topic's settings may be changed at any time, so an answer is good for only a moment.
    fn get(&mut self, brokers: &BrokerFlags) -> Result<Option<Duration>> {
        if let Some((retention, _)) = self.0.filter(|(_, asked)| asked.elapsed() < ANSWER_LIFE) {
            return Ok(retention);
        }
        let found = ask(brokers)?;
        if found.is_none() && self.0.is_none() {
            tracing::warn!("cannot read the settings of {}, so it is taken to keep deletes for a day", brokers.topic);
        }
        Ok(self.0.insert((found, Instant::now())).0)
    }
}

/// Whether the topic is known to discard no record for its age.
pub fn is_only_compacted(brokers: &BrokerFlags) -> Result<bool> {
    Ok(settings(brokers, ["cleanup.policy"])? == [Some("compact".into())])
}

/// The topic's retention of deletes, if its settings can be read.
fn ask(brokers: &BrokerFlags) -> Result<Option<Duration>> {
    let [Some(policy), retention_ms] = settings(brokers, ["cleanup.policy", "delete.retention.ms"])? else {
        return Ok(None);
    };
    let retention_ms = retention_ms.and_then(|text| text.parse().ok());
    Ok(if policy.contains("compact") { retention_ms.map(Duration::from_millis) } else { Some(Duration::MAX) })
}

/// The values of some of the topic's settings, as far as they can be read.
fn settings<const N: usize>(brokers: &BrokerFlags, names: [&str; N]) -> Result<[Option<String>; N]> {
    let admin: AdminClient<Listener> = brokers.client(&[], &[])?;
    let options = AdminOptions::new().request_timeout(Some(TIMEOUT));
    let topic = ResourceSpecifier::Topic(&brokers.topic);
    let asking = admin.describe_configs([&topic], &options);
    let settings = match futures::executor::block_on(asking) {
        Err(KafkaError::AdminOp(RDKafkaErrorCode::UnsupportedFeature)) => None,
        answer => answer?.pop().and_then(Result::ok),
    };
    Ok(names.map(|name| settings.as_ref()?.get(name)?.value.clone()))
}
