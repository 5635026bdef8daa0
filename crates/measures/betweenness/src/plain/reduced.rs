//! A graph laid out for searches from one source to all targets, in little memory.
//!
//! Such a search needs a label for each vertex, and reads the labels in no useful order. Two things keep it off the disk:
//!
//! - Vertices of low degree, no two of them neighbours, are set aside as the *fringe*, and get no label. Each is replaced
//!   by a hop between every two of its neighbours, and its own distance follows from theirs. In a freight network the
//!   customers go, and the depots and hubs stay.
//! - The vertices are numbered tile by tile, a tile being a small ball of neighbours. The frontier of a search on a map
//!   then touches few pages.

use std::collections::VecDeque;

use bytemuck::Zeroable;

use super::lists::{Hop, Lists, Sorter};
use crate::paged::{Access, Memory, Paged, Result};
use crate::way::Way;

/// A vertex of a higher degree would be replaced by far more hops than it has.
pub(super) const FRINGE_DEGREE_MAX: usize = 4;
const TILE_VERTICES: usize = 128;
/// The labels of about so many vertices fit a processor's own cache.
const NEAR_VERTICES: u32 = 1 << 15;

/// What is known of a vertex: its class, whether it waits to start a tile, or at last `NUMBERED` plus its new number.
const UNDECIDED: u32 = 0;
const KEPT: u32 = 1;
const FRINGE: u32 = 2;
const LEAF: u32 = 3;
const WAITING: u32 = 4;
const NUMBERED: u32 = 8;

/// The vertices that are kept have the first numbers, and the fringe's leaves the last.
pub(super) struct Reduced {
    pub kept: Lists,
    /// The lists of the other vertices, from 0 on. All their hops lead to kept ones.
    pub fringe: Lists,
    /// How many of those are no leaves, and so can lie on a path.
    pub inner_fringe: usize,
    /// How many hops lead far away in the numbering. A map has few, and in a small world most do.
    pub far_hops: u64,
}

impl Reduced {
    /// The graph with no fringe, and with its own numbers.
    pub fn unchanged(graph: Lists, memory: &Memory) -> Result<Self> {
        let fringe = Sorter::new(0, graph.ways, memory, 0)?.into_lists(0, Access::Sequential, memory)?;
        Ok(Self { kept: graph, fringe, inner_fringe: 0, far_hops: 0 })
    }

    /// Also returns the old number for each new one. Making tiles takes a look at each list, in no order.
    ///
    /// The `pinned` vertices are kept whatever their degree.
    pub fn new(
        mut graph: Lists,
        is_tiled: bool,
        pinned: impl IntoIterator<Item = u32>,
        memory: &Memory,
    ) -> Result<(Self, Paged<u32>)> {
        graph.refit(50)?;
        let mut marks = Paged::new(graph.count(), Access::Random, memory, 90)?;
        pinned.into_iter().try_for_each(|vertex| marks.get_mut(vertex as usize).map(|mark| *mark = KEPT))?;
        let Fringe { count, leaves, hops, bypasses } = Fringe::choose(&mut graph, &mut marks)?;
        let kept_count = graph.count() - count;
        // It is written at three places in turn, which would often share a slot if there were few.
        let old_numbers = Paged::new(graph.count(), Access::Random, memory, 5)?;
        let next = [0, kept_count, graph.count() - leaves].map(|first| first as u32);
        let mut numbering = Numbering { marks, old_numbers, next };
        if is_tiled {
            numbering.by_tiles(&mut graph, memory)?;
        } else {
            (0..graph.count() as u32).try_for_each(|vertex| numbering.assign(vertex))?;
        }

        let Numbering { mut marks, old_numbers, .. } = numbering;
        graph.refit(10)?;
        let ways = graph.ways;
        let mut kept = Sorter::new(graph.hops.len() - 2 * hops + bypasses, ways, memory, 50)?;
        let (mut fringe, kept_count) = (Sorter::new(hops, ways, memory, 80)?, kept_count as u32);
        let (mut own, mut far_hops) = (Vec::with_capacity(FRINGE_DEGREE_MAX), 0);
        let is_far = |one: u32, other: u32| u64::from(one.abs_diff(other) >= NEAR_VERTICES);
        for vertex in 0..graph.count() as u32 {
            let from = marks.get(vertex as usize)? - NUMBERED;
            own.clear();
            for way in ways.each() {
                for place in graph.places(vertex, way)? {
                    let (Hop { weight, to }, edge) = (*graph.hops.get(place)?, *graph.vias.get(place)?);
                    let hop = Hop { weight, to: marks.get(to as usize)? - NUMBERED };
                    if from >= kept_count {
                        // A bypass comes by this hop, and leaves by an earlier one.
                        let can_come = !ways.is_directed() || way == Way::Backward;
                        for other in own.iter().filter(|other: &&Hop| can_come && other.to != hop.to) {
                            far_hops += 2 * is_far(hop.to, other.to);
                            kept.join([hop.to, other.to], weight + other.weight, from)?;
                        }
                        own.extend((way == Way::Forward).then_some(hop));
                        fringe.push(from - kept_count, way, hop, edge)?;
                    } else if hop.to < kept_count {
                        far_hops += is_far(from, hop.to);
                        kept.push(from, way, hop, edge)?;
                    }
                }
            }
        }
        drop((graph, marks));
        let kept = kept.into_lists(kept_count as usize, Access::Random, memory)?;
        let fringe = fringe.into_lists(count, Access::Sequential, memory)?;
        Ok((Self { kept, fringe, inner_fringe: count - leaves, far_hops }, old_numbers))
    }

