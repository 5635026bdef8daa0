//! Finding out what a disk holds, without changing it.
//!
//! A *torn tail* is what a crash left of entries that were never synced, and so never acknowledged: the log just ends
//! there. *Damage* is a loss of something that was synced. The usable log ends there too, but what lies beyond stays on
//! the disk, and the node says how far its log once went.
//!
//! A read that fails shows neither. What it hides counts as damage, but is marked, so that the node looks again.

use std::io;
use std::ops::Range;

use roundhouse_environment::{Disk, is_damage};

use super::files;
use super::outline::Outline;
use super::record::{Point, Record};
use crate::history::History;
use crate::store::{Store, Unread};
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
    /// What could not be read, and may be sound. If that is the end, the log may have gone any way beyond `reached`.
    pub unread: Unread,
    /// The entries whose reads have failed. If they lie in very many stretches, the last has some others too.
    pub unread_entries: Vec<Range<u64>>,
    /// The name of a file in which a read has failed.
    pub unread_file: Option<String>,
    /// How many entries could be read.
    pub read_count: u64,
}

impl Damage {
    /// The loss of everything up to `reached`, and nothing more is known.
    pub fn through(reached: EntryId) -> Self {
        Self {
            reached,
            holes: Vec::new(),
            unread: Unread::Nothing,
            unread_entries: Vec::new(),
            unread_file: None,
            read_count: 0,
        }
    }
}

/// Reads a record from the store, or else from the patch that stands in for it.
pub(super) fn read_record(disk: &dyn Disk, store: &Store, index: u64) -> io::Result<Record> {
    let stored = store.read(index).and_then(|bytes| files::split(&bytes).ok_or_else(|| damaged("a log entry")));
    let patch = || files::read(disk, &format!("{}{index}", files::PATCH));
    stored.or_else(|error| patch().map_err(|other| if is_damage(&other) { error } else { other })).map(Record::join)
}

/// Checks every entry after `cut`, and returns the unbroken part. Adds to `history` what they say of it.
pub(super) fn inspect(
    disk: &dyn Disk,
    store: &Store,
    cut: &Point,
    cluster: u32,
    history: &mut History,
) -> (Outline, Option<Damage>) {
    let extent = store.extent();
    let (mut outline, mut reached, mut holes) = (Outline::after(cut), cut.id, Vec::new());
    let mut first = (cut.id.index + 1).max(extent.held.start);
    let (mut unread, mut unread_entries, mut read_count) = (extent.unread, Vec::<Range<u64>>::new(), 0);
    let mut read = |index| {
        let place = if index < extent.synced_end { Unread::Part } else { Unread::End };
        let record = read_record(disk, store, index);
        if record.as_ref().is_err_and(|error| !is_damage(error)) {
            unread = unread.max(place);
            let is_full = unread_entries.len() == HOLES_MAX;
            match unread_entries.last_mut() {
                Some(last) if last.end == index || is_full => last.end = index + 1,
                _ => unread_entries.push(index..index + 1),
            }
        }
        read_count += u64::from(record.is_ok());
        history.join(History::of(record.as_ref().ok().and_then(|record| record.owner), cluster));
        record.ok()
    };
    // Patches may stand in for a whole file that is gone.
    while first > cut.id.index + 1 && read(first - 1).is_some() {
        first -= 1;
    }
    for index in first..extent.held.end.max(extent.synced_end) {
        match read(index) {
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
    let is_damaged = outline.last().index + 1 < extent.synced_end || unread == Unread::End;
    let reached = EntryId::new(reached.leader_id, extent.synced_end.saturating_sub(1)).max(outline.last());
    let unread_file = store.unread_file(unread_entries.first().map(|entries| entries.start));
    (outline, is_damaged.then_some(Damage { reached, holes, unread, unread_entries, unread_file, read_count }))
}
