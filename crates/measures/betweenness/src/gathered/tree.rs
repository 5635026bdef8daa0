//! The shortest paths from one source of the core after another, mostly without a queue.
//!
//! Sources come along the order, so each is near the one before, and reaches the far vertices in nearly the same sequence.
//! So a search takes the vertices of a [`Sweep`] block by block. It crosses the edges that lead into the block, in one loop
//! without a branch, and then checks that none leads back to a shorter path. The few that do are followed by Dijkstra's
//! algorithm, among the blocks so far. That also does all the work near the source, and wherever the sweep is of no use.

use std::hint::select_unpredictable;

use super::graph::Lists;
use super::sweep::{Edge, Sweep};
use crate::paged::Result;
use crate::queue::Queue;
use crate::way::Way;

/// Longer than any path, and short enough for an edge to be added.
const UNREACHED: u64 = 1 << 62;
/// The sweep is trusted from this many times the source's place in it.
const NEAR_FACTOR: usize = 2;
/// Distances are sorted by two digits of so many bits.
const DIGIT_BITS: u32 = 11;

/// The vertex before another on a shortest path, and the edge between them.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Parent(u64);

impl Parent {
    /// There are several, which are found by looking at the neighbours again.
    pub const TIED: Self = Self(u64::MAX);

    fn new(vertex: u32, edge: u32) -> Self {
        Self(u64::from(vertex) << 32 | u64::from(edge))
    }

    pub fn vertex(self) -> usize {
        (self.0 >> 32) as usize
    }

    pub fn edge(self) -> usize {
        self.0 as u32 as usize
    }
}

#[derive(Clone, Copy)]
struct Label {
    distance: u64,
    parent: Parent,
}

/// The label of a vertex whose block has just come, and of one whose block has yet to. No offer betters the second.
const BLANK: Label = Label { distance: UNREACHED, parent: Parent(0) };
const WAITING: Label = Label { distance: 0, ..BLANK };

impl Label {
    /// Takes a path that is no longer than its own. Returns whether that is shorter.
    #[inline(always)]
    fn offer(&mut self, distance: u64, parent: Parent) -> bool {
        let is_shorter = distance < self.distance;
        let otherwise = select_unpredictable(distance == self.distance, Parent::TIED, self.parent);
        *self =
            Self { distance: distance.min(self.distance), parent: select_unpredictable(is_shorter, parent, otherwise) };
        is_shorter
    }
}

pub(super) struct Tree {
    labels: Vec<Label>,
    /// All vertices by their distance from the source, and how many of them that reaches.
    sequence: Vec<u32>,
    reached_count: usize,
    queue: Queue,
    sweep: Sweep,
    /// How many vertices have gone through the queue since the sweep was laid out.
    queued_count: usize,
}

impl Tree {
    pub const VERTEX_BYTES: usize = size_of::<Label>() + size_of::<u32>() + Queue::VERTEX_BYTES + Sweep::VERTEX_BYTES;

    pub fn new(count: usize, sweep: Sweep) -> Self {
        Self {
            labels: vec![BLANK; count],
            sequence: vec![0; count],
            reached_count: 0,
            queue: Queue::new(count),
            sweep,
            queued_count: 0,
        }
    }

    /// The vertices that the source reaches, apart from itself, the nearest first.
    pub fn reached(&self) -> impl DoubleEndedIterator<Item = usize> {
        self.sequence[1..self.reached_count].iter().map(|&vertex| vertex as usize)
    }

    /// Whether `vertex` is one of those.
    pub fn has_reached(&self, vertex: usize) -> bool {
        (1..UNREACHED).contains(&self.labels[vertex].distance)
    }

    pub fn parent(&self, vertex: usize) -> Parent {
        self.labels[vertex].parent
    }

    /// Visits the one parent of `vertex`, or all that are tied.
    #[inline]
    pub fn for_parents(
        &self,
        lists: &mut Lists,
        way: Way,
        vertex: usize,
        mut visit: impl FnMut(Parent) -> Result<()>,
    ) -> Result<()> {
        match self.labels[vertex] {
            Label { parent: Parent::TIED, distance } => lists.for_each(vertex, way.opposite(), |hop| {
                let is_tight = self.labels[hop.to as usize].distance + hop.length == distance;
                if is_tight { visit(Parent::new(hop.to, hop.edge)) } else { Ok(()) }
            }),
            Label { parent, .. } => visit(parent),
        }
    }

