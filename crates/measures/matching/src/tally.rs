//! Totals over the whole grid, which ride on every message.
//!
//! Each cell tells its row its figures, and in the next exchange tells its column the row's sum. So all cells have the
//! same totals two steps later, and decide alike with no coordinator.

use bytemuck::{Pod, Zeroable};

use crate::layout::Side;
use crate::mail::{Inbox, Outbox};
use crate::messages::{ROW_TALLY, TALLY};
use crate::store::Sums;

/// The figures of one cell, or of several together.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C, packed(8))]
pub struct Tally {
    /// The dual values, each times its vertex's room, and the weight of the claimed pairs. Together they are the bound.
    pub bound_parts: u128,
    pub sums: Sums,
    /// The same bound by the pairs' own weights, in the step that audits. In the next, what that counted too often.
    pub audited_bound: u64,
    /// Announcements that did not fit.
    pub backlog: u64,
    /// Cells that need their joins answered before a sample can be used.
    pub unready: u64,
    /// Cells that have left loads out of this pass's sample. It matters only for a graph that is to be solved whole.
    pub partial: u64,
    /// Pairs that carriers have too many. A solver counts those that it ends as negative.
    pub excess: u64,
    /// Loads that the search has reached.
    pub active: u64,
    /// Vertices that may have an edge with room at both ends, or will when the news has been heard.
    pub dirty: u64,
    /// Updates in this job, and the claims and the pairs from another grid among them.
    pub updates: u64,
    pub imported: u64,
    pub claims: u64,
    pub records: u64,
    /// The rest are the most of any one cell.
    pub inserted: u64,
    pub stored_bytes: u64,
    pub peak_stored_bytes: u64,
    /// See [`Store::urgency`](crate::store::Store::urgency).
    pub urgency: u64,
    /// In the step that audits, one more than the cell's number if it has an edge with a gain.
    pub gainer: u64,
}

/// How many words at the end are maxima. All others are wrapping sums, but for the two bounds.
const MAXIMA: usize = 5;

impl Tally {
    pub fn plus(mut self, other: Self) -> Self {
        self.bound_parts += other.bound_parts;
        let audited_bound = self.audited_bound.saturating_add(other.audited_bound);
        let words: &mut [u64] = bytemuck::cast_slice_mut(std::slice::from_mut(&mut self));
        let (others, first_maximum): (&[u64], _) =
            (bytemuck::cast_slice(std::slice::from_ref(&other)), words.len() - MAXIMA);
        for (at, (word, &other)) in words.iter_mut().zip(others).enumerate().skip(2) {
            *word = if at < first_maximum { word.wrapping_add(other) } else { other.max(*word) };
        }
        Self { audited_bound, ..self }
    }
}

/// What the tallies in one inbox add up to.
pub struct Heard {
    /// The figures of the cell's row and of its column, one step ago.
    pub lines: [Tally; 2],
    /// Those of the whole grid, two steps ago.
    pub grid: Tally,
}

impl Heard {
    pub fn from(inbox: &Inbox) -> Self {
        let sum = |side, topic| inbox.read(side, topic).fold(Tally::default(), Tally::plus);
        Self { lines: Side::BOTH.map(|side| sum(side, TALLY)), grid: sum(Side::Right, ROW_TALLY) }
    }

    /// Sends a cell's `own` figures, and passes its row's on.
    pub fn answer(&self, own: Tally, outbox: &mut Outbox) {
        Side::BOTH.into_iter().for_each(|side| outbox.broadcast(side, TALLY, own));
        outbox.broadcast(Side::Right, ROW_TALLY, self.lines[Side::Left]);
    }
}
