//! Round compression for shortest paths: every cell gathers the whole core, and follows its share of the sources across
//! thousands of hops without a word to the others. Three rounds: the core out, the flows back, the best to one cell.

use std::cmp::Ordering;

use bytemuck::{Pod, Zeroable};
use roundhouse_model::Coin;
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::brandes::{Flows, Search};
use super::graph::{Graph, Hop};
use super::{Estimate, pair_count, source_count};
use crate::flow::{Flow, Peaks};
use crate::layout::{Layout, Purpose};
use crate::link::Link;
use crate::ranking::Best;
use crate::regions::{Listed, Regions, Shortcut};
use crate::room::Allowance;

/// What the table from ids to numbers takes for a vertex, just after it has doubled.
const NUMBERING_BYTES: usize = 40;

/// The edges that one cell gives.
pub(crate) type Edges<'a> = Box<dyn Iterator<Item = Shortcut> + Send + 'a>;

/// How much of the gathered graph comes from one cell.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Part {
    pub vertices: u64,
    pub edges: u64,
}

/// One search of a gathered graph.
pub(crate) struct Gathering<'a> {
    pub layout: Layout,
    pub batch: u64,
    /// Of the whole graph, eliminated ones included.
    pub vertices: u64,
    pub parts: Vec<Part>,
    /// The regions that the graph is the core of, if it is one.
    pub regions: Option<&'a Regions>,
    /// The most that any cell takes to pass the flows down through its regions.
    pub expansion_bytes: usize,
}

/// A source, with the flow that it sends to a target of mass 1.
struct Source {
    vertex: u32,
    unit: Flow,
}

/// What the error bound needs to know of the sources.
struct Spread {
    sources: u64,
    targets: u64,
    /// The share of all ordered pairs that lie within the stratum of one source.
    coarseness: f64,
}

