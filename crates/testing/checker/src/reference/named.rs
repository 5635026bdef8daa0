//! A graph of any definition, with its weights, capacities and claims.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::assignment::{heaviest_matching, heaviest_of_size};
use super::brandes::{Scores, Service, scores};
use super::freight::{Freight, FreightLine};
use super::{Ids, Pair, Update, mix, pair_digest};

/// What a load without a pair costs in a graph of rides.
pub const UNMATCHED_CENTS: u32 = 20_000;

/// A graph's definition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Kind {
    /// A matching without weights.
    Unweighted,
    /// A matching with weights.
    Weighted,
    /// Betweenness.
    Undirected,
    /// Betweenness, with edges that go one way.
    Directed,
    /// A matching with text ids, and costs of two decimals. The record has numbers for the ids, and the costs in cents.
    Rides,
    /// Betweenness without directions, with demand, closures and vertices that are inserted by themselves.
    Freight,
}

impl Kind {
    /// Whether its measure is a matching.
    pub fn is_matching(self) -> bool {
        matches!(self, Kind::Unweighted | Kind::Weighted | Kind::Rides)
    }

    /// What a pair adds to a summary's `weight`, given the weight or cost of its edge.
    pub fn worth(self, weight: u32) -> u32 {
        if self == Kind::Rides { UNMATCHED_CENTS - weight } else { weight }
    }
}

/// Which end of an edge a vertex is. In an undirected graph that makes no difference.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Side {
    /// A load.
    Left,
    /// A carrier.
    Right,
}

/// A pair, and who books it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Claim {
    /// The load.
    pub left: u64,
    /// The carrier.
    pub right: u64,
    /// The dispatcher.
    pub owner: u64,
}

/// One line of a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Line {
    /// A change of edges.
    Edges(Update),
    /// A right vertex and its capacity.
    Capacity(u64, u32),
    /// The end of a claim, if it is held.
    Release(Claim),
    /// The removal of a vertex's unclaimed edges.
    Clear(Side, u64),
    /// A line of a graph of freight.
    Freight(FreightLine),
}

/// The graph after some lines and grants.
pub struct NamedGraph {
    kind: Kind,
    ids: Ids,
    /// An undirected edge has its smaller end first.
    weights: BTreeMap<Pair, u32>,
    reversed: BTreeSet<Pair>,
    capacities: BTreeMap<u64, u32>,
    claims: BTreeMap<u64, Claim>,
    freight: Freight,
    digest: u64,
    changes: u64,
    removed: Vec<Pair>,
}

impl NamedGraph {
    /// An empty graph.
    pub fn new(kind: Kind, ids: Ids) -> Self {
        let (weights, reversed, capacities, claims, freight) = Default::default();
        NamedGraph {
            kind,
            ids,
            weights,
            reversed,
            capacities,
            claims,
            freight,
            digest: 0,
            changes: 0,
            removed: Vec::new(),
        }
    }

    /// Applies one line.
    pub fn apply(&mut self, line: Line) {
        match line {
            Line::Edges(Update::Insert(src, dst, weight)) => self.set_weight(self.key(src, dst), Some(weight)),
            Line::Edges(Update::Delete(src, dst)) => self.set_weight(self.key(src, dst), None),
            Line::Freight(line) => {
                self.freight.apply(line, &self.weights);
                self.changes += 1;
            }
            Line::Edges(Update::DeleteVertex(id)) => {
                self.freight.vertices.remove(&id);
                [Side::Left, Side::Right].into_iter().for_each(|side| self.delete_vertex(side, id))
            }
            Line::Edges(Update::DeleteLeft(id)) => self.delete_vertex(Side::Left, id),
            Line::Edges(Update::DeleteRight(id)) => self.delete_vertex(Side::Right, id),
            Line::Capacity(right, capacity) => {
                let id = self.ids.in_digests(right);
                let term = |capacity| if capacity == 1 { 0 } else { pair_digest((!id, u64::from(capacity))) };
                let old = self.capacities.insert(right, capacity).unwrap_or(1);
                self.digest = self.digest.wrapping_sub(term(old)).wrapping_add(term(capacity));
                self.changes += u64::from(old != capacity);
            }
            Line::Release(claim) if self.is_held(claim) => {
                self.claims.remove(&claim.left);
                self.changes += 1;
            }
            Line::Release(_) => {}
            Line::Clear(side, id) => {
                for (left, right, _) in self.edges_of(side, id) {
                    if self.claim_on(left).is_none_or(|claim| claim.right != right) {
                        self.set_weight((left, right), None);
                    }
                }
            }
        }
    }

    /// Gives a left vertex this claim, whether or not it deserves it.
    pub fn grant(&mut self, claim: Claim) {
        self.changes += u64::from(self.claims.insert(claim.left, claim) != Some(claim));
    }

    fn key(&self, src: u64, dst: u64) -> Pair {
        if matches!(self.kind, Kind::Undirected | Kind::Freight) { (src.min(dst), src.max(dst)) } else { (src, dst) }
    }

    fn set_weight(&mut self, edge @ (left, right): Pair, weight: Option<u32>) {
        let old = if let Some(weight) = weight {
            self.reversed.insert((right, left));
            self.weights.insert(edge, weight)
        } else {
            self.removed.extend(self.reversed.remove(&(right, left)).then_some(edge));
            if self.claim_on(left).is_some_and(|claim| claim.right == right) {
                self.claims.remove(&left);
            }
            self.freight.closed.remove(&edge);
            self.weights.remove(&edge)
        };
        let plain = pair_digest(self.key(self.ids.in_digests(left), self.ids.in_digests(right)));
        let term = |weight: Option<u32>| match weight {
            None => 0,
            Some(_) if self.kind == Kind::Unweighted => plain,
            Some(weight) => mix(plain.wrapping_add(weight.into())),
        };
        self.digest = self.digest.wrapping_sub(term(old)).wrapping_add(term(weight));
        self.changes += u64::from(old != weight);
    }

