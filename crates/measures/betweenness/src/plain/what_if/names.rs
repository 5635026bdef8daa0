//! The text ids of a what-if's graph, in a temporary file. Its batch may be long gone when it knows which of them it needs.

use std::sync::Arc;

use roundhouse_rounds::{Change, Key, NAME_TABLES, Scratch, Side, ViewedNames};

use crate::paged::{Access, Memory, Paged, Result, Sequence};

/// More than any graph has. Only those that come take room.
const WORDS_MAX: usize = 1 << 36;

/// All names, while they arrive.
pub struct AllNames {
    /// An id, a place in its name, and the word there.
    words: Sequence<[u64; 3]>,
    memory: Memory,
}

/// The names of some vertices.
pub struct SomeNames {
    ids: Vec<u64>,
    /// [`ViewedNames::WORDS_MAX`] for each of the `ids`.
    words: Paged<u64>,
}

impl AllNames {
    /// The table of the views that has them.
    pub const TABLE: u8 = NAME_TABLES[Side::Left as usize];

    /// It takes a few pages of memory.
    pub fn new(scratch: Arc<dyn Scratch>) -> Result<Self> {
        let memory = Memory::new(scratch, 0);
        Ok(Self { words: Sequence::new(WORDS_MAX, &memory, 0)?, memory })
    }

    /// Takes some entries of the [table](Self::TABLE), in any order.
    pub fn take(&mut self, entries: &[Change]) -> Result<()> {
        entries.iter().try_for_each(|&Change { key, new, .. }| {
            let (id, place) = ViewedNames::place_of(key);
            self.words.push([id, place as u64, new.unwrap_or(0)])
        })
    }

    /// Keeps those of `ids`.
    pub fn narrow(self, mut ids: Vec<u64>) -> Result<SomeNames> {
        ids.sort_unstable();
        ids.dedup();
        let mut words = Paged::new(ids.len() * ViewedNames::WORDS_MAX, Access::Random, &self.memory, 0)?;
        for record in self.words.into_records() {
            let [id, place, word] = record?;
            if let Ok(at) = ids.binary_search(&id) {
                *words.get_mut(at * ViewedNames::WORDS_MAX + place as usize)? = word;
            }
        }
        Ok(SomeNames { ids, words })
    }
}

impl SomeNames {
    /// That of `id`, if the views had one.
    pub fn get(&mut self, id: u64) -> Result<Option<String>> {
        let (Ok(at), mut name) = (self.ids.binary_search(&id), ViewedNames::default()) else { return Ok(None) };
        for place in 0..ViewedNames::WORDS_MAX {
            let word = *self.words.get(at * ViewedNames::WORDS_MAX + place)?;
            // No name begins with a zero byte.
            if (place, word) == (0, 0) {
                break;
            }
            if let Some((_, text)) = name.take(Key { second: place as u64, ..Key::first(AllNames::TABLE, 0) }, word) {
                return Ok(Some(String::from_utf8_lossy(text).into()));
            }
        }
        Ok(None)
    }
}
