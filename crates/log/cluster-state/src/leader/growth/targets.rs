//! Taking a matching on large nodes to its [target](roundhouse_plan::Plan::targets).
//!
//! Each cell more is another copy of some vertices, and more messages in every job. So a graph is split among the cores only once its
//! jobs take long, and then at once, as a move costs more the later it comes. After that it changes its grid only for want of room.

use roundhouse_model::{Grid, LayoutId};
use roundhouse_plan::{Demand, Policy, Room};
use roundhouse_rounds::{Layout, Setup};

use super::{LARGE_BYTES, Layouts, Prospect, Reason, Subject};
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
/// A move of cells with so many edges stops results for about half a second.
const BRIEF_EDGES_MAX: u64 = 250_000;
/// A graph that has long been swamped, and whose jobs all take this long, misses its deadlines anyway, so more cores are worth a pause.
const HOPELESS_JOB_MS: u64 = 1_000;
/// An older layout is left once its cells are charged one part in so many of their room, unless they have more edges than this.
const OVERCHARGED_PARTS: u64 = 32;
const OVERCHARGED_EDGES_MAX: u64 = 2_000_000;

impl ClusterState {
    /// The graphs that have a job under way, and enough updates in the open batch for another that is as large as jobs get.
    pub fn flooded_graphs(&self) -> impl Iterator<Item = LayoutId> {
        self.graphs().filter(|&id| !self.layout_state(id).in_flight.is_empty() && is_filling(self.graph(id)))
    }
}

