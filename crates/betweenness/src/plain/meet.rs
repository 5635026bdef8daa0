//! All shortest paths between two vertices, by searching from both until the searches meet.
//!
//! Each side crosses edges in the order of their *midpoints*, so that of a hub's edges only the light ones are ever looked
//! at (Wilson, Zwick 2013). An edge's two midpoint distances add up to the path's length. So once the sides' next
//! midpoints add up to more than the best path, one side or the other has crossed every edge of every shortest path.
//!
//! Most vertices that a side reaches are dead ends within its radius. So a hop tells the weight of the lightest way
//! *onward*, and the list of its far end is not looked for until that comes up.
//!
//! Keys are twice the distance of a midpoint, which keeps them whole.

use std::cmp::Reverse;
use std::collections::binary_heap::{BinaryHeap, PeekMut};
use std::ops::Range;

use rustc_hash::{FxBuildHasher, FxHashMap};

use super::Hop;
use crate::count::Count;

/// Longer than any path, and less than half the key of a side that has run out.
const UNREACHED: u64 = 1 << 60;
const EXHAUSTED: u64 = 1 << 62;
const NONE: u32 = u32::MAX;
/// A list that is missing stands for the steps that it would have led to.
const STEPS_PER_MISS: usize = 2;

/// In an event, in place of a hop: the first part of a list is to be found, or the next.
const FIRST_PART: u32 = u32::MAX;
const NEXT_PART: u32 = u32::MAX - 1;

/// Where a search finds the edges.
pub(super) trait Map {
    /// Where one part of the hops of `vertex` is, and whether another follows. `None` if it is missing.
    fn find(&mut self, vertex: u32, part: u8) -> Option<(Range<u32>, bool)>;

    fn hop(&self, at: u32) -> Hop;

    /// No other edge at the far end of a hop of `from` weighs less than this.
    fn onward(&self, from: u32, at: u32) -> u32;
}

/// How a search ended.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Finding {
    /// It has all the shortest paths, or knows that there are none.
    Met,
    /// It needs lists that the map lacks.
    Missing,
    /// It has outgrown its room.
    TooLong,
}

/// A vertex that either side has reached. The two ends have the first labels.
struct Label {
    vertex: u32,
    distances: [u64; 2],
    /// Where the list of those before it on shortest paths starts.
    parents: [u32; 2],
    /// How many parts of its list have been looked for, where the last one ends, and whether another follows.
    parts: [u8; 2],
    part_ends: [u32; 2],
    has_more: [bool; 2],
}

impl Label {
    fn unreached(vertex: u32) -> Self {
        let (parts, part_ends, has_more) = Default::default();
        Self { vertex, distances: [UNREACHED; 2], parents: [NONE; 2], parts, part_ends, has_more }
    }
}

struct Parent {
    label: u32,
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
    /// The keys of the last event, and of the first whose list was missing.
    last_key: u64,
    missing_key: u64,
}

impl Side {
    fn next_key(&self) -> Option<u64> {
        self.queue.peek().map(|event| event.0.parts().0)
    }

    /// Every edge with a lesser key has been crossed.
    fn sure_key(&self) -> u64 {
        self.next_key().unwrap_or(EXHAUSTED).min(self.missing_key)
    }
}

/// The lists of a search, kept from one pair to the next. None of them ever grows.
pub(super) struct Meeting {
    sides: [Side; 2],
    labels: Vec<Label>,
    known: FxHashMap<u32, u32>,
    parents: Vec<Parent>,
    best: u64,
    /// For each side.
    steps_max: usize,
    /// No edge weighs less.
    lightest: u64,
}

impl Meeting {
    /// What it takes for a step of each side, [`Meeting::credit`] included.
    const STEP_BYTES: usize = 2 * 136;
    const STEPS_MIN: usize = 64;
    const STEPS_MAX: usize = 1 << 15;

    /// What one takes when it may have up to `bytes_max`.
    pub fn bytes(bytes_max: usize) -> usize {
        (bytes_max / Self::STEP_BYTES).clamp(Self::STEPS_MIN, Self::STEPS_MAX) * Self::STEP_BYTES
    }

    pub fn new(bytes: usize, lightest: u32) -> Self {
        let room = bytes / Self::STEP_BYTES;
        let side = || Side { queue: BinaryHeap::with_capacity(room), steps: 0, last_key: 0, missing_key: EXHAUSTED };
        Self {
            sides: [side(), side()],
            labels: Vec::with_capacity(2 * room),
            known: FxHashMap::with_capacity_and_hasher(2 * room, FxBuildHasher),
            parents: Vec::with_capacity(2 * room),
            best: UNREACHED,
            steps_max: room - 1,
            lightest: lightest.into(),
        }
    }

    /// The most vertices that one pair can credit.
    pub fn credits_max(&self) -> usize {
        2 * self.steps_max
    }

