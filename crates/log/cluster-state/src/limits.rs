//! Every cap of the cluster state, and what happens at it.
//!
//! These decide which requests are applied, so all log nodes must use the same ones for the same entries. That is why
//! the two that can be configured reach the cluster state through the log, and never straight from a file.

use std::ops::RangeInclusive;

use roundhouse_plan::budget::{CLUSTER_STATE_LEEWAY_BYTES_MAX, MIB, further_leeway_bytes, graphs_max};
use roundhouse_plan::{Cluster, Policy};
use serde::{Deserialize, Serialize};

use crate::ClusterState;

/// The most updates that one job hands to one diagonal. Further requests are told to wait for the next batch.
pub const DIAGONAL_UPDATES_MAX: u32 = 262_144;
/// The most requests in one entry, so that one word says which of them were applied.
pub const REQUESTS_PER_ENTRY_MAX: usize = u64::BITS as usize;

/// The most producers that are remembered, at about 25 bytes each. New ones are told to wait.
pub(crate) const PRODUCERS_MAX: usize = 110_000;
/// So many more are kept for graphs that have had few new ones.
pub(crate) const PRODUCERS_RESERVE: usize = 4_096;
/// The most sources of all graphs together, at up to 4 KiB each. New ones are refused.
pub(crate) const SOURCES_MAX: usize = 128;
/// What the names and positions of deleted sources may take in a graph's latest checkpoint. Another is then due.
pub(crate) const DELETED_SOURCES_BYTES_MAX: usize = 4 << 10;
/// The most unpublished jobs of a measure. The open batch stays open, and then fills.
pub(crate) const JOBS_IN_FLIGHT_MAX: usize = 4;
/// The same when clients close batches, and may close many in a row. They are told to wait.
pub(crate) const MANUAL_JOBS_IN_FLIGHT_MAX: usize = 256;
/// A client's close is held while those are more work than this. A write that needs their room or a checkpoint waits for all.
pub(crate) const QUEUED_WORK_MS_MAX: u64 = 10_000;
/// The most readable results of a measure. No batch closes until some expire.
pub(crate) const RESULTS_MAX: usize = 4_096;
/// The most jobs that a new copy of a cell may have to replay. Requests are told to wait for a checkpoint.
pub(crate) const JOBS_SINCE_STABLE_MAX: usize = 16_384;
/// The same for all graphs together, at about 8 bytes each. It holds up only those that have missed a checkpoint.
pub(crate) const ALL_JOBS_SINCE_STABLE_MAX: usize = 2 * JOBS_SINCE_STABLE_MAX;
/// The most entries since the cut, at 4 bytes each in the log's index. Requests are told to wait.
pub(crate) const ENTRIES_MAX: u64 = 400_000;
/// The contract's promise: a manual batch takes at least this many updates, even if each has an entry to itself.
pub(crate) const MANUAL_UPDATES_MIN: u64 = 200_000;
/// What the trails of all graphs may take before they become coarser, so that relays read more entries in vain.
const EXACT_TRAILS_BYTES_MAX: RangeInclusive<usize> = 4 << 10..=1 << 20;
/// What the notes of requests that were logged and not applied may take, at 2 to 11 bytes for an entry that has any.
/// Requests are told to wait.
pub(crate) const SKIPS_BYTES_MAX: usize = 800 << 10;
/// The most readable results of all graphs together, at about 130 bytes each on every log node and gateway. Batches are
/// spaced out to stay below it, and a client that closes them is told to wait. The least lets two graphs keep the usual pace.
const ALL_RESULTS_MAX: RangeInclusive<usize> = 1_536..=12_288;
/// However small a node has joined, each graph has a place for so many.
const RESULTS_PER_GRAPH_MIN: usize = 6;
/// The most members. No more can be added.
pub(crate) const NODES_MAX: usize = 4_096;

/// A job that has run for longer than this is long.
pub(crate) const USUAL_JOB_MS_MAX: u64 = 30_000;

impl ClusterState {
    pub(crate) fn exact_trails_bytes_max(&self) -> usize {
        self.within_leeway(EXACT_TRAILS_BYTES_MAX)
    }

    pub(crate) fn all_results_max(&self) -> usize {
        self.within_leeway(ALL_RESULTS_MAX).max(RESULTS_PER_GRAPH_MIN * self.states.graphs.len())
    }

    /// The most graphs. A node's heartbeat lists its cells and checkpoints of them all. No more can be created.
    pub(crate) fn graphs_max(&self) -> usize {
        graphs_max(self.tightest_memory_bytes())
    }

