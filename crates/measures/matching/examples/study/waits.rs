//! How many results it takes until an edge with two free ends has a matched one, if the result of its own batch does not.

use std::collections::{BTreeMap, BTreeSet};

use roundhouse_model::{Op, Update};
use roundhouse_workload::reference::{Graph, Pairs};

#[derive(Default)]
pub struct Waits {
    /// For each load that waits, its carrier and the results so far.
    waiting: BTreeMap<u64, (u64, usize)>,
    ended: Vec<usize>,
}

impl Waits {
    /// Takes in a result, with the `updates` that led to it and the loads that those have `freed`.
    pub fn follow(&mut self, updates: &[Update], freed: &[u64], graph: &Graph, pairs: &Pairs) {
        let is_free = |left, right| pairs.right_of(left).is_none() && pairs.uses(right) < graph.capacity(right);
        self.waiting.retain(|&left, (right, results)| {
            *results += 1;
            let waits = is_free(left, *right) && graph.contains(left, *right);
            self.ended.extend((!waits).then_some(*results));
            waits
        });
        let mut awaited = BTreeSet::from_iter(self.waiting.values().map(|&(right, _)| right));
        let inserted = updates.iter().filter(|it| it.op == Op::Insert).map(|it| (it.src, it.dst));
        let others = freed.iter().flat_map(|&left| graph.rights_of(left).map(move |(right, _)| (left, right)));
        for (left, right) in inserted.chain(others) {
            let is_new = is_free(left, right) && !self.waiting.contains_key(&left);
            if is_new && graph.contains(left, right) && awaited.insert(right) {
                self.waiting.insert(left, (right, 1));
            }
        }
    }

    /// The percentages of the waits since the last call that took at least so many `results`.
    pub fn take_percents(&mut self, results: [usize; 3]) -> [f64; 3] {
        let ended = std::mem::take(&mut self.ended);
        results.map(|least| 100.0 * ended.iter().filter(|&&it| it >= least).count() as f64 / ended.len().max(1) as f64)
    }
}
