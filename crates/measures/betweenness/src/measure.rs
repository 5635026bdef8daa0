//! Betweenness as a [`Measure`].

use std::any::Any;
use std::io::{self, Read};

use bytes::Bytes;
use roundhouse_model::{CellId, Lane, Op, Update};
use roundhouse_rounds::{Cell, EDGES_TABLE, EdgeSource, INCOMING_TABLE, Key, Measure, Need, Outcome, Setup};

use crate::cell::RoutesCell;
use crate::layout::Layout;
use crate::room::{Room, Shape};
use crate::scores::{SPREAD_EDGE_SCORES_TABLE, SPREAD_SCORES_TABLE};
use crate::share::Share;
use crate::store::{CLOSED_TABLE, DEMAND_TABLE};
use crate::way::Ways;
use crate::{Effort, Freight, RANKING_CELL, Summary, weight};

/// The measure of the `routes` graph.
#[derive(Clone, Debug)]
pub struct Betweenness {
    setup: Setup,
    pub(crate) layout: Layout,
}

impl Betweenness {
    /// The measure for one cluster.
    pub fn new(setup: Setup) -> Self {
        Self { setup, layout: Layout::new(setup.seed, setup.grid.cell_count(), Room::new(setup)) }
    }

    /// The same measure with another balance of time and accuracy.
    pub fn with_effort(self, effort: Effort) -> Self {
        Self { layout: Layout { effort, ..self.layout }, ..self }
    }

    /// The same measure on a graph whose edges go from `src` to `dst` only.
    pub fn directed(self) -> Self {
        Self { layout: Layout { ways: Ways::Directed, ..self.layout }, ..self }
    }

    /// The same measure for scores that count the amounts of [`Op::Demand`], and not all pairs alike.
    pub fn with_demand(self) -> Self {
        Self { layout: Layout { has_demand: true, ..self.layout }, ..self }
    }

    /// The same measure with the least working memory. Jobs then use the disk sooner, and fewer graphs can be contracted.
    pub fn lean(self) -> Self {
        Self { layout: Layout { room: self.layout.room.lean(), ..self.layout }, ..self }
    }

    /// The same measure for cells that have their nodes to themselves, and so take their room sooner.
    pub fn on_own_nodes(self) -> Self {
        Self { layout: Layout { room: self.layout.room.on_own_nodes(), ..self.layout }, ..self }
    }

    /// The same measure for cells on nodes that have only `quota_bytes` for all measures. Work that is optional leaves
    /// `others_bytes` of that alone.
    pub fn on_shared_nodes(self, quota_bytes: u64, others_bytes: u64) -> Self {
        Self {
            layout: Layout { room: self.layout.room.on_shared_nodes(quota_bytes, others_bytes), ..self.layout },
            ..self
        }
    }

    /// The same measure, in which each cell may take the memory to route all demand alone. This comes after all other choices.
    pub fn with_room_for_demand(self) -> Self {
        let room = if self.layout.has_demand { self.layout.room.for_routing() } else { self.layout.room };
        Self { layout: Layout { room, ..self.layout }, ..self }
    }

    /// Up to what need more cells would make it slower: one cell routes all demand, and has less room among several.
    pub fn unspread_bytes_max(&self) -> u64 {
        if self.layout.has_demand && self.layout.cells == 1 { self.layout.room.comfortable_bytes_max() } else { 0 }
    }

    /// Any cell may have edges of a vertex, so its deletion goes to all.
    fn lane_of_all(&self) -> Lane {
        Lane(self.layout.cells as u16)
    }

    fn layout_of(&self, cell: CellId) -> Layout {
        Layout { me: cell.index(), ..self.layout }
    }
}

impl Measure for Betweenness {
    fn setup(&self) -> Setup {
        self.setup
    }

    fn is_urgent(&self) -> bool {
        false
    }

    fn lane(&self, update: &Update) -> Lane {
        match update.op {
            Op::InsertVertex => Lane(self.layout.store_of(update.src, update.src) as u16),
            op if op.is_on_edge() => Lane(self.layout.store_of(update.src, update.dst) as u16),
            _ => self.lane_of_all(),
        }
    }

