//! What a cell's share of a graph comes to, from its checkpoint and the updates since. No I/O.
//!
//! Replaying those updates at a restore would be simpler, but the graph may have been far larger on the way.

use std::collections::{BTreeMap, HashMap};

use roundhouse_model::{Op, Update};

/// The net effect of some updates. Each is numbered from 1, and what was there before them has the number 0.
#[derive(Default)]
pub(crate) struct Net {
    is_undirected: bool,
    count: u64,
    /// Each edge's last insert or deletion: its number, and the weight or 0.
    edges: BTreeMap<(u64, u64), (u64, u32)>,
    /// The number of each vertex's last deletion, as a first end and as a second.
    deletions: [HashMap<u64, u64>; 2],
    capacities: BTreeMap<u64, u32>,
}

impl Net {
    pub fn new(is_undirected: bool) -> Self {
        Self { is_undirected, ..Self::default() }
    }

    pub fn apply(&mut self, update: Update) {
        self.count += 1;
        let mut delete =
            |ends: &[usize]| ends.iter().for_each(|&end| _ = self.deletions[end].insert(update.src, self.count));
        match update.op {
            Op::DeleteLeft => delete(&[0]),
            Op::DeleteRight => delete(&[1]),
            Op::DeleteVertex => delete(&[0, 1]),
            Op::Insert => _ = self.edges.insert(self.ends(update), (self.count, update.weight)),
            Op::Delete => _ = self.edges.insert(self.ends(update), (self.count, 0)),
            // An export says by this that a vertex has more claims than its capacity of 1.
            Op::Capacity if update.weight > Update::CAPACITY_MAX => {}
            Op::Capacity => _ = self.capacities.insert(update.src, update.weight),
            // They change the matching, and not the graph. Updates with a clear or a duration among them go another way.
            _ => {}
        }
    }

    /// Whether an insert or a capacity from before the updates still stands.
    pub fn spares(&self, earlier: &Update) -> bool {
        match earlier.op {
            Op::Capacity => !self.capacities.contains_key(&earlier.src),
            _ => !self.edges.contains_key(&self.ends(*earlier)) && self.survives(self.ends(*earlier), 0),
        }
    }

    /// The inserts that still stand.
    pub fn inserts(&self) -> impl Iterator<Item = Update> {
        let standing =
            self.edges.iter().filter(|&(&ends, &(number, weight))| weight > 0 && self.survives(ends, number));
        standing.map(|(&(src, dst), &(_, weight))| Update::weighted(src, dst, weight))
    }

    /// The capacities that were last set to other than the default.
    pub fn capacities(&self) -> impl Iterator<Item = Update> {
        let unusual = self.capacities.iter().filter(|&(_, &capacity)| capacity != 1);
        unusual.map(|(&right, &capacity)| Update::capacity(right, capacity))
    }

    fn ends(&self, Update { src, dst, .. }: Update) -> (u64, u64) {
        if self.is_undirected { (src.min(dst), src.max(dst)) } else { (src, dst) }
    }

    fn survives(&self, (src, dst): (u64, u64), number: u64) -> bool {
        [src, dst].iter().zip(&self.deletions).all(|(end, deletions)| deletions.get(end).is_none_or(|&at| at < number))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(is_undirected: bool, before: &[Update], updates: &[Update]) -> Vec<Update> {
        let mut net = Net::new(is_undirected);
        updates.iter().for_each(|&update| net.apply(update));
        before.iter().copied().filter(|it| net.spares(it)).chain(net.inserts()).chain(net.capacities()).collect()
    }

    #[test]
    fn only_what_stands_at_the_end_is_left() {
        let (insert, capacity) = (Update::insert, Update::capacity);
        let before = [insert(1, 2), insert(2, 1), insert(3, 4), insert(5, 6), capacity(1, 3), capacity(4, 2)];
        let updates = [
            insert(7, 1),
            Update::on_vertex(Op::DeleteRight, 1),
            insert(8, 1),
            Update::weighted(3, 4, 9),
            Update::delete(5, 6),
            capacity(4, 1),
            capacity(6, 0),
        ];
        let left = [insert(1, 2), capacity(1, 3), Update::weighted(3, 4, 9), insert(8, 1), capacity(6, 0)];
        assert_eq!(after(false, &before, &updates), left);
        let updates = [Update::delete(4, 3), Update::on_vertex(Op::DeleteVertex, 6), insert(6, 1)];
        assert_eq!(after(true, &before[2..4], &updates), [insert(1, 6)]);
    }
}
