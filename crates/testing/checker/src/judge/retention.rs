//! A published batch is never denied with 404, and is not gone with 410 until 60 s after a newer one was published.
//! That holds for a subscriber too, whether it is refused or dropped as `gone`.

use super::history::RunningMax;
use super::{History, Rule, Verdict};
use crate::answers::Piece;
use crate::record::{At, Follow, Request, Route, SECOND_US};

const RETENTION_US: u64 = 60 * SECOND_US;

pub fn check(history: &History, verdict: &mut Verdict) {
    // Clients cannot see when a batch is published, but it cannot be before its last write was first sent.
    let filled_us =
        RunningMax::new(history.submissions.iter().filter_map(|it| Some((it.receipt()?.batch, it.first_sent_us()))));
    let refused =
        history.exchanges.iter().filter_map(|&it| Some((it, it.status().filter(|it| [404, 410].contains(it))?)));
    let gone = history.pieces.iter().filter(|(.., piece)| matches!(piece, Piece::Dropped(code) if code == "gone"));
    for (exchange, status) in refused.chain(gone.map(|&(exchange, ..)| (exchange, 410))) {
        let (route, at) = match exchange.request {
            Request::Read(route, at) => (route, at),
            Request::Follow(Follow { from: Some(from), .. }) => (Route::Changes(from), At::Plain),
            _ => continue,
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
