//! Removing defects of one side, by Dijkstra's search along alternating paths.
//!
//! The defects' side is *near*, and the other is *far*. Each defect is the root of a *tree*, which goes to a far vertex by an edge
//! that is no working pair, and back by one that is. An edge is as long as its value differs from its ends' prices.
//!
//! As the radius grows, the prices of a tree's near vertices fall by as much, and those of its far ones rise. That keeps both rules,
//! and every edge of the tree at a length of 0, so that it may change sides. The prices are written only when the tree is felled.
//! That happens when it reaches a far vertex with a spare place, or when a near price has fallen to 0, so that its vertex may as well
//! give a pair up. The path from there to the root then changes sides.
//!
//! ```text
//! load 1 ─ ─ truck A ═══ load 2 ─ ─ truck B        becomes        load 1 ═══ truck A ─ ─ load 2 ═══ truck B
//! ```
//!
//! Many trees can grow at once, and share the graph among them. When one is felled, its neighbours take its vertices over. So if
//! a thousand new trucks lower every price of a city, no search has to cross that city alone.

use roundhouse_rounds::end_if_unwanted;

use super::agenda::{Agenda, Event};
use super::state::{NONE, UNREACHED};
use super::{Graph, Pair, Solver, UNIT};
use crate::layout::Side;
use crate::store::Slot;

/// An event takes about as long as so many looks at edges.
const LOOKS_PER_EVENT: u64 = 40;
const LARGE_FLEET_PAIRS: u32 = 16;

/// With the side as a constant, the compiler drops a branch from every step.
struct Search<'a, G, const IS_FROM_LOADS: bool> {
    solver: &'a mut Solver,
    graph: &'a G,
    agenda: &'a mut Agenda,
    /// How many of its roots are still defects.
    root_count: usize,
    /// No tree will grow beyond this distance.
    horizon: i64,
    looks: u64,
}

impl Solver {
    /// Searches until none of the `roots` is a defect, or for about so many looks: its own, or the job's at fleets.
    ///
    /// Returns how many it has made.
    pub(super) fn search(
        &mut self,
        graph: &impl Graph,
        agenda: &mut Agenda,
        side: Side,
        roots: &[Slot],
        looks_max: [u64; 2],
    ) -> u64 {
        let (solver, root_count, horizon, looks) = (self, roots.len(), UNREACHED, 0);
        match side {
            Side::Left => Search::<_, true> { solver, graph, agenda, root_count, horizon, looks }.run(roots, looks_max),
            Side::Right => {
                Search::<_, false> { solver, graph, agenda, root_count, horizon, looks }.run(roots, looks_max)
            }
        }
    }
}