impl Layouts<'_> {
    fn is_bounded(&self, graph: &Subject) -> bool {
        self.survey.cluster_state.bounds_cells(&self.plan, graph.kind.is_urgent())
    }

    fn demand<'g>(&self, graph: &'g Subject) -> Demand<'g> {
        let cluster_state = self.survey.cluster_state;
        let (state, needs) = (cluster_state.graph(graph.id), &cluster_state.layout_state(graph.id).needs);
        // The cells may have weighed an open manual batch.
        let edges = self.edge_count(graph) + if cluster_state.is_manual { state.unpublished_updates() } else { 0 };
        Demand::seen(&**graph.kind, graph.definition, edges, &graph.layout, needs.settled_bytes())
    }

    /// The best layouts for a graph that lacks room or no longer suits its nodes, unless it is for others to choose them.
    pub(super) fn towards_target(&self, graph: &Subject, reason: Reason) -> Option<Vec<Prospect>> {
        let (cluster_state, grid) = (self.survey.cluster_state, graph.layout.setup.grid);
        let is_drained = |node| cluster_state.placement_state.members[node].is_draining;
        let nodes = || cluster_state.placement().measures[&graph.id].replica_nodes.iter().flatten();
        let is_due = match reason {
            // A small graph says little about what it is to become.
            Reason::Full => !graph.is_exact() && self.stored_bytes(graph) >= LARGE_BYTES,
            // Otherwise it is to leave room for the graph that is on such a node.
            Reason::Oversized => !self.is_drain_stuck || nodes().any(is_drained),
            Reason::LacksReplicas => true,
            _ => false,
        };
        if !is_due || !self.is_bounded(graph) {
            return None;
        }
        let room = Room {
            free_bytes: self.free_bytes(graph.id, reason).into_iter().map(|(bytes, _)| bytes).collect(),
            is_sparing: self.keeps_spare_room && reason != Reason::Oversized,
        };
        let (demand, policy) = (self.demand(graph), cluster_state.layout_state(graph.id).policy);
        let present = (graph.layout, Policy { copies: self.lasting_copies(graph.id), ..policy });
        let targets = match reason {
            Reason::Full => self.plan.roomier_targets(&demand, &room, present),
            _ => self.plan.targets(&demand, &room, grid.cell_count(), 0.0),
        };
        let prospects =
            targets.iter().map(|it| self.prospect(graph, reason, self.shape(graph, it.grid), it.allowance_bytes));
        // An operator is not refused on an estimate.
        Some(Vec::from_iter(prospects)).filter(|all| reason == Reason::Full || !all.is_empty())
    }

    /// Whether nodes that have been added only take whole cells of `graph`. A move would stop its results for long, and it keeps up as it is.
    pub(super) fn stays_put(&self, graph: &Subject) -> bool {
        let (count, first_count) = (graph.layout.setup.grid.cell_count(), graph.layout.urgent_grid.cell_count());
        let has_had_its_cores = count > first_count || self.plan.widest_shape(true).1.grid.cell_count() > first_count;
        let timings = self.survey.cluster_state.graph(graph.id).timings.iter();
        let is_hopeless = self.survey.roll.demands.is_swamping(graph.id)
            && timings.map(|timing| timing.busy_ms).min() >= Some(HOPELESS_JOB_MS);
        self.is_bounded(graph)
            && !graph.is_exact()
            && has_had_its_cores
            && self.edge_count(graph) > BRIEF_EDGES_MAX * count as u64
            && !is_hopeless
    }

    /// The moves to and from split layouts that are worth trying, when an insert of `full` has been refused.
    pub(super) fn splits_and_merges(&self, full: Option<LayoutId>) -> Vec<Prospect> {
        let cluster_state = self.survey.cluster_state;
        if !self.plan.has_large_nodes() || cluster_state.has_promises() {
            return Vec::new();
        }
        let graphs = cluster_state.graphs().filter(|&id| Some(id) != full).filter_map(|id| self.subject(id));
        let prospect = |graph: Subject| match full.filter(|&id| cluster_state.is_graph(id)) {
            Some(id) => self.merge(&graph, Reason::MakesWayFor(id, cluster_state.reservations().of(id))),
            None => self.split(&graph),
        };
        graphs.filter_map(prospect).collect()
    }

    /// A cell for each core, if `graph` is busy. An older layout that charges too much is also left, while that is brief.
    fn split(&self, graph: &Subject) -> Option<Prospect> {
        let (cluster_state, Setup { grid, cell_bytes_max, .. }) = (self.survey.cluster_state, graph.layout.setup);
        let is_overcharged = graph.measure.has_most_vertices()
            && !cluster_state.is_manual
            && !graph.is_exact()
            && self.stored_bytes(graph) >= cell_bytes_max / OVERCHARGED_PARTS
            && self.edge_count(graph) <= OVERCHARGED_EDGES_MAX * grid.cell_count() as u64;
        let gains = |split: &Grid| 2 * split.cell_count() >= 3 * grid.cell_count() && !self.stays_put(graph);
        let split = self.plan.split_grid().filter(|split| gains(split) && self.is_busy(graph));
        let shape = self.shape(graph, split.or(is_overcharged.then_some(grid)).filter(|_| self.is_bounded(graph))?);
        let prospect = self.prospect(graph, Reason::Busy, shape, self.share_bytes(graph, shape, BUSY_PERCENT_MAX));
        // A count holds up results, so none is begun that may well be in vain.
        (self.demand(graph).cell_bytes_on(&shape.0) <= prospect.allowance_bytes).then_some(prospect)
    }

    /// One cell on each worker again, if that may free a tenth of what `graph` takes.
    fn merge(&self, graph: &Subject, reason: Reason) -> Option<Prospect> {
        let (grid, all_bytes) =
            (self.plan.widest_shape(true).1.grid, self.survey.cluster_state.layout_state(graph.id).state_bytes());
        let is_split = graph.kind.is_urgent() && grid.cell_count() < graph.layout.setup.grid.cell_count();
        let shape = is_split.then(|| self.shape(graph, grid))?;
        let allowance_bytes =
            (all_bytes / grid.cell_count() as u64 / 100 * ROOMIER_PERCENT_MAX).min(self.share_bytes(graph, shape, 100));
        let is_brief = self.edge_count(graph) <= BRIEF_EDGES_MAX * grid.cell_count() as u64;
        (is_brief || self.demand(graph).cell_bytes_on(&shape.0) <= allowance_bytes)
            .then(|| self.prospect(graph, reason, shape, allowance_bytes))
    }

    /// The move that takes a split back, as the graph `id` needs its quota for edges.
    pub(super) fn merge_for_quota(&self, id: LayoutId) -> Option<Prospect> {
        self.merge(&self.survey.cluster_state.is_graph(id).then(|| self.subject(id))??, Reason::AtQuota)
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
