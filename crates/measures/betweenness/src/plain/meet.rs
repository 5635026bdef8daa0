//! All shortest paths between two vertices, by searching from both until the searches meet.
//!
//! Each side crosses edges in the order of their *midpoints*, so that of a hub's edges only the light ones are ever looked
//! at (Wilson, Zwick 2013). An edge's two midpoint distances add up to the path's length. So once the sides' next
//! midpoints add up to more than the best path, one side or the other has crossed every edge of every shortest path.
//!
//! Keys are twice the distance of a midpoint, which keeps them whole.

use std::cmp::Reverse;
use std::collections::binary_heap::{BinaryHeap, PeekMut};
use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;

use super::lists::{EDGE, Hop, Lists};
use super::reduced::Reduced;
use crate::count::Count;
use crate::paged::{Lease, Memory, Result};
use crate::way::Way;

/// Longer than any path, and less than half the key of a side that has run out.
pub(super) const UNREACHED: u64 = 1 << 60;
const EXHAUSTED: u64 = 1 << 62;
const NONE: u32 = u32::MAX;
/// In an event, in place of a hop: the vertex's list is to be looked up.
const OPEN: u32 = u32::MAX;

/// A vertex that either side has reached. The two ends have the first labels.
struct Label {
    vertex: u32,
    distances: [u64; 2],
    /// Where the list of those before it on shortest paths starts.
    parents: [u32; 2],
    /// Where its hops end, once that side has looked them up.
    ends: [u32; 2],
}

impl Label {
    fn unreached(vertex: u32) -> Self {
        Self { vertex, distances: [UNREACHED; 2], parents: [NONE; 2], ends: [0; 2] }
    }
}

struct Parent {
    label: u32,
    /// The hop from there, as [`Reduced::via`] counts them.
    hop: u32,
    next: u32,
}

/// The next hop of a label that is to be crossed. It is one number, as comparing those is most of a search.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Event(u128);

impl Event {
    #[inline]
    fn new(key: u64, label: u32, hop: u32) -> Reverse<Self> {
        Reverse(Self(u128::from(key) << 64 | u128::from(label) << 32 | u128::from(hop)))
    }

    #[inline]
    fn parts(self) -> (u64, u32, u32) {
        ((self.0 >> 64) as u64, (self.0 >> 32) as u32, self.0 as u32)
    }
}

struct Side {
    queue: BinaryHeap<Reverse<Event>>,
    steps: usize,
}

impl Side {
    /// Every edge with a lesser key has been crossed.
    fn next_key(&self) -> u64 {
        self.queue.peek().map_or(EXHAUSTED, |event| event.0.parts().0)
    }
}

/// The lists of a search, kept from one pair to the next. None of them outgrows its lease.
pub(super) struct Meeting {
    sides: [Side; 2],
    labels: Vec<Label>,
    /// It is kept near the size of a usual search. In a table for the largest, nearly every look-up missed the processor's cache.
    known: FxHashMap<u32, u32>,
    parents: Vec<Parent>,
    best: u64,
    /// For each side.
    steps_max: usize,
    /// No edge weighs less.
    lightest: u64,
    /// How many hops all searches so far have crossed.
    pub steps: u64,
    search_count: u64,
    _lease: Lease,
}

impl Meeting {
    /// What it takes for a step of each side, [`Meeting::credit`] included.
    const STEP_BYTES: usize = 2 * 144;
    /// How many usual searches the table of vertices keeps room for.
    const USUAL_SEARCHES_KEPT: usize = 4;
    /// The sides take turns of so many steps.
    const TURN_STEPS: usize = 16;
    const STEPS_MIN: usize = 64;
    /// The most steps that a side ever has room for.
    pub const STEPS_MAX: usize = 1 << 15;

    pub fn new(memory: &Memory, lightest: u32) -> Self {
        Self::with_room_for(Self::STEPS_MAX, memory, lightest)
    }

