//! Round compression for shortest paths: every cell gathers the whole core, and follows its share of the sources across
//! thousands of hops without a word to the others. Three rounds: the core out, the flows back, the best to one cell.

mod brandes;
mod graph;
mod strata;

use std::collections::BTreeMap;

use bytemuck::{Pod, Zeroable};

use self::brandes::{Flows, Search};
use self::graph::{Graph, Span};
use self::strata::{Spread, Strata, pair_count};
use crate::Method;
use crate::allowance::Allowance;
use crate::census::{Censuses, Part};
use crate::count::Count;
use crate::estimate::Estimate;
use crate::flow::{Errors, Flow, Peaks};
use crate::layout::Layout;
use crate::link::Link;
use crate::paged::Result;
use crate::ranking::Best;
use crate::regions::{Listed, Regions, Shortcut};

/// The most that the tree from ids to numbers takes for a vertex. In a hash table, chosen ids could all collide.
const NUMBERING_BYTES: usize = 40;

/// The window of each of the three rounds.
pub(crate) struct Windows {
    core_bytes: usize,
    flows_bytes: usize,
    best_bytes: usize,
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
    /// Of the whole graph, eliminated ones included.
    vertices: u64,
    /// Where each cell's vertices and edges begin in the core, and at last its size.
    starts: Vec<Part>,
    /// The most that any cell takes to pass the flows down through its regions.
    expansion_bytes: usize,
}

impl Gathering {
    pub fn new(layout: Layout, censuses: &Censuses) -> Self {
        let (starts, expansion_bytes) = (censuses.starts(|cell| cell.core), censuses.max(|cell| cell.expansion_bytes));
        Self { layout, vertices: censuses.vertices(), starts, expansion_bytes }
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
    pub fn windows(&self, allowance: Allowance) -> Option<Windows> {
        let (cells, vertices, edges) = (self.layout.cells, self.total().vertices as usize, self.total().edges as usize);
        let (graph_bytes, flows_bytes) = (Graph::bytes(vertices, edges), self.total().size() * size_of::<Flow>());
        let sums_bytes = (0..cells).map(|cell| self.flow_count(cell)).max().unwrap_or(0) * size_of::<Flow>();
        let arriving_bytes = vertices * (NUMBERING_BYTES + 4) + edges * (size_of::<Span>() + size_of::<Count>());
        let allowance = allowance.less(vertices * size_of::<u32>());
        if !allowance.fits(graph_bytes + vertices * (Search::VERTEX_BYTES + Strata::VERTEX_BYTES) + flows_bytes) {
            return None;
        }
        Some(Windows {
            core_bytes: allowance.inbox_beside(arriving_bytes, cells)?,
            flows_bytes: allowance.window_beside((flows_bytes + sums_bytes).max(self.expansion_bytes))?,
            best_bytes: allowance.inbox_beside(0, cells)?,
        })
    }

    /// Searches the core, of which this cell has the vertices `listed` and the edges of `regions`.
    pub async fn run(
        &self,
        link: &mut Link,
        windows: Windows,
        regions: &mut Regions,
        listed: &[Listed],
    ) -> Result<Estimate> {
        link.set_window(windows.core_bytes);
        let (graph, numbers) = self.gather(link, listed, regions.core_edges()).await;
        let (flows, spread) = self.search(graph, &numbers, regions.cut.batch);
        link.set_window(windows.flows_bytes);
        let own_flows = self.return_flows(link, flows, numbers).await;

        let (mut best, mut peaks, mut errors) = (Best::new(self.vertices), Peaks::default(), Errors::default());
        let mut credit = |vertex: u64, flow: &Flow| {
            let score = flow.pairs / pair_count(self.vertices);
            best.offer(vertex, score);
            errors.note(score, flow);
            peaks.note(flow.noise);
        };
        let (vertex_flows, edge_flows) = own_flows.split_at(listed.len());
        listed.iter().zip(vertex_flows).for_each(|(vertex, flow)| credit(vertex.id, flow));
        regions.expand(edge_flows, &mut credit)?;
        drop(own_flows);
        link.set_window(windows.best_bytes);
        link.post(Findings { peaks, errors, best_score: best.score_max() });
        let ranking = best.merge(link).await;
        let findings: Vec<Findings> = link.notices();
        let error_bound = spread.error_bound(self.vertices, Peaks::ceiling(findings.iter().map(|cell| cell.peaks)));
        let best_score = findings.iter().map(|cell| cell.best_score).fold(0.0, f64::max);
        let relative_error = Errors::at_last_rank(findings.iter().map(|cell| cell.errors));
        Ok(Estimate {
            ranking,
            method: Method::Contraction,
            samples: spread.sources,
            error_bound,
            best_score,
            relative_error,
        })
    }

    /// Returns the graph, and the number in it of each listed vertex, cell after cell.
    async fn gather(&self, link: &mut Link, listed: &[Listed], edges: &[Shortcut]) -> (Graph, Vec<u32>) {
        let (vertex_count, edge_count) = (self.total().vertices as usize, self.total().edges as usize);
        let (mut spans, mut counts) = (vec![Span::default(); edge_count], vec![Count::ZERO; edge_count]);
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
                (spans[*edge as usize], counts[*edge as usize]) = (Span { ends, length }, count);
                *edge += 1;
            }
        })
        .await;
        drop(known);
        (Graph::new(spans, counts, masses), numbers)
    }

    /// Follows this cell's share of the sources, which are drawn for the order that was made at `batch`.
    fn search(&self, mut graph: Graph, numbers: &[u32], batch: u64) -> (Flows, Spread) {
        let (Layout { me, cells, .. }, core_size) = (self.layout, self.total().size() as u64);
        let strata = Strata::new(numbers, &mut graph.masses, core_size, self.layout, batch);
        let (mut flows, mut search) = (Flows::new(&graph), Search::new(&graph));
        for at in me * strata.count / cells..(me + 1) * strata.count / cells {
            search.run(strata.source(at), &strata.unit(at), &mut flows);
        }
        (flows, strata.spread(self.vertices))
    }

    /// Adds up all cells' flows for what this one gave: its vertices, and then its edges.
    async fn return_flows(&self, link: &mut Link, flows: Flows, numbers: Vec<u32>) -> Vec<Flow> {
        let stream_for = |owner: usize| {
            let (start, end) = (self.starts[owner], self.starts[owner + 1]);
            let vertices = numbers[start.vertices as usize..end.vertices as usize].iter();
            let edges = &flows.edges[start.edges as usize..end.edges as usize];
            vertices.map(|&vertex| flows.vertices[vertex as usize]).chain(edges.iter().copied())
        };
        let mut sums = vec![Flow::default(); self.flow_count(link.me)];
        link.scatter(stream_for, |at, flow| sums[at].add(&flow, 1.0)).await;
        sums
    }
}
