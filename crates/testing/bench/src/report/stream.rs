//! The figures of the timed stream.

use std::ops::Range;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use roundhouse_model::NodeId;
use serde::Serialize;

use super::claims::Claims;
use super::quality::{AfterStorms, Shares};
use super::{Quality, Spread, millis, ratio, seconds};
use crate::args::{Fault, Victim};
use crate::record::{Record, Seen, Sent, Step};
use crate::verify::{Verified, Waits};

/// A fault also answers for the updates that were due this long before it, as they may still have been on their way.
const BEFORE_FAULT: Duration = Duration::from_secs(1);

#[derive(Serialize)]
pub struct Stream {
    /// When the first update was due, to line the run up with what was done to the cluster from elsewhere.
    pub start_unix_s: f64,
    /// The worst freshness of the updates that were due in each second.
    pub freshness_max_by_second_ms: Vec<f64>,
    /// The longest wait for a result that ended in each second.
    pub gap_max_by_second_ms: Vec<f64>,
    pub updates: usize,
    /// From the first update being due until the last was saved.
    pub saved_per_s: f64,
    /// Whether the cluster fell so far behind that the rest of the stream was dropped.
    pub gave_up: bool,
    pub generator_lag_max_ms: f64,
    pub results: usize,
    /// How many of them said that they were `exact`.
    pub exact_results: usize,
    pub rounds: Option<Spread>,
    /// From due until saved.
    pub saved_ms: Spread,
    pub readers: Option<Readers>,
    pub claims: Option<Claims>,
    pub faults: Vec<Around>,
    /// Pairs undone with their edge untouched, as a percentage of the matching: the mean and the most of a result.
    pub churn_percent: f64,
    pub churn_max_percent: f64,
    /// The same, added up over a second.
    pub churn_percent_per_s: f64,
    pub quality_min: Option<f64>,
    /// Every result's weight over its `upper_bound`, and over the planted optimum if there is one.
    pub of_bound: Option<Shares>,
    pub of_planted: Option<Shares>,
    pub of_bound_after_storms: Option<AfterStorms>,
    pub gap_max_ms: f64,
    pub pair_wait: PairWait,
    /// From due until readable.
    pub freshness_ms: Spread,
}

/// From when an update was due that left an edge with both ends free, until a result had one of them matched.
#[derive(Serialize)]
pub struct PairWait {
    /// For an edge that was inserted, and how many such waits were measured.
    pub new_ms: Option<Spread>,
    pub new: usize,
    /// For a load that lost its carrier.
    pub freed_ms: Option<Spread>,
    pub freed: usize,
    /// How many of all these had not ended by the last result.
    pub unserved: usize,
    /// How many results were seen and not fetched. A wait that ended in one of them counts until the next that was.
    pub results_skipped: usize,
}

impl PairWait {
    fn new(Waits { new, freed, unserved }: &Waits, results_skipped: usize) -> Self {
        let [new_ms, freed_ms] = [new, freed].map(|waits| Spread::of(waits.iter().copied().map(millis)));
        Self { new_ms, new: new.len(), freed_ms, freed: freed.len(), unserved: *unserved, results_skipped }
    }
}

#[derive(Serialize)]
pub struct Readers {
    pub lookups: usize,
    pub lookups_checked: usize,
    pub lookup_ms: Option<Spread>,
    pub edge_reads: usize,
    pub edge_reads_checked: usize,
    pub edge_read_ms: Option<Spread>,
    /// From when a result was first seen until a follower had its changes.
    pub follower_lag_ms: Option<Spread>,
}

/// What happened from one fault until the next.
#[derive(Serialize)]
pub struct Around {
    pub at_s: f64,
    pub fault: Fault,
    pub victim: Victim,
    pub node: NodeId,
    pub freshness_max_ms: f64,
    pub gap_max_ms: f64,
    pub healthy_after_s: Option<f64>,
}

/// The part of a record from the first update being due until the last one showed.
struct Timed<'a> {
    record: &'a Record,
    start: Instant,
    sent: Vec<&'a Sent>,
    seen: Vec<&'a Seen>,
}

impl<'a> Timed<'a> {
    fn new(record: &'a Record, start: Instant) -> Self {
        let end = record.showing(record.last_saved_batch()).map_or(start, |seen| seen.at);
        let sent = record.sent.iter().filter(|sent| sent.due >= start).collect();
        Self { record, start, sent, seen: record.seen.iter().filter(|seen| (start..=end).contains(&seen.at)).collect() }
    }