impl<G: Graph, const IS_FROM_LOADS: bool> Search<'_, G, IS_FROM_LOADS> {
    const NEAR: Side = if IS_FROM_LOADS { Side::Left } else { Side::Right };
    const FAR: Side = if IS_FROM_LOADS { Side::Right } else { Side::Left };

    fn side_of(event: Event) -> Side {
        if event == Event::Far { Self::FAR } else { Self::NEAR }
    }

    fn run(mut self, roots: &[Slot], [looks_max, fleet_looks_max]: [u64; 2]) -> u64 {
        roots.iter().for_each(|&root| self.propose(Event::Near, root, NONE, 0));
        while self.root_count > 0 && self.looks < looks_max && self.solver.fleet_looks < fleet_looks_max {
            end_if_unwanted();
            let (event, slot) = self.agenda.next().expect("a root's price falls to 0 in the end");
            self.count(Self::side_of(event), slot, LOOKS_PER_EVENT);
            match event {
                _ if !Self::is_due(self.solver, self.agenda.radius, event, slot) => {}
                Event::Exhausted | Event::RootExhausted => self.finish_tree(Self::NEAR, slot),
                _ if !self.has_way(event, slot) => self.find_way(event, slot),
                Event::Near if IS_FROM_LOADS && self.puts_back(slot) => {}
                Event::Near => self.reach_near(slot),
                Event::Far => self.reach_far(slot),
            }
        }
        self.root_count = 0;
        roots.iter().for_each(|&root| self.fell(root));
        for (event, slot) in self.agenda.drain() {
            self.solver.tag_mut(Self::side_of(event), slot).distance = UNREACHED;
        }
        self.looks
    }

    /// Counts `looks` that are made at a vertex.
    #[inline(always)]
    fn count(&mut self, side: Side, slot: Slot, looks: u64) {
        self.looks += looks;
        if !self.solver.fleets.is_empty() {
            let vertex = self.solver.vertex(side, slot);
            let is_paired_load = side == Side::Left && vertex.pairs > 0;
            let places = if is_paired_load { self.solver.vertex(Side::Right, vertex.partner) } else { vertex }.places;
            self.solver.fleet_looks += if places >= LARGE_FLEET_PAIRS { looks } else { 0 };
        }
    }

    #[inline(always)]
    fn is_due(solver: &Solver, distance: i64, event: Event, slot: Slot) -> bool {
        let (tag, vertex) = (solver.tag(Self::side_of(event), slot), solver.vertex(Self::side_of(event), slot));
        match event {
            Event::Exhausted | Event::RootExhausted => {
                tag.distance == distance - tag.price + solver.floor(Self::NEAR, slot) && vertex.root != NONE
            }
            _ => tag.distance == distance && vertex.root == NONE,
        }
    }

    #[inline(always)]
    fn schedule(&mut self, distance: i64, event: Event, slot: Slot) {
        self.agenda
            .add(distance, event, slot, |distance, event, slot| Self::is_due(self.solver, distance, event, slot));
    }

    /// Notes a way to a vertex that is shorter than any before. A root has no parent.
    #[inline(always)]
    fn propose(&mut self, event: Event, slot: Slot, parent: Slot, distance: i64) {
        self.solver.tag_mut(Self::side_of(event), slot).distance = distance;
        self.solver.vertex_mut(Self::side_of(event), slot).parent = parent;
        self.schedule(distance, event, slot);
    }

    /// The distance of a far vertex by its edge from a near one in a tree.
    #[inline(always)]
    fn by_edge(&self, near: Slot, far: Slot, weight: u32) -> i64 {
        let (tag, edge) = (self.solver.tag(Self::NEAR, near), Self::NEAR.arrange(near, far));
        match self.solver.is_working(edge) {
            true => UNREACHED,
            false => tag.distance + tag.price + self.solver.price(Self::FAR, far) - self.solver.value(edge, weight),
        }
    }

    /// The distance of a near vertex by its pair with a far one in a tree.
    #[inline(always)]
    fn by_pair(&self, far: Slot, near: Slot) -> i64 {
        let [load, carrier] = Self::NEAR.arrange(near, far);
        self.solver.tag(Self::FAR, far).distance + self.solver.limit(load) - self.solver.price(Side::Right, carrier)
    }

    fn is_in_tree(&self, side: Side, slot: Slot) -> bool {
        self.solver.vertex(side, slot).root != NONE
    }

    /// Whether the way that was proposed to a vertex is still there. Its tree may have been felled.
    #[inline]
    fn has_way(&self, event: Event, slot: Slot) -> bool {
        let (side, radius) = (Self::side_of(event), self.agenda.radius);
        let vertex = self.solver.vertex(side, slot);
        match vertex.parent {
            NONE => true,
            parent if !self.is_in_tree(side.other(), parent) => false,
            parent if event == Event::Far => self.by_edge(parent, slot, vertex.parent_weight) == radius,
            parent => self.solver.is_working(side.arrange(slot, parent)) && self.by_pair(parent, slot) == radius,
        }
    }

    /// Proposes the shortest way from any tree to a vertex that is in none.
    fn find_way(&mut self, event: Event, slot: Slot) {
        let (mut best, mut looks) = ((UNREACHED, NONE, 0), 0);
        if event == Event::Near {
            for far in self.solver.partners(Self::NEAR, slot).filter(|&far| self.is_in_tree(Self::FAR, far)) {
                best = best.min((self.by_pair(far, slot), far, 0));
            }
            looks += u64::from(self.solver.vertex(Self::NEAR, slot).pairs);
        } else {
            let (radius, least) = (self.agenda.radius, self.solver.price(Self::FAR, slot) - self.solver.switch_cost);
            for (near, weight) in self.graph.edges(Self::FAR, slot) {
                let tag = self.solver.tag(Self::NEAR, near);
                looks += 1;
                if tag.distance <= radius
                    && tag.distance + tag.price + least - i64::from(weight) * UNIT < best.0
                    && self.is_in_tree(Self::NEAR, near)
                {
                    best = best.min((self.by_edge(near, slot, weight), near, weight));
                    if best.0 == radius {
                        break;
                    }
                }
            }
        }
        self.count(Self::side_of(event), slot, looks);
        let (distance, parent, weight) = best;
        self.solver.tag_mut(Self::side_of(event), slot).distance = UNREACHED;
        if distance < self.horizon {
            self.propose(event, slot, parent, distance);
            self.solver.vertex_mut(Self::side_of(event), slot).parent_weight = weight;
        }
    }

    /// Adds a vertex to its parent's tree, and returns that one's root.
    #[inline]
    fn attach(&mut self, side: Side, slot: Slot) -> Slot {
        let parent = self.solver.vertex(side, slot).parent;
        let root = if parent == NONE { slot } else { self.solver.vertex(side.other(), parent).root };
        let earlier = std::mem::replace(&mut self.solver.vertex_mut(Self::NEAR, root).latest[side], slot);
        let vertex = self.solver.vertex_mut(side, slot);
        (vertex.root, vertex.earlier) = (root, earlier);
        root
    }

    fn reach_far(&mut self, far: Slot) {
        self.attach(Self::FAR, far);
        let vertex = self.solver.vertex(Self::FAR, far);
        match vertex.pairs < vertex.places {
            true => self.finish_tree(Self::FAR, far),
            false => self.follow_pair(far, self.solver.weakest(Self::FAR, far)),
        }
    }

    #[inline]
    fn follow_pair(&mut self, far: Slot, partner: Option<Slot>) {
        let Some(near) = partner else { return };
        let (distance, tag) = (self.by_pair(far, near), self.solver.tag(Self::NEAR, near));
        if distance < tag.distance.min(self.horizon) {
            self.propose(Event::Near, near, far, distance);
            self.graph.prefetch(Self::NEAR, near);
            if distance + tag.price - self.solver.floor(Self::NEAR, near) == self.agenda.radius {
                self.agenda.hurry();
            }
        }
    }

    /// Lowers the price of a large fleet's load as far as its other edges allow, and says whether it is then further away.
    ///
    /// A load joins a fleet at the highest price that it can have. Left so, all would seem equally near, and each search would visit all.
    fn puts_back(&mut self, load: Slot) -> bool {
        let is_large =
            |&(fleet, ..): &(Slot, i64, Slot)| self.solver.vertex(Side::Right, fleet).pairs >= LARGE_FLEET_PAIRS;
        let Some(entry @ (fleet, ..)) = self.solver.fleet_entry(load).filter(is_large) else { return false };
        let price = self.solver.least_price(self.graph, load, fleet);
        self.count(Side::Left, load, self.graph.degree(Side::Left, load) as u64);
        if price >= self.solver.price(Side::Left, load) {
            return false;
        }
        self.solver.set_price(Side::Left, load, price);
        self.solver.tag_mut(Side::Left, load).distance = UNREACHED;
        self.follow_pair(fleet, Some(load));
        self.follow_pair(fleet, self.solver.load_after(entry));
        true
    }

    fn reach_near(&mut self, near: Slot) {
        let (root, radius) = (self.attach(Self::NEAR, near), self.agenda.radius);
        let level = radius + self.solver.price(Self::NEAR, near);
        let exhausted = level - self.solver.floor(Self::NEAR, near);
        if exhausted == radius {
            return self.finish_tree(Self::NEAR, near);
        }
        if root == near && self.solver.switch_cost > 0 {
            self.solver.vertex_mut(Self::NEAR, root).horizon = exhausted + 1;
            self.schedule(exhausted, Event::RootExhausted, near);
        } else if root == near || exhausted < self.solver.vertex(Self::NEAR, root).horizon {
            self.solver.vertex_mut(Self::NEAR, root).horizon = exhausted;
            self.schedule(exhausted, Event::Exhausted, near);
        }
        if IS_FROM_LOADS {
            self.follow_pair(self.solver.vertex(Side::Left, near).partner, self.solver.next_weakest(near));
        }
        let mut horizon = self.horizon.min(self.solver.vertex(Self::NEAR, root).horizon);
        let (least, mut looks) = (level - self.solver.switch_cost, 0);
        for (far, weight) in self.graph.edges(Self::NEAR, near) {
            looks += 1;
            let tag = self.solver.tag(Self::FAR, far);
            let known = horizon.min(tag.distance);
            if least + tag.price - i64::from(weight) * UNIT >= known || known <= radius {
                continue;
            }
            let distance = self.by_edge(near, far, weight);
            if distance >= known {
                continue;
            }
            self.propose(Event::Far, far, near, distance);
            let vertex = self.solver.vertex_mut(Self::FAR, far);
            vertex.parent_weight = weight;
            if vertex.pairs < vertex.places && distance == radius {
                self.agenda.hurry();
                break;
            }
            // Among several trees, another might take that place first.
            if vertex.pairs < vertex.places && self.root_count == 1 {
                (self.horizon, horizon) = (distance, distance);
            }
        }
        self.count(Self::NEAR, near, looks);
    }

    /// Has the path from `end` to its root change sides, and hands the tree's vertices to the others.
    fn finish_tree(&mut self, side: Side, end: Slot) {
        let root = self.solver.vertex(side, end).root;
        let latest = self.solver.vertex(Self::NEAR, root).latest;
        self.fell(root);
        self.flip_path(side, end);
        self.horizon = UNREACHED;
        let has_others = self.root_count > 1;
        match self.solver.is_defect(Self::NEAR, root) {
            true => self.propose(Event::Near, root, NONE, self.agenda.radius),
            false => self.root_count -= 1,
        }
        for event in [Event::Near, Event::Far].into_iter().filter(|_| has_others) {
            let (side, mut slot) = (Self::side_of(event), latest[Self::side_of(event)]);
            while slot != NONE {
                if self.solver.tag(side, slot).distance == UNREACHED {
                    self.find_way(event, slot);
                }
                slot = self.solver.vertex(side, slot).earlier;
            }
        }
    }

    /// Writes the prices of the tree of `root`, if it has one, and takes all vertices out of it.
    fn fell(&mut self, root: Slot) {
        for side in Side::BOTH {
            let mut slot = std::mem::replace(&mut self.solver.vertex_mut(Self::NEAR, root).latest[side], NONE);
            while slot != NONE {
                let lead =
                    self.agenda.radius - std::mem::replace(&mut self.solver.tag_mut(side, slot).distance, UNREACHED);
                if lead > 0 {
                    let price = self.solver.price(side, slot);
                    self.solver.set_price(side, slot, if side == Self::NEAR { price - lead } else { price + lead });
                }
                let vertex = self.solver.vertex_mut(side, slot);
                (vertex.root, slot) = (NONE, vertex.earlier);
            }
        }
    }

    /// Undoes the pairs on the way from `end` to its root, and makes pairs of the other edges.
    fn flip_path(&mut self, side: Side, end: Slot) {
        let leave_parent = |solver: &mut Solver, near: Slot| {
            let parent = Some(solver.vertex(Self::NEAR, near).parent).filter(|&parent| parent != NONE)?;
            solver.part(Self::NEAR.arrange(near, parent)[Side::Left]);
            Some(parent)
        };
        let mut free = if side == Self::NEAR { leave_parent(self.solver, end) } else { Some(end) };
        while let Some(far) = free {
            let vertex = *self.solver.vertex(Self::FAR, far);
            free = leave_parent(self.solver, vertex.parent);
            let [load, carrier] = Self::NEAR.arrange(vertex.parent, far);
            self.solver.join(load, Pair { carrier, weight: vertex.parent_weight });
        }
    }
}
