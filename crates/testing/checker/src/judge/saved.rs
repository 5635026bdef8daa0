//! P1, as far as receipts show it: one receipt for each write, in an order that agrees with time.
//!
//! That the graph then holds each write exactly once is checked by the replay.

use std::collections::{BTreeMap, HashMap};

use super::history::{RunningMax, Submission};
use super::{History, Rule, Verdict};
use crate::record::Spelling;

pub fn check(history: &History, verdict: &mut Verdict) {
    check_receipts(history, verdict);
    check_refusals(history, verdict);
}

fn check_receipts(history: &History, verdict: &mut Verdict) {
    let acknowledged =
        RunningMax::new(history.submissions.iter().filter_map(|it| Some((it.acknowledged_us()?, it.receipt()?))));
    let mut by_receipt = BTreeMap::new();
    let mut by_sender = HashMap::new();
    for submission in &history.submissions {
        let Some(&(attempt, receipt)) = submission.receipts.first() else { continue };
        verdict.count("saved writes");
        let mut breach = |what: String| verdict.breach(Rule::P1Saved, format!("{attempt} got {receipt:?}, {what}"));
        if let Some((repeat, other)) = submission.receipts.iter().find(|(_, other)| *other != receipt) {
            breach(format!("but its repeat {repeat} got {other:?}"));
        }
        if let Some(other) = by_receipt.insert(receipt, attempt) {
            breach(format!("and so did {other}"));
        }
        if let Some(other) = submission.write.sender.as_ref().and_then(|sender| by_sender.insert(sender, attempt)) {
            breach(format!("but {other} was saved with the same seq and another body"));
        }
        if let Some(earlier) = acknowledged.before(submission.first_sent_us()).filter(|&earlier| earlier > receipt) {
            breach(format!("though {earlier:?} had been acknowledged before it was sent"));
        }
        let shown = history.shown_before(submission.write.graph, submission.first_sent_us());
        if receipt.batch <= shown {
            breach(format!("though batch {shown} had been published before it was sent"));
        }
        if matches!(submission.write.spelling, Spelling::Arrow | Spelling::ArrowWide) {
            verdict.count("saved as Arrow");
        }
        if submission.receipts.len() > 1 {
            verdict.count("acknowledged twice");
        }
        if submission.attempts.iter().any(|attempt| attempt.is_in_doubt()) {
            verdict.count("saved after doubt");
        }
    }
}

/// A producer that keeps the rules never deserves a 409, and a repeat of an applied write is never refused at all.
fn check_refusals(history: &History, verdict: &mut Verdict) {
    let mut first_sent_us = HashMap::new();
    for submission in &history.submissions {
        if let Some((producer, seq)) = &submission.write.sender {
            first_sent_us.entry((producer, *seq)).or_insert(submission.first_sent_us());
        }
    }
    for submission in &history.submissions {
        let sender = submission.write.sender.as_ref();
        let overtaken_us = sender.and_then(|(producer, seq)| first_sent_us.get(&(producer, seq + 1)));
        for attempt in &submission.attempts {
            let is_latest = overtaken_us.is_none_or(|&moment_us| attempt.done_us < moment_us);
            let is_wrong = match attempt.status() {
                Some(409) => true,
                Some(429 | 507) => was_applied_before(history, submission, attempt.sent_us),
                _ => false,
            };
            if is_latest && is_wrong {
                verdict.breach(Rule::P1Saved, format!("{attempt}: the producer's latest request was refused"));
            }
        }
    }
}

fn was_applied_before(history: &History, submission: &Submission, moment_us: u64) -> bool {
    submission.acknowledged_us().is_some_and(|acknowledged_us| acknowledged_us < moment_us)
        || submission.receipt().is_some_and(|it| it.batch <= history.shown_before(submission.write.graph, moment_us))
}
