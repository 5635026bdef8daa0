//! How good the results were: some against the exact optimum, and every one against its bound.

use std::fmt::{self, Display, Formatter};
use std::time::{Duration, Instant};

use indicatif::HumanCount;
use roundhouse_client::{Batch, Matching};
use serde::Serialize;

use super::{Spread, ratio};
use crate::record::{Milestones, Record, Seen, weight, whole};
use crate::verify::Verified;

/// The batches to solve exactly.
#[derive(Default)]
pub struct Samples {
    /// The one that the stream started from, and some more up to its last update.
    pub spaced: Vec<Batch>,
    /// The one that was furthest from its bound, the load included.
    pub worst: Option<Batch>,
}

impl Samples {
    /// With `count` from the stream. With a `count` of 0 there are none at all.
    pub fn choose(record: &Record, milestones: Milestones, count: usize) -> Self {
        if count == 0 {
            return Self::default();
        }
        // Results after the last update was due had time to improve, which those of an endless stream do not have.
        let end = record.sent.iter().map(|sent| sent.due).max().unwrap_or(milestones.stream_start);
        let is_during = |seen: &Seen| (milestones.stream_start..=end).contains(&seen.at);
        let batches = record.steps[1..].iter().map(|step| step.batch);
        let mut steps: Vec<Batch> = batches.filter(|&batch| record.showing(batch).is_some_and(is_during)).collect();
        if steps.is_empty() {
            steps.extend(record.steps[1..].last().map(|step| step.batch));
        }
        let spaced = (1..=count).filter_map(|sample| steps.get((sample * steps.len()).div_ceil(count).checked_sub(1)?));
        let mut spaced: Vec<Batch> = [record.steps[0].batch].into_iter().chain(spaced.copied()).collect();
        spaced.dedup();
        let results = record.seen.iter().map(|seen| &seen.matching).filter(|result| result.edges > 0);
        Self { spaced, worst: results.min_by(|a, b| proved(a).total_cmp(&proved(b))).map(|result| result.batch) }
    }

    /// All of them, in order.
    pub fn batches(&self) -> Vec<Batch> {
        let mut all: Vec<Batch> = self.spaced.iter().copied().chain(self.worst).collect();
        all.sort_unstable();
        all.dedup();
        all
    }
}

/// The share of the optimum that a result proves for itself.
fn proved(result: &Matching) -> f64 {
    ratio(weight(result), whole(result.upper_bound))
}

/// One result against the exact optimum.
#[derive(Serialize)]
pub struct Quality {
    batch: Batch,
    size: u64,
    weight: u64,
    pub maximum: u64,
    /// `weight` over `maximum`.
    pub quality: f64,
    /// `upper_bound` over `maximum`.
    pub bound_tightness: f64,
    /// What heaviest-first greedy gets, over `maximum`. A plain graph has none.
    pub greedy: Option<f64>,
    /// In a graph with costs and the greatest unmatched cost: this result's figures, and greedy's.
    #[serde(skip_serializing_if = "Option::is_none")]
    costs: Option<[Shortfall; 2]>,
}

/// A matching of a graph with costs against the best one.
#[derive(Serialize)]
struct Shortfall {
    /// The mean cost of a pair, over the best's.
    mean_cost: f64,
    fewer_pairs: u64,
}

impl Shortfall {
    /// All pairs together cost less than one load without a pair, so a weight tells both their number and their cost.
    fn of(weight: u64, maximum: u64, unmatched_cost: u64) -> Self {
        let size = |weight: u64| weight.div_ceil(unmatched_cost);
        let mean = |weight| ratio(size(weight) * unmatched_cost - weight, size(weight));
        Self { mean_cost: mean(weight) / mean(maximum), fewer_pairs: size(maximum) - size(weight) }
    }
}

impl Display for Shortfall {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        write!(f, "{:.4} of the best's, with {} fewer pairs", self.mean_cost, self.fewer_pairs)
    }
}

