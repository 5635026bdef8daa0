//! The matching as a kind of measure.

use std::sync::Arc;

use roundhouse_matching::{Matching, Method, Summary, Table};
use roundhouse_plan::Cluster;
use roundhouse_rounds::{ClaimsTable, Definition, Figures, Kind, Layout, Measure};

/// `{"measure": "matching"}`.
pub struct MatchingKind(pub Method);

impl MatchingKind {
    /// With the method that `cluster` asks for.
    pub fn of(cluster: &Cluster) -> Self {
        Self(match (cluster.auction, cluster.manual_batches) {
            (false, _) => Method::Sampled,
            (true, false) => Method::Auction,
            (true, true) => Method::ManualAuction,
        })
    }
}

impl Kind for MatchingKind {
    fn name(&self) -> &'static str {
        "matching"
    }

    fn is_bipartite(&self) -> bool {
        true
    }

    fn is_weighted(&self) -> Option<bool> {
        None
    }

    fn is_urgent(&self) -> bool {
        true
    }

    fn build(&self, definition: &Definition, layout: &Layout) -> Arc<dyn Measure> {
        Arc::new(
            Matching::new(layout.setup)
                .by(self.0)
                .weighted(definition.is_weighted)
                .working_within(layout.working_quota_bytes),
        )
    }

    fn figures(&self, summary: &[u8]) -> Option<Figures> {
        Summary::decode(summary).map(|Summary { edges, graph_digest, .. }| Figures {
            edges,
            graph_digest,
            others: Vec::new(),
        })
    }

    fn claims(&self, summary: &[u8]) -> Option<ClaimsTable> {
        Some(ClaimsTable { table: Table::Claims as u8, count: Summary::decode(summary)?.claimed })
    }
}
