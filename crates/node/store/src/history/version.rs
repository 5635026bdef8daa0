//! One change at one batch, and its bytes.

use roundhouse_model::Batch;
use roundhouse_rounds::{Change, Key};

/// A table, five lengths and five words.
pub(super) const BYTES_MAX: usize = HEAD_BYTES + 5 * 8;
const HEAD_BYTES: usize = 4;
/// In place of a word's length: there is no such word.
const ABSENT: u8 = 15;
/// What two words take, for each byte that has their lengths.
const BOTH_BYTES: [u8; 256] = {
    let (mut table, mut lens) = ([0; 256], 0);
    while lens < table.len() {
        let (low, high) = (lens as u8 & 15, lens as u8 >> 4);
        table[lens] = (if low <= 8 { low } else { 0 }) + (if high <= 8 { high } else { 0 });
        lens += 1;
    }
    table
};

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
            word_at(bytes, end, len).inspect(|_| end += len)
        };
        let (id, batch, old, new) =
            (word(0).unwrap_or(self.change.key.id), Batch(word(4).unwrap_or(0)), word(8), word(12));
        let key = Key { table: bytes[0], id, second: word(16).unwrap_or(self.change.key.second) };
        *self = Self { batch, change: Change { key, old, new } };
        end
    }

    /// The key of the version at the start of `bytes`, which follows the key `before`, and how many of them it takes.
    ///
    /// A lookup passes half a block on its way. Here the next version's place waits for no word, so that is several times as fast.
    #[inline]
    pub(super) fn glance(before: Key, bytes: &[u8; BYTES_MAX]) -> (Key, usize) {
        let both_bytes = |lens: u8| usize::from(BOTH_BYTES[usize::from(lens)]);
        let second_at = HEAD_BYTES + both_bytes(bytes[1]) + both_bytes(bytes[2]);
        let id = word_at(bytes, HEAD_BYTES, usize::from(bytes[1] & 15)).unwrap_or(before.id);
        let second = word_at(bytes, second_at, usize::from(bytes[3] & 15)).unwrap_or(before.second);
        (Key { table: bytes[0], id, second }, second_at + both_bytes(bytes[3] & 15))
    }
}

/// The word of `len` bytes that begins `at` there, unless that length says that there is none.
#[inline]
fn word_at(bytes: &[u8; BYTES_MAX], at: usize, len: usize) -> Option<u64> {
    (len <= 8).then(|| {
        let whole = u64::from_le_bytes(*bytes[at..].first_chunk().expect("five words fit"));
        whole & u64::MAX.unbounded_shr(64 - 8 * len as u32)
    })
}

#[cfg(test)]
mod tests {
    use roundhouse_model::mix;

    use super::*;

    #[test]
    fn a_glance_at_any_bytes_gives_the_key_and_the_length_that_unpacking_does() {
        let mut version = Version::default();
        for case in 0..100_000 {
            let bytes = std::array::from_fn(|at| mix(64 * case + at as u64) as u8);
            let (key, len) = Version::glance(version.change.key, &bytes);
            assert_eq!(len, version.unpack(&bytes));
            assert_eq!(key, version.change.key);
        }
    }
}
