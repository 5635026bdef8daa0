//! What the solver keeps for each vertex, and the few ways in which that changes.

use std::collections::BTreeSet;
use std::ops::Bound;

use super::{Graph, Pair, Solver, UNIT};
use crate::layout::Side;
use crate::lists::push;
use crate::store::Slot;

/// No vertex.
pub const NONE: Slot = Slot::MAX;
/// The price of a vertex without places. It covers any edge, so the searches pass such a vertex by without asking.
pub const CLOSED: i64 = 1 << 56;
/// The distance of a vertex that the search has not reached.
pub const UNREACHED: i64 = i64::MAX;

/// All that most looks at an edge need of its other end. It lies apart from the [`Vertex`], so that more of them fit a cache.
#[derive(Clone, Copy)]
pub struct Tag {
    pub price: i64,
    /// The radius at which a search has reached the vertex, or expects to.
    pub distance: i64,
}

#[derive(Clone, Copy)]
pub struct Vertex {
    /// In a search: the vertex before it, with their edge's weight.
    pub parent: Slot,
    pub parent_weight: u32,
    /// The root of its tree, and the vertex of its side that came into that before it.
    pub root: Slot,
    pub earlier: Slot,
    /// At a root: the last vertex of each side in its tree, and the radius at which the first price there is 0.
    pub latest: [Slot; 2],
    pub horizon: i64,
    /// How many working pairs it may have, and how many it has.
    pub places: u32,
    pub pairs: u32,
    /// The exclusive or of its partners, which is the partner if there is one.
    pub partner: Slot,
    /// The weight of a load's working pair.
    pub weight: u32,
    /// A load's published pair. That has no weight while readers have not been shown it.
    pub published: Pair,
    /// How many published pairs a carrier has beside its claims.
    pub published_count: u32,
    /// At least as many as its edges that break rule 1, or else the greatest number.
    pub violations: u16,
    /// Whether it is a defect that a short search has not removed.
    pub is_hard: bool,
    /// Whether the edge of a load's published pair has been absent since the last result.
    pub was_interrupted: bool,
    /// Its part of the bound.
    pub bound: i64,
}

impl Vertex {
    pub const NEW: Self = Self {
        parent: NONE,
        parent_weight: 0,
        root: NONE,
        earlier: NONE,
        latest: [NONE; 2],
        horizon: 0,
        places: 1,
        pairs: 0,
        partner: 0,
        weight: 0,
        published: Pair::NONE,
        published_count: 0,
        violations: 0,
        is_hard: false,
        was_interrupted: false,
        bound: 0,
    };

    /// A load's working pair.
    #[inline]
    pub fn working(&self) -> Pair {
        if self.pairs == 0 { Pair::NONE } else { Pair { carrier: self.partner, weight: self.weight } }
    }
}

impl Pair {
    pub(super) const NONE: Self = Self { carrier: NONE, weight: 0 };
}

/// The working pairs of the carriers that have several, as (carrier, [limit](Solver::limit), load).
///
/// So a search comes to a fleet's loads in order of distance, and need not see the far ones.
pub type Fleets = BTreeSet<(Slot, i64, Slot)>;

/// A set of slots that is visited at a cost in proportion to its size.
#[derive(Default)]
pub struct SlotSet {
    bits: Vec<u64>,
    list: Vec<Slot>,
}

impl SlotSet {
    pub fn len(&self) -> usize {
        self.list.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = Slot> {
        self.list.iter().copied()
    }

    #[inline]
    pub fn insert(&mut self, slot: Slot) {
        let (word, bit) = (slot as usize / 64, 1 << (slot % 64));
        while self.bits.len() <= word {
            push(&mut self.bits, 0);
        }
        if self.bits[word] & bit == 0 {
            self.bits[word] |= bit;
            push(&mut self.list, slot);
        }
    }

    /// Empties it. The slots come in ascending order, so nothing depends on the order in which they were put in.
    pub fn take(&mut self) -> Vec<Slot> {
        self.list.iter().for_each(|&slot| self.bits[slot as usize / 64] = 0);
        self.list.sort_unstable();
        std::mem::take(&mut self.list)
    }
}

impl Solver {
    /// A load's published pair.
    pub fn pair_of(&self, load: Slot) -> Option<Pair> {
        Some(self.vertex(Side::Left, load).published).filter(|&pair| pair != Pair::NONE)
    }

