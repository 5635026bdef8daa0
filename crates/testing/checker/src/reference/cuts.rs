//! What cut vertices prove about betweenness, in linear time, on graphs that are far too large for Brandes.
//!
//! Every path between two of the pieces that a vertex holds together passes through it, which gives its least score.
//! If each of its edges leads to a piece of its own, then no other path does, and that is its exact score.

use std::ops::RangeInclusive;

use super::routes::{Routes, Slot};

/// What a depth-first search knows of a vertex.
#[derive(Clone, Copy, Default)]
struct Visit {
    /// From 1, so 0 means that the search has not come here yet.
    order: u32,
    /// The earliest `order` that an edge from its subtree leads to.
    low: u32,
    subtree: u32,
    parent: Slot,
}

/// Hopcroft and Tarjan's search of those components of one graph that are asked about.
pub struct Cuts<'a> {
    routes: &'a Routes,
    visits: Vec<Visit>,
    /// The last `order` of each component that has been searched, after a 0.
    ends: Vec<u32>,
}

impl<'a> Cuts<'a> {
    /// Searches nothing yet.
    pub fn new(routes: &'a Routes) -> Self {
        Cuts { routes, visits: vec![Visit::default(); routes.neighbours().len()], ends: vec![0] }
    }

    /// A range that surely holds a vertex's score, if the graph has that vertex.
    pub fn score_range(&mut self, vertex: u64) -> Option<RangeInclusive<f64>> {
        let slot = self.routes.slot(vertex)?;
        if self.visits[slot as usize].order == 0 {
            self.search(slot);
        }
        let (order, neighbours) = (self.visits[slot as usize].order, &self.routes.neighbours()[slot as usize]);
        let component = self.ends.partition_point(|&end| end < order);
        let others = u64::from(self.ends[component] - self.ends[component - 1]) - 1;
        let visits = neighbours.iter().map(|&(next, _)| self.visits[next as usize]);
        let comes_loose = |child: &Visit| child.parent == slot && child.low >= order;
        let mut pieces = Vec::from_iter(visits.filter(comes_loose).map(|child| u64::from(child.subtree)));
        let rest = others - pieces.iter().sum::<u64>();
        pieces.extend((rest > 0).then_some(rest));
        let n = self.routes.vertex_count() as f64;
        let least = pieces.iter().map(|piece| piece * (others - piece)).sum::<u64>() as f64 / (n * (n - 1.0));
        Some(least..=if pieces.len() == neighbours.len() { least } else { 1.0 })
    }

    /// Searches one component, with a stack of its own because it goes deep. The root is its own parent.
    fn search(&mut self, root: Slot) {
        let mut count = self.ends[self.ends.len() - 1];
        let mut enter = |visits: &mut [Visit], slot: Slot, parent| {
            count += 1;
            visits[slot as usize] = Visit { order: count, low: count, subtree: 1, parent };
            (slot, self.routes.neighbours()[slot as usize].iter())
        };
        let visits = &mut self.visits;
        let mut path = vec![enter(visits, root, root)];
        while let Some((slot, neighbours)) = path.last_mut() {
            let slot = *slot;
            let Visit { low, subtree, parent, .. } = visits[slot as usize];
            match neighbours.next().map(|&(next, _)| (next, visits[next as usize].order)) {
                Some((next, 0)) => path.push(enter(visits, next, slot)),
                Some((_, order)) => visits[slot as usize].low = low.min(order),
                None if slot == root => break,
                None => {
                    path.pop();
                    let parent = &mut visits[parent as usize];
                    (parent.low, parent.subtree) = (parent.low.min(low), parent.subtree + subtree);
                }
            }
        }
        self.ends.push(count);
    }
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
            let mut cuts = Cuts::new(&routes);
            for (vertex, score) in betweenness(&routes) {
                let (least, most) = cuts.score_range(vertex).unwrap().into_inner();
                assert!(least - 1e-12 <= score && score <= most + 1e-12, "{score} is not in {least}..={most}");
                tight += u32::from(least > 0.0 && least == most);
            }
        }
        assert!(tight > 100, "only {tight} scores were pinned down");
    }
}
