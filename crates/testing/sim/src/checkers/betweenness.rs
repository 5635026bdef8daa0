//! P2 and P3 for betweenness: each result is that of the routes through its batch, and none goes backward.
//!
//! The graphs here are small, so the scores must be exact.

use std::collections::BTreeMap;

use roundhouse_workload::reference::Network;

use super::forward::allowed_labels;
use super::truth::{HighWater, Truth};
use super::{Verdict, require};
use crate::{Answer, Ask, Exchange, Record, Top, When};

fn results(record: &Record) -> impl Iterator<Item = (&Exchange, When, &Top)> {
    record.exchanges.iter().filter_map(|exchange| match (exchange.ask, &exchange.answer) {
        (Ask::Top(when), Answer::Top(top)) => Some((exchange, when, top)),
        _ => None,
    })
}

pub(super) fn check_forward(record: &Record) -> Verdict {
    let shown = HighWater::new(results(record).map(|(exchange, _, top)| (exchange.ended, top.batch)));
    for (exchange, when, top) in results(record) {
        let allowed = allowed_labels(when, shown.before(exchange.sent));
        require!(allowed.contains(&top.batch), "the label must be in {allowed:?}: {exchange:?}");
    }
    Ok(())
}

pub(super) fn check_labelled(record: &Record, truth: &Truth) -> Verdict {
    let mut firsts = BTreeMap::new();
    for (exchange, _, top) in results(record) {
        let first = *firsts.entry(top.batch).or_insert(top);
        require!(top == first, "another client was shown {first:?}: {exchange:?}");
    }
    for exchange in record.exchanges.iter().filter(|exchange| matches!(exchange.answer, Answer::Error(404, _))) {
        let Ask::Top(When::Exactly(batch)) = exchange.ask else { continue };
        let is_published = results(record).any(|(earlier, _, top)| top.batch == batch && earlier.ended < exchange.sent);
        require!(!is_published, "the batch had been published: {exchange:?}");
    }
    let (mut network, mut unapplied) = (Network::default(), truth.batches.iter().peekable());
    for top in firsts.into_values().filter(|top| !truth.is_cut_short || top.batch < truth.batches.len() as u64) {
        while let Some(batch) = unapplied.next_if(|batch| batch.number <= top.batch) {
            network.extend(batch.route_updates.iter().copied());
        }
        check_result(top, &network)?;
    }
    Ok(())
}

fn check_result(top: &Top, network: &Network) -> Verdict {
    let mut exact = network.betweenness();
    let figures = (exact.len() as u64, network.edge_count() as u64, format!("{:016x}", network.digest()));
    let is_true = (top.vertices, top.edges, top.graph_digest.clone()) == figures;
    require!(is_true, "the vertices, the edges and their digest are {figures:?}: {top:?}");
    for listed in &top.top {
        let score = exact.remove(&listed.vertex);
        require!(score.is_some_and(|score| (score - listed.score).abs() < 1e-9), "{listed:?} has {score:?}: {top:?}");
    }
    require!(top.top.is_sorted_by(|a, b| a.score >= b.score), "the best must come first: {top:?}");
    require!(exact.values().all(|&score| score == 0.0), "some of {exact:?} are missing: {top:?}");
    Ok(())
}
