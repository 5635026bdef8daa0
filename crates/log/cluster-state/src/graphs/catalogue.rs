//! Creating and dropping graphs.
//!
//! A graph's number is never used again. So whatever is still on its way for a dropped graph, be it a request, a report
//! or a move, names a number that the cluster state lacks, and does nothing.

use std::collections::BTreeMap;
use std::sync::Arc;

use roundhouse_model::{Batch, FormatVersion, Grid, LayoutId, NodeId, Position};
use roundhouse_plan::budget::USUAL_MEMORY_BYTES;
use roundhouse_plan::{Plan, Policy};
use roundhouse_protocol::{
    Checkpoint, CreateError, Created, DropError, DropGraph, GraphEntry, GraphInfo, LayoutPlacement, LogIndex, Placing,
    Watch, Watched,
};
use roundhouse_rounds::{Definition, IMPORTED_CLAIMS_MAX, Kind, Layout, Method, Outcome, TICK_CLAIMS_MIN};
use serde::{Deserialize, Serialize};

use crate::graphs::graph_state::GraphState;
use crate::graphs::layout_state::LayoutState;
use crate::memory::reservations::Reservations;
use crate::placement::member::Member;
use crate::{Assignment, Closing, ClusterState, Task};

/// A batch takes so many claims on nodes of the usual size.
const USUAL_CLAIMS_MIN: u32 = 1_024;
/// On smaller nodes, the exact method would hold few more edges than the other one solves exactly too.
const EXACT_ROOM_BYTES_MIN: u64 = 24 << 20;
/// Nodes of this size have the room for [`TICK_CLAIMS_MIN`].
const TICK_MEMORY_BYTES: u64 = 256 << 20;
/// Under manual batches, graphs start on the widest grid until there are this many.
const WIDE_GRAPHS_MAX: usize = 4;

/// All that the cluster state needs to start a graph. It builds no measure itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewGraph {
    /// Its name.
    pub name: String,
    /// What the client asked for.
    pub definition: Definition,
    /// What its measure is built from.
    pub layout: Layout,
    /// How it is run.
    pub policy: Policy,
    /// Its measure's outcome for the empty graph.
    pub empty: Outcome,
    /// The ticket of the request, if it has one.
    pub ticket: Option<u64>,
    /// How it is to lie, if a restore knows that.
    pub placing: Option<Placing>,
}

impl NewGraph {
    /// The room that is kept for each of its cells until it has been restored.
    fn promised_bytes(&self) -> u64 {
        let all_bytes = self.placing.as_ref().map_or(0, |placing| placing.memory_bytes);
        (all_bytes / (self.policy.grid.cell_count() * self.policy.copies) as u64).min(self.layout.setup.cell_bytes_max)
    }

    /// The first reservation of each of its cells.
    pub(crate) fn reservation_bytes(&self) -> u64 {
        self.promised_bytes().max(self.empty.cell_bytes)
    }
}

/// The nodes that the leader has chosen for a new graph: each with a task, and the number of a cell or a diagonal.
pub type FirstPlacement = Vec<(NodeId, Task, u16)>;

impl ClusterState {
    /// The number of the graph called `name`.
    pub fn find(&self, name: &str) -> Option<LayoutId> {
        self.placement().measures.iter().rfind(|(_, part)| part.graph.name == name).map(|(&measure, _)| measure)
    }

    /// Whether `measure` is in the catalogue.
    pub fn has(&self, measure: LayoutId) -> bool {
        self.states.layouts.contains_key(&measure)
    }

    /// The name of the graph under `measure`.
    pub fn name(&self, measure: LayoutId) -> &str {
        &self.placement().measures[&measure].graph.name
    }

    /// What the log holds of the graph called `name`.
    pub fn graph_state(&self, name: &str) -> Option<GraphInfo> {
        let measure = self.find(name)?;
        let (entry, graph) = (&self.placement().measures[&measure].graph, self.graph(measure));
        Some(GraphInfo {
            id: entry.public_id(),
            definition: entry.definition.clone(),
            max_bytes: graph.max_bytes,
            saved_updates: graph.saved.updates,
            unpublished_updates: graph.unpublished_updates(),
            sources: self.source_names(measure).len() as u32,
            has_deadlines: graph.has_deadlines(),
            restore_mark: graph.restore_mark,
            claims_through: if graph.has_claims() { self.open_batch } else { self.newest_job(measure) },
        })
    }

