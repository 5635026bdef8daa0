//! What a cell may take: the promise behind P7.
//!
//! An insert's cost must be known before it is acknowledged, and a deletion may cost nothing. So the room is the larger
//! of two figures, neither of which grows by more than [`Room::growth_bytes`] for an insert, or at all for a deletion.
//!
//! 1. What a cell *needs* for the edges that it stores and the vertices that it is the home of:
//!
//!    | bytes | an edge | a vertex |
//!    |---|--:|--:|
//!    | the store and the directory | 26 | 17 |
//!    | the copy of both in the regions | 21 | 17 |
//!    | working memory | 53 | 20 |
//!
//!    A graph that is searched as it is has no regions, and uses all but the first line as a cache for its disk.
//! 2. What is *comfortable*: enough to keep all contractions in memory from job to job. It stops short of the node's
//!    size, which leaves the rest for larger graphs.
//!
//! A *lean* cell gets [`LEAN_PERCENT`] of what is needed, and its comfort stops as much sooner.
//!
//! Each stage of a job works out what it needs before it allocates, and goes to the disk or is given up if that is more
//! than is free. The figures come from lengths, never from the allocator, so every replay decides alike.
//!
//! Edges and vertices are spread by a keyed hash, but whoever knows the seed can choose ids that all go to one cell. So
//! the first figure is that of the fullest cell, and a request is charged for the cells that it really goes to.

use bytemuck::{Pod, Zeroable};
use roundhouse_rounds::{Need, Outcome, Ramp, Setup, Slope};

use crate::Summary;

/// No graph has more edges. A job counts in 31 bits, and its largest count is the length of the order's line, which is
/// one for each vertex and two for each edge. Its lists have three hops for an edge at most.
const EDGES_MAX: u64 = 500_000_000;
const _: () = assert!(4 * EDGES_MAX < 1 << 31);
/// What a cell needs for an edge and for a vertex.
const NEEDED_EDGE_BYTES: u64 = 100;
const NEEDED_VERTEX_BYTES: u64 = 54;
/// What a lean cell gets of those. Counting the degrees of a whole load takes 66 bytes an edge, beside two narrow windows.
const LEAN_PERCENT: u64 = 76;
/// The most that a lone cell needs for an edge with its vertices, as it has no messages to hold.
const LONE_CELL_EDGE_BYTES: u64 = 136;
/// What is comfortable for an edge, over all cells. It is also what is needed if the edge has two vertices of its own.
const EDGE_BYTES: u64 = NEEDED_EDGE_BYTES + 2 * NEEDED_VERTEX_BYTES;
/// Few cells hold small graphs, of which the core is a larger part. They get this over all cells, or if it is more,
/// enough on each to gather a grid.
const FEW_CELLS_SPREAD_BYTES: u64 = 400;
const FEW_CELLS_GATHERED_BYTES: u64 = 48;
/// What the hierarchy of a whole graph with demand takes for an edge, in one cell. A map needs half of it, and a lattice all.
const ROUTING_EDGE_BYTES: u64 = 400;
/// What the core of a large road network takes on each cell, for an edge of the graph. `EDGE_BYTES` covers twenty cells.
const CORE_BYTES: u64 = 3;
/// What an empty cell promises: its empty tables, the top vertices, and a search of a small graph. Among fewer cells
/// each gets more for an edge, so a lone one starts with the second figure, and each further cell adds the third.
const EMPTY_BYTES_MAX: u64 = 704 << 10;
const EMPTY_BYTES_MIN: u64 = 384 << 10;
const EMPTY_BYTES_PER_CELL: u64 = 64 << 10;
/// Every cell gathers the whole core, however many cells there are. So where there are more, each starts with more.
const START_BYTES_PER_CELL: u64 = 300 << 10;
/// The core of a small graph is most of it. So at first an insert brings this many times its cost on top: up to the
/// second figure, or on a node that no other cell needs, up to most of the node.
const STEEPNESS: u64 = 4;
const SMALL_GRAPH_BYTES: u64 = 1 << 20;
/// So many edges need no core, and bring nothing on top. A cluster may hold many such graphs.
const CORELESS_EDGES: u64 = 2_048;
/// Comfort leaves this much of a node for reservations: of changing weights, which are inserts too, or of the largest
/// request on three nodes. Without that, no graph could grow beyond comfort.
const SPARE_BYTES: u64 = 6 << 20;
/// What an insert takes in its store before its job starts.
const STORED_BYTES: u64 = 26;
/// The same for each insert that a cell is charged for, which may stand for twice as many between known vertices.
const STORED_CHARGE_BYTES: u64 = (STORED_BYTES * EDGE_BYTES).div_ceil(NEEDED_EDGE_BYTES);

