//! Betweenness from sampled sources, for graphs that are too large for exact scores.
//!
//! Plain sampling gives the vertices near each source a huge score, which swamps the ranking of a large graph. Geisberger,
//! Sanders and Schultes (2008) mend that by counting a path only for its far half, and twice: every path can be found
//! from either end, so the estimate is still unbiased. Here a path is split not at its middle but at its *peak*, the
//! vertex that is highest in a fixed order. Any order is unbiased, and one by importance has the least noise. So a few
//! sources of their own find the order first. Among equally short paths, one is drawn at random.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use super::lists::Lists;
use super::recall;
use crate::WeightedEdge;
use crate::dice::Dice;

/// One source is spent on finding the order for so many others.
const SOURCES_PER_PILOT: usize = 8;

/// Estimated scores, and those from each half of the sources alone.
pub struct Estimate {
    /// From all the sources.
    pub scores: BTreeMap<u64, f64>,
    halves: [BTreeMap<u64, f64>; 2],
}

impl Estimate {
    /// Each of the `edges` is there both ways.
    pub(super) fn new(
        vertices: &[u64],
        edges: impl Iterator<Item = WeightedEdge>,
        sources: usize,
        seed: u64,
        threads: usize,
    ) -> Self {
        let number = |id: u64| vertices.binary_search(&id).expect("it is a vertex") as u32;
        let edges: Vec<_> = edges.map(|(a, b, weight)| (number(a), number(b), weight)).collect();
        let (lists, count, each) =
            (&Lists::new(vertices.len(), edges.iter().copied()), vertices.len(), sources.div_ceil(2));
        let sum = |purpose: &str, sources: usize, heights: &[Height]| {
            let sum_from = move |first: usize| {
                let mut sums = vec![0; count];
                for sample in (first..sources).step_by(threads).filter(|_| count > 0) {
                    let mut dice = Dice::new(seed, &format!("{purpose} {sample}"));
                    Tree::new(lists, count, dice.below(count) as u32, &mut dice).add_descents(heights, &mut sums);
                }
                sums
            };
            #[allow(clippy::disallowed_methods, reason = "the parts are summed as integers, so threads change nothing")]
            let parts: Vec<Vec<u64>> = std::thread::scope(|scope| {
                let threads: Vec<_> = (0..threads).map(|first| scope.spawn(move || sum_from(first))).collect();
                threads.into_iter().map(|thread| thread.join().expect("a search does not panic")).collect()
            });
            Vec::<u64>::from_iter((0..count).map(|at| parts.iter().map(|sums| sums[at]).sum()))
        };
        let by_degree = heights(count, |at| lists.of(at).len() as u64);
        let pilot = sum("pilot", sources.div_ceil(SOURCES_PER_PILOT), &by_degree);
        let by_pilot = heights(count, |at| pilot[at as usize]);
        let halves = ["first half", "second half"].map(|half| {
            let scores = sum(half, each, &by_pilot).into_iter().map(|sum| sum as f64 / (each * (count - 1)) as f64);
            BTreeMap::from_iter(vertices.iter().copied().zip(scores))
        });
        let scores = halves[0].iter().zip(halves[1].values()).map(|((&id, a), b)| (id, (a + b) / 2.0)).collect();
        Self { scores, halves }
    }

    /// The recall of one half's best `count`, judged by the other half. The whole is nearer the truth than this.
    pub fn agreement(&self, count: usize) -> f64 {
        let mut ranked: Vec<(&u64, &f64)> = self.halves[0].iter().collect();
        ranked.sort_by(|a, b| b.1.total_cmp(a.1));
        recall(ranked.into_iter().map(|(&id, _)| id), &self.halves[1], count)
    }
}

/// A vertex's place in the order, from 0.
type Height = u32;

fn heights(count: usize, importance: impl Fn(u32) -> u64) -> Vec<Height> {
    let (mut order, mut heights) = (Vec::from_iter(0..count as u32), vec![0; count]);
    order.sort_by_key(|&vertex| importance(vertex));
    (0..).zip(order).for_each(|(height, vertex)| heights[vertex as usize] = height);
    heights
}

/// A random tree of shortest paths.
struct Tree {
    /// The vertices that it reaches, each after its parent.
    order: Vec<u32>,
    nodes: Vec<Node>,
}

#[derive(Clone, Copy)]
struct Node {
    distance: u64,
    parent: u32,
    /// The logarithm of the number of shortest paths to it.
    log_paths: f32,
}

impl Tree {
    fn new(lists: &Lists, count: usize, source: u32, dice: &mut Dice) -> Self {
        let mut nodes = vec![Node { distance: u64::MAX, parent: source, log_paths: 0.0 }; count];
        let (mut order, mut queue) = (Vec::new(), BinaryHeap::from([Reverse((0, source))]));
        nodes[source as usize].distance = 0;
        while let Some(Reverse((distance, vertex))) = queue.pop() {
            let Node { distance: least, log_paths, .. } = nodes[vertex as usize];
            if distance > least {
                continue;
            }
            order.push(vertex);
            for &(next, weight) in lists.of(vertex) {
                let (node, distance) = (&mut nodes[next as usize], distance + u64::from(weight));
                if distance < node.distance {
                    *node = Node { distance, parent: vertex, log_paths };
                    match lists.of(next).len() {
                        1 => order.push(next),
                        _ => queue.push(Reverse((distance, next))),
                    }
                } else if distance == node.distance {
                    node.log_paths =
                        node.log_paths.max(log_paths) + (-(node.log_paths - log_paths).abs()).exp().ln_1p();
                    if dice.chance((log_paths - node.log_paths).exp().into()) {
                        node.parent = vertex;
                    }
                }
            }
        }
        Self { order, nodes }
    }

    /// Adds 2 to a vertex for each path of the tree that passes it after its peak, and 1 if it is that peak.
    fn add_descents(&self, heights: &[Height], sums: &mut [u64]) {
        // Of each vertex: the peak of its own path, and how many paths go on from it without reaching a higher one.
        let mut paths: Vec<(Height, u32)> = heights.iter().map(|&height| (height, 0)).collect();
        let steps =
            self.order[1..].iter().map(|&vertex| (vertex as usize, self.nodes[vertex as usize].parent as usize));
        steps.clone().for_each(|(vertex, parent)| paths[vertex].0 = paths[vertex].0.max(paths[parent].0));
        for (vertex, parent) in steps.rev() {
            let (peak, onward) = paths[vertex];
            if peak == heights[vertex] {
                sums[vertex] += u64::from(onward);
            } else {
                sums[vertex] += 2 * u64::from(onward);
                paths[parent].1 += onward + 1;
            }
        }
    }
}
