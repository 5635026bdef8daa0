//! The batches as the receipts tell them, and what was shown of each.

use std::collections::BTreeMap;

use roundhouse_model::Update;
use roundhouse_plan::Plan;
use roundhouse_workload::reference::Graph;

use super::Verdict;
use crate::{Content, Exchange, Moment, Record};

pub(super) struct Truth<'a> {
    /// From batch 0 to the last that anyone has heard of.
    pub(super) batches: Vec<BatchTruth<'a>>,
    pub(super) is_weighted: bool,
}

#[derive(Default)]
pub(super) struct BatchTruth<'a> {
    pub(super) number: u64,
    pub(super) updates: Vec<Update>,
    pub(super) route_updates: Vec<Update>,
    /// Which of the record's requests are its claims, in order.
    pub(super) claim_requests: Vec<usize>,
    /// The results that carried its label.
    pub(super) shown: Vec<(&'a Exchange, &'a Content)>,
}

impl<'a> Truth<'a> {
    pub(super) fn new(record: &'a Record, plan: &Plan) -> Self {
        let order: BTreeMap<_, _> = record.receipts().map(|(_, request, receipt)| (receipt, request)).collect();
        let numbers = order.keys().map(|receipt| receipt.batch).chain(record.results().map(|(_, batch, _)| batch));
        let mut batches: Vec<_> =
            (0..=numbers.max().unwrap_or(0)).map(|number| BatchTruth { number, ..BatchTruth::default() }).collect();
        for (receipt, request) in order {
            let batch = &mut batches[receipt.batch as usize];
            batch.claim_requests.extend(record.requests[request].claim().map(|_| request));
            let request = &record.requests[request];
            if request.is_routes { &mut batch.route_updates } else { &mut batch.updates }.extend(&request.updates);
        }
        for (exchange, batch, content) in record.results() {
            batches[batch as usize].shown.push((exchange, content));
        }
        Self { batches, is_weighted: plan.cluster().is_compat_weighted }
    }

    pub(super) fn empty_graph(&self) -> Graph {
        Graph::new(self.is_weighted)
    }

    /// Hands `check` each batch in turn, with the graph through it.
    pub(super) fn replay(&self, mut check: impl FnMut(&BatchTruth<'a>, &Graph) -> Verdict) -> Verdict {
        let mut graph = self.empty_graph();
        self.batches.iter().try_for_each(|batch| {
            graph.extend(batch.updates.iter().copied());
            check(batch, &graph)
        })
    }
}

/// The greatest of some values that had been seen by any given moment.
pub(super) struct HighWater<T>(Vec<(Moment, T)>);

impl<T: Copy + Ord> HighWater<T> {
    pub(super) fn new(seen: impl Iterator<Item = (Moment, T)>) -> Self {
        let mut marks: Vec<_> = seen.collect();
        marks.sort();
        marks.dedup_by(|later, earlier| later.1 <= earlier.1);
        Self(marks)
    }

    pub(super) fn before(&self, moment: Moment) -> Option<T> {
        self.0[..self.0.partition_point(|&(at, _)| at < moment)].last().map(|&(_, mark)| mark)
    }
}

impl HighWater<u64> {
    /// The batches that clients have been shown.
    pub(super) fn of_labels(record: &Record) -> Self {
        Self::new(record.exchanges.iter().filter_map(|exchange| Some((exchange.ended, exchange.answer.label()?))))
    }
}
