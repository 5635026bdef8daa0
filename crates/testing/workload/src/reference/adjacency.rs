//! Lists of neighbours, packed into one array.

/// The neighbours of every vertex of one side.
pub struct Adjacency {
    starts: Vec<usize>,
    neighbours: Vec<u32>,
}

impl Adjacency {
    pub fn new(vertex_count: usize, edges: impl Iterator<Item = (u32, u32)> + Clone) -> Self {
        let mut starts = vec![0; vertex_count + 1];
        edges.clone().for_each(|(own, _)| starts[own as usize] += 1);
        (1..=vertex_count).for_each(|vertex| starts[vertex] += starts[vertex - 1]);
        // Each entry now marks its vertex's end, and filling the lists backwards moves it to the start.
        let mut neighbours = vec![0; starts[vertex_count]];
        for (own, other) in edges {
            starts[own as usize] -= 1;
            neighbours[starts[own as usize]] = other;
        }
        Self { starts, neighbours }
    }

    pub fn vertex_count(&self) -> usize {
        self.starts.len() - 1
    }

    pub fn of(&self, vertex: u32) -> &[u32] {
        &self.neighbours[self.starts[vertex as usize]..self.starts[vertex as usize + 1]]
    }
}
