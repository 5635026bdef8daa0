//! The one place where a node's memory is divided.
//!
//! | of 64 MiB | a worker | with the log and a gateway | those two alone | the log alone |
//! |---|--:|--:|--:|--:|
//! | the process: code, stacks, the allocator's waste | 9 | 12 | 12 | 12 |
//! | connections, and a worker's buffers | 6 | 4 | 6 | 18 |
//! | the log | | 5 | 10 | 34 |
//! | the gateway | | 8 | 36 | |
//! | work | 49 | 35 | | |
//!
//! A log shares its node with cells only in a small cluster, where it has few peers and few relays to feed. That node is
//! the first to be full, so its log is given little. Out of the work, each relay takes 1, and each copy of a cell 1 for
//! its view and its kept messages. Beyond three of each they are those of small graphs, and take an eighth of that.
//!
//! What remains is *room*, which the log hands out to cells before it acknowledges an insert. Of any more memory, a
//! sixteenth is for the allocator's waste and the rest is room. With less, all but the process shrink, a little faster
//! than in proportion. Beyond 256 MiB, a quarter of that sixteenth, up to 128 MiB, buys the buffers that high rates need:
//! equal parts for the connections, the log, the gateway and the cells' early messages. A gateway has two more such parts, for bodies and for wide streams.
//!
//! Half of the process's 12 is for the cluster state. The program's own pages have it only until the node nears its cap,
//! and are then unmapped. What the cluster state promises clients fits that, on a node of any size. Beyond it, the cluster state has *leeway*
//! for what only buys speed. The usual node takes that from its log's share, and the smallest has none. Beyond 256 MiB, an eighth
//! of the sixteenth, up to 256 MiB, is further leeway, for the results of many graphs.
//!
//! Among three workers, replicas leave a matching only one cell, and a node holds the whole graph. So in a cluster that asks for
//! replicas, whatever size it begins with, 7 of the 12 of a log node's process are room.
//! Its cluster state then lives in the log's share, and has no leeway unless the node is large.

use roundhouse_protocol::Roles;
use serde::{Deserialize, Serialize};

/// Bytes in a mebibyte.
pub const MIB: u64 = 1 << 20;
/// The least memory that a node can be given.
pub const MEMORY_BYTES_MIN: u64 = 24 * MIB;
/// What the cluster state may take on any log node.
pub const CLUSTER_STATE_BYTES: u64 = SERVER_PROCESS_BYTES / 2;
/// The most that its leeway adds to that.
pub const CLUSTER_STATE_LEEWAY_BYTES_MAX: u64 = 3 * MIB;

/// Most of it is the program's own file, whose pages count as resident once they are near code that has run.
const WORKER_PROCESS_BYTES: u64 = 9 * MIB;
const SERVER_PROCESS_BYTES: u64 = 12 * MIB;
/// How much of that becomes room where a node of the usual size holds a whole replica. At half the size nothing does.
const SPARE_CODE_BYTES: u64 = 7 * MIB;
/// How many cells, and how many relays, are charged in full. The large buffers of the others are not all in use at once.
const LARGE_COPIES_MAX: u64 = 3;
/// What a node has unless it is configured otherwise.
pub const USUAL_MEMORY_BYTES: u64 = 64 * MIB;
/// From here on a node has larger buffers, by at most the second figure.
const AMPLE_FROM_BYTES: u64 = 256 * MIB;
const AMPLE_BYTES_MAX: u64 = 128 * MIB;

fn ample_bytes(memory_bytes: u64) -> u64 {
    (memory_bytes.saturating_sub(AMPLE_FROM_BYTES) / 64).min(AMPLE_BYTES_MAX)
}

/// What a worker with `memory_bytes` has for early messages, beyond what any has.
pub fn mail_bytes(memory_bytes: u64) -> u64 {
    ample_bytes(memory_bytes) / 4
}

/// What the cells of a worker with `memory_bytes` may keep of their past, while they are saved beside their jobs.
///
/// That is an eighth of the sixteenth, and half a mebibyte of the buffers that they share. Beyond it, a job waits for its checkpoint.
pub fn frozen_bytes(memory_bytes: u64) -> u64 {
    memory_bytes / 128
}

/// What a gateway with `memory_bytes` has for large bodies, beyond its share. Any more of them wait on the disk.
/// It has as much again for wide streams of names.
pub fn body_bytes(memory_bytes: u64) -> u64 {
    ample_bytes(memory_bytes) / 4
}

/// What the cluster state and a gateway's copy of its results may take beyond their leeway, on a node with `memory_bytes`.
pub fn further_leeway_bytes(memory_bytes: u64) -> u64 {
    (memory_bytes.saturating_sub(AMPLE_FROM_BYTES) / 128).min(256 * MIB)
}

/// The most graphs of a cluster whose smallest log node or gateway has `memory_bytes`.
pub fn graphs_max(memory_bytes: u64) -> usize {
    (memory_bytes / (8 * MIB)).clamp(256, 1_024) as usize
}

