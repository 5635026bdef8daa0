//! P2's second half: one batch has one result, whoever asks, wherever and on whichever route.
//!
//! That this result is the one of the right graph is checked by the replay.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::{Result, ensure};

use super::history::Sighting;
use super::{History, Rule, Verdict};
use crate::answers::{Changes, Content, Partners, Ranking, Summary};
use crate::record::{At, Graph, Route};
use crate::reference::{Pair, pairs_digest};

/// The first of each kind of answer that was given for a batch. All others must agree with them.
#[derive(Default, Clone, Copy)]
pub struct Known<'a> {
    pub summary: Option<&'a Summary>,
    pub pairs: Option<&'a [Pair]>,
    /// The longest one.
    pub ranking: Option<&'a Ranking>,
}

impl<'a> Known<'a> {
    pub fn from(sightings: &'a [Sighting]) -> Self {
        let mut known = Known::default();
        for sighting in sightings {
            match &sighting.content {
                Content::Summary(summary) => known.summary = known.summary.or(Some(summary)),
                Content::Pairs(pairs) => known.pairs = known.pairs.or(Some(pairs)),
                Content::Ranking(ranking) if known.ranking.is_none_or(|it| it.top.len() < ranking.top.len()) => {
                    known.ranking = Some(ranking);
                }
                _ => {}
            }
        }
        known
    }

    /// The matching's size and digest.
    fn fingerprint(&self) -> Option<(u64, u64)> {
        let stated = self.summary.map(|summary| (summary.size, summary.matching_digest));
        stated.or_else(|| self.pairs.map(fingerprint))
    }
}

fn fingerprint(pairs: &[Pair]) -> (u64, u64) {
    (pairs.len() as u64, pairs_digest(pairs))
}

pub fn check(history: &History, verdict: &mut Verdict) {
    let known: BTreeMap<_, _> = history.sightings.iter().map(|(&key, seen)| (key, Known::from(seen))).collect();
    for (key, sightings) in &history.sightings {
        let mut lookups = HashMap::new();
        for sighting in sightings {
            verdict.count("reads");
            if let Err(error) = check_sighting(sighting, &known[key], &known, &mut lookups) {
                verdict.breach(Rule::P2Labelled, format!("{}: {error}", sighting.exchange));
            }
        }
    }
}

fn check_sighting(
    sighting: &Sighting,
    here: &Known,
    known: &BTreeMap<(Graph, u64), Known>,
    lookups: &mut HashMap<Route, Partners>,
) -> Result<()> {
    ensure!(!matches!(sighting.at, At::Exact(asked) if asked != sighting.batch), "another batch was asked for");
    match (&sighting.content, sighting.route) {
        (Content::Summary(summary), _) => {
            ensure!(here.summary == Some(summary), "{summary:?} differs from {:?}", here.summary);
        }
        (Content::Pairs(pairs), _) => {
            let (seen, stated) = (fingerprint(pairs), here.fingerprint());
            ensure!(stated == Some(seen), "the pairs have size and digest {seen:?}, not {stated:?}");
        }
        (Content::Changes(changes), Route::Changes(from)) => {
            check_changes(changes, &known.get(&(Graph::Compat, from)).copied().unwrap_or_default(), here)?;
        }
        (Content::Partners(partners), route) => {
            let first = lookups.entry(route).or_insert(*partners);
            ensure!(first == partners, "{partners:?} differs from {first:?}");
            check_lookup(route, partners, here.pairs)?;
        }
        (Content::Ranking(ranking), _) => {
            let longest = here.ranking.unwrap_or(ranking);
            ensure!(ranking.head == longest.head, "{:?} differs from {:?}", ranking.head, longest.head);
            ensure!(longest.top.starts_with(&ranking.top), "the list is not the start of a longer one");
        }
        (Content::Changes(_), _) => unreachable!("content is parsed by its route"),
    }
    Ok(())
}

fn check_changes(Changes { removed, added }: &Changes, from: &Known, to: &Known) -> Result<()> {
    let distinct: HashSet<&Pair> = removed.iter().chain(added).collect();
    ensure!(distinct.len() == removed.len() + added.len(), "a pair is listed twice, so the change is not net");
    if let (Some((size, digest)), Some(stated)) = (from.fingerprint(), to.fingerprint()) {
        let size = (size + added.len() as u64).wrapping_sub(removed.len() as u64);
        let digest = digest.wrapping_add(pairs_digest(added)).wrapping_sub(pairs_digest(removed));
        ensure!((size, digest) == stated, "the changes lead to size and digest {:?}, not {stated:?}", (size, digest));
    }
    Ok(())
}

fn check_lookup(route: Route, partners: &Partners, pairs: Option<&[Pair]>) -> Result<()> {
    let is_asked = |left, right: Option<u64>| match route {
        Route::Left(id) => left == Some(id),
        _ => right.map(Route::Right) == Some(route),
    };
    ensure!(is_asked(partners.left, partners.right), "{partners:?} is about another vertex");
    if let Some(pairs) = pairs {
        let listed = pairs.iter().copied().find(|&(left, right)| is_asked(Some(left), Some(right)));
        ensure!(listed == partners.left.zip(partners.right), "{partners:?}, but the pairs have {listed:?}");
    }
    Ok(())
}
