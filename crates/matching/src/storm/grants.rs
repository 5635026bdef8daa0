//! Pairs that the hosts have found, waiting in the cells that have their edges until there is room to announce them.
//!
//! Their ends look free until then, so nothing else may be solved before all are out. A cell announces a fixed quota in
//! each exchange, and so the hosts can tell everybody how many exchanges that takes.

use crate::layout::Side;
use crate::mail::{Inbox, Outbox};
use crate::records::{Granted, Paired};
use crate::store::{Digested, Slot, Store};
use crate::word::Word;

/// The pairs that this cell has yet to announce.
#[derive(Default)]
pub struct Grants(Vec<[Slot; 2]>);

impl Grants {
    /// How many exchanges so many `grants` take, with a quota of so many bytes.
    pub fn exchanges(grants: usize, quota_bytes: usize) -> u64 {
        grants.div_ceil(quota_bytes / Paired::BYTES) as u64
    }

    /// Takes in the grants from the hosts in the line of `side`.
    pub fn hear(&mut self, store: &Store, side: Side, inbox: &Inbox) {
        self.0.reserve_exact(inbox.count::<Granted>(side));
        let slot = |side: Side, id| store.sides[side].table.find(id).expect("this cell sent the edge");
        self.0.extend(
            inbox.records(side).map(|Granted { left, right }| [slot(Side::Left, left), slot(Side::Right, right)]),
        );
    }

    /// What they will add to the pairs.
    pub fn gain(&self, store: &Store) -> Digested {
        let mut gain = Digested::default();
        self.0.iter().for_each(|&slots| gain.note(store.ids(slots), true));
        gain
    }

    /// Broadcasts up to `quota_bytes` of them along both lines, and returns what is left of the quota.
    pub fn announce(&mut self, store: &Store, quota_bytes: usize, outbox: &mut Outbox) -> usize {
        let count = self.0.len().min(quota_bytes / Paired::BYTES);
        let left_bytes = quota_bytes - count * Paired::BYTES;
        let broken_bytes = left_bytes.min(store.broken_count() as usize * Paired::BYTES);
        Side::BOTH.into_iter().for_each(|side| outbox.reserve_broadcast(side, count * Paired::BYTES + broken_bytes));
        for ids in self.0.drain(self.0.len() - count..).map(|slots| store.ids(slots)) {
            for side in Side::BOTH {
                outbox.broadcast(side, Paired { vertex: ids[side], mate: ids[side.other()] });
            }
        }
        if self.0.is_empty() {
            self.0 = Vec::new();
        }
        left_bytes
    }
}
