//! Exact betweenness, by Brandes' algorithm (2001) with Dijkstra's search from every vertex.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use super::Pair;
use super::routes::Routes;

/// The scores of all vertices, and those of all edges.
pub type Scores = (BTreeMap<u64, f64>, BTreeMap<Pair, f64>);

/// Every vertex's score as the contract defines it: over ordered pairs, divided by n(n−1).
pub fn betweenness(routes: &Routes) -> BTreeMap<u64, f64> {
    let hops = (0..).zip(routes.neighbours()).flat_map(|(u, list)| list.iter().map(move |&(v, weight)| (u, v, weight)));
    let edges = hops.filter(|(u, v, _)| u < v).map(|(u, v, weight)| ((routes.id(u), routes.id(v)), weight));
    scores(edges.collect(), false).0
}

/// The same for any `edges`, and for those too.
pub fn scores(edges: Vec<(Pair, u32)>, is_directed: bool) -> Scores {
    flows(edges, is_directed, None).0
}

/// What a demand comes to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Service {
    /// All amounts together.
    pub demand: u64,
    /// Those without a path.
    pub unserved: u64,
    /// Each of the others, times its distance.
    pub cost: u128,
}

/// The shares of a `demand`, or else of one unit between each two vertices.
pub(super) fn flows(
    edges: Vec<(Pair, u32)>,
    is_directed: bool,
    demand: Option<&BTreeMap<Pair, u32>>,
) -> (Scores, Service) {
    let ends = edges.iter().map(|edge| &edge.0).chain(demand.into_iter().flat_map(BTreeMap::keys));
    let ids = BTreeSet::from_iter(ends.flat_map(|&(u, v)| [u, v]));
    let index: BTreeMap<u64, usize> = ids.iter().copied().zip(0..).collect();
    let mut neighbours = vec![Vec::new(); ids.len()];
    for (edge, &((u, v), weight)) in (ids.len()..).zip(&edges) {
        neighbours[index[&u]].push((index[&v], u64::from(weight), edge));
        neighbours[index[&v]].extend((!is_directed).then(|| (index[&u], u64::from(weight), edge)));
    }
    let mut sums = vec![0.0; ids.len() + edges.len()];
    let mut service = Service::default();
    for (source, &from) in ids.iter().enumerate() {
        let amount =
            |&to: &u64| demand.map_or(u32::from(from != to), |demand| demand.get(&(from, to)).copied().unwrap_or(0));
        let amounts = Vec::from_iter(ids.iter().map(amount));
        for (distance, &amount) in add_dependencies(&neighbours, source, &amounts, &mut sums).into_iter().zip(&amounts)
        {
            service.demand += u64::from(amount);
            if distance == u64::MAX {
                service.unserved += u64::from(amount)
            } else {
                service.cost += u128::from(amount) * u128::from(distance)
            }
        }
    }
    let mut scores = sums.into_iter().map(|sum| sum / service.demand.max(1) as f64);
    ((ids.into_iter().zip(&mut scores).collect(), edges.into_iter().map(|edge| edge.0).zip(scores).collect()), service)
}

/// `sums` has those of the vertices, and then those of the edges. Returns the distances.
fn add_dependencies(
    neighbours: &[Vec<(usize, u64, usize)>],
    source: usize,
    amounts: &[u32],
    sums: &mut [f64],
) -> Vec<u64> {
    let mut distance = vec![u64::MAX; neighbours.len()];
    let mut paths = vec![0.0; neighbours.len()];
    let mut settled = Vec::new();
    let mut heap = BinaryHeap::from([Reverse((0, source))]);
    (distance[source], paths[source]) = (0, 1.0);
    while let Some(Reverse((reached, u))) = heap.pop() {
        if reached > distance[u] {
            continue;
        }
        settled.push(u);
        for &(v, weight, _) in &neighbours[u] {
            if reached + weight < distance[v] {
                (distance[v], paths[v]) = (reached + weight, 0.0);
                heap.push(Reverse((distance[v], v)));
            }
            if reached + weight == distance[v] {
                paths[v] += paths[u];
            }
        }
    }
    let mut dependency = vec![0.0; neighbours.len()];
    for &u in settled.iter().rev() {
        for &(v, weight, edge) in &neighbours[u] {
            if distance[u] + weight == distance[v] {
                let targets = paths[u] / paths[v] * (f64::from(amounts[v]) + dependency[v]);
                dependency[u] += targets;
                sums[edge] += targets;
            }
        }
        sums[u] += if u == source { 0.0 } else { dependency[u] };
    }
    distance
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::reference::Update;

    #[test]
    fn ties_share_a_pair_and_other_components_count_in_n() {
        let mut routes = Routes::default();
        // From 1 to 3 there are two paths of length 2: the direct edge, and the one through 2.
        for (u, v, weight) in [(1, 2, 1), (2, 3, 1), (1, 3, 2), (3, 4, 9), (8, 9, 1)] {
            routes.apply(Update::Insert(u, v, weight));
        }
        let sums: Vec<f64> = betweenness(&routes).values().map(|score| score * 30.0).collect();
        assert_eq!(sums, [0.0, 2.0, 4.0, 0.0, 0.0, 0.0]);
    }
}
