//! One change at one batch, its bytes, and which changes can be forgotten.

use std::io;

use itertools::Itertools;
use roundhouse_model::Batch;
use roundhouse_rounds::{Change, Key};

/// A table, four lengths and four words.
pub(super) const BYTES_MAX: usize = HEAD_BYTES + 4 * 8;
const HEAD_BYTES: usize = 3;
/// In place of a word's length: there is no such word.
const ABSENT: u16 = 15;

#[derive(Clone, Copy, Debug)]
pub(super) struct Version {
    pub(super) batch: Batch,
    pub(super) change: Change,
}

impl Version {
    /// Appends the table, four bits of length for each word, and the words without their leading zeros.
    ///
    /// Most versions lack either the old or the new value, and most are dated batch 0, so this halves them.
    #[inline]
    pub(super) fn pack(self, out: &mut Vec<u8>) {
        let Change { key, old, new } = self.change;
        let (start, mut lens) = (out.len(), 0);
        out.extend([key.table, 0, 0]);
        for (shift, word) in [(0, Some(key.id)), (4, Some(self.batch.0)), (8, old), (12, new)] {
            let value = word.unwrap_or(0);
            let len = 8 - value.leading_zeros() as usize / 8;
            out.extend(value.to_le_bytes());
            out.truncate(out.len() - 8 + len);
            lens |= word.map_or(ABSENT, |_| len as u16) << shift;
        }
        out[start + 1..start + HEAD_BYTES].copy_from_slice(&lens.to_le_bytes());
    }

    /// The version at the start of `bytes`, and how many of them it takes. Any bytes make some version.
    #[inline]
    pub(super) fn unpack(bytes: &[u8; BYTES_MAX]) -> (Self, usize) {
        let (lens, mut end) = (u16::from_le_bytes([bytes[1], bytes[2]]), HEAD_BYTES);
        let mut word = |shift: u32| {
            let len = usize::from((lens >> shift) & 15);
            (len <= 8).then(|| {
                let whole = u64::from_le_bytes(*bytes[end..].first_chunk().expect("four words fit"));
                end += len;
                whole & u64::MAX.unbounded_shr(64 - 8 * len as u32)
            })
        };
        let (id, batch, old, new) = (word(0).unwrap_or(0), Batch(word(4).unwrap_or(0)), word(8), word(12));
        (Self { batch, change: Change { key: Key { table: bytes[0], id }, old, new } }, end)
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
