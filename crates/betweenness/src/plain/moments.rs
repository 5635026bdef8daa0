//! From independent samples to scores and their bound.
//!
//! A sample is a pair or a source. It gives each vertex a share, whose mean over all possible samples is the score.

use bytemuck::{Pod, Zeroable};

use super::Plain;
use crate::allowance::Allowance;
use crate::estimate::{CONFIDENCE, Estimate};
use crate::link::Link;
use crate::ranking::Best;

/// Samples that make up this share of all possible ones go unseen one time in twenty, and no variance shows them.
pub(super) fn unseen_share(count: u64) -> f64 {
    3.0 / count as f64
}

/// The shares that one vertex got, and their squares.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C, packed(4))]
pub(super) struct Moments {
    sum: f64,
    squares: f32,
}

impl Moments {
    #[inline]
    pub fn note(&mut self, share: f64) {
        self.merge(Self { sum: share, squares: (share * share) as f32 });
    }

    #[inline]
    pub fn merge(&mut self, other: Self) {
        *self = Self { sum: self.sum + other.sum, squares: self.squares + other.squares };
    }

    /// The score, if there were `count` samples.
    pub fn mean(self, count: f64) -> f64 {
        self.sum / count
    }

    /// Adds another part of the shares of the *same* samples. By Minkowski's inequality, the squares are then too large
    /// if anything.
    pub fn merge_part(&mut self, other: Self) {
        let root = self.squares.sqrt() + other.squares.sqrt();
        *self = Self { sum: self.sum + other.sum, squares: root * root };
    }
}

/// What all cells together have drawn.
#[derive(Clone, Copy)]
pub(super) struct Drawn {
    count: u64,
    /// What share of all possible samples that leaves out, if none was drawn twice. Otherwise one.
    uncovered: f64,
    /// How far a score may be short for reasons that no variance shows.
    hidden: f64,
}

impl Drawn {
    /// `count` pairs, of which the paths of the `abandoned` were not found.
    pub fn of_pairs(count: u64, abandoned: u64) -> Self {
        Self { count, uncovered: 1.0, hidden: unseen_share(count) + abandoned as f64 / count as f64 }
    }

    /// `count` different sources among `vertices`, each with all its targets.
    pub fn of_different_sources(count: u64, vertices: usize) -> Self {
        let uncovered = 1.0 - count as f64 / vertices as f64;
        Self { count, uncovered, hidden: unseen_share(count) * uncovered }
    }

    /// `count` sources among `vertices`, from which `unsettled` targets in all were not reached.
    ///
    /// Vertices that were not seen as sources were still seen as targets, and a path is the same from either end. So
    /// what they hide is the pairs among themselves, and at most twice what lies beyond a vertex from the other sources.
    /// `exposure` is the most that this came to for any vertex, summed over the sources, if it was kept.
    pub fn of_sources(count: u64, vertices: usize, unsettled: u64, exposure: Option<f64>) -> Self {
        let (unseen, sources) = (unseen_share(count), count as f64);
        let hidden = exposure.map_or(unseen, |exposure| unseen.min(unseen * unseen + 2.0 * exposure / sources));
        Self { count, uncovered: 1.0, hidden: hidden + unsettled as f64 / (vertices - 1) as f64 / sources }
    }
}

/// Ranks the vertices, given the moments of this cell's own. `allowance` need not leave room for those.
pub(super) async fn conclude(
    plain: &Plain<'_>,
    link: &mut Link,
    allowance: Allowance,
    moments: Vec<Moments>,
    drawn: Drawn,
) -> Estimate {
    let (mut best, count) = (Best::new(plain.vertices as u64), drawn.count as f64);
    let (mut variance_max, mut variance_sum) = (0f64, 0.0);
    for (resident, moments) in plain.numbering.residents().zip(moments) {
        let score = moments.mean(count);
        let variance = (f64::from(moments.squares) / count - score * score).max(0.0);
        (variance_max, variance_sum) = (variance_max.max(variance), variance_sum + variance);
        // One sample's share may pass 1, which no score does.
        best.offer(resident.id, score.min(1.0));
    }
    link.set_window(allowance.window_beside_vital(0));
    link.post([variance_max, variance_sum]);
    let ranking = best.merge(link).await;
    let join = |(max, sum): (f64, f64), [cell_max, cell_sum]: [f64; 2]| (max.max(cell_max), sum + cell_sum);
    let (variance_max, variance_sum) = link.notices().into_iter().fold((0.0, 0.0), join);
    Estimate { ranking, samples: drawn.count, error_bound: error_bound(drawn, variance_max, variance_sum) }
}

/// A union bound over normal tails. Those fall so fast with the variance that all vertices together are no more likely
/// to pass it than `variance_sum / variance_max` vertices of the largest variance, however many there are.
fn error_bound(drawn: Drawn, variance_max: f64, variance_sum: f64) -> f64 {
    let (count, uncovered) = (drawn.count as f64, drawn.uncovered);
    let tails = 2.0 * (variance_sum / variance_max).max(1.0) / (1.0 - CONFIDENCE);
    // The logarithm is taken in whole numbers, as a library's last bits may differ between machines.
    let logarithm = f64::from((tails as u64).ilog2() + 1) * std::f64::consts::LN_2;
    let deviation = (2.0 * logarithm * variance_max * uncovered / (count - 1.0).max(1.0)).sqrt();
    (deviation + drawn.hidden).min(1.0)
}
