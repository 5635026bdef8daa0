//! Round compression for shortest paths: every cell gathers the whole core, and follows its share of the sources across
//! thousands of hops without a word to the others. Three rounds: the core out, the flows back, the best to one cell.

mod brandes;
mod graph;
mod strata;
mod sweep;
mod tree;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use parking_lot::Mutex;
use roundhouse_rounds::Scratch;

use self::brandes::{Flows, Search};
use self::graph::{Graph, Span};
use self::strata::{Spread, Strata, pair_count};
use self::sweep::Sweep;
use crate::Method;
use crate::allowance::Allowance;
use crate::census::{Censuses, Part};
use crate::count::Count;
use crate::estimate::Estimate;
use crate::flow::{Errors, Flow, Peaks};
use crate::layout::Layout;
use crate::link::Link;
use crate::paged::{Access, Memory, Paged, Result, VISITS_PER_TRANSFER};
use crate::ranking::Ties;
use crate::regions::{Listed, Passed, Regions, Shortcut};
use crate::room::Shape;
use crate::scores::Found;

/// The most that the tree from ids to numbers takes for a vertex. In a hash table, chosen ids could all collide.
const NUMBERING_BYTES: usize = 40;

/// A core goes partly to the disk only if this part of its edges stays in memory.
const EDGES_PER_CACHED_EDGE_MAX: usize = 16;

/// The window of each of the three rounds.
pub(crate) struct Windows {
    /// The memory for the edges, if that is not enough for all.
    cache_bytes: Option<usize>,
    /// What is left for a second copy of them.
    sweep_bytes: usize,
    core_bytes: usize,
    flows_bytes: usize,
    best_bytes: usize,
    /// The memory for the scores of all vertices, on their way to their homes.
    scores_bytes: usize,
}

/// What a cell has found among its own vertices.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Findings {
    peaks: Peaks,
    errors: Errors,
    best_score: f64,
}

/// One search of the core.
pub(crate) struct Gathering {
    layout: Layout,
    ties: Ties,
    /// The whole graph, and the part that this cell stores or is the home of.
    graph: Shape,
    stored: Part,
    /// Where each cell's vertices and edges begin in the core, and at last its size.
    starts: Vec<Part>,
    /// The most that any cell takes to pass the flows down through its regions.
    expansion_bytes: usize,
}

impl Gathering {
    pub fn new(layout: Layout, ties: Ties, censuses: &Censuses) -> Self {
        let (starts, expansion_bytes) = (censuses.starts(|cell| cell.core), censuses.max(|cell| cell.expansion_bytes));
        let stored = censuses.0[layout.me].stored;
        Self { layout, ties, graph: censuses.shape(), stored, starts, expansion_bytes }
    }

    fn total(&self) -> Part {
        self.starts[self.layout.cells]
    }

    fn flow_count(&self, cell: usize) -> usize {
        self.starts[cell + 1].size() - self.starts[cell].size()
    }

    /// The windows, if `allowance` is enough for all of it on any cell.
    ///
    /// The search takes the most, but exchanges nothing, so the windows may be wider than it would leave room for.
    pub fn windows(&self, allowance: Allowance, may_use_disk: bool) -> Option<Windows> {
        let (cells, vertices, edges) = (self.layout.cells, self.total().vertices as usize, self.total().edges as usize);
        let sums_bytes = (0..cells).map(|cell| self.flow_count(cell)).max().unwrap_or(0) * size_of::<Flow>();
        let allowance = allowance.less(vertices * size_of::<u32>());
        let vertex_bytes = Graph::vertex_bytes(self.layout.ways) + Search::VERTEX_BYTES + Strata::VERTEX_BYTES;
        let searching = allowance.less(vertices * (vertex_bytes + size_of::<Flow>()) + Sweep::EDGES_BYTES_MIN);
        let sweep_bytes = searching.less(self.edges_bytes()).free_bytes();
        let cache_bytes = (!searching.fits(self.edges_bytes())).then_some(searching.free_bytes());
        if cache_bytes
            .is_some_and(|bytes| !may_use_disk || bytes < self.edges_bytes() / EDGES_PER_CACHED_EDGE_MAX + (128 << 10))
        {
            return None;
        }
        let held_bytes = |edge_bytes: usize| cache_bytes.map_or(edges * edge_bytes, |bytes| bytes / 2);
        let arriving_bytes = vertices * (NUMBERING_BYTES + 4) + held_bytes(size_of::<Span>() + size_of::<Count>());
        let flows_bytes = vertices * size_of::<Flow>() + held_bytes(size_of::<Flow>());
        let core_bytes = allowance.inbox_beside(arriving_bytes, cells)?;
        let details_bytes = Found::details_bytes(self.graph);
        let flows_bytes =
            allowance.window_beside((flows_bytes + sums_bytes).max(self.expansion_bytes + details_bytes))?;
        let scores_bytes = (flows_bytes - allowance.narrowest_window_bytes().min(flows_bytes)) / 2;
        let best_bytes = allowance.window_beside(details_bytes + scores_bytes)?;
        Some(Windows { cache_bytes, sweep_bytes, core_bytes, flows_bytes, best_bytes, scores_bytes })
    }

