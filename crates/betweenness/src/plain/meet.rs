//! All shortest paths between two vertices, by searching from both until the searches meet.
//!
//! Each side crosses edges in the order of their *midpoints*, so that of a hub's edges only the light ones are ever looked
//! at (Wilson, Zwick 2013). An edge's two midpoint distances add up to the path's length. So once the sides' next
//! midpoints add up to more than the best path, one side or the other has crossed every edge of every shortest path.
//!
//! In a small world two searches meet when the *product* of their sizes is large enough. So one source serves several
//! targets: its search is kept, and does as much work as all of theirs. For m targets, a pair costs 1 / √m of a lone one.
//!
//! Keys are twice the distance of a midpoint, which keeps them whole.

use rustc_hash::{FxBuildHasher, FxHashMap};

use super::lists::{Hop, Lists};
use super::paths::{Edge, Point};
use super::reduced::Reduced;
use crate::paged::{Lease, Memory, Paged, Result};
use crate::queue::Queue;

/// Longer than any path, and less than half the key of a side that has run out.
const UNREACHED: u64 = 1 << 60;
const EXHAUSTED: u64 = 1 << 62;
const NONE: u32 = u32::MAX;
/// How many targets a source has. With more, pairs are cheaper but tell less, and networks of hubs lose by it.
pub(super) const TARGETS: u64 = 16;

/// A vertex that a side has reached. The side's own end has the first label.
struct Label {
    vertex: u32,
    distance: u64,
    /// Where the list of those before it on shortest paths starts.
    parents: u32,
    /// Where its hops are that have not been crossed. The end is zero until they are looked up.
    hops: [u32; 2],
}

struct Parent {
    label: u32,
    /// Where the hop from there is, unless it is one of the fringe.
    hop: u32,
    next: u32,
    /// Whether this target's paths have been found to use it.
    is_listed: bool,
}

/// The search from one end. None of its lists ever grows.
struct Side {
    labels: Vec<Label>,
    known: FxHashMap<u32, u32>,
    /// There is at most one for each step.
    parents: Vec<Parent>,
    /// The labels, by the key of their next hop.
    queue: Queue,
    steps: usize,
}

impl Side {
    fn new(room: usize) -> Self {
        let known = FxHashMap::with_capacity_and_hasher(room, FxBuildHasher);
        let (labels, parents) = (Vec::with_capacity(room), Vec::with_capacity(room));
        Self { labels, known, parents, queue: Queue::new(room), steps: 0 }
    }

    /// Every edge with a lesser key has been crossed.
    fn next_key(&self) -> u64 {
        self.queue.nearest().map_or(EXHAUSTED, |(_, key)| key)
    }
}

/// The searches from a source, which is side 0, and from its present target.
pub(super) struct Meeting {
    sides: [Side; 2],
    best: u64,
    /// The vertices at which the sides' distances add up to `best`.
    junctions: Vec<u32>,
    /// For each side.
    pub steps_max: usize,
    /// No edge weighs less.
    lightest: u64,
    /// How many hops all searches so far have crossed.
    pub steps: u64,
    _lease: Lease,
}

impl Meeting {
    /// What it takes for a step of each side, and for an edge of the paths with its credit.
    const STEP_BYTES: usize = 2 * 80 + 128;
    const STEPS_MIN: usize = 64;
    /// So many fill a hash table of 2^15 places.
    const STEPS_MAX: usize = 28_000;

    pub fn new(memory: &Memory, lightest: u32) -> Self {
        let lease = memory.lease(Self::STEPS_MAX * Self::STEP_BYTES, 80);
        let room = (lease.bytes / Self::STEP_BYTES).max(Self::STEPS_MIN);
        Self {
            sides: [(); 2].map(|()| Side::new(room)),
            best: UNREACHED,
            junctions: Vec::with_capacity(room),
            steps_max: room - 1,
            lightest: lightest.into(),
            steps: 0,
            _lease: lease,
        }
    }

