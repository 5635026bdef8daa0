//! How much of a true ranking an estimated one has found.

use std::collections::BTreeMap;

/// The share of the first `count` of `found` that score at least as the `count`-th best of `truth` does.
pub fn recall<T: Ord>(found: impl IntoIterator<Item = T>, truth: &BTreeMap<T, f64>, count: usize) -> f64 {
    let mut scores: Vec<f64> = truth.values().copied().filter(|&score| score > 0.0).collect();
    scores.sort_by(|a, b| b.total_cmp(a));
    let Some(least) = scores[..count.min(scores.len())].last() else { return 1.0 };
    let is_among_best = |vertex: &T| truth.get(vertex).is_some_and(|&score| score >= least * (1.0 - 1e-9));
    found.into_iter().take(count).filter(is_among_best).count() as f64 / count.min(scores.len()) as f64
}
