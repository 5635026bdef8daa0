//! Choosing another layout for a graph.
//!
//! A graph's *capacity* on a grid is the number of cells times the memory that the tightest of them could have, given
//! what the other graphs claim. A graph moves to the grid of most capacity that it fits, if it has a reason to move and
//! gains enough by it. One graph moves at a time, and none while nodes are coming and going.
//!
//! Layouts are chosen by an estimate of what their cells would need. That can be far off, as when two hubs meet in one row, and
//! an acknowledged overflow is a crash loop. So before a graph moves, its cells count what each new cell would really get.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use roundhouse_model::{CellId, Grid, MeasureId, NodeId, Update, mix};
use roundhouse_plan::budget::{Budget, MIB};
use roundhouse_plan::{Plan, Policy};
use roundhouse_protocol::{Forecast, Holding, NodeEntry};
use roundhouse_rounds::{Kind, Kinds, Layout, Measure, Setup, charges};

use super::Survey;
use crate::needs::Depth;
use crate::seats::Member;
use crate::{Duty, Ledger, Regrid, Task};

/// A graph is large once each cell stores this much, or a sixth of a node if that is less.
const LARGE_BYTES: u64 = 8 * MIB;
/// A grid grows by this many times in one step, or to the widest if that is within twice as many.
const GROWTH_MAX: usize = 4;
/// No more of one graph's layouts are tried.
const CANDIDATES_MAX: usize = 4;
/// Every worker must have been up for this long. Workers are added in groups, and each may change the best grid.
const STEADY_MS: u64 = 1_500;
/// A worker that has been silent for this long is no longer waited for.
const ABSENT_MS: u64 = 60_000;

/// Why a graph moves.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Reason {
    /// It is large, and should move before it is full.
    Large,
    /// An insert has been refused.
    Full,
    /// Its layout was made for more workers or more memory than there is now.
    Oversized,
}

impl Reason {
    /// The least capacity, in hundredths of the present one, that is worth the move.
    fn gain_percent_min(self) -> u64 {
        match self {
            Self::Large => 150,
            Self::Full => 105,
            Self::Oversized => 0,
        }
    }
}

/// The leader's choices of layout at one moment.
pub struct Layouts<'a> {
    survey: &'a Survey<'a>,
    /// The plan of a cluster of the present workers.
    plan: Plan,
    kinds: &'a Kinds,
    /// A new layout is hashed afresh, so that no choice of ids made before it can fill one of its cells.
    ///
    /// But manual batches are for runs that must agree. With those there is none, and a seed follows from the one before.
    secret_seed: Option<u64>,
    is_drain_stuck: bool,
}

/// A layout that a graph could move to, and that has no nodes yet.
pub struct Candidate {
    regrid: Regrid,
    /// Its graph's name.
    pub name: String,
    /// Its measure, until the cells' forecast has taken the place of the estimate. `None` if the estimate is a true bound.
    unconfirmed: Option<Arc<dyn Measure>>,
    /// The memory that each of its cells could come to have.
    allowance_bytes: u64,
    /// What workers are about to have in place of their present memory.
    budgets: Vec<(NodeId, Budget)>,
}

impl Candidate {
    /// What it has in common with the same choice at another time, which has another seed.
    pub fn outline(&self) -> (MeasureId, Layout) {
        let layout = self.regrid.layout;
        (self.regrid.from, Layout { setup: Setup { seed: 0, ..layout.setup }, ..layout })
    }

    /// Whether it needs a [forecast](Candidate::with_forecast) before it can be placed.
    pub fn is_unconfirmed(&self) -> bool {
        self.unconfirmed.is_some()
    }

    /// What to ask the first of the present cells of its graph for a forecast, and how many updates the answers will cover.
    pub fn question(&self, ledger: &Ledger) -> Option<(Forecast, u64)> {
        let measure = ledger.find(&self.name)?;
        let (after, (weighed, updates)) =
            (Holding { measure, cell: CellId(0), batch: ledger.newest(measure) }, ledger.track(measure).landmark());
        Some((Forecast { after, weighed, layout: self.regrid.layout }, updates))
    }

    /// Whether so many updates are on their way to the cells that no forecast could vouch for it now.
    pub fn is_outrun(&self, ledger: &Ledger) -> bool {
        let Some(track) = ledger.find(&self.name).map(|measure| ledger.track(measure)) else { return true };
        let later_bytes = (track.saved_updates - track.landmark().1).saturating_mul(self.regrid.update_bytes);
        later_bytes > self.allowance_bytes.saturating_sub(self.need_bytes()).max(self.allowance_bytes / 8)
    }

