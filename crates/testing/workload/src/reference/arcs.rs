//! The betweenness of vertices and edges in a graph that may be directed, straight from the contract.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use roundhouse_model::{Op, Update};

use super::splitmix64;
use crate::routes::Route;

/// A graph with weights.
#[derive(Clone, Debug)]
pub struct Arcs {
    is_directed: bool,
    /// An undirected edge has its lesser end first.
    weights: BTreeMap<[u64; 2], u32>,
}

/// Every vertex's and every edge's betweenness.
#[derive(Clone, Debug)]
pub struct Centrality {
    /// By id.
    pub vertices: BTreeMap<u64, f64>,
    /// By their ends.
    pub edges: BTreeMap<[u64; 2], f64>,
}

/// One way along an edge: where it leads, its weight, and the edge's number.
type Hop = (usize, u64, usize);

impl Extend<Update> for Arcs {
    fn extend<I: IntoIterator<Item = Update>>(&mut self, updates: I) {
        for Update { op, src, dst, weight, .. } in updates {
            let ends = if self.is_directed || src < dst { [src, dst] } else { [dst, src] };
            match op {
                Op::Insert => _ = self.weights.insert(ends, weight),
                Op::Delete => _ = self.weights.remove(&ends),
                Op::DeleteVertex => self.weights.retain(|ends, _| !ends.contains(&src)),
                _ => panic!("routes have no sides"),
            }
        }
    }
}

impl Arcs {
    /// An empty one.
    pub fn new(is_directed: bool) -> Self {
        Self { is_directed, weights: BTreeMap::new() }
    }

    /// Every edge.
    pub fn routes(&self) -> impl Iterator<Item = Route> {
        self.weights.iter().map(|(&[a, b], &weight)| (a, b, weight))
    }

    /// The vertices that have an edge, in order.
    pub fn vertices(&self) -> Vec<u64> {
        BTreeSet::from_iter(self.weights.keys().flatten().copied()).into_iter().collect()
    }

    /// The contract's digest.
    pub fn digest(&self) -> u64 {
        self.routes().map(|(a, b, weight)| digest_term(a, b, weight)).fold(0, u64::wrapping_add)
    }

    /// The exact scores, by Brandes's algorithm.
    pub fn betweenness(&self) -> Centrality {
        self.betweenness_from(&self.vertices())
    }

    /// The scores as the mean over the paths from `sources` alone.
    pub fn betweenness_from(&self, sources: &[u64]) -> Centrality {
        let vertices = self.vertices();
        let number = |id: u64| vertices.binary_search(&id).expect("it is a vertex");
        let mut hops = vec![Vec::new(); vertices.len()];
        for (edge, (a, b, weight)) in self.routes().enumerate() {
            hops[number(a)].push((number(b), u64::from(weight), edge));
            hops[number(b)].extend((!self.is_directed).then(|| (number(a), u64::from(weight), edge)));
        }
        let (mut sums, mut edge_sums) = (vec![0.0; vertices.len()], vec![0.0; self.weights.len()]);
        sources.iter().for_each(|&source| add_dependencies(&hops, number(source), &mut sums, &mut edge_sums));
        let score = |sum: f64| sum / (sources.len() as f64 * (vertices.len() as f64 - 1.0));
        Centrality {
            vertices: vertices.iter().copied().zip(sums.into_iter().map(score)).collect(),
            edges: self.weights.keys().copied().zip(edge_sums.into_iter().map(score)).collect(),
        }
    }
}

/// What an edge adds to the digest.
pub(super) fn digest_term(from: u64, to: u64, weight: u32) -> u64 {
    splitmix64(splitmix64(splitmix64(from).wrapping_add(to)).wrapping_add(weight.into()))
}

/// Path counts are kept as logarithms, as they can pass the range of `f64`.
fn add_dependencies(hops: &[Vec<Hop>], source: usize, sums: &mut [f64], edge_sums: &mut [f64]) {
    let mut distances = vec![u64::MAX; hops.len()];
    let (mut log_counts, mut order) = (vec![0f64; hops.len()], Vec::new());
    let mut queue = BinaryHeap::from([Reverse((0, source))]);
    distances[source] = 0;
    while let Some(Reverse((distance, vertex))) = queue.pop() {
        if distance > distances[vertex] {
            continue;
        }
        order.push(vertex);
        for &(next, weight, _) in &hops[vertex] {
            if distance + weight < distances[next] {
                (distances[next], log_counts[next]) = (distance + weight, log_counts[vertex]);
                queue.push(Reverse((distance + weight, next)));
            } else if distance + weight == distances[next] {
                let (x, y) = (log_counts[next], log_counts[vertex]);
                log_counts[next] = x.max(y) + (-(x - y).abs()).exp().ln_1p();
            }
        }
    }
    let mut dependencies = vec![0.0; hops.len()];
    for &vertex in order.iter().rev() {
        for &(next, _, edge) in
            hops[vertex].iter().filter(|&&(next, weight, _)| distances[vertex] + weight == distances[next])
        {
            let targets = (log_counts[vertex] - log_counts[next]).exp() * (1.0 + dependencies[next]);
            dependencies[vertex] += targets;
            edge_sums[edge] += targets;
        }
        sums[vertex] += if vertex == source { 0.0 } else { dependencies[vertex] };
    }
}
