//! Replays the acknowledged writes in the order of their receipts, and holds each result against the graph of its
//! label.
//!
//! A wrong digest is blamed on P2 if it is the right one for another batch (on P5 if the read was stale as well), and
//! on P1 if no batch ever had it: then a write was lost, doubled, torn, or applied although it was refused.

use std::collections::HashMap;
use std::iter;

use super::history::Sighting;
use super::labelled::Known;
use super::undecided::Undecided;
use super::{History, Rule, Verdict, central, good};
use crate::answers::Content;
use crate::record::{Event, Fingerprint, Graph, Sample};
use crate::reference::{Compat, Pair, Routes, Update};

/// The exact measures are slow, so a large graph is solved only at every so many batches, and at the last.
/// These are the totals for one record, in edges for the matcher and in vertices × edges for Brandes.
const MATCHER_WORK_MAX: u64 = 10_000_000;
const BRANDES_WORK_MAX: u64 = 100_000_000;
/// Brandes would take minutes for even one batch of a larger graph, so its cut vertices have to do.
const BRANDES_VERTICES_MAX: u64 = 12_000;

pub fn check(history: &History, verdict: &mut Verdict) {
    let mut of_routes = Verdict::default();
    rayon::join(|| check_compat(history, verdict), || check_routes(history, &mut of_routes));
    verdict.absorb(of_routes);
}

/// Digests are held against the sum of what the writes are said to add, and only the sample's pairs against their edges.
fn check_sample(history: &History, sample: &Sample, verdict: &mut Verdict) {
    let mut log = history.log(Graph::Compat).into_iter().filter(|(receipt, _)| receipt.batch > sample.batch).peekable();
    let mut changes = sample.changes.clone();
    changes.sort_unstable();
    let (mut changes, mut whole) = (changes.into_iter().peekable(), Fingerprint::default());
    let (mut graph, mut digests) = (Compat::default(), Digests::default());
    graph.apply(&[&Vec::from_iter(sample.edges.iter().map(|&(left, right)| Update::Insert(left, right, 1)))]);
    for (batch, sightings) in decidable_batches(history, Graph::Compat) {
        let due = iter::from_fn(|| log.next_if(|(receipt, _)| receipt.batch <= batch));
        graph.apply(&Vec::from_iter(due.map(|(_, write)| &*write.updates)));
        while let Some((changed, (digest, edges))) = changes.next_if(|change| change.0 <= batch) {
            whole = (whole.0.wrapping_add(digest), whole.1.wrapping_add(edges));
            digests.batch_of.insert(whole.0, changed);
        }
        let is_known = |(left, _): Pair| batch >= sample.batch && left.is_multiple_of(sample.lefts_divisible_by);
        good::check_pairs(sightings, |pair| !is_known(pair) || graph.contains(pair), verdict);
        let Some(summary) = Known::from(sightings).summary else { continue };
        match sample.is_weighted {
            true => good::check_weight(summary, history.settings.epsilon_thousandths, verdict),
            false => good::check_size(summary, None, history.settings.epsilon_thousandths, verdict),
        }
        if batch >= sample.batch && digests.compare(sightings, whole) {
            verdict.count("matching batches");
            verdict.raise("most edges", whole.1);
        }
    }
    digests.blame(history, verdict);
}

fn check_compat(history: &History, verdict: &mut Verdict) {
    if let Some(Event::Sample(sample)) = history.events.iter().find(|event| matches!(event, Event::Sample(_))) {
        return check_sample(history, sample, verdict);
    }
    let batches = decidable_batches(history, Graph::Compat);
    let work = batches.iter().filter_map(|(_, seen)| Known::from(seen).summary).map(|summary| summary.edges);
    let mut schedule = Schedule::new(work.collect(), MATCHER_WORK_MAX);
    let mut log = history.log(Graph::Compat).into_iter().peekable();
    let (mut graph, mut digests) = (Compat::default(), Digests::default());
    let mut undecided = Undecided::new(history);
    for (batch, sightings) in batches {
        let due = iter::from_fn(|| log.next_if(|(receipt, _)| receipt.batch <= batch));
        let (batches, writes): (Vec<_>, Vec<_>) = due.map(|(receipt, write)| (receipt.batch, &*write.updates)).unzip();
        digests.batch_of.extend(graph.apply(&writes).into_iter().zip(batches));
        let summary = Known::from(sightings).summary;
        if let Some(summary) = summary.filter(|summary| summary.graph_digest != graph.digest()) {
            undecided.explain(summary.graph_digest, &mut graph, verdict);
        }
        let is_right = digests.compare(sightings, (graph.digest(), graph.edge_count()));
        verdict.raise("most edges", graph.edge_count());
        // Without a digest there is no telling which undecided writes this batch holds.
        good::check_pairs(sightings, |pair| graph.contains(pair) || undecided.inserts(pair), verdict);
        if let Some(summary) = summary {
            verdict.count("matching batches");
            let to_solve = (schedule.is_due() && is_right).then_some(&graph);
            good::check_size(summary, to_solve, history.settings.epsilon_thousandths, verdict);
        }
    }
    digests.blame(history, verdict);
}

