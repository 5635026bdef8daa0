//! A workload of any size, which keeps nothing for an edge and always knows its optimum.
//!
//! A load's edges are a formula of its place and its generation. Each load has a *profit* and each carrier a *price*,
//! and no edge weighs more than those of its ends together, so their sum over all vertices bounds every matching.
//! Edges that weigh just that much are *tight*, and a perfect matching of tight edges is planted: so the bound is the
//! optimum. Without weights, profits are 1 and prices 0.
//!
//! Places form rings of eight. Each load but the first has tight edges to its own carrier and the one before. The first
//! has one to any carrier of the ring, and those up to there make way. So a newcomer there moves up to seven pairs.
//! All other edges are decoys: regional, skewed, and in nested classes, as in `dense`. One carrier is a hub.
//!
//! The stream books loads, which newcomers replace, and reprices them. It also deletes the edges of published pairs,
//! the hub's at once, and puts them back later. Apart from those it depends on the seed alone, so another process can
//! [find](Planted::seek) where it was left from the graph's digest.

mod formula;
mod hub;

use std::collections::{BTreeMap, VecDeque};
use std::ops::{AddAssign, Range};

use roundhouse_model::{Op, Update};

use crate::dice::Dice;
use crate::reference::edge_digest;
use crate::{Edge, WeightedEdge};
use formula::{Formula, HUB, Load, RING};
use hub::Hub;

/// One published pair loses its edge for so many updates.
const UPDATES_PER_CUT: usize = 500;
/// An edge is put back after so many requests, which is 2 s in the benchmark.
const CUT_REQUESTS: u32 = 200;
const REPRICING_SHARE: f64 = 0.3;
/// With uneven traffic, half of the events are in one of so many stretches of places.
const STRETCHES: usize = 100;
/// The next stretch takes over after so many events for each place of one.
const EVENTS_PER_BUSY_PLACE: usize = 2;

/// What is known of a graph, or how updates change that. All of it wraps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Totals {
    /// How many edges it has.
    pub edges: u64,
    /// The contract's digest.
    pub digest: u64,
    /// The optimum when no edge is cut.
    pub optimum: u64,
    /// The weight of the edges that are cut. The optimum is less by at most this.
    pub cut_weight: u64,
}

impl AddAssign for Totals {
    fn add_assign(&mut self, other: Self) {
        self.edges = self.edges.wrapping_add(other.edges);
        self.digest = self.digest.wrapping_add(other.digest);
        self.optimum = self.optimum.wrapping_add(other.optimum);
        self.cut_weight = self.cut_weight.wrapping_add(other.cut_weight);
    }
}

/// Of an edge that comes, with a `sign` of 1, or goes, with -1.
fn totals_of(formula: &Formula, (left, right, weight): WeightedEdge, sign: i64) -> Totals {
    let digest = edge_digest((left, right), formula.is_weighted.then_some(weight));
    Totals { edges: sign as u64, digest: digest.wrapping_mul(sign as u64), ..Totals::default() }
}

/// The updates of one request.
#[derive(Clone, Debug, Default)]
pub struct Part {
    /// They count from 1.
    pub number: u32,
    /// It may be sent only once the parts up to this number are saved. Otherwise parts can be applied in any order.
    pub after: u32,
    /// What to send.
    pub updates: Vec<Update>,
    /// The same for a checker that follows only some loads, and all pairs: the others' updates are left out, unless
    /// they may end a pair, and a load leaves in one update.
    pub abridged: Vec<Update>,
    /// What it does to the graph.
    pub change: Totals,
}

/// The graph, and its stream.
#[derive(Clone)]
pub struct Planted {
    formula: Formula,
    loads: Vec<Load>,
    /// For each place, the last part that touched its load.
    touched: Vec<u32>,
    /// The published partner of each load, or 0.
    partners: Vec<u64>,
    hub: Hub,
    hub_pair: Option<Edge>,
    /// The edges that are cut, and the same in order with the part that cut them.
    cut: BTreeMap<Edge, u32>,
    to_restore: VecDeque<(u32, Edge)>,
    parts: u32,
    loads_per_followed: u64,
    is_uneven: bool,
    events: Dice,
    event_count: u64,
    cuts: Dice,
}