    /// The same with the need that follows from the `sums` of the cells' answers, which cover `saved_updates`, if that fits.
    pub fn with_forecast(self, sums: &[u64], saved_updates: u64) -> Option<Self> {
        let regrid = Regrid { need: self.unconfirmed?.forecast_need(sums)?, saved_updates, ..self.regrid };
        Some(Self { regrid, unconfirmed: None, ..self }).filter(|it| it.need_bytes() <= it.allowance_bytes)
    }

    fn need_bytes(&self) -> u64 {
        self.regrid.need.claim_bytes(0)
    }

    /// What all replicas of all its cells need.
    fn total_bytes(&self) -> u64 {
        self.need_bytes() * (self.regrid.policy.grid.cell_count() * self.regrid.policy.copies) as u64
    }
}

/// A graph as it is.
struct Subject<'a> {
    id: MeasureId,
    kind: &'a dyn Kind,
    is_weighted: bool,
    layout: Layout,
    measure: Arc<dyn Measure>,
}

impl<'a> Layouts<'a> {
    /// The choices in the cluster that was founded by `plan`. `seed` is a fresh secret.
    pub fn new(survey: &'a Survey<'a>, plan: &Plan, kinds: &'a Kinds, seed: u64) -> Self {
        let mut draining = survey.ledger.seats.members.iter().filter(|(_, member)| member.is_draining);
        let is_drain_stuck = draining.any(|(&node, _)| survey.is_drain_stuck(node));
        let secret_seed = (!survey.ledger.is_manual).then_some(seed);
        Self { survey, plan: plan.for_members(survey.ledger.staying_members()), kinds, secret_seed, is_drain_stuck }
    }

    /// The changes of layout that are due once the cluster [is settled](Survey::is_settled), each graph's best first.
    ///
    /// The graph `refused` has just had an insert refused as full.
    pub fn candidates(&self, refused: Option<MeasureId>) -> Vec<Candidate> {
        let subjects = self.survey.ledger.graphs().filter_map(|id| self.subject(id));
        let due = subjects.filter_map(|graph| Some(self.worthwhile(&graph, self.reason(&graph, refused)?)));
        due.flatten().collect()
    }

    /// Changes of layout that bring the graphs nearer to fitting `resized` nodes. There are none if they never would.
    ///
    /// Graphs keep their grids if that is enough. If not they get fewer cells, as each cell has working memory of its own.
    pub fn to_fit(mut self, resized: &[NodeEntry]) -> Vec<Candidate> {
        let ledger = self.survey.ledger;
        let entry = |node: NodeEntry| resized.iter().find(|new| new.id == node.id).cloned().unwrap_or(node);
        let members = Vec::from_iter(ledger.staying_members().into_iter().map(entry));
        self.plan = self.plan.for_members(members.clone());
        let workers = members.iter().filter(|node| node.roles.worker);
        let budgets = Vec::from_iter(workers.map(|node| (node.id, self.plan.budget_for(node))));
        let (mut claims, mut same_grids, mut smaller_grids) = (ledger.claims(), Vec::new(), Vec::new());
        let mut least_bytes = 0;
        for graph in ledger.graphs().filter_map(|id| self.subject(id)) {
            let (own, policy) = (graph.layout.setup, ledger.track(graph.id).policy);
            let on = |grid| {
                let (layout, policy) = self.shape(&graph, grid);
                let candidate = self.candidate(&graph, layout, policy, layout.setup.cell_bytes_max);
                Candidate { budgets: budgets.clone(), ..candidate }
            };
            let mut grids = self.plan.grids(graph.kind.is_urgent());
            grids.retain(|grid| grid.cell_count() < own.grid.cell_count());
            grids.sort_by_key(|grid| grid.cell_count());
            let mut options = Vec::from_iter(grids.into_iter().chain([own.grid]).map(on));
            options.retain(|it| it.need_bytes() <= it.allowance_bytes);
            let present_bytes = claims.of(graph.id) * (own.grid.cell_count() * policy.copies) as u64;
            least_bytes += options.iter().map(Candidate::total_bytes).fold(present_bytes, u64::min);
            let same_grid = on(own.grid);
            if same_grid.regrid.layout.setup.cell_bytes_max < own.cell_bytes_max {
                claims = claims.with(graph.id, same_grid.need_bytes());
                same_grids.push(same_grid);
            }
            smaller_grids.extend(options.into_iter().rfind(|it| it.total_bytes() <= present_bytes / 4 * 3));
        }
        if !same_grids.is_empty() && ledger.fits(budgets.iter().copied(), &claims) {
            return same_grids;
        }
        smaller_grids.sort_by_key(|it| Reverse(it.total_bytes()));
        let room_bytes: u64 = budgets.iter().map(|(_, budget)| budget.room_bytes(1, 1)).sum();
        // The cells of a single node that has shrunk are moved to others instead.
        if least_bytes <= room_bytes && resized.len() >= budgets.len() { smaller_grids } else { Vec::new() }
    }