/// One node's memory, by use. A part that the node has no role for is zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Budget {
    /// Connections, frames on their way, and the buffers that a worker's cells share.
    pub network_bytes: u64,
    /// The log's store and caches, and the proposals in flight.
    pub log_bytes: u64,
    /// What the cluster state, and a gateway's copy of its results, may take beyond the least that they need.
    pub cluster_state_leeway_bytes: u64,
    /// Clients' connections, bodies and answers.
    pub gateway_bytes: u64,
    /// All that cells and relays may take, their overheads included.
    pub work_bytes: u64,
    /// What the runtime needs for each copy of a cell, out of `work_bytes`.
    pub cell_overhead_bytes: u64,
    /// What it needs for each relay, out of `work_bytes`.
    pub relay_bytes: u64,
    /// A configured cap on the room.
    quota_bytes_max: u64,
}

impl Budget {
    /// Divides `memory_bytes` for a node with `roles`, in a cluster that may have `whole_replicas` of a matching.
    pub(crate) fn new(memory_bytes: u64, quota_bytes_max: Option<u64>, roles: Roles, whole_replicas: bool) -> Self {
        let process_bytes = if roles.log || roles.gateway { SERVER_PROCESS_BYTES } else { WORKER_PROCESS_BYTES };
        // The program's file can take a few MiB more than that. At the usual size the parts' slack covers it, as they are
        // never all full at once. But that slack shrinks with them, so a smaller node keeps some memory back.
        let kept_bytes = USUAL_MEMORY_BYTES.saturating_sub(memory_bytes) / 8;
        // A larger one does too. Freed blocks leave holes in the heap that stay resident, in proportion to its size.
        let waste_bytes = memory_bytes.saturating_sub(USUAL_MEMORY_BYTES) / 16;
        let heap_bytes = memory_bytes - process_bytes - kept_bytes - waste_bytes;
        let usual_heap_bytes = USUAL_MEMORY_BYTES - process_bytes;
        let share = |usual_mib: u64| usual_mib * MIB * heap_bytes.min(usual_heap_bytes) / usual_heap_bytes;
        let (network_bytes, log_bytes) = match roles {
            Roles { log: false, .. } => (share(6), 0),
            Roles { worker: true, .. } => (share(4), share(5)),
            Roles { gateway: true, .. } => (share(6), share(10)),
            Roles { .. } => (share(18), heap_bytes - share(18)),
        };
        let rest_bytes = heap_bytes - network_bytes - log_bytes;
        let gateway_bytes = match roles {
            Roles { gateway: false, .. } => 0,
            Roles { worker: true, .. } => share(8),
            Roles { worker: false, .. } => rest_bytes,
        };
        let half_bytes = USUAL_MEMORY_BYTES / 2;
        let spare_bytes = match whole_replicas && roles.log && roles.worker {
            true => SPARE_CODE_BYTES * memory_bytes.saturating_sub(half_bytes).min(half_bytes) / half_bytes,
            false => 0,
        };
        let leeway_bytes = CLUSTER_STATE_LEEWAY_BYTES_MAX.saturating_mul(memory_bytes - MEMORY_BYTES_MIN)
            / (USUAL_MEMORY_BYTES - MEMORY_BYTES_MIN);
        let ample_bytes = ample_bytes(memory_bytes);
        Self {
            network_bytes: network_bytes + ample_bytes / 4,
            log_bytes: log_bytes + if roles.log { ample_bytes / 4 } else { 0 },
            cluster_state_leeway_bytes: match roles.log || roles.gateway {
                true => leeway_bytes.saturating_sub(spare_bytes).min(CLUSTER_STATE_LEEWAY_BYTES_MAX),
                false => 0,
            },
            gateway_bytes: gateway_bytes + if roles.gateway { ample_bytes / 4 } else { 0 },
            work_bytes: if roles.worker { rest_bytes - gateway_bytes + spare_bytes } else { 0 },
            cell_overhead_bytes: share(1),
            relay_bytes: share(1),
            quota_bytes_max: quota_bytes_max.unwrap_or(u64::MAX),
        }
    }

    /// Whether the configuration leaves the node less room than its memory would.
    pub fn is_capped(&self) -> bool {
        self.quota_bytes_max < self.work_bytes
    }

    /// What the heaps of a node's cells may add up to, when it runs `cells` of them and `relays` relays.
    pub fn quota_bytes(&self, cells: u64, relays: u64) -> u64 {
        let eighths = |count: u64| count + 7 * count.min(LARGE_COPIES_MAX);
        let overhead_bytes = (eighths(cells) * self.cell_overhead_bytes + eighths(relays) * self.relay_bytes) / 8;
        self.work_bytes.saturating_sub(overhead_bytes).min(self.quota_bytes_max)
    }
}
