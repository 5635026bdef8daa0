//! Copies that are alive and do not catch up.
//!
//! A replay gains only by the time that the others spend idle, and busy cells are given their next batch at once. So on
//! busy machines a cell could stay without its twin for as long as the load lasts, unless batches are spaced out for it.

use std::collections::BTreeMap;
use std::ops::Range;

use roundhouse_model::NodeId;

/// How long a node must have been behind for batches to wait. Most replays end sooner by themselves, and one that does
/// not end even so is on a machine too slow for its cell, which must not slow all the others for good.
const HELPED_MS: Range<u64> = 20_000..140_000;

/// Since when each node has been behind. It is not replicated.
#[derive(Clone, Debug, Default)]
pub struct Stragglers(BTreeMap<NodeId, u64>);

impl Stragglers {
    /// Notes that exactly `nodes` are behind at `now_ms`.
    pub fn note(&mut self, nodes: impl IntoIterator<Item = NodeId>, now_ms: u64) {
        self.0 = nodes.into_iter().map(|node| (node, self.0.get(&node).copied().unwrap_or(now_ms))).collect();
    }

    /// Whether batches should be spaced out for one of them.
    pub fn want_slack(&self, now_ms: u64) -> bool {
        self.0.values().any(|&since_ms| HELPED_MS.contains(&now_ms.saturating_sub(since_ms)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_one_node_that_stays_behind_gets_slack_and_not_for_ever() {
        let mut stragglers = Stragglers::default();
        stragglers.note([NodeId(1)], 0);
        stragglers.note([NodeId(1), NodeId(2)], 10_000);
        stragglers.note([NodeId(2)], 15_000);
        assert_eq!([25_000, 30_000, 150_000].map(|now_ms| stragglers.want_slack(now_ms)), [false, true, false]);
    }
}
