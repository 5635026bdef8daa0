//! A published batch is never denied with 404, and is not gone with 410 until 60 s after a newer one was published.

use super::history::RunningMax;
use super::{History, Rule, Verdict};
use crate::record::{At, Request, Route, SECOND_US};

const RETENTION_US: u64 = 60 * SECOND_US;

pub fn check(history: &History, verdict: &mut Verdict) {
    // Clients cannot see when a batch is published, but it cannot be before its last write was first sent.
    let filled_us =
        RunningMax::new(history.submissions.iter().filter_map(|it| Some((it.receipt()?.batch, it.first_sent_us()))));
    for exchange in &history.exchanges {
        let (&Request::Read(route, at), Some(status @ (404 | 410))) = (&exchange.request, exchange.status()) else {
            continue;
        };
        let graph = route.graph();
        let is_deserved = |batch: u64| {
            if status == 410 {
                let replaced_us = filled_us.before(batch.saturating_add(2));
                return replaced_us.is_none_or(|replaced_us| exchange.done_us >= replaced_us + RETENTION_US);
            }
            let is_published = batch == 0 || history.sightings.contains_key(&(graph, batch));
            !is_published || batch > history.shown_before(graph, exchange.sent_us)
        };
        verdict.count(if status == 410 { "410" } else { "404" });
        let target_is_missing = matches!(at, At::Exact(batch) if is_deserved(batch));
        let start_is_missing = matches!(route, Route::Changes(from) if is_deserved(from));
        if !target_is_missing && !start_is_missing {
            let why = if status == 410 { "a newer batch is not yet 60 s old" } else { "that batch was published" };
            verdict.breach(Rule::Retention, format!("{exchange}: {why}"));
        }
    }
}
