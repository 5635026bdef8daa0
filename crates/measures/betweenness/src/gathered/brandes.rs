//! Brandes's algorithm (2001) on one cell, for a graph whose edges stand for several paths and whose vertices for
//! several targets.

use super::graph::{Graph, Lists};
use crate::count::Count;
use crate::flow::Flow;
use crate::paged::{Access, Memory, Paged, Result};
use crate::queue::Queue;
use crate::way::Way;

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
    pub edges: Paged<Flow>,
}

/// The lists of a search, kept from one source to the next.
pub(super) struct Search {
    graph: Graph,
    distances: Vec<u64>,
    parents: Vec<Parent>,
    paths: Vec<Count>,
    /// The targets beyond each vertex, each counted by the share of its paths that pass there.
    beyond: Vec<f64>,
    settled: Vec<u32>,
    queue: Queue,
}

impl Flows {
    pub fn new(graph: &Graph, memory: &Memory) -> Result<Self> {
        let edges = Paged::new(graph.counts.len(), Access::Random, memory, 100)?;
        Ok(Self { vertices: vec![Flow::default(); graph.masses.len()], edges })
    }
}

impl Search {
    /// What its lists take.
    pub const VERTEX_BYTES: usize = 40 + Queue::VERTEX_BYTES;

    pub fn new(graph: Graph) -> Self {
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
    pub fn run(&mut self, source: u32, way: Way, unit: &Flow, flows: &mut Flows) -> Result<()> {
        // The numbers of paths matter only for sharing out between tied parents, and most road networks have few ties.
        let last_tie = self.descend(source, way)?;
        self.count_paths(last_tie, way)?;
        let Self { graph: Graph { lists, counts, masses }, distances, parents, paths, beyond, settled, .. } = self;
        for &vertex in settled[1..].iter().rev() {
            let vertex = vertex as usize;
            let passing = std::mem::take(&mut beyond[vertex]);
            let carried = passing + f64::from(masses[vertex]);
            if carried == 0.0 {
                continue;
            }
            flows.vertices[vertex].add(unit, passing);
            let mut hand_up = |parent: Parent, targets: f64| {
                beyond[parent.vertex as usize] += targets;
                flows.edges.get_mut(parent.edge as usize).map(|flow| flow.add(unit, targets))
            };
            match parents[vertex] {
                TIED => for_tied_parents(lists, way, distances, vertex, |parent| {
                    hand_up(parent, carried * paths_over(counts, paths, parent)?.share_of(paths[vertex]))
                })?,
                parent => hand_up(parent, carried)?,
            }
        }
        beyond[source as usize] = 0.0;
        settled.drain(..).for_each(|vertex| distances[vertex as usize] = UNREACHED);
        Ok(())
    }

    /// Dijkstra's algorithm. Returns the place in `settled` of the last vertex with tied parents, or zero.
    fn descend(&mut self, source: u32, way: Way) -> Result<usize> {
        let (Self { graph, distances, parents, settled, queue, .. }, mut last_tie) = (self, 0);
        distances[source as usize] = 0;
        queue.offer(source, 0);
        while let Some((vertex, distance)) = queue.pop() {
            if parents[vertex as usize] == TIED {
                last_tie = settled.len();
            }
            settled.push(vertex);
            graph.lists.for_each(vertex as usize, way, |hop| {
                let (to, offered) = (hop.to as usize, distance + hop.length);
                if offered < distances[to] {
                    (distances[to], parents[to]) = (offered, Parent { vertex, edge: hop.edge });
                    queue.offer(hop.to, offered);
                } else if offered == distances[to] {
                    parents[to] = TIED;
                }
                Ok(())
            })?;
        }
        Ok(last_tie)
    }

    /// Counts the shortest paths to the settled vertices through the place `last`.
    fn count_paths(&mut self, last: usize, way: Way) -> Result<()> {
        let Self { graph: Graph { lists, counts, .. }, distances, parents, paths, settled, .. } = self;
        paths[settled[0] as usize] = Count::ONE;
        for &vertex in &settled[1..=last] {
            let mut sum = Count::ZERO;
            match parents[vertex as usize] {
                TIED => for_tied_parents(lists, way, distances, vertex as usize, |parent| {
                    paths_over(counts, paths, parent).map(|count| sum += count)
                })?,
                parent => sum = paths_over(counts, paths, parent)?,
            }
            paths[vertex as usize] = sum;
        }
        Ok(())
    }
}

#[inline]
fn for_tied_parents(
    lists: &mut Lists,
    way: Way,
    distances: &[u64],
    vertex: usize,
    mut visit: impl FnMut(Parent) -> Result<()>,
) -> Result<()> {
    lists.for_each(vertex, way.opposite(), |hop| {
        let is_tight = distances[hop.to as usize].saturating_add(hop.length) == distances[vertex];
        if is_tight { visit(Parent { vertex: hop.to, edge: hop.edge }) } else { Ok(()) }
    })
}

#[inline(always)]
fn paths_over(counts: &mut Paged<Count>, paths: &[Count], parent: Parent) -> Result<Count> {
    Ok(paths[parent.vertex as usize] * *counts.get(parent.edge as usize)?)
}
