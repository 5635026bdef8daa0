//! One change at one batch, and which of them can be forgotten.

use std::io;

use itertools::Itertools;
use roundhouse_model::Batch;
use roundhouse_rounds::{Change, Key};

pub(super) const BYTES: usize = 34;
/// Ends a saved history. No version has these flags.
pub(super) const END: [u8; BYTES] = [0xff; BYTES];

#[derive(Clone, Copy, Debug)]
pub(super) struct Version {
    pub(super) batch: Batch,
    pub(super) change: Change,
}

impl Version {
    pub(super) fn to_bytes(self) -> [u8; BYTES] {
        let Change { key, old, new } = self.change;
        let mut bytes = [0; BYTES];
        bytes[0] = key.table;
        bytes[1] = u8::from(old.is_some()) | u8::from(new.is_some()) << 1;
        let words = [key.id, self.batch.0, old.unwrap_or(0), new.unwrap_or(0)];
        bytes[2..].copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
        bytes
    }

    pub(super) fn from_bytes(bytes: &[u8; BYTES]) -> Self {
        let word = |index: usize| u64::from_le_bytes(bytes[2..].as_chunks().0[index]);
        let (old, new) = ((bytes[1] & 1 != 0).then(|| word(2)), (bytes[1] & 2 != 0).then(|| word(3)));
        Self { batch: Batch(word(1)), change: Change { key: Key { table: bytes[0], id: word(0) }, old, new } }
    }
}

/// Nets out the changes that no reader can tell apart: a key's changes in one batch, or in all through the horizon.
///
/// `is_whole` says that no older run has more of them. What is left from before the horizon is then dated batch 0, so
/// that the outcome is the same however often it was condensed on the way.
pub(super) fn condense(
    versions: impl Iterator<Item = io::Result<Version>>,
    horizon: Batch,
    is_whole: bool,
) -> impl Iterator<Item = io::Result<Version>> {
    versions
        .coalesce(move |earlier, later| match (earlier, later) {
            (Ok(a), Ok(b)) if a.change.key == b.change.key && (a.batch == b.batch || b.batch <= horizon) => {
                Ok(Ok(Version { batch: b.batch, change: Change { old: a.change.old, ..b.change } }))
            }
            apart => Err(apart),
        })
        .filter_ok(|version| version.change.old != version.change.new)
        .map_ok(
            move |version| {
                if is_whole && version.batch <= horizon { Version { batch: Batch(0), ..version } } else { version }
            },
        )
}