impl Planted {
    /// A graph of about so many `edges`, with a mean degree of 100 from 2.5M up. It takes 20 bytes a load.
    pub fn new(edges: usize, is_weighted: bool, seed: u64) -> Self {
        Self::with_degree(edges, None, is_weighted, seed)
    }

    /// The same, with another mean `degree` from 4 to 100 if one is given.
    pub fn with_degree(edges: usize, degree: Option<usize>, is_weighted: bool, seed: u64) -> Self {
        let formula = Formula::new(edges, degree, is_weighted, seed);
        Self {
            formula,
            loads: (0..formula.places as u32).map(|place| Load { place, ..Load::default() }).collect(),
            touched: vec![0; formula.places],
            partners: vec![0; formula.places],
            hub: Hub::new(&formula),
            hub_pair: None,
            cut: BTreeMap::new(),
            to_restore: VecDeque::new(),
            parts: 0,
            loads_per_followed: 1,
            is_uneven: false,
            events: Dice::new(seed, "planted events"),
            event_count: 0,
            cuts: Dice::new(seed, "planted cuts"),
        }
    }

    /// Puts half of the events in a hundredth of the places, which lie together and change now and then.
    pub fn uneven(self) -> Self {
        Self { is_uneven: true, ..self }
    }

    /// Has [`Part::abridged`] keep one load in so many whole.
    pub fn following(self, loads_per_followed: u64) -> Self {
        Self { loads_per_followed, ..self }
    }

    /// One load in this many is followed.
    pub fn loads_per_followed(&self) -> u64 {
        self.loads_per_followed
    }

    /// Whether this is one of them.
    pub fn follows(&self, left: u64) -> bool {
        left.is_multiple_of(self.loads_per_followed)
    }

    /// Whether it needs a weighted graph.
    pub fn is_weighted(&self) -> bool {
        self.formula.is_weighted
    }

    /// How many loads there are, and as many carriers.
    pub fn place_count(&self) -> usize {
        self.loads.len()
    }

    /// The inserts of these places' loads as they are now, cut edges included.
    pub fn inserts(&self, places: impl Iterator<Item = usize>) -> impl Iterator<Item = Update> {
        let edges = places.flat_map(|place| self.formula.edges(self.loads[place]));
        edges.map(|(left, right, weight)| Update::weighted(left, right, weight))
    }

    /// The same for the loads that are followed.
    pub fn followed_inserts(&self) -> impl Iterator<Item = Update> {
        self.inserts((0..self.loads.len()).filter(|&place| self.follows(self.formula.left(self.loads[place]))))
    }

    /// What these places add to the graph's totals, when no edge is cut.
    pub fn totals(&self, places: Range<usize>) -> Totals {
        let mut totals = Totals::default();
        for place in places {
            totals.optimum += u64::from(self.formula.profit(self.loads[place]) + self.formula.price(place));
            self.formula.edges(self.loads[place]).for_each(|edge| totals += totals_of(&self.formula, edge, 1));
        }
        totals
    }

    /// Trial.
    pub fn quick_optimum(&self, n: usize) -> u64 { (0..n).map(|p| u64::from(self.formula.profit(self.loads[p]) + self.formula.price(p))).sum() }

    /// The weight of an edge, if it is there.
    pub fn weight(&self, (left, right): Edge) -> Option<u32> {
        let edge = self.edges(self.loads[self.find(left)?]).find(|edge| edge.1 == right)?;
        (!self.cut.contains_key(&(left, right))).then_some(edge.2)
    }

    /// Skips events until the graph, which has these `totals`, has `digest`. Returns its totals then, or nothing if
    /// that did not happen in `events_max`.
    pub fn seek(&mut self, mut totals: Totals, digest: u64, events_max: usize) -> Option<Totals> {
        for _ in 0..=events_max {
            if totals.digest == digest {
                return Some(totals);
            }
            let mut part = Part::default();
            self.event(&mut part);
            totals += part.change;
        }
        None
    }

    /// How many loads have been booked or repriced.
    pub fn event_count(&self) -> u64 {
        self.event_count
    }