/// What the room depends on.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Shape {
    pub vertices: u64,
    pub edges: u64,
    /// The [`Shape::load_bytes`] of the fullest cell.
    pub load_bytes_max: u64,
}

impl Shape {
    /// What a cell is given that stores `edges` and is the home of `vertices`.
    pub fn load_bytes(edges: u64, vertices: u64) -> u64 {
        edges * NEEDED_EDGE_BYTES + vertices * NEEDED_VERTEX_BYTES
    }

    /// The worst that `inserts` can make of it, if they are spread evenly over `cells`.
    pub fn after(self, inserts: u64, cells: u64) -> Self {
        Self {
            vertices: self.vertices + 2 * inserts,
            edges: self.edges + inserts,
            load_bytes_max: self.load_bytes_max + inserts * EDGE_BYTES / cells,
        }
    }
}

/// The room of one cell, as a function of the graph.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Room {
    cells: u64,
    empty_bytes: u64,
    /// What is comfortable: at first, and for an edge over all cells.
    base_bytes: u64,
    edge_bytes: u64,
    /// All that a node has to give, and whether no other cell wants any of it.
    node_bytes: u64,
    is_alone: bool,
    /// How much of it comfort leaves to the other measures.
    others_bytes: u64,
    /// What it needs, in hundredths of its load.
    load_percent: u64,
}

impl Room {
    pub fn new(setup: Setup) -> Self {
        let cells = setup.grid.cell_count() as u64;
        let edge_bytes = match cells {
            ..2 => EDGE_BYTES,
            2..16 => FEW_CELLS_SPREAD_BYTES.max(cells * FEW_CELLS_GATHERED_BYTES),
            16.. => EDGE_BYTES + cells.saturating_sub(20) * CORE_BYTES,
        };
        let empty_bytes = (EMPTY_BYTES_MIN + (cells - 1) * EMPTY_BYTES_PER_CELL).min(EMPTY_BYTES_MAX);
        let base_bytes = ((cells - 1) * START_BYTES_PER_CELL).min(setup.cell_bytes_max / 8).max(empty_bytes);
        Self {
            cells,
            empty_bytes,
            base_bytes,
            edge_bytes,
            node_bytes: setup.cell_bytes_max,
            is_alone: false,
            others_bytes: 0,
            load_percent: 100,
        }
    }

    pub fn on_shared_nodes(self, node_bytes: u64, others_bytes: u64) -> Self {
        Self { node_bytes, others_bytes, is_alone: false, ..self }
    }

    pub fn on_own_nodes(self) -> Self {
        Self { is_alone: true, ..self }
    }

    /// A cell that has its node to itself has as much on its ramp.
    pub fn for_routing(self) -> Self {
        let routing_bytes = if self.is_alone { 0 } else { self.cells * ROUTING_EDGE_BYTES };
        Self { edge_bytes: self.edge_bytes.max(routing_bytes), ..self }
    }

    /// A lone cell has no working memory to give up.
    pub fn lean(self) -> Self {
        Self { load_percent: if self.cells > 1 { LEAN_PERCENT } else { 100 }, ..self }
    }

    /// The largest load of a cell that has `room_bytes`, and is not the only one.
    pub fn load_bytes_within(&self, room_bytes: u64) -> u64 {
        room_bytes * 100 / self.load_percent
    }

    /// How much more room every cell may need after `inserts`, apart from the ramp.
    pub fn growth_bytes(&self, inserts: u64) -> u64 {
        (inserts * self.edge_bytes).div_ceil(self.cells)
    }

    /// How many inserts, spread evenly, would bring each cell `load_bytes`.
    pub fn inserts_for(&self, load_bytes: u64) -> u64 {
        (load_bytes * self.cells).div_ceil(EDGE_BYTES)
    }

