//! The error bound of pairs and sources. It covers the vertices and the edges together.

use bytemuck::{Pod, Zeroable};

use super::moments::Moments;
use super::scaling::Scaling;
use crate::estimate::{CONFIDENCE, UNSEEN_SAMPLES};
use crate::link::Link;
use crate::margin::Margin;

/// What one cell has drawn, or all together.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Drawn {
    /// No source is drawn twice.
    pub sources: u64,
    pairs: u64,
    /// How many pairs' worth of a score may have gone unseen, besides [`UNSEEN_SAMPLES`], as not all were finished.
    unseen: u64,
    /// A source may have had two. Their variance is no less than that of their mean.
    pub searches: u64,
}

impl Drawn {
    pub fn of_pairs(pairs: u64, unseen: u64) -> Self {
        Self { pairs, unseen, sources: 0, searches: pairs }
    }

    pub fn of_sources(sources: u64, searches_each: u64) -> Self {
        Self { sources, searches: sources * searches_each, ..Self::default() }
    }

    /// For the exact flows of a total `amount`, in a graph of so many `vertices`.
    pub fn of_amount(amount: u64, vertices: usize) -> Self {
        Self { sources: vertices as u64, searches: amount.max(1), ..Self::default() }
    }

    pub fn samples(self) -> u64 {
        self.sources + self.pairs
    }

    /// That of a score whose shares have this `variance`, in a graph of so many `vertices`.
    pub fn margin(self, variance: f64, vertices: usize) -> Margin {
        /// A normal tail beyond this has 2.5%. The shares are skewed, so the other 5% is slack.
        const DEVIATIONS: f64 = 1.96;
        Margin::new(self.error(DEVIATIONS * DEVIATIONS, variance, vertices))
    }

    /// So many standard deviations, given as their `square`, and what may have gone unseen. It is zero if all was drawn.
    fn error(self, square: f64, variance: f64, vertices: usize) -> f64 {
        let (count, uncovered) = (self.samples() as f64, 1.0 - self.sources as f64 / vertices as f64);
        if uncovered == 0.0 {
            return 0.0;
        }
        let deviation = (square * variance * uncovered / (count - 1.0).max(1.0)).sqrt();
        // What was not drawn may have the largest share there is. This does not shrink with `uncovered`: while any source is
        // left out, it may be the one that a vertex has its whole score from.
        let share_max = if self.sources > 0 { Scaling::SHARE_MAX } else { 1.0 };
        (deviation + (UNSEEN_SAMPLES * share_max + self.unseen as f64) / count).min(1.0)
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

/// What one cell has found among its vertices and edges, or all cells together.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Findings {
    /// The variances of those whose squares were summed.
    measured: MaxAndSum,
    pub best_score: f64,
    /// Pairs give the edges no squares. These are their largest variances if no pair stands for others, and their scores.
    inferred: MaxAndSum,
    scores: MaxAndSum,
    /// The most pairs that one stands for, and how many are stood for in all.
    weight_max: f64,
    stood_for: f64,
}

#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
struct MaxAndSum {
    max: f64,
    sum: f64,
}

impl MaxAndSum {
    fn note(&mut self, figure: f64) {
        *self = self.join(Self { max: figure, sum: figure });
    }

    fn join(self, other: Self) -> Self {
        Self { max: self.max.max(other.max), sum: self.sum + other.sum }
    }
}

/// The largest variance of shares from 0 to 1 that have this `mean`.
fn variance_max(mean: f64) -> f64 {
    (mean * (1.0 - mean)).max(0.0)
}

impl Findings {
    /// None yet, in a cell where some pairs stand for `weight` each, and for `stood_for` together.
    pub fn with_stand_ins(weight: f64, stood_for: f64) -> Self {
        Self { weight_max: weight, stood_for: if weight > 1.0 { stood_for } else { 0.0 }, ..Self::default() }
    }

    /// Returns the variance of the shares, as the next does too.
    pub fn note(&mut self, moments: Moments, drawn: Drawn) -> f64 {
        let (count, score) = (drawn.searches as f64, moments.mean(drawn.searches as f64));
        let variance = (f64::from(moments.squares) / count - score * score).max(0.0);
        // Squares are rounded up, and a revision does not take that back.
        let is_capped = drawn.pairs > 0 && drawn.unseen == 0;
        let variance = if is_capped { variance.min(variance_max(score)) } else { variance };
        self.measured.note(variance);
        variance
    }

    pub fn note_edge_of_pairs(&mut self, score: f64) -> f64 {
        self.inferred.note(variance_max(score));
        self.scores.note(score);
        variance_max(score)
    }

    /// Whether any pair stands for others, so that an edge's variance may be greater than its score tells.
    pub fn has_stand_ins(self) -> bool {
        self.weight_max > 1.0
    }

    /// Sends them with the next exchange.
    pub fn post(self, link: &mut Link) {
        link.post(self);
    }

    /// What all cells have posted.
    pub fn of_all(link: &Link) -> Self {
        link.notices::<Self>().into_iter().fold(Self::default(), |all, cell| Self {
            measured: all.measured.join(cell.measured),
            best_score: all.best_score.max(cell.best_score),
            inferred: all.inferred.join(cell.inferred),
            scores: all.scores.join(cell.scores),
            weight_max: all.weight_max.max(cell.weight_max),
            stood_for: all.stood_for + cell.stood_for,
        })
    }

    pub fn error_bound(self, drawn: Drawn, vertices: usize) -> f64 {
        // The square of a share of up to w is no more than the share, and w − 1 times that.
        let (excess, stood_for) = ((self.weight_max - 1.0).max(0.0), self.stood_for / drawn.searches as f64);
        let all = self.measured.join(MaxAndSum {
            max: self.inferred.max + excess * self.scores.max.min(stood_for),
            sum: self.inferred.sum + excess * self.scores.sum,
        });
        error_bound(drawn, vertices, all.max, all.sum)
    }
}

/// A union bound over normal tails. Those fall so fast with the variance that all vertices together are no more likely
/// to pass it than `variance_sum / variance_max` vertices of the largest variance, however many there are.
fn error_bound(drawn: Drawn, vertices: usize, variance_max: f64, variance_sum: f64) -> f64 {
    // This takes a tail to be exp(−z²/2). At z > 2.6 a normal one is under 15% of that, which is its share of misses.
    let tails = 2.0 * (variance_sum / variance_max).max(1.0) / (1.0 - CONFIDENCE);
    // The logarithm is taken in whole numbers, as a library's last bits may differ between machines.
    let logarithm = f64::from((tails as u64).ilog2() + 1) * std::f64::consts::LN_2;
    drawn.error(2.0 * logarithm, variance_max, vertices)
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
