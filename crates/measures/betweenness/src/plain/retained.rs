//! What a cell keeps of a search between pairs, so that the next job can [revise](super::revision) it.
//!
//! It is a cache, like the regions, and takes their room. It has no ids: sums lie in the order of the directory and of the
//! store, and the ends of pairs are numbers of the last job's [`Numbering`](super::numbering::Numbering).

use std::io;

use bytemuck::{Pod, Zeroable};
use roundhouse_rounds::{Loader, Saver};

use super::bound::{Drawn, Findings};
use super::moments::{Moments, Sums};
use crate::paged::{Result, Sequence};
use crate::store::Store;

/// A sampled pair, and the length of its shortest paths.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Pair {
    pub ends: [u32; 2],
    pub distance: u64,
}

/// The last of a cell's pairs, which each stand for several that [outgrew their memory](super::outgrown).
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct StandIns {
    pub first: u64,
    pub weight: f64,
}

impl StandIns {
    /// How many pairs the one at `index` stands for.
    pub fn weight_of(self, index: u32) -> f64 {
        if u64::from(index) < self.first { 1.0 } else { self.weight }
    }
}

pub(crate) struct Retained {
    /// The pairs that this cell drew.
    pub(super) pairs: Vec<Pair>,
    pub(super) stand_ins: StandIns,
    /// What all cells drew, and what that gave this cell's vertices and edges.
    pub(super) drawn: Drawn,
    pub(super) sums: Sums,
    /// The weights that its edges had then.
    pub(super) weights: Vec<u32>,
    /// How many edges have changed since the pairs were drawn.
    pub drift: u64,
}

impl Retained {
    pub(super) fn new(
        (searched, stand_ins): (Sequence<Pair>, StandIns),
        drawn: Drawn,
        sums: Sums,
        store: &Store,
    ) -> Result<Self> {
        let (mut pairs, mut weights) = (Vec::with_capacity(searched.len()), Vec::with_capacity(store.table().len()));
        searched.into_records().try_for_each(|pair| pair.map(|pair| pairs.push(pair)))?;
        weights.extend(store.table().iter().map(|edge| edge.length()));
        Ok(Self { pairs, stand_ins, drawn, sums, weights, drift: 0 })
    }

    /// What the error bound needs to know of its pairs.
    pub(super) fn findings(&self) -> Findings {
        let StandIns { first, weight } = self.stand_ins;
        Findings::with_stand_ins(weight, weight * (self.pairs.len() as u64).saturating_sub(first) as f64)
    }

    pub(super) fn bytes_for(pairs: usize, vertices: usize, edges: usize) -> usize {
        pairs * size_of::<Pair>() + vertices * size_of::<Moments>() + edges * (size_of::<f64>() + size_of::<u32>())
    }

    pub fn bytes(&self) -> usize {
        Self::bytes_for(self.pairs.len(), self.sums.vertices.len(), self.weights.len())
    }

    pub fn save(&self, saver: &mut Saver) -> io::Result<()> {
        saver.list(&self.pairs)?;
        saver.record(self.stand_ins)?;
        saver.record(self.drawn)?;
        saver.list(&self.sums.vertices)?;
        saver.list(&self.sums.edges)?;
        saver.list(&self.weights)?;
        saver.record(self.drift)
    }

    pub fn load(loader: &mut Loader) -> io::Result<Self> {
        Ok(Self {
            pairs: loader.list()?,
            stand_ins: loader.record()?,
            drawn: loader.record()?,
            sums: Sums { vertices: loader.list()?, edges: loader.list()?, edge_squares: Vec::new() },
            weights: loader.list()?,
            drift: loader.record()?,
        })
    }
}
