//! A keyed table whose memory follows its size closely, and whose order does not depend on its history.
//!
//! A hash map doubles when it grows, and a B-tree runs half empty. Here records lie sorted in many short lists, each of
//! which grows by a sixteenth at a time. The caller says which *shelf* a key is on. Whoever knows the seed can put all
//! keys on one, so a long shelf is cut into blocks, and an insert never moves more than one block.

use std::io;

use bytemuck::Pod;
use roundhouse_rounds::{Loader, Saver};

/// How many shelves a table has whose keys are spread by hash.
pub(crate) const HASHED_SHELVES: usize = 256;
/// A list may have room for a sixteenth more than it holds, and for this many records.
const SPARE_RECORDS: usize = 2;
/// No block is longer, and any two neighbours together have more than half as many.
const BLOCK_RECORDS_MAX: usize = 2_048;

/// A record that is found by part of itself.
pub(crate) trait Keyed: Pod {
    type Key: Ord;
    fn key(&self) -> Self::Key;
}

pub(crate) struct Table<T> {
    /// The blocks of each shelf, in order. None is empty.
    shelves: Vec<Vec<Vec<T>>>,
    len: usize,
}

/// Makes room for one more record in a list without doubling it.
#[inline]
pub(crate) fn grow<T>(list: &mut Vec<T>) -> &mut Vec<T> {
    if list.len() == list.capacity() {
        list.reserve_exact(list.len() / 16 + SPARE_RECORDS);
    }
    list
}

/// The most that `len` records take in a list that only [`grow`] has enlarged.
pub(crate) const fn grown_bytes<T>(len: usize) -> usize {
    (len + len / 16 + SPARE_RECORDS) * size_of::<T>()
}

fn trim<T>(list: &mut Vec<T>) {
    if list.capacity() > list.len() + list.len() / 16 + SPARE_RECORDS {
        list.shrink_to_fit();
    }
}

/// Joins short blocks after a removal, and gives back spare memory.
fn compact<T>(blocks: &mut Vec<Vec<T>>) {
    blocks.retain(|block| !block.is_empty());
    blocks.dedup_by(|next, kept| {
        let joins = kept.len() + next.len() <= BLOCK_RECORDS_MAX / 2;
        if joins {
            kept.reserve_exact(next.len());
            kept.append(next);
        }
        joins
    });
    blocks.iter_mut().for_each(trim);
    blocks.shrink_to_fit();
}

