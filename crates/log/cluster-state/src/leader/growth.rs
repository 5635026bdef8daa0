//! Choosing another layout for a graph.
//!
//! A graph's *capacity* on a grid is the number of cells times the memory that the tightest of them could have, given
//! what the other graphs have reserved. A graph moves to the grid of most capacity that it fits, if it has a reason to move and
//! gains enough by it. One graph moves at a time, those aside that have halted, and none while nodes are coming and going.
//!
//! On large nodes a matching has many cells on each, and goes to its [target](targets) instead.
//! One that a single cell can keep up with is [solved exactly](methods). A small one with few updates is [narrowed](narrowing), to save messages.
//!
//! While [room is kept spare](crate::memory::spare), a cell without a peer replica can have only what another node could take over. So a graph
//! that has a cell on every worker may have more capacity on a smaller grid. If it is full there too, it may become *lean*.
//!
//! Whether it fits a layout is for [its cells to say](super::prospects).

mod methods;
mod narrowing;
mod placing;
mod settling;
mod targets;
mod trials;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use roundhouse_model::{Grid, LayoutId, NodeId, mix};
use roundhouse_plan::budget::{Budget, MIB};
use roundhouse_plan::{Plan, Policy, SecondReplica};
use roundhouse_protocol::{NodeEntry, Request};
use roundhouse_rounds::{Definition, Kind, Kinds, Layout, Measure};

use self::trials::Trial;
use super::{Prospect, Survey};
use crate::memory::needs::Depth;
use crate::memory::reservations::{MARGIN_PARTS, Reservations};
use crate::placement::member::Member;
use crate::{Assignment, ClusterState, MigrationPlan, Task};

/// A graph is large once each cell stores this much, or a sixth of a node if that is less.
const LARGE_BYTES: u64 = 8 * MIB;
/// A grid grows by this many times in one step, or to the widest if that is within twice as many.
const GROWTH_MAX: usize = 4;
/// No more of one graph's layouts are tried.
const PROSPECTS_MAX: usize = 6;
/// Another hash for the same grid is worth a move if the fullest cell then needs at most this share of what it does.
/// Only a restore asks for that, and it has no more than 3% to spare.
const REHASHED_PERCENT_MAX: u64 = 99;
/// A lean layout is worth a move if the fullest cell then needs at most this share of what it does.
const LEAN_PERCENT_MAX: u64 = 95;
/// A graph is *nearly full* if it could not grow by one part in so many.
const HEADROOM_PARTS: u64 = 8;

/// A graph that has just had an insert refused as full.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Refused {
    /// Its layout.
    pub measure: LayoutId,
    /// Whether the insert was a restore's.
    is_restore: bool,
    /// Whether it was the graph's quota that refused it.
    pub is_by_quota: bool,
}

impl Refused {
    /// The graph that a restore could not create, and that would have got the layout `measure`.
    pub fn of_placing(measure: LayoutId) -> Self {
        Self { measure, is_restore: true, is_by_quota: false }
    }

    /// The same for any other client.
    pub fn of_creation(measure: LayoutId) -> Self {
        Self { measure, is_restore: false, is_by_quota: false }
    }
}

impl From<&Request> for Refused {
    fn from(request: &Request) -> Self {
        Self { measure: request.measure, is_restore: request.is_restore(), is_by_quota: false }
    }
}

/// Why a graph moves.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reason {
    /// It is large, and should move before it is full.
    Large,
    /// Its jobs take long, and its workers have cores to spare.
    Busy,
    /// It is small and has few updates, so most of its cells only add messages.
    Light,
    /// An insert has been refused.
    Full,
    /// Its quota has kept an insert out, and it may need less on fewer cells.
    AtQuota,
    /// Its layout was made for more workers or more memory than there is now.
    Oversized,
    /// Its layout was made for too few workers to have the replicas that the configuration asks for.
    LacksReplicas,
    /// A restore has been refused. Its graphs fitted the cluster that they came from, with another hash and on other nodes.
    Unlucky,
    /// Another graph has had an insert refused, and each of its cells could have this many bytes if this one moved.
    MakesWayFor(LayoutId, u64),
    /// Another graph has had an insert refused, and this one is so small that most of its cells only take room.
    ShrinksFor(LayoutId),
    /// The same for a graph that would be large on fewer cells, but takes less room there.
    HuddlesFor(LayoutId),
}

impl Reason {
    /// The least capacity, in hundredths of the present one, that is worth the move.
    fn gain_percent_min(self) -> u64 {
        match self {
            Self::Large => 150,
            Self::Full | Self::Unlucky => 105,
            _ => 0,
        }
    }

    /// Whether the graph needs the move so much that it is worth a long wait for its cells, and holding up its writers.
    pub fn is_pressing(self) -> bool {
        matches!(self, Self::Full | Self::AtQuota | Self::Oversized | Self::Unlucky | Self::Busy)
    }

