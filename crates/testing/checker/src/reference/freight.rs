//! The closures, the inserted vertices and the demand of a graph, beside its edges.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::brandes::{Scores, Service, flows};
use super::{Ids, Pair, mix, pair_digest};

/// A line that only a graph of freight takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FreightLine {
    /// Bars paths from an edge.
    Close(u64, u64),
    /// Lets them use it again.
    Open(u64, u64),
    /// An origin, a destination and an amount.
    Demand(u64, u64, u32),
    /// Makes a vertex count without an edge.
    InsertVertex(u64),
}

/// Edges have their smaller end first.
#[derive(Default)]
pub(super) struct Freight {
    pub closed: BTreeSet<Pair>,
    pub vertices: BTreeSet<u64>,
    demand: BTreeMap<Pair, u32>,
}

impl Freight {
    pub fn apply(&mut self, line: FreightLine, weights: &BTreeMap<Pair, u32>) {
        let edge = |a: u64, b: u64| (a.min(b), a.max(b));
        match line {
            FreightLine::Close(a, b) => self.closed.extend(Some(edge(a, b)).filter(|edge| weights.contains_key(edge))),
            FreightLine::Open(a, b) => _ = self.closed.remove(&edge(a, b)),
            FreightLine::Demand(from, to, 0) => _ = self.demand.remove(&(from, to)),
            FreightLine::Demand(from, to, amount) => _ = self.demand.insert((from, to), amount),
            FreightLine::InsertVertex(id) => _ = self.vertices.insert(id),
        }
    }

    /// What it adds to the digest of the edges, were those all open.
    pub fn digest(&self, weights: &BTreeMap<Pair, u32>, ids: Ids) -> u64 {
        let term = |ends, weight: u32| mix(pair_digest(ends).wrapping_add(weight.into()));
        let of_edge = |(a, b), weight| {
            let (a, b) = (ids.in_digests(a), ids.in_digests(b));
            term((a.min(b), a.max(b)), weight)
        };
        let closed =
            self.closed.iter().map(|&edge| of_edge(edge, weights[&edge])).map(|open| mix(!open).wrapping_sub(open));
        let vertices = self.vertices.iter().map(|&id| mix(!of_edge((id, id), 1)));
        let demand =
            self.demand.iter().map(|(&(from, to), &amount)| term((!ids.in_digests(from), ids.in_digests(to)), amount));
        closed.chain(vertices).chain(demand).fold(0, u64::wrapping_add)
    }

    /// The scores, and what the demand comes to.
    pub fn route(&self, weights: &BTreeMap<Pair, u32>) -> (Scores, Service) {
        let open =
            weights.iter().filter(|(edge, _)| !self.closed.contains(edge)).map(|(&edge, &weight)| (edge, weight));
        flows(open.collect(), false, Some(&self.demand))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_closure_sends_freight_the_long_way_and_an_island_is_unserved() {
        let (weights, mut freight) = (BTreeMap::from([((1, 2), 10), ((2, 3), 10), ((1, 3), 5)]), Freight::default());
        for line in [FreightLine::Demand(3, 1, 6), FreightLine::Demand(1, 9, 2), FreightLine::Close(3, 1)] {
            freight.apply(line, &weights);
        }
        let ((vertices, edges), service) = freight.route(&weights);
        assert_eq!((vertices[&2], vertices[&1], edges[&(1, 2)]), (0.75, 0.0, 0.75));
        assert_eq!(service, Service { demand: 8, unserved: 2, cost: 120 });
    }
}
