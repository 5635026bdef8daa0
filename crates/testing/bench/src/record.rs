//! What a run saw, kept for checking afterwards.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use roundhouse_client::{Batch, Change, Claim, ClaimOutcome, Edges, Lookup, Matching, Op, Receipt, Update, Vertex};
use roundhouse_model::NodeId;
use roundhouse_workload::planted::{Planted, Totals};

use crate::args::{Fault, Victim};

/// A request that was saved.
pub struct Sent {
    /// When it was to be sent, however much later that happened.
    pub due: Instant,
    pub saved: Instant,
    pub receipt: Receipt,
    /// All that it had, unless it is `abridged`.
    pub updates: Vec<Update>,
    pub abridged: Option<Abridged>,
}

impl Sent {
    /// How many updates it had.
    pub fn count(&self) -> usize {
        self.abridged.map_or(self.updates.len(), |abridged| abridged.updates)
    }
}

/// What is known of all the updates of a request, if only some are kept.
#[derive(Clone, Copy, Default)]
pub struct Abridged {
    pub updates: usize,
    pub change: Totals,
}

/// The graph of a run, if it is a formula.
pub struct PlantedRun {
    /// What the cluster held when the run began.
    pub found: Totals,
    /// The graph before the stream, and after it.
    pub start: Planted,
    pub end: Planted,
}

/// What a result is worth. The baseline commit gives only its size.
pub fn weight(result: &Matching) -> u64 {
    if result.weight == 0 { result.size } else { whole(result.weight) }
}

/// A weight or a bound. The benchmark's graphs have no decimals, and 0 passes no check.
pub fn whole(number: roundhouse_client::Decimal) -> u64 {
    number.whole().unwrap_or(0)
}

/// A result, and when a client first read it.
#[derive(Clone, Copy, Debug)]
pub struct Seen {
    pub at: Instant,
    pub matching: Matching,
}

/// The pairs of one result, as their change from the step before. The first step starts from nothing.
pub struct Step {
    pub batch: Batch,
    /// Removals come first.
    pub changes: Arc<Vec<Change>>,
}

/// One lookup by a reader.
pub struct Read {
    /// From when it was due.
    pub latency: Duration,
    pub left: u64,
    pub answer: Lookup,
}

/// One read of a vertex's edges.
pub struct EdgeRead {
    /// From when it was due.
    pub latency: Duration,
    pub vertex: Vertex,
    pub answer: Edges,
}

impl EdgeRead {
    /// How many edges are asked for.
    pub const LIMIT: usize = 100;
}

/// One claim by a dispatcher.
pub struct Booking {
    pub due: Instant,
    pub latency: Duration,
    pub claim: Claim,
    pub is_just_published: bool,
    pub outcome: ClaimOutcome,
}

/// One fetch of changes by a follower.
pub struct Fetched {
    pub from: Batch,
    pub to: Batch,
    /// What the changes add to the matching's digest.
    pub digest_change: u64,
    /// When the last of them had arrived.
    pub at: Instant,
}

/// A node's failure.
pub struct Failure {
    pub fault: Fault,
    pub victim: Victim,
    pub node: NodeId,
    pub at: Instant,
    /// From the node's return. None if the next fault or the end of the wait came first.
    pub healthy_after: Option<Duration>,
}

/// Everything that happened, each list in order of time.
#[derive(Default)]
pub struct Record {
    pub is_weighted: bool,
    /// In a graph with costs, every update that is recorded weighs this less its cost.
    pub unmatched_cost: Option<u32>,
    pub planted: Option<PlantedRun>,
    pub sent: Vec<Sent>,
    pub seen: Vec<Seen>,
    pub steps: Vec<Step>,
    pub reads: Vec<Read>,
    pub edge_reads: Vec<EdgeRead>,
    pub bookings: Vec<Booking>,
    /// The duration of every claim, if they have one, and then each batch's time since before the first.
    pub offer_ms: Option<u32>,
    pub times_ms: BTreeMap<Batch, u64>,
    pub fetches: Vec<Fetched>,
    pub failures: Vec<Failure>,
    /// The most that a generator was late with a request. That counts against freshness, but is not the cluster's fault.
    pub generator_lag: Duration,
    /// Set once the cluster is so far behind that the rest of the stream is dropped.
    pub gave_up: bool,
    /// When each storm was due.
    pub storms: Vec<Instant>,
}

impl Record {
    /// Whether it has the times of all its results, or needs none.
    pub fn has_its_times(&self) -> bool {
        self.offer_ms.is_none() || self.seen.last().is_none_or(|last| self.times_ms.contains_key(&last.matching.batch))
    }

    /// Whether the best matching is simply the largest, with one pair to a vertex.
    pub fn is_plain(&self) -> bool {
        !self.is_weighted
            && self.bookings.is_empty()
            && self.sent.iter().flat_map(|sent| &sent.updates).all(|update| update.op != Op::Capacity)
    }

    /// The edges, before the stream, of the loads whose updates an abridged record keeps.
    pub fn followed_inserts(&self) -> impl Iterator<Item = Update> {
        self.planted.iter().flat_map(|run| run.start.followed_inserts())
    }

    /// The first result seen that includes `batch`.
    pub fn showing(&self, batch: Batch) -> Option<&Seen> {
        self.seen.get(self.seen.partition_point(|seen| seen.matching.batch < batch))
    }

    /// The result of this very batch, if it was seen.
    pub fn result(&self, batch: Batch) -> Option<&Matching> {
        self.showing(batch).map(|seen| &seen.matching).filter(|matching| matching.batch == batch)
    }

    /// From when a request was due until a client could read a matching that includes it.
    pub fn freshness(&self, sent: &Sent) -> Option<Duration> {
        self.showing(sent.receipt.batch).map(|seen| seen.at.saturating_duration_since(sent.due))
    }

    /// The newest batch that a receipt, or the answer to a claim, names.
    pub fn last_saved_batch(&self) -> Batch {
        let claims = self.bookings.iter().map(|booking| booking.outcome.batch);
        self.sent.iter().map(|sent| sent.receipt.batch).chain(claims).max().unwrap_or_default()
    }
}

/// When the parts of a run began.
#[derive(Clone, Copy)]
pub struct Milestones {
    pub load_start: Instant,
    /// The first result with the whole load in it.
    pub loaded: Seen,
    pub stream_start: Instant,
}