    fn subject(&self, id: MeasureId) -> Option<Subject<'a>> {
        let graph = &self.survey.ledger.board().measures[&id].graph;
        let (kind, is_weighted) = (&**self.kinds.get(&graph.definition.measure)?, graph.definition.is_weighted);
        Some(Subject { id, kind, is_weighted, layout: graph.layout, measure: kind.build(is_weighted, &graph.layout) })
    }

    fn reason(&self, graph: &Subject, refused: Option<MeasureId>) -> Option<Reason> {
        let (track, setup) = (self.survey.ledger.track(graph.id), graph.layout.setup);
        let (widest, _) = self.plan.widest_shape(graph.kind.is_urgent());
        // A small graph does no harm with two cells on a node, unless they keep a drain from ending.
        let cells_per_worker_max = if self.is_drain_stuck { 1 } else { 2 };
        let is_crowded = setup.grid.cell_count() * track.policy.copies
            > cells_per_worker_max * self.plan.worker_count()
            && setup.grid.cell_count() > widest.setup.grid.cell_count();
        let large_bytes = self.plan.cluster().spread_from_bytes.unwrap_or(LARGE_BYTES.min(setup.cell_bytes_max / 6));
        let stored_bytes = track.needs.need(Depth::Settled).stored_bytes(graph.measure.empty().need());
        if is_crowded || setup.cell_bytes_max / 2 > widest.setup.cell_bytes_max {
            Some(Reason::Oversized)
        } else if refused == Some(graph.id) {
            Some(Reason::Full)
        } else {
            (stored_bytes >= large_bytes).then_some(Reason::Large)
        }
    }

    /// The layouts that gain enough and that the graph fits. The one of most capacity comes first.
    fn worthwhile(&self, graph: &Subject, reason: Reason) -> Vec<Candidate> {
        let (widest, policy) = self.plan.widest_shape(graph.kind.is_urgent());
        let (setup, free_bytes) = (graph.layout.setup, self.free_bytes(graph.id));
        // With more replicas than workers, the tightest node runs several.
        let allowance_bytes = |grid: Grid, copies: usize| {
            let count = grid.cell_count() * copies;
            let tightest_bytes = free_bytes[..count.min(free_bytes.len())].last();
            tightest_bytes.map_or(0, |bytes| bytes / count.div_ceil(free_bytes.len()) as u64)
        };
        let present_bytes = allowance_bytes(setup.grid, self.survey.ledger.track(graph.id).policy.copies);
        let present = setup.grid.cell_count() as u64 * present_bytes.min(setup.cell_bytes_max);
        let step_max = GROWTH_MAX * setup.grid.cell_count();
        let cells_max = if widest.setup.grid.cell_count() <= 2 * step_max { usize::MAX } else { step_max };
        // Fewer cells seem to have more room whenever a worker is missing, which is no reason to pause a graph's results.
        let cells_min = if reason == Reason::Large { setup.grid.cell_count() + 1 } else { 1 };
        let capacity = |grid: Grid| grid.cell_count() as u64 * allowance_bytes(grid, policy.copies);
        let mut grids = self.plan.grids(graph.kind.is_urgent());
        grids.retain(|&grid| {
            (cells_min..=cells_max).contains(&grid.cell_count())
                && 100 * capacity(grid) >= reason.gain_percent_min() * present
        });
        grids.sort_by_key(|&grid| capacity(grid));
        let candidates = grids.into_iter().rev().flat_map(|grid| {
            let ((layout, policy), allowance_bytes) = (self.shape(graph, grid), allowance_bytes(grid, policy.copies));
            // A graph that fills its nodes may not be able to afford the working memory of a larger grid as well.
            let frugal = Layout { working_room_bytes: graph.layout.working_room_bytes, ..layout };
            [layout, frugal].map(|layout| self.candidate(graph, layout, policy, allowance_bytes))
        });
        let (likely, unlikely): (Vec<_>, Vec<_>) = candidates.partition(|it| it.need_bytes() <= it.allowance_bytes);
        // For fewer cells the estimate takes each old one to be as full as the fullest. With hubs that is several times too much.
        let unlikely = unlikely.into_iter().filter(|it| reason == Reason::Oversized && it.is_unconfirmed());
        likely.into_iter().chain(unlikely).take(CANDIDATES_MAX).collect()
    }

    /// What each worker could give one cell of a graph, were it rid of the present ones. The most comes first.
    fn free_bytes(&self, id: MeasureId) -> Vec<u64> {
        let (survey, claims) = (self.survey, self.survey.ledger.claims().with(id, 0));
        let free = |mut member: Member| {
            member.forget(id);
            [Task::Run, Task::Relay].into_iter().for_each(|task| member.give(Duty { measure: id, task, number: 0 }));
            member.room_bytes().saturating_sub(claims.on(&member))
        };
        let workers = survey.ledger.seats.members.iter().filter(|&(&node, _)| survey.is_reliable(node, Task::Run));
        let mut free_bytes = Vec::from_iter(workers.map(|(_, member)| free(member.clone())));
        free_bytes.sort_unstable_by_key(|&bytes| Reverse(bytes));
        free_bytes
    }

    fn shape(&self, graph: &Subject, grid: Grid) -> (Layout, Policy) {
        let (mut layout, policy) = self.plan.shape(graph.kind.is_urgent(), grid);
        layout.setup.seed = self.secret_seed.unwrap_or(mix(graph.layout.setup.seed));
        (layout, policy)
    }

    fn candidate(&self, graph: &Subject, layout: Layout, policy: Policy, allowance_bytes: u64) -> Candidate {
        let (track, successor) = (self.survey.ledger.track(graph.id), graph.kind.build(graph.is_weighted, &layout));
        let published = graph.kind.figures(track.results.newest_summary()).map_or(0, |figures| figures.edges);
        let edges = published + track.unpublished_updates();
        let dearest = [Update::insert(0, 1), Update::capacity(0, 2)];
        let update_bytes = dearest.into_iter().flat_map(|update| charges(&*successor, [update].into_iter())).max();
        let regrid = Regrid {
            from: graph.id,
            layout,
            policy,
            placement: Vec::new(),
            need: successor.need_after(&*graph.measure, track.needs.need(Depth::Reserved), edges),
            saved_updates: track.saved_updates,
            update_bytes: update_bytes.unwrap_or(0),
        };
        let (name, unconfirmed) = (
            self.survey.ledger.name(graph.id).into(),
            Some(successor).filter(|it| !it.spreads_evenly() || self.secret_seed.is_none()),
        );
        Candidate { regrid, name, unconfirmed, allowance_bytes, budgets: Vec::new() }
    }
}

