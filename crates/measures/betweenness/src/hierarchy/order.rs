//! The order of elimination, and the arcs that it makes. It ignores lengths and directions.
//!
//! The vertex with the fewest neighbours goes next, unless many have gone below it, which keeps the tree low.
//!
//! A hub's list is too long to be gone through for each neighbour. So it may have repeats, and vertices that have gone.

use std::ops::Range;

use roundhouse_model::mix;

use super::{Limits, Node};

pub(super) const NONE: u32 = u32::MAX;

/// A neighbour counts as much as so many levels below.
const LEVELS_PER_NEIGHBOUR: u32 = 4;

/// Vertices with greater keys than this go in any order.
const KEY_MAX: u32 = 4_095;

/// From so many neighbours on, the key says nothing more.
pub(super) const HUB_DEGREE: u32 = KEY_MAX / LEVELS_PER_NEIGHBOUR + 1;

/// While all its neighbours go, a hub is tidied about so often at random. So one that has become small is seen to be.
const TIDYINGS_PER_HUB: u64 = 4;

/// The mark of a vertex that has been eliminated.
const GONE: u32 = u32::MAX;

/// The lists of neighbours move to the end of one array as they grow. It has at most so many places for an edge.
const PLACES_PER_EDGE_MAX: usize = 256;

/// The arcs without their lengths. Ranks are a postorder of the elimination tree.
pub(super) struct Skeleton {
    pub ranks: Vec<u32>,
    pub nodes: Vec<Node>,
    starts: Vec<u32>,
    /// The higher ends of each rank's arcs, ascending.
    pub heads: Vec<u32>,
}

/// A vertex while it is being ordered. Once it is eliminated, its neighbours are the higher ends of its arcs.
#[derive(Clone, Copy, Default)]
struct Vertex {
    start: u32,
    degree: u32,
    capacity: u32,
    level: u32,
}

impl Vertex {
    fn places(self) -> Range<usize> {
        self.start as usize..(self.start + self.degree) as usize
    }

    fn key(self) -> u32 {
        self.degree.saturating_mul(LEVELS_PER_NEIGHBOUR).saturating_add(self.level).min(KEY_MAX)
    }
}

/// The vertices that are left, in a ring for each key. The rings' heads come after the vertices.
struct Buckets {
    links: Vec<[u32; 2]>,
    count: u32,
    least: u32,
}

impl Buckets {
    fn new(count: u32) -> Self {
        Self { links: (0..count + KEY_MAX + 1).map(|at| [at; 2]).collect(), count, least: 0 }
    }

    fn remove(&mut self, vertex: u32) {
        let [before, after] = self.links[vertex as usize];
        (self.links[before as usize][1], self.links[after as usize][0]) = (after, before);
    }

    fn put(&mut self, vertex: u32, key: u32) {
        self.remove(vertex);
        let head = self.count + key;
        let after = std::mem::replace(&mut self.links[head as usize][1], vertex);
        (self.links[vertex as usize], self.links[after as usize][0]) = ([head, after], vertex);
        self.least = self.least.min(key);
    }

    fn pop(&mut self) -> Option<u32> {
        let first = |key: u32| self.links[(self.count + key) as usize][1];
        self.least = (self.least..=KEY_MAX).find(|&key| first(key) < self.count)?;
        let vertex = first(self.least);
        self.remove(vertex);
        Some(vertex)
    }
}

/// The graph that is left, and the arcs of the vertices that have gone.
struct Elimination {
    vertices: Vec<Vertex>,
    neighbours: Vec<u32>,
    /// For each vertex, the number of the last list in which it was seen.
    marks: Vec<u32>,
    mark: u32,
}

impl Elimination {
    fn new(count: usize, edges: impl Iterator<Item = [u32; 2]> + Clone, bytes: usize) -> Option<Self> {
        let (mut vertices, mut end) = (vec![Vertex::default(); count], 0);
        edges.clone().flatten().for_each(|vertex| vertices[vertex as usize].capacity += 1);
        vertices.iter_mut().for_each(|vertex| (vertex.start, end) = (end, end + vertex.capacity));
        let capacity = (bytes / size_of::<u32>()).min(end as usize / 2 * PLACES_PER_EDGE_MAX).min(1 << 31);
        let mut neighbours = Vec::with_capacity(Some(capacity).filter(|&capacity| capacity >= end as usize)?);
        neighbours.resize(end as usize, 0);
        for (from, to) in edges.flat_map(|[a, b]| [(a, b), (b, a)]) {
            let vertex = &mut vertices[from as usize];
            (neighbours[vertex.places().end], vertex.degree) = (to, vertex.degree + 1);
        }
        let mut all = Self { vertices, neighbours, marks: vec![0; count], mark: 0 };
        (0..count).for_each(|vertex| all.tidy(vertex));
        Some(all)
    }

