//! The figures of the claims that were made during the stream.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::time::Instant;

use roundhouse_client::Reason;
use serde::Serialize;

use super::{Spread, line, millis};
use crate::record::{Booking, Record, Seen};

#[derive(Serialize)]
pub struct Claims {
    made: usize,
    /// From due until answered.
    latency_ms: Spread,
    refused: BTreeMap<Reason, usize>,
    /// How many were of a pair that had been fetched less than a second before, and how many of those were refused.
    just_published: usize,
    just_published_refused_percent: f64,
    /// The share of the pairs that were claimed, in the median result.
    claimed_share: f64,
}

impl Claims {
    /// None if none were made.
    pub fn new(record: &Record, start: Instant, results: &[&Seen]) -> Option<Self> {
        let made = record.bookings.iter().filter(|booking| booking.due >= start);
        let mut refused = BTreeMap::new();
        made.clone().filter_map(|booking| booking.outcome.reason).for_each(|why| *refused.entry(why).or_default() += 1);
        let fresh: Vec<&Booking> = made.clone().filter(|booking| booking.is_just_published).collect();
        let fresh_refused = fresh.iter().filter(|booking| !booking.outcome.granted).count();
        let shares = results.iter().map(|seen| seen.matching.claimed as f64 / seen.matching.size.max(1) as f64);
        Some(Self {
            made: made.clone().count(),
            latency_ms: Spread::of(made.map(|booking| millis(booking.latency)))?,
            refused,
            just_published: fresh.len(),
            just_published_refused_percent: 100.0 * fresh_refused as f64 / fresh.len().max(1) as f64,
            claimed_share: Spread::of(shares)?.p50,
        })
    }
}

impl Display for Claims {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let Self { made, latency_ms, refused, just_published, just_published_refused_percent: percent, .. } = self;
        let held = 100.0 * self.claimed_share;
        line(f, "claims", format_args!("{latency_ms} (of {made}); {held:.0}% of the pairs held"))?;
        line(f, "refused", format_args!("{percent:.2}% of {just_published} just published; in all {refused:?}"))
    }
}
