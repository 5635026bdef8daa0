//! The part of a result that is too large for its summary.
//!
//! Each cell keeps a share of it, as a map from keys to numbers. The cell only says what changed. The runtime keeps the
//! map and its recent past on disk, and answers readers without disturbing the cell.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// A place in a cell's view.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    /// Which of the measure's maps, such as "the mates of left vertices".
    pub table: u8,
    /// Which entry of that map.
    pub id: u64,
    /// Which of the entries that share an id, such as the partners of one vertex; 0 where an id has only one.
    pub second: u64,
}

impl Key {
    /// The first key that `id` can have in `table`.
    pub const fn first(table: u8, id: u64) -> Self {
        Self { table, id, second: 0 }
    }
}

/// One entry's value before and after. `None` means that there is no entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// The entry.
    pub key: Key,
    /// Its value before.
    pub old: Option<u64>,
    /// Its value after.
    pub new: Option<u64>,
}

/// Where a cell writes its changes. A key may change several times in a job; readers see only the net change.
pub trait View {
    /// Notes one change, whose `old` must be the key's latest value.
    fn record(&mut self, change: Change);

    /// Removes all entries of `table`. So a cell need not remember a table that every job writes anew.
    fn clear(&mut self, table: u8);
}

impl View for Vec<Change> {
    fn record(&mut self, change: Change) {
        self.push(change);
    }

    fn clear(&mut self, table: u8) {
        let mut latest = BTreeMap::new();
        latest.extend(self.iter().filter(|change| change.key.table == table).map(|change| (change.key, change.new)));
        self.extend(latest.into_iter().filter(|(_, old)| old.is_some()).map(|(key, old)| Change {
            key,
            old,
            new: None,
        }));
    }
}