    /// One in which a side takes no more than so many `steps`.
    pub fn with_room_for(steps: usize, memory: &Memory, lightest: u32) -> Self {
        let lease = memory.lease(steps.clamp(Self::STEPS_MIN, Self::STEPS_MAX) * Self::STEP_BYTES, 80);
        let room = (lease.bytes / Self::STEP_BYTES).max(Self::STEPS_MIN);
        Self {
            sides: [(); 2].map(|()| Side { queue: BinaryHeap::with_capacity(room), steps: 0 }),
            labels: Vec::with_capacity(2 * room),
            known: FxHashMap::default(),
            parents: Vec::with_capacity(2 * room),
            best: UNREACHED,
            steps_max: room - 1,
            lightest: lightest.into(),
            steps: 0,
            search_count: 0,
            _lease: lease,
        }
    }

    /// Finds all shortest paths from the first of `ends` to the second, or that there are none. Returns false if it outgrew its memory first.
    pub fn run(&mut self, graph: &mut Reduced, ends: [u32; 2]) -> Result<bool> {
        self.begin(graph, ends)?;
        while self.sides[0].next_key() + self.sides[1].next_key() <= 2 * self.best {
            let side = usize::from(self.sides[1].steps < self.sides[0].steps);
            if self.sides[side].steps >= self.steps_max {
                return Ok(false);
            }
            self.take_turn(&mut graph.kept, side)?;
        }
        Ok(true)
    }

    pub fn has_room_for(&self, steps: usize) -> bool {
        steps <= self.steps_max + 1
    }

    /// The length of the paths that the last run found, or [`UNREACHED`].
    pub fn distance(&self) -> u64 {
        self.best
    }

    fn begin(&mut self, graph: &mut Reduced, ends: [u32; 2]) -> Result<()> {
        self.labels.clear();
        self.known.clear();
        self.search_count += 1;
        self.known.shrink_to(Self::USUAL_SEARCHES_KEPT * (self.steps / self.search_count) as usize);
        self.parents.clear();
        self.best = UNREACHED;
        for (index, side) in self.sides.iter_mut().enumerate() {
            side.queue.clear();
            side.steps = 0;
            self.labels.push(Label::unreached(ends[index]));
            self.labels[index].distances[index] = 0;
            self.known.insert(ends[index], index as u32);
        }
        for (side, end) in ends.into_iter().enumerate() {
            match end.checked_sub(graph.kept.count() as u32) {
                // No hop leads to the fringe, so an end that is in it must cross all its edges itself.
                Some(end) => {
                    for place in graph.fringe.places(end, Way::BOTH[side])? {
                        let Hop { weight, to } = *graph.fringe.hops.get(place)?;
                        self.reach(side, [side as u32, (graph.kept.hops.len() + place) as u32], to, weight.into(), 0);
                    }
                }
                None => self.sides[side].queue.push(Event::new(self.lightest, side as u32, OPEN)),
            }
        }
        Ok(())
    }

    /// Takes the next few events of one side.
    fn take_turn(&mut self, graph: &mut Lists, side: usize) -> Result<()> {
        let (steps_max, other_key) =
            (self.steps_max.min(self.sides[side].steps + Self::TURN_STEPS), self.sides[1 - side].next_key());
        while self.sides[side].steps < steps_max && self.sides[side].next_key() + other_key <= 2 * self.best {
            let (key, number, mut hop) =
                self.sides[side].queue.peek().expect("a side that has run out ends the search").0.parts();
            let label = &mut self.labels[number as usize];
            // Otherwise the vertex was reached a second time, and the event is void.
            if hop == OPEN && label.ends[side] == 0 {
                let places = graph.places(label.vertex, Way::BOTH[side])?;
                (hop, label.ends[side]) = (places.start as u32, places.end as u32);
            }
            // Hops of one weight are crossed together. What they reach has greater keys, so this event stays the first.
            let (distance, end, mut next) = (label.distances[side], label.ends[side], None);
            for hop in hop..end {
                let Hop { weight, to } = *graph.hops.get(hop as usize)?;
                if 2 * distance + u64::from(weight) > key || self.sides[side].steps == steps_max {
                    next = Some(Event::new(2 * distance + u64::from(weight), number, hop));
                    break;
                }
                self.reach(side, [number, hop], to, distance + u64::from(weight), other_key);
            }
            let mut first = self.sides[side].queue.peek_mut().expect("it is still there");
            match next {
                Some(next) => *first = next,
                None => _ = PeekMut::pop(first),
            }
        }
        Ok(())
    }

