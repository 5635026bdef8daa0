//! A map that may outgrow memory, and lasts no longer than the process.

use std::collections::hash_map::{Entry, HashMap};

use anyhow::Result;
use redb::backends::FileBackend;
use redb::{Database, ReadOnlyTable, ReadableDatabase, ReadableTable, TableDefinition};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::sessions::Fatal;

const TABLE: TableDefinition<u128, &[u8]> = TableDefinition::new("scratch");
/// So many changes wait in memory, and are then written in order.
const RECENT_MAX: usize = if cfg!(test) { 100 } else { 200_000 };
const CACHE_BYTES: usize = 64 << 20;
const FILTER_BITS: u128 = 1 << 27;

/// Its keys are hashes. One that was never set has the default value, which takes no room.
#[derive(Default)]
pub struct Scratch<V> {
    recent: HashMap<u128, V>,
    /// It has no name in the temporary folder, and a small map needs none.
    file: Option<(ReadOnlyTable<u128, &'static [u8]>, Database)>,
    /// A bit for each key that was ever in the file, so that a new key is seldom looked for there.
    filter: Vec<u8>,
}

/// A key's byte and bit in the filter.
fn bit(key: u128) -> (usize, u8) {
    ((key % FILTER_BITS / 8) as usize, 1 << (key % 8))
}

impl<V: Default + PartialEq + Serialize + DeserializeOwned> Scratch<V> {
    pub fn entry(&mut self, key: u128) -> Result<&mut V> {
        if self.recent.len() >= RECENT_MAX {
            self.spill()
                .map_err(|error| Fatal(format!("cannot write in {}: {error:#}", std::env::temp_dir().display())))?;
        }
        Ok(match self.recent.entry(key) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let (byte, bit) = bit(key);
                let file = self.file.as_ref().filter(|_| self.filter[byte] & bit != 0);
                let stored = file.map(|(table, _)| table.get(key)).transpose()?.flatten();
                entry.insert(stored.map(|bytes| postcard::from_bytes(bytes.value())).transpose()?.unwrap_or_default())
            }
        })
    }

    fn spill(&mut self) -> Result<()> {
        let database = match self.file.take() {
            Some((_, database)) => database,
            None => Database::builder()
                .set_cache_size(CACHE_BYTES)
                .create_with_backend(FileBackend::new(tempfile::tempfile()?))?,
        };
        let mut changes = Vec::from_iter(self.recent.drain());
        changes.sort_unstable_by_key(|&(key, _)| key);
        let transaction = database.begin_write()?;
        let mut table = transaction.open_table(TABLE)?;
        self.filter.resize(FILTER_BITS as usize / 8, 0);
        for (key, value) in changes {
            let (byte, bit) = bit(key);
            self.filter[byte] |= bit;
            match value == V::default() {
                true => table.remove(key)?,
                false => table.insert(key, &*postcard::to_stdvec(&value)?)?,
            };
        }
        drop(table);
        transaction.commit()?;
        self.file = Some((database.begin_read()?.open_table(TABLE)?, database));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_and_their_removal_outlast_being_written_to_the_file() {
        let mut map = Scratch::<u8>::default();
        for (old, new) in [(0, 1), (1, 2), (2, 0), (0, 0)] {
            for key in 0..250 {
                assert_eq!(std::mem::replace(map.entry(key).unwrap(), new), old);
            }
        }
        assert!(map.file.is_some());
    }
}