    /// The answer to a request for `new` if there is nothing to create: the name is taken, the ticket is void, or there
    /// are too many graphs.
    pub fn forestall(&self, new: &NewGraph) -> Option<Result<Created, CreateError>> {
        match self.find(&new.name).map(|measure| &self.placement().measures[&measure].graph) {
            Some(old) if old.definition == new.definition => Some(Ok(Created { batch: old.created, is_new: false })),
            Some(old) => Some(Err(CreateError::Taken(old.definition.clone()))),
            None if new.ticket.is_some_and(|ticket| !self.tickets.honours_for_name(ticket, &new.name)) => {
                Some(Err(CreateError::Void(self.tickets.newest)))
            }
            None => (self.graphs().count() >= self.graphs_max())
                .then_some(Err(CreateError::TooMany(self.graphs_max() as u32))),
        }
    }

    /// The layout and the policy of a new graph, in a cluster that was founded by `plan`.
    ///
    /// It starts as one cell, and spreads as it grows. But when it spreads differs from run to run, and manual batches are
    /// for runs that must agree. So with those, the first few graphs start on the widest grid, unless they are solved exactly.
    pub fn first_shape(&self, plan: &Plan, is_urgent: bool, method: Method) -> (Layout, Policy) {
        let plan = plan.for_members(self.staying_members());
        let (mut layout, policy) = match self.is_manual && self.graphs().count() < WIDE_GRAPHS_MAX {
            _ if method == Method::Exact => plan.exact_shape(),
            true => self.with_room_for_demand(&plan, is_urgent, plan.widest_shape(is_urgent)),
            false => self.shape_on(&plan, is_urgent, Grid::new(1, 1)),
        };
        (layout.setup.seed, layout.claims_min) = (self.seed(), self.claims_min());
        layout.has_blocks &= self.allows_blocks();
        (layout, policy)
    }

    /// Whether layouts may have [blocks](Layout::has_blocks). The filter has taken their place since format 18.
    pub(crate) fn allows_blocks(&self) -> bool {
        self.format() < FormatVersion(18)
    }

    /// Whether new layouts of such a graph have [bounded cells](Plan::bounded_shape).
    pub(crate) fn bounds_cells(&self, plan: &Plan, is_urgent: bool) -> bool {
        is_urgent && plan.has_large_nodes() && self.format() >= FormatVersion(17)
    }

    /// A new layout on `grid`, and its policy.
    pub(crate) fn shape_on(&self, plan: &Plan, is_urgent: bool, grid: Grid) -> (Layout, Policy) {
        let shape =
            if self.bounds_cells(plan, is_urgent) { plan.bounded_shape(grid) } else { plan.shape(is_urgent, grid) };
        self.with_room_for_demand(plan, is_urgent, shape)
    }

    /// A graph with demand spreads only once it has outgrown that room, unless manual batches have it start wide.
    fn with_room_for_demand(
        &self,
        plan: &Plan,
        is_urgent: bool,
        (layout, policy): (Layout, Policy),
    ) -> (Layout, Policy) {
        let may_fit = policy.grid.cell_count() == 1 || (self.is_manual && plan.has_large_nodes());
        (Layout { has_room_for_demand: !is_urgent && may_fit && self.format() >= FormatVersion(18), ..layout }, policy)
    }

    /// The method that a new graph of this kind starts with, in a cluster that was founded by `plan`.
    pub fn first_method(&self, plan: &Plan, kind: &dyn Kind) -> Method {
        let plan = plan.for_members(self.staying_members());
        if self.has_room_for_new_exact(&plan) { self.best_method(&plan, kind) } else { Method::Distributed }
    }

    /// The method for a small graph of this kind. A configuration that says how graphs are to be spread rules the exact one out.
    pub(crate) fn best_method(&self, plan: &Plan, kind: &dyn Kind) -> Method {
        let is_possible = kind.has_exact_method()
            && self.format() >= FormatVersion(17)
            && plan.exact_shape().0.setup.cell_bytes_max >= EXACT_ROOM_BYTES_MIN
            && plan.cluster().matching_grid.is_none()
            && plan.cluster().spread_from_bytes.is_none();
        if is_possible { Method::Exact } else { Method::Distributed }
    }

