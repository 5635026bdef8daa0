//! Betweenness from sampled sources, by the bisection of Geisberger, Sanders and Schultes (2008).
//!
//! Plain sampling gives the neighbours of each source a huge score, which swamps the ranking of a large graph. Here a
//! path counts only for the vertices in its far half, and twice. Every path can be found from either end, so the
//! estimate is still unbiased. Among equally short paths, one is drawn at random.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use super::lists::Lists;
use super::recall;
use crate::WeightedEdge;
use crate::dice::Dice;

const NONE: u32 = u32::MAX;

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
        let halves = [0, 1].map(|half| {
            let sum_from = move |first: usize| {
                let mut sums = vec![0; count];
                for sample in (first..each).step_by(threads).filter(|_| count > 0) {
                    let mut dice = Dice::new(seed, &format!("source {half} {sample}"));
                    Tree::new(lists, count, dice.below(count) as u32, &mut dice).add_far_halves(&mut sums);
                }
                sums
            };
            #[allow(clippy::disallowed_methods, reason = "the parts are summed as integers, so threads change nothing")]
            let parts: Vec<Vec<i64>> = std::thread::scope(|scope| {
                let threads: Vec<_> = (0..threads).map(|first| scope.spawn(move || sum_from(first))).collect();
                threads.into_iter().map(|thread| thread.join().expect("a search does not panic")).collect()
            });
            let score = |at: usize| parts.iter().map(|sums| sums[at]).sum::<i64>() as f64 / (each * (count - 1)) as f64;
            BTreeMap::from_iter((0..count).map(|at| (vertices[at], score(at))))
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

/// A random tree of shortest paths.
struct Tree {
    /// The vertices that it reaches, the nearest first.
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
        let mut nodes = vec![Node { distance: u64::MAX, parent: NONE, log_paths: 0.0 }; count];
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
                    queue.push(Reverse((distance, next)));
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

    /// Adds 2 to a vertex for each path of the tree that has it in its far half, and 1 if it is at the very middle.
    fn add_far_halves(&self, sums: &mut [i64]) {
        let (mut first_child, mut sibling) = (vec![NONE; sums.len()], vec![NONE; sums.len()]);
        for &vertex in &self.order[1..] {
            let parent = self.nodes[vertex as usize].parent as usize;
            sibling[vertex as usize] = std::mem::replace(&mut first_child[parent], vertex);
        }
        // A depth-first walk. Each path puts its credit on its last inner vertex, and takes it off again at its middle.
        // What is on a vertex moves up to its parent when the walk leaves it.
        let mut path = vec![(self.order[0], 0, 0)];
        while let Some(&(vertex, _, credit)) = path.last() {
            let (child, last) = (first_child[vertex as usize], path.len() - 1);
            if child == NONE {
                path.pop();
                sums[vertex as usize] += credit;
                path.last_mut().into_iter().for_each(|parent| parent.2 += credit);
                continue;
            }
            first_child[vertex as usize] = sibling[child as usize];
            let distance = self.nodes[child as usize].distance;
            let before_middle = path.partition_point(|step| 2 * step.1 < distance) - 1;
            let is_next_at_middle = path.get(before_middle + 1).is_some_and(|step| 2 * step.1 == distance);
            path[last].2 += 2;
            path[before_middle].2 -= 1;
            path[before_middle + usize::from(is_next_at_middle)].2 -= 1;
            path.push((child, distance, 0));
        }
    }
}
