//! When an exact graph must change its method under manual batches.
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
    /// What must happen first to each exact graph that the open batch may take past its mark.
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
        layout.method == Method::Exact && self.layout_state(id).needs.need(depth).cell_bytes > mark_bytes
    }
}