    /// The other side has crossed all edges with keys below `other_key`.
    #[inline(always)]
    fn reach(&mut self, side: usize, [from, hop]: [u32; 2], vertex: u32, distance: u64, other_key: u64) {
        self.sides[side].steps += 1;
        self.steps += 1;
        // If not, the other side has crossed every edge by which a shortest path goes on from here.
        let goes_on = 2 * distance + self.lightest + other_key <= 2 * self.best;
        let label = match self.known.entry(vertex) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(_) if !goes_on => return,
            Entry::Vacant(place) => {
                self.labels.push(Label::unreached(vertex));
                *place.insert(self.labels.len() as u32 - 1)
            }
        };
        let Label { distances, parents, .. } = &mut self.labels[label as usize];
        if distance < distances[side] {
            (distances[side], parents[side]) = (distance, NONE);
            self.best = self.best.min(distances[0] + distances[1]);
            if goes_on {
                self.sides[side].queue.push(Event::new(2 * distance + self.lightest, label, OPEN));
            }
        }
        if distance == distances[side] {
            self.parents.push(Parent { label: from, hop, next: parents[side] });
            parents[side] = self.parents.len() as u32 - 1;
        }
    }

    /// After the sides have met, gives each edge, and each vertex between the ends, its share of the shortest paths.
    pub fn credit(&mut self, graph: &mut Reduced, mut credit: impl FnMut(u32, f64) -> Result<()>) -> Result<()> {
        let edges = self.path_edges(graph)?;
        let mut paths = vec![[Count::ZERO; 2]; self.labels.len()];
        (paths[0][0], paths[1][1]) = (Count::ONE, Count::ONE);
        for &(_, from, to, _) in &edges {
            paths[to as usize][0] = paths[to as usize][0] + paths[from as usize][0];
        }
        for &(_, from, to, _) in edges.iter().rev() {
            paths[from as usize][1] = paths[from as usize][1] + paths[to as usize][1];
        }
        for &(_, from, to, via) in edges.iter().filter(|edge| edge.3 > 0) {
            let share = (paths[from as usize][0] * paths[to as usize][1]).share_of(paths[1][0]);
            credit(via, share)?;
            if via < EDGE {
                for (way, end) in [(Way::Backward, from), (Way::Forward, to)] {
                    credit(graph.fringe_edge(via, way, self.labels[end as usize].vertex)?, share)?;
                }
            }
        }
        for label in edges.chunk_by(|x, y| x.1 == y.1).map(|run| run[0].1 as usize).skip(1) {
            credit(self.labels[label].vertex, (paths[label][0] * paths[label][1]).share_of(paths[1][0]))?;
        }
        Ok(())
    }

    /// The edges of the shortest paths as (how far along, from, to, via), in order. It uses up the lists of parents.
    fn path_edges(&mut self, graph: &mut Reduced) -> Result<Vec<(u64, u32, u32, u32)>> {
        let Self { labels, parents, best, .. } = self;
        let (mut edges, mut waiting) = (Vec::with_capacity(parents.len()), Vec::with_capacity(2 * labels.len()));
        for side in (0..2).filter(|_| *best < UNREACHED) {
            let is_meeting = |&label: &u32| labels[label as usize].distances.iter().sum::<u64>() == *best;
            waiting.extend((0..labels.len() as u32).filter(is_meeting));
            while let Some(label) = waiting.pop() {
                let mut next = std::mem::replace(&mut labels[label as usize].parents[side], NONE);
                while let Some(parent) = parents.get(next as usize) {
                    let via = graph.via(parent.hop as usize)?;
                    edges.push(match side {
                        0 => (labels[parent.label as usize].distances[0], parent.label, label, via),
                        _ => (*best - labels[label as usize].distances[1], label, parent.label, via),
                    });
                    waiting.push(parent.label);
                    next = parent.next;
                }
            }
        }
        edges.sort_unstable();
        edges.dedup();
        Ok(edges)
    }
}

#[cfg(test)]
mod tests;