    /// What `edges` bring on top, if the ramp has not ended by then.
    fn steep_bytes(&self, edges: u64) -> u64 {
        STEEPNESS * (edges.saturating_sub(CORELESS_EDGES) * self.edge_bytes).div_ceil(self.cells)
    }

    /// Where comfort stops being steep, for a cell that is alone. The rest lets a load go on in large jobs.
    fn steep_bytes_max(&self) -> u64 {
        if self.is_alone { self.node_bytes / 8 * 5 } else { 0 }
    }

    /// Where comfort ends.
    pub fn comfortable_bytes_max(&self) -> u64 {
        let left_bytes = SPARE_BYTES.min(self.node_bytes / 4).max(self.others_bytes);
        (self.node_bytes.saturating_sub(left_bytes) * self.load_percent / 100).max(self.base_bytes)
    }

    /// The least that the room is when the graph has `edges`.
    fn comfortable_bytes(&self, edges: u64) -> usize {
        let level_bytes = self.base_bytes + (edges * self.edge_bytes).div_ceil(self.cells);
        let steep_bytes = level_bytes + self.steep_bytes(edges);
        let bytes = steep_bytes.min(self.steep_bytes_max().max(level_bytes + SMALL_GRAPH_BYTES));
        bytes.min(self.comfortable_bytes_max()) as usize
    }

    /// The most that is needed for an edge, over all cells.
    fn needed_edge_bytes(&self) -> u64 {
        if self.cells == 1 { LONE_CELL_EDGE_BYTES } else { (EDGE_BYTES * self.load_percent).div_ceil(100) }
    }

    fn needed_bytes(&self, shape: Shape) -> u64 {
        let load_bytes = shape.load_bytes_max.saturating_mul(self.load_percent) / 100;
        let load_bytes = load_bytes.min(shape.edges * self.needed_edge_bytes());
        self.empty_bytes + load_bytes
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
            slope(self.needed_bytes(shape), self.needed_edge_bytes().div_ceil(self.cells)),
            slope(self.comfortable_bytes_max(), STORED_CHARGE_BYTES.div_ceil(self.cells)),
        ]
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
        let small_bytes = SMALL_GRAPH_BYTES.saturating_sub(self.steep_bytes(shape.edges));
        let top_bytes = (cell_bytes + small_bytes).min(self.comfortable_bytes_max());
        let top_bytes = top_bytes.max(self.steep_bytes_max());
        let ceiling = (!self.is_alone).then(|| self.ceiling(shape));
        let ramp = Ramp { steepness: STEEPNESS, bytes_max: top_bytes.saturating_sub(cell_bytes), ceiling };
        let edges_left = Some(EDGES_MAX.saturating_sub(shape.edges));
        Outcome { summary: summary.encode(), cell_bytes, ramp, edges_left, ..Outcome::default() }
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
    fn a_lean_cell_takes_less_also_while_its_comfort_is_more_than_it_needs() {
        let setup = Setup { seed: 1, grid: Grid::new(2, 4), cell_bytes_max: 47 << 20, epsilon_thousandths: 100 };
        let (room, shape) = (Room::new(setup).on_shared_nodes(31 << 20, 12 << 20), Shape::default().after(680_000, 8));
        assert!(room.needed_bytes(shape) < room.bytes(shape) as u64);
        assert!(room.lean().bytes(shape) <= room.bytes(shape) / 5 * 4);
    }

    #[test]
    fn no_inserts_that_the_log_would_admit_need_more_than_it_reserved() {
        let node_bytes = 48 << 20;
        for (rows, columns) in [(1, 1), (1, 3), (3, 4), (4, 5), (8, 8), (20, 20)] {
            let grid = Grid::new(rows, columns);
            let room = Room::new(Setup { seed: 1, grid, cell_bytes_max: node_bytes, epsilon_thousandths: 100 });
            let counts = || std::iter::successors(Some(0), |count| Some(count * 5 / 4 + 100)).take(50);
            let dense = |edges| Shape { edges, vertices: 0, load_bytes_max: Shape::load_bytes(edges, 0) / room.cells };
            let lone = |edges| Shape::default().after(edges, room.cells);
            for (room, edges) in counts()
                .flat_map(|edges| [room, room.on_own_nodes(), room.lean(), room.for_routing()].map(|it| (it, edges)))
            {
                for (shape, inserts) in counts().flat_map(|inserts| [(dense(edges), inserts), (lone(edges), inserts)]) {
                    let (outcome, reserved) = (room.outcome(&Summary::default(), shape), room.growth_bytes(inserts));
                    let reservation_bytes = outcome.need().reservation_bytes(reserved);
                    let is_kept = reservation_bytes > node_bytes
                        || room.bytes(shape.after(inserts, room.cells)) as u64 <= reservation_bytes;
                    assert!(is_kept, "{room:?}, {shape:?} and {inserts} inserts");
                }
            }
        }
    }

