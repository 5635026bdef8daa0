//! The best vertices and edges: how they are picked, and how they lie in the view.
//!
//! One table of one cell's view holds each ranking, word after word. The vertex of rank r (from 0) is at id 2r and its score at
//! 2r + 1, so a scan of the first 2k ids reads the top k in order. An edge takes three ids.

use std::cmp::Ordering;
use std::collections::BinaryHeap;

use bytemuck::{Pod, Zeroable};
use roundhouse_model::CellId;
use roundhouse_rounds::{Change, Key, View};

/// The cell whose view has the ranking.
pub const RANKING_CELL: CellId = CellId(0);
/// The table of that view for vertices.
pub const RANKING_TABLE: u8 = 0;
/// How many vertices or edges a ranking has at most. Scores of zero are left out.
pub const RANKS_MAX: usize = 10_000;

/// So many of a score's last bits are left by the order in which it was added up, and not by the graph.
const NOISY_BITS: u32 = 10;

/// A vertex or an edge, with its score. The better of two has the higher score, or else the lower ids.
pub trait Rank: Pod + Send {
    /// The table that has their ranking.
    const TABLE: u8;
    /// How many of its entries one takes.
    const ENTRIES: usize = size_of::<Self>() / size_of::<u64>();

    /// Its score and its ids.
    fn parts(&self) -> (f64, [u64; 2]);

    /// The same with another score.
    #[must_use]
    fn with_score(self, score: f64) -> Self;

    /// Reads the values of the ranking's table, from its first id on.
    fn from_view(values: &[u64]) -> impl Iterator<Item = Self> {
        values.chunks_exact(Self::ENTRIES).map(|words| bytemuck::cast_slice(words)[0])
    }
}

/// A vertex with its score.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub struct Ranked {
    /// The user's id.
    pub vertex: u64,
    /// Its betweenness, as a share of all ordered pairs.
    pub score: f64,
}

impl Rank for Ranked {
    const TABLE: u8 = RANKING_TABLE;

    fn parts(&self) -> (f64, [u64; 2]) {
        (self.score, [self.vertex; 2])
    }

    fn with_score(self, score: f64) -> Self {
        Self { score, ..self }
    }
}

/// An edge with its score.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub struct RankedEdge {
    /// Its `src` and its `dst`. Unless it is directed, the lower id comes first.
    pub ends: [u64; 2],
    /// Its betweenness, as a share of all ordered pairs, those of its own ends included.
    pub score: f64,
}

impl Rank for RankedEdge {
    const TABLE: u8 = 1;

    fn parts(&self) -> (f64, [u64; 2]) {
        (self.score, self.ends)
    }

    fn with_score(self, score: f64) -> Self {
        Self { score, ..self }
    }
}

/// The better of two is the lesser.
#[derive(Clone, Copy)]
struct ByRank<T>(T);

impl<T: Rank> Ord for ByRank<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        let [(score, ids), (other_score, other_ids)] = [self.0.parts(), other.0.parts()];
        other_score.total_cmp(&score).then(ids.cmp(&other_ids))
    }
}

impl<T: Rank> PartialOrd for ByRank<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T: Rank> PartialEq for ByRank<T> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl<T: Rank> Eq for ByRank<T> {}

/// The score that is published for an `estimate`, which may pass 1.
///
/// Sums that are equal on paper differ in their last bits. Dropping those lets such scores go by id.
pub(crate) fn rounded(estimate: f64) -> f64 {
    f64::from_bits((estimate.min(1.0).to_bits() + (1 << (NOISY_BITS - 1))) >> NOISY_BITS << NOISY_BITS)
}

/// The best vertices or edges that one cell has seen, and how many it keeps.
pub(crate) struct Best<T>(BinaryHeap<ByRank<T>>, usize);

impl<T: Rank> Best<T> {
    /// What picking takes among `count`.
    pub fn bytes(count: u64) -> usize {
        RANKS_MAX.min(count as usize) * size_of::<T>()
    }

    pub fn new(count: u64) -> Self {
        let len_max = RANKS_MAX.min(count as usize);
        Self(BinaryHeap::with_capacity(len_max), len_max)
    }

    /// Takes note of one that no cell has offered before.
    pub fn offer(&mut self, ranked: T) {
        let score = rounded(ranked.parts().0);
        if score <= 0.0 {
            return;
        }
        let ranked = ByRank(ranked.with_score(score));
        if self.0.len() < self.1 {
            self.0.push(ranked);
        } else if let Some(mut worst) = self.0.peek_mut().filter(|worst| ranked < **worst) {
            *worst = ranked;
        }
    }

    pub fn score_max(&self) -> f64 {
        self.0.iter().map(|ranked| ranked.0.parts().0).fold(0.0, f64::max)
    }

    /// Takes out those that the cell `me` has to send to the ranking's cell.
    pub fn take_for_sending(&mut self, me: usize) -> impl Iterator<Item = T> + use<T> {
        let sent = if me == RANKING_CELL.index() { BinaryHeap::new() } else { std::mem::take(&mut self.0) };
        sent.into_iter().map(|ranked| ranked.0)
    }

    /// The best first.
    pub fn into_ranking(self) -> Vec<T> {
        let mut ranking = self.0.into_sorted_vec();
        // Two equal sums can lie on both sides of the point where rounding turns, so the nearest neighbours are equal too.
        let bits = |ranked: &ByRank<T>| ranked.0.parts().0.to_bits();
        for equals in ranking.chunk_by_mut(|a, b| bits(a) - bits(b) <= 2 << NOISY_BITS) {
            let score = equals[0].0.parts().0;
            equals.iter_mut().for_each(|ranked| ranked.0 = ranked.0.with_score(score));
            equals.sort_unstable();
        }
        ranking.shrink_to_fit();
        ranking.into_iter().map(|ranked| ranked.0).collect()
    }
}

/// Records the change from one ranking to the next.
pub(crate) fn publish<T: Rank>(old: &[T], new: &[T], view: &mut dyn View) {
    let [old, new]: [&[u64]; 2] = [old, new].map(bytemuck::cast_slice);
    for id in (0..old.len().max(new.len())).filter(|&id| old.get(id) != new.get(id)) {
        let key = Key::first(T::TABLE, id as u64);
        view.record(Change { key, old: old.get(id).copied(), new: new.get(id).copied() });
    }
}
