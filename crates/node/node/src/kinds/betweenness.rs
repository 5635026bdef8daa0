//! Betweenness as a kind of measure.

use std::sync::Arc;

use roundhouse_betweenness::{Betweenness, Effort, Summary};
use roundhouse_matching::Matching;
use roundhouse_rounds::{Definition, Figures, Kind, Layout, Measure, Setup};

/// `{"measure": "betweenness"}`, with what its jobs may spend.
pub struct BetweennessKind(pub Effort);

impl BetweennessKind {
    /// The measure, but for text ids.
    fn unnamed(&self, definition: &Definition, layout: &Layout) -> Betweenness {
        // Its optional work takes all the memory that it is told of, and names need some too.
        let own = |bytes: u64| if definition.has_text_ids { bytes / 2 } else { bytes };
        let betweenness = Betweenness::new(Setup { cell_bytes_max: own(layout.setup.cell_bytes_max), ..layout.setup })
            .with_effort(self.0);
        let betweenness = if definition.is_directed { betweenness.directed() } else { betweenness };
        let betweenness = if definition.has_demand { betweenness.with_demand() } else { betweenness };
        let betweenness = if layout.is_lean { betweenness.lean() } else { betweenness };
        let matching = Matching::new(Setup { grid: layout.urgent_grid, ..layout.setup });
        let betweenness = match layout.shared_quota_bytes {
            Some(quota_bytes) => betweenness.on_shared_nodes(own(quota_bytes), own(kept_bytes(&matching, quota_bytes))),
            None => betweenness.on_own_nodes(),
        };
        if layout.has_room_for_demand { betweenness.with_room_for_demand() } else { betweenness }
    }
}

impl Kind for BetweennessKind {
    fn name(&self) -> &'static str {
        "betweenness"
    }

    fn is_bipartite(&self) -> bool {
        false
    }

    fn is_weighted(&self) -> Option<bool> {
        Some(true)
    }

    fn is_urgent(&self) -> bool {
        false
    }

    fn takes(&self, field: &str) -> bool {
        ["directed", "refresh_ms", "ids", "demand"].contains(&field)
    }

    fn gains_by_being_lean(&self, setup: Setup) -> bool {
        setup.grid.cell_count() > 1
    }

    fn unspread_bytes_max(&self, definition: &Definition, layout: &Layout) -> u64 {
        let bytes = self.unnamed(definition, layout).unspread_bytes_max();
        // A cell's need includes its names.
        bytes + if definition.has_text_ids { bytes / 2 } else { 0 }
    }

    fn build(&self, definition: &Definition, layout: &Layout) -> Arc<dyn Measure> {
        let betweenness = self.unnamed(definition, layout);
        if definition.has_text_ids { Arc::new(betweenness.named(layout.setup)) } else { Arc::new(betweenness) }
    }

    fn warning(&self, summary: &[u8]) -> Option<String> {
        let summary @ Summary { samples, error_bound, .. } = Summary::decode(summary).filter(Summary::is_rough)?;
        let until = summary.useful_cells_max().map(|count| format!(" until it has {count} cells")).unwrap_or_default();
        Some(format!(
            "its betweenness is rough: {samples} samples leave an error bound of {error_bound:.5}, which is over half of \
             the best score. More memory may allow more samples, and more nodes do{until}. Neither helps if no vertex is \
             central at all"
        ))
    }

    fn stored_edges(&self, summary: &[u8]) -> u64 {
        Summary::decode(summary).map_or(0, |summary| summary.edges + summary.inserted_vertices())
    }

    fn figures(&self, summary: &[u8]) -> Option<Figures> {
        Summary::decode(summary).map(|Summary { edges, graph_digest, .. }| Figures {
            edges,
            graph_digest,
            others: Vec::new(),
        })
    }
}

/// What the optional work of betweenness leaves to the matching, of a shared node's `quota_bytes`.
///
/// That is all of its working memory, which even a small graph takes, and half as much again for edges and reservations.
/// On a small grid that would be few edges, so there it is more, up to half the room.
fn kept_bytes(matching: &Matching, quota_bytes: u64) -> u64 {
    /// What half a million edges that share no vertex take, over all cells.
    const EDGES_BYTES: u64 = 25 << 20;
    let (empty, cells) = (matching.empty(), matching.setup().grid.cell_count() as u64);
    let working_bytes = empty.cell_bytes + empty.ramp.bytes_max;
    (working_bytes + EDGES_BYTES / cells).min(quota_bytes / 2).max(working_bytes * 3 / 2)
}