    /// Moves a new graph on to the end of `events`. Returns the updates that take a cluster there, in any order, which has
    /// all earlier events and some of these, and may lack any of `cuts` and of the hub's edges.
    pub fn mend(&mut self, events: Range<u64>, cuts: &[Edge]) -> impl Iterator<Item = Update> {
        let mut departures = Vec::new();
        for event in 0..events.end {
            let mut part = Part { number: events.contains(&event).into(), ..Part::default() };
            self.event(&mut part);
            departures.extend(part.abridged.iter().filter(|update| part.number > 0 && update.op == Op::DeleteLeft));
        }
        let (touched, this) = (std::mem::replace(&mut self.touched, vec![0; self.loads.len()]), &*self);
        let cuts = cuts.iter().filter_map(|&edge| Some((edge.0, edge.1, this.weight(edge)?)));
        let lone_edges = cuts.chain(this.loads.iter().filter_map(|&load| this.formula.hub_edge(load)));
        let departures = departures.into_iter().filter(|update: &Update| this.find(update.src).is_none());
        departures
            .chain(this.inserts((0..touched.len()).filter(move |&place| touched[place] > 0)))
            .chain(lone_edges.map(|(left, right, weight)| Update::weighted(left, right, weight)))
    }

    /// The next `count` or more updates of the stream, by at most 2,000.
    pub fn stream(&mut self, count: usize) -> Part {
        let mut part = self.next_part();
        self.move_hub(count / 2, &mut part);
        let restored_until = part.updates.len().midpoint(count);
        let random = (0..count.div_ceil(UPDATES_PER_CUT)).map(|_| self.cuts.below(self.loads.len()));
        let places: Vec<usize> = random.collect();
        self.hub_pair.take().into_iter().for_each(|pair| self.cut_edge(pair, &mut part));
        places.into_iter().for_each(|place| self.cut_pair(place, &mut part));
        self.restore(part.number.saturating_sub(CUT_REQUESTS), restored_until, &mut part);
        while part.updates.len() < count {
            self.event(&mut part);
        }
        part
    }

    /// Deletes the edges of up to `pairs` published pairs, in parts of `count`. Storms are by turns local and scattered.
    pub fn storm(&mut self, pairs: usize, count: usize) -> Vec<Part> {
        let scattered = self.cuts.chance(0.5);
        let mut places = self.cuts.tour(self.loads.len(), scattered).take(pairs).peekable();
        let mut parts = Vec::new();
        while places.peek().is_some() {
            let mut part = self.next_part();
            places.by_ref().take(count).for_each(|place| self.cut_pair(place, &mut part));
            parts.push(part);
        }
        parts
    }

    /// Puts back every edge that is cut, in parts of `count`. The graph can then be found by [`Self::seek`].
    pub fn finish(&mut self, count: usize) -> Vec<Part> {
        let mut parts = Vec::new();
        while !self.to_restore.is_empty() || !self.has_whole_hub() {
            let mut part = self.next_part();
            self.bring_hub_back(count, &mut part);
            self.restore(u32::MAX, count, &mut part);
            parts.push(part);
        }
        parts
    }

    /// Learns that a pair has been published, or has been withdrawn.
    pub fn note(&mut self, (left, right): Edge, published: bool) {
        let Some(place) = self.find(left) else { return };
        if published || self.partners[place] == right {
            self.partners[place] = if published { right } else { 0 };
        }
        if published && right == self.formula.right(HUB) {
            self.hub_pair = Some((left, right));
        }
    }

    fn find(&self, left: u64) -> Option<usize> {
        let place = self.formula.place_of(left);
        self.loads.get(place).filter(|&&load| self.formula.left(load) == left).map(|_| place)
    }

    /// The edges of a load, cut or not, but for one that left with the hub.
    fn edges(&self, load: Load) -> impl Iterator<Item = WeightedEdge> + use<> {
        let gone = (!self.hub.is_at(load.place as usize)).then(|| self.formula.right(HUB));
        self.formula.edges(load).filter(move |edge| Some(edge.1) != gone)
    }

    fn next_part(&mut self) -> Part {
        self.parts += 1;
        Part { number: self.parts, after: self.hub.left_in, ..Part::default() }
    }