    fn freshness_ms(&self, due: Range<Instant>) -> Option<Spread> {
        let sent = self.sent.iter().filter(|sent| due.contains(&sent.due));
        Spread::weighted(sent.map(|sent| (self.freshness_of_ms(sent), sent.count())))
    }

    fn freshness_of_ms(&self, sent: &Sent) -> f64 {
        millis(self.record.freshness(sent).expect("a run waits until all that it saved shows"))
    }

    fn freshness_max_by_second_ms(&self) -> Vec<f64> {
        self.max_by_second(self.sent.iter().map(|sent| (sent.due, self.freshness_of_ms(sent))))
    }

    fn max_by_second(&self, figures: impl Iterator<Item = (Instant, f64)>) -> Vec<f64> {
        let mut worst = Vec::new();
        for (at, figure) in figures {
            let second = (at - self.start).as_secs() as usize;
            worst.resize(worst.len().max(second + 1), 0.0);
            worst[second] = figure.max(worst[second]);
        }
        worst
    }

    /// When each result came, and how long after the one before.
    fn gaps_ms(&self) -> impl Iterator<Item = (Instant, f64)> {
        let times = || self.seen.iter().map(|seen| seen.at);
        [self.start].into_iter().chain(times()).zip(times()).map(|(from, to)| (to, millis(to - from)))
    }

    /// The longest wait for a result that ended in `during`.
    fn gap_max_ms(&self, during: Range<Instant>) -> f64 {
        self.gaps_ms().filter(|gap| during.contains(&gap.0)).map(|gap| gap.1).fold(0.0, f64::max)
    }

    fn around_faults(&self, end: Instant) -> Vec<Around> {
        let ends = self.record.failures.iter().skip(1).map(|next| next.at).chain([end + BEFORE_FAULT]);
        let around = self.record.failures.iter().zip(ends).map(|(failure, until)| Around {
            at_s: seconds(self.start, failure.at),
            fault: failure.fault,
            victim: failure.victim,
            node: failure.node,
            freshness_max_ms: self
                .freshness_ms(failure.at - BEFORE_FAULT..until - BEFORE_FAULT)
                .map_or(0.0, |ms| ms.max),
            gap_max_ms: self.gap_max_ms(failure.at..until),
            healthy_after_s: failure.healthy_after.map(|after| seconds(failure.at, failure.at + after)),
        });
        around.collect()
    }

    fn skipped_count(&self) -> usize {
        let is_fetched = |batch| self.record.steps.binary_search_by_key(&batch, |step| step.batch).is_ok();
        self.seen.iter().filter(|seen| !is_fetched(seen.matching.batch)).count()
    }

    /// The percentage of each result's pairs that it undid unforced.
    fn churn_percents(&self, unforced: &[u64]) -> Vec<f64> {
        let percent = |(step, &unforced): (&Step, _)| {
            let seen = self.seen.binary_search_by_key(&step.batch, |seen| seen.matching.batch).ok()?;
            Some(100.0 * ratio(unforced, self.seen[seen].matching.size.max(1)))
        };
        self.record.steps.iter().zip(unforced).skip(1).filter_map(percent).collect()
    }
}

impl Stream {
    /// None if nothing was streamed.
    pub(super) fn new(record: &Record, start: Instant, verified: &Verified, samples: &[Quality]) -> Option<Self> {
        let timed = Timed::new(record, start);
        let end = timed.seen.last()?.at + Duration::from_nanos(1);
        let updates = timed.sent.iter().map(|sent| sent.count()).sum();
        let last_saved = timed.sent.iter().map(|sent| sent.saved).max()?;
        let churn = timed.churn_percents(&verified.unforced);
        let saved_ms = timed.sent.iter().map(|sent| (millis(sent.saved - sent.due), sent.count()));
        let since_1970 = (SystemTime::now() - start.elapsed()).duration_since(UNIX_EPOCH).unwrap_or_default();
        Some(Self {
            start_unix_s: since_1970.as_secs_f64(),
            freshness_max_by_second_ms: timed.freshness_max_by_second_ms(),
            gap_max_by_second_ms: timed.max_by_second(timed.gaps_ms()),
            updates,
            saved_per_s: (updates as f64 / (last_saved - start).as_secs_f64()).round(),
            gave_up: record.gave_up,
            generator_lag_max_ms: millis(record.generator_lag),
            results: timed.seen.len(),
            exact_results: timed.seen.iter().filter(|seen| seen.matching.exact).count(),
            rounds: Spread::of(timed.seen.iter().map(|seen| seen.matching.rounds.into())),
            saved_ms: Spread::weighted(saved_ms)?,
            readers: Readers::new(record, verified),
            claims: Claims::new(record, start, &timed.seen),
            faults: timed.around_faults(end),
            churn_percent: churn.iter().sum::<f64>() / churn.len().max(1) as f64,
            churn_max_percent: churn.iter().copied().fold(0.0, f64::max),
            churn_percent_per_s: churn.iter().sum::<f64>() / (end - start).as_secs_f64(),
            quality_min: samples.iter().map(|sample| sample.quality).reduce(f64::min),
            of_bound: Shares::of_bound(&timed.seen),
            of_planted: Shares::of_planted(&timed.seen, verified),
            of_bound_after_storms: AfterStorms::new(&record.storms, &timed.seen),
            gap_max_ms: timed.gap_max_ms(start..end),
            pair_wait: PairWait::new(&verified.waits, timed.skipped_count()),
            freshness_ms: timed.freshness_ms(start..end)?,
        })
    }
}

