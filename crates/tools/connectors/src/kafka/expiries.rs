//! Finding the records that were written after an expiry, and must therefore not share its batch.
//!
//! An expiry acts at the start of a later batch than its own, even if its fixed time has passed. A connector that lags would put
//! later offers into the same batch, and the expiry would clear those too.

use std::collections::HashMap;

use roundhouse_model::{Op, Term, Update};

use crate::inward::records::Routed;

/// With more than these, a batch is ended just to forget them.
const KEPT_MAX: usize = 50_000;

/// The expiries that may still be in the open batch: for a graph's vertex, and whether that is a right one, the earliest time.
#[derive(Default)]
pub struct Expiries(HashMap<(usize, u64, bool), u64>);

impl Expiries {
    /// Notes the updates of a record, and says whether they must begin a new batch.
    pub fn note(&mut self, routed: &[Routed], written_ms: u64) -> bool {
        let is_due = |vertex| self.0.get(&vertex).is_some_and(|&due_ms| due_ms <= written_ms);
        let begins_batch = self.0.len() > KEPT_MAX || routed.iter().flat_map(vertices).any(is_due);
        if begins_batch {
            self.0.clear();
        }
        for one @ (_, named) in routed {
            if let (Op::ExpireLeft | Op::ExpireRight | Op::ExpireClaim, Some(Term::Until(due_ms))) =
                (named.update.op, named.update.term())
            {
                for vertex in vertices(one) {
                    self.0.entry(vertex).and_modify(|first_ms| *first_ms = due_ms.min(*first_ms)).or_insert(due_ms);
                }
            }
        }
        begins_batch
    }
}

fn vertices((graph, named): &Routed) -> impl Iterator<Item = (usize, u64, bool)> + use<> {
    let Update { op, src, dst, .. } = named.update;
    [(*graph, src, op.is_on_right())].into_iter().chain(op.is_on_edge().then_some((*graph, dst, true)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_record_for_the_same_vertex_from_after_its_expiry_begins_a_batch() {
        let mut expiries = Expiries::default();
        let mut begins = |graph, update: Update, written_ms| expiries.note(&[(graph, update.into())], written_ms);
        assert!(!begins(0, Update::on_vertex(Op::ExpireRight, 40).until(100), 10));
        assert!(!begins(0, Update::insert(1, 40), 99));
        assert!(!begins(0, Update::insert(40, 1), 100) && !begins(1, Update::insert(1, 40), 100));
        assert!(begins(0, Update::insert(1, 40), 100));
        assert!(!begins(0, Update::insert(2, 40), 101));
    }
}