    /// How many steps the last search took.
    pub fn steps(&self) -> u64 {
        (self.sides[0].steps + self.sides[1].steps) as u64
    }

    /// Searches between `ends`. Past a missing list it goes on as if that were empty, so as to find more that are
    /// missing, until each side has had `guessed_steps` more than it had then.
    pub fn run(&mut self, map: &mut impl Map, ends: [u32; 2], guessed_steps: usize) -> Finding {
        self.begin(ends);
        let mut steps_max = None;
        loop {
            if self.sides[0].sure_key() + self.sides[1].sure_key() > 2 * self.best {
                return Finding::Met;
            }
            let [near, far] = self.sides.each_ref().map(|side| side.next_key().unwrap_or(side.last_key));
            let can_step = |&side: &usize| {
                !self.sides[side].queue.is_empty() && self.sides[side].steps < steps_max.unwrap_or(self.steps_max)
            };
            let side = (0..2).filter(can_step).min_by_key(|&side| self.sides[side].steps);
            let Some(side) = side.filter(|_| near + far <= 2 * self.best) else {
                return if steps_max.is_some() { Finding::Missing } else { Finding::TooLong };
            };
            if !self.step(map, side) {
                steps_max.get_or_insert((self.sides[side].steps + guessed_steps).min(self.steps_max));
            }
        }
    }

    fn begin(&mut self, ends: [u32; 2]) {
        self.labels.clear();
        self.known.clear();
        self.parents.clear();
        self.best = UNREACHED;
        for (index, side) in self.sides.iter_mut().enumerate() {
            side.queue.clear();
            (side.steps, side.last_key, side.missing_key) = (0, 0, EXHAUSTED);
            side.queue.push(Event::new(self.lightest, index as u32, FIRST_PART));
            self.labels.push(Label::unreached(ends[index]));
            self.labels[index].distances[index] = 0;
            self.known.insert(ends[index], index as u32);
        }
    }

    /// Takes the next event of one side. Returns false if it needed a list that is missing.
    #[inline]
    fn step<M: Map>(&mut self, map: &mut M, side: usize) -> bool {
        let Side { queue, steps, last_key, missing_key } = &mut self.sides[side];
        let mut first = queue.peek_mut().expect("it can step");
        let (key, number, hop) = first.0.parts();
        let label = &mut self.labels[number as usize];
        let (vertex, twice) = (label.vertex, 2 * label.distances[side]);
        let key_of = |map: &M, at: u32| twice + u64::from(map.hop(at).weight);
        *last_key = key;
        let next = match hop {
            // The vertex was reached a second time.
            FIRST_PART if label.parts[side] > 0 => None,
            FIRST_PART | NEXT_PART => {
                label.parts[side] += 1;
                let Some((mut hops, has_more)) = map.find(vertex, label.parts[side] - 1) else {
                    (*missing_key, *steps) = (key.min(*missing_key), *steps + STEPS_PER_MISS);
                    PeekMut::pop(first);
                    return false;
                };
                (label.part_ends[side], label.has_more[side]) = (hops.end, has_more);
                // Only the way back can be lighter than the way onward.
                hops.find(|&at| key_of(map, at) >= key)
            }
            _ if hop + 1 < label.part_ends[side] => Some(hop + 1),
            _ => label.has_more[side].then_some(NEXT_PART),
        };
        match next {
            Some(next) => {
                *first = Event::new(if next == NEXT_PART { key } else { key_of(map, next) }, number, next);
                drop(first);
            }
            None => _ = PeekMut::pop(first),
        }
        if hop < NEXT_PART {
            let Hop { weight, to } = map.hop(hop);
            self.reach(side, number, to, twice / 2 + u64::from(weight), || map.onward(vertex, hop));
        }
        true
    }

    #[inline]
    fn reach(&mut self, side: usize, from: u32, vertex: u32, distance: u64, onward: impl FnOnce() -> u32) {
        self.sides[side].steps += 1;
        let label = *self.known.entry(vertex).or_insert_with(|| {
            self.labels.push(Label::unreached(vertex));
            self.labels.len() as u32 - 1
        });
        let Label { distances, parents, .. } = &mut self.labels[label as usize];
        if distance < distances[side] {
            (distances[side], parents[side]) = (distance, NONE);
            self.best = self.best.min(distances[0] + distances[1]);
            let key = 2 * distance + self.lightest.max(onward().into());
            self.sides[side].queue.push(Event::new(key, label, FIRST_PART));
        }
        if distance == distances[side] {
            self.parents.push(Parent { label: from, next: parents[side] });
            parents[side] = self.parents.len() as u32 - 1;
        }
    }

