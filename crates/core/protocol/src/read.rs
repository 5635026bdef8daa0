//! From a gateway: what is published, which the log knows, and what is in it, which the cells' views know.

use std::collections::VecDeque;

use bytes::Bytes;
use roundhouse_model::{Batch, LayoutId, Since};
use roundhouse_rounds::Key;
use serde::{Deserialize, Serialize};

use crate::{FromLeader, Holding, PackedChanges};

/// Asks the leader for one measure's newest results. The answer is `None` if its graph has been dropped.
///
/// The leader first proves to a majority that it still leads, so the answer has all that any gateway was told before.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Newest {
    /// Whose results.
    pub measure: LayoutId,
    /// The newest that the asker has already; `None` if it has none.
    pub after: Option<Batch>,
    /// How long the leader may wait for there to be a newer one.
    pub wait_ms: u32,
}
call!(26, Newest => FromLeader<Option<Publishing>>);

/// What a measure has published.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Publishing {
    /// The oldest result that is still readable.
    pub oldest: Batch,
    /// Every readable result after [`Newest::after`], oldest first.
    pub results: Vec<Published>,
}

/// Gives back the spare capacity of a graph's readable `results`. Only the sum of all graphs' is capped, so none may keep the
/// room of its busiest minute.
pub fn trim_results<T>(results: &mut VecDeque<T>) {
    if results.capacity() > results.len() + results.len() / 4 + 4 {
        results.shrink_to(results.len() + results.len() / 8);
    }
}

/// The headline of one result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Published {
    /// Its label.
    pub batch: Batch,
    /// Its figures, in the measure's own encoding.
    pub summary: Bytes,
    /// The exchanges that it waited for.
    pub rounds: u32,
    /// The time of its batch, in milliseconds since 1970.
    #[serde(with = "Since::<15>")]
    pub time_ms: u64,
}

/// Asks a node that runs a cell for the entries of a few ids. The node waits a little if it is about to have the batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lookup {
    /// Which view, as of which published batch.
    pub view: Holding,
    /// The answer has a page for each of these, with the entries from it on that share its table and its id.
    pub starts: Vec<Key>,
    /// The most entries that are wanted in each page. All together never have more than [`ScanPage::CHANGES_MAX`].
    pub entries_max: u16,
}
call!(128, Lookup => Result<Vec<ScanPage>, ReadError>, Clients);

impl Lookup {
    /// The most `starts` that a node serves at once.
    pub const STARTS_MAX: usize = 64;
}

/// Asks a node that runs a cell for a page of one table of its view. Any copy can serve the next page.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scan {
    /// Which view, as of which published batch.
    pub view: Holding,
    /// The page holds the net changes from this published batch. From batch 0, those are the entries themselves.
    pub since: Batch,
    /// The table, and the first key that is wanted.
    pub start: Key,
    /// The most changes that are wanted. A page never has more than [`ScanPage::CHANGES_MAX`].
    pub changes_max: u16,
}
call!(129, Scan => Result<ScanPage, ReadError>, Clients);

/// Up to [`Scan::changes_max`] changes, in order of key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanPage {
    /// The changes. There may be none even though more follow.
    pub changes: PackedChanges,
    /// Where the next page starts, unless this is the last.
    pub next: Option<Key>,
}

impl ScanPage {
    /// The most changes in a page.
    pub const CHANGES_MAX: usize = 2048;
}

/// Why a node did not serve a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadError {
    /// The view no longer goes back that far.
    Forgotten,
    /// This node does not run the cell, has not reached the batch, is too busy, or cannot read its disk.
    Unable,
}