    /// A vertex's price in [`UNIT`]s, if it has places.
    pub fn price_of(&self, side: Side, vertex: Slot) -> Option<i64> {
        Some(self.price(side, vertex)).filter(|&price| price != CLOSED)
    }

    #[inline]
    pub(super) fn price(&self, side: Side, vertex: Slot) -> i64 {
        self.tag(side, vertex).price
    }

    #[inline]
    pub(super) fn tag(&self, side: Side, vertex: Slot) -> Tag {
        self.tags[side][vertex as usize]
    }

    #[inline]
    pub(super) fn tag_mut(&mut self, side: Side, vertex: Slot) -> &mut Tag {
        &mut self.tags[side][vertex as usize]
    }

    #[inline]
    pub(super) fn vertex(&self, side: Side, vertex: Slot) -> &Vertex {
        &self.vertices[side][vertex as usize]
    }

    #[inline]
    pub(super) fn vertex_mut(&mut self, side: Side, vertex: Slot) -> &mut Vertex {
        &mut self.vertices[side][vertex as usize]
    }

    pub(super) fn is_defect(&self, side: Side, slot: Slot) -> bool {
        let vertex = self.vertex(side, slot);
        vertex.pairs < vertex.places && self.price(side, slot) > self.floor(side, slot)
    }

    #[inline]
    pub(super) fn floor(&self, side: Side, slot: Slot) -> i64 {
        self.floors[side].get(slot as usize).copied().unwrap_or(0)
    }

    #[inline]
    pub(super) fn is_working(&self, [load, carrier]: [Slot; 2]) -> bool {
        self.vertex(Side::Left, load).working().carrier == carrier
    }

    #[inline]
    pub(super) fn value(&self, [load, carrier]: [Slot; 2], weight: u32) -> i64 {
        let is_published = self.vertex(Side::Left, load).published.carrier == carrier;
        i64::from(weight) * UNIT + if is_published { self.switch_cost } else { 0 }
    }

    /// The highest price of its carrier at which a load's working pair keeps rule 2.
    #[inline]
    pub(super) fn limit(&self, load: Slot) -> i64 {
        let vertex = self.vertex(Side::Left, load);
        self.value([load, vertex.partner], vertex.weight) - self.price(Side::Left, load)
    }

    /// The lowest price at which a load's edges keep rule 1, but for that to its `carrier`.
    #[inline]
    pub(super) fn least_price(&self, graph: &impl Graph, load: Slot, carrier: Slot) -> i64 {
        let worth = |(other, weight)| self.value([load, other], weight) - self.price(Side::Right, other);
        let others = graph.edges(Side::Left, load).filter(|edge| edge.0 != carrier);
        others.map(worth).fold(self.floor(Side::Left, load), i64::max)
    }

    /// The partners of a vertex, in the order in which it would lose them if its price rose.
    #[inline]
    pub(super) fn partners(&self, side: Side, slot: Slot) -> impl Iterator<Item = Slot> {
        let vertex = self.vertex(side, slot);
        let several = (vertex.pairs > 1).then(|| self.fleets.range((slot, i64::MIN, 0)..).take(vertex.pairs as usize));
        (vertex.pairs == 1).then_some(vertex.partner).into_iter().chain(several.into_iter().flatten().map(|it| it.2))
    }

    #[inline]
    pub(super) fn weakest(&self, side: Side, slot: Slot) -> Option<Slot> {
        let vertex = self.vertex(side, slot);
        if vertex.pairs == 1 { Some(vertex.partner) } else { self.partners(side, slot).next() }
    }

    /// The load that a carrier would lose next after this one.
    #[inline]
    pub(super) fn next_weakest(&self, load: Slot) -> Option<Slot> {
        self.load_after(self.fleet_entry(load)?)
    }

    /// The load of the same fleet that follows where `entry` is, or was.
    #[inline]
    pub(super) fn load_after(&self, entry: (Slot, i64, Slot)) -> Option<Slot> {
        let next = self.fleets.range((Bound::Excluded(entry), Bound::Unbounded)).next()?;
        (next.0 == entry.0).then_some(next.2)
    }

    #[inline]
    pub(super) fn fleet_entry(&self, load: Slot) -> Option<(Slot, i64, Slot)> {
        let vertex = self.vertex(Side::Left, load);
        (!self.fleets.is_empty() && vertex.pairs > 0 && self.vertex(Side::Right, vertex.partner).pairs > 1)
            .then(|| (vertex.partner, self.limit(load), load))
    }

