//! Removing one defect, by Dijkstra's search along alternating paths.
//!
//! The defect's side is *near*, and the other is *far*. A path goes to a far vertex by an edge that is no working pair, and back by
//! one that is. An edge is as long as its value differs from its ends' prices. A path ends at a far vertex with a spare place,
//! or at a near vertex that gives its pair up, which makes it longer by that vertex's price. That may be the defect itself.
//!
//! Once the shortest path is known, every nearer vertex moves its price by as much as it is nearer: down on the near side, and up on
//! the far one. That keeps both rules, and gives each edge of the path a length of 0. So those edges may change sides.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use super::state::UNREACHED;
use super::{Graph, Pair, Solver, UNIT};
use crate::layout::Side;
use crate::lists::push;
use crate::store::Slot;

/// Coming to a vertex takes about as long as so many looks at its edges.
const LOOKS_PER_VERTEX: u64 = 16;

/// One search. Its lists serve the next too.
#[derive(Default)]
pub struct Search {
    /// All nearer vertices have been visited.
    radius: i64,
    /// The length of the shortest path so far, and where that ends.
    shortest: i64,
    end: (Side, Slot),
    /// The near vertices to visit at the radius. They go in their order of arrival, so that among ties the fewest pairs change.
    rim: VecDeque<Slot>,
    /// Those beyond it, each as its distance and its slot in one number. A vertex that has come nearer leaves a stale entry.
    beyond: BinaryHeap<Reverse<u64>>,
    reached: [Vec<Slot>; 2],
}

/// A distance is below a price, which is at most a weight and a switch cost. So it has 40 bits, and a slot has the other 24.
const SLOT_BITS: u32 = 24;

fn unpack(Reverse(entry): Reverse<u64>) -> (i64, Slot) {
    ((entry >> SLOT_BITS) as i64, entry as Slot & ((1 << SLOT_BITS) - 1))
}

impl Solver {
    /// Searches from a defect, with about `looks_max` looks at most. Returns how many it made, and whether it has finished.
    pub(super) fn search(
        &mut self,
        graph: &impl Graph,
        search: &mut Search,
        near: Side,
        defect: Slot,
        looks_max: u64,
    ) -> (u64, bool) {
        // With the side as a constant, the compiler drops a branch from every step.
        let (looks, has_finished) = match near {
            Side::Left => self.explore(graph, search, Side::Left, defect, looks_max),
            Side::Right => self.explore(graph, search, Side::Right, defect, looks_max),
        };
        self.move_prices(search, near, if has_finished { search.shortest } else { search.radius });
        if has_finished {
            self.flip_path(near, defect, search.end);
        }
        (looks, has_finished)
    }

    #[inline(always)]
    fn explore(
        &mut self,
        graph: &impl Graph,
        search: &mut Search,
        near: Side,
        defect: Slot,
        looks_max: u64,
    ) -> (u64, bool) {
        (search.radius, search.shortest) = (0, UNREACHED);
        search.rim.clear();
        search.beyond.clear();
        self.reach_near(search, near, defect, defect, 0);
        let mut looks = 0;
        while let Some(vertex) = self.next_to_visit(search, near) {
            if looks >= looks_max {
                return (looks, false);
            }
            let upcoming = search.rim.front().copied().or_else(|| search.beyond.peek().map(|&it| unpack(it).1));
            upcoming.inspect(|&upcoming| graph.prefetch(near, upcoming));
            looks += LOOKS_PER_VERTEX + self.visit(graph, search, near, vertex);
            if near == Side::Left
                && let Some(next) = self.next_weakest(vertex)
            {
                self.follow_pair(search, near, next, self.vertex(near, vertex).partner);
            }
        }
        (looks, true)
    }

    /// The nearest vertex that may still lead to a shorter path.
    #[inline(always)]
    fn next_to_visit(&self, search: &mut Search, near: Side) -> Option<Slot> {
        if let Some(vertex) = search.rim.pop_front() {
            return (search.radius < search.shortest).then_some(vertex);
        }
        loop {
            let (distance, vertex) = search.beyond.pop().map(unpack).filter(|it| it.0 < search.shortest)?;
            if distance == self.vertex(near, vertex).distance {
                search.radius = distance;
                return Some(vertex);
            }
        }
    }

