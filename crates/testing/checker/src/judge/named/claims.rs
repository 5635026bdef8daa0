//! P9, and the reasons for refusing a claim.
//!
//! A claim whose first answer was lost may be answered for a later batch than it was judged in. From the batch in which
//! it was saved up to that one it is *uncertain*: it may be held or not. An uncertain claim can excuse a refusal, and
//! never accuses a grant.

use std::collections::BTreeSet;

use super::life::{Entry, Life};
use crate::answers::{Outcome, Reason, Receipt};
use crate::judge::{Rule, Verdict};
use crate::record::{Call, Exchange};
use crate::reference::{Claim, NamedGraph};

/// A claim with its earliest outcome.
pub struct Bid<'a> {
    pub claim: Claim,
    pub receipt: Receipt,
    pub outcome: Outcome,
    exchange: &'a Exchange,
    /// Whether it was surely judged in the batch of that outcome.
    pub is_exact: bool,
    /// Whether no other attempt had been sent when that outcome came.
    is_first: bool,
}

/// The claims that were answered, in the order of the log.
pub fn bids<'a>(life: &Life<'a>) -> Vec<Bid<'a>> {
    let bid = |entry: &Entry<'a>| {
        let (&Call::Claim(_, claim), &(exchange, outcome)) = (entry.call, entry.outcomes.first()?) else { return None };
        let receipt = entry.receipt()?;
        let is_first = entry.attempts.iter().filter(|attempt| attempt.sent_us < exchange.done_us).count() == 1;
        let is_exact = match outcome.reason {
            Some(reason) => reason != Reason::NotHeld,
            None => is_first || receipt.batch == outcome.batch,
        };
        Some(Bid { claim, receipt, outcome, exchange, is_exact, is_first })
    };
    let mut bids = Vec::from_iter(life.entries.iter().filter_map(bid));
    bids.sort_by_key(|bid| bid.receipt);
    bids
}

/// Judges the claims that are answered for this batch, once its other updates are in the graph, and grants them there.
///
/// `open` are those that were saved by this batch and not answered for an earlier one. `highest` gives a right vertex's
/// highest capacity since a batch.
pub fn judge(
    batch: u64,
    open: &[&Bid],
    graph: &mut NamedGraph,
    highest: impl Fn(u64, u64) -> usize,
    verdict: &mut Verdict,
) {
    let due = || open.iter().filter(|bid| bid.outcome.batch == batch);
    let uncertain = Vec::from_iter(open.iter().filter(|bid| !bid.is_exact).map(|bid| bid.claim));
    let mut accuse = |bid: &Bid, what: String| {
        verdict.breach(Rule::P9Exclusive, format!("{} at {:?}, {:?}: {what}", bid.exchange, bid.receipt, bid.outcome));
    };
    for bid in due().filter(|bid| bid.is_exact && !bid.outcome.granted) {
        let is_contended = is_contended(bid, open, graph, &uncertain);
        if !is_contended && bid.outcome.reason == Some(Reason::Contended) {
            accuse(bid, "no earlier claims of its batch contend with it".to_owned());
        } else if !is_contended && obstacles(bid.claim, graph, &uncertain).is_empty() {
            accuse(bid, "only later claims were in its way".to_owned());
        }
    }
    let (exact, inexact): (Vec<&Bid>, _) = due().filter(|bid| bid.outcome.granted).partition(|bid| bid.is_exact);
    for bid in exact.into_iter().chain(inexact) {
        let claim @ Claim { left, right, .. } = bid.claim;
        let may_be_held = uncertain.iter().filter(|&&other| other == claim).count() > usize::from(!bid.is_exact);
        let capacity = graph.capacity(right).max(if bid.is_exact { 0 } else { highest(right, bid.receipt.batch) });
        if graph.weight((left, right)).is_none() {
            accuse(bid, "it is no edge".to_owned());
        } else if let Some(other) = graph.claim_on(left).filter(|&other| other != claim) {
            accuse(bid, format!("{other:?} holds its left vertex"));
        } else if !graph.is_held(claim) && !may_be_held && holders(right, graph, &[]).len() >= capacity {
            accuse(bid, format!("its right vertex already had {capacity} claims, its capacity"));
        }
        graph.grant(claim);
    }
    for bid in due() {
        match bid.outcome.reason {
            Some(_) if graph.is_held(bid.claim) => accuse(bid, "its owner holds that pair".to_owned()),
            Some(Reason::NotHeld) if bid.is_first => accuse(bid, "it was no repeat".to_owned()),
            None | Some(Reason::NotHeld | Reason::Contended) => {}
            Some(reason) if obstacles(bid.claim, graph, &uncertain).contains(&reason) => {}
            Some(_) => accuse(bid, "that reason is not true".to_owned()),
        }
    }
    for bid in due() {
        verdict.count(match bid.outcome.reason {
            None if bid.is_exact => "granted",
            None => "granted after doubt",
            Some(Reason::NoEdge) => "no_edge",
            Some(Reason::LeftTaken) => "left_taken",
            Some(Reason::RightFull) => "right_full",
            Some(Reason::Contended) => "contended",
            Some(Reason::NotHeld) => "not_held",
        });
    }
}

/// A repeat gets the first answer, or says for a later batch whether the pair is held there.
pub fn check_repeat(first: Outcome, again: Outcome, is_held: Option<bool>) -> bool {
    let is_report = matches!(again.reason, None | Some(Reason::NotHeld));
    again == first
        || is_report
            && again.granted == is_held.unwrap_or(again.granted)
            && (again.batch > first.batch || again.granted == first.granted)
}

/// The left vertices that may have a claim on a right one.
fn holders(right: u64, graph: &NamedGraph, uncertain: &[Claim]) -> BTreeSet<u64> {
    graph.claims().chain(uncertain.iter().copied()).filter(|it| it.right == right).map(|it| it.left).collect()
}

/// The reasons for a refusal that may be true.
fn obstacles(claim: Claim, graph: &NamedGraph, uncertain: &[Claim]) -> Vec<Reason> {
    let Claim { left, right, .. } = claim;
    let mut rivals = graph.claim_on(left).into_iter().chain(uncertain.iter().copied());
    let reasons = [
        (Reason::NoEdge, graph.weight((left, right)).is_none()),
        (Reason::LeftTaken, rivals.any(|other| other.left == left && other != claim)),
        (Reason::RightFull, holders(right, graph, uncertain).len() >= graph.capacity(right)),
    ];
    reasons.into_iter().filter_map(|(reason, is_true)| is_true.then_some(reason)).collect()
}

/// Whether earlier claims of the batch, none surely bound to fail, name its left vertex or are enough to fill its right.
fn is_contended(bid: &Bid, open: &[&Bid], graph: &NamedGraph, uncertain: &[Claim]) -> bool {
    let earlier = open.iter().filter(|it| it.receipt < bid.receipt);
    let of_batch = earlier.filter(|it| !it.is_exact || it.outcome.batch == bid.outcome.batch).map(|it| it.claim);
    let rivals = Vec::from_iter(of_batch.filter(|&it| graph.is_held(it) || obstacles(it, graph, &[]).is_empty()));
    let Claim { left, right, .. } = bid.claim;
    let filling = rivals.iter().filter(|it| it.right == right && !graph.is_held(**it)).count();
    rivals.iter().any(|rival| rival.left == left)
        || filling > 0 && filling + holders(right, graph, uncertain).len() >= graph.capacity(right)
}
