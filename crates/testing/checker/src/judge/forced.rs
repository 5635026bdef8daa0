//! A forced recovery forks history. What was saved in the stretch that it gives up was true until then, and from then on
//! has to be as if it had never been: its batch numbers are not used again, and answer 404.

use std::ops::Range;

use super::{History, Rule, Verdict};
use crate::record::{At, Event, Fault, Request, Step};

/// Where the first forced generation's batches begin.
const GENERATION_BATCHES: u64 = 1_000_000_000_000;

/// The two records that both have to keep every rule, if a recovery was forced.
pub struct Fork<'a> {
    /// All up to the recovery.
    pub abandoned: &'a [Event],
    /// All but the requests of the stretch that was given up.
    pub continued: Vec<Event>,
    given_up_us: Range<u64>,
}

impl<'a> Fork<'a> {
    pub fn find(record: &'a [Event]) -> Option<Self> {
        let (place, given_up_us) = record.iter().enumerate().find_map(|(place, event)| match *event {
            Event::Fault(Fault { step: Step::Force { since_us, .. }, done_us, .. }) => Some((place, since_us..done_us)),
            _ => None,
        })?;
        let is_kept = |event: &&Event| !matches!(event, Event::Exchange(it) if given_up_us.contains(&it.sent_us));
        let continued = record.iter().filter(is_kept).cloned().collect();
        Some(Fork { abandoned: &record[..place], continued, given_up_us })
    }

    /// What has to hold besides.
    pub fn check(&self, verdict: &mut Verdict) {
        let [abandoned, continued] =
            [self.abandoned, &self.continued].map(|it| History::read(it, &mut Verdict::default()));
        let lost = abandoned.submissions.iter().filter(|it| it.first_sent_us() >= self.given_up_us.start);
        let first_lost = lost.filter_map(|it| it.receipt()).min().map_or(GENERATION_BATCHES, |receipt| receipt.batch);
        let lost = first_lost..GENERATION_BATCHES;
        for exchange in &continued.exchanges {
            let asks_for_lost = matches!(exchange.request, Request::Read(_, At::Exact(batch)) if lost.contains(&batch));
            if exchange.sent_us < self.given_up_us.end {
                continue;
            }
            let shows_lost = exchange.success().and_then(|answer| answer.batch).is_some_and(|it| lost.contains(&it));
            if asks_for_lost && exchange.status() == Some(404) {
                verdict.count("lost batches denied");
            } else if shows_lost || (asks_for_lost && exchange.status() == Some(410)) {
                verdict.breach(Rule::Forced, format!("{exchange}: that batch was lost"));
            }
        }
        for (attempt, receipt) in continued.submissions.iter().flat_map(|it| &it.receipts) {
            if attempt.sent_us >= self.given_up_us.end && receipt.batch < GENERATION_BATCHES {
                verdict.breach(Rule::Forced, format!("{attempt}: {receipt:?} is of the old generation"));
            }
        }
    }
}