    /// The other graph that the move is for, if any.
    pub(super) fn beneficiary(self) -> Option<LayoutId> {
        match self {
            Self::MakesWayFor(id, _) | Self::ShrinksFor(id) | Self::HuddlesFor(id) => Some(id),
            _ => None,
        }
    }

    /// How many hundredths of its quota a graph may take after the move, unless it must move whatever it then takes.
    fn quota_percent_max(self) -> Option<u64> {
        match self {
            Self::Full | Self::Oversized | Self::Unlucky => None,
            Self::Busy => Some(targets::BUSY_PERCENT_MAX),
            _ => Some(100),
        }
    }

    /// The reservations by which grids are compared. A graph that the new cells make way for reserves what it is to gain.
    fn reservations(self, cluster_state: &ClusterState) -> Reservations {
        match self {
            Self::MakesWayFor(full, bytes) => cluster_state.reservations().with(full, bytes),
            _ => cluster_state.reservations(),
        }
    }

    /// The reservations that the new cells must fit beside, which include each node's margin.
    ///
    /// A layout that took a node to 99% would get 507 for good, as even its empty cells may need that much. Only a restore
    /// can use the margin, and an operator who takes nodes or memory away may need it.
    fn reservations_with_headroom(self, cluster_state: &ClusterState, is_for_restore: bool) -> Reservations {
        let reservations = self.reservations(cluster_state);
        match self {
            // It leaves no neighbour nearly full. So it does not come back to the nodes that it has left to one.
            Self::Large => reservations.grown_by_one_in(HEADROOM_PARTS).with_margin(),
            Self::Oversized | Self::Unlucky => reservations,
            Self::Full | Self::ShrinksFor(_) if is_for_restore => reservations,
            _ => reservations.with_margin(),
        }
    }
}

/// The leader's choices of layout at one moment.
pub struct Layouts<'a> {
    survey: &'a Survey<'a>,
    /// The plan of a cluster of the present workers.
    plan: Plan,
    kinds: &'a Kinds,
    /// A secret number that is drawn anew for each choice.
    fresh_seed: u64,
    is_drain_stuck: bool,
    /// Whether every layout is chosen for one replica, and any second only has room that is left over.
    counts_on_one_replica: bool,
    keeps_spare_room: bool,
    /// Whether it is a restore that has had an insert refused.
    is_for_restore: bool,
    /// The graph that has.
    full: Option<LayoutId>,
    /// Whether workers that are away count as if they were back.
    counts_on_absent: bool,
}

/// A layout that a graph is known to fit, and that has no nodes yet.
#[derive(Clone)]
pub struct Candidate {
    pub(super) migration_plan: MigrationPlan,
    pub(super) reason: Reason,
    pub(super) is_for_restore: bool,
    /// Whether it is this graph that has had an insert refused.
    pub(super) is_refused: bool,
    /// The memory that each of its cells could come to have.
    pub(super) allowance_bytes: u64,
    /// What workers are about to have in place of their present memory.
    pub(super) budgets: Vec<(NodeId, Budget)>,
}

impl Candidate {
    /// What each of its cells needs.
    pub fn need_bytes(&self) -> u64 {
        self.migration_plan.need.reservation_bytes(0)
    }

    /// What all replicas of all its cells need.
    fn total_bytes(&self) -> u64 {
        self.need_bytes() * (self.migration_plan.policy.grid.cell_count() * self.migration_plan.policy.copies) as u64
    }
}

/// A graph as it is.
struct Subject<'a> {
    id: LayoutId,
    kind: &'a Arc<dyn Kind>,
    definition: &'a Definition,
    layout: Layout,
    measure: Arc<dyn Measure>,
}

impl<'a> Layouts<'a> {
    /// The choices in the cluster that was founded by `plan`.
    pub fn new(survey: &'a Survey<'a>, plan: &Plan, kinds: &'a Kinds, fresh_seed: u64) -> Self {
        let mut draining = survey.cluster_state.placement_state.members.iter().filter(|(_, member)| member.is_draining);
        let is_drain_stuck = draining.any(|(&node, _)| survey.is_drain_stuck(node));
        let counts_on_one_replica = survey.cluster_state.second_replica(plan) != SecondReplica::Fixed;
        let (plan, keeps_spare_room) =
            (plan.for_members(survey.cluster_state.staying_members()), survey.cluster_state.keeps_spare_room);
        let (is_for_restore, full) = (false, None);
        Self {
            survey,
            plan,
            kinds,
            fresh_seed,
            is_drain_stuck,
            counts_on_one_replica,
            keeps_spare_room,
            is_for_restore,
            full,
            counts_on_absent: false,
        }
    }

