//! Changes to a view, as they travel.
//!
//! How fast a far gateway can read is how much it may ask for at once, so a page must take little memory on arrival.

use bytes::{Buf, BufMut, Bytes};
use roundhouse_model::Batch;
use roundhouse_rounds::{Change, Key};
use serde::{Deserialize, Serialize};

/// A table, the [forms](form) of the other three words, and an id.
const HEAD_BYTES: usize = 2 + WORD_BYTES;
const WORD_BYTES: usize = size_of::<u64>();
/// The form of a word that is written out.
const WRITTEN: u8 = 3;

/// Changes in under half of the memory that they take unpacked.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackedChanges(pub Bytes);

impl PackedChanges {
    /// What a page may take for each change from `since` that was asked for. One of larger changes has fewer.
    pub fn allowance_bytes(since: Batch) -> usize {
        HEAD_BYTES + if since == Batch(0) { WORD_BYTES } else { 2 * WORD_BYTES }
    }

    /// What `change` takes.
    pub fn bytes_of(change: &Change) -> usize {
        HEAD_BYTES + WORD_BYTES * words(change).into_iter().filter(|&word| form(word) == WRITTEN).count()
    }

    /// Packs `changes`.
    pub fn new(changes: &[Change]) -> Self {
        let mut bytes = Vec::with_capacity(changes.iter().map(Self::bytes_of).sum());
        for change in changes {
            let [second, old, new] = words(change).map(form);
            bytes.extend([change.key.table, second | (old << 2) | (new << 4)]);
            bytes.put_u64_le(change.key.id);
            let written = words(change).into_iter().filter(|&word| form(word) == WRITTEN);
            written.flatten().for_each(|word| bytes.put_u64_le(word));
        }
        Self(bytes.into())
    }

    /// The changes, as far as the bytes hold whole ones.
    pub fn iter(&self) -> impl Iterator<Item = Change> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let (table, forms, id) = (rest.try_get_u8().ok()?, rest.try_get_u8().ok()?, rest.try_get_u64_le().ok()?);
            let mut word = |shift: u8| match (forms >> shift) & 3 {
                WRITTEN => rest.try_get_u64_le().ok().map(Some),
                form => Some(u64::from(form).checked_sub(1)),
            };
            Some(Change { key: Key { table, id, second: word(0)?? }, old: word(2)?, new: word(4)? })
        })
    }
}

fn words(change: &Change) -> [Option<u64>; 3] {
    [Some(change.key.second), change.old, change.new]
}

/// Two bits that say whether a word is absent, 0, 1 or [`WRITTEN`]. So a pair of weight 1 takes only its two ids.
fn form(word: Option<u64>) -> u8 {
    word.map_or(0, |word| word.min(2) as u8 + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn whole_changes_come_back_and_a_cut_one_does_not() {
        let change = |table, id, second, old, new| Change { key: Key { table, id, second }, old, new };
        let changes = [
            change(0, 0, 40, None, Some(1)),
            change(1, u64::MAX, 0, Some(7), None),
            change(2, 5, 1, Some(0), Some(1)),
            change(9, 3, 2, Some(2), Some(u64::MAX)),
        ];
        let packed = PackedChanges::new(&changes);
        assert_eq!(changes.each_ref().map(PackedChanges::bytes_of), [18, 18, 10, 34]);
        assert_eq!((packed.0.len(), packed.iter().collect::<Vec<_>>()), (80, changes.to_vec()));
        assert_eq!(PackedChanges(packed.0.slice(..packed.0.len() - 1)).iter().collect::<Vec<_>>(), changes[..3]);
    }
}
