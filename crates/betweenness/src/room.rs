//! What a cell may take: the promise behind P7.
//!
//! An insert's cost must be known before it is acknowledged, and a deletion may cost nothing. So the room is the largest
//! of three figures, none of which grows by more than [`Room::growth_bytes`] for an insert, or at all for a deletion.
//!
//! 1. What *waves* need, as they are the one search that works on every graph. Over all cells, that is:
//!
//!    | bytes | an edge | a vertex |
//!    |---|--:|--:|
//!    | the store and the directory | 26 | 17 |
//!    | lists of hops, and messages in the narrowest windows | 40 | 4 |
//!    | one source at a time, or the numbers of the ends before that | 24 | 46 |
//!
//!    A graph has at most two vertices for an edge, so the room may charge more for edges and less for vertices. A lone
//!    cell needs 34 of a vertex's 46 only in the piece of the graph that the source is in, so edges alone can pay for all.
//! 2. What *exact scores* need, if deletions should leave only 4,096 vertices: every cell gathers their edges.
//! 3. What is *comfortable*: enough to contract a road network. It stops short of the node's size, which leaves the rest
//!    for larger graphs that are searched more slowly.
//!
//! All but waves and exact scores is optional. Each such stage works out what it needs before it allocates, and is
//! skipped or given up if that is more than is free. The figures come from lengths, never from the allocator, so every
//! replay decides alike.
//!
//! Edges and vertices are spread by a keyed hash, but whoever knows the seed can choose ids that all go to one cell. So
//! the first figure is that of the fullest cell, and a request is charged for the cells that it really goes to.

use bytemuck::{Pod, Zeroable};
use roundhouse_rounds::{Need, Outcome, Ramp, Setup, Slope};

use crate::Summary;
use crate::estimate::EXACT_VERTICES_MAX;

/// What waves are given for an edge and for a vertex, over all cells.
const WAVES_EDGE_BYTES: u64 = 100;
const WAVES_VERTEX_BYTES: u64 = 54;
/// The most that they are given for an edge on a lone cell, with its vertices.
const LONE_WAVES_BYTES: u64 = 136;
/// What exact scores are given for an edge: on every cell, and over all cells besides.
const EXACT_GATHERED_BYTES: u64 = 18;
const EXACT_SPREAD_BYTES: u64 = 32;
/// What is comfortable for an edge, over all cells. It is also what waves need if the edge has two vertices of its own.
const EDGE_BYTES: u64 = WAVES_EDGE_BYTES + 2 * WAVES_VERTEX_BYTES;
/// Few cells hold small graphs, of which the core is a larger part. They get this over all cells, or if it is more,
/// enough on each to gather a grid.
const FEW_CELLS_SPREAD_BYTES: u64 = 400;
const FEW_CELLS_GATHERED_BYTES: u64 = 48;
/// What the core of a large road network takes on each cell, for an edge of the graph. `EDGE_BYTES` covers twenty cells.
const CORE_BYTES: u64 = 3;
/// What an empty cell promises: its empty tables, the top vertices, and a search of a small graph.
const EMPTY_BYTES: u64 = 704 << 10;
/// Every cell gathers the whole core, however many cells there are. So where there are more, each starts with more.
const START_BYTES_PER_CELL: u64 = 300 << 10;
/// The core of a small graph is most of it. So at first an insert brings this many times its cost on top: up to the
/// second figure, or on a node that no other cell needs, up to most of the node.
const STEEPNESS: u64 = 4;
const SMALL_GRAPH_BYTES: u64 = 1 << 20;
/// Comfort leaves this much of a node for reservations: of changing weights, which are inserts too, or of the largest
/// request on three nodes. Without that, no graph could grow beyond comfort.
const SPARE_BYTES: u64 = 6 << 20;
/// What an insert takes in its store before its job starts.
const STORED_BYTES: u64 = 26;
/// The same for each insert that a cell is charged for, which may stand for twice as many between known vertices.
const STORED_CHARGE_BYTES: u64 = (STORED_BYTES * EDGE_BYTES).div_ceil(WAVES_EDGE_BYTES);
/// A degree up to this is not counted in [`Shape::excess_degree`].
const USUAL_DEGREE: u64 = 32;

