//! One change at one batch, and its bytes.

use roundhouse_model::Batch;
use roundhouse_rounds::{Change, Key};

/// A table, five lengths and five words.
pub(super) const BYTES_MAX: usize = HEAD_BYTES + 5 * 8;
const HEAD_BYTES: usize = 4;
/// In place of a word's length: there is no such word.
const ABSENT: u8 = 15;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Version {
    pub(super) batch: Batch,
    pub(crate) change: Change,
}

impl Version {
    /// Writes the table, four bits of length for each word, and the words without their leading zeros.
    ///
    /// Most versions lack either the old or the new value, and most are dated batch 0, so this nearly halves them.
    /// The ids that it shares with the key `before` it are left out: a pair's end follows its beginning, and a vertex's pairs
    /// follow each other. Returns how many of `bytes` it takes.
    #[inline]
    pub(super) fn pack(&self, before: Option<Key>, bytes: &mut [u8; BYTES_MAX]) -> usize {
        let mut end = HEAD_BYTES;
        let mut word = |word: Option<u64>| {
            let value = word.unwrap_or(0);
            let len = 8 - value.leading_zeros() as usize / 8;
            bytes[end..end + 8].copy_from_slice(&value.to_le_bytes());
            end += len;
            if word.is_some() { len as u8 } else { ABSENT }
        };
        let Change { key, old, new } = self.change;
        let id = Some(key.id).filter(|&id| before.is_none_or(|before| before.id != id));
        let second = Some(key.second).filter(|&second| before.is_none_or(|before| before.second != second));
        let lens = [word(id) | (word(Some(self.batch.0)) << 4), word(old) | (word(new) << 4), word(second)];
        bytes[..HEAD_BYTES].copy_from_slice(&[key.table, lens[0], lens[1], lens[2]]);
        end
    }

    /// Becomes the version that follows it, which is at the start of `bytes`, and returns how many of them it takes. Any bytes make some version.
    #[inline]
    pub(super) fn unpack(&mut self, bytes: &[u8; BYTES_MAX]) -> usize {
        let (lens, mut end) = (u32::from_le_bytes([bytes[1], bytes[2], bytes[3], 0]), HEAD_BYTES);
        let mut word = |shift: u32| {
            let len = (lens >> shift) as usize & 15;
            (len <= 8).then(|| {
                let whole = u64::from_le_bytes(*bytes[end..].first_chunk().expect("five words fit"));
                end += len;
                whole & u64::MAX.unbounded_shr(64 - 8 * len as u32)
            })
        };
        let (id, batch, old, new) =
            (word(0).unwrap_or(self.change.key.id), Batch(word(4).unwrap_or(0)), word(8), word(12));
        let key = Key { table: bytes[0], id, second: word(16).unwrap_or(self.change.key.second) };
        *self = Self { batch, change: Change { key, old, new } };
        end
    }
}
