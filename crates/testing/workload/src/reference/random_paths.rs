//! Betweenness from one random shortest path for each of many random pairs (Riondato, Kornaropoulos 2014).
//!
//! In a small world, Dijkstra's algorithm from both ends sees few vertices before the two meet. There a second of pairs
//! tells far more than a second of sources.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};

use super::lists::Lists;
use crate::WeightedEdge;
use crate::dice::Dice;

const FAR: u64 = 1 << 61;

/// Scores from so many `pairs`. Each of the `edges` is there both ways.
pub(super) fn scores(
    vertices: &[u64],
    edges: impl Iterator<Item = WeightedEdge>,
    pairs: usize,
    seed: u64,
) -> BTreeMap<u64, f64> {
    let (number, count) = (|id: u64| vertices.binary_search(&id).expect("it is a vertex") as u32, vertices.len());
    let edges: Vec<_> = edges.map(|(a, b, weight)| (number(a), number(b), weight)).collect();
    let all = Lists::new(count, edges.iter().copied());
    // No path passes through a leaf, so the searches leave them out, and start from their neighbours.
    let is_leaf = |vertex: u32| all.of(vertex).len() == 1;
    let inner = Lists::new(count, edges.iter().copied().filter(|edge| !is_leaf(edge.1)));
    let (mut sides, mut dice) = ([(); 2].map(|()| Side::new(count)), Dice::new(seed, "pairs"));
    let mut hits = vec![0u32; count];
    for _ in 0..pairs {
        let first = dice.below(count);
        let ends = [first, (first + 1 + dice.below(count - 1)) % count].map(|end| end as u32);
        let starts = ends.map(|end| if is_leaf(end) { all.of(end)[0].0 } else { end });
        let path = random_path(&inner, starts, &mut sides, &mut dice);
        path.into_iter().filter(|vertex| !ends.contains(vertex)).for_each(|vertex| hits[vertex as usize] += 1);
    }
    vertices.iter().zip(hits).map(|(&id, hits)| (id, f64::from(hits) / pairs as f64)).collect()
}

/// The vertices of a shortest path, its ends included, each such path being as likely.
fn random_path(lists: &Lists, ends: [u32; 2], sides: &mut [Side; 2], dice: &mut Dice) -> Vec<u32> {
    if ends[0] == ends[1] {
        return vec![ends[0]];
    }
    sides.iter_mut().zip(ends).for_each(|(side, end)| side.begin(end));
    // Each path is counted at its one edge from a vertex that the first side settled to one that the second did.
    let (mut best, mut paths, mut bridge) = (FAR, 0.0, None);
    while sides[0].radius() + sides[1].radius() <= best {
        let [first, second] = sides;
        let (near, far) = if first.reached.len() <= second.reached.len() { (first, second) } else { (second, first) };
        let Reverse((distance, vertex)) = near.queue.pop().expect("it has a radius");
        let own = near.nodes[vertex as usize];
        if distance > own.distance || far.nodes[vertex as usize].is_settled {
            continue;
        }
        near.nodes[vertex as usize].is_settled = true;
        for &(next, weight) in lists.of(vertex) {
            let (distance, other) = (distance + u64::from(weight), far.nodes[next as usize]);
            if !other.is_settled {
                near.reach(next, Node { distance, parent: vertex, ..own }, dice);
            } else if distance + other.distance <= best {
                paths = own.paths * other.paths + if distance + other.distance == best { paths } else { 0.0 };
                best = distance + other.distance;
                if dice.chance(own.paths * other.paths / paths) {
                    bridge = Some(if near.reached[0] == ends[0] { [vertex, next] } else { [next, vertex] });
                }
            }
        }
    }
    let halves = sides.iter().zip(bridge.into_iter().flatten()).map(|(side, start)| {
        std::iter::successors(Some(start), |&at| Some(side.nodes[at as usize].parent).filter(|&parent| parent != at))
    });
    halves.flatten().collect()
}

#[derive(Clone, Copy)]
struct Node {
    distance: u64,
    paths: f64,
    parent: u32,
    is_settled: bool,
}

const UNREACHED: Node = Node { distance: FAR, paths: 0.0, parent: 0, is_settled: false };

struct Side {
    nodes: Vec<Node>,
    reached: Vec<u32>,
    queue: BinaryHeap<Reverse<(u64, u32)>>,
}

impl Side {
    fn new(count: usize) -> Self {
        Self { nodes: vec![UNREACHED; count], reached: Vec::new(), queue: BinaryHeap::new() }
    }

    fn begin(&mut self, end: u32) {
        self.reached.drain(..).for_each(|vertex| self.nodes[vertex as usize] = UNREACHED);
        self.nodes[end as usize] = Node { distance: 0, paths: 1.0, parent: end, is_settled: false };
        self.reached.push(end);
        self.queue.clear();
        self.queue.push(Reverse((0, end)));
    }

    fn radius(&self) -> u64 {
        self.queue.peek().map_or(2 * FAR, |nearest| nearest.0.0)
    }

    fn reach(&mut self, vertex: u32, offered: Node, dice: &mut Dice) {
        let node = &mut self.nodes[vertex as usize];
        if offered.distance < node.distance {
            self.reached.extend((node.distance == FAR).then_some(vertex));
            *node = offered;
            self.queue.push(Reverse((offered.distance, vertex)));
        } else if offered.distance == node.distance {
            node.paths += offered.paths;
            if dice.chance(offered.paths / node.paths) {
                node.parent = offered.parent;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use roundhouse_model::Update;

    use crate::reference::Network;
    use crate::routes::small_world;

    #[test]
    fn many_pairs_come_close_to_the_exact_scores_with_ties_and_leaves() {
        for weight_max in [1, 3, 1_000] {
            let leaves = (0..30).map(|at| (at % 7 * 5, 100 + at, 2)).chain([(200, 201, 1)]);
            let routes = small_world(60, 2, weight_max, 1).into_iter().chain(leaves);
            let mut network = Network::default();
            network.extend(routes.map(|(a, b, weight)| Update { weight, ..Update::insert(a, b) }));
            let found = network.estimate_by_pairs(400_000, 1);
            for (vertex, score) in network.betweenness() {
                assert!((found[&vertex] - score).abs() < 0.003, "{vertex}: {} is not {score}", found[&vertex]);
            }
        }
    }
}
