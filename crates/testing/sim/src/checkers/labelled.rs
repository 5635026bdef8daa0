//! P2: a result reflects exactly the graph through its batch, and one batch has one result, for at least a minute.

use std::time::Duration;

use roundhouse_workload::reference::digest;

use super::truth::{HighWater, Truth};
use super::{Verdict, require};
use crate::{Answer, Ask, Content, Record, What, When};

const READABLE_FOR: Duration = Duration::from_secs(60);

pub(super) fn check(record: &Record, truth: &Truth) -> Verdict {
    truth.replay(|batch, graph| {
        let mut summaries = batch.shown.iter().filter_map(|(exchange, content)| match content {
            Content::Summary(summary) => Some((exchange, summary)),
            _ => None,
        });
        let Some((exchange, first)) = summaries.next() else { return Ok(()) };
        let figures = (batch.number, graph.edge_count() as u64, format!("{:016x}", graph.digest()));
        let is_true = (first.batch, first.edges, first.graph_digest.clone()) == figures;
        require!(is_true, "the batch, its edges and their digest are {figures:?}: {exchange:?}");
        for (exchange, summary) in summaries {
            require!(summary == first, "another client was shown {first:?}: {exchange:?}");
        }
        for (exchange, content) in &batch.shown {
            if let Content::Pairs(pairs) = content {
                let figures = (pairs.len() as u64, format!("{:016x}", digest(pairs.iter().copied())));
                require!(figures == (first.size, first.matching_digest.clone()), "{first:?} is not {exchange:?}");
            }
        }
        Ok(())
    })?;
    check_denials(record)
}

/// The matching skips no batch, so 404 and 410 each say something that can be false.
fn check_denials(record: &Record) -> Verdict {
    let shown = HighWater::of_labels(record);
    for exchange in &record.exchanges {
        let (Ask::Read(what, when), &Answer::Error(status, _)) = (exchange.ask, &exchange.answer) else { continue };
        let from = if let What::Changes(from) = what { Some(from) } else { None };
        let named = from.into_iter().chain(if let When::Exactly(batch) = when { Some(batch) } else { None });
        match status {
            404 => require!(named.max() > shown.before(exchange.sent), "the batch had been published: {exchange:?}"),
            410 if !record.had_fast_clock => {
                let newest_until = named.min().map(|batch| last_known_newest(record, batch));
                let is_old = newest_until.is_some_and(|time| exchange.ended.time >= time + READABLE_FOR);
                require!(is_old, "no newer batch had been published at {newest_until:?}: {exchange:?}");
            }
            _ => {}
        }
    }
    Ok(())
}

/// The latest time at which a plain read shows that nothing after `batch` had been published.
fn last_known_newest(record: &Record, batch: u64) -> Duration {
    let plain = record.results().filter(|(exchange, ..)| matches!(exchange.ask, Ask::Read(_, When::Newest)));
    plain.filter(|&(_, label, _)| label <= batch).map(|(exchange, ..)| exchange.sent.time).max().unwrap_or_default()
}