/// What the room depends on.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Shape {
    pub vertices: u64,
    pub edges: u64,
    /// The sum of [`Shape::excess`] over the vertices.
    pub excess_degree: u64,
    /// The [`Shape::load_bytes`] of the fullest cell.
    pub load_bytes_max: u64,
}

impl Shape {
    /// How many unusual edges a vertex of `degree` could keep in a graph that is small enough for exact scores.
    pub fn excess(degree: u32) -> u64 {
        u64::from(degree).min(EXACT_VERTICES_MAX).saturating_sub(USUAL_DEGREE)
    }

    /// What a cell is given that stores `edges` and is the home of `vertices`.
    pub fn load_bytes(edges: u64, vertices: u64) -> u64 {
        edges * WAVES_EDGE_BYTES + vertices * WAVES_VERTEX_BYTES
    }

    /// The worst that `inserts` can make of it, if they are spread evenly over `cells`.
    pub fn after(self, inserts: u64, cells: u64) -> Self {
        Self {
            vertices: self.vertices + 2 * inserts,
            edges: self.edges + inserts,
            excess_degree: self.excess_degree + 2 * inserts,
            load_bytes_max: self.load_bytes_max + inserts * EDGE_BYTES / cells,
        }
    }

    /// The most edges that such a graph could have, if deletions made it of this one.
    fn exact_edges_max(self) -> u64 {
        self.edges.min((EXACT_VERTICES_MAX * USUAL_DEGREE + self.excess_degree) / 2)
    }
}

/// The room of one cell, as a function of the graph.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Room {
    cells: u64,
    /// What is comfortable: at first, and for an edge over all cells.
    base_bytes: u64,
    edge_bytes: u64,
    /// All that a node has to give, and whether no other cell wants any of it.
    node_bytes: u64,
    is_alone: bool,
    /// How much of it comfort leaves to the other measures.
    others_bytes: u64,
}

impl Room {
    pub fn new(setup: Setup) -> Self {
        let cells = setup.grid.cell_count() as u64;
        let edge_bytes = match cells {
            ..2 => EDGE_BYTES,
            2..16 => FEW_CELLS_SPREAD_BYTES.max(cells * FEW_CELLS_GATHERED_BYTES),
            16.. => EDGE_BYTES + cells.saturating_sub(20) * CORE_BYTES,
        };
        let base_bytes = ((cells - 1) * START_BYTES_PER_CELL).min(setup.cell_bytes_max / 8).max(EMPTY_BYTES);
        Self { cells, base_bytes, edge_bytes, node_bytes: setup.cell_bytes_max, is_alone: false, others_bytes: 0 }
    }

    pub fn on_shared_nodes(self, node_bytes: u64, others_bytes: u64) -> Self {
        Self { node_bytes, others_bytes, is_alone: false, ..self }
    }

    pub fn on_own_nodes(self) -> Self {
        Self { is_alone: true, ..self }
    }

    /// How much more room every cell may need after `inserts`, apart from the ramp.
    ///
    /// Reservations set the pace of a load, and exact scores can cost more than comfort. So where a long ramp harms no other
    /// cell, it pays for them.
    pub fn growth_bytes(&self, inserts: u64) -> u64 {
        let exact_bytes = self.exact_bytes(inserts).div_ceil(if self.is_alone { 1 + STEEPNESS } else { 1 });
        (inserts * self.edge_bytes).div_ceil(self.cells).max(exact_bytes)
    }

    /// How many inserts, spread evenly, would bring each cell `load_bytes`.
    pub fn inserts_for(&self, load_bytes: u64) -> u64 {
        (load_bytes * self.cells).div_ceil(EDGE_BYTES)
    }

    fn exact_bytes(&self, edges: u64) -> u64 {
        edges * EXACT_GATHERED_BYTES + (edges * EXACT_SPREAD_BYTES).div_ceil(self.cells)
    }

    /// Where comfort stops being steep, for a cell that is alone. The rest lets a load go on in large jobs.
    fn steep_bytes_max(&self) -> u64 {
        if self.is_alone { self.node_bytes / 8 * 5 } else { 0 }
    }

