//! Holds the reads of one batch against the graph at that batch, and against each other: P2, P4, P9 and edges.

use std::collections::{BTreeMap, BTreeSet};

use super::life::{Life, Read};
use super::shown::{OfLeft, OfRight, Scored, Shown, Weighed};
use crate::judge::{Rule, Verdict};
use crate::record::{Exchange, View};
use crate::reference::{Claim, Kind, NamedGraph, Pair, UNMATCHED_CENTS};

/// One batch of one graph.
pub struct Batch<'a> {
    pub life: &'a Life<'a>,
    pub number: u64,
    pub graph: &'a NamedGraph,
    /// The claims that may be held besides those of the graph.
    pub uncertain: &'a [Claim],
}

/// What went wrong, unless all is well.
pub type Finding = Result<(), (Rule, String)>;

pub fn require(is_true: bool, rule: Rule, what: impl FnOnce() -> String) -> Finding {
    if is_true { Ok(()) } else { Err((rule, what())) }
}

impl Life<'_> {
    pub fn shown_at(&self, batch: u64, view: View) -> Option<&Read<'_>> {
        self.reads.get(&batch)?.iter().find(|read| read.view == view)
    }

    pub fn summary_at(&self, batch: u64) -> Option<(&Exchange, &Weighed)> {
        let read = self.shown_at(batch, View::Summary)?;
        if let Shown::Summary(summary) = &read.shown { Some((read.exchange, summary)) } else { None }
    }

    pub fn pairs_at(&self, batch: u64) -> Option<&[Pair]> {
        if let Shown::Pairs(pairs) = &self.shown_at(batch, View::Pairs)?.shown { Some(pairs) } else { None }
    }
}

