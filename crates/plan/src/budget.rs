//! The one place where a node's memory is divided.
//!
//! | of 64 MiB | |
//! |---|--:|
//! | the process: code, stacks, the allocator's waste | 9 |
//! | the code of the log and the gateway, on a node that has either | 3 |
//! | connections, and a worker's buffers | 6 |
//! | the same where the log is alone, as all updates pass through it | 18 |
//! | the log, where it shares its node; alone, it has all the rest | 10 |
//! | the gateway, where it shares its node; alone, it has all the rest | 8 |
//! | each copy of a cell, beyond its own heap: its view and its kept messages | 1 |
//! | each relay | 1 |
//!
//! A cluster of one node has no peers and no followers. With manual batches, of which a whole one must fit, it gives
//! its connections, its log and its relays only half of that.
//!
//! What remains is *room*, which the log hands out to cells before it acknowledges an insert. With more memory only
//! the room grows; with less, all but the process shrink in proportion.

use roundhouse_protocol::Roles;
use serde::{Deserialize, Serialize};

/// Bytes in a mebibyte.
pub const MIB: u64 = 1 << 20;
/// The least memory that a node can be given.
pub const MEMORY_BYTES_MIN: u64 = 24 * MIB;

/// Most of it is the program's own file, whose pages count as resident once they are near code that has run.
const WORKER_PROCESS_BYTES: u64 = 9 * MIB;
const SERVER_PROCESS_BYTES: u64 = 12 * MIB;
const USUAL_MEMORY_BYTES: u64 = 64 * MIB;

/// One node's memory, by use. A part that the node has no role for is zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Budget {
    /// Connections, frames on their way, and the buffers that a worker's cells share.
    pub network_bytes: u64,
    /// The log's store and caches, the ledger, and the proposals in flight.
    pub log_bytes: u64,
    /// Clients' connections, bodies and answers.
    pub gateway_bytes: u64,
    /// All that cells and relays may take, their overheads included.
    pub work_bytes: u64,
    /// What the runtime needs for each copy of a cell, out of `work_bytes`.
    pub cell_overhead_bytes: u64,
    /// What it needs for each relay, out of `work_bytes`.
    pub relay_bytes: u64,
    /// A configured cap on the room.
    room_bytes_max: u64,
}

impl Budget {
    /// Divides `memory_bytes` for a node with `roles`.
    pub(crate) fn new(memory_bytes: u64, room_bytes_max: Option<u64>, roles: Roles) -> Self {
        let process_bytes = if roles.log || roles.gateway { SERVER_PROCESS_BYTES } else { WORKER_PROCESS_BYTES };
        let (heap_bytes, usual_heap_bytes) = (memory_bytes - process_bytes, USUAL_MEMORY_BYTES - process_bytes);
        let share = |usual_mib: u64| usual_mib * MIB * heap_bytes.min(usual_heap_bytes) / usual_heap_bytes;
        let is_log_alone = roles.log && !roles.gateway && !roles.worker;
        let network_bytes = share(if is_log_alone { 18 } else { 6 });
        let log_bytes = match roles {
            Roles { log: false, .. } => 0,
            _ if is_log_alone => heap_bytes - network_bytes,
            _ => share(10),
        };
        let rest_bytes = heap_bytes - network_bytes - log_bytes;
        let gateway_bytes = match roles {
            Roles { gateway: false, .. } => 0,
            Roles { worker: true, .. } => share(8),
            Roles { worker: false, .. } => rest_bytes,
        };
        Self {
            network_bytes,
            log_bytes,
            gateway_bytes,
            work_bytes: if roles.worker { rest_bytes - gateway_bytes } else { 0 },
            cell_overhead_bytes: share(1),
            relay_bytes: share(1),
            room_bytes_max: room_bytes_max.unwrap_or(u64::MAX),
        }
    }

    /// The same for the only node of a cluster with manual batches.
    pub(crate) fn for_a_lone_open_batch(self) -> Self {
        let (network_bytes, log_bytes) = (self.network_bytes / 2, self.log_bytes / 2);
        let (work_bytes, relay_bytes) = (self.work_bytes + network_bytes + log_bytes, self.relay_bytes / 2);
        Self { network_bytes, log_bytes, work_bytes, relay_bytes, ..self }
    }

    /// What the heaps of a node's cells may add up to, when it runs `cells` of them and `relays` relays.
    pub fn room_bytes(&self, cells: u64, relays: u64) -> u64 {
        let overhead_bytes = cells * self.cell_overhead_bytes + relays * self.relay_bytes;
        self.work_bytes.saturating_sub(overhead_bytes).min(self.room_bytes_max)
    }
}
