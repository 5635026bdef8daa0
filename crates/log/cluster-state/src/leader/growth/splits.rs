//! Giving a graph several cells on each worker, so that it uses their cores, and taking that back when memory is short.
//!
//! Each cell more is another copy of some vertices, and more messages in every job. So a graph is split only once its jobs take
//! long, and only while it has memory to spare. It goes to its last grid at once, as a move costs more the later it comes.

use roundhouse_model::LayoutId;
use roundhouse_plan::Policy;
use roundhouse_rounds::Layout;

use super::{Layouts, Prospect, Reason, Subject};
use crate::leader::pace::is_filling;
use crate::{ClusterState, DIAGONAL_UPDATES_MAX};

/// A graph is busy if each of its last few jobs took this long, or if many updates wait for one that has taken ten times as long.
/// If they could fill a job, that one need only have taken as long.
const BUSY_JOB_MS: u64 = 25;
/// It must also have taken as many updates as make a cell large, at this size. Slow jobs without those are a busy computer's.
const UPDATE_BYTES: u64 = 16;
/// A busy graph is split only if it then takes at most this share of what it could have.
pub(super) const BUSY_PERCENT_MAX: u64 = 50;
/// A move for the sake of room must leave a tenth of it free, or free a tenth. So no graph moves to and fro.
const ROOMIER_PERCENT_MAX: u64 = 90;

impl ClusterState {
    /// The graphs that have a job under way, and enough updates in the open batch for another that is as large as jobs get.
    pub fn flooded_graphs(&self) -> impl Iterator<Item = LayoutId> {
        self.graphs().filter(|&id| !self.layout_state(id).in_flight.is_empty() && is_filling(self.graph(id)))
    }
}

impl Layouts<'_> {
    /// The moves to and from split layouts that are worth trying, when an insert of `full` has been refused.
    pub(super) fn splits_and_merges(&self, full: Option<LayoutId>) -> Vec<Prospect> {
        if self.plan.cells_per_worker_max() == 1 {
            return Vec::new();
        }
        let (cluster_state, split, widest) =
            (self.survey.cluster_state, self.plan.split_shape(), self.plan.widest_shape(true));
        let mut prospects = Vec::new();
        for graph in cluster_state.graphs().filter_map(|id| self.subject(id)).filter(|graph| graph.kind.is_urgent()) {
            let cell_count = graph.layout.setup.grid.cell_count();
            let all_bytes = cluster_state.layout_state(graph.id).needs.settled_bytes() * cell_count as u64;
            let merged = Some(widest).filter(|(_, policy)| policy.grid.cell_count() < cell_count);
            let mut offer = |reason, shape, allowance_bytes| {
                prospects.push(self.prospect(&graph, reason, self.rehashed(&graph, shape), allowance_bytes));
            };
            match full.filter(|&id| cluster_state.is_graph(id)) {
                // Fewer cells have fewer copies of vertices, and more cells can number more of them.
                Some(id) if id == graph.id && !cluster_state.layout_state(id).needs.is_short_of_promise() => {
                    let is_larger = |(layout, _): &(Layout, _)| {
                        layout.setup.grid.cell_count() > cell_count
                            || layout.setup.cell_bytes_max > graph.layout.setup.cell_bytes_max
                    };
                    for shape in split.filter(is_larger).into_iter().chain(merged) {
                        offer(Reason::Full, shape, self.share_bytes(&graph, shape, ROOMIER_PERCENT_MAX));
                    }
                }
                _ if cluster_state.has_promises() => {}
                Some(id) => merged.into_iter().for_each(|shape| {
                    let allowance_bytes = all_bytes / shape.1.grid.cell_count() as u64 / 100 * ROOMIER_PERCENT_MAX;
                    offer(Reason::MakesWayFor(id, cluster_state.reservations().of(id)), shape, allowance_bytes);
                }),
                None => {
                    let gains = |(_, policy): &(_, Policy)| 2 * policy.grid.cell_count() >= 3 * cell_count;
                    if let Some(shape) = split.filter(|shape| gains(shape) && self.is_busy(&graph)) {
                        let allowance_bytes = self.share_bytes(&graph, shape, BUSY_PERCENT_MAX);
                        let split = self.prospect(&graph, Reason::Busy, self.rehashed(&graph, shape), allowance_bytes);
                        // A count holds up results, so none is begun that may well be in vain.
                        if 2 * all_bytes <= split.allowance_bytes * shape.1.grid.cell_count() as u64 {
                            prospects.push(split);
                        }
                    }
                }
            }
        }
        prospects
    }

    /// The move that takes a split back, as the graph `id` needs its quota for edges.
    pub(super) fn merge_for_quota(&self, id: LayoutId) -> Option<Prospect> {
        let cluster_state = self.survey.cluster_state;
        let graph = cluster_state.is_graph(id).then(|| self.subject(id))?.filter(|graph| graph.kind.is_urgent())?;
        let (shape, all_bytes) = (self.plan.widest_shape(true), cluster_state.layout_state(id).state_bytes());
        let cell_count = shape.1.grid.cell_count();
        (cell_count < graph.layout.setup.grid.cell_count()).then(|| {
            let allowance_bytes =
                (all_bytes / cell_count as u64 / 100 * ROOMIER_PERCENT_MAX).min(self.share_bytes(&graph, shape, 100));
            self.prospect(&graph, Reason::AtQuota, self.rehashed(&graph, shape), allowance_bytes)
        })
    }

    /// Time must not decide anything under manual batches, and on a slow network it is not the cores that jobs wait for.
    fn is_busy(&self, graph: &Subject) -> bool {
        let (cluster_state, state) = (self.survey.cluster_state, self.survey.cluster_state.graph(graph.id));
        let running_ms =
            cluster_state.running_since_ms(graph.id).map_or(0, |since_ms| self.survey.now_ms.saturating_sub(since_ms));
        let waiting_count = state.unpublished_updates();
        let patience_ms = if waiting_count >= DIAGONAL_UPDATES_MAX.into() { BUSY_JOB_MS } else { 10 * BUSY_JOB_MS };
        let is_swamped = running_ms >= patience_ms && waiting_count * UPDATE_BYTES >= self.large_bytes(graph);
        !cluster_state.is_manual
            && (!graph.is_exact() || self.has_outgrown_solver(graph))
            && self.plan.cluster().round_delay_ms < BUSY_JOB_MS
            && state.saved.updates * UPDATE_BYTES >= self.large_bytes(graph)
            && (state.timings.iter().map(|timing| timing.busy_ms).min() >= Some(BUSY_JOB_MS) || is_swamped)
    }

    /// So many `percent` of what each cell of `shape` could have, or less if the spare room calls for that.
    pub(super) fn share_bytes(&self, graph: &Subject, (layout, policy): (Layout, Policy), percent: u64) -> u64 {
        let free_bytes = self.free_bytes(graph.id, Reason::Busy);
        let count = policy.grid.cell_count() * policy.copies;
        let tightest_bytes = free_bytes.last().map_or(0, |(bytes, _)| bytes / count.div_ceil(free_bytes.len()) as u64);
        let is_sparing = self.keeps_spare_room && policy.copies == 1;
        let spare_bytes = if is_sparing { self.spare_bytes(&free_bytes, policy.grid) } else { u64::MAX };
        (tightest_bytes.min(layout.setup.cell_bytes_max) / 100 * percent).min(spare_bytes / 100 * ROOMIER_PERCENT_MAX)
    }
}
