//! What some updates would do to the scores of a published result's edges. No cell takes part, and nothing is saved.
//!
//! It is handed the graph as the views have it, and searches it twice from the same sources: as it is, and as it would be.
//! All that grows with the graph is [paged](crate::paged), so less memory only makes it slower. With enough,
//! a demand goes over a [hierarchy](crate::hierarchy).

mod names;
mod sides;

use std::sync::Arc;

use roundhouse_model::{Coin, Update};
use roundhouse_rounds::{Change, EDGES_TABLE, Scratch};

pub use self::names::{AllNames, SomeNames};
use self::sides::{Intake, Row, Sides};
use super::evenly_spread;
use super::lists::{EDGE, Sorter};
use super::routing::Router;
use crate::estimate::EXACT_VERTICES_MAX;
use crate::hierarchy::{self, Edge, Hierarchy};
use crate::paged::{Access, Memory, Paged, Result};
use crate::ranking::{Best, RankedEdge, Ties, rounded};
use crate::way::Ways;
use crate::{Betweenness, CLOSED_TABLE, DEMAND_TABLE, Effort, Freight, Method, RANKS_MAX};

/// Two scores that differ by less than this part of their sum are equal on paper.
const NOISE: f64 = 1e-11;

/// The graph on one side of the updates.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Version {
    /// How many vertices have an edge, or were inserted by themselves.
    pub vertices: u64,
    /// How many edges it has.
    pub edges: u64,
    /// What its demand comes to, if it has that.
    pub freight: Option<Freight>,
}

/// An edge whose score changes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Shift {
    /// As in a [`RankedEdge`].
    pub ends: [u64; 2],
    /// Its score before and after.
    pub scores: [f64; 2],
}

/// The answer to a [`WhatIf`].
#[derive(Clone, Debug, PartialEq)]
pub struct Comparison {
    /// The graph before and after.
    pub versions: [Version; 2],
    /// It is [`Method::Sources`] if only some vertices were sources.
    pub method: Method,
    /// The edges whose scores rise most, and those whose scores fall most. The greatest change comes first.
    pub shifts: [Vec<Shift>; 2],
}

/// A question that is being handed its graph.
pub struct WhatIf {
    intake: Intake,
    ways: Ways,
    has_demand: bool,
    effort: Effort,
    memory: Memory,
}

impl WhatIf {
    /// The tables of the views that it needs.
    pub const TABLES: [u8; 3] = [EDGES_TABLE, CLOSED_TABLE, DEMAND_TABLE];
    /// The most updates that it takes.
    pub const UPDATES_MAX: usize = 1_000;
    /// What those take, with the edges that they name.
    const OWN_BYTES: usize = 256 * Self::UPDATES_MAX;

    /// For `updates` to a graph of `measure`. It keeps to `bytes` of memory, if that is a mebibyte or more.
    pub fn new(measure: &Betweenness, updates: Vec<Update>, scratch: Arc<dyn Scratch>, bytes: usize) -> Result<Self> {
        let (layout, memory) = (measure.layout, Memory::new(scratch, bytes.saturating_sub(Self::OWN_BYTES)));
        let intake = Intake::new(layout, updates, &memory)?;
        Ok(Self { intake, ways: layout.ways, has_demand: layout.has_demand, effort: layout.effort, memory })
    }

    /// Takes some entries of the [tables](Self::TABLES), in any order.
    pub fn take(&mut self, entries: &[Change]) -> Result<()> {
        entries.iter().try_for_each(|&entry| self.intake.take(entry))
    }

    /// The answer, with up to `count` edges in each list.
    pub fn compare(self, count: usize) -> Result<Comparison> {
        let Self { intake, ways, has_demand, effort, memory } = self;
        let mut sides = intake.into_sides(&memory)?;
        let (vertices, edges) = (sides.vertex_count as u64, sides.edge_count as u64);
        let affordable = (effort.visits_per_cell / (vertices + 2 * edges).max(1)).max(effort.sources_min);
        let is_small = sides.versions.iter().all(|it| it.vertices <= EXACT_VERTICES_MAX);
        let is_exact = has_demand || is_small || affordable >= vertices;
        let source_count = if is_exact { vertices } else { affordable };
        let mut scores = |side| {
            let mut flows = Paged::<f64>::new(edges as usize, Access::Random, &memory, 15)?;
            let sources = Some(source_count as usize).filter(|_| !has_demand);
            let lifted =
                has_demand.then(|| route_in_memory(&mut sides, side, ways, &mut flows, &memory)).transpose()?;
            let freight =
                lifted.flatten().map_or_else(|| route(&mut sides, side, ways, sources, &mut flows, &memory), Ok)?;
            flows.refit(0)?;
            let version = &mut sides.versions[side];
            version.freight = has_demand.then_some(freight);
            let pairs = version.vertices * version.vertices.saturating_sub(1);
            let whole =
                if has_demand { freight.demand as f64 } else { pairs as f64 * source_count as f64 / vertices as f64 };
            Ok((flows, if whole > 0.0 { whole } else { 1.0 }))
        };
        let mut both = [scores(0)?, scores(1)?];
        let mut scores_of = |edge| {
            let [before, after] =
                both.each_mut().map(|(flows, whole)| flows.get(edge).map(|flow| rounded(flow / *whole)));
            Ok([before?, after?])
        };
        let shifts =
            [shifts(&mut sides, &mut scores_of, 1.0, count)?, shifts(&mut sides, &mut scores_of, -1.0, count)?];
        Ok(Comparison {
            versions: sides.versions,
            method: if is_exact { Method::Exact } else { Method::Sources },
            shifts,
        })
    }
}

