//! P4: a published matching is valid at its batch, and its proved bound is both true and within 2+ε.

use rayon::prelude::*;

use super::history::Sighting;
use super::{Rule, Verdict};
use crate::answers::{Content, Summary};
use crate::reference::{Compat, Pair, maximum_matching};

/// Every pair that one batch's reads showed is an edge, and no answer uses a vertex twice.
pub fn check_pairs(sightings: &[Sighting], is_edge: impl Fn(Pair) -> bool + Sync, verdict: &mut Verdict) {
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
        if let Some(pair) = pairs.par_iter().find_first(|&&pair| !is_edge(pair)) {
            verdict.breach(Rule::P4Good, format!("{}: {pair:?} is no edge", sighting.exchange));
        }
        if let Some(vertex) = used_twice(pairs, |pair| pair.0).or_else(|| used_twice(pairs, |pair| pair.1)) {
            verdict.breach(Rule::P4Good, format!("{}: vertex {vertex} is used twice", sighting.exchange));
        }
    }
}

fn used_twice(pairs: &[Pair], side: fn(&Pair) -> u64) -> Option<u64> {
    let mut vertices = Vec::from_iter(pairs.iter().map(side));
    vertices.par_sort_unstable();
    vertices.windows(2).find(|two| two[0] == two[1]).map(|two| two[0])
}

/// weight ≤ `upper_bound` ≤ (2+ε)·weight.
pub fn check_weight(summary: &Summary, epsilon_thousandths: u64, verdict: &mut Verdict) {
    verdict.raise("most rounds", summary.rounds);
    let allowed = |weight: u64| weight..=weight.saturating_mul(2000 + epsilon_thousandths) / 1000;
    if !summary.weight.is_some_and(|weight| allowed(weight).contains(&summary.upper_bound)) {
        verdict.breach(Rule::P4Good, format!("{summary:?}: the bound is not from 1 to 2+ε times the weight"));
    }
}

/// size ≤ maximum ≤ `upper_bound` ≤ (2+ε)·size. The maximum is left out if no graph is given.
pub fn check_size(summary: &Summary, graph: Option<&Compat>, epsilon_thousandths: u64, verdict: &mut Verdict) {
    verdict.raise("most rounds", summary.rounds);
    if summary.upper_bound.saturating_mul(1000) > summary.size.saturating_mul(2000 + epsilon_thousandths) {
        verdict.breach(Rule::P4Good, format!("{summary:?}: the bound is over 2+ε times the size"));
    }
    let Some(maximum) = graph.map(|graph| maximum_matching(graph.edges())) else { return };
    verdict.count("exact maxima");
    if !(summary.size..=summary.upper_bound).contains(&maximum) {
        verdict.breach(Rule::P4Good, format!("{summary:?}: the true maximum is {maximum}"));
    }
}
