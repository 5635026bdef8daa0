//! The parts of lists that one cell has fetched for its searches: the small subgraph that it gathers.
//!
//! Searches of a small world all pass the same hubs, so they share much of what they need. A part is kept for as long as
//! every turn uses it, or there is room.

use std::ops::Range;

use rustc_hash::{FxBuildHasher, FxHashMap};

use super::leads::{Lead, PartId};
use crate::plain::Hop;
use crate::plain::lists::Piece;
use crate::plain::meet::Map;

/// What the index takes for a part when it is fullest. It gets between a fifth and two fifths of the room.
const ENTRY_BYTES: usize = 15;
/// In place of the last turn that used a part: it is never dropped.
const ALWAYS: u32 = u32::MAX;

/// Where a part's heading is, and the last turn that used it.
#[derive(Clone, Copy)]
struct Entry {
    at: u32,
    turn: u32,
}

/// An amount of both things that an atlas can run out of. Headings count as leads.
#[derive(Clone, Copy, Default)]
struct Load {
    parts: usize,
    leads: usize,
}

pub(super) struct Atlas {
    /// The parts that this turn has missed.
    pub wanted: Vec<PartId>,
    leads: Vec<Lead>,
    index: FxHashMap<PartId, Entry>,
    capacity: Load,
    turn: u32,
    /// What is never dropped, and that with what this turn has used.
    kept: Load,
    used: Load,
}

impl Atlas {
    /// One of `bytes` in all, of which a turn may ask for `wanted_max` parts.
    pub fn new(bytes: usize, wanted_max: usize) -> Self {
        let bytes = bytes - wanted_max * size_of::<PartId>();
        // The table has a power of two of slots, and fills seven eighths of them.
        let parts = (1 << (bytes * 9 / 20 / ENTRY_BYTES).ilog2()) / 8 * 7;
        let capacity = Load { parts, leads: (bytes - parts * ENTRY_BYTES) / size_of::<Lead>() };
        Self {
            wanted: Vec::with_capacity(wanted_max),
            leads: Vec::with_capacity(capacity.leads),
            index: FxHashMap::with_capacity_and_hasher(parts, FxBuildHasher),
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
            let parts = (0..).map(|part| PartId::new(list[0][0], part).cut(list.len()));
            for (heading, places) in parts.take_while(|(_, places)| !places.is_empty()) {
                self.add(heading, list[places].iter().map(|&[_, weight, to]| Lead::blind(Hop { weight, to })), ALWAYS);
            }
        }
        self.kept = Load { parts: self.index.len(), leads: self.leads.len() };
        self.used = self.kept;
    }

    /// How near this turn is to using or wanting all that it may. At 1 it should start no further search.
    pub fn pressure(&self) -> f64 {
        let share = |part: usize, whole: usize| part as f64 / whole as f64;
        let leads_per_part = self.leads.len().div_ceil(self.index.len().max(1));
        let parts = share(self.used.parts + self.wanted.len(), self.capacity.parts);
        let leads = share(self.used.leads + self.wanted.len() * leads_per_part, self.capacity.leads);
        parts.max(leads).max(share(self.wanted.len(), self.wanted.capacity()))
    }

    /// Ends a turn with the parts that have come, which have `lead_count` in all. What does not fit is dropped.
    pub fn receive(&mut self, mut records: impl Iterator<Item = Lead>, lead_count: usize) {
        if !self.has_room(Load { parts: self.wanted.len(), leads: lead_count }) {
            self.drop_unused();
        }
        while let Some(heading) = records.next() {
            let length = heading.heading().1;
            match self.has_room(Load { parts: 1, leads: 1 + length }) {
                true => self.add(heading, records.by_ref().take(length), 0),
                false => records.by_ref().take(length).for_each(drop),
            }
        }
        self.wanted.clear();
        (self.turn, self.used) = (self.turn + 1, self.kept);
    }

    fn has_room(&self, load: Load) -> bool {
        self.index.len() + load.parts <= self.capacity.parts && self.leads.len() + load.leads <= self.capacity.leads
    }

    fn add(&mut self, heading: Lead, leads: impl Iterator<Item = Lead>, turn: u32) {
        self.index.insert(heading.heading().0, Entry { at: self.leads.len() as u32, turn });
        self.leads.push(heading);
        self.leads.extend(leads);
    }

    /// The index is made anew, because removing entries could make it grow.
    fn drop_unused(&mut self) {
        let unused = self.index.values().filter(|entry| entry.turn < self.turn);
        unused.for_each(|entry| self.leads[entry.at as usize].hop.to = PartId::NONE.0);
        self.index.clear();
        let (mut from, mut to) = (0, 0);
        while let Some((id, length, _)) = self.leads.get(from).map(|lead| lead.heading()) {
            if id != PartId::NONE {
                self.leads.copy_within(from..=from + length, to);
                self.index.insert(id, Entry { at: to as u32, turn: if from < self.kept.leads { ALWAYS } else { 0 } });
                to += 1 + length;
            }
            from += 1 + length;
        }
        self.leads.truncate(to);
    }
}

impl Map for Atlas {
    #[inline]
    fn find(&mut self, vertex: u32, part: u8) -> Option<(Range<u32>, bool)> {
        let id = PartId::new(vertex, part);
        let Some(entry) = self.index.get_mut(&id) else {
            self.wanted.extend((self.wanted.len() < self.wanted.capacity()).then_some(id));
            return None;
        };
        let (_, length, has_more) = self.leads[entry.at as usize].heading();
        if entry.turn < self.turn {
            entry.turn = self.turn;
            self.used = Load { parts: self.used.parts + 1, leads: self.used.leads + 1 + length };
        }
        Some((entry.at + 1..entry.at + 1 + length as u32, has_more))
    }

    #[inline]
    fn hop(&self, at: u32) -> Hop {
        self.leads[at as usize].hop
    }

    #[inline]
    fn onward(&self, _: u32, at: u32) -> u32 {
        self.leads[at as usize].onward()
    }
}
