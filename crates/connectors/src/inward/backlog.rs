//! What has been read behind a request that a full cluster refuses.
//!
//! The deletes that would make room come later in the source, so they must overtake. Each is sent as soon as it is read, without
//! moving the position, and cancels the inserts before it. All else keeps its order, so the graph ends as it would have.
//!
//! After a crash such a delete is applied again. That ends no claim, since no insert that follows it is saved before the
//! position has passed it.

use std::collections::{HashMap, VecDeque};

use roundhouse_client::{Op, Update};

/// With this many updates it takes up to 200 MB, and no more is read.
const UPDATES_MAX: u64 = 2_000_000;

pub struct Backlog<P> {
    is_bipartite: bool,
    /// Each request's updates other than deletes, with their numbers, and the position after them.
    requests: VecDeque<(Vec<(u64, Update)>, P)>,
    /// For each delete, the number of its latest occurrence.
    deletes: HashMap<(Op, u64, u64), u64>,
    count: u64,
}

impl<P: Clone> Backlog<P> {
    pub fn new(is_bipartite: bool) -> Self {
        Self { is_bipartite, requests: VecDeque::new(), deletes: HashMap::new(), count: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.count >= UPDATES_MAX
    }

    pub fn clear(&mut self) {
        *self = Self::new(self.is_bipartite);
    }

    /// Takes the next request, and returns its deletes.
    pub fn push(&mut self, updates: &[Update], position: P) -> Vec<Update> {
        let (mut deletes, mut others) = (Vec::new(), Vec::new());
        for &update in updates {
            self.count += 1;
            let key = match update.op {
                Op::Delete => self.edge(update),
                Op::DeleteLeft | Op::DeleteRight | Op::DeleteVertex => (update.op, update.src, 0),
                _ => {
                    others.push((self.count, update));
                    continue;
                }
            };
            self.deletes.insert(key, self.count);
            deletes.push(update);
        }
        match self.requests.back_mut() {
            Some((_, last)) if others.is_empty() => *last = position,
            _ => self.requests.push_back((others, position)),
        }
        deletes
    }

    /// What is left of the oldest request.
    pub fn front(&self) -> Option<(Vec<Update>, P)> {
        let (updates, position) = self.requests.front()?;
        let left =
            updates.iter().filter(|&&(number, update)| update.op != Op::Insert || !self.is_deleted(update, number));
        Some((left.map(|&(_, update)| update).collect(), position.clone()))
    }

    pub fn pop_front(&mut self) {
        self.requests.pop_front();
        if self.is_empty() {
            self.clear();
        }
    }

    fn is_deleted(&self, insert: Update, after: u64) -> bool {
        let [left, right] = if self.is_bipartite { [Op::DeleteLeft, Op::DeleteRight] } else { [Op::DeleteVertex; 2] };
        let keys = [self.edge(insert), (left, insert.src, 0), (right, insert.dst, 0)];
        keys.iter().any(|key| self.deletes.get(key).is_some_and(|&number| number > after))
    }

    fn edge(&self, Update { src, dst, .. }: Update) -> (Op, u64, u64) {
        if self.is_bipartite { (Op::Delete, src, dst) } else { (Op::Delete, src.min(dst), src.max(dst)) }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    type Edges = BTreeMap<(u64, u64), u32>;

    fn apply(edges: &mut Edges, updates: &[Update], is_bipartite: bool) {
        for &Update { op, src, dst, weight, .. } in updates {
            let edge = if is_bipartite { (src, dst) } else { (src.min(dst), src.max(dst)) };
            match op {
                Op::Insert => drop(edges.insert(edge, weight)),
                Op::Delete => drop(edges.remove(&edge)),
                Op::DeleteLeft => edges.retain(|&(left, _), _| left != src),
                Op::DeleteRight => edges.retain(|&(_, right), _| right != src),
                _ => edges.retain(|&(one, other), _| one != src && other != src),
            }
        }
    }

    proptest! {
        /// After each request the cluster may take the oldest, and in the end the connector may crash.
        #[test]
        fn deletes_that_overtake_leave_the_same_graph(
            steps in prop::collection::vec((prop::collection::vec((0..6_usize, 0..3_u64, 0..3_u64, 1..9_u32), 0..5), any::<bool>()), 0..12),
            is_bipartite: bool,
            crashes: bool,
        ) {
            let [left, right] = if is_bipartite { [Op::DeleteLeft, Op::DeleteRight] } else { [Op::DeleteVertex; 2] };
            let ops = [Op::Insert, Op::Insert, Op::Insert, Op::Delete, left, right];
            let update = |&(op, src, dst, weight): &(usize, _, _, _)| Update { op: ops[op], src, dst, weight, owner: 0 };
            let requests: Vec<Vec<Update>> = steps.iter().map(|(each, _)| each.iter().map(update).collect()).collect();
            let (mut wanted, mut found, mut backlog, mut saved) = (Edges::new(), Edges::new(), Backlog::new(is_bipartite), 0);
            apply(&mut wanted, &requests.concat(), is_bipartite);
            for (index, &(_, has_room)) in steps.iter().enumerate() {
                apply(&mut found, &backlog.push(&requests[index], index + 1), is_bipartite);
                let is_last = index + 1 == steps.len() && !crashes;
                for _ in 0..if is_last { steps.len() } else { usize::from(has_room) } {
                    let Some((updates, position)) = backlog.front() else { break };
                    apply(&mut found, &updates, is_bipartite);
                    backlog.pop_front();
                    saved = position;
                }
            }
            apply(&mut found, &requests[saved..].concat(), is_bipartite);
            prop_assert_eq!(found, wanted);
        }
    }
}