    /// What the edges take during the search.
    fn edges_bytes(&self) -> usize {
        self.total().edges as usize * (Graph::EDGE_BYTES + size_of::<Flow>())
    }

    /// Searches the core, of which this cell has the vertices `listed` and the edges of `regions`.
    pub async fn run(
        &self,
        link: &mut Link,
        windows: Windows,
        scratch: Arc<dyn Scratch>,
        regions: &mut Regions,
        listed: &[Listed],
    ) -> Result<Estimate> {
        let memory = Memory::new(scratch.clone(), windows.cache_bytes.unwrap_or(usize::MAX / 100));
        // A source moves each page that is not cached about three times. Only one counts as work, so that a cell that is
        // short of memory gives up more time than sources.
        let uncached_bytes = windows.cache_bytes.map_or(0, |bytes| self.edges_bytes() - bytes);
        let disk_visits = (uncached_bytes / Access::Random as usize) as u64 * VISITS_PER_TRANSFER;
        link.set_window(windows.core_bytes);
        let (graph, numbers) = self.gather(link, listed, regions.core_edges(), &memory).await?;
        let sweep_memory = Memory::new(scratch.clone(), windows.sweep_bytes);
        let sweep = Sweep::new(numbers.len(), graph.counts.len(), self.layout.ways, &sweep_memory)?;
        let (flows, spread) = self.search(graph, sweep, &numbers, regions.cut.batch, disk_visits, &memory)?;
        link.set_window(windows.flows_bytes);
        let own_flows = self.return_flows(link, flows, numbers).await?;

        let memory = Memory::new(scratch, windows.scores_bytes);
        let members = listed.iter().map(|vertex| u64::from(vertex.mass)).sum();
        let members = Part { vertices: members, edges: regions.road_count().unwrap_or(self.graph.edges) };
        let (mut found, mut outcome) = (Found::new(self.graph, members, &self.ties, &memory)?, Ok(()));
        let (mut peaks, mut errors) = (Peaks::default(), Errors::default());
        let mut credit = |passed: Passed, flow: &Flow| {
            let score = flow.pairs / pair_count(self.graph.vertices);
            peaks.note(flow.noise);
            match passed {
                Passed::Edge(ends) => outcome = outcome.and_then(|()| found.note_edge(ends, score)),
                Passed::Vertex(vertex) => {
                    errors.note(score, flow);
                    outcome = outcome.and_then(|()| found.note_vertex(vertex, score));
                }
            }
        };
        let (vertex_flows, edge_flows) = own_flows.split_at(listed.len());
        listed.iter().zip(vertex_flows).for_each(|(vertex, flow)| credit(Passed::Vertex(vertex.id), flow));
        regions.expand(edge_flows, &mut credit).and(outcome)?;
        drop(own_flows);
        link.set_window(windows.best_bytes);
        link.post(Findings { peaks, errors, best_score: found.score_max() });
        let scores = found.merge_and_spread(link, &self.layout, self.stored, &memory).await?;
        let findings: Vec<Findings> = link.notices();
        let error_bound =
            spread.error_bound(self.graph.vertices, Peaks::ceiling(findings.iter().map(|cell| cell.peaks)));
        let best_score = findings.iter().map(|cell| cell.best_score).fold(0.0, f64::max);
        let relative_error = Errors::at_last_rank(findings.iter().map(|cell| cell.errors));
        Ok(Estimate {
            scores,
            method: Method::Contraction,
            samples: spread.sources,
            error_bound,
            best_score,
            relative_error,
        })
    }

