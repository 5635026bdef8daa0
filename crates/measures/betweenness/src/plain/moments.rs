//! From independent samples to scores and their bound.
//!
//! A sample is a pair or a source. It gives each vertex a share, whose mean over all possible samples is the score.

use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use roundhouse_rounds::Scratch;

use super::edges::{EdgeShare, EdgeShares};
use super::lists::EDGE;
use super::scaling::Scaling;
use super::{Plain, evenly_spread};
use crate::Method;
use crate::allowance::Allowance;
use crate::estimate::{CONFIDENCE, Estimate, UNSEEN_SAMPLES};
use crate::link::Link;
use crate::paged::{Access, Memory, Paged, Result};
use crate::scores::Found;

/// So many numbers in a row are sent before another home has its turn.
const STRETCH: usize = 512;
/// What is left of a sum whose shares have all been taken back is less than this.
const RESIDUE_MAX: f64 = 1e-7;

/// The shares that one vertex got, and their squares.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C, packed(4))]
pub(super) struct Moments {
    sum: f64,
    squares: f32,
}

impl Moments {
    /// A negative `share` takes one back.
    #[inline]
    pub fn note(&mut self, share: f64) {
        self.merge(Self { sum: share, squares: (share * share.abs()) as f32 });
    }

    #[inline]
    pub fn merge(&mut self, other: Self) {
        *self = Self { sum: self.sum + other.sum, squares: self.squares + other.squares };
    }

    /// The score, if there were `count` samples.
    pub fn mean(self, count: f64) -> f64 {
        self.sum / count
    }
}

/// What one cell's samples gave the vertices and the edges.
pub(super) struct Shares {
    pub moments: Paged<Moments>,
    pub edges: EdgeShares,
}

impl Shares {
    /// None yet, for so many `vertices`. They take at most `percent` of the `memory` that is free.
    pub fn new(vertices: usize, memory: &Memory, percent: usize) -> Result<Self> {
        Ok(Self { edges: EdgeShares::new(memory)?, moments: Paged::new(vertices, Access::Random, memory, percent)? })
    }

    /// Gives a share to a vertex or an edge.
    pub fn note(&mut self, number: u32, share: f64) -> Result<()> {
        match number {
            EDGE.. => self.edges.push(number, share),
            _ => self.moments.get_mut(number as usize).map(|moments| moments.note(share)),
        }
    }
}

/// What the samples of all cells gave one cell's vertices and edges, in the order of its directory and of its store.
#[derive(Default)]
pub(super) struct Sums {
    pub vertices: Vec<Moments>,
    pub edges: Vec<f64>,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Credit {
    /// Of a vertex or an edge.
    number: u32,
    moments: Moments,
}

/// What one cell has drawn, or all together.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Drawn {
    /// No source is drawn twice.
    sources: u64,
    pairs: u64,
    /// How many pairs' worth of a score may have gone unseen, besides [`UNSEEN_SAMPLES`], as not all were finished.
    unseen: u64,
    /// A source may have had two. Their variance is no less than that of their mean.
    searches: u64,
}

impl Drawn {
    pub fn of_pairs(pairs: u64, unseen: u64) -> Self {
        Self { pairs, unseen, sources: 0, searches: pairs }
    }

    pub fn of_sources(sources: u64, searches_each: u64) -> Self {
        Self { sources, searches: sources * searches_each, ..Self::default() }
    }

    pub fn samples(self) -> u64 {
        self.sources + self.pairs
    }

    pub fn sum(cells: &[Self]) -> Self {
        let sum = |figure: fn(&Self) -> u64| cells.iter().map(figure).sum();
        Self {
            sources: sum(|it| it.sources),
            pairs: sum(|it| it.pairs),
            unseen: sum(|it| it.unseen),
            searches: sum(|it| it.searches),
        }
    }
}

impl Sums {
    /// The most that they take on any cell.
    pub fn bytes_max(plain: &Plain) -> usize {
        plain.censuses.max(|cell| cell.stored.vertices) * size_of::<Moments>()
            + plain.censuses.max(|cell| cell.stored.edges) * size_of::<f64>()
    }