    /// Follows the edges of a near vertex, and returns how many it looked at.
    #[inline(always)]
    fn visit(&mut self, graph: &impl Graph, search: &mut Search, near: Side, vertex: Slot) -> u64 {
        let (far, start, mut looks) = (near.other(), search.radius + self.price(near, vertex), 0);
        for (other, weight) in graph.edges(near, vertex) {
            looks += 1;
            let (covered, edge) = (start + self.price(far, other), near.arrange(vertex, other));
            if covered - i64::from(weight) * UNIT - self.switch_cost >= search.shortest {
                continue;
            }
            let distance = covered - self.value(edge, weight);
            if self.is_working(edge) || !self.label(search, far, other, vertex, distance) {
                continue;
            }
            let reached = self.vertex_mut(far, other);
            reached.parent_weight = weight;
            if reached.pairs < reached.places {
                (search.shortest, search.end) = (distance, (far, other));
            } else if let Some(partner) = self.weakest(far, other) {
                self.follow_pair(search, near, partner, other);
            }
            if search.shortest == search.radius {
                break;
            }
        }
        looks
    }

    /// Goes from a far vertex to its `partner`.
    #[inline(always)]
    fn follow_pair(&mut self, search: &mut Search, near: Side, partner: Slot, from: Slot) {
        let [load, carrier] = near.arrange(partner, from);
        let length = self.limit(load) - self.price(Side::Right, carrier);
        self.reach_near(search, near, partner, from, self.vertex(near.other(), from).distance + length);
    }

    #[inline(always)]
    fn reach_near(&mut self, search: &mut Search, near: Side, vertex: Slot, parent: Slot, distance: i64) {
        if !self.label(search, near, vertex, parent, distance) {
            return;
        }
        if distance + self.price(near, vertex) < search.shortest {
            (search.shortest, search.end) = (distance + self.price(near, vertex), (near, vertex));
        }
        if distance == search.radius {
            return search.rim.push_back(vertex);
        }
        if search.beyond.len() == search.beyond.capacity() {
            search.beyond.retain(|&entry| unpack(entry).0 == self.vertex(near, unpack(entry).1).distance);
            search.beyond.reserve_exact(search.beyond.len() / 2 + 256);
        }
        search.beyond.push(Reverse(((distance as u64) << SLOT_BITS) | u64::from(vertex)));
    }

    /// Notes a way to a vertex, and says so, unless it is no shorter than one that is known or than the shortest path.
    #[inline(always)]
    fn label(&mut self, search: &mut Search, side: Side, slot: Slot, parent: Slot, distance: i64) -> bool {
        debug_assert!(distance >= search.radius, "an edge breaks a rule");
        let vertex = self.vertex_mut(side, slot);
        if distance >= search.shortest.min(vertex.distance) {
            return false;
        }
        if vertex.distance == UNREACHED {
            push(&mut search.reached[side], slot);
        }
        (vertex.distance, vertex.parent) = (distance, parent);
        true
    }

    /// Moves the prices of all vertices within `length`, and forgets the distances.
    fn move_prices(&mut self, search: &mut Search, near: Side, length: i64) {
        for side in Side::BOTH {
            for slot in search.reached[side].drain(..) {
                let lead = length - std::mem::replace(&mut self.vertex_mut(side, slot).distance, UNREACHED);
                if lead > 0 {
                    self.set_price(side, slot, self.price(side, slot) + if side == near { -lead } else { lead });
                }
            }
        }
    }

    /// Undoes the pairs of the path from `defect` to its end, and makes pairs of its other edges.
    fn flip_path(&mut self, near: Side, defect: Slot, (end_side, end): (Side, Slot)) {
        let leave_parent = |solver: &mut Self, vertex: Slot| {
            let parent = (vertex != defect).then(|| solver.vertex(near, vertex).parent)?;
            solver.part(near.arrange(vertex, parent)[Side::Left]);
            Some(parent)
        };
        let mut free = if end_side == near { leave_parent(self, end) } else { Some(end) };
        while let Some(far) = free {
            let reached = *self.vertex(near.other(), far);
            free = leave_parent(self, reached.parent);
            let [load, carrier] = near.arrange(reached.parent, far);
            self.join(load, Pair { carrier, weight: reached.parent_weight });
        }
    }
}
