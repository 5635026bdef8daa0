//! P1: an acknowledged update is never lost, and is applied exactly once, in the batch that its receipt names.

use std::collections::BTreeMap;

use super::truth::{HighWater, Truth};
use super::{Verdict, require};
use crate::{Answer, Content, Record};

/// The receipts tell of one order, which agrees with the order of events.
pub(super) fn check_receipts(record: &Record) -> Verdict {
    let (mut receipt_of, mut owner_of) = (BTreeMap::new(), BTreeMap::new());
    for (exchange, request, receipt) in record.receipts() {
        let first = *receipt_of.entry(request).or_insert(receipt);
        require!(first == receipt, "a request with the receipt {first:?} got another: {exchange:?}");
        let owner = *owner_of.entry(receipt).or_insert(request);
        require!(owner == request, "request {owner} has the same receipt as {exchange:?}");
    }

    let acknowledged = HighWater::new(record.receipts().map(|(exchange, _, receipt)| (exchange.ended, receipt)));
    let shown = HighWater::of_labels(record);
    let mut was_acknowledged = BTreeMap::new();
    for (exchange, request) in record.writes() {
        let is_first_attempt = !was_acknowledged.contains_key(&request);
        if let Some(&receipt) = receipt_of.get(&request).filter(|_| is_first_attempt) {
            let (earlier, batch) = (acknowledged.before(exchange.sent), shown.before(exchange.sent));
            require!(earlier < Some(receipt), "{receipt:?} is before the older {earlier:?}: {exchange:?}");
            require!(batch < Some(receipt.batch), "{receipt:?} is in a batch already shown: {exchange:?}");
        }
        let was_acknowledged = was_acknowledged.entry(request).or_insert(false);
        if let Answer::Error(status, _) = exchange.answer {
            // Producers number their requests properly, so a conflict means that the log has forgotten or invented one.
            require!(status != 409, "a request in its turn met a conflict: {exchange:?}");
            require!(status == 503 || !*was_acknowledged, "the repeat of a saved request was refused: {exchange:?}");
        }
        *was_acknowledged |= exchange.answer.is_saved();
    }
    Ok(())
}

/// Every update is there in the end. Whether each came at its time is P2's to check.
pub(super) fn check_last_graph(truth: &Truth) -> Verdict {
    let last = truth.batches.len() as u64 - 1;
    truth.replay(|batch, graph| {
        for (exchange, content) in batch.shown.iter().filter(|_| batch.number == last) {
            if let Content::Summary(summary) = content {
                let digest = format!("{:016x}", graph.digest());
                require!(summary.graph_digest == digest, "the saved updates make the graph {digest}: {exchange:?}");
            }
        }
        Ok(())
    })
}