impl Batch<'_> {
    pub fn check(&self, epsilon_thousandths: u64, verdict: &mut Verdict) {
        let mut firsts = BTreeMap::new();
        for read in self.life.reads.get(&self.number).into_iter().flatten() {
            let first: &Read = firsts.entry(read.view).or_insert(read);
            let finding = if std::ptr::eq(first, read) {
                self.check_read(read, epsilon_thousandths)
            } else {
                require(first.shown == read.shown, Rule::P2Labelled, || format!("{} showed otherwise", first.exchange))
            };
            verdict.count(match read.view {
                _ if self.life.graph.kind == Kind::Freight => "reads of freight",
                View::Edges(..) => "reads of edges",
                View::Prices => "reads of prices",
                _ => "named reads",
            });
            finding.unwrap_or_else(|(rule, what)| verdict.breach(rule, format!("{}: {what:.600}", read.exchange)));
        }
    }

    /// `weight` ≤ the best matching that keeps the claims ≤ `upper_bound`. Says whether that could be checked.
    pub fn check_optimum(&self, verdict: &mut Verdict) -> bool {
        let (Some((exchange, summary)), Some(claims)) = (self.life.summary_at(self.number), self.claims()) else {
            return false;
        };
        let optimum = self.graph.optimum(&claims);
        verdict.count("exact optima");
        if !(summary.weight..=summary.summary.upper_bound).contains(&optimum) {
            verdict.breach(Rule::P4Good, format!("{exchange}: {summary:?}, but the optimum is {optimum}"));
        }
        true
    }

    /// The batch's claims, if they are known.
    pub fn claims(&self) -> Option<Vec<Claim>> {
        match self.life.shown_at(self.number, View::Claims).map(|read| &read.shown) {
            Some(Shown::Claims(claims)) => Some(claims.clone()),
            _ => self.uncertain.is_empty().then(|| self.graph.claims().collect()),
        }
    }

    fn check_read(&self, read: &Read, epsilon_thousandths: u64) -> Finding {
        match (&read.shown, read.view) {
            (Shown::Summary(summary), _) => self.check_summary(summary, epsilon_thousandths),
            (Shown::Ranked(ranked), view) => {
                self.check_fingerprint((ranked.graph_digest, ranked.edges))?;
                let truth = self.graph.service().map(|it| {
                    (self.graph.vertex_count(), Some(it.demand), Some(it.unserved), u64::try_from(it.cost).ok())
                });
                let stated = (ranked.vertices, ranked.demand, ranked.unserved, ranked.cost);
                require(truth.is_none_or(|truth| truth == stated), Rule::Betweenness, || {
                    format!("the vertices, the demand, the unserved and the cost are {truth:?}, not {stated:?}")
                })?;
                self.check_scores(&ranked.top, view)
            }
            (Shown::Score(found), view) => self.check_scores(std::slice::from_ref(found), view),
            (Shown::Pairs(pairs), _) => self.check_pairs(pairs),
            (Shown::Prices(prices), _) => self.check_prices(prices),
            (Shown::Claims(claims), _) => self.check_claims(claims),
            (Shown::Changes(changes), View::Changes(from)) => {
                let (Some(old), Some(new)) = (self.life.pairs_at(from), self.life.pairs_at(self.number)) else {
                    return Ok(());
                };
                let is_true = changes.removed == missing(old, new) && changes.added == missing(new, old);
                require(is_true, Rule::P2Labelled, || "that is not the net change of the pairs".to_owned())
            }
            (Shown::Left(found), View::Partners(_, id)) => self.check_left(id, found),
            (Shown::Right(found), View::Partners(_, id)) => self.check_right(id, found),
            (Shown::Edges(found), View::Edges(side, id, limit)) => {
                let edges = self.graph.edges_of(side, id);
                let listed = found.edges.iter().map(|edge| (edge.src, edge.dst, edge.weight));
                let is_true = found.degree == edges.len() && listed.eq(edges.iter().copied().take(limit));
                require(is_true, Rule::Edges, || {
                    format!("degree {} is {}: {edges:?} are not {found:?}", found.degree, edges.len())
                })
            }
            _ => unreachable!("a read is parsed by its view"),
        }
    }

    /// Holds the scores of a small graph against the exact ones.
    fn check_scores(&self, listed: &[Scored], view: View) -> Finding {
        const EDGES_MAX: u64 = 500;
        if self.graph.fingerprint().1 > EDGES_MAX {
            return Ok(());
        }
        let (vertices, edges) = self.graph.betweenness();
        let best = |mut scores: Vec<f64>, count| {
            scores.sort_by(|a, b| b.total_cmp(a));
            Vec::from_iter(scores.into_iter().filter(|&score| score > 0.0).take(count))
        };
        let expected = match view {
            View::Score(id) => vec![vertices.get(&id).copied().unwrap_or(0.0)],
            View::TopEdges(count) => best(edges.values().copied().collect(), count),
            _ => best(vertices.values().copied().collect(), 3),
        };
        let is_right = |(found, at_rank): (&Scored, &f64)| {
            let own =
                found.src.zip(found.dst).and_then(|ends| edges.get(&ends)).or_else(|| vertices.get(&found.vertex?));
            [own.unwrap_or(&0.0), at_rank].iter().all(|&truth| (found.score - truth).abs() < 1e-10)
        };
        require(listed.len() == expected.len() && listed.iter().zip(&expected).all(is_right), Rule::Betweenness, || {
            format!("the true scores are {expected:?}, and not those of {listed:?}")
        })
    }

    fn check_fingerprint(&self, stated: (u64, u64)) -> Finding {
        let replayed = self.graph.fingerprint();
        require(stated == replayed, Rule::P2Labelled, || {
            format!("the saved writes make {replayed:x?}, not {stated:x?}")
        })
    }

    fn check_summary(&self, weighed: &Weighed, epsilon_thousandths: u64) -> Finding {
        let Weighed { summary, weight, claimed, cost, .. } = weighed;
        self.check_fingerprint((summary.graph_digest, summary.edges))?;
        let unmatched = (self.life.graph.kind == Kind::Rides).then(|| summary.size * u64::from(UNMATCHED_CENTS));
        require(cost.map(|cost| cost + weight) == unmatched, Rule::P2Labelled, || {
            format!("{weighed:?}: the cost does not go with the size and the weight")
        })?;
        let is_close =
            u128::from(summary.upper_bound) * 1000 <= u128::from(*weight) * u128::from(2000 + epsilon_thousandths);
        require(is_close, Rule::P4Good, || format!("{weighed:?}: the bound is over 2+ε times the weight"))?;
        Self::check_exact_bound(weighed)?;
        let count = self.claims().map_or(*claimed, |claims| claims.len() as u64);
        require(count == *claimed, Rule::P9Exclusive, || format!("{weighed:?}, but there are {count} claims"))
    }

    fn check_pairs(&self, pairs: &[Pair]) -> Finding {
        let (mut weight, mut lefts) = (0, BTreeMap::<u64, Vec<u64>>::new());
        for &pair in pairs {
            weight += self.graph.worth(pair).ok_or((Rule::P4Good, format!("{pair:?} is no edge")))?;
            lefts.entry(pair.1).or_default().push(pair.0);
        }
        let twice = pairs.windows(2).find(|two| two[0].0 == two[1].0);
        require(twice.is_none(), Rule::P4Good, || format!("{twice:?} share their left vertex"))?;
        let claims = self.claims().unwrap_or_else(|| self.graph.claims().collect());
        let lost = claims.iter().find(|claim| pairs.binary_search(&(claim.left, claim.right)).is_err());
        require(lost.is_none(), Rule::P9Exclusive, || format!("{lost:?} is not among the pairs"))?;
        lefts.iter().try_for_each(|(&right, lefts)| self.check_room(right, lefts))?;
        let Some((_, stated)) = self.life.summary_at(self.number) else { return Ok(()) };
        let digest = pairs.iter().map(|&pair| self.life.graph.ids.pair_digest(pair)).fold(0, u64::wrapping_add);
        let found = (pairs.len() as u64, weight, digest);
        let is_true = found == (stated.summary.size, stated.weight, stated.summary.matching_digest);
        require(is_true, Rule::P2Labelled, || format!("size, weight and digest are {found:?}, unlike {stated:?}"))
    }

    /// A right vertex has more pairs than its capacity only if all of them are claimed.
    fn check_room(&self, right: u64, lefts: &[u64]) -> Finding {
        let capacity = self.graph.capacity(right);
        let is_claimed = |&left: &u64| self.possible_claims(left).any(|claim| claim.right == right);
        require(lefts.len() <= capacity || lefts.iter().all(is_claimed), Rule::P4Good, || {
            format!("right vertex {right} has capacity {capacity}, but the partners {lefts:?}")
        })
    }

    fn possible_claims(&self, left: u64) -> impl Iterator<Item = Claim> {
        self.graph.claim_on(left).into_iter().chain(self.uncertain.iter().copied().filter(move |it| it.left == left))
    }

    fn check_claims(&self, claims: &[Claim]) -> Finding {
        let lost = self.graph.claims().find(|claim| claims.binary_search(claim).is_err());
        require(lost.is_none(), Rule::P9Exclusive, || {
            format!("{lost:?} was granted and not ended, but is not listed")
        })?;
        let stray = claims.iter().find(|&&claim| !self.possible_claims(claim.left).any(|it| it == claim));
        require(stray.is_none(), Rule::P9Exclusive, || format!("{stray:?} was never granted, or has ended"))?;
        let lefts = BTreeSet::from_iter(claims.iter().map(|claim| claim.left));
        require(lefts.len() == claims.len(), Rule::P9Exclusive, || "a left vertex has two claims".to_owned())
    }

    fn check_left(&self, id: u64, found: &OfLeft) -> Finding {
        let weight = found.right.and_then(|right| self.graph.weight((id, right)));
        let is_edge = found.left == id && found.weight == weight && found.right.is_some() == weight.is_some();
        require(is_edge, Rule::P4Good, || format!("{found:?}, but that edge weighs {weight:?}"))?;
        let claim = found.right.zip(found.owner).map(|(right, owner)| Claim { left: id, right, owner });
        let sure = self.graph.claim_on(id);
        let is_true = claim == sure || sure.is_none() && self.possible_claims(id).any(|it| Some(it) == claim);
        require(is_true, Rule::P9Exclusive, || format!("{found:?}, but its claim is {sure:?}"))?;
        let Some(pairs) = self.life.pairs_at(self.number) else { return Ok(()) };
        let right = pairs.iter().find(|pair| pair.0 == id).map(|pair| pair.1);
        require(found.right == right, Rule::P2Labelled, || format!("{found:?}, but the pairs say {right:?}"))
    }

    fn check_right(&self, id: u64, found: &OfRight) -> Finding {
        let is_in_order =
            found.right == id && found.left == found.lefts.first().copied() && found.lefts.is_sorted_by(|a, b| a < b);
        require(is_in_order, Rule::Form, || format!("{found:?} is out of order"))?;
        let stray = found.lefts.iter().find(|&&left| self.graph.weight((left, id)).is_none());
        require(stray.is_none(), Rule::P4Good, || format!("{stray:?} has no edge to it"))?;
        self.check_room(id, &found.lefts)?;
        let Some(pairs) = self.life.pairs_at(self.number) else { return Ok(()) };
        let lefts = pairs.iter().filter(|pair| pair.1 == id).map(|pair| pair.0).take(10_000);
        require(lefts.eq(found.lefts.iter().copied()), Rule::P2Labelled, || {
            format!("{found:?} is not what the pairs say")
        })
    }
}

/// Those of `these` that are not in `others`, which is sorted.
pub fn missing(these: &[Pair], others: &[Pair]) -> Vec<Pair> {
    these.iter().copied().filter(|pair| others.binary_search(pair).is_err()).collect()
}
