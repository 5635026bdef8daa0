//! The queue of Dijkstra's algorithm: a heap of four ways that holds each vertex once, so that its size is known.

const WAYS: usize = 4;
const ABSENT: u32 = u32::MAX;

pub(crate) struct Queue {
    len: usize,
    /// Beyond `len` they are the greatest there is, so that every node has four children to compare.
    distances: Vec<u64>,
    vertices: Vec<u32>,
    positions: Vec<u32>,
}

impl Queue {
    pub const VERTEX_BYTES: usize = 16;

    pub fn new(vertex_count: usize) -> Self {
        let (distances, vertices) = (vec![u64::MAX; vertex_count + WAYS], vec![0; vertex_count]);
        Self { len: 0, distances, vertices, positions: vec![ABSENT; vertex_count] }
    }

    /// Adds a vertex, or gives it a shorter distance than it has.
    #[inline]
    pub fn offer(&mut self, vertex: u32, distance: u64) {
        let position = self.positions[vertex as usize];
        let hole = if position == ABSENT { self.len } else { position as usize };
        self.len += usize::from(position == ABSENT);
        self.rise(hole, vertex, distance);
    }

    /// Takes out the nearest vertex.
    #[inline]
    pub fn pop(&mut self) -> Option<(u32, u64)> {
        self.len = self.len.checked_sub(1)?;
        let (nearest, last) = ((self.vertices[0], self.distances[0]), self.vertices[self.len]);
        let (last_distance, mut hole) = (std::mem::replace(&mut self.distances[self.len], u64::MAX), 0);
        // The last entry mostly belongs at the bottom, so the hole sinks all the way, with no branch to mispredict.
        while WAYS * hole + 1 < self.len {
            let first = WAYS * hole + 1;
            let ways = &self.distances[first..first + WAYS];
            let (left, right) = (usize::from(ways[1] < ways[0]), 2 + usize::from(ways[3] < ways[2]));
            let child = first + std::hint::select_unpredictable(ways[right] < ways[left], right, left);
            self.put(hole, self.vertices[child], self.distances[child]);
            hole = child;
        }
        if self.len > 0 {
            self.rise(hole, last, last_distance);
        }
        self.positions[nearest.0 as usize] = ABSENT;
        Some(nearest)
    }

    #[inline]
    fn rise(&mut self, mut hole: usize, vertex: u32, distance: u64) {
        while hole > 0 && distance < self.distances[(hole - 1) / WAYS] {
            let parent = (hole - 1) / WAYS;
            self.put(hole, self.vertices[parent], self.distances[parent]);
            hole = parent;
        }
        self.put(hole, vertex, distance);
    }

    #[inline]
    fn put(&mut self, at: usize, vertex: u32, distance: u64) {
        (self.distances[at], self.vertices[at], self.positions[vertex as usize]) = (distance, vertex, at as u32);
    }
}
