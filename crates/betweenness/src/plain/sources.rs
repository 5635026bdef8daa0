//! Brandes's algorithm (2001): the shortest paths from one source to all targets, on a [`Reduced`] graph.
//!
//! A vertex near a source lies on a large share of its paths, so a small sample would rank the sources' neighbours first.
//! Hence *scaling* (Geisberger, Sanders, Schultes 2008): a path counts twice for a vertex at its far end, and not at all
//! at its near end. The path back makes up the difference, so the mean is unchanged. They scale linearly, or by a step
//! in the middle, which does not add up over tied paths. We use the cubic between the two, which does.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use bytemuck::{Pod, Zeroable};

use super::lists::Hop;
use super::moments::Moments;
use super::reduced::{FRINGE_DEGREE_MAX, Reduced};
use crate::count::Count;
use crate::paged::{Access, Lease, Memory, Paged, Result};

/// How much a path counts for a vertex on it.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Scaling {
    /// Once. It rounds less, which lets equal scores come out equal.
    Even,
    /// 6x² − 4x³ times, if the vertex is a share x of the way along.
    Cubic,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed(4))]
struct Label {
    /// One more than the distance, so that zero can stand for a vertex that has not been reached.
    reach: u64,
    paths: Count,
    /// The sums of x² and of x³ over the targets beyond it, each by the share of its paths that pass here.
    beyond: [f64; 2],
}

impl Scaling {
    /// The largest share that one source can give a vertex: all its paths end just beyond it, and count twice.
    pub const SHARE_MAX: f64 = 2.0;

    /// Adds to `near` what lies beyond it by way of `far`, which is next after it on some shortest paths.
    #[inline(always)]
    fn pass_back(self, far: Label, near: &mut Label) {
        let (share, [squares, cubes]) = (near.paths.share_of(far.paths), far.beyond);
        let x = if self == Self::Even { 1.0 } else { (near.reach - 1) as i64 as f64 / (far.reach - 1) as i64 as f64 };
        let (part, [own_squares, own_cubes]) = (share * x * x, near.beyond);
        near.beyond = [own_squares + part * (1.0 + squares), own_cubes + part * x * (1.0 + cubes)];
    }

    fn targets(self, Label { beyond: [squares, cubes], .. }: Label) -> f64 {
        if self == Self::Even { squares } else { 6.0 * squares - 4.0 * cubes }
    }
}

impl Label {
    /// Takes note of `paths` with that `reach`, and returns whether they are shorter than any before.
    #[inline(always)]
    fn offer(&mut self, reach: u64, paths: Count) -> bool {
        let is_shorter = reach <= self.reach.wrapping_sub(1);
        if reach == self.reach {
            self.paths += paths;
        } else if is_shorter {
            (self.reach, self.paths) = (reach, paths);
        }
        is_shorter
    }
}

/// The lists of a search, kept from one source to the next.
pub(super) struct Search {
    graph: Reduced,
    labels: Paged<Label>,
    settled: Paged<u32>,
    queue: Queue,
    memory: Memory,
    /// For each vertex, the shares of all sources so far.
    pub moments: Paged<Moments>,
}

impl Search {
    /// Takes all the `memory` that is of use to it, for the arrays that gain most first.
    pub fn new(mut graph: Reduced, memory: &Memory) -> Result<Self> {
        graph.fringe.refit(10)?;
        graph.kept.refit(20)?;
        let labels = Paged::new(graph.kept.count(), Access::Random, memory, 80)?;
        let queue = Queue::new(graph.kept.count(), memory);
        graph.kept.refit(90)?;
        let settled = Paged::new(graph.kept.count(), Access::Sequential, memory, 50)?;
        let moments = Paged::new(graph.vertex_count(), Access::Sequential, memory, 80)?;
        graph.fringe.refit(100)?;
        Ok(Self { graph, labels, settled, queue, memory: memory.clone(), moments })
    }

    /// Notes for each vertex its share of the paths from `source` to all others.
    pub fn run(&mut self, source: u32, scaling: Scaling) -> Result<()> {
        self.memory.ensure_wanted()?;
        let settled_count = self.descend(source)?;
        let Self { graph, labels, settled, moments, .. } = self;
        let (kept_count, target_share) = (graph.kept.count(), 1.0 / (moments.len() - 1) as f64);
        let mut credit = |vertex: usize, label: Label| match scaling.targets(label) {
            targets if targets > 0.0 && vertex != source as usize => {
                moments.get_mut(vertex).map(|moments| moments.note(targets * target_share))
            }
            _ => Ok(()),
        };
        let mut buffer = [Hop::zeroed(); FRINGE_DEGREE_MAX];
        for vertex in (0..graph.fringe.count()).filter(|vertex| kept_count + vertex != source as usize) {
            let hops = graph.fringe.short(vertex as u32, &mut buffer)?.expect("its degree is low");
            let far = label_between(hops, labels)?;
            for hop in hops.iter().filter(|_| far.reach > 0) {
                if labels.get(hop.to as usize)?.reach + u64::from(hop.weight) == far.reach {
                    scaling.pass_back(far, labels.get_mut(hop.to as usize)?);
                }
            }
        }
        for at in (0..settled_count).rev() {
            let vertex = *settled.get(at)?;
            let mut near = *labels.get(vertex as usize)?;
            graph.kept.for_each(vertex, |hop| look_beyond(&mut near, hop, labels, scaling))?;
            *labels.get_mut(vertex as usize)? = near;
        }
        (0..kept_count).try_for_each(|vertex| credit(vertex, *labels.get(vertex)?))?;
        for vertex in 0..graph.inner_fringe {
            let hops = graph.fringe.short(vertex as u32, &mut buffer)?.expect("its degree is low");
            let mut near = label_between(hops, labels)?;
            hops.iter().try_for_each(|&hop| look_beyond(&mut near, hop, labels, scaling))?;
            credit(kept_count + vertex, near)?;
        }
        Ok(())
    }

