//! Totals over the whole grid, which ride on every exchange: a cell's go along its row, and the row's along the columns.

use bytemuck::{Pod, Zeroable};
use roundhouse_model::FormatVersion;

use super::messages::{GROWTH, LINE_GROWTH, TOTALS};
use super::scale::Scale;
use crate::layout::{Layout, Position, Side};
use crate::mail::{Inbox, Outbox};
use crate::store::{Duals, Sum, Sums};

/// Before this format, a grid could rest on the room of what its last batch had removed.
const NO_REST_AFTER_SHRINKING: FormatVersion = FormatVersion(18);

/// The figures of one cell at the end of one step, or of several cells together.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub struct Totals {
    pub duals: [Duals; 2],
    /// That of those values.
    pub scale: Scale,
    pub sums: Sums,
    pub counts: Counts,
    /// These four are the most of any one cell.
    pub heaviest: u64,
    pub inserted: u64,
    pub peak_stored_bytes: u64,
    /// See [`Store::urgency`](crate::store::Store::urgency).
    pub urgency: u64,
}

#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub struct Counts {
    /// The job's updates, and the pairs from another grid among them.
    pub updates: u64,
    pub imported: u64,
    /// Joins, ends of claims and announcements that have not been sent.
    pub backlog: u64,
    /// Announcements that have not been heard, without which the bound is not to be trusted, and the joins of a first job.
    pub unheard: u64,
    /// Ends of claims that have not been heard. The edges of their vertices are not covered yet.
    pub released: u64,
    /// Cells in which the published pairs cannot stay as they are.
    pub forced: u64,
    /// Cells with more changes of pairs than the next exchange has room for.
    pub untold: u64,
    /// Pairs that fleets have too many.
    pub excess: u64,
    /// Calls, bids and notices that are waiting or under way.
    pub work: u64,
    /// Those for vertices that an update has left free, and that have not had their first chance.
    pub first_chances: u64,
    /// Evictions and moves since the cut before.
    pub undone: u64,
    /// Places that are held with no pair on them.
    pub loose: u64,
    /// Cells that had too many edges to send them all.
    pub ungathered: u64,
    /// Records that may no longer be needed.
    pub idle: u64,
    /// See [`Market::balance`](super::market::Market::balance).
    pub balance: [u64; 2],
}

impl Totals {
    fn plus(mut self, other: Self) -> Self {
        fn add<T: Pod>(sums: &mut T, more: T) {
            let words: &mut [u64] = bytemuck::cast_slice_mut(std::slice::from_mut(sums));
            words.iter_mut().zip(bytemuck::cast_slice(&[more])).for_each(|(sum, more)| *sum = sum.wrapping_add(*more));
        }
        add(&mut self.sums, other.sums);
        add(&mut self.counts, other.counts);
        Self {
            duals: Side::BOTH.map(|side| self.duals[side].plus(other.duals[side])),
            scale: other.scale,
            heaviest: self.heaviest.max(other.heaviest),
            inserted: self.inserted.max(other.inserted),
            peak_stored_bytes: self.peak_stored_bytes.max(other.peak_stored_bytes),
            urgency: self.urgency.max(other.urgency),
            ..self
        }
    }

    /// The most that pairs could weigh that use the places which are not covered yet.
    pub fn uncovered_weight(&self) -> u64 {
        (2 * self.heaviest).saturating_mul(self.counts.released)
    }

    /// No more loads than this have an edge. Each has room, or a claim, or its home has yet to hear of it or of its claim's end.
    pub fn loads_max(&self) -> u64 {
        let Self { duals: [loads, _], sums, counts, .. } = self;
        (loads.room as u64 + sums.claims.count + counts.released + counts.unheard).min(sums.edges.count)
    }

    pub fn graph_digest(&self) -> u64 {
        self.sums.edges.digest.wrapping_add(self.sums.capacities.digest)
    }

    /// How many edges and capacities the graph has.
    pub fn items(&self) -> u64 {
        Sum::plus(self.sums.edges, self.sums.capacities).count
    }

    /// Whether the batch has removed many of so many `items`. Their room comes back only in a later job, so one must follow.
    pub fn has_shrunk_from(&self, items: u64) -> bool {
        let has_shrunk = self.counts.updates > 0 && self.items() + items / 64 + 256 < items;
        has_shrunk && FormatVersion::in_use() >= NO_REST_AFTER_SHRINKING
    }

    /// Whether a gather leaves out the capacities of carriers without edges. Each cell then sends those of its own edges.
    pub fn has_idle_capacities(&self) -> bool {
        self.sums.capacities.count > self.sums.edges.count
    }

    /// The most items that a gather of the whole graph brings.
    pub fn gathered_items(&self) -> u64 {
        if self.has_idle_capacities() { 2 * self.sums.edges.count } else { self.items() }
    }
}

/// What the figures in one inbox add up to.
pub struct Heard {
    /// Those of the whole grid, two steps ago.
    pub grid: Totals,
    /// Those of this cell's row, one step ago.
    pub row: Totals,
    /// For each cell of this one's row, what it stored a step ago and what the row's joins add. Then what the column's add.
    growth: [Vec<u64>; 2],
}

impl Heard {
    pub fn from(layout: &Layout, inbox: &Inbox) -> Self {
        let [row, grid] = Side::BOTH.map(|side| inbox.read(side, TOTALS).fold(Totals::default(), Totals::plus));
        let growth = Side::BOTH.map(|side| {
            let mut sums = vec![0; layout.line_len(side)];
            inbox.read(side, GROWTH).zip((0..sums.len()).cycle()).for_each(|(bytes, at)| sums[at] += bytes);
            sums
        });
        Self { grid, row, growth }
    }

    /// Sends a cell's `own` figures and the `growth` that it causes, and passes its lines' on.
    pub fn answer(&self, own: Totals, growth: &[Vec<u64>; 2], outbox: &mut Outbox) {
        for side in Side::BOTH {
            outbox.broadcast(side, TOTALS, [own, self.row][side]);
            growth[side].iter().for_each(|&bytes| outbox.broadcast(side, GROWTH, bytes));
            self.growth[side.other()].iter().for_each(|&bytes| outbox.broadcast(side, LINE_GROWTH, bytes));
        }
    }
}

/// The most that any cell stores once it has heard the joins of two steps ago.
///
/// A job of two exchanges ends before the homes could report the records that joins have made, so the senders count them.
pub fn stored_bytes_max(layout: &Layout, inbox: &Inbox) -> u64 {
    let (rows, by_columns) = (layout.line_len(Side::Right), Vec::from_iter(inbox.read(Side::Left, LINE_GROWTH)));
    let of_row = |row: usize| {
        let by_row = inbox.from(Side::Right, row as Position, LINE_GROWTH);
        by_row.zip(by_columns.iter().skip(row).step_by(rows)).map(|(bytes, more)| bytes + more)
    };
    (0..rows).flat_map(of_row).max().unwrap_or(0)
}
