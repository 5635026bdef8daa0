//! P4: a matching is valid at its batch, within 2+ε of the best that keeps its claims, and changes only for a reason.

use roundhouse_plan::Plan;
use roundhouse_workload::Edge;
use roundhouse_workload::reference::{Graph, Indexed, Pairs};

use super::exclusive::{Claims, Standing};
use super::truth::Truth;
use super::{Verdict, require};
use crate::{Content, Summary};

/// It checks the batches whose `standings` are known.
pub(super) fn check(truth: &Truth, standings: &[Standing], plan: &Plan) -> Verdict {
    let factor_thousandths = 2000 + u128::from(plan.cluster().epsilon_thousandths);
    let mut previous: Option<Summary> = None;
    truth.replay(|batch, graph| {
        let Some(Standing { claims, has_changed }) = standings.get(batch.number as usize) else { return Ok(()) };
        let shown = batch.shown.iter().find_map(|&(exchange, content)| match content {
            Content::Summary(summary) => Some((exchange, summary)),
            _ => None,
        });
        if let Some((exchange, summary)) = shown {
            let best = best_weight(graph, claims, truth.is_weighted);
            require!((summary.weight..=summary.upper_bound).contains(&best), "the best is {best}: {exchange:?}");
            let is_near = u128::from(summary.upper_bound) * 1000 <= u128::from(summary.weight) * factor_thousandths;
            require!(is_near, "the bound is not within 2+ε of the weight: {exchange:?}");
            if let Some(before) = previous.as_ref().filter(|_| !has_changed) {
                let is_steady = summary.matching_digest == before.matching_digest || summary.weight > before.weight;
                require!(is_steady, "the pairs of {before:?} have changed for no gain: {exchange:?}");
            }
        }
        previous = shown.map(|(_, summary)| summary.clone());
        for (exchange, content) in &batch.shown {
            if let Content::Pairs(pairs) = content {
                let weight = weigh(pairs, graph, claims).map_err(|fault| format!("{fault}: {exchange:?}"))?;
                let is_told = previous.as_ref().is_none_or(|summary| summary.weight == weight);
                require!(is_told, "they weigh {weight}, against {previous:?}: {exchange:?}");
            }
        }
        Ok(())
    })
}

fn best_weight(graph: &Graph, claims: &Claims, is_weighted: bool) -> u64 {
    if is_weighted || graph.capacities().next().is_some() || claims.pairs().next().is_some() {
        graph.problem().keeping(claims.pairs()).optimum().weight
    } else {
        Indexed::new(graph.edges()).maximum() as u64
    }
}

/// The weight of `pairs`, if they are a matching of `graph`.
fn weigh(pairs: &[Edge], graph: &Graph, claims: &Claims) -> Result<u64, String> {
    let (mut matching, mut weight) = (Pairs::default(), 0);
    for &(left, right) in pairs {
        weight += u64::from(graph.weight(left, right).ok_or_else(|| format!("({left}, {right}) is no edge"))?);
        let capacity = graph.capacity(right).max(claims.count_on(right));
        require!(matching.add_within((left, right), capacity).is_ok(), "({left}, {right}) overfills an end");
    }
    Ok(weight)
}