    /// The log refuses an insert beyond the edges that are left.
    #[test]
    fn no_memory_lets_a_graph_have_more_edges_than_its_counts_hold() {
        let grids = [(1, 1), (1, 3), (4, 5), (7, 7), (20, 20)];
        for (node_bytes, (rows, columns)) in (26..44).flat_map(|log| grids.map(|grid| (1 << log, grid))) {
            let grid = Grid::new(rows, columns);
            let room = Room::new(Setup { seed: 1, grid, cell_bytes_max: node_bytes, epsilon_thousandths: 100 });
            let dense = |edges| Shape { edges, vertices: 0, load_bytes_max: Shape::load_bytes(edges, 0) / room.cells };
            for room in [room, room.on_own_nodes(), room.on_shared_nodes(node_bytes, node_bytes / 2)] {
                let reservation_bytes = |edges, inserts| {
                    room.outcome(&Summary::default(), dense(edges)).need().reservation_bytes(room.growth_bytes(inserts))
                };
                for edges in [0, 1_000, EDGES_MAX / 2, EDGES_MAX, EDGES_MAX + 1] {
                    let edges_left = room.outcome(&Summary::default(), dense(edges)).edges_left;
                    assert_eq!(edges_left.map(|left| edges + left), Some(EDGES_MAX.max(edges)), "{room:?}");
                    let inserts = EDGES_MAX / 100;
                    let (after_bytes, reservation_bytes) =
                        (room.bytes(dense(edges + inserts)), reservation_bytes(edges, inserts));
                    assert!(after_bytes as u64 <= reservation_bytes, "{room:?} with {edges} edges");
                }
                assert!(node_bytes < 1 << 37 || reservation_bytes(EDGES_MAX / 100 * 99, 0) <= node_bytes, "{room:?}");
            }
        }
    }

    /// The cells are made for the largest worker, but the smallest must hold them too.
    #[test]
    fn a_large_worker_takes_no_room_from_a_graph_on_small_ones() {
        for (small_bytes, large_bytes) in [(48 << 20, 4 << 30), (48 << 20, 256 << 30), (1 << 30, 64 << 30)] {
            for grid in [Grid::new(1, 1), Grid::new(1, 3), Grid::new(3, 4), Grid::new(5, 7)] {
                let [equal, mixed] = [small_bytes, large_bytes].map(|cell_bytes_max| {
                    let setup = Setup { seed: 1, grid, cell_bytes_max, epsilon_thousandths: 100 };
                    Room::new(setup).on_shared_nodes(small_bytes, 0)
                });
                let full = Shape::default().after(small_bytes / 10 * 9 * equal.cells / EDGE_BYTES, equal.cells);
                assert!(equal.bytes(full) as u64 <= small_bytes);
                assert!(mixed.bytes(full) as u64 <= small_bytes, "{mixed:?} with {full:?}");
            }
        }
    }

    #[test]
    fn a_large_worker_keeps_no_large_request_out_of_a_graph_on_small_ones() {
        let (small_bytes, inserts) = (48 << 20, 50_000);
        let [equal_bytes, mixed_bytes] = [small_bytes, 256 << 30].map(|cell_bytes_max| {
            let setup = Setup { seed: 1, grid: Grid::new(1, 1), cell_bytes_max, epsilon_thousandths: 100 };
            let room = Room::new(setup).on_shared_nodes(small_bytes, 0);
            room.outcome(&Summary::default(), Shape::default()).need().reservation_bytes(room.growth_bytes(inserts))
        });
        assert!(equal_bytes <= small_bytes / 2);
        assert!(mixed_bytes <= small_bytes, "an empty graph refuses the request, for a claim of {mixed_bytes} bytes");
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
                Need { cell_bytes: u64::MAX, ramp }.reservation_bytes(reserved)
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