impl Quality {
    pub fn at(batch: Batch, record: &Record, verified: &Verified) -> Self {
        let result = record.result(batch).expect("samples were seen");
        let sample = verified.maxima.iter().position(|&(solved, _)| solved == batch).expect("and solved");
        let (weight, maximum) = (weight(result), verified.maxima[sample].1);
        let (quality, bound_tightness) = (ratio(weight, maximum), ratio(whole(result.upper_bound), maximum));
        let greedy = verified.greedy[sample].map(|greedy| ratio(greedy, maximum));
        let costs = (record.unmatched_cost.filter(|&cost| cost == u32::MAX).zip(verified.greedy[sample]))
            .map(|(unmatched, greedy)| [weight, greedy].map(|it| Shortfall::of(it, maximum, unmatched.into())));
        Self { batch, size: result.size, weight, maximum, quality, bound_tightness, greedy, costs }
    }
}

impl Display for Quality {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let Self { batch, quality, bound_tightness, .. } = self;
        if let Some([own, greedy]) = &self.costs {
            return write!(
                f,
                "batch {batch}: {} pairs at a mean cost of {own}; greedy {greedy}",
                HumanCount(self.size)
            );
        }
        let (weight, maximum) = (HumanCount(self.weight), HumanCount(self.maximum));
        let unit = if self.weight == self.size { "pairs" } else { "in weight" };
        write!(f, "batch {batch}: {weight} of {maximum} {unit}, {quality:.4}; upper_bound {bound_tightness:.3}")?;
        self.greedy.iter().try_for_each(|greedy| write!(f, "; greedy {greedy:.4}"))
    }
}

/// The weight of every result of the stream, over something that is at least the optimum.
#[derive(Serialize)]
pub struct Shares {
    min: f64,
    median: f64,
    /// The means of the first tenth of the results and of the last, which show whether it is sinking.
    first_tenth: f64,
    last_tenth: f64,
}

impl Shares {
    fn of(shares: Vec<f64>) -> Option<Self> {
        let tenth = shares.len().div_ceil(10);
        let mean = |part: &[f64]| part.iter().sum::<f64>() / tenth as f64;
        Some(Self {
            min: shares.iter().copied().reduce(f64::min)?,
            median: Spread::of(shares.iter().copied())?.p50,
            first_tenth: mean(&shares[..tenth]),
            last_tenth: mean(&shares[shares.len() - tenth..]),
        })
    }

    /// Against each result's own `upper_bound`.
    pub fn of_bound(results: &[&Seen]) -> Option<Self> {
        Self::of(results.iter().map(|seen| proved(&seen.matching)).collect())
    }

    /// Against the planted optimum, if there is one.
    pub fn of_planted(results: &[&Seen], verified: &Verified) -> Option<Self> {
        let share = |seen: &&Seen| {
            let at = verified.planted.binary_search_by_key(&seen.matching.batch, |&(batch, _)| batch).ok()?;
            Some(ratio(weight(&seen.matching), verified.planted[at].1))
        };
        Self::of(results.iter().filter_map(share).collect())
    }
}

impl Display for Shares {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let Self { min, median, first_tenth, last_tenth } = self;
        write!(f, "min {min:.4}, median {median:.4}; first tenth {first_tenth:.4}, last {last_tenth:.4}")
    }
}

/// The share of its bound that the newest result had some time after a storm was due, for the worst storm.
#[derive(Serialize)]
pub struct AfterStorms {
    after_2_s: f64,
    after_4_s: f64,
}

impl AfterStorms {
    /// None unless the results went on for 4 s after a storm.
    pub fn new(storms: &[Instant], results: &[&Seen]) -> Option<Self> {
        let end = results.last()?.at;
        let after = |seconds| {
            let moments = storms.iter().map(|&due| due + Duration::from_secs(seconds)).filter(|&moment| moment <= end);
            let newest = moments.filter_map(|moment| results.iter().rfind(|seen| seen.at <= moment));
            newest.map(|seen| proved(&seen.matching)).reduce(f64::min)
        };
        Some(Self { after_2_s: after(2)?, after_4_s: after(4)? })
    }
}

impl Display for AfterStorms {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        write!(f, "at worst {:.4} of the bound after 2 s, and {:.4} after 4 s", self.after_2_s, self.after_4_s)
    }
}

/// The least share of its bound that any of `results` had.
pub fn least_proved<'a>(results: impl Iterator<Item = &'a Seen>) -> f64 {
    results.map(|seen| proved(&seen.matching)).fold(1.0, f64::min)
}
