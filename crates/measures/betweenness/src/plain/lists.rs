//! The hops of numbered vertices, list after list, and the external sort that puts them so.

use std::cmp::Reverse;
use std::collections::binary_heap::{BinaryHeap, PeekMut};
use std::ops::Range;

use bytemuck::{Pod, Zeroable};

use crate::paged::{Access, Lease, Memory, Paged, Result};
use crate::way::{Way, Ways};

/// Where vertices and edges are numbered together, an edge has this added to its number.
pub(super) const EDGE: u32 = 1 << 31;

/// One way along an edge.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Hop {
    pub weight: u32,
    pub to: u32,
}

/// Each list is sorted, the lightest hop first.
pub(super) struct Lists {
    pub ways: Ways,
    /// Where each list begins, and where the last one ends.
    starts: Paged<u32>,
    pub hops: Paged<Hop>,
    /// For each hop, the vertex that it bypasses, or else its edge, or zero if edges are not ranked.
    /// Only the hops of a shortest path are looked up.
    pub vias: Paged<u32>,
}

impl Lists {
    pub fn count(&self) -> usize {
        (self.starts.len() - 1) / self.ways.count()
    }

    /// As [`Paged::refit`].
    pub fn refit(&mut self, percent: usize) -> Result<()> {
        self.starts.refit(percent / 2)?;
        self.hops.refit(percent)
    }

    /// Where the hops of `vertex` are.
    #[inline(always)]
    pub fn places(&mut self, vertex: u32, way: Way) -> Result<Range<usize>> {
        let list = self.ways.list(vertex as usize, way);
        Ok(*self.starts.get(list)? as usize..*self.starts.get(list + 1)? as usize)
    }

    #[inline(always)]
    pub fn for_each(&mut self, vertex: u32, way: Way, visit: impl FnMut(Hop) -> Result<()>) -> Result<()> {
        self.places(vertex, way).and_then(|places| self.hops.for_each(places, visit))
    }

    /// Where one `hop` of a vertex is, which has this `via`.
    pub fn place_of(&mut self, vertex: u32, way: Way, hop: Hop, via: u32) -> Result<usize> {
        let mut places = self.places(vertex, way)?;
        while places.len() > 1 {
            let middle = places.start.midpoint(places.end);
            let Hop { weight, to } = *self.hops.get(middle)?;
            let is_beyond = (weight, to, *self.vias.get(middle)?) > (hop.weight, hop.to, via);
            places = if is_beyond { places.start..middle } else { middle..places.end };
        }
        Ok(places.start)
    }

    /// Copies the hops of a vertex into `buffer`, unless it has too many.
    #[inline(always)]
    pub fn short<'a>(&mut self, vertex: u32, way: Way, buffer: &'a mut [Hop]) -> Result<Option<&'a [Hop]>> {
        let places = self.places(vertex, way)?;
        let Some(buffer) = buffer.get_mut(..places.len()) else { return Ok(None) };
        for (hop, at) in buffer.iter_mut().zip(places) {
            *hop = *self.hops.get(at)?;
        }
        Ok(Some(buffer))
    }

    /// The same for both ways: `way`, and then its opposite.
    #[inline(always)]
    pub fn both_short<'a, const MAX: usize>(
        &mut self,
        vertex: u32,
        way: Way,
        [first, second]: &'a mut [[Hop; MAX]; 2],
        len_max: usize,
    ) -> Result<Option<[&'a [Hop]; 2]>> {
        let Some(onward) = self.short(vertex, way, &mut first[..len_max])? else { return Ok(None) };
        if !self.ways.is_directed() {
            return Ok(Some([onward; 2]));
        }
        Ok(self.short(vertex, way.opposite(), &mut second[..len_max])?.map(|back| [onward, back]))
    }
}

/// From the highest 32 bits down: a vertex, the weight of one of its hops, where that leads, and what it bypasses.
type Entry = u128;

/// Takes hops in any order. Those that overflow its buffer go to disk in sorted runs, which are merged at the end.
pub(super) struct Sorter {
    ways: Ways,
    buffer: Vec<Entry>,
    runs: Paged<Entry>,
    /// How many hops are in the runs. Each but the last is as long as the buffer.
    spilled: usize,
    _lease: Lease,
}

impl Sorter {
    /// One for up to `hops_max`, which takes at most `percent` of the `memory` that is free.
    pub fn new(hops_max: usize, ways: Ways, memory: &Memory, percent: usize) -> Result<Self> {
        let lease = memory.lease(hops_max * size_of::<Entry>(), percent);
        // Merging needs a place in the buffer for each run.
        let capacity = (lease.bytes / size_of::<Entry>()).max(hops_max.isqrt() + 1);
        let runs = Paged::new(if capacity < hops_max { hops_max } else { 0 }, Access::Sequential, memory, 0)?;
        Ok(Self { ways, buffer: Vec::with_capacity(capacity), runs, spilled: 0, _lease: lease })
    }

