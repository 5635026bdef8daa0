//! What has happened to one vertex, by an archive.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use futures::TryStreamExt;
use roundhouse_client::{Body, Graph, NamedUpdate};
use roundhouse_model::{Batch, Op, Rules, Update, checked_name, fnv};
use roundhouse_rounds::Kinds;

use super::catalogue::{Life, Loss, Point, Span, Track, TrackId};
use super::past::Past;
use super::segment::{Item, Outcome, Segment};
use super::time_text;
use crate::dictionary::Dictionary;

/// A result is copied within its minute of being readable, or not at all. A long job may add to that.
const RESULT_DELAY_MS: u64 = 120_000;

/// A question about one vertex.
#[derive(Clone)]
pub struct History {
    /// Its graph.
    pub graph: Graph,
    /// Its id, as a client writes it.
    pub vertex: String,
    /// Whether it is a right vertex. In a graph without sides, that does not matter.
    pub is_right: bool,
    /// The earliest time that is wanted, in milliseconds since 1970.
    pub from_ms: Option<u64>,
    /// The latest.
    pub to_ms: Option<u64>,
}

/// Picks the vertex's events out of segments.
struct Sieve {
    history: History,
    /// For each track of a graph that has had the name: its rules, an empty dictionary, the vertex's number, and when that was.
    tracks: BTreeMap<TrackId, (Rules, Dictionary, u64, Vec<Life>)>,
    /// The last result of each of those that has pairs.
    published: BTreeMap<TrackId, Batch>,
}

/// What one segment adds. The events of a batch are in order of whether a result has them.
#[derive(Default)]
struct Sifted {
    events: Vec<(Point, bool, String)>,
    /// The batches whose changes of pairs are not known.
    unknown: Vec<Batch>,
    /// The last results that there are of graphs which have later updates.
    outrun: BTreeSet<Batch>,
    through_ms: u64,
}

impl History {
    /// Its lines of `batch,time,event`, and warnings of what they may lack.
    pub async fn read(self, past: &Past, kinds: &Kinds) -> Result<(Vec<String>, Vec<String>)> {
        let (from_ms, to_ms) = (self.from_ms.unwrap_or(0), self.to_ms.unwrap_or(u64::MAX));
        ensure!(from_ms <= to_ms, "--from is after --to");
        let gaps = self.gaps(&past.catalogue.spans).into_iter();
        let (spans, sieve) = (&past.catalogue.spans, Arc::new(self.sieve(past, kinds)?));
        let overlaps = |span: &&Span| span.last.time_ms >= from_ms && span.first.is_none_or(|it| it.time_ms <= to_ms);
        let spans = Vec::from_iter(spans.iter().filter(overlaps));
        ensure!(!spans.is_empty(), past.lacks("any of that time"));
        if let Some(fault) = past.fault.as_ref().filter(|_| spans.iter().all(|span| span.last.time_ms < to_ms)) {
            bail!("{fault}");
        }
        let (mut events, mut unknown, mut outrun) = (Vec::new(), Vec::new(), BTreeSet::new());
        for span in &spans {
            let base = span.bases.iter().rfind(|base| base.at.time_ms < from_ms);
            let first = base.map_or(*span.segments.start(), |base| base.name.number);
            let (names, sieve) = (past.catalogue.names(first..=*span.segments.end()), sieve.clone());
            let mut segments = pin!(past.archive.segments(names, move |segment| sieve.sift(segment)));
            while let Some(sifted) = segments.try_next().await? {
                events.extend(sifted.events);
                unknown.extend(sifted.unknown);
                outrun.extend(sifted.outrun);
                if sifted.through_ms > to_ms.saturating_add(RESULT_DELAY_MS) {
                    break;
                }
            }
        }
        events.sort_by_key(|&(at, is_result, _)| (at.batch, is_result));
        let lines = events.into_iter().map(|(at, _, event)| format!("{},{},{event}", at.batch, time_text(at.time_ms)));
        let unknown = unknown.first().zip(unknown.last()).map(|(first, last)| {
            format!("the archive lacks the changed pairs of {} results, from batch {first} to {last}", unknown.len())
        });
        let outrun = outrun.into_iter().map(|batch| {
            format!(
                "the archive has updates after the result of batch {batch}, but lacks what they did to pairs and claims"
            )
        });
        let losses = spans.iter().flat_map(|span| &span.losses);
        let losses = losses.filter(|loss| loss.through.time_ms >= from_ms && loss.after.time_ms <= to_ms);
        Ok((lines.collect(), gaps.chain(losses.map(Loss::describe)).chain(unknown).chain(outrun).collect()))
    }

    /// The parts of its time that no span has. A side that is left open asks only for what the archive has there.
    fn gaps(&self, spans: &[Span]) -> Vec<String> {
        let (from_ms, to_ms) = (self.from_ms.unwrap_or(0), self.to_ms.unwrap_or(u64::MAX));
        let start = |span: &Span| span.first.unwrap_or(span.last);
        let first = spans.first().map(start).filter(|first| self.from_ms.is_some_and(|ms| ms < first.time_ms));
        let last = spans.last().map(|span| span.last).filter(|last| self.to_ms.is_some_and(|ms| last.time_ms < ms));
        let between = spans.windows(2).filter(|two| two[0].last.time_ms < to_ms && from_ms < start(&two[1]).time_ms);
        let words = |what, at: Point| format!("the archive {what} batch {} ({})", at.batch, time_text(at.time_ms));
        let between = between.map(|two| words("has a gap after", two[0].last));
        let [first, last] = [first.map(|at| words("begins with", at)), last.map(|at| words("ends with", at))];
        first.into_iter().chain(between).chain(last).collect()
    }

