//! The size of a maximum matching, by growing alternating trees from all free left vertices at once.
//!
//! Each pass flips one augmenting path in every tree that reaches a free right vertex. A pass that flips nothing has
//! searched everything that is reachable, so by Berge's lemma the matching is then maximum.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use super::Pair;

/// In place of a vertex's number. At tens of millions of vertices, `Option` would double the memory that is searched.
const NONE: u32 = u32::MAX;

/// The number of pairs in a maximum matching of these edges. Those of one left vertex have to be next to each other.
pub fn maximum_matching(edges: impl IntoIterator<Item = Pair>) -> u64 {
    let (mut right_numbers, mut previous_left) = (FxHashMap::default(), None);
    let mut lists = Lists::default();
    for (left, right) in edges {
        if previous_left.replace(left) != Some(left) {
            lists.starts.push(lists.rights.len());
        }
        let next = right_numbers.len() as u32;
        lists.rights.push(*right_numbers.entry(right).or_insert(next));
    }
    let mut matching = Matching { right_of: vec![NONE; lists.starts.len()], left_of: vec![NONE; right_numbers.len()] };
    lists.starts.push(lists.rights.len());
    while matching.augment(&lists) {}
    matching.right_of.iter().filter(|&&right| right != NONE).count() as u64
}

/// Each left vertex's neighbours.
#[derive(Default)]
struct Lists {
    starts: Vec<usize>,
    rights: Vec<u32>,
}

impl Lists {
    fn of(&self, left: u32) -> &[u32] {
        &self.rights[self.starts[left as usize]..self.starts[left as usize + 1]]
    }
}

struct Matching {
    right_of: Vec<u32>,
    left_of: Vec<u32>,
}

impl Matching {
    /// One pass. Says whether the matching grew.
    fn augment(&mut self, lists: &Lists) -> bool {
        let free = (0..).zip(&self.right_of).filter(|&(_, &right)| right == NONE);
        let mut queue: VecDeque<(u32, u32)> = free.map(|(left, _)| (left, left)).collect();
        let mut reached_from = vec![NONE; self.left_of.len()];
        let mut grew = false;
        while let Some((left, root)) = queue.pop_front() {
            for &right in lists.of(left) {
                if self.right_of[root as usize] != NONE {
                    break;
                }
                if reached_from[right as usize] != NONE {
                    continue;
                }
                reached_from[right as usize] = left;
                match self.left_of[right as usize] {
                    NONE => {
                        self.flip(right, &reached_from);
                        grew = true;
                    }
                    partner => queue.push_back((partner, root)),
                }
            }
        }
        grew
    }

    fn flip(&mut self, mut right: u32, reached_from: &[u32]) {
        while right != NONE {
            let left = reached_from[right as usize];
            self.left_of[right as usize] = left;
            right = std::mem::replace(&mut self.right_of[left as usize], right);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn by_trying_everything(edges: &[Pair]) -> u64 {
        let Some((&(left, right), rest)) = edges.split_first() else { return 0 };
        let compatible: Vec<Pair> = rest.iter().copied().filter(|edge| edge.0 != left && edge.1 != right).collect();
        by_trying_everything(rest).max(1 + by_trying_everything(&compatible))
    }

    #[test]
    fn the_maximum_matching_equals_that_of_exhaustive_search() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..2000 {
            let edges: BTreeSet<Pair> = (0..rng.usize(..18)).map(|_| (rng.u64(..8), rng.u64(..8))).collect();
            assert_eq!(
                maximum_matching(edges.clone()),
                by_trying_everything(&Vec::from_iter(edges.clone())),
                "{edges:?}"
            );
        }
    }
}
