//! A record, parsed and indexed for the checkers.

use std::collections::{BTreeMap, HashMap};
use std::fmt;

use rayon::prelude::*;

use super::{Rule, Verdict};
use crate::answers::{Closed, Content, Piece, Receipt};
use crate::record::{At, Call, Event, Exchange, Follow, Graph, Request, Route, SECOND_US, Settings, Write};

pub struct History<'a> {
    pub events: &'a [Event],
    pub settings: Settings,
    /// In the order in which they were sent.
    pub exchanges: Vec<&'a Exchange>,
    /// In the order in which they were first sent.
    pub submissions: Vec<Submission<'a>>,
    /// Every successful read, by the graph and the batch of its label.
    pub sightings: BTreeMap<(Graph, u64), Vec<Sighting<'a>>>,
    /// Every piece of a subscription that arrived whole.
    pub pieces: Vec<(&'a Exchange, Follow, Piece)>,
    shown: [RunningMax<u64>; 2],
}

/// One write, with every attempt to send it.
pub struct Submission<'a> {
    pub write: &'a Write,
    pub attempts: Vec<&'a Exchange>,
    /// The attempts that were acknowledged.
    pub receipts: Vec<(&'a Exchange, Receipt)>,
}

/// One successful read.
pub struct Sighting<'a> {
    pub exchange: &'a Exchange,
    pub route: Route,
    pub at: At,
    pub batch: u64,
    pub content: Content,
}

impl<'a> History<'a> {
    /// Indexes a record. A 200 that cannot be parsed is a breach, and is otherwise left out.
    pub fn read(events: &'a [Event], verdict: &mut Verdict) -> Self {
        let exchanges = events.iter().filter_map(|event| if let Event::Exchange(it) = event { Some(it) } else { None });
        let mut exchanges: Vec<&Exchange> = exchanges.collect();
        exchanges.sort_by_key(|exchange| exchange.sent_us);
        let submissions = submissions(&exchanges, verdict);
        let (mut sightings, pieces) = (sightings(&exchanges, verdict), pieces(&exchanges, verdict));
        for sighting in pieces.iter().flat_map(|(exchange, follow, piece)| as_reads(exchange, *follow, piece)) {
            sightings.entry((Graph::Compat, sighting.batch)).or_default().push(sighting);
        }
        let shown = [Graph::Compat, Graph::Routes].map(|graph| {
            let of_graph = sightings.range((graph, 0)..=(graph, u64::MAX)).flat_map(|(_, seen)| seen);
            RunningMax::new(of_graph.map(|sighting| (sighting.exchange.done_us, sighting.batch)))
        });
        let settings = events.iter().find_map(|event| if let Event::Settings(it) = event { Some(*it) } else { None });
        History { events, settings: settings.unwrap_or_default(), exchanges, submissions, sightings, pieces, shown }
    }

    /// The newest batch that this graph's measure had shown anyone before a moment. Batch 0 is always published.
    pub fn shown_before(&self, graph: Graph, moment_us: u64) -> u64 {
        self.shown[graph as usize].before(moment_us).unwrap_or(0)
    }

    /// The manual batches that were closed, by when a client knew it. `None` if batches close by themselves.
    pub fn closes(&self) -> Option<RunningMax<u64>> {
        let mut asked = self.exchanges.iter().filter(|it| matches!(it.request, Request::CloseBatch)).peekable();
        asked.peek()?;
        Some(RunningMax::new(asked.filter_map(|it| Some((it.done_us, it.success()?.json::<Closed>().ok()?.batch)))))
    }

    /// The last batch whose graph can be known. A named write that stayed undecided (which already breaks P8) may touch
    /// any edge, so that is the last one that was shown before it was sent.
    pub fn horizon(&self, graph: Graph) -> u64 {
        let mut named = self.submissions.iter().filter(|it| it.write.graph == graph && it.write.sender.is_some());
        named.find(|it| it.is_undecided()).map_or(u64::MAX, |it| self.shown_before(graph, it.first_sent_us()))
    }

    /// Whether a newer batch had already been shown when this read began.
    pub fn is_stale(&self, sighting: &Sighting) -> bool {
        matches!(sighting.at, At::Min { .. })
            && sighting.batch < self.shown_before(sighting.route.graph(), sighting.exchange.sent_us)
    }

    /// One graph's batches that were shown, oldest first, each with the reads that showed it.
    pub fn batches(&self, graph: Graph) -> impl Iterator<Item = (u64, &[Sighting<'a>])> {
        self.sightings.range((graph, 0)..=(graph, u64::MAX)).map(|(&(_, batch), seen)| (batch, seen.as_slice()))
    }

    /// The acknowledged writes to one graph, in the order in which they apply.
    pub fn log(&self, graph: Graph) -> Vec<(Receipt, &'a Write)> {
        let of_graph = self.submissions.iter().filter(|submission| submission.write.graph == graph);
        let mut log: Vec<_> = of_graph.filter_map(|it| Some((it.receipt()?, it.write))).collect();
        log.sort_by_key(|&(receipt, _)| receipt);
        log
    }
}

impl Submission<'_> {
    pub fn receipt(&self) -> Option<Receipt> {
        self.receipts.first().map(|&(_, receipt)| receipt)
    }

    pub fn first_sent_us(&self) -> u64 {
        self.attempts[0].sent_us
    }

