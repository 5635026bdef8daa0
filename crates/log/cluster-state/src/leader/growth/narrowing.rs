//! Giving a small graph on a wide grid no more cells than its work needs, and more again when that grows.
//!
//! In every job each cell exchanges messages with its row and its column, however little there is to say. So a million edges on 49 cells
//! spend nine tenths of their CPU on messages. A move stops results for as long as the graph takes to copy, so only a small one is
//! narrowed. It keeps more cells than a created graph of its size would have, and one move brings it back to the widest grid.

use roundhouse_model::{Grid, LayoutId};

use super::{GROWTH_MAX, Layouts, Prospect, Reason, Subject};
use crate::leader::demand::{NARROWING_MIN, UPDATES_PER_CELL};

/// No graph is narrowed further. So few cells have two peers each.
const CELLS_MIN: u64 = 4;
/// Nor is one that stores more than this many large cells do.
const LARGE_CELLS_MAX: u64 = 8;
/// It must fit in this share of what its new cells could have.
const FULLNESS_PERCENT_MAX: u64 = 50;
/// On a slower network jobs are rare, and a move takes seconds.
const TRAVEL_MS_MAX: u64 = 50;
/// Cells whose jobs are shorter than this keep up at any rate.
const STRAINED_JOB_MS: u64 = 25;

impl Layouts<'_> {
    /// A move to fewer cells, if the graph `id` has long had far more than its size and its rate call for.
    pub(super) fn narrowing(&self, id: LayoutId) -> Option<Prospect> {
        let rate = self.survey.roll.demands.light_rate(id)?;
        let graph = &self.subject(id).filter(|graph| self.follows_demand(graph))?;
        let (cell_count, large_bytes) = (graph.layout.setup.grid.cell_count() as u64, self.large_bytes(graph));
        let (widest_count, all_bytes) = (self.widest_count(), self.stored_bytes(graph) * cell_count);
        let least_count = (all_bytes.div_ceil((large_bytes / 2).max(1)))
            .max(rate.div_ceil(UPDATES_PER_CELL))
            .max(widest_count.div_ceil(2 * GROWTH_MAX as u64))
            .max(CELLS_MIN);
        let suits = |grid: &Grid| (least_count..=cell_count / NARROWING_MIN).contains(&(grid.cell_count() as u64));
        let grid = self.plan.grids(true).into_iter().filter(suits).min_by_key(|grid| grid.cell_count())?;
        let shape = self.shape(graph, grid);
        let is_brief = all_bytes <= LARGE_CELLS_MAX * large_bytes
            && self.survey.cluster_state.graph(graph.id).travel_ms <= TRAVEL_MS_MAX
            && self.plan.cluster().round_delay_ms <= TRAVEL_MS_MAX / 2;
        (is_brief && cell_count <= widest_count)
            .then(|| self.prospect(graph, Reason::Light, shape, self.share_bytes(graph, shape, FULLNESS_PERCENT_MAX)))
    }

    /// Whether `graph` has more updates than its cells take well, so that it should spread as a large one would.
    pub(super) fn is_strained(&self, graph: &Subject) -> bool {
        self.survey.roll.demands.is_heavy(graph.id)
            && self.follows_demand(graph)
            && self.survey.cluster_state.graph(graph.id).typical(|timing| timing.busy_ms) >= STRAINED_JOB_MS
    }

    /// Time must not decide anything under manual batches, and a grid that is configured stays.
    fn follows_demand(&self, graph: &Subject) -> bool {
        let cluster_state = self.survey.cluster_state;
        graph.kind.is_urgent()
            && !cluster_state.is_manual
            && !cluster_state.has_promises()
            && self.plan.cluster().matching_grid.is_none()
            && self.widest_count() >= NARROWING_MIN * CELLS_MIN
    }

    fn widest_count(&self) -> u64 {
        self.plan.widest_shape(true).1.grid.cell_count() as u64
    }
}
