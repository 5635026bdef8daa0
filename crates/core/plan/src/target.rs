//! The grid that a matching should have on large nodes: a pure function of its demand and the workers' room.
//!
//! There a graph has several cells on each worker, and none is larger than [`CELL_BYTES_MAX`]. So it uses their cores, all survivors
//! share a lost node's work, and a node that comes or goes only takes or gives whole cells. The leader and `roundhouse plan` both ask here.
//!
//! A grid's *capacity* is by how many times the graph could grow on it. More cells have more slots and pack more closely. Fewer
//! have fewer copies of each vertex. Only the measure knows what that comes to, so it is asked about each grid.

use roundhouse_model::Grid;
use roundhouse_rounds::{Definition, Kind, Layout, Measure};

use crate::budget::MIB;
use crate::{MATCHING, Plan, Policy, shape};

/// The least room for each of a worker's cells of one graph. With less, their working memory would take too much of it.
const CELL_BYTES_MIN: u64 = 128 * MIB;
/// A larger cell would take too long to be handed to another node.
const CELL_BYTES_MAX: u64 = 4 << 30;
/// A cell may grow to this many times its share of a worker, which it can have once nodes have been added.
const SHARES_MAX: u64 = 2;
/// More cells than this keep no further core busy, as one thread carries all of a node's messages.
const BUSY_CELLS_PER_WORKER_MAX: usize = 16;
/// Beyond this, a grid's messages cost more than further cores gain. A graph has more cells only for room.
const BUSY_CELLS_MAX: usize = 64;
/// A move is for this many times the capacity if that can be had, so that moves are rare. It leads to at most as many times the cells.
const STEP: usize = 4;
/// No more of a graph's targets are tried. Each takes a count.
const TARGETS_MAX: usize = 3;
/// A grid that no estimate speaks for must be at most this many times as full as the present one.
const COUNTED_SHARE_MAX: f64 = 0.9;
/// Capacities within this ratio count as equal.
const TOLERANCE: f64 = 1.05;
/// Capacities are looked for between 2 to the power of these.
const CAPACITY_DOUBLINGS: [f64; 2] = [-16.0, 24.0];
/// And numbers of edges between 2 to the power of these.
const EDGES_DOUBLINGS: [f64; 2] = [0.0, 46.0];
const BISECTIONS: usize = 14;

/// A graph, as far as that decides what it needs on any grid.
#[derive(Clone, Copy)]
pub struct Demand<'a> {
    kind: &'a dyn Kind,
    definition: &'a Definition,
    edges: f64,
    vertices: [f64; 2],
    /// How many times more it needs than so many edges at random would.
    excess: f64,
}

impl<'a> Demand<'a> {
    /// That of so many `edges` at random among so many left and right `vertices`.
    pub fn new(kind: &'a dyn Kind, definition: &'a Definition, edges: u64, vertices: [u64; 2]) -> Self {
        Self { kind, definition, edges: edges as f64, vertices: vertices.map(|count| count as f64), excess: 1.0 }
    }

    /// That of a graph of so many `edges`, whose fullest cell needs `cell_bytes` on `layout`. Nobody counts its vertices, but that tells them.
    pub fn seen(kind: &'a dyn Kind, definition: &'a Definition, edges: u64, layout: &Layout, cell_bytes: u64) -> Self {
        let (measure, first) = (kind.build(definition, layout), Self::new(kind, definition, edges.max(1), [1; 2]));
        let with = |count| Self { vertices: [count; 2], ..first };
        let doublings = [first.edges.log2() / 2.0, first.edges.log2() + 1.0];
        let demand = with(greatest(doublings, |count| with(count).cell_bytes(&*measure) <= cell_bytes as f64));
        Self { excess: (cell_bytes as f64 / demand.cell_bytes(&*measure)).max(1.0), ..demand }
    }

    /// That of a graph of lone edges which would need as much on `layout`. No graph gains more from further cells.
    ///
    /// Each of a hub's cells is like such a graph's, and so is a cell that is full of deadlines. Their graph's edges do not show that.
    pub fn sparsest(&self, layout: &Layout) -> Self {
        let measure = self.kind.build(self.definition, layout);
        let with = |edges: f64| Self { edges, vertices: [edges; 2], excess: 1.0, ..*self };
        let bytes = self.cell_bytes(&*measure);
        let roughly = with(greatest(EDGES_DOUBLINGS, |edges| with(edges).cell_bytes(&*measure) <= bytes));
        roughly.grown(greatest([0.0, 1.0], |times| roughly.grown(times).cell_bytes(&*measure) <= bytes))
    }

    /// About what its fullest cell would need on `layout`.
    pub fn cell_bytes_on(&self, layout: &Layout) -> u64 {
        self.cell_bytes(&*self.kind.build(self.definition, layout)) as u64
    }

