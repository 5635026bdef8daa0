//! Brandes's algorithm (2001) on a plain graph, in as few bytes a vertex as it will go into.
//!
//! A vertex near a source lies on a large share of its paths, so a small sample would rank the sources' neighbours first.
//! Hence *linear scaling* (Geisberger, Sanders, Schultes 2008): a path counts twice for a vertex at its far end, and
//! not at all at its near end. The path back makes up the difference, so the mean is unchanged.

use super::Whole;
use super::moments::Moments;
use crate::count::Count;
use crate::queue::Queue;

const UNREACHED: u64 = u64::MAX;

/// How much a path counts for a vertex on it.
#[derive(Clone, Copy)]
pub(super) enum Scaling {
    /// Once. It rounds less, which lets equal scores come out equal.
    Even,
    Linear,
}

impl Scaling {
    /// One step of the way back, at a vertex that has `paths` of length `distance`, each with the flow `beyond` it.
    /// Returns how many targets it is credited with, and the flow for each path into it.
    #[inline]
    pub fn step_back(self, distance: u64, paths: Count, beyond: Count) -> (f64, Count) {
        let (factor, length) = match self {
            Self::Even => (1.0, 1.0),
            Self::Linear => (2.0 * distance as f64, distance as f64),
        };
        (factor * (paths * beyond).to_f64(), beyond + (paths * Count::of(length)).inverse())
    }
}

/// The lists of a search, kept from one source to the next.
pub(super) struct Search<'a> {
    graph: &'a Whole,
    distances: Vec<u64>,
    /// Going out, the number of shortest paths. Once the way back has passed, the flow for each of them.
    paths: Vec<Count>,
    settled: Vec<u32>,
    queue: Queue,
}

impl<'a> Search<'a> {
    pub const VERTEX_BYTES: usize = 24 + Queue::VERTEX_BYTES;

    pub fn new(graph: &'a Whole, vertices: usize) -> Self {
        let (distances, paths) = (vec![UNREACHED; vertices], vec![Count::ZERO; vertices]);
        Self { graph, distances, paths, settled: Vec::with_capacity(vertices), queue: Queue::new(vertices) }
    }

    /// Notes for each vertex its share of the paths from `source` to all others.
    pub fn run(&mut self, source: u32, scaling: Scaling, moments: &mut [Moments]) {
        self.descend(source);
        let Self { graph, distances, paths, settled, .. } = self;
        let target_share = 1.0 / (moments.len() - 1) as f64;
        for &vertex in settled[1..].iter().rev() {
            let (own, distance) = (vertex as usize, distances[vertex as usize]);
            let onward = graph.of(vertex).iter();
            let onward = onward.filter(|hop| distances[hop.to as usize] == distance + u64::from(hop.weight));
            let beyond = onward.fold(Count::ZERO, |sum, hop| sum + paths[hop.to as usize]);
            let (targets, flow) = scaling.step_back(distance, paths[own], beyond);
            moments[own].note(targets * target_share);
            paths[own] = flow;
        }
        settled.drain(..).for_each(|vertex| distances[vertex as usize] = UNREACHED);
    }

    /// Dijkstra's algorithm, counting paths.
    fn descend(&mut self, source: u32) {
        let Self { graph, distances, paths, settled, queue } = self;
        (distances[source as usize], paths[source as usize]) = (0, Count::ONE);
        queue.offer(source, 0);
        while let Some((vertex, distance)) = queue.pop() {
            settled.push(vertex);
            let own_paths = paths[vertex as usize];
            for hop in graph.of(vertex) {
                let (to, offered) = (hop.to as usize, distance + u64::from(hop.weight));
                if offered < distances[to] {
                    (distances[to], paths[to]) = (offered, own_paths);
                    queue.offer(hop.to, offered);
                } else if offered == distances[to] {
                    paths[to] += own_paths;
                }
            }
        }
    }
}
