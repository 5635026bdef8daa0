//! Brandes's algorithm (2001) on one cell, for a graph whose edges stand for several paths and whose vertices for
//! several targets.

use super::graph::Graph;
use super::sweep::Sweep;
use super::tree::{Parent, Tree};
use crate::count::Count;
use crate::flow::Flow;
use crate::paged::{Access, Memory, Paged, Result};
use crate::way::Way;

/// What all searches have added up.
pub(super) struct Flows {
    pub vertices: Vec<Flow>,
    pub edges: Paged<Flow>,
}

/// The lists of a search, kept from one source to the next.
pub(super) struct Search {
    graph: Graph,
    tree: Tree,
    /// How many shortest paths lead to each vertex that `are_counted`.
    paths: Vec<Count>,
    are_counted: Vec<bool>,
    /// The targets beyond each vertex, each counted by the share of its paths that pass there.
    beyond: Vec<f64>,
}

impl Flows {
    pub fn new(vertices: usize, edges: usize, memory: &Memory) -> Result<Self> {
        let edges = Paged::new(edges, Access::Random, memory, 100)?;
        Ok(Self { vertices: vec![Flow::default(); vertices], edges })
    }
}

impl Search {
    /// What its lists take.
    pub const VERTEX_BYTES: usize = Tree::VERTEX_BYTES + size_of::<Count>() + size_of::<bool>() + size_of::<f64>();

    pub fn new(graph: Graph, sweep: Sweep) -> Self {
        let count = graph.masses.len();
        let (paths, are_counted) = (vec![Count::ZERO; count], vec![false; count]);
        Self { graph, tree: Tree::new(count, sweep), paths, are_counted, beyond: vec![0.0; count] }
    }

    /// Adds `unit` to `flows` for each target whose paths from `source` pass there, in proportion to those paths.
    pub fn run(&mut self, source: u32, way: Way, unit: &Flow, flows: &mut Flows) -> Result<()> {
        self.tree.grow(&mut self.graph.lists, source, way, bytemuck::cast_slice_mut(&mut self.beyond))?;
        self.count_paths(source, way)?;
        let Self { graph: Graph { lists, counts, masses }, tree, paths, beyond, .. } = self;
        beyond.fill(0.0);
        for vertex in tree.reached().rev() {
            let carried = beyond[vertex] + f64::from(masses[vertex]);
            match tree.parent(vertex) {
                Parent::TIED => tree.for_parents(lists, way, vertex, |parent| {
                    let targets = carried * paths_over(counts, paths, parent)?.share_of(paths[vertex]);
                    beyond[parent.vertex()] += targets;
                    flows.edges.get_mut(parent.edge()).map(|flow| flow.add(unit, targets))
                })?,
                parent => beyond[parent.vertex()] += carried,
            }
        }
        // The flows are the largest arrays, and this goes through them nearly in order.
        for vertex in (0..beyond.len()).filter(|&vertex| tree.has_reached(vertex)) {
            flows.vertices[vertex].add(unit, beyond[vertex]);
            if tree.parent(vertex) != Parent::TIED {
                flows.edges.get_mut(tree.parent(vertex).edge())?.add(unit, beyond[vertex] + f64::from(masses[vertex]));
            }
        }
        Ok(())
    }

    /// The numbers of paths matter only for sharing out between tied parents, and most road networks have few ties. So they
    /// are counted only on the ways to those.
    fn count_paths(&mut self, source: u32, way: Way) -> Result<()> {
        let Self { graph: Graph { lists, counts, .. }, tree, paths, are_counted, .. } = self;
        are_counted
            .iter_mut()
            .enumerate()
            .for_each(|(vertex, is_counted)| *is_counted = tree.parent(vertex) == Parent::TIED);
        (paths[source as usize], are_counted[source as usize]) = (Count::ONE, true);
        for vertex in (0..paths.len()).filter(|&vertex| tree.parent(vertex) == Parent::TIED) {
            tree.for_parents(lists, way, vertex, |mut parent| {
                while !std::mem::replace(&mut are_counted[parent.vertex()], true) {
                    parent = tree.parent(parent.vertex());
                }
                Ok(())
            })?;
        }
        for vertex in tree.reached().filter(|&vertex| are_counted[vertex]) {
            let mut sum = Count::ZERO;
            tree.for_parents(lists, way, vertex, |parent| paths_over(counts, paths, parent).map(|count| sum += count))?;
            paths[vertex] = sum;
        }
        Ok(())
    }
}

#[inline(always)]
fn paths_over(counts: &mut Paged<Count>, paths: &[Count], parent: Parent) -> Result<Count> {
    Ok(paths[parent.vertex()] * *counts.get(parent.edge())?)
}