    /// The [`Layout::claims_min`] of a new layout. It goes by the size of the nodes, so there is none if their room is capped.
    pub(crate) fn claims_min(&self) -> u32 {
        let workers = self.placement().nodes.iter().filter(|node| node.roles.worker);
        let is_capped = self.placement_state.members.values().any(|member| member.budget.is_capped());
        match workers.map(|node| node.memory_bytes).min().unwrap_or(USUAL_MEMORY_BYTES) {
            _ if is_capped || !self.has_format_16() => 0,
            TICK_MEMORY_BYTES.. if self.format() >= FormatVersion(17) => TICK_CLAIMS_MIN,
            USUAL_MEMORY_BYTES.. => USUAL_CLAIMS_MIN,
            _ => IMPORTED_CLAIMS_MAX,
        }
    }

    /// The layout and the policy of a graph that a restore wants on the grid of `placing`, if this cluster has such a
    /// grid.
    pub fn shape_like(&self, plan: &Plan, kind: &dyn Kind, placing: &Placing) -> Option<(Layout, Policy)> {
        let (plan, is_urgent) = (plan.for_members(self.staying_members()), kind.is_urgent());
        let is_bounded = self.bounds_cells(&plan, is_urgent);
        let grids = if is_bounded { plan.bounded_grids() } else { plan.grids(is_urgent) };
        let grid = grids.into_iter().find(|&grid| grid == placing.grid)?;
        let (mut layout, policy) = self.shape_on(&plan, is_urgent, grid);
        // The cells of an older layout may be larger than any bounded one.
        let copy_count = placing.replica_nodes.iter().map(Vec::len).sum::<usize>().max(grid.cell_count());
        if placing.memory_bytes / copy_count as u64 > layout.setup.cell_bytes_max {
            layout = plan.shape(is_urgent, grid).0;
        }
        if placing.method == Method::Exact && grid.cell_count() == 1 && self.best_method(&plan, kind) == Method::Exact {
            layout = plan.exact_shape().0;
        }
        // A graph that was full when it spread has kept the working memory of a smaller grid.
        let least_bytes = placing.working_quota_bytes.max(plan.working_quota_bytes(Grid::new(1, 1)));
        (layout.setup.seed, layout.working_quota_bytes) = (self.seed(), layout.working_quota_bytes.min(least_bytes));
        layout.claims_min = placing.claims_min.min(self.claims_min());
        layout.has_blocks &= self.allows_blocks();
        Some((Layout { is_lean: placing.is_lean, ..layout }, policy))
    }

    /// Creates a graph in the entry that is being applied, if its placement still fits.
    pub(crate) fn create(&mut self, new: &NewGraph, placement: &FirstPlacement) -> Result<Created, CreateError> {
        if let Some(answer) = self.forestall(new) {
            return answer;
        }
        let measure = self.placement().next_measure;
        let assignments = placement.iter().map(|&(node, task, number)| (node, Assignment { measure, task, number }));
        let (reservations, mut members) = (self.reservations_with(new), self.placement_state.members.clone());
        if !self.can_place(assignments.clone(), &reservations, &mut members)
            || (new.placing.is_none() && !self.leaves_spare_room(&members, &reservations))
        {
            return Err(CreateError::Room);
        }
        self.end_promises_to(|_| new.placing.is_none());
        // A dropped graph of the same name may have published the last batch. Ending the open one gives the empty graph
        // a later number, so no reader sees two results for one batch. But only a client may end a manual batch.
        if !self.is_manual {
            self.end_batch(&[], &Closing::default());
        }
        let (NewGraph { name, definition, layout, policy, empty, .. }, index) = (new.clone(), self.end.index);
        let created = Batch(self.open_batch.0 - 1);
        let graph = Arc::new(GraphEntry { id: measure.0.into(), ..GraphEntry::new(name, definition, layout, created) });
        let part = LayoutPlacement::unplaced(graph, Checkpoint { batch: created, closed_at: LogIndex(index) });
        let (mut graph, mut layout_state) =
            (GraphState::new(policy.grid, &empty, created, index), LayoutState::new(policy, &empty));
        graph.results.date_all(self.clock.closed_ms());
        (graph.created_ms, graph.oldest_ticket) = (Some(self.now_ms), self.tickets.raise());
        layout_state.needs.promised_bytes = new.promised_bytes();
        self.states.insert(measure, graph, layout_state);
        self.placement_state.add_graph(measure, part, assignments);
        self.make_way_for_new_graph();
        self.yield_spare_room();
        Ok(Created { batch: created, is_new: true })
    }

