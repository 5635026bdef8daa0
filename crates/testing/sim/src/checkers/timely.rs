//! A batch's time never falls, and is within a second of the true time unless too many clocks were wrong.

use std::collections::BTreeMap;

use roundhouse_sim_machine::World;

use super::{Verdict, require};
use crate::{Content, Moment, Record};

const ERROR_MS_MAX: u64 = 1_000;

pub(super) fn check(record: &Record) -> Verdict {
    let true_ms = |moment: Moment| World::EPOCH_MS + moment.time.as_millis() as u64;
    // A batch ends after its first request was first sent.
    let (mut first_sent, mut begun_ms) = (BTreeMap::new(), BTreeMap::new());
    record.writes().for_each(|(exchange, request)| _ = first_sent.entry(request).or_insert(true_ms(exchange.sent)));
    for (_, request, receipt) in record.receipts() {
        let earliest_ms = begun_ms.entry(receipt.batch).or_insert(u64::MAX);
        *earliest_ms = first_sent[&request].min(*earliest_ms);
    }
    let mut times_ms = BTreeMap::new();
    for (exchange, batch, content) in record.results() {
        let Content::Summary(summary) = content else { continue };
        times_ms.insert(batch, summary.time_ms);
        let is_early = summary.time_ms > true_ms(exchange.ended) + ERROR_MS_MAX;
        require!(!is_early || record.had_early_majority, "the batch's time is still to come: {exchange:?}");
        let is_late = begun_ms.get(&batch).is_some_and(|&begun_ms| summary.time_ms + ERROR_MS_MAX < begun_ms);
        require!(
            !is_late || record.had_late_clock,
            "its first request was sent at {:?}: {exchange:?}",
            begun_ms[&batch]
        );
    }
    require!(times_ms.values().is_sorted(), "the batches' times fall: {times_ms:?}");
    Ok(())
}
