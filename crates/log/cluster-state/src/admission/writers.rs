//! The last requests that are in a graph, so that a repeat is known even after a forced recovery has lost the log that saved it.
//!
//! All producers are too many for every checkpoint. But a writer that is in doubt when the log is lost is among the last.
//! If some were pushed out, the [tickets](super::tickets) after a recovery say so, and clients repeat nothing that is in doubt.
//! That mark is set once, so the records that a recovery has adopted keep their places for their hour, whoever writes afterwards.
//! These records never enter the table of producers, as a gap in that tells a writer that other requests have been lost.

use roundhouse_model::{Batch, FormatVersion, LayoutId};
use roundhouse_protocol::{Producer, Receipt, Request};
use serde::{Deserialize, Serialize};

use super::producers::Latest;
use crate::{ClusterState, Obstacle, Verdict};

const PER_GRAPH_MAX: usize = 128;
/// Each graph gets an equal share of this.
const ALL_MAX: usize = 1_024;
/// From this format on, later requests push no adopted record out, and one that precedes such a record is refused.
const KEEPS_ADOPTED_FROM: FormatVersion = FormatVersion(17);

/// The latest request to one graph of each of its last producers, the oldest first.
///
/// Before those is [nobody's](Latest::of_nobody) record, for as long as any that was pushed out would be remembered.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Writers {
    /// They have a list of their own, so that they push no write out.
    claims: Vec<Latest>,
    writes: Vec<Latest>,
}

impl Writers {
    pub fn is_empty(&self) -> bool {
        self.all().next().is_none()
    }

    fn all(&self) -> impl Iterator<Item = &Latest> {
        self.claims.iter().chain(&self.writes)
    }

    /// Those that are in a checkpoint at `batch`, as that keeps them.
    pub fn saved_through(&self, batch: Batch, now_ms: u64) -> Vec<u8> {
        let mut kept = self.clone();
        kept.retain(|it| it.receipt.batch <= batch && it.is_remembered(now_ms));
        if kept.is_empty() { Vec::new() } else { postcard::to_extend(&kept, Vec::new()).expect("it is plain data") }
    }

    /// Those that a checkpoint has `saved`. The lost log had another clock, so their hour begins now.
    pub fn adopted(saved: &[u8], now_ms: u64) -> Self {
        let mut kept: Self = postcard::from_bytes(saved).unwrap_or_default();
        kept.claims.iter_mut().chain(&mut kept.writes).for_each(|it| *it = it.seen_at(now_ms));
        kept
    }

    /// Drops those whose time is up, before their ages wrap.
    pub fn sweep(&mut self, now_ms: u64) {
        self.retain(|it| it.is_remembered(now_ms));
    }

    fn retain(&mut self, keeps: impl Fn(&Latest) -> bool) {
        self.claims.retain(&keeps);
        self.writes.retain(&keeps);
    }

    /// Adds `latest` to the last `count_max` of its kind. Those that `is_adopted` picks stay, and are not counted.
    fn note(&mut self, latest: Latest, is_claim: bool, count_max: usize, is_adopted: impl Fn(&Latest) -> bool) {
        self.retain(|it| it.key != latest.key);
        let list = if is_claim { &mut self.claims } else { &mut self.writes };
        let adopted = Vec::from_iter(list.extract_if(.., |it| !it.is_of_nobody() && is_adopted(it)));
        let pushed_out = list.drain(..list.len().saturating_sub(count_max - 1)).next_back();
        list.shrink_to(count_max + 1);
        if let Some(last) = pushed_out {
            list.reserve_exact(2);
            list.insert(0, last.of_nobody());
        }
        list.push(latest);
        list.splice(..0, adopted);
    }

    pub(super) fn find(&self, producer: &Producer, now_ms: u64) -> Option<Latest> {
        Latest::find(self.all().copied(), producer).filter(|it| it.is_remembered(now_ms))
    }
}

