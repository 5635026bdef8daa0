//! The hops of numbered vertices, list after list in one array.

use std::ops::Range;

pub(crate) struct Adjacency<H> {
    /// Where each list begins, and where the last one ends. While they are filled, a list begins at its newest hop.
    starts: Vec<u32>,
    hops: Vec<H>,
}

impl<H: Copy + Default> Adjacency<H> {
    pub fn bytes(vertices: usize, hops: usize) -> usize {
        (vertices + 1) * size_of::<u32>() + hops * size_of::<H>()
    }

    /// Lists that can be read once each has been pushed as many hops as `degrees` says. To save copying that, it has one
    /// more entry at its end, which is zero.
    pub fn with_degrees(mut degrees: Vec<u32>) -> Self {
        (1..degrees.len()).for_each(|vertex| degrees[vertex] += degrees[vertex - 1]);
        Self { hops: vec![H::default(); degrees[degrees.len() - 1] as usize], starts: degrees }
    }

    /// The same for `count` vertices, each of which is to have a hop for every time that it is among `ends`.
    pub fn with_ends(count: usize, ends: impl Iterator<Item = u32>) -> Self {
        let mut degrees = vec![0; count + 1];
        ends.for_each(|end| degrees[end as usize] += 1);
        Self::with_degrees(degrees)
    }

    /// Puts `hop` before those that `vertex` has so far.
    #[inline]
    pub fn push(&mut self, vertex: u32, hop: H) {
        let start = &mut self.starts[vertex as usize];
        *start -= 1;
        self.hops[*start as usize] = hop;
    }

    pub fn sort_lists(&mut self)
    where
        H: Ord,
    {
        self.starts.windows(2).for_each(|list| self.hops[list[0] as usize..list[1] as usize].sort_unstable());
    }

    /// Where the hops of `vertex` are in [`Adjacency::all`].
    #[inline]
    pub fn places(&self, vertex: u32) -> Range<usize> {
        self.starts[vertex as usize] as usize..self.starts[vertex as usize + 1] as usize
    }

    #[inline]
    pub fn of(&self, vertex: u32) -> &[H] {
        &self.hops[self.places(vertex)]
    }

    #[inline]
    pub fn all(&self) -> &[H] {
        &self.hops
    }
}

/// What [`Adjacency::with_degrees`] takes, for `count` vertices.
pub(crate) fn degree_list(count: usize, degrees: impl Iterator<Item = u32>) -> Vec<u32> {
    let mut list = vec![0; count + 1];
    list.iter_mut().zip(degrees).for_each(|(slot, degree)| *slot = degree);
    list
}
