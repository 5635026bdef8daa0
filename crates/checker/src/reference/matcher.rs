//! The size of a maximum matching, by growing alternating trees from all free left vertices at once.
//!
//! Each pass flips one augmenting path in every tree that reaches a free right vertex. A pass that flips nothing has
//! searched everything that is reachable, so by Berge's lemma the matching is then maximum.

use std::collections::{BTreeSet, HashMap, VecDeque};

use super::Pair;

/// The number of pairs in a maximum matching of these edges.
pub fn maximum_matching(edges: &BTreeSet<Pair>) -> u64 {
    let mut right_index = HashMap::new();
    let mut neighbours: Vec<Vec<usize>> = Vec::new();
    let mut previous_left = None;
    for &(left, right) in edges {
        if previous_left.replace(left) != Some(left) {
            neighbours.push(Vec::new());
        }
        let (next, current) = (right_index.len(), neighbours.len() - 1);
        neighbours[current].push(*right_index.entry(right).or_insert(next));
    }
    let mut matching = Matching { right_of: vec![None; neighbours.len()], left_of: vec![None; right_index.len()] };
    while matching.augment(&neighbours) {}
    matching.right_of.iter().flatten().count() as u64
}

struct Matching {
    right_of: Vec<Option<usize>>,
    left_of: Vec<Option<usize>>,
}

impl Matching {
    /// One pass. Says whether the matching grew.
    fn augment(&mut self, neighbours: &[Vec<usize>]) -> bool {
        let free = (0..neighbours.len()).filter(|&left| self.right_of[left].is_none());
        let mut queue: VecDeque<(usize, usize)> = free.map(|left| (left, left)).collect();
        let mut reached_from = vec![None; self.left_of.len()];
        let mut grew = false;
        while let Some((left, root)) = queue.pop_front() {
            for &right in &neighbours[left] {
                if self.right_of[root].is_some() {
                    break;
                }
                if reached_from[right].is_some() {
                    continue;
                }
                reached_from[right] = Some(left);
                if let Some(partner) = self.left_of[right] {
                    queue.push_back((partner, root));
                } else {
                    self.flip(right, &reached_from);
                    grew = true;
                }
            }
        }
        grew
    }

    fn flip(&mut self, free_right: usize, reached_from: &[Option<usize>]) {
        let mut next = Some(free_right);
        while let Some(right) = next {
            let left = reached_from[right].expect("every right vertex on the path was reached");
            self.left_of[right] = Some(left);
            next = self.right_of[left].replace(right);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn by_trying_everything(edges: &[Pair]) -> u64 {
        let Some((&(left, right), rest)) = edges.split_first() else { return 0 };
        let compatible: Vec<Pair> = rest.iter().copied().filter(|edge| edge.0 != left && edge.1 != right).collect();
        by_trying_everything(rest).max(1 + by_trying_everything(&compatible))
    }

    #[test]
    fn equals_exhaustive_search() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..2000 {
            let edges: BTreeSet<Pair> = (0..rng.usize(..18)).map(|_| (rng.u64(..8), rng.u64(..8))).collect();
            assert_eq!(maximum_matching(&edges), by_trying_everything(&Vec::from_iter(edges.clone())), "{edges:?}");
        }
    }
}
