//! Finding out what a disk holds, without changing it.
//!
//! A *torn tail* is what a crash left of entries that were never synced, and so never acknowledged: the log just ends
//! there. *Damage* is a loss of something that was synced. The usable log ends there too, but what lies beyond stays on
//! the disk, and the node says how far its log once went.

use std::io;

use roundhouse_host::Disk;

use super::{Outline, Point, Record, files};
use crate::store::Store;
use crate::types::{EntryId, damaged};

/// The most holes that are remembered. The rest are found once those have been mended.
const HOLES_MAX: usize = 256;

/// What a log has lost.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Damage {
    /// The log once went at least this far.
    pub reached: EntryId,
    /// The last entry of each stretch that is lost, where the entry after it survives to name it.
    pub holes: Vec<EntryId>,
}

/// Reads a record from the store, or else from the patch that stands in for it.
pub(super) fn read_record(disk: &dyn Disk, store: &Store, index: u64) -> io::Result<Record> {
    let stored = store.read(index).and_then(|bytes| files::split(&bytes).ok_or_else(|| damaged("a log entry")));
    let parts = stored.or_else(|error| files::read(disk, &format!("{}{index}", files::PATCH)).map_err(|_| error));
    parts.map(Record::join)
}

/// Checks every entry after `cut`, and returns the unbroken part.
pub(super) fn inspect(disk: &dyn Disk, store: &Store, cut: &Point) -> (Outline, Option<Damage>) {
    let extent = store.extent();
    let (mut outline, mut reached, mut holes) = (Outline::after(cut), cut.id, Vec::new());
    let mut first = (cut.id.index + 1).max(extent.held.start);
    // Patches may stand in for a whole file that is gone.
    while first > cut.id.index + 1 && read_record(disk, store, first - 1).is_ok() {
        first -= 1;
    }
    for index in first..extent.held.end.max(extent.synced_end) {
        let record = read_record(disk, store, index).ok();
        match record {
            Some(record) if record.previous == outline.last() => outline.push(&record.entry),
            // A crash came between saving another node's cut and dropping our own entries that conflict with it.
            Some(_) if index == cut.id.index + 1 => return (outline, None),
            _ if index >= extent.synced_end => break,
            Some(record) => {
                if record.previous != reached && holes.len() < HOLES_MAX {
                    holes.push(record.previous);
                }
                reached = record.entry.log_id;
            }
            None => {}
        }
        reached = reached.max(outline.last());
    }
    let is_damaged = outline.last().index + 1 < extent.synced_end;
    let reached = EntryId::new(reached.leader_id, extent.synced_end.saturating_sub(1));
    (outline, is_damaged.then_some(Damage { reached, holes }))
}
