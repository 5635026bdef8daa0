//! What can be said of a named graph without replaying it: receipts, labels, and that it exists when it should.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use super::life::{Entry, Life};
use crate::answers::Closed;
use crate::judge::history::RunningMax;
use crate::judge::{Rule, Verdict};
use crate::record::{At, Call, Exchange, SECOND_US, View};
use crate::reference::{FreightLine, Kind, Line, Update};

const RETENTION_US: u64 = 60 * SECOND_US;

pub fn check(life: &Life, verdict: &mut Verdict) {
    check_receipts(life, verdict);
    life.entries.iter().for_each(|entry| check_refusals(life, entry, verdict));
    check_labels(life, verdict);
    check_retention(life, verdict);
    check_catalogue(life, verdict);
}

fn check_receipts(life: &Life, verdict: &mut Verdict) {
    let acknowledged =
        RunningMax::new(life.entries.iter().filter_map(|it| Some((it.acknowledged_us()?, it.receipt()?))));
    let mut by_receipt = BTreeMap::new();
    for entry in &life.entries {
        let first = entry.attempts[0];
        if entry.is_undecided() {
            verdict.breach(Rule::P8Live, format!("{first}: retried in vain"));
        }
        let Some(receipt) = entry.receipt() else { continue };
        verdict.count(if entry.outcomes.is_empty() { "named writes" } else { "claims" });
        let mut breach = |what: String| verdict.breach(Rule::P1Saved, format!("{first} got {receipt:?}, {what}"));
        if let Some((repeat, other)) = entry.receipts.iter().find(|(_, other)| *other != receipt) {
            breach(format!("but its repeat {repeat} got {other:?}"));
        }
        if let Some(other) = by_receipt.insert(receipt, first) {
            breach(format!("and so did {other}"));
        }
        if let Some(earlier) = acknowledged.before(first.sent_us).filter(|&earlier| earlier > receipt) {
            breach(format!("though {earlier:?} had been acknowledged before it was sent"));
        }
        if let Some(shown) = life.shown.before(first.sent_us).filter(|&shown| receipt.batch <= shown) {
            breach(format!("though batch {shown} had been published before it was sent"));
        }
    }
    let is_dropped = life.calls.iter().any(|(_, call)| **call == Call::Drop);
    let shown = life.shown.before(u64::MAX);
    if let Some(last) = by_receipt.keys().last().filter(|last| !is_dropped && Some(last.batch) > shown) {
        verdict.breach(Rule::P8Live, format!("{} saved {last:?}, but published only {shown:?}", life.graph.name));
    }
}

fn check_refusals(life: &Life, entry: &Entry, verdict: &mut Verdict) {
    let sender = |call: &Call| match call {
        Call::Write { sender, .. } | Call::Claim(sender, _) => Some(sender.clone()),
        _ => None,
    };
    let adds = |line: &Line| {
        matches!(
            line,
            Line::Edges(Update::Insert(..))
                | Line::Capacity(_, 0 | 2..)
                | Line::Freight(FreightLine::Demand(_, _, 1..) | FreightLine::InsertVertex(_))
        )
    };
    for attempt in entry.attempts.iter().filter(|attempt| matches!(attempt.status(), Some(409 | 429 | 507))) {
        let next = sender(entry.call).map(|(producer, seq)| (producer, seq + 1));
        let is_latest = !life.calls.iter().any(|(other, call)| other.sent_us < attempt.done_us && sender(call) == next);
        let is_repeat = entry.acknowledged_us().is_some_and(|acknowledged_us| acknowledged_us < attempt.sent_us);
        if is_latest && (is_repeat || attempt.status() == Some(409)) {
            verdict.breach(Rule::P1Saved, format!("{attempt}: the producer's latest request was refused"));
        }
        if attempt.status() == Some(507) && matches!(entry.call, Call::Write { lines, .. } if !lines.iter().any(adds)) {
            verdict.breach(Rule::P7Bounded, format!("{attempt}: it needs no room"));
        }
    }
}

