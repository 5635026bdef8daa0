//! The graphs whose ranking of edges has been shown as rough, of which every gateway's status must warn.
//!
//! Edges score lower than vertices, so they are rough in many graphs whose vertices rank well. A warning for each of those
//! would never end, and concern nobody who ranks only vertices.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

const WARNING_TIME: Duration = Duration::from_secs(600);

/// Graphs go by their ids.
#[derive(Default)]
pub(crate) struct RoughEdges {
    /// When this gateway gave its last such answer, unless a sound one has followed.
    own: BTreeMap<u64, Instant>,
    /// What the leader has heard from the other gateways.
    pub others: Vec<u64>,
}

impl RoughEdges {
    pub fn note_answer(&mut self, graph: u64, is_rough: bool) {
        self.own.remove(&graph);
        self.own.extend(is_rough.then(|| (graph, Instant::now())));
    }

    pub fn own(&mut self) -> Vec<u64> {
        self.own.retain(|_, shown_at| shown_at.elapsed() < WARNING_TIME);
        self.own.keys().copied().collect()
    }

    pub fn has(&self, graph: u64) -> bool {
        self.own.contains_key(&graph) || self.others.contains(&graph)
    }
}
