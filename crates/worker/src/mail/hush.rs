//! Which of a node's cells says whose frames the node may sleep through.
//!
//! Only one can, as it may hush the very node whose letter another awaits. That costs a few milliseconds and no more, so
//! the first cell that is waiting for a round has its way, urgent measures before the others. A cell that has no job, such
//! as that of an empty graph, is then in nobody's way.

use parking_lot::Mutex;
use roundhouse_model::{MeasureId, NodeId};

/// A cell's place in that order: whether its measure is not urgent, and which it is.
pub(super) type Rank = (bool, MeasureId);

/// The nodes that each cell would hush, in order of rank.
#[derive(Default)]
pub(crate) struct Hushes(Mutex<Vec<(Rank, Vec<NodeId>)>>);

impl Hushes {
    /// Notes one cell's `nodes`, and calls `hush` with those that count now.
    pub(super) fn set(&self, rank: Rank, nodes: &[NodeId], hush: impl FnOnce(&[NodeId])) {
        let mut wishes = self.0.lock();
        match (wishes.binary_search_by_key(&rank, |&(rank, _)| rank), nodes) {
            (Ok(at), []) => drop(wishes.remove(at)),
            (Ok(at), _) => nodes.clone_into(&mut wishes[at].1),
            (Err(_), []) => {}
            (Err(at), _) => wishes.insert(at, (rank, nodes.to_vec())),
        }
        hush(wishes.first().map_or(&[], |(_, nodes)| nodes));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_urgent_cell_that_waits_for_a_round_has_its_way() {
        let hushes = Hushes::default();
        let check = |is_slow, measure, nodes: &[NodeId], wanted: &[NodeId]| {
            hushes.set((is_slow, MeasureId(measure)), nodes, |hushed| assert_eq!(hushed, wanted));
        };
        let [a, b, c] = [[NodeId(1)], [NodeId(2)], [NodeId(3)]];
        check(true, 1, &a, &a);
        check(false, 2, &b, &b);
        check(false, 0, &c, &c);
        check(false, 2, &a, &c);
        check(false, 0, &[], &a);
        check(false, 2, &[], &a);
        check(true, 1, &[], &[]);
    }
}