    /// Makes a `change` that may move a load's limit.
    #[inline]
    pub(super) fn reorder(&mut self, load: Slot, change: impl FnOnce(&mut Self)) {
        let entry = self.fleet_entry(load);
        change(self);
        if let Some(entry @ (carrier, ..)) = entry {
            self.fleets.remove(&entry);
            self.fleets.insert((carrier, self.limit(load), load));
        }
        self.touched[Side::Left].insert(load);
    }

    /// Lists the fleets' pairs anew, after all limits have moved.
    pub(super) fn reorder_all(&mut self) {
        for (carrier, _, load) in std::mem::take(&mut self.fleets) {
            self.fleets.insert((carrier, self.limit(load), load));
        }
    }

    #[inline]
    pub(super) fn set_price(&mut self, side: Side, vertex: Slot, price: i64) {
        match side {
            Side::Left => self.reorder(vertex, |solver| solver.tag_mut(side, vertex).price = price),
            Side::Right => {
                self.tag_mut(side, vertex).price = price;
                self.touched[side].insert(vertex);
            }
        }
    }

    /// Gives a free load a working pair.
    pub(super) fn join(&mut self, load: Slot, Pair { carrier, weight }: Pair) {
        self.vertex_mut(Side::Left, load).weight = weight;
        let Vertex { pairs, partner, .. } = *self.vertex(Side::Right, carrier);
        self.count_pair([load, carrier], 1);
        for load in [(pairs > 0).then_some(load), (pairs == 1).then_some(partner)].into_iter().flatten() {
            self.fleets.insert((carrier, self.limit(load), load));
        }
    }

    /// Undoes a load's working pair.
    pub(super) fn part(&mut self, load: Slot) {
        let carrier = self.vertex(Side::Left, load).partner;
        let Vertex { pairs, partner, .. } = *self.vertex(Side::Right, carrier);
        for load in [(pairs > 1).then_some(load), (pairs == 2).then_some(partner ^ load)].into_iter().flatten() {
            self.fleets.remove(&(carrier, self.limit(load), load));
        }
        self.count_pair([load, carrier], -1);
    }

    fn count_pair(&mut self, ends: [Slot; 2], change: i32) {
        for side in Side::BOTH {
            let vertex = self.vertex_mut(side, ends[side]);
            vertex.pairs = vertex.pairs.wrapping_add_signed(change);
            vertex.partner ^= ends[side.other()];
            self.touched[side].insert(ends[side]);
        }
        self.unpublished.insert(ends[Side::Left]);
    }

    /// Brings the bound and the set of defects up to date.
    pub(super) fn count_touched(&mut self) {
        for side in [Side::Right, Side::Left] {
            for slot in self.touched[side].take() {
                if self.is_part() {
                    self.news[side].insert(slot);
                }
                if self.set_bound(side, slot, self.bound_of(side, slot)) && side == Side::Right {
                    let mut touched = std::mem::take(&mut self.touched[Side::Left]);
                    self.partners(side, slot).for_each(|load| touched.insert(load));
                    self.touched[Side::Left] = touched;
                }
                if self.is_defect(side, slot) {
                    self.defects[side].insert(slot);
                }
            }
            for slot in self.defects[side].take() {
                match self.is_defect(side, slot) {
                    true => self.defects[side].insert(slot),
                    false => self.vertex_mut(side, slot).is_hard = false,
                }
            }
        }
    }

    /// Sets a vertex's part of the bound, and says whether that has changed.
    pub(super) fn set_bound(&mut self, side: Side, slot: Slot, bound: i64) -> bool {
        let old = std::mem::replace(&mut self.vertex_mut(side, slot).bound, bound);
        self.bound += i128::from(bound - old);
        bound != old
    }

    /// A carrier counts its price for each place. A load counts the most that any of its edges can weigh beyond its carrier's price.
    fn bound_of(&self, side: Side, slot: Slot) -> i64 {
        let (vertex, price) = (self.vertex(side, slot), self.price(side, slot));
        match side {
            Side::Right => price * i64::from(vertex.places),
            Side::Left if vertex.places == 0 => i64::from(vertex.published.weight) * UNIT,
            Side::Left if vertex.pairs == 0 => price,
            Side::Left => price.max(i64::from(vertex.weight) * UNIT - self.price(Side::Right, vertex.partner)),
        }
    }
}
