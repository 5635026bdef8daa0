//! When a matching must leave the exact method, or spread, under manual batches.
//!
//! Results must then follow from the batches alone, and not from the time or from how the updates were cut into requests. So a graph
//! moves before the first batch that takes its cell past a mark, which the cell is asked about before that batch is closed.
//! A request is charged at most what the cell would then hold. With the mark under a third of the room, an insert therefore finds no
//! room only in a batch that passes the mark in any case.

use roundhouse_model::LayoutId;
use roundhouse_rounds::Method;

use super::needs::Depth;
use crate::ClusterState;

/// The mark is this share of the most that the cell may take, and its working memory.
const MARK_PERCENT: u64 = 30;
const WORKING_PERCENT: u64 = 11;
/// That of about eight million edges.
const MARK_BYTES_MAX: u64 = 768 << 20;
/// With another method: what makes a cell large, and the most working memory.
const SPREADING_MARK_BYTES_MAX: u64 = 28 << 20;

/// What the close of a manual batch waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BeforeClose {
    /// The end of a graph's jobs, or of its usage probe.
    Cells,
    /// A usage probe of this graph.
    Weigh(LayoutId),
    /// Its move to the other method.
    Move(LayoutId),
}

impl ClusterState {
    /// What must happen first to each matching that the open batch may take past its mark.
    pub fn before_close(&self) -> impl Iterator<Item = BeforeClose> {
        let near = self.graphs().filter(|&id| self.is_past_mark(id, Depth::Reserved) && self.can_export(id));
        near.map(|id| match self.layout_state(id).needs.can_weigh() {
            _ if self.is_past_mark(id, Depth::Settled) => BeforeClose::Move(id),
            true => BeforeClose::Weigh(id),
            false => BeforeClose::Cells,
        })
    }

    pub(crate) fn is_past_mark(&self, id: LayoutId, depth: Depth) -> bool {
        let layout = self.placement().measures[&id].graph.layout;
        let mark_bytes = (layout.setup.cell_bytes_max / 100 * (MARK_PERCENT + WORKING_PERCENT)).min(MARK_BYTES_MAX);
        let cell_bytes = self.layout_state(id).needs.need(depth).cell_bytes;
        match layout.method {
            Method::Exact => cell_bytes > mark_bytes,
            _ => self.spreads_at_mark(id) && cell_bytes > mark_bytes.min(SPREADING_MARK_BYTES_MAX),
        }
    }

    /// Whether a graph with another method spreads at its mark. A close cannot wait for the long jobs of betweenness.
    pub(crate) fn spreads_at_mark(&self, id: LayoutId) -> bool {
        let layout = self.placement().measures[&id].graph.layout;
        self.is_manual
            && self.is_urgent(id)
            && layout.setup.grid.cell_count() < layout.urgent_grid.cell_count()
            && !self.has_promises()
    }
}
