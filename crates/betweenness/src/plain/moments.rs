//! From independent samples to scores and their bound.
//!
//! A sample is a pair or a source. It gives each vertex a share, whose mean over all possible samples is the score.

use bytemuck::{Pod, Zeroable};

use super::Plain;
use crate::estimate::{CONFIDENCE, Estimate};
use crate::link::Link;
use crate::ranking::Best;
use crate::room::Allowance;

/// Samples that make up 3 / count of all possible ones go unseen one time in twenty, and no variance shows them.
const UNSEEN_SAMPLES: f64 = 3.0;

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
}

/// What all cells together have drawn.
#[derive(Clone, Copy)]
pub(super) struct Drawn {
    pub count: u64,
    /// What share that is of all possible samples, if none was drawn twice. Otherwise zero.
    pub coverage: f64,
    /// The share of the drawn pairs whose paths were not found. Any score may be short by that much.
    pub abandoned: f64,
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
    for (resident, Moments { sum, squares }) in plain.numbering.residents().zip(moments) {
        let score = sum / count;
        let variance = (f64::from(squares) / count - score * score).max(0.0);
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
    let (count, uncovered) = (drawn.count as f64, 1.0 - drawn.coverage);
    let tails = 2.0 * (variance_sum / variance_max).max(1.0) / (1.0 - CONFIDENCE);
    // The logarithm is taken in whole numbers, as a library's last bits may differ between machines.
    let logarithm = f64::from((tails as u64).ilog2() + 1) * std::f64::consts::LN_2;
    let deviation = (2.0 * logarithm * variance_max * uncovered / (count - 1.0).max(1.0)).sqrt();
    (deviation + UNSEEN_SAMPLES * uncovered / count + drawn.abandoned).min(1.0)
}
