//! Which leader has saved which requests, so that a client's [`Bookmark`] can be held against this history.

use std::collections::BTreeMap;

use roundhouse_model::NodeId;
use roundhouse_protocol::{Bookmark, KeptBookmark};
use serde::{Deserialize, Serialize};

use crate::ClusterState;

/// Of a bookmark from before so many leaders, nothing can be said.
const LEADERS_MAX: usize = 256;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Lineage {
    /// Each leader's mark, by the position of the first request that it saved.
    marks: BTreeMap<u64, u32>,
}

impl Lineage {
    pub fn note(&mut self, position: u64, mark: u32) {
        // Release 0.1.0 has no marks, and its snapshots have no room for any.
        if self.mark_at(position).unwrap_or_default() != mark {
            self.marks.insert(position, mark);
        }
        if self.marks.len() > LEADERS_MAX {
            self.marks.pop_first();
        }
    }

    fn mark_at(&self, position: u64) -> Option<u32> {
        self.marks.range(..=position).next_back().map(|(_, &mark)| mark)
    }

    fn bookmark(&self, recoveries: u16, position: u64) -> Bookmark {
        Bookmark { recoveries, position, mark: self.mark_at(position).unwrap_or_default() }
    }

    fn has_lost(&self, seen: Bookmark, newest: Bookmark) -> bool {
        let is_of_another_leader = self.mark_at(seen.position).is_some_and(|mark| mark != seen.mark);
        seen > newest || seen.recoveries == newest.recoveries && is_of_another_leader
    }
}

impl ClusterState {
    /// Stands for all requests so far.
    pub fn bookmark(&self) -> Bookmark {
        self.lineage.bookmark(self.recovery_number(), self.position)
    }

    /// Stands for all that has raised the tickets so far, such as creations and drops.
    pub fn ticket_bookmark(&self) -> Bookmark {
        self.ticket_lineage.bookmark(self.recovery_number(), self.tickets.newest)
    }

    /// The node that has shown a bookmark which this history [has lost](Self::has_lost), if one has since the last forced recovery.
    pub fn rollback_witness(&self) -> Option<NodeId> {
        self.rollback_witness
    }

    /// Makes `witness` the [rollback's witness](Self::rollback_witness).
    pub fn note_rollback(&mut self, witness: NodeId) {
        self.rollback_witness = Some(witness);
    }

    /// Whether this history lacks requests that `seen` stands for. What an operator has given up does not count.
    pub fn has_lost(&self, seen: Bookmark) -> bool {
        self.lineage.has_lost(seen, self.bookmark())
    }

    /// The same for a [bookmark of tickets](Self::ticket_bookmark).
    pub fn has_lost_tickets(&self, seen: Bookmark) -> bool {
        self.ticket_lineage.has_lost(seen, self.ticket_bookmark())
    }

    /// The same for all that a witness has `kept`.
    pub fn has_lost_any_of(&self, kept: &KeptBookmark) -> bool {
        kept.history == self.placement().history
            && (self.has_lost(kept.bookmark) || self.has_lost_tickets(kept.of_tickets))
    }

    /// Whether it has gone on with other things in the place of some that it has lost, and does not just end before them.
    pub fn has_replaced_any_of(&self, kept: &KeptBookmark) -> bool {
        (self.has_lost(kept.bookmark) && kept.bookmark.position <= self.bookmark().position)
            || (self.has_lost_tickets(kept.of_tickets) && kept.of_tickets.position <= self.ticket_bookmark().position)
    }
}
