//! The `compat` graph as two ordered sets.

use std::collections::BTreeSet;

use roundhouse_model::{Op, Update};

use super::digest;
use crate::Edge;

/// A bipartite graph that applies updates one at a time, as the contract describes them.
#[derive(Clone, Debug, Default)]
pub struct Graph {
    by_left: BTreeSet<Edge>,
    /// The same edges, as (right, left).
    by_right: BTreeSet<Edge>,
    digest: u64,
}

impl Graph {
    /// Applies one update.
    ///
    /// # Panics
    /// On `delete_vertex`, which a bipartite graph refuses.
    pub fn apply(&mut self, update: Update) {
        self.apply_watching(update, |_| {});
    }

    /// Applies one update, and shows `removed` every edge that it takes out.
    pub fn apply_watching(&mut self, Update { op, src, dst, .. }: Update, mut removed: impl FnMut(Edge)) {
        let of_src = (src, 0)..=(src, u64::MAX);
        let doomed: Vec<Edge> = match op {
            Op::Insert => return self.insert(src, dst),
            Op::Delete => vec![(src, dst)],
            Op::DeleteLeft => self.by_left.range(of_src).copied().collect(),
            Op::DeleteRight => self.by_right.range(of_src).map(|&(right, left)| (left, right)).collect(),
            Op::DeleteVertex => panic!("a bipartite graph has no delete_vertex"),
            Op::Capacity | Op::Claim | Op::Release | Op::Pair | Op::ClaimedPair => return,
        };
        for (left, right) in doomed {
            if self.by_left.remove(&(left, right)) {
                self.by_right.remove(&(right, left));
                self.digest = self.digest.wrapping_sub(digest([(left, right)]));
                removed((left, right));
            }
        }
    }

    fn insert(&mut self, left: u64, right: u64) {
        if self.by_left.insert((left, right)) {
            self.by_right.insert((right, left));
            self.digest = self.digest.wrapping_add(digest([(left, right)]));
        }
    }

    /// Whether the edge is there.
    pub fn contains(&self, left: u64, right: u64) -> bool {
        self.by_left.contains(&(left, right))
    }

    /// Every edge, in order.
    pub fn edges(&self) -> impl Iterator<Item = Edge> {
        self.by_left.iter().copied()
    }

    /// How many edges there are.
    pub fn edge_count(&self) -> usize {
        self.by_left.len()
    }

    /// The contract's `graph_digest`.
    pub fn digest(&self) -> u64 {
        self.digest
    }
}

impl Extend<Update> for Graph {
    fn extend<I: IntoIterator<Item = Update>>(&mut self, updates: I) {
        updates.into_iter().for_each(|update| self.apply(update));
    }
}
