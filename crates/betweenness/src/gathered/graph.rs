//! The core, as every cell has it. What there is for each edge may be partly on the disk.

use bytemuck::{Pod, Zeroable};

use crate::count::Count;
use crate::paged::{Access, Memory, Paged, Result};

/// One way along a shortcut.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Hop {
    pub to: u32,
    pub edge: u32,
    pub length: u64,
}

/// A shortcut between two vertices, by their numbers.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Span {
    pub ends: [u32; 2],
    pub length: u64,
}

pub(super) struct Graph {
    pub lists: Lists,
    /// How many paths each edge stands for.
    pub counts: Paged<Count>,
    /// How many targets each vertex stands for.
    pub masses: Vec<u32>,
}

pub(super) struct Lists {
    /// Where the hops of each vertex begin, and where the last ones end.
    starts: Vec<u32>,
    hops: Paged<Hop>,
}

impl Graph {
    pub const VERTEX_BYTES: usize = 8;
    pub const EDGE_BYTES: usize = 2 * size_of::<Hop>() + size_of::<Count>();

    pub fn new(mut spans: Paged<Span>, counts: Paged<Count>, masses: Vec<u32>, memory: &Memory) -> Result<Self> {
        let mut starts = vec![0; masses.len() + 1];
        for edge in 0..spans.len() {
            spans.get(edge)?.ends.iter().for_each(|&end| starts[end as usize] += 1);
        }
        (1..starts.len()).for_each(|vertex| starts[vertex] += starts[vertex - 1]);
        // Each list is filled from its end.
        let mut hops = Paged::new(2 * spans.len(), Access::Random, memory, 60)?;
        for edge in 0..spans.len() {
            let Span { ends: [a, b], length } = *spans.get(edge)?;
            for (from, to) in [(a, b), (b, a)] {
                starts[from as usize] -= 1;
                *hops.get_mut(starts[from as usize] as usize)? = Hop { to, edge: edge as u32, length };
            }
        }
        Ok(Self { lists: Lists { starts, hops }, counts, masses })
    }
}

impl Lists {
    #[inline(always)]
    pub fn for_each(&mut self, vertex: usize, visit: impl FnMut(Hop) -> Result<()>) -> Result<()> {
        self.hops.for_each(self.starts[vertex] as usize..self.starts[vertex + 1] as usize, visit)
    }
}
