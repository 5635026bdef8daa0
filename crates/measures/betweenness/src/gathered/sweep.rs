//! The core's edges in the sequence in which one source reached them, for the [searches](super::tree) from sources near it.
//!
//! The sequence is cut into blocks of vertices, and an edge lies in the block of its farther end.

use bytemuck::{Pod, Zeroable};

use super::graph::Lists;
use crate::paged::{Access, Memory, Paged, Result, Spill};
use crate::way::{Way, Ways};

const BLOCK_VERTICES: usize = 128;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed(4))]
pub(super) struct Edge {
    pub near: u32,
    pub far: u32,
    pub number: u32,
    pub length: u64,
}

/// Some edges, and where each block of them begins.
struct Blocks {
    edges: Paged<Edge>,
    starts: Vec<u32>,
}

pub(super) struct Sweep {
    /// The way of the searches that it is for, once it has been laid out.
    way: Option<Way>,
    vertices: Vec<u32>,
    /// The edges that lead outward, and unless they are the same, those that lead inward.
    blocks: Vec<Blocks>,
}

impl Sweep {
    /// A vertex, and its part of the blocks' starts.
    pub const VERTEX_BYTES: usize = size_of::<u32>() + 1;
    /// The edges are read in order, so a few pages of them in memory will do.
    pub const EDGES_BYTES_MIN: usize = 2 * Spill::BYTES;

    pub fn new(vertices: usize, edges: usize, ways: Ways, memory: &Memory) -> Result<Self> {
        let blocks = ways.each().map(|_| {
            let edges = Paged::new(edges, Access::Sequential, memory, 100)?;
            Ok(Blocks { edges, starts: vec![0; vertices.div_ceil(BLOCK_VERTICES) + 1] })
        });
        Ok(Self { way: None, vertices: vec![0; vertices], blocks: blocks.collect::<Result<_>>()? })
    }

    /// Follows a new `sequence` of all vertices. `ranks` is a buffer with a place for each.
    pub fn lay_out(&mut self, sequence: &[u32], lists: &mut Lists, way: Way, ranks: &mut [u64]) -> Result<()> {
        self.way = Some(way);
        self.vertices.copy_from_slice(sequence);
        sequence.iter().zip(0..).for_each(|(&vertex, rank)| ranks[vertex as usize] = rank);
        for (Blocks { edges, starts }, way) in self.blocks.iter_mut().zip([way.opposite(), way]) {
            let mut count = 0;
            for (block, end) in sequence.chunks(BLOCK_VERTICES).zip(&mut starts[1..]) {
                for &far in block {
                    lists.for_each(far as usize, way, |hop| {
                        if ranks[hop.to as usize] < ranks[far as usize] {
                            *edges.get_mut(count)? = Edge { near: hop.to, far, number: hop.edge, length: hop.length };
                            count += 1;
                        }
                        Ok(())
                    })?;
                }
                *end = count as u32;
            }
        }
        Ok(())
    }

    pub fn block_count(&self) -> usize {
        self.vertices.len().div_ceil(BLOCK_VERTICES)
    }

    /// The block that has `vertex`, if it was laid out for this `way`.
    pub fn block_of(&self, vertex: u32, way: Way) -> Option<usize> {
        self.way.filter(|&own| own == way)?;
        self.vertices.chunks(BLOCK_VERTICES).position(|block| block.contains(&vertex))
    }

    pub fn vertices(&self, block: usize) -> &[u32] {
        &self.vertices[block * BLOCK_VERTICES..self.vertices.len().min((block + 1) * BLOCK_VERTICES)]
    }

    /// Visits the edges of a `block` that lead from near to far, or else those that lead back.
    #[inline(always)]
    pub fn for_each(&mut self, block: usize, is_outward: bool, visit: impl FnMut(Edge) -> Result<()>) -> Result<()> {
        let which = if is_outward { 0 } else { self.blocks.len() - 1 };
        let Blocks { edges, starts } = &mut self.blocks[which];
        edges.for_each(starts[block] as usize..starts[block + 1] as usize, visit)
    }
}
