//! Betweenness: the right vertices in the right order, with exact scores up to 4,096 vertices.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Result, ensure};

use super::history::Sighting;
use super::labelled::Known;
use super::{Rule, Verdict};
use crate::answers::{Content, Ranking};
use crate::record::Route;
use crate::reference::{Cuts, Routes, betweenness};

const EXACT_VERTICES_MAX: u64 = 4096;
/// Scores are at most 1, and sums of floats in another order differ by far less than this.
const ROUNDING: f64 = 1e-10;
/// A sampled result may miss its bound one time in ten, and one run's batches may share their samples, so a miss is
/// only counted. No sound estimator misses by this factor, though.
const MISS_FACTOR_MAX: f64 = 3.0;

/// Checks one batch's rankings, and their scores too if `solve` is set.
pub fn check(sightings: &[Sighting], graph: &Routes, solve: bool, verdict: &mut Verdict) {
    let truth = solve.then(|| betweenness(graph));
    for sighting in sightings {
        let (Content::Ranking(ranking), Route::Top(k)) = (&sighting.content, sighting.route) else { continue };
        let outcome = check_list(ranking, k, graph)
            .and_then(|()| truth.as_ref().map_or(Ok(()), |truth| check_scores(ranking, k, truth, verdict)));
        if let Err(error) = outcome {
            verdict.breach(Rule::Betweenness, format!("{}: {error}", sighting.exchange));
        }
    }
}

/// Holds one batch's scores against what cut vertices prove of them.
pub fn check_by_cuts(sightings: &[Sighting], graph: &Routes, verdict: &mut Verdict) {
    // The others are checked to be the start of this one, and its vertices to be those of the graph.
    let Some(Ranking { head, top }) = Known::from(sightings).ranking else { return };
    let mut cuts = Cuts::new(graph);
    for (entry, range) in top.iter().filter_map(|entry| Some((entry, cuts.score_range(entry.vertex)?))) {
        let error = (range.start() - entry.score).max(entry.score - range.end());
        if *range.start() > head.error_bound && range.start() == range.end() {
            verdict.count("high scores known exactly");
        }
        if error > head.error_bound + ROUNDING {
            verdict.count("scores past the bound");
        }
        if error > MISS_FACTOR_MAX * head.error_bound + ROUNDING {
            verdict.breach(Rule::Betweenness, format!("{entry:?} is outside {range:?} with {head:?}"));
        }
    }
}

fn check_list(Ranking { head, top }: &Ranking, k: usize, graph: &Routes) -> Result<()> {
    let vertices = graph.vertex_count();
    ensure!(head.vertices == vertices, "{} vertices, not {vertices}", head.vertices);
    ensure!((0.9..=1.0).contains(&head.confidence) && head.error_bound >= 0.0, "{head:?} promises too little");
    ensure!(top.len() <= k, "{} entries", top.len());
    let mut listed = HashSet::new();
    for entry in top {
        ensure!(graph.contains(entry.vertex) && listed.insert(entry.vertex), "{entry:?} is unknown or twice");
    }
    for pair in top.windows(2) {
        ensure!((pair[1].score, pair[0].vertex) < (pair[0].score, pair[1].vertex), "{pair:?} are out of order");
    }
    Ok(())
}

fn check_scores(
    Ranking { head, top }: &Ranking,
    k: usize,
    truth: &BTreeMap<u64, f64>,
    verdict: &mut Verdict,
) -> Result<()> {
    let error = top.iter().map(|entry| (entry.score - truth[&entry.vertex]).abs()).fold(0.0, f64::max);
    if head.vertices > EXACT_VERTICES_MAX {
        verdict.count(if error > head.error_bound + ROUNDING { "sampled past the bound" } else { "sampled rankings" });
        ensure!(error <= MISS_FACTOR_MAX * head.error_bound + ROUNDING, "off by {error} with {head:?}");
        return Ok(());
    }
    verdict.count("exact rankings");
    ensure!(error <= ROUNDING, "a score is off by {error} on {} vertices", head.vertices);
    let cut = top.last().filter(|_| top.len() == k).map_or(0.0, |last| last.score);
    let listed: HashSet<u64> = top.iter().map(|entry| entry.vertex).collect();
    let missing = truth.iter().find(|&(vertex, &score)| score > cut + ROUNDING && !listed.contains(vertex));
    ensure!(missing.is_none(), "{missing:?} is left out");
    Ok(())
}
