//! The nested regions of one cell. Each is contracted from the outputs of its parts, and only when one has changed.

use std::io::{self, Read, Write};
use std::ops::Range;

use super::contraction::{Contraction, Shortcut};
use crate::flow::Flow;

/// A region has up to 2^3 parts.
const FAN_BITS: usize = 3;

pub(super) struct Tree {
    /// The leaves come first, and the last level is the whole cell. `None` is a region that has to be done again.
    levels: Vec<Vec<Option<Contraction>>>,
}

/// The lowest level on which two leaves are in one region.
pub(super) fn common_level(leaf: usize, other: usize) -> u8 {
    ((usize::BITS - (leaf ^ other).leading_zeros()) as usize).div_ceil(FAN_BITS) as u8
}

impl Tree {
    pub fn new(leaf_count: usize) -> Self {
        let counts =
            std::iter::successors(Some(leaf_count), |&count| (count > 1).then(|| count.div_ceil(1 << FAN_BITS)));
        Self { levels: counts.map(|count| vec![None; count]).collect() }
    }

    /// Forgets the contraction of a leaf, and those of the regions around it.
    pub fn touch(&mut self, leaf: usize) {
        self.levels.iter_mut().enumerate().for_each(|(level, regions)| regions[leaf >> (FAN_BITS * level)] = None);
    }

    pub fn bytes(&self) -> usize {
        let bytes = |region: &Option<Contraction>| size_of_val(region) + region.as_ref().map_or(0, Contraction::bytes);
        self.levels.iter().flatten().map(bytes).sum()
    }

    /// What [`Tree::expand`] takes.
    pub fn expansion_bytes(&self) -> usize {
        let most =
            |regions: &Vec<Option<Contraction>>| regions.iter().flatten().map(Contraction::expansion_bytes).max();
        self.levels.iter().filter_map(most).sum()
    }

    fn region(&self, level: usize, index: usize) -> &Contraction {
        self.levels[level][index].as_ref().expect("regions are contracted from the leaves up, before any is read")
    }

    fn parts(&self, level: usize, index: usize) -> Range<usize> {
        index << FAN_BITS..self.levels[level - 1].len().min((index + 1) << FAN_BITS)
    }

    /// What is left of the whole cell.
    pub fn output(&self) -> &[Shortcut] {
        &self.region(self.levels.len() - 1, 0).output
    }

    /// Contracts the regions that were touched, and returns the work that it took. `None` if it would pass `bytes_max`.
    pub fn contract<I: ExactSizeIterator<Item = Shortcut>>(
        &mut self,
        edges_of: impl Fn(usize) -> I,
        is_free: impl Fn(u64, u8) -> bool,
        bytes_max: usize,
    ) -> Option<u64> {
        let (mut free_bytes, mut work) = (bytes_max.checked_sub(self.bytes())?, 0);
        for level in 0..self.levels.len() {
            for index in 0..self.levels[level].len() {
                if self.levels[level][index].is_some() {
                    continue;
                }
                let fits = |count: usize| (Contraction::bytes_min(count) <= free_bytes).then_some(count);
                let input = if level == 0 {
                    fits(edges_of(index).len())?;
                    edges_of(index).collect()
                } else {
                    let parts = self.parts(level, index).map(|part| &self.region(level - 1, part).output[..]);
                    fits(parts.clone().map(<[_]>::len).sum())?;
                    parts.collect::<Vec<_>>().concat()
                };
                let (region, done) = Contraction::new(input, |id| is_free(id, level as u8), level == 0, free_bytes);
                (free_bytes, work) = (free_bytes.checked_sub(region.bytes())?, work + done);
                self.levels[level][index] = Some(region);
            }
        }
        Some(work)
    }

    /// Given the flows on [`Tree::output`], credits each eliminated vertex that they reach once.
    pub fn expand(&self, flows: &[Flow], credit: &mut impl FnMut(u64, &Flow)) {
        self.expand_region(self.levels.len() - 1, 0, flows, credit);
    }

    fn expand_region(&self, level: usize, index: usize, flows: &[Flow], credit: &mut impl FnMut(u64, &Flow)) {
        let input_flows = self.region(level, index).expand(flows, credit);
        let mut rest = &input_flows[..];
        for part in if level == 0 { 0..0 } else { self.parts(level, index) } {
            let own = rest.split_off(..self.region(level - 1, part).output.len()).expect("each input has a flow");
            self.expand_region(level - 1, part, own, credit);
        }
    }

    pub fn save(&self, out: &mut dyn Write) -> io::Result<()> {
        let mut regions = self.levels.iter().flatten();
        regions.try_for_each(|region| region.as_ref().expect("between jobs all regions are contracted").save(out))
    }

    pub fn load(leaf_count: usize, saved: &mut dyn Read) -> io::Result<Self> {
        let mut tree = Self::new(leaf_count);
        for region in tree.levels.iter_mut().flatten() {
            *region = Some(Contraction::load(saved)?);
        }
        Ok(tree)
    }
}
