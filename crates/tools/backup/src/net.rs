//! What a cell's share of a graph comes to, from its checkpoint and the updates since. No I/O.
//!
//! Replaying those updates at a restore would be simpler, but the graph may have been far larger on the way.

use std::collections::{BTreeMap, HashMap};

use roundhouse_model::{Op, Update};

/// Fewer updates of edges than this are not worth sorting before the end.
const UNSORTED_MIN: usize = 1 << 16;

/// An insert or a deletion of an edge.
struct EdgeUpdate {
    ends: (u64, u64),
    number: u64,
    /// It is 0 for a deletion.
    weight: u32,
}

/// The net effect of some updates. Each is numbered from 1, and what was there before them has the number 0.
#[derive(Default)]
pub(crate) struct Net {
    is_undirected: bool,
    count: u64,
    /// Each edge's last update, in the order of the ends. Sorting them in bulk is several times as fast as a tree.
    edges: Vec<EdgeUpdate>,
    /// The number of each vertex's last deletion, as a first end and as a second.
    deletions: [HashMap<u64, u64>; 2],
    capacities: BTreeMap<u64, u32>,
}

impl Net {
    /// That of the `updates`, in their order. Its memory follows the edges that they name, however often.
    pub fn of(is_undirected: bool, updates: impl Iterator<Item = Update>) -> Self {
        let (mut net, mut len_max) = (Self { is_undirected, ..Self::default() }, UNSORTED_MIN);
        updates.for_each(|update| {
            net.apply(update);
            if net.edges.len() == len_max {
                net.keep_last_of_each_edge();
                let more = UNSORTED_MIN.max(net.edges.len() / 2);
                net.edges.reserve_exact(more);
                len_max = net.edges.len() + more;
            }
        });
        net.keep_last_of_each_edge();
        net
    }

    fn keep_last_of_each_edge(&mut self) {
        // Stable, and so it only merges the new ones into those that are sorted already.
        self.edges.sort_by_key(|edge| u128::from(edge.ends.0) << 64 | u128::from(edge.ends.1));
        self.edges.dedup_by(|later, kept| {
            let is_same = later.ends == kept.ends;
            if is_same {
                std::mem::swap(later, kept);
            }
            is_same
        });
    }

    fn apply(&mut self, update: Update) {
        self.count += 1;
        let mut delete =
            |ends: &[usize]| ends.iter().for_each(|&end| _ = self.deletions[end].insert(update.src, self.count));
        match update.op {
            Op::DeleteLeft => delete(&[0]),
            Op::DeleteRight => delete(&[1]),
            Op::DeleteVertex => delete(&[0, 1]),
            Op::Insert | Op::Delete => {
                let weight = if update.op == Op::Insert { update.weight } else { 0 };
                self.edges.push(EdgeUpdate { ends: self.ends(update), number: self.count, weight });
            }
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
            _ => {
                let ends = self.ends(*earlier);
                self.edges.binary_search_by_key(&ends, |edge| edge.ends).is_err() && self.survives(ends, 0)
            }
        }
    }

    /// The inserts that still stand.
    pub fn inserts(&self) -> impl Iterator<Item = Update> {
        let standing = self.edges.iter().filter(|edge| edge.weight > 0 && self.survives(edge.ends, edge.number));
        standing.map(|&EdgeUpdate { ends: (src, dst), weight, .. }| Update::weighted(src, dst, weight))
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
        let net = Net::of(is_undirected, updates.iter().copied());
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

    #[test]
    fn the_last_of_many_updates_of_an_edge_counts_and_the_others_take_no_memory() {
        let update = |number: u64| match roundhouse_model::mix(number) {
            draw if draw % 3 == 0 => Update::delete(draw % 500, draw % 199),
            draw => Update::weighted(draw % 500, draw % 199, number as u32 + 1),
        };
        let net = Net::of(false, (0..1_000_000).map(update));
        let last = BTreeMap::from_iter((0..1_000_000).map(update).map(|it| ((it.src, it.dst), it)));
        assert!(net.inserts().eq(last.values().copied().filter(|it| it.op == Op::Insert)));
        assert!(net.edges.capacity() <= 2 * last.len());
    }
}
