//! A given list of edges as a market: a few of them are always out, and published pairs are the first to go.

use std::collections::VecDeque;

use roundhouse_model::Update;
use rustc_hash::FxHashMap;

use crate::dice::Dice;
use crate::workload::Market;
use crate::{Edge, Side};

/// One edge in this many is out at a time. More would wear away the structure that the list was chosen for.
const EDGES_PER_ABSENT: usize = 200;

pub struct Fixed {
    edges: Vec<Edge>,
    loaded: usize,
    /// The distinct vertices of each side, in order.
    vertices: [Vec<u64>; 2],
    partners: FxHashMap<u64, u64>,
    absent: VecDeque<Edge>,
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
        Self { edges, loaded: 0, vertices, partners: FxHashMap::default(), absent: VecDeque::new(), dice }
    }

    fn take_pair(&mut self, place: usize) -> Option<Edge> {
        self.partners.remove_entry(&self.vertices[Side::Left as usize][place])
    }
}

impl Market for Fixed {
    fn load(&mut self, out: &mut Vec<Update>) -> bool {
        let Some(&(left, right)) = self.edges.get(self.loaded) else { return false };
        self.loaded += 1;
        out.push(Update::insert(left, right));
        true
    }

    fn step(&mut self, out: &mut Vec<Update>) {
        if self.absent.len() > self.edges.len() / EDGES_PER_ABSENT {
            return out.extend(self.absent.pop_front().map(|(left, right)| Update::insert(left, right)));
        }
        let place = self.dice.below(self.place_count(Side::Left));
        let (left, right) = self.take_pair(place).unwrap_or_else(|| self.edges[self.dice.below(self.edges.len())]);
        self.absent.push_back((left, right));
        out.push(Update::delete(left, right));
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
        pairs.into_iter().map(|(left, right)| Update::delete(left, right)).collect()
    }

    fn place_count(&self, side: Side) -> usize {
        self.vertices[side as usize].len()
    }

    fn vertex_at(&self, side: Side, place: usize) -> u64 {
        self.vertices[side as usize][place]
    }
}
