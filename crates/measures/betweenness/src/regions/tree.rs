//! The nested regions of one cell. Each is contracted from the outputs of its parts, and only when one has changed.
//!
//! Keeping them all takes more memory than the graph does. A cell that is short of room *spills* instead: it writes each
//! region's tape to the disk, frees each output once the region around it is made, and starts afresh in every job. A leaf's
//! tape is followed by the ends of its edges, as the graph's copy is not in memory when their flows come back.

use std::io;
use std::ops::Range;

use roundhouse_rounds::{Loader, Saver, Scratch};

use super::contraction::Contraction;
use super::eliminate::Standing;
use super::shortcut::Shortcut;
use crate::flow::Flow;
use crate::paged::{Result, Spill};
use crate::way::Ways;

/// A region has up to two parts. With four, a small batch redoes a quarter more, as the top regions are larger.
pub(super) struct Tree {
    /// The leaves come first, and the last level is the whole cell.
    levels: Vec<Vec<Node>>,
    /// If it spills.
    tapes: Option<Spill>,
}

/// A vertex, or an edge by its ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Passed {
    Vertex(u64),
    Edge([u64; 2]),
}

/// What is left for one contraction of a tree, and what it has taken.
struct Progress<'a> {
    ways: Ways,
    scratch: &'a dyn Scratch,
    free_bytes: usize,
    work: u64,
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
    pub fn new(leaf_count: usize, tapes: Option<Spill>) -> Self {
        let counts = std::iter::successors(Some(leaf_count), |&count| (count > 1).then(|| count.div_ceil(2)));
        Self { levels: counts.map(|count| vec![Node::default(); count]).collect(), tapes }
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
        let nodes = self.levels.iter().flatten().map(|node| size_of::<Node>() + node.contraction.bytes());
        nodes.chain(self.tapes.as_ref().map(|_| Spill::BYTES)).sum()
    }

    /// What [`Tree::expand`] takes.
    pub fn expansion_bytes(&self) -> usize {
        self.levels.iter().fold(0, |below_bytes, nodes| {
            let needs = nodes.iter().map(|node| node.contraction.expansion_bytes());
            needs.map(|[own_bytes, input_bytes]| input_bytes + own_bytes.max(below_bytes)).max().unwrap_or(0)
        })
    }

    fn region(&self, level: usize, index: usize) -> &Contraction {
        &self.levels[level][index].contraction
    }

    fn parts(&self, level: usize, index: usize) -> Range<usize> {
        if level == 0 { 0..0 } else { 2 * index..self.levels[level - 1].len().min(2 * index + 2) }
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
        ways: Ways,
        bytes_max: usize,
        scratch: &dyn Scratch,
    ) -> Option<u64> {
        let mut progress = Progress { ways, scratch, free_bytes: bytes_max.checked_sub(self.bytes())?, work: 0 };
        self.update(self.levels.len() - 1, 0, &edges_of, &standing, &mut progress).map(|_| progress.work)
    }

    /// Brings one region and its parts up to date, and returns whether its output has changed.
    fn update<I: Iterator<Item = Shortcut>>(
        &mut self,
        level: usize,
        index: usize,
        edges_of: &impl Fn(usize) -> I,
        standing: &impl Fn(u64, u8) -> Standing,
        progress: &mut Progress,
    ) -> Option<bool> {
        for part in self.parts(level, index) {
            if self.update(level - 1, part, edges_of, standing, progress)? {
                self.levels[level][index].is_current = false;
            }
        }
        if self.levels[level][index].is_current {
            return Some(false);
        }
        progress.scratch.ensure_wanted().ok()?;
        let old = std::mem::take(&mut self.levels[level][index].contraction);
        progress.free_bytes += old.bytes() - size_of_val(&old.output[..]);
        let old_output = old.into_output();
        let own = (level == 0).then_some(index).into_iter().flat_map(edges_of);
        let count =
            own.count() + self.parts(level, index).map(|part| self.region(level - 1, part).output.len()).sum::<usize>();
        let mut input = (Contraction::bytes_min(count) <= progress.free_bytes).then(|| Vec::with_capacity(count))?;
        input.extend((level == 0).then_some(index).into_iter().flat_map(edges_of));
        for part in self.parts(level, index) {
            let output = &mut self.levels[level - 1][part].contraction.output;
            input.extend_from_slice(output);
            if self.tapes.is_some() {
                progress.free_bytes += size_of_val(&std::mem::take(output)[..]);
            }
        }
        let (mut contraction, work) =
            Contraction::new(input, |id| standing(id, level as u8), progress.ways, progress.free_bytes);
        match &mut self.tapes {
            // If the disk fails, this step is thrown away whatever it returns.
            Some(tapes) => {
                contraction.spill(tapes).ok()?;
                let mut fed = (level == 0).then_some(index).into_iter().flat_map(edges_of);
                fed.try_for_each(|edge| tapes.append(&[edge.ends]).map(drop)).ok()?;
            }
            // Spilling is better than leaving a region as it is.
            None if work == 0 && count > 0 => return None,
            None => {}
        }
        progress.free_bytes = progress.free_bytes.checked_sub(contraction.bytes())? + size_of_val(&old_output[..]);
        progress.work += work;
        let has_changed = contraction.output != old_output;
        self.levels[level][index] = Node { contraction, is_current: true };
        Some(has_changed)
    }

    /// Given the flows on [`Tree::output`], credits each eliminated vertex that they reach once, and each edge.
    pub fn expand<I: Iterator<Item = [u64; 2]>>(
        &mut self,
        flows: &[Flow],
        ends_of: impl Fn(usize) -> I,
        credit: &mut impl FnMut(Passed, &Flow),
    ) -> Result<()> {
        self.expand_region(self.levels.len() - 1, 0, flows, &ends_of, credit)
    }

    fn expand_region<I: Iterator<Item = [u64; 2]>>(
        &mut self,
        level: usize,
        index: usize,
        flows: &[Flow],
        ends_of: &impl Fn(usize) -> I,
        credit: &mut impl FnMut(Passed, &Flow),
    ) -> Result<()> {
        let of_vertex = &mut |vertex, flow: &Flow| credit(Passed::Vertex(vertex), flow);
        let region = &self.levels[level][index].contraction;
        let input_flows = match &mut self.tapes {
            Some(tapes) => region.restored(tapes)?.expand(flows, of_vertex),
            None => region.expand(flows, of_vertex),
        };
        match &mut self.tapes {
            _ if level > 0 => {}
            Some(tapes) => {
                for (at, flow) in (region.spilled_end()..).step_by(size_of::<[u64; 2]>()).zip(&input_flows) {
                    credit(Passed::Edge(tapes.record(at)?), flow);
                }
            }
            None => ends_of(index).zip(&input_flows).for_each(|(ends, flow)| credit(Passed::Edge(ends), flow)),
        }
        let mut rest = &input_flows[..];
        self.parts(level, index).try_for_each(|part| {
            let own = rest.split_off(..self.region(level - 1, part).output_count()).expect("each input has a flow");
            self.expand_region(level - 1, part, own, ends_of, credit)
        })
    }

    pub fn save(&self, saver: &mut Saver) -> io::Result<()> {
        self.levels.iter().flatten().try_for_each(|node| {
            saver.record(u8::from(node.is_current))?;
            node.contraction.save(saver)
        })
    }

    pub fn load(leaf_count: usize, loader: &mut Loader) -> io::Result<Self> {
        let mut tree = Self::new(leaf_count, None);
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
        let (mut tree, mut versions) = (Tree::new(leaf_count, None), vec![0; leaf_count]);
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
            tree.contract(edges_of, standing, Ways::Undirected, 1 << 20, &roundhouse_rounds::MemoryScratch).unwrap();
            assert_eq!(tree.output().len(), 1);

            let mut shares = BTreeMap::new();
            let one_pair = Flow { pairs: 1.0, ..Flow::default() };
            let ends_of = |leaf| edges_of(leaf).map(|edge| edge.ends);
            tree.expand(&[one_pair], ends_of, &mut |passed, flow| assert_eq!(shares.insert(passed, flow.pairs), None))
                .unwrap();
            let insert =
                |Shortcut { ends, length, .. }| Update { weight: length as u32, ..Update::insert(ends[0], ends[1]) };
            for (vertex, share) in true_shares((0..leaf_count).flat_map(edges_of).map(insert)) {
                let of_edges =
                    shares.iter().filter(|(it, _)| matches!(it, Passed::Edge(ends) if ends.contains(&vertex)));
                let found = [*shares.get(&Passed::Vertex(vertex)).unwrap_or(&0.0), of_edges.map(|it| it.1 / 2.0).sum()];
                assert!(found.iter().all(|found| (found - share).abs() < 1e-5), "job {job}, vertex {vertex}");
            }
        }
    }
}
