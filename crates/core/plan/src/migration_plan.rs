//! The layouts that a graph can have among the workers that a cluster has now.

use roundhouse_model::Grid;
use roundhouse_protocol::NodeEntry;
use roundhouse_rounds::{Layout, Method};

use crate::{BETWEENNESS, MATCHING, Plan, Policy, shape};

/// The exact method's vertices take so much memory that a cell of up to this size is charged nothing for their slots.
const EXACT_CELL_BYTES_MAX: u64 = 4_608 << 20;

impl Plan {
    /// The plan of the same settings for a cluster of `members`.
    ///
    /// It has no more replicas of each cell than this one. A cluster that gained them by growing would lose room by it.
    pub fn for_members(&self, members: Vec<NodeEntry>) -> Self {
        let mut plan = Self {
            cluster: self.cluster.clone(),
            founders: members,
            policies: Vec::new(),
            log_standbys: self.log_standbys.clone(),
            ..*self
        };
        let node_count = plan.founders.len().min(self.founders.len());
        plan.policies = shape::policies(&self.cluster, node_count, plan.worker_count());
        plan
    }

    /// How many of its nodes are workers.
    pub fn worker_count(&self) -> usize {
        self.founders.iter().filter(|node| node.roles.worker).count()
    }

    /// The layout and the policy of a graph that has the whole cluster, by whether its kind of measure is urgent.
    pub fn widest_shape(&self, is_urgent: bool) -> (Layout, Policy) {
        let like = if is_urgent { MATCHING } else { BETWEENNESS };
        (self.layout(like), self.policy(like))
    }

    /// The same on `grid`.
    pub fn shape(&self, is_urgent: bool, grid: Grid) -> (Layout, Policy) {
        let (mut layout, policy) = self.widest_shape(is_urgent);
        if grid != policy.grid {
            layout.setup.grid = grid;
            layout.working_quota_bytes = self.working_quota_bytes(grid);
            // No workers are set aside for it.
            layout.shared_quota_bytes = Some(self.smallest_quota_bytes());
        }
        (layout, Policy { grid, ..policy })
    }

    /// The layout and the policy of a graph that one cell solves exactly.
    pub fn exact_shape(&self) -> (Layout, Policy) {
        let (mut layout, policy) = self.shape(true, Grid::new(1, 1));
        layout.setup.cell_bytes_max = layout.setup.cell_bytes_max.min(EXACT_CELL_BYTES_MAX);
        (Layout { method: Method::Exact, ..layout }, policy)
    }

    /// The grids with at most one cell on each worker, up to the widest.
    pub fn grids(&self, is_urgent: bool) -> Vec<Grid> {
        let widest = self.widest_shape(is_urgent).1.grid;
        shape::near_squares().filter(|grid| grid.cell_count() < widest.cell_count()).chain([widest]).collect()
    }
}
