//! A keyed table whose memory follows its size closely, and whose order does not depend on its history.
//!
//! A hash map doubles when it grows, and a B-tree runs half empty. Here records lie sorted in many short lists, each of
//! which grows by a sixteenth at a time. The caller says which list, or *shelf*, a key is on.

use std::io;

use bytemuck::Pod;
use roundhouse_rounds::{Loader, Saver};

/// How many shelves a table has whose keys are spread by hash. An insert then moves a few kilobytes at most.
pub(crate) const HASHED_SHELVES: usize = 256;
/// A list may have room for a sixteenth more than it holds, and for this many records.
const SPARE_RECORDS: usize = 2;

/// A record that is found by part of itself.
pub(crate) trait Keyed: Pod {
    type Key: Ord;
    fn key(&self) -> Self::Key;
}

pub(crate) struct Table<T> {
    shelves: Vec<Vec<T>>,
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

impl<T: Keyed> Table<T> {
    pub fn new(shelf_count: usize) -> Self {
        Self { shelves: vec![Vec::new(); shelf_count], len: 0 }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// The most that it takes. It is worked out from lengths alone, so that a reloaded cell decides as its twin does.
    pub fn bytes(&self) -> usize {
        grown_bytes::<T>(self.len) + self.shelves.len() * (size_of::<Vec<T>>() + grown_bytes::<T>(0))
    }

    pub fn shelf(&self, shelf: usize) -> &[T] {
        &self.shelves[shelf]
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> + Clone {
        self.shelves.iter().flatten()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.shelves.iter_mut().flatten()
    }

    /// Where on its shelf a key is, or would be.
    #[inline]
    pub fn search(&self, shelf: usize, key: T::Key) -> Result<usize, usize> {
        self.shelves[shelf].binary_search_by(|record| record.key().cmp(&key))
    }

    pub fn get(&self, shelf: usize, key: T::Key) -> Option<&T> {
        self.search(shelf, key).ok().map(|at| &self.shelves[shelf][at])
    }

    pub fn get_mut(&mut self, shelf: usize, key: T::Key) -> Option<&mut T> {
        self.search(shelf, key).ok().map(|at| &mut self.shelves[shelf][at])
    }

    /// The record with the key of `absent`, which is inserted if there is none.
    pub fn entry(&mut self, shelf: usize, absent: T) -> &mut T {
        let at = self.search(shelf, absent.key()).unwrap_or_else(|at| {
            grow(&mut self.shelves[shelf]).insert(at, absent);
            self.len += 1;
            at
        });
        &mut self.shelves[shelf][at]
    }

    pub fn remove(&mut self, shelf: usize, key: T::Key) -> Option<T> {
        let at = self.search(shelf, key).ok()?;
        let record = self.shelves[shelf].remove(at);
        trim(&mut self.shelves[shelf]);
        self.len -= 1;
        Some(record)
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&mut T) -> bool) {
        for shelf in &mut self.shelves {
            shelf.retain_mut(&mut keep);
            trim(shelf);
        }
        self.len = self.shelves.iter().map(Vec::len).sum();
    }

    pub fn save(&self, saver: &mut Saver) -> io::Result<()> {
        self.shelves.iter().try_for_each(|shelf| saver.list(shelf))
    }

    pub fn load(shelf_count: usize, loader: &mut Loader) -> io::Result<Self> {
        let mut shelves = (0..shelf_count).map(|_| loader.list()).collect::<io::Result<Vec<_>>>()?;
        shelves.shrink_to_fit();
        Ok(Self { len: shelves.iter().map(Vec::len).sum(), shelves })
    }
}
