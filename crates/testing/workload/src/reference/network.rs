//! The `routes` graph and its betweenness, straight from the contract.

use std::collections::BTreeMap;

use roundhouse_model::{Op, Update};

use super::{Arcs, Estimate};

/// An undirected graph with weights.
#[derive(Clone, Debug, Default)]
pub struct Network {
    /// Each edge is here both ways.
    weights: BTreeMap<(u64, u64), u32>,
    /// These two are kept up to date, as a long run asks for them at each of hundreds of results.
    vertex_count: usize,
    digest: u64,
}

impl Extend<Update> for Network {
    fn extend<I: IntoIterator<Item = Update>>(&mut self, updates: I) {
        for Update { op, src, dst, weight, .. } in updates {
            match op {
                Op::Insert => self.insert(src, dst, weight),
                Op::Delete => self.remove(src, dst),
                Op::DeleteVertex => {
                    let others: Vec<u64> = self.neighbours(src).collect();
                    others.into_iter().for_each(|other| self.remove(src, other));
                }
                _ => panic!("routes have no sides"),
            }
        }
    }
}

impl Network {
    fn insert(&mut self, a: u64, b: u64, weight: u32) {
        self.remove(a, b);
        for (from, to) in [(a, b), (b, a)] {
            self.vertex_count += usize::from(!self.has_vertex(from));
            self.weights.insert((from, to), weight);
            self.digest = self.digest.wrapping_add(digest_term(from, to, weight));
        }
    }

    fn remove(&mut self, a: u64, b: u64) {
        for (from, to) in [(a, b), (b, a)] {
            let Some(weight) = self.weights.remove(&(from, to)) else { return };
            self.vertex_count -= usize::from(!self.has_vertex(from));
            self.digest = self.digest.wrapping_sub(digest_term(from, to, weight));
        }
    }

    fn has_vertex(&self, vertex: u64) -> bool {
        self.neighbours(vertex).next().is_some()
    }

    fn neighbours(&self, vertex: u64) -> impl Iterator<Item = u64> {
        self.weights.range((vertex, 0)..=(vertex, u64::MAX)).map(|(edge, _)| edge.1)
    }

    /// How many vertices have an edge.
    pub fn vertex_count(&self) -> usize {
        self.vertex_count
    }

    /// How many edges it has.
    pub fn edge_count(&self) -> usize {
        self.weights.len() / 2
    }

    /// Every edge once, as an insert.
    pub fn inserts(&self) -> impl Iterator<Item = Update> {
        self.weights
            .iter()
            .filter(|((a, b), _)| a < b)
            .map(|(&(a, b), &weight)| Update { weight, ..Update::insert(a, b) })
    }

    /// The vertices that have an edge, in order.
    pub fn vertices(&self) -> Vec<u64> {
        let mut vertices: Vec<u64> = self.weights.keys().map(|edge| edge.0).collect();
        vertices.dedup();
        vertices
    }

    /// The contract's digest.
    pub fn digest(&self) -> u64 {
        self.digest
    }

    /// Every vertex's exact score, by Brandes's algorithm.
    pub fn betweenness(&self) -> BTreeMap<u64, f64> {
        self.betweenness_from(&self.vertices())
    }

    /// Every vertex's score, estimated from so many random `sources` on so many `threads`, for a graph too large for
    /// [`Self::betweenness`]. A source costs one search of the whole graph.
    pub fn estimate(&self, sources: usize, seed: u64, threads: usize) -> Estimate {
        let edges = self.weights.iter().map(|(&(a, b), &weight)| (a, b, weight));
        Estimate::new(&self.vertices(), edges, sources, seed, threads)
    }

    /// Every vertex's score, estimated from so many random `pairs`. It is the better way for a small world.
    pub fn estimate_by_pairs(&self, pairs: usize, seed: u64) -> BTreeMap<u64, f64> {
        let edges = self.weights.iter().map(|(&(a, b), &weight)| (a, b, weight));
        super::random_paths::scores(&self.vertices(), edges, pairs, seed)
    }

    /// Every vertex's score, as the mean over the paths from `sources` alone.
    pub fn betweenness_from(&self, sources: &[u64]) -> BTreeMap<u64, f64> {
        let mut arcs = Arcs::new(false);
        arcs.extend(self.inserts());
        arcs.betweenness_from(sources).vertices
    }
}

/// An edge counts once, from its lesser end.
fn digest_term(from: u64, to: u64, weight: u32) -> u64 {
    if from < to { super::arcs::digest_term(from, to, weight) } else { 0 }
}
