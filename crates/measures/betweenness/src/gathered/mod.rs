//! Round compression for shortest paths: every cell gathers the whole core, and follows its share of the sources across
//! thousands of hops without a word to the others. Three rounds: the core out, the flows back, the best to one cell.
//!
//! A hierarchy of the core gives the same flows for a third of the work or less, so that is [tried first](lifted), unless the cells are many.

mod brandes;
mod graph;
mod lifted;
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
use self::lifted::Verdict;
use self::strata::{Spread, Strata, pair_count};
use self::sweep::Sweep;
use crate::Method;
use crate::allowance::Allowance;
use crate::census::{Censuses, Part};
use crate::count::Count;
use crate::estimate::Estimate;
use crate::flow::{Errors, Flow, Peaks};
use crate::hierarchy::Hierarchy;
use crate::layout::Layout;
use crate::link::Link;
use crate::paged::{Access, Memory, Paged, Result, Spill, VISITS_PER_TRANSFER};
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
    /// What is left for a hierarchy, if that is worth trying.
    hierarchy_bytes: Option<usize>,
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

/// The core as it has arrived.
struct Core {
    spans: Paged<Span>,
    counts: Paged<Count>,
    masses: Vec<u32>,
    /// The number of each listed vertex, cell after cell.
    numbers: Vec<u32>,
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
        let hierarchy_bytes = Some(allowance.less(lifted::beside_bytes(vertices, edges)).free_bytes())
            .filter(|&bytes| bytes >= Hierarchy::<Flow>::bytes_min(vertices, edges));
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
        let hierarchy_bytes = hierarchy_bytes.filter(|_| cache_bytes.is_none());
        Some(Windows { cache_bytes, sweep_bytes, hierarchy_bytes, core_bytes, flows_bytes, best_bytes, scores_bytes })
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
        let (own_flows, spread) = match self.lift(link, &windows, &scratch, regions, listed).await? {
            Some(found) => found,
            None => self.search_each(link, &windows, &scratch, regions, listed).await?,
        };

