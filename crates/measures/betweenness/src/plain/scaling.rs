//! How much a sampled path counts for each vertex on it.
//!
//! A vertex near a source lies on a large share of its paths, so a small sample would rank the sources' neighbours first.
//! Hence *scaling* (Geisberger, Sanders, Schultes 2008): a path counts twice for a vertex at its far end, and not at all
//! at its near end. The path back makes up the difference, so the mean is unchanged. They scale linearly, or by a step
//! in the middle, which does not add up over tied paths. We use the cubic between the two, which does.

use bytemuck::{Pod, Zeroable};

use super::frontier::Reach;
use crate::count::Count;

/// How much a path counts for a vertex on it.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Scaling {
    /// Once. It rounds less, which lets equal scores come out equal.
    Even,
    /// 6x² − 4x³ times, if the vertex is a share x of the way along.
    Cubic,
    /// Not at all, unless it ends at `target`. The search is then a sampled pair, which stands for `weight` pairs.
    Only { target: u32, weight: f64 },
}

/// What a search has found out about a vertex, apart from its distance.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed(4))]
pub(super) struct Label {
    pub paths: Count,
    /// The sums of x² and of x³ over the targets beyond it, each by the share of its paths that pass here.
    pub beyond: [f64; 2],
}

impl Scaling {
    /// The largest share that one source can give a vertex: all its paths end just beyond it, and count twice.
    pub const SHARE_MAX: f64 = 2.0;

    /// Adds to `near` what lies beyond it by way of `far`, which is next after it on some shortest paths.
    #[inline(always)]
    pub fn pass_back(self, (far, far_reach): (Label, Reach), near: &mut Label, near_reach: Reach) {
        let (share, [squares, cubes]) = (near.paths.share_of(far.paths), far.beyond);
        if let Self::Only { .. } = self {
            near.beyond = [near.beyond[0] + share * squares, 0.0];
            return;
        }
        let x = if self == Self::Even { 1.0 } else { (near_reach - 1) as i64 as f64 / (far_reach - 1) as i64 as f64 };
        let (part, [own_squares, own_cubes]) = (share * x * x, near.beyond);
        near.beyond = [own_squares + part * (1.0 + squares), own_cubes + part * x * (1.0 + cubes)];
    }

    /// The targets whose paths use the edge to `far` from a vertex that has `near_paths`. The edge counts as at its middle.
    #[inline(always)]
    pub fn targets_over(self, (far, far_reach): (Label, Reach), near_paths: Count, weight: u32) -> f64 {
        let [squares, cubes] = far.beyond;
        let targets = match self {
            Self::Only { .. } => squares,
            Self::Even => 1.0 + squares,
            Self::Cubic => {
                let x = 1.0 - f64::from(weight) / 2.0 / (far_reach - 1) as i64 as f64;
                x * x * (6.0 * (1.0 + squares) - 4.0 * x * (1.0 + cubes))
            }
        };
        near_paths.share_of(far.paths) * targets
    }

    /// The one target if there is only one, and what a target counts for in a graph of `vertices`.
    pub fn aim(self, vertices: usize) -> (Option<usize>, f64) {
        match self {
            Self::Only { target, weight } => (Some(target as usize), weight),
            _ => (None, 1.0 / (vertices - 1) as f64),
        }
    }

    pub fn targets(self, Label { beyond: [squares, cubes], .. }: Label) -> f64 {
        if self == Self::Cubic { 6.0 * squares - 4.0 * cubes } else { squares }
    }
}