    /// Returns the graph, and the number in it of each listed vertex, cell after cell.
    async fn gather(
        &self,
        link: &mut Link,
        listed: &[Listed],
        edges: &[Shortcut],
        memory: &Memory,
    ) -> Result<(Graph, Vec<u32>)> {
        let (vertex_count, edge_count) = (self.total().vertices as usize, self.total().edges as usize);
        let mut spans = Paged::new(edge_count, Access::Random, memory, 15)?;
        let (mut counts, mut outcome) = (Paged::new(edge_count, Access::Random, memory, 15)?, Ok(()));
        let (mut numbers, mut masses) = (vec![0; vertex_count], vec![0; vertex_count]);
        let mut known = BTreeMap::new();
        let mut next = self.starts.clone();

        // A vertex travels as a loop whose length is its mass, so that all goes in one stream.
        let loops = listed.iter().map(|vertex| Shortcut::of_edge(vertex.id, vertex.id, vertex.mass));
        let records = loops.chain(edges.iter().copied());
        link.broadcast(records, |sender, Shortcut { ends, length, count }| {
            let ends = ends.map(|id| {
                let fresh = known.len() as u32;
                *known.entry(id).or_insert(fresh)
            });
            let Part { vertices: vertex, edges: edge } = &mut next[sender];
            if ends[0] == ends[1] {
                (numbers[*vertex as usize], masses[ends[0] as usize]) = (ends[0], length as u32);
                *vertex += 1;
            } else {
                outcome = outcome.and_then(|()| {
                    (*spans.get_mut(*edge as usize)?, *counts.get_mut(*edge as usize)?) =
                        (Span { ends, length }, count);
                    Ok(())
                });
                *edge += 1;
            }
        })
        .await;
        drop(known);
        outcome?;
        Ok((Graph::new(spans, counts, masses, self.layout.ways, memory)?, numbers))
    }

    /// Follows this cell's share of the sources, which are drawn for the order that was made at `batch`.
    fn search(
        &self,
        mut graph: Graph,
        sweep: Sweep,
        numbers: &[u32],
        batch: u64,
        disk_visits: u64,
        memory: &Memory,
    ) -> Result<(Flows, Spread)> {
        let (Layout { me, cells, ways, .. }, Part { vertices, edges }) = (self.layout, self.total());
        // A directed graph needs as many sources as its streets would without directions, and takes twice as long for them.
        let core_size = vertices + (edges + disk_visits) / ways.count() as u64;
        let strata = Strata::new(numbers, &mut graph.masses, core_size, self.layout, batch);
        let (mut flows, mut search) = (Flows::new(&graph, memory)?, Search::new(graph, sweep));
        for way in ways.each() {
            for at in me * strata.count / cells..(me + 1) * strata.count / cells {
                memory.ensure_wanted()?;
                search.run(strata.source(at), way, &strata.unit(at).times(1.0 / ways.count() as f64), &mut flows)?;
            }
        }
        Ok((flows, strata.spread(self.graph.vertices)))
    }

    /// Adds up all cells' flows for what this one gave: its vertices, and then its edges.
    async fn return_flows(&self, link: &mut Link, flows: Flows, numbers: Vec<u32>) -> Result<Vec<Flow>> {
        let (edge_flows, outcome) = (&Mutex::new(flows.edges), &Mutex::new(Ok(())));
        let edge_flow = move |edge: u64| {
            edge_flows.lock().get(edge as usize).copied().map_err(|error| *outcome.lock() = Err(error)).ok()
        };
        let stream_for = |owner: usize| {
            let (start, end) = (self.starts[owner], self.starts[owner + 1]);
            let vertices = numbers[start.vertices as usize..end.vertices as usize].iter();
            vertices.map(|&vertex| flows.vertices[vertex as usize]).chain((start.edges..end.edges).map_while(edge_flow))
        };
        let mut sums = vec![Flow::default(); self.flow_count(link.me)];
        link.scatter(stream_for, |at, flow| sums[at].add(&flow, 1.0)).await;
        let outcome = *outcome.lock();
        outcome.map(|()| sums)
    }
}