    /// About what a search from one source to all targets costs, apart from the disk and from its far hops.
    ///
    /// A search also passes each lone vertex. But none starts from those, so that is made up for on average.
    pub fn source_visits(&self) -> u64 {
        (3 * self.kept.count() + (self.kept.hops.len() + 2 * self.fringe.hops.len()) / 3).max(1) as u64
    }

    /// Whether `vertex` is of the fringe and has no open edge in this `way`, so that it reaches nothing.
    pub fn is_lone(&mut self, vertex: u32, way: Way) -> Result<bool> {
        let Some(of_fringe) = vertex.checked_sub(self.kept.count() as u32) else { return Ok(false) };
        Ok(self.fringe.places(of_fringe, way)?.is_empty())
    }

    /// How many hops it has. Those of the fringe count on from the kept ones.
    pub fn hop_count(&self) -> usize {
        self.kept.hops.len() + self.fringe.hops.len()
    }

    /// What [`Lists::vias`] has for any hop.
    pub fn via(&mut self, hop: usize) -> Result<u32> {
        match hop.checked_sub(self.kept.hops.len()) {
            Some(place) => self.fringe.vias.get(place).copied(),
            None => self.kept.vias.get(hop).copied(),
        }
    }

    /// The edge that joins `vertex`, of the fringe, to a neighbour in one `way`.
    pub fn fringe_edge(&mut self, vertex: u32, way: Way, neighbour: u32) -> Result<u32> {
        let mut place = self.fringe.places(vertex - self.kept.count() as u32, way)?.start;
        while self.fringe.hops.get(place)?.to != neighbour {
            place += 1;
        }
        self.fringe.vias.get(place).copied()
    }

    pub fn vertex_count(&self) -> usize {
        self.kept.count() + self.fringe.count()
    }
}

/// The size of a fringe: its vertices, the leaves among them, their hops, and the hops that replace them.
#[derive(Default)]
struct Fringe {
    count: usize,
    leaves: usize,
    hops: usize,
    bypasses: usize,
}

impl Fringe {
    /// Marks the fringe greedily, the leaves first.
    fn choose(graph: &mut Lists, marks: &mut Paged<u32>) -> Result<Self> {
        let (mut size, mut buffer) = (Self::default(), [[Hop::zeroed(); FRINGE_DEGREE_MAX]; 2]);
        for (class, degree_max) in [(LEAF, 1), (FRINGE, FRINGE_DEGREE_MAX)] {
            for vertex in 0..graph.count() {
                let Some(lists) = graph.both_short(vertex as u32, Way::Forward, &mut buffer, degree_max)? else {
                    continue;
                };
                let bypasses =
                    lists[1].iter().flat_map(|a| lists[0].iter().filter(|b| a.to != b.to).map(move |b| [a, b]));
                // A hop that replaces two must still have a weight of 32 bits.
                let is_unfit = bypasses.clone().any(|[a, b]| class == LEAF || a.weight.checked_add(b.weight).is_none());
                if is_unfit || *marks.get(vertex)? != UNDECIDED {
                    continue;
                }
                *marks.get_mut(vertex)? = class;
                for hop in lists[..graph.ways.count()].iter().copied().flatten() {
                    (*marks.get_mut(hop.to as usize)?, size.hops) = (KEPT, size.hops + 1);
                }
                size.count += 1;
                size.leaves += usize::from(class == LEAF);
                size.bypasses += bypasses.count() * graph.ways.count();
            }
        }
        Ok(size)
    }
}

struct Numbering {
    marks: Paged<u32>,
    old_numbers: Paged<u32>,
    /// The next number for a kept vertex, for one of the inner fringe, and for a leaf.
    next: [u32; 3],
}

impl Numbering {
    fn assign(&mut self, vertex: u32) -> Result<()> {
        let mark = self.marks.get_mut(vertex as usize)?;
        let next = &mut self.next[(*mark % WAITING).saturating_sub(KEPT) as usize];
        (*mark, *self.old_numbers.get_mut(*next as usize)?) = (NUMBERED + *next, vertex);
        *next += 1;
        Ok(())
    }

    /// Grows one tile after another, breadth first. The vertices just beyond a tile wait their turn to start one.
    fn by_tiles(&mut self, graph: &mut Lists, memory: &Memory) -> Result<()> {
        let mut waiting = Paged::<u32>::new(graph.count(), Access::Sequential, memory, 50)?;
        let (mut queued, mut unvisited, mut tile) = (0..0, 0..graph.count() as u32, VecDeque::new());
        loop {
            let first = queued.next().map(|at| waiting.get(at).copied()).transpose()?;
            let Some(first) = first.or_else(|| unvisited.next()) else { return Ok(()) };
            if *self.marks.get(first as usize)? >= NUMBERED {
                continue;
            }
            self.assign(first)?;
            tile.push_back(first);
            let mut size = 1;
            while let Some(vertex) = tile.pop_front() {
                let mut visit = |Hop { to, .. }| {
                    let mark = *self.marks.get(to as usize)?;
                    if mark < NUMBERED && size < TILE_VERTICES {
                        self.assign(to)?;
                        tile.push_back(to);
                        size += 1;
                    } else if mark < WAITING {
                        (*self.marks.get_mut(to as usize)?, *waiting.get_mut(queued.end)?) = (mark + WAITING, to);
                        queued.end += 1;
                    }
                    Ok(())
                };
                graph.ways.each().try_for_each(|way| graph.for_each(vertex, way, &mut visit))?;
            }
        }
    }
}