    /// The layouts that the matching `id` would go to if all workers were up, as its manual batch has taken it past its mark.
    ///
    /// No fault decides which those are, so the batch's close need not wait for nodes that come and go.
    pub fn before_close(mut self, id: LayoutId) -> Option<Prospect> {
        self.counts_on_absent = true;
        let graph = self.survey.has_live_cells(id).then(|| self.subject(id))??;
        self.worthwhile(&graph, Reason::Large).into_iter().next()
    }

    /// How many replicas the graph `id` has that it would not give up for room.
    fn lasting_copies(&self, id: LayoutId) -> usize {
        if self.counts_on_one_replica { 1 } else { self.survey.cluster_state.layout_state(id).policy.copies }
    }

    /// The changes of layout to try once the cluster [is settled](Survey::is_settled), each graph's best first.
    pub fn prospects(mut self, refused: Option<Refused>) -> Vec<Prospect> {
        if let Some(Refused { measure, is_by_quota: true, .. }) = refused {
            return Vec::from_iter(self.merge_for_quota(measure).or_else(|| self.yielding_in_place(measure)));
        }
        if let Some(Refused { measure, is_restore: false, .. }) = refused
            && measure == self.survey.cluster_state.placement().next_measure
        {
            return self.yielding_for(measure);
        }
        self.is_for_restore = refused.is_some_and(|it| it.is_restore);
        self.keeps_spare_room &= !self.is_for_restore;
        let full = refused.map(|it| it.measure).filter(|&id| self.survey.cluster_state.has(id));
        self.full = full;
        let subjects = self.survey.cluster_state.graphs().filter_map(|id| self.subject(id));
        let due = subjects.filter_map(|graph| {
            let reason = self.reason(&graph, full)?;
            let grids = self.towards_target(&graph, reason).unwrap_or_else(|| self.worthwhile(&graph, reason));
            Some(self.staying_small(&graph, reason).into_iter().chain(grids))
        });
        let last_resorts = refused.into_iter().flat_map(|it| match it.is_restore {
            true => self.shrinking_the_unused_for(it.measure).into_iter().chain(self.afresh(it.measure)).collect(),
            false => {
                [self.making_way_for(it.measure), self.freeing_a_worker_for(it.measure), self.shrinking_for(it.measure)]
                    .concat()
            }
        });
        let lean = full.into_iter().flat_map(|id| self.leaner_for(id));
        let graphs = self.survey.cluster_state.graphs().filter(|_| full.is_none());
        let edges_min = self.returning_edges_min();
        let gathering = |id| self.gathering(id, edges_min?);
        let narrowings = graphs.flat_map(|id| gathering(id).into_iter().chain(self.narrowing(id)));
        let yielding = refused.into_iter().flat_map(|it| self.yielding_for(it.measure));
        due.flatten()
            .chain(self.splits_and_merges(full))
            .chain(last_resorts)
            .chain(yielding)
            .chain(lean)
            .chain(narrowings)
            .collect()
    }

    /// Lean layouts for the large graphs, that of `full` first. There are none if `full` still has much room, and only
    /// its request was too large.
    ///
    /// A lean layout wins back much of what spare room takes, and may cost time and accuracy.
    fn leaner_for(&self, full: LayoutId) -> Vec<Prospect> {
        let (cluster_state, reservations) = (self.survey.cluster_state, self.survey.cluster_state.reservations());
        if !self.plan.cluster().keeps_spare_room() || self.plan.worker_count() == 1 || !cluster_state.is_graph(full) {
            return Vec::new();
        }
        let quarter_bytes = cluster_state.placement().measures[&full].graph.layout.setup.cell_bytes_max / 4;
        let grown = cluster_state.reservations().with(full, reservations.of(full) + quarter_bytes);
        let is_short = match self.keeps_spare_room {
            true => cluster_state.takes_spare_room(&grown),
            false => cluster_state.fullness() > 0.75,
        };
        let is_large = |id: &LayoutId| reservations.of(*id) > quarter_bytes;
        let all = [full].into_iter().chain(cluster_state.graphs().filter(|&id| id != full));
        let (large, mut small): (Vec<_>, Vec<_>) = all.filter(|_| is_short).partition(is_large);
        // Small graphs are mostly working memory, and give it up last. With costs, their results would be worse for it.
        // They do not for each other: a restore may make them anew, and many lean ones would then not fit an equal cluster.
        let has_costs =
            |id: &LayoutId| cluster_state.placement().measures[id].graph.definition.unmatched_cost.is_some();
        let is_worth_it = |id: &LayoutId| reservations.of(*id) > quarter_bytes / 4;
        small.retain(|id| self.keeps_spare_room && is_large(&full) && is_worth_it(id) && !has_costs(id));
        large.into_iter().chain(small).filter_map(|id| self.lean(id)).collect()
    }