impl Readers {
    fn new(record: &Record, verified: &Verified) -> Option<Self> {
        let lags = record.fetches.iter().filter_map(|fetched| {
            Some(millis(fetched.at.saturating_duration_since(record.showing(fetched.from.next())?.at)))
        });
        (!record.reads.is_empty() || !record.fetches.is_empty() || !record.edge_reads.is_empty()).then(|| Self {
            lookups: record.reads.len(),
            lookups_checked: verified.reads_checked,
            lookup_ms: Spread::of(record.reads.iter().map(|read| millis(read.latency))),
            edge_reads: record.edge_reads.len(),
            edge_reads_checked: verified.edge_reads_checked,
            edge_read_ms: Spread::of(record.edge_reads.iter().map(|read| millis(read.latency))),
            follower_lag_ms: Spread::of(lags),
        })
    }
}

#[cfg(test)]
mod tests {
    use roundhouse_client::{Batch, Matching, Receipt, Update};

    use super::*;
    use crate::record::Failure;

    /// A request is due every second. The one due at 2 s is held up by a fault, and so is every result until 5.5 s.
    #[test]
    fn freshness_counts_from_when_an_update_was_due() {
        let start = Instant::now() + BEFORE_FAULT;
        let at = |ms| start + Duration::from_millis(ms);
        let sent = |(due_ms, saved_ms, batch)| Sent {
            due: at(due_ms),
            saved: at(saved_ms),
            receipt: Receipt { batch: Batch(batch), position: due_ms },
            updates: vec![Update::insert(1, 1)],
            abridged: None,
        };
        let seen = |(ms, batch)| {
            let (batch, rounds) = (Batch(batch), 4);
            let matching = Matching {
                switch_cost: 0.into(),
                exact: false,
                cost_bound: None,
                batch,
                size: 1,
                weight: 1.into(),
                cost: None,
                claimed: 0,
                upper_bound: 1.into(),
                edges: 1,
                graph_digest: 0,
                matching_digest: 0,
                rounds,
            };
            Seen { at: at(ms), matching }
        };
        let failure =
            |ms| Failure { fault: Fault::Kill, victim: Victim::Any, node: NodeId(0), at: at(ms), healthy_after: None };
        let record = Record {
            sent: [(0, 10, 1), (1000, 1010, 2), (2000, 5400, 3), (3000, 5410, 4), (7000, 7010, 5)].map(sent).into(),
            seen: [(100, 1), (1200, 2), (5500, 4), (7300, 5), (20_000, 6)].map(seen).into(),
            failures: vec![failure(1900), failure(6900)],
            ..Record::default()
        };
        let verified = Verified::default();
        let stream = Stream::new(&record, start, &verified, &[]).unwrap();
        assert_eq!(stream.freshness_ms, Spread { p50: 300.0, p99: 3500.0, max: 3500.0 });
        assert_eq!(stream.freshness_max_by_second_ms[..4], [100.0, 200.0, 3500.0, 2500.0]);
        assert_eq!((stream.gap_max_ms, stream.results), (4300.0, 4));
        assert_eq!(stream.gap_max_by_second_ms, [100.0, 1100.0, 0.0, 0.0, 0.0, 4300.0, 0.0, 1800.0]);
        let around: Vec<_> = stream.faults.iter().map(|fault| (fault.freshness_max_ms, fault.gap_max_ms)).collect();
        assert_eq!(around, [(3500.0, 4300.0), (300.0, 1800.0)]);
    }
}
