//! The reference's optimum, one connected part of a graph at a time. Each then stays in the processor's caches.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use rayon::prelude::*;
use roundhouse_workload::WeightedEdge;
use roundhouse_workload::reference::{Graph, Problem};

/// The carrier that stands for all those that share loads with this one, however indirectly.
fn root(parents: &mut HashMap<u64, u64>, carrier: u64) -> u64 {
    let (mut root, mut path) = (carrier, Vec::new());
    while let Some(&parent) = parents.get(&root) {
        path.push(std::mem::replace(&mut root, parent));
    }
    parents.extend(path.into_iter().map(|carrier| (carrier, root)));
    root
}

pub fn weight(graph: &Graph) -> u64 {
    let (edges, mut parents) = (Vec::from_iter(graph.weighted_edges()), HashMap::new());
    let loads = || edges.chunk_by(|a, b| a.0 == b.0);
    for own in loads() {
        let mut roots = BTreeSet::from_iter(own.iter().map(|edge| root(&mut parents, edge.1)));
        let first = roots.pop_first().expect("a load has an edge");
        parents.extend(roots.into_iter().map(|other| (other, first)));
    }
    let mut parts = BTreeMap::<u64, Vec<&[WeightedEdge]>>::new();
    loads().for_each(|own| parts.entry(root(&mut parents, own[0].1)).or_default().push(own));
    let solve = |part: Vec<&[WeightedEdge]>| {
        let edges = || part.iter().copied().flatten().copied();
        let capacities = edges().map(|edge| (edge.1, graph.capacity(edge.1))).filter(|it| it.1 != 1);
        Problem::new(edges(), capacities).optimum().weight
    };
    Vec::from_iter(parts.into_values()).into_par_iter().map(solve).sum()
}
