//! Numbers for just the vertices that one source reaches, on a cell that has the whole graph.
//!
//! Only a graph in many pieces has more vertices than edges, and a source reaches one piece. So a search that keeps
//! state for these numbers alone has at most one vertex for an edge to pay for, where the graph may have two.

const UNREACHED: u32 = u32::MAX;

pub(super) struct Reached {
    numbers: Vec<u32>,
    /// By their numbers.
    vertices: Vec<u32>,
}

impl Reached {
    /// The most vertices that one piece can have. It takes an edge for each but one, and the rest take half an edge each.
    pub fn count_max(vertices: usize, edges: usize) -> usize {
        vertices.min(2 * edges + 2 - vertices)
    }

    pub fn bytes(vertices: usize, edges: usize) -> usize {
        (vertices + Self::count_max(vertices, edges)) * size_of::<u32>()
    }

    pub fn new(vertices: usize, edges: usize) -> Self {
        Self { numbers: vec![UNREACHED; vertices], vertices: Vec::with_capacity(Self::count_max(vertices, edges)) }
    }

    /// The number of `vertex`, which gets the next one if it is new.
    pub fn number(&mut self, vertex: usize) -> usize {
        if self.numbers[vertex] == UNREACHED {
            self.numbers[vertex] = self.vertices.len() as u32;
            self.vertices.push(vertex as u32);
        }
        self.numbers[vertex] as usize
    }

    pub fn vertex(&self, number: usize) -> usize {
        self.vertices[number] as usize
    }

    /// Makes it ready for the next source.
    pub fn clear(&mut self) {
        self.vertices.drain(..).for_each(|vertex| self.numbers[vertex as usize] = UNREACHED);
    }
}
