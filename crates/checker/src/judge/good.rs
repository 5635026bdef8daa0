//! P4: a published matching is valid at its batch, and its proved bound is both true and within 2+ε.

use std::collections::HashSet;

use super::history::Sighting;
use super::{Rule, Verdict};
use crate::answers::{Content, Summary};
use crate::reference::{Compat, Pair, maximum_matching};

/// 2+ε in tenths, with the contract's default ε.
const RATIO_TENTHS: u64 = 21;

/// Every pair that one batch's reads showed is an edge, and no answer uses a vertex twice.
pub fn check_pairs(sightings: &[Sighting], is_edge: impl Fn(Pair) -> bool, verdict: &mut Verdict) {
    for sighting in sightings {
        let pairs = match &sighting.content {
            Content::Pairs(pairs) => {
                verdict.count("whole matchings");
                pairs
            }
            Content::Changes(changes) => &changes.added,
            Content::Partners(partners) => &Vec::from_iter(partners.left.zip(partners.right)),
            Content::Summary(_) | Content::Ranking(_) => continue,
        };
        if let Some(pair) = pairs.iter().find(|&&pair| !is_edge(pair)) {
            verdict.breach(Rule::P4Good, format!("{}: {pair:?} is no edge", sighting.exchange));
        }
        let (mut lefts, mut rights) = (HashSet::new(), HashSet::new());
        if let Some(pair) = pairs.iter().find(|pair| !lefts.insert(pair.0) || !rights.insert(pair.1)) {
            verdict.breach(Rule::P4Good, format!("{}: {pair:?} uses a vertex again", sighting.exchange));
        }
    }
}

/// size ≤ maximum ≤ `upper_bound` ≤ (2+ε)·size. The maximum is left out if no graph is given.
pub fn check_size(summary: &Summary, graph: Option<&Compat>, verdict: &mut Verdict) {
    verdict.raise("most rounds", summary.rounds);
    if summary.upper_bound.saturating_mul(10) > summary.size.saturating_mul(RATIO_TENTHS) {
        verdict.breach(Rule::P4Good, format!("{summary:?}: the bound is over 2.1 times the size"));
    }
    let Some(maximum) = graph.map(|graph| maximum_matching(graph.edges())) else { return };
    verdict.count("exact maxima");
    if !(summary.size..=summary.upper_bound).contains(&maximum) {
        verdict.breach(Rule::P4Good, format!("{summary:?}: the true maximum is {maximum}"));
    }
}