    fn sieve(self, past: &Past, kinds: &Kinds) -> Result<Sieve> {
        let (mut tracks, mut last_results, mut has_graph) = (BTreeMap::new(), BTreeMap::new(), false);
        for Track { id, graph, lives, published, .. } in past.catalogue.spans.iter().flat_map(|span| &span.tracks) {
            let lives = Vec::from_iter(lives.iter().filter(|life| life.name == self.graph.name()).cloned());
            if lives.is_empty() {
                continue;
            }
            let kind = kinds.get(&graph.definition.measure).context("this program lacks the graph's measure")?;
            let number = match graph.definition.has_text_ids {
                true => checked_name(self.vertex.as_bytes()).ok().map(|name| fnv(name.as_bytes())),
                false => self.vertex.parse().ok(),
            };
            let names = Dictionary::of(&*kind.build(&graph.definition, &graph.layout));
            tracks.extend(number.map(|it| (*id, (graph.definition.rules(kind.is_bipartite()), names, it, lives))));
            last_results.extend(kind.pairs_table().map(|_| (*id, *published)));
            has_graph = true;
        }
        let doubts = past.catalogue.spans.iter().map(|span| span.doubts(|_| true)).rfind(|it| !it.is_empty());
        ensure!(has_graph, "the archive has no graph {}{}", self.graph, doubts.unwrap_or_default());
        ensure!(!tracks.is_empty(), "{} is no id of a vertex of {}", self.vertex, self.graph);
        Ok(Sieve { history: self, tracks, published: last_results })
    }
}

impl Sieve {
    fn sift(&self, mut segment: Segment) -> Sifted {
        let History { vertex, from_ms, to_ms, .. } = &self.history;
        let mut sifted = Sifted { through_ms: segment.last().time_ms, ..Sifted::default() };
        for (id, (rules, names, number, lives)) in &self.tracks {
            let (piece, mut names) = (segment.pieces.remove(id).unwrap_or_default(), names.clone());
            let is_in_time = |at: Point| (from_ms.unwrap_or(0)..=to_ms.unwrap_or(u64::MAX)).contains(&at.time_ms);
            let is_wanted = |at: Point| {
                let has_it = |life: &Life| life.first <= at.batch && life.dropped.is_none_or(|it| at.batch <= it);
                lives.iter().any(has_it) && is_in_time(at)
            };
            let line = |named: NamedUpdate| {
                String::from_utf8_lossy(Body::named_by_rules(&[named], *rules).as_ref())
                    .trim_end_matches('\n')
                    .to_owned()
            };
            let own = if rules.has_text_ids { names.number(vertex.as_bytes()) } else { *number };
            for (batch, item) in piece.items {
                let at = segment.batches.iter().copied().find(|at| at.batch == batch).filter(|&at| is_wanted(at));
                let (Some(at), Item::Updates(records)) = (at, item) else { continue };
                sifted.outrun.extend(self.published.get(id).filter(|&&last| last < batch));
                let updates = records.updates().filter_map(|update| names.renumber(update));
                let updates = Vec::from_iter(updates.filter(|update| self.concerns(update, own, rules)));
                sifted.events.extend(updates.into_iter().map(|update| (at, false, line(names.named(update)))));
            }
            for Outcome { at, since, changes, .. } in piece.results.into_iter().filter(|result| is_in_time(result.at)) {
                // A result that stands for some which were missed may be of a later life.
                let is_unknown = changes.is_none() && (since == at.batch || is_wanted(at));
                sifted.unknown.extend(is_unknown.then_some(at.batch));
                // A graph's last job may come after the batch of its drop.
                if !is_wanted(at) && !lives.iter().any(|life| life.first <= since && Some(since) < life.dropped) {
                    continue;
                }
                let side = usize::from(self.history.is_right);
                for change in changes.iter().flatten().filter(|change| change.ends[side] == *number) {
                    let words = [["unpaired", "paired"], ["ended", "granted"]];
                    let word = words[usize::from(change.owner.is_some())][usize::from(change.has_begun)];
                    if change.names.as_ref().is_none_or(|names| names[side] == *vertex) {
                        let named = change.named();
                        let (start, line) = (named.update.op.name().len(), line(named));
                        sifted.events.push((at, true, format!("{word}{}", &line[start..])));
                    }
                }
            }
        }
        sifted
    }

    fn concerns(&self, &Update { op, src, dst, .. }: &Update, vertex: u64, rules: &Rules) -> bool {
        let (at_src, at_dst) = (src == vertex, dst == vertex && op.is_on_edge());
        match (rules.shape.has_sides(), self.history.is_right) {
            (false, _) => (at_src && op != Op::Time) || at_dst,
            (true, false) => at_src && (op.is_on_edge() || op.is_on_left()),
            (true, true) => at_dst || (at_src && op.is_on_right()),
        }
    }
}
