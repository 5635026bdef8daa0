//! Brandes's algorithm (2001) on one cell, for a graph whose edges stand for several paths and whose vertices for
//! several targets.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::graph::{Graph, Hop};
use crate::count::Count;
use crate::flow::Flow;

const UNREACHED: u64 = u64::MAX;
/// In place of a parent: there are several, which are found by looking at the neighbours again.
const TIED: Hop = Hop { to: u32::MAX, edge: 0 };

/// What all searches have added up. `edges` is empty if no edge hides a vertex.
pub(super) struct Flows {
    pub vertices: Vec<Flow>,
    pub edges: Vec<Flow>,
}

/// The lists of a search, kept from one source to the next.
pub(super) struct Search<'a> {
    graph: &'a Graph,
    distances: Vec<u64>,
    parents: Vec<Hop>,
    paths: Vec<Count>,
    /// The targets beyond each vertex, each counted by the share of its paths that pass there.
    beyond: Vec<f64>,
    settled: Vec<u32>,
    /// Distances with their vertices in the low bits. Stale entries are cleared out before it could grow.
    queue: BinaryHeap<Reverse<u128>>,
}

impl Flows {
    pub fn new(graph: &Graph) -> Self {
        Self { vertices: vec![Flow::default(); graph.masses.len()], edges: vec![Flow::default(); graph.counts.len()] }
    }
}

impl<'a> Search<'a> {
    /// What its lists take.
    pub const VERTEX_BYTES: usize = 60;

    pub fn new(graph: &'a Graph) -> Self {
        let count = graph.masses.len();
        Self {
            graph,
            distances: vec![UNREACHED; count],
            parents: vec![TIED; count],
            paths: vec![Count::ZERO; count],
            beyond: vec![0.0; count],
            settled: Vec::with_capacity(count),
            queue: BinaryHeap::with_capacity(count + count / 4 + 1),
        }
    }

    /// Adds `unit` to `flows` for each target whose paths from `source` pass there, in proportion to those paths.
    pub fn run(&mut self, source: u32, unit: &Flow, flows: &mut Flows) {
        self.descend(source);
        for &vertex in self.settled[1..].iter().rev() {
            let vertex = vertex as usize;
            let beyond = std::mem::take(&mut self.beyond[vertex]);
            let carried = beyond + f64::from(self.graph.masses[vertex]);
            if carried == 0.0 {
                continue;
            }
            flows.vertices[vertex].add(unit, beyond);
            let mut hand_up = |hop: Hop, targets: f64| {
                self.beyond[hop.to as usize] += targets;
                flows.edges.get_mut(hop.edge as usize).into_iter().for_each(|flow| flow.add(unit, targets));
            };
            if self.parents[vertex] != TIED {
                hand_up(self.parents[vertex], carried);
                continue;
            }
            for hop in tied_parents(self.graph, &self.distances, vertex) {
                hand_up(hop, carried * paths_over(self.graph, &self.paths, hop).share_of(self.paths[vertex]));
            }
        }
        self.beyond[source as usize] = 0.0;
        self.settled.drain(..).for_each(|vertex| self.distances[vertex as usize] = UNREACHED);
    }

    /// Dijkstra's algorithm, counting paths.
    fn descend(&mut self, source: u32) {
        let graph = self.graph;
        self.reach(source, 0);
        while let Some(Reverse(entry)) = self.queue.pop() {
            let (distance, vertex) = ((entry >> 32) as u64, entry as u32);
            if distance > self.distances[vertex as usize] {
                continue;
            }
            self.paths[vertex as usize] = match self.parents[vertex as usize] {
                _ if vertex == source => Count::ONE,
                TIED => tied_parents(graph, &self.distances, vertex as usize)
                    .fold(Count::ZERO, |sum, hop| sum + paths_over(graph, &self.paths, hop)),
                parent => paths_over(graph, &self.paths, parent),
            };
            self.settled.push(vertex);
            for &hop @ Hop { to, edge } in graph.hops(vertex as usize) {
                let (offered, known) = (distance + graph.length(hop), self.distances[to as usize]);
                if offered < known {
                    self.parents[to as usize] = Hop { to: vertex, edge };
                    self.reach(to, offered);
                } else if offered == known {
                    self.parents[to as usize] = TIED;
                }
            }
        }
    }

    #[inline]
    fn reach(&mut self, vertex: u32, distance: u64) {
        self.distances[vertex as usize] = distance;
        if self.queue.len() == self.queue.capacity() {
            self.queue.retain(|&Reverse(entry)| (entry >> 32) as u64 == self.distances[entry as u32 as usize]);
        }
        self.queue.push(Reverse(u128::from(distance) << 32 | u128::from(vertex)));
    }
}

/// The hops from a settled vertex to those before it on its shortest paths.
#[inline]
fn tied_parents(graph: &Graph, distances: &[u64], vertex: usize) -> impl Iterator<Item = Hop> {
    let leads_here =
        move |hop: &Hop| distances[hop.to as usize].saturating_add(graph.length(*hop)) == distances[vertex];
    graph.hops(vertex).iter().copied().filter(leads_here)
}

#[inline]
fn paths_over(graph: &Graph, paths: &[Count], parent: Hop) -> Count {
    let before = paths[parent.to as usize];
    graph.counts.get(parent.edge as usize).map_or(before, |&count| before * count)
}
