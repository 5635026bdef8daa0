//! The core, as every cell has it.

use crate::adjacency::Adjacency;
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
    hops: Adjacency<Hop>,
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
        let mut hops = Adjacency::with_ends(masses.len(), spans.iter().flat_map(|span| span.ends));
        for (Span { ends: [a, b], length }, edge) in spans.into_iter().zip(0..) {
            hops.push(a, Hop { to: b, edge, length });
            hops.push(b, Hop { to: a, edge, length });
        }
        Self { hops, counts, masses }
    }

    #[inline]
    pub fn hops(&self, vertex: usize) -> &[Hop] {
        self.hops.of(vertex as u32)
    }
}
