//! Flows between many origins and many destinations, by a customizable contraction hierarchy (Dibbelt, Strasser and Wagner, 2016).
//!
//! Eliminating the vertices in some [`order`] joins each to a few higher ones, by *arcs*. An arc stands for the shortest
//! paths between its ends that pass only lower vertices, and knows how many those are. Every shortest path of the graph is
//! then exactly one path of arcs that goes up to a *peak* and down again, so ties are counted exactly.
//!
//! Both ends of a pair [`climb`], and the pair costs only a look at the peaks that both have reached ([`join`]). The flows
//! stay on the arcs until all pairs are sent, and then go down to the edges once.
//!
//! It lies in memory, and is given up if it needs more of that or more work than it is allowed, or if the paths are too many
//! or too long for an `f64`. The caller then searches from one origin after another. All sizes follow from lengths, so every replay gives
//! up alike.

mod climb;
mod convoy;
mod customize;
mod demand;
mod join;
mod order;
#[cfg(test)]
mod tests;

use std::ops::Range;

use roundhouse_model::FormatVersion;

use self::climb::Climber;
use self::convoy::Convoy;
use self::convoy::LANES;
pub(crate) use self::demand::{Routed, route};
use self::join::Destinations;
use self::order::Skeleton;
use crate::flow::Flow;
use crate::way::{Way, Ways};

/// Longer than any path, and short enough to be doubled.
const UNREACHED: u64 = 1 << 62;

/// The most paths from one vertex up to another. The product of two such numbers is still far from overflowing.
const PATHS_MAX: f64 = 1e140;

/// What travels.
pub(crate) trait Load: Copy + Default {
    /// Adds `times` × `other`.
    fn add(&mut self, other: &Self, times: f64);

    fn is_none(&self) -> bool;
}

impl Load for f64 {
    #[inline]
    fn add(&mut self, other: &Self, times: f64) {
        *self += other * times;
    }

    #[inline]
    fn is_none(&self) -> bool {
        *self == 0.0
    }
}

impl Load for Flow {
    #[inline]
    fn add(&mut self, other: &Self, times: f64) {
        Flow::add(self, other, times);
    }

    #[inline]
    fn is_none(&self) -> bool {
        self.pairs == 0.0
    }
}

/// An edge between two different vertices, which stands for so many `paths` of a `length` above zero.
#[derive(Clone, Copy)]
pub(crate) struct Edge {
    pub ends: [u32; 2],
    pub length: u64,
    pub paths: f64,
}

impl Edge {
    /// One of the graph's own, unless it is closed and so has no `length`.
    pub fn open(ends: [u32; 2], length: u32) -> Option<Self> {
        (length > 0).then_some(Self { ends, length: length.into(), paths: 1.0 })
    }
}

/// What a hierarchy may take.
#[derive(Clone, Copy)]
pub(crate) struct Limits {
    pub bytes: usize,
    /// Entries of lists that the order may look at. Each later stage looks at about as many.
    pub steps: u64,
    /// The list of a vertex with more neighbours is not gone through for each one that is eliminated.
    pub tidy_degree_max: u32,
}

impl Limits {
    /// The steps for an edge. A city takes a tenth of that, and a lattice of 100,000 vertices about all.
    const STEPS_PER_EDGE: u64 = 4_000;

    /// For a graph of so many `edges`.
    pub fn of(edges: usize, bytes: usize) -> Self {
        let tidy_degree_max = if FormatVersion::in_use() >= FormatVersion(18) { order::HUB_DEGREE } else { u32::MAX };
        Self { bytes, steps: edges as u64 * Self::STEPS_PER_EDGE, tidy_degree_max }
    }
}

/// A vertex's place in the elimination tree, in which its parent is the lowest end of its arcs. All the others are ancestors too.
#[derive(Clone, Copy, Default)]
struct Node {
    parent: u32,
    depth: u32,
    /// The lowest rank below it. Ranks are a postorder, so all from there to its own are.
    first: u32,
}

/// An arc that is a shortest path, in the list of its lower end.
#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct Arc {
    /// That of its higher end, which tells it from the other ancestors.
    depth: u32,
    length: u64,
    paths: f64,
}

/// The arcs of each rank: forward those that lead up, and backward those that lead down to it. The deepest comes first.
struct Arcs {
    ways: Ways,
    starts: Vec<u32>,
    all: Vec<Arc>,
}

impl Arcs {
    #[inline]
    fn places(&self, rank: u32, way: Way) -> Range<usize> {
        let list = self.ways.list(rank as usize, way);
        self.starts[list] as usize..self.starts[list + 1] as usize
    }

    #[inline]
    fn of(&self, rank: u32, way: Way) -> &[Arc] {
        &self.all[self.places(rank, way)]
    }
}

/// What passes each arc, and each vertex by its rank.
struct Loads<T> {
    arcs: Vec<T>,
    vertices: Vec<T>,
}

/// A graph's hierarchy, and what has been sent over it.
pub(crate) struct Hierarchy<T> {
    ranks: Vec<u32>,
    nodes: Vec<Node>,
    arcs: Arcs,
    loads: Loads<T>,
    climber: Climber<T>,
    convoy: Convoy,
    /// What its limit leaves for the destinations.
    free_bytes: usize,
}

impl<T: Load> Hierarchy<T> {
    /// About the least that it takes for a road map, which tells whether it is worth trying.
    pub fn bytes_min(vertices: usize, edges: usize) -> usize {
        vertices * (size_of::<Node>() + 8 + size_of::<T>()) + edges * 3 / 2 * (size_of::<Arc>() + size_of::<T>())
    }

