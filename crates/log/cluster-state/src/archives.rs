//! The archives that are meant to follow the log, so that a dead one is missed after any restart.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::ClusterState;

/// The most archives that are listed.
pub const ARCHIVES_MAX: usize = 8;

/// Each is under its id.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Archives(BTreeMap<u64, Listed>);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Listed {
    joined_ms: u64,
    silent_from_ms: Option<u64>,
}

impl ClusterState {
    /// Each archive's id, and the time from which its follower has been silent, if it is.
    pub fn archives(&self) -> impl Iterator<Item = (u64, Option<u64>)> {
        self.archives.0.iter().map(|(&id, listed)| (id, listed.silent_from_ms))
    }

    /// Applies a [`Command::NoteArchive`](crate::Command::NoteArchive).
    pub(crate) fn note_archive(&mut self, id: u64, silent_from_ms: Option<u64>) {
        let (all, joined_ms) = (&mut self.archives.0, self.now_ms);
        if let Some(listed) = all.get_mut(&id) {
            listed.silent_from_ms = silent_from_ms;
        } else if silent_from_ms.is_none() {
            all.insert(id, Listed { joined_ms, silent_from_ms });
        }
        // One that began after another had stopped has taken its place.
        let last_ms = all.values().map(|listed| listed.joined_ms).max().unwrap_or(0);
        all.retain(|_, it| it.silent_from_ms.is_none_or(|from_ms| last_ms <= from_ms.max(it.joined_ms)));
    }
}
