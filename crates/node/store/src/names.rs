//! The names in a view, as of a batch.

use std::io;

use roundhouse_model::{Batch, fnv};
use roundhouse_rounds::{Key, Side, ViewedNames, names_key};

use crate::Results;

/// The longest name has 17.
const WORDS_AT_ONCE: usize = 32;

impl Results {
    /// The name of the vertex `id`, if this is the view of its home.
    pub fn name_of(&self, batch: Batch, side: Side, id: u64) -> io::Result<Option<Vec<u8>>> {
        let start = Key { second: ViewedNames::first_word_of(id), ..names_key(side, id) };
        self.find_name(batch, start, |found, text| Some((found == id).then(|| text.into()))).map(Option::flatten)
    }

    /// The id of the vertex called `text`, likewise.
    pub fn id_of(&self, batch: Batch, side: Side, text: &[u8]) -> io::Result<Option<u64>> {
        self.find_name(batch, names_key(side, fnv(text)), |id, found| (found == text).then_some(id))
    }

    fn find_name<T>(&self, batch: Batch, start: Key, pick: impl Fn(u64, &[u8]) -> Option<T>) -> io::Result<Option<T>> {
        let (mut next, mut names) = (Some(start), ViewedNames::default());
        while let Some(start) = next {
            let page = self.entries_of(batch, start, WORDS_AT_ONCE)?;
            let mut words = page.changes.iter().filter_map(|entry| Some((entry.key, entry.new?)));
            if let Some(found) =
                words.find_map(|(key, word)| names.take(key, word).and_then(|(id, text)| pick(id, text)))
            {
                return Ok(Some(found));
            }
            next = page.next;
        }
        Ok(None)
    }
}
