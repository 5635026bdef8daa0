//! The core, as every cell has it. What there is for each edge may be partly on the disk.

use bytemuck::{Pod, Zeroable};

use crate::count::Count;
use crate::paged::{Access, Memory, Paged, Result};
use crate::way::{Way, Ways};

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
    ways: Ways,
    /// Where each list begins, and where the last one ends.
    starts: Vec<u32>,
    hops: Paged<Hop>,
}

impl Graph {
    pub const EDGE_BYTES: usize = 2 * size_of::<Hop>() + size_of::<Count>();

    pub fn vertex_bytes(ways: Ways) -> usize {
        (1 + ways.count()) * size_of::<u32>()
    }

    pub fn new(
        mut spans: Paged<Span>,
        counts: Paged<Count>,
        masses: Vec<u32>,
        ways: Ways,
        memory: &Memory,
    ) -> Result<Self> {
        let mut starts = vec![0; ways.count() * masses.len() + 1];
        let lists =
            |[a, b]: [u32; 2]| [(ways.list(a as usize, Way::Forward), b), (ways.list(b as usize, Way::Backward), a)];
        for edge in 0..spans.len() {
            lists(spans.get(edge)?.ends).iter().for_each(|&(list, _)| starts[list] += 1);
        }
        (1..starts.len()).for_each(|list| starts[list] += starts[list - 1]);
        // Each list is filled from its end.
        let mut hops = Paged::new(2 * spans.len(), Access::Random, memory, 60)?;
        for edge in 0..spans.len() {
            let Span { ends, length } = *spans.get(edge)?;
            for (list, to) in lists(ends) {
                starts[list] -= 1;
                *hops.get_mut(starts[list] as usize)? = Hop { to, edge: edge as u32, length };
            }
        }
        Ok(Self { lists: Lists { ways, starts, hops }, counts, masses })
    }
}

impl Lists {
    #[inline(always)]
    pub fn for_each(&mut self, vertex: usize, way: Way, visit: impl FnMut(Hop) -> Result<()>) -> Result<()> {
        let list = self.ways.list(vertex, way);
        self.hops.for_each(self.starts[list] as usize..self.starts[list + 1] as usize, visit)
    }
}
