//! A vertex's edges as of a published batch, in either of the two ways that [`EdgeSource`] names.

mod heaviest;
mod undo;

use std::io;

use roundhouse_model::Batch;
use roundhouse_protocol::ScanPage;
use roundhouse_rounds::{Change, EdgeSource, Key, Neighbour, Side, View};

pub use heaviest::{Found, Heaviest};
pub use undo::{UndoLog, UndoStretch};

use crate::Results;

/// Stands for an edge's old weight in a view, which a cell need not remember. Nobody follows that table's changes, so it need
/// only be no real weight. It reaches no checkpoint or export: those take the true one from the edge's past.
const SOME_WEIGHT: u64 = 0;

/// Records under both its ends that an edge now has `weight`, or with 0 that it is gone.
pub fn record_edge(view: &mut dyn View, source: EdgeSource, [a, b]: [u64; 2], was_present: bool, weight: u32) {
    let (old, new) = (was_present.then_some(SOME_WEIGHT), (weight > 0).then_some(weight.into()));
    for (side, id, second) in [(Side::Left, a, b), (Side::Right, b, a)].into_iter().filter(|_| old != new) {
        view.record(Change { key: Key { table: source.table(side), id, second }, old, new });
    }
}

impl Results {
    /// Visits the edges that [`record_edge`] had given `vertex` in `table` at `batch`.
    pub fn neighbours(&self, batch: Batch, table: u8, vertex: u64, mut visit: impl FnMut(Neighbour)) -> io::Result<()> {
        let mut next = Some(Key::first(table, vertex));
        while let Some(start) = next {
            let page = self.entries_of(batch, start, ScanPage::CHANGES_MAX)?;
            let entries = page.changes.iter().filter_map(|entry| Some((entry.key.second, entry.new?)));
            entries.for_each(|(id, weight)| visit(Neighbour { id, weight: weight as u32 }));
            next = page.next;
        }
        Ok(())
    }
}
