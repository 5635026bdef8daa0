//! While a story limits the gaps, clients are shown a new matching at least that often.

use super::history::seconds;
use super::{History, Rule, Verdict};
use crate::record::{Event, Fault, Graph, Step};

pub fn check(history: &History, verdict: &mut Verdict) {
    let mut limit = None;
    for event in history.events {
        let Event::Fault(Fault { step: Step::LimitGaps(next_ms), done_us, .. }) = *event else { continue };
        if let Some((gap_ms_max, since_us)) = std::mem::replace(&mut limit, next_ms.zip(Some(done_us))) {
            check_span(history, since_us, done_us, gap_ms_max, verdict);
        }
    }
}

fn check_span(history: &History, since_us: u64, until_us: u64, gap_ms_max: u64, verdict: &mut Verdict) {
    let news = history.batches(Graph::Compat).filter_map(|(batch, seen)| {
        let at_us = seen.iter().map(|sighting| sighting.exchange.done_us).min()?;
        ((since_us..until_us).contains(&at_us) && history.shown_before(Graph::Compat, at_us) < batch).then_some(at_us)
    });
    let mut last_us = since_us;
    for at_us in news.chain([until_us]) {
        let gap_ms = (at_us - last_us) / 1000;
        verdict.raise("longest limited gap ms", gap_ms);
        if gap_ms > gap_ms_max {
            verdict.long_gaps_us.push(last_us..at_us);
            verdict.breach(Rule::Gaps, format!("no new matching for {gap_ms} ms from {:.3} s", seconds(last_us)));
        }
        last_us = at_us;
    }
}