    /// Makes it the tree of `source`. `buffer` has a place for each vertex.
    pub fn grow(&mut self, lists: &mut Lists, source: u32, way: Way, buffer: &mut [u64]) -> Result<()> {
        let blocks = self.sweep.block_count();
        let near_blocks =
            self.sweep.block_of(source, way).map_or(blocks, |block| blocks.min(NEAR_FACTOR * (block + 1)));
        if !self.search(lists, source, way, near_blocks)? {
            self.search(lists, source, way, blocks)?;
        }
        self.sort(buffer);
        // Laying out costs about half as much as having every vertex go through the queue.
        if self.queued_count >= self.labels.len() {
            self.queued_count = 0;
            self.sweep.lay_out(&self.sequence, lists, way, buffer)?;
        }
        Ok(())
    }

    /// Takes the first `near_blocks` at once, which have the source. Gives up if the others need too many corrections.
    fn search(&mut self, lists: &mut Lists, source: u32, way: Way, near_blocks: usize) -> Result<bool> {
        let Self { labels, queue, sweep, queued_count, .. } = self;
        let labels = &mut labels[..];
        labels.fill(if near_blocks < sweep.block_count() { WAITING } else { BLANK });
        (0..near_blocks).flat_map(|block| sweep.vertices(block)).for_each(|&vertex| labels[vertex as usize] = BLANK);
        labels[source as usize].distance = 0;
        queue.offer(source, 0);
        *queued_count += settle(labels, queue, lists, way)?;
        let queued_max = *queued_count + labels.len() / 2;
        for block in near_blocks..sweep.block_count() {
            sweep.vertices(block).iter().for_each(|&vertex| labels[vertex as usize] = BLANK);
            sweep.for_each(block, true, |Edge { near, far, number, length }| {
                labels[far as usize].offer(labels[near as usize].distance + length, Parent::new(near, number));
                Ok(())
            })?;
            sweep.for_each(block, false, |Edge { near, far, number, length }| {
                correct(labels, queue, near, labels[far as usize].distance + length, Parent::new(far, number));
                Ok(())
            })?;
            *queued_count += settle(labels, queue, lists, way)?;
            if *queued_count > queued_max {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// A radix sort by the first bits of the distances, which leaves few to be compared.
    fn sort(&mut self, buffer: &mut [u64]) {
        let Self { labels, sequence, reached_count, .. } = self;
        let reached = labels.iter().map(|label| label.distance).filter(|&distance| distance < UNREACHED);
        let farthest;
        (*reached_count, farthest) = reached.fold((0, 0), |(count, farthest), it| (count + 1, it.max(farthest)));
        let shift = (u64::BITS - farthest.leading_zeros()).saturating_sub(2 * DIGIT_BITS);
        let key = |label: &Label| (label.distance >> shift).min((1 << (2 * DIGIT_BITS)) - 1);
        let digit = |key: u64, which: u32| (key >> (which * DIGIT_BITS)) as usize % (1 << DIGIT_BITS);
        let [mut low, mut high] = [[0u32; 1 << DIGIT_BITS]; 2];
        for key in labels.iter().map(key) {
            low[digit(key, 0)] += 1;
            high[digit(key, 1)] += 1;
        }
        for counts in [&mut low, &mut high] {
            counts.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        }
        let take = |next: &mut u32| std::mem::replace(next, *next + 1) as usize;
        for (key, vertex) in labels.iter().map(key).zip(0..) {
            buffer[take(&mut low[digit(key, 0)])] = key << 32 | vertex;
        }
        buffer.iter().for_each(|&entry| sequence[take(&mut high[digit(entry >> 32, 1)])] = entry as u32);
        let label = |&vertex: &u32| &labels[vertex as usize];
        for equals in sequence.chunk_by_mut(|a, b| key(label(a)) == key(label(b))).filter(|equals| equals.len() > 1) {
            equals.sort_unstable_by_key(|vertex| (label(vertex).distance, *vertex));
        }
    }
}

/// Dijkstra's algorithm. Returns how many vertices it took out of the `queue`.
fn settle(labels: &mut [Label], queue: &mut Queue, lists: &mut Lists, way: Way) -> Result<usize> {
    let mut count = 0;
    while let Some((vertex, distance)) = queue.pop() {
        count += 1;
        lists.for_each(vertex as usize, way, |hop| {
            correct(labels, queue, hop.to, distance + hop.length, Parent::new(vertex, hop.edge));
            Ok(())
        })?;
    }
    Ok(count)
}

/// Offers a path to a `vertex` that may have handed its distance on already.
#[inline(always)]
fn correct(labels: &mut [Label], queue: &mut Queue, vertex: u32, distance: u64, parent: Parent) {
    let label = &mut labels[vertex as usize];
    if distance <= label.distance && label.offer(distance, parent) {
        queue.offer(vertex, distance);
    }
}