    pub fn set_source(&mut self, graph: &mut Reduced, source: u32) -> Result<()> {
        self.begin(graph, 0, source)
    }

    /// Finds all shortest paths to `target`, or that there are none. Returns false if it outgrew its memory first.
    pub fn run(&mut self, graph: &mut Reduced, target: u32) -> Result<bool> {
        self.best = UNREACHED;
        self.junctions.clear();
        self.begin(graph, 1, target)?;
        while self.sides[0].next_key() + self.sides[1].next_key() <= 2 * self.best {
            let [source_steps, target_steps] = [0, 1].map(|side| self.sides[side].steps);
            if target_steps >= self.steps_max {
                return Ok(false);
            }
            let side = usize::from(source_steps >= self.steps_max.min(target_steps * TARGETS as usize));
            self.step(&mut graph.kept, side)?;
        }
        Ok(true)
    }

    fn begin(&mut self, graph: &mut Reduced, side: usize, end: u32) -> Result<()> {
        let own = &mut self.sides[side];
        own.labels.clear();
        own.known.clear();
        own.parents.clear();
        own.queue.clear();
        own.steps = 0;
        self.reach(side, [NONE; 2], end, 0);
        // No hop leads to the fringe, so an end that is in it must cross all its edges itself.
        if let Some(end) = end.checked_sub(graph.kept.count() as u32) {
            self.sides[side].queue.pop();
            graph.fringe.for_each(end, |Hop { weight, to }| {
                self.reach(side, [0, NONE], to, weight.into());
                Ok(())
            })?;
        }
        Ok(())
    }

    /// Crosses the next hop of one side, or looks up the list that may have it.
    #[inline]
    fn step(&mut self, graph: &mut Lists, side: usize) -> Result<()> {
        let Side { labels, queue, .. } = &mut self.sides[side];
        let (number, _) = queue.nearest().expect("a side that has run out ends the search");
        let Label { vertex, distance, hops: [next, end], .. } = &mut labels[number as usize];
        if *end == 0 {
            let places = graph.places(*vertex)?;
            (*next, *end) = (places.start as u32, places.end as u32);
        }
        // The lightest hop is crossed at once. Crossing one before its turn does no harm.
        let (distance, hop) = (*distance, *next);
        *next += 1;
        let crossed = if hop < *end { Some(*graph.hops.get(hop as usize)?) } else { None };
        if *next < *end {
            queue.postpone_nearest(2 * distance + u64::from(graph.hops.get(*next as usize)?.weight));
        } else {
            queue.pop();
        }
        if let Some(Hop { weight, to }) = crossed {
            self.reach(side, [number, hop], to, distance + u64::from(weight));
        }
        Ok(())
    }

    #[inline(always)]
    fn reach(&mut self, side: usize, [from, hop]: [u32; 2], vertex: u32, distance: u64) {
        let [own, other] = self.sides.get_disjoint_mut([side, 1 - side]).expect("there are two");
        own.steps += 1;
        self.steps += 1;
        let number = *own.known.entry(vertex).or_insert_with(|| {
            own.labels.push(Label { vertex, distance: UNREACHED, parents: NONE, hops: [0; 2] });
            own.labels.len() as u32 - 1
        });
        let label = &mut own.labels[number as usize];
        if distance < label.distance {
            (label.distance, label.parents) = (distance, NONE);
            own.queue.offer(number, 2 * distance + self.lightest);
            if let Some(length) = other.known.get(&vertex).map(|&it| distance + other.labels[it as usize].distance) {
                if length < self.best {
                    self.junctions.clear();
                    self.best = length;
                }
                self.junctions.extend((length == self.best).then_some(vertex));
            }
        }
        if distance == label.distance && from != NONE {
            own.parents.push(Parent { label: from, hop, next: label.parents, is_listed: false });
            label.parents = own.parents.len() as u32 - 1;
        }
    }

