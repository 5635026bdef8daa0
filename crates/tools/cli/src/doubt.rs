//! The time in the value of `--settle`, without which a command could not tell that the cluster may have forgotten its request.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use roundhouse_client::{Client, Error, Producer};

/// When the request that `producer` has in doubt was first sent, in seconds since 1970.
pub fn sent_at(producer: &Producer) -> u64 {
    let sent_at = producer.sent_at().unwrap_or_else(SystemTime::now);
    sent_at.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()
}

/// The producer that repeats such a request.
pub fn resume(client: &Client, name: &str, seq: u64, sent_at: Option<u64>) -> Result<Producer, Error> {
    let sent_at = sent_at.and_then(|seconds| UNIX_EPOCH.checked_add(Duration::from_secs(seconds)));
    Ok(client.resume_producer(name, seq)?.in_doubt_since(sent_at))
}
