//! P3: a client never sees the batch number go backward, whichever nodes it asks.

use std::ops::RangeInclusive;

use super::truth::HighWater;
use super::{Verdict, require};
use crate::{Ask, Record, When};

pub(super) fn check(record: &Record) -> Verdict {
    let shown = HighWater::of_labels(record);
    for (exchange, label, _) in record.results() {
        let Ask::Read(_, when) = exchange.ask else { continue };
        let allowed = allowed_labels(when, shown.before(exchange.sent));
        require!(allowed.contains(&label), "the label must be in {allowed:?}: {exchange:?}");
    }
    Ok(())
}

/// The labels that may answer a read which began when the newest label shown was `shown`.
pub(super) fn allowed_labels(when: When, shown: Option<u64>) -> RangeInclusive<u64> {
    match when {
        When::Newest => shown.unwrap_or(0)..=u64::MAX,
        When::AtLeast(batch) => batch..=u64::MAX,
        When::Exactly(batch) => batch..=batch,
    }
}