    /// A graph with peer replicas gives up no spare room, and so has none to win back.
    fn lean(&self, id: LayoutId) -> Option<Prospect> {
        let (graph, layout_state) = (self.subject(id)?, self.survey.cluster_state.layout_state(id));
        let (needs, (layout, policy)) = (&layout_state.needs, self.shape(&graph, graph.layout.setup.grid));
        let is_possible = graph.kind.gains_by_being_lean(graph.layout.setup)
            && layout_state.policy.copies == 1
            && !graph.layout.is_lean
            && !needs.is_short_of_promise();
        let shape = (Layout { is_lean: true, ..layout }, policy);
        is_possible.then(|| self.prospect(&graph, Reason::Full, shape, needs.settled_bytes() / 100 * LEAN_PERCENT_MAX))
    }

    /// The smaller grids on which another graph would leave the tightest nodes of `full`, if that gives `full` more room.
    ///
    /// The other loses capacity by it only if `full` is nearly full. Were one large request enough, the other would spread again
    /// before that was retried, and so move to and fro for ever.
    fn making_way_for(&self, full: LayoutId) -> Vec<Prospect> {
        let cluster_state = self.survey.cluster_state;
        if !cluster_state.is_graph(full) || cluster_state.has_promises() {
            return Vec::new();
        }
        let (reservations, setup) = (cluster_state.reservations().with(full, 0), |id| {
            cluster_state.placement().measures[&id].graph.layout.setup
        });
        let allowance_bytes = |members: &_| self.tightest_bytes(full, &reservations, members);
        let wanted_bytes =
            allowance_bytes(&cluster_state.placement_state.members) * Reason::Full.gain_percent_min() / 100 + 1;
        let reason = Reason::MakesWayFor(full, wanted_bytes.max(cluster_state.reservations().of(full)));
        let is_in_the_way = |id| allowance_bytes(&cluster_state.members_without(id)) >= wanted_bytes;
        let others =
            cluster_state.graphs().filter(|&id| id != full && setup(id).grid.cell_count() > 1 && is_in_the_way(id));
        others.filter_map(|id| self.subject(id)).flat_map(|graph| self.worthwhile(&graph, reason)).collect()
    }

    /// Whether the graph `id` is [nearly full](HEADROOM_PARTS) where it is.
    fn is_nearly_full(&self, id: LayoutId) -> bool {
        let cluster_state = self.survey.cluster_state;
        let (settled_bytes, others) =
            (cluster_state.layout_state(id).needs.settled_bytes(), cluster_state.reservations().with(id, 0));
        settled_bytes + settled_bytes / HEADROOM_PARTS
            >= self.tightest_bytes(id, &others, &cluster_state.placement_state.members)
    }

    /// What the tightest cell of `id` could have among `members`, beside the others' `reservations`.
    fn tightest_bytes(&self, id: LayoutId, reservations: &Reservations, members: &BTreeMap<NodeId, Member>) -> u64 {
        let shares = members.values().filter_map(|member| {
            let count = member.tenants(Task::Run).filter(|assignment| assignment.measure == id).count();
            member.quota_bytes().saturating_sub(reservations.on(member)).checked_div(count as u64)
        });
        shares.fold(self.survey.cluster_state.placement().measures[&id].graph.layout.setup.cell_bytes_max, u64::min)
    }

    /// Smaller grids for the other graphs that have a cell on every worker, if `full` is short of spare room.
    ///
    /// Some node must have room for a second cell of each of those. On fewer cells, the worker that it leaves has that room.
    /// On small nodes even an empty graph is worth moving, for the overheads of that cell and of its relay.
    fn freeing_a_worker_for(&self, full: LayoutId) -> Vec<Prospect> {
        let cluster_state = self.survey.cluster_state;
        if !self.keeps_spare_room || !cluster_state.is_graph(full) {
            return Vec::new();
        }
        let most_bytes = self.tightest_bytes(
            full,
            &cluster_state.reservations().with(full, 0),
            &cluster_state.placement_state.members,
        );
        let (reservations, gain_bytes_min) = (cluster_state.reservations(), most_bytes / MARGIN_PARTS);
        let is_short =
            cluster_state.takes_spare_room(&cluster_state.reservations().with(full, most_bytes - gain_bytes_min));
        let is_everywhere = |Policy { grid, copies, .. }| copies == 1 && grid.cell_count() >= self.plan.worker_count();
        let budgets = cluster_state.placement_state.members.values().map(|member| member.budget);
        let overhead_bytes = budgets.map(|it| it.quota_bytes(0, 0) - it.quota_bytes(1, 1)).max().unwrap_or(0);
        let would_help = |id| {
            is_short
                && reservations.of(id) + overhead_bytes > gain_bytes_min
                && is_everywhere(cluster_state.layout_state(id).policy)
        };
        let others = cluster_state.graphs().filter(|&id| id != full && would_help(id));
        others.filter_map(|id| self.subject(id)).flat_map(|graph| self.worthwhile(&graph, Reason::Full)).collect()
    }

