//! The core, as every cell has it.

use crate::count::Count;

/// One way along a shortcut.
#[derive(Clone, Copy, Default)]
pub(super) struct Hop {
    pub to: u32,
    pub edge: u32,
    pub length: u64,
}

/// A shortcut between two vertices, by their numbers.
#[derive(Clone, Copy, Default)]
pub(super) struct Span {
    pub ends: [u32; 2],
    pub length: u64,
}

pub(super) struct Graph {
    /// Where the hops of each vertex begin, and where the last ones end.
    starts: Vec<u32>,
    hops: Vec<Hop>,
    /// How many paths each edge stands for.
    pub counts: Vec<Count>,
    /// How many targets each vertex stands for.
    pub masses: Vec<u32>,
}

impl Graph {
    pub fn bytes(vertices: usize, edges: usize) -> usize {
        vertices * 8 + edges * (2 * size_of::<Hop>() + size_of::<Count>())
    }

    pub fn new(spans: Vec<Span>, counts: Vec<Count>, masses: Vec<u32>) -> Self {
        let mut starts = vec![0; masses.len() + 1];
        spans.iter().flat_map(|span| span.ends).for_each(|end| starts[end as usize] += 1);
        (1..starts.len()).for_each(|vertex| starts[vertex] += starts[vertex - 1]);
        // Each list is filled from its end.
        let mut hops = vec![Hop::default(); 2 * spans.len()];
        for (Span { ends: [a, b], length }, edge) in spans.into_iter().zip(0..) {
            for (from, to) in [(a, b), (b, a)] {
                starts[from as usize] -= 1;
                hops[starts[from as usize] as usize] = Hop { to, edge, length };
            }
        }
        Self { starts, hops, counts, masses }
    }

    #[inline]
    pub fn hops(&self, vertex: usize) -> &[Hop] {
        &self.hops[self.starts[vertex] as usize..self.starts[vertex + 1] as usize]
    }
}
