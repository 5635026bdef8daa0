//! P9: a granted pair is its owner's alone until the claim ends, and a claim is refused only for a reason that is true.
//!
//! The contract leaves the cells some choice in whom they refuse. So this takes the grants from the answers, works out
//! the claims of every batch from those, and holds everything else against them.

use std::collections::BTreeMap;
use std::time::Duration;

use roundhouse_model::{Op, Update};
use roundhouse_workload::Edge;
use roundhouse_workload::reference::Graph;

use super::truth::{BatchTruth, Truth};
use super::{Verdict, require};
use crate::{Ask, Content, Exchange, Outcome, Reason, Record, What};

/// A repeat may get a later answer only once the first has expired.
const READABLE_FOR: Duration = Duration::from_secs(60);

/// The claims of one result: each claimed left vertex, with its right vertex and its owner.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Claims(BTreeMap<u64, (u64, u64)>);

impl Claims {
    pub(super) fn pairs(&self) -> impl Iterator<Item = Edge> {
        self.0.iter().map(|(&left, &(right, _))| (left, right))
    }

    pub(super) fn count_on(&self, right: u64) -> u32 {
        self.pairs().filter(|pair| pair.1 == right).count() as u32
    }

    fn holds(&self, claim: &Update) -> bool {
        self.0.get(&claim.src) == Some(&(claim.dst, claim.owner))
    }

    /// Whether `reason` is true of `claim`, for those reasons that a result can show.
    fn bears_out(&self, reason: Reason, claim: &Update, graph: &Graph) -> bool {
        match reason {
            Reason::NoEdge => !graph.contains(claim.src, claim.dst),
            Reason::LeftTaken => self.0.contains_key(&claim.src) && !self.holds(claim),
            Reason::RightFull => self.count_on(claim.dst) >= graph.capacity(claim.dst),
            Reason::Contended | Reason::NotHeld | Reason::Group | Reason::Unknown => false,
        }
    }

    /// Whether the `earlier` claims of a batch excuse the refusal of `claim`, if the judging began with these.
    fn is_contended(&self, claim: &Update, earlier: &[Update], graph: &Graph) -> bool {
        let reasons = [Reason::NoEdge, Reason::LeftTaken, Reason::RightFull];
        let is_doomed = |other: &Update| reasons.into_iter().any(|reason| self.bears_out(reason, other, graph));
        let rivals = || earlier.iter().filter(|other| other.op == Op::Claim && !self.holds(other) && !is_doomed(other));
        let wanted_count = self.count_on(claim.dst) + rivals().filter(|other| other.dst == claim.dst).count() as u32;
        rivals().any(|other| other.src == claim.src)
            || (rivals().any(|other| other.dst == claim.dst) && wanted_count >= graph.capacity(claim.dst))
    }

    /// Applies `update` to the graph, and ends the claims that it ends.
    fn apply(&mut self, update: Update, graph: &mut Graph) {
        if update.op == Op::Release && self.holds(&update) {
            self.0.remove(&update.src);
        }
        graph.apply_watching(update, |(left, right)| self.0.retain(|&held, pair| (held, pair.0) != (left, right)));
    }
}

/// What is known of one batch.
pub(super) struct Standing {
    pub(super) claims: Claims,
    /// Whether it has changed an edge, a capacity or a claim, even for a moment.
    pub(super) has_changed: bool,
}

/// Returns each batch's standing, up to the first batch of which no client ever heard some claim's outcome.
pub(super) fn check(record: &Record, truth: &Truth) -> Result<Vec<Standing>, String> {
    let mut answers = BTreeMap::<usize, Vec<(&Exchange, &[Outcome])>>::new();
    for (exchange, request) in record.writes() {
        if let Some((_, outcomes)) = exchange.answer.outcomes() {
            require!(
                outcomes.len() == record.requests[request].claims().count(),
                "a claim has no outcome: {exchange:?}"
            );
            answers.entry(request).or_default().push((exchange, outcomes));
        }
    }
    let (mut graph, mut claims, mut standings) = (truth.empty_graph(), Claims::default(), Vec::new());
    for batch in &truth.batches {
        let mut has_changed = false;
        for &update in &batch.updates {
            let before = (graph.digest(), claims.0.len());
            claims.apply(update, &mut graph);
            has_changed |= before != (graph.digest(), claims.0.len());
        }
        let first_answer = |&request: &usize| {
            let &(exchange, outcomes) = answers[&request].iter().find(|(_, it)| it[0].batch == batch.number)?;
            let judged = move |((claim, group), &outcome): ((Update, Option<u64>), &Outcome)| Judged {
                claim,
                group: group.map(|group| (request, group)),
                exchange,
                outcome,
            };
            Some(Vec::from_iter(record.requests[request].claims().zip(outcomes).map(judged)))
        };
        let Some(judged) = batch.claim_requests.iter().map(first_answer).collect::<Option<Vec<_>>>() else { break };
        let after = judge(&claims, &judged.concat(), &graph)?;
        has_changed |= after != claims;
        claims = after;
        check_shown(batch, &claims)?;
        standings.push(Standing { claims: claims.clone(), has_changed });
    }
    answers.iter().try_for_each(|(&request, answers)| check_repeats(record, truth, request, answers, &standings))?;
    Ok(standings)
}

/// A claim with its first answer.
#[derive(Clone, Copy)]
struct Judged<'a> {
    claim: Update,
    /// Its request, and its group's number there.
    group: Option<(usize, u64)>,
    exchange: &'a Exchange,
    outcome: Outcome,
}