    /// Fewer cells for the graphs beside `full`, if that is short of room. Each cell has its overheads, and needs them spare too.
    ///
    /// Several small ones may have to shrink before `full` gains anything, so for those it is enough that it loses nothing.
    fn shrinking_for(&self, full: LayoutId) -> Vec<Prospect> {
        let cluster_state = self.survey.cluster_state;
        let is_due = cluster_state.is_graph(full) && !cluster_state.has_promises();
        // A restore makes small graphs anew beside the first ones as they began, so a cluster that was full of those might not fit its equal.
        let is_large = || {
            let cell_bytes_max = cluster_state.placement().measures[&full].graph.layout.setup.cell_bytes_max;
            cluster_state.layout_state(full).needs.settled_bytes() > cell_bytes_max / 4
        };
        if !is_due || !is_large() || !Trial::of(cluster_state).is_hemmed_in(full) {
            return Vec::new();
        }
        let smaller = |graph: Subject| {
            let (cell_count, mut grids) =
                (graph.layout.setup.grid.cell_count(), self.plan.grids(graph.kind.is_urgent()));
            let cells_min = self.stored_bytes(&graph) * cell_count as u64 / self.large_bytes(&graph).max(1) + 1;
            grids.retain(|grid| grid.cell_count() < cell_count);
            // First the fewest on which it is not large, and then ever fewer.
            grids.sort_by_key(|grid| (grid.cell_count() as u64).abs_diff(cells_min));
            let all_bytes = cluster_state.layout_state(graph.id).state_bytes();
            Vec::from_iter(grids.into_iter().take(3).map(|grid| {
                let allowance_bytes = all_bytes / grid.cell_count() as u64;
                let reason =
                    if (grid.cell_count() as u64) < cells_min { Reason::HuddlesFor } else { Reason::ShrinksFor };
                self.prospect(&graph, reason(full), self.shape(&graph, grid), allowance_bytes)
            }))
        };
        // Without spare room, a graph gives back only what it has gained by moving.
        let may_shrink =
            |id| self.keeps_spare_room || !cluster_state.placement().measures[&id].graph.former_ids.is_empty();
        cluster_state
            .graphs()
            .filter(|&id| id != full && may_shrink(id))
            .filter_map(|id| self.subject(id))
            .flat_map(smaller)
            .collect()
    }

    /// One cell for each graph that has never been written to. A new cluster's first graphs are wide, and may have shrunk in
    /// the one that `restored` comes from.
    fn shrinking_the_unused_for(&self, restored: LayoutId) -> Vec<Prospect> {
        let cluster_state = self.survey.cluster_state;
        let unused = cluster_state.graphs().filter(|&id| cluster_state.graph(id).saved.updates == 0);
        let wide = unused.filter(|&id| {
            let layout_state = cluster_state.layout_state(id);
            id != restored && layout_state.policy.grid.cell_count() > 1 && layout_state.needs.promised_bytes == 0
        });
        let on_one_cell = |graph: Subject| {
            self.prospect(
                &graph,
                Reason::ShrinksFor(restored),
                self.shape(&graph, Grid::new(1, 1)),
                cluster_state.layout_state(graph.id).state_bytes(),
            )
        };
        wide.filter_map(|id| self.subject(id)).map(on_one_cell).collect()
    }

    /// A graph's own grid again: on roomier nodes if there are any, and otherwise only for a better hash.
    ///
    /// It must have taken updates since its last move, so that one request that is too large cannot move it for ever.
    fn afresh(&self, id: LayoutId) -> Option<Prospect> {
        let cluster_state = self.survey.cluster_state;
        let graph = (cluster_state.is_graph(id) && !cluster_state.layout_state(id).needs.is_short_of_promise())
            .then(|| self.subject(id))??;
        let (layout_state, part) = (cluster_state.layout_state(id), &cluster_state.placement().measures[&id]);
        let (shape, free_bytes) = (self.shape(&graph, graph.layout.setup.grid), self.free_bytes(id, Reason::Unlucky));
        let count = shape.1.grid.cell_count() * shape.1.copies;
        let &(best_bytes, _) =
            free_bytes.get(count - 1).filter(|_| cluster_state.graph(id).touched > part.graph.since)?;
        let is_replica_node = |node| part.replica_nodes.iter().flatten().any(|&replica_node| replica_node == node);
        let &(present_bytes, _) = free_bytes.iter().rfind(|&&(_, node)| is_replica_node(node))?;
        let allowance_bytes = match 100 * best_bytes >= Reason::Unlucky.gain_percent_min() * present_bytes {
            true => best_bytes,
            false => best_bytes.min(layout_state.needs.settled_bytes() / 100 * REHASHED_PERCENT_MAX),
        };
        Some(self.prospect(&graph, Reason::Unlucky, shape, allowance_bytes))
    }

