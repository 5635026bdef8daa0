//! When a graph is solved exactly on one cell, and when it is shared among cells.
//!
//! A graph leaves the exact method when it is too large for that, when its cell cannot keep up, or when some graph needs the room.
//! More cores are no reason. It returns once it is well within those limits, so that it does not move to and fro.
//! Among many graphs, the cluster must also have [ample room](crate::memory::ample).

use roundhouse_model::{Batch, Grid, LayoutId};
use roundhouse_rounds::Method;

use super::trials::Trial;
use super::{Layouts, Prospect, Reason, Subject};
use crate::memory::needs::Depth;

/// A larger cell would take too long to be taken over, and to repair a storm.
const EDGES_MAX: u64 = 8_000_000;
const RETURNING_EDGES_MAX: u64 = 6_000_000;
/// The other methods solve so small a graph exactly too.
const TINY_EDGES_MAX: u64 = 8_192;
/// A graph leaves once it stores this share of what its cell may take, and returns only if it then needs at most that.
const FULLNESS_PERCENT_MAX: u64 = 60;
const RETURNING_FULLNESS_PERCENT_MAX: u64 = 40;
/// Another graph's need is worth a graph's exactness if that then takes at most this share of its room.
const YIELDED_PERCENT_MAX: u64 = 90;

impl Subject<'_> {
    pub(super) fn is_exact(&self) -> bool {
        self.layout.method == Method::Exact
    }
}

impl Layouts<'_> {
    /// Whether an exact graph should be shared among cells before it is full.
    pub(super) fn has_outgrown_solver(&self, graph: &Subject) -> bool {
        let cluster_state = self.survey.cluster_state;
        if cluster_state.is_manual {
            return cluster_state.is_past_mark(graph.id, Depth::Settled);
        }
        let roomy_bytes = graph.layout.setup.cell_bytes_max / 100 * FULLNESS_PERCENT_MAX;
        let is_large = self.stored_bytes(graph) >= roomy_bytes;
        let is_swamped = self.survey.roll.demands.is_swamping(graph.id);
        is_large || self.edge_count(graph) > EDGES_MAX || is_swamped
    }

    /// How many edges a graph must have to return to the exact method. `None` if there is too little room for any to return.
    pub(super) fn returning_edges_min(&self) -> Option<u64> {
        let cluster_state = self.survey.cluster_state;
        let is_ample = || cluster_state.is_ample(&self.plan, |id| cluster_state.layout_state(id).state_bytes());
        if cluster_state.has_few_graphs() { Some(0) } else { is_ample().then_some(TINY_EDGES_MAX + 1) }
    }

    /// The move of a small and calm graph to the exact method. The first graph stays on the grid that it was founded with.
    pub(super) fn gathering(&self, id: LayoutId, edges_min: u64) -> Option<Prospect> {
        let cluster_state = self.survey.cluster_state;
        let is_due = self.survey.roll.demands.is_calm(id)
            && cluster_state.placement().measures[&id].graph.created > Batch(0)
            && !cluster_state.is_manual
            && !cluster_state.has_promises()
            && !cluster_state.may_fill_again();
        let graph = &is_due.then(|| self.subject(id))?.filter(|graph| !graph.is_exact())?;
        let shape = self.rehashed(graph, self.plan.exact_shape());
        let quota_bytes = cluster_state.cell_quota_bytes(id, shape.1).unwrap_or(u64::MAX);
        let allowance_bytes = self
            .share_bytes(graph, shape, RETURNING_FULLNESS_PERCENT_MAX)
            .min(quota_bytes / 100 * RETURNING_FULLNESS_PERCENT_MAX);
        let is_possible = cluster_state.best_method(&self.plan, &**graph.kind) == Method::Exact;
        (is_possible && (edges_min..=RETURNING_EDGES_MAX).contains(&self.edge_count(graph)))
            .then(|| self.prospect(graph, Reason::Light, shape, allowance_bytes))
    }

    /// The auction on the grid that the graph `id` has, if blocks still solve it. Their cells take more room than its own will.
    pub(super) fn leaving_blocks(&self, id: LayoutId) -> Option<Prospect> {
        let cluster_state = self.survey.cluster_state;
        let old = cluster_state.placement().measures[&id].graph.layout;
        let is_due = old.has_blocks && !cluster_state.allows_blocks() && !cluster_state.has_promises();
        let graph = is_due.then(|| self.subject(id))?.filter(|it| it.kind.has_exact_method() && !it.is_exact())?;
        let (_, policy) = self.shape(&graph, old.setup.grid);
        let shape = self.rehashed(&graph, (old, policy));
        Some(self.prospect(&graph, Reason::HasBlocks, shape, old.setup.cell_bytes_max))
    }

    /// The other method on one cell for the graph `id`, if that is exact. It keeps to its quota.
    ///
    /// No grid is chosen by that, so it need not wait for nodes that come and go.
    pub fn yielding_in_place(&self, id: LayoutId) -> Option<Prospect> {
        let graph = self.survey.cluster_state.is_graph(id).then(|| self.subject(id))?.filter(Subject::is_exact)?;
        let shape = self.shape(&graph, Grid::new(1, 1));
        Some(self.prospect(&graph, Reason::AtQuota, shape, shape.0.setup.cell_bytes_max))
    }

    /// The same for an exact graph that leaves for room, and would not be large with the other method. More cells would only take more.
    pub(super) fn staying_small(&self, graph: &Subject, reason: Reason) -> Option<Prospect> {
        let is_for_room =
            reason == Reason::Full || (reason == Reason::Large && !self.survey.roll.demands.is_swamping(graph.id));
        (graph.is_exact() && is_for_room && !self.survey.cluster_state.is_manual).then(|| {
            // A small cell's working memory is at most as much again.
            self.prospect(graph, reason, self.shape(graph, Grid::new(1, 1)), 2 * self.large_bytes(graph))
        })
    }

    /// The other method on one cell for the exact graphs beside `full`, the largest first. That may be a graph that is yet to be created.
    ///
    /// If the nodes are short of room, several may have to yield before `full` gains anything. It is then enough that it loses nothing.
    pub(super) fn yielding_for(&self, full: LayoutId) -> Vec<Prospect> {
        let cluster_state = self.survey.cluster_state;
        let quarter_bytes = self.plan.exact_shape().0.setup.cell_bytes_max / 4;
        let is_short = cluster_state.is_graph(full) && !Trial::of(cluster_state).admits(full, quarter_bytes);
        let reason = if is_short { Reason::ShrinksFor(full) } else { Reason::HuddlesFor(full) };
        let others = cluster_state.graphs().filter(|&id| id != full).filter_map(|id| self.subject(id));
        let mut prospects = Vec::from_iter(others.filter(Subject::is_exact).map(|graph| {
            let bytes = cluster_state.layout_state(graph.id).needs.settled_bytes() / 100 * YIELDED_PERCENT_MAX;
            self.prospect(&graph, reason, self.shape(&graph, Grid::new(1, 1)), bytes)
        }));
        prospects.retain(|it| it.allowance_bytes > it.kind.build(&it.definition, &it.layout).empty().cell_bytes);
        prospects.sort_by_key(|it| std::cmp::Reverse(it.allowance_bytes));
        prospects
    }

    pub(super) fn edge_count(&self, graph: &Subject) -> u64 {
        let summary = self.survey.cluster_state.graph(graph.id).results.newest_summary();
        graph.kind.figures(summary).map_or(0, |figures| figures.edges)
    }
}
