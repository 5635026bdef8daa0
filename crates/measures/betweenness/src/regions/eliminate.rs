//! Taking vertices out of one region without changing any distance, or any number of shortest paths, among the rest.
//!
//! A vertex is replaced by a shortcut between each two of its neighbours, which carries the length and the number of the
//! paths through it. This is the step of contraction hierarchies (Geisberger, Sanders, Schultes, Delling 2008), except
//! that a shortcut is left out only for a *strictly* shorter witness, as ties must be counted.
//!
//! In a directed graph a street is mostly two edges, so the limits on degrees are twice as high.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::shortcut::Shortcut;
use crate::count::Count;
use crate::way::Ways;

/// A vertex with more neighbours stays, and so does one whose shortcuts would outnumber its edges.
const DEGREE_MAX: usize = 10;
/// A search for witnesses gives up after this many vertices, and passes by those with many edges.
const SETTLED_MAX: usize = 20;
const SEARCHED_DEGREE_MAX: usize = 48;

/// What an input takes at most, with the shortcuts, origins, hops and splits that are allowed for it.
const EDGE_BYTES: usize = 330;
/// What a vertex takes in the lists of a region, of its searches and of the order of elimination.
const VERTEX_BYTES: usize = 96;

/// Whether a region may eliminate a vertex.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Standing {
    /// No: it is a sample, or has edges elsewhere.
    Kept,
    /// Yes.
    Untried,
    /// Yes, but that was found not to pay.
    Tried,
}

/// An edge or a shortcut between two vertices of the region, by their numbers there.
#[derive(Clone, Copy)]
#[repr(C, packed(4))]
pub(super) struct Edge {
    pub ends: [u32; 2],
    pub length: u64,
    pub count: Count,
}

/// The edges `parts`, which meet at `via`, were offered as a way for the edge `whole`.
#[derive(Clone, Copy)]
pub(super) struct Origin {
    pub whole: u32,
    pub parts: [u32; 2],
    pub via: u32,
}

#[derive(Clone, Copy)]
struct Hop {
    to: u32,
    edge: u32,
}

/// A region whose vertices are being eliminated. Its two lists never grow: elimination stops when they are full.
pub(super) struct Region {
    pub edges: Vec<Edge>,
    pub origins: Vec<Origin>,
    /// How many edges have been looked at.
    pub work: u64,
    ways: Ways,
    /// Each edge is listed at both its ends, whichever way it goes.
    hops: Vec<Vec<Hop>>,
    /// Whether anything has happened near a vertex that might have given one of its edges a witness.
    is_stirred: Vec<bool>,
    distances: Vec<u64>,
    reached: Vec<u32>,
    queue: BinaryHeap<Reverse<(u64, u32)>>,
    /// The twos of hops that [`Region::plan`] found no witness for.
    needed: Vec<(Hop, Hop)>,
    input_count: usize,
}

impl Region {
    /// The most that contracting takes, its input and its result included.
    pub fn bytes(edges: usize, vertices: usize) -> usize {
        edges * EDGE_BYTES + vertices * VERTEX_BYTES
    }

    pub fn new(vertex_count: usize, input_count: usize, ways: Ways) -> Self {
        Self {
            ways,
            edges: Vec::with_capacity(Self::edges_max(input_count)),
            origins: Vec::with_capacity(Self::origins_max(input_count)),
            work: input_count as u64,
            hops: vec![Vec::new(); vertex_count],
            is_stirred: vec![false; vertex_count],
            distances: vec![u64::MAX; vertex_count],
            reached: Vec::new(),
            queue: BinaryHeap::new(),
            needed: Vec::new(),
            input_count,
        }
    }

    fn edges_max(input_count: usize) -> usize {
        input_count * 5 / 2
    }

    fn origins_max(input_count: usize) -> usize {
        input_count * 3
    }

    /// Adds an input, and returns the edge that it became or joined.
    pub fn add_input(&mut self, ends: [u32; 2], input: &Shortcut) -> u32 {
        self.add(Edge { ends, length: input.length, count: input.count })
    }

