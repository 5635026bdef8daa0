//! Changes to a view, as they travel.
//!
//! How fast a far gateway can read is how much it may ask for at once, so a page must take little memory on arrival.

use bytes::{Buf, BufMut, Bytes};
use roundhouse_rounds::{Change, Key};
use serde::{Deserialize, Serialize};

/// A table, which values there are, and an id.
const HEAD_BYTES: usize = 2 + WORD_BYTES;
const WORD_BYTES: usize = size_of::<u64>();
const HAS_OLD: u8 = 1;
const HAS_NEW: u8 = 2;

/// Changes in under half of the memory that they take unpacked.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackedChanges(pub Bytes);

impl PackedChanges {
    /// What a change takes that has only one of the two values, as all from the empty graph do.
    pub const ENTRY_BYTES: usize = HEAD_BYTES + WORD_BYTES;
    /// What a change takes at most.
    pub const CHANGE_BYTES_MAX: usize = HEAD_BYTES + 2 * WORD_BYTES;

    /// Packs `changes`.
    pub fn new(changes: &[Change]) -> Self {
        let mut bytes = Vec::with_capacity(changes.len() * Self::CHANGE_BYTES_MAX);
        for Change { key, old, new } in changes {
            bytes.extend([key.table, old.map_or(0, |_| HAS_OLD) | new.map_or(0, |_| HAS_NEW)]);
            [key.id].iter().chain(old).chain(new).for_each(|&word| bytes.put_u64_le(word));
        }
        Self(bytes.into())
    }

    /// The changes, as far as the bytes hold whole ones.
    pub fn iter(&self) -> impl Iterator<Item = Change> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let (table, present, id) = (rest.try_get_u8().ok()?, rest.try_get_u8().ok()?, rest.try_get_u64_le().ok()?);
            let mut value = |flag| (present & flag != 0).then(|| rest.try_get_u64_le()).transpose().ok();
            Some(Change { key: Key { table, id }, old: value(HAS_OLD)?, new: value(HAS_NEW)? })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn whole_changes_come_back_and_a_cut_one_does_not() {
        let change = |table, id, old, new| Change { key: Key { table, id }, old, new };
        let changes = [change(0, 0, None, Some(0)), change(1, u64::MAX, Some(7), None), change(9, 3, Some(1), Some(2))];
        let packed = PackedChanges::new(&changes);
        assert_eq!(packed.0.len(), 2 * PackedChanges::ENTRY_BYTES + PackedChanges::CHANGE_BYTES_MAX);
        assert_eq!(packed.iter().collect::<Vec<_>>(), changes);
        assert_eq!(PackedChanges(packed.0.slice(..packed.0.len() - 1)).iter().collect::<Vec<_>>(), changes[..2]);
    }
}
