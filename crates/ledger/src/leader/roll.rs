//! The latest pulse of each member. It is not replicated: a new leader starts with an empty one.

use std::collections::BTreeMap;

use roundhouse_model::NodeId;
use roundhouse_protocol::{Holding, Pulse};

use crate::Ledger;

/// A node that has not been heard for this long is not counted on. Health must tell of a fault within two seconds.
pub(super) const SILENT_MS: u64 = 1_200;

/// What one leader has heard.
#[derive(Clone, Debug)]
pub struct Roll {
    since_ms: u64,
    heard: BTreeMap<NodeId, Heard>,
}

#[derive(Clone, Debug)]
pub(super) struct Heard {
    pub pulse: Pulse,
    pub at_ms: u64,
    /// Since when it has neither restarted nor been silent.
    pub steady_since_ms: u64,
}

impl Roll {
    /// The roll of a leader that took over at `now_ms`.
    pub fn new(now_ms: u64) -> Self {
        Self { since_ms: now_ms, heard: BTreeMap::new() }
    }

    /// Notes a pulse, if it is a member's.
    pub fn hear(&mut self, ledger: &Ledger, pulse: Pulse, now_ms: u64) {
        if ledger.seats.entry(pulse.node).is_none() {
            self.heard.remove(&pulse.node);
            return;
        }
        let steady_since_ms = match self.heard.get(&pulse.node) {
            Some(last) if last.pulse.incarnation == pulse.incarnation && now_ms < last.at_ms + SILENT_MS => {
                last.steady_since_ms
            }
            _ => now_ms,
        };
        self.heard.insert(pulse.node, Heard { pulse, at_ms: now_ms, steady_since_ms });
    }

    /// The nodes that last said that they have `checkpoint`, those heard most lately first.
    pub fn holders(&self, checkpoint: Holding) -> Vec<NodeId> {
        let mut holders: Vec<_> =
            self.heard.values().filter(|heard| heard.pulse.keeping.contains(&checkpoint)).collect();
        holders.sort_by_key(|heard| std::cmp::Reverse(heard.at_ms));
        holders.into_iter().map(|heard| heard.pulse.node).collect()
    }

    pub(super) fn heard(&self, node: NodeId) -> Option<&Heard> {
        self.heard.get(&node)
    }

    pub(super) fn silence_ms(&self, node: NodeId, now_ms: u64) -> u64 {
        now_ms.saturating_sub(self.heard(node).map_or(self.since_ms, |heard| heard.at_ms))
    }
}