fn check_routes(history: &History, verdict: &mut Verdict) {
    let batches = decidable_batches(history, Graph::Routes);
    let rankings = batches.iter().filter_map(|(_, seen)| Known::from(seen).ranking);
    let work = rankings.map(|ranking| ranking.head.vertices.saturating_mul(ranking.head.edges));
    let mut schedule = Schedule::new(work.collect(), BRANDES_WORK_MAX);
    let mut log = history.log(Graph::Routes).into_iter().peekable();
    let (mut graph, mut digests) = (Routes::default(), Digests::default());
    for (batch, sightings) in batches {
        while let Some((_, write)) = log.next_if(|(receipt, _)| receipt.batch <= batch) {
            write.updates.iter().for_each(|&update| graph.apply(update));
        }
        graph.tidy();
        let digest = graph.digest();
        digests.batch_of.insert(digest, batch);
        let is_large = graph.vertex_count() > BRANDES_VERTICES_MAX;
        let is_due = schedule.is_due() && !is_large;
        if digests.compare(sightings, (digest, graph.edge_count())) {
            verdict.count("betweenness batches");
            verdict.raise("most routes", graph.edge_count());
            central::check(sightings, &graph, is_due, verdict);
            if is_large {
                central::check_by_cuts(sightings, &graph, verdict);
            }
        }
    }
    digests.blame(history, verdict);
}

fn decidable_batches<'a>(history: &'a History, graph: Graph) -> Vec<(u64, &'a [Sighting<'a>])> {
    let horizon = history.horizon(graph);
    history.batches(graph).filter(|&(batch, _)| batch <= horizon).collect()
}

/// Spreads a budget of work evenly over a known number of batches, counting back from the last.
struct Schedule {
    remaining: u64,
    stride: u64,
}

impl Schedule {
    fn new(work: Vec<u64>, work_max: u64) -> Self {
        let total = work.iter().fold(0, |sum: u64, &more| sum.saturating_add(more));
        Schedule { remaining: work.len() as u64, stride: total.div_ceil(work_max).max(1) }
    }

    fn is_due(&mut self) -> bool {
        self.remaining -= 1;
        self.remaining.is_multiple_of(self.stride)
    }
}

/// Wrong digests are kept until the replay is over, since one may turn out to belong to a later batch.
#[derive(Default)]
struct Digests<'a> {
    batch_of: HashMap<u64, u64>,
    wrong: Vec<(&'a Sighting<'a>, Fingerprint, Fingerprint)>,
}

impl<'a> Digests<'a> {
    /// Says whether every read of a batch described the expected graph.
    fn compare(&mut self, sightings: &'a [Sighting], expected: Fingerprint) -> bool {
        let mut stated = sightings.iter().filter_map(|sighting| match &sighting.content {
            Content::Summary(summary) => Some((sighting, (summary.graph_digest, summary.edges), expected)),
            Content::Ranking(it) => Some((sighting, (it.head.graph_digest, it.head.edges), expected)),
            _ => None,
        });
        let wrong = stated.find(|&(_, stated, _)| stated != expected);
        self.wrong.extend(wrong);
        wrong.is_none()
    }

    fn blame(self, history: &History, verdict: &mut Verdict) {
        for (sighting, (digest, edges), expected) in self.wrong {
            let (rule, cause) = match self.batch_of.get(&digest) {
                None => (Rule::P1Saved, "no batch has that digest".to_owned()),
                Some(batch) if history.is_stale(sighting) => (Rule::P5Honest, format!("it is that of batch {batch}")),
                Some(batch) => (Rule::P2Labelled, format!("it is that of batch {batch}")),
            };
            let (stated, expected) =
                (format!("{digest:016x}, {edges}"), format!("{:016x}, {}", expected.0, expected.1));
            let exchange = sighting.exchange;
            verdict.breach(rule, format!("{exchange}: digest and edges are {stated}, not {expected}; {cause}"));
        }
    }
}