    fn delete_vertex(&mut self, side: Side, id: u64) {
        self.edges_of(side, id).into_iter().for_each(|(src, dst, _)| self.set_weight(self.key(src, dst), None));
    }

    /// A vertex's edges as (`src`, `dst`, `weight`), in the order in which they are read.
    pub fn edges_of(&self, side: Side, id: u64) -> Vec<(u64, u64, u32)> {
        let all = (id, 0)..=(id, u64::MAX);
        let out = self.weights.range(all.clone()).map(|(&(_, other), &weight)| (id, other, weight));
        let back = self.reversed.range(all).map(|&(_, other)| (other, id, self.weights[&(other, id)]));
        let mut edges = match (self.kind, side) {
            (Kind::Undirected | Kind::Freight, _) => {
                Vec::from_iter(out.chain(back.map(|(other, _, weight)| (id, other, weight))))
            }
            (_, Side::Left) => out.collect(),
            (_, Side::Right) => back.collect(),
        };
        edges.sort_unstable_by_key(|&(src, dst, weight)| (Reverse(self.kind.worth(weight)), src, dst));
        edges
    }

    /// The exact betweenness of its vertices and edges.
    pub fn betweenness(&self) -> Scores {
        if self.kind == Kind::Freight {
            return self.freight.route(&self.weights).0;
        }
        scores(self.weights.iter().map(|(&ends, &weight)| (ends, weight)).collect(), self.kind == Kind::Directed)
    }

    /// What its demand comes to, if it is a graph of freight.
    pub fn service(&self) -> Option<Service> {
        (self.kind == Kind::Freight).then(|| self.freight.route(&self.weights).1)
    }

    /// How many vertices have an edge, or were inserted by themselves.
    pub fn vertex_count(&self) -> u64 {
        BTreeSet::from_iter(self.weights.keys().flat_map(|(a, b)| [a, b]).chain(&self.freight.vertices)).len() as u64
    }

    /// An edge's weight, if it exists.
    pub fn weight(&self, pair: Pair) -> Option<u32> {
        self.weights.get(&pair).copied()
    }

    /// What an edge adds to a summary's `weight`, if it exists.
    pub fn worth(&self, pair: Pair) -> Option<u64> {
        self.weight(pair).map(|weight| self.kind.worth(weight).into())
    }

    /// How many pairs a right vertex may be in.
    pub fn capacity(&self, right: u64) -> usize {
        self.capacities.get(&right).map_or(1, |&capacity| capacity as usize)
    }

    /// All claims, by their left vertex.
    pub fn claims(&self) -> impl Iterator<Item = Claim> {
        self.claims.values().copied()
    }

    /// The claim on a left vertex.
    pub fn claim_on(&self, left: u64) -> Option<Claim> {
        self.claims.get(&left).copied()
    }

    /// Whether that owner holds that pair.
    pub fn is_held(&self, claim: Claim) -> bool {
        self.claim_on(claim.left) == Some(claim)
    }

    /// `graph_digest`, and the number of edges.
    pub fn fingerprint(&self) -> (u64, u64) {
        (self.digest.wrapping_add(self.freight.digest(&self.weights, self.ids)), self.weights.len() as u64)
    }

    /// The edges that have been removed since the last call, and are still absent.
    pub fn take_removed(&mut self) -> Vec<Pair> {
        std::mem::take(&mut self.removed).into_iter().filter(|edge| !self.weights.contains_key(edge)).collect()
    }

    /// Each edge with what it adds to a summary's `weight`.
    pub fn worths(&self) -> impl Iterator<Item = (Pair, u64)> {
        self.weights.iter().map(|(&pair, &weight)| (pair, self.kind.worth(weight).into()))
    }

    /// How many lines and grants have changed anything.
    pub fn changes(&self) -> u64 {
        self.changes
    }

    /// The weight of the best matching that keeps these claims.
    pub fn optimum(&self, claims: &[Claim]) -> u64 {
        self.best_value(claims, None, |_, worth| worth)
    }

    /// The same by another `value` of each edge and its worth, among the matchings of some `size` if one is given.
    pub fn best_value(&self, claims: &[Claim], size: Option<u64>, value: impl Fn(Pair, u64) -> u64) -> u64 {
        let lefts = BTreeSet::from_iter(claims.iter().map(|claim| claim.left));
        let mut taken = BTreeMap::new();
        claims.iter().for_each(|claim| *taken.entry(claim.right).or_insert(0) += 1);
        let free = self.worths().filter(|((left, _), _)| !lefts.contains(left));
        let free = Vec::from_iter(free.map(|(pair, worth)| (pair, value(pair, worth) as i64)));
        let room = |right| self.capacity(right).saturating_sub(taken.get(&right).copied().unwrap_or(0));
        let claimed = claims.iter().map(|it| (it.left, it.right)).filter_map(|it| Some(value(it, self.worth(it)?)));
        claimed.sum::<u64>()
            + match size.map(|size| size.saturating_sub(claims.len() as u64)) {
                None => heaviest_matching(free.into_iter(), room),
                Some(size) => heaviest_of_size(&free, room, size),
            }
    }
}
