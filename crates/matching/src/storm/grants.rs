//! Pairs that the hosts have found, waiting in the cells that have their edges until there is room to announce them.
//!
//! Their ends look free until then, so nothing else may be solved before all are out. A cell announces a fixed quota in
//! each exchange, and so the hosts can tell everybody how many exchanges that takes.

use crate::layout::Side;
use crate::mail::Inbox;
use crate::news::Herald;
use crate::records::Granted;
use crate::store::{Digested, Slot, Store};

/// The pairs that this cell has yet to announce.
#[derive(Default)]
pub struct Grants(Vec<[Slot; 2]>);

impl Grants {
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

    /// How many are waiting.
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Announces as many as `herald` has room for.
    pub fn announce(&mut self, store: &mut Store, herald: &mut Herald) {
        while herald.has_room()
            && let Some(slots) = self.0.pop()
        {
            herald.tell(store, slots, true);
        }
        if self.0.is_empty() {
            self.0 = Vec::new();
        }
    }
}
