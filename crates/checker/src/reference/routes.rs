//! The undirected, weighted graph.

use std::collections::BTreeMap;

use super::{Update, mix};

/// The undirected, weighted graph.
#[derive(Default)]
pub struct Routes {
    /// Each edge is listed at both its ends. A vertex without edges has no entry.
    neighbours: BTreeMap<u64, BTreeMap<u64, u32>>,
}

impl Routes {
    /// Applies one update. Those that belong to the other graph change nothing.
    pub fn apply(&mut self, update: Update) {
        match update {
            Update::Insert(u, v, weight) => {
                self.neighbours.entry(u).or_default().insert(v, weight);
                self.neighbours.entry(v).or_default().insert(u, weight);
            }
            Update::Delete(u, v) => {
                self.forget(u, v);
                self.forget(v, u);
            }
            Update::DeleteVertex(u) => {
                for v in self.neighbours.remove(&u).unwrap_or_default().into_keys() {
                    self.forget(v, u);
                }
            }
            Update::DeleteLeft(_) | Update::DeleteRight(_) => {}
        }
    }

    fn forget(&mut self, vertex: u64, neighbour: u64) {
        if let Some(list) = self.neighbours.get_mut(&vertex) {
            list.remove(&neighbour);
            if list.is_empty() {
                self.neighbours.remove(&vertex);
            }
        }
    }

    /// Each vertex's neighbours, with the weights of the edges to them.
    pub fn neighbours(&self) -> &BTreeMap<u64, BTreeMap<u64, u32>> {
        &self.neighbours
    }

    /// The number of edges.
    pub fn edge_count(&self) -> u64 {
        self.neighbours.values().map(|list| list.len() as u64).sum::<u64>() / 2
    }

    /// The contract's `graph_digest`.
    pub fn digest(&self) -> u64 {
        let edges = self.neighbours.iter().flat_map(|(&u, list)| list.range(u..).map(move |(&v, &w)| (u, v, w)));
        edges.fold(0, |sum, (u, v, weight)| {
            sum.wrapping_add(mix(mix(mix(u).wrapping_add(v)).wrapping_add(weight.into())))
        })
    }
}
