//! The bipartite graph.

use std::collections::BTreeSet;

use rayon::prelude::*;

use super::{Pair, Update, mix, pair_digest};

/// The edges are dealt by their left vertex into this many parts, which are updated side by side.
const PARTS: usize = 16;

/// The bipartite graph, with its digest kept up to date.
#[derive(Default)]
pub struct Compat {
    parts: [Part; PARTS],
}

#[derive(Default)]
struct Part {
    by_left: BTreeSet<Pair>,
    /// The same edges as (right, left).
    by_right: BTreeSet<Pair>,
    digest: u64,
}

fn part_of(left: u64) -> usize {
    mix(left) as usize % PARTS
}

impl Compat {
    /// Applies writes in order, and gives the digest after each. Updates of the other graph change nothing.
    pub fn apply(&mut self, writes: &[&[Update]]) -> Vec<u64> {
        let digests_of = |(place, part): (usize, &mut Part)| {
            let is_ours = |update: &&Update| match **update {
                Update::Insert(left, ..) | Update::Delete(left, _) => part_of(left) == place,
                _ => true,
            };
            Vec::from_iter(writes.iter().map(|updates| {
                updates.iter().filter(is_ours).for_each(|&update| part.apply(update));
                part.digest
            }))
        };
        let digests: Vec<Vec<u64>> = self.parts.par_iter_mut().enumerate().map(digests_of).collect();
        Vec::from_iter((0..writes.len()).map(|at| digests.iter().map(|part| part[at]).fold(0, u64::wrapping_add)))
    }

    /// Whether the graph has this edge.
    pub fn contains(&self, (left, right): Pair) -> bool {
        self.parts[part_of(left)].by_left.contains(&(left, right))
    }

    /// Every edge, with those of one left vertex next to each other.
    pub fn edges(&self) -> impl Iterator<Item = Pair> {
        self.parts.iter().flat_map(|part| &part.by_left).copied()
    }

    /// The number of edges.
    pub fn edge_count(&self) -> u64 {
        self.parts.iter().map(|part| part.by_left.len() as u64).sum()
    }

    /// The contract's `graph_digest`.
    pub fn digest(&self) -> u64 {
        self.parts.iter().map(|part| part.digest).fold(0, u64::wrapping_add)
    }
}

impl Part {
    fn apply(&mut self, update: Update) {
        let at = |set: &BTreeSet<Pair>, vertex| Vec::from_iter(set.range((vertex, 0)..=(vertex, u64::MAX)).copied());
        match update {
            Update::Insert(left, right, _) => self.insert((left, right)),
            Update::Delete(left, right) => self.remove((left, right)),
            Update::DeleteLeft(left) => at(&self.by_left, left).into_iter().for_each(|edge| self.remove(edge)),
            Update::DeleteRight(right) => {
                at(&self.by_right, right).into_iter().for_each(|(_, left)| self.remove((left, right)));
            }
            Update::DeleteVertex(_) => {}
        }
    }

    fn insert(&mut self, (left, right): Pair) {
        if self.by_left.insert((left, right)) {
            self.by_right.insert((right, left));
            self.digest = self.digest.wrapping_add(pair_digest((left, right)));
        }
    }

    fn remove(&mut self, (left, right): Pair) {
        if self.by_left.remove(&(left, right)) {
            self.by_right.remove(&(right, left));
            self.digest = self.digest.wrapping_sub(pair_digest((left, right)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::reference::pairs_digest;

    #[test]
    fn the_parts_add_up_to_one_plain_list() {
        let (mut rng, mut graph, mut plain) = (fastrand::Rng::with_seed(1), Compat::default(), Vec::new());
        let (mut updates, mut digests) = (Vec::new(), Vec::new());
        for _ in 0..3000 {
            let (left, right) = (rng.u64(..40), rng.u64(..40));
            let (update, is_gone): (_, &dyn Fn(Pair) -> bool) = match rng.u8(..40) {
                0 => (Update::DeleteLeft(left), &|edge| edge.0 == left),
                1 => (Update::DeleteRight(right), &|edge| edge.1 == right),
                2..12 => (Update::Delete(left, right), &|edge| edge == (left, right)),
                _ => (Update::Insert(left, right, 1), &|edge| edge == (left, right)),
            };
            plain.retain(|&edge| !is_gone(edge));
            plain.extend(matches!(update, Update::Insert(..)).then_some((left, right)));
            updates.push(update);
            digests.push(pairs_digest(&plain));
        }
        assert_eq!(graph.apply(&Vec::from_iter(updates.chunks(1))), digests);
        assert_eq!(BTreeSet::from_iter(graph.edges()), BTreeSet::from_iter(plain));
    }
}