    fn find(&self, [a, b]: [u32; 2]) -> Option<u32> {
        let (from, to) = if self.hops[a as usize].len() <= self.hops[b as usize].len() { (a, b) } else { (b, a) };
        self.hops[from as usize].iter().find(|hop| hop.to == to && self.leads_to(hop.edge, b)).map(|hop| hop.edge)
    }

    /// Whether a path may follow `edge` to this `end` of it.
    #[inline]
    fn leads_to(&self, edge: u32, end: u32) -> bool {
        !self.ways.is_directed() || self.edges[edge as usize].ends[1] == end
    }

    fn add(&mut self, new: Edge) -> u32 {
        let new = Edge { ends: self.ways.ordered(new.ends), ..new };
        if let Some(edge) = self.find(new.ends) {
            let old = &mut self.edges[edge as usize];
            if new.length < old.length {
                *old = new;
            } else if new.length == old.length {
                old.count += new.count;
            }
            return edge;
        }
        let (edge, [a, b]) = (self.edges.len() as u32, new.ends);
        self.edges.push(new);
        self.hops[a as usize].push(Hop { to: b, edge });
        self.hops[b as usize].push(Hop { to: a, edge });
        edge
    }

    fn unlink(&mut self, from: u32, edge: u32) {
        let hops = &mut self.hops[from as usize];
        hops.swap_remove(hops.iter().rposition(|hop| hop.edge == edge).expect("an edge is listed at both ends"));
    }

    fn length(&self, hop: Hop) -> u64 {
        self.edges[hop.edge as usize].length
    }

    /// Leaves in `distances` the lengths of some paths from `source` that are shorter than `length_max`.
    fn search(&mut self, source: u32, length_max: u64) {
        self.reached.drain(..).for_each(|vertex| self.distances[vertex as usize] = u64::MAX);
        self.queue.clear();
        self.distances[source as usize] = 0;
        self.reached.push(source);
        self.queue.push(Reverse((0, source)));
        let mut settled = 0;
        while let Some(Reverse((distance, vertex))) = self.queue.pop().filter(|_| settled < SETTLED_MAX) {
            let hops = &self.hops[vertex as usize];
            if distance > self.distances[vertex as usize] || hops.len() > SEARCHED_DEGREE_MAX * self.ways.count() {
                continue;
            }
            settled += 1;
            self.work += hops.len() as u64;
            for hop in hops {
                let (offered, known) =
                    (distance + self.edges[hop.edge as usize].length, self.distances[hop.to as usize]);
                if offered < known.min(length_max) && self.leads_to(hop.edge, hop.to) {
                    self.reached.extend((known == u64::MAX).then_some(hop.to));
                    self.distances[hop.to as usize] = offered;
                    self.queue.push(Reverse((offered, hop.to)));
                }
            }
        }
    }

    /// The `second` hop of `vertex`, if a path that comes by the `first` can go on by it. An undirected path counts once.
    #[inline]
    fn onward(&self, vertex: u32, [first, second]: [usize; 2]) -> Option<Hop> {
        let (from, to) = (self.hops[vertex as usize][first], self.hops[vertex as usize][second]);
        let is_path = match self.ways {
            Ways::Undirected => first < second,
            Ways::Directed => from.to != to.to && self.leads_to(from.edge, vertex) && self.leads_to(to.edge, to.to),
        };
        is_path.then_some(to)
    }

    /// Finds the shortcuts that would replace `vertex`, and returns whether they are few enough.
    fn plan(&mut self, vertex: u32) -> bool {
        let (degree, mut new_count) = (self.hops[vertex as usize].len(), 0);
        self.needed.clear();
        self.work += degree as u64;
        let hops = &self.hops[vertex as usize];
        let mut others = hops.iter().filter(|hop| hop.to != hops[0].to);
        // Between two neighbours, a shortcut is a gain anyway.
        let is_crossing = others.next().is_some_and(|second| others.any(|hop| hop.to != second.to));
        for first in 0..degree {
            let from = self.hops[vertex as usize][first];
            let onward = (0..degree).filter_map(|second| self.onward(vertex, [first, second]));
            let Some(farthest) = onward.map(|hop| self.length(hop)).max() else { continue };
            if is_crossing {
                self.search(from.to, self.length(from) + farthest);
            }
            for second in 0..degree {
                let Some(to) = self.onward(vertex, [first, second]) else { continue };
                if !is_crossing || self.distances[to.to as usize] >= self.length(from) + self.length(to) {
                    self.needed.push((from, to));
                    new_count += usize::from(self.find([from.to, to.to]).is_none());
                }
            }
            if new_count > degree {
                return false;
            }
        }
        self.edges.len() + new_count <= Self::edges_max(self.input_count)
            && self.origins.len() + self.needed.len() <= Self::origins_max(self.input_count)
    }

