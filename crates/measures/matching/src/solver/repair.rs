//! Taking in a batch: making both rules hold again, which leaves only defects.
//!
//! While updates arrive, the solver only marks vertices. So no batch can make it outgrow its memory, and an edge that is removed
//! and inserted again costs nothing.

use std::cmp::Reverse;

use prefetch_index::prefetch_index;

use super::state::{CLOSED, NONE, Tag, UNREACHED, Vertex};
use super::{Graph, Pair, Solver, UNIT};
use crate::facts::Method;
use crate::layout::Side;
use crate::lists::{Shortlist, push};
use crate::store::Slot;

/// Stands for a number of violations that is not known.
const UNCOUNTED: u16 = u16::MAX;
/// A defect with so many spare places lowers its price for all at once, as each search would read all its edges again.
const MANY_PLACES: u32 = 8;
/// It lowers it to 0 if the square of their number is this many times that of its edges.
const FLOOD_PER_EDGE: u64 = 8;
/// A fleet with fewer edges is cheap to search in any case.
const FLOODED_DEGREE_MIN: usize = 512;

impl Method for Solver {
    fn add_vertex(&mut self, side: Side, slot: Slot) {
        if slot as usize == self.vertices[side].len() {
            push(&mut self.vertices[side], Vertex::NEW);
            push(&mut self.tags[side], Tag { price: 0, distance: UNREACHED });
        }
    }

    fn note_vertex(&mut self, side: Side, slot: Slot) {
        self.stale[side].insert(slot);
    }

    #[inline]
    fn note_edge(&mut self, edge @ [load, carrier]: [Slot; 2], weight: Option<u32>) {
        let vertex = self.vertex_mut(Side::Left, load);
        let is_published = vertex.published.carrier == carrier;
        if is_published || vertex.working().carrier == carrier {
            vertex.was_interrupted |= is_published && weight.is_none();
            self.stale[Side::Left].insert(load);
        } else if let Some(weight) = weight {
            self.check_edge(edge, weight);
        }
    }

    fn adopt(&mut self, [load, carrier]: [Slot; 2]) {
        self.set_published(load, Pair { carrier, weight: 0 }, &mut |_, _| {});
        self.stale[Side::Left].insert(load);
    }

    #[inline]
    fn prefetch(&self, side: Side, slot: Slot) {
        prefetch_index(&self.tags[side], slot as usize);
        if side == Side::Left {
            prefetch_index(&self.vertices[side], slot as usize);
        }
    }
}

impl Solver {
    /// Marks the ends of an edge that is no working pair, if it breaks rule 1.
    #[inline]
    fn check_edge(&mut self, edge: [Slot; 2], weight: u32) {
        if self.value(edge, weight) > self.price(Side::Left, edge[0]) + self.price(Side::Right, edge[1]) {
            Side::BOTH.into_iter().for_each(|side| self.suspect(side, edge[side], 1));
        }
    }

    fn suspect(&mut self, side: Side, slot: Slot, violations: u16) {
        let vertex = self.vertex_mut(side, slot);
        vertex.violations = vertex.violations.saturating_add(violations);
        self.suspects[side].insert(slot);
    }

