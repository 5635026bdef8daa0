//! The rule that most dispatchers begin with: take the heaviest edge whose ends are free, and never undo a pair.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use roundhouse_model::{Op, Update};
use roundhouse_workload::Edge;
use roundhouse_workload::reference::{Graph, Pairs};

#[derive(Default)]
pub struct Greedy {
    pairs: Pairs,
}

impl Greedy {
    /// Follows `updates`, which `graph` has already, and which took the edges of the `broken` pairs.
    /// Returns whether each edge that it has changed is a pair now.
    pub fn run(&mut self, updates: &[Update], broken: &BTreeSet<Edge>, graph: &Graph) -> Result<BTreeMap<Edge, bool>> {
        let mut ended = broken.clone();
        ended.iter().try_for_each(|&pair| self.pairs.remove(pair))?;
        let mut carriers = BTreeSet::from_iter(updates.iter().filter(|it| it.op == Op::Capacity).map(|it| it.src));
        for &right in &carriers {
            let excess = self.pairs.uses(right).saturating_sub(graph.capacity(right)) as usize;
            if excess > 0 {
                let mut own =
                    Vec::from_iter(graph.lefts_of(right).filter(|&it| self.pairs.right_of(it) == Some(right)));
                own.sort_by_key(|&left| graph.weight(left, right));
                own[..excess].iter().try_for_each(|&left| self.pairs.remove((left, right)))?;
                ended.extend(own[..excess].iter().map(|&left| (left, right)));
            }
        }
        carriers.extend(ended.iter().map(|pair| pair.1));

        let has_room = |pairs: &Pairs, right| pairs.uses(right) < graph.capacity(right);
        let is_open = |pairs: &Pairs, (left, right)| pairs.right_of(left).is_none() && has_room(pairs, right);
        let inserted = updates.iter().filter(|it| it.op == Op::Insert).map(|it| (it.src, it.dst));
        let of_loads = ended.iter().flat_map(|&(left, _)| graph.rights_of(left).map(move |edge| (left, edge.0)));
        let of_carriers = carriers.iter().flat_map(|&right| graph.lefts_of(right).map(move |left| (left, right)));
        let open = inserted.chain(of_loads).chain(of_carriers).filter(|&edge| is_open(&self.pairs, edge));
        let mut open = Vec::from_iter(open.filter_map(|edge| Some((Reverse(graph.weight(edge.0, edge.1)?), edge))));
        open.sort_unstable();
        let mut changes = BTreeMap::from_iter(ended.iter().map(|&pair| (pair, false)));
        for (_, edge) in open {
            if is_open(&self.pairs, edge) {
                self.pairs.add_within(edge, graph.capacity(edge.1))?;
                changes.insert(edge, true);
            }
        }
        Ok(changes)
    }
}
