//! Where batches may end: an open manual batch takes 200,000 updates and waits for its close, and `--batch-pause` is kept.

use std::collections::{BTreeMap, HashMap};

use super::history::{RunningMax, Submission};
use super::{History, Rule, Verdict};
use crate::answers::Closed;
use crate::record::{Exchange, GREAT_BATCH_UPDATES, Graph, Request};
use crate::reference::Update;

pub fn check(history: &History, verdict: &mut Verdict) {
    if let Some(closes) = history.closes() {
        check_open_batches(history, &closes, verdict);
        check_ends(history, verdict);
    } else if let Some(pause_us) = history.settings.batch_pause_us {
        check_pause(history, pause_us, verdict);
    }
}

/// A manual batch with updates has not ended until somebody has sent a close that may have been for it.
fn check_ends(history: &History, verdict: &mut Verdict) {
    let closes = history.exchanges.iter().filter(|it| matches!(it.request, Request::CloseBatch));
    let closed = |it: &Exchange| Some(it.success()?.json::<Closed>().ok()?.batch);
    let reach = RunningMax::new(closes.map(|it| (it.sent_us, closed(it).unwrap_or(u64::MAX))));
    let receipts = history.submissions.iter().filter(|it| !it.write.updates.is_empty()).flat_map(|it| &it.receipts);
    let batches = BTreeMap::from_iter(receipts.rev().map(|(attempt, receipt)| (receipt.batch, attempt)));
    for &batch in batches.keys() {
        let Some(next) = batches.get(&(batch + 1)) else { continue };
        if reach.before(next.done_us).is_some_and(|reach| reach < batch) {
            verdict.breach(Rule::Batches, format!("{next} is saved after batch {batch}, which nobody had closed"));
        }
    }
}

/// Only a cluster that is full may refuse an insert sooner. A client cannot see its room, but it was not full if it
/// takes the same updates later, although nothing was deleted.
fn check_open_batches(history: &History, closes: &RunningMax<u64>, verdict: &mut Verdict) {
    let acknowledged = history.submissions.iter().filter_map(|it| Some((it.write, it.acknowledged_us()?)));
    let taken_us: HashMap<_, _> = acknowledged.map(|(write, at_us)| ((write.graph, &write.updates), at_us)).collect();
    for refused in &history.submissions {
        let Some(refusal) = refused.attempts.iter().find(|attempt| attempt.status() == Some(507)) else { continue };
        let Some(&taken_us) = taken_us.get(&(refused.write.graph, &refused.write.updates)) else { continue };
        let closed = closes.before(refusal.sent_us).unwrap_or(0);
        let open = perhaps_applied(history, closed, refusal.done_us).filter(|it| it.write != refused.write);
        let held = open.map(|it| it.write.updates.len()).sum::<usize>();
        if (held + refused.write.updates.len()) as u64 <= GREAT_BATCH_UPDATES
            && refusal.done_us < taken_us
            && !may_have_made_room(history, refusal, taken_us)
        {
            let what = format!("{refusal}: the open batch held at most {held} updates, and the cluster was not full");
            verdict.breach(Rule::Batches, what);
        }
    }
}

/// Whether any delete may have taken effect between a refusal and a later moment.
fn may_have_made_room(history: &History, refusal: &Exchange, until_us: u64) -> bool {
    let [matched, ranked] = [Graph::Compat, Graph::Routes].map(|graph| history.shown_before(graph, refusal.sent_us));
    let mut updates = perhaps_applied(history, matched.min(ranked), until_us).flat_map(|it| it.write.updates.iter());
    updates.any(|update| !matches!(update, Update::Insert(..)))
}

/// The writes that had been sent by some moment, and may be in a later batch than this one.
fn perhaps_applied<'a>(history: &'a History, batch: u64, by_us: u64) -> impl Iterator<Item = &'a Submission<'a>> {
    let sent = history.submissions.iter().take_while(move |it| it.first_sent_us() < by_us);
    sent.filter(move |it| it.is_undecided() || it.receipt().is_some_and(|receipt| receipt.batch > batch))
}

/// The batches strictly between those of two writes were closed after the first was sent and before the second was
/// acknowledged, each a pause after the last.
fn check_pause(history: &History, pause_us: u64, verdict: &mut Verdict) {
    // When batch 0 would have closed, if this one closed at that moment and no pause was longer than it had to be.
    let origin_us = |batch: u64, moment_us: u64| i128::from(moment_us) - i128::from(batch) * i128::from(pause_us);
    let saved = || history.submissions.iter().filter_map(|it| Some((it, it.receipts.first()?)));
    let earliest_us = RunningMax::new(
        saved().map(|(it, (_, receipt))| (receipt.batch, origin_us(receipt.batch + 1, it.first_sent_us()))),
    );
    for (_, &(attempt, receipt)) in saved() {
        let closed = receipt.batch.saturating_sub(1);
        verdict.count("paced writes");
        if earliest_us.before(closed).is_some_and(|earliest_us| earliest_us > origin_us(closed, attempt.done_us)) {
            verdict.breach(Rule::Batches, format!("{attempt} got {receipt:?}, sooner than the pause allows"));
        }
    }
}