    /// Whether the `members` are still workers, and have room for the new `assignments`.
    pub(crate) fn can_place(
        &self,
        mut assignments: impl Iterator<Item = (NodeId, Assignment)>,
        reservations: &Reservations,
        members: &mut BTreeMap<NodeId, Member>,
    ) -> bool {
        assignments.all(|(node, assignment)| {
            let Some(member) = members.get_mut(&node).filter(|_| self.placement_state.is_worker(node)) else {
                return false;
            };
            member.give(assignment);
            assignment.task == Task::Keep || reservations.on(member) <= member.quota_bytes()
        })
    }

    /// Returns the graph that `call` means, which is now to be dropped, unless it has changed.
    pub(crate) fn admit_drop(&mut self, call: &DropGraph) -> Result<LayoutId, DropError> {
        let found = self.find(&call.name).zip(self.graph_state(&call.name));
        let meant = found.filter(|(_, state)| call.id.is_none_or(|id| id == state.id));
        let (measure, state) = meant.ok_or(DropError::Missing)?;
        if call.saved_updates.is_some_and(|count| count != state.saved_updates || state.sources > 0) {
            return Err(DropError::Changed);
        }
        if call.ticket.is_some_and(|ticket| !self.tickets.honours(ticket, self.graph(measure).oldest_ticket)) {
            return Err(DropError::Void(self.tickets.newest));
        }
        self.tickets.void_for_name(&call.name);
        Ok(measure)
    }

    /// Takes a graph out of the catalogue, with any layout that it is leaving.
    pub(crate) fn remove_graph(&mut self, measure: LayoutId) {
        let old_layout = self.placement().migration_to(measure).map(|migration| migration.from);
        old_layout.into_iter().chain([measure]).for_each(|layout| self.remove_layout_state(layout));
    }

    /// Whether a gateway that asks `call` lacks a result, or the catalogue.
    pub fn has_news(&self, call: &Watch) -> bool {
        let is_news = Some(LogIndex(self.totals().newest_index)) > call.after && !self.states.graphs.is_empty();
        call.version != self.placement().members_version || is_news
    }

    /// Whether the gateway which asks `call` has heard of an entry that this history lacks.
    pub fn lacks_what_was_heard(&self, call: &Watch) -> bool {
        let heard = call.timeline.zip(call.after).map(|(timeline, LogIndex(index))| Position { timeline, index });
        heard.is_some_and(|heard| self.ancestry().order(heard).is_lacking())
    }

    /// The results that the gateway which asks `call` lacks, and the catalogue if its own is outdated.
    pub fn news(&self, call: &Watch) -> Watched {
        let version = self.placement().members_version;
        let is_afresh = self.lacks_what_was_heard(call);
        let after = call.after.filter(|_| !is_afresh);
        let results = self.graphs().filter_map(|id| Some((id, self.graph(id).results.since(after)?)));
        let graphs = (is_afresh || call.version != version).then(|| self.readable_layouts());
        let quota = |id| Some((self.name(id).to_owned(), self.graph(id).max_bytes?));
        Watched {
            through: LogIndex(self.end.index),
            version,
            ticket: self.tickets.newest,
            quotas: graphs.iter().flat_map(|_| self.graphs().filter_map(quota)).collect(),
            graphs,
            results: results.collect(),
            lost_batches: self.lost_batches.clone(),
            bookmark: self.bookmark(),
            leaders_mark: None,
            rough_edges: Vec::new(),
            time_without_setback_ms: self.time_without_setback_ms(),
            timeline: self.ancestry().last().map(|last| last.timeline),
            is_afresh,
            is_alone: false,
        }
    }
}
