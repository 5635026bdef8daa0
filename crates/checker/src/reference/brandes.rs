//! Exact betweenness, by Brandes' algorithm (2001) with Dijkstra's search from every vertex.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use super::routes::{Routes, Slot};

/// Every vertex's score as the contract defines it: over ordered pairs, divided by n(n−1).
pub fn betweenness(routes: &Routes) -> BTreeMap<u64, f64> {
    let present = || (0..).zip(routes.neighbours()).filter(|(_, list)| !list.is_empty());
    let index: BTreeMap<Slot, usize> = present().map(|(slot, _)| slot).zip(0..).collect();
    let indexed = |list: &[(Slot, u32)]| list.iter().map(|(v, weight)| (index[v], u64::from(*weight))).collect();
    let neighbours: Vec<Vec<(usize, u64)>> = present().map(|(_, list)| indexed(list)).collect();
    let mut sums = vec![0.0; neighbours.len()];
    for source in 0..neighbours.len() {
        add_dependencies(&neighbours, source, &mut sums);
    }
    let n = neighbours.len() as f64;
    index.into_iter().map(|(slot, at)| (routes.id(slot), sums[at] / (n * (n - 1.0)))).collect()
}

fn add_dependencies(neighbours: &[Vec<(usize, u64)>], source: usize, sums: &mut [f64]) {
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
        for &(v, weight) in &neighbours[u] {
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
    for &u in settled[1..].iter().rev() {
        for &(v, weight) in &neighbours[u] {
            if distance[u] + weight == distance[v] {
                dependency[u] += paths[u] / paths[v] * (1.0 + dependency[v]);
            }
        }
        sums[u] += dependency[u];
    }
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