    /// Where it ends.
    fn comfortable_bytes_max(&self) -> u64 {
        let left_bytes = SPARE_BYTES.min(self.node_bytes / 4).max(self.others_bytes);
        self.node_bytes.saturating_sub(left_bytes).max(self.base_bytes)
    }

    /// The least that the room is when the graph has `edges`. It is all that contraction counts on.
    pub fn comfortable_bytes(&self, edges: u64) -> usize {
        let level_bytes = self.base_bytes + (edges * self.edge_bytes).div_ceil(self.cells);
        let steep_bytes = level_bytes + STEEPNESS * self.growth_bytes(edges);
        let bytes = steep_bytes.min(self.steep_bytes_max().max(level_bytes + SMALL_GRAPH_BYTES));
        bytes.min(self.comfortable_bytes_max()) as usize
    }

    /// The most that waves need for an edge, over all cells.
    fn waves_edge_bytes(&self) -> u64 {
        if self.cells == 1 { LONE_WAVES_BYTES } else { EDGE_BYTES }
    }

    /// What the searches need that cannot be skipped.
    fn needed_bytes(&self, shape: Shape) -> u64 {
        let waves_bytes = shape.load_bytes_max.min(shape.edges * self.waves_edge_bytes());
        EMPTY_BYTES + waves_bytes.max(self.exact_bytes(shape.exact_edges_max()))
    }

    pub fn bytes(&self, shape: Shape) -> usize {
        self.comfortable_bytes(shape.edges).max(self.needed_bytes(shape) as usize)
    }

    /// Reservations go on charging for comfort after it has ended. But a cell takes no more than what is needed, or than
    /// all of comfort and the inserts that arrive before a job can give any of it up.
    fn ceiling(&self, shape: Shape) -> [Slope; 2] {
        let slope = |start_bytes, insert_bytes: u64| Slope {
            start_bytes,
            thousandths: (1000 * insert_bytes * self.cells).div_ceil(self.growth_bytes(self.cells)),
        };
        // On a lone cell, the need grows faster than this until the graph has vertices enough.
        let shape = if self.cells == 1 { Shape { load_bytes_max: u64::MAX, ..shape } } else { shape };
        [
            slope(self.needed_bytes(shape), self.waves_edge_bytes().div_ceil(self.cells).max(self.exact_bytes(1))),
            slope(self.comfortable_bytes_max(), STORED_CHARGE_BYTES.div_ceil(self.cells)),
        ]
    }

    /// How high the ramp must go for exact scores: so high that the node is full before they could outgrow the claim.
    fn exact_ramp_top_bytes(&self, shape: Shape) -> u64 {
        let left_bytes = self.node_bytes.saturating_sub(EMPTY_BYTES + self.exact_bytes(shape.exact_edges_max()));
        let inserts_left = left_bytes * self.cells / self.exact_bytes(self.cells);
        if self.is_alone { self.node_bytes.saturating_sub(self.growth_bytes(inserts_left)) } else { 0 }
    }

    /// What a cell needs that stores the inserts which make `after` of `before`, and has yet to run their job.
    /// The store with the most of them has `added_max`.
    pub fn before_job(&self, before: Shape, after: Shape, added_max: u64) -> Need {
        // Until the job begins, they come on top of all that is optional.
        let stored_bytes = added_max * STORED_BYTES;
        let mut need = self.outcome(&Summary::default(), after).need();
        need.cell_bytes = need.cell_bytes.max(self.bytes(before) as u64 + stored_bytes);
        need.ramp.ceiling.iter_mut().for_each(|[_, comfort]| comfort.start_bytes += stored_bytes);
        need
    }

    pub fn outcome(&self, summary: &Summary, shape: Shape) -> Outcome {
        let cell_bytes = self.bytes(shape) as u64;
        let small_bytes = SMALL_GRAPH_BYTES.saturating_sub(STEEPNESS * self.growth_bytes(shape.edges));
        let top_bytes = (cell_bytes + small_bytes).min(self.comfortable_bytes_max());
        let top_bytes = top_bytes.max(self.steep_bytes_max()).max(self.exact_ramp_top_bytes(shape));
        let ceiling = (!self.is_alone).then(|| self.ceiling(shape));
        let ramp = Ramp { steepness: STEEPNESS, bytes_max: top_bytes.saturating_sub(cell_bytes), ceiling };
        Outcome { summary: summary.encode(), cell_bytes, ramp, ..Outcome::default() }
    }
}