    /// Marks the neighbours of `vertex`, from which it drops repeats and those that have gone.
    #[inline]
    fn tidy(&mut self, vertex: usize) {
        self.mark += 1;
        let (list, mut degree) = (&mut self.neighbours[self.vertices[vertex].places()], 0);
        for at in 0..list.len() {
            let neighbour = list[at];
            list[degree] = neighbour;
            let mark = &mut self.marks[neighbour as usize];
            degree += usize::from(*mark < self.mark);
            *mark = self.mark.max(*mark);
        }
        self.vertices[vertex].degree = degree as u32;
    }

    /// Gives `vertex` the other neighbours of the one that has `gone`, in its place. Returns the steps that this took.
    #[inline]
    fn inherit(&mut self, vertex: u32, gone: u32, tidy_degree_max: u32) -> Option<u32> {
        let (old, Vertex { degree, capacity, .. }) = (self.vertices[gone as usize], self.vertices[vertex as usize]);
        let is_hub = degree > tidy_degree_max && degree / 2 > old.degree;
        let is_due = || mix(self.mark.into()) % u64::from(degree) < TIDYINGS_PER_HUB;
        let is_tidied = !is_hub || degree + old.degree - 1 > capacity || is_due();
        if is_tidied {
            self.tidy(vertex as usize)
        } else {
            self.mark += 1
        }
        let mut own = self.vertices[vertex as usize];
        if is_hub && is_tidied && own.degree + own.degree / 4 > own.capacity {
            own = self.grow(own)?;
        }
        self.marks[vertex as usize] = self.mark;
        for place in old.places() {
            let neighbour = self.neighbours[place];
            if self.marks[neighbour as usize] == self.mark {
                continue;
            }
            if own.degree == own.capacity {
                own = self.grow(own)?;
            }
            (self.neighbours[own.places().end], own.degree) = (neighbour, own.degree + 1);
        }
        self.vertices[vertex as usize] = Vertex { level: own.level.max(old.level + 1), ..own };
        Some(old.degree + if is_tidied { degree } else { 0 })
    }

    /// Moves the list of a `vertex` to where it has more places.
    fn grow(&mut self, vertex: Vertex) -> Option<Vertex> {
        let (start, capacity) = (self.neighbours.len(), vertex.degree + vertex.degree / 2 + 2);
        (start + capacity as usize <= self.neighbours.capacity()).then_some(())?;
        self.neighbours.extend_from_within(vertex.places());
        self.neighbours.resize(start + capacity as usize, 0);
        Some(Vertex { start: start as u32, capacity, ..vertex })
    }

    /// Eliminates all vertices, and returns them in that order.
    fn run(&mut self, Limits { mut steps, tidy_degree_max, .. }: Limits) -> Option<Vec<u32>> {
        let count = self.vertices.len();
        let (mut buckets, mut order) = (Buckets::new(count as u32), Vec::with_capacity(count));
        self.vertices.iter().zip(0..).for_each(|(vertex, number)| buckets.put(number, vertex.key()));
        while let Some(gone) = buckets.pop() {
            order.push(gone);
            if self.vertices[gone as usize].degree > tidy_degree_max {
                self.tidy(gone as usize);
            }
            self.marks[gone as usize] = GONE;
            let old = self.vertices[gone as usize];
            for place in old.places() {
                let vertex = self.neighbours[place];
                steps = steps.checked_sub(self.inherit(vertex, gone, tidy_degree_max)?.into())?;
                buckets.put(vertex, self.vertices[vertex as usize].key());
            }
        }
        Some(order)
    }
}