    /// For each graph, the layouts that might help it to fit `resized` nodes: on its own grid, and then on ever smaller ones.
    pub fn prospects_to_fit(mut self, resized: &[NodeEntry]) -> Vec<Vec<Prospect>> {
        let cluster_state = self.survey.cluster_state;
        let entry = |node: NodeEntry| resized.iter().find(|new| new.id == node.id).cloned().unwrap_or(node);
        let members = Vec::from_iter(cluster_state.staying_members().into_iter().map(entry));
        self.plan = self.plan.for_members(members.clone());
        let workers = members.iter().filter(|node| node.roles.worker);
        let budgets = Vec::from_iter(workers.map(|node| (node.id, self.plan.budget_for(node))));
        let of = |graph: Subject| {
            let own = graph.layout.setup;
            let mut grids = self.plan.grids(graph.kind.is_urgent());
            // The cells of a single node that has shrunk are moved to others instead.
            let is_smaller = |grid: &Grid| grid.cell_count() < own.grid.cell_count() || graph.is_exact();
            grids.retain(|grid| is_smaller(grid) && resized.len() >= budgets.len());
            grids.sort_by_key(|grid| Reverse(grid.cell_count()));
            let is_shrinking = self.shape(&graph, own.grid).0.setup.cell_bytes_max < own.cell_bytes_max
                && (!graph.is_exact() || grids.is_empty());
            let on = |grid| {
                let prospect = self.prospect(&graph, Reason::Oversized, self.shape(&graph, grid), u64::MAX);
                Prospect { budgets: budgets.clone(), ..prospect }
            };
            is_shrinking.then_some(own.grid).into_iter().chain(grids).map(on).collect()
        };
        cluster_state.graphs().filter_map(|id| self.subject(id)).map(of).collect()
    }