fn check_labels(life: &Life, verdict: &mut Verdict) {
    for (&batch, read) in life.reads.iter().flat_map(|(batch, reads)| reads.iter().map(move |read| (batch, read))) {
        let floor = match read.at {
            At::Plain => life.shown.before(read.exchange.sent_us).unwrap_or(0),
            At::Min { batch, .. } => batch,
            At::Exact(asked) if asked == batch => continue,
            At::Exact(_) => {
                verdict.breach(Rule::P2Labelled, format!("{}: another batch", read.exchange));
                continue;
            }
        };
        if batch < floor {
            verdict.breach(Rule::P3Forward, format!("{}: it had to be {floor} or later", read.exchange));
        }
    }
}

/// A batch that was shown is not denied, nor gone within a minute of when a newer one can first have been published.
fn check_retention(life: &Life, verdict: &mut Verdict) {
    let by_claims = life.entries.iter().flat_map(|entry| &entry.outcomes).map(|&(it, outcome)| (outcome.batch, it));
    let by_reads = life.reads.iter().map(|(&batch, reads)| (batch, reads[0].exchange));
    let published: BTreeMap<u64, &Exchange> = by_claims.chain(by_reads).collect();
    let filled_us =
        RunningMax::new(life.entries.iter().filter_map(|it| Some((it.receipt()?.batch, it.attempts[0].sent_us))));
    for &(exchange, call) in &life.calls {
        let (&Call::Read(view, At::Exact(batch)), Some(status @ (404 | 410))) = (call, exchange.status()) else {
            continue;
        };
        let is_deserved = |batch: u64| match published.get(&batch).filter(|shown| shown.done_us < exchange.sent_us) {
            None => true,
            Some(_) if status == 404 => false,
            Some(_) => filled_us.before(batch + 2).is_none_or(|since_us| exchange.done_us >= since_us + RETENTION_US),
        };
        if !is_deserved(batch) && !matches!(view, View::Changes(from) if is_deserved(from)) {
            verdict.breach(Rule::Retention, format!("{exchange}: that batch was published, and is recent"));
        }
    }
}

/// One client creates, lists and drops a graph, one request after another, and lists it after the drop only if no
/// creation can still be on its way.
fn check_catalogue(life: &Life, verdict: &mut Verdict) {
    let measure = if life.graph.kind.is_matching() { "matching" } else { "betweenness" };
    let definition = (json!(measure), json!(life.graph.kind != Kind::Unweighted));
    let (mut born, mut is_dropped, mut is_in_doubt) = (None, false, false);
    for &(exchange, call) in
        life.calls.iter().filter(|(_, call)| matches!(call, Call::Create | Call::Drop | Call::List))
    {
        let mut breach = |what: &str| verdict.breach(Rule::Catalogue, format!("{exchange}: {what}"));
        match (call, &exchange.outcome, exchange.status()) {
            (Call::Create, Ok(answer), Some(status @ (200 | 201))) => {
                born = answer.json().ok().map(|Closed { batch }| batch);
                if born.is_none() || status == 200 && !is_in_doubt {
                    breach("a new graph gets 201 and its batch");
                }
                is_in_doubt = false;
            }
            (Call::Drop, _, Some(404)) if !is_in_doubt => breach("it exists"),
            (Call::Drop, _, Some(200 | 404)) => is_dropped = true,
            (Call::List, Ok(answer), Some(200)) => {
                let list: Value = answer.json().unwrap_or_default();
                let own = list["graphs"].as_array().into_iter().flatten().find(|it| it["name"] == *life.graph.name);
                let listed = own.map(|own| (own["measure"].clone(), own["weighted"].clone()));
                if listed.as_ref() != Some(&definition).filter(|_| !is_dropped) {
                    breach(&format!("it is listed as {listed:?}"));
                }
            }
            (Call::List, ..) => {}
            _ => is_in_doubt |= exchange.is_in_doubt(),
        }
    }
    verdict.count(if is_dropped { "graphs dropped" } else { "graphs kept" });
    for read in life.reads.range(..born.unwrap_or(0)).flat_map(|(_, reads)| reads) {
        verdict.breach(Rule::Catalogue, format!("{}: the graph was created at batch {born:?}", read.exchange));
    }
}
