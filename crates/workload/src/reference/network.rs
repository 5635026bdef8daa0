//! The `routes` graph and its betweenness, straight from the contract.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use roundhouse_model::{Op, Update};

use super::{Estimate, splitmix64};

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
    pub fn estimate_by_pairs(&self, pairs: usize, seed: u64, threads: usize) -> Estimate {
        let edges = self.weights.iter().map(|(&(a, b), &weight)| (a, b, weight));
        super::random_paths::scores(&self.vertices(), edges, pairs, seed, threads)
    }

    /// Every vertex's score, as the mean over the paths from `sources` alone.
    pub fn betweenness_from(&self, sources: &[u64]) -> BTreeMap<u64, f64> {
        let vertices = self.vertices();
        let number = |id: u64| vertices.binary_search(&id).expect("it is a vertex");
        let mut neighbours = vec![Vec::new(); vertices.len()];
        for (&(a, b), &weight) in &self.weights {
            neighbours[number(a)].push((number(b), u64::from(weight)));
        }
        let mut sums = vec![0.0; vertices.len()];
        sources.iter().for_each(|&source| add_dependencies(&neighbours, number(source), &mut sums));
        let pairs = sources.len() as f64 * (vertices.len() as f64 - 1.0);
        vertices.iter().zip(sums).map(|(&vertex, sum)| (vertex, sum / pairs)).collect()
    }
}

/// An edge counts once, from its lesser end.
fn digest_term(from: u64, to: u64, weight: u32) -> u64 {
    if from < to { splitmix64(splitmix64(splitmix64(from).wrapping_add(to)).wrapping_add(weight.into())) } else { 0 }
}

/// Path counts are kept as logarithms, as they can pass the range of `f64`.
fn add_dependencies(neighbours: &[Vec<(usize, u64)>], source: usize, sums: &mut [f64]) {
    let mut distances = vec![u64::MAX; neighbours.len()];
    let (mut log_counts, mut order) = (vec![0f64; neighbours.len()], Vec::new());
    let mut queue = BinaryHeap::from([Reverse((0, source))]);
    distances[source] = 0;
    while let Some(Reverse((distance, vertex))) = queue.pop() {
        if distance > distances[vertex] {
            continue;
        }
        order.push(vertex);
        for &(next, weight) in &neighbours[vertex] {
            if distance + weight < distances[next] {
                (distances[next], log_counts[next]) = (distance + weight, log_counts[vertex]);
                queue.push(Reverse((distance + weight, next)));
            } else if distance + weight == distances[next] {
                let (x, y) = (log_counts[next], log_counts[vertex]);
                log_counts[next] = x.max(y) + (-(x - y).abs()).exp().ln_1p();
            }
        }
    }
    let mut dependencies = vec![0.0; neighbours.len()];
    for &vertex in order[1..].iter().rev() {
        let is_on_shortest_path = |&&(before, weight): &&(usize, u64)| distances[before] + weight == distances[vertex];
        for &(before, _) in neighbours[vertex].iter().filter(is_on_shortest_path) {
            dependencies[before] += (log_counts[before] - log_counts[vertex]).exp() * (1.0 + dependencies[vertex]);
        }
        sums[vertex] += dependencies[vertex];
    }
}

/// The share of the first `count` of `found` that score at least as the `count`-th best of `truth` does.
pub fn recall(found: impl IntoIterator<Item = u64>, truth: &BTreeMap<u64, f64>, count: usize) -> f64 {
    let mut scores: Vec<f64> = truth.values().copied().filter(|&score| score > 0.0).collect();
    scores.sort_by(|a, b| b.total_cmp(a));
    let Some(least) = scores[..count.min(scores.len())].last() else { return 1.0 };
    let is_among_best = |vertex: &u64| truth.get(vertex).is_some_and(|&score| score >= least * (1.0 - 1e-9));
    found.into_iter().take(count).filter(is_among_best).count() as f64 / count.min(scores.len()) as f64
}
