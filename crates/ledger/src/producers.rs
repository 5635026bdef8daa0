//! Each producer's latest request, which is what makes a retry safe.

use std::collections::BTreeMap;

use roundhouse_model::mix;
use roundhouse_protocol::{Producer, Receipt};
use serde::{Deserialize, Serialize};

use crate::limits::PRODUCERS_MAX;
use crate::{Obstacle, Verdict};

const MINUTE_MS: u64 = 60_000;
/// A request that changes nothing may be answered without an entry, unless the producer's record is this old.
const REFRESH_AFTER_MS: u64 = 5 * MINUTE_MS;
/// The contract's hour, the age of a record that was not refreshed, and slack for slow commits and fast clocks.
const REMEMBER_MS: u64 = 60 * MINUTE_MS + REFRESH_AFTER_MS + 5 * MINUTE_MS;

/// The remembered producers, by a 128-bit hash of the name, so that a record's size does not depend on the client.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Producers {
    latest: BTreeMap<u128, Latest>,
    swept_ms: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Latest {
    seq: u64,
    fingerprint: u64,
    receipt: Receipt,
    seen_ms: u64,
}

impl Producers {
    /// What the producer's history alone says of a request.
    pub fn judge(&self, producer: &Producer) -> Verdict {
        let conflict = |latest| Verdict::Refuse(Obstacle::Conflict { latest });
        match self.latest.get(&key(producer)) {
            Some(latest) if (latest.seq, latest.fingerprint) == (producer.seq, fingerprint(producer)) => {
                Verdict::Repeat(latest.receipt)
            }
            Some(latest) if latest.seq + 1 == producer.seq => Verdict::Accept,
            Some(latest) => conflict(latest.seq),
            None if producer.seq != 1 => conflict(0),
            None if self.latest.len() >= PRODUCERS_MAX => Verdict::Refuse(Obstacle::Producers),
            None => Verdict::Accept,
        }
    }

    /// Notes an applied request.
    pub fn remember(&mut self, producer: &Producer, receipt: Receipt, now_ms: u64) {
        let latest = Latest { seq: producer.seq, fingerprint: fingerprint(producer), receipt, seen_ms: now_ms };
        self.latest.insert(key(producer), latest);
    }

    /// Notes a request that was not applied, which also starts the producer's hour again.
    pub fn refresh(&mut self, producer: &Producer, now_ms: u64) {
        self.latest.entry(key(producer)).and_modify(|latest| latest.seen_ms = now_ms);
    }

    /// Whether a request must reach the log even if it changes nothing, or the producer could be forgotten too soon.
    pub fn needs_refresh(&self, producer: &Producer, now_ms: u64) -> bool {
        self.latest.get(&key(producer)).is_some_and(|latest| latest.seen_ms + REFRESH_AFTER_MS <= now_ms)
    }

    /// Whether it is time to look for producers to forget.
    pub fn wants_sweep(&self, now_ms: u64) -> bool {
        !self.latest.is_empty() && self.swept_ms + MINUTE_MS <= now_ms
    }

    /// Forgets the producers whose time is up.
    pub fn sweep(&mut self, now_ms: u64) {
        if self.wants_sweep(now_ms) {
            self.latest.retain(|_, latest| latest.seen_ms + REMEMBER_MS > now_ms);
            self.swept_ms = now_ms;
        }
    }
}

fn key(producer: &Producer) -> u128 {
    let hash = |start| producer.name.bytes().fold(mix(start), |state, byte| mix(state ^ u64::from(byte)));
    u128::from(hash(1)) << 64 | u128::from(hash(2))
}

fn fingerprint(producer: &Producer) -> u64 {
    mix((producer.fingerprint >> 64) as u64) ^ producer.fingerprint as u64
}
