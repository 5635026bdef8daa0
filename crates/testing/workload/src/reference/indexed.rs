//! A snapshot of a graph in arrays, for the algorithms that start from scratch.

use rustc_hash::FxHashMap;

use super::adjacency::Adjacency;
use super::exact::{self, FREE};
use crate::Edge;

/// A bipartite graph with its vertices numbered from 0. Edges may repeat.
pub struct Indexed {
    ids: [Vec<u64>; 2],
    edges: Vec<(u32, u32)>,
}

impl Indexed {
    /// Numbers the vertices of `edges`.
    pub fn new(edges: impl IntoIterator<Item = Edge>) -> Self {
        let mut ids = [Vec::new(), Vec::new()];
        let mut numbers = [FxHashMap::default(), FxHashMap::default()];
        let mut number = |side: usize, id: u64| {
            *numbers[side].entry(id).or_insert_with(|| {
                ids[side].push(id);
                ids[side].len() as u32 - 1
            })
        };
        let edges = edges.into_iter().map(|(left, right)| (number(0, left), number(1, right))).collect();
        Self { ids, edges }
    }

    /// The maximal matching that takes every edge that it can, in the order in which they were given.
    pub fn greedy_pairs(&self) -> Vec<Edge> {
        let (mut partners, mut taken) = (vec![FREE; self.ids[0].len()], vec![false; self.ids[1].len()]);
        for &(left, right) in &self.edges {
            if partners[left as usize] == FREE && !taken[right as usize] {
                (partners[left as usize], taken[right as usize]) = (right, true);
            }
        }
        self.named(&partners)
    }

    /// A maximum matching.
    pub fn maximum_pairs(&self) -> Vec<Edge> {
        let lefts = Adjacency::new(self.ids[0].len(), self.edges.iter().copied());
        let rights = Adjacency::new(self.ids[1].len(), self.edges.iter().map(|&(left, right)| (right, left)));
        self.named(&exact::maximum_matching([&lefts, &rights]))
    }

    /// The size of a maximum matching.
    pub fn maximum(&self) -> usize {
        self.maximum_pairs().len()
    }

    fn named(&self, partners: &[u32]) -> Vec<Edge> {
        let matched = self.ids[0].iter().zip(partners).filter(|&(_, &right)| right != FREE);
        matched.map(|(&left, &right)| (left, self.ids[1][right as usize])).collect()
    }
}