/// Adds to `flows` what passes each edge on one `side`: of the demand, or else from so many `sources` to all vertices.
fn route(
    sides: &mut Sides,
    side: usize,
    ways: Ways,
    sources: Option<usize>,
    flows: &mut Paged<f64>,
    memory: &Memory,
) -> Result<Freight> {
    let (vertices, mut sorter) = (sides.vertex_count, Sorter::new(2 * sides.edge_count, ways, memory, 60)?);
    for edge in 0..sides.edge_count {
        let row = *sides.edges.get(edge)?;
        if row.weights[side] > 0 {
            sorter.join(row.ends, row.weights[side], EDGE + edge as u32)?;
        }
    }
    let mut router = Router::new(sorter.into_lists(vertices, Access::Random, memory)?, memory)?;
    let credit = |number: u32, amount| match number.checked_sub(EDGE) {
        Some(edge) => flows.get_mut(edge as usize).map(|flow| *flow += amount),
        None => Ok(()),
    };
    if let Some(count) = sources {
        let sources = evenly_spread(vertices as u64, Coin::new(0)).take(count);
        let to_all = |source| (0..vertices as u32).filter(move |&it| it != source).map(move |it| Ok([source, it, 1]));
        return router.run_all(sources.flat_map(to_all), credit);
    }
    let demands =
        (0..sides.demand_count).map(|at| sides.demands.get(at).map(|it| [it.ends[0], it.ends[1], it.weights[side]]));
    router.run_all(demands.filter(|demand| !matches!(demand, Ok([_, _, 0]))), credit)
}

/// The same for the demand, by a hierarchy. If that is given up, it has changed nothing.
fn route_in_memory(
    sides: &mut Sides,
    side: usize,
    ways: Ways,
    flows: &mut Paged<f64>,
    memory: &Memory,
) -> Result<Option<Freight>> {
    let lists_bytes = (sides.edge_count + sides.demand_count) * size_of::<[u32; 3]>();
    if lists_bytes + Hierarchy::<f64>::bytes_min(sides.vertex_count, sides.edge_count) > memory.part_bytes(100) {
        return Ok(None);
    }
    let _lease = memory.lease(lists_bytes, 100);
    let list = |rows: &mut Paged<Row>, count| {
        let mut list = Vec::with_capacity(count);
        rows.for_each(0..count, |Row { ends: [a, b], weights }| {
            list.push([a, b, weights[side]]);
            Ok(())
        })
        .map(|()| list)
    };
    let (roads, mut demands) =
        (list(&mut sides.edges, sides.edge_count)?, list(&mut sides.demands, sides.demand_count)?);
    demands.retain(|demand| demand[2] > 0);
    let edges = roads.iter().map(|&[a, b, length]| Edge::open([a, b], length));
    let Some(routed) = hierarchy::route(sides.vertex_count, edges.clone().flatten(), ways, demands, memory)? else {
        return Ok(None);
    };
    for (at, edge) in edges.enumerate() {
        *flows.get_mut(at)? = edge.map_or(0.0, |edge| routed.flows.edge(edge));
    }
    Ok(Some(routed.freight))
}

/// The `count` edges whose scores change most in the direction of `sign`.
fn shifts(
    sides: &mut Sides,
    mut scores_of: impl FnMut(usize) -> Result<[f64; 2]>,
    sign: f64,
    count: usize,
) -> Result<Vec<Shift>> {
    // The edges are numbered in the order of their ends, so equal changes go by those.
    let mut best = Best::new(count.min(RANKS_MAX) as u64, &Ties::default());
    for edge in 0..sides.edge_count {
        let [before, after] = scores_of(edge)?;
        if sign * (after - before) > NOISE * (before + after) {
            best.offer(RankedEdge { ends: [edge as u64, 0], score: sign * (after - before) });
        }
    }
    let shift = |RankedEdge { ends: [edge, _], .. }| {
        let [a, b] = sides.edges.get(edge as usize)?.ends.map(|end| sides.ids.get(end as usize).copied());
        Ok(Shift { ends: [a?, b?], scores: scores_of(edge as usize)? })
    };
    best.into_ranking().into_iter().map(shift).collect()
}