impl Survey<'_> {
    /// Finds nodes for a new layout, if there is room. It tries for those that leave each cell most of its allowance.
    pub fn place_candidate(&self, candidate: Candidate) -> Option<Regrid> {
        assert!(!candidate.is_unconfirmed(), "room is never set aside by an estimate");
        let ledger = self.ledger;
        let (from, to) = (Some(candidate.regrid.from).filter(|&id| ledger.has(id))?, ledger.board().next_measure);
        let (need_bytes, by_now_bytes) = (candidate.need_bytes(), ledger.need_by_now(&candidate.regrid).claim_bytes(0));
        let wanted_bytes =
            by_now_bytes.max(if candidate.budgets.is_empty() { candidate.allowance_bytes / 5 * 4 } else { 0 });
        let place = |members: &BTreeMap<NodeId, Member>, old_bytes, new_bytes| {
            let claims = ledger.claims().with(from, old_bytes).with(to, new_bytes);
            self.place_among(members.clone(), claims, candidate.regrid.policy)
        };
        let without_old = ledger.members_without(from);
        // Beside the old cells, a node must have room for both now, and for what is wanted once they have gone.
        let beside_bytes = (ledger.claims().of(from) + by_now_bytes).saturating_sub(wanted_bytes);
        let mut resized = without_old.clone();
        for &(node, budget) in &candidate.budgets {
            resized.entry(node).and_modify(|member| member.budget = budget);
        }
        let placement = (Some(&resized).filter(|_| !candidate.budgets.is_empty()))
            .and_then(|resized| place(resized, 0, need_bytes))
            .or_else(|| place(&ledger.seats.members, beside_bytes, wanted_bytes))
            .or_else(|| place(&without_old, 0, wanted_bytes))
            .or_else(|| place(&without_old, 0, need_bytes))?;
        Some(Regrid { placement, ..candidate.regrid })
    }

    /// Whether no graph is moving, and every worker has long been either up or down.
    pub fn is_settled(&self) -> bool {
        let is_settled = |(&node, member): (&NodeId, &Member)| match self.roll.heard(node) {
            Some(heard) if self.is_live(node) => {
                heard.steady_since_ms + STEADY_MS <= self.now_ms && member.dropped_bytes == 0
            }
            _ => self.roll.silence_ms(node, self.now_ms) >= ABSENT_MS,
        };
        let mut workers = self.ledger.seats.members.iter().filter(|&(&node, _)| self.ledger.seats.is_worker(node));
        !self.ledger.is_moving() && workers.all(is_settled)
    }
}
