//! A given list of edges as a market: a few of them are always out, and published pairs are the first to go.

use std::collections::VecDeque;

use roundhouse_model::Update;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::dice::Dice;
use crate::market::Market;
use crate::{Edge, Side, WeightedEdge};

/// One edge in this many is out at a time. More would wear away the structure that the list was chosen for.
const EDGES_PER_ABSENT: usize = 200;

pub struct Fixed {
    edges: Vec<Edge>,
    /// The same edges with their weights, in order. Empty if they have none.
    weighted: Vec<WeightedEdge>,
    loaded: usize,
    /// The distinct vertices of each side, in order.
    vertices: [Vec<u64>; 2],
    partners: FxHashMap<u64, u64>,
    absent: VecDeque<Edge>,
    /// The same edges, for looking up.
    is_absent: FxHashSet<Edge>,
    dice: Dice,
}

impl Fixed {
    pub fn new(edges: Vec<Edge>, seed: u64) -> Self {
        assert!(!edges.is_empty(), "a workload needs an edge");
        let vertices = [Side::Left, Side::Right].map(|side| {
            let mut ids: Vec<u64> = edges.iter().map(|&(left, right)| side.edge(left, right).0).collect();
            ids.sort_unstable();
            ids.dedup();
            ids
        });
        let dice = Dice::new(seed, "fixed");
        let (partners, absent, is_absent) = Default::default();
        Self { edges, weighted: Vec::new(), loaded: 0, vertices, partners, absent, is_absent, dice }
    }

    pub fn weighted(mut weighted: Vec<WeightedEdge>, seed: u64) -> Self {
        let plain = Self::new(weighted.iter().map(|&(left, right, _)| (left, right)).collect(), seed);
        weighted.sort_unstable();
        Self { weighted, ..plain }
    }

    /// The weighted edges from this one on.
    fn from(&self, edge: Edge) -> &[WeightedEdge] {
        &self.weighted[self.weighted.partition_point(|&(left, right, _)| (left, right) < edge)..]
    }

    fn insertion(&self, (left, right): Edge) -> Update {
        Update { weight: self.from((left, right)).first().map_or(1, |edge| edge.2), ..Update::insert(left, right) }
    }

    fn take_pair(&mut self, place: usize) -> Option<Edge> {
        self.partners.remove_entry(&self.vertices[Side::Left as usize][place])
    }
}

impl Market for Fixed {
    fn load(&mut self, out: &mut Vec<Update>) -> bool {
        let Some(&edge) = self.edges.get(self.loaded) else { return false };
        self.loaded += 1;
        out.push(self.insertion(edge));
        true
    }

    fn step(&mut self, out: &mut Vec<Update>) {
        if self.absent.len() > self.edges.len() / EDGES_PER_ABSENT {
            let edge = self.absent.pop_front().expect("some are absent");
            self.is_absent.remove(&edge);
            return out.push(self.insertion(edge));
        }
        let place = self.dice.below(self.place_count(Side::Left));
        let (left, right) = self.take_pair(place).unwrap_or_else(|| self.edges[self.dice.below(self.edges.len())]);
        self.absent.push_back((left, right));
        self.is_absent.insert((left, right));
        out.push(Update::delete(left, right));
    }

    fn restate(&mut self, whole_load: bool, out: &mut Vec<Update>) -> f64 {
        let (left, right) = self.edges[self.dice.below(self.edges.len())];
        let siblings = if whole_load { self.from((left, 0)) } else { &[] };
        let others =
            siblings.iter().take_while(|edge| edge.0 == left).map(|edge| edge.1).filter(|&other| other != right);
        let edges = others.chain([right]).map(|right| (left, right));
        out.extend(edges.filter(|edge| !self.is_absent.contains(edge)).map(|edge| self.insertion(edge)));
        1.0
    }

    fn note(&mut self, (left, right): Edge, published: bool) {
        // A hub's pairs are none of the list's edges, and putting one back would add to the graph.
        let [lefts, rights] = &self.vertices;
        if published && lefts.binary_search(&left).is_ok() && rights.binary_search(&right).is_ok() {
            self.partners.insert(left, right);
        } else if self.partners.get(&left) == Some(&right) {
            self.partners.remove(&left);
        }
    }

    fn sever(&mut self, count: usize, scattered: bool) -> Vec<Update> {
        let places = self.dice.tour(self.place_count(Side::Left), scattered);
        let pairs: Vec<Edge> = places.filter_map(|place| self.take_pair(place)).take(count).collect();
        self.absent.extend(&pairs);
        self.is_absent.extend(&pairs);
        pairs.into_iter().map(|(left, right)| Update::delete(left, right)).collect()
    }

    fn place_count(&self, side: Side) -> usize {
        self.vertices[side as usize].len()
    }

    fn vertex_at(&self, side: Side, place: usize) -> u64 {
        self.vertices[side as usize][place]
    }
}
