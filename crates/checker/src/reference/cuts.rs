//! What cut vertices prove about betweenness, in linear time, on graphs that are far too large for Brandes.
//!
//! Every path between two of the pieces that a vertex holds together passes through it, which gives its least score.
//! If each of its edges leads to a piece of its own, then no other path does, and that is its exact score.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use super::Routes;

/// What a depth-first search knows of a vertex.
struct Visit {
    order: usize,
    /// The earliest `order` that an edge from its subtree leads to.
    low: usize,
    subtree: u64,
    /// The sizes of the subtrees that would come loose without it.
    pieces: Vec<u64>,
}

/// For every vertex, a range that surely holds its score.
pub fn score_ranges(routes: &Routes) -> HashMap<u64, RangeInclusive<f64>> {
    let n = routes.neighbours().len() as f64;
    let mut ranges = HashMap::new();
    for &root in routes.neighbours().keys() {
        if ranges.contains_key(&root) {
            continue;
        }
        let component = search(routes, root);
        let others = component.len() as u64 - 1;
        for (vertex, Visit { mut pieces, .. }) in component {
            let rest = others - pieces.iter().sum::<u64>();
            pieces.extend((rest > 0).then_some(rest));
            let least = pieces.iter().map(|piece| piece * (others - piece)).sum::<u64>() as f64 / (n * (n - 1.0));
            let is_exact = pieces.len() == routes.neighbours()[&vertex].len();
            ranges.insert(vertex, least..=if is_exact { least } else { 1.0 });
        }
    }
    ranges
}

/// Hopcroft and Tarjan's search of one component, with a stack of its own because it goes deep.
fn search(routes: &Routes, root: u64) -> HashMap<u64, Visit> {
    let unvisited = |order| Visit { order, low: order, subtree: 1, pieces: Vec::new() };
    let mut visits = HashMap::from([(root, unvisited(0))]);
    let mut path = vec![(root, routes.neighbours()[&root].keys())];
    while let Some((vertex, neighbours)) = path.last_mut() {
        let vertex = *vertex;
        let Some(&next) = neighbours.next() else {
            path.pop();
            let Visit { low, subtree, .. } = visits[&vertex];
            if let Some(parent) = path.last().and_then(|(parent, _)| visits.get_mut(parent)) {
                parent.pieces.extend((low >= parent.order).then_some(subtree));
                parent.low = parent.low.min(low);
                parent.subtree += subtree;
            }
            continue;
        };
        if let Some(order) = visits.get(&next).map(|visit| visit.order) {
            visits.entry(vertex).and_modify(|visit| visit.low = visit.low.min(order));
        } else {
            visits.insert(next, unvisited(visits.len()));
            path.push((next, routes.neighbours()[&next].keys()));
        }
    }
    visits
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::reference::{Update, betweenness};

    #[test]
    fn the_ranges_hold_the_scores_of_brandes_and_some_are_tight() {
        let (mut rng, mut tight) = (fastrand::Rng::with_seed(1), 0);
        for _ in 0..500 {
            let mut routes = Routes::default();
            for _ in 0..rng.usize(..20) {
                let from = rng.u64(..15);
                routes.apply(Update::Insert(from, (from + rng.u64(1..15)) % 15, rng.u32(1..4)));
            }
            let ranges = score_ranges(&routes);
            for (vertex, score) in betweenness(&routes) {
                let (least, most) = ranges[&vertex].clone().into_inner();
                assert!(least - 1e-12 <= score && score <= most + 1e-12, "{score} is not in {least}..={most}");
                tight += u32::from(least > 0.0 && least == most);
            }
        }
        assert!(tight > 100, "only {tight} scores were pinned down");
    }
}