    /// By how many times it could grow on `layout`, if each cell may take `allowance_bytes`.
    pub fn capacity_on(&self, layout: &Layout, allowance_bytes: u64) -> f64 {
        let (measure, bytes) = (self.kind.build(self.definition, layout), allowance_bytes as f64);
        greatest(CAPACITY_DOUBLINGS, |times| self.grown(times).cell_bytes(&*measure) <= bytes)
    }

    fn grown(&self, times: f64) -> Self {
        Self { edges: self.edges * times, vertices: self.vertices.map(|count| count * times), ..*self }
    }

    /// A measure that has no estimate is taken to share its edges evenly among its cells.
    fn cell_bytes(&self, measure: &dyn Measure) -> f64 {
        // No cluster has room for more, and the measures' sums stay far from overflowing.
        let whole = |count: f64| count.clamp(1.0, 1e14) as u64;
        let need = measure.typical_need(whole(self.edges), self.vertices.map(whole));
        let even = || self.edges / measure.setup().grid.cell_count() as f64;
        self.excess * need.map_or_else(even, |need| need.reservation_bytes(0) as f64)
    }
}

/// About the greatest number that `holds`, between 2 to the power of `low` and of `high`.
fn greatest([mut low, mut high]: [f64; 2], holds: impl Fn(f64) -> bool) -> f64 {
    for _ in 0..BISECTIONS {
        let middle = low.midpoint(high);
        (low, high) = if holds(middle.exp2()) { (middle, high) } else { (low, middle) };
    }
    low.exp2()
}

/// What the workers have for one graph.
#[derive(Clone, Debug)]
pub struct Room {
    /// For each of them.
    pub free_bytes: Vec<u64>,
    /// Whether the others must be able to take over from any one.
    pub is_sparing: bool,
}

impl Room {
    /// The most that each cell can take, if there is to be room for all of them.
    pub fn allowance_bytes(&self, (layout, Policy { grid, copies, .. }): (Layout, Policy)) -> u64 {
        let cell_count = grid.cell_count() as u64;
        let is_sparing = self.is_sparing && copies == 1 && self.free_bytes.len() > 1;
        let fits = |bytes: u64| {
            let places = || self.free_bytes.iter().map(|free_bytes| (free_bytes / bytes).min(cell_count));
            let spare_count = places().max().filter(|_| is_sparing).unwrap_or(0);
            places().sum::<u64>() - spare_count >= cell_count * copies as u64
        };
        let (mut low, mut high) = (0, layout.setup.cell_bytes_max);
        while low < high {
            let middle = (low + high).div_ceil(2);
            (low, high) = if fits(middle) { (middle, high) } else { (low, middle - 1) };
        }
        low
    }
}

/// A grid that a graph could have.
#[derive(Clone, Copy, Debug)]
pub struct Target {
    /// Its [bounded shape](Plan::bounded_shape) is meant.
    pub grid: Grid,
    /// The most that each cell could take.
    pub allowance_bytes: u64,
    /// By how many times the graph could grow there.
    pub capacity: f64,
}

impl Plan {
    /// Whether every worker has the memory for several cells of one graph.
    pub fn has_large_nodes(&self) -> bool {
        self.cells_per_worker_max() > 1
    }

    /// How many cells of one graph each worker has the memory for.
    pub fn cells_per_worker_max(&self) -> usize {
        ((self.smallest_quota_bytes() / CELL_BYTES_MIN) as usize).max(1)
    }

    /// The grid of a busy graph, if that has more cells than the widest: one for each core.
    ///
    /// A quarter of the cores is left for messages, the log and the gateway. Manual batches are for runs that must agree on
    /// any computer, so only configured cores count there.
    pub fn split_grid(&self) -> Option<Grid> {
        let (cluster, Policy { grid: widest, copies, .. }) = (&self.cluster, self.policy(MATCHING));
        if cluster.matching_grid.is_some() || (cluster.manual_batches && cluster.cores.is_none()) {
            return None;
        }
        let worker = self.founders.iter().filter(|node| node.roles.worker).find_map(|node| cluster.node(node.id))?;
        let cores = cluster.cores_of(worker);
        let per_worker = self.cells_per_worker_max().min(BUSY_CELLS_PER_WORKER_MAX).min(cores - cores / 4);
        let grid = shape::near_square((per_worker * self.worker_count() / copies).min(BUSY_CELLS_MAX));
        (self.has_large_nodes() && grid.cell_count() > widest.cell_count()).then_some(grid)
    }

    /// The grids that the workers have the memory for. None is larger than one that is configured.
    pub fn bounded_grids(&self) -> Vec<Grid> {
        let Policy { grid: widest, copies, .. } = self.policy(MATCHING);
        let count_max = self.cells_per_worker_max() * self.worker_count() / copies;
        let is_further = |grid: &Grid| (widest.cell_count() + 1..=count_max).contains(&grid.cell_count());
        let further = shape::near_squares().filter(|grid| is_further(grid) && self.cluster.matching_grid.is_none());
        self.grids(true).into_iter().chain(further).collect()
    }

