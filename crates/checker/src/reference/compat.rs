//! The bipartite graph.

use std::collections::BTreeSet;

use super::{Pair, Update, pair_digest};

/// The bipartite graph, with its digest kept up to date.
#[derive(Default)]
pub struct Compat {
    by_left: BTreeSet<Pair>,
    /// The same edges as (right, left).
    by_right: BTreeSet<Pair>,
    digest: u64,
}

impl Compat {
    /// Applies one update. Those that belong to the other graph change nothing.
    pub fn apply(&mut self, update: Update) {
        let doomed = match update {
            Update::Insert(left, right, _) => return self.insert((left, right)),
            Update::Delete(left, right) => vec![(left, right)],
            Update::DeleteLeft(left) => self.by_left.range((left, 0)..=(left, u64::MAX)).copied().collect(),
            Update::DeleteRight(right) => {
                self.by_right.range((right, 0)..=(right, u64::MAX)).map(|&(_, left)| (left, right)).collect()
            }
            Update::DeleteVertex(_) => Vec::new(),
        };
        for (left, right) in doomed {
            if self.by_left.remove(&(left, right)) {
                self.by_right.remove(&(right, left));
                self.digest = self.digest.wrapping_sub(pair_digest((left, right)));
            }
        }
    }

    fn insert(&mut self, (left, right): Pair) {
        if self.by_left.insert((left, right)) {
            self.by_right.insert((right, left));
            self.digest = self.digest.wrapping_add(pair_digest((left, right)));
        }
    }

    /// Every edge, in order.
    pub fn edges(&self) -> &BTreeSet<Pair> {
        &self.by_left
    }

    /// The contract's `graph_digest`.
    pub fn digest(&self) -> u64 {
        self.digest
    }
}