    /// Carries out the last [`Region::plan`].
    fn replace(&mut self, via: u32) {
        for hop in std::mem::take(&mut self.hops[via as usize]) {
            self.unlink(hop.to, hop.edge);
        }
        for at in 0..self.needed.len() {
            let (from, to) = self.needed[at];
            let [first, second] = [from, to].map(|hop| self.edges[hop.edge as usize]);
            let (length, count) = (first.length + second.length, first.count * second.count);
            let whole = self.add(Edge { ends: [from.to, to.to], length, count });
            self.origins.push(Origin { whole, parts: [from.edge, to.edge], via });
        }
    }

    /// Eliminates those of the free vertices that are cheap to, the cheapest first. Each is tried when it becomes free,
    /// and again when it loses a neighbour.
    pub fn eliminate(&mut self, standings: &mut [Standing]) {
        // Shortcuts would otherwise keep absorbing their neighbours in one place, and grow dense there.
        let mut depths = vec![0u32; self.hops.len()];
        let ways = self.ways.count();
        let cost = |degree: usize, depth: u32| (4 * degree / ways) as u32 + depth;
        let mut waiting = BinaryHeap::with_capacity(self.hops.len());
        let free = (0..self.hops.len()).filter(|&vertex| standings[vertex] == Standing::Untried);
        waiting.extend(free.map(|vertex| Reverse((cost(self.hops[vertex].len(), 0), vertex as u32))));
        while let Some(Reverse((queued_cost, vertex))) = waiting.pop() {
            let (degree, depth) = (self.hops[vertex as usize].len(), depths[vertex as usize]);
            if degree > 2 * ways && cost(degree, depth) > queued_cost {
                waiting.push(Reverse((cost(degree, depth), vertex)));
                continue;
            }
            (standings[vertex as usize], self.is_stirred[vertex as usize]) = (Standing::Tried, true);
            if degree > DEGREE_MAX * ways || !self.plan(vertex) {
                continue;
            }
            for &Hop { to, .. } in &self.hops[vertex as usize] {
                (depths[to as usize], self.is_stirred[to as usize]) = (depths[to as usize].max(depth + 1), true);
                if standings[to as usize] == Standing::Tried {
                    standings[to as usize] = Standing::Untried;
                    waiting.push(Reverse((queued_cost, to)));
                }
            }
            self.replace(vertex);
        }
    }

    /// Drops the edges that have a strictly shorter witness, and returns the others in the order of their ends.
    pub fn survivors(&mut self) -> Vec<u32> {
        for vertex in 0..self.hops.len() as u32 {
            let hops = &self.hops[vertex as usize];
            if !self.is_stirred[vertex as usize] || !(2..=SEARCHED_DEGREE_MAX * self.ways.count()).contains(&hops.len())
            {
                continue;
            }
            self.search(vertex, hops.iter().map(|&hop| self.length(hop)).max().unwrap_or(0));
            for at in (0..self.hops[vertex as usize].len()).rev() {
                let hop = self.hops[vertex as usize][at];
                if self.distances[hop.to as usize] < self.length(hop) && self.leads_to(hop.edge, hop.to) {
                    self.hops[vertex as usize].swap_remove(at);
                    self.unlink(hop.to, hop.edge);
                }
            }
        }
        let lists = std::mem::take(&mut self.hops).into_iter().zip(0..);
        let hops = lists.flat_map(|(hops, from)| hops.into_iter().filter(move |hop| from < hop.to));
        let mut edges: Vec<u32> = hops.map(|hop| hop.edge).collect();
        edges.sort_unstable_by_key(|&edge| self.edges[edge as usize].ends);
        edges
    }
}
