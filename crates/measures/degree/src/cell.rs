//! One cell: the edges of the vertices whose home it is, and the job that ranks them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read, Write};

use bytes::Bytes;
use roundhouse_model::{CellId, Op, Round, Update, mix};
use roundhouse_rounds::{Cell, Change, Format, Key, Loader, Moment, Outcome, Saver, Step, View};
use serde::{Deserialize, Serialize};

use crate::measure::Degree;
use crate::{RANKS_MAX, Summary, encode};

const FORMAT: Format = *b"degree/1";

pub(crate) struct DegreeCell {
    measure: Degree,
    id: CellId,
    /// Each edge's weight, under both of its ends. The order of a B-tree is the same in every copy of the cell.
    weights: BTreeMap<(u64, u64), u32>,
    /// The most edges that it has had since the last job.
    peak_edges: u64,
    /// What its view holds, which is nothing unless it is cell 0.
    shown: Vec<u64>,
}

/// What a cell tells all the others.
#[derive(Default, Serialize, Deserialize)]
struct Report {
    share: Summary,
    held_edges: u64,
    peak_edges: u64,
    /// Degrees and vertices, best first.
    best: BTreeSet<(Reverse<u64>, u64)>,
}

impl Report {
    fn offer(&mut self, ranked: (Reverse<u64>, u64)) {
        self.best.insert(ranked);
        if self.best.len() > RANKS_MAX {
            self.best.pop_last();
        }
    }

    fn add(&mut self, other: Self) {
        self.share.vertices += other.share.vertices;
        self.share.edges += other.share.edges;
        self.share.graph_digest = self.share.graph_digest.wrapping_add(other.share.graph_digest);
        self.held_edges = self.held_edges.max(other.held_edges);
        self.peak_edges = self.peak_edges.max(other.peak_edges);
        other.best.into_iter().for_each(|ranked| self.offer(ranked));
    }
}

impl DegreeCell {
    pub fn new(measure: Degree, id: CellId) -> Self {
        Self { measure, id, weights: BTreeMap::new(), peak_edges: 0, shown: Vec::new() }
    }

    pub fn load(measure: Degree, id: CellId, saved: &mut dyn Read) -> io::Result<Self> {
        let mut loader = Loader::new(saved, FORMAT)?;
        let mut cell = Self { shown: loader.list()?, ..Self::new(measure, id) };
        for _ in 0..loader.record::<u64>()? {
            let [one, other, weight] = loader.record::<[u64; 3]>()?;
            cell.apply(&[Update::weighted(one, other, weight as u32)]);
        }
        loader.finish().map(|()| cell)
    }

    fn held_edges(&self) -> u64 {
        self.weights.len() as u64 / 2
    }

    /// Each edge that it holds, once.
    fn held(&self) -> impl Iterator<Item = Update> {
        let upward = self.weights.iter().filter(|((one, other), _)| one < other);
        upward.map(|(&(one, other), &weight)| Update::weighted(one, other, weight))
    }

    fn neighbours_of(&self, vertex: u64) -> impl Iterator<Item = u64> {
        self.weights.range((vertex, 0)..=(vertex, u64::MAX)).map(|(&(_, other), _)| other)
    }

    fn remove(&mut self, one: u64, other: u64) {
        self.weights.remove(&(one, other));
        self.weights.remove(&(other, one));
    }

    fn report(&self) -> Report {
        let mut report = Report { held_edges: self.held_edges(), peak_edges: self.peak_edges, ..Report::default() };
        for Update { src, dst, weight, .. } in self.edges() {
            let term = mix(mix(mix(src).wrapping_add(dst)).wrapping_add(weight.into()));
            report.share.graph_digest = report.share.graph_digest.wrapping_add(term);
            report.share.edges += 1;
        }
        let mut last = None;
        let vertices =
            self.weights.keys().map(|&(vertex, _)| vertex).filter(|&vertex| last.replace(vertex) != Some(vertex));
        for vertex in vertices.filter(|&vertex| self.measure.home(vertex) == self.id) {
            report.share.vertices += 1;
            report.offer((Reverse(self.neighbours_of(vertex).count() as u64), vertex));
        }
        report
    }

    /// Makes the view hold `values`. The runtime is told only what changes, and keeps the past for readers.
    fn show(&mut self, values: Vec<u64>, view: &mut dyn View) {
        for place in 0..values.len().max(self.shown.len()) {
            let (old, new) = (self.shown.get(place).copied(), values.get(place).copied());
            if old != new {
                view.record(Change { key: Key::first(0, place as u64), old, new });
            }
        }
        self.shown = values;
    }
}

impl Cell for DegreeCell {
    fn apply(&mut self, updates: &[Update]) {
        for &Update { op, src, dst, weight, .. } in updates {
            match op {
                Op::Insert => self.weights.extend([((src, dst), weight), ((dst, src), weight)]),
                Op::Delete => self.remove(src, dst),
                Op::DeleteVertex => {
                    while let Some(other) = { self.neighbours_of(src).next() } {
                        self.remove(src, other);
                    }
                }
                // A gateway takes no others for an undirected graph.
                _ => {}
            }
            self.peak_edges = self.peak_edges.max(self.held_edges());
        }
    }

    fn weigh(&self) -> Bytes {
        encode(&self.peak_edges)
    }

    fn step(&mut self, at: Moment, inbox: Vec<Bytes>, view: &mut dyn View) -> Step {
        if at.round == Round(0) {
            return Step::Send(vec![encode(&self.report()); self.measure.setup.grid.cell_count()]);
        }
        let mut all = Report::default();
        inbox.iter().for_each(|message| all.add(postcard::from_bytes(message).expect("a peer sends a report")));
        if self.id == CellId(0) {
            let values = all.best.iter().flat_map(|&(Reverse(degree), vertex)| [vertex, (degree as f64).to_bits()]);
            self.show(values.collect(), view);
        }
        self.peak_edges = self.held_edges();
        let [cell_bytes, peak_bytes] = [all.held_edges, all.peak_edges].map(|edges| self.measure.cell_bytes(edges));
        Step::Done(Outcome { summary: encode(&all.share), cell_bytes, peak_bytes, ..Outcome::default() })
    }

    fn save(&self, out: &mut dyn Write) -> io::Result<()> {
        let mut saver = Saver::new(out, FORMAT)?;
        saver.list(&self.shown)?;
        saver.record(self.held_edges())?;
        self.held().try_for_each(|edge| saver.record([edge.src, edge.dst, edge.weight.into()]))?;
        saver.finish()
    }

    /// Two cells may hold an edge. It is the share of the home of its lesser end.
    fn edges(&self) -> Box<dyn Iterator<Item = Update> + '_> {
        Box::new(self.held().filter(|edge| self.measure.home(edge.src) == self.id))
    }
}