    /// After the sides have met, gives each vertex between the ends its share of the shortest paths.
    pub fn credit(&mut self, mut credit: impl FnMut(u32, f64)) {
        let edges = self.path_edges();
        let mut paths = vec![[Count::ZERO; 2]; self.labels.len()];
        (paths[0][0], paths[1][1]) = (Count::ONE, Count::ONE);
        for &(_, from, to) in &edges {
            paths[to as usize][0] = paths[to as usize][0] + paths[from as usize][0];
        }
        for &(_, from, to) in edges.iter().rev() {
            paths[from as usize][1] = paths[from as usize][1] + paths[to as usize][1];
        }
        for label in edges.chunk_by(|x, y| x.1 == y.1).map(|run| run[0].1 as usize).skip(1) {
            credit(self.labels[label].vertex, (paths[label][0] * paths[label][1]).share_of(paths[1][0]));
        }
    }

    /// The edges of the shortest paths as (how far along, from, to), in order. It uses up the lists of parents.
    fn path_edges(&mut self) -> Vec<(u64, u32, u32)> {
        let Self { labels, parents, best, .. } = self;
        let (mut edges, mut waiting) = (Vec::with_capacity(parents.len()), Vec::with_capacity(2 * labels.len()));
        for side in (0..2).filter(|_| *best < UNREACHED) {
            let is_meeting = |&label: &u32| labels[label as usize].distances.iter().sum::<u64>() == *best;
            waiting.extend((0..labels.len() as u32).filter(is_meeting));
            while let Some(label) = waiting.pop() {
                let mut next = std::mem::replace(&mut labels[label as usize].parents[side], NONE);
                while let Some(parent) = parents.get(next as usize) {
                    edges.push(match side {
                        0 => (labels[parent.label as usize].distances[0], parent.label, label),
                        _ => (*best - labels[label as usize].distances[1], label, parent.label),
                    });
                    waiting.push(parent.label);
                    next = parent.next;
                }
            }
        }
        edges.sort_unstable();
        edges.dedup();
        edges
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use roundhouse_model::Update;
    use roundhouse_workload::reference::Network;
    use roundhouse_workload::routes;

    use super::*;

    const VERTICES: u32 = 60;

    /// Each part of a list is missing until the search after the one that first asked for it.
    struct Reluctant {
        /// Vertex and hop, in order.
        hops: Vec<(u32, Hop)>,
        known: Vec<(u32, u8)>,
        asked: Vec<(u32, u8)>,
    }

    impl Reluctant {
        fn start(&self, vertex: u32) -> u32 {
            self.hops.partition_point(|hop| hop.0 < vertex) as u32
        }
    }

    impl Map for Reluctant {
        fn find(&mut self, vertex: u32, part: u8) -> Option<(Range<u32>, bool)> {
            self.asked.push((vertex, part));
            let (start, end) = (self.start(vertex) + 3 * u32::from(part), self.start(vertex + 1));
            self.known.contains(&(vertex, part)).then(|| (start..end.min(start + 3), start + 3 < end))
        }

        fn onward(&self, from: u32, at: u32) -> u32 {
            let hops = (self.start(self.hop(at).to)..self.start(self.hop(at).to + 1)).map(|at| self.hop(at));
            hops.filter(|hop| hop.to != from).map(|hop| hop.weight).min().unwrap_or(u32::MAX)
        }

        fn hop(&self, at: u32) -> Hop {
            self.hops[at as usize].1
        }
    }

    #[test]
    fn all_pairs_add_up_to_the_exact_scores_whatever_lists_were_missing() {
        for (seed, weight_max) in [1, 2, 5, u32::MAX / 2].into_iter().enumerate() {
            let mut routes = routes::small_world(VERTICES as usize - 3, 2, weight_max, seed as u64);
            routes.extend([(57, 58, 1), (58, 59, 1)]);
            routes.iter_mut().for_each(|route| route.2 *= 2);
            let mut network = Network::default();
            network.extend(routes.iter().map(|&(a, b, weight)| Update { weight, ..Update::insert(a, b) }));
            let ways = routes.iter().flat_map(|&(a, b, weight)| [(a, b, weight), (b, a, weight)]);
            let hops = ways.map(|(from, to, weight)| (from as u32, Hop { weight, to: to as u32 })).collect();
            let mut map = Reluctant { hops, known: Vec::new(), asked: Vec::new() };
            map.hops.sort();

            let (mut meeting, mut sums) = (Meeting::new(1 << 20, 2), BTreeMap::new());
            for ends in (0..VERTICES).flat_map(|first| (0..first).map(move |second| [first, second])) {
                map.known.clear();
                while meeting.run(&mut map, ends, ends[0] as usize) != Finding::Met {
                    map.known.append(&mut map.asked);
                }
                map.asked.clear();
                meeting.credit(|vertex, share| *sums.entry(u64::from(vertex)).or_insert(0.0) += share);
            }
            for (vertex, score) in network.betweenness() {
                let found = sums.get(&vertex).unwrap_or(&0.0) / f64::from(VERTICES * (VERTICES - 1) / 2);
                assert!(
                    (found - score).abs() < 1e-12,
                    "weights to {weight_max}, vertex {vertex}: {found}, not {score}"
                );
            }
        }
    }
}
