//! A matching's graph as two ordered sets.

use std::collections::{BTreeMap, BTreeSet};

use roundhouse_model::{Op, Update};

use super::{Problem, capacity_digest, edge_digest};
use crate::{Edge, WeightedEdge};

/// A bipartite graph that applies updates one at a time, as the contract describes them. By default it has no weights.
#[derive(Clone, Debug, Default)]
pub struct Graph {
    is_weighted: bool,
    unmatched_cost: Option<u32>,
    by_left: BTreeMap<Edge, u32>,
    /// The same edges, as (right, left).
    by_right: BTreeSet<Edge>,
    /// Those other than 1.
    capacities: BTreeMap<u64, u32>,
    digest: u64,
}

impl Graph {
    /// An empty graph, with weights or without.
    pub fn new(is_weighted: bool) -> Self {
        Self { is_weighted, ..Self::default() }
    }

    /// The same if each edge weighs an `unmatched_cost` less its own. Its digest then has the costs.
    #[must_use]
    pub fn with_costs(self, unmatched_cost: Option<u32>) -> Self {
        Self { unmatched_cost, ..self }
    }

    /// Applies one update. Claims and releases change nothing here.
    ///
    /// # Panics
    /// On `delete_vertex`, which a bipartite graph refuses.
    pub fn apply(&mut self, update: Update) {
        self.apply_watching(update, |_| {});
    }

    /// Applies one update, and shows `removed` every edge that it takes out.
    pub fn apply_watching(&mut self, Update { op, src, dst, weight, .. }: Update, mut removed: impl FnMut(Edge)) {
        let doomed: Vec<Edge> = match op {
            Op::Insert => return self.insert(src, dst, if self.is_weighted { weight } else { 1 }),
            Op::Capacity => return self.set_capacity(src, weight),
            Op::Delete => vec![(src, dst)],
            Op::DeleteLeft => self.rights_of(src).map(|(right, _)| (src, right)).collect(),
            Op::DeleteRight => self.lefts_of(src).map(|left| (left, src)).collect(),
            Op::DeleteVertex => panic!("a bipartite graph has no delete_vertex"),
            _ => return,
        };
        for (left, right) in doomed {
            if let Some(weight) = self.by_left.remove(&(left, right)) {
                self.by_right.remove(&(right, left));
                self.digest = self.digest.wrapping_sub(self.term(left, right, weight));
                removed((left, right));
            }
        }
    }

    /// The next right vertex that has an edge, or after the last the first.
    pub fn right_after(&self, right: u64) -> Option<u64> {
        let later = self.by_right.range((right, u64::MAX)..).find(|edge| edge.0 > right);
        later.or(self.by_right.first()).map(|edge| edge.0)
    }

    fn term(&self, left: u64, right: u64, weight: u32) -> u64 {
        edge_digest((left, right), self.is_weighted.then_some(self.unmatched_cost.map_or(weight, |it| it - weight)))
    }

    fn insert(&mut self, left: u64, right: u64, weight: u32) {
        match self.by_left.insert((left, right), weight) {
            Some(old) => self.digest = self.digest.wrapping_sub(self.term(left, right, old)),
            None => drop(self.by_right.insert((right, left))),
        }
        self.digest = self.digest.wrapping_add(self.term(left, right, weight));
    }

    fn set_capacity(&mut self, right: u64, capacity: u32) {
        let old = if capacity == 1 { self.capacities.remove(&right) } else { self.capacities.insert(right, capacity) };
        self.digest = self.digest.wrapping_sub(capacity_digest(right, old.unwrap_or(1)));
        self.digest = self.digest.wrapping_add(capacity_digest(right, capacity));
    }

    /// Whether the edge is there.
    pub fn contains(&self, left: u64, right: u64) -> bool {
        self.by_left.contains_key(&(left, right))
    }

    /// The edge's weight, if it is there.
    pub fn weight(&self, left: u64, right: u64) -> Option<u32> {
        self.by_left.get(&(left, right)).copied()
    }

    /// How many pairs a right vertex may be in.
    pub fn capacity(&self, right: u64) -> u32 {
        self.capacities.get(&right).copied().unwrap_or(1)
    }

    /// The capacities other than 1, as (right, capacity), in order.
    pub fn capacities(&self) -> impl Iterator<Item = (u64, u32)> {
        self.capacities.iter().map(|(&right, &capacity)| (right, capacity))
    }

    /// The edges of a left vertex, as (right, weight), in order.
    pub fn rights_of(&self, left: u64) -> impl Iterator<Item = (u64, u32)> {
        self.by_left.range((left, 0)..=(left, u64::MAX)).map(|(edge, &weight)| (edge.1, weight))
    }

    /// The neighbours of a right vertex, in order.
    pub fn lefts_of(&self, right: u64) -> impl Iterator<Item = u64> {
        self.by_right.range((right, 0)..=(right, u64::MAX)).map(|edge| edge.1)
    }

    /// Every edge, in order.
    pub fn edges(&self) -> impl Iterator<Item = Edge> {
        self.by_left.keys().copied()
    }

    /// Every edge with its weight, in order.
    pub fn weighted_edges(&self) -> impl Iterator<Item = WeightedEdge> {
        self.by_left.iter().map(|(&(left, right), &weight)| (left, right, weight))
    }

    /// The graph as it is now, to be solved from scratch.
    pub fn problem(&self) -> Problem {
        Problem::new(self.weighted_edges(), self.capacities())
    }

    /// How many edges there are.
    pub fn edge_count(&self) -> usize {
        self.by_left.len()
    }

    /// The contract's `graph_digest`.
    pub fn digest(&self) -> u64 {
        self.digest
    }
}

impl Extend<Update> for Graph {
    fn extend<I: IntoIterator<Item = Update>>(&mut self, updates: I) {
        updates.into_iter().for_each(|update| self.apply(update));
    }
}