    fn touch(&mut self, place: usize, part: &mut Part) {
        let before = std::mem::replace(&mut self.touched[place], part.number);
        if before != part.number {
            part.after = part.after.max(before);
        }
    }

    fn count(&mut self, edge: WeightedEdge, sign: i64, part: &mut Part) {
        part.change += totals_of(&self.formula, edge, sign);
        if edge.1 == self.formula.right(HUB) {
            self.hub.departure += totals_of(&self.formula, edge, -sign);
        }
    }

    fn insert(&mut self, edge @ (left, right, weight): WeightedEdge, part: &mut Part) {
        part.updates.push(Update::weighted(left, right, weight));
        part.abridged.extend(self.follows(left).then_some(Update::weighted(left, right, weight)));
        self.count(edge, 1, part);
    }

    fn cut_pair(&mut self, place: usize, part: &mut Part) {
        let right = std::mem::take(&mut self.partners[place]);
        self.cut_edge((self.formula.left(self.loads[place]), right), part);
    }

    fn cut_edge(&mut self, edge @ (left, right): Edge, part: &mut Part) {
        let Some(weight) = self.weight(edge) else { return };
        self.touch(self.formula.place_of(left), part);
        self.cut.insert(edge, weight);
        self.to_restore.push_back((part.number, edge));
        part.updates.push(Update::delete(left, right));
        part.abridged.push(Update::delete(left, right));
        part.change += Totals { cut_weight: weight.into(), ..Totals::default() };
        self.count((left, right, weight), -1, part);
    }

    /// Puts back the edges that the parts up to `number` have cut, until `part` has `count` updates.
    fn restore(&mut self, number: u32, count: usize, part: &mut Part) {
        while part.updates.len() < count
            && let Some(&(_, edge)) = self.to_restore.front().filter(|next| next.0 <= number)
        {
            self.to_restore.pop_front();
            if let Some(weight) = self.uncut(edge, part) {
                self.touch(self.formula.place_of(edge.0), part);
                self.insert((edge.0, edge.1, weight), part);
            }
        }
    }

    /// Forgets that an edge is cut, and returns its weight if it was.
    fn uncut(&mut self, edge: Edge, part: &mut Part) -> Option<u32> {
        let weight = self.cut.remove(&edge)?;
        part.change.cut_weight = part.change.cut_weight.wrapping_sub(weight.into());
        Some(weight)
    }

    fn place_of_event(&mut self) -> usize {
        if !self.is_uneven || self.events.chance(0.5) {
            return self.events.below(self.loads.len());
        }
        let width = self.loads.len().div_ceil(STRETCHES);
        let stretch = self.event_count as usize / (width * EVENTS_PER_BUSY_PLACE);
        (stretch * width + self.events.below(width)) % self.loads.len()
    }

    /// Books or reprices one load. Half of the events are at the head of a ring, where they cause the most work.
    fn event(&mut self, part: &mut Part) {
        self.event_count += 1;
        let place = self.place_of_event();
        let place = if self.events.chance(0.5) { place - place % RING } else { place };
        let is_repricing = self.events.chance(REPRICING_SHARE) && self.is_weighted();
        let is_spelled_out = self.events.chance(0.5) && !is_repricing;
        let (old, left) = (self.loads[place], self.formula.left(self.loads[place]));
        self.touch(place, part);
        for edge @ (_, right, _) in self.edges(old) {
            if self.uncut((left, right), part).is_none() {
                self.count(edge, -1, part);
                part.updates.extend(is_spelled_out.then_some(Update::delete(left, right)));
            }
        }
        if is_repricing {
            self.loads[place].repricings = old.repricings.wrapping_add(1);
        } else {
            part.updates.extend((!is_spelled_out).then_some(Update::on_vertex(Op::DeleteLeft, left)));
            part.abridged.push(Update::on_vertex(Op::DeleteLeft, left));
            (self.loads[place].generation, self.partners[place]) = (old.generation.wrapping_add(1), 0);
        }
        let [before, after] = [old, self.loads[place]].map(|load| u64::from(self.formula.profit(load)));
        part.change.optimum = part.change.optimum.wrapping_add(after).wrapping_sub(before);
        self.edges(self.loads[place]).for_each(|edge| self.insert(edge, part));
    }
}
