//! Lists of one size, side by side with no gaps.
//!
//! When a list leaves, the last one takes its place. So a slab never fragments, and rarely troubles the allocator.

use super::Link;
use crate::store::Slot;
use crate::weight::Weight;

/// How many links the lists of each slab have room for.
///
/// Each is as large as it may be if a list of `n` links, with the word that names its vertex, is to take `(5n + 2) / 4` words.
pub(super) const ROOMS: [usize; 20] = [2, 3, 4, 5, 7, 9, 12, 15, 19, 24, 30, 38, 48, 60, 75, 94, 118, 148, 185, 232];
pub(super) const LIST_LEN_MAX: usize = ROOMS[ROOMS.len() - 1];

const PAGE_WORDS_MAX: usize = 4096;
/// The last page grows by about this much, and shrinks when twice as much is spare.
const STEP_WORDS: usize = 128;
/// In a large slab it grows by this part of the whole. Each step takes the lock of a heap that other cells may be using.
const STEP_SHARE: usize = 256;

/// The slab for lists of `len` links.
#[inline]
pub(super) fn slab_for(len: usize) -> usize {
    const SLABS: [u8; LIST_LEN_MAX + 1] = {
        let (mut slabs, mut len) = ([0; LIST_LEN_MAX + 1], 1);
        while len <= LIST_LEN_MAX {
            slabs[len] = slabs[len - 1] + (len > ROOMS[slabs[len - 1] as usize]) as u8;
            len += 1;
        }
        slabs
    };
    SLABS[len].into()
}

pub(super) struct Slab<W> {
    /// Each list is its vertex's slot, its links, and then zeros.
    pages: Vec<Vec<Link<W>>>,
    list_words: usize,
    lists_per_page_log: u32,
    count: u32,
}

impl<W: Weight> Slab<W> {
    pub fn new(room: usize) -> Self {
        let list_words = 1 + room;
        Self { pages: Vec::new(), list_words, lists_per_page_log: (PAGE_WORDS_MAX / list_words).ilog2(), count: 0 }
    }

    pub fn count(&self) -> u32 {
        self.count
    }

    /// The first `len` links of list number `at`.
    #[inline]
    pub fn links(&self, at: u32, len: usize) -> &[Link<W>] {
        let (page, start) = self.locate(at);
        &self.pages[page][start + 1..start + 1 + len]
    }

    #[inline]
    pub fn links_mut(&mut self, at: u32, len: usize) -> &mut [Link<W>] {
        let (page, start) = self.locate(at);
        &mut self.pages[page][start + 1..start + 1 + len]
    }

    /// Changes the word that [`Slab::remove`] returns for list number `at`.
    pub fn set_owner(&mut self, at: u32, owner: u32) {
        let (page, start) = self.locate(at);
        self.pages[page][start] = Link::word(owner);
    }

    /// Adds the list of `slot`, and returns its number.
    pub fn add(&mut self, slot: Slot, links: &[Link<W>]) -> u32 {
        let (page, start) = self.locate(self.count);
        if start == 0 {
            self.pages.push(Vec::new());
        }
        let (step, page_words, page) = (self.step_words(), self.page_words(), &mut self.pages[page]);
        if page.capacity() < start + self.list_words {
            page.reserve_exact(step.min(page_words - start));
        }
        page.push(Link::word(slot));
        page.extend_from_slice(links);
        page.resize(start + self.list_words, Link::default());
        self.count += 1;
        self.count - 1
    }

    /// Drops list number `at`. Returns the vertex whose list has that number now, if any.
    pub fn remove(&mut self, at: u32) -> Option<Slot> {
        self.count -= 1;
        let ((hole_page, hole), (_, start)) = (self.locate(at), self.locate(self.count));
        let step = self.step_words();
        let (last_page, earlier_pages) = self.pages.split_last_mut().expect("the list is on a page");
        let moved = last_page[start].bits;
        match earlier_pages.get_mut(hole_page) {
            Some(page) => page[hole..hole + self.list_words].copy_from_slice(&last_page[start..]),
            None => last_page.copy_within(start.., hole),
        }
        last_page.truncate(start);
        if start == 0 {
            self.pages.pop();
            self.pages.shrink_to(2 * self.pages.len() + 2);
        } else if last_page.capacity() > start + 2 * step {
            last_page.shrink_to(start + step);
        }
        (at != self.count).then_some(moved)
    }

    /// Every word, in stretches.
    pub fn pages_mut(&mut self) -> impl Iterator<Item = &mut [Link<W>]> {
        self.pages.iter_mut().map(Vec::as_mut_slice)
    }

    /// Gives each list's vertex its new slot.
    pub fn renumber(&mut self, lower_slot: impl Fn(Slot) -> Slot) {
        let list_words = self.list_words;
        for first in self.pages_mut().flat_map(|page| page.iter_mut().step_by(list_words)) {
            first.bits = lower_slot(first.bits);
        }
    }

    /// The page of list number `at`, and where on it the list starts.
    #[inline]
    fn locate(&self, at: u32) -> (usize, usize) {
        let (at, log) = (at as usize, self.lists_per_page_log);
        (at >> log, (at & ((1 << log) - 1)) * self.list_words)
    }

    fn page_words(&self) -> usize {
        self.list_words << self.lists_per_page_log
    }

    fn step_words(&self) -> usize {
        STEP_WORDS.max(self.list_words).max(self.count as usize * self.list_words / STEP_SHARE)
    }
}