    fn lanes_of(&self, cell: CellId) -> Vec<Lane> {
        vec![Lane(cell.0), self.lane_of_all()]
    }

    /// All to all: a cluster of N nodes has about 2√N of these cells.
    fn peers(&self, _: CellId) -> Vec<CellId> {
        self.setup.grid.cells().collect()
    }

    fn home_of(&self, key: Key) -> CellId {
        match key.table {
            EDGES_TABLE | INCOMING_TABLE | SPREAD_EDGE_SCORES_TABLE | CLOSED_TABLE | DEMAND_TABLE => {
                CellId(self.layout.store_of(key.id, key.second) as u16)
            }
            SPREAD_SCORES_TABLE => CellId(self.layout.home(key.id) as u16),
            _ => RANKING_CELL,
        }
    }

    fn edge_source(&self) -> Option<EdgeSource> {
        Some(if self.layout.ways.is_directed() { EdgeSource::DirectedView } else { EdgeSource::View })
    }

    fn reserve(&self, request: &[Update], cell_bytes: &mut [u64]) {
        // A demand or a lone vertex is stored as an edge is.
        let inserts = request.iter().filter(|update| {
            matches!(update.op, Op::Insert | Op::InsertVertex) || (update.op == Op::Demand && update.weight > 0)
        });
        let (layout, mut loads_bytes) = (&self.layout, vec![0; self.layout.cells]);
        // A hub is in most lines of its request, and is charged only once if it is still remembered here.
        let mut recent = [None; 256];
        for &Update { op, src, dst, .. } in inserts.clone() {
            let dst = if op.is_on_edge() { dst } else { src };
            loads_bytes[layout.store_of(src, dst)] += Shape::load_bytes(1, 0);
            for end in [src, dst] {
                if recent[layout.shelf(end) % recent.len()].replace(end) != Some(end) {
                    loads_bytes[layout.home(end)] += Shape::load_bytes(0, 1);
                }
            }
        }
        let count = inserts.count() as u64;
        for (bytes, load_bytes) in cell_bytes.iter_mut().zip(loads_bytes) {
            *bytes += layout.room.growth_bytes(layout.room.inserts_for(load_bytes).max(count));
        }
    }

    fn weighed(&self, weights: &[Bytes]) -> Option<Need> {
        weight::need(&self.layout.room, weights)
    }

    fn forecast_need(&self, sums: &[u64]) -> Option<Need> {
        weight::forecast_need(&self.layout.room, sums)
    }

    /// A job can take minutes, and its cells cannot count meanwhile.
    fn need_by_chance(&self, predecessor: &dyn Measure, need: Need, edges: u64) -> Option<Need> {
        // No summary says how many pairs have demand.
        if self.layout.has_demand {
            return None;
        }
        let (old_cells, cells) = (predecessor.setup().grid.cell_count() as u64, self.layout.cells as u64);
        let mut shape = Shape::default().after(edges, cells);
        // The old cells' need bounds their load, unless there was only one.
        if let Some(old) = (predecessor as &dyn Any).downcast_ref::<Self>().filter(|_| old_cells > 1) {
            let old_load_bytes = old.layout.room.load_bytes_within(need.cell_bytes);
            shape.load_bytes_max = shape.load_bytes_max.min(old_load_bytes * old_cells / cells);
        }
        // Each edge and each vertex is hashed on its own, so this is eight standard deviations or more.
        shape.load_bytes_max += 8 * (shape.load_bytes_max * Shape::load_bytes(1, 0)).isqrt();
        Some(self.layout.room.outcome(&Summary::default(), shape).need())
    }

    fn empty(&self) -> Outcome {
        let summary = Summary::default().encode_with(self.layout.has_demand.then(Freight::default));
        Outcome { summary, ..self.layout.room.outcome(&Summary::default(), Shape::default()) }
    }

    fn new_cell(&self, cell: CellId) -> Box<dyn Cell> {
        Box::new(RoutesCell::new(Share::new(self.layout_of(cell))))
    }

    fn load_cell(&self, cell: CellId, saved: &mut dyn Read) -> io::Result<Box<dyn Cell>> {
        Ok(Box::new(RoutesCell::new(Share::load(self.layout_of(cell), saved)?)))
    }
}
