//! The queue of a search from one source to all targets, in bounded memory.
//!
//! In a small world half of the graph waits in it at once, and a heap of that size was half of the search's time. So the
//! nearest quarter is sorted and the rest lies in no order. Only what arrives among the sorted part needs a heap.
//!
//! When it is full it forgets its far half, which can be found again among the reaches.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use crate::paged::{Lease, Memory, Paged, Result};

/// One more than the distance, so that zero can stand for a vertex that has not been reached.
pub(super) type Reach = u64;

/// The reach of a vertex, and then its number, so that equally far ones are read from the disk in order. An entry is
/// stale if the vertex has since found a shorter way.
type Entry = u128;

fn entry(reach: Reach, vertex: u32) -> Entry {
    Entry::from(reach) << 64 | Entry::from(vertex)
}

pub(super) struct Frontier {
    /// Those that have been taken out, then the `sorted` ones, then the rest.
    entries: Vec<Entry>,
    sorted: Range<usize>,
    late: BinaryHeap<Reverse<Entry>>,
    /// All entries from this one up are forgotten.
    horizon: Entry,
    _lease: Lease,
}

impl Frontier {
    pub fn new(vertex_count: usize, memory: &Memory) -> Self {
        let lease = memory.lease(vertex_count.min(1 << 18) * size_of::<Entry>(), 30);
        let fifth = (lease.bytes / size_of::<Entry>() / 5).max(64);
        let (entries, late) = (Vec::with_capacity(4 * fifth), BinaryHeap::with_capacity(fifth));
        Self { entries, sorted: 0..0, late, horizon: Entry::MAX, _lease: lease }
    }

    #[inline]
    pub fn push(&mut self, reach: Reach, vertex: u32) {
        if self.entries.len() + self.late.len() == self.entries.capacity() || self.late.len() == self.late.capacity() {
            self.sort_nearest();
        }
        match entry(reach, vertex) {
            entry if entry >= self.horizon => {}
            entry if self.entries[self.sorted.clone()].last() > Some(&entry) => self.late.push(Reverse(entry)),
            entry => self.entries.push(entry),
        }
    }

    /// Takes out the nearest vertex.
    #[inline]
    pub fn pop(&mut self, reaches: &mut Paged<Reach>) -> Result<Option<(u32, Reach)>> {
        loop {
            if self.sorted.is_empty() && !self.refill(reaches)? {
                return Ok(None);
            }
            let mut nearest = self.entries[self.sorted.start];
            match self.late.peek() {
                Some(&Reverse(late)) if late < nearest => (nearest, _) = (late, self.late.pop()),
                _ => self.sorted.start += 1,
            }
            let (vertex, reach) = (nearest as u32, (nearest >> 64) as Reach);
            if *reaches.get(vertex as usize)? == reach {
                return Ok(Some((vertex, reach)));
            }
        }
    }

    /// Returns whether any entry is left.
    fn refill(&mut self, reaches: &mut Paged<Reach>) -> Result<bool> {
        if self.entries.len() == self.sorted.end && self.horizon < Entry::MAX {
            let forgotten = std::mem::replace(&mut self.horizon, Entry::MAX);
            for vertex in 0..reaches.len() as u32 {
                let reach = *reaches.get(vertex as usize)?;
                if entry(reach, vertex) >= forgotten {
                    self.push(reach, vertex);
                }
            }
        }
        self.sort_nearest();
        Ok(!self.sorted.is_empty())
    }

    fn sort_nearest(&mut self) {
        let Self { entries, late, .. } = self;
        entries.drain(..self.sorted.start);
        entries.extend(late.drain().map(|it| it.0));
        if entries.len() > entries.capacity() / 4 * 3 {
            let half = entries.capacity() / 2;
            self.horizon = *entries.select_nth_unstable(half).1;
            entries.truncate(half);
        }
        self.sorted = 0..entries.len().div_ceil(4);
        if let Some(last) = self.sorted.end.checked_sub(1) {
            entries.select_nth_unstable(last).0.sort_unstable();
        }
    }
}