    /// The layout and the policy of a matching on `grid`, with cells of bounded size that are charged what they take.
    pub fn bounded_shape(&self, grid: Grid) -> (Layout, Policy) {
        let (mut layout, policy) = self.shape(true, grid);
        let per_worker = (grid.cell_count() * policy.copies / self.worker_count()).max(1) as u64;
        // A graph on a configured grid cannot have more cells instead.
        let bytes_max = if self.cluster.matching_grid.is_some() { u64::MAX } else { CELL_BYTES_MAX };
        let node_bytes = layout.setup.cell_bytes_max;
        layout.setup.cell_bytes_max = (node_bytes / per_worker * SHARES_MAX).min(node_bytes).min(bytes_max);
        layout.working_quota_bytes /= per_worker;
        (Layout { has_real_charges: true, ..layout }, policy)
    }

    /// The grids that hold `demand` in `room` with clearly more than its present `capacity` on `cell_count` cells. The best comes first.
    ///
    /// The best has enough capacity, and beyond that as few cells as keep the cores busy. Enough is a [step](STEP), or all there is.
    pub fn targets(&self, demand: &Demand, room: &Room, cell_count: usize, capacity: f64) -> Vec<Target> {
        let wanted_count = self.split_grid().unwrap_or(self.policy(MATCHING).grid).cell_count();
        let count_max = wanted_count.max(STEP * cell_count);
        let grids = self.bounded_grids().into_iter().filter(|grid| grid.cell_count() <= count_max);
        let mut targets = Vec::from_iter(grids.map(|grid| self.target_on(grid, demand, room)));
        targets.retain(|it| it.capacity >= (TOLERANCE * capacity).max(1.0));
        let most = targets.iter().map(|it| it.capacity).fold(0.0, f64::max);
        let enough = (most / TOLERANCE).min(STEP as f64 * capacity.max(1.0));
        let order = |it: &Target| {
            let count = it.grid.cell_count();
            ((enough - it.capacity).max(0.0), count < wanted_count, count.abs_diff(wanted_count))
        };
        targets.sort_by(|a, b| order(a).partial_cmp(&order(b)).expect("capacities are numbers"));
        targets.truncate(TARGETS_MAX);
        targets
    }

    /// The grids to try for a graph that is full in its `present` shape.
    ///
    /// A `demand` that is only [seen](Demand::seen) may be wrong, and no graph must be refused on an estimate. So its targets are followed by those of
    /// the [sparsest](Demand::sparsest) graph that it may be. Their allowances are cut, so that only a count which shows a clear gain fits.
    pub fn roomier_targets(&self, demand: &Demand, room: &Room, present: (Layout, Policy)) -> Vec<Target> {
        let (cell_count, allowance_bytes) = (present.1.grid.cell_count(), room.allowance_bytes(present));
        let targets = |it: &Demand| self.targets(it, room, cell_count, it.capacity_on(&present.0, allowance_bytes));
        let (mut likely, mut possible) = (targets(demand), targets(&demand.sparsest(&present.0)));
        let filled = (demand.cell_bytes_on(&present.0) as f64 / allowance_bytes as f64).min(1.0);
        possible.retain(|it| likely.iter().all(|known| known.grid != it.grid));
        likely.extend(possible.into_iter().map(|it| Target {
            allowance_bytes: (it.allowance_bytes as f64 * filled * COUNTED_SHARE_MAX) as u64,
            ..it
        }));
        likely
    }

    /// What `grid` would give `demand` in `room`.
    pub fn target_on(&self, grid: Grid, demand: &Demand, room: &Room) -> Target {
        let shape = self.bounded_shape(grid);
        let allowance_bytes = room.allowance_bytes(shape);
        Target { grid, allowance_bytes, capacity: demand.capacity_on(&shape.0, allowance_bytes) }
    }

    /// The grid that a graph has once it has been loaded into the empty cluster, up to its `demand` or until that is full.
    pub fn grid_after_loading(&self, demand: &Demand) -> Grid {
        let free_bytes = self.lone_cell_quotas_bytes().map(|bytes| bytes / 16 * 15).collect();
        let room = Room { free_bytes, is_sparing: self.cluster.keeps_spare_room() };
        let mut grid = self.split_grid().unwrap_or(self.policy(MATCHING).grid);
        loop {
            let loaded = self.target_on(grid, demand, &room).capacity;
            let next = (loaded < 1.0).then(|| self.targets(&demand.grown(loaded), &room, grid.cell_count(), 1.0));
            match next.unwrap_or_default().first() {
                Some(target) if target.grid != grid => grid = target.grid,
                _ => return grid,
            }
        }
    }
}