#[cfg(test)]
mod tests {
    use roundhouse_model::Grid;

    use super::*;

    #[test]
    fn comfort_and_its_ramp_leave_the_other_measures_their_part() {
        let setup = Setup { seed: 1, grid: Grid::new(3, 4), cell_bytes_max: 48 << 20, epsilon_thousandths: 100 };
        let room = Room::new(setup).on_shared_nodes(45 << 20, 12 << 20);
        let outcome =
            room.outcome(&Summary::default(), Shape { edges: 800_000, load_bytes_max: 8 << 20, ..Shape::default() });
        assert_eq!(outcome.cell_bytes + outcome.ramp.bytes_max, 33 << 20);
    }

    #[test]
    fn no_inserts_that_the_log_would_admit_need_more_than_it_reserved() {
        let node_bytes = 48 << 20;
        for (rows, columns) in [(1, 1), (1, 3), (3, 4), (4, 5), (8, 8), (20, 20)] {
            let grid = Grid::new(rows, columns);
            let room = Room::new(Setup { seed: 1, grid, cell_bytes_max: node_bytes, epsilon_thousandths: 100 });
            let counts = || std::iter::successors(Some(0), |count| Some(count * 5 / 4 + 100)).take(50);
            let dense = |edges| Shape {
                edges,
                vertices: 0,
                excess_degree: 2 * edges,
                load_bytes_max: Shape::load_bytes(edges, 0) / room.cells,
            };
            let lone = |edges| Shape { excess_degree: 0, ..Shape::default().after(edges, room.cells) };
            for (room, edges) in counts().flat_map(|edges| [(room, edges), (room.on_own_nodes(), edges)]) {
                for (shape, inserts) in counts().flat_map(|inserts| [(dense(edges), inserts), (lone(edges), inserts)]) {
                    let (outcome, reserved) = (room.outcome(&Summary::default(), shape), room.growth_bytes(inserts));
                    let claim_bytes = outcome.need().claim_bytes(reserved);
                    let is_kept =
                        claim_bytes > node_bytes || room.bytes(shape.after(inserts, room.cells)) as u64 <= claim_bytes;
                    assert!(is_kept, "{room:?}, {shape:?} and {inserts} inserts");
                }
            }
        }
    }

    /// The log adds up the reservations of all jobs in flight, so the end of the first must not raise the claim.
    #[test]
    fn the_ceiling_holds_for_a_job_that_follows_another() {
        let counts = || std::iter::successors(Some(0), |count| Some(count * 3 + 1)).take(14);
        for (rows, columns) in [(1, 1), (1, 3), (2, 2), (3, 4), (4, 5), (20, 20)] {
            let setup =
                Setup { seed: 1, grid: Grid::new(rows, columns), cell_bytes_max: 27 << 20, epsilon_thousandths: 100 };
            let room = Room::new(setup).on_shared_nodes(24 << 20, 9 << 20);
            let ceiling_bytes = |shape, reserved| {
                let ramp = Ramp { ceiling: Some(room.ceiling(shape)), ..Ramp::default() };
                Need { cell_bytes: u64::MAX, ramp }.claim_bytes(reserved)
            };
            for shape in counts()
                .flat_map(|edges| [Shape::default().after(edges, room.cells), Shape { edges, ..Shape::default() }])
            {
                for (first, second) in counts().flat_map(|first| counts().map(move |second| (first, second))) {
                    let [early, late] = [first, second].map(|inserts| room.growth_bytes(inserts));
                    let (between, promised_bytes) =
                        (shape.after(first, room.cells), ceiling_bytes(shape, early + late));
                    assert!(ceiling_bytes(between, late) <= promised_bytes);
                    assert!(room.bytes(between) as u64 + second * STORED_CHARGE_BYTES / room.cells <= promised_bytes);
                    assert!(room.bytes(between.after(second, room.cells)) as u64 <= promised_bytes);
                }
            }
        }
    }
}
