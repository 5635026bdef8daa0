//! Which leader has saved which requests, so that a client's [`Bookmark`] can be held against this history.

use roundhouse_model::{Batch, FormatVersion, Lineage, NodeId, Order, Position, Timeline};
use roundhouse_protocol::{Bookmark, KeptBookmark};

use crate::{ClusterState, Command};

/// From this format on, a creation, a quota, a drop and an undrop each take a position, as a request does.
/// Manual closes, purges and changes of members are counted for the witnesses.
const CHANGES_TAKE_POSITIONS: FormatVersion = FormatVersion(18);

/// Notes that the leader with `mark` has given out `index`.
pub(crate) fn note(lineage: &mut Lineage, index: u64, mark: u32) {
    lineage.note(Position { timeline: Timeline(mark), index });
}

fn bookmark(lineage: &Lineage, recoveries: u16, position: u64) -> Bookmark {
    Bookmark { recoveries, position, mark: lineage.at(position).map_or(0, |it| it.timeline.0) }
}

fn has_lost(lineage: &Lineage, seen: Bookmark, newest: Bookmark) -> bool {
    let order = lineage.order(Position { timeline: Timeline(seen.mark), index: seen.position }, newest.position);
    seen > newest || (seen.recoveries == newest.recoveries && order == Order::Forked)
}

impl ClusterState {
    /// Has the bookmarks from now on stand for a `command` that has taken effect, if it is a client's change of the catalogue.
    pub(crate) fn note_change_of_graphs(&mut self, command: &Command, mark: u32) {
        use Command::{Create, CreateWithin, Drop, DropAndKeep, DropFollowed, SetQuotaWithTicket, Undrop};
        let is_change = matches!(
            command,
            Create(..)
                | CreateWithin(..)
                | SetQuotaWithTicket(..)
                | Drop(_)
                | DropFollowed(..)
                | DropAndKeep(_)
                | Undrop(..)
        );
        if is_change && self.format() >= CHANGES_TAKE_POSITIONS {
            self.position += 1;
            note(&mut self.lineage, self.position, mark);
        }
    }

    /// Has the witnesses' bookmarks from now on stand for `command`, if it has ended the manual batch `last_open`, or is an operator's.
    pub(crate) fn count_unticketed(&mut self, command: &Command, last_open: Batch) {
        use Command::{Enrol, Purge, PurgeOnceArchived, Resize, SetQuota};
        let is_change = matches!(command, Enrol(_) | Resize(_) | Purge(_) | PurgeOnceArchived(_) | SetQuota(..));
        if (is_change || (self.is_manual && self.open_batch > last_open)) && self.format() >= CHANGES_TAKE_POSITIONS {
            self.unticketed_count += 1;
        }
    }

    /// A number that rises with the tickets, and with [the changes that take none](Self::count_unticketed).
    pub(crate) fn last_change(&self) -> u64 {
        self.tickets.newest + self.unticketed_count
    }

    /// Stands for all requests so far.
    pub fn bookmark(&self) -> Bookmark {
        bookmark(&self.lineage, self.recovery_number(), self.position)
    }

    /// Stands for all that has raised the tickets so far, such as creations and drops, and for manual closes, purges and changes of members.
    pub fn ticket_bookmark(&self) -> Bookmark {
        bookmark(&self.ticket_lineage, self.recovery_number(), self.last_change())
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
        has_lost(&self.lineage, seen, self.bookmark())
    }

    /// The same for a [bookmark of tickets](Self::ticket_bookmark).
    pub fn has_lost_tickets(&self, seen: Bookmark) -> bool {
        has_lost(&self.ticket_lineage, seen, self.ticket_bookmark())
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