    /// That of `edges` among so many `vertices`. Several may have the same ends.
    pub fn new(vertices: usize, edges: impl Iterator<Item = Edge> + Clone, ways: Ways, limits: Limits) -> Option<Self> {
        let skeleton = Skeleton::new(vertices, edges.clone().map(|edge| edge.ends), limits)?;
        let arcs = customize::arcs(&skeleton, edges, ways, limits.bytes.checked_sub(skeleton.bytes())?)?;
        let Skeleton { ranks, nodes, .. } = { skeleton };
        let height = nodes.iter().map(|node| node.depth as usize + 1).max().unwrap_or(0);
        let held_bytes = size_of_val(&ranks[..])
            + size_of_val(&nodes[..])
            + size_of_val(&arcs.starts[..])
            + size_of_val(&arcs.all[..])
            + (vertices + arcs.all.len()) * size_of::<T>()
            + vertices * Convoy::VERTEX_BYTES
            + height * (Convoy::DEPTH_BYTES + Climber::<T>::DEPTH_BYTES + Destinations::<T>::DEPTH_BYTES);
        let free_bytes = limits.bytes.checked_sub(held_bytes)?;
        let loads = Loads { arcs: vec![T::default(); arcs.all.len()], vertices: vec![T::default(); vertices] };
        Some(Self {
            ranks,
            nodes,
            arcs,
            loads,
            climber: Climber::new(height),
            convoy: Convoy::new(vertices, height),
            free_bytes,
        })
    }

    /// Vertices whose ranks are close lie close together, and are quicker to take one after the other.
    pub fn rank(&self, vertex: u32) -> u32 {
        self.ranks[vertex as usize]
    }

    /// Sends from each of `count` origins to each of the `destinations`, whose `amounts` are the same for all.
    /// An origin is a vertex and its unit. `ensure_wanted` is called before each.
    pub fn send_to_all<E>(
        &mut self,
        (count, origin): (usize, impl Fn(usize) -> (u32, T)),
        (mut destinations, amount): (&[u32], impl Fn(u32) -> u32),
        way: Way,
        ensure_wanted: impl Fn() -> Result<(), E>,
    ) -> Result<Option<()>, E> {
        while !destinations.is_empty() {
            let Some(mut group) = self.aim(destinations, way) else { return Ok(None) };
            let (vertices, mut first) = (destinations.split_off(..group.len()).expect("it has taken some of them"), 0);
            while first < count {
                let mut outcome = Ok(());
                let origins = (first..count)
                    .map_while(|at| ensure_wanted().map(|()| origin(at)).map_err(|error| outcome = Err(error)).ok());
                let departed = group.depart(origins);
                let Some(departed) = outcome.map(|()| departed)? else { return Ok(None) };
                vertices.iter().enumerate().for_each(|(place, &vertex)| group.send_from_all(place, amount(vertex)));
                first += departed;
            }
            group.deliver();
        }
        Ok(Some(()))
    }

    /// Hands the arcs' loads down, until each has only that of the edges between its own ends.
    pub fn settle(mut self) -> Settled<T> {
        let Self { nodes, arcs, loads, climber, .. } = &mut self;
        let mut ancestors = vec![0; climber.height()];
        for (rank, node) in (0..nodes.len() as u32).zip(&*nodes).rev() {
            ancestors[node.depth as usize] = rank;
            for way in arcs.ways.each() {
                let mut others = arcs.places(rank, way);
                for lower in arcs.places(rank, way.opposite()) {
                    let first = arcs.all[lower];
                    while !others.is_empty() && { arcs.all[others.start].depth } >= { first.depth } {
                        others.start += 1;
                    }
                    let mut wholes = arcs.places(ancestors[first.depth as usize], way);
                    for higher in others.clone() {
                        let second = arcs.all[higher];
                        while !wholes.is_empty() && { arcs.all[wholes.start].depth } > { second.depth } {
                            wholes.start += 1;
                        }
                        let Some(whole) = arcs.all[wholes.clone()].first() else { break };
                        if { whole.depth } == { second.depth } && first.length + second.length == { whole.length } {
                            let (load, share) = (loads.arcs[wholes.start], first.paths * second.paths / whole.paths);
                            loads.arcs[lower].add(&load, share);
                            loads.arcs[higher].add(&load, share);
                            loads.vertices[rank as usize].add(&load, share);
                        }
                    }
                }
            }
        }
        Settled(self)
    }
}

/// What passes each vertex and each edge.
pub(crate) struct Settled<T>(Hierarchy<T>);

impl<T: Load> Settled<T> {
    /// What it leaves of its limit.
    pub fn free_bytes(&self) -> usize {
        self.0.free_bytes
    }

    /// It leaves out what starts or ends there.
    pub fn vertex(&self, vertex: u32) -> T {
        self.0.loads.vertices[self.0.rank(vertex) as usize]
    }

    /// For one of those that the hierarchy was made of.
    pub fn edge(&self, edge: Edge) -> T {
        let Hierarchy { nodes, arcs, loads, .. } = &self.0;
        let ([lower, higher], way) = upward(edge.ends.map(|end| self.0.rank(end)));
        let (depth, mut load) = (nodes[higher as usize].depth, T::default());
        let found = arcs.of(lower, way).binary_search_by(|arc| depth.cmp(&{ arc.depth }));
        let place = found.ok().map(|at| arcs.places(lower, way).start + at);
        if let Some(place) = place.filter(|&place| { arcs.all[place].length } == edge.length) {
            load.add(&loads.arcs[place], edge.paths / arcs.all[place].paths);
        }
        load
    }
}

/// The ranks of an edge's ends with the lower first, and the way of the list that has its arc.
fn upward([from, to]: [u32; 2]) -> ([u32; 2], Way) {
    if from < to { ([from, to], Way::Forward) } else { ([to, from], Way::Backward) }
}
