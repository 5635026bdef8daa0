//! Committed entries, decoded once for all the relays that follow this node.
//!
//! Otherwise each relay costs a decoding of every entry, and a read from the disk once it is a little behind. That makes
//! the feed slowest just when the relays most need it to be fast.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use roundhouse_cluster_state::Entry;
use roundhouse_consensus::Unreadable;
use roundhouse_protocol::FeedError;

use crate::log_node::LogNode;

/// The most entries that are kept, however small, so that a search is short.
const KEPT_MAX: usize = 256;

pub(crate) struct Entries {
    /// In the order in which they were read. At the caps, the first go.
    kept: Mutex<VecDeque<(u64, Arc<Entry>)>>,
    kept_bytes_max: u64,
}

impl Entries {
    pub fn new(log_node: &LogNode) -> Self {
        let kept_bytes_max = log_node.plan.budget(log_node.host.id()).log_bytes / 6;
        Self { kept: Mutex::default(), kept_bytes_max }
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
        self.kept.lock().iter().rev().find(|(kept, _)| *kept == index).map(|(_, entry)| entry.clone())
    }

    fn keep(&self, index: u64, entry: Arc<Entry>) {
        let mut kept = self.kept.lock();
        kept.push_back((index, entry));
        let mut total_bytes = 0;
        let fits = |(_, entry): &&(u64, Arc<Entry>)| {
            total_bytes += entry.command.weight_bytes();
            total_bytes <= self.kept_bytes_max
        };
        let dropped_count = kept.len() - kept.iter().rev().take(KEPT_MAX).take_while(fits).count();
        kept.drain(..dropped_count);
    }
}