        let memory = Memory::new(scratch, windows.scores_bytes);
        let members = listed.iter().map(|vertex| u64::from(vertex.mass)).sum();
        let members = Part { vertices: members, edges: regions.road_count().unwrap_or(self.graph.edges) };
        let (mut found, mut outcome) = (Found::new(self.graph, members, &self.ties, &memory)?, Ok(()));
        let (mut peaks, mut errors) = (Peaks::default(), Errors::default());
        let mut credit = |passed: Passed, flow: &Flow| {
            let (score, margin) =
                (flow.pairs / pair_count(self.graph.vertices), spread.margin(self.graph.vertices, flow));
            peaks.note(flow.noise);
            match passed {
                Passed::Edge(ends) => outcome = outcome.and_then(|()| found.note_edge(ends, score, margin)),
                Passed::Vertex(vertex) => {
                    errors.note(score, flow);
                    outcome = outcome.and_then(|()| found.note_vertex(vertex, score, margin));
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

    /// The flows of this cell's part of the core, by a hierarchy, unless any cell gives that up.
    async fn lift(
        &self,
        link: &mut Link,
        windows: &Windows,
        scratch: &Arc<dyn Scratch>,
        regions: &mut Regions,
        listed: &[Listed],
    ) -> Result<Option<(Vec<Flow>, Spread)>> {
        let cells = lifted::cell_count(u64::from(regions.cut.strata) * self.layout.cells as u64, self.layout);
        let Some((bytes, cells)) = windows.hierarchy_bytes.zip(cells) else { return Ok(None) };
        let memory = Memory::new(scratch.clone(), usize::MAX / 100);
        link.set_window(windows.core_bytes);
        let mut core = self.gather(link, cells, listed, regions.core_edges(), &memory).await?;
        let (mut verdict, mut flows, mut parking) = (Verdict::zeroed(), None, None);
        if link.me < cells {
            let mut bytes = bytes;
            if regions.cut.spills == 0 && lifted::is_cramped(core.spans.len(), bytes) {
                bytes += regions.parked_bytes();
                regions.park(parking.insert(Spill::new(scratch.clone())?))?;
            }
            let strata = self.strata(&core.numbers, &mut core.masses, regions.cut.batch, 0);
            flows = lifted::flows(&core, &strata, self.layout, cells, bytes, &memory)?;
            verdict = Verdict { has_given_up: flows.is_none().into(), spread: strata.spread(self.graph.vertices) };
        }
        let Core { numbers, .. } = { core };
        parking.into_iter().try_for_each(|mut file| regions.unpark(&mut file))?;
        link.set_window(windows.flows_bytes);
        link.post(verdict);
        let own_flows = self.return_flows(link, flows, numbers).await?;
        let verdicts: Vec<Verdict> = link.notices();
        Ok(verdicts.iter().all(|cell| cell.has_given_up == 0).then_some((own_flows, verdicts[0].spread)))
    }

    /// The same by a search from each source. Every cell has its share of those.
    async fn search_each(
        &self,
        link: &mut Link,
        windows: &Windows,
        scratch: &Arc<dyn Scratch>,
        regions: &Regions,
        listed: &[Listed],
    ) -> Result<(Vec<Flow>, Spread)> {
        let Layout { me, cells, ways, .. } = self.layout;
        let memory = Memory::new(scratch.clone(), windows.cache_bytes.unwrap_or(usize::MAX / 100));
        // A source moves each page that is not cached about three times. Only one counts as work, so that a cell that is
        // short of memory gives up more time than sources.
        let uncached_bytes = windows.cache_bytes.map_or(0, |bytes| self.edges_bytes() - bytes);
        let disk_visits = (uncached_bytes / Access::Random as usize) as u64 * VISITS_PER_TRANSFER;
        link.set_window(windows.core_bytes);
        let Core { spans, counts, masses, numbers } =
            self.gather(link, cells, listed, regions.core_edges(), &memory).await?;
        let (flows, spread) = {
            let (vertex_count, edge_count) = (numbers.len(), counts.len());
            let mut graph = Graph::new(spans, counts, masses, ways, &memory)?;
            let sweep = Sweep::new(vertex_count, edge_count, ways, &Memory::new(scratch.clone(), windows.sweep_bytes))?;
            let strata = self.strata(&numbers, &mut graph.masses, regions.cut.batch, disk_visits);
            let (mut flows, mut search) = (Flows::new(vertex_count, edge_count, &memory)?, Search::new(graph, sweep));
            for way in ways.each() {
                for at in me * strata.count / cells..(me + 1) * strata.count / cells {
                    memory.ensure_wanted()?;
                    search.run(
                        strata.source(at),
                        way,
                        &strata.unit(at).times(1.0 / ways.count() as f64),
                        &mut flows,
                    )?;
                }
            }
            (flows, strata.spread(self.graph.vertices))
        };
        link.set_window(windows.flows_bytes);
        Ok((self.return_flows(link, Some(flows), numbers).await?, spread))
    }

    /// Sends the core to the first so many `cells`. The others get an empty one.
    async fn gather(
        &self,
        link: &mut Link,
        cells: usize,
        listed: &[Listed],
        edges: &[Shortcut],
        memory: &Memory,
    ) -> Result<Core> {
        let own = if link.me < cells { self.total() } else { Part::default() };
        let (vertex_count, edge_count) = (own.vertices as usize, own.edges as usize);
        let mut spans = Paged::new(edge_count, Access::Random, memory, 15)?;
        let (mut counts, mut outcome) = (Paged::new(edge_count, Access::Random, memory, 15)?, Ok(()));
        let (mut numbers, mut masses) = (vec![0; vertex_count], vec![0; vertex_count]);
        let mut known = BTreeMap::new();
        let mut next = self.starts.clone();

        // A vertex travels as a loop whose length is its mass, so that all goes in one stream.
        let loops = listed.iter().map(|vertex| Shortcut::of_edge(vertex.id, vertex.id, vertex.mass));
        let records = loops.chain(edges.iter().copied());
        link.multicast(0..cells, records, |sender, Shortcut { ends, length, count }| {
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
        outcome.map(|()| Core { spans, counts, masses, numbers })
    }

    /// The sources and the targets for the order that was made at `batch`.
    fn strata(&self, numbers: &[u32], masses: &mut [u32], batch: u64, disk_visits: u64) -> Strata {
        let Part { vertices, edges } = self.total();
        // A directed graph needs as many sources as its streets would without directions, and takes twice as long for them.
        Strata::new(
            numbers,
            masses,
            vertices + (edges + disk_visits) / self.layout.ways.count() as u64,
            self.layout,
            batch,
        )
    }

    /// Adds up all cells' flows for what this one gave: its vertices, and then its edges.
    async fn return_flows(&self, link: &mut Link, flows: Option<Flows>, numbers: Vec<u32>) -> Result<Vec<Flow>> {
        let (vertex_flows, edge_flows) = flows.map(|flows| (flows.vertices, flows.edges)).unzip();
        let (edge_flows, outcome) = (&Mutex::new(edge_flows), &Mutex::new(Ok(())));
        let edge_flow = move |edge: u64| {
            edge_flows.lock().as_mut()?.get(edge as usize).copied().map_err(|error| *outcome.lock() = Err(error)).ok()
        };
        let stream_for = |owner: usize| {
            let (start, end) = (self.starts[owner], self.starts[owner + 1]);
            let vertex_flow = |at: u64| Some(vertex_flows.as_ref()?[numbers[at as usize] as usize]);
            (start.vertices..end.vertices).map_while(vertex_flow).chain((start.edges..end.edges).map_while(edge_flow))
        };
        let mut sums = vec![Flow::default(); self.flow_count(link.me)];
        link.scatter(stream_for, |at, flow| sums[at].add(&flow, 1.0)).await;
        let outcome = *outcome.lock();
        outcome.map(|()| sums)
    }
}
