//! A gathered graph, built in the very memory that it arrives in.

use bytemuck::{Pod, Zeroable, cast_slice, cast_slice_mut};

use crate::count::Count;

#[derive(Clone, Copy, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Hop {
    pub to: u32,
    /// The number of a shortcut. In a graph of plain edges, which need nothing else, it is the weight.
    pub edge: u32,
}

pub(super) struct Graph {
    /// Where each vertex's hops begin.
    starts: Vec<u32>,
    /// The hops, two words each. Until [`Graph::index`], three words for each edge: an end and its hop to the other.
    words: Vec<u32>,
    /// For each shortcut. Both are empty if the edges are plain.
    pub lengths: Vec<u64>,
    pub counts: Vec<Count>,
    /// How many targets each vertex stands for.
    pub masses: Vec<u32>,
}

impl Graph {
    /// `shortcuts` is `edges`, or zero.
    pub fn bytes(vertices: usize, edges: usize, shortcuts: usize) -> usize {
        vertices * 8 + edges * 2 * size_of::<Hop>() + shortcuts * (size_of::<u64>() + size_of::<Count>())
    }

    pub fn new(vertices: usize, edges: usize, shortcuts: usize) -> Self {
        let (lengths, counts) = (vec![0; shortcuts], vec![Count::ZERO; shortcuts]);
        Self {
            starts: vec![0; vertices + 1],
            words: Vec::with_capacity(4 * edges),
            lengths,
            counts,
            masses: vec![0; vertices],
        }
    }

    pub fn push(&mut self, from: u32, hop: Hop) {
        self.words.extend([from, hop.to, hop.edge]);
    }

    /// Turns the edges into lists of hops. It takes eight more bytes a vertex meanwhile.
    pub fn index(&mut self) {
        let edges: &mut [[u32; 3]] = cast_slice_mut(&mut self.words);
        edges.sort_unstable();
        let (edge_count, mut own_counts) = (edges.len(), vec![0; self.masses.len()]);
        for &[from, to, _] in &*edges {
            own_counts[from as usize] += 1;
            self.starts[from as usize] += 1;
            self.starts[to as usize] += 1;
        }
        (0..edge_count).for_each(|at| self.words.copy_within(3 * at + 1..3 * at + 3, 2 * at));
        self.words.resize(4 * edge_count, 0);
        (1..self.starts.len()).for_each(|vertex| self.starts[vertex] += self.starts[vertex - 1]);

        // Each start is now the end of its list. Lists fill backwards: first with the hops that were pushed for the
        // vertex, which only move towards the end, and then with the reverses of the others.
        let (hops, mut unmoved): (&mut [Hop], _) = (cast_slice_mut(&mut self.words), edge_count);
        for (start, &count) in self.starts.iter_mut().zip(&own_counts).rev() {
            (*start, unmoved) = (*start - count, unmoved - count as usize);
            hops.copy_within(unmoved..unmoved + count as usize, *start as usize);
        }
        let mut ends = own_counts;
        ends.iter_mut().zip(&self.starts).for_each(|(end, start)| *end += start);
        let own_starts = self.starts.clone();
        for (from, (&start, &end)) in own_starts.iter().zip(&ends).enumerate() {
            for at in start..end {
                let hop = hops[at as usize];
                self.starts[hop.to as usize] -= 1;
                hops[self.starts[hop.to as usize] as usize] = Hop { to: from as u32, ..hop };
            }
        }
    }

    #[inline]
    pub fn hops(&self, vertex: usize) -> &[Hop] {
        cast_slice(&self.words[2 * self.starts[vertex] as usize..2 * self.starts[vertex + 1] as usize])
    }

    #[inline]
    pub fn length(&self, hop: Hop) -> u64 {
        self.lengths.get(hop.edge as usize).copied().unwrap_or(u64::from(hop.edge))
    }
}