impl Skeleton {
    /// The most that ordering takes for a vertex at any time, and for the heads of the rings.
    const VERTEX_BYTES: usize = size_of::<Vertex>() + size_of::<Node>() + 4 * size_of::<u32>();
    const RINGS_BYTES: usize = (KEY_MAX as usize + 2) * size_of::<[u32; 2]>();

    pub fn new(count: usize, edges: impl Iterator<Item = [u32; 2]> + Clone, limits: Limits) -> Option<Self> {
        let bytes = limits.bytes.checked_sub(count * Self::VERTEX_BYTES + Self::RINGS_BYTES)?;
        // The rest is for the heads, each of which has mostly had three or four places among the neighbours.
        let mut elimination = Elimination::new(count, edges, bytes / 4 * 3)?;
        let order = elimination.run(limits)?;
        let Elimination { vertices, neighbours, marks: mut ranks, .. } = elimination;
        let higher = |vertex: u32| neighbours[vertices[vertex as usize].places()].iter().map(|&it| it as usize);

        order.iter().zip(0..).for_each(|(&vertex, turn)| ranks[vertex as usize] = turn);
        let parents =
            Vec::from_iter(order.iter().map(|&vertex| higher(vertex).map(|it| ranks[it]).min().unwrap_or(NONE)));
        let (nodes, ranks_by_turn) = postorder(&parents);
        drop(parents);
        order.iter().zip(&ranks_by_turn).for_each(|(&vertex, &rank)| ranks[vertex as usize] = rank);
        let mut by_rank = order;
        ranks.iter().zip(0..).for_each(|(&rank, vertex)| by_rank[rank as usize] = vertex);

        drop(ranks_by_turn);
        let arc_count = vertices.iter().map(|vertex| vertex.degree as usize).sum();
        ((arc_count + neighbours.capacity()) * size_of::<u32>() <= bytes).then_some(())?;
        let mut heads = Vec::with_capacity(arc_count);
        let mut starts = Vec::with_capacity(count + 1);
        starts.push(0);
        for vertex in by_rank {
            let start = heads.len();
            heads.extend(higher(vertex).map(|it| ranks[it]));
            heads[start..].sort_unstable();
            starts.push(heads.len() as u32);
        }
        Some(Self { ranks, nodes, starts, heads })
    }

    pub fn bytes(&self) -> usize {
        (self.ranks.len() + self.starts.len() + self.heads.len()) * size_of::<u32>() + size_of_val(&self.nodes[..])
    }

    /// Where the arcs of `rank` are.
    #[inline]
    pub fn places(&self, rank: usize) -> Range<usize> {
        self.starts[rank] as usize..self.starts[rank + 1] as usize
    }

    /// Visits each two arcs of `rank`, the lower first, with the arc between their heads.
    #[inline(always)]
    pub fn for_triangles(&self, rank: usize, mut visit: impl FnMut(usize, usize, usize)) {
        let places = self.places(rank);
        for lower in places.clone() {
            let mut across = self.starts[self.heads[lower] as usize] as usize;
            for higher in lower + 1..places.end {
                while self.heads[across] != self.heads[higher] {
                    across += 1;
                }
                visit(lower, higher, across);
                across += 1;
            }
        }
    }
}

/// The tree in which each vertex has one of the `parents`, which come after it, and the place of each in it.
fn postorder(parents: &[u32]) -> (Vec<Node>, Vec<u32>) {
    // Each has the size of its subtree, until it is given its rank.
    let mut ranks = vec![1; parents.len()];
    for (vertex, &parent) in parents.iter().enumerate().filter(|&(_, &parent)| parent != NONE) {
        ranks[parent as usize] += ranks[vertex];
    }
    // A subtree is filled from its end, so `first` has fallen to its true value once all children have their ranks.
    let (mut nodes, mut roots_first) = (vec![Node::default(); parents.len()], parents.len() as u32);
    for (vertex, &parent) in parents.iter().enumerate().rev() {
        let parent = ranks.get(parent as usize).copied().unwrap_or(NONE);
        let (first, depth) = match nodes.get_mut(parent as usize) {
            Some(node) => (&mut node.first, node.depth + 1),
            None => (&mut roots_first, 0),
        };
        let rank = *first - 1;
        *first -= std::mem::replace(&mut ranks[vertex], rank);
        nodes[rank as usize] = Node { parent, depth, first: rank };
    }
    (nodes, ranks)
}
