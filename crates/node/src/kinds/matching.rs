//! The matching as a kind of measure.

use std::sync::Arc;

use roundhouse_matching::{Matching, Summary, Table};
use roundhouse_rounds::{ClaimsTable, Figures, Kind, Layout, Measure};

/// `{"measure": "matching"}`.
pub struct MatchingKind;

impl MatchingKind {
    /// The measure of one graph.
    pub fn matching(is_weighted: bool, layout: &Layout) -> Matching {
        Matching::new(layout.setup).weighted(is_weighted).working_within(layout.working_room_bytes)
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

    fn build(&self, is_weighted: bool, layout: &Layout) -> Arc<dyn Measure> {
        Arc::new(Self::matching(is_weighted, layout))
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
