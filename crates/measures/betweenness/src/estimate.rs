//! What every way of searching comes to.

use crate::Method;
use crate::scores::Scores;

/// The probability that is claimed for an error bound.
pub(crate) const CONFIDENCE: f64 = 0.9;
/// A part of the graph that should get this many samples gets none 3 times in 100, and no variance shows what it hides.
///
/// A job may try a contraction, give it up for its noise, and then search the graph as it is. Whatever is kept has been
/// chosen by its own luck, so the two ways share the misses that [`CONFIDENCE`] allows. Of 100 results, each has 3 for this
/// cause. For the scatter that they can see, a contraction has 2.5 and the other 1.5.
pub(crate) const UNSEEN_SAMPLES: f64 = 3.5;
/// Those 3 times in 100.
pub(crate) const UNSEEN_CHANCE: f64 = 0.03;
/// Up to this many vertices every one is a source, whatever it costs.
pub(crate) const EXACT_VERTICES_MAX: u64 = 4_096;

/// The result of a search. All cells have the same figures, and each has its own scores.
pub(crate) struct Estimate {
    pub scores: Scores,
    pub method: Method,
    pub samples: u64,
    /// Zero if the scores are exact.
    pub error_bound: f64,
    /// It may be left at zero then too.
    pub best_score: f64,
    /// About how far off the scores of the last usual ranks are, as a share of themselves. Only a contraction tells.
    pub relative_error: f32,
}

impl Estimate {
    pub fn exact(scores: Scores, vertices: u64) -> Self {
        Self {
            scores,
            method: Method::Exact,
            samples: vertices,
            error_bound: 0.0,
            best_score: 0.0,
            relative_error: 0.0,
        }
    }
}
