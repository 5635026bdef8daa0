//! What is kept on the disk: entries, and the state at the cut.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::types::{Entry, EntryId, Payload, StoredMembers};

/// The cluster and the history that something belongs to, if the node knew that when it wrote it.
pub(crate) type Owner = Option<(u32, u64)>;

/// An entry, and the id of the one before it. If that one is lost, the id says exactly what to ask other nodes for.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Record {
    pub previous: EntryId,
    pub owner: Owner,
    pub entry: Entry,
}

impl Record {
    /// The record with its command left out, and the command.
    pub fn split(mut self) -> (Self, Bytes) {
        let command = match &mut self.entry.payload {
            Payload::Normal(command) => std::mem::take(&mut command.0),
            _ => Bytes::new(),
        };
        (self, command)
    }

    /// Undoes [`Record::split`].
    pub(super) fn join((mut record, bytes): (Self, Bytes)) -> Self {
        if let Payload::Normal(command) = &mut record.entry.payload {
            command.0 = bytes;
        }
        record
    }
}

/// About how much memory an entry takes.
pub(crate) fn entry_bytes(entry: &Entry) -> usize {
    const OVERHEAD_BYTES: usize = 256;
    match &entry.payload {
        Payload::Normal(command) => OVERHEAD_BYTES + command.0.len(),
        _ => OVERHEAD_BYTES,
    }
}

/// Where a saved state stands in the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Point {
    /// The last entry in it.
    pub id: EntryId,
    /// Who was in the group then.
    pub members: StoredMembers,
}

/// A saved state.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Saved {
    pub point: Point,
    pub state: Bytes,
}
