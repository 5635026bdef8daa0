//! The nested regions of one cell. Each is contracted from the outputs of its parts, and only when one has changed.

use std::io;
use std::ops::Range;

use roundhouse_rounds::{Loader, Saver};

use super::contraction::{Contraction, Shortcut};
use super::eliminate::Standing;
use crate::flow::Flow;

/// A region has up to two parts. With four, a small batch redoes a quarter more, as the top regions are larger.
pub(super) struct Tree {
    /// The leaves come first, and the last level is the whole cell.
    levels: Vec<Vec<Node>>,
}

#[derive(Clone, Default)]
struct Node {
    contraction: Contraction,
    /// Whether nothing that it was made from has changed since.
    is_current: bool,
}

/// The lowest level on which two leaves are in one region.
pub(super) fn common_level(leaf: usize, other: usize) -> u8 {
    (usize::BITS - (leaf ^ other).leading_zeros()) as u8
}

impl Tree {
    pub fn new(leaf_count: usize) -> Self {
        let counts = std::iter::successors(Some(leaf_count), |&count| (count > 1).then(|| count.div_ceil(2)));
        Self { levels: counts.map(|count| vec![Node::default(); count]).collect() }
    }

    /// Notes that an edge of `leaf` has changed. The regions around it are done again only if its output changes.
    pub fn touch_edge(&mut self, leaf: usize) {
        self.levels[0][leaf].is_current = false;
    }

    /// Notes that a vertex of `leaf` may have become free, or ceased to be, on any level.
    pub fn touch_vertex(&mut self, leaf: usize) {
        self.levels.iter_mut().zip(0..).for_each(|(nodes, level)| nodes[leaf >> level].is_current = false);
    }

    pub fn bytes(&self) -> usize {
        self.levels.iter().flatten().map(|node| size_of::<Node>() + node.contraction.bytes()).sum()
    }

    /// What [`Tree::expand`] takes.
    pub fn expansion_bytes(&self) -> usize {
        self.levels.iter().fold(0, |below_bytes, nodes| {
            let needs = nodes.iter().map(|node| node.contraction.expansion_bytes());
            needs.map(|[own_bytes, input_bytes]| input_bytes + own_bytes.max(below_bytes)).max().unwrap_or(0)
        })
    }

    /// What [`Tree::shed`] frees.
    pub fn cached_bytes(&self) -> usize {
        let inner = self.levels.iter().flatten().rev().skip(1);
        inner.map(|node| size_of_val(&node.contraction.output[..])).sum()
    }

    /// Frees what only spares the next job some work. After [`Tree::expand`], the tree must be made anew.
    pub fn shed(&mut self) {
        self.levels.iter_mut().flatten().rev().skip(1).for_each(|node| node.contraction.shed());
    }

    fn region(&self, level: usize, index: usize) -> &Contraction {
        &self.levels[level][index].contraction
    }

    fn parts(&self, level: usize, index: usize) -> Range<usize> {
        2 * index..self.levels[level - 1].len().min(2 * index + 2)
    }

    /// What is left of the whole cell.
    pub fn output(&self) -> &[Shortcut] {
        &self.region(self.levels.len() - 1, 0).output
    }