    /// Adds up the `shares` of all cells at the homes of their vertices and the stores of their edges.
    ///
    /// `numbers` says which vertex each of the moments is of, unless they are in order.
    pub async fn add(
        &mut self,
        plain: &Plain<'_>,
        link: &mut Link,
        allowance: Allowance,
        memory: &Memory,
        Shares { mut moments, edges }: Shares,
        mut numbers: Option<Paged<u32>>,
    ) -> Result<()> {
        moments.refit(25)?;
        let (edges, mut outcome) = (edges.add_up(memory)?, Ok(()));
        let (own, first_edge) = (plain.numbering.of(link.me), plain.numbering.first_edges()[link.me]);
        self.vertices.resize(own.len(), Moments::default());
        self.edges.resize(plain.store.table().len(), 0.0);
        let shares_bytes = allowance.free_bytes() * 3 / 8 + allowance.free_bytes() / 10;
        link.set_window(allowance.window_beside_vital(shares_bytes + Self::bytes_max(plain)));
        // Neighbouring numbers have the same home, whose message would be full while all the others are empty.
        let count = moments.len();
        let stretches = evenly_spread(count.div_ceil(STRETCH) as u64, plain.coin).map(|at| at as usize * STRETCH);
        let of_vertices = stretches.flat_map(|start| start..count.min(start + STRETCH)).map(move |at| {
            let number = numbers.as_mut().map_or(Ok(at as u32), |numbers| numbers.get(at).copied())?;
            Ok(Credit { number, moments: *moments.get(at)? })
        });
        let of_edge =
            |EdgeShare { edge, share }| Credit { number: edge, moments: Moments { sum: share, squares: 0.0 } };
        let of_edges = edges.into_records().map(move |share| share.map(of_edge));
        let credits = of_vertices.chain(of_edges).map_while(|credit| credit.map_err(|error| outcome = Err(error)).ok());
        let credits = credits.filter(|it| it.moments.sum != 0.0 || it.moments.squares != 0.0);
        link.shuffle(credits.map(|it| (plain.numbering.home(it.number), it)), |_, Credit { number, moments }| {
            match number {
                EDGE.. => self.edges[(number - first_edge) as usize] += moments.sum,
                _ => self.vertices[number as usize - own.start].merge(moments),
            }
        })
        .await;
        outcome
    }

    /// Makes those zero that are so on paper, which keeps them out of the rankings.
    pub fn clear_residues(&mut self) {
        self.vertices.iter_mut().filter(|it| it.sum < RESIDUE_MAX).for_each(|it| *it = Moments::default());
        self.edges.iter_mut().filter(|sum| **sum < RESIDUE_MAX).for_each(|sum| *sum = 0.0);
    }

    /// Ranks the vertices and edges of all cells, which have `drawn` these samples. `allowance` is what the sums leave free.
    pub async fn rank(
        &self,
        plain: &Plain<'_>,
        link: &mut Link,
        allowance: Allowance,
        scratch: Arc<dyn Scratch>,
        drawn: Drawn,
    ) -> Result<Estimate> {
        let (graph, memory) = (plain.censuses.shape(), Memory::new(scratch, allowance.free_bytes() * 2 / 5));
        let details_bytes = Found::details_bytes(graph) + allowance.free_bytes() / 5;
        let (mut found, count) = (Found::new(graph, self.vertices.len(), &memory)?, drawn.searches as f64);
        let (mut variance_max, mut variance_sum) = (0f64, 0.0);
        for (resident, moments) in plain.numbering.residents().zip(&self.vertices) {
            let score = moments.mean(count);
            let variance = (f64::from(moments.squares) / count - score * score).max(0.0);
            (variance_max, variance_sum) = (variance_max.max(variance), variance_sum + variance);
            found.note_vertex(resident.id, score)?;
        }
        plain
            .store
            .table()
            .iter()
            .zip(&self.edges)
            .for_each(|(edge, sum)| found.note_edge([edge.a, edge.b], sum / count));
        link.set_window(allowance.window_beside_vital(details_bytes));
        link.post([variance_max, variance_sum, found.score_max()]);
        let scores = found.merge(link).await?;
        let join = |[a, b, c]: [f64; 3], [x, y, z]: [f64; 3]| [a.max(x), b + y, c.max(z)];
        let [variance_max, variance_sum, best_score] = link.notices().into_iter().fold([0.0; 3], join);
        let method = match drawn.sources {
            0 => Method::Pairs,
            all if all == plain.vertices as u64 => Method::Exact,
            _ => Method::Sources,
        };
        let error_bound = error_bound(drawn, plain.vertices, variance_max, variance_sum);
        Ok(Estimate { scores, method, samples: drawn.samples(), error_bound, best_score, relative_error: 0.0 })
    }
}

