//! An array that grows a page at a time, so that it never needs room for two copies of itself.

use std::ops::{Index, IndexMut, Range};

use crate::prefetch::prefetch_index;
use crate::word::Word;

const PAGE_LEN: usize = 512;

#[derive(Default)]
pub struct Paged<T> {
    pages: Vec<Box<[T; PAGE_LEN]>>,
    len: u32,
}

impl<T: Word + Default> Paged<T> {
    pub fn zeroed(len: u32) -> Self {
        Self { pages: page_lens(len).map(|_| Box::new([T::default(); PAGE_LEN])).collect(), len }
    }

    pub fn len(&self) -> u32 {
        self.len
    }

    pub fn push(&mut self, value: T) {
        let at = self.len;
        if at as usize == self.pages.len() * PAGE_LEN {
            self.pages.push(Box::new([T::default(); PAGE_LEN]));
        }
        self.len += 1;
        self[at] = value;
    }

    /// Starts fetching the value at `at` into the cache.
    #[inline]
    pub fn prefetch(&self, at: u32) {
        let bytes = bytemuck::bytes_of(&self[at]);
        prefetch_index(bytes, 0);
        if !T::BYTES.is_power_of_two() {
            // It may end in the next cache line.
            prefetch_index(bytes, T::BYTES - 1);
        }
    }

    /// Some values that lie on one page, as any 64 do that begin at a multiple of that.
    #[inline]
    pub fn run(&self, run: Range<u32>) -> &[T] {
        &self.pages[run.start as usize / PAGE_LEN][run.start as usize % PAGE_LEN..][..run.len()]
    }

    /// Every value, in stretches.
    pub fn pages_mut(&mut self) -> impl Iterator<Item = &mut [T]> {
        self.pages.iter_mut().zip(page_lens(self.len)).map(|(page, len)| &mut page[..len])
    }

    pub fn truncate(&mut self, len: u32) {
        self.len = len;
        self.pages.truncate((len as usize).div_ceil(PAGE_LEN));
        if self.pages.capacity() > 2 * self.pages.len() {
            self.pages.shrink_to_fit();
        }
    }

    /// Keeps, in order, the values that `keep` accepts.
    pub fn retain(&mut self, mut keep: impl FnMut(u32, T) -> bool) {
        let mut kept = 0;
        for at in 0..self.len {
            if keep(at, self[at]) {
                self[kept] = self[at];
                kept += 1;
            }
        }
        self.truncate(kept);
    }
}

/// How many of `len` values each page has.
fn page_lens(len: u32) -> impl Iterator<Item = usize> {
    (0..len as usize).step_by(PAGE_LEN).map(move |start| PAGE_LEN.min(len as usize - start))
}

impl<T> Index<u32> for Paged<T> {
    type Output = T;

    #[inline]
    fn index(&self, at: u32) -> &T {
        &self.pages[at as usize / PAGE_LEN][at as usize % PAGE_LEN]
    }
}

impl<T> IndexMut<u32> for Paged<T> {
    #[inline]
    fn index_mut(&mut self, at: u32) -> &mut T {
        &mut self.pages[at as usize / PAGE_LEN][at as usize % PAGE_LEN]
    }
}