    /// Contracts the regions that were touched, and returns the work that it took. `None` if it would pass `bytes_max`.
    pub fn contract<I: Iterator<Item = Shortcut>>(
        &mut self,
        edges_of: impl Fn(usize) -> I,
        standing: impl Fn(u64, u8) -> Standing,
        bytes_max: usize,
    ) -> Option<u64> {
        let (mut free_bytes, mut work) = (bytes_max.checked_sub(self.bytes())?, 0);
        for level in 0..self.levels.len() {
            for index in 0..self.levels[level].len() {
                if self.levels[level][index].is_current {
                    continue;
                }
                let old = std::mem::take(&mut self.levels[level][index].contraction);
                free_bytes += old.bytes() - size_of_val(&old.output[..]);
                let old_output = old.into_output();
                let fits = |count: usize| (Contraction::bytes_min(count) <= free_bytes).then_some(count);
                let input = if level == 0 {
                    let mut input = Vec::with_capacity(fits(edges_of(index).count())?);
                    input.extend(edges_of(index));
                    input
                } else {
                    let parts = self.parts(level, index).map(|part| &self.region(level - 1, part).output[..]);
                    fits(parts.clone().map(<[_]>::len).sum())?;
                    parts.collect::<Vec<_>>().concat()
                };
                let (contraction, done) =
                    Contraction::new(input, |id| standing(id, level as u8), level == 0, free_bytes);
                free_bytes = free_bytes.checked_sub(contraction.bytes())? + size_of_val(&old_output[..]);
                work += done;
                if let Some(above) = self.levels.get_mut(level + 1).filter(|_| contraction.output != old_output) {
                    above[index / 2].is_current = false;
                }
                self.levels[level][index] = Node { contraction, is_current: true };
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
            let own = rest.split_off(..self.region(level - 1, part).output_count()).expect("each input has a flow");
            self.expand_region(level - 1, part, own, credit);
        }
    }

    pub fn save(&self, saver: &mut Saver) -> io::Result<()> {
        self.levels.iter().flatten().try_for_each(|node| {
            saver.record(u8::from(node.is_current))?;
            node.contraction.save(saver)
        })
    }

    pub fn load(leaf_count: usize, loader: &mut Loader) -> io::Result<Self> {
        let mut tree = Self::new(leaf_count);
        for node in tree.levels.iter_mut().flatten() {
            *node = Node { is_current: loader.record::<u8>()? == 1, contraction: Contraction::load(loader)? };
        }
        Ok(tree)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use roundhouse_model::{Coin, Update};
    use roundhouse_workload::reference::Network;

    use super::*;

    const RUNGS: u64 = 41;
    const ENDS: [u64; 2] = [0, 2 * RUNGS - 1];

    /// The share of the shortest paths between the ends that passes each vertex. It is what one more target beyond the
    /// far end adds to the paths from the near one.
    fn true_shares(edges: impl Iterator<Item = Update>) -> BTreeMap<u64, f64> {
        let mut network = Network::default();
        network.extend(edges);
        let before = network.betweenness_from(&ENDS[..1]);
        network.extend([Update::insert(ENDS[1], u64::MAX)]);
        let (after, count) = (network.betweenness_from(&ENDS[..1]), before.len() as f64);
        let inner = before.into_iter().filter(|(vertex, _)| !ENDS.contains(vertex));
        inner.map(|(vertex, before)| (vertex, after[&vertex] * count - before * (count - 1.0))).collect()
    }

    /// A ladder with crosses and many ties, cut into leaves of two rungs, and changed again and again.
    #[test]
    fn flow_comes_back_through_the_levels_as_the_paths_share_it() {
        let leaf_count = RUNGS as usize / 2;
        let (mut tree, mut versions) = (Tree::new(leaf_count), vec![0; leaf_count]);
        for job in 0..60 {
            let touched = Coin::new(job).below(0, leaf_count as u64) as usize;
            versions[touched] = job;
            tree.touch_edge(touched);
            let edges_of = |leaf: usize| {
                let (coin, first) = (Coin::new(versions[leaf]), 4 * leaf as u64);
                let steps = [(0, 1), (0, 2), (1, 3), (0, 3), (2, 3), (2, 4), (3, 5), (3, 4), (4, 5)];
                let edge =
                    |(a, b)| Shortcut::of_edge(first + a, first + b, 1 + coin.below((first + a) * 8 + b, 2) as u32);
                // The last rung is the first of the next leaf.
                steps.map(edge).into_iter().take(if leaf + 1 == leaf_count { 9 } else { 8 })
            };
            let standing = |id: u64, level| {
                let leaves = [id.saturating_sub(2) / 4, id / 4].map(|leaf| (leaf as usize).min(leaf_count - 1));
                let is_free = !ENDS.contains(&id) && common_level(leaves[0], leaves[1]) <= level;
                if is_free { Standing::Untried } else { Standing::Kept }
            };
            tree.contract(edges_of, standing, 1 << 20).unwrap();
            assert_eq!(tree.output().len(), 1);

            let mut shares = BTreeMap::new();
            let one_pair = Flow { pairs: 1.0, ..Flow::default() };
            tree.expand(&[one_pair], &mut |vertex, flow| assert_eq!(shares.insert(vertex, flow.pairs), None));
            let insert =
                |Shortcut { ends, length, .. }| Update { weight: length as u32, ..Update::insert(ends[0], ends[1]) };
            for (vertex, share) in true_shares((0..leaf_count).flat_map(edges_of).map(insert)) {
                assert!((shares.get(&vertex).unwrap_or(&0.0) - share).abs() < 1e-5, "job {job}, vertex {vertex}");
            }
        }
    }
}
