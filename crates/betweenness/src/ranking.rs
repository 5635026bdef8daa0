//! The best vertices: how they are picked, and how they lie in the view.
//!
//! One table of one cell's view holds the ranking. The vertex of rank r (from 0) is at id 2r and its score at 2r + 1, so
//! a scan of the first 2k ids reads the top k in order.

use std::cmp::Ordering;
use std::collections::BinaryHeap;

use bytemuck::{Pod, Zeroable};
use roundhouse_model::CellId;
use roundhouse_rounds::{Change, Key, View};

use crate::link::Link;

/// The cell whose view has the ranking.
pub const RANKING_CELL: CellId = CellId(0);
/// The table of that view.
pub const RANKING_TABLE: u8 = 0;
/// How many vertices the ranking has at most. Scores of zero are left out.
pub const RANKS_MAX: usize = 10_000;
/// How many entries of the view one vertex takes.
pub const ENTRIES_PER_RANK: usize = 2;

/// So many of a score's last bits are left by the order in which it was added up, and not by the graph.
const NOISY_BITS: u32 = 10;

/// A vertex with its score. The better of two is the lesser: the higher score, and then the lower id.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub struct Ranked {
    /// The user's id.
    pub vertex: u64,
    /// Its betweenness, as a share of all ordered pairs.
    pub score: f64,
}

impl Ranked {
    /// Reads the values of the ranking's table, from its first id on.
    pub fn from_view(values: &[u64]) -> impl Iterator<Item = Self> {
        values.as_chunks().0.iter().map(|&[vertex, score]| Self { vertex, score: f64::from_bits(score) })
    }
}

impl Eq for Ranked {}

impl Ord for Ranked {
    fn cmp(&self, other: &Self) -> Ordering {
        other.score.total_cmp(&self.score).then(self.vertex.cmp(&other.vertex))
    }
}

impl PartialOrd for Ranked {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// The best vertices that one cell has seen.
pub(crate) struct Best(BinaryHeap<Ranked>);

impl Best {
    /// What picking takes in a graph of `vertices`.
    pub fn bytes(vertices: u64) -> usize {
        RANKS_MAX.min(vertices as usize) * size_of::<Ranked>()
    }

    pub fn new(vertices: u64) -> Self {
        Self(BinaryHeap::with_capacity(RANKS_MAX.min(vertices as usize)))
    }

    /// Takes note of a vertex that no cell has offered before.
    pub fn offer(&mut self, vertex: u64, score: f64) {
        // An estimate may pass 1, which no score does.
        let score = score.min(1.0);
        // Sums that are equal on paper differ in their last bits. Dropping those lets such scores go by id.
        let score = f64::from_bits((score.to_bits() + (1 << (NOISY_BITS - 1))) >> NOISY_BITS << NOISY_BITS);
        if score <= 0.0 {
            return;
        }
        let ranked = Ranked { vertex, score };
        if self.0.len() < RANKS_MAX {
            self.0.push(ranked);
        } else if let Some(mut worst) = self.0.peek_mut().filter(|worst| ranked < **worst) {
            *worst = ranked;
        }
    }

    pub fn score_max(&self) -> f64 {
        self.0.iter().map(|ranked| ranked.score).fold(0.0, f64::max)
    }

    /// Merges the best of all cells. The ranking's cell gets the result, and the others nothing.
    pub async fn merge(self, link: &mut Link) -> Vec<Ranked> {
        let nothing = Self(BinaryHeap::new());
        let (mut kept, sent) = if link.me == RANKING_CELL.index() { (self, nothing) } else { (nothing, self) };
        let records = sent.0.into_iter().map(|ranked| (RANKING_CELL.index(), ranked));
        link.shuffle(records, |_, ranked: Ranked| kept.offer(ranked.vertex, ranked.score)).await;
        kept.into_ranking()
    }

    /// The best first.
    pub fn into_ranking(self) -> Vec<Ranked> {
        let mut ranking = self.0.into_sorted_vec();
        // Two equal sums can lie on both sides of the point where rounding turns, so the nearest neighbours are equal too.
        let are_equal = |a: &Ranked, b: &Ranked| a.score.to_bits() - b.score.to_bits() <= 2 << NOISY_BITS;
        for equals in ranking.chunk_by_mut(are_equal) {
            let score = equals[0].score;
            equals.iter_mut().for_each(|ranked| ranked.score = score);
            equals.sort_unstable();
        }
        ranking.shrink_to_fit();
        ranking
    }
}

/// Records the change from one ranking to the next.
pub(crate) fn publish(old: &[Ranked], new: &[Ranked], view: &mut dyn View) {
    let [old, new]: [&[u64]; 2] = [old, new].map(bytemuck::cast_slice);
    for id in (0..old.len().max(new.len())).filter(|&id| old.get(id) != new.get(id)) {
        let key = Key::first(RANKING_TABLE, id as u64);
        view.record(Change { key, old: old.get(id).copied(), new: new.get(id).copied() });
    }
}