    #[inline]
    pub fn push(&mut self, from: u32, way: Way, Hop { weight, to }: Hop, via: u32) -> Result<()> {
        let parts = [self.ways.list(from as usize, way) as u32, weight, to, via];
        self.push_entry(parts.into_iter().fold(0, |entry, part| entry << 32 | Entry::from(part)))
    }

    #[inline]
    pub fn push_entry(&mut self, entry: Entry) -> Result<()> {
        if self.buffer.len() == self.buffer.capacity() {
            self.spill()?;
        }
        self.buffer.push(entry);
        Ok(())
    }

    /// Takes any three numbers in place of a hop.
    pub fn push_triple(&mut self, triple: [u32; 3]) -> Result<()> {
        self.push_entry(triple.into_iter().fold(0, |entry, part| entry << 32 | Entry::from(part)))
    }

    /// Hands those out in order.
    pub fn drain_triples(&mut self, mut receive: impl FnMut([u32; 3]) -> Result<()>) -> Result<()> {
        self.drain(|entry| receive([64, 32, 0].map(|shift| (entry >> shift) as u32)))
    }

    /// Adds both hops of an edge from `a` to `b`.
    pub fn join(&mut self, [a, b]: [u32; 2], weight: u32, via: u32) -> Result<()> {
        self.push(a, Way::Forward, Hop { weight, to: b }, via)?;
        self.push(b, Way::Backward, Hop { weight, to: a }, via)
    }

    fn spill(&mut self) -> Result<()> {
        self.buffer.sort_unstable();
        for entry in self.buffer.drain(..) {
            *self.runs.get_mut(self.spilled)? = entry;
            self.spilled += 1;
        }
        Ok(())
    }

    /// The lists of `count` vertices.
    pub fn into_lists(mut self, count: usize, access: Access, memory: &Memory) -> Result<Lists> {
        let (count, hop_count) = (count * self.ways.count(), self.spilled + self.buffer.len());
        let mut starts = Paged::new(count + 1, access, memory, 25)?;
        let mut hops = Paged::new(hop_count, access, memory, 50)?;
        let (mut vias, mut started, mut filled) = (Paged::new(hop_count, Access::Random, memory, 5)?, 0, 0);
        self.drain(|entry| {
            let [from, weight, to, via] = [96, 64, 32, 0].map(|shift| (entry >> shift) as u32);
            if via > 0 {
                *vias.get_mut(filled)? = via;
            }
            while started <= from as usize {
                (*starts.get_mut(started)?, started) = (filled as u32, started + 1);
            }
            (*hops.get_mut(filled)?, filled) = (Hop { weight, to }, filled + 1);
            Ok(())
        })?;
        (started..=count).try_for_each(|vertex| starts.get_mut(vertex).map(|start| *start = filled as u32))?;
        Ok(Lists { ways: self.ways, starts, hops, vias })
    }

    /// Hands out all hops in order.
    pub fn drain(&mut self, mut receive: impl FnMut(Entry) -> Result<()>) -> Result<()> {
        if self.spilled == 0 {
            self.buffer.sort_unstable();
            return self.buffer.drain(..).try_for_each(receive);
        }
        self.spill()?;
        // Each run gets an equal part of the buffer. Of each, some hops are on disk and some in that part.
        let (run_len, spilled) = (self.buffer.capacity(), self.spilled);
        let on_disk = (0..spilled).step_by(run_len).map(|start| start..spilled.min(start + run_len));
        let mut runs: Vec<[Range<usize>; 2]> = on_disk.map(|on_disk| [on_disk, 0..0]).collect();
        let (run_count, part_len) = (runs.len(), run_len / runs.len());
        self.buffer.resize(run_len, 0);
        let mut next_of = |run: usize| {
            let [on_disk, buffered] = &mut runs[run];
            if buffered.start == buffered.end {
                *buffered = run * part_len..run * part_len + part_len.min(on_disk.len());
                for (place, at) in buffered.clone().zip(on_disk) {
                    self.buffer[place] = *self.runs.get(at)?;
                }
            }
            Ok(buffered.next().map(|place| Reverse((self.buffer[place], run))))
        };
        let mut heads: BinaryHeap<_> =
            (0..run_count).filter_map(|run| next_of(run).transpose()).collect::<Result<_>>()?;
        while let Some(mut head) = heads.peek_mut() {
            receive(head.0.0)?;
            match next_of(head.0.1)? {
                Some(next) => *head = next,
                None => _ = PeekMut::pop(head),
            }
        }
        Ok(())
    }
}
