//! The lists that one cell has fetched for its searches: the small subgraph that it gathers.
//!
//! Searches of a small world all pass the same hubs, so they share most of what they need. A list is kept for as long as
//! every turn uses it, or there is room.

use std::ops::Range;

use rustc_hash::{FxBuildHasher, FxHashMap};

use super::Hop;
use super::lists::Piece;
use super::meet::Map;

/// What the index takes for a list when it is fullest, and the part of the room that it gets.
const ENTRY_BYTES: usize = 15;
const INDEX_SHARE: usize = 3;
/// In place of the last turn that used a list: it is never dropped.
const ALWAYS: u32 = u32::MAX;

/// A list travels and lies behind this, which has its vertex and its length.
pub(super) fn heading(vertex: u32, length: usize) -> Hop {
    Hop { to: vertex, weight: length as u32 }
}

/// Where a list's heading is, and the last turn that used it.
#[derive(Clone, Copy)]
struct Entry {
    at: u32,
    turn: u32,
}

/// An amount of both things that an atlas can run out of.
#[derive(Clone, Copy, Default)]
struct Load {
    lists: usize,
    hops: usize,
}

pub(super) struct Atlas {
    /// The vertices whose lists this turn has missed.
    pub wanted: Vec<u32>,
    hops: Vec<Hop>,
    index: FxHashMap<u32, Entry>,
    capacity: Load,
    turn: u32,
    /// What is never dropped, and that with what this turn has used.
    kept: Load,
    used: Load,
}

impl Atlas {
    /// One of `bytes` in all, of which a turn may ask for `wanted_max` lists.
    pub fn new(bytes: usize, wanted_max: usize) -> Self {
        let bytes = bytes - wanted_max * size_of::<u32>();
        // The table has a power of two of slots, and fills seven eighths of them.
        let lists = (1 << (bytes * 3 / 2 / INDEX_SHARE / ENTRY_BYTES).max(64).ilog2()) / 8 * 7;
        let capacity = Load { lists, hops: (bytes - lists * ENTRY_BYTES) / size_of::<Hop>() };
        Self {
            wanted: Vec::with_capacity(wanted_max),
            hops: Vec::with_capacity(capacity.hops),
            index: FxHashMap::with_capacity_and_hasher(lists, FxBuildHasher),
            capacity,
            turn: 1,
            kept: Load::default(),
            used: Load::default(),
        }
    }

    /// Takes in the lists of all giants, for good.
    pub fn keep(&mut self, mut pieces: Vec<Piece>) {
        pieces.sort_unstable();
        for list in pieces.chunk_by(|x, y| x[0] == y[0]) {
            self.add(heading(list[0][0], list.len()), list.iter().map(|&[_, weight, to]| Hop { weight, to }), ALWAYS);
        }
        self.kept = Load { lists: self.index.len(), hops: self.hops.len() };
        self.used = self.kept;
    }

    /// How near this turn is to using or wanting all that it may. At 1 it should start no further search.
    pub fn pressure(&self) -> f64 {
        let share = |part: usize, whole: usize| part as f64 / whole as f64;
        let hops_per_list = self.hops.len().div_ceil(self.index.len().max(1));
        let lists = share(self.used.lists + self.wanted.len(), self.capacity.lists);
        let hops = share(self.used.hops + self.wanted.len() * hops_per_list, self.capacity.hops);
        lists.max(hops).max(share(self.wanted.len(), self.wanted.capacity()))
    }

    /// Ends a turn with the lists that have come, which have `hop_count` records in all. What does not fit is dropped.
    pub fn receive(&mut self, mut records: impl Iterator<Item = Hop>, hop_count: usize) {
        if !self.has_room(Load { lists: self.wanted.len(), hops: hop_count }) {
            self.drop_unused();
        }
        while let Some(heading) = records.next() {
            let hops = records.by_ref().take(heading.weight as usize);
            match self.has_room(Load { lists: 1, hops: 1 + heading.weight as usize }) {
                true => self.add(heading, hops, 0),
                false => hops.for_each(drop),
            }
        }
        self.wanted.clear();
        (self.turn, self.used) = (self.turn + 1, self.kept);
    }

    fn has_room(&self, load: Load) -> bool {
        self.index.len() + load.lists <= self.capacity.lists && self.hops.len() + load.hops <= self.capacity.hops
    }

    fn add(&mut self, heading: Hop, hops: impl Iterator<Item = Hop>, turn: u32) {
        self.index.insert(heading.to, Entry { at: self.hops.len() as u32, turn });
        self.hops.push(heading);
        self.hops.extend(hops);
    }

    /// The index is made anew, because removing entries could make it grow.
    fn drop_unused(&mut self) {
        const UNUSED: u32 = u32::MAX;
        let unused = self.index.values().filter(|entry| entry.turn < self.turn);
        unused.for_each(|entry| self.hops[entry.at as usize].to = UNUSED);
        self.index.clear();
        let (mut from, mut to) = (0, 0);
        while let Some(&heading) = self.hops.get(from) {
            let length = 1 + heading.weight as usize;
            if heading.to != UNUSED {
                self.hops.copy_within(from..from + length, to);
                let turn = if from < self.kept.hops { ALWAYS } else { 0 };
                self.index.insert(heading.to, Entry { at: to as u32, turn });
                to += length;
            }
            from += length;
        }
        self.hops.truncate(to);
    }
}

impl Map for Atlas {
    #[inline]
    fn find(&mut self, vertex: u32) -> Option<Range<u32>> {
        let Some(entry) = self.index.get_mut(&vertex) else {
            self.wanted.extend((self.wanted.len() < self.wanted.capacity()).then_some(vertex));
            return None;
        };
        let length = self.hops[entry.at as usize].weight;
        if entry.turn < self.turn {
            entry.turn = self.turn;
            self.used = Load { lists: self.used.lists + 1, hops: self.used.hops + 1 + length as usize };
        }
        Some(entry.at + 1..entry.at + 1 + length)
    }

    #[inline]
    fn hop(&self, at: u32) -> Hop {
        self.hops[at as usize]
    }
}
