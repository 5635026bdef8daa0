//! Committed entries, decoded once for all the relays that follow this node.
//!
//! Otherwise each relay costs a decoding of every entry, and a read from the disk once it is a little behind. That makes
//! the feed slowest just when the relays most need it to be fast.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use roundhouse_cluster_state::Entry;
use roundhouse_consensus::Unreadable;
use roundhouse_plan::budget::further_leeway_bytes;
use roundhouse_protocol::FeedError;

use crate::log_node::LogNode;

/// What a decoded entry takes beside its weight.
const OVERHEAD_BYTES: u64 = 256;

pub(crate) struct Entries {
    kept: Mutex<Kept>,
    kept_bytes_max: u64,
}

#[derive(Default)]
struct Kept {
    by_index: BTreeMap<u64, Arc<Entry>>,
    /// Their indexes and sizes, in the order in which they were read. At the cap, the first go.
    order: VecDeque<(u64, u64)>,
    bytes: u64,
}

impl Entries {
    pub fn new(log_node: &LogNode) -> Self {
        let (plan, id) = (&log_node.plan, log_node.host.id());
        // The relays of many graphs read the same entries at different times.
        let further_bytes = further_leeway_bytes(plan.cluster().memory_bytes_of(id)) / 8;
        Self { kept: Mutex::default(), kept_bytes_max: plan.budget(id).log_bytes / 6 + further_bytes }
    }

    /// The committed entry at `index`, unless it is one of Raft's own.
    pub async fn get(&self, log_node: &LogNode, index: u64) -> Result<Option<Arc<Entry>>, FeedError> {
        if let Some(entry) = self.find(index) {
            return Ok(Some(entry));
        }
        let entry = log_node.log.command(index).await.map_err(|why| match why {
            Unreadable::Cut => FeedError::Cut,
            Unreadable::Unable => FeedError::Unable,
        })?;
        Ok(entry.inspect(|entry| self.keep(index, entry.clone())))
    }

    fn find(&self, index: u64) -> Option<Arc<Entry>> {
        self.kept.lock().by_index.get(&index).cloned()
    }

    fn keep(&self, index: u64, entry: Arc<Entry>) {
        let (kept, bytes) = (&mut *self.kept.lock(), entry.command.weight_bytes() + OVERHEAD_BYTES);
        if kept.by_index.insert(index, entry).is_none() {
            kept.order.push_back((index, bytes));
            kept.bytes += bytes;
        }
        while kept.bytes > self.kept_bytes_max
            && let Some((index, bytes)) = kept.order.pop_front()
        {
            kept.by_index.remove(&index);
            kept.bytes -= bytes;
        }
    }
}