/// A union bound over normal tails. Those fall so fast with the variance that all vertices together are no more likely
/// to pass it than `variance_sum / variance_max` vertices of the largest variance, however many there are.
fn error_bound(drawn: Drawn, vertices: usize, variance_max: f64, variance_sum: f64) -> f64 {
    let (count, uncovered) = ((drawn.sources + drawn.pairs) as f64, 1.0 - drawn.sources as f64 / vertices as f64);
    if uncovered == 0.0 {
        return 0.0;
    }
    // This takes a tail to be exp(−z²/2). At z > 2.6 a normal one is under 15% of that, which is its share of misses.
    let tails = 2.0 * (variance_sum / variance_max).max(1.0) / (1.0 - CONFIDENCE);
    // The logarithm is taken in whole numbers, as a library's last bits may differ between machines.
    let logarithm = f64::from((tails as u64).ilog2() + 1) * std::f64::consts::LN_2;
    let deviation = (2.0 * logarithm * variance_max * uncovered / (count - 1.0).max(1.0)).sqrt();
    // What was not drawn may have the largest share there is. This does not shrink with `uncovered`: while any source is
    // left out, it may be the one that a vertex has its whole score from.
    let share_max = if drawn.sources > 0 { Scaling::SHARE_MAX } else { 1.0 };
    (deviation + (UNSEEN_SAMPLES * share_max + drawn.unseen as f64) / count).min(1.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    const VERTICES: u64 = 5_000;

    /// The chance of a miss for a vertex that gets the largest share from `remote` of the sources, and nothing from others.
    fn chance_of_a_miss(sources: u64, remote: u64) -> f64 {
        // The chance of each number of hits, as one remote vertex after another is drawn or not.
        let mut chances = vec![1.0];
        for placed in 0..remote {
            let mut next = vec![0.0; chances.len() + 1];
            for (hits, chance) in chances.into_iter().enumerate() {
                let is_hit = sources.saturating_sub(hits as u64) as f64 / (VERTICES - placed) as f64;
                next[hits] += chance * (1.0 - is_hit);
                next[hits + 1] += chance * is_hit;
            }
            chances = next;
        }
        let is_miss = |hits: usize| {
            let score = 2.0 * hits as f64 / sources as f64;
            let variance = (2.0 * score - score * score).max(0.0);
            let bound = error_bound(Drawn::of_sources(sources, 1), VERTICES as usize, variance, variance);
            (score - 2.0 * remote as f64 / VERTICES as f64).abs() > bound
        };
        chances.into_iter().enumerate().filter(|&(hits, _)| is_miss(hits)).map(|(_, chance)| chance).sum()
    }

    #[test]
    fn the_bound_of_sources_covers_a_remote_part_of_any_size_however_many_are_drawn() {
        for sources in [64, 200, 1_000, 2_500, 3_500, 4_000, 4_500, 4_900, 4_999] {
            for remote in 1..500 {
                let chance = chance_of_a_miss(sources, remote);
                assert!(chance <= 0.05, "{chance} with {sources} sources and {remote} remote vertices");
            }
        }
    }
}