impl<T: Keyed> Table<T> {
    pub fn new(shelf_count: usize) -> Self {
        Self { shelves: vec![Vec::new(); shelf_count], len: 0 }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// The most that it takes. It is worked out from lengths alone, so that a reloaded cell decides as its peer replica does.
    pub fn bytes(&self) -> usize {
        let blocks = self.shelves.len().min(self.len) + self.len / (BLOCK_RECORDS_MAX / 4);
        grown_bytes::<T>(self.len)
            + size_of_val(&self.shelves[..])
            + blocks * (size_of::<Vec<T>>() + grown_bytes::<T>(0))
    }

    pub fn shelf(&self, shelf: usize) -> impl Iterator<Item = &T> {
        self.shelves[shelf].iter().flatten()
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> + Clone {
        self.shelves.iter().flatten().flatten()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.shelves.iter_mut().flatten().flatten()
    }

    /// The block that a key is in, or would be, and where in that.
    #[inline]
    fn search(&self, shelf: usize, key: T::Key) -> (usize, Result<usize, usize>) {
        let Some(later) = self.shelves[shelf].get(1..) else { return (0, Err(0)) };
        let block = later.partition_point(|block| block[0].key() <= key);
        (block, self.shelves[shelf][block].binary_search_by(|record| record.key().cmp(&key)))
    }

    /// How many records come before that of a key on its shelf.
    pub fn position(&self, shelf: usize, key: T::Key) -> Option<usize> {
        let ((block, at), blocks) = (self.search(shelf, key), &self.shelves[shelf]);
        at.ok().map(|at| blocks[..block].iter().map(Vec::len).sum::<usize>() + at)
    }

    pub fn get(&self, shelf: usize, key: T::Key) -> Option<&T> {
        let (block, at) = self.search(shelf, key);
        at.ok().map(|at| &self.shelves[shelf][block][at])
    }

    pub fn get_mut(&mut self, shelf: usize, key: T::Key) -> Option<&mut T> {
        let (block, at) = self.search(shelf, key);
        at.ok().map(|at| &mut self.shelves[shelf][block][at])
    }

    /// The record with the key of `absent`, which is inserted if there is none.
    pub fn entry(&mut self, shelf: usize, absent: T) -> &mut T {
        let ((block, at), blocks) = (self.search(shelf, absent.key()), &mut self.shelves[shelf]);
        let (block, at) = match at {
            Ok(at) => (block, at),
            Err(_) if blocks.get(block).is_some_and(|block| block.len() == BLOCK_RECORDS_MAX) => {
                let upper = blocks[block].split_off(BLOCK_RECORDS_MAX / 2);
                blocks[block].shrink_to_fit();
                blocks.reserve_exact(1);
                blocks.insert(block + 1, upper);
                return self.entry(shelf, absent);
            }
            Err(at) => {
                if blocks.is_empty() {
                    *blocks = vec![Vec::new()];
                }
                grow(&mut blocks[block]).insert(at, absent);
                self.len += 1;
                (block, at)
            }
        };
        &mut self.shelves[shelf][block][at]
    }

    pub fn remove(&mut self, shelf: usize, key: T::Key) -> Option<T> {
        let (block, at) = self.search(shelf, key);
        let record = self.shelves[shelf].get_mut(block)?.remove(at.ok()?);
        compact(&mut self.shelves[shelf]);
        self.len -= 1;
        Some(record)
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&mut T) -> bool) {
        for blocks in &mut self.shelves {
            blocks.iter_mut().for_each(|block| block.retain_mut(&mut keep));
            compact(blocks);
        }
        self.len = self.shelves.iter().flatten().map(Vec::len).sum();
    }

    /// Where the blocks end depends on the table's history, so that is not saved.
    pub fn save(&self, saver: &mut Saver) -> io::Result<()> {
        self.shelves.iter().try_for_each(|blocks| {
            saver.record(blocks.iter().map(|block| block.len() as u32).sum::<u32>())?;
            blocks.iter().try_for_each(|block| saver.records(block))
        })
    }

    pub fn load(shelf_count: usize, loader: &mut Loader) -> io::Result<Self> {
        let mut table = Self::new(0);
        for _ in 0..shelf_count {
            let (len, mut blocks) = (loader.record::<u32>()? as usize, Vec::new());
            for start in (0..len).step_by(BLOCK_RECORDS_MAX) {
                let mut block = vec![T::zeroed(); BLOCK_RECORDS_MAX.min(len - start)];
                loader.fill(&mut block)?;
                blocks.push(block);
            }
            blocks.shrink_to_fit();
            table.shelves.push(blocks);
            table.len += len;
        }
        table.shelves.shrink_to_fit();
        Ok(table)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use roundhouse_model::mix;

    use super::*;

    impl Keyed for u64 {
        type Key = Self;

        fn key(&self) -> Self {
            *self
        }
    }

    #[test]
    fn keys_that_share_a_shelf_lie_in_short_blocks_and_in_order() {
        let (mut table, mut model) = (Table::<u64>::new(2), BTreeSet::new());
        let check = |table: &Table<u64>, model: &BTreeSet<u64>| {
            assert!(table.iter().eq(model) && table.len() == model.len());
            assert!(model.iter().all(|key| table.get(1, *key) == Some(key)));
            let blocks = &table.shelves[1];
            assert!(blocks.iter().all(|block| block.len() <= BLOCK_RECORDS_MAX));
            assert!(blocks.iter().map(|block| 24 + 8 * block.capacity()).sum::<usize>() <= table.bytes());
        };
        (0..50_000).map(mix).for_each(|key| _ = (table.entry(1, key), model.insert(key)));
        check(&table, &model);
        (0..60_000).step_by(2).map(mix).for_each(|key| assert_eq!(table.remove(1, key), model.take(&key)));
        check(&table, &model);
        table.retain(|key| *key % 500 == 0);
        model.retain(|key| key % 500 == 0);
        check(&table, &model);
    }
}
