//! The totals that ride on every message, so that all cells take the same decisions without a coordinator.
//!
//! A cell broadcasts its own tally along its row, and in the next exchange its row's sum along its column. So at every
//! step all cells know the grid's totals of two steps before.

use crate::layout::Side;
use crate::mail::{Inbox, Outbox, Record};
use crate::word::packed;

macro_rules! tally {
    ($($(#[$doc:meta])* $field:ident by $merge:ident,)*) => {
        packed! {
            /// Figures about one cell, one row or the whole grid, at one step.
            Tally { $($(#[$doc])* $field: u64),* }
        }

        impl Tally {
            fn merge(self, other: Self) -> Self {
                Self { $($field: self.$field.$merge(other.$field)),* }
            }
        }
    };
}

tally! {
    edges by wrapping_add,
    graph_digest by wrapping_add,
    /// The pairs that there will be once this step's solvers have been heard.
    pairs by wrapping_add,
    matching_digest by wrapping_add,

    /// A vertex cover: both ends of every pair, and the dirty vertices.
    cover_by_pairs by wrapping_add,
    /// A vertex cover: all left vertices.
    cover_by_lefts by wrapping_add,
    /// A vertex cover: all right vertices.
    cover_by_rights by wrapping_add,
    /// A vertex cover: König's, from what the search has reached.
    cover_by_forest by wrapping_add,
    /// A vertex cover: König's again, as far as the prices show it.
    cover_by_prices by wrapping_add,
    /// Four vertex covers that are [one-sided](crate::cover::OneSided), or 0 until a storm or a second pass counts them.
    cover_by_paired_lefts by wrapping_add,
    cover_by_paired_rights by wrapping_add,
    cover_by_cheap_lefts by wrapping_add,
    cover_by_cheap_rights by wrapping_add,
    /// The most edges of which one solver has just found a maximum matching.
    solved_edges by max,

    /// Edges that this job added.
    inserted by wrapping_add,
    /// The most that it added to one cell.
    inserted_max by max,
    /// Pairs whose edges this job deleted.
    broken by wrapping_add,
    /// Rows that have guessed a storm from them. A row adds this to its sum.
    stormy_rows by wrapping_add,
    /// The most that one cell has still to announce.
    unannounced by max,
    /// New vertices whose homes are still to be asked about them.
    unasked by wrapping_add,
    /// In a job's first step, the most that one cell has to ask of one home. Later the homes count the room for that.
    asks_max by max,
    /// Vertices that may have residual edges.
    dirty by wrapping_add,
    /// Edges that this step sent towards solvers.
    sampled by wrapping_add,
    /// The most tables that it sent them to.
    tables by max,
    /// A storm's choosers that its hosts had no room for.
    turned_away by wrapping_add,
    /// The most exchanges that a cell may need to announce what the hosts have just granted.
    announcements by max,
    /// Asks and farewells that are waiting or on their way, and tables that want compacting.
    chores by wrapping_add,
    /// The most that a cell needs for its records and edges.
    stored_bytes by max,
    /// The most that the job's inserts are sure to have reserved in one cell.
    reserved_bytes by max,
    /// The most that one has needed for them in this job.
    peak_bytes by max,

    /// Vertices that the search has yet to deal with.
    frontier by wrapping_add,
    /// Pairs that the present search has reached.
    reached by wrapping_add,
    /// Free vertices that it has reached: the far ends of augmenting paths.
    hits by wrapping_add,
    /// The work that it has taken, in links looked at.
    forest_work by wrapping_add,
    /// Augmenting paths through at least one pair that this job has flipped.
    flipped by wrapping_add,
    /// The pairs that they undid.
    undone by wrapping_add,
}

impl Tally {
    /// The size of the smallest vertex cover that the grid has counted.
    pub fn smallest_cover(&self) -> u64 {
        let kept = [
            self.cover_by_pairs,
            self.cover_by_lefts,
            self.cover_by_rights,
            self.cover_by_forest,
            self.cover_by_prices,
        ];
        let one_sided = [
            self.cover_by_paired_lefts,
            self.cover_by_paired_rights,
            self.cover_by_cheap_lefts,
            self.cover_by_cheap_rights,
        ];
        kept.into_iter().chain(one_sided.into_iter().filter(|&size| size > 0)).fold(u64::MAX, u64::min)
    }
}

impl Record for Tally {
    const KIND: u8 = 0;
}

/// The sums that one exchange brings.
pub struct Heard {
    /// This row, one step ago.
    pub row: Tally,
    /// The grid, two steps ago.
    pub grid: Tally,
}

impl Heard {
    pub fn of(inbox: &Inbox) -> Self {
        let [row, grid] = Side::BOTH.map(|side| inbox.records(side).fold(Tally::default(), Tally::merge));
        Self { row, grid }
    }

    pub fn pass_on(&self, own: Tally, outbox: &mut Outbox) {
        outbox.broadcast(Side::Left, own);
        outbox.broadcast(Side::Right, self.row);
    }
}