    /// After the sides have met, the edges of the shortest paths. Some may be there twice. Returns `None` if there
    /// are more than one side has room for steps.
    pub fn path_edges(&mut self, vias: &mut Paged<u32>) -> Result<Option<Vec<Edge>>> {
        let mut edges = Vec::new();
        for (side, Side { labels, known, parents, .. }) in self.sides.iter_mut().enumerate() {
            let point = |label: u32| {
                let Label { vertex, distance, .. } = labels[label as usize];
                Point { along: if side == 0 { distance } else { self.best - distance }, vertex }
            };
            let (mut waiting, mut listed) = (Vec::from_iter(self.junctions.iter().map(|it| known[it])), Vec::new());
            while let Some(label) = waiting.pop() {
                let mut next = labels[label as usize].parents;
                while let Some(parent) =
                    parents.get_mut(next as usize).filter(|parent| !parent.is_listed && edges.len() <= self.steps_max)
                {
                    let via = if parent.hop == NONE { 0 } else { *vias.get(parent.hop as usize)? };
                    let [from, to] = if side == 0 { [parent.label, label] } else { [label, parent.label] }.map(point);
                    edges.push(Edge { from, to, via });
                    waiting.push(parent.label);
                    listed.push(next);
                    (parent.is_listed, next) = (true, parent.next);
                }
            }
            listed.into_iter().for_each(|at| parents[at as usize].is_listed = false);
        }
        Ok((edges.len() <= self.steps_max).then_some(edges))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::sync::Arc;

    use roundhouse_model::Update;
    use roundhouse_rounds::MemoryScratch;
    use roundhouse_workload::reference::Network;
    use roundhouse_workload::routes;

    use super::*;
    use crate::paged::Access;
    use crate::plain::lists::Sorter;
    use crate::plain::paths;

    const VERTICES: u32 = 60;

    #[test]
    fn all_pairs_add_up_to_the_exact_scores() -> Result<()> {
        for (seed, weight_max) in [1, 2, 5, u32::MAX / 2].into_iter().enumerate() {
            let mut routes = routes::small_world(VERTICES as usize - 3, 2, weight_max, seed as u64);
            routes.extend([(57, 58, 1), (58, 59, 1)]);
            routes.iter_mut().for_each(|route| route.2 *= 2);
            let mut network = Network::default();
            network.extend(routes.iter().map(|&(a, b, weight)| Update { weight, ..Update::insert(a, b) }));
            let memory = Memory::new(Arc::new(MemoryScratch), 1 << 20);
            let mut sorter = Sorter::new(2 * routes.len(), &memory, 0)?;
            routes.iter().try_for_each(|&(a, b, weight)| sorter.join([a as u32, b as u32], weight, 0))?;
            let graph = sorter.into_lists(VERTICES as usize, Access::Random, &memory)?;
            let (mut graph, mut numbers) = Reduced::new(graph, true, &memory)?;

            let (mut meeting, mut sums) = (Meeting::new(&memory, 2), BTreeMap::new());
            for source in 0..VERTICES {
                meeting.set_source(&mut graph, source)?;
                for target in (0..VERTICES).filter(|&target| target != source) {
                    assert!(meeting.run(&mut graph, target)?);
                    let edges = meeting.path_edges(&mut graph.kept.vias)?.unwrap();
                    paths::credit(edges, &mut graph.kept, |vertex, share| {
                        *sums.entry(u64::from(*numbers.get(vertex as usize)?)).or_insert(0.0) += share;
                        Ok(())
                    })?;
                }
            }
            for (vertex, score) in network.betweenness() {
                let found = sums.get(&vertex).unwrap_or(&0.0) / f64::from(VERTICES * (VERTICES - 1));
                assert!(
                    (found - score).abs() < 1e-12,
                    "weights to {weight_max}, vertex {vertex}: {found}, not {score}"
                );
            }
        }
        Ok(())
    }
}
