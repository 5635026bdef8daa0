//! How many pairs' shortest paths use an edge or a vertex, and how far off that may be.
//!
//! Beside the estimate run a few lanes of *noise*. Sources are taken two by two from neighbouring strata, and each lane
//! adds up the differences within the twos, under random signs of its own. A lane is then spread like the estimate's own
//! error, at all vertices at once and with their true correlations, or somewhat wider. So the largest noise over the
//! vertices is a draw of the largest error, and no union bound is needed. This is balanced half-sampling from survey
//! statistics; Cousins, Wohlgemuth and Riondato (Bavarian, 2021) use the same signs for independent samples.

use bytemuck::{Pod, Zeroable};

/// How many lanes of noise there are. With six, a flow is half a cache line.
pub(crate) const LANES: usize = 6;

#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Flow {
    pub pairs: f64,
    pub noise: [f32; LANES],
}

impl Flow {
    pub fn times(&self, times: f64) -> Self {
        Self { pairs: self.pairs * times, noise: self.noise.map(|noise| noise * times as f32) }
    }

    /// Adds `times` × `other`.
    #[inline]
    pub fn add(&mut self, other: &Self, times: f64) {
        self.pairs += other.pairs * times;
        self.noise.iter_mut().zip(other.noise).for_each(|(own, other)| *own += other * times as f32);
    }
}

/// The largest noise in each lane, over some vertices.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Peaks([f32; LANES]);

impl Peaks {
    /// Student's t for five degrees of freedom and one tail of 2.5%, widened to predict a further draw.
    const DEVIATIONS: f64 = 2.8;

    pub fn note(&mut self, noise: [f32; LANES]) {
        self.0.iter_mut().zip(noise).for_each(|(peak, noise)| *peak = peak.max(noise.abs()));
    }

    /// What one more lane would very likely stay under, over the vertices of all `cells`.
    pub fn ceiling(cells: impl Iterator<Item = Self>) -> f64 {
        let mut all = Self::default();
        cells.for_each(|cell| all.note(cell.0));
        let peaks = all.0.map(f64::from);
        let mean = peaks.iter().sum::<f64>() / LANES as f64;
        let variance = peaks.iter().map(|peak| (peak - mean) * (peak - mean)).sum::<f64>() / (LANES - 1) as f64;
        mean + Self::DEVIATIONS * variance.sqrt()
    }
}

/// For the scores from 1 down, in steps of a half: how many vertices have such a score, and the sum of the squares of
/// their relative errors. The bound is set by the best vertices, and this shows how well the last ranks are known.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Errors([[f32; 2]; 24]);

impl Errors {
    /// The ranks that a client gets unless it asks for more.
    const USUAL_RANKS: f32 = 1_000.0;

    pub fn note(&mut self, score: f64, flow: &Flow) {
        if score > 0.0 {
            let [count, squares] = &mut self.0[(((1.0 / score) as u64).max(1).ilog2() as usize).min(23)];
            *count += 1.0;
            *squares +=
                flow.noise.map(|noise| noise / flow.pairs as f32).iter().map(|it| it * it).sum::<f32>() / LANES as f32;
        }
    }

    /// The usual relative error of the scores around the last of the usual ranks, over the vertices of all `cells`.
    pub fn at_last_rank(cells: impl Iterator<Item = Self> + Clone) -> f32 {
        let (mut better, mut error) = (0.0, 0.0);
        for step in 0..24 {
            let [count, squares] = [0, 1].map(|figure| cells.clone().map(|cell| cell.0[step][figure]).sum::<f32>());
            if count > 0.0 && better < Self::USUAL_RANKS {
                (better, error) = (better + count, (squares / count).sqrt());
            }
        }
        error
    }
}
