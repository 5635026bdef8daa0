//! Brandes's algorithm (2001) on one cell, for a graph whose edges stand for several paths and whose vertices for
//! several targets.

use super::graph::Graph;
use crate::count::Count;
use crate::flow::Flow;
use crate::queue::Queue;

const UNREACHED: u64 = u64::MAX;

/// The vertex before another on a shortest path, and the edge between them.
#[derive(Clone, Copy, PartialEq)]
struct Parent {
    vertex: u32,
    edge: u32,
}

/// In place of a parent: there are several, which are found by looking at the neighbours again.
const TIED: Parent = Parent { vertex: u32::MAX, edge: 0 };

/// What all searches have added up.
pub(super) struct Flows {
    pub vertices: Vec<Flow>,
    pub edges: Vec<Flow>,
}

/// The lists of a search, kept from one source to the next.
pub(super) struct Search<'a> {
    graph: &'a Graph,
    distances: Vec<u64>,
    parents: Vec<Parent>,
    paths: Vec<Count>,
    /// The targets beyond each vertex, each counted by the share of its paths that pass there.
    beyond: Vec<f64>,
    settled: Vec<u32>,
    queue: Queue,
}

impl Flows {
    pub fn new(graph: &Graph) -> Self {
        Self { vertices: vec![Flow::default(); graph.masses.len()], edges: vec![Flow::default(); graph.counts.len()] }
    }
}

impl<'a> Search<'a> {
    /// What its lists take.
    pub const VERTEX_BYTES: usize = 40 + Queue::VERTEX_BYTES;

    pub fn new(graph: &'a Graph) -> Self {
        let count = graph.masses.len();
        Self {
            graph,
            distances: vec![UNREACHED; count],
            parents: vec![TIED; count],
            paths: vec![Count::ZERO; count],
            beyond: vec![0.0; count],
            settled: Vec::with_capacity(count),
            queue: Queue::new(count),
        }
    }

    /// Adds `unit` to `flows` for each target whose paths from `source` pass there, in proportion to those paths.
    pub fn run(&mut self, source: u32, unit: &Flow, flows: &mut Flows) {
        // The numbers of paths matter only for sharing out between tied parents, and most road networks have few ties.
        let last_tie = self.descend(source);
        self.count_paths(last_tie);
        let Self { graph, distances, parents, paths, beyond, settled, .. } = self;
        for &vertex in settled[1..].iter().rev() {
            let vertex = vertex as usize;
            let passing = std::mem::take(&mut beyond[vertex]);
            let carried = passing + f64::from(graph.masses[vertex]);
            if carried == 0.0 {
                continue;
            }
            flows.vertices[vertex].add(unit, passing);
            let mut hand_up = |parent: Parent, targets: f64| {
                beyond[parent.vertex as usize] += targets;
                flows.edges[parent.edge as usize].add(unit, targets);
            };
            match parents[vertex] {
                TIED => tied_parents(graph, distances, vertex)
                    .for_each(|it| hand_up(it, carried * paths_over(graph, paths, it).share_of(paths[vertex]))),
                parent => hand_up(parent, carried),
            }
        }
        beyond[source as usize] = 0.0;
        settled.drain(..).for_each(|vertex| distances[vertex as usize] = UNREACHED);
    }

    /// Dijkstra's algorithm. Returns the place in `settled` of the last vertex with tied parents, or zero.
    fn descend(&mut self, source: u32) -> usize {
        let (Self { graph, distances, parents, settled, queue, .. }, mut last_tie) = (self, 0);
        distances[source as usize] = 0;
        queue.offer(source, 0);
        while let Some((vertex, distance)) = queue.pop() {
            if parents[vertex as usize] == TIED {
                last_tie = settled.len();
            }
            settled.push(vertex);
            for hop in graph.hops(vertex as usize) {
                let (to, offered) = (hop.to as usize, distance + hop.length);
                if offered < distances[to] {
                    (distances[to], parents[to]) = (offered, Parent { vertex, edge: hop.edge });
                    queue.offer(hop.to, offered);
                } else if offered == distances[to] {
                    parents[to] = TIED;
                }
            }
        }
        last_tie
    }

    /// Counts the shortest paths to the settled vertices through the place `last`.
    fn count_paths(&mut self, last: usize) {
        let Self { graph, distances, parents, paths, settled, .. } = self;
        paths[settled[0] as usize] = Count::ONE;
        for &vertex in &settled[1..=last] {
            paths[vertex as usize] = match parents[vertex as usize] {
                TIED => tied_parents(graph, distances, vertex as usize)
                    .fold(Count::ZERO, |sum, parent| sum + paths_over(graph, paths, parent)),
                parent => paths_over(graph, paths, parent),
            };
        }
    }
}

#[inline]
fn tied_parents(graph: &Graph, distances: &[u64], vertex: usize) -> impl Iterator<Item = Parent> {
    let hops = graph.hops(vertex).iter();
    let tight = hops.filter(move |hop| distances[hop.to as usize].saturating_add(hop.length) == distances[vertex]);
    tight.map(|hop| Parent { vertex: hop.to, edge: hop.edge })
}

#[inline]
fn paths_over(graph: &Graph, paths: &[Count], parent: Parent) -> Count {
    paths[parent.vertex as usize] * graph.counts[parent.edge as usize]
}
