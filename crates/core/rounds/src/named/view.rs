//! How a name lies in the view of its home: a byte for its length, and its text, in words.
//!
//! All names with the same placing bits share a key's `id`, so one lookup finds whichever id a text has.

use roundhouse_model::PLACING_BITS;

use super::table::Entry;
use crate::{Change, Key, Side, View};

/// The tables of left and of right names.
pub const NAME_TABLES: [u8; 2] = [u8::MAX - 3, u8::MAX - 2];
/// Set in the byte that has a name's length less one.
const IS_ALIAS: u8 = 0x80;

/// The first key of all names that have the placing bits of `id`.
pub fn names_key(side: Side, id: u64) -> Key {
    Key::first(NAME_TABLES[side as usize], id & PLACING_BITS)
}

/// Records that a name has come or gone.
pub(super) fn record(view: &mut dyn View, side: Side, entry: Entry, is_present: bool) {
    let (text, mut words) = (entry.text(), [[0; 8]; ViewedNames::WORDS_MAX]);
    let bytes = words.as_flattened_mut();
    bytes[0] = (text.len() - 1) as u8 | (IS_ALIAS * u8::from(entry.is_alias()));
    bytes[1..=text.len()].copy_from_slice(text);
    for (number, &word) in (0..).zip(&words[..=text.len() / 8]) {
        let key = Key { second: ViewedNames::first_word_of(entry.id()) | number, ..names_key(side, entry.id()) };
        let value = Some(u64::from_le_bytes(word));
        view.record(Change { key, old: value.filter(|_| !is_present), new: value.filter(|_| is_present) });
    }
}

/// Whether a net change in one of the [`NAME_TABLES`] shows that an id may have passed to another name, or a name to
/// another id. The changes of that vertex's pairs, which go by ids, may then not be those of its pairs by name.
pub fn may_hide_a_change(Change { key, old, new }: Change) -> bool {
    let is_alias = |word: u64| key.second as u8 == 0 && word as u8 & IS_ALIAS != 0;
    (old.is_some() && new.is_some()) || old.or(new).is_some_and(is_alias)
}

/// Puts names together from the entries of a view.
#[derive(Default)]
pub struct ViewedNames(Vec<u8>);

impl ViewedNames {
    /// The most entries of one name.
    pub const WORDS_MAX: usize = 17;

    /// The id whose name has an entry at `key`, and which of its words that is.
    pub fn place_of(key: Key) -> (u64, usize) {
        (key.id | (key.second >> 8 << 32), usize::from(key.second as u8))
    }

    /// The `second` of the key at which the name of `id` begins.
    pub fn first_word_of(id: u64) -> u64 {
        id >> 32 << 8
    }

    /// The id and the name that the next entry completes, if it does.
    pub fn take(&mut self, key: Key, word: u64) -> Option<(u64, &[u8])> {
        if key.second as u8 == 0 {
            self.0.clear();
        }
        self.0.extend(word.to_le_bytes());
        let text = self.0.get(1..usize::from(self.0[0] & !IS_ALIAS) + 2)?;
        Some((Self::place_of(key).0, text))
    }
}