    /// Dijkstra's algorithm, counting paths. Returns how many vertices it has settled.
    fn descend(&mut self, source: u32) -> Result<usize> {
        let Self { graph, labels, settled, queue, .. } = self;
        labels.clear();
        let (start, mut count) = (Label { reach: 1, paths: Count::ONE, beyond: [0.0; 2] }, 0);
        match source.checked_sub(graph.kept.count() as u32) {
            Some(vertex) => graph.fringe.for_each(vertex, |hop| relax(start, hop, labels, queue))?,
            None => relax(start, Hop { weight: 0, to: source }, labels, queue)?,
        }
        while let Some((vertex, label)) = queue.pop(labels)? {
            (*settled.get_mut(count)?, count) = (vertex, count + 1);
            graph.kept.for_each(vertex, |hop| relax(label, hop, labels, queue))?;
        }
        Ok(count)
    }
}

#[inline(always)]
fn relax(from: Label, hop: Hop, labels: &mut Paged<Label>, queue: &mut Queue) -> Result<()> {
    let reach = from.reach + u64::from(hop.weight);
    // Looking first leaves most pages clean.
    if reach - 1 <= labels.get(hop.to as usize)?.reach.wrapping_sub(1)
        && labels.get_mut(hop.to as usize)?.offer(reach, from.paths)
    {
        queue.push(reach, hop.to);
    }
    Ok(())
}

#[inline(always)]
fn look_beyond(near: &mut Label, hop: Hop, labels: &mut Paged<Label>, scaling: Scaling) -> Result<()> {
    let far = labels.get(hop.to as usize)?;
    if far.reach == near.reach + u64::from(hop.weight) {
        scaling.pass_back(*far, near);
    }
    Ok(())
}

/// The label of a vertex of the fringe, which has these `hops`.
#[inline(always)]
fn label_between(hops: &[Hop], labels: &mut Paged<Label>) -> Result<Label> {
    let mut label = Label::zeroed();
    for hop in hops {
        let Label { reach, paths, .. } = *labels.get(hop.to as usize)?;
        if reach > 0 {
            label.offer(reach + u64::from(hop.weight), paths);
        }
    }
    Ok(label)
}

/// A heap of bounded size. When it is full it forgets its far half, which can be found again among the labels.
struct Queue {
    /// The reach of a vertex, and then its number. An entry is stale if the label has since found a shorter way.
    heap: BinaryHeap<Reverse<u128>>,
    /// All entries from this one up are forgotten.
    horizon: u128,
    _lease: Lease,
}

impl Queue {
    fn new(vertex_count: usize, memory: &Memory) -> Self {
        let lease = memory.lease(vertex_count.min(1 << 17) * size_of::<u128>(), 30);
        let heap = BinaryHeap::with_capacity((lease.bytes / size_of::<u128>()).max(256));
        Self { heap, horizon: u128::MAX, _lease: lease }
    }

    fn entry(reach: u64, vertex: u32) -> u128 {
        u128::from(reach) << 64 | u128::from(vertex)
    }

    #[inline]
    fn push(&mut self, reach: u64, vertex: u32) {
        if self.heap.len() == self.heap.capacity() {
            let (half, mut entries) = (self.heap.len() / 2, std::mem::take(&mut self.heap).into_vec());
            self.horizon = entries.select_nth_unstable_by_key(half, |entry| entry.0).1.0;
            entries.truncate(half);
            self.heap = entries.into();
        }
        if Self::entry(reach, vertex) < self.horizon {
            self.heap.push(Reverse(Self::entry(reach, vertex)));
        }
    }

    #[inline]
    fn pop(&mut self, labels: &mut Paged<Label>) -> Result<Option<(u32, Label)>> {
        loop {
            while let Some(Reverse(entry)) = self.heap.pop() {
                let label = *labels.get(entry as u32 as usize)?;
                if label.reach == (entry >> 64) as u64 {
                    return Ok(Some((entry as u32, label)));
                }
            }
            let forgotten = std::mem::replace(&mut self.horizon, u128::MAX);
            if forgotten == u128::MAX {
                return Ok(None);
            }
            for vertex in 0..labels.len() as u32 {
                let reach = labels.get(vertex as usize)?.reach;
                if Self::entry(reach, vertex) >= forgotten {
                    self.push(reach, vertex);
                }
            }
        }
    }
}
