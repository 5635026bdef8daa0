//! The layouts that a graph can have among the workers that a cluster has now.

use roundhouse_model::Grid;
use roundhouse_protocol::NodeEntry;
use roundhouse_rounds::{Layout, Method};

use crate::budget::MIB;
use crate::{BETWEENNESS, MATCHING, Plan, Policy, shape};

/// The least room for each of a worker's cells of one graph. With less, their working memory would take too much of it.
const SPLIT_CELL_BYTES_MIN: u64 = 128 * MIB;
/// More cells than this keep no further core busy, as one thread carries all of a node's messages.
const CELLS_PER_WORKER_MAX: usize = 16;
/// Beyond this, a grid's messages cost more than further cores gain.
const SPLIT_CELLS_MAX: usize = 64;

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
        let (layout, policy) = self.shape(true, Grid::new(1, 1));
        (Layout { method: Method::Exact, ..layout }, policy)
    }

    /// How many cells of one graph a worker has the memory for.
    pub fn cells_per_worker_max(&self) -> usize {
        ((self.smallest_quota_bytes() / SPLIT_CELL_BYTES_MIN) as usize).clamp(1, CELLS_PER_WORKER_MAX)
    }

    /// The layout and the policy of an urgent graph that is *split*: it has several cells on each worker, one for a core.
    ///
    /// A quarter of the cores is left for messages, the log and the gateway. Manual batches are for runs that must agree on
    /// any computer, so only configured cores count there.
    pub fn split_shape(&self) -> Option<(Layout, Policy)> {
        let (cluster, Policy { grid: widest, copies, .. }) = (&self.cluster, self.policy(MATCHING));
        let affordable = Some(self.cells_per_worker_max()).filter(|&count| count > 1)?;
        if cluster.matching_grid.is_some() || (cluster.manual_batches && cluster.cores.is_none()) {
            return None;
        }
        let worker = self.founders.iter().filter(|node| node.roles.worker).find_map(|node| cluster.node(node.id))?;
        let (cores, worker_count) = (cluster.cores_of(worker), self.worker_count());
        let count = affordable.min(cores - cores / 4) * worker_count / copies;
        let grid =
            Some(shape::near_square(count.min(SPLIT_CELLS_MAX))).filter(|it| it.cell_count() > widest.cell_count())?;
        let (mut layout, policy) = self.shape(true, grid);
        let per_worker = (grid.cell_count() * copies / worker_count).max(1) as u64;
        layout.setup.cell_bytes_max /= per_worker;
        layout.working_quota_bytes /= per_worker;
        Some((layout, policy))
    }

    /// The grids with at most one cell on each worker, up to the widest.
    pub fn grids(&self, is_urgent: bool) -> Vec<Grid> {
        let widest = self.widest_shape(is_urgent).1.grid;
        shape::near_squares().filter(|grid| grid.cell_count() < widest.cell_count()).chain([widest]).collect()
    }
}