    /// Makes both rules hold, and returns the side whose defects should go first.
    pub(super) fn repair(
        &mut self,
        graph: &impl Graph,
        switch_cost: i64,
        report: &mut impl FnMut(Slot, [Option<Pair>; 2]),
    ) -> Side {
        if std::mem::replace(&mut self.switch_cost, switch_cost) != switch_cost {
            self.reorder_all();
            (0..self.vertices[Side::Left].len() as Slot).for_each(|load| self.check_pairs(load));
        }
        self.stale[Side::Left].take().into_iter().for_each(|load| self.refresh_load(graph, load, report));
        self.stale[Side::Right].take().into_iter().for_each(|it| self.set_places(Side::Right, it, graph.places(it)));
        self.cover_suspects(graph);
        // Only fleets that this batch has touched do so. Else two could take each other's loads away in every job, for ever.
        let spare = |solver: &Self, it| solver.vertex(Side::Right, it).places - solver.vertex(Side::Right, it).pairs;
        let is_roomy = |&it: &Slot| spare(self, it) >= MANY_PLACES && self.is_defect(Side::Right, it);
        let mut roomy = Vec::from_iter(self.touched[Side::Right].iter().filter(is_roomy));
        roomy.sort_unstable();
        let mut first = Side::Left;
        for fleet in roomy {
            let spare = spare(self, fleet);
            // Every truck that loses a load to it will lower its price further, by a search that visits about as many loads as have
            // come. From a price of 0 it only has to rise, once those trucks have lowered theirs, and that visits few.
            let degree = graph.degree(Side::Right, fleet);
            let is_flooded = degree >= FLOODED_DEGREE_MIN && u64::from(spare).pow(2) >= FLOOD_PER_EDGE * degree as u64;
            let price = if is_flooded { 0 } else { self.clearing_price(graph, fleet, spare) };
            self.discount(graph, fleet, price.max(self.floor(Side::Right, fleet)));
            first = if is_flooded { Side::Right } else { first };
        }
        first
    }

    /// Reads a load's claim and the edges of its pairs again.
    fn refresh_load(&mut self, graph: &impl Graph, load: Slot, report: &mut impl FnMut(Slot, [Option<Pair>; 2])) {
        let pair_with = |carrier| {
            let weight = (carrier != NONE).then(|| graph.weight([load, carrier])).flatten();
            weight.map_or(Pair::NONE, |weight| Pair { carrier, weight })
        };
        let (old, claim) = (*self.vertex(Side::Left, load), graph.claim(load));
        match pair_with(old.working().carrier) {
            Pair::NONE if old.pairs > 0 => self.part(load),
            Pair { weight, .. } => self.reorder(load, |solver| solver.vertex_mut(Side::Left, load).weight = weight),
        }
        self.count_published(load, -1);
        self.set_places(Side::Left, load, claim.is_none().into());
        self.count_published(load, 1);
        self.set_published(load, pair_with(claim.unwrap_or(old.published.carrier)), report);
        self.unpublished.insert(load);
        self.check_pairs(load);
    }

    /// Sees to the rules for a load's two pairs, whose values may have changed.
    pub(super) fn check_pairs(&mut self, load: Slot) {
        let vertex = *self.vertex(Side::Left, load);
        if vertex.pairs > 0 && self.limit(load) < self.price(Side::Right, vertex.partner) {
            self.part(load);
        }
        let Pair { carrier, weight } = vertex.published;
        if carrier != NONE && !self.is_working([load, carrier]) {
            self.check_edge([load, carrier], weight);
        }
    }

    pub(super) fn set_places(&mut self, side: Side, slot: Slot, places: u32) {
        let old = std::mem::replace(&mut self.vertex_mut(side, slot).places, places);
        if old == places {
            return;
        }
        if places == 0 {
            return self.raise(side, slot, CLOSED);
        }
        if old == 0 {
            self.set_price(side, slot, self.floor(side, slot));
            return self.suspect(side, slot, UNCOUNTED);
        }
        while self.vertex(side, slot).pairs > places
            && let Some(load) = self.weakest(side, slot)
        {
            self.set_price(side, slot, self.limit(load));
            self.part(load);
        }
        self.touched[side].insert(slot);
        // A part of the bound that differs when it is next counted must mean another price.
        let counted_price = self.vertex(side, slot).bound / i64::from(old);
        self.set_bound(side, slot, counted_price * i64::from(places));
    }

    /// Sets a higher price, and undoes the working pairs that cannot bear it.
    pub(super) fn raise(&mut self, side: Side, slot: Slot, price: i64) {
        self.set_price(side, slot, price);
        while let Some([load, carrier]) = self.weakest(side, slot).map(|partner| side.arrange(slot, partner))
            && self.limit(load) < self.price(Side::Right, carrier)
        {
            self.part(load);
        }
    }

