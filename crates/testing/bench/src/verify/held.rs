//! A set of pairs that loses those whose edges are deleted.

use std::collections::BTreeSet;

use roundhouse_client::{Op, Pair, Update};
use roundhouse_workload::reference::Pairs;
use rustc_hash::FxHashMap;

/// Pairs, which can be found from either end. It does not limit a right vertex.
#[derive(Default)]
pub struct Held {
    pub pairs: Pairs,
    /// One partner of each right vertex, and its others as (right, left). A tree of millions would be slow.
    left_of: FxHashMap<u64, u64>,
    others: BTreeSet<Pair>,
}

impl Held {
    /// False if the left vertex has a pair already.
    pub fn add(&mut self, (left, right): Pair) -> bool {
        self.pairs.add_within((left, right), u32::MAX).is_ok()
            && (*self.left_of.entry(right).or_insert(left) == left || self.others.insert((right, left)))
    }

    /// False if it was not there.
    pub fn remove(&mut self, (left, right): Pair) -> bool {
        self.pairs.remove((left, right)).is_ok()
            && (self.others.remove(&(right, left)) || self.left_of.remove(&right).is_some())
    }

    pub fn of_right(&self, right: u64) -> impl Iterator<Item = Pair> {
        let others = self.others.range((right, 0)..=(right, u64::MAX)).map(|&(right, left)| (left, right));
        self.left_of.get(&right).map(|&left| (left, right)).into_iter().chain(others)
    }

    /// Removes the pairs whose edges `update` deletes, and returns them.
    pub fn lose_to(&mut self, &Update { op, src, dst, .. }: &Update) -> Vec<Pair> {
        let mut lost = match op {
            Op::Delete => return Vec::from_iter(self.remove((src, dst)).then_some((src, dst))),
            Op::DeleteLeft => Vec::from_iter(self.pairs.right_of(src).map(|right| (src, right))),
            Op::DeleteRight => self.of_right(src).collect(),
            _ => Vec::new(),
        };
        lost.retain(|&pair| self.remove(pair));
        lost
    }
}
