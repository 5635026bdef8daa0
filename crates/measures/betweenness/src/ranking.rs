//! The best vertices and edges: how they are picked, and how they lie in the view.
//!
//! One table of one cell's view holds each ranking, word after word. The vertex of rank r (from 0) is at id 2r and its score at
//! 2r + 1, so a scan of the first 2k ids reads the top k in order. An edge takes three ids. A score there is marked with its [`Margin`].

use std::cmp::Ordering;

use bytemuck::{Pod, Zeroable};
use roundhouse_model::CellId;
use roundhouse_rounds::{Change, Key, NameTables, Side, View};

use crate::margin::{self, Margin};
use crate::way::Ways;

/// The cell whose view has the ranking.
pub const RANKING_CELL: CellId = CellId(0);
/// The table of that view for vertices.
pub const RANKING_TABLE: u8 = 0;
/// How many vertices or edges a ranking has at most. Scores of zero are left out.
pub const RANKS_MAX: usize = 10_000;

/// So many of a score's last bits are left by the order in which it was added up, and not by the graph.
const NOISY_BITS: u32 = margin::BITS;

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
        Self::with_margins(values, 0.0).map(|(ranked, _)| ranked)
    }

    /// The same with the margin of each score, for a result that has this `error_bound`.
    fn with_margins(values: &[u64], error_bound: f64) -> impl Iterator<Item = (Self, f64)> {
        values.chunks_exact(Self::ENTRIES).map(move |words| {
            let marked: Self = bytemuck::cast_slice(words)[0];
            let (score, margin) = Margin::split(marked.parts().0);
            (marked.with_score(score), margin.within(error_bound))
        })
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

/// The names of a graph with text ids, by which equal scores go when not all of them can be listed.
#[derive(Clone, Default)]
pub(crate) struct Ties(pub Option<(NameTables, Ways)>);

impl Ties {
    /// The better of two is the lesser.
    fn order<T: Rank>(&self, one: &T, other: &T) -> Ordering {
        let [(score, ids), (other_score, other_ids)] = [one.parts(), other.parts()];
        Margin::split(other_score).0.total_cmp(&Margin::split(score).0).then_with(|| {
            let Some((tables, ways)) = &self.0 else { return ids.cmp(&other_ids) };
            let names = tables.read();
            let [own, others] =
                [ids, other_ids].map(|ids| ways.ordered(ids.map(|id| names.latest_text(Side::Left, id))));
            own.cmp(&others)
        })
    }
}

/// The score that is published for an `estimate`, which may pass 1.
///
/// Sums that are equal on paper differ in their last bits. Dropping those lets such scores go by id.
pub(crate) fn rounded(estimate: f64) -> f64 {
    f64::from_bits((estimate.min(1.0).to_bits() + (1 << (NOISY_BITS - 1))) >> NOISY_BITS << NOISY_BITS)
}

/// The best vertices or edges that one cell has seen.
pub(crate) struct Best<T> {
    /// A binary heap with the worst first. The standard one cannot order by names.
    kept: Vec<T>,
    len_max: usize,
    ties: Ties,
}

impl<T: Rank> Best<T> {
    /// What picking takes among `count`.
    pub fn bytes(count: u64) -> usize {
        RANKS_MAX.min(count as usize) * size_of::<T>()
    }

    pub fn new(count: u64, ties: &Ties) -> Self {
        let len_max = RANKS_MAX.min(count as usize);
        Self { kept: Vec::with_capacity(len_max), len_max, ties: ties.clone() }
    }

    /// Takes note of one that no cell has offered before.
    pub fn offer(&mut self, ranked: T) {
        self.offer_with(ranked, Margin::NONE);
    }

    /// The same for one that another cell has kept.
    pub fn offer_marked(&mut self, marked: T) {
        let (score, margin) = Margin::split(marked.parts().0);
        self.offer_with(marked.with_score(score), margin);
    }

    pub fn offer_with(&mut self, ranked: T, margin: Margin) {
        let score = rounded(ranked.parts().0);
        if score <= 0.0 {
            return;
        }
        let ranked = ranked.with_score(margin.mark(score));
        if self.kept.len() < self.len_max {
            self.kept.push(ranked);
            self.sift_up(self.kept.len() - 1);
        } else if let Some(worst) = self.kept.first_mut().filter(|worst| self.ties.order(&ranked, worst).is_lt()) {
            *worst = ranked;
            self.sift_down(0);
        }
    }

    fn order_at(&self, one: usize, other: usize) -> Ordering {
        self.ties.order(&self.kept[one], &self.kept[other])
    }

    fn sift_up(&mut self, at: usize) {
        if at > 0 && self.order_at(at, (at - 1) / 2).is_gt() {
            self.kept.swap(at, (at - 1) / 2);
            self.sift_up((at - 1) / 2);
        }
    }

    fn sift_down(&mut self, at: usize) {
        let worse = (2 * at + 1..self.kept.len().min(2 * at + 3)).max_by(|&one, &other| self.order_at(one, other));
        if let Some(child) = worse.filter(|&child| self.order_at(child, at).is_gt()) {
            self.kept.swap(at, child);
            self.sift_down(child);
        }
    }

    pub fn score_max(&self) -> f64 {
        self.kept.iter().map(|ranked| Margin::split(ranked.parts().0).0).fold(0.0, f64::max)
    }

    /// Takes out those that the cell `me` has to send to the ranking's cell.
    pub fn take_for_sending(&mut self, me: usize) -> impl Iterator<Item = T> + use<T> {
        if me == RANKING_CELL.index() { Vec::new() } else { std::mem::take(&mut self.kept) }.into_iter()
    }

    /// The best first, and equal ones by their numbers.
    pub fn into_ranking(self) -> Vec<T> {
        let (mut ranking, order) = (self.kept, |one: &T, other: &T| Ties(None).order(one, other));
        ranking.sort_unstable_by(order);
        // Two equal sums can lie on both sides of the point where rounding turns, so the nearest neighbours are equal too.
        let split = |ranked: &T| Margin::split(ranked.parts().0);
        let bits = |ranked: &T| split(ranked).0.to_bits();
        for equals in ranking.chunk_by_mut(|a, b| bits(a) - bits(b) <= 2 << NOISY_BITS) {
            let (score, _) = split(&equals[0]);
            equals.iter_mut().for_each(|ranked| *ranked = ranked.with_score(split(ranked).1.mark(score)));
            equals.sort_unstable_by(order);
        }
        ranking.shrink_to_fit();
        ranking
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