/// The claims after a batch whose claims, in the order of the log, were given these answers.
fn judge(before: &Claims, judged: &[Judged], graph: &Graph) -> Result<Claims, String> {
    let mut after = before.clone();
    // For each claim, whether its owner holds the pair when its turn comes.
    let mut are_held = Vec::new();
    for Judged { claim, exchange, outcome, .. } in judged {
        are_held.push(after.holds(claim));
        if !outcome.granted || after.holds(claim) {
            continue;
        }
        require!(claim.op != Op::Renew, "{claim} is granted to one who does not hold the pair: {exchange:?}");
        for reason in [Reason::NoEdge, Reason::LeftTaken, Reason::RightFull] {
            require!(!after.bears_out(reason, claim, graph), "{claim} is granted despite {reason:?}: {exchange:?}");
        }
        after.0.insert(claim.src, (claim.dst, claim.owner));
    }
    let order = Vec::from_iter(judged.iter().map(|it| it.claim));
    for (place, Judged { claim, group, exchange, outcome }) in judged.iter().enumerate() {
        let mates = || judged.iter().filter(|it| group.is_some() && it.group == *group).map(|it| it.outcome);
        let has_own_reason =
            [Reason::NoEdge, Reason::LeftTaken, Reason::RightFull].map(|it| after.bears_out(it, claim, graph));
        let is_true = match outcome.reason {
            _ if outcome.held != (!outcome.granted && after.holds(claim)) => false,
            None => outcome.granted && mates().all(|it| it.granted),
            Some(Reason::Group) => {
                let is_blameless = outcome.held || (claim.op == Op::Claim && has_own_reason == [false; 3]);
                !outcome.granted && is_blameless && mates().any(|it| it.reason.is_some_and(|it| it != Reason::Group))
            }
            Some(_) if outcome.granted => false,
            Some(reason) if claim.op == Op::Renew => reason == Reason::NotHeld && !are_held[place],
            Some(_) if after.holds(claim) => false,
            Some(Reason::Contended) => before.is_contended(claim, &order[..place], graph),
            Some(reason) => after.bears_out(reason, claim, graph),
        };
        require!(is_true, "that is not true of {claim}, among {order:?} on top of {before:?}: {exchange:?}");
    }
    Ok(after)
}

fn check_shown(batch: &BatchTruth, claims: &Claims) -> Verdict {
    for &(exchange, content) in &batch.shown {
        let is_true = match (exchange.ask, content) {
            (_, Content::Summary(summary)) => summary.claimed == claims.0.len() as u64,
            (_, Content::Pairs(pairs)) => claims.pairs().all(|pair| pairs.contains(&pair)),
            (_, Content::Claims(shown)) => {
                shown.iter().map(|&[left, right, owner]| (left, (right, owner))).eq(claims.0.clone())
            }
            (Ask::Read(What::Left(left), _), Content::Left(shown)) => match claims.0.get(&left) {
                Some(&(right, owner)) => {
                    (shown.right, shown.owner, shown.until_ms)
                        == (Some(right), Some(owner), batch.offers.get(&(left, right)).copied())
                }
                None => shown.owner.is_none(),
            },
            _ => true,
        };
        require!(is_true, "the answers to claims add up to {claims:?}: {exchange:?}");
    }
    Ok(())
}

/// A repeat gets the first answer, or after that has expired the truth about a later batch.
fn check_repeats(
    record: &Record,
    truth: &Truth,
    request: usize,
    answers: &[(&Exchange, &[Outcome])],
    standings: &[Standing],
) -> Verdict {
    let asked = Vec::from_iter(record.requests[request].claims());
    let began = record.writes().find(|&(_, other)| other == request).expect("it was sent").0.sent.time;
    let mut first = None;
    for &(exchange, outcomes) in answers {
        if exchange.answer.outcomes().is_some_and(|(receipt, _)| receipt.batch == outcomes[0].batch) {
            require!(*first.get_or_insert(outcomes) == outcomes, "the first answer was {first:?}: {exchange:?}");
            continue;
        }
        let has_expired = record.had_fast_clock || exchange.ended.time >= began + READABLE_FOR;
        require!(has_expired, "the batch that judged {asked:?} is still readable: {exchange:?}");
        let Some(Standing { claims, .. }) = standings.get(outcomes[0].batch as usize) else { continue };
        for (place, ((claim, group), outcome)) in asked.iter().zip(outcomes).enumerate() {
            // The standings have what became of it, whether or not a client has heard that.
            let judged_in = exchange.answer.outcomes().map(|(receipt, _)| receipt.batch);
            let judged = judged_in.and_then(|batch| standings.get(batch as usize));
            let was_granted = first
                .map(|first| first[place].granted)
                .or_else(|| judged.map(|then| asked.iter().all(|it| it.1 != *group || then.claims.holds(&it.0))));
            let is_whole = group.is_none() || asked.iter().all(|it| it.1 != *group || claims.holds(&it.0));
            let is_confirmation = claim.op == Op::Renew && claim.term().is_none() && group.is_none();
            let is_offer = truth.batches[outcomes[0].batch as usize].offers.contains_key(&(claim.src, claim.dst));
            let expected = match (claims.holds(claim), is_whole) {
                (true, _) if is_confirmation && is_offer => (false, Some(Reason::NotHeld), true),
                (true, true) if group.is_some() && was_granted != Some(true) => (false, Some(Reason::Unknown), true),
                (true, true) => (true, None, false),
                (true, false) => (false, Some(Reason::Group), true),
                (false, _) => (false, Some(Reason::NotHeld), false),
            };
            require!(
                (outcome.granted, outcome.reason, outcome.held) == expected,
                "the claims are {claims:?}: {exchange:?}"
            );
        }
    }
    Ok(())
}
