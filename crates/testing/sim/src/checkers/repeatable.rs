//! P6: a result depends only on the batches, the seed and the configuration.
//!
//! Every result must equal, to the bit, what the same cells make of the same batches in one process with no faults.

use std::collections::BTreeSet;

use roundhouse_matching::{Exactness, Table};
use roundhouse_model::{Batch, Update};
use roundhouse_node::kinds;
use roundhouse_plan::Plan;
use roundhouse_rounds::{JobReport, Lockstep};
use roundhouse_workload::Edge;

use super::require;
use super::truth::Truth;
use crate::{Ask, Content, Layouts, Mate, Summary, What};

/// A batch's result without faults.
pub(super) struct CalmResult {
    pub(super) pairs: BTreeSet<Edge>,
    pub(super) claims: BTreeSet<Edge>,
    pub(super) exactness: Option<Exactness>,
    pub(super) upper_bound: u64,
    pub(super) exchanges: u32,
}

/// Returns the result of every batch, with which all that clients were shown agrees.
pub(super) fn check(truth: &Truth, plan: &Plan, layouts: &Layouts) -> Result<Vec<CalmResult>, String> {
    let (kinds, mut layouts) = (kinds(plan.cluster()), layouts.of_compat().peekable());
    let [matching, _] = plan.first_measures(&kinds);
    let (mut calm, mut outcome) = (Lockstep::new(matching.clone()), matching.empty());
    let (mut results, mut exchanges) = (Vec::new(), 0);
    for batch in &truth.batches {
        while let Some(next) = layouts.next_if(|next| next.since.0 < batch.number) {
            let successor = next.measure(&kinds).expect("it is a matching");
            calm = if next.since == next.created {
                Lockstep::new(successor)
            } else {
                calm.migration_plan(successor, next.since)
            };
        }
        if batch.number > 0 {
            let updates = Vec::from_iter(batch.time_ms.map(Update::time).into_iter().chain(batch.sent.iter().copied()));
            JobReport { outcome, exchanges, .. } = calm.run(Batch(batch.number), &updates);
        }
        let [pairs, claims] = [Table::PairsByLeft, Table::Claims]
            .map(|table| calm.entries(table as u8).map(|(left, right, _)| (left, right)).collect());
        let figures = roundhouse_matching::Summary::decode(&outcome.summary).expect("a summary decodes");
        let (exactness, upper_bound) = (Exactness::decode(&outcome.summary), figures.upper_bound);
        results.push(CalmResult { pairs, claims, exactness, upper_bound, exchanges });
        for &(exchange, content) in &batch.shown {
            let Ask::Read(what, _) = exchange.ask else { continue };
            let expected = match content {
                Content::Summary(shown) => Content::Summary(Summary {
                    size: figures.size,
                    weight: figures.weight,
                    claimed: figures.claimed,
                    upper_bound: figures.upper_bound,
                    matching_digest: format!("{:016x}", figures.matching_digest),
                    ..shown.clone()
                }),
                _ => part(what, &results, &calm),
            };
            require!(*content == expected, "without faults it is {expected:?}: {exchange:?}");
        }
    }
    Ok(results)
}

/// One part of the last of `results`, which is what `calm` has now.
fn part(what: What, results: &[CalmResult], calm: &Lockstep) -> Content {
    let pairs = &results[results.len() - 1].pairs;
    match what {
        What::Summary | What::Pairs => Content::Pairs(pairs.iter().copied().collect()),
        What::Changes(from) => {
            let before = &results[from as usize].pairs;
            Content::Changes(before.difference(pairs).copied().collect(), pairs.difference(before).copied().collect())
        }
        What::Left(id) => {
            let [pair, claim, deadline] = [Table::PairsByLeft, Table::Claims, Table::Deadlines]
                .map(|table| calm.entries(table as u8).find(|it| it.0 == id));
            Content::Left(Mate {
                right: pair.map(|it| it.1),
                weight: pair.map(|it| it.2),
                owner: claim.map(|it| it.2),
                until_ms: deadline.map(|it| it.2),
            })
        }
        What::Right(id) => Content::Right(pairs.iter().filter(|pair| pair.1 == id).map(|pair| pair.0).collect()),
        What::Claims => {
            let claims = BTreeSet::from_iter(calm.entries(Table::Claims as u8).map(<[u64; 3]>::from));
            Content::Claims(claims.into_iter().collect())
        }
    }
}