    /// A checkpoint is due when this many entries depend on it. Many graphs make many entries, of which each has few.
    pub(crate) fn checkpoint_every_entries(&self) -> u64 {
        let graph_count = if self.has_format_17() { self.states.graphs.len() as u64 } else { 0 };
        CHECKPOINT_EVERY_ENTRIES.max(64 * graph_count)
    }

    /// The memory of the smallest node that holds the log or serves clients. No cap grows with it before format 17.
    fn tightest_memory_bytes(&self) -> u64 {
        let holders = self.placement().nodes.iter().filter(|node| node.roles.log || node.roles.gateway);
        holders.map(|node| node.memory_bytes).min().filter(|_| self.has_format_17()).unwrap_or(0)
    }

    /// How many times further apart than usual clients' closes must be, once the cluster state [is short of results](Self::is_short_of_results).
    pub fn results_scarcity(&self) -> u32 {
        ALL_RESULTS_MAX.end().div_ceil(self.all_results_max()) as u32
    }

    /// A cap that only buys speed, for the leeway of the tightest node that holds the log or serves clients.
    fn within_leeway(&self, range: RangeInclusive<usize>) -> usize {
        let holders = self.placement().nodes.iter().filter(|node| node.roles.log || node.roles.gateway);
        let leeways = holders
            .filter_map(|node| Some(self.placement_state.members.get(&node.id)?.budget.cluster_state_leeway_bytes));
        let leeway_bytes = leeways.min().unwrap_or(CLUSTER_STATE_LEEWAY_BYTES_MAX)
            + further_leeway_bytes(self.tightest_memory_bytes());
        range.start() + ((range.end() - range.start()) as u64 * leeway_bytes / CLUSTER_STATE_LEEWAY_BYTES_MAX) as usize
    }
}

/// The least of [`ClusterState::checkpoint_every_entries`].
const CHECKPOINT_EVERY_ENTRIES: u64 = 8_192;
/// It is also due after this many jobs.
pub(crate) const CHECKPOINT_EVERY_JOBS: u32 = 256;

/// It is also due once the results of so many updates have expired, in a graph that takes `state_bytes`.
///
/// Cells forget old results only at a checkpoint, so a graph that goes quiet would keep its last busy minute for ever.
/// Updates that only build the graph never come to this many, and leave nothing to forget.
pub(crate) fn checkpoint_every_expired_updates(state_bytes: u64) -> u64 {
    (state_bytes / 8).max(500_000)
}

/// It is also due after this much work, which a replay would repeat, by cells that take `cell_bytes`.
///
/// Small cells are cheap to save, so they are saved often. Without a peer replica, every cell waits for the replay, and a
/// measure that publishes every batch has less than a second for it.
pub(crate) fn checkpoint_every_work_ms(cell_bytes: u64, policy: Policy) -> u64 {
    let work_ms = (cell_bytes * 1_000 / MIB).clamp(5_000, 25_000);
    match policy {
        Policy { copies: 2.., .. } => work_ms,
        Policy { every_batch: false, .. } => work_ms * 2 / 5,
        Policy { every_batch: true, .. } => work_ms / 6,
    }
}

/// The caps that an operator may set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    checkpoint_every_bytes: Option<u64>,
    log_bytes_max: Option<u64>,
}

impl Limits {
    /// The limits that `cluster` asks for.
    pub fn of(cluster: &Cluster) -> Self {
        Self { checkpoint_every_bytes: cluster.checkpoint_every_bytes, log_bytes_max: cluster.log_bytes_max }
    }

    /// How much log may pass between checkpoints of cells that take `state_bytes` in all.
    ///
    /// Half the state, which is about the size of its files, so that checkpoints write about as much as the log does.
    /// More would let the outboxes grow too large. What bounds a replay is [`checkpoint_every_work_ms`].
    pub(crate) fn checkpoint_every_bytes(self, state_bytes: u64) -> u64 {
        let wanted = self.checkpoint_every_bytes.unwrap_or((state_bytes / 2).max(8 * MIB));
        wanted.min(self.log_bytes_max(state_bytes) / 4).max(1)
    }

    /// The size of the log at which requests are told to wait.
    pub fn log_bytes_max(self, state_bytes: u64) -> u64 {
        self.log_bytes_max.unwrap_or((4 * state_bytes).max(1024 * MIB)).max(4)
    }

    /// The same while a measure that skips batches has long jobs. The log cannot be cut for two of those, which on a large
    /// grid and a slow network come to ten minutes, and the other measure must go on at its full rate meanwhile.
    pub(crate) fn log_bytes_max_for_long_jobs(self, state_bytes: u64) -> u64 {
        self.log_bytes_max(state_bytes.max(1024 * MIB))
    }
}