    /// Raises one end of each edge that breaks rule 1.
    ///
    /// Those with the greatest share of such edges go first. So a truck that has moved becomes one defect, and not each load near it.
    fn cover_suspects(&mut self, graph: &impl Graph) {
        let suspects = self.suspects.each_mut().map(|set| set.take());
        // Where both ends are new, searches from the side with fewer places end sooner.
        let places = |side: Side| {
            let usable = |&slot: &Slot| graph.degree(side, slot).min(self.vertex(side, slot).places as usize);
            suspects[side].iter().map(usable).sum::<usize>()
        };
        let scarce = if places(Side::Left) <= places(Side::Right) { Side::Left } else { Side::Right };
        let mut order = Vec::with_capacity(suspects.iter().map(Vec::len).sum());
        for (side, slots) in Side::BOTH.into_iter().zip(suspects) {
            order.extend(slots.into_iter().map(|slot| {
                let share = usize::from(self.vertex(side, slot).violations) * 1024 / graph.degree(side, slot).max(1);
                let is_uncounted = self.vertex(side, slot).violations == UNCOUNTED;
                (Reverse(if is_uncounted { 1024 } else { share.min(1024) as u16 }), side != scarce, side, slot)
            }));
        }
        order.sort_unstable();
        order.into_iter().for_each(|(_, _, side, slot)| self.cover(graph, side, slot));
    }

    /// Raises a vertex until all its edges keep rule 1, unless their other ends have seen to that.
    fn cover(&mut self, graph: &impl Graph, side: Side, slot: Slot) {
        let violations = std::mem::take(&mut self.vertex_mut(side, slot).violations);
        if violations == 0 {
            return;
        }
        let (far, price) = (side.other(), self.price(side, slot));
        let mut needed = price;
        for (other, weight) in graph.edges(side, slot) {
            let (edge, covered) = (side.arrange(slot, other), price + self.price(far, other));
            if i64::from(weight) * UNIT + self.switch_cost > covered
                && self.value(edge, weight) > covered
                && !self.is_working(edge)
            {
                needed = needed.max(self.value(edge, weight) - self.price(far, other));
                let theirs = &mut self.vertex_mut(far, other).violations;
                *theirs -= u16::from(violations != UNCOUNTED && *theirs != UNCOUNTED);
            }
        }
        if needed > price {
            self.raise(side, slot, needed);
        }
    }

    /// The price at which as many more loads would rather have a fleet as it has `spare` places.
    fn clearing_price(&self, graph: &impl Graph, fleet: Slot, spare: u32) -> i64 {
        let mut bids = Shortlist::new(spare as usize + 1);
        for (load, weight) in graph.edges(Side::Right, fleet).filter(|&(load, _)| !self.is_working([load, fleet])) {
            bids.offer(Reverse(self.value([load, fleet], weight) - self.surplus(load)));
        }
        bids.threshold().map_or(0, |Reverse(bid)| bid.max(0))
    }

    /// Lowers a fleet's price. The loads that would then rather have it become defects in its stead.
    fn discount(&mut self, graph: &impl Graph, fleet: Slot, price: i64) {
        self.set_price(Side::Right, fleet, price);
        for (load, weight) in graph.edges(Side::Right, fleet) {
            let needed = self.value([load, fleet], weight) - price;
            if needed > self.price(Side::Left, load) && !self.is_working([load, fleet]) {
                // At just the price that it needs, every later search through the fleet would have to visit this load.
                self.raise(Side::Left, load, needed.max(self.surplus(load)));
            }
        }
    }

    /// The highest price at which a load keeps its working pair, or its price if it has none.
    fn surplus(&self, load: Slot) -> i64 {
        let vertex = self.vertex(Side::Left, load);
        let slack = if vertex.pairs > 0 { self.limit(load) - self.price(Side::Right, vertex.partner) } else { 0 };
        self.price(Side::Left, load) + slack
    }
}