impl ClusterState {
    /// Notes a request that has been applied.
    pub(super) fn note_writer(&mut self, request: &Request, producer: &Producer, receipt: Receipt) {
        if self.has_format_16() {
            let latest = Latest::new(producer, receipt, self.now_ms);
            let count_max = (ALL_MAX / self.states.graphs.len()).clamp(1, PER_GRAPH_MAX);
            let mut writers = std::mem::take(&mut self.graph_mut(request.measure).writers);
            writers.note(latest, request.job_share > 0, count_max, |it| self.is_adopted(request.measure, it));
            self.graph_mut(request.measure).writers = writers;
        }
    }

    /// Whether `record` may be all that shows a request to be in the graph under `measure`.
    fn is_adopted(&self, measure: LayoutId, record: &Latest) -> bool {
        let (through, batch) = (self.graph(measure).dropped_through, record.receipt.batch);
        self.format() >= KEEPS_ADOPTED_FROM && through > Batch(0) && (batch <= through || self.is_lost(batch))
    }

    /// Whether an adopted checkpoint may have a request whose repeat would pass for a new one.
    pub(crate) fn has_forgotten_writers(&self) -> bool {
        let mut adopters = self.states.graphs.values().filter(|graph| graph.dropped_through > Batch(0));
        adopters.any(|graph| graph.writers.all().any(Latest::is_of_nobody))
    }

    /// What the history of `producer` says of its request to the graph under `measure`.
    pub(super) fn judge_producer(&self, measure: LayoutId, producer: &Producer, now_ms: u64) -> Verdict {
        let verdict = match self.producers.judge(producer, self.format()) {
            Verdict::Refuse(Obstacle::Producers) if self.has_reserved_name(measure, now_ms) => Verdict::Accept,
            verdict => verdict,
        };
        if self.lost_batches.is_empty() {
            return verdict;
        }
        let kept = self.has(measure).then(|| self.graph(measure).writers.find(producer, now_ms)).flatten();
        let later = kept.filter(|it| it.seq > producer.seq && self.is_adopted(measure, it));
        let kept = kept.filter(|it| it.is_repeated_by(producer)).map(|it| it.receipt);
        let is_kept_unlogged = |seq| {
            let mut all = self.states.graphs.values().filter_map(|graph| graph.writers.find(producer, now_ms));
            all.any(|it| it.seq == seq && self.is_lost(it.receipt.batch))
        };
        let verdict = match (verdict, kept) {
            // The receipt may be for updates that a forced recovery has lost. Writers are told to send those again,
            // and answering with the old receipt would lose them for good. At worst they are applied twice.
            (Verdict::Repeat(receipt), None) if self.may_be_dropped(measure, receipt) => Verdict::Accept,
            (Verdict::Repeat(receipt), _) => Verdict::Repeat(self.renumbered(measure, receipt)),
            (_, Some(receipt)) if self.is_lost(receipt.batch) => Verdict::Repeat(receipt),
            // Nothing of this producer is missing.
            (Verdict::Refuse(Obstacle::Conflict { latest }), _)
                if producer.seq == latest + 2 && is_kept_unlogged(latest + 1) =>
            {
                Verdict::Accept
            }
            _ => verdict,
        };
        // A producer's requests are applied in order, so a checkpoint with a later one for this graph has this one too.
        match (verdict, later) {
            (Verdict::Accept, Some(later)) => Verdict::Refuse(Obstacle::Conflict { latest: later.seq }),
            _ => verdict,
        }
    }

    /// Whether a forced recovery has replaced the request that got `receipt` by a checkpoint which may lack it.
    fn may_be_dropped(&self, measure: LayoutId, receipt: Receipt) -> bool {
        let graph =
            self.has(measure).then(|| self.graph(measure)).filter(|graph| receipt.batch <= graph.dropped_through);
        graph.is_some_and(|graph| graph.is_past_dropped || self.is_lost(receipt.batch))
    }
}