impl Gathering<'_> {
    pub fn total(&self) -> Part {
        let add =
            |sum: Part, part: &Part| Part { vertices: sum.vertices + part.vertices, edges: sum.edges + part.edges };
        self.parts.iter().fold(Part::default(), add)
    }

    /// The windows for the graph, the flows and the best vertices, if `allowance` is enough for all of it on any cell.
    ///
    /// The search takes the most, but exchanges nothing, so the windows may be wider than it would leave room for.
    fn windows(&self, allowance: Allowance) -> Option<[usize; 3]> {
        let (vertices, flows) = (self.total().vertices as usize, self.flow_count(&self.total()));
        let graph_bytes = Graph::bytes(vertices, self.total().edges as usize, flows - vertices);
        let own_flows = self.parts.iter().map(|part| self.flow_count(part)).max().unwrap_or(0);
        let allowance = allowance.less(vertices * size_of::<u32>());
        allowance.window_beside(graph_bytes + vertices * (Search::VERTEX_BYTES + 4) + flows * size_of::<Flow>())?;
        let back = allowance.window_beside(((flows + own_flows) * size_of::<Flow>()).max(self.expansion_bytes))?;
        let out = allowance.inbox_beside(graph_bytes + vertices * NUMBERING_BYTES, self.layout.cells)?;
        Some([out, back, allowance.inbox_beside(0, self.layout.cells)?])
    }

    fn flow_count(&self, part: &Part) -> usize {
        (part.vertices + if self.regions.is_some() { part.edges } else { 0 }) as usize
    }

    /// Where each cell's vertices and edges begin among all.
    fn starts(&self) -> Vec<Part> {
        let next = |start: &mut Part, part: &Part| {
            let end = Part { vertices: start.vertices + part.vertices, edges: start.edges + part.edges };
            Some(std::mem::replace(start, end))
        };
        self.parts.iter().scan(Part::default(), next).collect()
    }

    /// Searches the graph that this cell gives `listed` and `edges` to, unless that needs more than `allowance`.
    /// Each vertex must be listed by one cell.
    pub async fn run(
        &self,
        link: &mut Link,
        allowance: Allowance,
        listed: &[Listed],
        edges: Edges<'_>,
    ) -> Option<Estimate> {
        let [out_bytes, back_bytes, best_bytes] = self.windows(allowance)?;
        link.set_window(out_bytes);
        let (graph, numbers) = self.gather(link, listed, edges).await;
        let (flows, spread) = self.search(graph, &numbers);
        link.set_window(back_bytes);
        let own_flows = self.return_flows(link, flows, numbers).await;

        let (mut best, mut peaks) = (Best::new(self.vertices), Peaks::default());
        let mut credit = |vertex: u64, flow: &Flow| {
            best.offer(vertex, flow.pairs / pair_count(self.vertices));
            peaks.note(flow.noise);
        };
        let (vertex_flows, edge_flows) = own_flows.split_at(self.parts[link.me].vertices as usize);
        listed.iter().zip(vertex_flows).for_each(|(vertex, flow)| credit(vertex.id, flow));
        self.regions.into_iter().for_each(|regions| regions.expand(edge_flows, &mut credit));
        drop(own_flows);
        link.set_window(best_bytes);
        link.post(peaks);
        let ranking = best.merge(link).await;
        let error_bound = self.error_bound(&spread, Peaks::ceiling(&link.notices()));
        Some(Estimate { ranking, samples: spread.sources, error_bound })
    }

    fn error_bound(&self, spread: &Spread, noise: f64) -> f64 {
        if spread.sources == self.vertices {
            return 0.0;
        }
        // The noise is that of the sources alone. Where they are also the targets, each errs twice in the same way.
        let both_ends = if spread.targets == self.vertices {
            1.0
        } else {
            1.0 + (spread.sources as f64 / spread.targets as f64).sqrt()
        };
        // No noise shows the pairs within a stratum, or a small part of the graph that no sample fell in.
        (both_ends * noise / pair_count(self.vertices) + 2.0 * spread.coarseness).min(1.0)
    }

    /// Returns the graph, and the number in it of each listed vertex, cell after cell.
    async fn gather(&self, link: &mut Link, listed: &[Listed], edges: Edges<'_>) -> (Graph, Vec<u32>) {
        let (vertex_count, edge_count) = (self.total().vertices as usize, self.total().edges as usize);
        let mut graph = Graph::new(vertex_count, edge_count, self.flow_count(&self.total()) - vertex_count);
        let mut numbers = vec![0; vertex_count];
        let mut known = FxHashMap::with_capacity_and_hasher(vertex_count, FxBuildHasher);
        let mut next = self.starts();

        // A vertex travels as a loop whose length is its mass, so that all goes in one stream.
        let loops = listed.iter().map(|vertex| Shortcut::of_edge(vertex.id, vertex.id, vertex.mass));
        link.broadcast(loops.chain(edges), |sender, record: Shortcut| {
            let [a, b] = { record.ends }.map(|id| {
                let fresh = known.len() as u32;
                *known.entry(id).or_insert(fresh)
            });
            let Part { vertices: vertex, edges: edge } = &mut next[sender];
            if a == b {
                (numbers[*vertex as usize], graph.masses[a as usize]) = (a, record.length as u32);
                *vertex += 1;
            } else if self.regions.is_some() {
                (graph.lengths[*edge as usize], graph.counts[*edge as usize]) = (record.length, record.count);
                graph.push(a, Hop { to: b, edge: *edge as u32 });
                *edge += 1;
            } else {
                graph.push(a, Hop { to: b, edge: record.length as u32 });
            }
        })
        .await;
        drop(known);
        graph.index();
        (graph, numbers)
    }

    /// Follows this cell's share of the sources.
    fn search(&self, graph: Graph, numbers: &[u32]) -> (Flows, Spread) {
        let Layout { me, cells, .. } = self.layout;
        let mut targets = numbers.to_vec();
        targets.retain(|&vertex| graph.masses[vertex as usize] > 0);
        let affordable =
            self.layout.effort.visits_per_cell * cells as u64 / (self.total().vertices + self.total().edges);
        let count = (source_count(self.vertices, affordable) as usize).min(targets.len());
        // If there is no time for all samples to be sources, each run of them gives one, drawn by mass.
        let stratum = |at: usize| &targets[at * targets.len() / count..(at + 1) * targets.len() / count];
        let mass = |at: usize| stratum(at).iter().map(|&vertex| u64::from(graph.masses[vertex as usize])).sum::<u64>();
        let draw = |at: usize| {
            let mut ticket = self.coin(Purpose::Source).below(at as u64, mass(at)) as i64;
            let is_drawn = |vertex: &u32| {
                ticket -= i64::from(graph.masses[*vertex as usize]);
                ticket < 0
            };
            let vertex = stratum(at).iter().copied().find(is_drawn).expect("the ticket is below the mass");
            let other_mass = (at ^ 1 < count).then(|| mass(at ^ 1));
            Source { vertex, unit: self.unit(at, mass(at), other_mass) }
        };

        let (mut flows, mut search) = (Flows::new(&graph), Search::new(&graph));
        for Source { vertex, unit } in (me..count).step_by(cells).map(draw) {
            search.run(vertex, &unit, &mut flows);
        }
        let within = (0..count).map(|at| mass(at) as f64 * (mass(at) - 1) as f64).sum::<f64>();
        let coarseness = within / pair_count(self.vertices);
        (flows, Spread { sources: count as u64, targets: targets.len() as u64, coarseness })
    }

    /// The flow of source number `at`. It and its neighbour get opposite noise, as wide as their two errors together.
    fn unit(&self, at: usize, mass: u64, other_mass: Option<u64>) -> Flow {
        let size = other_mass.map_or(0.0, |other| ((mass * mass + other * other) as f32 / 2.0).sqrt());
        let signs = self.coin(Purpose::Noise).toss(at as u64 / 2);
        let noise = std::array::from_fn(|lane| match ((signs >> lane) & 1).cmp(&(at as u64 & 1)) {
            Ordering::Equal => size,
            _ => -size,
        });
        Flow { pairs: mass as f64, noise }
    }

    fn coin(&self, purpose: Purpose) -> Coin {
        self.layout.coin(purpose).with(self.batch)
    }

    /// Adds up all cells' flows for what this one gave: its vertices, and then its edges if they are shortcuts.
    async fn return_flows(&self, link: &mut Link, flows: Flows, numbers: Vec<u32>) -> Vec<Flow> {
        let starts = self.starts();
        let stream_for = |owner: usize| {
            let (start, part) = (starts[owner], self.parts[owner]);
            let vertices = numbers[start.vertices as usize..][..part.vertices as usize].iter();
            let edges = flows.edges.iter().skip(start.edges as usize).take(part.edges as usize);
            vertices.map(|&vertex| flows.vertices[vertex as usize]).chain(edges.copied())
        };
        let (mut sums, mut next) = (vec![Flow::default(); self.flow_count(&self.parts[link.me])], vec![0; link.cells]);
        link.scatter(stream_for, |sender, flow| {
            sums[next[sender]].add(&flow, 1.0);
            next[sender] += 1;
        })
        .await;
        sums
    }
}
