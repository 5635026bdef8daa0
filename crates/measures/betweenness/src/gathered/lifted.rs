//! The flows between the samples by way of a [`Hierarchy`] of the core. They equal those of a search from each source.

use bytemuck::{Pod, Zeroable};
use roundhouse_model::FormatVersion;

use super::Core;
use super::brandes::Flows;
use super::strata::{Spread, Strata};
use crate::count::Count;
use crate::flow::Flow;
use crate::gathered::graph::Span;
use crate::hierarchy::{Edge, Hierarchy, Limits};
use crate::layout::Layout;
use crate::paged::{Memory, Result};

/// Every cell that takes part builds the whole hierarchy. So another does only for so many more pairs, which take about a second.
const PAIRS_PER_CELL: u64 = 48_000_000;

/// From so many cells on, each is done with its share of the searches as soon as it would be with a hierarchy. Fewer must share
/// the pairs to be as quick: one cell does for each so many of their square. See journal/betweenness-hierarchy.md.
const SEARCHING_CELLS_MIN: usize = 16;
const SQUARED_CELLS_PER_CELL: usize = 12;

/// What a cell says when it has tried.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Verdict {
    pub has_given_up: u64,
    pub spread: Spread,
}

/// How many cells share the pairs between about so many `samples`, unless searches are quicker.
pub(super) fn cell_count(samples: u64, Layout { cells, ways, .. }: Layout) -> Option<usize> {
    let count = (samples * samples / 4 * ways.count() as u64).div_ceil(PAIRS_PER_CELL) as usize;
    if FormatVersion::in_use() < FormatVersion(18) {
        return Some(count.clamp(1, cells));
    }
    (cells < SEARCHING_CELLS_MIN).then(|| count.max((cells * cells).div_ceil(SQUARED_CELLS_PER_CELL)).min(cells))
}

/// What a core of so many `vertices` and `edges` takes beside its hierarchy.
pub(super) fn beside_bytes(vertices: usize, edges: usize) -> usize {
    vertices * (4 * size_of::<u32>() + Strata::VERTEX_BYTES) + edges * (size_of::<Span>() + size_of::<Count>())
}

/// Whether the hierarchy of a core of so many `edges` may need more than `bytes`, so that the cell should first put its copy of
/// the graph on the disk. That of a small core is not worth it.
pub(super) fn is_cramped(edges: usize, bytes: usize) -> bool {
    const EDGES_MIN: usize = 20_000;
    const AMPLE_EDGE_BYTES: usize = 256;
    edges >= EDGES_MIN && bytes < edges * AMPLE_EDGE_BYTES
}

/// Sends from all sources to this cell's part of the targets, if it is one of `cells` and needs no more than `bytes` for that.
pub(super) fn flows(
    core: &Core,
    strata: &Strata,
    Layout { me, ways, .. }: Layout,
    cells: usize,
    bytes: usize,
    memory: &Memory,
) -> Result<Option<Flows>> {
    let Some((spans, counts)) = core.spans.as_slice().zip(core.counts.as_slice()) else { return Ok(None) };
    let edges = spans.iter().zip(counts).map(|(&Span { ends, length }, count)| Edge {
        ends,
        length,
        paths: count.or_infinite(),
    });
    let (masses, limits) = (&core.masses, Limits::of(spans.len(), bytes));
    let Some(mut hierarchy) = Hierarchy::new(masses.len(), edges.clone(), ways, limits) else { return Ok(None) };

    let (mut sources, mut targets) = (Vec::from_iter(0..strata.count as u32), Vec::with_capacity(masses.len()));
    targets.extend((0..masses.len() as u32).filter(|&vertex| masses[vertex as usize] > 0));
    targets.sort_unstable_by_key(|&vertex| hierarchy.rank(vertex));
    sources.sort_unstable_by_key(|&at| hierarchy.rank(strata.source(at as usize)));
    let own = &targets[me * targets.len() / cells..(me + 1) * targets.len() / cells];
    let source = |turn: usize| {
        let at = sources[turn] as usize;
        (strata.source(at), strata.unit(at).times(1.0 / ways.count() as f64))
    };
    for way in ways.each() {
        let targets = (own, |target: u32| masses[target as usize]);
        if hierarchy.send_to_all((sources.len(), source), targets, way, || memory.ensure_wanted())?.is_none() {
            return Ok(None);
        }
    }

    let settled = hierarchy.settle();
    if settled.free_bytes() < spans.len() * size_of::<Flow>() + size_of::<Flow>() * masses.len() {
        return Ok(None);
    }
    let mut flows = Flows::new(masses.len(), spans.len(), memory)?;
    flows.vertices.iter_mut().zip(0..).for_each(|(flow, vertex)| *flow = settled.vertex(vertex));
    edges.enumerate().try_for_each(|(at, edge)| flows.edges.get_mut(at).map(|flow| *flow = settled.edge(edge)))?;
    Ok(Some(flows))
}
