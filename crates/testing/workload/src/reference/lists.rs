//! Edges with weights, packed by vertex.

/// For each vertex, its edges as (other end, weight).
pub struct Lists {
    starts: Vec<usize>,
    edges: Vec<(u32, u32)>,
}

impl Lists {
    pub fn new(vertex_count: usize, all: impl Iterator<Item = (u32, u32, u32)> + Clone) -> Self {
        let mut starts = vec![0; vertex_count + 1];
        all.clone().for_each(|(own, ..)| starts[own as usize] += 1);
        (1..=vertex_count).for_each(|vertex| starts[vertex] += starts[vertex - 1]);
        let mut edges = vec![(0, 0); starts[vertex_count]];
        for (own, other, weight) in all {
            starts[own as usize] -= 1;
            edges[starts[own as usize]] = (other, weight);
        }
        Self { starts, edges }
    }

    pub fn of(&self, vertex: u32) -> &[(u32, u32)] {
        &self.edges[self.starts[vertex as usize]..self.starts[vertex as usize + 1]]
    }

    pub fn all(&self) -> &[(u32, u32)] {
        &self.edges
    }
}