    fn subject(&self, id: LayoutId) -> Option<Subject<'a>> {
        if !self.survey.cluster_state.can_export(id) {
            return None;
        }
        let graph = &self.survey.cluster_state.placement().measures[&id].graph;
        let (kind, definition) = (self.kinds.get(&graph.definition.measure)?, &graph.definition);
        Some(Subject { id, kind, definition, layout: graph.layout, measure: kind.build(definition, &graph.layout) })
    }

    fn reason(&self, graph: &Subject, refused: Option<LayoutId>) -> Option<Reason> {
        let (layout_state, setup) = (self.survey.cluster_state.layout_state(graph.id), graph.layout.setup);
        let (widest, policy) = self.plan.widest_shape(graph.kind.is_urgent());
        let asks_for_replicas = self.plan.cluster().replicas.is_some() || self.plan.cluster().twins.is_some();
        // A small graph does no harm with two cells on a node, unless they keep a drain from ending.
        let split_count = if graph.kind.is_urgent() { self.plan.cells_per_worker_max() } else { 1 };
        let cells_per_worker_max = if self.is_drain_stuck { 1 } else { 2 * split_count };
        let is_crowded = setup.grid.cell_count() * self.lasting_copies(graph.id)
            > cells_per_worker_max * self.plan.worker_count()
            && setup.grid.cell_count() > widest.setup.grid.cell_count();
        if is_crowded || setup.cell_bytes_max / 2 > widest.setup.cell_bytes_max {
            Some(Reason::Oversized)
        } else if refused == Some(graph.id) {
            // If it still has room of its own, smaller requests will fit.
            (!layout_state.needs.is_short_of_promise()).then_some(Reason::Full)
        } else if asks_for_replicas
            && layout_state.policy.copies < policy.copies
            && !self.survey.cluster_state.has_promises()
        {
            Some(Reason::LacksReplicas)
        } else {
            let full_bytes = self.survey.cluster_state.cell_bytes_when_full(graph.id).unwrap_or(0);
            let has_grown = layout_state.needs.settled_bytes() >= full_bytes + full_bytes / HEADROOM_PARTS;
            let is_large = match graph.is_exact() {
                true => self.has_outgrown_solver(graph),
                false
                    if self.survey.cluster_state.spreads_at_mark(graph.id)
                        && self.plan.cluster().spread_from_bytes.is_none() =>
                {
                    self.survey.cluster_state.is_past_mark(graph.id, Depth::Settled)
                }
                false => (has_grown && self.has_large_cells(graph)) || self.is_strained(graph),
            };
            (is_large && !self.stays_put(graph) && !self.survey.cluster_state.has_promises()).then_some(Reason::Large)
        }
    }

    /// What the fullest cell of `graph` stores.
    fn stored_bytes(&self, graph: &Subject) -> u64 {
        let needs = &self.survey.cluster_state.layout_state(graph.id).needs;
        needs.need(Depth::Settled).stored_bytes(graph.measure.empty().need())
    }

    fn has_large_cells(&self, graph: &Subject) -> bool {
        let need_bytes = self.survey.cluster_state.layout_state(graph.id).needs.settled_bytes();
        self.stored_bytes(graph) >= self.large_bytes(graph)
            && (self.plan.cluster().spread_from_bytes.is_some()
                || need_bytes > graph.kind.unspread_bytes_max(graph.definition, &graph.layout))
    }

    fn large_bytes(&self, graph: &Subject) -> u64 {
        self.plan.cluster().spread_from_bytes.unwrap_or(LARGE_BYTES.min(graph.layout.setup.cell_bytes_max / 6))
    }

    /// The layouts that gain enough. The one of most capacity comes first.
    fn worthwhile(&self, graph: &Subject, reason: Reason) -> Vec<Prospect> {
        let (widest, policy) = self.plan.widest_shape(graph.kind.is_urgent());
        let (setup, free_bytes) = (graph.layout.setup, self.free_bytes(graph.id, reason));
        // An operator who takes nodes or memory away may take the spare room too.
        let is_sparing = self.keeps_spare_room && reason != Reason::Oversized;
        let allowance_bytes = |free_bytes: &[(u64, NodeId)], grid: Grid, copies: usize| {
            let spare_bytes = if is_sparing && copies == 1 { self.spare_bytes(free_bytes, grid) } else { u64::MAX };
            share_bytes(free_bytes, grid, copies).min(spare_bytes)
        };
        // Its present capacity is reckoned with no room set aside for a neighbour.
        let copies = self.lasting_copies(graph.id);
        let [here_bytes, there_bytes] = [Reason::Full, reason]
            .map(|it| self.free_bytes_beside(graph.id, it.reservations(self.survey.cluster_state)));
        // Another grid's cells would be bounded too.
        let cell_bytes_max = if graph.layout.has_real_charges { u64::MAX } else { setup.cell_bytes_max };
        let [present, present_memory] =
            [allowance_bytes(&here_bytes, setup.grid, copies), share_bytes(&here_bytes, setup.grid, copies)]
                .map(|bytes| (setup.grid.cell_count() as u64).saturating_mul(bytes.min(cell_bytes_max)));
        // The same memory holds more with any other method.
        let [present, present_memory] = if graph.is_exact() { [0; 2] } else { [present, present_memory] };
        let step_max = GROWTH_MAX * setup.grid.cell_count();
        let cells_max = match reason {
            Reason::MakesWayFor(..) => setup.grid.cell_count() - 1,
            _ if widest.setup.grid.cell_count() <= 2 * step_max => usize::MAX,
            _ => step_max,
        };
        // Fewer cells seem to have more room whenever a worker is missing, which is no reason to pause a graph's results.
        let cells_min = if reason == Reason::Large && !graph.is_exact() { setup.grid.cell_count() + 1 } else { 1 };
        let capacity = |grid: Grid| grid.cell_count() as u64 * allowance_bytes(&there_bytes, grid, policy.copies);
        // A graph gives back only what it has gained by moving. Its first layout may have been chosen by an operator.
        let has_moved = !self.survey.cluster_state.placement().measures[&graph.id].graph.former_ids.is_empty();
        let may_lose_capacity = match reason {
            Reason::Large => false,
            Reason::MakesWayFor(full, _) => has_moved && self.is_nearly_full(full),
            _ => true,
        };
        // A graph that is not full yet also spreads for the sake of the cores, if it loses no capacity by that.
        let (worth, present_worth): (&dyn Fn(Grid) -> u64, _) = match reason {
            Reason::Large => {
                (&|grid| grid.cell_count() as u64 * share_bytes(&there_bytes, grid, policy.copies), present_memory)
            }
            _ => (&capacity, present),
        };
        let mut grids = self.plan.grids(graph.kind.is_urgent());
        grids.retain(|&grid| {
            (cells_min..=cells_max).contains(&grid.cell_count())
                && (capacity(grid) > 0 || !matches!(reason, Reason::MakesWayFor(..)))
                && (capacity(grid) >= present || may_lose_capacity)
                && 100 * worth(grid) >= reason.gain_percent_min() * present_worth
        });
        grids.sort_by_key(|&grid| worth(grid));
        let prospects = grids.into_iter().rev().flat_map(|grid| {
            let ((layout, policy), allowance_bytes) =
                (self.shape(graph, grid), allowance_bytes(&free_bytes, grid, policy.copies));
            // A graph that gives up capacity for another must not become nearly full itself.
            let gives_up_capacity = matches!(reason, Reason::MakesWayFor(..)) && capacity(grid) < present;
            let allowance_bytes =
                allowance_bytes - if gives_up_capacity { allowance_bytes / HEADROOM_PARTS } else { 0 };
            // A graph that fills its nodes may not be able to afford the working memory of a larger grid as well.
            let frugal = Layout { working_quota_bytes: graph.layout.working_quota_bytes, ..layout };
            let is_less = frugal.working_quota_bytes < layout.working_quota_bytes || frugal.is_lean;
            let layouts = [Layout { is_lean: false, ..layout }].into_iter().chain(is_less.then_some(frugal));
            layouts.map(move |layout| self.prospect(graph, reason, (layout, policy), allowance_bytes))
        });
        prospects.take(PROSPECTS_MAX).collect()
    }

    /// How large the cells of `grid` can be, if the other nodes are to have room for those of any one. While a worker
    /// is away there is no such limit, as that worker counts as the spare one.
    fn spare_bytes(&self, free_bytes: &[(u64, NodeId)], grid: Grid) -> u64 {
        let (count, others) = (grid.cell_count(), free_bytes.get(1..).unwrap_or_default());
        if free_bytes.len() < self.plan.worker_count() && count <= free_bytes.len() {
            return u64::MAX;
        }
        let on_a_free_node = others.get(count - 1).map(|&(bytes, _)| bytes);
        let beside_a_sibling = others.first().map(|(bytes, _)| bytes / count.div_ceil(others.len()).max(2) as u64);
        on_a_free_node.max(beside_a_sibling).unwrap_or(0)
    }

    /// What each worker could give one cell of a graph, were it rid of the present ones. The most comes first.
    fn free_bytes(&self, id: LayoutId, reason: Reason) -> Vec<(u64, NodeId)> {
        self.free_bytes_beside(id, reason.reservations_with_headroom(self.survey.cluster_state, self.is_for_restore))
    }

    fn free_bytes_beside(&self, id: LayoutId, reservations: Reservations) -> Vec<(u64, NodeId)> {
        let (survey, reservations) = (self.survey, reservations.with(id, 0));
        let free = |mut member: Member| {
            member.forget(id);
            member.dropped.clear();
            [Task::Run, Task::Relay]
                .into_iter()
                .for_each(|task| member.give(Assignment { measure: id, task, number: 0 }));
            member.quota_bytes().saturating_sub(reservations.on(&member))
        };
        let placement_state = &survey.cluster_state.placement_state;
        let counts = |node| {
            if self.counts_on_absent { placement_state.is_worker(node) } else { survey.is_reliable(node, Task::Run) }
        };
        let workers = placement_state.members.iter().filter(|&(&node, _)| counts(node));
        let mut free_bytes = Vec::from_iter(workers.map(|(&node, member)| (free(member.clone()), node)));
        free_bytes.sort_unstable_by_key(|&(bytes, _)| Reverse(bytes));
        free_bytes
    }

    fn shape(&self, graph: &Subject, grid: Grid) -> (Layout, Policy) {
        let (layout, policy) = self.survey.cluster_state.shape_on(&self.plan, graph.kind.is_urgent(), grid);
        self.rehashed(graph, (Layout { is_lean: graph.layout.is_lean, ..layout }, policy))
    }

    /// A new layout is hashed afresh, so that no choice of ids made before it can fill one of its cells.
    ///
    /// But manual batches are for runs that must agree. With those, its seed follows from the last, which is as secret.
    fn rehashed(&self, graph: &Subject, (mut layout, policy): (Layout, Policy)) -> (Layout, Policy) {
        layout.claims_min = self.survey.cluster_state.claims_min();
        layout.setup.seed =
            if self.survey.cluster_state.is_manual { mix(graph.layout.setup.seed) } else { self.fresh_seed };
        (layout, policy)
    }

    fn prospect(&self, graph: &Subject, reason: Reason, shape: (Layout, Policy), allowance_bytes: u64) -> Prospect {
        let ((layout, policy), kind, definition) = (shape, graph.kind.clone(), graph.definition.clone());
        let (from, layout_state) = (graph.id, self.survey.cluster_state.layout_state(graph.id));
        let state = self.survey.cluster_state.graph(from);
        let marks = [state.saved.updates, state.unpublished_updates(), layout_state.needs.settled_bytes()];
        let quota_bytes = self.survey.cluster_state.cell_quota_bytes(from, policy);
        let quota_bytes = quota_bytes.zip(reason.quota_percent_max()).map(|(bytes, percent)| bytes / 100 * percent);
        let allowance_bytes = allowance_bytes.min(quota_bytes.unwrap_or(u64::MAX));
        let (is_for_restore, is_refused, budgets) = (self.is_for_restore, self.full == Some(from), Vec::new());
        Prospect {
            from,
            reason,
            is_for_restore,
            is_refused,
            kind,
            definition,
            layout,
            policy,
            allowance_bytes,
            budgets,
            marks,
        }
    }
}

/// What the tightest cell of `grid` could have. With more replicas than workers, the tightest node runs several.
fn share_bytes(free_bytes: &[(u64, NodeId)], grid: Grid, copies: usize) -> u64 {
    let count = grid.cell_count() * copies;
    let tightest_bytes = free_bytes[..count.min(free_bytes.len())].last();
    tightest_bytes.map_or(0, |(bytes, _)| bytes / count.div_ceil(free_bytes.len()) as u64)
}
