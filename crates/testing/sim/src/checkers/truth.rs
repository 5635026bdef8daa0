//! The batches as the receipts tell them, and what was shown of each.

use std::collections::BTreeMap;

use roundhouse_model::{Op, Update};
use roundhouse_plan::Plan;
use roundhouse_workload::reference::{Graph, Timetable};

use super::Verdict;
use crate::{Content, Exchange, Moment, Record};

pub(super) struct Truth<'a> {
    /// From batch 0 to the last that anyone has heard of.
    pub(super) batches: Vec<BatchTruth<'a>>,
    pub(super) is_weighted: bool,
    /// Whether they end sooner, as nobody can tell what a later one's durations came to.
    pub(super) is_cut_short: bool,
}

#[derive(Default)]
pub(super) struct BatchTruth<'a> {
    pub(super) number: u64,
    /// Its time, if a client has read its summary.
    pub(super) time_ms: Option<u64>,
    /// What was sent, and the plain updates that this and the batch's time come to.
    pub(super) sent: Vec<Update>,
    pub(super) updates: Vec<Update>,
    pub(super) route_updates: Vec<Update>,
    /// Which of the record's requests are its claims, in order.
    pub(super) claim_requests: Vec<usize>,
    /// When those of its result's claims run out that do.
    pub(super) offers: BTreeMap<(u64, u64), u64>,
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
            batch.claim_requests.extend(record.requests[request].has_claims().then_some(request));
            let request = &record.requests[request];
            if request.is_routes { &mut batch.route_updates } else { &mut batch.sent }.extend(&request.updates);
        }
        for (exchange, batch, content) in record.results() {
            batches[batch as usize].shown.push((exchange, content));
            if let Content::Summary(summary) = content {
                batches[batch as usize].time_ms = Some(summary.time_ms);
            }
        }
        let count = batches.len();
        let is_timed = |update: &Update| update.term().is_some() || matches!(update.op, Op::ClearLeft | Op::ClearRight);
        if batches.iter().any(|batch| batch.sent.iter().any(is_timed)) {
            work_out_durations(record, &mut batches);
        } else {
            batches.iter_mut().for_each(|batch| batch.updates.clone_from(&batch.sent));
        }
        Self { is_cut_short: batches.len() < count, batches, is_weighted: plan.cluster().is_compat_weighted }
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

/// Fills in the plain updates, and drops the batches from the first whose time, or the outcome of one of whose claims, nobody has heard.
fn work_out_durations(record: &Record, batches: &mut Vec<BatchTruth>) {
    let first_answers = record.writes().filter_map(|(exchange, request)| match exchange.answer.outcomes()? {
        (receipt, outcomes) if receipt.batch == outcomes[0].batch => Some((request, outcomes)),
        _ => None,
    });
    let (grants, mut timetable) = (BTreeMap::from_iter(first_answers), Timetable::default());
    let is_known = |batch: &&BatchTruth| {
        (batch.time_ms.is_some() || batch.number == 0) && batch.claim_requests.iter().all(|it| grants.contains_key(it))
    };
    batches.truncate(batches.iter().take_while(is_known).count());
    for batch in batches {
        batch.updates = timetable.batch(batch.time_ms.unwrap_or(0), &batch.sent);
        let judged = batch.claim_requests.iter().flat_map(|it| record.requests[*it].claims().zip(grants[it]));
        judged.filter(|(_, outcome)| outcome.granted).for_each(|((claim, _), _)| timetable.grant(claim));
        batch.offers = timetable.offers().clone();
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