    pub fn acknowledged_us(&self) -> Option<u64> {
        self.receipts.iter().map(|(attempt, _)| attempt.done_us).min()
    }

    /// Whether nobody was ever told if it was applied.
    pub fn is_undecided(&self) -> bool {
        self.receipts.is_empty() && self.attempts.iter().any(|attempt| attempt.is_in_doubt())
    }
}

fn submissions<'a>(exchanges: &[&'a Exchange], verdict: &mut Verdict) -> Vec<Submission<'a>> {
    let mut submissions: Vec<Submission> = Vec::new();
    let mut places: HashMap<&Write, usize> = HashMap::new();
    for &exchange in exchanges {
        let Request::Write(write) = &exchange.request else { continue };
        let next = submissions.len();
        let place = if write.sender.is_some() { *places.entry(write).or_insert(next) } else { next };
        if place == next {
            submissions.push(Submission { write, attempts: Vec::new(), receipts: Vec::new() });
        }
        submissions[place].attempts.push(exchange);
        match exchange.success().map(|answer| answer.json()) {
            Some(Ok(receipt)) => submissions[place].receipts.push((exchange, receipt)),
            Some(Err(error)) => verdict.breach(Rule::Form, format!("{exchange}: {error:#}")),
            None => {}
        }
    }
    submissions
}

fn sightings<'a>(exchanges: &[&'a Exchange], verdict: &mut Verdict) -> BTreeMap<(Graph, u64), Vec<Sighting<'a>>> {
    let parse = |&exchange: &&'a Exchange| {
        let Request::Read(route, at) = exchange.request else { return None };
        Some((exchange, route, at, Content::parse(route, exchange.success()?)))
    };
    let mut sightings: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (exchange, route, at, parsed) in exchanges.par_iter().filter_map(parse).collect::<Vec<_>>() {
        match parsed {
            Ok((batch, content)) => {
                let sighting = Sighting { exchange, route, at, batch, content };
                sightings.entry((route.graph(), batch)).or_default().push(sighting);
            }
            Err(error) => verdict.breach(Rule::Form, format!("{exchange}: {error:#}")),
        }
    }
    sightings
}

fn pieces<'a>(exchanges: &[&'a Exchange], verdict: &mut Verdict) -> Vec<(&'a Exchange, Follow, Piece)> {
    let parse = |&exchange: &&'a Exchange| {
        let Request::Follow(follow) = exchange.request else { return None };
        let piece = Piece::parse(&exchange.success()?.body);
        let piece = piece.map_err(|error| verdict.breach(Rule::Form, format!("{exchange}: {error:#}")));
        Some((exchange, follow, piece.ok()?))
    };
    exchanges.iter().filter_map(parse).collect()
}

/// The reads that would have shown the same as a piece of a subscription.
fn as_reads<'a>(exchange: &'a Exchange, follow: Follow, piece: &Piece) -> Vec<Sighting<'a>> {
    let Piece::Batch { snapshot, changes, summary } = piece else { return Vec::new() };
    let batch = summary.batch;
    let at = if follow.from.is_none() { At::Plain } else { At::Exact(batch) };
    // Batch 0 has no pairs, so a snapshot is the change from there, and can only be wrong if it removes any.
    let (route, content) = match follow.from.filter(|_| snapshot.is_none()) {
        None if changes.removed.is_empty() => (Route::Pairs, Content::pairs(changes.added.clone())),
        from => (Route::Changes(from.unwrap_or(0)), Content::Changes(changes.clone())),
    };
    let reads = [(Route::Summary, Content::Summary(summary.clone())), (route, content)];
    reads.map(|(route, content)| Sighting { exchange, route, at, batch, content }).into()
}

/// Answers "what is the greatest value among those with a smaller key?".
pub struct RunningMax<T>(Vec<(u64, T)>);

impl<T: Copy + Ord> RunningMax<T> {
    pub fn new(entries: impl Iterator<Item = (u64, T)>) -> Self {
        let mut entries: Vec<_> = entries.collect();
        entries.sort_unstable();
        for at in 1..entries.len() {
            entries[at].1 = entries[at].1.max(entries[at - 1].1);
        }
        RunningMax(entries)
    }

    pub fn before(&self, key: u64) -> Option<T> {
        self.0[..self.0.partition_point(|entry| entry.0 < key)].last().map(|entry| entry.1)
    }
}

pub fn seconds(time_us: u64) -> f64 {
    time_us as f64 / SECOND_US as f64
}

/// Enough to find the exchange in the record.
impl fmt::Display for Exchange {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "[{:.6}..{:.3} s, node {}] ", seconds(self.sent_us), seconds(self.done_us), self.gateway)?;
        match &self.request {
            Request::Write(write) => write!(out, "write to {:?} by {:?}", write.graph, write.sender)?,
            Request::Probe(probe) | Request::Intrude(probe) => write!(out, "{}", probe.name)?,
            Request::Named(graph, Call::Write { sender, .. }) => write!(out, "write to {} by {sender:?}", graph.name)?,
            Request::Named(graph, call) => write!(out, "{call:?} of {}", graph.name)?,
            other => write!(out, "{other:?}")?,
        }
        match &self.outcome {
            Ok(answer) if answer.status != 200 => write!(out, " -> {} {:.160}", answer.status, answer.body),
            Ok(answer) => answer.batch.map_or(Ok(()), |batch| write!(out, " -> batch {batch}")),
            Err(reason) => write!(out, " -> {reason}"),
        }
    }
}
